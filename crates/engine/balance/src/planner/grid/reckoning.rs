//! How long a lattice's machines would take if its tiles lay in some way, with what their neighbours cost them.

use tidewarp_model::WorkerId;

use super::{step_time, weight_of};
use crate::planner::draft::{Draft, moving_ns};

/// The part of a machine's fixed demand that is for each of its four links.
const FIXED_FOR_A_LINK: f64 = 0.125;
/// The part that is for the frames between its workers and their four neighbours each.
const FIXED_FOR_FRAMES: f64 = 0.3;
/// What a part of all the machines' time counts for, against the same part of the run's.
const WEIGHT_OF_SPENDING: f64 = 0.5;
const USUAL_NEIGHBOURS: f64 = 4.0;
/// A byte takes this many times as long to go to another machine as to go through shared memory.
const SENDING_FOR_MOVING: u64 = 4;

/// The processor time that it takes to send a tile to another machine, at each end.
fn sending_ns(draft: &Draft, tile: usize) -> f64 {
    moving_ns(draft.limits.bytes[tile].saturating_mul(SENDING_FOR_MOVING))
}

/// Those whose tiles touch one's own, and on how many sides.
#[derive(Clone, Default)]
struct Neighbours(Vec<(usize, i32)>);

impl Neighbours {
    /// Gives the change in their number.
    fn count(&mut self, other: usize, sides: i32) -> i32 {
        let Some(at) = self.0.iter().position(|it| it.0 == other) else {
            self.0.push((other, sides));
            return 1;
        };
        self.0[at].1 += sides;
        if self.0[at].1 == 0 {
            self.0.swap_remove(at);
            return -1;
        }
        0
    }
}

#[derive(Clone, Default)]
struct Machine {
    tiles: i32,
    links: Neighbours,
    first_links: usize,
    /// Its workers' neighbours, added up.
    channels: i32,
    /// What it would spend on sending and taking tiles.
    moving_ns: f64,
    /// `None` when it must be worked out again.
    burden: Option<Burden>,
}

#[derive(Clone, Copy)]
struct Burden {
    time: f64,
    weight: f64,
    /// The demand that it meets besides its tiles'.
    overhead: f64,
    /// Whether one worker takes longer than the machine as a whole.
    is_lopsided: bool,
}

#[derive(Clone, Default)]
struct Worker {
    demand: f64,
    bytes: u64,
    neighbours: Neighbours,
}

pub struct Reckoning<'a> {
    pub draft: &'a Draft<'a>,
    pub owners: Vec<WorkerId>,
    machines: Vec<Machine>,
    workers: Vec<Worker>,
    /// The part of what moves cost that is charged to one period.
    instalment: f64,
    usual_ns: f64,
    whole_demand: f64,
}

impl<'a> Reckoning<'a> {
    pub fn new(draft: &'a Draft<'a>, owners: &[WorkerId], instalment: f64) -> Self {
        let machines = draft.topology.machines.len();
        let mut reckoning = Self {
            draft,
            owners: owners.to_vec(),
            machines: vec![Machine::default(); machines],
            workers: vec![Worker::default(); draft.topology.workers()],
            instalment,
            usual_ns: draft.ideal_time(),
            whole_demand: draft.demand.iter().sum::<f64>() + draft.fixed * machines as f64,
        };
        for tile in 0..owners.len() {
            reckoning.count_tile(tile, 1);
            draft.graph.beside(tile).for_each(|other| reckoning.count_side(tile, other, 1));
        }
        reckoning.machines.iter_mut().for_each(|it| it.first_links = it.links.0.len());
        reckoning
    }

    pub fn give(&mut self, tile: usize, to: WorkerId) {
        self.count_with_sides(tile, -1);
        self.owners[tile] = to;
        self.count_with_sides(tile, 1);
    }

    pub fn machine_of(&self, tile: usize) -> usize {
        self.draft.topology.machine_of[self.owners[tile] as usize]
    }

    pub fn links(&self, machine: usize) -> impl ExactSizeIterator<Item = usize> {
        self.machines[machine].links.0.iter().map(|it| it.0)
    }

    pub fn demand_on(&self, worker: usize) -> f64 {
        self.workers[worker].demand
    }

    pub fn bytes_on(&self, worker: usize) -> u64 {
        self.workers[worker].bytes
    }

    /// The demand that a further link is to a machine.
    pub fn price_of_a_link(&self) -> f64 {
        self.draft.fixed * FIXED_FOR_A_LINK
    }

    /// The demand that a machine meets in a time of 1.
    pub fn capacity(&self, machine: usize) -> f64 {
        self.draft.capacity.machines[machine] * self.usual_ns
    }

    /// It is 1 if the load is shared perfectly and the machine has four neighbours, and 0 for a machine with no tiles.
    pub fn time(&mut self, machine: usize) -> f64 {
        self.burden(machine).time
    }

    pub fn is_lopsided(&mut self, machine: usize) -> bool {
        self.burden(machine).is_lopsided
    }

    /// The run's time for the period, in logarithms. What machines spend besides their tiles' demand counts even where they have
    /// time to spare, since it takes processor time and gives them more neighbours to wait for.
    pub fn cost(&mut self) -> f64 {
        let (mut weight, mut overhead) = (0.0, 0.0);
        for machine in 0..self.machines.len() {
            let burden = self.burden(machine);
            (weight, overhead) = (weight + burden.weight, overhead + burden.overhead);
        }
        step_time(weight, self.machines.len()).ln() + self.cost_of_spending(overhead)
    }

    pub fn cost_of_spending(&self, demand: f64) -> f64 {
        WEIGHT_OF_SPENDING * demand / self.whole_demand
    }

    /// Whether neither a machine nor any of its neighbours has more links than this, or than it began with.
    pub fn has_links_for(&self, machine: usize, most: usize) -> bool {
        let mut machines = self.links(machine).chain([machine]).map(|it| &self.machines[it]);
        machines.all(|it| it.links.0.len() <= most.max(it.first_links))
    }

    /// All machines move tiles at once, so the run waits for the one that takes longest.
    pub fn longest_moving_ns(&self) -> f64 {
        let machines = self.machines.iter().zip(&self.draft.capacity.measured);
        machines.map(|(it, capacity)| it.moving_ns / capacity).fold(0.0, f64::max)
    }

    #[inline]
    fn burden(&mut self, machine: usize) -> Burden {
        let burden = self.machines[machine].burden.unwrap_or_else(|| self.reckon(machine));
        *self.machines[machine].burden.insert(burden)
    }

    fn reckon(&self, machine: usize) -> Burden {
        let (Draft { topology, capacity, fixed, .. }, it) = (self.draft, &self.machines[machine]);
        let workers = topology.machines[machine].clone();
        let links = it.links.0.len() as f64 - USUAL_NEIGHBOURS;
        let frames = f64::from(it.channels) / workers.len() as f64 / USUAL_NEIGHBOURS - 1.0;
        let overhead = fixed * (1.0 + FIXED_FOR_A_LINK * links + FIXED_FOR_FRAMES * frames)
            + it.moving_ns * self.instalment;
        let together = overhead + workers.clone().map(|it| self.demand_on(it)).sum::<f64>();
        let alone = workers.map(|it| self.demand_on(it) * capacity.machines[machine] / capacity.workers[it]);
        let longest = alone.fold(together, f64::max);
        let time = if it.tiles == 0 { 0.0 } else { longest / self.capacity(machine) };
        Burden { time, weight: weight_of(time), overhead, is_lopsided: longest > together }
    }

    fn count_with_sides(&mut self, tile: usize, sign: i32) {
        self.count_tile(tile, sign);
        for other in self.draft.graph.beside(tile) {
            self.count_side(tile, other, sign);
            self.count_side(other, tile, sign);
        }
    }

    fn count_tile(&mut self, tile: usize, sign: i32) {
        let (draft, machine) = (self.draft, self.machine_of(tile));
        let worker = &mut self.workers[self.owners[tile] as usize];
        worker.demand += f64::from(sign) * draft.demand[tile];
        worker.bytes = worker.bytes.wrapping_add(draft.limits.bytes[tile].wrapping_mul(sign as u64));
        self.touch(machine).tiles += sign;
        if self.owners[tile] != draft.owners[tile] {
            for end in [draft.machine(tile), machine] {
                self.touch(end).moving_ns += f64::from(sign) * sending_ns(draft, tile);
            }
        }
    }

    /// As the first tile's owner sees it.
    fn count_side(&mut self, tile: usize, other: usize, sign: i32) {
        let ([worker, its_neighbour], [machine, beside]) =
            ([tile, other].map(|it| self.owners[it] as usize), [tile, other].map(|it| self.machine_of(it)));
        if worker != its_neighbour {
            let change = self.workers[worker].neighbours.count(its_neighbour, sign);
            self.touch(machine).channels += change;
        }
        if machine != beside {
            self.touch(machine).links.count(beside, sign);
        }
    }

    fn touch(&mut self, machine: usize) -> &mut Machine {
        self.machines[machine].burden = None;
        &mut self.machines[machine]
    }
}

#[cfg(test)]
mod tests {
    use tidewarp_model::TileGeometry;
    use tidewarp_model::hash::mix;

    use super::*;
    use crate::measure::capacity::Capacity;
    use crate::measure::scale::FIXED_COST;
    use crate::placement::graph::TileGraph;
    use crate::placement::topology::Topology;
    use crate::planner::draft::Limits;
    use crate::planner::links::Links;

    #[test]
    fn what_is_kept_up_to_date_is_what_would_be_counted_afresh() {
        let positions = (0..64).map(|tile| [(tile % 8) as f32, (tile / 8) as f32]).collect();
        let map = TileGeometry { sizes: vec![1; 64], positions: Some(positions), borders: Vec::new() };
        let (graph, topology) = (TileGraph::new(&map), Topology::new(&[2; 12]));
        let capacity = Capacity { fixed_cost: FIXED_COST, ..Capacity::of_workers(&topology, &[1.0; 24]) };
        for seed in 0..50 {
            let draw = |name: u64, end: u64| mix(seed << 32 | name) % end;
            let (bytes, demand): (Vec<_>, Vec<_>) =
                (0..64).map(|it| (draw(it, 9), draw(it, 1 << 20) as f64)).unzip();
            let owners = (64..128).map(|it| draw(it, 24) as WorkerId).collect();
            let limits = Limits { bytes: &bytes, ..Limits::none(&topology) };
            let draft = Draft::new(&graph, &topology, owners, &demand, &capacity, limits);
            let mut kept = Reckoning::new(&draft, &draft.owners, 0.5);
            for step in 200..300 {
                kept.give(draw(step, 64) as usize, draw(step + 100, 24) as WorkerId);
                assert!((kept.cost() - Reckoning::new(&draft, &kept.owners, 0.5).cost()).abs() < 1e-9);
            }
            let links = Links::between(&graph, &topology, &kept.owners);
            for machine in 0..12 {
                let mut counted = Vec::from_iter(kept.links(machine));
                counted.sort_unstable();
                assert_eq!(counted, links.of(machine), "seed {seed}");
            }
            assert!(
                topology.by_worker(&kept.owners, &bytes).into_iter().eq((0..24).map(|it| kept.bytes_on(it)))
            );
        }
    }
}
