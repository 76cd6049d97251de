//! The tombstones that an agent knows of, and how far its disk has followed them.

use std::time::Duration;

use tidewarp_checkpoint::{RunId, Tombstone, TombstoneDigest, Tombstones};
use tidewarp_messages::{TombstoneAnswer, TombstonePage, TombstoneReport, timing};

use crate::task::Task;

pub struct Deleter {
    known: Tombstones,
    written: TombstoneDigest,
    /// When to write them all, and then to remove the files of their runs.
    due: Option<Duration>,
    is_writing: bool,
    has_failed: bool,
    removal: Removal,
    /// A write is told of once the files are gone too, so that the space is free when the deletion is acknowledged. If
    /// they are too many for that, it is told of at this time.
    untold: Option<(TombstoneDigest, Duration)>,
    /// Where its comparison with the coordinator's set has got to, while the two differ.
    comparing_from: Option<RunId>,
}

#[derive(Default)]
struct Removal {
    is_due: bool,
    is_under_way: bool,
}

impl Deleter {
    pub fn new(on_disk: Tombstones) -> Self {
        let written = on_disk.digest();
        let removal = Removal::default();
        Self {
            known: on_disk,
            written,
            due: None,
            is_writing: false,
            has_failed: false,
            removal,
            untold: None,
            comparing_from: None,
        }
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
        self.learn(now, answer.missing.iter().copied());
        let first = answer.next_page.or(self.comparing_from).unwrap_or(RunId(0));
        let next = (self.known.digest() != answer.digest).then_some(first);
        std::mem::replace(&mut self.comparing_from, next) != next
    }

    pub fn learn(&mut self, now: Duration, tombstones: impl Iterator<Item = Tombstone>) {
        for tombstone in tombstones {
            if self.known.insert(tombstone) {
                self.delete_again(now);
            }
        }
    }

    pub fn delete_again(&mut self, now: Duration) {
        self.due = Some(now);
    }

    pub fn next_task(&mut self, now: Duration) -> Option<Task> {
        if let Some((digest, _)) = self.untold.take_if(|(_, deadline)| now >= *deadline) {
            self.written = digest;
        }
        if self.removal.is_due && !self.removal.is_under_way {
            self.removal = Removal { is_due: false, is_under_way: true };
            return Some(Task::RemoveDeleted(self.known.clone()));
        }
        self.due.take_if(|due| !self.is_writing && now >= *due)?;
        self.is_writing = true;
        Some(Task::KeepTombstones { all: self.known.clone(), has_failed: self.has_failed })
    }

    /// With the digest of what it wrote, unless it failed. The files go even if the disk is too full until they have.
    pub fn note_written(&mut self, now: Duration, written: Option<TombstoneDigest>) {
        (self.is_writing, self.has_failed, self.removal.is_due) = (false, written.is_none(), true);
        match written {
            Some(digest) => {
                let deadline = self.untold.map_or(now + timing::BRIEF_REMOVAL, |(_, earlier)| earlier);
                self.untold = Some((digest, deadline));
            }
            None => _ = self.due.get_or_insert(now + timing::REST_WHILE_SHORT),
        }
    }

    /// Says whether it has a write to tell of.
    pub fn note_removed(&mut self, now: Duration, has_worked: bool) -> bool {
        self.removal.is_under_way = false;
        if !has_worked {
            self.due.get_or_insert(now + timing::REST_WHILE_SHORT);
        }
        let told = self.untold.take_if(|_| !self.removal.is_due);
        told.inspect(|&(digest, _)| self.written = digest).is_some()
    }

    /// A scrub has read the disk's. If it was overtaken by a write, they are merely written again.
    pub fn note_found(&mut self, now: Duration, found: TombstoneDigest) {
        if found != self.untold.map_or(self.written, |(digest, _)| digest) {
            (self.written, self.untold) = (TombstoneDigest::default(), None);
            self.delete_again(now);
        }
    }
}

#[cfg(test)]
mod tests {
    use tidewarp_checkpoint::EpochId;

    use super::*;
    use crate::outbox::Outbox;

    #[test]
    fn a_long_removal_is_neither_taken_for_a_hung_disk_nor_waited_for() {
        let (mut deleter, mut outbox) = (Deleter::new(Tombstones::default()), Outbox::new("a".into()));
        let missing = vec![Tombstone { run: RunId(1), copies: 2 }];
        let digest = Tombstones::from_iter(missing.clone()).digest();
        deleter.take_answer(Duration::ZERO, &TombstoneAnswer { digest, missing, next_page: None });
        assert!(matches!(deleter.next_task(Duration::ZERO), Some(Task::KeepTombstones { .. })));
        deleter.note_written(Duration::ZERO, Some(digest));
        outbox.push(deleter.next_task(Duration::ZERO).expect("the removal").for_epoch(EpochId::default()));
        assert_ne!(deleter.written(), digest);

        let later = Duration::from_secs(600);
        assert!(deleter.next_task(later).is_none());
        assert_eq!((deleter.written(), outbox.writes.overdue(later)), (digest, None));
    }
}
