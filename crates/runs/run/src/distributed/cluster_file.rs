//! `cluster.json`: the processes of a local run, and how to reach them.

use std::net::SocketAddr;

use serde::{Deserialize, Serialize};
use tidewarp_results::Folder;

use crate::exit::Exit;

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct ClusterFile {
    pub token: String,
    /// Others can read the file's checksum in the index. With this, it tells them nothing of the token.
    #[serde(default)]
    pub salt: String,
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
        let file = folder.read_json::<Self>(Self::NAME).map_err(Exit::BadInput.mark())?;
        let is_local = |url: &String| {
            let address = url.strip_prefix("http://").and_then(|rest| rest.split('/').next()?.parse().ok());
            address.is_some_and(|address: SocketAddr| address.ip().is_loopback())
        };
        match file.iter().flat_map(Self::run_urls).find(|url| !is_local(url)) {
            Some(url) => {
                Err(Exit::BadInput.because(format!("{}: {url:?} is not on this machine", Self::NAME)))
            }
            None => Ok(file),
        }
    }

    pub fn run_urls(&self) -> Vec<String> {
        self.machines.iter().map(|machine| machine.run_url.clone()).collect()
    }
}
