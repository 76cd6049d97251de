//! The last cut, which closes every LP where it lies.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;

use tidewarp_model::{Effects, Envelope, LpId, Model, Phase};

use super::for_good::offer_rows;
use super::{Scratch, Tile};
use crate::Clock;
use crate::cut::{Cut, CutSums, Fault};
use crate::pending::annihilate;

impl<M: Model> Tile<M> {
    /// Takes the LPs in order, whatever their tiles, so that their rows come sorted and can leave as they come.
    pub fn close_all(tiles: &mut [Self], scratch: &mut Scratch<M>, cut: &mut Cut, clock: &mut dyn Clock) {
        let room = |table| Vec::with_capacity(tiles.iter().map(|tile| tile.row_words(table)).sum());
        cut.rows = (0..scratch.spec.tables.len()).map(room).collect();
        let mut unhandled: Vec<_> = tiles.iter_mut().map(|tile| tile.end(scratch, cut)).collect();
        let mut lps: Vec<_> = tiles.iter().map(|tile| tile.lps.ids.iter()).collect();
        let firsts = lps.iter_mut().enumerate().filter_map(|(slot, lps)| Some(Reverse((lps.next()?, slot))));
        let mut turns: BinaryHeap<_> = firsts.collect();
        std::mem::swap(&mut cut.rows, &mut scratch.final_effects.rows);
        while let Some(mut turn) = turns.peek_mut() {
            let Reverse((lp, slot)) = *turn;
            let fault = tiles[slot].close(lp, &mut unhandled[slot], scratch, clock);
            cut.sums += CutSums { fault, ..CutSums::default() };
            match lps[slot].next() {
                Some(next) => *turn = Reverse((next, slot)),
                None => _ = PeekMut::pop(turn),
            }
        }
        std::mem::swap(&mut cut.rows, &mut scratch.final_effects.rows);
        scratch.row_bytes += std::mem::take(&mut scratch.final_effects.row_bytes) as i64;
        cut.sums += CutSums { totals: scratch.final_effects.totals.clone(), ..CutSums::default() };
    }

    /// Adds the tile's sums and rows to the cut, and gives up its events, the last LP's first.
    fn end(&mut self, scratch: &mut Scratch<M>, cut: &mut Cut) -> Vec<Envelope<M::Event>> {
        let mut events = self.pending.take_all();
        events.reserve_exact(self.orphans.len());
        events.append(&mut self.orphans);
        annihilate(&mut events);
        events.sort_unstable_by_key(|&event| Reverse((event.lp, event)));
        self.hand_over(scratch.spec.end + 1, self.sums, &events, &scratch.spec, cut);
        self.take_rows(scratch.spec.end + 1, &scratch.spec, &mut cut.rows);
        self.rows.fill(Vec::new());
        cut.tiles.push((self.id, scratch.writer.finish()));
        events
    }

    fn close(
        &mut self,
        lp: LpId,
        events: &mut Vec<Envelope<M::Event>>,
        scratch: &mut Scratch<M>,
        clock: &mut dyn Clock,
    ) -> Option<Fault> {
        let Scratch { model, spec, final_effects: effects, spare_journal, .. } = scratch;
        let own = std::iter::from_fn(|| events.pop_if(|event| { event.lp } == lp));
        let unhandled: Vec<_> = own.map(|event| (event.time, event.payload)).collect();
        let (memory, take_rows) = (self.lps.memory(lp, &self.constants), |effects: &mut Effects<M>| {
            _ = offer_rows(&mut effects.rows, clock)
        });
        memory.run_for_good(Phase::Close, spec.end, spare_journal, effects, take_rows, |context| {
            model.close(context, &unhandled)
        });
        effects.fault.take().map(|reason| Fault { time: spec.end, lp, reason })
    }
}
