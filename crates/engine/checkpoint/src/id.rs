//! The names of clusters, machines, runs, epochs and checkpoints.

use std::fmt;
use std::num::ParseIntError;
use std::str::FromStr;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidewarp_model::Scenario;
use tidewarp_model::hash::mix;
use xxhash_rust::xxh3::{Xxh3, xxh3_64};

/// A machine, named by its agent's `host:port`.
pub type Address = Arc<str>;

/// A cluster keeps it for life, which tells it from another that has the same credentials.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ClusterId(pub u64);

impl ClusterId {
    /// That of a cluster which begins with these hosts. It is not drawn, so that hosts which lose their disks find it again.
    pub fn of(hosts: &[Address], name_in_operators_etcd: Option<&str>) -> Self {
        let first = hosts[..hosts.len().min(5)].join(",");
        Self(xxh3_64(format!("{first} {}", name_in_operators_etcd.unwrap_or_default()).as_bytes()))
    }

    /// Only its own spelling, since a file with another in its name is a user's.
    pub fn parse(text: &str) -> Option<Self> {
        u64::from_str_radix(text, 16).ok().map(Self).filter(|id| id.to_string() == text)
    }
}

impl fmt::Display for ClusterId {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{:016x}", self.0)
    }
}

/// Chosen at random by the client, so that submitting twice starts one run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RunId(pub u64);

impl fmt::Display for RunId {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{:016x}", self.0)
    }
}

impl FromStr for RunId {
    type Err = ParseIntError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        u64::from_str_radix(text, 16).map(Self)
    }
}

/// A run together with its scenario. All checkpoints of one history agree, whoever made them, and differ only in how
/// far they have got. Files of another history are never read or deleted, even if they bear the same run's id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct HistoryId {
    pub run: RunId,
    pub scenario: u64,
}

impl HistoryId {
    /// Reads all the scenario's files, which may be large. The scenario's name has no effect on a run, and is left out.
    pub fn of(run: RunId, scenario: &Scenario) -> Self {
        let mut hash = Xxh3::new();
        let mut add = |bytes: &[u8]| {
            hash.update(&(bytes.len() as u64).to_le_bytes());
            hash.update(bytes);
        };
        add(scenario.text.as_bytes());
        add(&(scenario.overrides.len() as u64).to_le_bytes());
        scenario.overrides.iter().for_each(|setting| add(setting.as_bytes()));
        for (name, bytes) in &scenario.files {
            add(name.as_bytes());
            add(bytes);
        }
        Self { run, scenario: hash.digest() }
    }
}

/// Drawn at random whenever the cluster's record is made anew, as it is after etcd has lost its contents.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Lineage(pub u32);

impl Lineage {
    /// No record has this one.
    pub const UNKNOWN: Self = Self(0);

    pub fn draw(entropy: u64) -> Self {
        Self((mix(entropy) as u32).max(1))
    }
}

impl fmt::Display for Lineage {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{:08x}", self.0)
    }
}

impl FromStr for Lineage {
    type Err = ParseIntError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        u32::from_str_radix(text, 16).map(Self)
    }
}

/// A new record may use a number again, so an epoch is named by its number and its record's lineage. Epochs say who may
/// act. They never say which of two checkpoints is the better.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct EpochId {
    pub number: u32,
    pub lineage: Lineage,
}

/// Users are shown only the number.
impl fmt::Display for EpochId {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.number.fmt(formatter)
    }
}

/// Its text form is `EPOCH-SEQUENCE-LINEAGE`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct CheckpointId {
    pub epoch: EpochId,
    /// 0 is the epoch's opening manifest, which restates the checkpoint that it started from.
    pub sequence: u32,
}

impl CheckpointId {
    pub fn parse(text: &str) -> Option<Self> {
        let (number, rest) = text.split_once('-')?;
        let (sequence, lineage) = rest.split_once('-')?;
        let epoch = EpochId { number: number.parse().ok()?, lineage: lineage.parse().ok()? };
        Some(Self { epoch, sequence: sequence.parse().ok()? })
    }
}

impl fmt::Display for CheckpointId {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{}-{}-{}", self.epoch.number, self.sequence, self.epoch.lineage)
    }
}
