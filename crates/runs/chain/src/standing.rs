//! How far a chain has come, for `status`.

use serde_json::{Value, json};
use tidewarp_results::Folder;

use crate::record::Record;
use crate::{Chain, cancelling};

/// What a chain's own command can tell of it.
#[derive(Default)]
pub struct ChainStatus {
    /// What its user calls such a chain.
    pub noun: &'static str,
    /// Whether it has come far enough to report anything.
    pub has_figures: bool,
    /// Each with its label.
    pub lines: Vec<(&'static str, String)>,
    /// For `status --json`. A `reason` among them says why the chain stopped, and `settled` whether its answer is final.
    pub fields: serde_json::Map<String, Value>,
}

impl Chain<'_> {
    /// In words, and as JSON. `own` gives what the chain's command can tell.
    pub fn status_in(
        folder: &Folder,
        own: fn(&Folder) -> anyhow::Result<ChainStatus>,
    ) -> anyhow::Result<(String, Value)> {
        // Asked first, since a command that ends meanwhile leaves its record finished.
        let is_in_use = folder.is_in_use()?;
        let record = Record::load(folder)?;
        let ChainStatus { noun, mut lines, fields, .. } = own(folder)?;
        let mut json = Value::Object(fields);
        // A command that takes it further says so first in its own file.
        let has_finished = record.has_finished && json["state"] != "running";
        let (state, reason) = match (has_finished, is_in_use) {
            (true, _) => ("finished", None),
            (false, true) => ("running", None),
            (false, false) => {
                let reason = cancelling::reason_in(folder).or(json["reason"].as_str().map(String::from));
                (
                    "stopped",
                    Some(reason.unwrap_or("its command has ended; `tidewarp resume` carries on".into())),
                )
            }
        };
        let last = record.runs.last().map(|entry| &entry.name);
        lines.extend(
            last.map(|last| ("runs", format!("{} finished, the last being {last}", record.runs.len()))),
        );
        lines.push(("time", format!("{:.1} s", record.wall_s)));
        lines.extend(reason.clone().map(|reason| ("because", reason)));
        for (key, value) in [
            ("state", json!(state)),
            ("reason", json!(reason)),
            ("settled", json!(has_finished && json["settled"] == true)),
            ("published_gvt", Value::Null),
            ("runs_finished", json!(record.runs.len())),
            ("last_run", json!(last)),
        ] {
            json[key] = value;
        }
        let lines = String::from_iter(lines.iter().map(|(label, text)| format!("\n  {label:10} {text}")));
        Ok((format!("The {noun} is {state}{lines}"), json))
    }
}
