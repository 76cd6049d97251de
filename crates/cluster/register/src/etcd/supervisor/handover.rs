//! Changes the voters of an etcd that is serving, so that its record is kept.
//!
//! 1. Every living host takes the new voter set, as for a new etcd, but members go on running.
//! 2. The new voters join, all but the last as learners. The members that serve promote those, and remove former voters.
//! 3. The handover is over once a member has seen just the new voters in the member list.
//!
//! Until then a quorum need not span a majority of either set of voters, so nobody founds an etcd. If the old one dies
//! meanwhile, every living host must agree to another voter set, and give up its member, before a new one is founded.

use std::collections::BTreeSet;
use std::time::Duration;

use super::voters::Handover;
use super::{Action, Change, HostId, Identity, Member, MemberList, Phase, Standing, Supervisor, TICK};

/// How often a member looks at the member list during a handover.
const INSPECTION: Duration = Duration::from_millis(300);
/// The same afterwards, since a request to add a member may land late.
const LATER_INSPECTION: Duration = Duration::from_secs(5);
/// How long no member may serve, though every host answers, before a handover is given up.
const STALLED: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Oversight {
    /// What the latest question about the member list was signed with.
    pub asker: Option<Identity>,
    next_inspection: Duration,
    /// Counted in ticks.
    stalled_for: Duration,
}

impl Supervisor {
    /// Says whether it has proposed them. It waits while some member may be about to serve again.
    pub(super) fn exchange(
        &mut self,
        now: Duration,
        voters: BTreeSet<HostId>,
        living: BTreeSet<HostId>,
    ) -> bool {
        // A host with another list may be unable to agree. One whose disk still named the old voters could found their etcd.
        let is_unready = self.cannot_forget || living.iter().any(|&it| self.candidates.has_other_list(it));
        if is_unready && !self.awaits_zones() {
            return false;
        }
        let own = self.report(now).standing;
        let standings = self.heard.iter().map(|(&host, (_, it))| (host, it)).chain([(self.me, &own)]);
        let members = Vec::from_iter(standings.filter_map(|(host, standing)| match standing {
            Standing::Member { serving, .. } => Some((host, *serving)),
            _ => None,
        }));
        let mut next = self.voter_set.successor(voters, living.clone(), self.hosts);
        if self.voter_set.is_settled() && !self.awaits_zones() && next.voters().len() > 1 {
            let staying = Vec::from_iter(members.iter().filter(|(host, _)| next.voters().contains(host)));
            if staying.iter().any(|(_, serving)| *serving) {
                next.handover = Some(Handover { from: self.voter_set.voters().clone(), is_over: false });
            } else if !staying.is_empty() {
                return false;
            }
        }
        self.adopt(now, next);
        self.ask(living);
        true
    }

    pub(super) fn oversee_handover(&mut self, now: Duration) {
        if self.voter_set.handover.is_none() || !self.voter_set.awaited().is_empty() {
            return;
        }
        let is_open = self.voter_set.is_being_handed_over();
        if !self.voter_set.voters().contains(&self.me) {
            if !is_open {
                self.give_up_member(now);
            }
        } else if self.is_serving(now) {
            self.oversight.stalled_for = Duration::ZERO;
            if now >= self.oversight.next_inspection {
                self.oversight.next_inspection = now + if is_open { INSPECTION } else { LATER_INSPECTION };
                let asker = self.oversight.asker.unwrap_or_else(|| self.draw_identity(self.me));
                self.oversight.asker = Some(asker);
                self.actions.push_back(Action::Consult { asker, via: self.me, change: None });
            }
        } else if is_open {
            let living = self.living();
            let is_stalled = self.serving_members().is_empty() && self.hears_all(now, &living);
            self.oversight.stalled_for =
                if is_stalled { self.oversight.stalled_for + TICK } else { Duration::ZERO };
            if self.oversight.stalled_for > STALLED {
                self.propose(now, self.candidates.best(self.voter_set.voters(), &living), living);
            } else {
                self.ask(living);
            }
        }
    }

    /// Takes one step towards a member list that has just the voters.
    pub(super) fn tidy(&mut self, MemberList { members, .. }: &MemberList) {
        let (voters, dead) = (self.voter_set.voters(), &self.voter_set.dead);
        let (own, others): (Vec<&Member>, Vec<_>) =
            members.iter().partition(|it| voters.contains(&it.identity.host));
        let learner = own.iter().find(|it| it.is_learner);
        let is_whole = own.len() == voters.len() && learner.is_none();
        let can_be_spared = |host| dead.contains(host) || is_whole && own.iter().all(|it| it.started);
        let spare = others.iter().find(|it| it.is_learner || !it.started || can_be_spared(&it.identity.host));
        let change = spare.map(|it| Change::Remove(it.id)).or(learner.map(|it| Change::Promote(it.id)));
        if change.is_some() {
            // Its answer is passed over, since etcd may refuse the change as fast as it is asked.
            let asker = self.draw_identity(self.me);
            self.actions.push_back(Action::Consult { asker, via: self.me, change });
        } else if is_whole && others.is_empty() && self.voter_set.is_being_handed_over() {
            self.voter_set.handover.iter_mut().for_each(|it| it.is_over = true);
            self.actions.push_back(Action::Remember(self.voter_set.clone()));
            self.ask(self.living());
        }
    }

    pub(super) fn give_up_member(&mut self, now: Duration) {
        if let Phase::Running(_) = self.phase {
            self.actions.push_back(Action::Stop);
        }
        self.phase = Phase::Resting { until: now };
    }
}
