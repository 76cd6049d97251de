//! Checks the disk against what it should hold, so that a bad copy is found while the other is still good.
//!
//! Each scrub finds the files that are gone or have been written to, which is cheap. It also reads a few in full, so
//! that a *pass* of many scrubs finds any that have decayed.

mod readings;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

pub use readings::Readings;
use tidewarp_catalog::files;
use tidewarp_checkpoint::{FileId, Flaws, Headway, PieceStore};
use tidewarp_messages::timing::{READ_HANG, SCRUB, SCRUB_PASS};

use super::catalog_keeper::CatalogKeeper;
use super::holdings::Holdings;
use crate::task::{Task, TaskOutput};

/// That is 4 MB/s, so a terabyte takes three days.
const BYTES_IN_A_SCRUB: usize = 40_000_000;

#[derive(Default)]
pub struct Scrubber {
    /// When the last scrub began, of those that are complete.
    pub scrubbed_at: Duration,
    /// See [`Readings::oldest`].
    pub read_at: Duration,
    /// When the latest began, and the last that read the catalog in full.
    scrub_began: Option<Duration>,
    catalog_read_at: Option<Duration>,
    /// `None` while a scrub has them.
    readings: Option<Readings>,
    /// For how long the scrub under way has got no further. `None` until it has its listing, which shows no steps.
    stood: Option<Duration>,
    /// How long it, or a repair's read, has lately stood between two steps.
    pub usual_time: Duration,
    /// Since the scrub under way began. It may have looked for them before.
    written: BTreeSet<FileId>,
}

impl Scrubber {
    pub fn new() -> Self {
        Self { readings: Some(Readings::default()), ..Self::default() }
    }

    /// Each process begins at another file, so that one which keeps restarting still covers them all.
    pub fn next_task(
        &mut self,
        now: Duration,
        holdings: &Holdings,
        catalog: &CatalogKeeper,
        incarnation: u64,
    ) -> Option<Task> {
        let readings = self.readings.take_if(|_| self.scrub_began.is_none_or(|then| now >= then + SCRUB))?;
        self.scrub_began = Some(now);
        self.catalog_read_at = self.catalog_read_at.filter(|&then| now < then + SCRUB_PASS).or(Some(now));
        Some(Task::Scrub(Scrub {
            now,
            files: holdings.expected_files(),
            readings,
            turn: incarnation,
            in_doubt: holdings.files_in_doubt().collect(),
            segments: catalog.file_names(),
            reads_the_catalog: self.catalog_read_at == Some(now),
        }))
    }

    /// Whether a scrub is still under way when the next is due.
    pub fn is_late(&self, now: Duration) -> bool {
        self.readings.is_none() && self.scrub_began.is_some_and(|then| now >= then + SCRUB)
    }

    pub fn note_time(&mut self, time: Duration, has_stepped: bool) {
        self.stood.filter(|_| has_stepped).into_iter().for_each(|stood| self.note_read_time(stood));
        let stood = if has_stepped { Some(Duration::ZERO) } else { self.stood.map(|it| it + time) };
        self.stood = stood.filter(|_| self.readings.is_none());
    }

    pub fn note_read_time(&mut self, stood: Duration) {
        self.usual_time = (self.usual_time * 3 + stood) / 4;
    }

    /// For how much longer than it should a read has stood still. No other file is checked meanwhile.
    pub fn overdue(&self) -> Option<Duration> {
        self.stood?.checked_sub(READ_HANG)
    }

    pub fn note_written(&mut self, file: FileId) {
        self.written.extend(self.readings.is_none().then_some(file));
    }

    /// Strikes off the flaws that a write has overtaken.
    pub fn note_done(&mut self, readings: Readings, oldest: Duration, flaws: &mut Flaws) {
        let written = std::mem::take(&mut self.written);
        flaws.bad.retain(|file| !written.contains(file));
        self.scrubbed_at = self.scrub_began.unwrap_or_default();
        (self.read_at, self.readings) = (oldest, Some(readings));
    }
}

/// The part that blocks.
pub struct Scrub {
    now: Duration,
    /// Of each run.
    files: Vec<Arc<[FileId]>>,
    readings: Readings,
    turn: u64,
    /// Files to try again.
    in_doubt: Vec<FileId>,
    /// The catalog's files, which are read in full once in a pass.
    segments: Vec<String>,
    reads_the_catalog: bool,
}

impl Scrub {
    pub fn perform(self, store: PieceStore) -> TaskOutput {
        let Self { now, files, mut readings, turn, in_doubt, segments, reads_the_catalog } = self;
        let due = readings.due(now, &files, turn);
        let (mut unread, mut pieces, mut manifests) = (due.clone(), Vec::new(), Vec::new());
        let mut flaws =
            store.scrub(files.iter().flat_map(|it| it.iter().copied()), &mut unread, BYTES_IN_A_SCRUB);
        readings.note_read(&due[unread.len()..]);
        for file in in_doubt {
            Headway::note_step();
            match file {
                FileId::Piece(piece) => {
                    pieces.extend(flaws.sift(file, store.vouch_for(piece)).and(Some(piece)))
                }
                FileId::Manifest(run, id) => manifests.extend(flaws.sift(file, store.manifest(run, id))),
            }
        }
        let bad_segments = files::find_bad(store.0, segments, reads_the_catalog);
        TaskOutput::Scrubbed { flaws, oldest: readings.oldest(), readings, pieces, manifests, bad_segments }
    }
}
