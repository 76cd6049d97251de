//! Gives a host a fresh member in an etcd that still has its quorum: remove the old, add the new.
//!
//! Two removals at once could shrink five members to three, whose quorum of two would survive
//! beside a new etcd on the other three hosts. So replacements take turns, through a claim that is
//! kept in etcd itself. The claim names both steps, and each is harmless to repeat, so anyone can
//! finish the turn of a host that died in the middle of it.

use serde::{Deserialize, Serialize};

use super::{Identity, VoterSet};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Member {
    pub id: u64,
    pub identity: Identity,
    pub started: bool,
    /// It has no vote yet, and so no quorum depends on it.
    pub is_learner: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claim {
    pub remove: u64,
    pub add: Identity,
}

/// A linearizable read of the claim, and the members as of then or later.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct MemberList {
    pub claim: Option<Claim>,
    pub members: Vec<Member>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Change {
    Claim {
        expected: Option<Claim>,
        new: Claim,
    },
    Remove(u64),
    Add(Identity),
    AddLearner(Identity),
    /// etcd refuses until that learner has caught up.
    Promote(u64),
}

pub(super) enum Step {
    Make(Change),
    /// Another host's member is starting, and would fail if the list changed under it.
    Wait,
    Start,
}

impl MemberList {
    pub(super) fn lists(&self, identity: Identity) -> bool {
        self.members.iter().any(|member| member.identity == identity)
    }

    pub(super) fn next_step(&self, me: Identity, patient: bool, voter_set: &VoterSet) -> Step {
        let member_on = |host| self.members.iter().find(|member| member.identity.host == host);
        if self.lists(me) {
            return Step::Start;
        }
        let voters = voter_set.voters();
        let voting = self.members.iter().filter(|it| !it.is_learner && voters.contains(&it.identity.host));
        // One member more could then raise the quorum past those that run.
        let is_growing = voting.count() + 1 < voters.len();
        let learner = self.members.iter().find(|it| it.is_learner);
        let add = |identity| match is_growing {
            true if learner.is_some() => Step::Wait,
            true => Step::Make(Change::AddLearner(identity)),
            false => Step::Make(Change::Add(identity)),
        };
        let replace = |old: &Member, add| {
            Step::Make(Change::Claim { expected: self.claim, new: Claim { remove: old.id, add } })
        };
        if let Some(claim) = self.claim.filter(|it| voters.contains(&it.add.host)) {
            if self.members.iter().any(|member| member.id == claim.remove) {
                return Step::Make(Change::Remove(claim.remove));
            }
            match member_on(claim.add.host) {
                None if is_growing && learner.is_some() => {}
                None => return add(claim.add),
                Some(member) if !member.started && claim.add.host != me.host && patient => return Step::Wait,
                Some(_) => {}
            }
        }
        // A learner's host has no place yet. Even a learner goes only by a claim, since it may be promoted meanwhile.
        match (member_on(me.host), learner.filter(|it| !is_growing && it.identity.host != me.host)) {
            (_, Some(_)) if patient => Step::Wait,
            (_, Some(other)) => replace(other, Identity { host: other.identity.host, ..me }),
            (Some(old), None) => replace(old, me),
            // A host that was declared dead may not know of the handover, and would remove a member that it did not expect.
            (None, None) if voter_set.dead.iter().any(|&it| member_on(it).is_some()) => Step::Wait,
            (None, None) if voter_set.is_being_handed_over() => add(me),
            // The members are newer than the claim, or this is another voter set's etcd: look again.
            (None, None) => Step::Wait,
        }
    }
}
