//! Workers, relays, agents and the coordinator, as state machines that own no socket, clock or disk.
//!
//! Each takes inputs through `handle*` methods and is drained with `poll_output`. Time is an argument: a
//! `Duration` on any clock that never goes back. The real processes and the deterministic simulator drive the
//! same code.

mod agent;
mod audience;
mod cargo;
mod command;
mod config;
mod coordinator;
mod copysets;
mod debt;
mod election;
#[cfg(test)]
mod fixtures;
mod incumbent;
mod laggard;
mod message;
mod model_info;
mod neighbours;
mod outbox;
mod provenance;
mod reach;
mod record;
mod relay;
mod round;
mod state_piece;
mod task;
mod timing;
mod tombstone_news;
mod tree;
mod validation;
mod worker;

pub use agent::{Agent, AgentInput, CopyStatus, RunList, Usage};
pub use cargo::{Blocks, Cargo};
pub use command::{Command, Refusal};
pub use config::AgentConfig;
pub use coordinator::Holders;
pub use election::Swapped;
pub use laggard::Laggard;
pub use message::{
    AgentHeartbeat, Ailment, Broadcast, HeldManifest, HoldingsUpdate, Inventory, LeaderHeartbeat, MachineCut,
    Message, PartOrder, Product, RunHoldings, Source, ToAgent, ToCoordinator, Work,
};
pub use model_info::{HeldScenario, ModelInfo, ModelOrder, open_scenario};
pub use neighbours::neighbours;
pub use outbox::AgentOutput;
pub use provenance::Provenance;
pub use record::{Attempt, Census, Entry, NoAnswer, Record, Standing, Turn, UnusableRecord};
pub use relay::{
    OVERDUE_BATCH, Origin, Packet, Rank, Relay, RelayFailure, RelayGreeting, Transmit, is_batch_ready,
};
pub use round::{Measurement, Pace, Poll, Report};
pub use task::{BlockingTask, TaskResult};
pub use tidewarp_telemetry::{Incident, MachineOverview, Overview, TileMap, TimelineRow, Trace};
pub use timing::{
    FIRST_DIAL_PATIENCE, LEAST_RETRANSMISSION_TIME, LONG_DIAL, LONGEST_TRIAL, MACHINE_SILENCE,
    MEMBER_SILENCE, TRIAL,
};
pub use worker::{
    Assignment, Frame, Host, Notice, Rest, Stamp, Worker, WorkerCut, WorkerOutput, is_contended, last_turn,
};

/// The bytes of anything that goes on a wire.
pub fn encode(value: &impl serde::Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("messages hold nothing that postcard refuses")
}
