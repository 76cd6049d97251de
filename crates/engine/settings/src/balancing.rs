//! The choices that a user can make about where tiles go.

use serde::{Deserialize, Serialize};
use strum::{Display, EnumString, VariantNames};

/// Where the tiles start.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Display, EnumString, VariantNames,
)]
#[strum(serialize_all = "kebab-case")]
pub enum Placement {
    /// Scatter if the model has a map, and otherwise compact.
    #[default]
    Auto,
    /// One connected part for each worker.
    Compact,
    /// Small cells dealt round a torus of machines, each of which has four neighbours.
    Scatter,
}

/// What the balancer evens out.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Display, EnumString, VariantNames,
)]
#[strum(serialize_all = "kebab-case")]
pub enum Metric {
    /// The cost of committed events for each unit of virtual time, over the capacity to do it.
    #[default]
    Committed,
    /// The cost of all executed events, undone or not.
    CpuTime,
    /// Nothing: tiles move only to keep within the memory budget.
    None,
}
