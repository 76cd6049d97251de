//! What matters of etcd to a supervisor: who is in a cluster, and what a change does to that.

use std::collections::BTreeSet;

use tidewarp_register::supervisor::{Change, Identity, Member, MemberList};

pub struct Etcd {
    pub founders: Vec<Identity>,
    pub state: MemberList,
    /// Everyone who ever ran as a member of it.
    pub started: BTreeSet<Identity>,
    next_id: u64,
}

impl Etcd {
    pub fn found(number: usize, founders: Vec<Identity>) -> Self {
        let state = MemberList { claim: None, members: Vec::new() };
        let mut etcd = Self {
            founders: founders.clone(),
            state,
            started: BTreeSet::new(),
            next_id: (number as u64) << 32,
        };
        founders.into_iter().for_each(|identity| etcd.apply(Change::Add(identity)));
        etcd
    }

    pub fn apply(&mut self, change: Change) {
        match change {
            Change::Claim { expected, new } if expected == self.state.claim => self.state.claim = Some(new),
            Change::Remove(id) => self.state.members.retain(|member| member.id != id),
            // etcd refuses a URL that a member already has, and members on one host share one.
            Change::Add(identity) if self.identities().all(|listed| listed.host != identity.host) => {
                self.next_id += 1;
                self.state.members.push(Member { id: self.next_id, identity, started: false });
            }
            Change::Claim { .. } | Change::Add(_) => {}
        }
    }

    pub fn lists(&self, identity: Identity) -> bool {
        self.identities().any(|listed| listed == identity)
    }

    pub fn identities(&self) -> impl Iterator<Item = Identity> {
        self.state.members.iter().map(|member| member.identity)
    }

    pub fn has_quorum(&self, present: impl Fn(Identity) -> bool) -> bool {
        2 * self.identities().filter(|&identity| present(identity)).count() > self.state.members.len()
    }
}
