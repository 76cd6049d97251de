//! The audit of a [region](crate::region): its last routes, as they were driven there and among all the trips.
//!
//! It knows no rule of the road. A region that is too small shows in one of three ways: the project saves other hours at some place
//! than the region said, or it changes a queue beyond the region, or drivers have a gain that the region did not see.
//! `journal/region-audit.md` has the trials.

mod case;

use std::ops::Range;
use std::sync::{Mutex, PoisonError};

use tidewarp_model::ColumnKind::{Bool, U32, U64};
use tidewarp_model::hash::mix;
use tidewarp_model::{
    Context, EarlierRun, LpId, LpSet, Model, ModelSpec, Scenario, ScenarioError, Table, Time, Total,
    TotalFormat,
};
use tidewarp_router::Arc;

use self::case::Case;
use crate::iteration::FinishedRun;
use crate::loading::is_study_run;
use crate::plans::{Plans, scattered};
use crate::roads::BaseNetwork;
use crate::router::{ArcId, Search};

/// A smaller residual may be only the rounding of links' mean times.
const LEAST_MS: u64 = 1000;
/// What the sampled trips could gain by switching. Each case has those of the region's trips as the region saw it, of the same
/// among all trips, and of the others.
const GAINS: [[&str; 3]; 2] = [
    ["base_seen_ms", "base_own_ms", "base_others_ms"],
    ["project_seen_ms", "project_own_ms", "project_others_ms"],
];
/// The first word of an event. The second is a trip's place among those of its kind from its origin.
const OWN_TRIP: u32 = 0;
const OTHER_TRIP: u32 = 1;
const ROWS: u32 = 2;

/// What a region's verdict leaves out under one seed. All are positive if the project saves more than the region said.
pub struct Residuals {
    /// In the order of their intersections.
    pub places: Vec<Residual>,
    /// How much more drivers could gain by switching with the project than without, beyond what the region saw: first its own trips,
    /// and then all others.
    pub gains_ms: [f64; 2],
}

/// That on the links which enter one intersection, with the waits of those who set out on them.
#[derive(Clone, Copy)]
pub struct Residual {
    pub at: LpId,
    pub is_beyond: bool,
    /// What the project saves there among all trips, less what it saves in the region.
    pub saved_ms: f32,
    /// Beyond the region: how much quicker those links are, for all their vehicles. The trips that were left out cannot answer
    /// that, even where the region foresaw it.
    pub relief_ms: f32,
}

impl Residuals {
    pub(crate) fn table() -> Table {
        let figures = ["saved_ms", "lost_ms", "relief_ms", "burden_ms"].map(|name| (name, U64));
        Table::new("residuals", &[&[("at", U32), ("is_beyond", Bool)], &figures[..]].concat())
    }

    /// Of an audit that sampled one in so many of the region's trips, and of the others.
    pub(crate) fn read(run: &FinishedRun, rows: &EarlierRun, one_in: [u64; 2]) -> anyhow::Result<Self> {
        let mut places = Vec::new();
        rows.read(&Self::table(), EarlierRun::ALL_ROWS, |row| {
            let &[_, _, at, is_beyond, ..] = row else { unreachable!() };
            let [saved_ms, relief_ms] = [4, 6].map(|column| row[column] as f32 - row[column + 1] as f32);
            places.push(Residual { at: at as LpId, is_beyond: is_beyond > 0, saved_ms, relief_ms });
        });
        let more =
            |gain: usize| anyhow::Ok(run.total(GAINS[1][gain])? as f64 - run.total(GAINS[0][gain])? as f64);
        Ok(Self { places, gains_ms: [one_in[0] as f64 * (more(1)? - more(0)?), one_in[1] as f64 * more(2)?] })
    }
}

/// The model for a traffic scenario that has `audit`. Each sampled trip is an event at its origin.
pub struct Audit<N> {
    /// The base, and the project.
    cases: [Case<N>; 2],
    /// Those of all trips, as the study left them.
    plans: EarlierRun,
    /// One in so many of the region's trips is sampled, and of the others.
    one_in: [u64; 2],
    /// Each seed has a sample of its own, so that the seeds' spread shows the samples' errors too.
    draw: u64,
    /// The working memory of as many threads as have run it at once.
    idle: Mutex<Vec<Search>>,
}

#[derive(Default)]
pub struct Tile {
    all: Plans,
    /// The region's, in each case.
    own: [Plans; 2],
    /// Only the first tile has any.
    rows: Vec<[u64; 6]>,
}

impl<N: BaseNetwork> Model for Audit<N> {
    const NAME: &'static str = "traffic";

    /// What its sampled trips could gain, in the order of the totals.
    type State = [[u64; 3]; 2];
    type Event = [u32; 2];
    type Cell = ();
    type Item = ();
    type TileConstants = Tile;

    fn accepts(scenario: &Scenario) -> bool {
        is_study_run::<N>(scenario, "audit")
    }

    fn version(scenario: &Scenario) -> Result<u32, ScenarioError> {
        tidewarp_traffic::Edition::number_for(scenario)
    }

    fn from_scenario(scenario: &Scenario) -> Result<Self, ScenarioError> {
        let base = without(scenario, "project=");
        let [base, open_base, open] = [base.clone(), without(&base, "region="), without(scenario, "region=")];
        let [base, open_base, open] = [base.root()?, open_base.root()?, open.root()?];
        scenario.read(|root| {
            let keys = root.get("audit");
            let one_in = |key: &str| keys.get(key).integer(1..=u64::MAX);
            Ok(Self {
                cases: [
                    Case::read(&keys.get("base"), [&base, &open_base])?,
                    Case::read(&keys.get("project"), [root, &open])?,
                ],
                plans: keys.get("plans").earlier_run()?,
                one_in: [one_in("own_one_in")?, one_in("others_one_in")?],
                draw: mix(keys.get("draw").integer(0..=u64::MAX)?),
                idle: Mutex::default(),
            })
        })
    }

    fn spec(&self) -> ModelSpec {
        ModelSpec {
            tables: vec![Residuals::table()],
            totals: GAINS.as_flattened().iter().map(|name| Total::new(name, TotalFormat::Count)).collect(),
            ..ModelSpec::new(self.intersections(), 0..1, 1)
        }
    }

    fn constants(&self, lps: &LpSet) -> Tile {
        tidewarp_model::declare_long_work();
        Plans::ask_ahead(&self.plans, lps);
        Tile {
            own: self.cases.each_ref().map(|case| case.prepare(lps)),
            all: Plans::read(&self.plans, lps.span()),
            rows: if lps.contains(0) { self.rows() } else { Vec::new() },
        }
    }

    fn constants_bytes(Tile { all, own, rows }: &Tile) -> usize {
        own.iter().chain([all]).map(Plans::bytes).sum::<usize>() + size_of_val(&**rows)
    }

    fn position(&self, lps: Range<LpId>) -> Option<[f32; 2]> {
        scattered(lps, self.intersections())
    }

    fn start(&self, lp: &mut Context<Self>) {
        let (Tile { all, own, .. }, origin) = (lp.constants, lp.id());
        let mut own = (0..).zip(own[0].from(origin)).peekable();
        for (place, plan) in (0..).zip(all.from(origin)) {
            let event = match own.next_if(|(_, own)| own.trip == plan.trip) {
                Some((place, _)) => [OWN_TRIP, place],
                None => [OTHER_TRIP, place],
            };
            if mix(self.draw ^ u64::from(plan.trip)).is_multiple_of(self.one_in[event[0] as usize]) {
                lp.send(origin, 0, event);
            }
        }
        if origin == 0 {
            lp.send(origin, 0, [ROWS, 0]);
        }
    }

    fn handle(&self, lp: &mut Context<Self>, &[kind, place]: &[u32; 2]) {
        let (Tile { all, own, rows }, origin) = (lp.constants, lp.id());
        if kind == ROWS {
            return rows.iter().for_each(|row| lp.emit(0, row));
        }
        let idle = || self.idle.lock().unwrap_or_else(PoisonError::into_inner);
        let mut search = idle().pop().unwrap_or_default();
        for ((case, own), [seen_ms, own_ms, others_ms]) in self.cases.iter().zip(own).zip(&mut *lp.state) {
            let trip = (origin, place as usize);
            if kind == OWN_TRIP {
                *seen_ms += case.region.gain_ms(&mut search, own, trip);
                *own_ms += case.whole.gain_ms(&mut search, own, trip);
            } else {
                *others_ms += case.whole.gain_ms(&mut search, all, trip);
            }
        }
        idle().push(search);
    }

    fn close(&self, lp: &mut Context<Self>, _: &[(Time, [u32; 2])]) {
        let gains = *lp.state;
        gains.as_flattened().iter().enumerate().for_each(|(total, &ms)| lp.add_to_total(total, ms));
    }
}

impl<N: BaseNetwork> Audit<N> {
    /// With those that the project adds.
    fn intersections(&self) -> u32 {
        self.cases[1].whole.roads.intersections()
    }

    fn rows(&self) -> Vec<[u64; 6]> {
        let [base, project] = self.cases.each_ref().map(|case| case.whole.passages());
        let (graph, beyond) = (self.cases[1].whole.graph(), self.cases[0].region.graph());
        let mut sums = vec![[0_i64; 2]; self.intersections() as usize];
        for (case, sign) in self.cases.iter().zip([1, -1]) {
            case.each_time_in_region(|at, ms| sums[at as usize][0] -= sign * ms as i64);
        }
        for arc in 0..graph.arcs() as ArcId {
            let (Arc { to, empty_ms, .. }, link) = (graph.arc(arc), graph.link(arc) as usize);
            let [base, project] = [&base, &project].map(|all| all.get(link).copied().unwrap_or_default());
            let [saved_ms, relief_ms] = &mut sums[to as usize];
            *saved_ms += base.ms as i64 - project.ms as i64;
            if beyond.excludes(to) {
                let quicker_ms = base.mean_ms_or(empty_ms) - project.mean_ms_or(empty_ms);
                *relief_ms += (quicker_ms * base.vehicles.max(project.vehicles) as f64) as i64;
            }
        }
        let row = |(at, [saved, relief]): (LpId, [i64; 2])| {
            let [saved, lost, relief, burden] = [saved, -saved, relief, -relief].map(|ms| ms.max(0) as u64);
            [at.into(), beyond.excludes(at).into(), saved, lost, relief, burden]
        };
        (0..)
            .zip(sums)
            .filter(|(_, both)| both.iter().any(|ms| ms.unsigned_abs() >= LEAST_MS))
            .map(row)
            .collect()
    }
}

/// The scenario without the overrides that begin so.
pub(crate) fn without(scenario: &Scenario, key: &str) -> Scenario {
    let mut scenario = scenario.clone();
    scenario.overrides.retain(|it| !it.starts_with(key));
    scenario
}
