//! What an agent is told when it starts.

use std::sync::Arc;
use std::time::Duration;

use tidewarp_checkpoint::{Address, ClusterId};
use tidewarp_model::Time;

#[derive(Clone, Debug)]
pub struct AgentConfig {
    pub address: Address,
    /// `None` for the agents of a local run, whose record and disks never leave it.
    pub cluster: Option<ClusterId>,
    /// Whether it needs no catalog to show that its cluster exists: the id is the hash of its hosts, or an earlier release had these hosts.
    pub is_original: bool,
    /// The machines to expect. Others may join.
    pub hosts: Vec<Address>,
    /// Random, to tell this process from earlier ones at the same address.
    pub incarnation: u64,
    /// A hash of the program.
    pub build: u64,
    /// The Unix time at which the agent's own clock read zero. The catalog's stamps follow it.
    pub clock_origin: Duration,
    pub cores: u32,
    /// Machines that may fail together share one.
    pub zone: Option<Arc<str>>,
    /// Agents that can see that they are on one computer have the same.
    pub chassis: u128,
    /// A hash of the store that has its files, unless they are on that computer.
    pub store: Option<std::num::NonZeroU32>,
    pub core_set: Option<tidewarp_balance::CoreSet>,
    /// The least silence for which it takes a machine in an epoch for lost, when it coordinates.
    pub machine_timeout: Duration,
    /// Whether it runs a member of etcd. If it also coordinated, losing it could take two elections, one after the other.
    pub is_voter: bool,

    /// All that the machine has for the agent and its workers.
    pub memory_bytes: u64,
    /// What the agent itself may use.
    pub budget_bytes: u64,
    /// How many of the catalog's latest changes the record holds, so that a copy may lag and still answer.
    pub changes_in_record: usize,
    /// After how long a finished run is deleted, when this agent coordinates.
    pub keep: Option<Duration>,
    /// Gives the GVT at which a test now holds the runs that this agent coordinates.
    pub hold: fn() -> Option<Time>,
}
