//! How the agents of a cluster that share a computer find each other, and come to map the same segment.
//!
//! They meet at sockets that have a name but no file, so nothing is left behind, and only processes of one network namespace
//! of one running kernel can reach them.

mod hatch;
mod lending;
mod recognition;
#[cfg(test)]
mod tests;

pub(crate) use lending::{Lease, Lender};
pub(crate) use recognition::recognise;
