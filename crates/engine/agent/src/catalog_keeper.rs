//! An agent's copy of the catalog, and how far its disk has followed it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidewarp_catalog::files::{Segment, Stored, Written};
use tidewarp_catalog::{News, Position, Replica, Report};
use tidewarp_checkpoint::{RunId, Tombstones};
use tidewarp_messages::timing;

use crate::task::Task;

const MOST_NAMED_UNWRITTEN: usize = 1024;

pub struct CatalogKeeper {
    pub replica: Replica,
    segments: Vec<Segment>,
    /// The runs that have changed since the last write began, and those of the write that is under way.
    unwritten: BTreeSet<RunId>,
    writing: Option<BTreeSet<RunId>>,
    /// What the disk will show at the next start. It must not fall behind the record's floor.
    written_position: Option<Position>,
    write_at: Option<Duration>,
    has_failed: bool,
    has_room: bool,
    /// Deleted runs whose files are to go once their tombstones have been written, or have failed to be.
    doomed: BTreeSet<RunId>,
    removable: BTreeSet<RunId>,
    is_removing: bool,
    /// A deletion is told of once the files are gone too, so that the space is free when it is acknowledged. If they
    /// are too many for that, it is told of at this time.
    untold: BTreeMap<RunId, Duration>,
    /// What the last report said, if a client waits for another.
    told: (Option<Position>, Option<Vec<RunId>>),
    is_awaited: bool,
}

impl CatalogKeeper {
    pub fn new(now: Duration, Stored { catalog, position, segments }: Stored) -> Self {
        Self {
            replica: Replica::new(catalog, position),
            write_at: Some(now),
            segments,
            unwritten: BTreeSet::new(),
            writing: None,
            written_position: position,
            has_failed: false,
            has_room: false,
            doomed: BTreeSet::new(),
            removable: BTreeSet::new(),
            is_removing: false,
            untold: BTreeMap::new(),
            told: (None, None),
            is_awaited: false,
        }
    }

    pub fn is_deleted(&self, run: RunId) -> bool {
        self.replica.catalog.is_deleted(run)
    }

    /// Names the runs that are newly deleted, and says whether the coordinator should be answered at once.
    pub fn take_news(&mut self, now: Duration, news: &News) -> (Vec<RunId>, bool) {
        let (changed, has_moved_on) = self.replica.take(news);
        self.is_awaited = news.is_awaited;
        let has_reached_floor =
            |it: Position| news.position.is_none_or(|own| it.has_reached(own.lineage, news.floor));
        let is_worth_writing = news.floor > 0 && self.replica.position.is_some_and(has_reached_floor);
        if is_worth_writing && !self.written_position.is_some_and(has_reached_floor) {
            self.write_at.get_or_insert(now);
        }
        (self.note_changes(now, changed), has_moved_on)
    }

    /// For what the disk has gained by adoption. Names the runs that are newly deleted.
    pub fn gain(&mut self, now: Duration, Stored { catalog, mut segments, .. }: Stored) -> Vec<RunId> {
        segments.retain(|new| self.segments.iter().all(|it| it.name != new.name));
        self.segments.extend(segments);
        let changed = self.replica.gain(catalog.items());
        self.note_changes(now, changed)
    }

    fn note_changes(&mut self, now: Duration, mut changed: Vec<RunId>) -> Vec<RunId> {
        if !changed.is_empty() {
            self.write_at = Some(now);
        }
        self.unwritten.extend(&changed);
        changed.retain(|&run| self.is_deleted(run));
        self.doomed.extend(&changed);
        changed
    }

    /// For a deleted run of which a file has come since.
    pub fn remove_again(&mut self, run: RunId) {
        self.removable.insert(run);
    }

    pub fn next_task(&mut self, now: Duration) -> Option<Task> {
        self.untold.retain(|_, deadline| now < *deadline);
        if !self.removable.is_empty() && !self.is_removing {
            self.is_removing = true;
            let runs = std::mem::take(&mut self.removable).into_iter();
            return Some(Task::RemoveDeleted(
                runs.filter_map(|run| self.replica.catalog.get(run)?.tombstone()).collect(),
            ));
        }
        self.write_at.take_if(|due| self.writing.is_none() && now >= *due)?;
        let runs = self.writing.insert(std::mem::take(&mut self.unwritten)).clone();
        let Replica { catalog, position, .. } = &self.replica;
        self.written_position = *position;
        let stored =
            Stored { catalog: catalog.clone(), position: *position, segments: self.segments.clone() };
        Some(Task::KeepCatalog { stored: stored.into(), runs, has_room: self.has_room })
    }

    /// The files of deleted runs go even if the write has failed, since the disk may be full until they have.
    pub fn note_written(&mut self, now: Duration, written: Written) {
        let runs = self.writing.take().unwrap_or_default();
        for run in self.doomed.extract_if(.., |run| runs.contains(run)) {
            self.removable.insert(run);
            self.untold.insert(run, now + timing::BRIEF_REMOVAL);
        }
        self.has_failed = matches!(written, Written::OnlyNames(_));
        match written {
            Written::All(segments, has_room) => (self.segments, self.has_room) = (segments, has_room),
            Written::OnlyNames(names) => {
                self.segments.extend(names);
                self.has_room = false;
                let named = BTreeSet::from_iter(
                    self.segments.iter().filter(|it| it.name.ends_with(".deleted")).flat_map(|it| &*it.runs),
                );
                self.unwritten.extend(runs.iter().filter(|run| !named.contains(run)));
                self.write_at.get_or_insert(now + timing::REST_WHILE_SHORT);
            }
        }
    }

    /// `left` are the runs whose files could not be listed, or not all be removed.
    pub fn note_removed(&mut self, now: Duration, left: &Tombstones) {
        self.is_removing = false;
        self.untold.retain(|run, _| self.removable.contains(run));
        if left.count() > 0 {
            self.doomed.extend(left.iter().map(|it| it.run));
            self.unwritten.extend(left.iter().map(|it| it.run));
            self.write_at.get_or_insert(now + timing::REST_WHILE_SHORT);
        }
    }

    pub fn file_names(&self) -> Vec<String> {
        self.segments.iter().map(|it| it.name.clone()).collect()
    }

    /// A scrub has found these gone or damaged. One that a write has replaced meanwhile is no loss.
    pub fn note_bad(&mut self, now: Duration, names: &[String]) {
        for segment in self.segments.extract_if(.., |it| names.contains(&it.name)).collect::<Vec<_>>() {
            self.unwritten.extend(&*segment.runs);
            self.segments.push(Segment { runs: [].into(), is_due: true, ..segment });
            self.write_at.get_or_insert(now);
        }
    }

    pub fn has_awaited_news(&self) -> bool {
        self.is_awaited && self.told != (self.replica.position, self.not_on_disk())
    }

    pub fn report(&mut self) -> Report {
        self.told = (self.replica.position, self.not_on_disk());
        self.replica.report(self.told.1.clone(), self.has_failed)
    }

    fn not_on_disk(&self) -> Option<Vec<RunId>> {
        let all = self.unwritten.iter().chain(self.writing.iter().flatten()).chain(self.untold.keys());
        Some(Vec::from_iter(all.copied().take(MOST_NAMED_UNWRITTEN + 1)))
            .filter(|it| it.len() <= MOST_NAMED_UNWRITTEN)
    }
}

#[cfg(test)]
mod tests {
    use tidewarp_catalog::Item;
    use tidewarp_checkpoint::{EpochId, Tombstone};

    use super::*;
    use crate::outbox::Outbox;

    #[test]
    fn a_long_removal_is_neither_taken_for_a_hung_disk_nor_waited_for() {
        let (mut keeper, mut outbox) =
            (CatalogKeeper::new(Duration::ZERO, Stored::default()), Outbox::new("a".into()));
        let recent = vec![Item::from(Tombstone { run: RunId(1), copies: 2 })];
        keeper.take_news(Duration::ZERO, &News { recent, ..News::default() });
        assert!(matches!(keeper.next_task(Duration::ZERO), Some(Task::KeepCatalog { .. })));
        keeper.note_written(Duration::ZERO, Written::All(Vec::new(), true));
        outbox.push(keeper.next_task(Duration::ZERO).expect("the removal").for_epoch(EpochId::default()));
        assert_eq!(keeper.report().unwritten, Some(vec![RunId(1)]));
        let later = Duration::from_secs(600);
        assert!(keeper.next_task(later).is_none());
        assert_eq!((keeper.report().unwritten, outbox.writes.overdue(later)), (Some(Vec::new()), None));
    }
}
