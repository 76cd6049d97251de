//! What tells one cluster from another that has the same credentials.

use std::fmt;

use serde::{Deserialize, Serialize};
use tidewarp_checkpoint::{Address, Lineage};
use tidewarp_protocol::FormerCluster;
use xxhash_rust::xxh3::xxh3_64;

/// The part of the list that must not change while any agent runs.
pub(crate) const FIRST_HOSTS: usize = 5;

/// It comes from the command line alone, so an agent knows it before it speaks to anyone, whatever its disk holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ClusterId(u64);

impl ClusterId {
    /// A cluster under a build that did not label its disks is named after the record that a disk last worked for.
    pub fn unlabelled(lineage: Lineage) -> Self {
        Self(lineage.0.into())
    }

    /// The record that it is named after, if any.
    pub(crate) fn lineage(self) -> Option<Lineage> {
        self.0.try_into().ok().map(Lineage).filter(|&lineage| lineage != Lineage::UNKNOWN)
    }

    pub(crate) fn of(hosts: &[Address], name_in_operators_etcd: Option<&str>) -> Self {
        let first = hosts[..hosts.len().min(FIRST_HOSTS)].join(",");
        Self(xxh3_64(format!("{first} {}", name_in_operators_etcd.unwrap_or_default()).as_bytes()))
    }

    /// Only its own spelling, since a file with another in its name is a user's.
    pub(crate) fn parse(text: &str) -> Option<Self> {
        u64::from_str_radix(text, 16).ok().map(Self).filter(|id| id.to_string() == text)
    }
}

impl From<FormerCluster> for ClusterId {
    fn from(cluster: FormerCluster) -> Self {
        Self(cluster)
    }
}

impl From<ClusterId> for FormerCluster {
    fn from(cluster: ClusterId) -> Self {
        cluster.0
    }
}

impl fmt::Display for ClusterId {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{:016x}", self.0)
    }
}
