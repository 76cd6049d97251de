//! Handing a few hot tiles from each overloaded worker to one with time to spare.
//!
//! A tile that lands among strangers makes its new owner their neighbour, and that costs a frame at
//! every step. So each transfer is charged for the neighbours that it adds, and tiles go back to where
//! they started when they can.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use tidewarp_model::WorkerId;

use crate::placement::layout::Layout;
use crate::planner::input::{PlannerInput, PredictedLoad};

/// How many of a worker's tiles are considered for one transfer.
const OFFERED_TILES: usize = 48;
/// How many of the idlest workers are considered as receivers, besides the neighbours.
const IDLEST_RECEIVERS: usize = 4;
/// How many tiles in one transfer may add neighbours.
const OPENINGS: usize = 3;
/// The number of periods within which a move must repay itself.
const PAYBACK_PERIODS: f64 = 8.0;

/// Improves the layout. `homes` are the owners that tiles return to.
pub fn improve(input: &PlannerInput, layout: &mut Layout, homes: &[WorkerId]) {
    let predicted = PredictedLoad::new(input, layout);
    let workers = layout.topology.workers();
    let mut round = Round {
        ideal: predicted.ideal_time(input.capacity),
        predicted,
        holdings: layout.holdings(),
        bytes: layout.totals(input.bytes),
        moves: vec![0; workers],
        idlest: Vec::new(),
        known: vec![0; workers],
        trial: 0,
        input,
        layout,
        homes,
    };
    round.send_home();
    round.relieve_overloaded();
}

struct Round<'a> {
    input: &'a PlannerInput<'a>,
    layout: &'a mut Layout,
    homes: &'a [WorkerId],
    ideal: f64,
    predicted: PredictedLoad,
    holdings: Vec<Vec<usize>>,
    bytes: Vec<u64>,
    /// The tiles that each worker has sent and received in this round.
    moves: Vec<usize>,
    /// The workers that had most time to spare when the round began, the idlest first.
    idlest: Vec<usize>,
    /// Equals `trial` for the workers that neighbour the receiver now being tried.
    known: Vec<u32>,
    trial: u32,
}

struct Transfer {
    to: usize,
    tiles: Vec<usize>,
    gain: f64,
}

impl Round<'_> {
    fn worker_time(&self, worker: usize) -> f64 {
        self.predicted.workers[worker] / self.input.capacity.workers[worker]
    }

    fn machine_time(&self, worker: usize) -> f64 {
        let machine = self.layout.topology.machine_of[worker];
        self.predicted.machines[machine] / self.input.capacity.machines[machine]
    }

    fn time(&self, worker: usize) -> f64 {
        self.worker_time(worker).max(self.machine_time(worker))
    }

    /// Ranks the slowest first, and within a slow machine the busiest worker. Times are never
    /// negative, so their bits sort as they do.
    fn urgency(&self, worker: usize) -> (u64, u64, usize) {
        (self.time(worker).max(0.0).to_bits(), self.worker_time(worker).max(0.0).to_bits(), worker)
    }

    fn may_take(&self, worker: usize, tiles: usize, bytes: u64) -> bool {
        self.moves[worker] + tiles <= self.input.move_limit
            && self.bytes[worker] + bytes <= self.input.byte_limit
    }

    /// Returns strays that their first owner has time for, which in the end removes their neighbours.
    fn send_home(&mut self) {
        // Leaving a margin, or the next swing in the estimates would send them out again.
        let level = self.ideal * (1.0 - self.input.tolerance);
        for tile in 0..self.homes.len() {
            let (from, home) = (self.layout.owner(tile), self.homes[tile] as usize);
            if from != home
                && self.moves[from].max(self.moves[home]) < self.input.move_limit.div_ceil(8)
                && self.may_take(home, 1, self.input.bytes[tile])
                && self.input.demand[tile] <= self.room(home, from, level)
            {
                self.give(tile, home);
            }
        }
    }

    fn relieve_overloaded(&mut self) {
        let workers = 0..self.layout.topology.workers();
        let overloaded = self.ideal * (1.0 + self.input.tolerance);
        // Once under way, go well below the threshold, or the next report would cross it again.
        let settled = self.ideal * (1.0 + self.input.tolerance / 2.0);
        let mut queue: BinaryHeap<_> = workers
            .clone()
            .filter(|&worker| self.time(worker) > overloaded)
            .map(|worker| self.urgency(worker))
            .collect();
        self.idlest = workers.collect();

        let mut transfers = 0;
        while let Some(urgency @ (_, _, from)) = queue.pop() {
            if self.time(from) <= settled {
                continue;
            }
            if urgency != self.urgency(from) {
                queue.push(self.urgency(from));
                continue;
            }
            if transfers % self.idlest.len().div_ceil(32) == 0 {
                let mut idlest = std::mem::take(&mut self.idlest);
                idlest.sort_by_cached_key(|&worker| self.urgency(worker));
                self.idlest = idlest;
            }
            let Some(transfer) = self.best_transfer(from) else { continue };
            transfers += 1;
            for tile in transfer.tiles {
                self.give(tile, transfer.to);
            }
            queue.push(self.urgency(from));
            if self.time(transfer.to) > overloaded {
                queue.push(self.urgency(transfer.to));
            }
        }
    }

    fn best_transfer(&mut self, from: usize) -> Option<Transfer> {
        let demand = self.input.demand;
        self.holdings[from].sort_by_key(|&tile| Reverse(demand[tile].to_bits()));
        let free = |worker: &usize| self.moves[*worker] < self.input.move_limit;
        if !free(&from) {
            return None;
        }

        let mut receivers: Vec<usize> = self.layout.neighbours(from).collect();
        receivers.extend(self.layout.topology.machines[self.layout.topology.machine_of[from]].clone());
        receivers.extend(
            self.holdings[from].iter().map(|&tile| self.homes[tile] as usize).filter(|&home| home != from),
        );
        let idle = self.idlest.iter().copied().filter(free).filter(|&worker| self.time(worker) <= self.ideal);
        receivers.extend(idle.take(IDLEST_RECEIVERS));
        receivers.sort_unstable();
        receivers.dedup();
        receivers.retain(|&to| to != from && free(&to));

        let transfers = receivers.into_iter().filter_map(|to| self.try_transfer(from, to));
        transfers.max_by(|one, other| one.gain.total_cmp(&other.gain))
    }

    /// How much `worker` can take from `other` before it needs this much time. Negative if it is past it.
    fn room(&self, worker: usize, other: usize, time: f64) -> f64 {
        let capacity = self.input.capacity;
        let room = time * capacity.workers[worker] - self.predicted.workers[worker];
        if self.layout.topology.share_a_machine(worker, other) {
            return room;
        }
        let machine = self.layout.topology.machine_of[worker];
        room.min(time * capacity.machines[machine] - self.predicted.machines[machine])
    }

    /// The demand that would bring `from` down to the ideal time, or level with `to` if that comes first.
    fn amount(&self, from: usize, to: usize) -> f64 {
        let excess = |time| -self.room(from, to, time);
        let (mut low, mut high) = (self.ideal, self.time(from));
        if excess(low) <= self.room(to, from, low) {
            return excess(low);
        }
        for _ in 0..8 {
            let middle = (low + high) / 2.0;
            *(if excess(middle) > self.room(to, from, middle) { &mut low } else { &mut high }) = middle;
        }
        excess(high)
    }

    /// Chooses tiles for one receiver: those that add no neighbours, and others if they open the way to enough.
    fn try_transfer(&mut self, from: usize, to: usize) -> Option<Transfer> {
        let (demand, move_cost) = (self.input.demand, self.input.move_cost / PAYBACK_PERIODS);
        let mut amount = self.amount(from, to);
        if amount <= move_cost {
            return None;
        }
        // A tile may overshoot the amount, so long as the receiver stays faster than the sender was.
        let mut room = self.room(to, from, self.time(from)).min(2.0 * amount);
        let holding = &self.holdings[from];
        let fitting = &holding[holding.partition_point(|&tile| demand[tile] >= room)..];
        let mut offered: Vec<usize> = fitting
            .iter()
            .copied()
            .take_while(|&tile| demand[tile] > move_cost)
            .filter(|&tile| !self.input.rolls_back_often[tile])
            .take(OFFERED_TILES)
            .collect();

        // Both ends pay for a frame, but the worse the overload, the more of the others can afford to.
        let price = 2.0 * (self.ideal / self.time(from)).powi(2);
        self.trial += 1;
        for worker in self.layout.neighbours(to).chain([to]) {
            self.known[worker] = self.trial;
        }
        let (mut tiles, mut bytes, mut gain) = (Vec::new(), 0, 0.0);
        let (mut best_count, mut best_gain) = (0, 0.0);
        let mut openings = 0;
        while amount > 0.0 && self.moves[from] + tiles.len() < self.input.move_limit {
            let relief = |tile: usize| demand[tile].min(2.0 * amount - demand[tile]) - move_cost;
            offered.retain(|&tile| {
                demand[tile] < room
                    && relief(tile) > 0.0
                    && self.may_take(to, tiles.len() + 1, bytes + self.input.bytes[tile])
            });
            let mut choice = offered.iter().position(|&tile| self.added_frames(tile, to) == 0.0);
            if choice.is_none() && openings < OPENINGS {
                openings += 1;
                let worth =
                    |index: &usize| relief(offered[*index]) - price * self.added_frames(offered[*index], to);
                choice = (0..offered.len()).rev().max_by(|one, other| worth(one).total_cmp(&worth(other)));
            }
            let Some(index) = choice else { break };
            let tile = offered.remove(index);
            let added = self.added_frames(tile, to);
            gain += relief(tile) - price * added;
            amount -= demand[tile];
            room -= demand[tile] + added;
            bytes += self.input.bytes[tile];
            tiles.push(tile);
            for other in self.layout.grid.beside(tile) {
                self.known[self.layout.owner(other)] = self.trial;
            }
            if gain > best_gain && room > 0.0 {
                (best_count, best_gain) = (tiles.len(), gain);
            }
        }
        tiles.truncate(best_count);
        (best_count > 0).then_some(Transfer { to, tiles, gain: best_gain })
    }

    /// What the new neighbours that this tile brings would cost the receiver now being tried.
    fn added_frames(&self, tile: usize, to: usize) -> f64 {
        let owners = self.layout.grid.beside(tile).map(|other| self.layout.owner(other));
        let strangers = owners.filter(|&owner| self.known[owner] != self.trial);
        strangers.map(|stranger| self.layout.frame_weight(to, stranger)).sum::<f64>() * self.input.frame_cost
    }

    fn give(&mut self, tile: usize, to: usize) {
        let from = self.layout.owner(tile);
        let frames = [from, to].map(|worker| self.layout.frames(worker));
        self.layout.give(tile, to);
        for ((worker, sign), frames) in [(from, -1.0), (to, 1.0)].into_iter().zip(frames) {
            let change = sign * self.input.demand[tile]
                + (self.layout.frames(worker) - frames) * self.input.frame_cost;
            self.predicted.workers[worker] += change;
            self.predicted.machines[self.layout.topology.machine_of[worker]] += change;
            self.moves[worker] += 1;
        }
        self.bytes[from] -= self.input.bytes[tile];
        self.bytes[to] += self.input.bytes[tile];
        self.holdings[from].retain(|&held| held != tile);
        self.holdings[to].push(tile);
    }
}
