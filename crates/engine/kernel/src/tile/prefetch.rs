//! Bringing a tile into the cache, which it has left since its last visit.
//!
//! Each step reads what the one before it asked for, so they are taken in this order, while other tiles have their turns.

use tidewarp_model::Model;

use super::{Scratch, Tile};
use crate::Sweep;

/// With more LPs than this for each due event, too few of them are read for all to be worth loading.
const LPS_FOR_EACH_EVENT: usize = 3;

impl<M: Model> Tile<M> {
    pub fn prefetch_keys(&self, scratch: &mut Scratch<M>) {
        self.pending.prefetch_keys(&mut scratch.lines);
    }

    pub fn prefetch_events(&mut self, sweep: Sweep, scratch: &mut Scratch<M>) {
        self.pending.make_due(sweep);
        self.pending.prefetch_slots(&mut scratch.lines);
        if self.pending.due().len() * LPS_FOR_EACH_EVENT >= self.lps.ids.len() {
            self.lps.prefetch_records(&mut scratch.lines);
            scratch.model.prefetch_tile(&self.constants, &mut scratch.lines);
        }
    }

    pub fn prefetch_lps(&mut self, scratch: &mut Scratch<M>) {
        self.pending.empty_inbox();
        let (model, due) = (&*scratch.model, self.pending.due());
        for key in due.iter().skip(std::mem::replace(&mut self.prefetched, due.len())) {
            let event = self.pending.get(key.slot);
            self.lps.prefetch(model, &self.constants, event.lp, &event.payload, &mut scratch.lines);
            // Without cells, the LP's record has only just been asked for, and must not be waited for.
            if size_of::<M::Cell>() > 0 {
                let chain = *self.lps.chain(self.lps.index(event.lp));
                if chain.may_be_straggler(event.time) {
                    scratch.history.addresses(chain).for_each(|address| scratch.lines.add(address));
                }
            }
        }
    }
}
