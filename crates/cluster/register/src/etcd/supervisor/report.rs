//! The one message that supervisors send each other, as question and as answer.

use serde::{Deserialize, Serialize};

use super::VoterSet;

/// A position in this machine's list of hosts. Any greater number stands for a machine that is not on it.
pub type HostId = usize;

/// Names one run of one etcd process. It is drawn at random, kept only in memory and used at most
/// once, so no disk, old or empty, can bring a member back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Identity {
    pub host: HostId,
    pub nonce: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Report {
    pub from: HostId,
    #[serde(default)]
    pub zone: Option<String>,
    pub lacks_etcd: bool,
    /// The same for hosts whose lists name the same machines.
    pub list: u64,
    pub voter_set: VoterSet,
    pub standing: Standing,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Standing {
    /// Runs no member, but is not free to found an etcd either.
    Aside,
    /// Confirms that its old member is dead, and offers this identity to a new etcd.
    Offering(Identity),
    Member {
        identity: Identity,
        /// Whether it reached a quorum just now.
        serving: bool,
        /// The first members of its etcd, by which one etcd is told from another.
        founders: Vec<Identity>,
    },
}

impl Identity {
    pub(crate) fn renamed(self, name: impl Fn(HostId) -> HostId) -> Self {
        Self { host: name(self.host), ..self }
    }
}

impl Report {
    pub(crate) fn renamed(self, name: impl Fn(HostId) -> HostId + Copy) -> Self {
        let standing = match self.standing {
            Standing::Aside => Standing::Aside,
            Standing::Offering(identity) => Standing::Offering(identity.renamed(name)),
            Standing::Member { identity, serving, founders } => Standing::Member {
                identity: identity.renamed(name),
                serving,
                founders: founders.into_iter().map(|it| it.renamed(name)).collect(),
            },
        };
        Self { from: name(self.from), voter_set: self.voter_set.renamed(name), standing, ..self }
    }
}
