//! The machines that the coordinator hears from.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewarp_checkpoint::{Address, CheckpointId, RunId};
use tidewarp_model::hash::mix;

use crate::{AgentConfig, AgentHeartbeat, Record};

/// A machine is taken for lost after this long without a heartbeat, or an answer to a probe.
const SILENCE: Duration = Duration::from_millis(1500);
/// A silence that proved harmless lengthens the timeout for this long.
const LULL_MEMORY: Duration = Duration::from_secs(30);
/// How long to wait for hosts that have not been heard from: briefly if the record says all that they could,
/// and longer if they may have something to add to it or to a new run.
const BRIEF_GRACE: Duration = Duration::from_secs(1);
const LONG_GRACE: Duration = Duration::from_secs(6);
/// A gap between ticks this long means that the coordinator itself was not listening.
const OWN_PAUSE: Duration = Duration::from_millis(500);
/// Long enough for another agent to see the record stand still, and claim it.
const MAKING_WAY: Duration = Duration::from_millis(2500);
/// How long after leaving a machine out it looks at the saved runs again.
const RECHECK: Duration = Duration::from_secs(10);

pub struct Roster {
    pub build: u64,
    hosts: Vec<Address>,
    predecessor: Option<Address>,
    machines: BTreeMap<Address, Machine>,
    last_arrival: Duration,
    last_tick: Duration,
    has_changed: bool,
    /// When to act as if it had, because a machine that was left out may be reachable by then.
    recheck_at: Option<Duration>,
    /// Epochs that have failed in a row. Each makes the coordinator slower to suspect anyone.
    pub failures: u32,
    /// The longest recent silence after which a machine spoke again, and when it did.
    lull: (Duration, Duration),
    /// Until then it writes nothing, so that an agent which cannot hear it may take over.
    pub making_way_until: Duration,
    last_probe: u64,
}

struct Machine {
    hello: AgentHeartbeat,
    heard_at: Duration,
    is_alive: bool,
}

impl Roster {
    pub fn new(now: Duration, config: &AgentConfig, predecessor: Option<Address>) -> Self {
        Self {
            build: config.build,
            hosts: config.hosts.clone(),
            predecessor,
            machines: BTreeMap::new(),
            last_arrival: now,
            last_tick: now,
            has_changed: false,
            recheck_at: None,
            failures: 0,
            lull: (Duration::ZERO, now),
            making_way_until: now,
            last_probe: mix(config.incarnation ^ now.as_nanos() as u64),
        }
    }

    /// Gives the run in which the machine has just found damage, if it has.
    pub fn hear(&mut self, now: Duration, from: &Address, hello: AgentHeartbeat) -> Option<RunId> {
        let (incarnation, damage, is_writable) =
            (hello.incarnation, hello.damage, hello.disk_fault.is_none());
        let old = self.machines.insert(from.clone(), Machine { hello, heard_at: now, is_alive: true });
        if old.is_none() {
            self.last_arrival = now;
        }
        let same = old.filter(|old| old.hello.incarnation == incarnation);
        // A much longer silence was a real fault, and says nothing of the network.
        if let Some(lull) = same.as_ref().map(|old| now - old.heard_at)
            && (self.lull.0..2 * SILENCE).contains(&lull)
        {
            self.lull = (lull, now);
        }
        self.has_changed |=
            !same.as_ref().is_some_and(|old| old.is_alive && old.hello.disk_fault.is_none() == is_writable);
        damage.filter(|_| same.is_none_or(|old| old.hello.damage != damage)).map(|(run, _)| run)
    }

    pub fn tick(&mut self, now: Duration) {
        let gap = now - std::mem::replace(&mut self.last_tick, now);
        self.has_changed |= self.recheck_at.take_if(|due| now >= *due).is_some();
        if now > self.lull.1 + LULL_MEMORY {
            self.lull = (Duration::ZERO, now);
        }
        let silence = self.timeout();
        for machine in self.machines.values_mut().filter(|machine| machine.is_alive) {
            if gap > OWN_PAUSE {
                machine.heard_at = now.min(machine.heard_at + gap);
            }
            machine.is_alive = now < machine.heard_at + silence;
            self.has_changed |= !machine.is_alive;
        }
    }

    /// How long a silence is borne: longer after a series of failures, or if the network has lately been slow.
    pub fn timeout(&self) -> Duration {
        let usual = SILENCE.max(self.lull.0 * 3 / 2);
        (usual + SILENCE * self.failures.saturating_sub(1) / 2).min(4 * SILENCE)
    }

    /// A machine that is alive was left out of an epoch. No heartbeat will show when the cause has gone.
    pub fn note_exclusion(&mut self, now: Duration) {
        self.recheck_at.get_or_insert(now + RECHECK);
    }

    /// Whether any machine has come or gone since the last call.
    pub fn take_change(&mut self) -> bool {
        std::mem::take(&mut self.has_changed)
    }

    /// Whether every host has been heard from, or has had its chance.
    pub fn is_complete(&self, now: Duration, is_patient: bool) -> bool {
        let excused = self.predecessor.as_ref().filter(|_| !is_patient);
        now >= self.last_arrival + if is_patient { LONG_GRACE } else { BRIEF_GRACE }
            || self.hosts.iter().all(|host| self.machines.contains_key(host) || Some(host) == excused)
    }

    /// Whether machines that are not among the hosts, and that nobody would miss, have had their chance too.
    pub fn has_settled(&self, now: Duration) -> bool {
        self.is_complete(now, true) && now >= self.last_arrival + BRIEF_GRACE
    }

    /// The last heartbeat of a machine that is alive and runs the same program.
    pub fn hello(&self, machine: &Address) -> Option<&AgentHeartbeat> {
        let machine = self.machines.get(machine).filter(|machine| machine.is_alive)?;
        Some(&machine.hello).filter(|hello| hello.build == self.build)
    }

    /// In the order of the list of hosts, and then by name, so that copysets change as little as they can.
    pub fn alive(&self) -> Vec<(&Address, &AgentHeartbeat)> {
        self.known().filter_map(|machine| Some((machine, self.hello(machine)?))).collect()
    }

    /// The machines that cannot take part, each with the reason.
    pub fn absent(&self) -> Vec<String> {
        let describe = |address: &Address| match self.machines.get(address).filter(|machine| machine.is_alive)
        {
            None => Some(address.to_string()),
            Some(machine) if machine.hello.build != self.build => {
                Some(format!("{address} (a different build)"))
            }
            Some(machine) => {
                machine.hello.disk_fault.as_ref().map(|fault| format!("{address} (disk: {fault})"))
            }
        };
        self.known().filter_map(describe).collect()
    }

    pub fn hears_everyone(&self) -> bool {
        self.alive().len() == self.known().count()
    }

    /// If most machines are out of hearing, it may be the coordinator that is cut off, so it lets another take over.
    /// Only once, or two that are both cut off would take turns for ever, and neither would stop the run.
    pub fn consider_making_way(&mut self, now: Duration, record: &mut Record) {
        if 2 * self.alive().len() < self.known().count() && !std::mem::replace(&mut record.has_made_way, true)
        {
            self.making_way_until = now + MAKING_WAY;
        }
    }

    pub fn highest_epoch(&self) -> u64 {
        self.machines.values().map(|machine| machine.hello.epoch).max().unwrap_or(0)
    }

    /// The newest manifests that living machines have.
    pub fn manifests(&self) -> impl Iterator<Item = (RunId, CheckpointId)> {
        self.machines
            .keys()
            .filter_map(|machine| self.hello(machine))
            .flat_map(|hello| hello.manifests.iter().copied())
    }

    pub fn new_probe(&mut self) -> u64 {
        self.last_probe = self.last_probe.wrapping_add(1);
        self.last_probe
    }

    pub fn known(&self) -> impl Iterator<Item = &Address> {
        self.hosts.iter().chain(self.machines.keys().filter(|machine| !self.hosts.contains(machine)))
    }
}
