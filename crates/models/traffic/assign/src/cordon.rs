//! The runs that take a [region](crate::region)'s trips out of a study's plans, and that put them back.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::ops::Range;
use std::sync::{Mutex, OnceLock, PoisonError};

use tidewarp_model::ColumnKind::U32;
use tidewarp_model::{
    Array, Context, EarlierRun, LpId, LpSet, Model, ModelSpec, Scenario, ScenarioError, Table, Time, Total,
    TotalFormat,
};
use tidewarp_traffic::Settings;

use crate::loaded::grouped;
use crate::loading::is_study_run;
use crate::plans::{Plan, Plans, planning_spec};
use crate::roads::{BaseNetwork, Roads};
use crate::router::{ArcId, Graph, Landmarks, NEVER, Router, Search, Start, TravelTimes};

const REGION: usize = 2;
/// A link has a queue if it was ever delayed for so long. A region reaches so many times as far along those, to take in their causes.
const QUEUE_MS: u32 = 60_000;
const ALONG_QUEUES: u32 = 4;
/// A region reaches this part as far from a place that failed an [audit](crate::audit) as from the project.
const STRAINED_PART: u32 = 4;
/// A worker can attend to its agent only between events.
const TRIPS_IN_AN_EVENT: usize = 4096;

/// A row for each intersection of the region.
pub fn region_table() -> Table {
    Table::new("region", &[("distance_ms", U32)])
}

/// The model for a traffic scenario that has `cordon`. Each event is a batch of one origin's trips.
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
    /// The places that failed the audits of earlier regions.
    strained: Vec<LpId>,
    reach_ms: u32,
    loading: EarlierRun,
    drawn: OnceLock<Drawn>,
    /// The working memory of as many threads as have run it at once.
    idle: Mutex<Vec<Search>>,
}

struct Drawn {
    /// With the loading's times, but with no lines at the region's own lights.
    router: Router,
    landmarks: Landmarks,
    /// Each intersection's time from the project in either direction, with queues shortened and strained links brought near.
    distances: Array<u32>,
    /// Its time from the region, on empty roads.
    from_region: Array<u32>,
}

impl<N: BaseNetwork> Model for Cordon<N> {
    const NAME: &'static str = "traffic";

    /// The trips that it has written, and the links of those that it has taken out.
    type State = [u64; 2];
    /// The batch's number.
    type Event = u32;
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
            let intersections =
                |key: &str| serde_json::from_str(&keys.get(key).text()?).map_err(|error| keys.error(error));
            let task = match keys.get("put_back").optional() {
                Some(name) => Task::PutBack(name.earlier_run()?),
                None => Task::TakeOut(Box::new(Extent {
                    around: intersections("around")?,
                    strained: intersections("strained")?,
                    reach_ms: keys.get("reach_ms").integer(0..=NEVER - 1)?,
                    loading: keys.get("loading").earlier_run()?,
                    drawn: OnceLock::new(),
                    idle: Mutex::default(),
                })),
            };
            Ok(Self { roads, plans: keys.get("plans").earlier_run()?, task })
        })
    }

    fn spec(&self) -> ModelSpec {
        let mut spec = planning_spec(self.roads.intersections(), 1);
        spec.tables.push(region_table());
        ModelSpec {
            totals: ["trips", "links"].map(|name| Total::new(name, TotalFormat::Count)).into(),
            ..spec
        }
    }

    fn constants(&self, lps: &LpSet) -> [Plans; 2] {
        tidewarp_model::declare_long_work();
        Plans::ask_ahead(&self.plans, lps);
        let returned = match &self.task {
            Task::PutBack(plans) => Plans::read(plans, lps.span()),
            Task::TakeOut(extent) => {
                extent.drawn(&self.roads);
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
        let batches = match self.task {
            Task::TakeOut(_) => lp.constants[0].from(lp.id()).len().div_ceil(TRIPS_IN_AN_EVENT).max(1),
            Task::PutBack(_) => 1,
        };
        (0..batches as u32).for_each(|batch| lp.send(lp.id(), 0, batch));
    }

    fn handle(&self, lp: &mut Context<Self>, &batch: &u32) {
        let ([all, returned], origin) = (lp.constants, lp.id());
        match &self.task {
            Task::TakeOut(extent) => {
                let Drawn { router: Router { graph, .. }, distances, .. } = extent.drawn(&self.roads);
                if batch == 0 && distances[origin as usize] <= extent.reach_ms {
                    lp.emit(REGION, &[distances[origin as usize].into()]);
                }
                let idle = || extent.idle.lock().unwrap_or_else(PoisonError::into_inner);
                let mut search = idle().pop().unwrap_or_default();
                for plan in all.from(origin).chunks(TRIPS_IN_AN_EVENT).nth(batch as usize).unwrap_or_default()
                {
                    let route = Vec::from_iter(graph.follow(origin, plan, all));
                    let start = self.roads.start(graph, origin, plan.trip, plan.time);
                    if extent.reaches(&self.roads, &mut search, start, plan, &route) {
                        all.emit(lp, plan);
                        *lp.state = [lp.state[0] + 1, lp.state[1] + route.len() as u64];
                    }
                }
                idle().push(search);
            }
            Task::PutBack(_) => {
                let mut newer = returned.from(origin).iter().peekable();
                for plan in all.from(origin) {
                    match newer.next_if(|newer| newer.trip == plan.trip) {
                        Some(newer) => returned.emit(lp, newer),
                        None => all.emit(lp, plan),
                    }
                    lp.state[0] += 1;
                }
                assert!(newer.next().is_none(), "a region's plans keep their order");
            }
        }
    }

    fn close(&self, lp: &mut Context<Self>, _: &[(Time, u32)]) {
        (0..2).for_each(|total| lp.add_to_total(total, lp.state[total]));
    }
}

impl Extent {
    fn drawn<N: BaseNetwork>(&self, roads: &Roads<N>) -> &Drawn {
        self.drawn.get_or_init(|| {
            let graph = Graph::new(roads);
            let name = format!("distances {} {:?} {:?}", self.reach_ms, self.around, self.strained);
            let (distances, from_region) = graph.shelf.get(&name, &[&self.loading], || {
                let (times, empty_ms) =
                    (TravelTimes::means(&self.loading, &graph), |arc| graph.arc(arc).empty_ms);
                let has_queue =
                    |arc| times.marks(arc).any(|(_, ms)| ms >= empty_ms(arc).saturating_add(QUEUE_MS));
                let shortened_ms = |arc| empty_ms(arc) / if has_queue(arc) { ALONG_QUEUES } else { 1 };
                let near_ms = self.reach_ms - self.reach_ms / STRAINED_PART;
                let ends = self.around.iter().map(|&end| (0, end));
                let ends = ends.chain(self.strained.iter().map(|&end| (near_ms, end)));
                let distances =
                    Self::spread(&graph, ends.filter(|it| it.1 < graph.intersections()), shortened_ms);
                let inside = (0..graph.intersections()).filter(|&at| distances[at as usize] <= self.reach_ms);
                let from_region = Self::spread(&graph, inside.map(|at| (0, at)), empty_ms);
                (distances, from_region)
            });
            // A link's mean would hide the long wait of a few who turn among many who do not.
            let mut router = Router::read(&self.loading, graph);
            router.graph.clear_lines_at(|at| distances[at as usize] <= self.reach_ms);
            Drawn { landmarks: router.graph.landmarks(), router, distances, from_region }
        })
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

    /// Whether a trip comes into the region, or would if the project left its roads empty. No project can make them faster than that.
    fn reaches<N: BaseNetwork>(
        &self,
        roads: &Roads<N>,
        search: &mut Search,
        start: Start,
        plan: &Plan,
        route: &[ArcId],
    ) -> bool {
        let Drawn { router: router @ Router { graph, .. }, landmarks, distances, from_region } =
            self.drawn(roads);
        let is_inside = |at: LpId| distances[at as usize] <= self.reach_ms;
        let comes_in = |route: &[ArcId]| route.iter().any(|&arc| is_inside(graph.arc(arc).to));
        if is_inside(start.origin) || comes_in(route) {
            return true;
        }
        let clock = |arc, elapsed_ms: u32| match is_inside(graph.arc(arc).to) {
            true => elapsed_ms.saturating_add(graph.arc(arc).empty_ms),
            false => router.after(arc, start.depart, elapsed_ms),
        };
        let own_ms = graph.cost_of(start, route.iter().copied(), clock).map_or(NEVER, |own| own.cost_ms);
        let destination = plan.route.destination;
        if from_region[start.origin as usize].saturating_add(from_region[destination as usize]) >= own_ms {
            return false;
        }
        let journey = router.journey(search, start, destination, route.iter().copied());
        graph.cheapest(search, landmarks, journey, own_ms, clock).is_some()
            && comes_in(&journey.route(search))
    }
}
