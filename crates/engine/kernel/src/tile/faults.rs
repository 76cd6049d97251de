//! The faults of a tile's calls that have not been undone. Speculation may make any number of them.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use tidewarp_model::{LpId, Time};

use crate::cut::Fault;

/// What one takes beside its reason, in a tree whose nodes are half full.
const ENTRY_BYTES: usize = 128;

#[derive(Default)]
pub struct Faults {
    /// How many of an LP's calls have failed at one time, and why the first did.
    places: BTreeMap<(Time, LpId), (usize, String)>,
    bytes: usize,
}

impl Faults {
    #[cold]
    pub fn add(&mut self, Fault { time, lp, reason }: Fault) {
        let first = || {
            self.bytes += ENTRY_BYTES + reason.len();
            (0, reason)
        };
        self.places.entry((time, lp)).or_insert_with(first).0 += 1;
    }

    /// For an LP's newest call.
    pub fn undo(&mut self, time: Time, lp: LpId) {
        if let Entry::Occupied(mut place) = self.places.entry((time, lp)) {
            place.get_mut().0 -= 1;
            if place.get().0 == 0 {
                self.bytes -= ENTRY_BYTES + place.remove().1.len();
            }
        }
        if self.places.is_empty() {
            *self = Self::default();
        }
    }

    /// Once one has committed, the run will stop for that, and no later one matters.
    pub fn commit(&mut self, gvt: Time) {
        if let Some(first) = self.first_before(gvt) {
            *self = Self::default();
            self.add(first);
        }
    }

    pub fn first_before(&self, time: Time) -> Option<Fault> {
        self.iter().next().filter(|fault| fault.time < time)
    }

    pub fn iter(&self) -> impl Iterator<Item = Fault> {
        self.places.iter().flat_map(|(&(time, lp), (calls, reason))| {
            std::iter::repeat_n(Fault { time, lp, reason: reason.clone() }, *calls)
        })
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }
}
