//! Keeps the coordinator's copy of the catalog, the agents' copies and the record in step.
//!
//! What it decides reaches its copy only through the register, and the agents only from its copy. What agents offer
//! was decided under some record already, and so goes the other way. Once clients are answered, that waits for the register
//! too, or one agent's list would have what the next one's lacks.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use tidewarp_catalog::{Catalog, Comparison, Entry, Item, News, Position, Replica, Report, Standing};
use tidewarp_checkpoint::{Address, Lineage, Outcome, RunId};
use tidewarp_messages::{AgentConfig, Refusal};

use super::Coordinator;
use crate::outbox::Outbox;
use crate::{Census, Record};

/// That is about 8 MB a second, however many machines are catching up.
const ITEMS_IN_A_TICK: usize = 4096;

/// A copy that is further behind than this many changes is compared in full.
const CHANGES_REMEMBERED: usize = 4096;

pub struct Replication {
    pub copy: Catalog,
    /// What disks have brought, each with the revision that the register must hold before the copy takes it.
    unrecorded: BTreeMap<RunId, (u64, Item)>,
    /// The runs that have lately changed in it, each with a revision that no copy can have reached without that.
    changes: VecDeque<(u64, RunId)>,
    /// The last revision whose changes the copy has taken.
    pub recorded: u64,
    /// Whether the copy is known to have all that the record leaves out. Until then nothing is decided.
    pub is_whole: bool,
    /// The first revision since a machine showed an epoch that the record has never had.
    doubted_in: Option<u64>,
    changes_in_record: usize,
    /// In comparisons, since the last tick.
    pub items_sent: usize,
}

impl Replication {
    pub fn new(config: &AgentConfig, record: &Record, own: &Replica) -> Self {
        let mut copy = own.catalog.clone();
        for (_, item) in &record.recent {
            copy.merge(item);
        }
        Self {
            copy,
            unrecorded: BTreeMap::new(),
            changes: record.recent.iter().map(|(revision, item)| (*revision, item.run())).collect(),
            recorded: record.revision,
            is_whole: false,
            doubted_in: None,
            changes_in_record: config.changes_in_record,
            items_sent: 0,
        }
    }

    /// Says whether it was news.
    pub fn merge(&mut self, item: &Item) -> bool {
        let is_news = self.copy.merge(item);
        if is_news {
            self.changes.drain(..self.changes.len().saturating_sub(CHANGES_REMEMBERED - 1));
            self.changes.push_back((self.recorded + 1, item.run()));
        }
        is_news
    }

    fn latest(&self, run: RunId) -> Option<Item> {
        let accounts = self.unrecorded.get(&run).map(|(_, item)| item).into_iter().chain(self.copy.get(run));
        accounts.cloned().reduce(|one, other| one.merge(&other))
    }

    fn merge_recorded(&mut self, revision: u64) {
        let due = Vec::from_iter(self.unrecorded.extract_if(.., |_, (of, _)| *of <= revision));
        due.into_iter().for_each(|(_, (_, item))| _ = self.merge(&item));
    }

    /// What a copy is likely to lack.
    fn changes_since(&self, position: Option<Position>, lineage: Lineage) -> Vec<Item> {
        let revision = position.filter(|it| it.lineage == lineage).map(|it| it.revision);
        let latest = self.changes.iter().rev().take_while(|&&(of, _)| Some(of) > revision);
        let runs = latest.take(revision.map_or(self.changes_in_record, |_| usize::MAX)).map(|&(_, run)| run);
        BTreeSet::from_iter(runs).into_iter().filter_map(|run| self.copy.get(run)).cloned().collect()
    }
}

impl Coordinator {
    /// Its own disk may have what no coordinator has seen. Once the census is complete, nobody is owed that at once.
    pub(super) fn take_whole_copy(&mut self) {
        // No job may advance before the queue has learnt which runs are going.
        (self.replication.is_whole, self.is_review_due) = (true, true);
        let copy = self.replication.copy.clone();
        let may_be_news = self.record.floor == 0 || self.record.census != Census::Complete;
        self.record.attach(&if may_be_news { Catalog::default() } else { copy.clone() });
        let held = Vec::from_iter(self.record.recent.iter().map(|(_, item)| item.run()));
        let working = Vec::from_iter(self.record.at_work().map(Entry::run));
        let others = copy.items().map(Item::run).take_while(|_| may_be_news);
        held.into_iter().chain(working).chain(others).for_each(|run| self.reconcile(run));
    }

    /// Says whether the coordinator has had all that the machine has.
    pub(super) fn take_report(&mut self, report: &mut Report) -> bool {
        for item in std::mem::take(&mut report.offer) {
            self.take_found(&item);
        }
        let is_level = report.digest == self.replication.copy.digest();
        if !self.replication.is_whole && is_level && self.record.is_completed_by(report.position) {
            self.take_whole_copy();
        }
        let is_own = |it: Position| (it.lineage, it.term) == (self.record.lineage(), self.record.term);
        is_level || report.position.is_some_and(is_own)
    }

    pub(super) fn take_found(&mut self, item: &Item) {
        if self.record.census == Census::NotTaken || !self.replication.is_whole {
            return self.take_into_copy(item);
        }
        let (run, known) = (item.run(), self.replication.latest(item.run()));
        let merged = known.as_ref().unwrap_or(item).merge(item);
        if known.as_ref() != Some(&merged) {
            self.replication.unrecorded.insert(run, (u64::MAX, merged.clone()));
            self.reconcile(run);
            self.replication.unrecorded.insert(run, (self.record.revision, merged));
        }
    }

    fn take_into_copy(&mut self, item: &Item) {
        if self.replication.merge(item) && self.replication.is_whole {
            self.reconcile(item.run());
        }
    }

    /// Brings the record up to date with what the copy has of a run.
    fn reconcile(&mut self, run: RunId) {
        let (Some(item), present) = (self.replication.latest(run), self.record.lineage()) else {
            return;
        };
        if let Item::Guest(guest) = item {
            return self.take_found_guest(guest);
        }
        // The copy may yet lack a cancel of a run that is not listed, or the run's first entry.
        let item = match (self.record.runs.get(run), item) {
            (Some(own @ Item::CalledOff(..)), item) | (Some(own), item @ Item::CalledOff(..)) => {
                own.merge(&item)
            }
            (_, Item::Run(mut found)) if found.decisions.cancel().is_some() => {
                let known = self.record.runs.decisions(run);
                Arc::make_mut(&mut found).decisions.give_precedence(&known, self.record.date());
                Item::Run(found)
            }
            (_, item) => item,
        };
        let takes_rows_back = |own: &Entry, found: &Entry| {
            (self.record.census != Census::NotTaken && own.gvt > found.gvt && found.changed > 0)
                || takes_gvt_back(own, found)
        };
        match (self.record.runs.get(run), item.entry()) {
            (Some(Item::Deleted(..)), _) => {}
            (Some(Item::Run(own)), Some(found)) if own.lineage == present || takes_rows_back(own, found) => {
                if let Some(revised) = revise(own, found, present) {
                    self.record.clock = self.record.clock.max(found.latest_stamp());
                    self.note_found(run);
                    self.record.amend(revised);
                }
            }
            (Some(Item::Run(own)), Some(found)) if **own == found.clone().under(present) => {}
            (Some(own @ Item::CalledOff(..)), _) if *own == item => {}
            _ if item.tombstone().is_some() => {
                self.record.take_from_disks(item);
                self.forget_deleted(run);
            }
            _ => {
                self.record.take_from_disks(item);
                self.note_found(run);
            }
        }
    }

    /// Any job of the run was begun on what the record said before.
    pub(super) fn note_found(&mut self, run: RunId) {
        self.end_job(run);
        self.refuse_all(run, &Refusal::NotCoordinator);
        self.repairs.forget(run);
    }

    pub(super) fn take_recorded(&mut self, recorded: &Record, outbox: &mut Outbox) {
        let before = self.replication.recorded;
        self.replication.merge_recorded(recorded.revision);
        if recorded.revision == before {
            return;
        }
        let new = Vec::from_iter(
            recorded.recent.iter().filter(|&&(revision, _)| revision > before).map(|(_, item)| item),
        );
        new.iter().for_each(|item| self.take_into_copy(item));
        self.replication.recorded = recorded.revision;
        self.record.trim(self.replication.changes_in_record, recorded.revision);
        self.ask_for_receipts(before, new.into_iter().map(Item::run), outbox);
        if self.replication.doubted_in.is_some_and(|it| it <= recorded.revision) {
            tracing::error!(
                "the record has gone back in time, so it is checked against the disks as if it were new"
            );
            self.begin_again(self.now);
        }
    }

    /// For a heartbeat with an epoch that the record has never had. That is most likely a successor's, unless the register still takes
    /// a write from here. Until then the machine counts as unheard.
    pub(super) fn doubt_record(&mut self) {
        self.replication.doubted_in.get_or_insert_with(|| self.record.change().revision);
    }

    /// For a record that has lost writes, or has outlived every copy that had what it leaves out.
    pub(super) fn begin_again(&mut self, now: Duration) {
        for run in Vec::from_iter(self.jobs.keys().copied().chain(self.repairs.runs())) {
            self.note_found(run);
        }
        let lineage = Lineage::draw(self.record.incarnation ^ now.as_nanos() as u64);
        self.replication.merge_recorded(u64::MAX);
        self.record.begin_again(lineage, &self.replication.copy);
        (self.replication.is_whole, self.replication.doubted_in) = (true, None);
        self.roster.forget_census();
        self.drop_confirmations();
    }

    /// `buckets` are those of the report that is being answered.
    pub(super) fn news_for(&mut self, machine: &Address, buckets: &[u64]) -> News {
        let (lineage, digest) = (self.record.lineage(), self.replication.copy.digest());
        let behind = self.roster.heartbeat(machine).map(|it| &it.catalog).filter(|it| it.digest != digest);
        let recent = behind.map_or(Vec::new(), |it| self.replication.changes_since(it.position, lineage));
        let is_awaited = self.awaits_receipt_from(machine);
        let Replication { copy, unrecorded, recorded, is_whole, items_sent, .. } = &mut self.replication;
        let comparison = Comparison::of(
            copy,
            if *items_sent < ITEMS_IN_A_TICK { buckets } else { &[] },
            unrecorded.keys().copied(),
        );
        *items_sent += comparison.items.len();
        News {
            digest,
            position: is_whole.then_some(Position { lineage, revision: *recorded, term: self.record.term }),
            floor: self.record.floor,
            recent,
            comparison,
            is_awaited,
        }
    }
}

/// This record's entry once an account from some disk is taken in, unless that adds nothing. The progress that this
/// record has offered stays, since its clients have seen it.
fn revise(own: &Entry, found: &Entry, present: Lineage) -> Option<Entry> {
    let found = found.clone().under(present);
    let is_later = (found.decided, found.changed) > (own.decided, own.changed);
    let revised = if !is_later {
        own.clone()
    } else if own.history != found.history
        || (found.outcome == Outcome::Finished && !takes_gvt_back(own, &found))
    {
        found.clone()
    } else if own.outcome == Outcome::Finished || found.decisions.lack_some_of(&own.decisions) {
        Entry { decided: found.decided, ..own.clone() }
    } else {
        let standing = if found.gvt > own.gvt { Standing::CatchingUp } else { own.standing };
        let Entry { decided, outcome, detail, demand, .. } = found.clone();
        Entry { decided, outcome, detail, demand, standing, ..own.clone() }
    };
    let revised = revised.with(&own.decisions).with(&found.decisions);
    (is_later || revised != *own).then_some(revised)
}

/// A finish that was found on too few machines names no GVT, and may be dated later than one that was published.
fn takes_gvt_back(own: &Entry, found: &Entry) -> bool {
    let are_finished = [own, found].iter().all(|it| it.outcome == Outcome::Finished);
    are_finished && own.published_gvt() > found.published_gvt()
}
