//! Who keeps copies with whom. With fixed groups, losing two machines is fatal only if they are in the same one.

use std::collections::BTreeSet;
use std::sync::Arc;

/// What a machine may fail together with.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Site<'a> {
    pub zone: Option<&'a str>,
    /// See [`crate::AgentConfig::chassis`]. It tells apart the machines of one zone.
    pub chassis: u128,
}

/// How far apart some machines lie, as far as that matters to so many copies. A greater one is safer.
///
/// The rule on copies is that a piece's holders have the spread of all the machines that can keep copies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Spread {
    named_zones: usize,
    /// A machine with no zone may be in any, so such machines count as one more only where the named zones run out.
    zones: usize,
    sites: usize,
    machines: usize,
}

impl Spread {
    pub fn of<'a>(copies: usize, machines: impl IntoIterator<Item = Site<'a>>) -> Self {
        let machines = Vec::from_iter(machines);
        let zones = BTreeSet::from_iter(machines.iter().map(|site| site.zone));
        Self {
            // Any machine is in some zone.
            named_zones: zones.iter().flatten().count().max(zones.len().min(1)).min(copies),
            zones: zones.len().min(copies),
            sites: BTreeSet::from_iter(&machines).len().min(copies),
            machines: machines.len().min(copies),
        }
    }

    /// Whether it is safer by more than the number of its machines.
    pub fn is_wider_than(self, other: Self) -> bool {
        (self.named_zones, self.zones) > (other.named_zones, other.zones)
            || (self.sites > other.sites && other.sites < other.machines)
    }
}

/// The ranks that keep each member's pieces, its own first.
///
/// The members are lined up zone by zone, and a group takes every so many. So its machines are in different zones, and
/// without zones they are as far apart in the list as can be, since neighbours there are likely to share a rack.
pub fn choose(sites: &[Site], copies: usize) -> Arc<[Vec<u32>]> {
    let mut line: Vec<usize> = (0..sites.len()).collect();
    line.sort_by_key(|&rank| sites[rank].zone);
    let (groups, wanted) = ((line.len() / copies).max(1), Spread::of(copies, sites.iter().copied()));
    let spread = |ranks: &[usize], more: Option<usize>| {
        Spread::of(copies, ranks.iter().copied().chain(more).map(|rank| sites[rank]))
    };
    let mut copysets = vec![Vec::new(); line.len()];
    for (position, &rank) in line.iter().enumerate() {
        let fellows = line.iter().copied().skip(position % groups).step_by(groups).take(copies);
        let mut chosen = vec![rank];
        chosen.extend(fellows.clone().filter(|&it| it != rank).take(copies - 1));
        if spread(&chosen, None) < wanted {
            chosen.truncate(1);
        }
        // A zone with more than its share of the machines has to lean on the others.
        while spread(&chosen, None) < wanted {
            let unused = line.iter().copied().filter(|it| !chosen.contains(it));
            let rated = Vec::from_iter(unused.map(|it| (spread(&chosen, Some(it)), it)));
            let widest = rated.iter().map(|&(spread, _)| spread).max();
            let best = Vec::from_iter(rated.iter().filter(|it| Some(it.0) == widest).map(|it| it.1));
            chosen.push(fellows.clone().find(|it| best.contains(it)).unwrap_or(best[position % best.len()]));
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
        let copysets = choose(&[Site::default(); 101], 2);
        assert_eq!([&copysets[3], &copysets[53], &copysets[100]], [&[3, 53], &[53, 3], &[100, 0]]);
    }

    /// Every way to put five machines in two zones or none, and on two computers.
    #[test]
    fn neither_a_missing_zone_nor_a_shared_computer_passes_for_a_place_apart() {
        for (layout, copies) in (0..6_usize.pow(5)).flat_map(|it| [(it, 1), (it, 2), (it, 3)]) {
            let site =
                |kind: usize| Site { zone: [None, Some("a"), Some("b")][kind / 2], chassis: kind as u128 };
            let sites = Vec::from_iter((0..5).map(|rank| site(layout / 6_usize.pow(rank) % 6)));
            let count = |sites: &[Site]| {
                let zones = BTreeSet::from_iter(sites.iter().filter_map(|it| it.zone)).len();
                let computers = BTreeSet::from_iter(sites.iter().map(|it| it.chassis)).len();
                [zones.max(1), computers, sites.len()].map(|it| it.min(copies))
            };
            for copyset in &*choose(&sites, copies) {
                let holders = Vec::from_iter(copyset.iter().map(|&rank| sites[rank as usize]));
                assert_eq!(count(&holders), count(&sites), "{sites:?}");
            }
        }
    }

    #[test]
    fn copies_lie_in_as_many_zones_as_they_can() {
        for (layout, copies) in ["aabb", "abcabc", "aaaaaab", "aaabbbccc", "aaaabcc", "aaa"]
            .into_iter()
            .flat_map(|it| [(it, 2), (it, 3)])
        {
            let zones: Vec<_> = (0..layout.len()).map(|rank| Some(&layout[rank..=rank])).collect();
            let sites = Vec::from_iter(zones.iter().map(|&zone| Site { zone, chassis: 0 }));
            for copyset in &*choose(&sites, copies) {
                let used = BTreeSet::from_iter(copyset.iter().map(|&rank| zones[rank as usize]));
                assert_eq!(BTreeSet::from_iter(copyset).len(), copies, "{layout}");
                assert_eq!(used.len(), copies.min(BTreeSet::from_iter(&zones).len()), "{layout}");
            }
        }
    }
}
