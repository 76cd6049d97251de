//! Deletes what a checkpoint that has just been saved replaces.

use std::collections::BTreeSet;
use std::io;

use crate::{
    CheckpointId, Completeness, Contents, HistoryId, Manifest, PieceId, PieceKind, PieceStore, StoreError,
    manifest_name,
};

/// What has gone.
#[derive(Clone, Debug, Default)]
pub struct Tidied {
    pub manifests: Vec<CheckpointId>,
    pub pieces: BTreeSet<PieceId>,
    /// Whether the disk would not give up some file.
    pub has_failed: bool,
}

impl PieceStore<'_> {
    /// A checkpoint replaces only those of its own history that are no further on, and only if it is complete. One that
    /// is further on stays with all that it lists, however old its epoch. Parts are never deleted: every history of the
    /// run has the same.
    ///
    /// **No piece is left without a manifest to salvage it by.** So a disk that lacks the saved manifest keeps the last
    /// one that lists each of its pieces.
    pub fn tidy(self, saved: &Manifest, completeness: Completeness) -> io::Result<Tidied> {
        // A run with a manifest of an unknown version is not among the contents, since that may list any of its pieces.
        let Contents { manifests, mut pieces, .. } = self.contents_of(saved.run())?;
        let pieces_of =
            |manifest: &Manifest| manifest.pieces().map(|piece| piece.id).collect::<BTreeSet<_>>();
        let listed = pieces_of(saved);
        let has_saved = manifests.contains(&(saved.run(), saved.id))
            && (self.0.last_check(&manifest_name(saved.run(), saved.id)) == Some(true)
                || self.manifest(saved.run(), saved.id).is_ok());
        let needed = saved.kept_pieces().map(|piece| piece.id).take_while(|_| !has_saved);
        let mut unlisted = BTreeSet::from_iter(needed.filter(|piece| pieces.contains(piece)));
        saved.owed.pieces.iter().for_each(|piece| _ = pieces.remove(&piece.id));
        let is_replaced = |old: &Manifest| match completeness {
            Completeness::Incomplete => old.gvt == saved.gvt && pieces_of(old) == listed,
            _ => old.history() == saved.history() && old.gvt <= saved.gvt,
        };
        let mut tidied = Tidied::default();
        for (run, id) in manifests.into_iter().rev().filter(|&(_, id)| id != saved.id) {
            let is_needless = match self.manifest(run, id) {
                Ok(other) => {
                    let is_last_to_list =
                        other.kept_pieces().filter(|it| unlisted.remove(&it.id)).count() > 0;
                    let stays_whole = is_last_to_list || other.gvt > saved.gvt;
                    other.kept_pieces().take_while(|_| stays_whole).for_each(|it| _ = pieces.remove(&it.id));
                    !stays_whole && is_replaced(&other)
                }
                Err(StoreError::Damaged(_)) => true,
                // Within an epoch each checkpoint is further on than the last.
                Err(_) if id.epoch == saved.id.epoch => unlisted.is_empty(),
                Err(_) => {
                    pieces.retain(|piece| piece.kind.cut().is_some_and(|cut| cut.epoch > id.epoch.number));
                    false
                }
            };
            if is_needless && id < saved.id {
                match self.remove(&manifest_name(run, id)) {
                    Ok(()) => tidied.manifests.push(id),
                    Err(_) => tidied.has_failed = true,
                }
            }
        }
        let own_epoch = saved.id.epoch.number;
        let is_passed = |piece: &&PieceId| match (piece.kind, completeness) {
            (_, Completeness::Incomplete) => false,
            // A tail keeps the name of the cut that last added to it, however many cuts list it afterwards.
            (PieceKind::Tail(cut), Completeness::Behind) if cut.epoch != own_epoch => false,
            // A later epoch may be saving an earlier time, if it had to go further back.
            (kind, _) => kind.cut().is_some_and(|cut| cut.time <= saved.gvt && cut.epoch <= own_epoch),
        };
        for piece in pieces.difference(&listed).filter(|it| it.history == saved.history()).filter(is_passed) {
            self.remove_piece(*piece, &mut tidied);
        }
        Ok(tidied)
    }

    /// Removes what a submission left that was refused before it had a manifest. If some manifest is here, all stays.
    pub fn discard(self, history: HistoryId) -> io::Result<Tidied> {
        let (Contents { manifests, pieces, .. }, mut tidied) =
            (self.contents_of(history.run)?, Tidied::default());
        let is_its_scenario = |piece: &PieceId| (piece.history, piece.kind) == (history, PieceKind::Scenario);
        if manifests.is_empty() && pieces.iter().all(is_its_scenario) {
            pieces.into_iter().for_each(|piece| self.remove_piece(piece, &mut tidied));
        }
        Ok(tidied)
    }

    fn remove_piece(self, piece: PieceId, tidied: &mut Tidied) {
        match self.remove(&piece.to_string()) {
            Ok(()) => _ = tidied.pieces.insert(piece),
            Err(_) => tidied.has_failed = true,
        }
    }

    /// It succeeds if the file is gone already.
    pub fn remove(self, name: &str) -> io::Result<()> {
        self.0.delete(name).or_else(|it| if it.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(it) })
    }
}
