//! What a manifest keeps besides its own checkpoint.
//!
//! While a run is computed again, clients are still offered a checkpoint that it has yet to pass. Each of its manifests
//! carries that one along, so the last manifest alone is the account of all that the run must keep.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{Manifest, PieceRef};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Owed {
    /// They owe nothing themselves.
    pub checkpoints: Vec<Arc<Manifest>>,
    /// Those of their pieces that are not the manifest's own. One that was out of reach has no holders.
    pub pieces: Vec<PieceRef>,
}

impl Manifest {
    /// Its own pieces, and those that it owes.
    pub fn kept_pieces(&self) -> impl Iterator<Item = &PieceRef> {
        self.pieces().chain(&self.owed.pieces)
    }

    /// Replaces what it owes. The pieces are given their holders when it is published.
    pub fn owe(&mut self, checkpoints: impl IntoIterator<Item = Arc<Self>>) {
        let mut checkpoints = Vec::from_iter(checkpoints);
        for checkpoint in checkpoints.iter_mut().filter(|it| !it.owed.checkpoints.is_empty()) {
            Arc::make_mut(checkpoint).owed = Owed::default();
        }
        let mut listed = BTreeSet::from_iter(self.pieces().map(|piece| piece.id));
        let theirs = checkpoints.iter().flat_map(|it| it.pieces()).map(|piece| piece.id);
        let pieces = theirs.filter(|&piece| listed.insert(piece)).map(PieceRef::from).collect();
        self.owed = Owed { checkpoints, pieces };
    }

    /// For a new checkpoint, which has all the rows of any that is no further on.
    pub fn drop_passed_checkpoints(&mut self) {
        if !self.owed.checkpoints.is_empty() {
            let (owed, gvt) = (std::mem::take(&mut self.owed), self.gvt);
            self.owe(owed.checkpoints.into_iter().filter(|it| it.gvt > gvt));
        }
    }

    /// The checkpoints that it owes, with their pieces' last known holders.
    pub fn owed_checkpoints(&self) -> impl Iterator<Item = Self> {
        self.owed.checkpoints.iter().map(|checkpoint| {
            let held = self.kept_pieces().filter(|piece| !piece.holders.is_empty());
            let holders = BTreeMap::from_iter(held.map(|piece| (piece.id, &piece.holders)));
            let mut checkpoint = Self::clone(checkpoint);
            for piece in checkpoint.pieces_mut() {
                if let Some(holders) = holders.get(&piece.id) {
                    piece.holders.clone_from(holders);
                }
            }
            checkpoint
        })
    }
}
