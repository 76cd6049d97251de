//! What every run does last: it writes its summary, and says in a few lines how it went.

use std::io::Write;
use std::sync::OnceLock;
use std::time::Instant;

use indicatif::{HumanBytes, HumanCount};
use serde::Deserialize;
use tidewarp_checkpoint::{ByCause, Holdups, MachineHoldup};
use tidewarp_model::ModelSpec;
use tidewarp_results::{Error, Folder, SetAside, State, Summary, Writer};

use crate::exit::Exit;
use crate::progress::{note, short};

const MACHINES_NAMED: usize = 3;

/// Times a run over all the commands that have worked on it.
pub struct Stopwatch {
    began: Instant,
    earlier_s: f64,
    /// The processor time that workers and agents gave to the run, once it has ended.
    pub agents_cpu_s: OnceLock<f64>,
}

impl Stopwatch {
    pub fn start() -> Self {
        Self { began: Instant::now(), earlier_s: 0.0, agents_cpu_s: OnceLock::new() }
    }

    pub fn after(earlier: Option<&Summary>) -> Self {
        Self::after_seconds(earlier.map_or(0.0, |summary| summary.wall_s))
    }

    pub fn after_seconds(earlier_s: f64) -> Self {
        Self { earlier_s, ..Self::start() }
    }

    pub fn seconds(&self) -> f64 {
        self.earlier_s + self.began.elapsed().as_secs_f64()
    }
}

/// The processor time that this process has used.
pub fn own_cpu_s() -> f64 {
    tidewarp_process::cpu_ns() as f64 / 1e9
}

/// Completes the folder, and says how the run went. A stopped run becomes an error that gives its reason.
pub fn finish(folder: &Writer, spec: &ModelSpec, summary: Summary) -> anyhow::Result<()> {
    let summary = complete(folder, spec, summary)?;
    // The results are safe by now, so a closed pipe is no reason to fail.
    writeln!(std::io::stdout(), "{}", closing_report(folder, spec, &summary)).ok();
    unless_stopped(summary).map(drop)
}

pub fn unless_stopped(summary: Summary) -> anyhow::Result<Summary> {
    match summary.reason {
        Some(reason) => Err(Exit::Stopped.because(reason)),
        None => Ok(summary),
    }
}

/// Writes the summary, which calls the folder finished only if it is proved to hold exactly the run's rows.
pub fn complete(folder: &Writer, spec: &ModelSpec, mut summary: Summary) -> anyhow::Result<Summary> {
    if summary.state == State::Finished
        && let Err(flaw) = folder.finish_tables(&spec.tables, summary.digest_of_all())
    {
        summary = summary.stopped(flaw);
    }
    let written = write_summary(folder, spec, &mut summary);
    tell_of_moves(folder);
    match (written, &summary.reason) {
        // A full disk may be why it stopped.
        (Err(error), Some(reason)) => return Err(Exit::Stopped.because(format!("{reason}; and {error}"))),
        (written, _) => written?,
    }
    Ok(summary)
}

fn write_summary(folder: &Writer, spec: &ModelSpec, summary: &mut Summary) -> Result<(), Error> {
    if summary.state == State::Stopped {
        // The summary may be an earlier one, and the folder may have changed since.
        summary.set_missing(folder.lacks(spec, Some(summary))?);
        folder.sync_tables(&spec.tables)?;
    }
    let is_finished = |summary: &Summary| summary.state == State::Finished;
    if is_finished(summary) && folder.summary()?.as_ref().is_some_and(is_finished) {
        // It was never withdrawn, so nothing has changed.
        return Ok(());
    }
    // `report` may have been run meanwhile, and may still be at work.
    folder.remove_derived()?;
    folder.write_summary(summary)?;
    folder.remove_derived()
}

pub fn tell_of_set_aside(folder: &Folder) {
    for SetAside { from, to } in folder.take_set_aside() {
        let (from, to) = (from.display(), to.display());
        note(format_args!("{from} was not known to be this run's, and has been moved to {to}."));
    }
}

pub fn tell_of_moves(folder: &Writer) {
    tell_of_set_aside(folder);
    if let Some(now) = folder.moved_to() {
        note(format_args!(
            "{} has been moved, and the results are in {}.",
            folder.path().display(),
            now.display()
        ));
    }
}

pub fn closing_report(folder: &Folder, spec: &ModelSpec, summary: &Summary) -> String {
    let Summary { wall_s, saved_s, cpu_s, workers, events_committed, events_executed, .. } = *summary;
    let heading = match (summary.salvaged_gvt, summary.state) {
        (Some(gvt), _) if gvt > spec.end => "Salvaged from the checkpoint at the run's end".into(),
        (Some(gvt), _) => format!("Salvaged from the checkpoint at {}", spec.format_time(gvt)),
        (None, State::Finished) => format!("Finished in {wall_s:.2} s, all saved after {saved_s:.2} s"),
        (None, State::Stopped) => match summary.published_gvt {
            Some(gvt) => format!("Stopped after {wall_s:.2} s, saved up to {}", spec.format_time(gvt)),
            None if summary.lacks_last_manifest() => {
                format!("Stopped after {wall_s:.2} s, without its last manifest")
            }
            None if summary.digest.is_empty() => {
                format!("Stopped after {wall_s:.2} s, with nothing known to be saved")
            }
            None => format!("Stopped after {wall_s:.2} s, while catching up"),
        },
    };
    let events = format!(
        "{} committed, {} a second, {:.1}% of those executed",
        HumanCount(events_committed),
        short(events_committed as f64 / wall_s.max(1e-3)),
        100.0 * events_committed.max(1) as f64 / events_executed.max(1) as f64,
    );
    let memory = HumanBytes(summary.peak_worker_rss_bytes);
    let (checkpoints, recoveries, migrated) =
        (summary.checkpoints, summary.recoveries, HumanCount(summary.lps_migrated));
    let rows = summary.rows.iter().map(|(table, &rows)| format!("{table} {}", HumanCount(rows)));
    let totals = summary.model.iter().map(|(name, value)| format!("{name} {value}").replace('"', ""));
    let [causes, machines] = describe_holdups(summary);
    let lines = [
        ("events", events),
        ("workers", format!("{workers}, using {cpu_s:.1} core-seconds, the largest {memory}")),
        ("upkeep", format!("checkpoints {checkpoints}, recoveries {recoveries}, LPs migrated {migrated}")),
        ("held by", causes),
        ("mostly on", machines),
        ("rows", rows.collect::<Vec<_>>().join(", ")),
        ("model", totals.collect::<Vec<_>>().join(", ")),
        ("digests", format!("rows {}, events {}", summary.digest, summary.event_digest)),
        ("results", folder.path().display().to_string()),
    ];
    let lines = lines
        .iter()
        .filter(|(_, text)| !text.is_empty())
        .map(|(label, text)| format!("\n  {label:9} {text}"));
    heading + &lines.collect::<String>()
}

/// The critical path, by cause and by machine.
fn describe_holdups(summary: &Summary) -> [String; 2] {
    let Holdups { causes_us, machines } =
        Holdups::deserialize(&summary.statistics["critical_path"]).unwrap_or_default();
    let seconds = |time_us: u64| format!("{:.2} s", time_us as f64 / 1e6);
    let ByCause(causes) = causes_us;
    let causes =
        causes.into_iter().map(|(cause, time_us)| format!("{} {}", cause.describe(), seconds(time_us)));
    let machines = machines.iter().take(MACHINES_NAMED).filter_map(|MachineHoldup { machine, causes_us }| {
        Some(format!("{machine} {} ({})", seconds(causes_us.total()), causes_us.greatest()?.describe()))
    });
    [causes.collect::<Vec<_>>().join(", "), machines.collect::<Vec<_>>().join(", ")]
}
