//! A desk of an admission, which hears its trips one after another.

use std::cell::{Cell, RefCell};

use tidewarp_model::Time;

use crate::forecast::{Forecast, Loaded, Move};
use crate::proposals::{Proposal, Proposals};
use crate::route::Encoded;
use crate::router::{ArcId, Journey, Landmarks, NEVER, Search, Start};
use crate::switching::{Rule, Switching};

/// Its searches may look at so many links for each that its trips drive. That keeps a desk about as dear as a loading of them.
const LOOKS_FOR_A_LINK: i64 = 8;

/// What a desk is given.
pub struct Brief<'a> {
    pub loaded: &'a Loaded,
    pub landmarks: &'a Landmarks,
    pub switching: &'a Switching,
    pub proposals: &'a Proposals,
    pub start_of: &'a dyn Fn(&Proposal) -> Start,
    /// What a vehicle allows for adding to each queue that it joins.
    pub own_headways: f64,
}

pub struct Desk {
    forecast: Forecast,
    search: Search,
    /// How many more links its searches may look at.
    looks: i64,
}

/// A route, and the bin in which it enters each of its links.
#[derive(Default)]
struct Drive {
    arcs: Vec<ArcId>,
    bins: Vec<Option<u32>>,
}

impl Drive {
    /// Fills in the bins, and gives the cost, unless the route is closed or banned.
    fn by(&mut self, loaded: &Loaded, start: Start, clock: impl Fn(ArcId, u32) -> u32) -> Option<u32> {
        self.bins.clear();
        let bins = RefCell::new(&mut self.bins);
        let noting = |arc, elapsed_ms| {
            bins.borrow_mut().push(loaded.bin(start.depart + Time::from(elapsed_ms)).map(|bin| bin as u32));
            clock(arc, elapsed_ms)
        };
        loaded.router.graph.cost_of(start, self.arcs.iter().copied(), noting).map(|reach| reach.cost_ms)
    }

    fn set(&mut self, arcs: impl IntoIterator<Item = ArcId>) {
        self.arcs.clear();
        self.arcs.extend(arcs);
    }

    /// Its entries of links that the other does not have in the same place.
    fn moves(&self, other: &Self, trips: i32) -> impl Iterator<Item = Move> {
        let entry = |drive: &Self, place: usize| Some((*drive.arcs.get(place)?, (*drive.bins.get(place)?)?));
        let differing = (0..self.bins.len())
            .filter_map(move |place| entry(self, place).filter(|&it| Some(it) != entry(other, place)));
        differing.map(move |(arc, bin)| Move { arc, bin, trips })
    }
}

impl Desk {
    pub fn new(brief: &Brief) -> Self {
        Self {
            forecast: Forecast::new(brief.loaded, brief.switching.desks),
            search: Search::default(),
            looks: 0,
        }
    }

    /// Gives the new routes of those who switch. The forecast takes them in only at the end of the round.
    pub fn hear(&mut self, brief: &Brief, round: &[Proposal]) -> Vec<(Proposal, Encoded)> {
        let (loaded, graph) = (brief.loaded, &brief.loaded.router.graph);
        let (mut admitted, mut moves, [mut driven, mut own, mut other]) =
            (Vec::new(), Vec::new(), <[Drive; 3]>::default());
        for proposal in round {
            let (start, [own_arcs, other_arcs]) =
                ((brief.start_of)(proposal), brief.proposals.routes(graph, proposal));
            own.set(own_arcs);
            other.set(other_arcs);
            let switches = match brief.switching.rule {
                Rule::Msa => !other.arcs.is_empty(),
                Rule::Saving => self.decide(brief, proposal.trip, start, &mut own, &mut other),
            };
            // One who stays reaches the same links at other times, which tells links in a row of each other's queues.
            let chosen = if switches { &other } else { &own };
            driven.set(own.arcs.iter().copied());
            driven.by(loaded, start, |arc, elapsed_ms| loaded.router.after(arc, start.depart, elapsed_ms));
            moves.extend(driven.moves(chosen, -1).chain(chosen.moves(&driven, 1)));
            admitted.extend(
                switches.then(|| (*proposal, graph.encode(start.origin, other.arcs.iter().copied()))),
            );
        }
        self.forecast.take_in(loaded, moves);
        admitted
    }

    /// Whether a trip switches to `other`, which a search may have replaced.
    fn decide(&mut self, brief: &Brief, trip: u32, start: Start, own: &mut Drive, other: &mut Drive) -> bool {
        let (loaded, graph) = (brief.loaded, &brief.loaded.router.graph);
        let clock = |arc, elapsed_ms| self.forecast.after(loaded, arc, start.depart, elapsed_ms);
        let (own_ms, other_ms) = (own.by(loaded, start, clock), other.by(loaded, start, clock));
        let Some(own_ms) = own_ms else { return !other.arcs.is_empty() };
        let (to_beat_ms, mut other_ms) =
            (brief.switching.to_beat_ms(trip, own_ms), other_ms.filter(|&ms| ms > 0).unwrap_or(NEVER));

        let goal = own.arcs.last().map_or(start.origin, |&last| graph.arc(last).to);
        self.looks += LOOKS_FOR_A_LINK * own.arcs.len() as i64;
        if brief.switching.hears_all && self.looks > 0 && goal != start.origin {
            let (journey, looks) = (Journey { start, goal, last: None }, Cell::from_mut(&mut self.looks));
            let counting = |arc, elapsed_ms| {
                looks.set(looks.get() - 1);
                clock(arc, elapsed_ms)
            };
            if graph
                .cheapest(&mut self.search, brief.landmarks, journey, to_beat_ms.min(other_ms), counting)
                .is_some()
            {
                other.set(journey.route(&self.search));
                other_ms = other.by(loaded, start, clock).unwrap_or(NEVER);
            }
        }
        // In a sample, what a vehicle adds to a queue can be more than it came to save. A slight delay shows a queue only now and then.
        let as_one_more = |arc, elapsed_ms| {
            let after_ms: u32 = clock(arc, elapsed_ms);
            let delay_ms = if own.arcs.contains(&arc) {
                0
            } else {
                (after_ms - elapsed_ms).saturating_sub(graph.arc(arc).empty_ms)
            };
            after_ms.saturating_add(
                (brief.own_headways * f64::from(graph.headway_ms(arc).min(delay_ms.saturating_mul(2))))
                    as u32,
            )
        };
        other_ms < to_beat_ms
            && (brief.own_headways == 0.0
                || graph
                    .cost_of(start, other.arcs.iter().copied(), as_one_more)
                    .is_some_and(|it| it.cost_ms < own_ms))
    }
}
