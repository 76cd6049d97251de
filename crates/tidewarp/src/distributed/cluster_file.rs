//! `cluster.json`: the processes of a local run, and how to reach them.

use serde::{Deserialize, Serialize};
use tidewarp_results::Folder;

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct ClusterFile {
    pub token: String,
    pub machines: Vec<Machine>,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Machine {
    /// Its agent's address, by which stops and incidents name it.
    pub name: String,
    /// JSON cannot hold a name that is not UTF-8, so such bytes are replaced.
    pub data: String,
    /// While an agent is being restarted, this is still the one that died.
    pub agent_pid: u32,
    pub worker_pids: Vec<u32>,
    pub run_url: String,
}

impl ClusterFile {
    pub const NAME: &str = "cluster.json";

    pub fn read(folder: &Folder) -> anyhow::Result<Option<Self>> {
        Ok(folder.read_json(Self::NAME)?)
    }

    pub fn run_urls(&self) -> Vec<String> {
        self.machines.iter().map(|machine| machine.run_url.clone()).collect()
    }
}
