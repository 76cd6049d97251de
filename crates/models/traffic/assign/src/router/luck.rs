//! What a route's time owes to the very moments at which it meets its lights. `journal/turn-by-turn.md` has the trials.

use std::cell::Cell;

use tidewarp_model::Time;
use tidewarp_router::Roadmap;

use super::{ArcId, Graph, Start};

/// Lights are tried at so many moments.
const PHASES: u32 = 12;

impl Graph {
    /// The same start, with the lights put forward or back by amounts that are spread evenly over a time, or over the longest
    /// cycle if that is shorter. Without lights there is just one.
    pub fn at_each_phase(
        &self,
        start: Start,
        spread_ms: u32,
    ) -> impl ExactSizeIterator<Item = Start> + use<> {
        let spread_ms = i64::from(spread_ms.min(self.longest_cycle_ms));
        (0..if spread_ms == 0 { 1 } else { PHASES }).map(move |phase| {
            let ahead_ms = spread_ms * i64::from(2 * phase + 1) / i64::from(2 * PHASES) - spread_ms / 2;
            Start { lights_ahead_ms: ahead_ms as i32, ..start }
        })
    }

    /// The part of what the second route saves over the first that a driver cannot count on. Delays are means, so the moment of
    /// reaching a light is known only to within about as much as they come to.
    pub(crate) fn luck_ms(
        &self,
        roadmap: &Roadmap,
        start: Start,
        routes: [&[ArcId]; 2],
        clock: impl Fn(ArcId, u32) -> u32,
    ) -> u32 {
        let is_lit =
            |&arc: &ArcId| self.rules_for(arc).is_some_and(|(rulebook, link)| rulebook.has_plan(link));
        if self.longest_cycle_ms == 0 || !routes.iter().copied().flatten().any(is_lit) {
            return 0;
        }
        let delay_ms = |route: &[ArcId]| {
            let (place, sum_ms) = (Cell::new(0), Cell::new(0_u32));
            self.cost_of(start, route.iter().copied(), |arc, elapsed_ms| {
                let (after_ms, turn) =
                    (clock(arc, elapsed_ms), self.turn(route, place.replace(place.get() + 1), start));
                let on_link_ms = after_ms.saturating_sub(self.empty_clock(start.depart)(arc, elapsed_ms));
                let at_turn_ms = self.turn_queues.wait_ms(turn, start.depart + Time::from(after_ms));
                sum_ms.update(|ms| ms.saturating_add(on_link_ms).saturating_add(at_turn_ms));
                after_ms
            });
            sum_ms.get()
        };
        let saving_ms = |start| {
            let [own, other] = routes.map(|route| roadmap.cost_of(start, route.iter().copied(), &clock));
            own.zip(other).map_or(0, |(own, other)| i64::from(own.cost_ms) - i64::from(other.cost_ms))
        };
        let starts =
            self.at_each_phase(start, delay_ms(routes[0]).max(delay_ms(routes[1])).saturating_mul(2));
        let count = starts.len() as i64;
        (saving_ms(start) - starts.map(saving_ms).sum::<i64>() / count).max(0) as u32
    }
}
