//! What matters of etcd to a supervisor: who is in a cluster, and what a change does to that.

use std::collections::BTreeSet;

use tidewarp_register::supervisor::{Change, Identity, Member, MemberList};

pub struct Etcd {
    pub founders: Vec<Identity>,
    pub state: MemberList,
    /// Everyone who ever ran as a member of it.
    pub started: BTreeSet<Identity>,
    /// How many voters the supervisors of its members have, or `None` during a handover.
    pub voters: Option<usize>,
    next_id: u64,
}

impl Etcd {
    pub fn found(number: usize, founders: Vec<Identity>) -> Self {
        let state = MemberList { claim: None, members: Vec::new() };
        let mut etcd = Self {
            founders: founders.clone(),
            state,
            started: BTreeSet::new(),
            voters: Some(founders.len()),
            next_id: (number as u64) << 32,
        };
        founders.into_iter().for_each(|identity| etcd.apply(Change::Add(identity)));
        etcd
    }

    pub fn apply(&mut self, change: Change) {
        match change {
            Change::Claim { expected, new } if expected == self.state.claim => self.state.claim = Some(new),
            Change::Remove(id) => self.state.members.retain(|member| member.id != id),
            Change::AddLearner(_) if self.state.members.iter().any(|it| it.is_learner) => {}
            // etcd refuses a URL that a member already has, and members on one host share one.
            Change::Add(identity) | Change::AddLearner(identity)
                if self.identities().all(|listed| listed.host != identity.host) =>
            {
                self.next_id += 1;
                let is_learner = matches!(change, Change::AddLearner(_));
                self.state.members.push(Member { id: self.next_id, identity, started: false, is_learner });
            }
            Change::Promote(id) => self
                .state
                .members
                .iter_mut()
                .filter(|it| it.id == id && it.started)
                .for_each(|it| it.is_learner = false),
            Change::Claim { .. } | Change::Add(_) | Change::AddLearner(_) => {}
        }
    }

    pub fn voting(&self) -> impl Iterator<Item = Identity> {
        self.state.members.iter().filter(|it| !it.is_learner).map(|member| member.identity)
    }

    pub fn identities(&self) -> impl Iterator<Item = Identity> {
        self.state.members.iter().map(|member| member.identity)
    }

    pub fn has_quorum(&self, present: impl Fn(Identity) -> bool) -> bool {
        2 * self.voting().filter(|&identity| present(identity)).count() > self.voting().count()
    }
}
