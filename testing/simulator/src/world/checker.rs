//! Checks the promises whenever something is published or deleted.
//!
//! 1. What is published is a prefix of the sequential run.
//! 2. It is on enough disks first, and the system never deletes or changes it.
//! 3. The published GVT never falls, even if the register and every disk are lost. [`super::clients`] checks the same from a reader's side.
//! 4. Nothing runs on, or counts as finished, with a piece missing. [`super::stops`] checks the reasons given.

use std::collections::BTreeMap;
use std::sync::Arc;

use tidewarp_checkpoint::{CheckpointId, EpochId, Manifest, Outcome, PieceId, manifest_name};
use tidewarp_model::Time;
use tidewarp_protocol::{Entry, Poll, Record, Report, Standing};
use tidewarp_rows::RowDigest;

use super::machine::MachineId;
use super::{RUN, World};
use crate::Mark;

#[derive(Default)]
pub struct Checker {
    /// Every manifest that was seen on a wire.
    pub manifests: BTreeMap<CheckpointId, Arc<Manifest>>,
    /// The first piece that any of them listed, by table and number.
    parts: BTreeMap<(usize, usize), PieceId>,
    /// The last whose rows the register offered to clients. This outlives the register.
    pub published: Option<Arc<Manifest>>,
    /// The highest GVT that any register has named.
    pub named_gvt: Option<Time>,
    /// The last that the register took note of, which is an earlier one while the run is being recomputed.
    pub saved: Option<Arc<Manifest>>,
    /// The furthest GVT of a checkpoint that was found to have all its copies when it was saved.
    complete_gvt: Option<Time>,
    /// Every epoch that was recorded, in order of time.
    epochs: Vec<EpochId>,
    /// For each epoch, the latest round, and the earliest time that any worker has reported in it.
    reported: BTreeMap<EpochId, (u64, Time)>,
    /// In the latest epoch.
    pub workers: u32,
}

impl Checker {
    /// No two manifests may differ on a part, whatever their histories, and whether or not they are ever published.
    pub fn note_manifest(&mut self, manifest: &Arc<Manifest>) {
        for (table, parts) in manifest.parts.iter().enumerate() {
            for (number, part) in parts.iter().enumerate() {
                let first = self.parts.entry((table, number)).or_insert(part.piece.id);
                assert_eq!(*first, part.piece.id, "part {number} of table {table} has changed");
            }
        }
        self.manifests.insert(manifest.id, manifest.clone());
    }

    pub fn epoch(&self) -> EpochId {
        self.epochs.last().copied().unwrap_or_default()
    }

    /// How many epochs have been recorded, which serves as a clock.
    pub fn epochs(&self) -> u64 {
        self.epochs.len() as u64
    }

    fn epochs_up_to(&self, epoch: EpochId) -> u64 {
        self.epochs.iter().position(|&other| other == epoch).expect("every epoch is recorded first") as u64
            + 1
    }

    pub fn gvt(&self) -> Time {
        self.published.as_ref().map_or(0, |manifest| manifest.gvt)
    }
}

impl World<'_> {
    pub(super) fn note_report(&mut self, epoch: EpochId, report: &Report) {
        let latest = self.checker.reported.entry(epoch).or_default();
        let others = if latest.0 == report.round { latest.1 } else { Time::MAX };
        *latest = (report.round, others.min(report.earliest));
    }

    /// A GVT that is too high seldom does harm that the audit would see, so it is checked where it is announced.
    pub(super) fn check_gvt(&self, epoch: EpochId, poll: &Poll) {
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
        if self.checker.epoch() != record.epoch {
            self.checker.epochs.push(record.epoch);
        }
        let (old, new) = (self.register.entry().cloned(), record.entry(RUN));
        let known = self.register.record.iter().flat_map(|old| &old.runs);
        assert!(
            known.map(Entry::run).all(|run| record.entry(run).is_some()),
            "a run has dropped out of the record"
        );
        let Some(entry) = new.filter(|&new| Some(new) != old.as_ref()) else { return };
        self.narrate(format_args!("recorded: {entry:?}"));
        let manifest = self.checker.manifests[&entry.manifest].clone();
        assert_eq!(entry.gvt, manifest.gvt, "the record and its manifest differ");
        assert!(entry.outcome != Outcome::Finished || manifest.is_final(), "finished early");
        self.check_prefix(&manifest);
        self.check_named_gvt(entry, &manifest);
        self.mark_times(Mark::RecordRestored, (old.is_none() && self.checker.published.is_some()).into());

        let saved = self
            .checker
            .manifests
            .get(&entry.settled)
            .filter(|saved| saved.id.epoch.lineage == record.lineage());
        if let Some(saved) = saved.filter(|&saved| Some(saved) != self.checker.saved.as_ref()).cloned() {
            self.check_saved(entry, saved);
        }
        self.checker.published = Some(manifest);
    }

    fn check_named_gvt(&mut self, entry: &Entry, manifest: &Manifest) {
        let Some(gvt) = entry.published_gvt() else {
            assert!(self.register.has_forgotten, "no GVT is named, though the register never lost anything");
            return self.mark(Mark::CatchingUp);
        };
        let before = self.checker.named_gvt.replace(gvt);
        assert!(Some(gvt) >= before, "the published GVT fell from {before:?} to {gvt}");
        if Some(gvt) > before {
            self.check_copies(manifest, self.confirms_a_finish());
        }
    }

    /// Whether the swap only copies the manifest of a run that had finished under an earlier register. Its pieces were
    /// checked when that manifest was first written, and may have been lost since.
    fn confirms_a_finish(&self) -> bool {
        self.register.entry().is_some_and(Entry::is_unconfirmed)
    }

    fn check_saved(&mut self, entry: &Entry, saved: Arc<Manifest>) {
        self.check_prefix(&saved);
        if self.check_copies(
            &saved,
            matches!(saved.outcome, Outcome::Stopped { .. }) || self.confirms_a_finish(),
        ) {
            self.checker.complete_gvt = self.checker.complete_gvt.max(Some(saved.gvt));
        }
        let is_adopted =
            saved.id.sequence == 0 && self.checker.saved.as_ref().is_some_and(|last| last.gvt < saved.gvt);
        self.mark_times(Mark::UnpublishedManifestAdopted, is_adopted.into());
        self.mark_times(Mark::Recomputing, (entry.standing == Standing::Recomputing).into());
        self.mark(Mark::Published);
        self.checker.saved = Some(saved);
        if let Some(machine) = self.rng.pick_any(self.survivors()) {
            self.machines[machine].disk.back_up();
        }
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

    /// A run that is stopped may list pieces that were lost after they had been saved. Says whether it lists none.
    fn check_copies(&self, manifest: &Manifest, may_list_lost_pieces: bool) -> bool {
        // The system cannot know of a fault that struck after the epoch took its inventory, so such a copy still counts.
        let copies = |name: &str, since: u64| {
            let disks = self.machines.iter().map(|machine| &machine.disk);
            disks.filter(|disk| disk.holds(name) || disk.has_lost(name, since)).count()
        };
        let (since, wanted) =
            (self.checker.epochs_up_to(manifest.id.epoch), manifest.settings.copies as usize);
        let name = manifest_name(RUN, manifest.id);
        assert!(copies(&name, since) >= wanted, "{name} was published with too few durable copies");
        let mut short =
            manifest.pieces().map(|piece| piece.id.to_string()).filter(|name| copies(name, since) < wanted);
        let Some(first) = short.next() else { return true };
        assert!(may_list_lost_pieces, "{first} was published with too few durable copies");
        let was_saved = |name: &str| {
            self.checker.manifests.values().any(|earlier| {
                earlier.id != manifest.id
                    && !matches!(earlier.outcome, Outcome::Stopped { .. })
                    && earlier.pieces().any(|piece| piece.id.to_string() == name)
            })
        };
        assert!(
            short.chain([first]).all(|name| was_saved(&name)),
            "a stopped run lists a piece that was never saved"
        );
        false
    }

    /// Only what a complete checkpoint has replaced may go, whichever epoch or register it came from.
    pub(super) fn check_removals(&self, machine: MachineId, removed: &[String]) {
        let Checker { manifests, saved, published, complete_gvt, .. } = &self.checker;
        let is_covered = |time: Time| Some(time) <= *complete_gvt;
        for name in removed {
            if let Some(piece) = PieceId::parse(name).filter(|piece| piece.history.run == RUN) {
                let is_in_use = saved.iter().any(|saved| saved.pieces().any(|listed| listed.id == piece));
                let is_replaced = piece.kind.cut().is_some_and(|cut| is_covered(cut.time));
                assert!(is_replaced && !is_in_use, "m{machine} deleted {name}, which nothing replaces");
            }
            if let Some(old) = manifests.values().find(|old| *name == manifest_name(RUN, old.id)) {
                let restates = |new: &Arc<Manifest>| new.id > old.id && new.gvt == old.gvt;
                let is_replaced = is_covered(old.gvt) || manifests.values().any(restates);
                let is_in_use = saved.iter().any(|saved| saved.id == old.id)
                    || published.iter().any(|it| {
                        it.id == old.id && self.register.entry().is_some_and(|entry| entry.settled >= old.id)
                    });
                let is_damaged = self.machines[machine].disk.has_lost(name, 0);
                assert!(
                    (is_replaced && !is_in_use) || is_damaged,
                    "m{machine} deleted {name}, which nothing replaces"
                );
            }
        }
    }
}
