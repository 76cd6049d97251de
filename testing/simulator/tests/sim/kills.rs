//! Agents of a large cluster are killed one after another, and restarted. That must cost no other machine its work.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewarp_checkpoint::EpochId;
use tidewarp_messages::{Broadcast, Message, ToAgent};
use tidewarp_phold::Phold;
use tidewarp_simulator::{Aim, Fault, Plan, PlannedFault, Script, Subject};

use crate::wire::{finish, quiet_plan};

const MACHINES: usize = 40;

#[derive(Default)]
struct Killer {
    kills: usize,
    /// How many machines each epoch had.
    sizes: BTreeMap<EpochId, usize>,
}

impl Script for Killer {
    fn aim(&mut self, drawn: Aim, coordinator: Option<usize>) -> Aim {
        self.kills += 1;
        let victim = coordinator.map(|it| (it + 3 * self.kills) % MACHINES);
        Aim { victim, length: Duration::from_secs(1), ..drawn }
    }

    fn slowness(&self, _drawn: u32) -> u32 {
        1
    }

    fn told(&mut self, message: &Message) {
        if let Message::ToAgent { epoch, body: ToAgent::Broadcast(broadcast) } = message
            && let Broadcast::Begin { members, work: Some(_), .. } = broadcast
        {
            self.sizes.insert(*epoch, members.len());
        }
    }
}

#[test]
fn a_recovery_leaves_out_only_the_machine_that_is_down() {
    for seed in 1..=3 {
        let kill = |ms| PlannedFault {
            after: None,
            delay: Duration::from_millis(ms),
            fault: Fault::KilledAgent,
            may_follow_finish: false,
        };
        let subject = Subject::of::<Phold>(&format!(
            "seed = {seed}\nphold = {{ lps = 160, start_events = 2, remote_ppm = 100_000, \
             lookahead = 1000, mean_delay = 2000, end = 600_000 }}"
        ));
        let faults = [5000, 4000, 4000, 2000, 4000, 1800].map(kill).into();
        let mut plan = Plan { subject, faults, ..quiet_plan(seed) };
        (plan.settings.checkpoint_interval, plan.settings.step) = (None, None);
        (plan.cluster.machines, plan.cluster.work_time) = (MACHINES, Duration::from_millis(4));
        plan.cluster.task_time = Duration::from_millis(60);
        let mut killer = Killer::default();
        finish(plan, &mut killer);
        let lacking = Vec::from_iter(killer.sizes.values().map(|size| MACHINES - size));
        assert!(
            lacking.len() > 6 && lacking.iter().all(|&it| it <= 1),
            "epochs lacked {lacking:?} machines in seed {seed}"
        );
    }
}
