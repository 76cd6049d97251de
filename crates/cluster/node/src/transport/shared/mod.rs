//! Byte streams between the processes of one machine, through memory that they all map.
//!
//! The endpoints are the machine's workers, by slot, and then the agent's relay. Each has an inbox that all the others
//! write to. Sending takes no system call unless the receiver is asleep.

mod bell;
mod endpoint;
mod rendezvous;
mod ring;
mod segment;

pub(crate) use bell::Signal;
pub(crate) use endpoint::Endpoint;
pub(crate) use rendezvous::Rendezvous;
pub(crate) use segment::{Layout, Segment};

#[cfg(test)]
mod tests;
