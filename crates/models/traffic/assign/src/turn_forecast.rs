//! The [forecast](crate::forecast) for lane groups: how the switches that other desks are taken to have made change the queue of each.

use std::collections::{BTreeMap, HashMap};

use tidewarp_model::Time;

use crate::claims::Claims;
use crate::forecast::{Change, Driven};
use crate::loaded::Loaded;
use crate::router::{BIN_MS, Group, Turn};

#[derive(Default)]
pub struct TurnForecast {
    /// By bin: the switches that joined it, less those that left.
    added: HashMap<Group, Vec<f32>>,
    /// For each mark between bins, the first and the last included.
    changes: HashMap<Group, Vec<Change>>,
    /// Those whose inflow has changed since the last update, each with one of its turns.
    stale: BTreeMap<Group, Turn>,
}

impl TurnForecast {
    /// It shows in the waits only after the next [`Self::update`].
    pub fn add(&mut self, loaded: &Loaded, (turn, arrived): (Turn, Time), trips: f32) {
        let Some((queue, bin)) = loaded.router.graph.turn_queues.of(turn).zip(loaded.bin(arrived)) else {
            return;
        };
        self.added.entry(queue.group).or_insert_with(|| vec![0.0; loaded.bins])[bin] += trips;
        self.stale.insert(queue.group, turn);
    }

    pub fn update(&mut self, loaded: &Loaded, claims: &Claims) {
        for (group, turn) in std::mem::take(&mut self.stale) {
            let Some(queue) =
                loaded.router.graph.turn_queues.of(turn).filter(|_| claims.weight(group.0) > 1.0)
            else {
                continue;
            };
            let mut changes = vec![Change::default()];
            for (bin, added) in self.added[&group].iter().enumerate() {
                let marks = [bin, bin + 1].map(|mark| loaded.mark(mark));
                let left = marks.map(|mark| mark + Time::from(queue.wait_ms(mark)));
                let driven = Driven {
                    delays_ms: marks.map(|mark| queue.wait_ms(mark) as f32),
                    origin_wait_ms: 0.0,
                    headway_ms: queue.headway_ms(left[0]) as f32,
                    volume: queue.volume(left),
                };
                changes.push(driven.change(changes[bin], (claims.weight(group.0) - 1.0) * added));
            }
            self.changes.insert(group, changes);
        }
    }

    /// In the wait of a vehicle that comes to a turn. `None` if it is as it was.
    pub fn change_ms(&self, loaded: &Loaded, (turn, arrived): (Turn, Time)) -> Option<i32> {
        let changes = self.changes.get(&loaded.router.graph.turn_queues.of(turn)?.group)?;
        let bin = loaded.bin(arrived)?;
        let [before, after] = [bin, bin + 1].map(|mark| changes[mark].travel_ms);
        Some((before + (after - before) * (arrived % BIN_MS) as f32 / BIN_MS as f32) as i32)
    }
}
