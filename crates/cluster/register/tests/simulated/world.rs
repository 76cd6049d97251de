//! Real supervisors on a made-up network, with made-up etcds, checked after every event.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidewarp_register::supervisor::{
    Action, Change, HostId, Identity, MemberList, Report, Standing, Supervisor, TICK, VoterSet,
};

use crate::etcd::Etcd;

#[derive(Default)]
pub struct Machine {
    pub supervisor: Option<Supervisor>,
    pub paused: bool,
    pub disk: Option<VoterSet>,
    /// The running member, and its etcd once it has found one.
    member: Option<(Identity, Option<usize>)>,
}

enum Event {
    Report {
        report: Report,
        wants_answer: bool,
    },
    /// Reaches the member that ran when it was sent, or nobody.
    Change {
        member: Identity,
        change: Change,
    },
    TakeSurvey {
        asker: Identity,
    },
    MemberList {
        asker: Identity,
        member_list: Option<MemberList>,
    },
    FetchMembers {
        identity: Identity,
        expected: Vec<Identity>,
    },
}

pub struct World {
    pub random: fastrand::Rng,
    pub machines: Vec<Machine>,
    /// Pairs of hosts, the lower first, that cannot talk.
    pub cuts: BTreeSet<(HostId, HostId)>,
    /// A host whose member exchanges nothing with its peers, whoever its supervisor hears.
    pub stranded: Option<HostId>,
    /// A member that does nothing at all, though its host runs.
    pub hung: Option<Identity>,
    /// Whether some messages take seconds, far past any time-out.
    pub stragglers: bool,
    pub are_dead_hosts_up: bool,
    /// By host, or empty.
    pub zones: Vec<String>,
    pub without_etcd: BTreeSet<HostId>,
    /// How many of the last machines are left off the list of a host that boots.
    pub unlisted: usize,
    pub etcds: Vec<Etcd>,
    /// The etcds that have had a quorum, in order.
    pub reigns: Vec<usize>,
    pub replacements: usize,
    pub handovers: usize,
    /// By etcd, the voters of the latest handover that one of its members has taken part in.
    heirs: BTreeMap<usize, VoterSet>,
    now: Duration,
    events: BTreeMap<(Duration, u64), (HostId, Event)>,
}

impl World {
    pub fn new(seed: u64, hosts: usize) -> Self {
        Self {
            random: fastrand::Rng::with_seed(seed),
            machines: (0..hosts).map(|_| Machine::default()).collect(),
            cuts: BTreeSet::new(),
            stranded: None,
            hung: None,
            stragglers: false,
            are_dead_hosts_up: seed / 10 % 2 == 1,
            zones: Vec::new(),
            without_etcd: BTreeSet::new(),
            unlisted: 0,
            etcds: Vec::new(),
            reigns: Vec::new(),
            replacements: 0,
            handovers: 0,
            heirs: BTreeMap::new(),
            now: Duration::ZERO,
            events: BTreeMap::new(),
        }
    }

    pub fn boot(&mut self, host: HostId) {
        let (hosts, machine) = (self.machines.len() - self.unlisted, &mut self.machines[host]);
        machine.paused = false;
        let voter_set =
            machine.disk.clone().filter(|it| it.fits(hosts)).unwrap_or_else(|| VoterSet::first(hosts));
        machine.supervisor.get_or_insert_with(|| {
            Supervisor::new(self.now, host, hosts, voter_set, self.random.u64(..))
                .placed(self.zones.get(host).cloned(), !self.without_etcd.contains(&host))
        });
    }

    pub fn crash(&mut self, host: HostId) {
        self.machines[host] = Machine { disk: self.machines[host].disk.take(), ..Machine::default() };
    }

    pub fn kill_member(&mut self, host: HostId) {
        if !self.machines[host].paused && self.machines[host].member.take().is_some() {
            self.tell(host, Supervisor::handle_exit);
        }
    }

    /// These hosts reach only each other, and all other cuts end.
    pub fn cut_off(&mut self, side: &[HostId]) {
        let pairs = (0..self.machines.len()).flat_map(|high| (0..high).map(move |low| (low, high)));
        self.cuts = pairs.filter(|(low, high)| side.contains(low) != side.contains(high)).collect();
    }

    pub fn declare_dead(&mut self, host: HostId, dead: &[HostId]) {
        self.tell(host, |supervisor, now| supervisor.handle_declaration(now, dead));
    }

    pub fn declare_losses(&mut self, host: HostId, dead: &[HostId]) {
        self.tell(host, |supervisor, _| supervisor.handle_losses(dead));
    }

    pub fn run(&mut self, duration: Duration) {
        let end = self.now + duration;
        while self.now < end {
            self.now += TICK;
            while let Some(entry) = self.events.first_entry().filter(|entry| entry.key().0 <= self.now) {
                let (host, event) = entry.remove();
                self.deliver(host, event);
            }
            (0..self.machines.len()).for_each(|host| self.tick(host));
        }
    }

    pub fn members(&self) -> Vec<Identity> {
        self.machines.iter().filter_map(|machine| Some(machine.member?.0)).collect()
    }

    /// The etcd in which this host's member can reach a quorum right now.
    pub fn serving(&self, host: HostId) -> Option<usize> {
        self.reaching(host)
            .filter(|&etcd| self.etcds[etcd].voting().any(|it| self.runs(it, etcd) && it.host == host))
    }

    /// The same, for a learner too.
    fn reaching(&self, host: HostId) -> Option<usize> {
        let (identity, Some(etcd)) = self.machines[host].member? else { return None };
        let is_stranded = |peer| peer != host && [Some(host), Some(peer)].contains(&self.stranded);
        let linked = |peer| self.connected(host, peer) && !is_stranded(peer);
        let reached = |peer: Identity| {
            self.runs(peer, etcd) && linked(peer.host) && ![Some(identity), Some(peer)].contains(&self.hung)
        };
        (self.etcds[etcd].identities().any(|it| it == identity) && self.etcds[etcd].has_quorum(reached))
            .then_some(etcd)
    }

    fn runs(&self, identity: Identity, etcd: usize) -> bool {
        self.machines[identity.host].member == Some((identity, Some(etcd)))
    }

    fn connected(&self, one: HostId, other: HostId) -> bool {
        !self.cuts.contains(&(one.min(other), one.max(other)))
            && !self.machines[one].paused
            && !self.machines[other].paused
    }

    /// Paused and cut-off members count, since they could be back at any moment.
    fn check(&mut self) {
        for number in 0..self.etcds.len() {
            let listed = self.etcds[number].voting().count();
            if let Some(voters) = self.etcds[number].voters {
                // After a handover, a late request may add a member that never starts.
                let ghosts =
                    self.etcds[number].voting().filter(|it| !self.etcds[number].started.contains(it));
                let ghosts = if self.handovers > 0 { ghosts.count() } else { 0 };
                assert!(
                    (listed.saturating_sub(ghosts) / 2..=listed / 2).contains(&(voters / 2)),
                    "a quorum of {listed} members is no majority of {voters} voters"
                );
            }
            if self.etcds[number].has_quorum(|member| self.runs(member, number))
                && self.reigns.last() != Some(&number)
            {
                assert!(
                    !self.reigns.contains(&number),
                    "etcd {number} has a quorum again, after {:?}",
                    self.reigns
                );
                self.reigns.push(number);
            }
        }
    }

    fn tick(&mut self, host: HostId) {
        if self.machines[host].paused {
            return;
        }
        if let (Some(etcd), Some((identity, _))) = (self.reaching(host), self.machines[host].member) {
            self.etcds[etcd]
                .state
                .members
                .iter_mut()
                .for_each(|member| member.started |= member.identity == identity);
        }
        if let Some((identity, Some(_))) = self.machines[host].member
            && self.hung != Some(identity)
        {
            let served = self.serving(host).is_some();
            self.tell(host, |supervisor, now| supervisor.handle_answer(now, identity, served));
        }
        self.tell(host, Supervisor::handle_tick);
    }

    fn deliver(&mut self, host: HostId, event: Event) {
        if self.machines[host].paused {
            self.events.insert((self.now + TICK, self.random.u64(..)), (host, event));
            return;
        }
        match event {
            Event::Report { report, wants_answer } => {
                if wants_answer {
                    self.send_report(host, report.from, false);
                }
                self.tell(host, |supervisor, now| supervisor.handle_report(now, report));
            }
            Event::Change { member, change } => {
                if let Some(etcd) = self.serving(host).filter(|&etcd| self.runs(member, etcd)) {
                    self.etcds[etcd].apply(change);
                }
            }
            Event::TakeSurvey { asker } => {
                let etcd = self.serving(host).filter(|_| self.connected(host, asker.host));
                self.post(
                    asker.host,
                    Event::MemberList { asker, member_list: etcd.map(|etcd| self.etcds[etcd].state.clone()) },
                );
            }
            Event::MemberList { asker, member_list } => {
                self.tell(host, |supervisor, now| supervisor.handle_member_list(now, asker, member_list));
            }
            Event::FetchMembers { identity, expected } => self.fetch_members(identity, &expected),
        }
        self.check();
    }

    /// A joining etcd asks any peer for the list, and quits unless that is the list it was given.
    fn fetch_members(&mut self, identity: Identity, expected: &[Identity]) {
        if self.machines[identity.host].member != Some((identity, None)) {
            return;
        }
        let peers = expected.iter().filter(|peer| self.connected(identity.host, peer.host));
        let etcds: Vec<usize> = peers.filter_map(|peer| self.machines[peer.host].member?.1).collect();
        match self
            .random
            .choice(etcds)
            .filter(|&etcd| self.etcds[etcd].identities().eq(expected.iter().copied()))
        {
            Some(etcd) => {
                self.replacements += 1;
                self.enter(identity, etcd);
            }
            None => self.kill_member(identity.host),
        }
    }

    fn enter(&mut self, identity: Identity, etcd: usize) {
        assert!(
            self.etcds.iter().all(|etcd| !etcd.started.contains(&identity)),
            "{identity:?} started twice"
        );
        let report = self.machines[identity.host].supervisor.as_ref().unwrap().report(self.now);
        assert!(
            matches!(report.standing, Standing::Member { founders, .. } if founders == self.etcds[etcd].founders),
            "{identity:?} names another etcd than its own"
        );
        self.etcds[etcd].started.insert(identity);
        self.machines[identity.host].member = Some((identity, Some(etcd)));
    }

    fn tell(&mut self, host: HostId, input: impl FnOnce(&mut Supervisor, Duration)) {
        let Some(supervisor) = &mut self.machines[host].supervisor else { return };
        input(supervisor, self.now);
        for action in std::iter::from_fn(|| supervisor.poll_action()).collect::<Vec<_>>() {
            self.perform(host, action);
        }
    }

    fn perform(&mut self, host: HostId, action: Action) {
        match action {
            // The machine of a supervisor that has crashed may be up, or may be silent.
            Action::Ask(peer) if self.machines[peer].supervisor.is_none() && self.are_dead_hosts_up => {
                self.tell(host, |supervisor, now| supervisor.handle_refusal(now, peer))
            }
            Action::Ask(peer) => self.send_report(host, peer, true),
            Action::Consult { asker, via, change } => {
                if let (Some(change), Some((member, _))) = (change, self.machines[via].member)
                    && self.connected(host, via)
                {
                    self.post(via, Event::Change { member, change });
                }
                if self.connected(host, via) {
                    self.post(via, Event::TakeSurvey { asker });
                } else {
                    self.post(host, Event::MemberList { asker, member_list: None });
                }
            }
            Action::Start { .. } if self.without_etcd.contains(&host) => {
                self.tell(host, Supervisor::handle_exit)
            }
            Action::Start { identity, members, founding } => {
                assert_eq!((identity.host, self.machines[host].member), (host, None));
                self.machines[host].member = Some((identity, None));
                if !founding {
                    return self.post(host, Event::FetchMembers { identity, expected: members });
                }
                let etcd = self.etcds.iter().position(|etcd| etcd.founders == members).unwrap_or_else(|| {
                    self.etcds.push(Etcd::found(self.etcds.len(), members));
                    self.etcds.len() - 1
                });
                self.enter(identity, etcd);
                self.check();
            }
            Action::Stop => self.machines[host].member = None,
            Action::Remember(voter_set) => {
                self.note_handover(host, &voter_set);
                self.machines[host].disk = Some(voter_set);
            }
        }
    }

    fn note_handover(&mut self, host: HostId, voter_set: &VoterSet) {
        let Some((_, Some(etcd))) = self.machines[host].member else { return };
        let last = self.heirs.get(&etcd);
        if voter_set.is_being_handed_over() && last.is_none_or(|it| it.rank() < voter_set.rank()) {
            self.heirs.insert(etcd, voter_set.clone());
            self.etcds[etcd].voters = None;
            self.handovers += 1;
        } else if voter_set.is_settled() && last.is_some_and(|it| it.rank() == voter_set.rank()) {
            // This member may be left over from an etcd that had died before.
            self.etcds[etcd].voters = (self.reigns.last() == Some(&etcd)).then_some(voter_set.voters().len());
        }
    }

    fn send_report(&mut self, from: HostId, to: HostId, wants_answer: bool) {
        if let Some(supervisor) = self.machines[from].supervisor.as_ref().filter(|_| self.connected(from, to))
        {
            self.post(to, Event::Report { report: supervisor.report(self.now), wants_answer });
        }
    }

    fn post(&mut self, host: HostId, event: Event) {
        let longest = if self.stragglers && self.random.u8(..10) == 0 { 8000 } else { 120 };
        let at = self.now + Duration::from_millis(self.random.u64(..longest));
        self.events.insert((at, self.random.u64(..)), (host, event));
    }
}
