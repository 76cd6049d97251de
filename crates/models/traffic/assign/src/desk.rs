//! A desk of an admission, which hears its trips one after another.

use std::cell::{Cell, RefCell};

use tidewarp_model::{Array, Time};

use crate::claims::Claims;
use crate::forecast::{Forecast, Move};
use crate::hidden_queues::Course;
use crate::loaded::Loaded;
use crate::proposals::{Proposal, Proposals};
use crate::route::Encoded;
use crate::router::{ArcId, Journey, Landmarks, NEVER, Search, Start, Turn};
use crate::switching::{Rule, Switching};

/// Its searches may look at so many links for each that its trips drive. That keeps a desk about as dear as a loading of them.
const LOOKS_FOR_A_LINK: i64 = 4;

/// What a desk is given.
pub struct Brief<'a> {
    pub loaded: &'a Loaded,
    pub landmarks: &'a Landmarks,
    pub witnessed: &'a Array<u32>,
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
    /// The time in hidden queues that its switches so far should end or cause.
    pub at_stake_ms: u64,
}

/// A route, and the bin in which it enters each of its links.
#[derive(Default)]
struct Drive {
    arcs: Vec<ArcId>,
    bins: Vec<Option<u32>>,
    /// Those that have queues of their own, each with the moment of coming to it.
    turns: Vec<(Turn, Time)>,
}

impl Drive {
    /// Fills in the bins, and gives the cost, unless the route is closed or banned.
    fn by(&mut self, loaded: &Loaded, start: Start, clock: impl Fn(ArcId, u32) -> u32) -> Option<u32> {
        self.bins.clear();
        self.turns.clear();
        let (graph, notes) = (&loaded.router.graph, RefCell::new((&mut self.bins, &mut self.turns)));
        let noting = |arc, elapsed_ms| {
            let ((bins, turns), after_ms) = (&mut *notes.borrow_mut(), clock(arc, elapsed_ms));
            if graph.turn_queues.longest_ms(arc).is_some() {
                turns.push((graph.turn(&self.arcs, bins.len(), start), start.depart + Time::from(after_ms)));
            }
            bins.push(loaded.bin(start.depart + Time::from(elapsed_ms)).map(|bin| bin as u32));
            after_ms
        };
        graph.cost_of(start, self.arcs.iter().copied(), noting).map(|reach| reach.cost_ms)
    }

    /// The same with the changes that are forecast, on links and at turns.
    fn by_forecast(&mut self, loaded: &Loaded, start: Start, forecast: &Forecast) -> Option<u32> {
        let cost_ms =
            self.by(loaded, start, |arc, elapsed_ms| forecast.after(loaded, arc, start.depart, elapsed_ms))?;
        let changes_ms = self.turns.iter().filter_map(|&turn| forecast.turns.change_ms(loaded, turn));
        Some(changes_ms.fold(cost_ms, |ms, change_ms| ms.saturating_add_signed(change_ms).max(1)))
    }

    fn set(&mut self, arcs: impl IntoIterator<Item = ArcId>) {
        self.arcs.clear();
        self.arcs.extend(arcs);
    }

    /// Its entries of links that the other does not have in the same place.
    fn moves(&self, other: &Self, trips: i16) -> impl Iterator<Item = Move> {
        let entry = |drive: &Self, place: usize| Some((*drive.arcs.get(place)?, (*drive.bins.get(place)?)?));
        let differing = (0..self.bins.len())
            .filter_map(move |place| entry(self, place).filter(|&it| Some(it) != entry(other, place)));
        differing.map(move |(arc, bin)| Move { arc, bin, trips })
    }
}

impl Desk {
    pub fn new(brief: &Brief) -> Self {
        Self {
            forecast: Forecast::new(
                brief.loaded,
                Claims::new(
                    &brief.loaded.router.graph,
                    brief.switching,
                    brief.proposals,
                    brief.witnessed.clone(),
                ),
            ),
            search: Search::default(),
            looks: 0,
            at_stake_ms: 0,
        }
    }

    /// Lets the forecast show the switches so far.
    pub fn end_round(&mut self, brief: &Brief) {
        self.forecast.update(brief.loaded);
    }

    /// Gives the new routes of those who switch, and `None` for those whose proposals are refused.
    pub fn hear(&mut self, brief: &Brief, round: &[Proposal]) -> Vec<(Proposal, Option<Encoded>)> {
        let (loaded, graph) = (brief.loaded, &brief.loaded.router.graph);
        let (mut rulings, [mut driven, mut own, mut other]) = (Vec::new(), <[Drive; 3]>::default());
        for proposal in round {
            let (start, [own_arcs, other_arcs]) =
                ((brief.start_of)(proposal), brief.proposals.routes(proposal));
            own.set(own_arcs.iter().copied());
            other.set(other_arcs.iter().copied());
            let has_proposed = !other.arcs.is_empty();
            let switches = match brief.switching.rule {
                Rule::Msa => has_proposed,
                Rule::Saving => self.decide(brief, proposal.trip, start, &mut own, &mut other),
            };
            if switches {
                for (one, other) in [(&own.arcs, &other.arcs), (&other.arcs, &own.arcs)] {
                    self.at_stake_ms += Course::new(loaded, start, one)
                        .queues_beside(other)
                        .map(|it| it.lasts_ms)
                        .sum::<u64>();
                }
            }
            // One who stays reaches the same links at other times, which tells links in a row of each other's queues.
            let chosen = if switches { &other } else { &own };
            driven.set(own.arcs.iter().copied());
            driven.by(loaded, start, |arc, elapsed_ms| loaded.router.after(arc, start.depart, elapsed_ms));
            driven
                .moves(chosen, -1)
                .chain(chosen.moves(&driven, 1))
                .for_each(|it| self.forecast.add(loaded, it));
            for (drive, trips) in [(&driven, -1.0), (chosen, 1.0)].into_iter().filter(|_| switches) {
                drive.turns.iter().for_each(|&turn| self.forecast.turns.add(loaded, turn, trips));
            }
            let code = switches.then(|| graph.encode(start.origin, other.arcs.iter().copied()));
            rulings.extend((switches || has_proposed).then_some((*proposal, code)));
        }
        rulings
    }

    /// Whether a trip switches to `other`, which a search may have replaced.
    fn decide(&mut self, brief: &Brief, trip: u32, start: Start, own: &mut Drive, other: &mut Drive) -> bool {
        let (loaded, graph) = (brief.loaded, &brief.loaded.router.graph);
        let clock = |arc, elapsed_ms| self.forecast.after(loaded, arc, start.depart, elapsed_ms);
        let (own_ms, other_ms) = (
            own.by_forecast(loaded, start, &self.forecast),
            other.by_forecast(loaded, start, &self.forecast),
        );
        let Some(own_ms) = own_ms else { return !other.arcs.is_empty() };
        let (to_beat_ms, mut other_ms) =
            (brief.switching.to_beat_ms(trip, own_ms, 0), other_ms.filter(|&ms| ms > 0).unwrap_or(NEVER));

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
                other_ms = other.by_forecast(loaded, start, &self.forecast).unwrap_or(NEVER);
            }
        }
        if other_ms < NEVER {
            other_ms = other_ms.saturating_add(graph.luck_ms(start, [&own.arcs, &other.arcs], clock));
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
        other_ms < NEVER
            && self.pays(brief, trip, start, [own, other], [own_ms, other_ms])
            && (brief.own_headways == 0.0
                || graph
                    .cost_of(start, other.arcs.iter().copied(), as_one_more)
                    .is_some_and(|it| it.cost_ms < own_ms))
    }

    /// A hidden queue takes up the changes in the times of the links that it waits for, as long as it lasts.
    fn pays(
        &self,
        brief: &Brief,
        trip: u32,
        start: Start,
        drives: [&Drive; 2],
        [own_ms, other_ms]: [u32; 2],
    ) -> bool {
        let (loaded, [own, other]) = (brief.loaded, drives.map(|drive| &drive.arcs[..]));
        let [staying, switching] = [own, other].map(|route| Course::new(loaded, start, route));
        let change_ms =
            |(arc, entered)| i64::from(self.forecast.change_ms(loaded, arc, entered).unwrap_or(0));
        let (mut saved_ms, mut hidden_ms) = (i64::from(own_ms) - i64::from(other_ms), 0);
        // Where the way round has a standing queue, that sets the hours, and the usual rule does.
        for queue in staying.queues_beside(other).filter(|_| switching.chance_delays_ms(own).is_some()) {
            let drained_ms = || {
                staying
                    .links_awaited(&queue, other)
                    .map(|link| (-change_ms(link)).clamp(0, queue.wait_ms.into()))
            };
            let wait_ms = queue.wait_ms - drained_ms().next().unwrap_or(0) as u32;
            saved_ms += drained_ms().sum::<i64>() + i64::from(queue.turn_ms[0].min(wait_ms));
            hidden_ms = hidden_ms.max(wait_ms);
        }
        for queue in switching.queues_beside(own) {
            let queued_ms: i64 =
                switching.links_awaited(&queue, own).map(|link| change_ms(link).max(0)).sum();
            saved_ms -= i64::from(queue.turn_ms[1]);
            if staying.chance_delays_ms(other).is_some_and(|ms| saved_ms + queued_ms > ms.into()) {
                (saved_ms, hidden_ms) = (saved_ms + queued_ms, hidden_ms.max(queue.lasts_ms as u32));
            }
        }
        saved_ms > (own_ms - brief.switching.to_beat_ms(trip, own_ms, hidden_ms)).into()
    }
}
