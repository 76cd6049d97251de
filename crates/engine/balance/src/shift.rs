//! The planner that shifts single tiles, and deals the torus afresh if that would do better.

use crate::layout::Layout;
use crate::problem::Problem;
use crate::sidelines::Sidelines;
use crate::upheaval::Upheaval;
use crate::{WorkerId, placement, transfer};

/// With this many machines whose workers share cores, a run is bound by messages more than by work. A tile
/// among strangers then costs more than an overload, unless that is gross.
const CROWDED_MACHINES: usize = 8;
const CROWDED_TOLERANCE: f64 = 3.0;

pub struct Shift {
    /// The owners that strays return to: the first that were seen, until the torus is dealt.
    homes: Option<Vec<WorkerId>>,
    /// Shifting alone leaves a compact start, or what a failure has left, with many neighbours.
    torus: Layout,
    upheaval: Upheaval,
    pub minds_crowding: bool,
    sidelines: Sidelines,
}

impl Shift {
    pub fn new(layout: &Layout, minds_crowding: bool) -> Self {
        let mut torus = layout.clone();
        placement::deal(&mut torus, true);
        let sidelines = Sidelines::new(layout.crew.machines.len());
        Self { homes: None, torus, upheaval: Upheaval::default(), minds_crowding, sidelines }
    }

    pub fn improve(&mut self, problem: &Problem, layout: &mut Layout) {
        let is_crowded =
            self.minds_crowding && problem.capacity.crowded >= CROWDED_MACHINES && !layout.lattice.is_a_row();
        let is_new_torus = is_crowded && self.sidelines.review(problem.capacity) && self.deal_torus(problem);
        let homes = self.homes.get_or_insert_with(|| layout.owners.clone());
        if is_new_torus || self.upheaval.pays(problem, layout, &self.torus) {
            layout.adopt(&self.torus.owners);
            homes.clone_from(&self.torus.owners);
        }
        let mut capacity = problem.capacity.clone();
        for (machine, cores) in capacity.machines.iter_mut().enumerate() {
            if self.sidelines.is_out(machine) {
                // Too little to be given a tile, but something to divide by.
                *cores = f64::EPSILON;
            }
        }
        let tolerance = if is_crowded { CROWDED_TOLERANCE } else { problem.tolerance };
        transfer::improve(&Problem { capacity: &capacity, tolerance, ..*problem }, layout, homes);
    }

    /// Deals the torus among the machines in play, and says whether their memory can hold it.
    fn deal_torus(&mut self, problem: &Problem) -> bool {
        let machines = self.torus.crew.machines.iter().cloned().enumerate();
        let playing: Vec<_> =
            machines.filter(|(it, _)| !self.sidelines.is_out(*it)).map(|(_, own)| own).collect();
        let counts: Vec<u32> = playing.iter().map(|workers| workers.len() as u32).collect();
        let mut smaller = Layout::on(self.torus.lattice.clone(), &counts);
        placement::deal(&mut smaller, true);
        if smaller.totals(problem.bytes).iter().any(|&bytes| bytes > problem.byte_limit) {
            self.sidelines = Sidelines::new(self.torus.crew.machines.len());
            return false;
        }
        let workers: Vec<usize> = playing.into_iter().flatten().collect();
        let owners: Vec<_> =
            smaller.owners.iter().map(|&owner| workers[owner as usize] as WorkerId).collect();
        self.torus.adopt(&owners);
        true
    }
}
