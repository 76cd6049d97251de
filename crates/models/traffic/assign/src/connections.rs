//! The trips that an import skipped for want of a route, and that a project gives one.

use tidewarp_import::{FIRST_SKIPPED_TRIP, Unrouted};
use tidewarp_model::{LpId, Scenario, ScenarioError, Time};
use tidewarp_traffic::Settings;
use tidewarp_traffic::rules::ClassId;

use crate::roads::{BaseNetwork, Roads};
use crate::router::{ArcId, Graph, Search, Start};

pub struct Connections {
    /// Each with the number of its first trip.
    unrouted: Vec<(Unrouted, u32)>,
    /// With the project and without it, unless nothing was skipped.
    graphs: Option<[Graph; 2]>,
    settings: Settings,
}

pub struct ConnectedTrip {
    pub(crate) time: Time,
    pub(crate) trip: u32,
    pub(crate) destination: LpId,
    pub(crate) route: Vec<ArcId>,
}

impl Connections {
    /// For a scenario that has the project.
    pub fn read<N: BaseNetwork>(scenario: &Scenario) -> Result<Self, ScenarioError> {
        let root = scenario.root()?;
        let settings = Settings::read(&root)?;
        let (roads, mut next) = (Roads::<N>::read(&root, &settings)?, FIRST_SKIPPED_TRIP);
        let unrouted = Vec::from_iter(roads.base.unrouted().into_iter().map(|alike| {
            next += alike.trips;
            (alike, next - alike.trips)
        }));
        let before = (!unrouted.is_empty()).then(|| roads.as_in(scenario)).transpose()?;
        Ok(Self { graphs: before.map(|before| [&roads, &before].map(Graph::new)), unrouted, settings })
    }

    pub fn origins(&self) -> Vec<LpId> {
        self.unrouted.chunk_by(|one, next| one.0.origin == next.0.origin).map(|it| it[0].0.origin).collect()
    }

    /// In order of departure, on the routes that are cheapest while the roads are empty.
    pub fn from(&self, origin: LpId) -> Vec<ConnectedTrip> {
        let Some(graphs @ [graph, _]) = &self.graphs else { return Vec::new() };
        let own = &self.unrouted[self.unrouted.partition_point(|it| it.0.origin < origin)..];
        let own = &own[..own.partition_point(|it| it.0.origin == origin)];
        let (mut searches, mut trips) = (<[Search; 2]>::default(), Vec::new());
        let outset = |(alike, _): &(Unrouted, u32)| (alike.class as ClassId, alike.middle());
        for together in own.chunk_by(|one, next| outset(one) == outset(next)) {
            let (class, middle) = outset(&together[0]);
            for (graph, search) in graphs.iter().zip(&mut searches) {
                graph.cheapest_to_all(search, Start::new(origin, class, middle), graph.empty_clock(middle));
            }
            for (alike, first) in together {
                let [Some(route), None] = [0, 1].map(|it| way(&graphs[it], &searches[it], alike)) else {
                    continue;
                };
                for (time, trip) in alike.departures(*first, self.settings.seed) {
                    let (start, arcs) = (Start::new(origin, class, time), route.iter().copied());
                    if (self.settings.start..self.settings.end).contains(&time)
                        && graph.cost_of(start, arcs, graph.empty_clock(time)).is_some()
                    {
                        trips.push(ConnectedTrip {
                            time,
                            trip,
                            destination: alike.goals[1],
                            route: route.clone(),
                        });
                    }
                }
            }
        }
        trips.sort_unstable_by_key(|it| (it.time, it.trip));
        trips
    }
}

fn way(
    graph: &Graph,
    search: &Search,
    &Unrouted { origin, goals: [goal, end], .. }: &Unrouted,
) -> Option<Vec<ArcId>> {
    let mut route =
        if goal == origin { Vec::new() } else { search.reach(goal).map(|_| search.route(goal))? };
    if goal != end {
        let mut exits = (0..graph.leaving(goal).len() as u16).map(|exit| graph.arc_id(goal, exit));
        route.push(exits.find(|&arc| graph.arc(arc).to == end)?);
    }
    Some(route).filter(|_| end == origin || search.reach(end).is_some())
}
