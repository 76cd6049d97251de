//! Gives a host a fresh member in an etcd that still has its quorum: remove the old, add the new.
//!
//! Two removals at once could shrink five members to three, whose quorum of two would survive
//! beside a new etcd on the other three hosts. So replacements take turns, through a claim that is
//! kept in etcd itself. The claim names both steps, and each is harmless to repeat, so anyone can
//! finish the turn of a host that died in the middle of it.

use serde::{Deserialize, Serialize};

use super::Identity;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Member {
    pub id: u64,
    pub identity: Identity,
    pub started: bool,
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
    Claim { expected: Option<Claim>, new: Claim },
    Remove(u64),
    Add(Identity),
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

    pub(super) fn next_step(&self, me: Identity, patient: bool) -> Step {
        let member_on = |host| self.members.iter().find(|member| member.identity.host == host);
        if self.lists(me) {
            return Step::Start;
        }
        if let Some(claim) = self.claim {
            if self.members.iter().any(|member| member.id == claim.remove) {
                return Step::Make(Change::Remove(claim.remove));
            }
            match member_on(claim.add.host) {
                None => return Step::Make(Change::Add(claim.add)),
                Some(member) if !member.started && claim.add.host != me.host && patient => return Step::Wait,
                Some(_) => {}
            }
        }
        match member_on(me.host) {
            Some(old) => {
                Step::Make(Change::Claim { expected: self.claim, new: Claim { remove: old.id, add: me } })
            }
            // The members are newer than the claim, or this is another voter set's etcd: look again.
            None => Step::Wait,
        }
    }
}
