//! What a chain has done so far, and the copies of its runs' tables.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use tidewarp_model::Table;
use tidewarp_results::{Folder, Summary, hex};
use xxhash_rust::xxh3::Xxh3;

use crate::earlier_runs::attachment_key;
use crate::exit::Exit;

pub const RECORD: &str = "chain-record.json";

/// A finished run of a chain.
#[derive(Clone, Serialize, Deserialize)]
pub struct ChainedRun {
    /// What later scenarios call it, for [`crate::Setting::earlier_run`].
    pub id: String,
    /// Of its rows.
    pub digest: String,
    /// The summary's `model`.
    pub totals: BTreeMap<String, Value>,
    /// How often it went back to a checkpoint after a failure.
    pub recoveries: u64,
}

impl ChainedRun {
    pub(super) fn of(id: String, summary: Summary) -> Self {
        Self { id, digest: summary.digest, totals: summary.model, recoveries: summary.recoveries }
    }
}

#[derive(Serialize, Deserialize)]
pub struct Record {
    pub purpose: Value,
    /// The runs' ids follow from this and their names, so a run is never started twice.
    pub nonce: u64,
    pub wall_s: f64,
    /// In the order in which they finished.
    pub runs: Vec<Entry>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Entry {
    pub name: String,
    #[serde(flatten)]
    pub run: ChainedRun,
    pub tables: Vec<Table>,
    pub place: Place,
}

/// Where a run's tables are.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Place {
    Agents,
    /// With the hash of the files.
    Folder(String),
    AgentsAndFolder(String),
    Discarded,
}

/// The parts of a run's tables, under their keys as a scenario's files.
pub type Attachments = BTreeMap<String, Bytes>;

impl Record {
    pub fn load(folder: &Folder) -> anyhow::Result<Self> {
        let record = folder.read_json(RECORD).map_err(Exit::BadInput.mark())?;
        record.ok_or_else(|| Exit::BadInput.because(format!("{} has no {RECORD}", folder.path().display())))
    }

    pub fn position(&self, id: &str) -> anyhow::Result<usize> {
        self.runs
            .iter()
            .rposition(|entry| entry.run.id == id)
            .ok_or_else(|| anyhow::anyhow!("the chain has no run {id}"))
    }
}

/// Where the copy of a run's tables goes, within the chain's folder.
pub fn copy_path(name: &str) -> PathBuf {
    Path::new("runs").join(name)
}

impl Entry {
    /// Whatever the chain's folder holds of it, and the hash of that.
    pub fn read_unchecked(&self, chain: &Folder) -> anyhow::Result<(Attachments, String)> {
        let (copy, mut files) = (Folder::at(chain.path().join(copy_path(&self.name))), Attachments::new());
        for Table { name: table, .. } in &self.tables {
            for (index, part) in copy.files(table)?.iter().enumerate() {
                files.insert(attachment_key(&self.run.id, table, index), std::fs::read(part)?.into());
            }
        }
        let mut hash = Xxh3::new();
        files.values().for_each(|part| hash.update(part));
        Ok((files, hex(hash.digest())))
    }

    pub fn read(&self, chain: &Folder) -> anyhow::Result<Attachments> {
        match (&self.place, self.read_unchecked(chain)?) {
            (Place::Folder(expected) | Place::AgentsAndFolder(expected), (files, hash))
                if hash == *expected =>
            {
                Ok(files)
            }
            _ => Err(Exit::Stopped.because(format!(
                "{} is missing or damaged; `tidewarp resume --recompute {}` starts again from the first run",
                chain.path().join(copy_path(&self.name)).display(),
                chain.path().display(),
            ))),
        }
    }
}
