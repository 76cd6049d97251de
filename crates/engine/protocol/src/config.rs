//! What an agent is told when it starts.

use tidewarp_checkpoint::Address;

#[derive(Clone, Debug)]
pub struct AgentConfig {
    pub address: Address,
    /// The machines to expect. Others may join.
    pub hosts: Vec<Address>,
    /// Random, to tell this process from earlier ones at the same address.
    pub incarnation: u64,
    /// A hash of the program.
    pub build: u64,
    pub cores: u32,
}
