//! The planner that shifts single tiles, and deals the torus afresh if that would do better.

use crate::layout::Layout;
use crate::problem::Problem;
use crate::upheaval::Upheaval;
use crate::{WorkerId, placement, transfer};

pub struct Shift {
    /// The owners that strays return to: the first that were seen, until the torus is dealt.
    homes: Option<Vec<WorkerId>>,
    /// Shifting alone leaves a compact start, or what a failure has left, with many neighbours.
    torus: Layout,
    upheaval: Upheaval,
}

impl Shift {
    pub fn new(layout: &Layout) -> Self {
        let mut torus = layout.clone();
        placement::deal(&mut torus, true);
        Self { homes: None, torus, upheaval: Upheaval::default() }
    }

    pub fn improve(&mut self, problem: &Problem, layout: &mut Layout) {
        let homes = self.homes.get_or_insert_with(|| layout.owners.clone());
        if self.upheaval.pays(problem, layout, &self.torus) {
            layout.adopt(&self.torus.owners);
            homes.clone_from(&self.torus.owners);
        }
        transfer::improve(problem, layout, homes);
    }
}
