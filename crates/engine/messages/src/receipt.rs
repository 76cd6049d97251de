//! The news that every member has for the coordinator at each step of a checkpoint. A computer's head gathers it from its
//! siblings, so that the coordinator gets one packet from each computer.

use serde::{Deserialize, Serialize};
use tidewarp_checkpoint::{CheckpointId, PieceId, PieceKind};

use crate::{MachineCut, ToCoordinator};

/// Each stands for the [`ToCoordinator`] of its name.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Receipt {
    Ready,
    Cut(MachineCut),
    StateMade(PieceId),
    Kept(PieceId),
    ManifestKept(CheckpointId),
}

impl TryFrom<ToCoordinator> for Receipt {
    /// Any other news comes from few members, so nothing would join it.
    type Error = ToCoordinator;

    fn try_from(news: ToCoordinator) -> Result<Self, ToCoordinator> {
        Ok(match news {
            ToCoordinator::Ready => Self::Ready,
            ToCoordinator::Cut(cut) => Self::Cut(cut),
            ToCoordinator::StateMade(piece) => Self::StateMade(piece),
            ToCoordinator::Kept(piece) if matches!(piece.kind, PieceKind::State(_) | PieceKind::Scenario) => {
                Self::Kept(piece)
            }
            ToCoordinator::ManifestKept(id) => Self::ManifestKept(id),
            other => return Err(other),
        })
    }
}

impl From<Receipt> for ToCoordinator {
    fn from(receipt: Receipt) -> Self {
        match receipt {
            Receipt::Ready => Self::Ready,
            Receipt::Cut(cut) => Self::Cut(cut),
            Receipt::StateMade(piece) => Self::StateMade(piece),
            Receipt::Kept(piece) => Self::Kept(piece),
            Receipt::ManifestKept(id) => Self::ManifestKept(id),
        }
    }
}
