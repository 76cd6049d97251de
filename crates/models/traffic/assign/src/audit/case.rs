//! The base or the project, as an audit sees it: one set of routes in two loadings.

use std::sync::OnceLock;

use tidewarp_model::{EarlierRun, LpId, LpSet, ScenarioError, Setting, Time};
use tidewarp_traffic::{Settings, delay_tables, link_stats_table};

use crate::loaded::Loaded;
use crate::plans::Plans;
use crate::region::Replay;
use crate::roads::{BaseNetwork, Roads};
use crate::router::{Graph, Landmarks, Router, Search};

pub struct Case<N> {
    /// The region's last routes.
    plans: EarlierRun,
    pub region: Drive<N>,
    pub whole: Drive<N>,
}

/// One loading, which has counted its links.
pub struct Drive<N> {
    pub roads: Roads<N>,
    loading: EarlierRun,
    router: OnceLock<(Router, Landmarks)>,
}

/// The vehicles on a link, and the time that they spent there and in waiting to set out on it.
#[derive(Clone, Copy, Default)]
pub struct Passages {
    pub vehicles: u64,
    pub ms: u64,
}

impl Passages {
    pub fn mean_ms_or(self, empty_ms: u32) -> f64 {
        if self.vehicles == 0 { empty_ms.into() } else { self.ms as f64 / self.vehicles as f64 }
    }
}

impl<N: BaseNetwork> Case<N> {
    /// Given its scenario with the region, and without.
    pub fn read(keys: &Setting, [region, whole]: [&Setting; 2]) -> Result<Self, ScenarioError> {
        let drive = |root: &Setting, key: &str| {
            let (roads, loading) = (Roads::read(root, &Settings::read(root)?)?, keys.get(key).earlier_run()?);
            Ok::<_, ScenarioError>(Drive { roads, loading, router: OnceLock::new() })
        };
        let plans = keys.get("plans").earlier_run()?;
        Ok(Self { plans, region: drive(region, "region")?, whole: drive(whole, "whole")? })
    }

    /// Makes its routers, and gives the region's plans from these origins.
    pub fn prepare(&self, lps: &LpSet) -> Plans {
        self.region.router();
        self.whole.router();
        Plans::read(&self.plans, lps.span())
    }

    /// Visits the time that the region's trips spent on each link, with the intersection at its end.
    pub fn each_time_in_region(&self, mut visit: impl FnMut(LpId, u64)) {
        self.region.each_time(|to, _, passages| visit(to, passages.ms));
        self.each_replayed_delay(visit);
    }

    /// A link's own figures leave those out.
    fn each_replayed_delay(&self, mut visit: impl FnMut(LpId, u64)) {
        let (roads, (router @ Router { graph, .. }, _)) = (&self.region.roads, self.region.router());
        let Some(replay) = Replay::read(roads) else { return };
        let plans = Plans::read(&self.plans, 0..roads.intersections());
        for origin in 0..roads.intersections() {
            for plan in plans.from(origin) {
                let start = roads.start(graph, origin, plan.trip, plan.time);
                let route = Vec::from_iter(graph.follow(origin, plan, &plans));
                let (mut from, mut elapsed_ms) = (origin, 0);
                for (place, &arc) in route.iter().enumerate() {
                    let (exit, entered) =
                        (arc - graph.arc_id(from, 0), start.depart + Time::from(elapsed_ms));
                    visit(
                        graph.arc(arc).to,
                        replay.on_exit_ms(from, exit as u16, entered, place == 0).into(),
                    );
                    let at_end_ms = router.after(arc, start.depart, elapsed_ms);
                    let at_end = start.depart + Time::from(at_end_ms);
                    let in_line_ms = graph.turn_queues.wait_ms(graph.turn(&route, place, start), at_end);
                    (from, elapsed_ms) = (graph.arc(arc).to, at_end_ms.saturating_add(in_line_ms));
                }
            }
        }
    }
}

impl<N: BaseNetwork> Drive<N> {
    fn router(&self) -> &(Router, Landmarks) {
        self.router.get_or_init(|| {
            let router = Loaded::read(&self.roads, &self.loading).router;
            let landmarks = router.graph.landmarks();
            (router, landmarks)
        })
    }

    pub fn graph(&self) -> &Graph {
        &self.router().0.graph
    }

    /// By link.
    pub fn passages(&self) -> Vec<Passages> {
        let mut all = Vec::<Passages>::new();
        self.each_time(|_, link, Passages { vehicles, ms }| {
            all.resize(all.len().max(link as usize + 1), Passages::default());
            all[link as usize].vehicles += vehicles;
            all[link as usize].ms += ms;
        });
        all
    }

    /// Visits those of each link in parts, after the intersection at its end and its number.
    fn each_time(&self, mut visit: impl FnMut(LpId, u32, Passages)) {
        let ([_, origin_waits], graph) = (delay_tables(), self.graph());
        self.loading.read(&link_stats_table(), EarlierRun::ALL_ROWS, |row| {
            let &[_, to, link, vehicles, mean_ms, ..] = row else { unreachable!() };
            visit(to as LpId, link as u32, Passages { vehicles, ms: vehicles * mean_ms });
        });
        self.loading.read(&origin_waits, EarlierRun::ALL_ROWS, |row| {
            let &[_, origin, exit, ms] = row else { unreachable!() };
            let arc = graph.arc_id(origin as LpId, exit as u16);
            visit(graph.arc(arc).to, graph.link(arc), Passages { vehicles: 0, ms });
        });
    }

    /// What the trip in this place among an origin's could save by switching alone.
    pub fn gain_ms(&self, search: &mut Search, plans: &Plans, (origin, place): (LpId, usize)) -> u64 {
        let ((router, landmarks), plan) = (self.router(), &plans.from(origin)[place]);
        let start = self.roads.start(&router.graph, origin, plan.trip, plan.time);
        let route = || router.graph.follow(origin, plan, plans);
        let Some(own) = router.reach(start, route()) else { return 0 };
        let journey = router.journey(search, start, plan.route.destination, route());
        router
            .cheapest(search, landmarks, journey, own.cost_ms)
            .map_or(0, |best_ms| own.cost_ms - best_ms)
            .into()
    }
}
