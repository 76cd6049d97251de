//! The planner that cuts the wrapped map afresh, and takes the result if it repays its moves.

use crate::columns::Columns;
use crate::layout::Layout;
use crate::problem::{Burden, Problem};
use crate::upheaval::Upheaval;

/// How often the map is wrapped along each axis, which averages hot spots out before any cut.
const WRAPS: u32 = 3;

pub struct Recut {
    columns: Columns,
    proposal: Layout,
    upheaval: Upheaval,
}

impl Recut {
    pub fn new(layout: &Layout) -> Self {
        let wraps = if layout.lattice.is_a_row() { 1 } else { WRAPS };
        let columns = Columns::new(&layout.lattice, &layout.crew, wraps);
        Self { columns, proposal: layout.clone(), upheaval: Upheaval::default() }
    }

    pub fn improve(&mut self, problem: &Problem, layout: &mut Layout) {
        if Burden::new(problem, layout).is_tolerable(problem) {
            return;
        }
        self.proposal.adopt(&self.columns.cut(problem.demand, &problem.capacity.shares(&layout.crew)));
        if self.upheaval.pays(problem, layout, &self.proposal) {
            layout.adopt(&self.proposal.owners);
        }
    }
}
