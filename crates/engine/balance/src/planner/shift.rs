//! The planner that shifts single tiles, and deals the torus afresh if that would do better.

use tidewarp_model::WorkerId;

use crate::placement::layout::Layout;
use crate::planner::input::PlannerInput;
use crate::planner::repartition_gate::RepartitionGate;
use crate::planner::slow_machines::SlowMachineFilter;
use crate::planner::{initial, transfer};

/// With this many machines whose workers share cores, a run is bound by messages more than by work. A tile
/// among strangers then costs more than an overload, unless that is gross.
const CROWDED_MACHINES: usize = 8;
const CROWDED_TOLERANCE: f64 = 3.0;

pub struct Shift {
    /// The owners that strays return to: the first that were seen, until the torus is dealt.
    homes: Option<Vec<WorkerId>>,
    /// Shifting alone leaves a compact start, or what a failure has left, with many neighbours.
    torus: Layout,
    repartition_gate: RepartitionGate,
    pub minds_crowding: bool,
    slow_machines: SlowMachineFilter,
}

impl Shift {
    pub fn new(layout: &Layout, minds_crowding: bool) -> Self {
        let mut torus = layout.clone();
        initial::deal(&mut torus, true);
        let slow_machines = SlowMachineFilter::new(layout.topology.machines.len());
        Self {
            homes: None,
            torus,
            repartition_gate: RepartitionGate::default(),
            minds_crowding,
            slow_machines,
        }
    }

    pub fn improve(&mut self, input: &PlannerInput, layout: &mut Layout) {
        let is_crowded =
            self.minds_crowding && input.capacity.crowded >= CROWDED_MACHINES && !layout.grid.is_a_row();
        let is_new_torus = is_crowded && self.slow_machines.review(input.capacity) && self.deal_torus(input);
        let homes = self.homes.get_or_insert_with(|| layout.owners.clone());
        if is_new_torus || self.repartition_gate.pays(input, layout, &self.torus) {
            layout.adopt(&self.torus.owners);
            homes.clone_from(&self.torus.owners);
        }
        let mut capacity = input.capacity.clone();
        for (machine, cores) in capacity.machines.iter_mut().enumerate() {
            if self.slow_machines.is_out(machine) {
                // Too little to be given a tile, but something to divide by.
                *cores = f64::EPSILON;
            }
        }
        let tolerance = if is_crowded { CROWDED_TOLERANCE } else { input.tolerance };
        transfer::improve(&PlannerInput { capacity: &capacity, tolerance, ..*input }, layout, homes);
    }

    /// Deals the torus among the machines that are not left out, and says whether their memory can hold it.
    fn deal_torus(&mut self, input: &PlannerInput) -> bool {
        let machines = self.torus.topology.machines.iter().cloned().enumerate();
        let included: Vec<_> =
            machines.filter(|(it, _)| !self.slow_machines.is_out(*it)).map(|(_, own)| own).collect();
        let counts: Vec<u32> = included.iter().map(|workers| workers.len() as u32).collect();
        let mut smaller = Layout::on(self.torus.grid.clone(), &counts);
        initial::deal(&mut smaller, true);
        if smaller.totals(input.bytes).iter().any(|&bytes| bytes > input.byte_limit) {
            self.slow_machines = SlowMachineFilter::new(self.torus.topology.machines.len());
            return false;
        }
        let workers: Vec<usize> = included.into_iter().flatten().collect();
        let owners: Vec<_> =
            smaller.owners.iter().map(|&owner| workers[owner as usize] as WorkerId).collect();
        self.torus.adopt(&owners);
        true
    }
}
