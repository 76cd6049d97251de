//! Who keeps copies with whom. With fixed groups, losing two machines is fatal only if they are in the same one.

use std::collections::BTreeSet;
use std::sync::Arc;

/// The rule on copies: each piece has this many, in as many zones as there are.
#[derive(Clone, Copy)]
pub struct Rule {
    pub copies: usize,
    pub zones: usize,
}

impl Rule {
    /// Takes the zone of each machine that can keep copies.
    pub fn new<'a>(copies: usize, zones: impl IntoIterator<Item = Option<&'a str>>) -> Self {
        Self { copies, zones: BTreeSet::from_iter(zones).len().min(copies) }
    }

    /// Takes the zone of each holder.
    pub fn is_met_by(self, zones: &[Option<&str>]) -> bool {
        zones.len() >= self.copies && BTreeSet::from_iter(zones).len() >= self.zones
    }
}

/// The ranks that keep each member's pieces, its own first.
///
/// The members are lined up zone by zone, and a group takes every so many. So its machines are in different zones, and
/// without zones they are as far apart in the list as can be, since neighbours there are likely to share a rack.
pub fn choose(zones: &[Option<&str>], copies: usize) -> Arc<[Vec<u32>]> {
    let mut line: Vec<usize> = (0..zones.len()).collect();
    line.sort_by_key(|&rank| zones[rank]);
    let groups = (line.len() / copies).max(1);
    let mut copysets = vec![Vec::new(); line.len()];
    for (position, &rank) in line.iter().enumerate() {
        let fellows = line.iter().skip(position % groups).step_by(groups).take(copies);
        let mut chosen = vec![rank];
        while chosen.len() < copies.min(line.len()) {
            let is_unused = |it: &usize| !chosen.contains(it);
            let is_elsewhere = |it: &usize| chosen.iter().all(|&other| zones[other] != zones[*it]);
            // A zone with more than its share of the machines has to lean on the others.
            let elsewhere: Vec<_> = line.iter().copied().filter(is_elsewhere).collect();
            let next = (fellows.clone().copied().find(is_elsewhere))
                .or_else(|| elsewhere.get(position % elsewhere.len().max(1)).copied())
                .or_else(|| fellows.clone().copied().find(is_unused));
            chosen.push(next.expect("a group has as many machines as there are copies"));
        }
        copysets[rank] = chosen.into_iter().map(|rank| rank as u32).collect();
    }
    copysets.into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn without_zones_pairs_are_fixed_and_far_apart() {
        let copysets = choose(&[None; 101], 2);
        assert_eq!([&copysets[3], &copysets[53], &copysets[100]], [&[3, 53], &[53, 3], &[100, 0]]);
    }

    #[test]
    fn copies_lie_in_as_many_zones_as_they_can() {
        for (layout, copies) in ["aabb", "abcabc", "aaaaaab", "aaabbbccc", "aaaabcc", "aaa"]
            .into_iter()
            .flat_map(|it| [(it, 2), (it, 3)])
        {
            let zones: Vec<_> = (0..layout.len()).map(|rank| Some(&layout[rank..=rank])).collect();
            for copyset in &*choose(&zones, copies) {
                let used = BTreeSet::from_iter(copyset.iter().map(|&rank| zones[rank as usize]));
                assert_eq!(BTreeSet::from_iter(copyset).len(), copies, "{layout}");
                assert_eq!(used.len(), copies.min(BTreeSet::from_iter(&zones).len()), "{layout}");
            }
        }
    }
}
