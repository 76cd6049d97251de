//! The choices that a user can make about where tiles go.

use serde::{Deserialize, Serialize};
use strum::{Display, EnumString, VariantNames};

/// Where the tiles start.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Display, EnumString, VariantNames,
)]
#[strum(serialize_all = "kebab-case")]
pub enum Placement {
    /// Scattered if the model has a map, since load gathers in places; otherwise compact.
    #[default]
    Auto,
    /// One connected part for each worker.
    Compact,
    /// Small blocks dealt round a torus of workers.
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

/// How the balancer chooses its moves.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Display, EnumString, VariantNames,
)]
#[strum(serialize_all = "kebab-case")]
pub enum Planner {
    /// Hands single tiles from the busiest workers to others, neighbours if possible.
    Shift,
    /// Shifts, except on a cluster whose workers share cores. There it keeps the torus whole, and deals it afresh
    /// without any machine that is much slower than the rest.
    #[default]
    Auto,
}
