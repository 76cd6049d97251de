//! Which of the damage that readers meet is news to the coordinator.
//!
//! Each report costs an epoch. A manifest goes on naming the last holders of a piece that is lost, so readers who ask
//! for it would otherwise end one epoch after another, and the run could never compute it again.

use std::collections::BTreeSet;

use tidewarp_checkpoint::{PieceId, RunId};

#[derive(Default)]
pub struct Damage {
    /// The run of the last stocktaking, and those of its pieces that the coordinator believes to be intact here.
    vouched: Option<(RunId, BTreeSet<PieceId>)>,
    /// The last run found to have a damaged file, and how many such finds there have been.
    pub report: Option<(RunId, u32)>,
}

impl Damage {
    pub fn take_stock(&mut self, run: RunId, pieces: &[PieceId]) {
        self.vouched = Some((run, pieces.iter().copied().collect()));
    }

    pub fn note_kept(&mut self, piece: PieceId) {
        if let Some(vouched) = self.vouched_of(piece.run) {
            vouched.insert(piece);
        }
    }

    pub fn note_found(&mut self, piece: PieceId) {
        if self.vouched_of(piece.run).is_none_or(|vouched| vouched.remove(&piece)) {
            self.report = Some((piece.run, self.report.map_or(0, |(_, finds)| finds) + 1));
        }
    }

    fn vouched_of(&mut self, run: RunId) -> Option<&mut BTreeSet<PieceId>> {
        self.vouched.as_mut().filter(|(of, _)| *of == run).map(|(_, pieces)| pieces)
    }
}
