//! Who is polled. A member with no workers has nothing to report, and on a shared cluster it would pay for every run's rounds.

use std::collections::BTreeSet;
use std::iter::successors;

use tidewarp_checkpoint::Address;

use crate::tree::Tree;

/// The members that are in every round: those with workers, and those that join them to the coordinator. The others are
/// polled only for a cut, since they help to make its parts.
#[derive(Default)]
pub struct Audience {
    pub regulars: BTreeSet<Address>,
}

impl Audience {
    pub fn new(tree: &Tree, workers_per_machine: &[u32]) -> Self {
        let working = tree.members.iter().zip(workers_per_machine).filter(|&(_, &workers)| workers > 0);
        let upwards = |(member, _)| successors(Some(member), |&member| tree.parent(tree.rank(member)?));
        Self { regulars: working.flat_map(upwards).cloned().collect() }
    }

    /// Those of a parent's children that it passes a poll to, and awaits a report from.
    pub fn among(&self, children: &[Address], is_cut: bool) -> Vec<Address> {
        children.iter().filter(|&child| is_cut || self.regulars.contains(child)).cloned().collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ten_runs_on_a_hundred_machines_poll_little_more_than_one_run_on_all() {
        let tree = Tree::new((0..100).map(|rank| rank.to_string().into()).collect(), [].into());
        let polled = |audience: &Audience, is_cut| {
            let (mut reached, mut next) = (audience.among(tree.children(None), is_cut), 0);
            while let Some(parent) = reached.get(next) {
                reached.extend(audience.among(tree.children(tree.rank(parent)), is_cut));
                next += 1;
            }
            reached
        };
        for run in 0..10 {
            let workers: Vec<_> = (0..100).map(|rank| u32::from(rank / 10 == run)).collect();
            let audience = Audience::new(&tree, &workers);
            let regulars = polled(&audience, false);
            assert!(tree.members[10 * run..][..10].iter().all(|member| regulars.contains(member)));
            assert!(regulars.len() <= 12 && polled(&audience, true).len() == 100, "{regulars:?}");
        }
    }
}
