//! The failure detector. It alone judges whether a machine is up, and whether it is fit for work, from the facts in its heartbeats.
//!
//! Its timeouts follow how late the machines have lately been. One that is too short costs only time.

mod lapses;
mod lateness;
mod questions;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use lapses::Lapses;
use lateness::Lateness;
use tidewarp_checkpoint::Address;
use tidewarp_messages::timing::{self, HeartbeatInterval, MACHINE_SILENCE};
use tidewarp_messages::{AgentConfig, AgentHeartbeat, Ailment};

pub struct Detector {
    machines: BTreeMap<Address, Machine>,
    last_tick: Duration,
    own_address: Address,
    /// When any other machine last gave a sign of life, and the last span in which none did though all should have.
    others_heard_at: Duration,
    deafness: Range<Duration>,
    /// How often a machine has come, gone, or changed its condition.
    pub changes: u64,
    /// Epochs that have failed in a row.
    pub failures: u32,
    /// When that was last 0, less the time that it takes to notice a loss.
    failing_since: Duration,
    pub lapses: Lapses,
    /// Of the members that were given up, and proved only to have paused.
    false_alarms: Lateness,
    /// As much of that as every machine is allowed.
    borne_by_all: Duration,
    /// The machines whose workers have kept failing since the last checkpoint, though their trials pass.
    suspects: BTreeSet<Address>,
    pub machine_timeout: Duration,
    /// Of the coordinator's own ticks.
    own_lateness: Lateness,
    /// Of the heartbeats of the median machine, which tells of the network, and of the worst.
    usual_lateness: Duration,
    worst_lateness: Duration,
    machines_up: u32,
    /// For a roll call.
    time_to_answer: Duration,
    /// When any agent of each last spoke to the coordinator itself.
    computers_heard_at: BTreeMap<u128, Duration>,
}

/// What is wrong with a machine that is up. By default, nothing is.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Condition {
    pub ailment: Option<Ailment>,
    pub has_disk_fault: bool,
    pub is_draining: bool,
}

struct Machine {
    incarnation: u64,
    chassis: u128,
    condition: Condition,
    /// See [`AgentHeartbeat::is_hurried`].
    is_hurried: bool,
    interval: HeartbeatInterval,
    /// Its last sign of life: a heartbeat, or its part in a round of GVT.
    heard_at: Duration,
    /// When it was asked for one, unless it has given one since.
    asked_at: Option<Duration>,
    lateness: Lateness,
    is_alive: bool,
    /// When its agent was last seen to restart without a drain, and when before that.
    restarts: [Option<Duration>; 2],
    /// When it last fell silent or restarted.
    lost_at: Option<Duration>,
}

impl Machine {
    fn late_by(&self, now: Duration) -> Duration {
        let interval = if self.is_hurried { self.interval.hurried() } else { self.interval.usual() };
        now.saturating_sub(self.heard_at + interval)
    }
}

impl Detector {
    pub fn new(now: Duration, config: &AgentConfig) -> Self {
        Self {
            machines: BTreeMap::new(),
            last_tick: now,
            own_address: config.address.clone(),
            others_heard_at: now,
            deafness: now..now,
            changes: 0,
            failures: 0,
            failing_since: now,
            lapses: Lapses::default(),
            false_alarms: Lateness::default(),
            borne_by_all: Duration::ZERO,
            suspects: BTreeSet::new(),
            machine_timeout: config.machine_timeout,
            own_lateness: Lateness::default(),
            usual_lateness: Duration::ZERO,
            worst_lateness: Duration::ZERO,
            machines_up: 0,
            time_to_answer: MACHINE_SILENCE,
            computers_heard_at: BTreeMap::new(),
        }
    }

    /// `None` if the machine is down.
    pub fn assess(&self, machine: &Address) -> Option<Condition> {
        let mut condition = self.machines.get(machine).filter(|it| it.is_alive)?.condition;
        // If a second machine has become a suspect, the fault has followed the tiles, and is the model's.
        condition.ailment.take_if(|it| *it == Ailment::Suspect && self.suspects.len() > 1);
        Some(condition)
    }

    pub fn hear(&mut self, now: Duration, from: &Address, heartbeat: &AgentHeartbeat) {
        let &AgentHeartbeat { incarnation, chassis, mut ailment, .. } = heartbeat;
        self.note_answer(now, from);
        if ailment == Some(Ailment::Suspect) {
            self.suspects.insert(from.clone());
        }
        let old = self.machines.remove(from);
        self.note_lapse(now, from, old.as_ref(), incarnation);
        let mut restarts = old.as_ref().map_or([None; 2], |old| old.restarts);
        if old.as_ref().is_some_and(|old| old.incarnation != incarnation && !old.condition.is_draining) {
            restarts = [Some(now), restarts[0]];
        }
        if let [Some(last), Some(earlier)] = restarts
            && (now - last).max(last - earlier) < timing::BRIEF_LIFE
        {
            ailment = Some(Ailment::Restarts);
        }
        let condition = Condition {
            ailment,
            has_disk_fault: heartbeat.disk_fault.is_some(),
            is_draining: heartbeat.is_draining(),
        };
        let lost_at = old.as_ref().and_then(|old| old.lost_at).max(restarts[0]);
        let same = old.filter(|old| old.incarnation == incarnation);
        let mut lateness = same.as_ref().map_or_else(Lateness::default, |old| old.lateness);
        if let Some(old) = &same {
            lateness.note(now, old.late_by(now));
        }
        self.changes += u64::from(!same.is_some_and(|old| old.is_alive && old.condition == condition));
        let (is_hurried, heard_at) = (heartbeat.is_hurried(), now);
        let machine = Machine {
            incarnation,
            chassis,
            condition,
            is_hurried,
            interval: self.heartbeat_interval(),
            heard_at,
            asked_at: None,
            lateness,
            is_alive: true,
            restarts,
            lost_at,
        };
        self.machines.insert(from.clone(), machine);
    }

    /// Whether it counts as up, but has given no sign of that since then.
    pub fn is_silent_since(&self, machine: &Address, since: Duration) -> bool {
        self.machines.get(machine).is_some_and(|it| it.is_alive && it.heard_at < since)
    }

    fn note_lapse(&mut self, now: Duration, machine: &Address, old: Option<&Machine>, incarnation: u64) {
        if *machine != self.own_address {
            let silence = std::mem::replace(&mut self.others_heard_at, now)..now;
            if now > silence.start + self.heartbeat_interval().usual() {
                self.deafness = silence;
            }
        }
        let Some(old) = old else { return self.lapses.note_arrival(now, machine) };
        let (is_same_process, late_by) = (old.incarnation == incarnation, old.late_by(now));
        // A time in which no machine was heard tells of the coordinator's own network, and of none of them.
        let excused = self.deafness.end.saturating_sub(self.deafness.start.max(old.heard_at));
        if !old.is_alive || !is_same_process || late_by >= timing::LEAST_LAPSE + excused {
            self.lapses.note_lapse(old.heard_at, machine);
            self.lapses.note_return(now, machine, is_same_process);
        }
        if !old.is_alive && is_same_process && old.is_hurried && late_by < timing::LONGEST_HARMLESS_LATENESS {
            self.false_alarms.note(now, late_by);
        }
    }

    /// The process is known to have ended, so there is no silence to wait out.
    pub fn note_end(&mut self, now: Duration, address: &Address, incarnation: u64) {
        let is_it = |it: &&mut Machine| it.is_alive && it.incarnation == incarnation;
        if let Some(machine) = self.machines.get_mut(address).filter(is_it) {
            (machine.is_alive, machine.lost_at) = (false, Some(now));
            self.changes += 1;
            self.lapses.note_lapse(machine.heard_at, address);
        }
    }

    /// These machines had all answered a poll by this time.
    pub fn vouch_for(&mut self, members: &BTreeSet<Address>, at: Duration) {
        for member in members {
            if let Some(machine) = self.machines.get_mut(member).filter(|machine| machine.is_alive) {
                machine.heard_at = machine.heard_at.max(at);
                machine.asked_at.take_if(|asked| *asked < at);
                if *member != self.own_address {
                    self.others_heard_at = self.others_heard_at.max(at);
                }
            }
        }
    }

    pub fn tick(&mut self, now: Duration) {
        let gap = now - std::mem::replace(&mut self.last_tick, now);
        self.own_lateness.note(now, gap.saturating_sub(timing::TICK));
        self.false_alarms.note(now, Duration::ZERO);
        if self.failures == 0 {
            self.failing_since = now.saturating_sub(self.timeout());
        }
        let living = || self.machines.values().filter(|machine| machine.is_alive);
        let mut latenesses: Vec<_> = living().map(|machine| machine.lateness.worst()).collect();
        latenesses.sort_unstable();
        self.machines_up = latenesses.len() as u32;
        self.usual_lateness =
            latenesses.get(latenesses.len().saturating_sub(1) / 2).copied().unwrap_or_default();
        self.worst_lateness = latenesses.last().copied().unwrap_or_default();

        self.borne_by_all =
            self.false_alarms.worst().min(self.lapses.longest_worth_bearing(now, with_margin));

        self.learn_time_to_answer(now, &latenesses);
        let living = self.machines.values().filter(|machine| machine.is_alive);
        let timeouts =
            living.map(|it| (self.hurried_timeout(it).unwrap_or(self.timeout()), self.time_to_answer(it)));
        let timeouts = Vec::from_iter(timeouts);
        for ((address, machine), (timeout, time_to_answer)) in
            self.machines.iter_mut().filter(|(_, it)| it.is_alive).zip(timeouts)
        {
            if gap > timing::OWN_PAUSE {
                machine.heard_at = now.min(machine.heard_at + gap);
                machine.asked_at = machine.asked_at.map(|it| now.min(it + gap));
            }
            machine.is_alive = now < machine.heard_at + timeout;
            if let Some(asked_at) = machine.asked_at.filter(|&it| now >= it + time_to_answer) {
                // If it comes back, it is late from then.
                machine.heard_at = machine.heard_at.min(asked_at.saturating_sub(machine.interval.hurried()));
                machine.is_alive = false;
            }
            if !machine.is_alive {
                machine.lost_at = Some(now);
                self.changes += 1;
                self.lapses.note_lapse(machine.heard_at, address);
            }
        }
        let living = self.machines.iter().filter(|(_, it)| it.is_alive && it.late_by(now) > timing::TICK);
        self.lapses.overdue = living.map(|(address, it)| (address.clone(), it.late_by(now))).collect();
    }

    pub fn heartbeat_interval(&self) -> HeartbeatInterval {
        HeartbeatInterval::among(self.machines_up)
    }

    /// How long a silence is borne between any two machines: longer if one has lately been slow.
    pub fn timeout(&self) -> Duration {
        let interval = self.heartbeat_interval().usual();
        let learnt = ((interval + self.worst_lateness) * 3 / 2).max(4 * interval);
        self.after_failures(learnt.max(MACHINE_SILENCE).max(self.machine_timeout))
    }

    /// Whether it is taken for lost only because it is in an epoch, where less is borne.
    pub fn has_just_fallen_silent(&self, machine: &Address) -> bool {
        let is_recent = |it: &Machine| self.last_tick < it.heard_at + self.timeout();
        self.machines.get(machine).is_some_and(|it| !it.is_alive && is_recent(it))
    }

    /// How long the machine may be silent, if it is in an epoch.
    pub fn patience_with(&self, machine: &Address) -> Option<Duration> {
        self.hurried_timeout(self.machines.get(machine)?)
    }

    /// A machine's pauses lengthen only its own timeout, unless they are worth bearing in all. A packet that is lost twice is three times as late as one that
    /// is lost once, so if most machines seem to lose some, four times their lateness is borne.
    fn hurried_timeout(&self, machine: &Machine) -> Option<Duration> {
        let pause = machine.lateness.worst().max(self.own_lateness.worst());
        let loss =
            if self.usual_lateness < timing::LOST_PACKET { Duration::ZERO } else { self.usual_lateness };
        let learnt =
            machine.interval.hurried() + (2 * pause).max(4 * loss).max(with_margin(self.borne_by_all));
        let least = self.machine_timeout.max(timing::SILENCE_FOR_EACH_MACHINE * self.machines_up);
        let timeout = self.after_failures(learnt.max(least)).min(self.timeout());
        machine.is_hurried.then_some(timeout)
    }

    fn after_failures(&self, timeout: Duration) -> Duration {
        (timeout + MACHINE_SILENCE * self.unexplained_failures() / 2).min(timing::LONGEST_MACHINE_SILENCE)
    }

    /// Those in a row that no machine's loss accounts for. They may be false alarms, or come of a cut that no probe has
    /// found yet. The last is not counted, since a link often breaks before its machine is missed.
    pub fn unexplained_failures(&self) -> u32 {
        self.failures.saturating_sub(1 + self.lapses.losses_since(self.failing_since))
    }

    pub fn forget_suspects(&mut self) {
        self.suspects.clear();
    }

    /// How many machines have fallen silent or restarted since then.
    pub fn lost_since(&self, then: Duration) -> usize {
        self.machines.values().filter(|machine| machine.lost_at >= Some(then)).count()
    }
}

/// The next pause may be somewhat longer.
fn with_margin(pause: Duration) -> Duration {
    pause + pause.min(MACHINE_SILENCE / 2)
}

#[cfg(test)]
mod tests;
