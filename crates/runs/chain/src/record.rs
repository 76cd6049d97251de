//! What a chain has done so far, and the copies of its runs' tables.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};
use serde_json::Value;
use tidewarp_checkpoint::RunId;
use tidewarp_model::Table;
use tidewarp_results::{Folder, Summary, hex, is_plain_name};
use tidewarp_rows::attachment_key;
pub use tidewarp_run::Attachments;
use tidewarp_run::exit::Exit;
use tidewarp_run::share_out;
use xxhash_rust::xxh3::{Xxh3, xxh3_64_with_seed};

pub const RECORD: &str = "chain-record.json";
/// The folder for the copies of runs' tables.
pub const COPIES: &str = "runs";
/// Begins the name of a run that another chain carried out.
pub const ADOPTED: &str = "adopted-";
/// Raise it in a release whose chains would make other runs than the last one's did.
pub const METHOD: u32 = 4;

/// A finished run of a chain.
#[derive(Clone, Serialize, Deserialize)]
pub struct ChainedRun {
    /// What later scenarios call it, for [`tidewarp_model::Setting::earlier_run`].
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
    /// That of its workers and agents, or of the threads that carried it out in the command's process.
    #[serde(default)]
    pub cpu_s: f64,
}

impl ChainedRun {
    pub(crate) fn of(id: String, summary: Summary) -> Self {
        let Summary { digest, whole_digest, model, recoveries, cpu_s, .. } = summary;
        Self { id, digest, whole_digest, totals: model, recoveries, cpu_s }
    }

    pub(crate) fn digest_of_all(&self) -> &str {
        self.whole_digest.as_ref().unwrap_or(&self.digest)
    }
}

#[derive(Default, Serialize, Deserialize)]
pub struct Record {
    #[serde(deserialize_with = "super::exact_json::deserialize")]
    pub purpose: Value,
    /// Of that, so that the work can start again though the rest is damaged.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub purpose_hash: Option<String>,
    /// The [`METHOD`] of the build that read the user's files into it, and chose the edition. Starting again changes neither.
    #[serde(default)]
    pub begun_by: u32,
    /// The fingerprint of the scenario that it is a record of. Earlier builds noted none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub scenario: Option<String>,
    /// The ids of new runs follow from this and their names. On a cluster each command draws its own.
    pub nonce: u64,
    /// By name, the ids of the unfinished runs that earlier commands may have submitted.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub begun: BTreeMap<String, RunId>,
    /// Tells its folder from a copy.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub home: Option<String>,
    /// The ids of the runs that it had when it was copied. The original may need them.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub shared: BTreeSet<String>,
    /// Those that an earlier release left, which did not note whether a folder was a copy.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub perhaps_shared: BTreeSet<String>,
    /// The ids of runs that are yet to be deleted from the agents.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub unwanted: Vec<String>,
    /// The ids of its own runs that the cluster did not know when they were to be freed. `adopt` may yet bring them, with their holds.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub missing: BTreeSet<String>,
    /// Whether a cluster may be keeping runs from its `--keep` for this chain.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub holds_runs: bool,
    pub wall_s: f64,
    #[serde(default)]
    pub cpu_s: f64,
    /// In the order in which they finished.
    pub runs: Vec<Entry>,
    /// The ids that runs had before they were made again, by which the chain still knows the results folders that it began.
    #[serde(default)]
    pub forgotten: Vec<String>,
    /// Whether the folder's outputs are from before it started again or went further, and are yet to be set aside.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_old_outputs: bool,
    /// The last two digests that the command's own account has had, since a kill may come before it has the later.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub told: Vec<String>,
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
    /// The id under which agents have it, if they lost it and made it again.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub held_as: Option<String>,
    /// A hash of the command's build and of the chain's overrides, which between them fix the rules. Earlier builds noted none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub maker: Option<String>,
    /// Of what it was asked to do, so that another chain can take it over.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub fingerprint: Option<String>,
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

    /// The same for whoever makes figures of it, and so must refuse one that is not as it was written. No command may be changing it.
    pub fn load_intact(folder: &Folder) -> anyhow::Result<Self> {
        let record = Self::load(folder)?;
        let Err(flaw) = folder.check_as_written(RECORD.as_ref(), &folder.read(RECORD)?.unwrap_or_default())
        else {
            return Ok(record);
        };
        let cure = match record.has_intact_purpose() {
            true => format!(
                "`tidewarp resume --recompute {}` starts again from the first run",
                folder.path().display()
            ),
            false => "give its command again, with another --out".into(),
        };
        Err(Exit::BadInput.because(format!("{flaw}; put back a copy, or {cure}")))
    }

    pub fn hash_purpose(&mut self) {
        self.purpose_hash = Some(self.hash_of_purpose());
    }

    pub fn has_intact_purpose(&self) -> bool {
        self.purpose_hash == Some(self.hash_of_purpose())
    }

    fn hash_of_purpose(&self) -> String {
        hex(xxh3_64_with_seed(self.purpose.to_string().as_bytes(), self.begun_by.into()))
    }

    /// A finished chain has every copy that it notes. An unfinished one may have been killed while it discarded some.
    pub fn check_copies(&self, chain: &Folder) -> anyhow::Result<()> {
        let mut kept = self.runs.iter().filter(|it| self.has_finished && it.place.hash().is_some());
        kept.try_for_each(|entry| entry.read(chain).map(drop))
    }

    /// Forgets every run but those that it has adopted and still has intact, since their own chain may be gone.
    pub fn start_again(&mut self, nonce: u64, chain: &Folder) {
        if !self.has_finished {
            self.unwanted.extend(self.left_with_agents(chain));
        }
        let is_lost = |entry: &mut Entry| !entry.name.starts_with(ADOPTED) || entry.read(chain).is_err();
        for Entry { run, .. } in self.runs.extract_if(.., is_lost) {
            self.forgotten.push(run.id);
        }
        self.unwanted.extend(std::mem::take(&mut self.begun).values().map(RunId::to_string));
        self.told.clear();
        (self.nonce, self.has_finished, self.has_old_outputs) = (nonce, false, true);
    }

    /// Those that agents may still have. A run with a results folder of its own stays with them.
    pub fn left_with_agents(&self, chain: &Folder) -> Vec<String> {
        let is_left = |it: &&Entry| it.place.is_with_agents() || has_results(chain, it.name.as_ref());
        self.runs.iter().filter(is_left).map(|it| it.held_id().into()).collect()
    }

    /// The unfinished runs that may have been submitted. Each has a folder of its name from before then.
    pub fn under_way(&self, chain: &Folder) -> anyhow::Result<BTreeMap<String, RunId>> {
        let mut paths = chain.list("")?;
        paths.retain(|name| has_results(chain, name));
        paths.extend(chain.list(COPIES)?);
        let names = paths.iter().filter_map(|path| path.file_name()?.to_str());
        Ok(names
            .filter(|name| self.named(name).is_none())
            .map(|name| (name.into(), self.id_of(name)))
            .collect())
    }

    pub fn named(&self, name: &str) -> Option<&Entry> {
        self.runs.iter().rfind(|entry| entry.name == name)
    }

    /// A run that is made again gets a new one.
    pub fn id_of(&self, name: &str) -> RunId {
        let finished = self.named(name).and_then(|entry| entry.run.id.parse().ok());
        if let Some(id) = finished.or(self.begun.get(name).copied()) {
            return id;
        }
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

/// Whether the run of this name has a results folder of its own.
pub fn has_results(chain: &Folder, name: &Path) -> bool {
    chain.place(name).join(Folder::REQUEST).exists()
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

    /// What agents call it.
    pub fn held_id(&self) -> &str {
        self.held_as.as_ref().unwrap_or(&self.run.id)
    }

    fn check_names(&self) -> anyhow::Result<()> {
        for Table { name, .. } in &self.tables {
            ensure!(is_plain_name(name), "{name:?} cannot name a table");
        }
        for id in [&self.run.id, self.held_id()] {
            ensure!(id.parse::<RunId>().is_ok(), "{id:?} is not a run's id");
        }
        check_name(&self.name)
    }

    /// Whatever the chain's folder holds of it, and the hash of that.
    pub fn read_unchecked(&self, chain: &Folder) -> anyhow::Result<(Attachments, String)> {
        let (copy, mut files) = (chain.within(copy_path(&self.name)), Attachments::new());
        for Table { name: table, .. } in &self.tables {
            for (index, part) in
                share_out(copy.file_names(table)?, |part| copy.read(part)).into_iter().enumerate()
            {
                files.insert(attachment_key(&self.run.id, table, index), part?.unwrap_or_default().into());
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
