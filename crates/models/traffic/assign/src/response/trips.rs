//! One origin's trips in a response: what each costs, and which the next loading gains and loses.

use std::collections::{HashMap, HashSet};

use tidewarp_model::{Context, LpId, Time};
use tidewarp_traffic::rules::ClassId;

use super::{Response, Tally, Tile};
use crate::plans::{Plan, emit_route};
use crate::roads::BaseNetwork;
use crate::router::{ArcId, Journey, NEVER, Router, Search, Start, Walks};

#[derive(Clone, Copy)]
pub struct Trip {
    pub number: u32,
    pub depart: Time,
    pub destination: LpId,
}

/// What a trip takes. Its cost includes its tolls.
#[derive(Clone, Copy, Default)]
pub struct Figures {
    pub cost_ms: u32,
    pub tolls_ms: u32,
    pub metres: u32,
}

pub struct Origin<'a, N: BaseNetwork> {
    pub run: &'a Response<N>,
    pub tile: &'a Tile<N::Guide>,
    pub here: LpId,
    search: &'a mut Search,
    /// By their numbers, the trips that were driven, with their figures unless their routes break a ban.
    driven: HashMap<u32, Option<Figures>>,
    /// By project, and then by class.
    pub tallies: Vec<Tally>,
    dropped: HashSet<u32>,
    added: Vec<(Trip, Vec<ArcId>)>,
}

impl Trip {
    pub fn of(plan: &Plan) -> Self {
        Self { number: plan.trip, depart: plan.time, destination: plan.route.destination }
    }
}

impl Figures {
    /// That of a trip which is worth just what it costs.
    pub fn as_worth(self) -> Tally {
        let [worth_ms, worth_tolls_ms, worth_m] = [self.cost_ms, self.tolls_ms, self.metres].map(i64::from);
        Tally { worth_ms, worth_tolls_ms, worth_m, ..Tally::default() }
    }

    pub fn halved(self) -> Self {
        Self { cost_ms: self.cost_ms / 2, tolls_ms: self.tolls_ms / 2, metres: self.metres / 2 }
    }
}

impl<'a, N: BaseNetwork> Origin<'a, N> {
    /// It has tallied the trips that were driven.
    pub fn new(run: &'a Response<N>, tile: &'a Tile<N::Guide>, here: LpId, search: &'a mut Search) -> Self {
        let (tallies, plans) = (
            vec![Tally::default(); run.changes.len().max(1) * run.classes],
            if run.driven.is_some() { tile.driven.from(here) } else { &[] },
        );
        let driven = HashMap::with_capacity(plans.len());
        let mut origin =
            Self { run, tile, here, search, driven, tallies, dropped: HashSet::new(), added: Vec::new() };
        if plans.is_empty() {
            return origin;
        }
        let walks =
            Walks::of_plans(&origin.router().graph, plans.iter().map(|plan| (here, plan)), &tile.driven);
        for (place, plan) in plans.iter().enumerate().filter(|(_, plan)| !N::was_skipped(plan.trip)) {
            let figures = origin.along(Trip::of(plan), walks.route(place));
            origin.driven.insert(plan.trip, figures);
            origin.add(0, plan.trip, Tally { trips: 1, ..Tally::default() });
        }
        (0..run.classes).for_each(|class| origin.tallies[class].cost_ms = run.driven_ms(here, class));
        origin
    }

    fn router(&self) -> &'a Router {
        &self.run.router().0.router
    }

    pub fn class_of(&self, trip: u32) -> ClassId {
        self.run.roads.base.class_of(trip)
    }

    pub fn add(&mut self, project: usize, trip: u32, tally: Tally) {
        let place = project * self.run.classes + usize::from(self.class_of(trip));
        self.tallies[place] += tally;
    }

    pub fn was_driven(&self, trip: u32) -> bool {
        self.driven.contains_key(&trip)
    }

    /// On the route that it drove, or else on its cheapest. `None` if it has no way.
    pub fn figures(&mut self, trip: Trip) -> Option<Figures> {
        let own = self.driven.get(&trip.number).copied().flatten();
        own.or_else(|| self.cheapest(trip).and_then(|route| self.along(trip, &route)))
    }

    fn start(&self, trip: Trip) -> Start {
        self.run.roads.start(&self.router().graph, self.here, trip.number, trip.depart)
    }

    fn along(&self, trip: Trip, route: &[ArcId]) -> Option<Figures> {
        let reach =
            self.router().reach(self.start(trip), route.iter().copied()).filter(|it| it.cost_ms != NEVER)?;
        let metres = route.iter().map(|&arc| self.run.router().2[arc as usize]).sum::<f32>() as u32;
        Some(Figures { cost_ms: reach.cost_ms, tolls_ms: reach.cost_ms - reach.elapsed_ms, metres })
    }

    fn cheapest(&mut self, trip: Trip) -> Option<Vec<ArcId>> {
        let journey = Journey { start: self.start(trip), goal: trip.destination, last: None };
        self.router().cheapest(self.search, &self.run.router().1, journey, NEVER)?;
        Some(journey.route(self.search))
    }

    pub fn drop_trip(&mut self, trip: u32) {
        self.dropped.insert(trip);
    }

    /// Each takes the route of the trip like it that leaves nearest in time, so that they divide among routes as those do.
    /// Where that will not do it takes its cheapest, and with no way at all it stays at home.
    pub fn add_trips(&mut self, trips: &[Trip]) {
        let (plans, mut lenders) = (&self.tile.next, HashMap::<_, Vec<&Plan>>::new());
        for plan in plans.from(self.here).iter().filter(|_| !trips.is_empty()) {
            lenders.entry((plan.route.destination, self.class_of(plan.trip))).or_default().push(plan);
        }
        for &trip in trips {
            let lender = lenders.get(&(trip.destination, self.class_of(trip.number))).and_then(|alike| {
                let before = alike.partition_point(|plan| plan.time < trip.depart).saturating_sub(1);
                alike[before..].iter().take(2).min_by_key(|plan| plan.time.abs_diff(trip.depart))
            });
            let lent = lender.map(|plan| Vec::from_iter(self.router().graph.follow(self.here, plan, plans)));
            let route =
                lent.filter(|route| self.along(trip, route).is_some()).or_else(|| self.cheapest(trip));
            self.added.extend(route.map(|route| (trip, route)));
        }
    }

    /// Gives their number.
    pub fn write_plans(&mut self, lp: &mut Context<Response<N>>) -> u64 {
        self.added.sort_by_key(|(trip, _)| (trip.depart, trip.number));
        let (plans, mut added, mut kept) = (&self.tile.next, self.added.iter().peekable(), 0);
        let mut add_before = |lp: &mut Context<Response<N>>, time: Time| {
            while let Some((trip, route)) = added.next_if(|(trip, _)| trip.depart < time) {
                let code = self.router().graph.encode(self.here, route.iter().copied());
                emit_route(lp, trip.number, trip.depart, trip.destination, &code);
            }
        };
        for plan in plans.from(self.here).iter().filter(|plan| !self.dropped.contains(&plan.trip)) {
            add_before(lp, plan.time);
            plans.emit(lp, plan);
            kept += 1;
        }
        add_before(lp, Time::MAX);
        kept + self.added.len() as u64
    }
}
