//! What the election and the coordinator ask of their agent.

use bytes::Bytes;
use tidewarp_checkpoint::{EpochId, RunId, StopReason};
use tidewarp_messages::{Post, Refusal};

use crate::{ModelOrder, PlanRequest};

pub enum Effect {
    Plan(EpochId, PlanRequest),
    BuildModel(EpochId, ModelOrder),
    ReadRegister,
    SwapRegister { expected: Option<Bytes>, new: Bytes },
    Answer { request: u64, result: Result<(), Refusal> },
    Stopping { run: RunId, reason: StopReason },
}

pub trait Effects: Post {
    fn push(&mut self, effect: Effect);
}

pub type Outbox = dyn Effects;
