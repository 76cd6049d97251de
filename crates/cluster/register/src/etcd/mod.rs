//! Everything about etcd: a `client` for any etcd, the `supervisor` that decides about one that the agents run
//! themselves, and the `driver` that gives the supervisor its I/O.

pub(crate) mod client;
pub(crate) mod driver;
pub mod supervisor;
