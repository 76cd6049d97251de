//! Workers, agents and the coordinator, as state machines that own no socket, clock or disk.
//!
//! Each takes inputs through `handle*` methods and is drained with `poll_output`. Time is an argument: a
//! `Duration` on any clock that never goes back. The real processes and the deterministic simulator drive the
//! same code.

mod agent;
mod command;
mod coordinator;
mod message;
mod outbox;
mod record;
mod round;
mod tree;
mod worker;

pub use agent::{Agent, AgentConfig, AgentInput, BlockingTask, Swapped, TaskResult};
pub use command::{Command, Refusal};
pub use message::{
    AgentHeartbeat, Broadcast, Inventory, MachineCut, Message, PartOrder, Source, ToAgent, ToCoordinator,
    Work,
};
pub use outbox::AgentOutput;
pub use record::{Doubt, Entry, NoAnswer, Record};
pub use round::{Measurement, Pace, Poll, Report};
pub use tidewarp_telemetry::{Incident, MachineOverview, Overview, TileMap, TimelineRow};
pub use worker::{Assignment, Frame, Host, Notice, Order, Rest, Worker, WorkerCut, WorkerOutput};

/// The bytes of anything that goes on a wire.
pub fn encode(value: &impl serde::Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("messages hold nothing that postcard refuses")
}
