//! What a chain has done so far, and the copies of its runs' tables.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use tidewarp_checkpoint::RunId;
use tidewarp_model::Table;
use tidewarp_results::{Folder, Summary, hex, is_plain_name};
use tidewarp_rows::attachment_key;
use xxhash_rust::xxh3::{Xxh3, xxh3_64_with_seed};

use crate::exit::Exit;

pub const RECORD: &str = "chain-record.json";
/// The folder for the copies of runs' tables.
pub const COPIES: &str = "runs";
/// Begins the name of a run that another chain carried out.
pub const ADOPTED: &str = "adopted-";
/// Raise it in a release whose chains would make other runs than the last one's did.
pub const METHOD: u32 = 2;

/// A finished run of a chain.
#[derive(Clone, Serialize, Deserialize)]
pub struct ChainedRun {
    /// What later scenarios call it, for [`crate::Setting::earlier_run`].
    pub id: String,
    /// Of its rows.
    pub digest: String,
    /// The summary's `whole_digest`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    whole_digest: Option<String>,
    /// The summary's `model`.
    pub totals: BTreeMap<String, Value>,
    /// How often it went back to a checkpoint after a failure.
    pub recoveries: u64,
    /// The summary's.
    #[serde(default)]
    cpu_s: f64,
}

impl ChainedRun {
    pub(super) fn of(id: String, summary: Summary) -> Self {
        let Summary { digest, whole_digest, model, recoveries, cpu_s, .. } = summary;
        Self { id, digest, whole_digest, totals: model, recoveries, cpu_s }
    }

    pub(super) fn digest_of_all(&self) -> &str {
        self.whole_digest.as_ref().unwrap_or(&self.digest)
    }
}

#[derive(Serialize, Deserialize)]
pub struct Record {
    pub purpose: Value,
    /// The fingerprint of the scenario that it is a record of. Earlier builds noted none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub scenario: Option<String>,
    /// The runs' ids follow from this and their names, so a run is never started twice.
    pub nonce: u64,
    pub wall_s: f64,
    #[serde(default)]
    pub cpu_s: f64,
    /// In the order in which they finished.
    pub runs: Vec<Entry>,
    /// The ids that runs had before they were made again, by which the chain still knows the results folders that it began.
    #[serde(default)]
    pub forgotten: Vec<String>,
    /// By name, the digests that the runs had then, until the chain has finished again.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub earlier_digests: BTreeMap<String, String>,
    /// Whether a command has come to its end.
    #[serde(default)]
    pub has_finished: bool,
    /// Whether it has no workers only because it ends sooner without them.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_small: bool,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Entry {
    pub name: String,
    #[serde(flatten)]
    pub run: ChainedRun,
    pub tables: Vec<Table>,
    pub place: Place,
    /// A hash of the command's build and of the chain's overrides, which between them fix the rules. Earlier builds noted none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub maker: Option<String>,
    /// Its build's [`METHOD`].
    #[serde(default)]
    pub method: u32,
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

impl Place {
    /// That of the folder's copy, if there is one.
    pub fn hash(&self) -> Option<&String> {
        match self {
            Self::Folder(hash) | Self::AgentsAndFolder(hash) => Some(hash),
            Self::Agents | Self::Discarded => None,
        }
    }

    pub fn is_with_agents(&self) -> bool {
        matches!(self, Self::Agents | Self::AgentsAndFolder(_))
    }
}

/// The parts of a run's tables, under their keys as a scenario's files.
pub type Attachments = BTreeMap<String, Bytes>;

impl Record {
    /// The folder may come from anyone, so every name in the record is checked, and so are the copies that they lead to.
    pub fn load(folder: &Folder) -> anyhow::Result<Self> {
        let (path, record) =
            (folder.path().display(), folder.read_json(RECORD).map_err(Exit::BadInput.mark())?);
        let record: Self = record.ok_or_else(|| Exit::BadInput.because(format!("{path} has no {RECORD}")))?;
        let checked = record.runs.iter().try_for_each(Entry::check_names);
        checked.with_context(|| format!("{path}/{RECORD}")).map_err(Exit::BadInput.mark())?;
        folder.check_no_links(COPIES).map_err(Exit::BadInput.mark())?;
        Ok(record)
    }

    /// Forgets every run but those that it has adopted and still has intact, since their own chain may be gone.
    pub fn start_again(&mut self, nonce: u64, chain: &Folder) {
        let is_lost = |entry: &mut Entry| !entry.name.starts_with(ADOPTED) || entry.read(chain).is_err();
        for Entry { name, run, .. } in self.runs.extract_if(.., is_lost) {
            self.forgotten.push(run.id);
            self.earlier_digests.entry(name).or_insert(run.digest);
        }
        (self.nonce, self.has_finished) = (nonce, false);
    }

    /// Whether every run since `--recompute` has come out as before, so that the one of this name should too.
    pub fn will_repeat(&self, name: &str) -> bool {
        let mut own = self.runs.iter().filter(|entry| !entry.name.starts_with(ADOPTED));
        self.earlier_digests.contains_key(name)
            && own.all(|entry| self.earlier_digests.get(&entry.name) == Some(&entry.run.digest))
    }

    /// A run that is made again gets a new one.
    pub fn id_of(&self, name: &str) -> RunId {
        let mut id = RunId(xxh3_64_with_seed(name.as_bytes(), self.nonce));
        while self.forgotten.contains(&id.to_string()) {
            id = RunId(xxh3_64_with_seed(name.as_bytes(), id.0));
        }
        id
    }

    pub fn position(&self, id: &str) -> anyhow::Result<usize> {
        self.runs
            .iter()
            .rposition(|entry| entry.run.id == id)
            .ok_or_else(|| anyhow::anyhow!("the chain has no run {id}"))
    }
}

/// What a [`Place`] has of a copy.
pub fn hash_of(files: &Attachments) -> String {
    let mut hash = Xxh3::new();
    files.values().for_each(|part| hash.update(part));
    hex(hash.digest())
}

/// Where the copy of a run's tables goes, within the chain's folder.
pub fn copy_path(name: &str) -> PathBuf {
    Path::new(COPIES).join(name)
}

/// A run's name is that of a folder.
pub fn check_name(name: &str) -> anyhow::Result<()> {
    ensure!(Path::new(name).file_name() == Some(name.as_ref()), "{name:?} cannot name a run");
    Ok(())
}

impl Entry {
    /// Whether an earlier release made it for this chain. This build may have no way to make it again.
    pub fn is_inherited(&self) -> bool {
        self.method < METHOD && !self.name.starts_with(ADOPTED)
    }

    fn check_names(&self) -> anyhow::Result<()> {
        for Table { name, .. } in &self.tables {
            ensure!(is_plain_name(name), "{name:?} cannot name a table");
        }
        ensure!(self.run.id.parse::<RunId>().is_ok(), "{:?} is not a run's id", self.run.id);
        check_name(&self.name)
    }

    /// Whatever the chain's folder holds of it, and the hash of that.
    pub fn read_unchecked(&self, chain: &Folder) -> anyhow::Result<(Attachments, String)> {
        let (copy, mut files) = (chain.within(copy_path(&self.name)), Attachments::new());
        for Table { name: table, .. } in &self.tables {
            for (index, part) in copy.file_names(table)?.iter().enumerate() {
                files.insert(
                    attachment_key(&self.run.id, table, index),
                    copy.read(part)?.unwrap_or_default().into(),
                );
            }
        }
        let hash = hash_of(&files);
        Ok((files, hash))
    }

    pub fn read(&self, chain: &Folder) -> anyhow::Result<Attachments> {
        match self.read_unchecked(chain)? {
            (files, hash) if self.place.hash() == Some(&hash) => Ok(files),
            _ => Err(Exit::Stopped.because(format!(
                "{} is missing or damaged; `tidewarp resume --recompute {}` starts again from the first run",
                chain.path().join(copy_path(&self.name)).display(),
                chain.path().display(),
            ))),
        }
    }
}
