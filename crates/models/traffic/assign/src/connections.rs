//! The trips that an import skipped for want of a route, and that a project gives one.

use tidewarp_import::{FIRST_SKIPPED_TRIP, Unrouted};
use tidewarp_model::{LpId, Scenario, ScenarioError, Time};
use tidewarp_traffic::Settings;
use tidewarp_traffic::rules::{ClassId, Hours};

use crate::roads::{BaseNetwork, Roads};
use crate::router::{ArcId, Graph, Search, Start};

pub struct Connections {
    /// Each with the number of its first trip.
    unrouted: Vec<(Unrouted, u32)>,
    /// With the project and without it, unless nothing was skipped.
    graphs: Option<[Graph; 2]>,
    settings: Settings,
    /// Trips that leave within so long share a search.
    shared_ms: Time,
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
        let rulebooks = before.iter().chain([&roads]).filter_map(Roads::rulebook);
        let has_timed_bans = rulebooks.flat_map(|it| &it.rules().bans).any(|ban| ban.hours != Hours::ALWAYS);
        let shared_ms = if has_timed_bans { Start::USUAL_CAUTION_MS.into() } else { Time::MAX };
        Ok(Self {
            shared_ms,
            graphs: before.map(|before| [&roads, &before].map(Graph::new)),
            unrouted,
            settings,
        })
    }

    pub fn origins(&self) -> Vec<LpId> {
        self.unrouted.chunk_by(|one, next| one.0.origin == next.0.origin).map(|it| it[0].0.origin).collect()
    }

    /// In order of departure, on the routes that are cheapest while the roads are empty.
    pub fn from(&self, origin: LpId) -> Vec<ConnectedTrip> {
        let Some(graphs @ [graph, _]) = &self.graphs else { return Vec::new() };
        let own = &self.unrouted[self.unrouted.partition_point(|it| it.0.origin < origin)..];
        let own = &own[..own.partition_point(|it| it.0.origin == origin)];
        let mut due = Vec::from_iter(own.iter().flat_map(|(alike, first)| {
            alike.departures(*first, self.settings.seed).map(move |(time, trip)| (alike, time, trip))
        }));
        due.retain(|(_, time, _)| (self.settings.start..self.settings.end).contains(time));
        due.sort_unstable_by_key(|&(alike, time, trip)| (alike.class, time, trip));
        let (mut searches, mut searched, mut trips) = (<[Search; 2]>::default(), None, Vec::new());
        for (alike, time, trip) in due {
            let (start, outset) =
                (Start::new(origin, alike.class as ClassId, time), (alike.class, time / self.shared_ms));
            if searched.replace(outset) != Some(outset) {
                for (graph, search) in graphs.iter().zip(&mut searches) {
                    graph.cheapest_to_all(search, start, graph.empty_clock(time));
                }
            }
            if let [Some(route), None] = [0, 1].map(|it| way(&graphs[it], &searches[it], alike))
                && graph.cost_of(start, route.iter().copied(), graph.empty_clock(time)).is_some()
            {
                trips.push(ConnectedTrip { time, trip, destination: alike.goals[1], route });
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
