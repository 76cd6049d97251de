//! What workers, agents and the coordinator say to each other, and the timeouts and trees that they agree on.
//!
//! Those three are state machines that own no socket, clock or disk. Each takes inputs through `handle*` methods and is
//! drained of its outputs. Time is an argument: a `Duration` on any clock that never goes back. The real processes and the
//! deterministic simulator drive the same code.

mod audience;
mod cargo;
mod command;
mod config;
pub mod copysets;
mod debt;
mod drain;
mod laggard;
mod message;
mod neighbours;
mod post;
mod provenance;
mod rating;
mod receipt;
pub mod repair;
mod round;
pub mod timing;
mod tree;
pub mod validation;

pub use audience::Audience;
pub use cargo::{Blocks, Cargo, Divider, Runs};
pub use command::{Command, Refusal};
pub use config::AgentConfig;
pub use debt::Debt;
pub use drain::{DrainRefusal, DrainVerdict, DrainWait, Draining, Vote};
pub use laggard::{Arrivals, Laggard};
pub use message::{
    AgentHeartbeat, Ailment, Broadcast, DiskFault, HeldManifest, HoldingsUpdate, Inventory, LeaderHeartbeat,
    MachineCut, Message, PartOrder, Product, RunHoldings, Source, ToAgent, ToCoordinator, Trouble,
    TroubleSource, Work,
};
pub use neighbours::{nearest, neighbours, partners};
pub use post::Post;
pub use provenance::Provenance;
pub use rating::{Fitness, Rating, Speed};
pub use receipt::Receipt;
pub use round::{Measurement, Pace, Poll, Report, Tally};
pub use tidewarp_balance::CoreSet;
pub use tree::Tree;

/// The bytes of anything that goes on a wire.
pub fn encode(value: &impl serde::Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("messages hold nothing that postcard refuses")
}

pub fn nanoseconds(duration: std::time::Duration) -> u64 {
    duration.as_nanos() as u64
}
