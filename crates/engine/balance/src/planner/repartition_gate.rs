//! Whether to swap the whole layout for another.

use crate::placement::layout::Layout;
use crate::planner::input::{PlannerInput, PredictedLoad};

/// The part of an earlier saving that still counts one period later.
const FADING: f64 = 0.9;

/// Swaps once the time lost by not swapping has come to the cost of the moves, as one buys skis once
/// the rent has come to their price. A passing advantage therefore moves nothing.
#[derive(Default)]
pub struct RepartitionGate {
    regret: f64,
}

impl RepartitionGate {
    pub fn pays(&mut self, input: &PlannerInput, layout: &Layout, proposal: &Layout) -> bool {
        let time = PredictedLoad::new(input, proposal).time(input.capacity) * (1.0 + input.tolerance / 2.0);
        let saving = PredictedLoad::new(input, layout).time(input.capacity) - time;
        self.regret = (FADING * self.regret + saving).max(0.0);
        if saving <= 0.0 {
            return false;
        }

        let moves = proposal.owners.iter().zip(&layout.owners).filter(|(new, old)| new != old).count();
        let cost = 2.0 * moves as f64 * input.move_cost / input.capacity.machines.iter().sum::<f64>();
        let fits = || proposal.totals(input.bytes).iter().all(|&bytes| bytes <= input.byte_limit);
        let pays = self.regret > cost && fits();
        if pays {
            self.regret = 0.0;
        }
        pays
    }
}
