//! Whether to swap the whole layout for another.

use crate::layout::Layout;
use crate::problem::{Burden, Problem};

/// The part of an earlier saving that still counts one period later.
const FADING: f64 = 0.9;

/// Swaps once the time lost by not swapping has come to the cost of the moves, as one buys skis once
/// the rent has come to their price. A passing advantage therefore causes no upheaval.
#[derive(Default)]
pub struct Upheaval {
    regret: f64,
}

impl Upheaval {
    pub fn pays(&mut self, problem: &Problem, layout: &Layout, proposal: &Layout) -> bool {
        let time = Burden::new(problem, proposal).time(problem.capacity) * (1.0 + problem.tolerance / 2.0);
        let saving = Burden::new(problem, layout).time(problem.capacity) - time;
        self.regret = (FADING * self.regret + saving).max(0.0);
        if saving <= 0.0 {
            return false;
        }

        let moves = proposal.owners.iter().zip(&layout.owners).filter(|(new, old)| new != old).count();
        let cost = 2.0 * moves as f64 * problem.move_cost / problem.capacity.machines.iter().sum::<f64>();
        let fits = || proposal.totals(problem.bytes).iter().all(|&bytes| bytes <= problem.byte_limit);
        let pays = self.regret > cost && fits();
        if pays {
            self.regret = 0.0;
        }
        pays
    }
}
