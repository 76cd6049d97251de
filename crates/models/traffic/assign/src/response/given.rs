//! A project that comes with its own trips. One that only one case has is taken to be worth the mean of its costs in both,
//! which is the rule of a half.

use std::collections::BTreeMap;

use anyhow::Result;
use tidewarp_import::{AddedTrips, DroppedTrip, Imported, TripChanges};
use tidewarp_model::{LpId, Scenario, ScenarioError, Setting, Time};
use tidewarp_traffic::rules::ClassId;
use tidewarp_traffic::{Network, Settings};

use super::trips::{Origin, Trip};
use super::{CHANGES_FILE, Tally};
use crate::all_cores::on_all_cores;
use crate::equilibrium::CutOff;
use crate::roads::{BaseNetwork, Roads};
use crate::router::{Graph, Search, Start};

pub fn read<N: BaseNetwork>(root: &Setting, roads: &Roads<N>) -> Result<Vec<TripChanges>, ScenarioError> {
    let (nodes, classes) = (roads.base.intersections(), roads.base.rules().classes.len().max(1));
    let fits = |it: &AddedTrips| it.destination < nodes && usize::from(it.class) < classes;
    let all = postcard::from_bytes::<Vec<TripChanges>>(&root.file(CHANGES_FILE)?).ok();
    all.filter(|all| !all.is_empty() && all.iter().flat_map(|it| &it.added).all(fits))
        .ok_or_else(|| root.get("files").get(CHANGES_FILE).error("it was made for another network"))
}

/// Those of an origin that these changes drop.
fn dropped_at<N: Network>(network: &N, guide: &N::Guide, changes: &TripChanges, origin: LpId) -> Vec<Trip> {
    let own = &changes.dropped[changes.dropped.partition_point(|it| it.origin < origin)..];
    if own.first().is_none_or(|first| first.origin != origin) {
        return Vec::new();
    }
    let departures = (0..).map_while(|index| network.departure(guide, origin, index));
    let dropped = departures.filter(|it| own.binary_search(&DroppedTrip { origin, trip: it.trip }).is_ok());
    dropped
        .map(|it| Trip { number: it.trip, depart: it.time, destination: network.destination(it.route) })
        .collect()
}

impl<N: BaseNetwork> Origin<'_, N> {
    pub fn swap(&mut self) {
        let changes = &self.run.changes[0];
        self.dropped_by(changes).into_iter().for_each(|trip| self.drop_trip(trip.number));
        self.add_trips(&Vec::from_iter(self.added_by(changes).into_iter().map(|(trip, _)| trip)));
    }

    pub fn weigh(&mut self, is_base: bool) {
        let sign = if is_base { -1 } else { 1 };
        for (project, changes) in self.run.changes.iter().enumerate() {
            for trip in self.dropped_by(changes) {
                let half = self.figures(trip).unwrap_or_default().halved();
                self.add(project, trip.number, half.as_worth() * -sign);
            }
            for (trip, is_connected) in self.added_by(changes).into_iter().filter(|it| !(it.1 && is_base)) {
                let figures = self.figures(trip).unwrap_or_default();
                // With no cost in the base, all that is known is that it is worth its cost with the project.
                let tally = match (is_connected, figures.halved()) {
                    (true, _) => figures.as_worth(),
                    (false, half) => Tally { new_ms: -i64::from(half.cost_ms), ..half.as_worth() * sign },
                };
                self.add(project, trip.number, tally);
            }
        }
    }

    fn is_in_time(&self, trip: &Trip) -> bool {
        (self.run.roads.span.start..self.run.until).contains(&trip.depart)
    }

    fn dropped_by(&self, changes: &TripChanges) -> Vec<Trip> {
        let mut trips = dropped_at(&self.run.roads.base, &self.tile.guide, changes, self.here);
        trips.retain(|trip| self.is_in_time(trip));
        trips
    }

    /// Each with whether only the project gives it a way.
    fn added_by(&self, changes: &TripChanges) -> Vec<(Trip, bool)> {
        let own = changes.added[changes.added.partition_point(|it| it.origin < self.here)..].iter();
        let trips = own.take_while(|it| it.origin == self.here).flat_map(|alike| {
            let trip = |(depart, number)| Trip { number, depart, destination: alike.destination };
            alike.departures(self.run.classes, self.run.seed).map(move |it| (trip(it), alike.are_connected))
        });
        trips.filter(|(trip, _)| self.is_in_time(trip)).collect()
    }
}

/// For a scenario that has the project. Leaves out the added trips that have no way, and marks those that have one only with it.
/// The error is [`CutOff`] if it leaves dropped ones none, since nothing then tells what they lose.
pub fn check_ways(scenario: &Scenario, changes: &mut TripChanges) -> Result<()> {
    let root = scenario.root()?;
    let roads = Roads::<Imported>::read(&root, &Settings::read(&root)?)?;
    let graphs = [&roads.as_in(scenario)?, &roads].map(Graph::new);
    let of_added =
        |it: &AddedTrips| (it.origin, it.class, it.destination, (it.period[0] + it.period[1] / 2).into());
    let mut journeys = Vec::from_iter(changes.added.iter().map(of_added));
    for origin in changes.dropped.chunk_by(|one, next| one.origin == next.origin).map(|own| own[0].origin) {
        let dropped =
            dropped_at(&roads.base, &roads.base.guide(&(origin..origin + 1).into()), changes, origin);
        journeys.extend(
            dropped.iter().map(|it| (origin, roads.base.class_of(it.number), it.destination, it.depart)),
        );
    }
    let [before, after] = graphs.each_ref().map(|graph| have_ways(graph, &journeys));
    let cut_off = after[changes.added.len()..].iter().filter(|&&has_way| !has_way).count();
    if cut_off > 0 {
        return Err(CutOff(cut_off as u64).into());
    }
    let added = changes.added.iter().zip(before).zip(after).filter(|&(_, has_way)| has_way);
    changes.added =
        added.map(|((&alike, had_way), _)| AddedTrips { are_connected: !had_way, ..alike }).collect();
    Ok(())
}

/// On empty roads. Journeys from one origin share a search, and only those that it misses have another at their own times.
fn have_ways(graph: &Graph, journeys: &[(LpId, ClassId, LpId, Time)]) -> Vec<bool> {
    let mut groups = BTreeMap::<_, Vec<usize>>::new();
    journeys.iter().enumerate().for_each(|(place, it)| groups.entry((it.0, it.1)).or_default().push(place));
    let groups = Vec::from_iter(groups);
    let found = on_all_cores(groups.len(), 8, |some| {
        let (mut search, mut found) = (Search::default(), Vec::new());
        for ((origin, class), places) in &groups[some] {
            let mut left = places.clone();
            while let Some(&first) = left.first() {
                let depart = journeys[first].3;
                graph.cheapest_to_all(
                    &mut search,
                    Start::new(*origin, *class, depart),
                    graph.empty_clock(depart),
                );
                found.extend(left.extract_if(.., |place| search.reach(journeys[*place].2).is_some()));
                left.retain(|&place| graph.has_rules() && journeys[place].3 != depart);
            }
        }
        found
    });
    let mut have = vec![false; journeys.len()];
    found.into_iter().flatten().for_each(|place| have[place] = true);
    have
}
