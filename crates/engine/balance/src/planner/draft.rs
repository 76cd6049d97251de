//! A plan in the making: who would hold each tile, and how long each worker and machine would then take.

use std::ops::Range;

use tidewarp_model::WorkerId;

use crate::measure::capacity::Capacity;
use crate::placement::graph::TileGraph;
use crate::placement::topology::Topology;

const MOVE_NS: f64 = 100_000.0;
const MOVE_NS_PER_BYTE: f64 = 2.0;

/// The processor time that moving a tile takes, at each end.
pub fn moving_ns(bytes: u64) -> f64 {
    MOVE_NS + MOVE_NS_PER_BYTE * bytes as f64
}

/// Something that holds tiles.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Holder {
    Machine(usize),
    Worker(usize),
}

/// What bounds the moves that are made for the sake of speed.
pub struct Limits<'a> {
    /// The size of each tile, or of none.
    pub bytes: &'a [u64],
    /// The most that a worker may come to hold.
    pub most_bytes: u64,
    /// What each worker may still spend on moves. One with any left may make one more.
    pub moving_ns: Vec<f64>,
}

impl Limits<'_> {
    pub fn none(topology: &Topology) -> Self {
        Self { bytes: &[], most_bytes: u64::MAX, moving_ns: vec![f64::INFINITY; topology.workers()] }
    }

    fn bytes_of(&self, tile: usize) -> u64 {
        self.bytes.get(tile).copied().unwrap_or(0)
    }
}

pub struct Draft<'a> {
    pub graph: &'a TileGraph,
    pub topology: &'a Topology,
    pub demand: &'a [f64],
    pub capacity: &'a Capacity,
    pub limits: Limits<'a>,
    pub owners: Vec<WorkerId>,
    /// Each worker's tiles, and their size.
    pub holdings: Vec<Vec<usize>>,
    pub held_bytes: Vec<u64>,
    /// Where each tile is among its worker's holdings.
    places: Vec<usize>,
    worker_loads: Vec<f64>,
    /// What each machine must do whatever it holds, which is part of its load.
    pub fixed: f64,
    machine_loads: Vec<f64>,
}

impl<'a> Draft<'a> {
    pub fn new(
        graph: &'a TileGraph,
        topology: &'a Topology,
        owners: Vec<WorkerId>,
        demand: &'a [f64],
        capacity: &'a Capacity,
        limits: Limits<'a>,
    ) -> Self {
        let (mut holdings, mut places) = (vec![Vec::new(); topology.workers()], Vec::new());
        for (tile, &owner) in owners.iter().enumerate() {
            places.push(holdings[owner as usize].len());
            holdings[owner as usize].push(tile);
        }
        let (held_bytes, worker_loads) =
            (topology.by_worker(&owners, limits.bytes), topology.by_worker(&owners, demand));
        let fixed = capacity.fixed_cost * worker_loads.iter().sum::<f64>() / topology.machines.len() as f64;
        let machine_loads = topology.by_machine(&worker_loads).iter().map(|load| load + fixed).collect();
        Self {
            graph,
            topology,
            demand,
            capacity,
            limits,
            owners,
            holdings,
            held_bytes,
            places,
            worker_loads,
            fixed,
            machine_loads,
        }
    }

    pub fn owner(&self, tile: usize) -> usize {
        self.owners[tile] as usize
    }

    pub fn machine(&self, tile: usize) -> usize {
        self.topology.machine_of[self.owner(tile)]
    }

    pub fn workers(&self, holder: Holder) -> Range<usize> {
        match holder {
            Holder::Machine(machine) => self.topology.machines[machine].clone(),
            Holder::Worker(worker) => worker..worker + 1,
        }
    }

    /// The demand of its tiles alone.
    pub fn demand_on(&self, holder: Holder) -> f64 {
        self.worker_loads[self.workers(holder)].iter().sum()
    }

    fn load_and_capacity(&self, holder: Holder) -> (f64, f64) {
        match holder {
            Holder::Machine(machine) => (self.machine_loads[machine], self.capacity.machines[machine]),
            Holder::Worker(worker) => (self.worker_loads[worker], self.capacity.workers[worker]),
        }
    }

    /// How long it would take over a period's work.
    pub fn time(&self, holder: Holder) -> f64 {
        let (load, capacity) = self.load_and_capacity(holder);
        load / capacity
    }

    /// The demand that it could take on and still finish in this time. It is negative if it must shed some.
    pub fn room(&self, holder: Holder, time: f64) -> f64 {
        let (load, capacity) = self.load_and_capacity(holder);
        time * capacity - load
    }

    pub fn machine_times(&self) -> Vec<f64> {
        (0..self.machine_loads.len()).map(|machine| self.time(Holder::Machine(machine))).collect()
    }

    pub fn worker_times(&self) -> Vec<f64> {
        (0..self.worker_loads.len()).map(|worker| self.time(Holder::Worker(worker))).collect()
    }

    /// The time that every machine would take if the load were shared perfectly.
    pub fn ideal_time(&self) -> f64 {
        self.machine_loads.iter().sum::<f64>() / self.capacity.machines.iter().sum::<f64>()
    }

    /// Whether no worker would come to hold more than it may, or than it does.
    pub fn has_memory_for(&self, owners: &[WorkerId]) -> bool {
        let held = self.topology.by_worker(owners, self.limits.bytes);
        held.iter().zip(&self.held_bytes).all(|(&then, &now)| then <= now.max(self.limits.most_bytes))
    }

    /// Whether the limits allow this move.
    pub fn may_give(&self, tile: usize, to: usize) -> bool {
        let Limits { most_bytes, moving_ns, .. } = &self.limits;
        let fits = self.held_bytes[to].saturating_add(self.limits.bytes_of(tile)) <= *most_bytes;
        fits && moving_ns[self.owner(tile)] > 0.0 && moving_ns[to] > 0.0
    }

    pub fn give(&mut self, tile: usize, to: usize) {
        let (from, demand, bytes) = (self.owner(tile), self.demand[tile], self.limits.bytes_of(tile));
        self.owners[tile] = to as WorkerId;
        let place = self.places[tile];
        self.holdings[from].swap_remove(place);
        if let Some(&moved) = self.holdings[from].get(place) {
            self.places[moved] = place;
        }
        self.places[tile] = self.holdings[to].len();
        self.holdings[to].push(tile);
        self.held_bytes[from] -= bytes;
        self.held_bytes[to] += bytes;
        for (worker, change) in [(from, -demand), (to, demand)] {
            self.worker_loads[worker] += change;
            self.machine_loads[self.topology.machine_of[worker]] += change;
            self.limits.moving_ns[worker] -= moving_ns(bytes);
        }
    }

    /// Gives a tile to one of a holder's workers, if the limits allow. If any has a tile beside it then it goes to
    /// such a one, since each further worker that a worker sends to costs a frame at every step.
    pub fn hand_to(&mut self, tile: usize, holder: Holder) -> bool {
        let workers = self.workers(holder);
        let beside = self.graph.beside(tile).map(|other| self.owner(other));
        let mut takers: Vec<usize> = beside.filter(|owner| workers.contains(owner)).collect();
        if takers.is_empty() {
            takers.extend(workers);
        }
        takers.retain(|&worker| self.may_give(tile, worker));
        let time = |worker: usize| self.time(Holder::Worker(worker));
        let quickest = takers.into_iter().min_by(|&one, &other| time(one).total_cmp(&time(other)));
        quickest.inspect(|&to| self.give(tile, to)).is_some()
    }
}
