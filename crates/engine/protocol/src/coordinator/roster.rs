//! The machines that the coordinator hears from, and the runs that they hold.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidewarp_checkpoint::{Absent, Address, EpochId, ManifestSummary, RunId};

use crate::timing::{self, MACHINE_SILENCE};
use crate::{AgentConfig, AgentHeartbeat, HoldingsUpdate, RunHoldings};

pub struct Roster {
    pub build: u64,
    /// Machines that ran another build when they were last heard.
    pub other_builds: BTreeSet<Address>,
    hosts: Vec<Address>,
    predecessor: Option<Address>,
    machines: BTreeMap<Address, Machine>,
    last_arrival: Duration,
    last_tick: Duration,
    has_changed: bool,
    /// When to act as if it had, because a machine that was left out may be reachable by then.
    recheck_at: Option<Duration>,
    /// The runs of which some machine has said something that the census has not yet seen.
    changed_runs: BTreeSet<RunId>,
    /// Epochs that have failed in a row. Each makes the coordinator slower to suspect anyone.
    pub failures: u32,
    /// The longest recent silence after which a machine spoke again, and when it did.
    harmless_silence: (Duration, Duration),
}

struct Machine {
    heartbeat: AgentHeartbeat,
    heard_at: Duration,
    is_alive: bool,
    holdings: BTreeMap<RunId, RunHoldings>,
    /// 0 until they have come.
    holdings_version: u64,
}

impl Roster {
    pub fn new(now: Duration, config: &AgentConfig, predecessor: Option<Address>) -> Self {
        Self {
            build: config.build,
            other_builds: BTreeSet::new(),
            hosts: config.hosts.clone(),
            predecessor,
            machines: BTreeMap::new(),
            last_arrival: now,
            last_tick: now,
            has_changed: false,
            recheck_at: None,
            changed_runs: BTreeSet::new(),
            failures: 0,
            harmless_silence: (Duration::ZERO, now),
        }
    }

    /// Gives the runs in which the machine has just found damage.
    pub fn hear(
        &mut self,
        now: Duration,
        from: &Address,
        heartbeat: AgentHeartbeat,
        update: HoldingsUpdate,
    ) -> Vec<RunId> {
        self.other_builds.remove(from);
        let old = self.machines.remove(from);
        if old.is_none() {
            self.last_arrival = now;
        }
        let same = old.filter(|old| old.heartbeat.incarnation == heartbeat.incarnation);
        // A much longer silence was a real fault, and says nothing of the network.
        if let Some(silence) = same.as_ref().map(|old| now - old.heard_at)
            && (self.harmless_silence.0..2 * MACHINE_SILENCE).contains(&silence)
        {
            self.harmless_silence = (silence, now);
        }
        let is_as_before = |old: &Machine| {
            old.is_alive && old.heartbeat.disk_fault.is_none() == heartbeat.disk_fault.is_none()
        };
        self.has_changed |= !same.as_ref().is_some_and(is_as_before);

        let (mut holdings, mut holdings_version) =
            same.map(|old| (old.holdings, old.holdings_version)).unwrap_or_default();
        let mut damaged = Vec::new();
        if update.since <= holdings_version {
            holdings_version = update.version;
            for (run, new) in update.runs {
                let found_before = holdings.get(&run).map_or(0, |old| old.damage_found);
                damaged.extend((new.damage_found != found_before).then_some(run));
                self.changed_runs.insert(run);
                holdings.insert(run, new);
            }
        }
        self.machines.insert(
            from.clone(),
            Machine { heartbeat, heard_at: now, is_alive: true, holdings, holdings_version },
        );
        damaged
    }

    pub fn tick(&mut self, now: Duration) {
        let gap = now - std::mem::replace(&mut self.last_tick, now);
        self.has_changed |= self.recheck_at.take_if(|due| now >= *due).is_some();
        if now > self.harmless_silence.1 + timing::SILENCE_MEMORY {
            self.harmless_silence = (Duration::ZERO, now);
        }
        let silence = self.timeout();
        for machine in self.machines.values_mut().filter(|machine| machine.is_alive) {
            if gap > timing::OWN_PAUSE {
                machine.heard_at = now.min(machine.heard_at + gap);
            }
            machine.is_alive = now < machine.heard_at + silence;
            self.has_changed |= !machine.is_alive;
        }
    }

    /// How long a silence is borne: longer after a series of failures, or if the network has lately been slow.
    pub fn timeout(&self) -> Duration {
        let usual = MACHINE_SILENCE.max(self.harmless_silence.0 * 3 / 2);
        (usual + MACHINE_SILENCE * self.failures.saturating_sub(1) / 2).min(timing::LONGEST_MACHINE_SILENCE)
    }

    /// A machine that is alive was left out of an epoch. No heartbeat will show when the cause has gone.
    pub fn note_exclusion(&mut self, now: Duration) {
        self.recheck_at.get_or_insert(now + timing::RECHECK);
    }

    /// Whether any machine has come or gone since the last call.
    pub fn take_change(&mut self) -> bool {
        std::mem::take(&mut self.has_changed)
    }

    pub fn take_changed_runs(&mut self) -> BTreeSet<RunId> {
        std::mem::take(&mut self.changed_runs)
    }

    /// Has the census look at every run again.
    pub fn forget_census(&mut self) {
        self.changed_runs.extend(self.machines.values().flat_map(|machine| machine.holdings.keys()));
    }

    /// Whether every host has been heard from, or has had this long since the last one was. A brief wait is not spent on
    /// the last coordinator, which has most likely failed.
    pub fn is_complete(&self, now: Duration, grace: Duration) -> bool {
        let excused = self.predecessor.as_ref().filter(|_| grace <= timing::BRIEF_GRACE);
        now >= self.last_arrival + grace
            || self.hosts.iter().all(|host| self.machines.contains_key(host) || Some(host) == excused)
    }

    /// Whether machines that are not among the hosts, and that nobody would miss, have had their chance to speak.
    pub fn has_settled(&self, now: Duration) -> bool {
        now >= self.last_arrival + timing::BRIEF_GRACE
    }

    /// Why a process that was enrolled in an epoch can no longer be counted on there.
    pub fn failure_of(&self, machine: &Address, incarnation: u64, epoch: EpochId) -> Option<String> {
        let Some(heartbeat) = self.heartbeat(machine) else { return Some(format!("{machine} fell silent")) };
        if heartbeat.incarnation != incarnation {
            return Some(format!("{machine} restarted"));
        }
        match heartbeat.epochs.iter().find(|(other, _)| *other == epoch) {
            Some((_, trouble)) => trouble.as_ref().map(|trouble| format!("on {machine}, {trouble}")),
            None => (heartbeat.highest_epoch >= epoch).then(|| format!("{machine} has left the epoch")),
        }
    }

    pub fn is_in(&self, machine: &Address, epoch: EpochId) -> bool {
        self.heartbeat(machine)
            .is_some_and(|heartbeat| heartbeat.epochs.iter().any(|(other, _)| *other == epoch))
    }

    /// In the order of the list of hosts, and then by name, so that copysets change as little as they can.
    pub fn alive(&self) -> Vec<(&Address, &AgentHeartbeat)> {
        self.known().filter_map(|machine| Some((machine, self.heartbeat(machine)?))).collect()
    }

    /// The machines that cannot take part, each with the reason if it is alive.
    pub fn absent(&self) -> Absent {
        let describe = |address: &Address| match self.machines.get(address).filter(|machine| machine.is_alive)
        {
            None if self.other_builds.contains(address) => {
                Some(format!("{address} (a different build)").into())
            }
            None => Some(address.clone()),
            Some(machine) => {
                machine.heartbeat.disk_fault.as_ref().map(|fault| format!("{address} (disk: {fault})").into())
            }
        };
        Absent(self.known().filter_map(describe).collect())
    }

    pub fn highest_epoch(&self) -> EpochId {
        self.machines.values().map(|machine| machine.heartbeat.highest_epoch).max().unwrap_or_default()
    }

    /// The manifests of a run that machines have said they hold, once for each machine.
    pub fn manifests(&self, run: RunId) -> impl Iterator<Item = &ManifestSummary> {
        self.machines
            .values()
            .filter_map(move |machine| machine.holdings.get(&run))
            .flat_map(|held| &held.manifests)
    }

    pub fn has_holdings_of(&self, machine: &Address) -> bool {
        self.machines.get(machine).is_some_and(|machine| machine.holdings_version > 0)
    }

    /// The machine's incarnation, and the version of its holdings.
    pub fn holdings_version(&self, machine: &Address) -> Option<(u64, u64)> {
        self.machines.get(machine).map(|machine| (machine.heartbeat.incarnation, machine.holdings_version))
    }

    pub fn hosts(&self) -> &[Address] {
        &self.hosts
    }

    pub fn known(&self) -> impl Iterator<Item = &Address> {
        self.hosts.iter().chain(self.machines.keys().filter(|machine| !self.hosts.contains(machine)))
    }

    /// The last heartbeat of a machine that is alive.
    fn heartbeat(&self, machine: &Address) -> Option<&AgentHeartbeat> {
        self.machines.get(machine).filter(|machine| machine.is_alive).map(|machine| &machine.heartbeat)
    }
}
