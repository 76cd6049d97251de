//! The process that builds a model for the coordinator, within limits on its memory and time.

use std::io::{self, BufReader, Write};
use std::os::fd::AsFd;
use std::os::unix::net::UnixStream;
use std::sync::Arc;
use std::time::Duration;

use anyhow::anyhow;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use serde::{Deserialize, Serialize};
use tidewarp_checkpoint::Manifest;
use tidewarp_coordinator::ModelInfo;
use tidewarp_format::SCENARIO;
use tidewarp_kernel::Catalog;
use tidewarp_model::{ModelVersion, Scenario};

use crate::transport::framing;

/// The exit code of a builder that has used up its memory.
pub(crate) const OUT_OF_MEMORY: i32 = 12;
const LOOK_INTERVAL: Duration = Duration::from_millis(5);
/// The system can limit only the memory that is asked for, much of which is never touched. So its limit is a backstop, at
/// this many times ours, and more for the parser, which asks for room for a token at every byte.
const BACKSTOP: u64 = 4;
const BYTES_FOR_A_TOKEN: u64 = 32;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Limits {
    pub bytes: u64,
    pub cpu_seconds: u64,
}

/// The first frame from the agent. The scenario's text follows, and then each file, so that the agent need copy neither.
#[derive(Serialize, Deserialize)]
pub(crate) struct Order {
    pub agent_pid: u32,
    pub limits: Limits,
    pub budget_bytes: u64,
    /// With its text and its files emptied. If there is none, the saved piece follows instead.
    pub outline: Option<Scenario>,
    pub precedent: Option<Arc<Manifest>>,
}

/// Builds one model for the agent that started this process. Standard input is a socket to the agent.
/// `rules_of` says which version of the model a run follows.
pub fn run_builder(
    catalog: Catalog,
    rules_of: impl Fn(&Scenario, Option<&Manifest>) -> ModelVersion,
) -> anyhow::Result<()> {
    let mut agent = UnixStream::from(io::stdin().as_fd().try_clone_to_owned()?);
    agent.peer_addr().map_err(|_| anyhow!("only an agent can start a builder"))?;
    rustix::thread::set_name(c"tidewarp-build").ok();
    let Order { agent_pid, limits, budget_bytes, outline, precedent } =
        framing::decode(&framing::wait_for(&mut agent)?)?;
    tidewarp_process::die_with_parent(agent_pid)?;
    let mut scenario = match outline {
        Some(outline) => fill_in(outline, &mut agent)?,
        None => SCENARIO.decode_from(BufReader::new(&agent))?,
    };
    std::thread::Builder::new().spawn(move || {
        while tidewarp_process::resident_bytes().1 <= limits.bytes {
            std::thread::sleep(LOOK_INTERVAL);
        }
        std::process::exit(OUT_OF_MEMORY)
    })?;
    tidewarp_process::lower_priority();
    let backstop =
        limits.bytes.saturating_mul(BACKSTOP).saturating_add(BYTES_FOR_A_TOKEN * scenario.text.len() as u64);
    for (resource, limit) in
        [(Resource::Data, backstop), (Resource::Cpu, limits.cpu_seconds), (Resource::Core, 0)]
    {
        let Rlimit { current, maximum } = getrlimit(resource);
        setrlimit(resource, Rlimit { current: Some(limit.min(current.unwrap_or(u64::MAX))), maximum })?;
    }
    scenario.model_version = rules_of(&scenario, precedent.as_deref());
    Ok(agent.write_all(&framing::encode(&ModelInfo::build(&scenario, &catalog, budget_bytes)))?)
}

fn fill_in(mut scenario: Scenario, agent: &mut UnixStream) -> anyhow::Result<Scenario> {
    scenario.text = String::from_utf8(framing::wait_for(agent)?)?.into();
    for file in scenario.files.values_mut() {
        *file = framing::wait_for(agent)?.into();
    }
    Ok(scenario)
}
