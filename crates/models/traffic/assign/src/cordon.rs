//! The runs that take a [region](crate::region)'s trips out of a study's plans, and that put them back.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::ops::Range;
use std::sync::OnceLock;

use tidewarp_model::ColumnKind::U32;
use tidewarp_model::{
    Array, Context, EarlierRun, LpId, LpSet, Model, ModelSpec, Scenario, ScenarioError, Table, Time, Total,
    TotalFormat,
};
use tidewarp_traffic::Settings;

use crate::loaded::{Loaded, grouped};
use crate::loading::is_study_run;
use crate::plans::{Plan, Plans, planning_spec};
use crate::roads::{BaseNetwork, Roads};
use crate::router::{ArcId, BIN_MS, Graph, NEVER};

const REGION: usize = 2;
/// A link has a queue if it was ever delayed for so long. A region reaches so many times as far along those, to take in their causes.
const QUEUE_MS: u32 = 60_000;
const ALONG_QUEUES: u32 = 4;
/// A project strains a link if it changes its traffic, and the link has a queue or comes to this share of its capacity.
const STRAINING_LOAD: f32 = 0.9;
/// A region reaches this part as far from such a link as from the project.
const STRAINED_PART: u32 = 4;

/// A row for each intersection of the region.
pub fn region_table() -> Table {
    Table::new("region", &[("distance_ms", U32)])
}

/// The model for a traffic scenario that has `cordon`. Each intersection has one event.
pub struct Cordon<N> {
    /// With the project.
    roads: Roads<N>,
    /// Of all trips.
    plans: EarlierRun,
    task: Task,
}

enum Task {
    TakeOut(Box<Extent>),
    /// These are the region's plans.
    PutBack(EarlierRun),
}

struct Extent {
    /// The ends of the links that a project changes.
    around: Vec<LpId>,
    reach_ms: u32,
    loading: EarlierRun,
    /// The plans that a pilot came to, without the project and with it.
    pilot: Vec<EarlierRun>,
    distances: OnceLock<(Graph, Distances)>,
}

/// Each intersection's time from the nearest of those ends, on empty roads in either direction; and the same with queues shortened,
/// and with strained links brought near.
type Distances = (Array<u32>, Array<u32>);

impl<N: BaseNetwork> Model for Cordon<N> {
    const NAME: &'static str = "traffic";

    /// The trips that it has written.
    type State = u32;
    type Event = u8;
    type Cell = ();
    type Item = ();
    /// All plans, and any that are put back.
    type TileConstants = [Plans; 2];

    fn accepts(scenario: &Scenario) -> bool {
        is_study_run::<N>(scenario, "cordon")
    }

    fn version(scenario: &Scenario) -> Result<u32, ScenarioError> {
        tidewarp_traffic::Edition::number_for(scenario)
    }

    fn from_scenario(scenario: &Scenario) -> Result<Self, ScenarioError> {
        scenario.read(|root| {
            let (roads, keys) = (Roads::read(root, &Settings::read(root)?)?, root.get("cordon"));
            let task = match keys.get("put_back").optional() {
                Some(name) => Task::PutBack(name.earlier_run()?),
                None => Task::TakeOut(Box::new(Extent {
                    around: serde_json::from_str(&keys.get("around").text()?)
                        .map_err(|error| keys.error(error))?,
                    reach_ms: keys.get("reach_ms").integer(0..=NEVER - 1)?,
                    loading: keys.get("loading").earlier_run()?,
                    pilot: ["without", "with"]
                        .into_iter()
                        .filter_map(|case| Some(keys.get(case).optional()?.earlier_run()))
                        .collect::<Result<_, _>>()?,
                    distances: OnceLock::new(),
                })),
            };
            Ok(Self { roads, plans: keys.get("plans").earlier_run()?, task })
        })
    }

    fn spec(&self) -> ModelSpec {
        let mut spec = planning_spec(self.roads.intersections(), 1);
        spec.tables.push(region_table());
        ModelSpec { totals: vec![Total::new("trips", TotalFormat::Count)], ..spec }
    }

    fn constants(&self, lps: &LpSet) -> [Plans; 2] {
        let returned = match &self.task {
            Task::PutBack(plans) => Plans::read(plans, lps.span()),
            Task::TakeOut(extent) => {
                extent.distances(&self.roads);
                Plans::default()
            }
        };
        [Plans::read(&self.plans, lps.span()), returned]
    }

    fn constants_bytes(plans: &[Plans; 2]) -> usize {
        plans.iter().map(Plans::bytes).sum()
    }

    fn position(&self, lps: Range<LpId>) -> Option<[f32; 2]> {
        self.roads.tile_position(lps)
    }

    fn start(&self, lp: &mut Context<Self>) {
        lp.send(lp.id(), 0, 0);
    }

    fn handle(&self, lp: &mut Context<Self>, _: &u8) {
        let ([all, returned], origin) = (lp.constants, lp.id());
        match &self.task {
            Task::TakeOut(extent) => {
                let (_, (_, shortened)) = extent.distances(&self.roads);
                if shortened[origin as usize] <= extent.reach_ms {
                    lp.emit(REGION, &[shortened[origin as usize].into()]);
                }
                for plan in
                    all.from(origin).iter().filter(|plan| extent.reaches(&self.roads, origin, plan, all))
                {
                    all.emit(lp, plan);
                    *lp.state += 1;
                }
            }
            Task::PutBack(_) => {
                let mut newer = returned.from(origin).iter().peekable();
                for plan in all.from(origin) {
                    match newer.next_if(|newer| newer.trip == plan.trip) {
                        Some(newer) => returned.emit(lp, newer),
                        None => all.emit(lp, plan),
                    }
                    *lp.state += 1;
                }
                assert!(newer.next().is_none(), "a region's plans keep their order");
            }
        }
    }

    fn close(&self, lp: &mut Context<Self>, _: &[(Time, u8)]) {
        lp.add_to_total(0, (*lp.state).into());
    }
}

impl Extent {
    fn distances<N: BaseNetwork>(&self, roads: &Roads<N>) -> &(Graph, (Array<u32>, Array<u32>)) {
        self.distances.get_or_init(|| {
            let graph = Graph::new(roads);
            let (name, runs) = (
                format!("distances {} {:?}", self.reach_ms, self.around),
                Vec::from_iter(self.pilot.iter().chain([&self.loading])),
            );
            let distances = graph.shelf.get(&name, &runs, || {
                let (loaded, empty_ms) = (Loaded::read(roads, &self.loading), |arc| graph.arc(arc).empty_ms);
                let shortened_ms =
                    |arc| empty_ms(arc) / if has_queue(&loaded, arc) { ALONG_QUEUES } else { 1 };
                let ends =
                    || self.around.iter().filter(|&&end| end < graph.intersections()).map(|&end| (0, end));
                let near_ms = self.reach_ms - self.reach_ms / STRAINED_PART;
                let strained = self.strained(&loaded).into_iter().map(|arc| (near_ms, graph.arc(arc).to));
                (
                    Self::spread(&graph, ends(), empty_ms),
                    Self::spread(&graph, ends().chain(strained), shortened_ms),
                )
            });
            (graph, distances)
        })
    }

    /// The links whose delays cannot be replayed, since the project would change them.
    fn strained(&self, loaded: &Loaded) -> Vec<ArcId> {
        let (graph, [without, with]) = (&loaded.router.graph, &self.pilot[..]) else { return Vec::new() };
        let [without, with] = [without, with].map(|run| {
            let (plans, mut volumes) =
                (Plans::read(run, 0..graph.intersections()), vec![0_u32; graph.arcs()]);
            for origin in 0..graph.intersections() {
                let arcs = plans.from(origin).iter().flat_map(|plan| graph.follow(origin, plan, &plans));
                arcs.for_each(|arc| volumes[arc as usize] += 1);
            }
            volumes
        });
        let is_strained = |&arc: &ArcId| {
            let ([before, after], volumes) =
                ([&without, &with].map(|it| it[arc as usize] as f32), loaded.volumes.of(arc));
            let share = (after - before) / volumes.between([0, Time::MAX / 2]).max(1.0);
            let load = volumes.most().unwrap_or(0.0) * graph.headway_ms(arc) as f32 / BIN_MS as f32;
            let is_beyond_chance = (after - before) * (after - before) > 2.0 * (before + after);
            is_beyond_chance && (has_queue(loaded, arc) || load * (1.0 + share.max(0.0)) >= STRAINING_LOAD)
        };
        (0..graph.arcs() as ArcId).filter(is_strained).collect()
    }

    /// Dijkstra's search from several intersections at once, both with and against the links.
    fn spread(
        graph: &Graph,
        from: impl Iterator<Item = (u32, LpId)>,
        length_ms: impl Fn(ArcId) -> u32,
    ) -> Array<u32> {
        let arcs =
            (0..graph.intersections()).flat_map(|from| graph.leaving(from).map(move |arc| (from, arc)));
        let both_ways = arcs.filter(|&(_, arc)| graph.arc(arc).empty_ms != NEVER).flat_map(|(from, arc)| {
            let (to, ms) = (graph.arc(arc).to, length_ms(arc));
            [(from, [to, ms]), (to, [from, ms])]
        });
        let (starts, neighbours) = grouped(graph.intersections() as usize, &Vec::from_iter(both_ways));
        let mut distances = vec![NEVER; graph.intersections() as usize];
        let mut open = BinaryHeap::from_iter(from.map(|(ms, at)| Reverse((ms, at as usize))));
        while let Some(Reverse((distance_ms, at))) = open.pop() {
            if distance_ms < distances[at] {
                distances[at] = distance_ms;
                let onward = neighbours[starts[at] as usize..starts[at + 1] as usize].iter();
                let onward = onward.filter(|&&[next, _]| distances[next as usize] == NEVER);
                open.extend(
                    onward.map(|&[next, ms]| Reverse((distance_ms.saturating_add(ms), next as usize))),
                );
            }
        }
        distances.into()
    }

    /// Whether a trip comes into the region, or could gain by going out of its way to the project.
    fn reaches<N: BaseNetwork>(&self, roads: &Roads<N>, origin: LpId, plan: &Plan, plans: &Plans) -> bool {
        let (graph, (distances, shortened)) = self.distances(roads);
        let route = || graph.follow(origin, plan, plans);
        let mut passed = [origin].into_iter().chain(route().map(|arc| graph.arc(arc).to));
        let by_project_ms =
            distances[origin as usize].saturating_add(distances[plan.route.destination as usize]);
        let clock = |arc, elapsed_ms: u32| elapsed_ms.saturating_add(graph.arc(arc).empty_ms);
        let own = || graph.cost_of(roads.start(graph, origin, plan.trip, plan.time), route(), clock);
        passed.any(|at| shortened[at as usize] <= self.reach_ms)
            || own().is_none_or(|own| by_project_ms < own.cost_ms)
    }
}

fn has_queue(Loaded { router, .. }: &Loaded, arc: ArcId) -> bool {
    router.times.marks(arc).any(|(_, ms)| ms >= router.graph.arc(arc).empty_ms.saturating_add(QUEUE_MS))
        || router.graph.turn_queues.longest_ms(arc) >= Some(QUEUE_MS)
}
