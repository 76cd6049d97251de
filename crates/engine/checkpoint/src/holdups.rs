//! What held a run back: the time of its critical path, by cause and by machine.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::Address;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Cause {
    /// Executing and undoing events, and handling frames.
    Work,
    /// A worker could have run, but something else had the core.
    Core,
    Saving,
    Moving,
    /// From the sending of a frame until it reached its worker.
    Network,
    Gvt,
}

impl Cause {
    pub fn describe(self) -> &'static str {
        match self {
            Self::Work => "work",
            Self::Core => "waiting for a core",
            Self::Saving => "saving",
            Self::Moving => "moving",
            Self::Network => "the network",
            Self::Gvt => "GVT",
        }
    }
}

/// Microseconds.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ByCause(pub BTreeMap<Cause, u64>);

impl ByCause {
    pub fn add(&mut self, cause: Cause, time_us: u64) {
        let sum = self.0.entry(cause).or_default();
        *sum = sum.saturating_add(time_us);
    }

    pub fn total(&self) -> u64 {
        self.0.values().copied().fold(0, u64::saturating_add)
    }

    pub fn greatest(&self) -> Option<Cause> {
        self.0.iter().max_by_key(|&(_, time)| time).map(|(&cause, _)| cause)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Holdups {
    pub causes_us: ByCause,
    /// The few that held the run longest, in that order.
    pub machines: Vec<MachineHoldup>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct MachineHoldup {
    pub machine: Address,
    pub causes_us: ByCause,
}
