//! An epoch's members: the tree that joins them to the coordinator, and who keeps copies with whom.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use tidewarp_checkpoint::Address;

const GREATEST_FAN_OUT: usize = 16;

/// A member's *rank* is its position in the list.
#[derive(Clone)]
pub struct Tree {
    pub members: Arc<[Address]>,
    /// By rank.
    pub copysets: Arc<[Vec<u32>]>,
    ranks: Arc<BTreeMap<Address, usize>>,
    /// The members from the root down, level by level.
    places: Arc<[Address]>,
}

impl Tree {
    pub fn new(members: Arc<[Address]>, copysets: Arc<[Vec<u32>]>) -> Self {
        let (early, late) = members.split_at(first_rank(members.len()));
        let (ranks, places) = (members.iter().cloned().zip(0..).collect(), [late, early].concat().into());
        Self { ranks: Arc::new(ranks), places, members, copysets }
    }

    pub fn rank(&self, machine: &Address) -> Option<usize> {
        self.ranks.get(machine).copied()
    }

    /// The children of a member, or of the coordinator.
    pub fn children(&self, parent: Option<usize>) -> &[Address] {
        let first = parent.map_or(0, |rank| (self.place(rank) + 1) * self.fan_out());
        self.slice(first..first + self.fan_out())
    }

    /// `None` is the coordinator.
    pub fn parent(&self, rank: usize) -> Option<&Address> {
        (self.place(rank) / self.fan_out()).checked_sub(1).map(|parent| &self.places[parent])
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

    fn place(&self, rank: usize) -> usize {
        (rank + self.members.len() - first_rank(self.members.len())) % self.members.len()
    }

    fn slice(&self, places: Range<usize>) -> &[Address] {
        &self.places[places.start.min(self.places.len())..places.end.min(self.places.len())]
    }
}

/// Passing polls on takes a twentieth of a machine. The first members already run etcd or coordinate, and the last may be
/// sick, so the tree begins in the middle.
fn first_rank(members: usize) -> usize {
    if members > GREATEST_FAN_OUT { members / 2 } else { 0 }
}
