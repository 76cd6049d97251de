//! How far a sample's hours may be from those of all the trips. `journal/what-a-sample-cannot-tell.md` has the trials.
//!
//! A few headways of any wait may be chance, or a real queue that was let out early. A link errs in one direction for all
//! its vehicles, and each link errs by itself. So the doubts are summed on a link, and their squares over the links.

use bytemuck::{Pod, Zeroable, cast, cast_mut};
use tidewarp_model::Time;

use super::Traffic;
use super::intersection::Intersection;
use crate::{Edition, Network, Sample};

/// One for each approach, after the accounts.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, packed(4))]
struct Doubt {
    /// When the next vehicle could leave, if the link saved up no capacity.
    strictly: Time,
    ms: u64,
}

impl<N: Network> Traffic<N> {
    #[inline(always)]
    pub(super) fn doubted_sample(&self) -> Option<Sample> {
        self.network.sample().filter(|_| self.settings.edition >= Edition::Refinements)
    }
}

impl<N: Network> Intersection<'_, '_, N> {
    fn doubt_cell(&self, approach: u16) -> usize {
        let accounts = usize::from(self.model.keeps_accounts()) * usize::from(self.layout.approaches);
        self.model.cells_before_accounts(self.lp.constants, &self.layout) + accounts + usize::from(approach)
    }

    /// For a vehicle that leaves at `time`.
    #[inline(always)]
    pub fn add_doubt(&mut self, approach: u16, trip: u32, waited_ms: u32, time: Time) {
        let Some(sample) = self.model.doubted_sample() else { return };
        let (road, cell) = (self.for_sample(self.approach(approach), time), self.doubt_cell(approach));
        let (headway_ms, size) =
            (road.headway_despite(self.incidents(road.incidents), time), self.size_of(trip));
        let doubt: &mut Doubt = cast_mut(self.lp.cell_mut(cell));
        let behind_ms = { doubt.strictly }.saturating_sub(time - Time::from(waited_ms));
        doubt.ms += behind_ms.min(sample.doubtful_ms(headway_ms));
        doubt.strictly = time.max(doubt.strictly) + (size * f64::from(headway_ms)) as Time;
    }

    pub fn close_doubts(&mut self, total: usize) {
        for approach in (0..self.span.approaches).filter(|_| self.model.doubted_sample().is_some()) {
            let seconds = cast::<_, Doubt>(self.lp.cells()[self.doubt_cell(approach)]).ms / 1000;
            self.lp.add_to_total(total, seconds.saturating_mul(seconds));
        }
    }
}
