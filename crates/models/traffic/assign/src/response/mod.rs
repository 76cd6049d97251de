//! Demand that responds to a project: a run after each iteration that weighs the trips of its case, and may change them.
//!
//! A trip that only one case has is worth something to whoever makes it. Each case adds up that worth by itself, so that no case
//! waits for another, and the travellers' surplus is the gain in worth less the rise in cost. `journal/responding-demand.md` has the trials.

mod elastic;
mod given;
mod tally;
mod trips;

use std::ops::Range;
use std::sync::{Mutex, OnceLock, PoisonError};

pub use elastic::Elasticity;
pub use given::check_ways;
use serde::{Deserialize, Serialize};
pub use tally::Tally;
use tidewarp_import::TripChanges;
use tidewarp_model::{
    Array, Context, EarlierRun, LpId, LpSet, Model, ModelSpec, Scenario, ScenarioError, Table, Time, Total,
    TotalFormat,
};
use tidewarp_traffic::rules::{Class, MONEY_PARTS};
use tidewarp_traffic::{Settings, aside_costs_table};

use self::elastic::travellers_table;
use self::trips::Origin;
use crate::admission::refused_table;
use crate::loaded::Loaded;
use crate::loading::is_study_run;
use crate::plans::{Plans, planning_spec, scattered};
use crate::roads::{BaseNetwork, Roads};
use crate::router::{Landmarks, Search};

/// The key of `[files]` that holds some projects' [`TripChanges`].
pub(crate) const CHANGES_FILE: &str = "trip_changes";

const REFUSED: usize = 2;
const TRAVELLERS: usize = 3;
const SUMS: usize = 4;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Task {
    /// Writes plans with a project's own trips.
    Swap,
    /// Weighs the trips that differ between the cases. The base does so for each project.
    Weigh { is_base: bool },
    /// Adds a loading's costs to the mean of so many earlier ones, which elastic demand is then measured against.
    Observe { earlier: u32 },
    /// Weighs the trips, and brings them nearer to what their costs call for. It has done that so many times before.
    Respond { elasticity: Elasticity, earlier: u32 },
}

impl Task {
    pub(crate) fn writes_plans(self) -> bool {
        !matches!(self, Self::Weigh { .. })
    }
}

/// The model for a traffic scenario that has `response`. Each origin has one event.
pub struct Response<N> {
    roads: Roads<N>,
    task: Task,
    changes: Vec<TripChanges>,
    classes: usize,
    /// By class, if the network names any.
    money_an_hour: Vec<f64>,
    loading: EarlierRun,
    /// The plans as they were driven, and those that the next loading would have.
    driven: Option<EarlierRun>,
    next: EarlierRun,
    /// The last run of this kind, and whether its sums go on.
    before: Option<EarlierRun>,
    sums_on: bool,
    /// No trip departs after this.
    until: Time,
    /// The scenario's, and one that also sets a comparison's seeds apart.
    seed: u64,
    draw: u64,
    /// With the length of each arc.
    router: OnceLock<(Loaded, Landmarks, Array<f32>)>,
    /// By origin and then by class, the time that its trips took, and their tolls in `MONEY_PARTS`.
    costs: OnceLock<Array<[u64; 2]>>,
    /// The working memory of as many threads as have run it at once.
    idle: Mutex<Vec<Search>>,
}

#[derive(Default)]
pub struct Tile<Guide> {
    guide: Guide,
    driven: Plans,
    next: Plans,
    /// The rows of the tables that follow the plans, in the order of their origins.
    earlier: [Vec<u64>; 3],
}

/// Those that follow the plans.
fn own_tables() -> [Table; 3] {
    [refused_table(), travellers_table(), Tally::table()]
}

impl<Guide> Tile<Guide> {
    /// Those that an origin emitted, without their time and LP.
    fn earlier_rows<const COLUMNS: usize>(&self, table: usize, origin: LpId) -> Vec<[u64; COLUMNS]> {
        let (words, width) = (&self.earlier[table - REFUSED], COLUMNS + 1);
        let (mut low, mut high) = (0, words.len() / width);
        while low < high {
            let middle = low.midpoint(high);
            (low, high) =
                if words[middle * width] < origin.into() { (middle + 1, high) } else { (low, middle) };
        }
        let own = words[low * width..].chunks_exact(width).take_while(|row| row[0] == u64::from(origin));
        own.map(|row| std::array::from_fn(|column| row[1 + column])).collect()
    }
}

impl<N: BaseNetwork> Model for Response<N> {
    const NAME: &'static str = "traffic";

    type State = ();
    type Event = ();
    type Cell = ();
    /// A total, and the amount for it.
    type Item = [u64; 2];
    type TileConstants = Tile<N::Guide>;

    fn accepts(scenario: &Scenario) -> bool {
        is_study_run::<N>(scenario, "response")
    }

    fn version(scenario: &Scenario) -> Result<u32, ScenarioError> {
        tidewarp_traffic::Edition::number_for(scenario)
    }

    fn from_scenario(scenario: &Scenario) -> Result<Self, ScenarioError> {
        scenario.read(|root| {
            let (settings, keys) = (Settings::read(root)?, root.get("response"));
            let run = |key| keys.get(key).optional().map(|name| name.earlier_run()).transpose();
            let task = serde_json::from_str(&keys.get("task").text()?).map_err(|error| keys.error(error))?;
            let roads = Roads::<N>::read(root, &settings)?;
            let changes = match task {
                Task::Swap | Task::Weigh { .. } => given::read(root, &roads)?,
                Task::Observe { .. } | Task::Respond { .. } => Vec::new(),
            };
            let money_an_hour = Vec::from_iter(roads.base.rules().classes.iter().map(Class::money_an_hour));
            Ok(Self {
                classes: money_an_hour.len().max(1),
                money_an_hour,
                roads,
                task,
                changes,
                loading: keys.get("loading").earlier_run()?,
                driven: run("driven")?,
                next: keys.get("next").earlier_run()?,
                before: run("before")?,
                sums_on: keys.get("sums_on").or(false).flag()?,
                until: keys.get("until").integer(0..=Time::MAX)?,
                seed: settings.seed,
                draw: settings.seed.rotate_left(32) ^ keys.get("draw").integer(0..=u64::MAX)?,
                router: OnceLock::new(),
                costs: OnceLock::new(),
                idle: Mutex::default(),
            })
        })
    }

    fn spec(&self) -> ModelSpec {
        let mut spec = planning_spec(self.roads.intersections(), 1);
        spec.tables.extend(own_tables());
        let of_tallies = Tally::names(self.changes.len().max(1), self.classes);
        let names = ["trips".into()].into_iter().chain(of_tallies);
        ModelSpec { totals: names.map(|name| Total::new(&name, TotalFormat::Count)).collect(), ..spec }
    }

    fn constants(&self, lps: &LpSet) -> Self::TileConstants {
        tidewarp_model::declare_long_work();
        self.router();
        self.costs();
        let (mut earlier, before) = (<[Vec<u64>; 3]>::default(), self.before.as_ref());
        let next = self.task.writes_plans().then_some(&self.next);
        let sources = [next, before, before.filter(|_| self.sums_on)];
        for ((table, run), words) in own_tables().iter().zip(sources).zip(&mut earlier) {
            let Some(run) = run.filter(|run| run.has(table)) else { continue };
            run.read_of(table, lps, |row| words.extend(&row[1..]));
        }
        let has_dropped = self.changes.iter().any(|it| !it.dropped.is_empty());
        let in_base = self.roads.in_base(lps).filter(|_| has_dropped);
        let [driven, next] = [self.driven.as_ref(), next]
            .map(|run| run.map(|run| Plans::read(run, lps.span())).unwrap_or_default());
        Tile {
            guide: in_base.map(|lps| self.roads.base.guide(&lps)).unwrap_or_default(),
            driven,
            next,
            earlier,
        }
    }

    fn constants_bytes(Tile { guide, driven, next, earlier }: &Self::TileConstants) -> usize {
        let of_rows = earlier.iter().map(|words| size_of_val(&**words)).sum::<usize>();
        N::guide_bytes(guide) + driven.bytes() + next.bytes() + of_rows
    }

    fn position(&self, lps: Range<LpId>) -> Option<[f32; 2]> {
        scattered(lps, self.roads.intersections())
    }

    fn start(&self, lp: &mut Context<Self>) {
        // No trip starts at a node that a project adds.
        if lp.id() < self.roads.base.intersections() {
            lp.send(lp.id(), 0, ());
        }
    }

    fn handle(&self, lp: &mut Context<Self>, (): &()) {
        let idle = || self.idle.lock().unwrap_or_else(PoisonError::into_inner);
        let mut search = scopeguard::guard(idle().pop().unwrap_or_default(), |search| idle().push(search));
        let (tile, here) = (lp.constants, lp.id());
        let mut origin = Origin::new(self, tile, here, &mut search);
        match self.task {
            Task::Swap => origin.swap(),
            Task::Weigh { is_base } => origin.weigh(is_base),
            Task::Observe { earlier } => {
                origin.observe(earlier).iter().for_each(|row| lp.emit(TRAVELLERS, row))
            }
            Task::Respond { elasticity, earlier } => match origin.respond(elasticity, earlier) {
                Some(rows) => rows.iter().for_each(|row| lp.emit(TRAVELLERS, row)),
                None => return lp.fail("the network has too many trips and classes for elastic demand"),
            },
        }
        if self.task.writes_plans() {
            let trips = origin.write_plans(lp);
            lp.push_back(0, [0, trips]);
            tile.earlier_rows::<1>(REFUSED, here).iter().for_each(|row| lp.emit(REFUSED, row));
        }
        let tallies = origin.tallies.iter().flat_map(|tally| tally.words());
        (1..)
            .zip(tallies)
            .filter(|it| it.1 != 0)
            .for_each(|(total, amount)| lp.push_back(0, [total, amount]));

        let mut sums = Vec::from(&origin.tallies[..self.classes]);
        for [class, words @ ..] in tile.earlier_rows::<{ 1 + Tally::FIELDS.len() }>(SUMS, here) {
            sums[class as usize] += Tally::of_words(words);
        }
        for (class, sum) in (0..).zip(sums).filter(|it| it.1 != Tally::default()) {
            lp.emit(SUMS, &[&[class][..], &sum.words()].concat());
        }
    }

    fn close(&self, lp: &mut Context<Self>, _: &[(Time, ())]) {
        let amounts = Vec::from_iter(lp.queue(0).copied());
        amounts.into_iter().for_each(|[total, amount]| lp.add_to_total(total as usize, amount));
    }
}

impl<N: BaseNetwork> Response<N> {
    /// Empty unless the trips are to be weighed.
    fn costs(&self) -> &[[u64; 2]] {
        let sum = || {
            let mut costs = vec![[0; 2]; self.roads.base.intersections() as usize * self.classes];
            self.loading.read(&aside_costs_table(), EarlierRun::ALL_ROWS, |row| {
                let &[_, _, origin, class, travel_ms, toll] = row else { unreachable!() };
                let own = &mut costs[origin as usize * self.classes + class as usize];
                *own = [own[0] + travel_ms, own[1] + toll];
            });
            costs.into()
        };
        self.costs.get_or_init(|| match self.task {
            Task::Weigh { .. } | Task::Respond { .. } => self.roads.shelf.get("costs", &[&self.loading], sum),
            Task::Swap | Task::Observe { .. } => Vec::new().into(),
        })
    }

    /// What the trips of one origin and class took as they were driven, with their tolls as time.
    fn driven_ms(&self, origin: LpId, class: usize) -> i64 {
        let [travel_ms, tolls] =
            self.costs().get(origin as usize * self.classes + class).copied().unwrap_or_default();
        let hours = self.money_an_hour.get(class).map_or(0.0, |money| tolls as f64 / MONEY_PARTS / money);
        travel_ms as i64 + (hours * 3.6e6).round() as i64
    }

    fn router(&self) -> &(Loaded, Landmarks, Array<f32>) {
        self.router.get_or_init(|| {
            let loaded = Loaded::read(&self.roads, &self.loading);
            let graph = &loaded.router.graph;
            let lengths_m = graph.shelf.get("lengths", &[], || {
                let mut lengths_m = vec![0.0; graph.arcs()];
                for (link, _) in self.roads.all_entering(0..self.roads.intersections()) {
                    lengths_m[graph.arc_id(link.from, link.exit) as usize] = link.length_m;
                }
                lengths_m.into()
            });
            let landmarks = graph.landmarks();
            (loaded, landmarks, lengths_m)
        })
    }
}
