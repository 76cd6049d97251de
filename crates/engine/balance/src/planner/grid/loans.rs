//! Relieves the slowest machines by handing some of their cells to machines with room, and brings those cells home again.
//!
//! No other tile moves. A taker needs links to the cells' neighbours, so a few takers get many cells each, and a worker's cells
//! go to one worker. A search tries one such *loan* after another, and keeps those that lower the run's cost.

use std::collections::BTreeSet;

use tidewarp_model::WorkerId;

use super::reckoning::Reckoning;
use super::{POWER, weight_of};
use crate::measure::median::median;
use crate::placement::graph::TileGraph;
use crate::planner::draft::Draft;

/// A bound on the work of one plan. Whatever is left over waits for the next.
const MOST_LOANS_PER_MACHINE: usize = 2;
/// So many of the most promising takers are tried.
const TAKERS_TRIED: usize = 3;
/// A loan grows no further once so many cells have proved too much for the taker.
const MOST_REFUSALS: usize = 8;
/// The part of the run's time that a loan must save.
const LEAST_SAVING: f64 = 0.0005;
/// With more, and those that moving needs, a relay would send frames by two hops.
const MOST_LINKS: usize = 11;
/// The part of what a worker could do alone up to which it takes more cells from one home.
const FULLEST_WORKER: f64 = 0.75;
/// As a part of the median. A slower machine may only seem to have room, as a spare does between the times when it is starved.
const LEAST_CAPACITY_OF_A_TAKER: f64 = 0.9;
/// As a part of the mean machine's demand.
const HEAVIEST_CELL: f64 = 0.15;

/// Tiles that lie together and have one owner, in a grid or a torus.
#[derive(Clone)]
pub struct Cell {
    home: WorkerId,
    tiles: Vec<usize>,
}

pub fn cells(graph: &TileGraph, homes: &[WorkerId]) -> Vec<Cell> {
    let (mut cells, mut is_taken) = (Vec::new(), vec![false; homes.len()]);
    for (first, &home) in homes.iter().enumerate() {
        if std::mem::replace(&mut is_taken[first], true) {
            continue;
        }
        let (mut tiles, mut next) = (vec![first], 0);
        while let Some(&tile) = tiles.get(next) {
            let own = graph.beside(tile).filter(|&it| homes[it] == home);
            tiles.extend(own.filter(|&it| !std::mem::replace(&mut is_taken[it], true)));
            next += 1;
        }
        cells.push(Cell { home, tiles });
    }
    cells
}

/// Gives the owners after every loan and return that pays.
pub fn arrange(cells: &[Cell], reckoning: Reckoning) -> Vec<WorkerId> {
    let cells = divide(cells, reckoning.draft);
    let mut search = Search::new(&cells, reckoning);
    let machines = search.holdings.len();
    search.bring_home();
    let mut givers = Vec::from_iter(0..machines);
    for _ in 0..MOST_LOANS_PER_MACHINE * machines {
        let times = givers.iter().map(|&it| search.reckoning.time(it));
        let Some((at, _)) = times.enumerate().max_by(|one, other| one.1.total_cmp(&other.1)) else { break };
        if !search.could_gain(givers[at]) {
            break;
        }
        if !search.relieve(givers[at]) {
            givers.remove(at);
        }
    }
    search.bring_home();
    search.reckoning.owners
}

/// A cell that is too heavy to be lent whole counts as its tiles, and so does one whose tiles have parted.
fn divide<'a>(cells: &'a [Cell], draft: &Draft) -> Vec<Piece<'a>> {
    let heaviest = HEAVIEST_CELL * draft.demand.iter().sum::<f64>() / draft.topology.machines.len() as f64;
    let demand = |tiles: &[usize]| tiles.iter().map(|&tile| draft.demand[tile]).sum();
    let pieces = |Cell { home, tiles }: &'a Cell| {
        let is_whole = tiles.iter().all(|&tile| draft.owners[tile] == draft.owners[tiles[0]]);
        let length = if is_whole && demand(tiles) <= heaviest { tiles.len() } else { 1 };
        tiles.chunks(length).map(|tiles| Piece { home: *home, tiles, demand: demand(tiles) })
    };
    cells.iter().flat_map(pieces).collect()
}

/// A cell, or a tile that counts as one.
struct Piece<'a> {
    home: WorkerId,
    tiles: &'a [usize],
    demand: f64,
}

/// Cells, each with the worker that is to have it.
type Loan = Vec<(usize, WorkerId)>;

struct Search<'a> {
    cells: &'a [Piece<'a>],
    /// Each machine's cells.
    holdings: Vec<BTreeSet<usize>>,
    may_borrow: Vec<bool>,
    reckoning: Reckoning<'a>,
}

impl<'a> Search<'a> {
    fn new(cells: &'a [Piece], reckoning: Reckoning<'a>) -> Self {
        let mut holdings = vec![BTreeSet::new(); reckoning.draft.topology.machines.len()];
        (0..cells.len())
            .for_each(|cell| _ = holdings[reckoning.machine_of(cells[cell].tiles[0])].insert(cell));
        let capacities = &reckoning.draft.capacity.machines;
        let least = LEAST_CAPACITY_OF_A_TAKER * median(capacities.clone()).unwrap_or(0.0);
        Self { cells, holdings, may_borrow: capacities.iter().map(|&it| it >= least).collect(), reckoning }
    }

    fn owner(&self, cell: usize) -> WorkerId {
        self.reckoning.owners[self.cells[cell].tiles[0]]
    }

    fn machine(&self, worker: WorkerId) -> usize {
        self.reckoning.draft.topology.machine_of[worker as usize]
    }

    /// A machine's cells, in groups that have the same machine as their home. Each worker's come together, the lightest first, since
    /// a hot cell has the most history to move and soon cools.
    fn groups(&self, machine: usize, is_wanted: impl Fn(usize) -> bool) -> Vec<Vec<usize>> {
        let home = |cell: usize| self.cells[cell].home;
        let load = |cell: usize| self.reckoning.demand_on(self.owner(cell) as usize);
        let mut cells = Vec::from_iter(self.holdings[machine].iter().copied().filter(|&it| is_wanted(it)));
        cells.sort_by(|&one, &other| {
            (self.machine(home(one)).cmp(&self.machine(home(other))))
                .then(load(other).total_cmp(&load(one)))
                .then(home(one).cmp(&home(other)))
                .then(self.cells[one].demand.total_cmp(&self.cells[other].demand))
        });
        let groups = cells.chunk_by(|&one, &other| self.machine(home(one)) == self.machine(home(other)));
        groups.map(<[usize]>::to_vec).collect()
    }

    fn bring_home(&mut self) {
        for machine in 0..self.holdings.len() {
            for group in self.groups(machine, |cell| self.owner(cell) != self.cells[cell].home) {
                let (saving, loan) = self.try_loan(&group, self.machine(self.cells[group[0]].home), true);
                if saving > 0.0 {
                    self.make(&loan);
                }
            }
        }
    }

    /// Whether the run would save enough if this machine took no time at all.
    fn could_gain(&mut self, giver: usize) -> bool {
        let whole: f64 = (0..self.holdings.len()).map(|it| weight_of(self.reckoning.time(it))).sum();
        weight_of(self.reckoning.time(giver)) / whole > f64::from(POWER) * LEAST_SAVING
    }

    /// Makes the loan that saves the most, if any saves enough.
    fn relieve(&mut self, giver: usize) -> bool {
        let mut best = (LEAST_SAVING, Loan::new());
        let itself = self.reckoning.is_lopsided(giver).then_some(giver);
        // A spare that takes every cell adds no link, which no estimate foresees.
        let spares =
            (0..self.holdings.len()).filter(|&it| self.may_borrow[it] && self.holdings[it].is_empty());
        let capacity = |machine: &usize| self.reckoning.capacity(*machine);
        let spare = spares.max_by(|one, other| capacity(one).total_cmp(&capacity(other)));
        for group in self.groups(giver, |_| true) {
            for taker in self.promising_takers(giver, &group).into_iter().chain(itself).chain(spare) {
                let tried = self.try_loan(&group, taker, Some(taker) == spare);
                best = if tried.0 > best.0 { tried } else { best };
            }
        }
        self.make(&best.1);
        !best.1.is_empty()
    }

    /// By an estimate that takes the demand to be finely divisible, and all the cells' neighbours to be needed.
    fn promising_takers(&mut self, giver: usize, group: &[usize]) -> Vec<usize> {
        let times = Vec::from_iter((0..self.holdings.len()).map(|it| self.reckoning.time(it)));
        let it = &self.reckoning;
        let tiles = group.iter().flat_map(|&cell| self.cells[cell].tiles);
        let mut is_needed = vec![false; times.len()];
        tiles
            .flat_map(|&tile| it.draft.graph.beside(tile))
            .for_each(|tile| is_needed[it.machine_of(tile)] = true);
        let needed = Vec::from_iter(it.links(giver).filter(|&other| is_needed[other]));
        let on_offer: f64 = group.iter().map(|&cell| self.cells[cell].demand).sum();
        let rise = |machine: usize, demand: f64| {
            weight_of(times[machine] + demand / it.capacity(machine)) - weight_of(times[machine])
        };
        let whole: f64 = times.iter().copied().map(weight_of).sum();
        let estimate = |taker: usize| {
            let is_new = |&&other: &&usize| other != taker && it.links(taker).all(|linked| linked != other);
            let new = || needed.iter().filter(is_new);
            let has_room = |machine: usize, more: usize| it.links(machine).len() + more <= MOST_LINKS;
            let (links, price) = (new().count(), it.price_of_a_link());
            let overhead =
                price * links as f64 + if times[taker] == 0.0 { it.draft.fixed / 2.0 } else { 0.0 };
            let gap = times[giver] - times[taker] - overhead / it.capacity(taker);
            let demand = on_offer.min(gap / (1.0 / it.capacity(giver) + 1.0 / it.capacity(taker)));
            let at_the_other_ends: f64 = new().map(|&other| rise(other, price)).sum();
            let change = rise(giver, -demand) + rise(taker, demand + overhead) + at_the_other_ends;
            let cost = change / whole / f64::from(POWER) + it.cost_of_spending(2.0 * price * links as f64);
            let may = links == 0 || (has_room(taker, links) && new().all(|&other| has_room(other, 1)));
            (may && demand > 0.0 && cost < -LEAST_SAVING).then_some((cost, taker))
        };
        let mut takers = Vec::from_iter(
            (0..times.len()).filter(|&it| it != giver && self.may_borrow[it]).filter_map(estimate),
        );
        takers.sort_by(|one, other| one.0.total_cmp(&other.0));
        takers.into_iter().take(TAKERS_TRIED).map(|(_, taker)| taker).collect()
    }

    /// Hands over one cell after another, and takes them all back. Gives as many of them as saved the most, and that saving.
    /// Unless it `may_overshoot`, no cell leaves the taker slower than the giver was.
    fn try_loan(&mut self, group: &[usize], taker: usize, may_overshoot: bool) -> (f64, Loan) {
        let (giver, before) = (self.machine(self.owner(group[0])), self.reckoning.cost());
        let (mut loan, mut owners, mut best) = (Loan::new(), Vec::new(), (0.0, 0));
        let mut refusals = 0;
        for &cell in group {
            let (from, to, time) =
                (self.owner(cell), self.worker_for(cell, taker, &loan), self.reckoning.time(giver));
            if from == to {
                continue;
            }
            self.give(cell, to);
            let fits = self.reckoning.bytes_on(to as usize) <= self.reckoning.draft.limits.most_bytes;
            if !(fits && (may_overshoot || self.reckoning.time(taker) < time)) {
                self.give(cell, from);
                refusals += 1;
                if refusals == MOST_REFUSALS {
                    break;
                }
                continue;
            }
            loan.push((cell, to));
            owners.push(from);
            let saving = before - self.reckoning.cost();
            if saving > best.0 && self.reckoning.has_links_for(taker, MOST_LINKS) {
                best = (saving, loan.len());
            }
        }
        loan.iter().zip(owners).for_each(|(&(cell, _), from)| self.give(cell, from));
        loan.truncate(best.1);
        (best.0, loan)
    }

    /// Its home; or else a worker that has cells with the same home, unless that would need a core to itself; or the idlest.
    fn worker_for(&self, cell: usize, taker: usize, loan: &Loan) -> WorkerId {
        let (home, it) = (self.cells[cell].home, &self.reckoning);
        if self.machine(home) == taker && self.owner(cell) != home {
            return home;
        }
        let workers = it.draft.topology.machines[taker].clone();
        let reach = |worker: usize| {
            it.capacity(taker) * it.draft.capacity.workers[worker] / it.draft.capacity.machines[taker]
        };
        let has_room = |&worker: &usize| {
            it.demand_on(worker) + self.cells[cell].demand <= FULLEST_WORKER * reach(worker)
        };
        let held = loan.iter().rev().map(|it| it.0).chain(self.holdings[taker].iter().copied());
        let kin =
            held.filter(|&other| self.cells[other].home == home).map(|other| self.owner(other) as usize);
        let idlest = || workers.min_by(|&one, &other| it.demand_on(one).total_cmp(&it.demand_on(other)));
        let mut kin = kin.filter(|&worker| worker != self.owner(cell) as usize);
        kin.find(has_room).or_else(idlest).expect("a machine has workers") as WorkerId
    }

    fn give(&mut self, cell: usize, to: WorkerId) {
        self.cells[cell].tiles.iter().for_each(|&tile| self.reckoning.give(tile, to));
    }

    fn make(&mut self, loan: &Loan) {
        for &(cell, to) in loan {
            let [giver, taker] = [self.owner(cell), to].map(|it| self.machine(it));
            self.holdings[giver].remove(&cell);
            self.holdings[taker].insert(cell);
            self.give(cell, to);
        }
    }
}
