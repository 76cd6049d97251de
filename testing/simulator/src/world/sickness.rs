//! Machines and workers that are alive but of little use, and what an agent can learn of them from its system.

use std::time::Duration;

use tidewarp_agent::AgentInput;
use tidewarp_checkpoint::EpochId;
use tidewarp_messages::timing::{LONGEST_TRIAL, TRIAL};

use super::machine::{Life, MachineId};
use super::{Event, World};

/// A starved process runs for one slice in each period.
const PERIOD: Duration = Duration::from_millis(100);
const SLICE: Duration = Duration::from_millis(2);

impl World<'_> {
    /// When a process next runs, if it is starved until then.
    pub(super) fn next_slice(&self, starved_until: Duration) -> Duration {
        let phase = Duration::from_nanos((self.now.as_nanos() % PERIOD.as_nanos()) as u64);
        if phase <= SLICE { Duration::ZERO } else { starved_until.min(self.now - phase + PERIOD) }
    }

    pub(super) fn steal_time(&mut self, id: MachineId, until: Duration) {
        let longest = if self.rng.one_in(20) { 200 } else { 60 };
        let pause = self.rng.millis(10..longest);
        let (machine, wake) = (&mut self.machines[id], self.now + pause);
        machine.agent.iter_mut().for_each(|agent| agent.paused_until = agent.paused_until.max(wake));
        for &pid in machine.workers.values() {
            self.workers[pid].paused_until = self.workers[pid].paused_until.max(wake);
        }
        if self.now + 5 * pause < until {
            self.after(4 * pause, Event::Steal(id, until));
        }
    }

    pub(super) fn try_worker(&mut self, agent: Life) {
        let machine = &self.machines[agent.machine];
        let (delay, result) = match () {
            () if self.now < machine.workers_crash_until => (self.rng.millis(1..30), Err("killed".into())),
            () if self.now < machine.starved_until => (LONGEST_TRIAL, Ok(SLICE.div_duration_f32(PERIOD))),
            () => (TRIAL + self.rng.millis(1..30), Ok(0.9)),
        };
        self.tell(delay, agent, AgentInput::WorkerTried(result));
    }

    pub(super) fn look_at_workers(&mut self, agent: Life, epoch: EpochId) {
        let workers = self.machines[agent.machine].workers.values().map(|&pid| &self.workers[pid]);
        let usages = workers
            .filter(|it| it.epoch == epoch && it.state.is_some())
            .map(|it| (it.id, it.usage(self.now)))
            .collect();
        self.tell(Duration::ZERO, agent, AgentInput::WorkersSeen { epoch, usages });
    }
}
