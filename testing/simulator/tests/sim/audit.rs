//! One event is lost or doubled on a wire. The audit must see it, and nothing wrong may be published.

use std::time::Duration;

use tidewarp_model::WorkerId;
use tidewarp_simulator::{Hop, Mark, Script};
use tidewarp_worker::Frame;

use crate::wire::{Event, finish, quiet_plan};

struct Saboteur {
    /// Takes an event, and whether its sender is only forwarding it.
    is_prey: fn(&Event, bool) -> bool,
    /// How many times the prey is to arrive.
    copies: usize,
    /// How many to let by first.
    spared: u64,
    received: Vec<(WorkerId, Event)>,
    has_tampered: bool,
}

impl Script for Saboteur {
    fn sent(&mut self, hop: Hop, frame: &Frame) -> Option<Vec<u8>> {
        let mut events = Event::all_in(frame);
        let is_prey = |event: &Event| (self.is_prey)(event, self.received.contains(&(hop.from, *event)));
        let prey = events.iter().position(is_prey).filter(|_| !self.has_tampered)?;
        if let Some(fewer) = self.spared.checked_sub(1) {
            self.spared = fewer;
            return None;
        }
        self.has_tampered = true;
        events.splice(prey..=prey, vec![events[prey]; self.copies]);
        Some(Event::pack_all(events))
    }

    fn admits(&mut self, hop: Hop, frame: &Frame) -> bool {
        self.received.extend(Event::all_in(frame).into_iter().map(|event| (hop.to, event)));
        true
    }

    fn has_tampered(&self) -> bool {
        self.has_tampered
    }
}

fn is_always_caught(is_prey: fn(&Event, bool) -> bool, copies: usize) {
    for seed in 0..40 {
        let mut plan = quiet_plan(seed);
        (plan.settings.churn, plan.settings.churn_interval) = (0.3, Duration::from_millis(10));
        let mut saboteur =
            Saboteur { is_prey, copies, spared: seed % 10, received: Vec::new(), has_tampered: false };
        let story = finish(plan, &mut saboteur);
        assert!(saboteur.has_tampered, "seed {seed} offered no prey");
        assert_eq!(story.marks.get(&Mark::FailedAudit), Some(&1), "seed {seed}");
    }
}

#[test]
fn a_dropped_forwarded_event_fails_the_audit() {
    is_always_caught(|event, is_forwarded| is_forwarded && !event.is_anti(), 0);
}

#[test]
fn a_doubled_forwarded_event_fails_the_audit() {
    is_always_caught(|event, is_forwarded| is_forwarded && !event.is_anti(), 2);
}

#[test]
fn a_dropped_anti_message_fails_the_audit() {
    is_always_caught(|event, _| event.is_anti(), 0);
}
