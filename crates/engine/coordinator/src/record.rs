//! The one record that a cluster keeps in etcd: who coordinates, the epoch, and what each run has published.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidewarp_checkpoint::{
    Address, Cancels, CancelsSeen, CheckpointId, ClusterId, Completeness, Demand, EpochId, HistoryId,
    Lineage, Machines, Manifest, ManifestSummary, Outcome, RunId, StopReason, Tombstone,
};
use tidewarp_format::{RECORD, Unreadable};
use tidewarp_model::Time;

/// etcd takes values of 1.5 MiB. The rest is for the reasons, the attempts and the machines that are unheard.
const ROOM_FOR_RUNS: usize = 1 << 20;
const ROOM_FOR_REASONS: usize = 256 << 10;
/// Once that is used up, the reasons of the oldest runs are cut down to this.
const BRIEF_REASON: usize = 24;
/// What an entry may come to need later: such a reason, a cancel, and larger numbers.
const ROOM_TO_GROW: usize = BRIEF_REASON + 36;

/// It is packed without the names of its fields, so any change to them needs a new version of [`RECORD`].
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Record {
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
    /// Oldest first, which is also the order of the queue. A run drops out only when the user deletes it.
    pub runs: Vec<Entry>,
    /// The deletions that are not yet on the disks, and a few that are.
    pub deleted: BTreeMap<RunId, Tombstone>,
    pub attempts: Vec<Attempt>,
    /// How many other deletions there have been. Version 2 adds it.
    #[serde(skip)]
    pub tombstones_on_disks: u64,
    /// Whose it is. Version 4 adds this and the next.
    #[serde(skip)]
    pub cluster: Option<ClusterId>,
    /// The unlisted machines that a successor is to wait for: those that are up, or before the census any that has coordinated.
    #[serde(skip)]
    pub guests: BTreeSet<Address>,
}

/// A coordinator has taken up a run, which has saved nothing since. If the run ends that process, this is the only trace.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Attempt {
    pub run: RunId,
    pub coordinator: Address,
    pub incarnation: u64,
}

/// How far a new record has got with entering the runs that lie on the disks.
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

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Entry {
    pub history: HistoryId,
    pub outcome: Outcome,
    /// When the run was last started or stopped.
    pub decided_in: EpochId,
    pub standing: Standing,
    /// The checkpoint whose rows clients are given.
    pub manifest: CheckpointId,
    /// That checkpoint's time. Clients are told [`Entry::published_gvt`].
    pub gvt: Time,
    /// Manifests up to this one are accounted for. A stop raises it without writing one.
    pub settled: CheckpointId,
    pub demand: Demand,
    /// It matters only while the outcome is [`Outcome::Running`].
    pub turn: Turn,
    /// They are all that version 3 adds.
    #[serde(skip)]
    pub cancels: Cancels,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Turn {
    Queued,
    Started,
}

/// How a run's checkpoints stand to what its clients have been told.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Standing {
    /// No client has been told of a later GVT than the entry's, and the run goes on only from there.
    Current,
    /// Pieces were lost, and the user has let the run go further back. The entry keeps its checkpoint until the run has
    /// passed it.
    Recomputing,
    /// A record that is gone may have published more than any disk in reach shows. So no GVT is named until the run
    /// reaches its end, which none can exceed.
    CatchingUp,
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
         coordinator. Give this cluster an --etcd-name of its own, or if it is that cluster under other hosts, start \
         all of the first five"
    )]
    OfOtherCluster(ClusterId),
}

type Fields = (Record, u64, BTreeMap<usize, Cancels>, Option<ClusterId>, BTreeSet<Address>);

impl Record {
    /// What an empty register stands for.
    pub(crate) fn new(lineage: Lineage) -> Self {
        Self { epoch: EpochId { number: 0, lineage }, ..Self::default() }
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, UnusableRecord> {
        if let Some((record, count, cancels)) = tidewarp_legacy::record::fields(bytes) {
            return Ok(Self::from_fields((record, count, cancels, None, BTreeSet::new())));
        }
        match RECORD.unpack(bytes).map(Self::from_fields) {
            // A swap names the old value by encoding it again.
            Ok(record) if record.encode() == bytes => Ok(record),
            Ok(_) => Err(RECORD.undecodable("it has other fields").into()),
            Err(unreadable) if unreadable.is_version_0() => {
                let lineage = tidewarp_legacy::record::lineage_after_format_0(bytes);
                lineage.map(Self::new).ok_or_else(|| RECORD.undecodable("it is not Tidewarp's").into())
            }
            Err(unreadable) => Err(unreadable.into()),
        }
    }

    fn from_fields((mut record, tombstones_on_disks, cancels, cluster, guests): Fields) -> Self {
        for (position, cancels) in cancels {
            if let Some(entry) = record.runs.get_mut(position) {
                entry.cancels = cancels;
            }
        }
        Self { tombstones_on_disks, cluster, guests, ..record }
    }

    pub fn encode(&self) -> Bytes {
        let cancels = self.runs.iter().map(|entry| &entry.cancels).enumerate();
        let cancels: BTreeMap<_, _> = cancels.filter(|(_, it)| **it != Cancels::default()).collect();
        RECORD.pack(&(self, self.tombstones_on_disks, cancels, self.cluster, &self.guests)).into()
    }

    pub fn lineage(&self) -> Lineage {
        self.epoch.lineage
    }

    pub fn entry(&self, run: RunId) -> Option<&Entry> {
        self.runs.iter().rfind(|entry| entry.run() == run)
    }

    /// What a client quotes with every try of a cancel or a resumption.
    pub fn cancels_seen(&self, run: RunId) -> CancelsSeen {
        self.entry(run)
            .map_or(&Cancels::default(), |entry| &entry.cancels)
            .seen_at(self.lineage(), self.revision)
    }

    /// Why a run has no entry.
    pub fn explain_absence(&self, run: RunId) -> NoAnswer {
        match &self.census {
            _ if self.deleted.contains_key(&run) => NoAnswer::Deleted,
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
        self.runs.iter().filter(|entry| entry.outcome == Outcome::Running)
    }

    /// Every change goes through here, so that one number tells whether the register has them all.
    pub(crate) fn change(&mut self) -> &mut Self {
        self.revision += 1;
        self
    }

    pub(crate) fn enter(&mut self, entry: Entry) {
        let has_reason = matches!(entry.outcome, Outcome::Stopped { .. });
        self.change();
        match self.runs.iter_mut().rfind(|old| old.run() == entry.run()) {
            Some(old) => *old = entry,
            None => self.runs.push(entry),
        }
        if has_reason {
            self.make_room_for_reasons();
        }
    }

    pub(crate) fn has_room_for_a_run(&self) -> bool {
        self.encode().len() + self.runs.len() * ROOM_TO_GROW < ROOM_FOR_RUNS
    }

    fn make_room_for_reasons(&mut self) {
        let mut room = ROOM_FOR_REASONS;
        for entry in self.runs.iter_mut().rev() {
            let Outcome::Stopped { reason } = &mut entry.outcome else { continue };
            let bytes = postcard::experimental::serialized_size(reason).expect("plain data always encodes");
            room = room.saturating_sub(bytes.saturating_sub(BRIEF_REASON));
            if room == 0 && bytes > BRIEF_REASON {
                *reason = reason.clone().abridged(BRIEF_REASON);
            }
        }
    }

    pub(crate) fn delete(&mut self, tombstone: Tombstone) {
        self.change().deleted.insert(tombstone.run, tombstone);
        self.runs.retain(|entry| entry.run() != tombstone.run);
    }
}

impl Entry {
    pub fn run(&self) -> RunId {
        self.history.run
    }

    pub fn is_queued(&self) -> bool {
        self.outcome == Outcome::Running && self.turn == Turn::Queued
    }

    /// `None` while the run catches up.
    pub fn published_gvt(&self) -> Option<Time> {
        (self.standing != Standing::CatchingUp).then_some(self.gvt)
    }

    /// Its own and those found. A run that is going has been resumed since any that the
    /// record took.
    pub(crate) fn cancels_with<'a>(
        &self,
        found: impl Iterator<Item = &'a Cancels>,
        present: Lineage,
    ) -> Cancels {
        let mut cancels = self.cancels.clone();
        found.for_each(|other| cancels.merge(other, present));
        if self.outcome == Outcome::Running {
            cancels.lift_those_under(present);
        }
        cancels
    }

    /// Whether a manifest is news to it. Then either that is about to be published, or etcd has lost writes.
    pub fn is_behind(&self, manifest: &ManifestSummary) -> bool {
        let is_accounted_for =
            manifest.id.epoch.lineage == self.settled.epoch.lineage && manifest.id <= self.settled;
        let is_further = manifest.history == self.history && manifest.gvt > self.gvt;
        self.standing != Standing::CatchingUp && is_further && !is_accounted_for
    }

    /// Whether its checkpoint is the run's last, and no epoch has yet looked for all the pieces.
    pub fn awaits_proof_of(&self, manifest: &Manifest) -> bool {
        match self.outcome {
            // They have been looked for, and some are being made again.
            _ if self.standing == Standing::Recomputing => false,
            Outcome::Running => manifest.is_final(),
            Outcome::Stopped { reason: StopReason::Cancelled(_) } => manifest.outcome == Outcome::Finished,
            _ => false,
        }
    }

    /// The entry once a manifest has been saved by an epoch that began with this standing, and has yet to pass `ahead`.
    pub fn after_saving(
        old: Option<&Self>,
        standing: Standing,
        manifest: &Manifest,
        completeness: Completeness,
        ahead: Option<&Manifest>,
    ) -> Self {
        let is_complete = completeness == Completeness::Complete;
        // A GVT that is named never falls, and rises only to a checkpoint that has all its copies.
        let stands = |old: &&Self| old.gvt > manifest.gvt || (old.gvt < manifest.gvt && !is_complete);
        // A run that catches up takes back no rows that this record has saved, even while their manifest is out of reach, nor
        // any that it will pass again. Those of an unproved end were never offered.
        let stays = |old: &&Self| {
            let is_own = old.manifest.epoch.lineage == manifest.id.epoch.lineage;
            let will_pass = manifest.outcome == Outcome::Running && ahead.is_some_and(|it| old.gvt <= it.gvt);
            old.gvt <= manifest.spec.end && (is_own || will_pass)
        };
        let kept = old.filter(|old| standing != Standing::CatchingUp || stays(old)).filter(stands);
        let has_caught_up = match standing {
            Standing::CatchingUp => manifest.is_final(),
            Standing::Current | Standing::Recomputing => kept.is_none(),
        };
        let (id, gvt) = kept.map_or((manifest.id, manifest.gvt), |old| (old.manifest, old.gvt));
        let mut cancels = manifest.cancels.clone();
        old.into_iter().for_each(|old| cancels.merge(&old.cancels, manifest.id.epoch.lineage));
        Self {
            history: manifest.history(),
            outcome: manifest.outcome.clone(),
            decided_in: manifest.decided_in,
            standing: if has_caught_up && is_complete { Standing::Current } else { standing },
            manifest: id,
            gvt,
            settled: manifest.id,
            demand: manifest.summary().demand,
            turn: old.map_or(Turn::Queued, |old| old.turn),
            cancels,
        }
    }

    /// The entry once the run has been given up. A finished run stays so, unless some of its results are lost.
    pub(crate) fn after_stopping(&self, reason: StopReason, epoch: EpochId) -> Self {
        if self.outcome == Outcome::Finished && !reason.is_loss() {
            return self.clone();
        }
        Self { outcome: Outcome::Stopped { reason }, decided_in: epoch, turn: Turn::Queued, ..self.clone() }
    }
}

#[cfg(test)]
mod tests;
