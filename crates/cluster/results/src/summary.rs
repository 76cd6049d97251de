//! `summary.json`: how a run ended, what it came to and what it cost.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering;

use serde::{Deserialize, Serialize};
use serde_json::Value;
use tidewarp_format::RESULTS;
use tidewarp_model::{ModelSpec, Table, Time, TotalFormat};
use tidewarp_rows::{RowDigest, digest_without_asides, run_digest};

use crate::index::Amendment;
use crate::writer::USUAL_VERSION;
use crate::{Error, Folder, Writer};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum State {
    Finished,
    #[default]
    Stopped,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Summary {
    pub state: State,
    /// Why it stopped.
    pub reason: Option<String>,
    /// The model's reasons to doubt the results.
    pub warnings: Vec<String>,
    /// Everything before this time is saved. It is `end + 1` for a finished run.
    /// `None` if the run stopped while it was catching up, after etcd had lost its contents, or if it was salvaged.
    pub published_gvt: Option<Time>,
    /// That of the checkpoint which `salvage` read. Disks cannot show whether it was ever published.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub salvaged_gvt: Option<Time>,
    /// That of the scenario which the rows were computed from. Earlier builds noted none.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub scenario_fingerprint: Option<String>,
    /// Of every saved row, in order, but for those of tables that are [aside](Table::is_aside).
    pub digest: String,
    /// Of those too, if there are such tables.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub whole_digest: Option<String>,
    /// Of every committed event.
    pub event_digest: String,
    /// How many rows of each table are saved.
    pub rows: BTreeMap<String, u64>,
    /// Saved parts that are not in the folder.
    pub missing: Vec<String>,
    pub events_committed: u64,
    pub events_executed: u64,
    pub workers: u32,
    /// From the start of the command until the folder was complete, summed over resumptions.
    pub wall_s: f64,
    /// The same, but until the last result was known to be saved.
    pub saved_s: f64,
    pub cpu_s: f64,
    pub peak_worker_rss_bytes: u64,
    pub lps_migrated: u64,
    pub checkpoints: u64,
    pub recoveries: u64,
    /// The model's own totals.
    pub model: BTreeMap<String, Value>,
    /// All that the engine counted. Null for a sequential run.
    pub statistics: Value,
}

impl Summary {
    /// Among the `missing` if the GVT is later than the checkpoint that the rest describes.
    pub const LAST_MANIFEST: &str = "the last manifest";

    /// With nothing but what follows from the digests of these tables.
    pub fn of_rows(tables: &[Table], digests: &[RowDigest]) -> Self {
        let whole = || hex(run_digest(digests.iter().copied()));
        Self {
            digest: hex(digest_without_asides(tables, digests)),
            whole_digest: tables.iter().any(Table::is_aside).then(whole),
            rows: tables
                .iter()
                .zip(digests)
                .map(|(table, digest)| (table.name.clone(), digest.rows))
                .collect(),
            ..Self::default()
        }
    }

    /// The digest that leaves out no table.
    pub fn digest_of_all(&self) -> &str {
        self.whole_digest.as_ref().unwrap_or(&self.digest)
    }

    /// Whether its digests are those of these rows.
    pub fn describes(&self, tables: &[Table], digests: &[RowDigest]) -> bool {
        let own = Self::of_rows(tables, digests);
        self.digest_of_all() == own.digest_of_all()
            && (self.whole_digest.is_none() || self.digest == own.digest)
    }

    /// An earlier build would take a `digest` that leaves out a table for a sign of damage.
    fn version(&self) -> u32 {
        if self.whole_digest.is_some() { RESULTS.version } else { USUAL_VERSION }
    }

    /// Whether it describes all of the run, though the folder may lack some of that.
    pub fn is_complete(&self, spec: &ModelSpec) -> bool {
        self.state == State::Finished || self.gvt() > Some(spec.end) && !self.lacks_last_manifest()
    }

    /// Replaces the files among the `missing`.
    pub fn set_missing(&mut self, files: Vec<String>) {
        self.missing.retain(|name| name == Self::LAST_MANIFEST);
        self.missing.splice(..0, files);
    }

    /// Whether more may have been saved than it counts.
    pub fn lacks_last_manifest(&self) -> bool {
        self.missing.iter().any(|name| name == Self::LAST_MANIFEST)
    }

    #[must_use]
    pub fn finished(self) -> Self {
        Self { state: State::Finished, reason: None, missing: Vec::new(), ..self }
    }

    /// The folder holds every row before this time, but for those that are `missing`.
    pub fn gvt(&self) -> Option<Time> {
        self.published_gvt.or(self.salvaged_gvt)
    }

    #[must_use]
    pub fn stopped(self, reason: impl ToString) -> Self {
        Self { state: State::Stopped, reason: Some(reason.to_string()), ..self }
    }

    /// A run may stop again before it has come as far as its folder had. The folder's results then still stand.
    #[must_use]
    pub fn or_further(self, earlier: Option<&Self>) -> Self {
        let progress = |summary: &Self| (summary.rows.values().sum::<u64>(), summary.published_gvt);
        let Some(earlier) = earlier.filter(|earlier| progress(earlier) > progress(&self)) else {
            return self;
        };
        let missing = if self.missing.is_empty() { earlier.missing.clone() } else { self.missing };
        Self { state: self.state, reason: self.reason, missing, wall_s: self.wall_s, ..earlier.clone() }
    }
}

/// How digests are written.
pub fn hex(value: u64) -> String {
    format!("{value:016x}")
}

/// The summary's `model`, from totals in the spec's order.
pub fn named_totals(spec: &ModelSpec, totals: &[u64]) -> BTreeMap<String, Value> {
    let named = spec.totals.iter().zip(totals).map(|(total, &value)| match total.format {
        TotalFormat::Count => (total.name.clone(), value.into()),
        TotalFormat::Hex => (total.name.clone(), hex(value).into()),
    });
    named.collect()
}

impl Folder {
    /// There is none while a run goes on, or after it was killed.
    pub fn summary(&self) -> Result<Option<Summary>, Error> {
        self.read_json(Self::SUMMARY)
    }
}

impl Writer {
    pub fn write_summary(&self, summary: &Summary) -> Result<(), Error> {
        self.write_json_as(summary.version(), Folder::SUMMARY, summary)?;
        self.amend_later(Amendment::Summarised);
        Ok(())
    }

    /// The summary, or what a killed command last knew in its place.
    pub fn last_summary(&self) -> Result<Option<Summary>, Error> {
        self.summary()?.map_or_else(|| Ok(self.index()?.progress), |summary| Ok(Some(summary)))
    }

    /// Takes away what is about to become untrue, before the tables change.
    pub fn withdraw_summary(&self) -> Result<(), Error> {
        if let Some(summary) = self.summary()? {
            self.note_progress(&summary)?;
            self.remove(Folder::SUMMARY)?;
            self.had_summary.store(true, Ordering::Relaxed);
        }
        self.remove_derived()
    }

    /// Whether this command withdrew one. If not, the command before it was killed, and left no account of its work.
    pub fn had_summary(&self) -> bool {
        self.had_summary.load(Ordering::Relaxed)
    }

    /// Keeps a summary for [`Writer::last_summary`] alone.
    pub fn note_progress(&self, summary: &Summary) -> Result<(), Error> {
        self.update(|index| index.progress = Some(summary.clone()))?;
        self.sync_names("")
    }
}
