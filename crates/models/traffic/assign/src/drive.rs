//! A route as a desk expects it to be driven.

use std::cell::RefCell;

use tidewarp_model::Time;
use tidewarp_router::Roadmap;

use crate::forecast::{Forecast, Move};
use crate::line_forecast::Arrival;
use crate::loaded::Loaded;
use crate::router::{ArcId, Start};

/// A route, and the bin in which it enters each of its links.
#[derive(Clone, Default)]
pub struct Drive {
    pub arcs: Vec<ArcId>,
    bins: Vec<Option<u32>>,
    /// Those at stop lines.
    pub turns: Vec<Arrival>,
}

impl Drive {
    /// Fills in the bins, and gives the cost, unless the route is closed or banned.
    pub fn by(
        &mut self,
        loaded: &Loaded,
        roadmap: &Roadmap,
        start: Start,
        clock: impl Fn(ArcId, u32) -> u32,
    ) -> Option<u32> {
        self.bins.clear();
        self.turns.clear();
        let (graph, notes) = (&loaded.router.graph, RefCell::new((&mut self.bins, &mut self.turns)));
        let noting = |arc, elapsed_ms| {
            let ((bins, turns), after_ms) = (&mut *notes.borrow_mut(), clock(arc, elapsed_ms));
            if graph.turn_queues.has_lines(arc) {
                turns.push((graph.turn(&self.arcs, bins.len(), start), start.depart + Time::from(after_ms)));
            }
            bins.push(loaded.bin(start.depart + Time::from(elapsed_ms)).map(|bin| bin as u32));
            after_ms
        };
        roadmap.cost_of(start, self.arcs.iter().copied(), noting).map(|reach| reach.cost_ms)
    }

    /// The same with the changes that are forecast, on links and at turns.
    pub fn by_forecast(
        &mut self,
        loaded: &Loaded,
        roadmap: &Roadmap,
        start: Start,
        forecast: &Forecast,
    ) -> Option<u32> {
        let cost_ms = self.by(loaded, roadmap, start, |arc, elapsed_ms| {
            forecast.after(loaded, arc, start.depart, elapsed_ms)
        })?;
        let changes_ms = self.turns.iter().filter_map(|&turn| forecast.turns.change_ms(loaded, turn));
        Some(changes_ms.fold(cost_ms, |ms, change_ms| ms.saturating_add_signed(change_ms).max(1)))
    }

    pub fn set(&mut self, arcs: impl IntoIterator<Item = ArcId>) {
        self.arcs.clear();
        self.arcs.extend(arcs);
    }

    /// Its entries of links that the other does not have in the same place.
    pub fn moves(&self, other: &Self, trips: i16) -> impl Iterator<Item = Move> {
        let entry = |drive: &Self, place: usize| Some((*drive.arcs.get(place)?, (*drive.bins.get(place)?)?));
        let differing = (0..self.bins.len())
            .filter_map(move |place| entry(self, place).filter(|&it| Some(it) != entry(other, place)));
        differing.map(move |(arc, bin)| Move { arc, bin, trips })
    }
}
