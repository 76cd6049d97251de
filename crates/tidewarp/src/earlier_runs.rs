//! Where a model's [`tidewarp_model::EarlierRun`] finds its parts: among the scenario's own files if they came with it,
//! and otherwise on the cluster that the worker belongs to.

use std::collections::{BTreeMap, HashMap};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail};
use bytes::Bytes;
use tidewarp_checkpoint::{Outcome, Part};
use tidewarp_client::{Agents, Error, Run, Trust};
use tidewarp_credentials::ClientCredentials;
use tidewarp_model::{EarlierRuns, RowKeys, RowSource, Scenario, Table};
use tidewarp_rows::{PartReader, PartStore};
use tokio::runtime::{Builder, Runtime};

/// A worker that has waited this long says why and ends, a little before it would be ended for its silence.
const PATIENCE: Duration = Duration::from_secs(8);

/// The key among a scenario's files of a part that travels with it.
pub fn attachment_key(run: &str, table: &str, part: usize) -> String {
    format!("{run}/{table}/{part}")
}

pub fn earlier_runs(files: BTreeMap<String, Bytes>, agent: Option<OwnAgent>) -> EarlierRuns {
    EarlierRuns(Some(Arc::new(PartReader::new(Parts { files, agent, connection: None }))))
}

/// Lets a model be run from the scenario of a results folder, which holds all that it reads.
pub fn with_attached_runs(scenario: Scenario) -> Scenario {
    Scenario { earlier_runs: earlier_runs(scenario.files.clone(), None), ..scenario }
}

/// Admits only the runs with these ids, and is not for reading.
pub struct OnlyRuns(pub Vec<String>);

impl RowSource for OnlyRuns {
    fn admits(&self, run: &str) -> bool {
        self.0.iter().any(|id| id == run)
    }

    fn has(&self, _: &str, _: &Table) -> Result<bool, String> {
        Err("a model may not read while it is built".into())
    }

    fn read(&self, run: &str, table: &Table, _: RowKeys, _: &mut dyn FnMut(&[u64])) -> Result<(), String> {
        self.has(run, table).map(drop)
    }
}

/// How a worker reaches the agent that started it.
#[derive(Clone)]
pub struct OwnAgent {
    url: String,
    credentials: PathBuf,
}

impl OwnAgent {
    pub fn at(url: &str, credentials: &Path) -> Self {
        Self { url: url.into(), credentials: credentials.into() }
    }
}

struct Parts {
    files: BTreeMap<String, Bytes>,
    agent: Option<OwnAgent>,
    /// Made when it is first needed, which for most models is never.
    connection: Option<Connection>,
}

impl PartStore for Parts {
    fn has(&mut self, run: &str, table: &str) -> Result<bool, String> {
        if self.files.keys().any(|key| key.split_once('/').is_some_and(|(of, _)| of == run)) {
            return Ok(self.files.contains_key(&attachment_key(run, table, 0)));
        }
        self.ask(run, |connection| Ok(connection.tables(run)?.contains_key(table)))
    }

    fn count(&mut self, run: &str, table: &str) -> Result<usize, String> {
        match (0..).take_while(|&part| self.files.contains_key(&attachment_key(run, table, part))).count() {
            0 => self.ask(run, |connection| Ok(connection.parts(run, table)?.len())),
            attached => Ok(attached),
        }
    }

    fn fetch(&mut self, run: &str, table: &str, part: usize) -> Result<Bytes, String> {
        let attached = self.files.get(&attachment_key(run, table, part)).cloned();
        attached.map_or_else(|| self.ask(run, |connection| connection.fetch(run, table, part)), Ok)
    }
}

impl Parts {
    fn ask<T>(
        &mut self,
        run: &str,
        question: impl FnOnce(&mut Connection) -> anyhow::Result<T>,
    ) -> Result<T, String> {
        let agent = self.agent.as_ref().ok_or("it did not come with the scenario")?;
        let connection = self.connection.take().map_or_else(|| Connection::open(agent), Ok);
        connection.and_then(|connection| question(self.connection.insert(connection))).map_err(|error| {
            let reason = format!("{error:#}. If it is lost, `resume --recompute` starts from the first run");
            if matches!(error.downcast_ref(), Some(Error::NotFound(_) | Error::Stopped(_))) {
                tidewarp_node::end_for_want_of_input(&format!("its input, run {run}, is gone: {reason}"));
            }
            reason
        })
    }
}

/// The worker as a client of its own cluster. Parts come straight from their holders, checked against their hashes.
struct Connection {
    runtime: Runtime,
    agents: Agents,
    /// By run, and then by table.
    parts: HashMap<String, HashMap<String, Vec<Part>>>,
}

impl Connection {
    fn open(OwnAgent { url, credentials }: &OwnAgent) -> anyhow::Result<Self> {
        let credentials = ClientCredentials::load(credentials)?;
        let trust = if url.starts_with("http://") {
            Trust::Loopback(credentials.token().clone())
        } else {
            Trust::Cluster(credentials)
        };
        let runtime = Builder::new_current_thread().enable_all().build()?;
        Ok(Self { runtime, agents: Agents::new(&[url], trust, PATIENCE, |_| ())?, parts: HashMap::new() })
    }

    fn run(&self, id: &str) -> anyhow::Result<Run> {
        Ok(Run { agents: self.agents.clone(), id: id.parse().context("that is not the id of a run")? })
    }

    fn tables(&mut self, run: &str) -> anyhow::Result<&HashMap<String, Vec<Part>>> {
        if !self.parts.contains_key(run) {
            let manifest = self.runtime.block_on(self.run(run)?.manifest())?;
            match &manifest.outcome {
                Outcome::Finished => {}
                Outcome::Running => bail!("it has not finished"),
                Outcome::Stopped { reason } => bail!(Error::Stopped(format!("it is stopped: {reason}"))),
            }
            let names = manifest.spec.tables.into_iter().map(|table| table.name);
            self.parts.insert(run.into(), names.zip(manifest.parts).collect());
        }
        Ok(&self.parts[run])
    }

    fn parts(&mut self, run: &str, table: &str) -> anyhow::Result<&[Part]> {
        Ok(self
            .tables(run)?
            .get(table)
            .ok_or_else(|| Error::NotFound(format!("it has no table `{table}`")))?)
    }

    fn fetch(&mut self, run: &str, table: &str, part: usize) -> anyhow::Result<Bytes> {
        let piece = self.parts(run, table)?[part].piece.clone();
        Ok(self.runtime.block_on(self.run(run)?.piece(&piece, PATIENCE))?)
    }
}
