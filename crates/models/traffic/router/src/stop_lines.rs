//! The wait at the end of a link that has a signal plan.

use std::collections::HashMap;
use std::sync::Arc;

use tidewarp_model::Time;
use tidewarp_traffic::rules::{ClassId, Lights};

use crate::roadmap::{Roadmap, Ruled};
use crate::search::{Clock, Start};

/// What a vehicle does at the end of a link. Links are named as in [`crate::Road::link`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Turn {
    pub from: u32,
    /// `None` if its trip ends there.
    pub to: Option<u32>,
    pub class: ClassId,
}

/// The time that other traffic costs a vehicle which comes to a turn at some moment, beyond what the clock charges to the link.
pub type TurnQueue = Arc<dyn Fn(Turn, Time) -> u32 + Send + Sync>;

/// The lane group of a link that has its U-turns, and the trips that end there.
#[derive(Clone)]
pub struct MainGroup {
    pub lights: Lights,
    /// The links that lead back.
    pub u_turns: Vec<u32>,
}

impl Roadmap {
    /// Until this is called, a U-turn that no plan names has no light. They are by [`crate::Road::link`].
    pub fn set_main_groups(&mut self, groups: HashMap<u32, MainGroup>) {
        if let Some(ruled) = &mut self.ruled {
            ruled.main_groups = groups;
        }
    }

    /// Until this is called, a turn costs its light's mean wait. From then on a route meets these queues, and each light as it
    /// will be, so that offsets count.
    pub fn follow_lights(&mut self, queue_ms: TurnQueue) {
        if let Some(ruled) = &mut self.ruled {
            ruled.queue_ms = Some(queue_ms);
        }
    }

    pub fn lights(&self, turn: Turn) -> &Lights {
        self.ruled.as_ref().map_or(Lights::NONE, |ruled| ruled.lights(turn))
    }
}

impl Ruled {
    #[inline]
    fn lights(&self, Turn { from, to, class }: Turn) -> &Lights {
        let own = to.map_or(Lights::NONE, |to| self.rulebook.lights([from, to], class));
        if !own.is_none() {
            return own;
        }
        match (self.main_groups.get(&from), to) {
            (Some(main), _) if to.is_none_or(|to| main.u_turns.contains(&to)) => &main.lights,
            (None, None) => self.rulebook.lane_groups(from).first().map_or(Lights::NONE, |main| &main.lights),
            _ => Lights::NONE,
        }
    }

    /// For a vehicle that has just driven the links `behind`, and is bound for the link `to`.
    #[inline]
    pub fn stop_line_ms(
        &self,
        start: Start,
        behind: &[u32],
        to: Option<u32>,
        elapsed_ms: u32,
        clock: &impl Clock,
    ) -> u32 {
        let Some(&from) = behind.last() else { return 0 };
        if self.rulebook.lane_groups(from).is_empty() {
            return 0;
        }
        let (turn, now) = (Turn { from, to, class: start.class }, start.depart + Time::from(elapsed_ms));
        let Some(queue_ms) = &self.queue_ms else {
            return to.map_or(0, |_| self.lights(turn).mean_wait_ms(now));
        };
        let now = now.saturating_add_signed(start.lights_ahead_ms.into());
        let queue_ms = if start.is_alone { 0 } else { queue_ms(turn, now) };
        let queue_ms = queue_ms.saturating_add(clock.at_turn_ms(turn, elapsed_ms));
        let at_line = now + Time::from(queue_ms);
        queue_ms.saturating_add((self.lights(turn).next_green(at_line) - at_line) as u32)
    }
}
