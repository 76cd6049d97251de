//! The planner that cuts the wrapped map afresh, and takes the result if it repays its moves.

use crate::columns::Columns;
use crate::input::{PlannerInput, PredictedLoad};
use crate::layout::Layout;
use crate::repartition_gate::RepartitionGate;

/// How often the map is wrapped along each axis, which averages hot spots out before any cut.
const WRAPS: u32 = 3;

pub struct Recut {
    columns: Columns,
    proposal: Layout,
    repartition_gate: RepartitionGate,
}

impl Recut {
    pub fn new(layout: &Layout) -> Self {
        let wraps = if layout.grid.is_a_row() { 1 } else { WRAPS };
        let columns = Columns::new(&layout.grid, &layout.topology, wraps);
        Self { columns, proposal: layout.clone(), repartition_gate: RepartitionGate::default() }
    }

    pub fn improve(&mut self, input: &PlannerInput, layout: &mut Layout) {
        if PredictedLoad::new(input, layout).is_tolerable(input) {
            return;
        }
        self.proposal.adopt(&self.columns.cut(input.demand, &input.capacity.shares(&layout.topology)));
        if self.repartition_gate.pays(input, layout, &self.proposal) {
            layout.adopt(&self.proposal.owners);
        }
    }
}
