//! Checks the promises whenever something is published or deleted.
//!
//! 1. What is published is a prefix of the sequential run.
//! 2. It is on enough disks first, and the system never deletes or changes it.
//! 3. The published GVT never falls. [`super::clients`] checks the same from a reader's side.
//! 4. Nothing runs on, or counts as finished, with a piece missing. [`super::stops`] checks the reasons given.

use std::collections::BTreeMap;
use std::sync::Arc;

use tidewarp_checkpoint::{CheckpointId, Manifest, Outcome, Part, PieceId, PieceStore, manifest_name};
use tidewarp_model::Time;
use tidewarp_protocol::{Entry, Poll, Record, Report};
use tidewarp_rows::RowDigest;

use super::machine::{Machine, MachineId, machine_at};
use super::{RUN, World};
use crate::{Fault, Mark};

#[derive(Default)]
pub struct Checker {
    /// Every manifest that was seen on a wire.
    pub manifests: BTreeMap<CheckpointId, Arc<Manifest>>,
    /// The last that the register named. This outlives the register.
    pub published: Option<Arc<Manifest>>,
    /// The highest ever recorded.
    pub epoch: u64,
    /// For each epoch, the latest round, and the earliest time that any worker has reported in it.
    reported: BTreeMap<u64, (u64, Time)>,
    /// In the latest epoch.
    pub workers: u32,
    /// Once it is, the GVT may fall and parts may be cut differently, but no row may be wrong.
    pub is_history_lost: bool,
}

impl Checker {
    pub fn gvt(&self) -> Time {
        self.published.as_ref().map_or(0, |manifest| manifest.gvt)
    }
}

impl World<'_> {
    pub(super) fn note_report(&mut self, epoch: u64, report: &Report) {
        let latest = self.checker.reported.entry(epoch).or_default();
        let others = if latest.0 == report.round { latest.1 } else { Time::MAX };
        *latest = (report.round, others.min(report.earliest));
    }

    /// A GVT that is too high seldom does harm that the audit would see, so it is checked where it is announced.
    pub(super) fn check_gvt(&self, epoch: u64, poll: &Poll) {
        if let Some(&(round, earliest)) = self.checker.reported.get(&epoch)
            && round + 1 == poll.round
        {
            let gvt = poll.gvt.min(self.plan.subject.truth.spec.end);
            assert!(
                gvt <= earliest || self.script.has_tampered(),
                "GVT is {gvt}, but there is work at {earliest}"
            );
        }
    }

    /// Called as a swap takes effect.
    pub(super) fn check_record(&mut self, record: &Record) {
        self.checker.epoch = self.checker.epoch.max(record.epoch);
        let (old, new) = (self.register.entry().cloned(), record.entry(RUN));
        assert!(old.is_none() || new.is_some(), "the run has dropped out of the record");
        let Some(entry) = new.filter(|&new| Some(new) != old.as_ref()) else { return };
        self.narrate(format_args!("recorded: {entry:?}"));
        let manifest = self.checker.manifests[&entry.manifest].clone();
        assert_eq!(entry.gvt, manifest.gvt, "the record and its manifest differ");
        assert!(
            entry.outcome != Outcome::Finished || manifest.outcome == Outcome::Finished,
            "finished early"
        );

        let last = self.checker.published.clone();
        if last.as_ref().is_some_and(|last| Arc::ptr_eq(last, &manifest)) {
            return;
        }
        if let Some(last) = &last {
            self.mark_times(Mark::RecordRestored, old.is_none().into());
            self.check_succession(last, &manifest, old.is_none());
        }
        self.check_prefix(&manifest);
        self.check_copies(entry, &manifest);
        self.mark_times(Mark::Recomputing, (manifest.snapshot.time < manifest.gvt).into());
        self.mark(Mark::Published);
        self.checker.published = Some(manifest);
        if let Some(machine) = self.rng.pick_any(self.survivors()) {
            self.machines[machine].disk.back_up();
        }
    }

    fn check_succession(&mut self, last: &Manifest, next: &Manifest, is_register_fresh: bool) {
        let ancestors =
            std::iter::successors(Some(next), |it| self.checker.manifests.get(&it.parent?).map(|it| &**it));
        let generations = ancestors.take(self.checker.manifests.len()).position(|ancestor| ancestor == last);
        self.mark_times(Mark::UnpublishedManifestAdopted, generations.is_some_and(|count| count > 1).into());
        if generations.is_none() && is_register_fresh && self.is_untraceable(last) {
            self.mark(Mark::HistoryLost);
            self.checker.is_history_lost = true;
        }
        if self.checker.is_history_lost {
            return;
        }
        assert!(next.gvt >= last.gvt, "the published GVT fell from {} to {}", last.gvt, next.gvt);
        assert!(next.id > last.id, "{:?} was published after {:?}", next.id, last.id);
        let same = |(old, new): (&Part, &Part)| (&old.keys, old.digest) == (&new.keys, new.digest);
        for (old, new) in last.parts.iter().zip(&next.parts) {
            assert!(old.len() <= new.len() && old.iter().zip(new).all(same), "a saved part has changed");
        }
    }

    /// Whether a new register has no way to learn of a manifest: no sound machine has it, and either it is gone, or the
    /// signs that it might exist are false, or the operator has overruled them.
    fn is_untraceable(&self, manifest: &Manifest) -> bool {
        let has_it = |machine: &Machine| {
            PieceStore(&machine.disk).manifest(RUN, manifest.id).is_ok_and(|it| it == *manifest)
        };
        let has_stranger =
            manifest.scenario.holders.iter().any(|it| machine_at(it) >= self.plan.cluster.machines);
        let misleads = |fault| self.story.marks.contains_key(&Mark::Struck(fault));
        let is_gone = !self.machines.iter().any(has_it)
            && [Fault::EmptyDisk, Fault::LostPiece].into_iter().any(misleads);
        let is_misled = [Fault::OldDisk, Fault::CorruptFiles, Fault::FullDisk].into_iter().any(misleads);
        !self.sound_machines().any(has_it)
            && (is_gone || is_misled || has_stranger || self.operator.has_overruled())
    }

    pub(super) fn check_prefix(&self, manifest: &Manifest) {
        let (truth, gvt) = (&self.plan.subject.truth, manifest.gvt);
        assert!(
            truth.fault.as_ref().is_none_or(|fault| gvt <= fault.time),
            "published past the model's fault"
        );
        let expected = truth.outcome_at(gvt);
        assert_eq!(
            (manifest.events_committed, manifest.event_digest),
            (expected.events, expected.event_digest),
            "the events before {gvt} are not the oracle's"
        );
        for (table, digest) in manifest.digests().into_iter().enumerate() {
            let expected =
                RowDigest::of_rows(truth.spec.tables[table].width(), truth.rows_before(table, gvt));
            assert_eq!(digest, expected, "the rows before {gvt} are not the oracle's");
        }
        if manifest.outcome == Outcome::Finished {
            assert_eq!((gvt, &manifest.totals), (expected.gvt, &expected.totals), "the totals are wrong");
            assert!(gvt > truth.spec.end, "finished early");
        }
    }

    fn check_copies(&self, entry: &Entry, manifest: &Manifest) {
        // The system cannot know of a fault that struck after the epoch took stock, so such a copy still counts.
        let check = |name: String, since: u64, wanted: u32| {
            let disks = self.machines.iter().map(|machine| &machine.disk);
            let copies = disks.filter(|disk| disk.holds(&name) || disk.has_lost(&name, since)).count();
            assert!(copies >= wanted as usize, "{name} was published with {copies} durable copies");
        };
        let (is_stopped, copies) =
            (matches!(entry.outcome, Outcome::Stopped { .. }), manifest.settings.copies);
        // A new register cannot tell whether a manifest was published, so a run that must stop takes it to have been.
        let is_presumed = self.register.entry().is_none() && entry.settled > entry.manifest;
        check(manifest_name(RUN, manifest.id), manifest.id.epoch, if is_presumed { 1 } else { copies });
        let saved = self.checker.published.iter().flat_map(|last| last.pieces().map(|piece| piece.id));
        if is_presumed && self.checker.is_history_lost {
            // It is an old manifest, whose state was deleted when a later one was published.
            return;
        }
        // A run that is stopped may list pieces that were lost after they had been saved.
        let excused: Vec<PieceId> = saved.filter(|_| is_stopped).collect();
        for piece in needed_pieces(manifest).filter(|piece| !excused.contains(piece)) {
            check(piece.to_string(), if is_stopped { 0 } else { manifest.id.epoch }, copies);
        }
    }

    pub(super) fn check_removals(&self, machine: MachineId, removed: &[String]) {
        let Some(manifest) = self.checker.published.as_ref().filter(|_| !self.checker.is_history_lost) else {
            return;
        };
        for name in removed {
            let is_listed =
                PieceId::parse(name).is_some_and(|id| manifest.pieces().any(|piece| piece.id == id));
            let is_saved = is_listed || *name == manifest_name(RUN, manifest.id);
            assert!(!is_saved, "m{machine} deleted {name}, which is published");
        }
    }
}

/// All that a manifest lists, but for the parts that recomputing has yet to reach.
pub fn needed_pieces(manifest: &Manifest) -> impl Iterator<Item = PieceId> {
    let parts = manifest.parts.iter().flatten().filter(|part| part.keys.start.time < manifest.snapshot.time);
    let state = manifest.snapshot.pieces.iter().map(|state| state.piece.id);
    state.chain(parts.map(|part| part.piece.id)).chain([manifest.scenario.id])
}
