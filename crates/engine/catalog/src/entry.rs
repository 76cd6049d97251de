//! What the catalog says of a run that exists.

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidewarp_checkpoint::{
    CheckpointId, Completeness, Demand, HistoryId, Lineage, Manifest, ManifestSummary, Outcome, RunId,
    Settings, StopReason,
};
use tidewarp_format::tolerant;
use tidewarp_model::Time;

use crate::{CommandId, Decisions};

/// A reading of a hybrid logical clock: the Unix time in milliseconds, or more if a later stamp is known already.
/// It orders changes, but never measures an age or supersedes a command.
pub type Stamp = u64;

/// It is packed without the names of its fields, so any change to them needs new versions of the catalog and the record.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Entry {
    pub history: HistoryId,
    pub submitted: Stamp,
    /// When the run was last started or stopped.
    pub decided: Stamp,
    /// This and `decided` are 0 in an entry that was made from manifests, which so loses to any other.
    pub changed: Stamp,
    /// Of the record that made the change. No other can vouch for the run's progress.
    pub lineage: Lineage,
    pub outcome: Outcome,
    pub decisions: Decisions,
    pub detail: Detail,
    pub demand: Demand,
    /// It matters only while the outcome is [`Outcome::Running`].
    pub turn: Turn,
    pub standing: Standing,
    /// The checkpoint whose rows clients are given.
    pub manifest: CheckpointId,
    /// That checkpoint's time. Clients are told [`Entry::published_gvt`].
    pub gvt: Time,
    /// The last manifest that was saved. It is another while the run is computed again.
    pub saved: CheckpointId,
    /// Manifests up to this one are accounted for. A stop raises it without writing one.
    pub settled: CheckpointId,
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

/// What the run's manifests have told, and its age. Settings here count only where [`Decisions`] have none, as in an
/// earlier release's entry.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Detail {
    None,
    /// Of a run that has work left.
    Settings(SavedSettings),
    /// Of one that has finished, or that only its manifests tell of. An earlier release noted no patience.
    Kept {
        retention: Retention,
        patience: Option<Duration>,
    },
}

/// What `--keep` goes by.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Retention {
    /// Coordinators have seen the run finished for this long, by their monotonic clocks. So it is at least that old.
    Aged(Duration),
    /// See [`Settings::held`].
    Held,
}

impl Retention {
    const NEW: Self = Self::Aged(Duration::ZERO);
}

/// Kept as bytes, so that an entry stays the same whichever settings a build has.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SavedSettings(Arc<[u8]>);

impl fmt::Debug for SavedSettings {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{:?}", CommandId::of(self))
    }
}

#[derive(Serialize, Deserialize)]
struct Tolerant(#[serde(with = "tolerant")] Settings);

impl SavedSettings {
    pub fn of(settings: &Settings) -> Self {
        Self(postcard::to_stdvec(&Tolerant(settings.clone())).expect("plain data always encodes").into())
    }

    pub fn open(&self) -> Option<Settings> {
        postcard::from_bytes(&self.0).ok().map(|Tolerant(settings)| settings)
    }
}

impl Entry {
    /// For a run that only its manifests tell of, at this checkpoint.
    pub fn found(manifest: &ManifestSummary) -> Self {
        Self {
            history: manifest.history,
            submitted: manifest.submitted,
            decided: 0,
            changed: 0,
            lineage: Lineage::UNKNOWN,
            outcome: manifest.decision.clone(),
            decisions: Decisions::default(),
            detail: Detail::Kept {
                retention: if manifest.is_held { Retention::Held } else { Retention::NEW },
                patience: Some(manifest.patience),
            },
            demand: manifest.demand,
            turn: Turn::Queued,
            standing: Standing::CatchingUp,
            manifest: manifest.id,
            gvt: manifest.gvt,
            saved: manifest.id,
            settled: manifest.id,
        }
    }

    pub fn run(&self) -> RunId {
        self.history.run
    }

    /// `None` leaves them to the run's manifests.
    pub fn settings(&self) -> Option<Settings> {
        let told = || if let Detail::Settings(settings) = &self.detail { settings.open() } else { None };
        let settings = self.decisions.settings().or_else(told)?;
        let held = self.decisions.is_held().unwrap_or(settings.held);
        Some(Settings { copies: self.decisions.copies().unwrap_or(settings.copies), held, ..settings })
    }

    /// `None` leaves it to the run's manifests.
    pub fn patience(&self) -> Option<Duration> {
        self.decisions.patience().or_else(|| match self.detail {
            Detail::Kept { patience, .. } => patience,
            _ => self.settings().map(|it| it.patience),
        })
    }

    /// See [`Settings::held`]. No manifest overrules it, since one may be older than the entry.
    pub fn is_held(&self) -> bool {
        self.decisions.is_held().unwrap_or_else(|| {
            matches!(self.detail, Detail::Kept { retention: Retention::Held, .. })
                || self.settings().is_some_and(|it| it.held)
        })
    }

    /// `None` unless the run has finished.
    pub fn retention(&self) -> Option<Retention> {
        (self.outcome == Outcome::Finished).then(|| match self.detail {
            _ if self.is_held() => Retention::Held,
            Detail::Kept { retention: age @ Retention::Aged(_), .. } => age,
            _ => Retention::NEW,
        })
    }

    pub fn latest_stamp(&self) -> Stamp {
        self.submitted.max(self.decided).max(self.changed)
    }

    pub fn is_queued(&self) -> bool {
        self.outcome == Outcome::Running && self.turn == Turn::Queued
    }

    pub fn is_at_work(&self) -> bool {
        self.outcome == Outcome::Running && self.turn == Turn::Started
    }

    /// `None` while the run catches up.
    pub fn published_gvt(&self) -> Option<Time> {
        (self.standing != Standing::CatchingUp).then_some(self.gvt)
    }

    /// What it means under the `present` record. Another record may have taken an unfinished run further since it made
    /// the entry, and the entry may have been merged with later commands.
    #[must_use]
    pub fn under(mut self, present: Lineage) -> Self {
        if self.lineage != present && self.outcome != Outcome::Finished {
            (self.standing, self.turn) = (Standing::CatchingUp, Turn::Queued);
        }
        self.demand = self.decisions.demand(self.demand.lps).unwrap_or(self.demand);
        match (&self.outcome, self.decisions.cancel()) {
            (Outcome::Running, Some(words)) => self.after_stopping(StopReason::Cancelled(words.into())),
            (Outcome::Stopped { reason: StopReason::Cancelled(_) }, None) if self.decisions.say_go() => {
                Self { outcome: Outcome::Running, ..self }
            }
            _ => self,
        }
    }

    #[must_use]
    pub fn with(mut self, decisions: &Decisions) -> Self {
        self.decisions.merge(decisions);
        self
    }

    /// Whether a manifest is news to it. Then either that is about to be published, or etcd has lost writes.
    pub fn is_behind(&self, manifest: &ManifestSummary) -> bool {
        let is_accounted_for =
            manifest.id.epoch.lineage == self.settled.epoch.lineage && manifest.id <= self.settled;
        let is_further = manifest.history == self.history && manifest.gvt > self.gvt;
        self.standing != Standing::CatchingUp && is_further && !is_accounted_for
    }

    /// Whether the run was stopped before the checkpoint of this id and time was published, under whichever record that was cut.
    pub fn was_stopped_before(&self, id: CheckpointId, gvt: Time) -> bool {
        let is_settled = id.epoch.lineage == self.settled.epoch.lineage && id <= self.settled;
        matches!(self.outcome, Outcome::Stopped { .. }) && is_settled && id.sequence > 0 && gvt > self.gvt
    }

    /// What is settled once this is too, if the run gets no further. A stopped run goes on showing which of an earlier record's
    /// manifests were never published. While it catches up, nothing needs that of the later record.
    pub fn settled_with(&self, id: CheckpointId) -> CheckpointId {
        match self.outcome {
            _ if self.settled.epoch.lineage == id.epoch.lineage => self.settled.max(id),
            Outcome::Stopped { .. } if self.standing == Standing::CatchingUp => self.settled,
            _ => id,
        }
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
        let summary = manifest.summary();
        let at_rest = old.filter(|old| old.gvt == gvt && matches!(manifest.outcome, Outcome::Stopped { .. }));
        let retention = match old.and_then(Self::retention) {
            _ if manifest.settings.held => Retention::Held,
            Some(age @ Retention::Aged(_)) => age,
            Some(Retention::Held) | None => Retention::NEW,
        };
        let detail = match manifest.outcome {
            Outcome::Finished => Detail::Kept { retention, patience: Some(manifest.settings.patience) },
            _ => Detail::Settings(SavedSettings::of(&manifest.settings)),
        };
        Self {
            outcome: manifest.outcome.clone(),
            detail,
            demand: summary.demand,
            standing: if has_caught_up && is_complete { Standing::Current } else { standing },
            manifest: id,
            gvt,
            saved: manifest.id,
            settled: at_rest.map_or(manifest.id, |old| old.settled_with(manifest.id)),
            ..old.map_or_else(|| Self::found(&summary), Self::clone)
        }
    }

    /// Leaves out what the run's commands say already, or what only a run with work left needs.
    #[must_use]
    pub fn slimmed(mut self) -> Self {
        if self.outcome == Outcome::Finished {
            self.decisions.leave_tuning_to_manifests();
        } else if self.decisions.has_tuning() {
            self.detail = Detail::None;
        }
        self
    }

    /// The entry once the run has been given up. A finished run stays so, unless some of its results are lost.
    #[must_use]
    pub fn after_stopping(&self, reason: StopReason) -> Self {
        if self.outcome == Outcome::Finished && !reason.is_loss() {
            return self.clone();
        }
        Self { outcome: Outcome::Stopped { reason }, turn: Turn::Queued, ..self.clone() }
    }
}
