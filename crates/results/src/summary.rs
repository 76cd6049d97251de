//! `summary.json`: how a run ended, what it came to and what it cost.

use std::collections::BTreeMap;
use std::path::PathBuf;

use serde::{Deserialize, Serialize};
use serde_json::Value;
use tidewarp_model::{Outline, Time, TotalFormat};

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
    /// Everything before this time is saved. It is `end + 1` for a finished run.
    pub published_gvt: Time,
    /// Of every saved row, in order.
    pub digest: String,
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

/// How digests are written.
pub fn hex(value: u64) -> String {
    format!("{value:016x}")
}

/// The summary's `model`, from totals in the outline's order.
pub fn named_totals(outline: &Outline, totals: &[u64]) -> BTreeMap<String, Value> {
    let named = outline.totals.iter().zip(totals).map(|(total, &value)| match total.format {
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

    /// Whether each table's parts can be opened, and have so many rows between them.
    pub fn holds_rows(&self, rows: &BTreeMap<String, u64>) -> bool {
        let in_part = |path: &PathBuf| tidewarp_rows::count_rows(std::fs::read(path).ok()?.into()).ok();
        rows.iter().all(|(table, &rows)| {
            self.parts(table).is_ok_and(|parts| parts.iter().map(in_part).sum::<Option<u64>>() == Some(rows))
        })
    }
}

impl Writer {
    pub fn write_summary(&self, summary: &Summary) -> Result<(), Error> {
        self.write_json(Folder::SUMMARY, summary)
    }
}
