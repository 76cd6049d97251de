//! What is said to restore the copies of a run that is not at work, and to free those that are surplus.

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidewarp_checkpoint::{Address, CheckpointId, Group, Manifest, Outcome, Parcel, PieceId, RunId};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Repair {
    /// From the coordinator, which repeats it until it is answered.
    Order(Order),
    Done {
        number: u64,
        has_succeeded: bool,
    },
    /// From a machine that has an order, to one that has files. No two of its errands have the same number.
    Ask {
        run: RunId,
        number: u64,
        want: Want,
    },
    Give {
        run: RunId,
        number: u64,
        gift: Gift,
    },
    /// The sender is still at work on something that it was asked for.
    Wait,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Order {
    pub number: u64,
    pub run: RunId,
    /// The one that the record names.
    pub manifest: CheckpointId,
    /// A machine that has that, and the scenario.
    pub source: Address,
    pub step: Step,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Step {
    /// Get the pieces that the machine gains by the new manifest, as far as they come from this order's source.
    Fill(Arc<Restatement>),
    /// Get whatever else that manifest names it for, and then keep the manifest.
    Write(Arc<Restatement>),
    /// Remove what the manifest replaces, and whatever its holders prove that they have. These keep the scenario.
    Free { keepers: Vec<Address> },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Want {
    Manifest(CheckpointId),
    Piece(PieceId),
    /// That these are read from the device, and found intact.
    Proof(Vec<PieceId>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Gift {
    Manifest(Arc<Manifest>),
    Piece(PieceId, Parcel),
    /// With where the giver is.
    Proof {
        zone: Option<Arc<str>>,
        chassis: u128,
    },
    Refusal,
}

/// How the same checkpoint gets other holders. Each of those works out the new manifest from the old one.
#[derive(Debug, Serialize, Deserialize)]
pub struct Restatement {
    pub id: CheckpointId,
    pub moves: Vec<Move>,
    /// They keep the scenario and the manifest, as does every holder of a piece.
    pub spares: Vec<Address>,
    /// The rest is what the catalog says of the run, so that its manifests alone would say the same.
    pub outcome: Outcome,
    pub copies: u32,
    pub is_held: bool,
    pub is_catching_up: bool,
    pub submitted: u64,
}

/// Of all the pieces that one group holds.
#[derive(Debug, Serialize, Deserialize)]
pub struct Move {
    pub from: Group,
    pub to: Group,
    pub source: Address,
}

impl Restatement {
    pub fn move_of(&self, group: &Group) -> Option<&Move> {
        self.moves.iter().find(|it| it.from == *group)
    }

    pub fn of(&self, old: &Manifest) -> Manifest {
        let mut new = Manifest {
            id: self.id,
            restated_from: old.cut_under(),
            submitted_at: if old.submitted_at == 0 { self.submitted.max(1) } else { old.submitted_at },
            outcome: self.outcome.clone(),
            is_catching_up: self.is_catching_up && !old.is_final(),
            ..old.clone()
        };
        (new.settings.copies, new.settings.held) = (self.copies, self.is_held);
        let mut keepers = BTreeSet::from_iter(self.spares.iter().cloned());
        let mut owed = std::mem::take(&mut new.owed.pieces);
        for piece in new.pieces_mut().chain(&mut owed) {
            if let Some(group) = piece.group() {
                piece.holders = self.move_of(&group).map_or(&group, |it| &it.to).to_vec();
                keepers.extend(piece.holders.iter().cloned());
            }
        }
        (new.scenario.holders, new.owed.pieces) = (keepers.into_iter().collect(), owed);
        new
    }
}
