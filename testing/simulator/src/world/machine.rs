//! A machine: a disk, and an agent process that comes and goes.

use std::collections::BTreeMap;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use tidewarp_agent::{Agent, AgentInput, BlockingTask, Saved};
use tidewarp_catalog::Item;
use tidewarp_checkpoint::{Address, ClusterId, EpochId, Manifest};
use tidewarp_messages::timing::MEMBER_SILENCE;
use tidewarp_messages::{AgentConfig, CoreSet};
use tidewarp_model::WorkerId;

use super::relays::RelayId;
use super::workers::Pid;
use super::{Event, World};
use crate::disk::{FakeDisk, ReadErrors};
use crate::{Mark, Recording};

const VOTERS: usize = 5;

pub type MachineId = usize;

/// One agent process. What was meant for it never reaches the next on its machine.
#[derive(Clone, Copy, PartialEq)]
pub struct Life {
    pub machine: MachineId,
    pub build: u64,
    number: u32,
}

#[derive(Default)]
pub struct Machine {
    pub address: Address,
    pub disk: FakeDisk,
    pub agent: Option<AgentProcess>,
    pub workers: BTreeMap<(EpochId, WorkerId), Pid>,
    pub relays: BTreeMap<EpochId, RelayId>,
    pub work_time: Duration,
    pub is_destroyed: bool,
    pub down_until: Duration,
    pub workers_crash_until: Duration,
    pub workers_doomed_until: Duration,
    pub memory_scarce_until: Duration,
    pub restarts_until: Duration,
    pub starved_until: Duration,
    pub writes_hang_until: Duration,
    pub other_build: u64,
    pub other_build_until: Duration,
    pub full_until: Duration,
    /// The failures that its reads meet, and until when.
    pub read_errors: (ReadErrors, Duration),
    pub slow_disk_until: Duration,
    pub cut_from_register_until: Duration,
    /// When the last fault that touched it ends.
    pub disturbed_until: Duration,
    /// If an agent of it has started under a record that nobody can read, or a failing one whose coordinator is dead or paused, when there could be a coordinator again.
    pub unled_until: Option<Duration>,
    /// When it and the coordinator had last both been sound for long enough to hear each other.
    pub spoke_at: Duration,
    /// When its disk was last swapped for an old one.
    pub disk_changed_at: Duration,
    /// The checkpoints that its latest agent has been told are saved.
    pub told_saved: Vec<Arc<Manifest>>,
    /// The files that its agents have deleted, each of which was found to have been replaced.
    pub tidied: BTreeSet<String>,
    /// What its disk has had of the catalog, each item with the time when the agent that counted on it ended, if it has.
    pub items_had: Vec<(Item, Option<Duration>)>,
    /// Of its latest agent.
    pub incarnation: u64,
    lives: u32,
}

pub struct AgentProcess {
    pub state: Agent,
    pub life: Life,
    /// Its clock starts here.
    pub born: Duration,
    pub paused_until: Duration,
    pub tick_at: Duration,
    pub tasks: Vec<BlockingTask>,
    pub recording: Option<Recording>,
}

impl Machine {
    /// Only the agent's reads can fail. The checker's never do.
    pub fn with_its_disk<T>(&self, now: Duration, work: impl FnOnce(&FakeDisk) -> T) -> T {
        self.disk.set_read_errors(Some(self.read_errors.0).filter(|_| now < self.read_errors.1));
        let result = work(&self.disk);
        self.disk.set_read_errors(None);
        result
    }

    pub fn life(&self) -> Option<Life> {
        self.agent.as_ref().map(|agent| agent.life)
    }
}

pub fn address_of(machine: MachineId) -> Address {
    format!("m{machine}").into()
}

pub fn machine_at(address: &str) -> MachineId {
    address[1..].parse().expect("agents name only machines that exist")
}

impl World<'_> {
    pub(super) fn add_machine(&mut self) {
        let machine = self.machines.len();
        let work_time = self.plan.cluster.work_time * self.script.slowness(self.rng.pick(&[1, 1, 1, 4]));
        let (address, disturbed_until) = (address_of(machine), self.now);
        self.machines.push(Machine { address, work_time, disturbed_until, ..Machine::default() });
        let delay = self.rng.millis(0..50);
        self.after(delay, Event::Boot(machine));
    }

    pub(super) fn boot(&mut self, id: MachineId) {
        let coordinator = self.register.record.as_ref().map(|it| &self.machines[machine_at(&it.coordinator)]);
        let is_unled =
            coordinator.is_some_and(|it| it.agent.as_ref().is_none_or(|it| self.now < it.paused_until));
        let machine = &mut self.machines[id];
        if machine.is_destroyed || machine.agent.is_some() || self.now < machine.down_until {
            return;
        }
        machine.disk.forget_checks(self.checker.epochs());
        let read = |disk: &FakeDisk| Saved::recover(disk, &machine.address);
        let Ok(contents) = machine.with_its_disk(self.now, read) else {
            // The agent ends, and is started again.
            return self.calendar.add(machine.read_errors.1, Event::Boot(id));
        };
        let build = machine.installed_build(self.now);
        let computer = self.plan.cluster.computers.get(id).copied();
        let config = AgentConfig {
            chassis: computer.map_or(self.script.chassis_of(id) as u128, |it| u128::MAX - it as u128),
            store: None,
            core_set: computer.map(|it| CoreSet { id: it as u64, count: self.plan.cluster.cores }),
            address: machine.address.clone(),
            hosts: (0..self.plan.cluster.machines).map(address_of).collect(),
            // A case sets the generator for each fault, so it can give a word twice.
            incarnation: self.rng.word().wrapping_add(self.now.as_nanos() as u64),
            build,
            cores: self.plan.cluster.cores,
            zone: self.plan.zone_of(id).map(|zone| zone.to_string().into()),
            machine_timeout: MEMBER_SILENCE,
            cluster: Some(ClusterId(1)),
            is_original: true,
            clock_origin: self.now + self.plan.clock_error(id, machine.lives),

            is_voter: id < VOTERS && self.plan.cluster.machines > VOTERS,
            memory_bytes: self.plan.cluster.memory_bytes,
            budget_bytes: self.script.agent_budget(),
            changes_in_record: self.plan.changes_in_record(),
            keep: None,
            hold: || crate::script::HOLD.get(),
        };
        (machine.incarnation, machine.lives) = (config.incarnation, machine.lives + 1);
        if machine.lives > 1 {
            machine.disturbed_until = machine.disturbed_until.max(self.now);
        }
        let unled_until = if is_unled { self.register.troubled_until() } else { self.register.unknown_until };
        if self.now < unled_until {
            machine.unled_until = Some(unled_until);
        }
        machine.told_saved.clear();
        // It counts on what it reads now, as on what it writes later.
        machine.items_had.extend(machine.disk.catalog().items().map(|item| (item.clone(), None)));
        self.checker.logged.retain(|&(of, _)| of != id);
        let life = Life { machine: id, build, number: machine.lives };
        machine.agent = Some(AgentProcess {
            recording: self.records.then(|| Recording {
                config: config.clone(),
                disk: contents.clone(),
                simulation: self.plan.subject.simulation.clone(),
                steps: Vec::new(),
            }),
            state: Agent::new(config, contents, Duration::ZERO),
            life,
            born: self.now,
            paused_until: Duration::ZERO,
            tick_at: self.now,
            tasks: Vec::new(),
        });
        self.narrate(format_args!("m{id} starts"));
        self.after(Duration::ZERO, Event::Tick(life));
    }

    /// Kills the agent and its workers, some tasks half done. Without power, nobody is told.
    pub(super) fn bring_down(&mut self, id: MachineId, until: Duration, has_power: bool) {
        self.stop_workers(id, None, has_power);
        let machine = &mut self.machines[id];
        machine.down_until = machine.down_until.max(until);
        self.calendar.add(until, Event::Boot(id));
        for task in machine.agent.take().into_iter().flat_map(|agent| agent.tasks) {
            let changes = self.rng.below(4);
            self.machines[id].disk.crash_after(Some(changes));
            self.run_task(id, task);
            self.deadly_run.take_strike();
            self.machines[id].disk.crash_after(None);
            self.mark_times(Mark::TaskCutShort, (changes > 0).into());
        }
        self.machines[id].disk.expose_losses(self.now);
        self.machines[id].items_had.iter_mut().for_each(|(_, ended)| _ = ended.get_or_insert(self.now));
        if has_power {
            for peer in self.living_agents() {
                let delay = self.latency(id, peer.machine);
                self.tell(delay, peer, AgentInput::LinkBroken { peer: address_of(id) });
                // A firewall may drop what a closed port would refuse.
                let incarnation = self.machines[id].incarnation;
                if incarnation.is_multiple_of(2) {
                    self.tell(3 * delay, peer, AgentInput::PeerEnded { peer: address_of(id), incarnation });
                }
            }
        } else {
            self.lose_packets_from(id);
            let has_lost = self.machines[id].disk.lose_power(&mut self.rng);
            self.mark_times(Mark::UnsyncedWriteLost, has_lost.into());
        }
    }

    pub(super) fn agent(&mut self, life: Life) -> Option<&mut AgentProcess> {
        self.machines[life.machine].agent.as_mut().filter(|agent| agent.life == life)
    }

    pub(super) fn are_on_one_computer(&self, one: MachineId, other: MachineId) -> bool {
        let computers = &self.plan.cluster.computers;
        one == other || computers.get(one).is_some_and(|it| computers.get(other) == Some(it))
    }

    pub(super) fn living_agents(&self) -> Vec<Life> {
        self.machines.iter().filter_map(Machine::life).collect()
    }

    /// The machines that exist, whether or not they are up.
    pub(super) fn survivors(&self) -> Vec<MachineId> {
        (0..self.machines.len()).filter(|&machine| !self.machines[machine].is_destroyed).collect()
    }
}
