//! The true gap of a small study's routes: the day is driven again with one driver on another route, for every route of a sample.

use std::collections::{BTreeMap, HashMap};
use std::path::Path;
use std::sync::Arc;

use anyhow::Result;
use tidewarp_assign::{ArcId, Graph, Loading, Plans};
use tidewarp_import::Imported;
use tidewarp_model::{EarlierRuns, LpId, Model, Scenario};
use tidewarp_rows::{AttachedRuns, attachment_key, encode_part};

const SAMPLED: usize = 50;

/// A row of the plans.
fn plan(graph: &Graph, trip: &[u64], route: &[ArcId]) -> [u64; 8] {
    let code = graph.encode(trip[1] as LpId, route.iter().copied()).words()[0];
    [0, trip[1], trip[0], trip[2], graph.arc(route[route.len() - 1]).to.into(), 0, code, 0]
}

fn loading(scenario: &Scenario, plans: &[[u64; 8]]) -> Result<Loading<Imported>> {
    let mut parts = BTreeMap::new();
    for (table, words) in Plans::tables().iter().zip([plans.as_flattened(), &[]]) {
        parts.insert(attachment_key("plans", &table.name, 0), encode_part(table, words)?.parquet);
    }
    let earlier_runs = EarlierRuns(Some(Arc::new(AttachedRuns::new(parts))));
    Ok(Loading::from_scenario(&Scenario { earlier_runs, ..scenario.clone() })?)
}

fn arrivals(loading: &Loading<Imported>) -> Result<HashMap<u64, u64>> {
    let (trips, (_, rows)) = (&loading.spec().tables[0], tidewarp_sequential::run(loading)?);
    Ok(rows[0].chunks(2 + trips.columns.len()).map(|row| (row[2], row[0])).collect())
}

/// The network must have no cycle.
fn all_routes(graph: &Graph, from: LpId, to: LpId) -> Vec<Vec<ArcId>> {
    let by =
        |arc| all_routes(graph, graph.arc(arc).to, to).into_iter().map(move |on| [vec![arc], on].concat());
    if from == to { vec![Vec::new()] } else { graph.leaving(from).flat_map(by).collect() }
}

pub struct Day {
    scenario: Scenario,
    graph: Graph,
    pub plans: Vec<[u64; 8]>,
}

impl Day {
    /// Each trip is its number, origin, departure and links, in the order of a study's `routes/`.
    pub fn new(scenario: &Path, end: &str, trips: &[Vec<u64>]) -> Result<Self> {
        let keys = [&format!("end={end}"), "loading={plans='plans'}", "output.tables=[trips]"];
        let scenario = Scenario::load(scenario, &keys)?;
        let graph = Graph::new(&loading(&scenario, &[])?.network.roads);
        let arcs =
            HashMap::<u64, _>::from_iter((0..graph.arcs() as ArcId).map(|arc| (graph.link(arc).into(), arc)));
        let own =
            |trip: &Vec<u64>| plan(&graph, trip, &Vec::from_iter(trip[3..].iter().map(|link| arcs[link])));
        let plans = Vec::from_iter(trips.iter().map(own));
        Ok(Self { scenario, graph, plans })
    }

    /// By trip.
    pub fn arrivals(&self) -> Result<HashMap<u64, u64>> {
        arrivals(&loading(&self.scenario, &self.plans)?)
    }

    /// The soonest that a trip could arrive, which now does at `arrival`, and its plan for that.
    pub fn best_plan(&self, place: usize, arrival: u64) -> Result<(u64, [u64; 8])> {
        let own @ [_, origin, trip, depart, goal, ..] = self.plans[place];
        let (mut changed, mut best) = (self.plans.clone(), (arrival, own));
        for route in all_routes(&self.graph, origin as LpId, goal as LpId) {
            changed[place] = plan(&self.graph, &[trip, origin, depart], &route);
            if changed[place] != own {
                let arrival = arrivals(&loading(&self.scenario, &changed)?)?[&trip];
                best = if arrival < best.0 { (arrival, changed[place]) } else { best };
            }
        }
        Ok(best)
    }

    pub fn true_gap(&self) -> Result<f64> {
        let (as_driven, mut own_ms, mut best_ms) = (self.arrivals()?, 0, 0);
        for (place, &[_, _, trip, depart, ..]) in
            self.plans.iter().enumerate().step_by(self.plans.len().div_ceil(SAMPLED))
        {
            own_ms += as_driven[&trip] - depart;
            best_ms += self.best_plan(place, as_driven[&trip])?.0 - depart;
        }
        Ok(own_ms as f64 / best_ms as f64 - 1.0)
    }
}
