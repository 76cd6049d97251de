//! An epoch's members: the tree that joins them to the coordinator, and who keeps copies with whom.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use tidewarp_checkpoint::Address;

const MOST_IN_ONE_LEVEL: usize = 16;
const GREATEST_FAN_OUT: usize = 32;

/// A member's *rank* is its position in the list.
#[derive(Clone)]
pub struct Tree {
    pub members: Arc<[Address]>,
    /// By rank.
    pub copysets: Arc<[Vec<u32>]>,
    copies: usize,
    ranks: Arc<BTreeMap<Address, usize>>,
    /// The members from the root down, level by level.
    places: Arc<[Address]>,
    places_by_rank: Arc<[usize]>,
}

impl Tree {
    pub fn new(members: Arc<[Address]>, copysets: Arc<[Vec<u32>]>) -> Self {
        let order = ranks_by_place(members.len());
        let mut places_by_rank = vec![0; members.len()];
        order.iter().zip(0..).for_each(|(&rank, place)| places_by_rank[rank] = place);
        Self {
            copies: copysets.iter().map(Vec::len).min().unwrap_or(0),
            ranks: Arc::new(members.iter().cloned().zip(0..).collect()),
            places: order.iter().map(|&rank| members[rank].clone()).collect(),
            places_by_rank: places_by_rank.into(),
            members,
            copysets,
        }
    }

    pub fn rank(&self, machine: &Address) -> Option<usize> {
        self.ranks.get(machine).copied()
    }

    /// The children of a member, or of the coordinator.
    pub fn children(&self, parent: Option<usize>) -> &[Address] {
        let first = parent.map_or(0, |rank| (self.places_by_rank[rank] + 1) * fan_out(self.members.len()));
        self.slice(first..first + fan_out(self.members.len()))
    }

    /// `None` is the coordinator.
    pub fn parent(&self, rank: usize) -> Option<&Address> {
        (self.places_by_rank[rank] / fan_out(self.members.len()))
            .checked_sub(1)
            .map(|parent| &self.places[parent])
    }

    /// The machines that keep a member's pieces, itself among them.
    pub fn copyset(&self, rank: usize) -> impl Iterator<Item = &Address> {
        self.copysets[rank].iter().map(|&holder| &self.members[holder as usize])
    }

    /// A member with no zone may keep one more.
    pub fn copies(&self) -> usize {
        self.copies
    }

    fn slice(&self, places: Range<usize>) -> &[Address] {
        &self.places[places.start.min(self.places.len())..places.end.min(self.places.len())]
    }
}

/// That of the narrowest tree of two levels, if there is one, so that no agent has more children than it need.
fn fan_out(members: usize) -> usize {
    if members <= MOST_IN_ONE_LEVEL { MOST_IN_ONE_LEVEL } else { (members.isqrt() + 1).min(GREATEST_FAN_OUT) }
}

/// Passing polls on takes a twentieth of a machine. Members of like rank may share a host or a rack, so those that do it are
/// spread evenly. That also spares the first, which run etcd or coordinate, and the last, which may be sick.
fn ranks_by_place(members: usize) -> Vec<usize> {
    let parents = members.saturating_sub(1) / fan_out(members);
    let parents = Vec::from_iter((1..=parents).map(|nth| nth * members / (parents + 1)));
    let leaves = (0..members).filter(|rank| !parents.contains(rank));
    parents.iter().copied().chain(leaves).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn six_hundred_members_are_two_levels_deep_and_their_parents_lie_apart() {
        let tree = Tree::new((0..600).map(|rank| rank.to_string().into()).collect(), [].into());
        let parents = Vec::from_iter((0..600).filter(|&rank| !tree.children(Some(rank)).is_empty()));
        assert!(parents[0] > 5 && parents.windows(2).all(|pair| pair[1] > pair[0] + 20), "{parents:?}");
        assert!(parents.iter().all(|&rank| tree.parent(rank).is_none()));
        for (rank, member) in tree.members.iter().enumerate() {
            assert!(tree.children(tree.parent(rank).and_then(|it| tree.rank(it))).contains(member));
        }
    }
}
