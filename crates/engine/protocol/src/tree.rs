//! An epoch's members: the tree that joins them to the coordinator, and who keeps copies with whom.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use tidewarp_checkpoint::Address;

const GREATEST_FAN_OUT: usize = 16;

/// A member's *rank* is its position in the list.
#[derive(Clone)]
pub(crate) struct Tree {
    pub members: Arc<[Address]>,
    /// By rank.
    pub copysets: Arc<[Vec<u32>]>,
    ranks: Arc<BTreeMap<Address, usize>>,
}

impl Tree {
    pub fn new(members: Arc<[Address]>, copysets: Arc<[Vec<u32>]>) -> Self {
        Self { ranks: Arc::new(members.iter().cloned().zip(0..).collect()), members, copysets }
    }

    pub fn rank(&self, machine: &Address) -> Option<usize> {
        self.ranks.get(machine).copied()
    }

    /// The children of a member, or of the coordinator.
    pub fn children(&self, parent: Option<usize>) -> &[Address] {
        let first = parent.map_or(0, |rank| (rank + 1) * self.fan_out());
        self.slice(first..first + self.fan_out())
    }

    /// `None` is the coordinator.
    pub fn parent(&self, rank: usize) -> Option<&Address> {
        (rank / self.fan_out()).checked_sub(1).map(|parent| &self.members[parent])
    }

    /// The machines that keep a member's pieces, itself among them.
    pub fn copyset(&self, rank: usize) -> impl Iterator<Item = &Address> {
        self.copysets[rank].iter().map(|&holder| &self.members[holder as usize])
    }

    pub fn copies(&self) -> usize {
        self.copysets[0].len()
    }

    /// The narrowest tree of two levels, if there is one, so that no agent has more children than it need.
    fn fan_out(&self) -> usize {
        match self.members.len() {
            ..=GREATEST_FAN_OUT => GREATEST_FAN_OUT,
            members => (members.isqrt() + 1).min(GREATEST_FAN_OUT),
        }
    }

    fn slice(&self, ranks: Range<usize>) -> &[Address] {
        &self.members[ranks.start.min(self.members.len())..ranks.end.min(self.members.len())]
    }
}
