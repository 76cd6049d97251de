//! The forecast for stop lines: the loading's own lines, with each trip that a desk has heard put where it will now stand.
//! `journal/real-lines.md` has the trials.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, PoisonError};

use tidewarp_model::Time;
use tidewarp_router::Roadmap;

use crate::router::{Crossing, Graph, Group, Line, Turn};

/// A turn, and the moment of coming to it.
pub type Arrival = (Turn, Time);

pub struct LineForecast {
    /// Its routes meet the lines as they are forecast.
    pub roadmap: Roadmap,
    changed: Arc<Mutex<HashMap<Group, Line>>>,
}

impl LineForecast {
    /// `None` if the loading had no lines.
    pub fn new(graph: &Graph) -> Option<Self> {
        let queues = Some(graph.turn_queues.clone()).filter(|queues| !queues.is_empty())?;
        let mut forecast = Self { roadmap: Roadmap::clone(graph), changed: Arc::default() };
        let changed = forecast.changed.clone();
        forecast.roadmap.follow_lights(Arc::new(move |turn, arrived| {
            let changed = changed.lock().unwrap_or_else(PoisonError::into_inner);
            let line = queues.line(turn, arrived).map(|(group, line)| changed.get(&group).unwrap_or(line));
            line.map_or(0, |line| (line.clears(arrived) - arrived) as u32)
        }));
        Some(forecast)
    }

    /// Moves a trip from the turns that it made in the loading to those that it will make.
    pub fn shift(&mut self, graph: &Graph, trip: u32, driven: &[Arrival], chosen: &[Arrival]) {
        let mut changed = self.changed.lock().unwrap_or_else(PoisonError::into_inner);
        let mut exchange = |(turn, time): Arrival, [before, after]: [Option<Time>; 2]| {
            let (group, line) = graph.turn_queues.line(turn, time).filter(|_| before != after)?;
            let line = changed.entry(group).or_insert_with(|| line.clone());
            let old = before.and_then(|before| line.find(trip, before));
            let new = after.and_then(|after| match before {
                // The loading knows better when it came than the means of the links before do.
                Some(before) => old.map(|(_, old)| Crossing {
                    arrived: (old.arrived + after).saturating_sub(before),
                    ..old
                }),
                None => Some(Crossing {
                    trip,
                    headway_ms: graph.turn_queues.own_headway_ms(turn, time),
                    arrived: after,
                    left: after,
                }),
            });
            line.exchange(old.map(|old| old.0), new, graph.lights(turn));
            Some(())
        };
        let mut left = driven.to_vec();
        for &new in chosen {
            let old = left.iter().position(|old| old.0 == new.0).map(|place| left.remove(place));
            exchange(old.unwrap_or(new), [old.map(|old| old.1), Some(new.1)]);
        }
        for old in left {
            exchange(old, [Some(old.1), None]);
        }
    }
}
