//! What is known of each host's fitness to run a member, so that the voters can be exchanged for better ones.
//!
//! Every living host must agree to an exchange, as after a declaration. A host that has a zone founds no etcd before
//! the first: its disk may be old or empty, and the others may have made that exchange long ago.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::voters::first_few;
use super::{FRESH, HostId};

#[derive(Clone, Default)]
pub(super) struct Candidate {
    pub zone: Option<String>,
    pub lacks_etcd: bool,
    pub has_other_list: bool,
}

/// What each host last said, and when.
#[derive(Default)]
pub(super) struct Candidates(BTreeMap<HostId, (Duration, Candidate)>);

impl Candidates {
    pub fn knows(&self, host: HostId) -> bool {
        self.0.contains_key(&host)
    }

    pub fn zone_of(&self, host: HostId) -> Option<&String> {
        self.0.get(&host)?.1.zone.as_ref()
    }

    pub fn lacks_etcd(&self, host: HostId) -> bool {
        self.0.get(&host).is_some_and(|(_, candidate)| candidate.lacks_etcd)
    }

    pub fn has_other_list(&self, host: HostId) -> bool {
        self.0.get(&host).is_some_and(|(_, candidate)| candidate.has_other_list)
    }

    pub fn is_fresh(&self, now: Duration, host: HostId) -> bool {
        self.0.get(&host).is_some_and(|(at, _)| now < *at + FRESH)
    }

    pub fn note(&mut self, now: Duration, host: HostId, candidate: Candidate) {
        self.0.insert(host, (now, candidate));
    }

    pub fn forget(&mut self, host: HostId) {
        self.0.remove(&host);
    }

    /// The `present` voters, unless others among the `living` are better: they all have etcd, outlive any one zone, or are more.
    pub fn best(&self, present: &BTreeSet<HostId>, living: &BTreeSet<HostId>) -> BTreeSet<HostId> {
        // A host with no zone may found an etcd on the first voters at any time.
        let all_have_zones = living.iter().all(|&host| self.zone_of(host).is_some());
        let merit = |voters: &BTreeSet<HostId>| {
            let survivors = |voter| {
                voters.intersection(living).filter(|&&it| self.zone_of(it) != self.zone_of(voter)).count()
            };
            let outlives_any_zone =
                all_have_zones && voters.iter().all(|&voter| 2 * survivors(voter) > voters.len());
            (!voters.iter().any(|&voter| self.lacks_etcd(voter)), outlives_any_zone, voters.len())
        };
        let mut able: Vec<HostId> = living.iter().copied().filter(|&host| !self.lacks_etcd(host)).collect();
        // Those that have members keep them, if that is as good.
        able.sort_by_key(|host| !present.contains(host));
        let mut others = vec![first_few(&able)];
        // Each zone's first host, then each zone's second, and so on.
        let mut seen = BTreeMap::<_, usize>::new();
        able.sort_by_cached_key(|&host| {
            *seen.entry(self.zone_of(host)).and_modify(|count| *count += 1).or_default()
        });
        others.extend(
            [5, 3].into_iter().filter_map(|count| Some(able.get(..count)?.iter().copied().collect())),
        );
        let others = others.into_iter().filter(|voters| !voters.is_empty());
        others.fold(present.clone(), |best, other| if merit(&other) > merit(&best) { other } else { best })
    }
}
