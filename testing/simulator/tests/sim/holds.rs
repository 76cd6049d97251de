//! A run that a test holds is saved at that point, and goes no further until it is let go.

use std::time::Duration;

use tidewarp_messages::{Broadcast, Message, ToAgent};
use tidewarp_model::Time;
use tidewarp_simulator::{Fault, PlannedFault, Script};

use crate::wire::{finish, quiet_plan};

const POINT: Time = 20_000_000_000;
const RELEASE: Duration = Duration::from_secs(15);

#[derive(Default)]
struct Holder {
    now: Duration,
    /// The GVT of the furthest manifest that was sent out during the hold.
    saved: Time,
}

impl Script for Holder {
    fn note_time(&mut self, now: Duration) {
        self.now = now;
    }

    fn hold(&self) -> Option<Time> {
        (self.now < RELEASE).then_some(POINT)
    }

    fn told(&mut self, message: &Message) {
        if let Message::ToAgent { body: ToAgent::Broadcast(Broadcast::Manifest(manifest)), .. } = message
            && self.now < RELEASE
        {
            self.saved = self.saved.max(manifest.gvt);
        }
    }
}

#[test]
fn a_held_run_is_saved_at_its_point_and_no_further_even_after_a_recovery() {
    for (seed, faults) in (0..6).zip([&[][..], &[Fault::KilledWorker]].into_iter().cycle()) {
        let mut plan = quiet_plan(seed);
        let planned =
            |&fault| PlannedFault { after: None, delay: RELEASE / 3, fault, may_follow_finish: true };
        plan.faults = faults.iter().map(planned).collect();
        let mut holder = Holder::default();
        finish(plan, &mut holder);
        assert_eq!(holder.saved, POINT, "the run was not held in seed {seed}");
    }
}
