//! What a worker hands over at a cut, and the audit that all the workers' sums must pass.

use std::ops::AddAssign;

use serde::{Deserialize, Serialize};
use tidewarp_model::{LpId, TileId, Time};

pub struct Cut {
    /// Each tile's state, ready for [`crate::Kernel::adopt`], but for those that the clock took. There is none in the closing cut's bytes.
    pub tiles: Vec<(TileId, Vec<u8>)>,
    /// For each table, the rows since the last cut, but for those that the clock took. Each LP's are in order.
    pub rows: Vec<Vec<u64>>,
    pub sums: CutSums,
}

/// Sums over everything before a cut. Hashes and totals wrap.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct CutSums {
    pub events: u64,
    /// The fingerprints of the committed events.
    pub event_digest: u64,
    /// The audit hashes of the first events and of all that committed events sent, less those of the committed events.
    pub owed: u64,
    /// The audit hashes of the events sent before the cut and due at or after it.
    pub pending: u64,
    /// Of the rows that committed events have emitted since the last cut. Only the sum over all workers has that meaning,
    /// since a tile takes its rows along when it moves.
    pub row_bytes: u64,
    pub totals: Vec<u64>,
    /// The earliest error in a committed event.
    pub fault: Option<Fault>,
}

impl CutSums {
    /// Over all tiles, whatever was sent has either committed or is pending, once.
    pub fn pass_audit(&self) -> bool {
        self.owed == self.pending
    }
}

impl AddAssign for CutSums {
    fn add_assign(&mut self, other: Self) {
        self.events = self.events.wrapping_add(other.events);
        self.event_digest = self.event_digest.wrapping_add(other.event_digest);
        self.owed = self.owed.wrapping_add(other.owed);
        self.pending = self.pending.wrapping_add(other.pending);
        self.row_bytes = self.row_bytes.wrapping_add(other.row_bytes);
        self.totals.resize(self.totals.len().max(other.totals.len()), 0);
        self.totals.iter_mut().zip(other.totals).for_each(|(total, more)| *total = total.wrapping_add(more));
        self.fault = self.fault.take().into_iter().chain(other.fault).min_by_key(Fault::place);
    }
}

/// A handler's panic, or its report of an impossible state.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Fault {
    pub time: Time,
    pub lp: LpId,
    pub reason: String,
}

impl Fault {
    pub(crate) fn place(&self) -> (Time, LpId) {
        (self.time, self.lp)
    }
}
