//! Checks the disk against what it should hold, so that a bad copy is found while the other is still good.
//!
//! Each scrub finds the files that are gone or have been written to, which is cheap. It also reads a few in full, so
//! that a *pass* of many scrubs finds any that have decayed.

use std::collections::BTreeSet;
use std::time::Duration;

use tidewarp_checkpoint::{FileId, Flaws};
use tidewarp_messages::timing::{READ_HANG, SCRUB, SCRUB_PASS};

use super::catalog_keeper::CatalogKeeper;
use super::holdings::Holdings;
use crate::task::Task;

/// That is 4 MB/s, so a terabyte takes three days.
const BYTES_IN_A_SCRUB: usize = 40_000_000;

#[derive(Default)]
pub struct Scrubber {
    /// When the last scrub and the last pass began, of those that are complete.
    pub scrubbed_at: Duration,
    pub read_at: Duration,
    /// The same for the latest.
    scrub_began: Option<Duration>,
    pass_began: Option<Duration>,
    /// How many manifests could not be read when the pass began. It leaves out their pieces.
    manifests_missed: usize,
    /// Where every pass begins, so that the files keep their order as others come and go.
    first: Option<FileId>,
    /// What is left of the pass, or `None` while a scrub has it.
    unread: Option<Vec<FileId>>,
    /// For how long the scrub under way has got no further. `None` until it has its listing, which shows no steps.
    stood: Option<Duration>,
    /// How long it has lately stood between two steps.
    pub usual_time: Duration,
    /// Since the scrub under way began. It may have looked for them before.
    written: BTreeSet<FileId>,
}

impl Scrubber {
    pub fn new() -> Self {
        Self { unread: Some(Vec::new()), ..Self::default() }
    }

    /// Each process begins its passes at another file, so that one which keeps restarting still covers them all.
    pub fn next_task(
        &mut self,
        now: Duration,
        holdings: &Holdings,
        catalog: &CatalogKeeper,
        incarnation: u64,
    ) -> Option<Task> {
        let mut unread = self.unread.take_if(|_| self.scrub_began.is_none_or(|then| now >= then + SCRUB))?;
        let files = holdings.expected_files();
        self.scrub_began = Some(now);
        let in_doubt = holdings.files_in_doubt().filter(|file| matches!(file, FileId::Manifest(..))).count();
        let is_due =
            self.pass_began.is_none_or(|then| now >= then + SCRUB_PASS) || in_doubt < self.manifests_missed;
        if unread.is_empty() && is_due {
            (self.pass_began, self.manifests_missed, unread) = (Some(now), in_doubt, files.concat());
            self.first = self.first.or(unread.get(incarnation as usize % unread.len().max(1)).copied());
            let place = |file: FileId| (file.run(), file);
            let earlier = unread.partition_point(|&file| Some(place(file)) < self.first.map(place));
            unread.rotate_left(earlier);
        }
        Some(Task::Scrub {
            files,
            unread,
            bytes: BYTES_IN_A_SCRUB,
            in_doubt: holdings.files_in_doubt().collect(),
            segments: catalog.file_names(),
            begins_a_pass: self.pass_began == Some(now),
        })
    }

    /// Whether a scrub is still under way when the next is due.
    pub fn is_late(&self, now: Duration) -> bool {
        self.unread.is_none() && self.scrub_began.is_some_and(|then| now >= then + SCRUB)
    }

    pub fn note_time(&mut self, time: Duration, has_stepped: bool) {
        if let Some(stood) = self.stood.filter(|_| has_stepped) {
            self.usual_time = (self.usual_time * 3 + stood) / 4;
        }
        let stood = if has_stepped { Some(Duration::ZERO) } else { self.stood.map(|it| it + time) };
        self.stood = stood.filter(|_| self.unread.is_none());
    }

    /// For how much longer than it should a read has stood still. No other file is checked meanwhile.
    pub fn overdue(&self) -> Option<Duration> {
        self.stood?.checked_sub(READ_HANG)
    }

    pub fn note_written(&mut self, file: FileId) {
        self.written.extend(self.unread.is_none().then_some(file));
    }

    /// Strikes off the flaws that a write has overtaken.
    pub fn note_done(&mut self, unread: Vec<FileId>, flaws: &mut Flaws) {
        let written = std::mem::take(&mut self.written);
        flaws.bad.retain(|file| !written.contains(file));
        self.scrubbed_at = self.scrub_began.unwrap_or_default();
        self.read_at = self.pass_began.filter(|_| unread.is_empty()).unwrap_or(self.read_at);
        self.unread = Some(unread);
    }
}
