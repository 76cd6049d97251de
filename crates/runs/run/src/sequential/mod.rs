//! A run by the sequential engine, into the same files as any other.
//!
//! It keeps no checkpoint. Its parts depend on the scenario alone, so to resume is to run again and write
//! those that are not there yet. Nothing in the folder changes until the rows have proved to be those that were saved.

mod catch_up;

use std::path::Path;
use std::time::Duration;

use tidewarp_model::ModelSpec;
use tidewarp_results::{CheckedPart, State, Summary, TimelineRow, Writer, hex, named_totals, part_name};
use tidewarp_rows::{Part, PartSizes, RowDigest, encode_part, read_words};
use tidewarp_sequential::{Outcome, Sequential};

use self::catch_up::CatchUp;
pub use self::catch_up::gives_rows_of;
use crate::finish::{Stopwatch, own_cpu_s};
use crate::hold;
use crate::hooks::Reviewer;
use crate::interrupt::{self, Interrupt};
use crate::models::AnyModel;
use crate::progress::{Progress, Sample, note};
use crate::request::fingerprint;

pub const EVENTS_IN_A_STEP: u64 = 10_000;
pub const DIFFERS: &str = "the results that were computed again differ from those that were saved; resume with the build that began the run";
const TIMELINE_INTERVAL: Duration = Duration::from_millis(500);

/// A run that an earlier build began is carried on by the rules that give its rows.
pub(crate) fn simulate(
    model: &dyn AnyModel,
    Reviewer { models, scenario }: Reviewer,
    folder: &Writer,
    earlier: Option<&Summary>,
    stopwatch: &Stopwatch,
    interrupt: &Interrupt,
) -> anyhow::Result<Summary> {
    let differs =
        |summary: &Summary| summary.reason.as_ref().is_some_and(|reason| reason.starts_with(DIFFERS));
    let fingerprint = &fingerprint(scenario);
    let summary = simulate_by(model, fingerprint, folder, earlier, stopwatch, interrupt)?;
    if differs(&summary) {
        for (_, other) in models.earlier_models_for(folder, &model.spec(), scenario)? {
            let summary = simulate_by(&*other, fingerprint, folder, earlier, stopwatch, interrupt)?;
            if !differs(&summary) {
                return Ok(summary);
            }
        }
    }
    Ok(summary)
}

fn simulate_by(
    model: &dyn AnyModel,
    fingerprint: &str,
    folder: &Writer,
    earlier: Option<&Summary>,
    stopwatch: &Stopwatch,
    interrupt: &Interrupt,
) -> anyhow::Result<Summary> {
    // Workers or other rules may have been tried first.
    folder.rewind_tables();
    let spec = model.spec();
    let mut tables = Vec::from_iter(spec.tables.iter().map(|_| Output::default()));
    if earlier.is_none_or(|earlier| earlier.rows.is_empty()) && folder.index()?.inherited {
        for (table, output) in spec.tables.iter().zip(&mut tables) {
            output.unnoted_parts =
                folder.part_numbers(&table.name)?.last().map_or(0, |last| last.saturating_add(1));
        }
    }
    let mut run = Run {
        spec: &spec,
        fingerprint,
        folder,
        stopwatch,
        catch_up: earlier.and_then(|earlier| CatchUp::with(earlier, &spec)),
        noted: earlier.cloned().unwrap_or_default(),
        saved: Outcome { gvt: spec.start, ..Outcome::default() },
        tables,
        timeline: Vec::new(),
        events_in_timeline: 0,
    };
    let ended = match model.start_sequential() {
        Ok(mut oracle) => run.carry_out(&mut *oracle, interrupt),
        Err(fault) => Ok(Some(fault.to_string())),
    };
    // Rows that differ, or a disk that is full, leave the folder with what was last noted of it.
    let summary = ended.and_then(|reason| run.conclude(reason)).unwrap_or_else(|error| {
        Summary { wall_s: stopwatch.seconds(), ..run.noted.clone() }.stopped(format!("{error:#}"))
    });
    if let Err(error) = folder.write_timeline(&run.timeline) {
        note(format_args!("The timeline is lost: {error}"));
    }
    Ok(summary)
}

#[derive(Default)]
struct Output {
    /// How many parts have been made, and the digest of their rows.
    parts: usize,
    digest: RowDigest,
    /// How far the parts of an earlier build go, if it was killed and so left no count of its rows.
    unnoted_parts: usize,
    /// Those that are not yet appended.
    held: Vec<(CheckedPart, RowDigest)>,
    /// Rows that do not yet fill a part.
    waiting: Vec<u64>,
}

struct Run<'a> {
    spec: &'a ModelSpec,
    fingerprint: &'a str,
    folder: &'a Writer,
    stopwatch: &'a Stopwatch,
    /// Until the rows of earlier commands have been computed again.
    catch_up: Option<CatchUp<'a>>,
    /// What a later command will be held to.
    noted: Summary,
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
            let goes_on = match hold::advance(oracle, interrupt) {
                Ok(goes_on) => goes_on,
                Err(fault) => return Ok(Some(fault.to_string())),
            };
            let Outcome { gvt, events, .. } = *oracle.outcome();
            progress.show(Sample { gvt, committed: events, efficiency: 1.0 });
            self.extend_timeline(oracle.outcome(), !goes_on);
            self.take_rows(oracle, !goes_on)?;
            if !goes_on {
                return Ok(None);
            }
        }
        Ok(Some(interrupt::REASON.into()))
    }

    fn take_rows(&mut self, oracle: &mut dyn Sequential, has_ended: bool) -> anyhow::Result<()> {
        for (number, (table, words)) in self.spec.tables.iter().zip(oracle.rows()).enumerate() {
            self.catch_up.iter_mut().for_each(|catch_up| catch_up.see(number, words));
            let mut waiting = std::mem::take(&mut self.tables[number].waiting);
            waiting.append(words);
            let (mut rest, sizes) = (&waiting[..], PartSizes::of(self.spec, table));
            while let Some(words) =
                rest.split_off(..sizes.rows_in(self.tables[number].parts) as usize * table.width())
            {
                self.hold(number, words)?;
            }
            if has_ended && !rest.is_empty() {
                self.hold(number, std::mem::take(&mut rest))?;
            }
            waiting.drain(..waiting.len() - rest.len());
            self.tables[number].waiting = waiting;
        }
        self.saved.clone_from(oracle.outcome());
        match self.catch_up.as_ref().map_or(Some(true), |catch_up| catch_up.verdict(has_ended)) {
            Some(true) if has_ended || !self.has_parts_to_meet() => self.append_held_parts(has_ended),
            Some(false) => anyhow::bail!(DIFFERS),
            _ => Ok(()),
        }
    }

    /// They may yet show that the run had other rules, so no gap before them is filled until then.
    fn has_parts_to_meet(&self) -> bool {
        self.tables.iter().any(|output| output.parts < output.unnoted_parts)
    }

    /// Makes a table's next part, unless the folder has it.
    fn hold(&mut self, number: usize, words: &[u64]) -> anyhow::Result<()> {
        let (table, output) = (&self.spec.tables[number], &mut self.tables[number]);
        let Part { parquet, digest } = encode_part(table, words)?;
        let mut has_other_rows = false;
        let found = self.folder.find_part(&table.name, output.parts, |bytes| {
            let is_same = bytes == parquet;
            has_other_rows = !is_same && read_words(table, bytes.into()).is_ok_and(|there| there != words);
            is_same
        })?;
        // Earlier builds noted nothing as they went, so a part of theirs that can be read must be believed. So must one
        // that is as it was written, though its summary has been removed.
        let noted_rows = self.catch_up.as_ref().map_or(0, |catch_up| catch_up.saved_rows(number));
        let name = Path::new(&table.name).join(part_name(output.parts));
        if has_other_rows
            && output.digest.rows + digest.rows > noted_rows
            && (self.folder.index()?.inherited || self.folder.is_proved(&name)?)
        {
            anyhow::bail!("{DIFFERS}, or if {} is damaged, move it away", name.display());
        }
        output.held.push((found.map_or_else(|| self.folder.draft_part(&parquet), Ok)?, digest));
        (output.parts, output.digest) = (output.parts + 1, output.digest.then(digest));
        Ok(())
    }

    fn append_held_parts(&mut self, has_ended: bool) -> anyhow::Result<()> {
        self.catch_up = None;
        let mut parts = Vec::new();
        for (table, output) in self.spec.tables.iter().zip(&mut self.tables) {
            parts.extend(output.held.drain(..).map(|(part, rows)| (&*table.name, part, rows)));
        }
        if parts.is_empty() {
            return Ok(());
        }
        // Rows that wait for a part are not counted, so it has no GVT.
        let under_way = || Summary { published_gvt: None, ..self.summary(Some(interrupt::KILLED.into())) };
        self.note(if has_ended { self.summary(None) } else { under_way() }, parts)
    }

    /// Before the rows that it counts appear.
    fn note(&mut self, summary: Summary, parts: Vec<(&str, CheckedPart, RowDigest)>) -> anyhow::Result<()> {
        let summary = summary.or_further(Some(&self.noted));
        self.folder.append_parts(parts, Some(&summary))?;
        self.noted = summary;
        Ok(())
    }

    /// The remaining rows of a run that has stopped are its tails.
    fn conclude(&mut self, reason: Option<String>) -> anyhow::Result<Summary> {
        let Some(reason) = reason else { return Ok(self.summary(None)) };
        anyhow::ensure!(self.catch_up.is_none() && !self.has_parts_to_meet(), reason);
        let mut tails = Vec::new();
        for (table, output) in self.spec.tables.iter().zip(&mut self.tables) {
            if !output.waiting.is_empty() {
                let tail = encode_part(table, &std::mem::take(&mut output.waiting))?;
                output.digest = output.digest.then(tail.digest);
                tails.push((&table.name, tail));
            }
        }
        self.note(self.summary(Some(reason)), Vec::new())?;
        tails.iter().try_for_each(|(table, tail)| self.folder.write_tail(table, tail))?;
        Ok(self.noted.clone())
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
        let digests = Vec::from_iter(self.tables.iter().map(|output| output.digest));
        Summary {
            state: if reason.is_none() { State::Finished } else { State::Stopped },
            reason,
            published_gvt: Some(self.saved.gvt),
            scenario_fingerprint: Some(self.fingerprint.into()),
            event_digest: hex(self.saved.event_digest),
            events_committed: self.saved.events,
            events_executed: self.saved.events,
            workers: 1,
            wall_s: self.stopwatch.seconds(),
            saved_s: self.stopwatch.seconds(),
            cpu_s: own_cpu_s(),
            peak_worker_rss_bytes: tidewarp_process::resident_bytes().1,
            model: named_totals(self.spec, &self.saved.totals),
            ..Summary::of_rows(&self.spec.tables, &digests)
        }
    }
}
