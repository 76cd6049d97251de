//! The tables that hold each trip's present route between the runs of a study.
//!
//! A trip's rows are emitted by its origin, and all at one time. So a tile's plans are one block of the table.

use std::collections::HashMap;
use std::ops::Range;

use tidewarp_model::ColumnKind::{Bool, U32, U64};
use tidewarp_model::{Context, EarlierRun, LpId, Model, ModelSpec, Table, Time};
use tidewarp_traffic::Departure;

use crate::route::{Code, Encoded, Route};

/// The `time` of a run's plans is one of these.
const PLANNING_TIMES: [Time; 2] = [0, 1];
const PLANS: usize = 0;
const LONG_ROUTES: usize = 1;

pub type Plan = Departure<Route>;

/// A run that makes plans takes a few ticks, and its first two tables are these.
pub fn planning_spec(intersections: u32, ticks: Time) -> ModelSpec {
    ModelSpec { tables: Plans::tables().into(), ..ModelSpec::new(intersections, 0..ticks, ticks) }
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

fn read_rows(run: &EarlierRun, table: usize, origins: &Range<LpId>, mut visit: impl FnMut(&[u64])) {
    for time in PLANNING_TIMES {
        run.read(&Plans::tables()[table], (time, origins.start)..(time, origins.end), &mut visit);
    }
}

/// The codes that are too long to carry.
#[derive(Default)]
pub struct LongRoutes {
    pub words: Vec<u64>,
    /// The words of each trip, without the zeros that end them.
    spans: HashMap<u32, Range<usize>>,
}

impl LongRoutes {
    pub fn read(run: &EarlierRun, origins: Range<LpId>) -> Self {
        let Self { mut words, mut spans } = Self::default();
        read_rows(run, LONG_ROUTES, &origins, |row| {
            let span = spans.entry(row[2] as u32).or_insert_with(|| {
                words.push(0);
                words.len()..words.len()
            });
            span.end += 1;
            words.push(row[3]);
        });
        Self { words, spans }
    }
}

/// The plans of the trips that start at some intersections.
#[derive(Default)]
pub struct Timetable {
    first: LpId,
    /// Where each origin's plans begin, and then where the last one's end.
    starts: Vec<u32>,
    plans: Vec<Plan>,
}

impl Timetable {
    pub fn read(run: &EarlierRun, origins: Range<LpId>, long_routes: &LongRoutes) -> Self {
        let (mut starts, mut plans) = (vec![0; origins.len() + 1], Vec::new());
        read_rows(run, PLANS, &origins, |row| {
            let &[_, origin, trip, time, destination, is_long, low, high] = row else { unreachable!() };
            let code = match is_long {
                0 => Code::Carried(u128::from(high) << 64 | u128::from(low)),
                _ => Code::Stored(64 * long_routes.spans[&(trip as u32)].start as u64),
            };
            plans.push(Plan { time, trip: trip as u32, route: Route::new(destination as LpId, code) });
            starts[(origin as LpId - origins.start) as usize + 1] += 1;
        });
        (1..starts.len()).for_each(|index| starts[index] += starts[index - 1]);
        plans.shrink_to_fit();
        Self { first: origins.start, starts, plans }
    }

    /// In order of departure.
    pub fn from(&self, origin: LpId) -> &[Plan] {
        let index = (origin - self.first) as usize;
        &self.plans[self.starts[index] as usize..self.starts[index + 1] as usize]
    }

    pub fn bytes(&self) -> usize {
        size_of_val(&*self.starts) + size_of_val(&*self.plans)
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

    pub fn read(run: &EarlierRun, origins: Range<LpId>) -> Self {
        let long_routes = LongRoutes::read(run, origins.clone());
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
        let LongRoutes { words, spans } = &self.long_routes;
        match plan.route.code() {
            Code::Carried(_) => emit(origin, plan, &[]),
            Code::Stored(_) => emit(origin, plan, &words[spans[&plan.trip].clone()]),
        }
    }
}
