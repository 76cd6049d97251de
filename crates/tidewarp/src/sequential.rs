//! A run by the sequential engine, into the same files as any other.
//!
//! It keeps no checkpoint. Its parts depend on the scenario alone, so to resume is to run again and write
//! those that are not there yet.

use std::time::Duration;

use tidewarp_model::ModelSpec;
use tidewarp_results::{State, Summary, TimelineRow, Writer, hex, named_totals};
use tidewarp_rows::{RowDigest, encode_part, run_digest};
use tidewarp_sequential::{Outcome, Sequential};

use crate::finish::{Stopwatch, finish, own_cpu_s};
use crate::interrupt::{self, Interrupt};
use crate::models::AnyModel;
use crate::progress::{Progress, Sample};

const EVENTS_IN_A_STEP: u64 = 10_000;
const ROWS_IN_A_PART: usize = 500_000;
const TIMELINE_INTERVAL: Duration = Duration::from_millis(500);

pub fn run(model: &dyn AnyModel, folder: &Writer, stopwatch: &Stopwatch) -> anyhow::Result<()> {
    let (spec, interrupt) = (model.spec(), Interrupt::watch()?);
    let mut run = Run {
        spec: &spec,
        folder,
        stopwatch,
        saved: Outcome { gvt: spec.start, ..Outcome::default() },
        tables: vec![(0, RowDigest::default()); spec.tables.len()],
        timeline: Vec::new(),
        events_in_timeline: 0,
    };
    let reason = match model.start_sequential() {
        Ok(mut oracle) => run.carry_out(&mut *oracle, &interrupt)?,
        Err(fault) => Some(fault.to_string()),
    };
    folder.write_timeline(&run.timeline)?;
    finish(folder, &spec, &run.summary(reason))
}

struct Run<'a> {
    spec: &'a ModelSpec,
    folder: &'a Writer,
    stopwatch: &'a Stopwatch,
    saved: Outcome,
    /// For each table, how many parts are written, and their digest.
    tables: Vec<(usize, RowDigest)>,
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
            let mut waiting = oracle.rows().iter().zip(&self.spec.tables);
            if !goes_on || waiting.any(|(words, table)| words.len() >= ROWS_IN_A_PART * table.width()) {
                self.save(oracle)?;
            }
            if !goes_on {
                return Ok(None);
            }
        }
        Ok(Some(interrupt::REASON.into()))
    }

    fn save(&mut self, oracle: &mut dyn Sequential) -> anyhow::Result<()> {
        for ((table, words), (parts, digest)) in
            self.spec.tables.iter().zip(oracle.rows()).zip(&mut self.tables)
        {
            let rows = words.len() / table.width();
            let rows_in_each = rows.div_ceil((rows / ROWS_IN_A_PART).max(1)).max(1);
            for words in words.chunks(rows_in_each * table.width()) {
                let part = encode_part(table, words)?;
                if self.folder.read_part(&table.name, *parts)?.is_none_or(|written| written != part.parquet) {
                    self.folder.publish_part(self.folder.draft(&part.parquet)?, &table.name, *parts)?;
                }
                (*parts, *digest) = (*parts + 1, digest.then(part.digest));
            }
            words.clear();
        }
        self.saved.clone_from(oracle.outcome());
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
        let digests = || self.tables.iter().map(|(_, digest)| *digest);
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
