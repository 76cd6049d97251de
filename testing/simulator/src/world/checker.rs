//! Checks the promises whenever something is published or deleted.
//!
//! 1. What is published is a prefix of the sequential run.
//! 2. It is on enough disks first, and the system never changes it. [`super::removals`] checks what is deleted.
//! 3. The published GVT never falls, even if the register and every disk are lost. [`super::clients`] checks
//!    the same from a reader's side.
//! 4. Nothing runs on, or counts as finished, with a piece missing. [`super::stops`] checks the reasons given.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use tidewarp_catalog::{Entry, Stamp, Standing};
use tidewarp_checkpoint::{
    CheckpointId, EpochId, Lineage, Manifest, Outcome, PieceId, PieceRef, RunId, StopReason, manifest_name,
};
use tidewarp_coordinator::{Census, Record};
use tidewarp_messages::{Poll, Report, Work};
use tidewarp_model::Time;
use tidewarp_rows::RowDigest;

use super::commands::Commands;
use super::machine::{Machine, MachineId, machine_at};
use super::sharing::Allotments;
use super::{RUN, World};
use crate::Mark;

#[derive(Default)]
pub struct Checker {
    /// Every manifest that was seen on a wire.
    pub manifests: BTreeMap<CheckpointId, Arc<Manifest>>,
    /// The same for the runs that others have submitted.
    pub other_manifests: BTreeMap<(RunId, CheckpointId), Arc<Manifest>>,
    /// The first piece that any of them listed, by table and number.
    parts: BTreeMap<(usize, usize), PieceId>,
    /// The last whose rows the register offered to clients. This outlives the register.
    pub published: Option<Arc<Manifest>>,
    /// For each run, the highest GVT that any register has named.
    pub named_gvts: BTreeMap<RunId, Time>,
    /// The last that the register took note of, which is an earlier one while the run is being recomputed.
    pub saved: Option<Arc<Manifest>>,
    /// The checkpoints that were found to have all their copies when they were saved.
    pub complete: BTreeSet<CheckpointId>,
    /// The checkpoints that the record under which they were made took note of.
    pub recorded: BTreeSet<(RunId, CheckpointId)>,
    /// The runs of which a command has been confirmed, in order.
    pub acknowledged: Vec<RunId>,
    /// Each run, with each record that has had an entry for it or under which it was confirmed.
    pub taken_on: BTreeSet<(RunId, Lineage)>,
    /// Every change to a run's entry that any record has held.
    pub changes: BTreeSet<(RunId, Stamp)>,
    pub commands: Commands,
    /// The runs that somebody has set out to cancel since the faults began.
    pub cancelled: BTreeSet<RunId>,
    /// The runs of which a resumption has reached an agent since they were last seen to go.
    pub may_be_resumed: BTreeSet<RunId>,
    /// The members of each epoch by rank, and then its standbys and the fit machines that it did not invite, which it could as well have used.
    pub members: BTreeMap<EpochId, Vec<MachineId>>,
    /// When each record was made.
    pub lineages: BTreeMap<Lineage, Duration>,
    /// The faults that each machine has logged since anything last happened.
    pub logged: BTreeSet<(MachineId, String)>,
    /// Stops that a coordinator has decided on for a reason that is not so.
    pub false_stops: Vec<(MachineId, RunId, StopReason)>,
    has_had_nameless_finish: bool,
    pub resting_since: Option<Duration>,
    /// Every epoch that was recorded, in order of time.
    epochs: Vec<EpochId>,
    /// For each epoch, the latest round, and the earliest time that any worker has reported in it.
    reported: BTreeMap<EpochId, (u64, Time)>,
    /// When each process that has held office last wrote the record.
    pub coordinators: BTreeMap<(MachineId, u64), Duration>,
    /// When each run last had a new checkpoint recorded.
    pub advanced_at: BTreeMap<RunId, Duration>,
    /// Several runs have epochs at the same time.
    pub run_of_epoch: BTreeMap<EpochId, RunId>,
    /// That of each run's latest epoch that had any.
    pub work: BTreeMap<RunId, Arc<Work>>,
    /// The members that had no part in that.
    pub idle_members: BTreeMap<RunId, Vec<MachineId>>,
    /// The fit machines that an epoch has not asked to enrol, until it begins.
    pub uninvited: BTreeMap<EpochId, Vec<MachineId>>,
    pub allotments: Allotments,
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

    pub fn manifests_of(&self, run: RunId) -> impl Iterator<Item = &Manifest> {
        let others =
            self.other_manifests.range((run, CheckpointId::default())..).take_while(move |it| it.0.0 == run);
        self.manifests
            .values()
            .take_while(move |_| run == RUN)
            .chain(others.map(|it| it.1))
            .map(|manifest| &**manifest)
    }

    pub fn epoch(&self) -> EpochId {
        self.epochs.last().copied().unwrap_or_default()
    }

    /// How many epochs have been recorded, which serves as a clock.
    pub fn epochs(&self) -> u64 {
        self.epochs.len() as u64
    }

    /// The same, up to the making of a record.
    pub fn epochs_before(&self, lineage: Lineage) -> u64 {
        self.epochs.iter().take_while(|it| it.lineage != lineage).count() as u64 + 1
    }

    pub fn epochs_up_to(&self, epoch: EpochId) -> u64 {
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
        self.checker.lineages.entry(record.lineage()).or_insert(self.now);
        let (old, new) = (self.register.entry().cloned(), record.entry(RUN));
        let known = self.register.record.iter().flat_map(|old| old.runs.entries());
        assert!(
            known.map(Entry::run).all(|run| record.entry(run).is_some() || record.runs.is_deleted(run)),
            "a run has dropped out of the record"
        );
        self.checker.coordinators.insert((machine_at(&record.coordinator), record.incarnation), self.now);
        self.checker.taken_on.extend(record.runs.entries().map(|entry| (entry.run(), record.lineage())));
        self.checker.changes.extend(record.runs.entries().map(|entry| (entry.run(), entry.changed)));
        let saved = record.runs.entries().map(|entry| (entry.run(), entry.saved));
        self.checker.recorded.extend(saved.filter(|(_, id)| id.epoch.lineage == record.lineage()));
        self.note_offers(record);
        self.check_queue(record);
        self.check_commands_hold(record);
        self.note_checkpoints(record);
        for other in record.runs.entries().filter(|entry| entry.run() != RUN) {
            self.check_stop(other, record);
            let old = self.register.entry_of(other.run()).cloned();
            old.iter().for_each(|old| self.check_stop_is_final(old, other, record));
            if self.check_named_gvt(other) {
                self.check_copies(&self.checker.other_manifests[&(other.run(), other.manifest)], false);
            }
        }
        let Some(entry) = new.filter(|&new| Some(new) != old.as_ref()) else { return };
        self.narrate(format_args!("recorded: {entry:?}"));
        let manifest = self.checker.manifests[&entry.manifest].clone();
        assert_eq!(entry.gvt, manifest.gvt, "the record and its manifest differ");
        assert!(entry.outcome != Outcome::Finished || manifest.is_final(), "finished early");
        self.check_prefix(&manifest);
        self.check_stop(entry, record);
        old.iter().for_each(|old| self.check_stop_is_final(old, entry, record));
        // Nothing is offered before the census.
        let has_offered = self.register.record.as_ref().is_some_and(|it| it.census != Census::NotTaken);
        old.iter().filter(|_| has_offered).for_each(|old| self.check_rows_stay(old, entry));
        self.check_nameless_finish(old.as_ref(), entry, &manifest, record);
        if entry.outcome == Outcome::Finished {
            self.story.finished_at.get_or_insert(self.now);
        }
        if self.check_named_gvt(entry) {
            self.check_copies(&manifest, false);
        }
        self.mark_times(Mark::RecordRestored, (old.is_none() && self.checker.published.is_some()).into());

        let saved = self
            .checker
            .manifests
            .get(&entry.saved)
            .filter(|saved| saved.id.epoch.lineage == record.lineage());
        if let Some(saved) = saved.filter(|&saved| Some(saved) != self.checker.saved.as_ref()).cloned() {
            self.check_saved(entry, saved);
        }
        self.checker.published = Some(manifest);
    }

    /// Only a record that has found the finish on too few machines may name no GVT for it.
    fn check_nameless_finish(&mut self, old: Option<&Entry>, new: &Entry, last: &Manifest, record: &Record) {
        let is_nameless =
            |entry: &Entry| entry.outcome == Outcome::Finished && entry.published_gvt().is_none();
        if is_nameless(new) && !old.is_some_and(is_nameless) {
            assert!(old.and_then(Entry::published_gvt).is_none(), "a finished run has lost its GVT");
            let name = manifest_name(RUN, last.id);
            let holders = self.sound_machines().filter(|machine| machine.disk.holds(&name)).count();
            let is_cut_off = !self.is_calm() || self.now < self.injector.calm_at + super::stops::SETTLING;
            assert!(
                self.register.has_forgotten && (holders < 2 || is_cut_off),
                "a finished run names no GVT"
            );
            let was_held = |name: String| {
                self.machines.iter().any(|it| it.disk.holds(&name) || it.disk.has_lost(&name, 0))
            };
            assert!(
                last.pieces().all(|it| was_held(it.id.to_string())),
                "a run was called finished with a piece missing"
            );
            let may_be_inherited = std::mem::replace(&mut self.checker.has_had_nameless_finish, true);
            let since = self.checker.epochs_before(record.lineage());
            let lacks_it = |it: &Machine| !it.disk.has_file(&name) && !it.disk.has_lost(&name, since);
            assert!(
                may_be_inherited || !self.hosts_in_reach(record).any(lacks_it),
                "a run was called finished, though a host in reach lacks its last manifest"
            );
        }
    }

    /// Those that this coordinator had heard by its last write, and has no reason to have lost.
    fn hosts_in_reach(&self, record: &Record) -> impl Iterator<Item = &Machine> {
        let is_sound = self.is_sound(&self.machines[machine_at(&record.coordinator)]);
        let is_own = |last: &&Record| (last.lineage(), last.term) == (record.lineage(), record.term);
        let census = self.register.record.as_ref().filter(is_own).map(|last| &last.census);
        let was_heard = move |host: &Machine| match census {
            Some(Census::Complete) => true,
            Some(Census::Incomplete { unheard }) => !unheard.contains(&host.address),
            Some(Census::NotTaken) | None => false,
        };
        let hosts = self.machines[..self.plan.cluster.machines].iter();
        hosts.filter(move |host| is_sound && self.is_sound(host) && was_heard(host))
    }

    fn check_queue(&mut self, record: &Record) {
        assert!(
            record.runs.tombstones().iter().all(|it| self.deletions.asked.contains(&it.run)),
            "a run was deleted unasked"
        );
        self.check_deletions_are_ordered(record);
        self.deletions.recorded.extend(record.runs.tombstones().iter().map(|it| it.run));
        self.check_started_runs(record);
        self.mark_times(Mark::Queued, record.runs.entries().any(Entry::is_queued).into());
    }

    /// Says whether it has risen.
    fn check_named_gvt(&mut self, entry: &Entry) -> bool {
        let Some(gvt) = entry.published_gvt() else {
            assert!(self.register.has_forgotten, "no GVT is named, though the register never lost anything");
            self.mark_times(Mark::CatchingUp, (entry.run() == RUN).into());
            return false;
        };
        let before = self.checker.named_gvts.insert(entry.run(), gvt);
        assert!(Some(gvt) >= before, "the published GVT fell from {before:?} to {gvt}");
        Some(gvt) > before
    }

    /// An epoch starts from the furthest checkpoint that its members hold whole, and takes in a machine that has a better.
    fn check_nothing_further(&mut self, entry: &Entry, saved: &Manifest) {
        let since = self.checker.epochs_up_to(saved.id.epoch);
        let is_calm = self.is_calm() && self.now >= self.injector.calm_at + 2 * super::stops::SETTLING;
        let holders: Vec<MachineId> = match saved.id.sequence {
            0 => self.checker.members[&saved.id.epoch].clone(),
            _ if is_calm => self.survivors(),
            _ => return,
        };
        let is_held = |name: String| holders.iter().any(|&it| self.machines[it].disk.has_held(&name, since));
        // What this record left unpublished when the run stopped must wait for a resumption: see `check_stop_is_final`.
        let is_final =
            matches!(saved.outcome, Outcome::Stopped { .. }) && self.checker.complete.contains(&saved.id);
        let must_wait = |further: &Manifest| {
            let was_made = |new: &Manifest| {
                new.id.epoch.lineage == saved.id.epoch.lineage
                    && new.id.sequence > 0
                    && new.gvt == further.gvt
            };
            let may_restate =
                entry.published_gvt().is_none() && !self.checker.manifests_of(RUN).any(was_made);
            let is_own = further.id.epoch.lineage == saved.id.epoch.lineage && !may_restate;
            is_final && is_own && further.gvt > entry.gvt
        };
        for further in self.checker.manifests.values().filter(|it| it.gvt > saved.gvt && !must_wait(it)) {
            let is_readable = further.build == saved.build || further.state.is_empty();
            assert!(
                !(is_readable && is_whole(further, is_held)),
                "{} was passed over for {}",
                further.id,
                saved.id
            );
        }
    }

    /// A reader who is told of a stop has all the rows that there are. Only a resumption, the loss of the checkpoint or the
    /// finding of an earlier record's can change that.
    fn check_stop_is_final(&mut self, old: &Entry, new: &Entry, record: &Record) {
        let run = new.run();
        let is_stopped =
            matches!(old.outcome, Outcome::Stopped { .. }) && !self.checker.may_be_resumed.contains(&run);
        if new.outcome == Outcome::Running && !self.is_resuming(run) {
            self.checker.may_be_resumed.remove(&run);
        }
        if !is_stopped || new.gvt <= old.gvt || new.manifest.epoch.lineage != record.lineage() {
            return;
        }
        let since = self.checker.epochs_up_to(new.manifest.epoch);
        let members = &self.checker.members[&new.manifest.epoch];
        let is_held = |name: String| members.iter().any(|&it| self.machines[it].disk.has_held(&name, since));
        let is_earlier = |it: &Manifest| it.gvt == new.gvt && it.id.epoch.lineage != record.lineage();
        let was_found = self.checker.manifests_of(run).any(is_earlier);
        let last = self.checker.manifests_of(run).find(|it| it.id == old.manifest).expect("it was sent");
        assert!(was_found || !is_whole(last, is_held), "a stopped run has gained rows");
    }

    /// One record offers fewer rows than it did only if it had only found them, and either the run has stopped short of them
    /// or their manifest is out of reach.
    fn check_rows_stay(&self, old: &Entry, new: &Entry) {
        let was_offered = old.gvt <= self.plan.subject.truth.spec.end || old.published_gvt().is_some();
        if was_offered && new.gvt < old.gvt {
            let (name, epoch) = (manifest_name(RUN, old.manifest), new.manifest.epoch);
            let has_it =
                |&it: &MachineId| self.machines[it].disk.has_held(&name, self.checker.epochs_up_to(epoch));
            let was_saved = old.manifest.epoch.lineage == epoch.lineage;
            let will_pass =
                new.outcome == Outcome::Running && self.checker.members[&epoch].iter().any(has_it);
            assert!(!was_saved && !will_pass, "rows were taken back");
        }
    }

    fn check_saved(&mut self, entry: &Entry, saved: Arc<Manifest>) {
        self.check_prefix(&saved);
        let copies = saved.settings.copies;
        assert!(self.copies_of(RUN).contains(&(copies as usize)), "the run has lost its settings");

        self.mark_times(Mark::CopiesChanged, (copies != self.plan.settings.copies).into());
        if self.check_copies(&saved, matches!(saved.outcome, Outcome::Stopped { .. })) {
            self.checker.complete.insert(saved.id);
        }
        self.check_nothing_further(entry, &saved);
        let is_adopted =
            saved.id.sequence == 0 && self.checker.saved.as_ref().is_some_and(|last| last.gvt < saved.gvt);
        self.mark_times(Mark::UnpublishedManifestAdopted, is_adopted.into());
        self.mark_further_manifests(&saved);
        let went_back = self.checker.saved.as_ref().is_some_and(|last| last.gvt > saved.gvt);
        self.mark_times(Mark::WentBack, (went_back && entry.standing == Standing::CatchingUp).into());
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

    /// A new checkpoint's pieces have all their copies before its manifest is written anywhere, since any disk that has
    /// that manifest may later be believed. By the time that a deposed coordinator writes it, they may have been replaced.
    pub(super) fn check_new_checkpoint(&self, manifest: &Manifest) {
        let since = self.checker.epochs_up_to(manifest.id.epoch);
        let is_deposed = self
            .checker
            .run_of_epoch
            .iter()
            .any(|(&epoch, &run)| run == manifest.run() && self.checker.epochs_up_to(epoch) > since);
        for name in manifest.pieces().map(|piece| piece.id.to_string()) {
            let had_it = |it: &&Machine| {
                it.disk.holds(&name)
                    || it.disk.has_lost(&name, since)
                    || (is_deposed && it.tidied.contains(&name))
            };
            let copies = self.machines.iter().filter(had_it).count();
            assert!(
                copies >= manifest.settings.copies as usize,
                "{name} was listed with too few durable copies"
            );
        }
        let zones = |piece: &PieceRef| {
            BTreeSet::from_iter(piece.holders.iter().map(|it| self.plan.zone_of(machine_at(it)))).len()
        };
        let wanted = zones(&manifest.scenario).min(manifest.settings.copies as usize);
        let is_spread = manifest.state.iter().all(|state| zones(&state.piece) >= wanted);
        assert!(is_spread, "the copies of some state share a zone");
    }

    /// The system cannot know of a fault that struck after the epoch took its inventory, so such a copy still counts.
    fn has_copies(&self, manifest: &Manifest, name: &str) -> bool {
        let since = self.checker.epochs_up_to(manifest.id.epoch);
        let disks = self.machines.iter().map(|machine| &machine.disk);
        disks.filter(|disk| disk.holds(name) || disk.has_lost(name, since)).count()
            >= manifest.settings.copies as usize
    }

    /// A run that is stopped may list pieces that were lost after they had been saved. Says whether it lists none.
    fn check_copies(&self, manifest: &Manifest, may_list_lost_pieces: bool) -> bool {
        let name = manifest_name(manifest.run(), manifest.id);
        assert!(self.has_copies(manifest, &name), "{name} was published with too few durable copies");
        let mut short = manifest
            .pieces()
            .map(|piece| piece.id.to_string())
            .filter(|name| !self.has_copies(manifest, name));
        let Some(first) = short.next() else { return true };
        assert!(may_list_lost_pieces, "{first} was published with too few durable copies");
        let was_saved = |name: &str| {
            let mut made = self.checker.manifests.values().filter(|it| is_new_checkpoint(it));
            made.any(|earlier| earlier.pieces().any(|piece| piece.id.to_string() == name))
        };
        let since = self.checker.epochs_up_to(manifest.id.epoch);
        let members = self.checker.members[&manifest.id.epoch].iter().map(|&it| &self.machines[it].disk);
        for name in short.chain([first]) {
            assert!(was_saved(&name), "a stopped run lists a piece that was never saved");
            let is_in_reach = members.clone().any(|disk| disk.has_held(&name, since));
            assert!(!is_in_reach, "{name} was in reach, and was left with too few durable copies");
        }
        false
    }
}

pub fn is_whole(manifest: &Manifest, is_held: impl Fn(String) -> bool) -> bool {
    is_held(manifest_name(manifest.run(), manifest.id))
        && manifest.pieces().all(|piece| is_held(piece.id.to_string()))
}

/// Whether it lists pieces that its own epoch made, and is not a restatement.
pub fn is_new_checkpoint(manifest: &Manifest) -> bool {
    manifest.id.sequence > 0 || (manifest.gvt == manifest.spec.start && manifest.outcome == Outcome::Running)
}
