//! Which hosts run members of etcd, and how the operator's word changes that.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::HostId;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VoterSet {
    /// How many changes led here. The highest wins.
    serial: u64,
    voters: BTreeSet<HostId>,
    /// Hosts that were not declared dead, and may still run a member for an earlier voter set.
    awaited: BTreeSet<HostId>,
}

impl VoterSet {
    pub fn first(hosts: usize) -> Self {
        Self { serial: 0, voters: choose_voters(&(0..hosts).collect()), awaited: BTreeSet::new() }
    }

    pub(super) fn successor(&self, living: BTreeSet<HostId>) -> Self {
        Self { serial: self.serial.saturating_add(1), voters: choose_voters(&living), awaited: living }
    }

    pub fn is_first(&self) -> bool {
        self.serial == 0
    }

    /// The successor to the first voters. They stay, unless they would not outlive every zone and others would.
    pub(super) fn spread_over(&self, zones: &BTreeMap<HostId, Option<&str>>) -> Self {
        let outlives_any_zone = |voters: &BTreeSet<HostId>| {
            let fellows = |voter| voters.iter().filter(|other| zones[other] == zones[voter]).count();
            voters.iter().all(|voter| 2 * fellows(voter) < voters.len())
        };
        // Each zone's first host, then each zone's second, and so on.
        let mut hosts: Vec<HostId> = zones.keys().copied().collect();
        hosts
            .sort_by_cached_key(|host| zones.range(..host).filter(|(_, zone)| **zone == zones[host]).count());
        // A host with no zone may found an etcd on the first voters at any time.
        let counts = [5, 3].into_iter().filter(|_| zones.values().all(Option::is_some));
        let others = counts.filter_map(|count| Some(hosts.get(..count)?.iter().copied().collect()));
        let voters = [self.voters.clone()].into_iter().chain(others).find(outlives_any_zone);
        Self {
            serial: 1,
            voters: voters.unwrap_or(self.voters.clone()),
            awaited: hosts.into_iter().collect(),
        }
    }

    pub fn voters(&self) -> &BTreeSet<HostId> {
        &self.voters
    }

    pub fn awaited(&self) -> &BTreeSet<HostId> {
        &self.awaited
    }

    pub fn majority(&self) -> usize {
        self.voters.len() / 2 + 1
    }

    /// Whether a voter set from a disk or the wire makes sense among this many hosts.
    pub fn fits(&self, hosts: usize) -> bool {
        self.voters.len() % 2 == 1 && self.voters.union(&self.awaited).all(|&host| host < hosts)
    }

    pub(super) fn rank(&self) -> (u64, &BTreeSet<HostId>) {
        (self.serial, &self.voters)
    }

    /// Pools what two hosts know of the same voter set.
    pub(super) fn merge(&mut self, other: &Self) {
        self.awaited.retain(|host| other.awaited.contains(host));
    }

    pub(super) fn acknowledge(&mut self, host: HostId) {
        self.awaited.remove(&host);
    }
}

fn choose_voters(living: &BTreeSet<HostId>) -> BTreeSet<HostId> {
    let count = match living.len() {
        0..3 => 1,
        3..5 => 3,
        _ => 5,
    };
    living.iter().copied().take(count).collect()
}
