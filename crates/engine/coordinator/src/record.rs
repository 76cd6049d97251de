//! The one record that a cluster keeps in etcd: who coordinates, the epoch, and the head of the catalog.
//!
//! It holds the catalog's latest changes and the progress of the runs at work, and so stays small however many runs
//! there are. The rest is in any copy of the catalog that has reached the record's `floor`.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidewarp_catalog::{Catalog, Date, Entry, Item, Position, Stamp};
use tidewarp_checkpoint::{Address, ClusterId, EpochId, Lineage, Machines, Priority, RunId};
use tidewarp_format::{RECORD, Unreadable};

/// etcd takes values of 1.5 MiB. Changes are trimmed to half of this, and commands wait while they exceed it.
const ROOM_FOR_CHANGES: usize = 512 << 10;
/// Runs start only while those at work take less than this. Urgent ones may take the second, and their commands the third.
/// With the changes, and the last entry of each that went over, that is still less than etcd takes.
const ROOM_FOR_WORK: [usize; 3] = [512 << 10, 640 << 10, 704 << 10];
/// What disks have brought passes through the record only while that has fewer changes than this.
const MOST_FROM_DISKS: usize = 384;
const FEW: usize = 32;

/// It is packed without the names of its fields, so any change to them needs a new version of [`RECORD`].
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Record {
    /// Whose it is.
    pub cluster: Option<ClusterId>,
    pub term: u64,
    pub coordinator: Address,
    /// Tells the coordinator's process from an earlier one at the same address.
    pub incarnation: u64,
    /// Rises with every change that the coordinator makes.
    pub revision: u64,
    /// Set by an agent that cannot hear the coordinator, which must clear it or be replaced. It is the number of machines
    /// that the agent can reach, as far as it knows.
    pub challenge: Option<u32>,
    /// The latest that has been claimed. It bears the record's lineage.
    pub epoch: EpochId,
    pub census: Census,
    pub attempts: Vec<Attempt>,
    /// The unlisted machines that are up, and that a successor gives time to speak.
    pub guests: BTreeSet<Address>,
    /// No stamp that the record knows of is later.
    pub clock: Stamp,
    /// The catalog's latest changes with their revisions, oldest first, and one for each run.
    pub recent: Vec<(u64, Item)>,
    /// The revision of the last change that is not among those.
    pub floor: u64,
    /// The runs at work. Their checkpoints are noted only here, so that no disk has to.
    pub working: BTreeMap<RunId, Entry>,
    /// All the runs, as the coordinator sees them. It is empty until [`Record::attach`].
    #[serde(skip)]
    pub runs: Catalog,
    /// The Unix time in milliseconds.
    #[serde(skip)]
    pub wall_clock: Stamp,
}

/// A coordinator has taken up a run, which has saved nothing since. If the run ends that process, this is the only trace.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Attempt {
    pub run: RunId,
    pub coordinator: Address,
    pub incarnation: u64,
}

/// How far a new record has got with merging the catalogs that lie on the disks.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Census {
    #[default]
    NotTaken,
    /// These machines may hold other runs. With none left, it is only waiting briefly for machines that are not listed.
    Incomplete {
        unheard: Vec<Address>,
    },
    Complete,
}

/// Why an agent cannot tell a client what a run has published.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum NoAnswer {
    #[error("the cluster's record is new, and the runs on the disks are still being entered")]
    CensusUnderWay,
    #[error(
        "the cluster's record is new, and the run may be on {0}, which it has not heard from, or which \
         cannot read all that they hold. Bring them back, or declare them dead"
    )]
    HostsUnheard(Machines),
    #[error("this agent's disk is ahead of the cluster's record")]
    DiskAhead,
    #[error("this agent's copy of the catalog is not yet up to date")]
    CopyBehind,
    /// Only this and the next are final. After the others, ask again, here or elsewhere.
    #[error("the cluster knows of no such run")]
    UnknownRun,
    #[error("the run has been deleted")]
    Deleted,
}

#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum UnusableRecord {
    #[error(
        "the cluster's {0}. It is left untouched, so there can be no coordinator. Run the build that wrote it, or \
         delete it and the agents will rebuild it from their disks (see docs/reference/formats.md)"
    )]
    Unreadable(#[from] Unreadable),
    #[error(
        "the record under this --etcd-name belongs to another cluster, {0}. It is left untouched, so there can be no \
         coordinator. Give this cluster an --etcd-name of its own, or if it is that cluster under other hosts, add \
         `--cluster-id {0}` to the line of every agent"
    )]
    OfOtherCluster(ClusterId),
}

impl Record {
    /// What an empty register stands for. Its first revision is 1.
    pub(crate) fn new(lineage: Lineage) -> Self {
        Self { epoch: EpochId { number: 0, lineage }, revision: 1, ..Self::default() }
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, UnusableRecord> {
        if let Some(lineage) = tidewarp_legacy::record::lineage_after(bytes) {
            return Ok(Self::new(lineage));
        }
        match RECORD.unpack::<Self>(bytes) {
            // An earlier release may have named its cluster otherwise, or have left this record behind. A local run's names none.
            Ok(Self { cluster: Some(_), .. }) if RECORD.only(RECORD.version).body(bytes).is_err() => {
                Ok(Self::new(tidewarp_legacy::record::lineage_for(bytes)))
            }
            // A coordinator's swap names the old value by encoding it again.
            Ok(record) if RECORD.body(&record.encode()) == RECORD.body(bytes) => Ok(record),
            Ok(_) => Err(RECORD.undecodable("it has other fields").into()),
            Err(other) if other.is_version_0() => Err(RECORD.undecodable("it is not Tidewarp's").into()),
            Err(unreadable) => Err(unreadable.into()),
        }
    }

    pub fn encode(&self) -> Bytes {
        RECORD.pack(self).into()
    }

    pub fn lineage(&self) -> Lineage {
        self.epoch.lineage
    }

    pub fn date(&self) -> Date {
        Date::new(self.lineage(), self.revision)
    }

    /// What the record itself has of a run, which overrides any copy of the catalog.
    pub fn held(&self, run: RunId) -> Option<Item> {
        let recent = || self.recent.iter().map(|(_, item)| item).rfind(|item| item.run() == run).cloned();
        self.working.get(&run).cloned().map(Item::from).or_else(recent)
    }

    /// A date since which the run has not changed. `None` if it is at work, or is known to be deleted.
    pub fn last_change_at_rest(&self, run: RunId) -> Option<Date> {
        let change = self.recent.iter().rfind(|(_, item)| item.run() == run);
        let is_at_rest =
            !self.working.contains_key(&run) && change.is_none_or(|(_, item)| item.tombstone().is_none());
        is_at_rest.then(|| Date::new(self.lineage(), change.map_or(self.floor, |&(revision, _)| revision)))
    }

    /// Whether a copy at this position has all that the record leaves out.
    pub fn is_completed_by(&self, position: Option<Position>) -> bool {
        position.is_some_and(|it| it.has_reached(self.lineage(), self.floor))
    }

    /// Whether all that a copy at this position had has been taken into this record's catalog.
    pub(crate) fn has_merged(&self, position: Option<Position>) -> bool {
        position.is_some_and(|it| it.lineage == self.lineage())
    }

    /// Opens the census again, if that is over. One that has yet to be taken awaits them anyway.
    pub(crate) fn await_machines(&mut self, machines: impl IntoIterator<Item = Address>) {
        let mut unheard = match &self.census {
            Census::NotTaken => return,
            Census::Incomplete { unheard } => unheard.clone(),
            Census::Complete => Vec::new(),
        };
        for machine in machines {
            if !unheard.contains(&machine) {
                unheard.push(machine);
            }
        }
        self.census = Census::Incomplete { unheard };
    }

    /// The copy with all that the record holds laid over it. Its entries are yet to be read [`Entry::under`] the record.
    pub fn laid_over(&self, copy: &Catalog) -> Catalog {
        let (mut all, working) = (copy.clone(), self.working.values().cloned().map(Item::from));
        for item in self.recent.iter().map(|(_, item)| item.clone()).chain(working) {
            if all.get(item.run()) != Some(&item) {
                all.put(item);
            }
        }
        all
    }

    pub fn attach(&mut self, copy: &Catalog) {
        self.runs = self.laid_over(copy);
        for entry in self.runs.clone().items().filter_map(Item::entry) {
            self.clock = self.clock.max(entry.latest_stamp());
            let meaning = entry.clone().under(self.lineage());
            if meaning != *entry {
                self.runs.put(meaning.into());
            }
        }
    }

    pub fn entry(&self, run: RunId) -> Option<&Entry> {
        self.runs.entry(run)
    }

    /// Why a run has no item.
    pub fn explain_absence(&self) -> NoAnswer {
        match &self.census {
            Census::Complete => NoAnswer::UnknownRun,
            Census::Incomplete { unheard } if !unheard.is_empty() => {
                NoAnswer::HostsUnheard(unheard.iter().cloned().collect())
            }
            _ => NoAnswer::CensusUnderWay,
        }
    }

    /// Whether this record must once have claimed the epoch, and has forgotten, as one restored from a backup would.
    pub fn has_forgotten(&self, epoch: EpochId) -> bool {
        epoch.lineage == self.lineage() && epoch > self.epoch
    }

    /// The runs that are running or queued, oldest first.
    pub(crate) fn unfinished(&self) -> impl Iterator<Item = &Entry> {
        self.runs.unfinished()
    }

    pub(crate) fn at_work(&self) -> impl Iterator<Item = &Entry> {
        self.working.values()
    }

    /// Every change goes through here, so that one number tells whether the register has them all.
    pub(crate) fn change(&mut self) -> &mut Self {
        self.revision += 1;
        self
    }

    /// Given the highest that any machine has taken part in.
    pub(crate) fn next_epoch(&self, highest: EpochId) -> EpochId {
        EpochId { number: self.epoch.max(highest).number.saturating_add(1), lineage: self.lineage() }
    }

    pub(crate) fn next_stamp(&self) -> Stamp {
        self.wall_clock.max(self.clock.saturating_add(1))
    }

    pub(crate) fn stamp(&mut self) -> Stamp {
        self.change().clock = self.next_stamp();
        self.clock
    }

    /// Enters what a user has asked for, even if that is how the run stood already.
    pub(crate) fn decide(&mut self, entry: Entry) {
        self.amend(Entry { decided: self.next_stamp(), ..entry });
    }

    pub(crate) fn enter(&mut self, entry: Entry) {
        let entry = entry.slimmed();
        match self.entry(entry.run()) {
            Some(old) if old.lineage == self.lineage() && old.is_at_work() && entry.is_at_work() => {
                assert!(entry.published_gvt().is_none_or(|it| it >= old.gvt), "a published GVT never falls");
                self.change().working.insert(entry.run(), entry.clone());
                self.runs.put(entry.into());
            }
            Some(old) if old.outcome == entry.outcome => self.amend(entry),
            _ => self.decide(entry),
        }
    }

    /// Makes a change that the disks are to have.
    pub(crate) fn amend(&mut self, entry: Entry) {
        let (run, lineage, changed) = (entry.run(), self.lineage(), self.stamp());
        assert!(!self.runs.is_deleted(run), "a deleted run is never entered again");
        let submitted = if self.entry(run).is_some() { entry.submitted } else { changed };
        let entry = Entry { lineage, changed, submitted, ..entry }.with(&self.runs.decisions(run));
        let entry = entry.under(lineage).slimmed();
        self.push(entry.clone().into());
        self.working.extend(entry.is_at_work().then_some((run, entry)));
    }

    /// Takes an item just as it is.
    pub(crate) fn push(&mut self, item: Item) {
        let (run, revision) = (item.run(), self.change().revision);
        self.working.remove(&run);
        self.recent.retain(|(_, other)| other.run() != run);
        self.recent.push((revision, item.clone()));
        self.show(item);
    }

    /// The same for one that is in the coordinator's copy already, and so need not be held if there are many.
    pub(crate) fn take_from_disks(&mut self, item: Item) {
        if (self.recent.len() < MOST_FROM_DISKS && self.has_room()) || self.held(item.run()).is_some() {
            return self.push(item);
        }
        self.floor = self.change().revision;
        self.show(item);
    }

    fn show(&mut self, item: Item) {
        self.clock = self.clock.max(item.entry().map_or(0, Entry::latest_stamp));
        let meaning = item.entry().map(|entry| entry.clone().under(self.lineage()).into());
        self.runs.put(meaning.unwrap_or(item));
    }

    pub(crate) fn has_room(&self) -> bool {
        packed_size(&self.recent) < ROOM_FOR_CHANGES
    }

    /// The bytes that are left for the entries of runs that start with this priority.
    pub(crate) fn room_for_work(&self) -> impl Fn(Priority) -> usize + use<> {
        let used = packed_size(&self.working);
        move |priority| ROOM_FOR_WORK[usize::from(priority == Priority::Urgent)].saturating_sub(used)
    }

    /// Whether a run's entry may grow by a command that leaves it at work.
    pub(crate) fn has_room_to_note(&self, run: RunId) -> bool {
        !self.working.contains_key(&run) || packed_size(&self.working) < ROOM_FOR_WORK[2]
    }

    /// Leaves all but the last `kept` changes to the copies, as far as the register has had them by revision `recorded`.
    /// A few are not worth a write of their own.
    pub(crate) fn trim(&mut self, kept: usize, recorded: u64) {
        let mut bytes = 0;
        let fitting = self.recent.iter().rev().take(kept).take_while(|change| {
            bytes += packed_size(change);
            bytes <= ROOM_FOR_CHANGES / 2
        });
        let excess = self.recent.len() - fitting.count();
        let leaving = self.recent[..excess].partition_point(|&(revision, _)| revision <= recorded);
        self.floor =
            self.recent.drain(..leaving).fold(self.floor, |floor, (revision, _)| floor.max(revision));
        self.revision += u64::from(leaving > FEW);
    }

    /// For a record that is found to be no better than a new one. All that it holds must be in `copy`.
    pub(crate) fn begin_again(&mut self, lineage: Lineage, copy: &Catalog) {
        (self.change().epoch.lineage, self.census, self.floor) = (lineage, Census::NotTaken, 0);
        (self.recent, self.working, self.runs) = Default::default();
        copy.items().for_each(|item| self.take_from_disks(item.clone()));
    }
}

pub(crate) fn packed_size(value: &impl Serialize) -> usize {
    postcard::experimental::serialized_size(value).expect("plain data always encodes")
}

#[cfg(test)]
mod tests;
