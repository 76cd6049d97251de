//! A small quiet cluster for scripts, and the events on its wires.

use std::time::Duration;

use bytemuck::{Pod, Zeroable};
use tidewarp_balance::{Metric, Placement};
use tidewarp_checkpoint::Settings;
use tidewarp_kernel::batch::{pack, unpack};
use tidewarp_model::WorkerId;
use tidewarp_phold::Phold;
use tidewarp_simulator::{
    Aim, Cluster, Ending, Fault, Mark, Plan, PlannedFault, Script, Story, Subject, simulate,
};
use tidewarp_worker::Frame;

pub const WORKERS: u32 = 3;

/// A PHOLD event as the kernel lays it out before packing.
#[derive(Clone, Copy, Debug, PartialEq, Pod, Zeroable)]
#[repr(C)]
pub struct Event {
    pub time: u64,
    pub sent: u64,
    /// Each LP is a tile of its own.
    pub lp: u32,
    sign: u32,
    token: u64,
}

impl Event {
    pub fn all_in(frame: &Frame) -> Vec<Self> {
        bytemuck::pod_collect_to_vec(&unpack(frame.events, size_of::<Self>()).unwrap())
    }

    pub fn pack_all(events: Vec<Self>) -> Vec<u8> {
        pack(bytemuck::cast_slice(&events), size_of::<Self>())
    }

    pub fn is_anti(&self) -> bool {
        self.sign == 0
    }

    pub fn anti(self) -> Self {
        Self { sign: 0, ..self }
    }
}

/// No faults and no balancer. Delays are long, so that no two events have the same time.
pub fn quiet_plan(seed: u64) -> Plan {
    let subject = Subject::of::<Phold>(&format!(
        "seed = {seed}\noutput.tables = ['events']\nphold = {{ lps = 9, start_events = 2, remote_ppm = 700_000, \
         lookahead = 1, mean_delay = 1_000_000_000, end = 80_000_000_000 }}"
    ));
    let settings = Settings {
        balancer: Metric::None,
        placement: Placement::Compact,
        step: Some(500_000_000),
        checkpoint_interval: Some(Duration::from_millis(100)),
        memory: 16 << 20,
        ..Settings::default()
    };
    let cluster = Cluster {
        machines: WORKERS as usize,
        computers: Vec::new(),
        cores: 1,
        memory_bytes: 8 << 30,
        latency: Duration::from_millis(2),
        task_time: Duration::from_millis(2),
        work_time: Duration::from_micros(100),
    };
    Plan {
        seed,
        subject,
        settings,
        cluster,
        faults: Vec::new(),
        earlier_runs: 0,
        runs_ahead: 0,
        awaits_other_runs: true,
        zones: 0,
        other_copies: None,
    }
}

pub fn first_owners(plan: &Plan) -> Vec<WorkerId> {
    tidewarp_balance::place(&plan.subject.simulation.map(), &[1; WORKERS as usize], &plan.settings)
}

/// Demands the oracle's result.
pub fn finish(plan: Plan, script: &mut dyn Script) -> Story {
    let story = simulate(plan, script, false);
    assert!(story.marks.contains_key(&Mark::Ended(Ending::Finished)));
    story
}

/// A fault, its victim, and in milliseconds the time since the one before and its length.
pub type Blow = (Fault, usize, u64, u64);

/// Deals these blows to a run of about half a minute, and demands the oracle's result.
pub fn finish_after(seed: u64, machines: usize, blows: &[Blow], adjust: impl Fn(&mut Plan)) -> Story {
    finish_if_built_in(Duration::ZERO, seed, machines, blows, adjust)
}

/// The same, for a model that takes so long to build.
pub fn finish_if_built_in(
    time: Duration,
    seed: u64,
    machines: usize,
    blows: &[Blow],
    adjust: impl Fn(&mut Plan),
) -> Story {
    struct Aims<'a>(&'a [Blow], Duration);
    impl Script for Aims<'_> {
        fn time_to_build(&self) -> Duration {
            self.1
        }

        fn aim(&mut self, drawn: Aim, _coordinator: Option<usize>) -> Aim {
            let &(_, victim, _, length) = self.0.split_off_first().expect("each blow is dealt once");
            Aim { victim: Some(victim), length: Duration::from_millis(length), ..drawn }
        }
    }
    let mut plan = quiet_plan(seed);
    (plan.cluster.machines, plan.cluster.work_time) = (machines, Duration::from_millis(3));
    plan.settings.checkpoint_interval = Some(Duration::from_millis(500));
    let planned = |&(fault, _, delay, _): &Blow| PlannedFault {
        after: None,
        delay: Duration::from_millis(delay),
        fault,
        may_follow_finish: true,
    };
    plan.faults = blows.iter().map(planned).collect();
    adjust(&mut plan);
    finish(plan, &mut Aims(blows, time))
}

pub fn needed_an_operator(story: &Story) -> bool {
    story.marks.keys().any(|mark| matches!(mark, Mark::Stopped(_)))
}
