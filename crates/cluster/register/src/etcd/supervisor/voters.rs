//! Which hosts run members of etcd, and how the operator's word changes that.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::HostId;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VoterSet {
    /// How many changes led here. The highest wins.
    serial: u64,
    voters: BTreeSet<HostId>,
    /// Hosts that were not declared dead, and may still run a member for an earlier voter set.
    awaited: BTreeSet<HostId>,
    /// Hosts that were declared dead, and that no exchange of the voters waits for. It goes in a postscript.
    #[serde(skip)]
    pub(crate) dead: BTreeSet<HostId>,
}

impl VoterSet {
    pub fn first(hosts: usize) -> Self {
        let voters = first_few(&Vec::from_iter(0..hosts));
        Self { serial: 0, voters, awaited: BTreeSet::new(), dead: BTreeSet::new() }
    }

    pub(super) fn successor(&self, voters: BTreeSet<HostId>, living: BTreeSet<HostId>, hosts: usize) -> Self {
        let dead = (0..hosts).filter(|host| !living.contains(host)).collect();
        Self { serial: self.serial.saturating_add(1), voters, awaited: living, dead }
    }

    pub fn is_first(&self) -> bool {
        self.serial == 0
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
        self.dead.extend(other.dead.difference(&self.voters));
    }

    pub(super) fn acknowledge(&mut self, host: HostId) {
        self.awaited.remove(&host);
    }
}

pub(super) fn first_few(hosts: &[HostId]) -> BTreeSet<HostId> {
    let count = match hosts.len() {
        0..3 => 1,
        3..5 => 3,
        _ => 5,
    };
    hosts.iter().copied().take(count).collect()
}
