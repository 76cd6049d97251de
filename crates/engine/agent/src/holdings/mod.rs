//! What an agent's disk should hold, what of that is missing or damaged, and how much the coordinator has been told.

use std::cell::OnceCell;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tidewarp_catalog::Entry;
use tidewarp_checkpoint::{
    Address, CheckpointId, DiskSummary, EpochId, FileId, Flaws, Manifest, ManifestSummary, PieceId,
    PieceKind, RunId, Share, Tidied,
};
use tidewarp_coordinator::Record;
use tidewarp_messages::{HeldManifest, HoldingsUpdate, RunHoldings};

/// About 100 kB.
const RUNS_IN_AN_UPDATE: usize = 1024;

pub struct Holdings {
    machine: Address,
    runs: BTreeMap<RunId, Run>,
    /// Rises with every change, so that a heartbeat need carry only what the coordinator lacks.
    version: u64,
    /// Each run under the version of its last change.
    changes: BTreeMap<u64, RunId>,
    /// The runs that may have files in doubt.
    doubtful: BTreeSet<RunId>,
    /// See [`tidewarp_messages::DiskFault::voids_copies`].
    is_void: bool,
}

#[derive(Default)]
struct Run {
    /// One for each manifest.
    shares: Vec<Share>,
    /// The pieces that no manifest here asks for, such as those that a rescue has brought. Other machines may count on them all the same.
    unasked: BTreeSet<PieceId>,
    /// Whether one of those has come since the last freeing, and no manifest since.
    has_new_piece: bool,
    /// Those of all these files that are missing or damaged, and how many ever were.
    bad: BTreeSet<FileId>,
    losses: u32,
    /// Files whose reads have failed. They count as no copies, and as no proof of absence either.
    in_doubt: BTreeSet<FileId>,
    /// Those that ever were, or were bad. A read that keeps failing is logged once, however often the file is written anew.
    doubted: BTreeSet<FileId>,
    is_unreadable: bool,
    has_scenario: bool,
    has_surplus: bool,
    /// Kept until the run changes, since every scrub asks for it.
    expected: OnceCell<Arc<[FileId]>>,
    changed_at: u64,
}

impl Run {
    fn files(&self) -> impl Iterator<Item = FileId> {
        let unasked = self.unasked.iter().copied().map(FileId::Piece);
        self.shares.iter().flat_map(|share| &share.files).copied().chain(unasked)
    }

    /// A share that loses a piece no longer counts as whole.
    fn forget(&mut self, gone: &BTreeSet<FileId>) {
        self.shares.retain(|it| !gone.contains(&FileId::Manifest(it.manifest.history.run, it.manifest.id)));
        for share in self.shares.iter_mut().filter(|it| it.files.iter().any(|file| gone.contains(file))) {
            share.files.retain(|file| !gone.contains(file));
            share.own_copysets.clear();
        }
        self.unasked.retain(|&piece| !gone.contains(&FileId::Piece(piece)));
        self.in_doubt.retain(|file| !gone.contains(file));
        self.has_scenario &= !gone.iter().any(is_scenario);
        self.review_files();
    }

    /// After a change of the shares, or the removal of pieces.
    fn review_files(&mut self) {
        for file in self.shares.iter().flat_map(|share| &share.files) {
            if let FileId::Piece(piece) = file {
                self.unasked.remove(piece);
            }
        }
        self.has_new_piece &= self.unasked.iter().any(|it| it.kind != PieceKind::Scenario);
        self.bad = self.files().filter(|file| self.bad.contains(file)).collect();
        self.doubted = self.files().filter(|file| self.doubted.contains(file)).collect();
    }

    /// Those whose manifests can still be read.
    fn readable_shares(&self) -> impl Iterator<Item = &Share> {
        self.shares
            .iter()
            .filter(|it| !self.bad.contains(&FileId::Manifest(it.manifest.history.run, it.manifest.id)))
    }

    /// The files of any other may be being tidied away.
    fn newest_share(&self) -> Option<&Share> {
        self.shares.iter().max_by_key(|share| share.manifest.id)
    }

    fn bad_file_of(&self, share: &Share) -> Option<FileId> {
        share.files.iter().copied().find(|file| self.bad.contains(file))
    }

    fn describe(&self, is_void: bool) -> RunHoldings {
        let describe = |share: &Share| HeldManifest {
            summary: share.manifest.clone(),
            copysets: share.copysets,
            layout: share.layout,
            own_copysets: if is_void || self.bad_file_of(share).is_some() {
                BTreeSet::new()
            } else {
                share.own_copysets.clone()
            },
            groups: share.groups.clone(),
            owed: share.owed.clone(),
        };
        let &Self { losses, is_unreadable, has_scenario, has_surplus, has_new_piece, .. } = self;
        let bytes = self.newest_share().map_or(0, |share| share.bytes);
        RunHoldings {
            manifests: self.readable_shares().map(describe).collect(),
            bytes,
            losses,
            has_scenario: has_scenario && !is_void && !self.bad.iter().any(is_scenario),
            has_surplus: has_surplus || has_new_piece,
            flawed: self.newest_share().filter(|it| self.bad_file_of(it).is_some()).map(|it| it.manifest.id),
            is_unreadable,
        }
    }
}

fn is_scenario(file: &FileId) -> bool {
    matches!(file, FileId::Piece(it) if it.kind == PieceKind::Scenario)
}

impl Holdings {
    pub fn new(machine: Address, disk: DiskSummary) -> Self {
        let mut holdings = Self {
            machine,
            runs: BTreeMap::new(),
            version: 0,
            changes: BTreeMap::new(),
            doubtful: BTreeSet::new(),
            is_void: false,
        };
        holdings.take_in(disk);
        holdings
    }

    pub fn take_in(&mut self, disk: DiskSummary) {
        let DiskSummary { shares, in_doubt, unreadable, with_pieces, with_surplus, unasked, .. } = disk;
        let mut gained = with_pieces;
        gained.extend(shares.iter().map(|share| share.manifest.history.run));
        for run in gained {
            // A run that it knew may have gained pieces that a repair has looked for in vain.
            let was_known = self.runs.contains_key(&run);
            self.change(run).losses += u32::from(was_known);
        }
        for share in shares {
            let run = self.change(share.manifest.history.run);
            run.shares.retain(|known| known.manifest.id != share.manifest.id);
            run.shares.push(share);
        }
        self.doubtful.extend(in_doubt.iter().map(|file| file.run()));
        in_doubt.into_iter().for_each(|file| _ = self.change(file.run()).in_doubt.insert(file));
        unasked.into_iter().for_each(|piece| _ = self.change(piece.history.run).unasked.insert(piece));
        with_surplus.into_iter().for_each(|run| self.set_surplus(run, true));
        unreadable.into_iter().for_each(|run| self.change(run).is_unreadable = true);
        self.version += 1;
    }

    pub fn version(&self) -> u64 {
        self.version
    }

    /// For a run that has been deleted, which the coordinator forgets by itself.
    pub fn forget(&mut self, run: RunId) {
        if let Some(old) = self.runs.remove(&run) {
            self.changes.remove(&old.changed_at);
        }
        self.doubtful.remove(&run);
    }

    pub fn set_void(&mut self, is_void: bool) {
        if std::mem::replace(&mut self.is_void, is_void) != is_void {
            Vec::from_iter(self.runs.keys().copied())
                .into_iter()
                .for_each(|run| self.change(run).losses += 1);
        }
    }

    pub fn since(&self, since: u64, mut writing: Vec<RunId>) -> HoldingsUpdate {
        let mut changed = self.changes.range(since.saturating_add(1)..);
        let runs = changed
            .by_ref()
            .take(RUNS_IN_AN_UPDATE)
            .map(|(_, run)| (*run, self.runs[run].describe(self.is_void)))
            .collect();
        let next = changed.next().map(|(version, _)| version);
        writing.extend(
            self.files_in_doubt().filter(|file| matches!(file, FileId::Manifest(..))).map(FileId::run),
        );
        let version = next.map_or(self.version, |next| next - 1);
        HoldingsUpdate { since, version, is_partial: next.is_some(), runs, writing }
    }

    /// Whether so much has changed since that it should not wait for the next heartbeat.
    pub fn has_backlog(&self, since: u64) -> bool {
        self.changes.range(since.saturating_add(1)..).nth(RUNS_IN_AN_UPDATE / 4).is_some()
    }

    /// The last few, which the coordinator may have yet to hear of.
    pub fn lately_changed(&self) -> impl Iterator<Item = RunId> {
        self.changes.values().rev().take(RUNS_IN_AN_UPDATE / 16).copied()
    }

    pub fn add_manifest(&mut self, manifest: &Manifest) {
        let share = Share::of(manifest, &self.machine);
        let run = self.change(manifest.run());
        // Only an opening manifest gives pieces other holders.
        if manifest.id.sequence == 0 {
            let (had, keeps) = (BTreeSet::from_iter(run.files()), BTreeSet::from_iter(&share.files));
            let mut listed = manifest
                .kept_pieces()
                .filter(|it| it.id.kind != PieceKind::Scenario)
                .map(|it| FileId::Piece(it.id));
            run.has_surplus |= listed.any(|file| had.contains(&file) && !keeps.contains(&file));
        }
        run.shares.retain(|known| known.manifest.id != manifest.id);
        run.shares.push(share);
        run.review_files();
    }

    pub fn set_surplus(&mut self, run: RunId, has_surplus: bool) {
        let run = self.change(run);
        (run.has_surplus, run.has_new_piece) = (has_surplus, false);
    }

    /// As they begin to be removed, so that no scrub takes them for lost.
    pub fn note_freed(&mut self, run: RunId, pieces: &[PieceId]) {
        let run = self.change(run);
        run.forget(&pieces.iter().copied().map(FileId::Piece).collect());
        run.has_surplus = true;
    }

    /// The saved checkpoint has its copies, so an unasked piece that is lost is no longer missed.
    pub fn note_tidied(&mut self, id: RunId, tidied: &Tidied) {
        let run = self.change(id);
        let unasked = run
            .unasked
            .iter()
            .filter(|&&it| tidied.pieces.contains(&it) || run.bad.contains(&FileId::Piece(it)));
        let manifests = tidied.manifests.iter().map(|&it| FileId::Manifest(id, it));
        run.forget(&unasked.copied().map(FileId::Piece).chain(manifests).collect());
        run.has_surplus |= tidied.has_failed;
    }

    /// Forgets the lost files that only replaced manifests ask for. Nothing will write them again, and no tidying will find them to remove.
    pub fn forget_replaced(&mut self, saved: impl Fn(RunId) -> Option<CheckpointId>) {
        for id in Vec::from_iter(self.runs.iter().filter(|(_, run)| !run.bad.is_empty()).map(|(&id, _)| id)) {
            let (run, saved) = (&self.runs[&id], saved(id));
            let files_of = |are_replaced: bool| {
                let shares =
                    run.shares.iter().filter(move |it| (Some(it.manifest.id) < saved) == are_replaced);
                BTreeSet::from_iter(shares.flat_map(|it| &it.files).copied())
            };
            // Nor does anything need what a submission left that was never saved.
            let left = run.unasked.iter().copied().map(FileId::Piece).filter(|_| saved.is_none());
            let needless = BTreeSet::from_iter(files_of(true).into_iter().chain(left));
            let lost = &(&(&needless & &run.bad) - &files_of(false)) - &run.in_doubt;
            if !lost.is_empty() {
                self.change(id).forget(&lost);
            }
        }
    }

    /// It replaces all that was known of the run.
    pub fn take_inventory(
        &mut self,
        run: RunId,
        manifests: &[Manifest],
        pieces: &[PieceId],
        in_doubt: Vec<FileId>,
    ) {
        self.doubtful.extend(in_doubt.first().map(|_| run));
        let shares = manifests.iter().map(|manifest| Share::of(manifest, &self.machine)).collect();
        let (run, intact) = (self.change(run), BTreeSet::from_iter(pieces));
        run.has_scenario = pieces.iter().any(|piece| piece.kind == PieceKind::Scenario);
        (run.shares, run.in_doubt) = (shares, in_doubt.into_iter().collect());
        run.has_surplus |= Share::unasked(&run.shares, pieces).next().is_some();
        run.unasked = pieces.iter().copied().collect();
        run.bad =
            run.files().filter(|file| matches!(file, FileId::Piece(it) if !intact.contains(it))).collect();
        run.review_files();
    }

    /// See [`RunHoldings::losses`].
    pub fn losses(&self, run: RunId) -> u32 {
        self.runs.get(&run).map_or(0, |run| run.losses)
    }

    /// For one that has just been written.
    pub fn add_new_piece(&mut self, piece: PieceId) {
        if !self.is_expected(FileId::Piece(piece)) {
            let run = self.change(piece.history.run);
            run.unasked.insert(piece);
            run.has_new_piece |= piece.kind != PieceKind::Scenario;
        }
        self.add_piece(piece);
    }

    pub fn add_piece(&mut self, piece: PieceId) {
        self.end_doubt(FileId::Piece(piece));
        if piece.kind == PieceKind::Scenario {
            self.change(piece.history.run).has_scenario = true;
        }
        if self.runs.get_mut(&piece.history.run).is_some_and(|run| run.bad.remove(&FileId::Piece(piece))) {
            self.change(piece.history.run);
        }
    }

    /// For each run, all that should be on the disk, but for what is already known not to be.
    pub fn expected_files(&self) -> Vec<Arc<[FileId]>> {
        let of_run = |run: &Run| {
            BTreeSet::from_iter(run.files().filter(|file| !run.bad.contains(file))).into_iter().collect()
        };
        self.runs.values().map(|run| run.expected.get_or_init(|| of_run(run)).clone()).collect()
    }

    pub fn files_in_doubt(&self) -> impl Iterator<Item = FileId> {
        self.doubtful.iter().filter_map(|run| self.runs.get(run)).flat_map(|run| &run.in_doubt).copied()
    }

    /// `pieces` and `manifests` were in doubt, and have proved intact.
    pub fn take_scrub(&mut self, flaws: &Flaws, pieces: &[PieceId], manifests: &[Manifest]) {
        flaws.in_doubt.iter().for_each(|&file| self.note_doubt(file));
        for &file in &flaws.bad {
            self.end_doubt(file);
            self.note_bad(file, true);
        }
        pieces.iter().for_each(|&piece| _ = self.restore(FileId::Piece(piece)));
        for manifest in manifests {
            let file = FileId::Manifest(manifest.run(), manifest.id);
            if self.restore(file) && !self.is_expected(file) {
                self.add_manifest(manifest);
            }
        }
    }

    pub fn note_doubt(&mut self, file: FileId) {
        if self.is_expected(file) {
            self.doubtful.insert(file.run());
            let run = self.runs.entry(file.run()).or_default();
            run.in_doubt.insert(file);
            let is_first = run.doubted.insert(file);
            self.note_bad(file, is_first);
        }
    }

    /// Says whether the file was still in doubt.
    fn end_doubt(&mut self, file: FileId) -> bool {
        self.runs.get_mut(&file.run()).is_some_and(|run| run.in_doubt.remove(&file))
    }

    fn restore(&mut self, file: FileId) -> bool {
        let was_in_doubt = self.end_doubt(file);
        if was_in_doubt {
            let run = self.change(file.run());
            run.bad.remove(&file);
            run.losses += 1;
        }
        was_in_doubt
    }

    fn is_expected(&self, file: FileId) -> bool {
        self.runs.get(&file.run()).is_some_and(|run| run.files().any(|other| other == file))
    }

    fn note_bad(&mut self, file: FileId, is_worth_logging: bool) {
        if self.is_expected(file) && !self.runs[&file.run()].bad.contains(&file) {
            let run = self.change(file.run());
            run.losses += u32::from(run.bad.insert(file));
            run.doubted.insert(file);
            // Only a freeing shows that nobody needs it.
            run.has_new_piece |= matches!(file, FileId::Piece(it) if run.unasked.contains(&it));
            if is_worth_logging && run.newest_share().is_some_and(|share| share.files.contains(&file)) {
                tracing::warn!(%file, "a saved file is missing or damaged");
            }
        }
    }

    /// One that the epoch's latest manifest counts on.
    pub fn bad_file_of(&self, run: RunId, epoch: EpochId) -> Option<FileId> {
        let run = self.runs.get(&run)?;
        run.bad_file_of(run.newest_share().filter(|share| share.manifest.id.epoch == epoch)?)
    }

    pub fn bad_files(&self) -> usize {
        self.runs.values().map(|run| run.bad.len()).sum()
    }

    pub fn has_manifest(&self, manifest: &Manifest) -> bool {
        self.manifests(manifest.run()).any(|it| it.id == manifest.id)
    }

    pub fn is_ahead_of(&self, entry: &Entry) -> bool {
        self.manifests(entry.run()).any(|manifest| entry.is_behind(manifest))
    }

    /// For a run with no entry: whether the catalog is yet to get one from the manifests here. A run that began under
    /// this record was never acknowledged, and does not count.
    pub fn is_unentered(&self, record: &Record, run: RunId) -> bool {
        self.manifests(run)
            .any(|it| it.id.epoch.lineage != record.lineage() || record.has_forgotten(it.id.epoch))
    }

    fn manifests(&self, run: RunId) -> impl Iterator<Item = &ManifestSummary> {
        self.runs.get(&run).into_iter().flat_map(Run::readable_shares).map(|share| &share.manifest)
    }

    fn change(&mut self, run: RunId) -> &mut Run {
        self.version += 1;
        self.changes.insert(self.version, run);
        let run = self.runs.entry(run).or_default();
        run.expected.take();
        self.changes.remove(&std::mem::replace(&mut run.changed_at, self.version));
        run
    }
}

#[cfg(test)]
mod tests;
