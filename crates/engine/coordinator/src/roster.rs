//! The machines that the coordinator hears from, and the runs that they hold.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::time::Duration;

use tidewarp_checkpoint::{Absent, Address, EpochId, Manifest, ManifestSummary, Outcome, RunId};
use tidewarp_messages::copysets::Rule;
use tidewarp_messages::timing::{self, MACHINE_SILENCE};
use tidewarp_messages::{AgentConfig, AgentHeartbeat, Ailment, HoldingsUpdate, RunHoldings, Trouble};

use super::lapses::Lapses;
use super::lateness::Lateness;
use crate::{Entry, Record};

pub struct Roster {
    pub build: u64,

    /// See [`AgentConfig::clock_origin`].
    pub clock_origin: Duration,
    hosts: Vec<Address>,
    /// The machines that are not among the hosts, and that it or its predecessor has heard from.
    guests: BTreeSet<Address>,
    predecessor: Option<Address>,
    machines: BTreeMap<Address, Machine>,
    /// The first and the last of the machines that have lately come, each soon after another.
    arrivals: RangeInclusive<Duration>,
    last_tick: Duration,
    /// Until then, the machines that it does not hear may be following or choosing another coordinator.
    contested_until: Duration,
    /// How often a machine has come, gone, or changed in health.
    pub changes: u64,
    /// The runs of which some machine has said something that the census has not yet seen.
    changed_runs: BTreeSet<RunId>,
    /// Epochs that have failed in a row.
    pub failures: u32,
    /// When that was last 0, less the time that it takes to notice a loss.
    failing_since: Duration,
    pub lapses: Lapses,
    /// Of the members that were given up, and proved only to have paused.
    false_alarms: Lateness,
    /// The machines whose workers have kept failing since the last checkpoint, though their trials pass.
    suspects: BTreeSet<Address>,
    machine_timeout: Duration,
    /// Of the coordinator's own ticks.
    own_lateness: Lateness,
    /// Of the heartbeats of the median machine, which tells of the network, and of the worst.
    usual_lateness: Duration,
    worst_lateness: Duration,
}

/// The machines that are up and have a manifest of some run, those with the newest first.
#[derive(serde::Serialize, serde::Deserialize)]
pub struct Holders {
    pub machines: Vec<Address>,
    /// Whether every machine that is up has had time to say what it holds.
    pub is_settled: bool,
}

struct Machine {
    heartbeat: AgentHeartbeat,
    /// Its last sign of life: a heartbeat, or its part in a round of GVT.
    heard_at: Duration,
    lateness: Lateness,
    is_alive: bool,
    /// When its agent was last seen to restart, and when before that.
    restarts: [Option<Duration>; 2],
    /// When it last fell silent or restarted.
    lost_at: Option<Duration>,
    holdings: BTreeMap<RunId, RunHoldings>,
    holdings_version: u64,
    /// Whether they have all come.
    has_told_all: bool,
    /// See [`HoldingsUpdate::writing`].
    writing: Vec<RunId>,
}

impl Machine {
    fn late_by(&self, now: Duration) -> Duration {
        let interval =
            if self.heartbeat.is_hurried() { timing::HURRIED_HEARTBEAT } else { timing::HEARTBEAT };
        now.saturating_sub(self.heard_at + interval)
    }

    fn lateness_if_heard(&self, now: Duration) -> Lateness {
        let mut lateness = self.lateness;
        lateness.note(now, self.late_by(now));
        lateness
    }
}

impl Roster {
    pub fn new(now: Duration, config: &AgentConfig, predecessor: Option<Address>) -> Self {
        Self {
            build: config.build,

            clock_origin: config.clock_origin,
            hosts: config.hosts.clone(),
            guests: BTreeSet::new(),
            predecessor,
            machines: BTreeMap::new(),
            arrivals: now..=now,
            last_tick: now,
            contested_until: now,
            changes: 0,
            changed_runs: BTreeSet::new(),
            failures: 0,
            failing_since: now,
            lapses: Lapses::default(),
            false_alarms: Lateness::default(),
            suspects: BTreeSet::new(),
            machine_timeout: config.machine_timeout,
            own_lateness: Lateness::default(),
            usual_lateness: Duration::ZERO,
            worst_lateness: Duration::ZERO,
        }
    }

    pub fn hear(
        &mut self,
        now: Duration,
        from: &Address,
        mut heartbeat: AgentHeartbeat,
        update: Option<HoldingsUpdate>,
    ) {
        self.suspects.extend((heartbeat.ailment == Some(Ailment::Suspect)).then(|| from.clone()));
        let old = self.machines.remove(from);
        self.note_lapse(now, from, old.as_ref(), heartbeat.incarnation);
        if old.is_none() {
            let is_in_a_row = now < *self.arrivals.end() + timing::LONG_GRACE;
            self.arrivals = if is_in_a_row { *self.arrivals.start() } else { now }..=now;
            self.guests.extend((!self.hosts.contains(from)).then(|| from.clone()));
        }
        let mut restarts = old.as_ref().map_or([None; 2], |old| old.restarts);
        if old.as_ref().is_some_and(|old| old.heartbeat.incarnation != heartbeat.incarnation) {
            restarts = [Some(now), restarts[0]];
        }
        if let [Some(last), Some(earlier)] = restarts
            && (now - last).max(last - earlier) < timing::BRIEF_LIFE
        {
            heartbeat.ailment = Some(Ailment::Restarts);
        }
        let lost_at = old.as_ref().and_then(|old| old.lost_at).max(restarts[0]);
        let same = old.filter(|old| old.heartbeat.incarnation == heartbeat.incarnation);
        let lateness = same.as_ref().map_or_else(Lateness::default, |old| old.lateness_if_heard(now));
        let is_as_before = |old: &Machine| {
            old.is_alive
                && old.heartbeat.ailment == heartbeat.ailment
                && old.heartbeat.is_draining() == heartbeat.is_draining()
                && old.heartbeat.disk_fault.is_none() == heartbeat.disk_fault.is_none()
        };
        self.changes += u64::from(!same.as_ref().is_some_and(is_as_before));

        let (mut holdings, mut holdings_version, mut writing, mut has_told_all) = same
            .map(|old| (old.holdings, old.holdings_version, old.writing, old.has_told_all))
            .unwrap_or_default();
        if let Some(update) = update.filter(|update| update.since <= holdings_version) {
            (holdings_version, writing) = (update.version, update.writing);
            has_told_all |= !update.is_partial;
            for (run, new) in update.runs {
                self.changed_runs.insert(run);
                holdings.insert(run, new);
            }
        }
        self.machines.insert(
            from.clone(),
            Machine {
                heartbeat,
                heard_at: now,
                lateness,
                is_alive: true,
                restarts,
                lost_at,
                holdings,
                holdings_version,
                has_told_all,
                writing,
            },
        );
    }

    fn note_lapse(&mut self, now: Duration, machine: &Address, old: Option<&Machine>, incarnation: u64) {
        let Some(old) = old else { return self.lapses.note_arrival(now, machine) };
        let (is_same_process, late_by) = (old.heartbeat.incarnation == incarnation, old.late_by(now));
        if !old.is_alive || !is_same_process || late_by >= timing::LEAST_LAPSE {
            self.lapses.note_lapse(old.heard_at, machine);
            self.lapses.note_return(now, machine, is_same_process);
        }
        if !old.is_alive
            && is_same_process
            && old.heartbeat.is_hurried()
            && late_by < timing::LONGEST_HARMLESS_LATENESS
        {
            self.false_alarms.note(now, late_by);
        }
    }

    /// The process is known to have ended, so there is no silence to wait out.
    pub fn note_end(&mut self, now: Duration, address: &Address, incarnation: u64) {
        let is_it = |it: &&mut Machine| it.is_alive && it.heartbeat.incarnation == incarnation;
        if let Some(machine) = self.machines.get_mut(address).filter(is_it) {
            (machine.is_alive, machine.lost_at) = (false, Some(now));
            self.changes += 1;
            self.lapses.note_lapse(machine.heard_at, address);
        }
    }

    pub fn expect(&mut self, guests: &BTreeSet<Address>) {
        self.guests.extend(guests.iter().filter(|guest| !self.hosts.contains(guest)).cloned());
    }

    /// Those that are up, or that it has yet to give time to speak.
    pub fn present_guests(&self, now: Duration) -> impl Iterator<Item = &Address> {
        let is_early = !self.has_waited(now, timing::LONG_GRACE);
        self.guests.iter().filter(move |&guest| self.machines.get(guest).map_or(is_early, |it| it.is_alive))
    }

    /// These machines had all answered a poll by this time.
    pub fn vouch_for(&mut self, members: &BTreeSet<Address>, at: Duration) {
        for member in members {
            if let Some(machine) = self.machines.get_mut(member).filter(|machine| machine.is_alive) {
                machine.heard_at = machine.heard_at.max(at);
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
        self.usual_lateness =
            latenesses.get(latenesses.len().saturating_sub(1) / 2).copied().unwrap_or_default();
        self.worst_lateness = latenesses.last().copied().unwrap_or_default();

        let heard_most = self.hears_most_hosts();
        let timeouts: Vec<_> =
            living().map(|it| self.hurried_timeout(it).unwrap_or(self.timeout())).collect();
        for ((address, machine), timeout) in
            self.machines.iter_mut().filter(|(_, it)| it.is_alive).zip(timeouts)
        {
            if gap > timing::OWN_PAUSE {
                machine.heard_at = now.min(machine.heard_at + gap);
            }
            machine.is_alive = now < machine.heard_at + timeout;
            if !machine.is_alive {
                machine.lost_at = Some(now);
                self.changes += 1;
                self.lapses.note_lapse(machine.heard_at, address);
            }
        }
        let living = self.machines.iter().filter(|(_, it)| it.is_alive && it.late_by(now) > timing::TICK);
        self.lapses.overdue = living.map(|(address, it)| (address.clone(), it.late_by(now))).collect();
        if heard_most && !self.hears_most_hosts() && self.hosts.len() > 2 {
            self.note_contest(now);
        }
    }

    /// How long a silence is borne between any two machines: longer if one has lately been slow.
    pub fn timeout(&self) -> Duration {
        let learnt = (timing::HEARTBEAT + self.worst_lateness) * 3 / 2;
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

    /// A machine's pauses lengthen only its own timeout, unless one has raised a false alarm. A packet that is lost twice is three times as late as one that
    /// is lost once, so if most machines seem to lose some, four times their lateness is borne.
    fn hurried_timeout(&self, machine: &Machine) -> Option<Duration> {
        let pause = machine.lateness.worst().max(self.own_lateness.worst());
        let loss =
            if self.usual_lateness < timing::LOST_PACKET { Duration::ZERO } else { self.usual_lateness };
        let false_alarm = self.false_alarms.worst() + self.false_alarms.worst().min(MACHINE_SILENCE / 2);
        let learnt = timing::HURRIED_HEARTBEAT + (2 * pause).max(4 * loss).max(false_alarm);
        let timeout = self.after_failures(learnt.max(self.machine_timeout)).min(self.timeout());
        machine.heartbeat.is_hurried().then_some(timeout)
    }

    fn after_failures(&self, timeout: Duration) -> Duration {
        (timeout + MACHINE_SILENCE * self.unexplained_failures() / 2).min(timing::LONGEST_MACHINE_SILENCE)
    }

    /// Those in a row that no machine's loss accounts for. They may be false alarms, or come of a cut that no probe has
    /// found yet. The last is not counted, since a link often breaks before its machine is missed.
    pub fn unexplained_failures(&self) -> u32 {
        self.failures.saturating_sub(1 + self.lapses.losses_since(self.failing_since))
    }

    /// The office has just changed hands, or is claimed by an agent that may do better, or the register is failing, so
    /// that nobody could claim it.
    pub fn note_contest(&mut self, now: Duration) {
        self.contested_until = now + timing::SUCCESSION;
    }

    /// Whether machines that seem to be missing may be well, and about to replace this coordinator.
    pub fn is_contested(&self, now: Duration) -> bool {
        now < self.contested_until && self.known().any(|machine| self.heartbeat(machine).is_none())
    }

    pub fn take_changed_runs(&mut self) -> BTreeSet<RunId> {
        std::mem::take(&mut self.changed_runs)
    }

    /// Has the census look at every run again.
    pub fn forget_census(&mut self) {
        self.changed_runs.extend(self.machines.values().flat_map(|machine| machine.holdings.keys()));
    }

    /// Whether every known machine has been heard from, or has had this long since the last one was. A brief wait is not spent on
    /// the last coordinator, which has most likely failed.
    pub fn is_complete(&self, now: Duration, grace: Duration) -> bool {
        let excused = self.predecessor.as_ref().filter(|_| grace <= timing::BRIEF_GRACE);
        self.has_waited(now, grace)
            || self.known().all(|machine| self.machines.contains_key(machine) || Some(machine) == excused)
    }

    /// Whether every host has said what it holds, or the rest have had long enough. A list of runs is given as soon as
    /// the census names a host as unheard, so it must not do that before the machines that are not listed could speak.
    pub fn is_ready_for_census(&self, now: Duration) -> bool {
        self.has_waited(now, timing::LONG_GRACE) || self.hosts.iter().all(|host| self.has_holdings_of(host))
    }

    /// Whether machines that are not among the hosts, and that nobody would miss, have had their chance to speak.
    pub fn has_settled(&self, now: Duration) -> bool {
        self.has_waited(now, timing::BRIEF_GRACE)
    }

    /// Whether no machine has come for this long. Machines that keep coming are not waited for without end.
    fn has_waited(&self, now: Duration, grace: Duration) -> bool {
        now >= (*self.arrivals.end() + grace).min(*self.arrivals.start() + timing::LONGEST_GRACE)
    }

    /// Why a process that was enrolled in an epoch can no longer be counted on there.
    pub fn failure_of(&self, machine: &Address, incarnation: u64, epoch: EpochId) -> Option<String> {
        let Some(heartbeat) = self.heartbeat(machine) else { return Some(format!("{machine} fell silent")) };
        if heartbeat.incarnation != incarnation {
            return Some(format!("{machine} restarted"));
        }
        match heartbeat.epochs.iter().find(|(other, _)| *other == epoch) {
            Some((_, trouble)) => trouble.as_ref().map(|trouble| format!("on {machine}, {}", trouble.reason)),
            None => (heartbeat.highest_epoch >= epoch).then(|| format!("{machine} has left the epoch")),
        }
    }

    /// If a second machine has become a suspect, the fault has followed the tiles, and is the model's.
    pub fn ailment_of(&self, machine: &Address) -> Option<Ailment> {
        self.heartbeat(machine)?
            .ailment
            .filter(|&ailment| ailment != Ailment::Suspect || self.suspects.len() < 2)
    }

    pub fn forget_suspects(&mut self) {
        self.suspects.clear();
    }

    /// What the epoch's members have said is wrong.
    pub fn troubles_in(&self, epoch: EpochId) -> impl Iterator<Item = (&Address, &Trouble)> {
        self.machines.iter().filter_map(move |(address, machine)| {
            let (_, trouble) = machine.heartbeat.epochs.iter().find(|(other, _)| *other == epoch)?;
            Some((address, trouble.as_ref()?))
        })
    }

    /// How many machines have fallen silent or restarted since then.
    pub fn lost_since(&self, then: Duration) -> usize {
        self.machines.values().filter(|machine| machine.lost_at >= Some(then)).count()
    }

    pub fn zone_of(&self, machine: &Address) -> Option<&str> {
        self.machines.get(machine)?.heartbeat.zone.as_deref()
    }

    /// Whether a machine can keep copies in a zone that these others lack, and that this many copies should reach.
    pub fn adds_a_zone(&self, machine: &Address, others: &[Address], copies: usize) -> bool {
        let zones = || others.iter().map(|other| self.zone_of(other));
        self.heartbeat(machine).is_some_and(AgentHeartbeat::can_keep_copies)
            && Rule::new(copies, zones().chain([self.zone_of(machine)])).zones
                > Rule::new(copies, zones()).zones
    }

    pub fn has_disk_fault(&self, machine: &Address) -> bool {
        self.heartbeat(machine).is_some_and(|heartbeat| heartbeat.disk_fault.is_some())
    }

    pub fn is_draining(&self, machine: &Address) -> bool {
        self.heartbeat(machine).is_some_and(AgentHeartbeat::is_draining)
    }

    pub fn runs_on(&self, machine: &Address) -> impl Iterator<Item = (RunId, &RunHoldings)> {
        self.machines.get(machine).into_iter().flat_map(|it| &it.holdings).map(|(&run, held)| (run, held))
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
            None => Some(address.clone()),
            Some(Machine { heartbeat, .. }) => {
                let fault = heartbeat.disk_fault.as_ref().map(|fault| format!("disk: {fault}"));
                let ailment = self.ailment_of(address).map(|ailment| ailment.to_string());
                let drain = heartbeat.is_draining().then(|| "it is draining".into());
                drain.or(fault).or(ailment).map(|why| format!("{address} ({why})").into())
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
            .map(|held| &held.summary)
    }

    /// Whether a machine has a checkpoint that is further on than this one, from another epoch.
    pub fn is_ahead_of(&self, machine: &Address, saved: &Manifest) -> bool {
        let held = self.machines.get(machine).and_then(|it| it.holdings.get(&saved.run()));
        let mut manifests = held.into_iter().flat_map(|it| &it.manifests).map(|it| &it.summary);
        manifests
            .any(|it| it.history == saved.history() && it.gvt > saved.gvt && it.id.epoch != saved.id.epoch)
    }

    /// Whether a manifest of the run is on some disk, or may be for all that the machines have said.
    pub fn may_hold(&self, run: RunId) -> bool {
        let may_write = |it: &Address| !self.has_holdings_of(it) || self.machines[it].writing.contains(&run);
        self.manifests(run).next().is_some() || self.known().any(may_write)
    }

    /// Whether the checkpoint of a run that was found on the disks is its last.
    pub fn shows_end_of(&self, entry: &Entry) -> bool {
        let is_last = |it: &ManifestSummary| it.id == entry.manifest && it.outcome == Outcome::Finished;
        entry.published_gvt().is_none() && self.manifests(entry.run()).any(is_last)
    }

    pub fn holders(&self, run: RunId) -> Holders {
        let newest =
            |machine: &Machine| machine.holdings.get(&run)?.manifests.iter().map(|it| it.summary.id).max();
        let alive = self.machines.iter().filter(|(_, machine)| machine.is_alive);
        let mut holders: Vec<_> =
            alive.filter_map(|(address, it)| Some((newest(it)?, address.clone()))).collect();
        holders.sort();
        let machines = holders.into_iter().rev().map(|(_, address)| address).collect();
        let has_said = |machine: &Machine| !machine.is_alive || machine.has_told_all;
        Holders {
            machines,
            is_settled: self.has_settled(self.last_tick) && self.machines.values().all(has_said),
        }
    }

    /// Each machine that is alive, with what it holds of a run.
    pub fn holdings(
        &self,
        run: RunId,
    ) -> impl Iterator<Item = (&Address, &AgentHeartbeat, Option<&RunHoldings>)> {
        let alive = self.machines.iter().filter(|(_, machine)| machine.is_alive);
        alive.map(move |(address, machine)| (address, &machine.heartbeat, machine.holdings.get(&run)))
    }

    /// The most that any machine holds which counts as alive, but has given no sign of that since then.
    pub fn runs_of_the_silent(&self, since: Duration) -> usize {
        let silent = self.machines.values().filter(|it| it.is_alive && it.heard_at < since);
        silent.map(|it| it.holdings.len()).max().unwrap_or(0)
    }

    /// For a run that has been deleted.
    pub fn forget(&mut self, run: RunId) {
        self.machines.values_mut().for_each(|machine| _ = machine.holdings.remove(&run));
    }

    pub fn is_alive_as(&self, machine: &Address, incarnation: u64) -> bool {
        self.heartbeat(machine).is_some_and(|heartbeat| heartbeat.incarnation == incarnation)
    }

    /// One that has fallen silent since may come back with another disk, so what it said no longer counts.
    pub fn has_holdings_of(&self, machine: &Address) -> bool {
        self.machines.get(machine).is_some_and(|machine| machine.is_alive && machine.has_told_all)
    }

    /// Those that have yet to say what they hold. One that is writing a manifest of a run which the catalog lacks cannot
    /// yet say, and nor can one that cannot read it.
    pub fn unheard(&self, awaited: &[Address], record: &Record) -> Vec<Address> {
        let has_told_all = |machine: &Machine| {
            let unreadable =
                machine.holdings.iter().filter(|(_, held)| held.is_unreadable).map(|(run, _)| run);
            machine.writing.iter().chain(unreadable).all(|&run| record.runs.get(run).is_some())
        };
        let has_said = |it: &Address| self.has_holdings_of(it) && has_told_all(&self.machines[it]);
        awaited.iter().filter(|it| !has_said(it)).cloned().collect()
    }

    /// The machine's incarnation, and the version of its holdings.
    pub fn holdings_version(&self, machine: &Address) -> Option<(u64, u64)> {
        self.machines.get(machine).map(|machine| (machine.heartbeat.incarnation, machine.holdings_version))
    }

    /// Counted as a challenger counts: itself, and the hosts that it hears.
    pub fn reach(&self, own: &Address) -> usize {
        1 + self.hosts.iter().filter(|&host| host != own && self.heartbeat(host).is_some()).count()
    }

    pub fn hears_most_hosts(&self) -> bool {
        2 * self.hosts.iter().filter(|host| self.heartbeat(host).is_some()).count() > self.hosts.len()
    }

    pub fn hosts(&self) -> &[Address] {
        &self.hosts
    }

    pub fn known(&self) -> impl Iterator<Item = &Address> {
        self.hosts.iter().chain(&self.guests)
    }

    /// The last heartbeat of a machine that is alive.
    pub fn heartbeat(&self, machine: &Address) -> Option<&AgentHeartbeat> {
        self.machines.get(machine).filter(|machine| machine.is_alive).map(|machine| &machine.heartbeat)
    }
}

#[cfg(test)]
mod tests;
