//! Decides when this host starts, replaces or gives up its member of etcd. Owns no socket, clock,
//! disk or process: call the `handle_*` methods, then carry out [`Supervisor::poll_action`]'s
//! actions in order, and only then send a [`Supervisor::report`].
//!
//! # Why there are never two etcds
//!
//! 1. A host runs at most one member, and each [`Identity`] is started at most once.
//! 2. Every quorum spans a majority of the voters, since at most one voter at a time lacks a place
//!    in the member list (see [`Claim`]).
//! 3. A founder starts only if it has held the identity that it offered ever since, and it holds
//!    one only while it has no member and is not joining. A new etcd needs a majority of founders
//!    to start, so at the moment when it was proposed a majority had no member in any older one.
//! 4. From that moment no older etcd has a quorum, and without one it cannot gain members.
//!
//! None of this rests on time or on a disk; the timers only decide how soon things mend. An
//! operator's declaration changes the voters, and that does rest on its being true (see [`VoterSet`]).
//! While a serving etcd passes to other voters the second point does not hold, and so none is founded (see `handover.rs`).
//!
//! # Why cuts and pauses cost no member
//!
//! The lack of a quorum is never a reason to give a member up, and nor is another host's silence. It takes
//! a voter's word that it has no member in this etcd, or a member that does not answer its own host. Once
//! every voter's member has served, no cut and no pause of a machine brings about either.

mod candidates;
mod handover;
mod replacement;
mod report;
mod voters;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use candidates::{Candidate, Candidates};
use handover::Oversight;
use replacement::Step;
pub use replacement::{Change, Claim, Member, MemberList};
pub use report::{HostId, Identity, Report, Standing};
pub(crate) use voters::Handover;
pub use voters::VoterSet;

/// How often to call [`Supervisor::handle_tick`].
pub const TICK: Duration = Duration::from_millis(100);
/// How long a report, or a member's last answer, counts as news.
const FRESH: Duration = Duration::from_millis(1500);
/// How often one host, in rotation, is asked whether there has been a declaration.
const GOSSIP: Duration = Duration::from_secs(1);
/// Each question costs the host a handshake, and a few hosts may have hundreds of guests.
const GUEST_GOSSIP: Duration = Duration::from_secs(5);
/// More hosts than this ask more seldom, down to a guest's pace, unless they vote or a change is under way.
const MOST_PROMPT_HOSTS: u32 = 100;
/// How long a voter that has just started waits to hear from every host. It may have been declared
/// dead while it was away.
const INTRODUCTION: Duration = Duration::from_secs(2);
/// Time for more offers to come in, or for an earlier host to propose.
const GRACE: Duration = Duration::from_millis(400);
/// The gap between founders' starts. An etcd that starts waits a second on each peer that is
/// starting too, and not at all on one that is yet to start or has done so.
const STAGGER: Duration = Duration::from_millis(200);
/// Time for another host's new member to start, before taking the next turn anyway.
const TURN: Duration = Duration::from_secs(4);
/// How long the other hosts' reports must show that a member's etcd has too few members left, before it is given up.
const DESERTED: Duration = Duration::from_secs(2);
/// The same, if hosts that are silent may have enough members. They may only be paused or cut off, and the record is
/// worth the wait.
const PERHAPS_DESERTED: Duration = Duration::from_secs(20);
/// How long a member may take to start, or to answer its own host. One that joins can wait 40 s on a frozen peer.
const UNRESPONSIVE: Duration = Duration::from_secs(60);
/// How long a host tries to join through one member.
const STUCK: Duration = Duration::from_secs(20);

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Action {
    /// Send this host our report, and hand its answer to `handle_report`.
    Ask(HostId),
    /// Try `change` through the member on `via`, and list the members there whether or not it worked.
    /// Always answer with `handle_member_list`.
    Consult { asker: Identity, via: HostId, change: Option<Change> },
    /// Start a member on an empty folder.
    Start { identity: Identity, members: Vec<Identity>, founding: bool },
    /// Kill the member, and wait until it is gone.
    Stop,
    /// Keep this for the next start.
    Remember(VoterSet),
}

enum Phase {
    Introducing { unheard: BTreeSet<HostId>, until: Duration },
    Resting { until: Duration },
    Offering { identity: Identity, majority_since: Option<Duration> },
    Joining { identity: Identity, via: Identity, founders: Vec<Identity>, since: Duration, consulting: bool },
    Founding { identity: Identity, founders: Vec<Identity>, at: Duration },
    Running(Running),
}

struct Running {
    identity: Identity,
    founders: Vec<Identity>,
    served_at: Option<Duration>,
    /// This and the next are counted in ticks, so that a pause of this host adds nothing to them.
    deserted_for: Duration,
    unresponsive_for: Duration,
}

impl Running {
    fn new(identity: Identity, founders: Vec<Identity>) -> Self {
        Self {
            identity,
            founders,
            served_at: None,
            deserted_for: Duration::ZERO,
            unresponsive_for: Duration::ZERO,
        }
    }
}

pub struct Supervisor {
    me: HostId,
    hosts: usize,
    /// See [`Report::list`].
    pub(crate) list: u64,
    /// Whether its disk would go on naming the present voters after a change.
    pub(crate) cannot_forget: bool,
    voter_set: VoterSet,
    candidates: Candidates,
    phase: Phase,
    oversight: Oversight,
    /// The latest from each other voter, while it is fresh.
    heard: BTreeMap<HostId, (Duration, Standing)>,
    /// When each host last refused a connection, while that is fresh. Its supervisor is dead, and so its member is.
    refusals: BTreeMap<HostId, Duration>,
    /// Hosts that were declared dead to this one while etcd answered without them, until it is known whether others would do better.
    losses: BTreeSet<HostId>,
    /// Members in a row that ended without ever serving.
    false_starts: u32,
    last_gossip: Option<Duration>,
    gossip_turn: usize,
    random: fastrand::Rng,
    actions: VecDeque<Action>,
}

impl Supervisor {
    /// No member from an earlier life of this host may be running. A machine that is not in the
    /// list passes `hosts` as `me`. `seed` must never repeat.
    pub fn new(now: Duration, me: HostId, hosts: usize, voter_set: VoterSet, seed: u64) -> Self {
        let is_voter = voter_set.voters().contains(&me);
        // The voters learn in this way of a host that has come back with a zone, or with etcd.
        let is_told = |host: &HostId| is_voter || me < hosts && voter_set.voters().contains(host);
        let others: BTreeSet<HostId> = (0..hosts).filter(|&host| host != me).filter(is_told).collect();
        Self {
            me,
            hosts,
            list: hosts as u64,
            cannot_forget: false,
            actions: others.iter().copied().map(Action::Ask).collect(),
            voter_set,
            phase: Phase::Introducing { unheard: others, until: now + INTRODUCTION },
            candidates: Candidates::default(),
            oversight: Oversight::default(),
            heard: BTreeMap::new(),
            refusals: BTreeMap::new(),
            losses: BTreeSet::new(),
            false_starts: 0,
            last_gossip: None,
            gossip_turn: me,
            random: fastrand::Rng::with_seed(seed),
        }
    }

    /// Once every host has named a zone, the voters are spread over them. Hosts that lack etcd are passed over.
    pub fn placed(mut self, zone: Option<String>, has_etcd: bool) -> Self {
        if self.me < self.hosts {
            self.candidates.note(
                Duration::ZERO,
                self.me,
                Candidate { zone, lacks_etcd: !has_etcd, has_other_list: false },
            );
        }
        self
    }

    pub fn poll_action(&mut self) -> Option<Action> {
        self.actions.pop_front()
    }

    pub fn voter_set(&self) -> &VoterSet {
        &self.voter_set
    }

    pub fn voters_without_etcd(&self) -> Vec<HostId> {
        self.voter_set.voters().iter().copied().filter(|&host| self.candidates.lacks_etcd(host)).collect()
    }

    pub fn report(&self, now: Duration) -> Report {
        let standing = match &self.phase {
            Phase::Introducing { .. } | Phase::Resting { .. } | Phase::Joining { .. } => Standing::Aside,
            Phase::Offering { identity, .. } => Standing::Offering(*identity),
            Phase::Founding { identity, founders, .. }
            | Phase::Running(Running { identity, founders, .. }) => Standing::Member {
                identity: *identity,
                serving: self.is_serving(now),
                founders: founders.clone(),
            },
        };
        Report {
            from: self.me,
            zone: self.candidates.zone_of(self.me).cloned(),
            lacks_etcd: self.candidates.lacks_etcd(self.me),
            list: self.list,
            voter_set: self.voter_set.clone(),
            standing,
        }
    }

    pub fn handle_tick(&mut self, now: Duration) {
        self.heard.retain(|_, (at, _)| now < *at + FRESH);
        self.refusals.retain(|_, at| now < *at + FRESH);
        if self.hosts == 1 {
            self.exchange_voters_if_due(now);
        }
        if self.voter_set.voters().contains(&self.me) && !self.is_serving(now) {
            self.advance(now);
            self.ask(self.voter_set.voters() | self.voter_set.awaited());
        }
        self.oversee_handover(now);
        if self.last_gossip.is_none_or(|then| now >= then + self.gossip_interval()) {
            if self.voter_set.voters().contains(&self.me) {
                self.canvass();
            }
            if self.is_weighing_losses() {
                self.ask(&self.living() - &self.losses);
            }
            self.last_gossip = Some(now);
            self.gossip_turn = (self.gossip_turn + 1) % self.hosts;
            let undecided = !self.voter_set.is_settled();
            self.ask(if undecided { self.voter_set.voters().clone() } else { [self.gossip_turn].into() });
        }
    }

    fn gossip_interval(&self) -> Duration {
        let is_urgent = self.voter_set.voters().contains(&self.me)
            || !self.voter_set.is_settled()
            || self.is_weighing_losses();
        match (self.me < self.hosts, is_urgent) {
            (false, _) => GUEST_GOSSIP,
            (true, true) => GOSSIP,
            (true, false) => (GOSSIP * self.hosts as u32 / MOST_PROMPT_HOSTS).clamp(GOSSIP, GUEST_GOSSIP),
        }
    }

    pub fn handle_report(&mut self, now: Duration, report: Report) {
        if report.voter_set.rank() < self.voter_set.rank() {
            return;
        }
        if !report.voter_set.fits(self.hosts) {
            // That host has yet to be given this one's shorter list, and its etcd may be serving.
            if report.from < self.hosts
                && matches!(
                    self.phase,
                    Phase::Introducing { .. } | Phase::Resting { .. } | Phase::Offering { .. }
                )
            {
                self.phase = Phase::Resting { until: now + INTRODUCTION };
            }
            return;
        }
        if report.voter_set.rank() > self.voter_set.rank() {
            self.adopt(now, report.voter_set.clone());
        } else {
            let stage = |it: &VoterSet| (it.awaited().is_empty(), it.is_settled());
            let before = stage(&self.voter_set);
            self.voter_set.merge(&report.voter_set);
            if stage(&self.voter_set) != before {
                self.actions.push_back(Action::Remember(self.voter_set.clone()));
            }
        }
        if report.from < self.hosts && report.from != self.me {
            self.losses.remove(&report.from);
            self.candidates.note(
                now,
                report.from,
                Candidate {
                    zone: report.zone,
                    lacks_etcd: report.lacks_etcd,
                    has_other_list: report.list != self.list,
                },
            );
        }
        if report.from != self.me && self.voter_set.voters().contains(&report.from) {
            self.heard.insert(report.from, (now, report.standing.clone()));
        }
        if self.weigh_losses(now) || self.exchange_voters_if_due(now) {
            return;
        }
        if let (Phase::Offering { identity, .. }, Standing::Member { founders, .. }) =
            (&self.phase, &report.standing)
            && founders.contains(identity)
        {
            let at = now + STAGGER * self.voter_set.voters().range(..self.me).count() as u32;
            self.phase = Phase::Founding { identity: *identity, founders: founders.clone(), at };
        }
        if let Phase::Introducing { unheard, .. } = &mut self.phase {
            unheard.remove(&report.from);
        }
    }

    /// Nothing listens on the port of a host that was asked.
    pub fn handle_refusal(&mut self, now: Duration, host: HostId) {
        self.refusals.insert(host, now);
    }

    /// The operator's word that these hosts are dead. Every other host must then agree.
    pub fn handle_declaration(&mut self, now: Duration, dead: &[HostId]) {
        let living: BTreeSet<HostId> = (0..self.hosts).filter(|host| !dead.contains(host)).collect();
        if !living.is_empty() {
            let first = voters::first_few(&Vec::from_iter(living.iter().copied()));
            self.propose(now, self.candidates.best(&first, &living), living);
        }
    }

    /// The same word while etcd still answers. The voters change only if others are better spread.
    /// Most of the present voters are among those that must agree, so this is safe even if the word is false.
    pub fn handle_losses(&mut self, dead: &[HostId]) {
        self.losses = dead.iter().copied().collect();
        let mut others = &self.living() - &self.losses;
        others.remove(&self.me);
        if others.is_empty() {
            self.losses.clear();
        }
        self.ask(others);
    }

    pub fn is_weighing_losses(&self) -> bool {
        !self.losses.is_empty()
    }

    /// `None` if the member that was consulted did not reach a quorum in time.
    pub fn handle_member_list(&mut self, now: Duration, asker: Identity, member_list: Option<MemberList>) {
        if self.oversight.asker == Some(asker) {
            return member_list.iter().for_each(|it| self.tidy(it));
        }
        let Phase::Joining { identity, via, founders, since, consulting } = &mut self.phase else { return };
        if *identity != asker {
            return;
        }
        // A list without `via` is from that host's next member, whose etcd may have other founders.
        let Some(member_list) = member_list.filter(|list| list.lists(*via) && now < *since + STUCK) else {
            self.phase = Phase::Resting { until: now };
            return;
        };
        match member_list.next_step(asker, now < *since + TURN, &self.voter_set) {
            Step::Make(change) => {
                self.actions.push_back(Action::Consult { asker, via: via.host, change: Some(change) })
            }
            Step::Wait => *consulting = false,
            Step::Start => {
                let members = member_list.members.iter().map(|member| member.identity).collect();
                self.actions.push_back(Action::Start { identity: asker, members, founding: false });
                self.phase = Phase::Running(Running::new(asker, std::mem::take(founders)));
            }
        }
    }

    /// This host's member has answered it. It has `served` if it could also answer a linearizable read.
    pub fn handle_answer(&mut self, now: Duration, identity: Identity, served: bool) {
        let Phase::Running(member) = &mut self.phase else { return };
        if member.identity != identity {
            return;
        }
        if served {
            (member.served_at, member.deserted_for) = (Some(now), Duration::ZERO);
            self.false_starts = 0;
        }
        // Until it has served, it may have stalled in its start.
        if member.served_at.is_some() {
            member.unresponsive_for = Duration::ZERO;
        }
    }

    /// This host's member has ended, or could not be started.
    pub fn handle_exit(&mut self, now: Duration) {
        if let Phase::Running(member) = &self.phase {
            self.false_starts += u32::from(member.served_at.is_none());
            // A host that cannot run etcd at all must not keep the others busy replacing it.
            self.phase = Phase::Resting { until: now + TICK * ((1 << self.false_starts.min(6)) - 1) };
        }
    }

    /// Those that were not declared dead, or have been heard from since.
    fn living(&self) -> BTreeSet<HostId> {
        (0..self.hosts)
            .filter(|&host| !self.voter_set.dead.contains(&host) || self.candidates.knows(host))
            .collect()
    }

    /// The voters to exchange the present ones for, if there is reason to.
    fn better_voters(&self, living: &BTreeSet<HostId>) -> Option<BTreeSet<HostId>> {
        let best = self.candidates.best(self.voter_set.voters(), living);
        (self.awaits_zones() || best != *self.voter_set.voters()).then_some(best)
    }

    /// Rival proposals may count different hosts as living. They all await the voters of a set that has been agreed, so if
    /// only those may propose, at most one rival is ever agreed in its turn.
    fn may_exchange_voters(&self) -> bool {
        let is_introduced = !matches!(self.phase, Phase::Introducing { .. });
        let is_agreed = !self.voter_set.is_first() && self.voter_set.is_settled();
        self.awaits_zones() || is_introduced && is_agreed && self.voter_set.voters().contains(&self.me)
    }

    /// Asks those hosts whose answers an exchange needs.
    fn canvass(&mut self) {
        if self.may_exchange_voters() {
            let mut wanted = self.living();
            if self.better_voters(&wanted).is_none() {
                wanted.retain(|&host| !self.candidates.knows(host));
            }
            self.ask(wanted);
        }
    }

    /// An exchange waits for every living host to agree, so it is proposed only when all have just been heard.
    fn exchange_voters_if_due(&mut self, now: Duration) -> bool {
        if !self.may_exchange_voters() {
            return false;
        }
        let living = self.living();
        let present = self.voter_set.voters();
        let heard = BTreeSet::from_iter(living.iter().copied().filter(|&it| self.hears(now, it)));
        let voters = self.better_voters(&heard);
        // A host that is no voter has agreed to that, so more voters need not wait for it.
        let only_adds = |voters: &BTreeSet<_>| {
            !self.awaits_zones() && present.is_subset(&heard) && present.is_subset(voters)
        };
        let voters = voters.filter(|it| heard == living || only_adds(it));
        voters.is_some_and(|voters| self.exchange(now, voters, heard))
    }

    /// Says whether it has proposed other voters.
    fn weigh_losses(&mut self, now: Duration) -> bool {
        if !self.is_weighing_losses() {
            return false;
        }
        let (living, candidates) = (&self.living() - &self.losses, &self.candidates);
        let lacks_zones =
            living.iter().any(|&host| candidates.knows(host) && candidates.zone_of(host).is_none());
        if !lacks_zones && !self.hears_all(now, &living) {
            return false;
        }
        self.losses.clear();
        // During a handover, hosts that are only cut off may be a quorum by themselves.
        let voters =
            self.better_voters(&living).filter(|_| !lacks_zones && !self.voter_set.is_being_handed_over());
        voters.is_some_and(|voters| self.exchange(now, voters, living))
    }

    fn hears_all(&self, now: Duration, hosts: &BTreeSet<HostId>) -> bool {
        hosts.iter().all(|&host| self.hears(now, host))
    }

    fn hears(&self, now: Duration, host: HostId) -> bool {
        host == self.me || self.candidates.is_fresh(now, host)
    }

    fn propose(&mut self, now: Duration, voters: BTreeSet<HostId>, living: BTreeSet<HostId>) {
        self.adopt(now, self.voter_set.successor(voters, living.clone(), self.hosts));
        self.ask(living);
    }

    fn advance(&mut self, now: Duration) {
        if let Phase::Introducing { unheard, until } = &self.phase
            && (unheard.is_empty() || now >= *until || !self.serving_members().is_empty())
        {
            self.phase = Phase::Resting { until: now };
        }
        match &mut self.phase {
            Phase::Resting { until } if now >= *until && self.voter_set.awaited().is_empty() => {
                self.phase = Phase::Offering { identity: self.draw_identity(self.me), majority_since: None };
                self.join_or_found(now);
            }
            Phase::Offering { .. } => self.join_or_found(now),
            Phase::Joining { identity, via, consulting: consulting @ false, .. } => {
                *consulting = true;
                self.actions.push_back(Action::Consult { asker: *identity, via: via.host, change: None });
            }
            Phase::Founding { identity, founders, at } if now >= *at => {
                let (identity, founders) = (*identity, std::mem::take(founders));
                self.found(identity, founders);
            }
            Phase::Running(_) => self.retire_if_useless(now),
            _ => {}
        }
    }

    fn join_or_found(&mut self, now: Duration) {
        if let Some((via, founders)) = self.random.choice(self.serving_members()) {
            // Not the identity on offer: joining must withdraw that for good.
            let identity = self.draw_identity(self.me);
            self.phase = Phase::Joining { identity, via, founders, since: now, consulting: true };
            return self.actions.push_back(Action::Consult { asker: identity, via: via.host, change: None });
        }
        if self.awaits_zones() || self.voter_set.is_being_handed_over() {
            return;
        }
        let Phase::Offering { identity, majority_since } = &mut self.phase else { return };
        let identity = *identity;
        let mut offers = BTreeMap::from([(self.me, identity)]);
        offers.extend(self.heard.iter().filter_map(|(&host, (_, standing))| match standing {
            Standing::Offering(offer) if offer.host == host => Some((host, *offer)),
            _ => None,
        }));
        *majority_since = (offers.len() >= self.voter_set.majority()).then(|| majority_since.unwrap_or(now));

        // Earlier hosts propose first, so that rivals rarely split the offers between them.
        let waits =
            offers.range(..self.me).count() + usize::from(offers.len() < self.voter_set.voters().len());
        if majority_since.is_some_and(|since| now >= since + GRACE * waits as u32) {
            // An absent voter gets an identity that nobody holds, and replaces it when it comes.
            let voters = self.voter_set.voters().clone().into_iter();
            let founders =
                voters.map(|host| offers.get(&host).copied().unwrap_or_else(|| self.draw_identity(host)));
            let founders = founders.collect();
            self.found(identity, founders);
        }
    }

    /// Killing a member is always safe, but may cost the record. So one that is cut off from most
    /// hosts is kept for ever: its quorum may be on the other side. Among a majority, it is deserted
    /// only if some of them say that they have no member in its etcd.
    fn retire_if_useless(&mut self, now: Duration) {
        let Phase::Running(member) = &mut self.phase else { return };
        let majority = self.voter_set.majority();
        let hears_majority = 1 + self.heard.len() >= majority;
        let fellows = self.heard.values().filter(|(_, standing)| {
            matches!(standing, Standing::Member { founders, .. } if *founders == member.founders)
        });
        let members = 1 + fellows.count();
        let is_deserted = hears_majority && members < majority && !self.voter_set.is_being_handed_over();
        let is_silent = |&host: &&HostId| {
            *host != self.me && !self.heard.contains_key(host) && !self.refusals.contains_key(host)
        };
        let silent = self.voter_set.voters().iter().filter(is_silent).count();
        let patience = if members + silent < majority { DESERTED } else { PERHAPS_DESERTED };
        member.deserted_for = if is_deserted { member.deserted_for + TICK } else { Duration::ZERO };
        member.unresponsive_for =
            if hears_majority { member.unresponsive_for + TICK } else { Duration::ZERO };

        if member.deserted_for > patience || member.unresponsive_for > UNRESPONSIVE {
            self.actions.push_back(Action::Stop);
            self.handle_exit(now);
        }
    }

    fn adopt(&mut self, now: Duration, voter_set: VoterSet) {
        let is_kept = voter_set.handover.as_ref().is_some_and(|it| it.from.contains(&self.me))
            && self.voter_set.hands_over_to(&voter_set);
        if !is_kept || !matches!(self.phase, Phase::Running(_)) {
            self.give_up_member(now);
        }
        self.oversight = Oversight::default();
        self.heard.clear();
        self.losses.clear();
        voter_set.dead.iter().filter(|&&host| host != self.me).for_each(|&host| self.candidates.forget(host));
        self.voter_set = voter_set;
        self.voter_set.acknowledge(self.me);
        self.actions.push_back(Action::Remember(self.voter_set.clone()));
    }

    fn found(&mut self, identity: Identity, founders: Vec<Identity>) {
        self.actions.push_back(Action::Start { identity, members: founders.clone(), founding: true });
        self.phase = Phase::Running(Running::new(identity, founders));
    }

    fn ask(&mut self, hosts: BTreeSet<HostId>) {
        self.actions.extend(hosts.into_iter().filter(|&host| host != self.me).map(Action::Ask));
    }

    fn awaits_zones(&self) -> bool {
        self.voter_set.is_first() && self.candidates.zone_of(self.me).is_some()
    }

    fn is_serving(&self, now: Duration) -> bool {
        matches!(&self.phase, Phase::Running(Running { served_at: Some(at), .. }) if now < *at + FRESH)
    }

    /// Each with the founders of its etcd.
    fn serving_members(&self) -> Vec<(Identity, Vec<Identity>)> {
        let serving = self.heard.iter().filter_map(|(&host, (_, standing))| match standing {
            Standing::Member { identity, serving: true, founders } if identity.host == host => {
                Some((*identity, founders.clone()))
            }
            _ => None,
        });
        serving.collect()
    }

    fn draw_identity(&mut self, host: HostId) -> Identity {
        Identity { host, nonce: self.random.u64(..) }
    }
}
