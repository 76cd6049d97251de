//! The tombstones that an agent knows of, and how far its disk has followed them.

use std::time::Duration;

use tidewarp_checkpoint::{RunId, TombstoneDigest, Tombstones};

use crate::task::Task;
use crate::timing;
use crate::tombstone_news::{TombstoneAnswer, TombstonePage, TombstoneReport};

pub struct Deleter {
    known: Tombstones,
    written: TombstoneDigest,
    /// When to write them all, and remove the files of their runs.
    due: Option<Duration>,
    is_under_way: bool,
    /// Where its comparison with the coordinator's set has got to, while the two differ.
    comparing_from: Option<RunId>,
}

impl Deleter {
    pub fn new(on_disk: Tombstones) -> Self {
        let written = on_disk.digest();
        Self { known: on_disk, written, due: None, is_under_way: false, comparing_from: None }
    }

    pub fn is_deleted(&self, run: RunId) -> bool {
        self.known.contains(run)
    }

    pub fn written(&self) -> TombstoneDigest {
        self.written
    }

    pub fn is_comparing(&self) -> bool {
        self.comparing_from.is_some()
    }

    pub fn report(&self) -> TombstoneReport {
        let page = self.comparing_from.map(|first| TombstonePage::of(&self.known, first));
        TombstoneReport { digest: self.known.digest(), page }
    }

    /// Says whether the comparison has come to another page.
    pub fn take_answer(&mut self, now: Duration, answer: &TombstoneAnswer) -> bool {
        for &tombstone in &answer.missing {
            if self.known.insert(tombstone) {
                self.delete_again(now);
            }
        }
        let first = answer.next_page.or(self.comparing_from).unwrap_or(RunId(0));
        let next = (self.known.digest() != answer.digest).then_some(first);
        std::mem::replace(&mut self.comparing_from, next) != next
    }

    pub fn delete_again(&mut self, now: Duration) {
        self.due = Some(now);
    }

    pub fn next_task(&mut self, now: Duration) -> Option<Task> {
        self.due.take_if(|due| !self.is_under_way && now >= *due)?;
        self.is_under_way = true;
        Some(Task::Delete(self.known.clone()))
    }

    /// With the digest of what it wrote, unless it failed.
    pub fn note_done(&mut self, now: Duration, written: Option<TombstoneDigest>) {
        self.is_under_way = false;
        match written {
            Some(written) => self.written = written,
            None => _ = self.due.get_or_insert(now + timing::REST_WHILE_SHORT),
        }
    }

    /// A scrub has read the disk's. If it was overtaken by a write, they are merely written again.
    pub fn note_found(&mut self, now: Duration, found: TombstoneDigest) {
        if found != self.written {
            self.written = TombstoneDigest::default();
            self.delete_again(now);
        }
    }
}
