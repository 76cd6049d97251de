//! The run that takes the trips which come near a loading's jams out of a study's plans. `journal/round-the-jams.md` has the trials.

use std::collections::BinaryHeap;
use std::ops::Range;
use std::sync::OnceLock;

use tidewarp_model::{
    Array, Context, EarlierRun, LpId, LpSet, Model, ModelSpec, Scenario, ScenarioError, Time, Total,
    TotalFormat,
};
use tidewarp_router::Entrances;
use tidewarp_traffic::Settings;

use crate::cordon::region_table;
use crate::loading::is_study_run;
use crate::plans::{Plans, planning_spec, scattered};
use crate::roads::{BaseNetwork, Roads};
use crate::router::{Graph, Router, Walks};

const REGION: usize = 2;
/// A link is jammed if it was ever delayed for so long.
const JAM_MS: u32 = 60_000;
/// Near it is all that lies within this drive on empty roads, where its drivers look for ways round.
const REACH_MS: u32 = 30_000;
/// With the true storage its queue stands further back too, by about this part of its delay.
const QUEUE_PART: u32 = 4;
/// A worker can attend to its agent only between events.
const TRIPS_IN_AN_EVENT: usize = 4096;
/// The trips that it takes out and their links, the links of the others, and what those take by the loading's times.
const TOTALS: [&str; 4] = ["trips", "links", "other_links", "others_ms"];

/// The model for a traffic scenario that has `jams`. Each event is a batch of one origin's trips.
pub struct Jams<N> {
    roads: Roads<N>,
    plans: EarlierRun,
    loading: EarlierRun,
    /// With whether each intersection is near a jam.
    drawn: OnceLock<(Router, Array<u8>)>,
}

impl<N: BaseNetwork> Model for Jams<N> {
    const NAME: &'static str = "traffic";

    type State = [u64; TOTALS.len()];
    /// The batch's number.
    type Event = u32;
    type Cell = ();
    type Item = ();
    type TileConstants = Plans;

    fn accepts(scenario: &Scenario) -> bool {
        is_study_run::<N>(scenario, "jams")
    }

    fn version(scenario: &Scenario) -> Result<u32, ScenarioError> {
        tidewarp_traffic::Edition::number_for(scenario)
    }

    fn from_scenario(scenario: &Scenario) -> Result<Self, ScenarioError> {
        scenario.read(|root| {
            let keys = root.get("jams");
            Ok(Self {
                roads: Roads::read(root, &Settings::read(root)?)?,
                plans: keys.get("plans").earlier_run()?,
                loading: keys.get("loading").earlier_run()?,
                drawn: OnceLock::new(),
            })
        })
    }

    fn spec(&self) -> ModelSpec {
        let mut spec = planning_spec(self.roads.intersections(), 1);
        spec.tables.push(region_table());
        ModelSpec { totals: TOTALS.map(|name| Total::new(name, TotalFormat::Count)).into(), ..spec }
    }

    fn constants(&self, lps: &LpSet) -> Plans {
        tidewarp_model::declare_long_work();
        Plans::ask_ahead(&self.plans, lps);
        self.drawn();
        Plans::read(&self.plans, lps.span())
    }

    fn constants_bytes(plans: &Plans) -> usize {
        plans.bytes()
    }

    fn position(&self, lps: Range<LpId>) -> Option<[f32; 2]> {
        scattered(lps, self.roads.intersections())
    }

    fn start(&self, lp: &mut Context<Self>) {
        let batches = lp.constants.from(lp.id()).len().div_ceil(TRIPS_IN_AN_EVENT).max(1);
        (0..batches as u32).for_each(|batch| lp.send(lp.id(), 0, batch));
    }

    fn handle(&self, lp: &mut Context<Self>, &batch: &u32) {
        let ((router, is_near), all, origin) = (self.drawn(), lp.constants, lp.id());
        let (graph, is_near) = (&router.graph, |at: LpId| is_near[at as usize] != 0);
        if batch == 0 && is_near(origin) {
            lp.emit(REGION, &[0]);
        }
        let plans = all.from(origin).chunks(TRIPS_IN_AN_EVENT).nth(batch as usize).unwrap_or_default();
        let walks = Walks::of_plans(graph, plans.iter().map(|plan| (origin, plan)), all);
        for (number, plan) in plans.iter().enumerate() {
            let route = walks.route(number);
            let more = if is_near(origin) || route.iter().any(|&arc| is_near(graph.arc(arc).to)) {
                all.emit(lp, plan);
                [1, route.len() as u64, 0, 0]
            } else {
                let own_ms = route.iter().fold(0, |ms, &arc| router.after(arc, plan.time, ms));
                [0, 0, route.len() as u64, own_ms.into()]
            };
            *lp.state = std::array::from_fn(|total| lp.state[total] + more[total]);
        }
    }

    fn close(&self, lp: &mut Context<Self>, _: &[(Time, u32)]) {
        (0..TOTALS.len()).for_each(|total| lp.add_to_total(total, lp.state[total]));
    }
}

impl<N: BaseNetwork> Jams<N> {
    fn drawn(&self) -> &(Router, Array<u8>) {
        self.drawn.get_or_init(|| {
            let router = Router::read(&self.loading, Graph::new(&self.roads));
            let is_near = router.graph.shelf.get("near jams", &[&self.loading], || near_jams(&router).into());
            (router, is_near)
        })
    }
}

/// Spreads from each jammed link, both with and against the links, and the further the longer its delay.
fn near_jams(Router { graph, times }: &Router) -> Vec<u8> {
    let entrances: Entrances = graph.shelf.get("entrances", &[], || Entrances::new(graph));
    let mut open = BinaryHeap::new();
    for from in 0..graph.intersections() {
        for arc in graph.leaving(from).filter(|&arc| times.is_ever_delayed(arc)) {
            let longest_ms = times.marks(arc).map(|(_, ms)| ms).max().unwrap_or(0);
            let delay_ms = longest_ms.saturating_sub(graph.arc(arc).empty_ms);
            if delay_ms >= JAM_MS {
                open.extend([from, graph.arc(arc).to].map(|at| (REACH_MS + delay_ms / QUEUE_PART, at)));
            }
        }
    }
    let mut is_near = vec![0; graph.intersections() as usize];
    while let Some((left_ms, at)) = open.pop() {
        if std::mem::replace(&mut is_near[at as usize], 1) == 0 {
            let onward = graph.leaving(at).map(|arc| (graph.arc(arc).to, graph.arc(arc).empty_ms));
            let neighbours = onward.chain(entrances.feeders(at));
            open.extend(neighbours.filter_map(|(next, ms)| Some((left_ms.checked_sub(ms)?, next))));
        }
    }
    is_near
}
