//! The machines that the coordinator knows of, and what each has last said. The detector judges which are up.

mod disks;
mod health;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::time::Duration;

use disks::Disk;
pub use disks::Holders;
use tidewarp_checkpoint::{Address, EpochId, RunId};
use tidewarp_messages::copysets::{Site, Spread};
use tidewarp_messages::{AgentConfig, AgentHeartbeat, Ailment, HoldingsUpdate, Trouble, timing};
use tidewarp_model::Time;

use super::awaited::Boot;
use super::detector::Detector;
use super::groups::Groups;
use super::spacing::Places;

pub struct Roster {
    pub build: u64,

    /// See [`AgentConfig::clock_origin`].
    pub clock_origin: Duration,
    /// See [`AgentConfig::hold`].
    pub hold: fn() -> Option<Time>,
    hosts: Vec<Address>,
    /// The machines that are not among the hosts, and that it or its predecessor has heard from.
    guests: BTreeSet<Address>,
    pub places: Places,
    predecessor: Option<Address>,
    began: Duration,
    machines: BTreeMap<Address, Machine>,
    /// The first and the last of the machines that have lately come, each soon after another.
    arrivals: RangeInclusive<Duration>,
    pub detector: Detector,
    pub groups: Groups,
    pub boot: Boot,
    /// When each agent last greeted it with another build, if that was lately.
    pub other_builds: BTreeMap<Address, Duration>,
    /// Until then, the machines that it does not hear may be following or choosing another coordinator.
    contested_until: Duration,
    /// For how long the register has worked, with no contest, since it last heard most hosts.
    unchallenged_for: Duration,
    /// The runs of which some machine has said something that the census has not yet seen.
    changed_runs: BTreeSet<RunId>,
}

/// Who can be asked about other clusters' folders.
pub struct Attendance {
    pub up: Vec<Address>,
    /// Whether any of those has such a folder.
    pub knows_of_others: bool,
    /// The cluster's other machines, as far as they may have one.
    pub silent: Vec<Address>,
}

struct Machine {
    heartbeat: AgentHeartbeat,
    disk: Disk,
}

impl Roster {
    pub fn new(now: Duration, config: &AgentConfig, predecessor: Option<Address>) -> Self {
        Self {
            build: config.build,

            clock_origin: config.clock_origin,
            hold: config.hold,
            hosts: config.hosts.clone(),
            guests: BTreeSet::new(),
            places: Places::new(config.hosts.iter().cloned().zip(0..).collect()),
            predecessor,
            began: now,
            machines: BTreeMap::new(),
            arrivals: now..=now,
            detector: Detector::new(now, config),
            groups: Groups::default(),
            boot: Boot::default(),
            other_builds: BTreeMap::new(),
            contested_until: now,
            unchallenged_for: Duration::ZERO,
            changed_runs: BTreeSet::new(),
        }
    }

    pub fn hear(
        &mut self,
        now: Duration,
        from: &Address,
        mut heartbeat: AgentHeartbeat,
        update: Option<HoldingsUpdate>,
    ) {
        self.detector.hear(now, from, &heartbeat);
        heartbeat.ailment = self.ailment_of(from).or(heartbeat.ailment);
        self.other_builds.remove(from);
        self.boot.is_over |= heartbeat.has_seen_the_boot_end;
        let old = self.machines.remove(from);
        if old.is_none() {
            let is_in_a_row = now < *self.arrivals.end() + timing::LONG_GRACE;
            self.arrivals = if is_in_a_row { *self.arrivals.start() } else { now }..=now;
            self.expect(&[from.clone()].into());
        }
        let same = old.filter(|old| old.heartbeat.incarnation == heartbeat.incarnation);
        let mut disk = same.map(|old| old.disk).unwrap_or_default();
        if let Some(update) = update {
            disk.take(now, update, &mut self.changed_runs);
        }
        self.machines.insert(from.clone(), Machine { heartbeat, disk });
    }

    pub fn tick(&mut self, now: Duration) {
        let heard_most = self.hears_most_hosts();
        self.detector.tick(now);
        self.other_builds.retain(|_, then| now < *then + timing::OTHER_BUILD);
        if heard_most && !self.hears_most_hosts() && self.hosts.len() > 2 {
            self.note_contest(now);
        }
    }

    pub fn expect(&mut self, machines: &BTreeSet<Address>) {
        let known = self.guests.len();
        self.guests.extend(machines.iter().filter(|it| !self.places.contains_key(*it)).cloned());
        if self.guests.len() > known {
            self.places = Places::new(self.known().cloned().zip(0..).collect());
        }
    }

    /// Those that are up, or that it has yet to give time to speak.
    pub fn present_guests(&self, now: Duration) -> impl Iterator<Item = &Address> {
        let is_early = !self.has_waited(now, timing::LONG_GRACE);
        self.guests
            .iter()
            .filter(move |&guest| self.machines.get(guest).map_or(is_early, |_| self.is_up(guest)))
    }

    /// The office has just changed hands, or is claimed by an agent that may do better.
    pub fn note_contest(&mut self, now: Duration) {
        (self.contested_until, self.unchallenged_for) = (now + timing::SUCCESSION, Duration::ZERO);
    }

    /// Nobody could claim the office meanwhile.
    pub fn note_register_failure(&mut self, now: Duration) {
        self.contested_until = now + timing::SUCCESSION;
    }

    pub fn note_register_at_work(&mut self, time: Duration) {
        self.unchallenged_for =
            if self.hears_most_hosts() { Duration::ZERO } else { self.unchallenged_for + time };
    }

    /// Whether the hosts that it does not hear may be well, and have had too little use of the register to show it.
    pub fn may_be_cut_off(&self) -> bool {
        !self.hears_most_hosts() && self.unchallenged_for < timing::SUCCESSION
    }

    /// Whether machines that seem to be missing may be well, and about to replace this coordinator.
    pub fn is_contested(&self, now: Duration) -> bool {
        now < self.contested_until && self.known().any(|machine| self.heartbeat(machine).is_none())
    }

    /// Whether every known machine has been heard from, or has had this long since the last one was. A brief wait is not spent on
    /// the last coordinator, which has most likely failed.
    pub fn is_complete(&self, now: Duration, grace: Duration) -> bool {
        let excused = self.predecessor.as_ref().filter(|_| grace <= timing::BRIEF_GRACE);
        self.has_waited(now, grace.max(timing::GRACE_FOR_EACH_MACHINE * self.places.len().min(1000) as u32))
            || self.known().all(|machine| self.machines.contains_key(machine) || Some(machine) == excused)
    }

    /// Whether every known machine has had time to speak in this term, and to be enrolled.
    pub fn has_had_a_hearing(&self, now: Duration) -> bool {
        now >= self.began + timing::LONG_GRACE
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

    pub fn ailment_of(&self, machine: &Address) -> Option<Ailment> {
        self.detector.assess(machine)?.ailment
    }

    /// What the epoch's members have said is wrong.
    pub fn troubles_in(&self, epoch: EpochId) -> impl Iterator<Item = (&Address, &Trouble)> {
        self.machines.iter().filter_map(move |(address, machine)| {
            let (_, trouble) = machine.heartbeat.epochs.iter().find(|(other, _)| *other == epoch)?;
            Some((address, trouble.as_ref()?))
        })
    }

    pub fn attendance<'a>(&self, members: impl Iterator<Item = &'a Address>) -> Attendance {
        let may_know = |it: &Address| self.machines.get(it).is_none_or(|it| it.heartbeat.knows_of_others);
        let up = Vec::from_iter(self.alive().into_iter().map(|(machine, _)| machine.clone()));
        let silent = members.filter(|it| !self.is_up(it) && may_know(it)).cloned().collect();
        Attendance { knows_of_others: up.iter().any(may_know), up, silent }
    }

    pub fn zone_of(&self, machine: &Address) -> Option<&str> {
        self.machines.get(machine)?.heartbeat.zone.as_deref()
    }

    /// Of every machine that has spoken in this term, up or not.
    pub fn core_sets(&self) -> impl Iterator<Item = u64> {
        self.machines.values().filter_map(|it| Some(it.heartbeat.core_set?.id))
    }

    /// Whether any machine that can keep copies names one.
    pub fn has_zones(&self) -> bool {
        let named = self.machines.iter().filter(|(_, it)| it.heartbeat.zone.is_some());
        named.filter_map(|(machine, _)| self.heartbeat(machine)).any(AgentHeartbeat::can_keep_copies)
    }

    pub fn site_of(&self, machine: &Address) -> Site<'_> {
        self.machines.get(machine).map_or(Site::default(), |it| it.heartbeat.site())
    }

    /// Whether a machine can keep copies in a zone or on a computer that these others lack, and that this many copies should reach.
    pub fn adds_a_zone(&self, machine: &Address, others: &[Address], copies: usize) -> bool {
        let sites = || others.iter().map(|other| self.site_of(other));
        self.heartbeat(machine).is_some_and(AgentHeartbeat::can_keep_copies)
            && Spread::of(copies, sites().chain([self.site_of(machine)]))
                .is_wider_than(Spread::of(copies, sites()))
    }

    pub fn has_disk_fault(&self, machine: &Address) -> bool {
        self.detector.assess(machine).is_some_and(|it| it.has_disk_fault)
    }

    pub fn is_draining(&self, machine: &Address) -> bool {
        self.detector.assess(machine).is_some_and(|it| it.is_draining)
    }

    /// See [`AgentHeartbeat::loading`].
    pub fn is_loading(&self, machine: &Address, run: RunId) -> bool {
        self.machines.get(machine).is_some_and(|it| it.heartbeat.loading.contains(&run))
    }

    pub fn is_in(&self, machine: &Address, epoch: EpochId) -> bool {
        self.heartbeat(machine)
            .is_some_and(|heartbeat| heartbeat.epochs.iter().any(|(other, _)| *other == epoch))
    }

    /// In the order of the list of hosts, and then by name, so that copysets change as little as they can.
    pub fn alive(&self) -> Vec<(&Address, &AgentHeartbeat)> {
        self.known().filter_map(|machine| Some((machine, self.heartbeat(machine)?))).collect()
    }

    pub fn highest_epoch(&self) -> EpochId {
        self.machines.values().map(|machine| machine.heartbeat.highest_epoch).max().unwrap_or_default()
    }

    pub fn is_alive_as(&self, machine: &Address, incarnation: u64) -> bool {
        self.heartbeat(machine).is_some_and(|heartbeat| heartbeat.incarnation == incarnation)
    }

    /// Counted as a challenger counts: itself, and the hosts that it hears.
    pub fn reach(&self, own: &Address) -> usize {
        1 + self.hosts.iter().filter(|&host| host != own && self.heartbeat(host).is_some()).count()
    }

    pub fn hears_most_hosts(&self) -> bool {
        2 * self.hosts.iter().filter(|host| self.heartbeat(host).is_some()).count() > self.hosts.len()
    }

    /// In this term.
    pub fn has_heard(&self, machine: &Address) -> bool {
        self.machines.contains_key(machine)
    }

    /// How many machines have spoken in this term.
    pub fn size(&self) -> usize {
        self.machines.len()
    }

    pub fn hosts(&self) -> &[Address] {
        &self.hosts
    }

    pub fn known(&self) -> impl Iterator<Item = &Address> {
        self.hosts.iter().chain(&self.guests)
    }

    /// The last heartbeat of a machine that is alive.
    pub fn heartbeat(&self, machine: &Address) -> Option<&AgentHeartbeat> {
        self.is_up(machine).then(|| &self.machines[machine].heartbeat)
    }

    fn is_up(&self, machine: &Address) -> bool {
        self.detector.assess(machine).is_some()
    }
}
