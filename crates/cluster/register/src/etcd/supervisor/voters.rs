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
    /// Without one, these voters begin with a new etcd. It goes in the postscript too.
    #[serde(skip)]
    pub(crate) handover: Option<Handover>,
}

/// Says that a voter set takes over the etcd of the one before it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Handover {
    pub from: BTreeSet<HostId>,
    /// Whether that etcd has been seen with a member for each of the new voters, and no other.
    pub is_over: bool,
}

impl VoterSet {
    pub fn first(hosts: usize) -> Self {
        let voters = first_few(&Vec::from_iter(0..hosts));
        Self { serial: 0, voters, awaited: BTreeSet::new(), dead: BTreeSet::new(), handover: None }
    }

    pub(super) fn successor(&self, voters: BTreeSet<HostId>, living: BTreeSet<HostId>, hosts: usize) -> Self {
        let dead = (0..hosts).filter(|host| !living.contains(host)).collect();
        Self { serial: self.serial.saturating_add(1), voters, awaited: living, dead, handover: None }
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

    pub fn is_being_handed_over(&self) -> bool {
        self.handover.as_ref().is_some_and(|it| !it.is_over)
    }

    /// Whether the change that led here is complete.
    pub fn is_settled(&self) -> bool {
        self.awaited.is_empty() && !self.is_being_handed_over()
    }

    /// Whether a member that was started under this voter set may go on under the next.
    pub(super) fn hands_over_to(&self, next: &Self) -> bool {
        let Some(Handover { from, is_over: false }) = &next.handover else { return false };
        let is_rival = self.serial == next.serial && self.handover == next.handover;
        is_rival || (self.serial.saturating_add(1), &self.voters) == (next.serial, from)
    }

    pub(crate) fn renamed(&self, name: impl Fn(HostId) -> HostId) -> Self {
        let all = |hosts: &BTreeSet<HostId>| hosts.iter().map(|&host| name(host)).collect();
        Self {
            serial: self.serial,
            voters: all(&self.voters),
            awaited: all(&self.awaited),
            dead: all(&self.dead),
            handover: self.handover.as_ref().map(|it| Handover { from: all(&it.from), ..*it }),
        }
    }

    pub fn majority(&self) -> usize {
        self.voters.len() / 2 + 1
    }

    /// Whether a voter set from a disk or the wire makes sense among this many hosts.
    pub fn fits(&self, hosts: usize) -> bool {
        self.voters.len() % 2 == 1 && self.voters.union(&self.awaited).all(|&host| host < hosts)
    }

    /// Of two voter sets, the higher is in force.
    pub fn rank(&self) -> (u64, &BTreeSet<HostId>, bool) {
        (self.serial, &self.voters, self.handover.is_none())
    }

    /// Pools what two hosts know of the same voter set.
    pub(super) fn merge(&mut self, other: &Self) {
        self.awaited.retain(|host| other.awaited.contains(host));
        self.dead.extend(other.dead.difference(&self.voters));
        if let Some(handover) = &mut self.handover {
            handover.is_over |= !other.is_being_handed_over();
        }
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
