//! Replanning: a run that writes down a loading's routes as they were driven, measures their gap, and proposes faster ones.
//!
//! It is a model like any other, so it is spread over workers, saved and recovered as any other is. Each origin
//! is an LP, each event is a batch of its trips, and nothing is sent, so nothing is ever rolled back.

mod groves;
mod judging;
mod proposing;

use std::borrow::Cow;
use std::cell::RefCell;
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Mutex, OnceLock, PoisonError};

use bytemuck::{Pod, Zeroable, cast};
use tidewarp_model::ColumnKind::{U32, U64};
use tidewarp_model::hash::mix;
use tidewarp_model::{
    Context, EarlierRun, LpId, LpSet, Model, ModelSpec, Scenario, ScenarioError, Table, Time, Total,
    TotalFormat,
};
use tidewarp_router::{FAN_ORIGINS, Fan, Tree};
use tidewarp_traffic::{Edition, Settings, choice_tables};

use self::groves::Groves;
use crate::admission::refused_table;
use crate::claims::is_witness;
use crate::hierarchy::Contracted;
use crate::loaded::{Loaded, PlainTimes};
use crate::loading::is_study_run;
use crate::method::{EARLIER_METHOD, may_be_by_an_earlier_method};
use crate::plans::{Plan, Plans, emit_route, planning_spec, scattered};
use crate::proposals::{Offer, proposal_tables};
use crate::region::Replay;
use crate::roads::{BaseNetwork, Roads};
use crate::route::Encoded;
use crate::router::{ArcId, BIN_MS, Landmarks, Search, Start, Walks};
use crate::switching::Switching;
use crate::turns::Turns;
use crate::way_finder::WayFinder;

/// A worker can attend to its agent only between events.
const TRIPS_IN_AN_EVENT: usize = 4096;
/// A checkpoint can come between ticks. Neighbours propose in the same one, which keeps to the cache.
const MOST_TURNS: u32 = 8;
/// Trips that leave in one bin can share a search to every intersection. If too few do to repay it, those of several bins share it.
const INTERSECTIONS_FOR_A_TRIP: usize = 100;
const SHARED_BINS: Time = 3;
const GAP_SAMPLE: usize = 2;
const PROPOSALS: usize = 3;
/// It stands first in an event that is no batch, and then comes the number of a [grove](groves).
const GROVE: u32 = u32::MAX;

/// The trips on which the gap is measured, with the times of their own routes and of the fastest.
pub fn gap_sample_table() -> Table {
    Table::new("gap_sample", &[("trip", U32), ("depart", U64), ("own_ms", U32), ("best_ms", U32)])
}

/// The model for a traffic scenario that has `replanning`. Some origins have their turn in each tick.
pub struct Replanning<N> {
    roads: Roads<N>,
    plans: EarlierRun,
    loading: EarlierRun,
    /// With no step, the loading is that of other roads or other departures, and only the trips whose routes are closed move.
    switching: Switching,
    /// One trip in this many is in the sample.
    sample_one_in: u64,
    router: OnceLock<(Loaded, Landmarks, WayFinder)>,
    replay: OnceLock<Option<Replay>>,
    /// With it, neighbouring origins share a [`Fan`].
    contracted: Contracted,
    /// Whether the trips to a busy destination share a [`Tree`].
    has_trees: bool,
    groves: OnceLock<Option<Groves>>,
    /// The working memory of as many threads as have run it at once.
    idle: Mutex<Vec<Memory>>,
}

#[derive(Default)]
struct Memory {
    search: Search,
    fan: Fan,
    tree: Tree,
}

#[derive(Default)]
pub struct Tile {
    plans: Plans,
    turns: Turns,
    /// The trips whose last proposals were refused, in order.
    refused: Vec<u32>,
    end: LpId,
    /// What later events will emit. It follows from the inputs alone, so it is no state.
    reviews: RefCell<BTreeMap<(LpId, Batch), Review>>,
}

/// Where some trips begin and end among their origin's plans.
type Batch = [u32; 2];

/// A trip, as it was driven.
struct Driven<'t> {
    plan: &'t Plan,
    start: Start,
    /// It is owned if it differs from the plan.
    route: Cow<'t, [ArcId]>,
    plain: Option<PlainTimes>,
    /// Whether it looks for a faster route even if it has no delays to avoid.
    searches_anyway: bool,
}

/// All that an event has to emit.
#[derive(Default)]
struct Review {
    tally: Tally,
    /// The trips whose routes are no longer those of their plans, in the plans' order.
    new_routes: Vec<(u32, Encoded)>,
    gap_sample: Vec<[u64; 4]>,
    offers: Vec<Offer>,
}

/// The totals of an origin, and so of the run.
#[derive(Clone, Copy, Default, Pod, Zeroable)]
#[repr(C)]
pub struct Tally {
    /// Over the sample.
    own_ms: u64,
    best_ms: u64,
    /// Its waits in hidden queues that it might go round.
    avoidable_ms: u64,
    /// What it could save beyond its delays, but for the trips that will search anyway.
    unforeseen_ms: u64,
    /// Over all trips.
    expected_ms: u64,
    proposed: u64,
    /// The trips whose routes are closed or banned, and that have another; and those that a project leaves none.
    forbidden: u64,
    cut_off: u64,
    /// The delays that all trips met beyond the region, if there is one.
    replayed_ms: u64,
    /// The trips that have no lawful route only because of the time at which the traffic brings them to a ban.
    late: u64,
    /// All trips' tolls, at their values of time.
    tolls_ms: u64,
    /// The trips that would be `late`, but wait for the ban to end.
    waiting: u64,
}

impl Tally {
    const NAMES: [&str; 12] = [
        "own_ms",
        "best_ms",
        "avoidable_ms",
        "unforeseen_ms",
        "expected_ms",
        "proposed",
        "forbidden",
        "cut_off",
        "replayed_ms",
        "late",
        "tolls_ms",
        "waiting",
    ];

    fn add(&mut self, more: Self) {
        let [own, more]: [[u64; Self::NAMES.len()]; 2] = [*self, more].map(cast);
        *self = cast::<[u64; Self::NAMES.len()], _>(std::array::from_fn(|total| own[total] + more[total]));
    }
}

impl<N: BaseNetwork> Model for Replanning<N> {
    const NAME: &'static str = "traffic";

    type State = Tally;
    type Event = Batch;
    type Cell = ();
    type Item = ();
    type TileConstants = Tile;

    fn accepts(scenario: &Scenario) -> bool {
        is_study_run::<N>(scenario, "replanning")
    }

    fn version(scenario: &Scenario) -> Result<u32, ScenarioError> {
        tidewarp_traffic::Edition::number_for(scenario)
    }

    fn from_scenario(scenario: &Scenario) -> Result<Self, ScenarioError> {
        scenario.read(|root| {
            let (settings, keys) = (Settings::read(root)?, root.get("replanning"));
            if !keys.get("by_present_method").or(!may_be_by_an_earlier_method(scenario)).flag()? {
                return Err(ScenarioError(EARLIER_METHOD.into()));
            }
            Ok(Self {
                roads: Roads::read(root, &settings)?,
                plans: keys.get("plans").earlier_run()?,
                loading: keys.get("loading").earlier_run()?,
                switching: Switching::read(&keys, settings.seed)?,
                sample_one_in: keys.get("sample_one_in").integer(1..=u64::MAX)?,
                router: OnceLock::new(),
                contracted: Contracted::read(&keys)?,
                has_trees: keys.get("has_trees").or(false).flag()?,
                groves: OnceLock::new(),
                // Only a comparison asks how much delay was replayed.
                replay: if keys.get("keeps_to_jams").or(false).flag()? {
                    None.into()
                } else {
                    OnceLock::new()
                },
                idle: Mutex::default(),
            })
        })
    }

    fn spec(&self) -> ModelSpec {
        let mut spec = planning_spec(self.roads.intersections(), self.turns());
        spec.tables.extend([gap_sample_table()].into_iter().chain(proposal_tables(false)));
        spec.tables.extend(proposal_tables(true).into_iter().filter(|_| self.has_trees));
        ModelSpec {
            totals: self.totals().iter().map(|name| Total::new(name, TotalFormat::Count)).collect(),
            ..spec
        }
    }

    fn constants(&self, lps: &LpSet) -> Tile {
        tidewarp_model::declare_long_work();
        if self.router.get().is_none() {
            let [_, blocked, turns, _] = choice_tables();
            Loaded::ask_ahead(&self.loading);
            self.loading.ask_ahead(&blocked, None);
            self.loading.ask_ahead(&turns, Some(lps));
            self.plans.ask_ahead(&refused_table(), Some(lps));
            Plans::ask_ahead(&self.plans, lps);
        }
        self.contracted.load(&self.router().0.router.graph);
        self.replay.get_or_init(|| Replay::read(&self.roads));
        self.groves.get_or_init(|| self.read_groves());
        self.read_tile(lps)
    }

    fn constants_bytes(Tile { plans, turns, refused, .. }: &Tile) -> usize {
        plans.bytes() + turns.bytes() + size_of_val(&**refused)
    }

    fn position(&self, lps: Range<LpId>) -> Option<[f32; 2]> {
        scattered(lps, self.roads.intersections())
    }

    fn start(&self, lp: &mut Context<Self>) {
        let tick = mix((lp.id() / FAN_ORIGINS).into()) % self.turns();
        self.batches(lp.constants.plans.from(lp.id())).for_each(|batch| lp.send(lp.id(), tick, batch));
        if let Some(Some(groves)) = self.groves.get() {
            groves
                .at(lp.id())
                .for_each(|grove| lp.send(lp.id(), mix(grove.into()) % self.turns(), [GROVE, grove]));
        }
    }

    fn handle(&self, lp: &mut Context<Self>, &batch: &Batch) {
        let idle = || self.idle.lock().unwrap_or_else(PoisonError::into_inner);
        let mut memory = scopeguard::guard(idle().pop().unwrap_or_default(), |memory| idle().push(memory));
        if let [GROVE, grove] = batch {
            return self.emit_offers(lp, self.propose_in_grove(grove, &mut memory));
        }
        let (tile, here) = (lp.constants, lp.id());
        let mut reviews = tile.reviews.borrow_mut();
        if !reviews.contains_key(&(here, batch)) {
            // The engine may turn to another tile after any event, which would waste the fan.
            let mut room = if self.contracted.atlas().is_some() { TRIPS_IN_AN_EVENT as u32 } else { 0 };
            let batches = (here..tile.end)
                .flat_map(|origin| self.batches(tile.plans.from(origin)).map(move |it| (origin, it)));
            for next @ (origin, [first, end]) in batches.skip_while(|&it| it != (here, batch)) {
                reviews.insert(next, self.review(tile, origin, [first, end], &mut memory));
                let Some(left) = room.checked_sub(end - first) else { break };
                room = left;
            }
        }
        let Review { tally, new_routes, gap_sample, offers } =
            reviews.remove(&(here, batch)).expect("it has been reviewed");
        lp.state.add(tally);
        let mut new_routes = new_routes.into_iter().peekable();
        for plan in &tile.plans.from(here)[batch[0] as usize..batch[1] as usize] {
            match new_routes.next_if(|(trip, _)| *trip == plan.trip) {
                Some((_, code)) => emit_route(lp, plan.trip, plan.time, plan.route.destination, &code),
                None => tile.plans.emit(lp, plan),
            }
        }
        gap_sample.iter().for_each(|row| lp.emit(GAP_SAMPLE, row));
        self.emit_offers(lp, offers);
    }

    fn close(&self, lp: &mut Context<Self>, _: &[(Time, [u32; 2])]) {
        let totals: [u64; Tally::NAMES.len()] = cast(*lp.state);
        (0..self.totals().len()).for_each(|total| lp.add_to_total(total, totals[total]));
    }
}

impl<N: BaseNetwork> Replanning<N> {
    fn router(&self) -> &(Loaded, Landmarks, WayFinder) {
        self.router.get_or_init(|| {
            let loaded = Loaded::read(&self.roads, &self.loading);
            let (graph, landmarks) = (&loaded.router.graph, loaded.router.graph.landmarks());
            let ways = WayFinder::of_choices(graph, &self.loading);
            (loaded, landmarks, ways)
        })
    }

    fn read_tile(&self, lps: &LpSet) -> Tile {
        let has_turns = self.switching.step > 0 && self.loading.has(&choice_tables()[2]);
        let turns = has_turns.then(|| Turns::read(&self.loading, self.roads.span.end, lps.span()));
        let mut refused = Vec::new();
        if self.plans.has(&refused_table()) {
            self.plans.read_of(&refused_table(), lps, |row| refused.push(row[2] as u32));
        }
        refused.sort_unstable();
        Tile {
            plans: Plans::read(&self.plans, lps.span()),
            turns: turns.unwrap_or_default(),
            refused,
            end: lps.span().end,
            reviews: RefCell::default(),
        }
    }

    fn totals(&self) -> &[&str] {
        let later = match self.roads.edition {
            Edition::Refinements => 0,
            Edition::Corrections => 1,
            _ => 3,
        };
        &Tally::NAMES[..Tally::NAMES.len() - later]
    }

    fn turns(&self) -> Time {
        self.switching.desks.min(MOST_TURNS).into()
    }

    fn batches(&self, plans: &[Plan]) -> impl Iterator<Item = Batch> {
        let bins = plans.chunk_by(|one, next| one.time / BIN_MS == next.time / BIN_MS).count();
        let is_thin = plans.len() * INTERSECTIONS_FOR_A_TRIP < bins * self.roads.intersections() as usize;
        let period_ms = match (self.contracted.atlas(), is_thin) {
            (Some(_), true) => Time::MAX,
            (None, true) => SHARED_BINS * BIN_MS,
            (_, false) => BIN_MS,
        };
        let periods = plans.chunk_by(move |one, next| one.time / period_ms == next.time / period_ms);
        periods.flat_map(|period| period.chunks(TRIPS_IN_AN_EVENT)).scan(0, |first, batch| {
            let end = *first + batch.len() as u32;
            Some([std::mem::replace(first, end), end])
        })
    }

    /// Follows and times each route once, for all that is asked of it.
    fn review(&self, tile: &Tile, origin: LpId, [first, end]: Batch, memory: &mut Memory) -> Review {
        let (graph, plans) =
            (&self.router().0.router.graph, &tile.plans.from(origin)[first as usize..end as usize]);
        let walks = Walks::of_plans(graph, plans.iter().map(|plan| (origin, plan)), &tile.plans);
        let mut trips = Vec::from_iter(plans.iter().enumerate().map(|(number, plan)| {
            let mut route = Cow::Borrowed(walks.route(number));
            tile.turns.apply(graph, plan.trip, &mut route);
            self.driven(origin, plan, route, tile.refused.binary_search(&plan.trip).is_ok())
        }));
        let mut review = Review::default();
        trips.iter().for_each(|trip| self.judge(trip, &mut memory.search, &mut review));
        if self.switching.step > 0 {
            trips.retain(|trip| !self.is_in_a_grove(trip));
            trips.sort_by_key(|trip| trip.start.class);
            for alike in trips.chunk_by(|one, next| one.start.class == next.start.class) {
                self.propose(alike, memory, &mut review.offers);
            }
        }
        review
    }

    fn driven<'t>(
        &self,
        origin: LpId,
        plan: &'t Plan,
        route: Cow<'t, [ArcId]>,
        was_refused: bool,
    ) -> Driven<'t> {
        let loaded = &self.router().0;
        Driven {
            plan,
            start: self.roads.start(&loaded.router.graph, origin, plan.trip, plan.time),
            plain: loaded.time_if_plain(plan.time, &route),
            searches_anyway: was_refused || self.switching.explores(plan.trip),
            route,
        }
    }

    fn emit_offers(&self, lp: &mut Context<Self>, offers: Vec<Offer>) {
        for offer in offers {
            lp.state.proposed += u64::from(!offer.codes[1].words().is_empty());
            offer.emit(lp, PROPOSALS, is_witness(&self.switching, offer.trip));
        }
    }
}
