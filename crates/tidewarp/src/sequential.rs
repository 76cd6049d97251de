//! A run by the sequential engine, into the same files as any other.
//!
//! It keeps no checkpoint. Its parts depend on the scenario alone, so to resume is to run again and write
//! those that are not there yet.

use std::time::Duration;

use tidewarp_model::ModelSpec;
use tidewarp_results::{State, Summary, TimelineRow, Writer, hex, named_totals};
use tidewarp_rows::{PartSizes, RowDigest, encode_part, run_digest};
use tidewarp_sequential::{Outcome, Sequential};

use crate::finish::{Stopwatch, finish, own_cpu_s};
use crate::hooks::Reviewer;
use crate::interrupt::{self, Interrupt};
use crate::models::AnyModel;
use crate::progress::{Progress, Sample};

pub const EVENTS_IN_A_STEP: u64 = 10_000;
const TIMELINE_INTERVAL: Duration = Duration::from_millis(500);

pub fn run(
    model: &dyn AnyModel,
    reviewer: Reviewer,
    folder: &Writer,
    earlier: Option<&Summary>,
    stopwatch: &Stopwatch,
) -> anyhow::Result<()> {
    let summary = simulate(model, folder, stopwatch, &Interrupt::watch()?)?;
    finish(folder, &model.spec(), reviewer.add_warnings(summary.or_further(earlier)))
}

pub fn simulate(
    model: &dyn AnyModel,
    folder: &Writer,
    stopwatch: &Stopwatch,
    interrupt: &Interrupt,
) -> anyhow::Result<Summary> {
    let spec = model.spec();
    let mut run = Run {
        spec: &spec,
        folder,
        stopwatch,
        saved: Outcome { gvt: spec.start, ..Outcome::default() },
        tables: vec![Output::default(); spec.tables.len()],
        timeline: Vec::new(),
        events_in_timeline: 0,
    };
    let reason = match model.start_sequential() {
        Ok(mut oracle) => run.carry_out(&mut *oracle, interrupt)?,
        Err(fault) => Some(fault.to_string()),
    };
    run.write_remaining_rows(reason.is_none())?;
    folder.write_timeline(&run.timeline)?;
    Ok(run.summary(reason))
}

#[derive(Clone, Default)]
struct Output {
    /// Of the rows that are written.
    digest: RowDigest,
    /// Rows that do not yet fill a part.
    waiting: Vec<u64>,
}

struct Run<'a> {
    spec: &'a ModelSpec,
    folder: &'a Writer,
    stopwatch: &'a Stopwatch,
    saved: Outcome,
    tables: Vec<Output>,
    timeline: Vec<TimelineRow>,
    events_in_timeline: u64,
}

impl Run<'_> {
    /// Returns the reason if the run stops short.
    fn carry_out(
        &mut self,
        oracle: &mut dyn Sequential,
        interrupt: &Interrupt,
    ) -> anyhow::Result<Option<String>> {
        let mut progress = Progress::new(self.spec);
        while !interrupt.is_raised() {
            let goes_on = match oracle.advance(EVENTS_IN_A_STEP) {
                Ok(goes_on) => goes_on,
                Err(fault) => return Ok(Some(fault.to_string())),
            };
            let Outcome { gvt, events, .. } = *oracle.outcome();
            progress.show(Sample { gvt, committed: events, efficiency: 1.0 });
            self.extend_timeline(oracle.outcome(), !goes_on);
            self.write_whole_parts(oracle)?;
            if !goes_on {
                return Ok(None);
            }
        }
        Ok(Some(interrupt::REASON.into()))
    }

    fn write_whole_parts(&mut self, oracle: &mut dyn Sequential) -> anyhow::Result<()> {
        for ((table, words), output) in self.spec.tables.iter().zip(oracle.rows()).zip(&mut self.tables) {
            output.waiting.append(words);
            let mut rest = &output.waiting[..];
            let next_size =
                || PartSizes::of(self.spec, table).rows_in(self.folder.parts_appended(&table.name)) as usize;
            while let Some(words) = rest.split_off(..next_size() * table.width()) {
                let part = encode_part(table, words)?;
                self.folder.write_part(&table.name, &part)?;
                output.digest = output.digest.then(part.digest);
            }
            output.waiting.drain(..output.waiting.len() - rest.len());
        }
        self.saved.clone_from(oracle.outcome());
        Ok(())
    }

    /// They are the last part of a finished table, and the tail of any other.
    fn write_remaining_rows(&mut self, is_finished: bool) -> anyhow::Result<()> {
        for (table, output) in self.spec.tables.iter().zip(&mut self.tables) {
            if !output.waiting.is_empty() {
                let part = encode_part(table, &std::mem::take(&mut output.waiting))?;
                let write = if is_finished { Writer::write_part } else { Writer::write_tail };
                write(self.folder, &table.name, &part)?;
                output.digest = output.digest.then(part.digest);
            }
        }
        Ok(())
    }

    fn extend_timeline(&mut self, outcome: &Outcome, is_last: bool) {
        let wall_ms = (self.stopwatch.seconds() * 1000.0) as u64;
        let since_ms = wall_ms - self.timeline.last().map_or(0, |row| row.wall_ms);
        if is_last || Duration::from_millis(since_ms) >= TIMELINE_INTERVAL {
            let rss_bytes = tidewarp_process::resident_bytes().0;
            self.timeline.push(TimelineRow {
                wall_ms,
                gvt: outcome.gvt,
                lps: self.spec.lps.into(),
                events_committed: outcome.events - self.events_in_timeline,
                committed_ns: since_ms * 1_000_000,
                clock: outcome.gvt,
                memory_bytes: rss_bytes,
                rss_bytes,
                ..TimelineRow::default()
            });
            self.events_in_timeline = outcome.events;
        }
    }

    fn summary(&self, reason: Option<String>) -> Summary {
        let digests = || self.tables.iter().map(|output| output.digest);
        let names = self.spec.tables.iter().map(|table| table.name.clone());
        Summary {
            state: if reason.is_none() { State::Finished } else { State::Stopped },
            reason,
            published_gvt: Some(self.saved.gvt),
            digest: hex(run_digest(digests())),
            event_digest: hex(self.saved.event_digest),
            rows: names.zip(digests().map(|digest| digest.rows)).collect(),
            events_committed: self.saved.events,
            events_executed: self.saved.events,
            workers: 1,
            wall_s: self.stopwatch.seconds(),
            saved_s: self.stopwatch.seconds(),
            cpu_s: own_cpu_s(),
            peak_worker_rss_bytes: tidewarp_process::resident_bytes().1,
            model: named_totals(self.spec, &self.saved.totals),
            ..Summary::default()
        }
    }
}
