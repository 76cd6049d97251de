//! The tables that hold each trip's present route between the runs of a study.
//!
//! A trip's rows are emitted by its origin, and all of an origin's at one time.

use std::ops::Range;

use tidewarp_model::ColumnKind::{Bool, U32, U64};
use tidewarp_model::{
    Array, Context, EarlierRun, LpId, LpSet, Model, ModelSpec, Prefetcher, Shelf, Table, Time,
};
use tidewarp_traffic::Departure;

use crate::route::{Code, Encoded, Route};

const PLANS: usize = 0;
const LONG_ROUTES: usize = 1;

pub type Plan = Departure<Route>;

/// A run that makes plans takes a few ticks, and its first two tables are these.
pub fn planning_spec(intersections: u32, ticks: Time) -> ModelSpec {
    ModelSpec { tables: Plans::tables().into(), ..ModelSpec::new(intersections, 0..ticks, 1) }
}

/// The [`Model::position`] of such a run's tile. Few events pass between them, so neighbours, which are alike in cost, are set
/// as far apart as can be.
pub fn scattered(lps: Range<LpId>, intersections: u32) -> Option<[f32; 2]> {
    const GOLDEN_TURN: u32 = 0x9e37_79b9;
    Some([
        ((lps.start >> ModelSpec::usual_tile_bits(intersections)).wrapping_mul(GOLDEN_TURN) >> 8) as f32,
        0.0,
    ])
}

/// Writes a plan with a new route.
pub fn emit_route<M: Model>(
    origin: &mut Context<M>,
    trip: u32,
    depart: Time,
    destination: LpId,
    code: &Encoded,
) {
    let long_route = if code.carried().is_some() { &[] } else { code.words() };
    let route = Route::new(destination, code.carried().map_or(Code::Stored(0), Code::Carried));
    emit(origin, &Plan { time: depart, trip, route }, long_route);
}

fn emit<M: Model>(origin: &mut Context<M>, plan: &Plan, long_route: &[u64]) {
    let bits = if let Code::Carried(bits) = plan.route.code() { bits } else { 0 };
    let (trip, destination, is_long) =
        (plan.trip.into(), plan.route.destination.into(), !long_route.is_empty());
    origin.emit(PLANS, &[trip, plan.time, destination, is_long.into(), bits as u64, (bits >> 64) as u64]);
    long_route.iter().for_each(|&word| origin.emit(LONG_ROUTES, &[trip, word]));
}

/// The codes that are too long to carry.
#[derive(Default)]
pub struct LongRoutes {
    pub words: Array<u64>,
    /// By trip: its number, and where its words begin and end, without the zeros that follow them.
    spans: Array<[u32; 3]>,
}

impl LongRoutes {
    /// Those of all trips.
    pub fn read_all(run: &EarlierRun, shelf: &Shelf) -> Self {
        let (words, spans) = shelf.get("long routes", &[run], || {
            let Self { words, spans } = Self::of(|table, visit| run.read(table, EarlierRun::ALL_ROWS, visit));
            (words, spans)
        });
        Self { words, spans }
    }

    fn of(read: impl FnOnce(&Table, &mut dyn FnMut(&[u64]))) -> Self {
        let (mut words, mut spans) = (Vec::new(), Vec::<[u32; 3]>::new());
        read(&Plans::tables()[LONG_ROUTES], &mut |row| {
            let [trip, start, _] = spans.pop_if(|last| last[0] == row[2] as u32).unwrap_or_else(|| {
                words.push(0);
                [row[2] as u32, words.len() as u32, 0]
            });
            words.push(row[3]);
            spans.push([trip, start, words.len() as u32]);
        });
        spans.sort_unstable();
        Self { words: words.into(), spans: spans.into() }
    }

    fn span(&self, trip: u32) -> Range<usize> {
        let place = self.spans.binary_search_by_key(&trip, |span| span[0]).expect("a long route has words");
        self.spans[place][1] as usize..self.spans[place][2] as usize
    }
}

/// The plans of the trips that start at some intersections.
#[derive(Default)]
pub struct Timetable {
    pub origins: LpSet,
    /// By an origin's index, where its plans begin and end.
    spans: Vec<[u32; 2]>,
    plans: Vec<Plan>,
}

impl Timetable {
    pub fn read(run: &EarlierRun, origins: LpSet, long_routes: &LongRoutes) -> Self {
        let (mut spans, mut plans) = (vec![[0; 2]; origins.len()], Vec::new());
        run.read_of(&Plans::tables()[PLANS], &origins, |row| {
            let &[_, origin, trip, time, destination, is_long, low, high] = row else { unreachable!() };
            let code = match is_long {
                0 => Code::Carried(u128::from(high) << 64 | u128::from(low)),
                _ => Code::Stored(64 * long_routes.span(trip as u32).start as u64),
            };
            let ([start, end], next) = (&mut spans[origins.index(origin as LpId)], plans.len() as u32);
            assert!(*end == 0 || *end == next, "an origin's plans are not all together");
            (*start, *end) = (if *end == 0 { next } else { *start }, next + 1);
            plans.push(Plan { time, trip: trip as u32, route: Route::new(destination as LpId, code) });
        });
        plans.shrink_to_fit();
        Self { origins, spans, plans }
    }

    /// In order of departure.
    pub fn from(&self, origin: LpId) -> &[Plan] {
        let [start, end] = self.spans[self.origins.index(origin)];
        &self.plans[start as usize..end as usize]
    }

    /// Asks for a plan, by the index of its origin and its own.
    #[inline(always)]
    pub fn prefetch(&self, origin: usize, index: u32, lines: &mut Prefetcher) {
        lines.add(self.plans.as_ptr().wrapping_add(self.spans[origin][0] as usize + index as usize));
    }

    pub fn bytes(&self) -> usize {
        size_of_val(&*self.spans) + size_of_val(&*self.plans)
    }
}

/// A timetable, with the long routes of its own trips.
#[derive(Default)]
pub struct Plans {
    timetable: Timetable,
    pub(crate) long_routes: LongRoutes,
}

impl Plans {
    pub fn tables() -> [Table; 2] {
        let plans = [
            ("trip", U32),
            ("depart", U64),
            ("destination", U32),
            ("is_long", Bool),
            ("code_low", U64),
            ("code_high", U32),
        ];
        [Table::new("plans", &plans), Table::new("long_routes", &[("trip", U32), ("word", U64)])]
    }

    /// Has them fetched for the tile with these LPs, and for its machine's others.
    pub(crate) fn ask_ahead(run: &EarlierRun, origins: &LpSet) {
        Self::tables().iter().for_each(|table| run.ask_ahead(table, Some(origins)));
    }

    pub fn read(run: &EarlierRun, origins: impl Into<LpSet>) -> Self {
        let origins = origins.into();
        Self::ask_ahead(run, &origins);
        let long_routes = LongRoutes::of(|table, visit| run.read_of(table, &origins, visit));
        Self { timetable: Timetable::read(run, origins, &long_routes), long_routes }
    }

    /// In order of departure.
    pub fn from(&self, origin: LpId) -> &[Plan] {
        self.timetable.from(origin)
    }

    pub(crate) fn bytes(&self) -> usize {
        self.timetable.bytes() + size_of_val(&*self.long_routes.words)
    }

    /// Writes a plan whose route is one of these.
    pub(crate) fn emit<M: Model>(&self, origin: &mut Context<M>, plan: &Plan) {
        self.emit_borrowed(origin, plan, plan.trip, plan.time);
    }

    /// Writes a plan for any trip, with the route of one of these.
    pub(crate) fn emit_borrowed<M: Model>(
        &self,
        origin: &mut Context<M>,
        lender: &Plan,
        trip: u32,
        time: Time,
    ) {
        let plan = &Plan { time, trip, route: lender.route };
        match plan.route.code() {
            Code::Carried(_) => emit(origin, plan, &[]),
            Code::Stored(_) => {
                emit(origin, plan, &self.long_routes.words[self.long_routes.span(lender.trip)])
            }
        }
    }
}
