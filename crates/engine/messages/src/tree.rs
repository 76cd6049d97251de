//! An epoch's members: the tree that joins them to the coordinator, and who keeps copies with whom.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use tidewarp_checkpoint::Address;

const MOST_IN_ONE_LEVEL: usize = 16;
const GREATEST_FAN_OUT: usize = 32;

/// A member's *rank* is its position in the list.
///
/// Members that work as one machine are *siblings*. They follow each other, and the first is their *head*. Only heads are
/// joined to other computers, and each has its siblings among its children. A member with no sibling is its own head.
#[derive(Clone)]
pub struct Tree {
    pub members: Arc<[Address]>,
    /// By rank.
    pub copysets: Arc<[Vec<u32>]>,
    /// By rank, that of the member's head.
    pub heads: Arc<[u32]>,
    copies: usize,
    ranks: Arc<BTreeMap<Address, usize>>,
    /// Both by rank. The coordinator's children come last.
    parents: Arc<[Option<usize>]>,
    children: Arc<[Vec<Address>]>,
}

impl Tree {
    /// Of members that have no siblings.
    pub fn new(members: Arc<[Address]>, copysets: Arc<[Vec<u32>]>) -> Self {
        let heads = (0..members.len() as u32).collect();
        Self::by_computer(members, copysets, heads)
    }

    /// Takes the rank of each member's head.
    pub fn by_computer(members: Arc<[Address]>, copysets: Arc<[Vec<u32>]>, heads: Arc<[u32]>) -> Self {
        let (tops, siblings): (Vec<_>, Vec<_>) = (0..members.len()).partition(|&it| heads[it] as usize == it);
        let places = Vec::from_iter(ranks_by_place(tops.len()).into_iter().map(|it| tops[it]));
        let above = |place: usize| (place / fan_out(tops.len())).checked_sub(1).map(|it| places[it]);
        let upper = places.iter().enumerate().map(|(place, &rank)| (rank, above(place)));
        let (mut parents, mut children) = (vec![None; members.len()], vec![Vec::new(); members.len() + 1]);
        // Other computers come first, since a poll has further to go there.
        for (rank, parent) in upper.chain(siblings.into_iter().map(|it| (it, Some(heads[it] as usize)))) {
            parents[rank] = parent;
            children[parent.unwrap_or(members.len())].push(members[rank].clone());
        }
        Self {
            copies: copysets.iter().map(Vec::len).min().unwrap_or(0),
            ranks: Arc::new(members.iter().cloned().zip(0..).collect()),
            parents: parents.into(),
            children: children.into(),
            members,
            copysets,
            heads,
        }
    }

    pub fn rank(&self, machine: &Address) -> Option<usize> {
        self.ranks.get(machine).copied()
    }

    /// The children of a member, or of the coordinator.
    pub fn children(&self, parent: Option<usize>) -> &[Address] {
        &self.children[parent.unwrap_or(self.members.len())]
    }

    /// `None` is the coordinator.
    pub fn parent(&self, rank: usize) -> Option<&Address> {
        self.parents[rank].map(|parent| &self.members[parent])
    }

    /// The ranks of a member's head and siblings, and its own.
    pub fn computer_of(&self, rank: usize) -> Range<usize> {
        let head = self.heads[rank];
        head as usize..self.heads.partition_point(|&it| it <= head)
    }

    /// The ranks of the heads.
    pub fn computers(&self) -> impl Iterator<Item = usize> {
        (0..self.members.len()).filter(|&rank| self.heads[rank] as usize == rank)
    }

    /// The machines that keep a member's pieces, itself among them.
    pub fn copyset(&self, rank: usize) -> impl Iterator<Item = &Address> {
        self.copysets[rank].iter().map(|&holder| &self.members[holder as usize])
    }

    /// A member with no zone may keep one more.
    pub fn copies(&self) -> usize {
        self.copies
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
    fn computers_are_joined_as_if_each_had_one_agent() {
        let names = |step| (0..600).step_by(step).map(|rank| rank.to_string().into()).collect();
        let tree = Tree::by_computer(names(1), [].into(), (0..600).map(|rank| rank - rank % 6).collect());
        let alone = Tree::new(names(6), [].into());
        assert_eq!(tree.children(None), alone.children(None));
        for (computer, head) in tree.computers().enumerate() {
            let siblings = &tree.members[head + 1..head + 6];
            assert_eq!(tree.children(Some(head)), [alone.children(Some(computer)), siblings].concat());
            assert_eq!(tree.parent(head), alone.parent(computer));
            assert_eq!(tree.parent(head + 5), Some(&tree.members[head]));
            assert_eq!(tree.computer_of(head + 5), head..head + 6);
        }
    }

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
