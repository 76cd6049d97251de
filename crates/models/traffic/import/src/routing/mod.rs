//! Routes for the trips that came without one.

mod hierarchy;
mod lawful;
mod map;
mod trees;

use std::collections::BTreeMap;

use fast_paths::PathCalculator;
use hierarchy::Router;
use lawful::Lawful;
use rayon::prelude::*;
use tidewarp_model::hash::mix;
use tidewarp_traffic::rules::Rulebook;
pub use trees::Trees;

use crate::demand::{Demand, Journey, Period, Reason, Target, Trip};
use crate::notes::Notes;
use crate::progress::Progress;
use crate::roads::{Curve, Link, Node, Roads};

pub const USUAL_ROUNDS: u32 = 20;
/// A tree grows over this many links in the time that a hierarchy takes to find one trip its routes, spread over
/// the rounds, and in the time that it takes to contract one link.
const TREE_LINKS_FOR_A_TRIP: usize = 500;
const TREE_LINKS_FOR_A_LINK: usize = 500;
/// Contracting a node tries a short cut for each turn through it, which takes minutes with thousands of links.
const MOST_TURNS_TO_CONTRACT: usize = 10_000;
/// With fewer, the volumes would swing from round to round.
const ORIGINS_IN_A_ROUND: u64 = 300;

/// All that bears on a trip's route.
#[derive(Clone, Copy, PartialEq)]
struct Errand {
    journey: Journey,
    period: Period,
    departure_link: Option<usize>,
}

impl Errand {
    fn of(journey: Journey) -> Self {
        Self { journey, period: Period::MORNING, departure_link: None }
    }
}

/// How fastest paths are found. That depends only on the input, so that every machine finds the same.
enum Method<'a> {
    Trees,
    /// With the order of contraction, which is found once.
    Hierarchy(Vec<usize>),
    Lawful(Box<Lawful<'a>>),
}

impl<'a> Method<'a> {
    fn cheapest(roads: &'a Roads, origins: usize, trips: usize) -> Self {
        if roads.rules.bear_on_routes() {
            return Self::Lawful(Lawful::new(roads).into());
        }
        let links = roads.links.len();
        if origins * links < TREE_LINKS_FOR_A_TRIP * trips + TREE_LINKS_FOR_A_LINK * links || has_hub(roads) {
            return Self::Trees;
        }
        Self::Hierarchy(Router::free_flow(roads).order())
    }

    fn errand(&self, trip: &Trip, demand: &Demand) -> Errand {
        if let Self::Lawful(lawful) = self { lawful.errand(trip, demand) } else { Errand::of(trip.journey) }
    }

    /// The errands are sorted.
    fn routes(&self, roads: &Roads, seconds: &[f64], errands: &[Errand]) -> Vec<Option<Vec<usize>>> {
        let (times, journeys) =
            (seconds.iter().copied(), || Vec::from_iter(errands.iter().map(|errand| errand.journey)));
        match self {
            Self::Trees => Trees::new(roads, times).routes(&journeys()),
            Self::Hierarchy(order) => Router::new(roads, times, Some(order)).routes(&journeys()),
            Self::Lawful(lawful) => lawful.routes(seconds, errands),
        }
    }
}

/// Fastest paths on empty roads, for journeys that become known one at a time.
pub enum OneByOne<'a> {
    Trees(Box<Trees<'a>>),
    Hierarchy(Box<(Router<'a>, PathCalculator)>),
}

impl<'a> OneByOne<'a> {
    pub fn new(roads: &'a Roads) -> Self {
        if has_hub(roads) {
            return Self::Trees(Trees::new(roads, roads.links.iter().map(Link::empty_s)).into());
        }
        let router = Router::free_flow(roads);
        let calculator = router.calculator();
        Self::Hierarchy(Box::new((router, calculator)))
    }

    pub fn route(&mut self, journey: Journey) -> Option<Vec<usize>> {
        match self {
            Self::Trees(trees) => trees.routes(&[journey]).pop()?,
            Self::Hierarchy(both) => both.0.route(&mut both.1, journey),
        }
    }
}

fn has_hub(roads: &Roads) -> bool {
    let mut degrees = vec![[0; 2]; roads.nodes.len()];
    for link in &roads.links {
        degrees[link.to][0] += 1;
        degrees[link.from][1] += 1;
    }
    let is_hub = |(node, [entering, leaving]): (&Node, [usize; 2])| {
        !node.centroid && entering * leaving > MOST_TURNS_TO_CONTRACT
    };
    roads.nodes.iter().zip(degrees).any(is_hub)
}

/// Routes every trip that has no route, and moves those that cannot have one to the skipped list.
///
/// This is the method of successive averages on whole trips: round `k` finds fastest paths under the
/// volumes so far, and moves one trip in `k` onto them. Each simulated vehicle stands for `1 / sample`.
pub fn assign(
    roads: &Roads,
    demand: &mut Demand,
    rounds: u32,
    sample: f64,
    progress: &Progress,
    notes: &mut Notes,
) {
    if roads.rules.bear_on_routes() {
        let lawful = Lawful::new(roads);
        lawful.shorten_periods(&mut demand.trips);
        if let banned @ 1.. = lawful.forget_banned_routes(demand) {
            notes.guess(format!("routes replaced because they use a banned link or turn: {banned}"));
        }
    }
    let mut unrouted: Vec<usize> =
        (0..demand.trips.len()).filter(|&trip| demand.trips[trip].route.is_none()).collect();
    if unrouted.is_empty() {
        return;
    }
    unrouted.par_sort_by_key(|&trip| {
        let Trip { journey, period, .. } = demand.trips[trip];
        (journey, roads.rules.bear_on_routes().then_some(period))
    });
    let origin = |trip: &usize| demand.trips[*trip].journey.origin;
    let origins: Vec<&[usize]> = unrouted.chunk_by(|a, b| origin(a) == origin(b)).collect();
    let hourly_share = demand.peak_hour_share() / sample;
    let method = Method::cheapest(roads, origins.len(), unrouted.len());
    let (mut volumes, mut seconds) =
        (volumes(roads, demand), Vec::from_iter(roads.links.iter().map(Link::empty_s)));
    let capacities = throughputs(roads, demand);
    for round in 1..=u64::from(rounds) {
        progress.show("Finding routes", (round - 1) as f64 / f64::from(rounds));
        let moving = moving_in(round, &origins);
        let before = volumes_of(roads, demand, moving.par_iter().copied());
        reroute(roads, demand, &moving, &method, &seconds);
        let after = volumes_of(roads, demand, moving.par_iter().copied());
        for (number, link) in roads.links.iter().enumerate() {
            volumes[number] = volumes[number] + after[number] - before[number];
            seconds[number] =
                congested_seconds(link, volumes[number] as f64 * hourly_share / capacities[number]);
        }
    }
    skip_unrouted(roads, demand);
}

/// One trip in `round`, from lists of each origin's trips. A tree costs the same however few trips use it, so
/// where origins are many, only some take part, and move more of their trips.
fn moving_in(round: u64, origins: &[&[usize]]) -> Vec<usize> {
    let (stride, turn) =
        ((round * ORIGINS_IN_A_ROUND).div_ceil(origins.len() as u64).min(round), mix(round) % round);
    let taking_part = origins.iter().zip(turn..).filter(|(_, place)| place % round < stride);
    let trips = taking_part.flat_map(|(trips, _)| trips.iter().copied());
    // Stepping through the list moves nearly the right share of each pair's trips.
    trips.skip((turn % stride) as usize).step_by(stride as usize).collect()
}

/// Puts trips, which are sorted by journey, on new routes, and frees the routes that nobody is left on.
fn reroute(roads: &Roads, demand: &mut Demand, trips: &[usize], method: &Method, seconds: &[f64]) {
    let errand = |trip: &usize| method.errand(&demand.trips[*trip], demand);
    let alike: Vec<&[usize]> = trips.par_chunk_by(|a, b| errand(a) == errand(b)).collect();
    let errands = Vec::from_par_iter(alike.par_iter().map(|trips| errand(&trips[0])));
    for (trips, links) in alike.into_iter().zip(method.routes(roads, seconds, &errands)) {
        let route = links.map(|links| demand.add_route(links));
        trips.iter().for_each(|&trip| demand.trips[trip].route = route);
    }
    let mut used = vec![false; demand.routes.len()];
    demand.trips.iter().filter_map(|trip| trip.route).for_each(|route| used[route] = true);
    let unused = demand.routes.par_iter_mut().zip(used).filter(|(_, used)| !used);
    unused.for_each(|(links, _)| *links = Vec::new());
}

/// The trips that use each link, in cars.
pub fn volumes(roads: &Roads, demand: &Demand) -> Vec<u64> {
    volumes_of(roads, demand, (0..demand.trips.len()).into_par_iter())
}

fn volumes_of(roads: &Roads, demand: &Demand, trips: impl IndexedParallelIterator<Item = usize>) -> Vec<u64> {
    let none = || vec![0; roads.links.len()];
    let add_route = |mut volumes: Vec<u64>, trip: usize| {
        let Trip { journey, route, .. } = demand.trips[trip];
        let cars =
            roads.rules.classes.get(usize::from(journey.class)).map_or(1, |class| class.places(trip as u32));
        route
            .iter()
            .flat_map(|&route| &demand.routes[route])
            .for_each(|&link| volumes[link] += u64::from(cars));
        volumes
    };
    let trips = trips.with_min_len(roads.links.len() / 4 + 1);
    trips.fold(none, add_route).reduce(none, |a, b| a.iter().zip(b).map(|(a, b)| a + b).collect())
}

/// Each link's cars an hour, over whole cycles of its signal. Of several plans, it is that which the median trip meets.
pub fn throughputs(roads: &Roads, demand: &Demand) -> Vec<f64> {
    let sample = demand.trips.iter().step_by(demand.trips.len() / 1000 + 1);
    let mut moments = Vec::from_iter(sample.map(|trip| trip.period.start + trip.period.length / 2));
    moments.sort_unstable();
    let time = moments.get(moments.len() / 2).map_or(0, |&moment| moment.into());
    let rulebook = Rulebook::new(roads.rules.clone());
    roads
        .links
        .iter()
        .zip(0..)
        .map(|(link, id)| link.throughput() * rulebook.green_share(id, link.lanes, &[], time))
        .collect()
}

fn congested_seconds(link: &Link, load: f64) -> f64 {
    let (Curve { b, power }, empty_s) = (link.curve, link.empty_s());
    // The floor makes overloaded connectors, which often take no time at all, repel traffic too.
    empty_s + empty_s.max(1.0) * b * libm::pow(load, power)
}

fn skip_unrouted(roads: &Roads, demand: &mut Demand) {
    let mut counts = BTreeMap::<_, u64>::new();
    for trip in demand.trips.extract_if(.., |trip| trip.route.is_none()) {
        let destination = match trip.journey.target {
            Target::Node(node) => node,
            Target::Link(link) => roads.links[link].to,
        };
        *counts.entry((trip.leg, [trip.journey.origin, destination])).or_default() += 1;
        demand.unrouted.push(trip);
    }
    for ((leg, ends), trips) in counts {
        let leg = leg.map(|leg| demand.legs[leg].clone());
        demand.skip(Reason::NoRoute, ends.map(|node| roads.nodes[node].id.as_str()), trips, leg);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// With loops, parallel links, centroids, and nodes that cannot be reached.
    fn random_roads(nodes: usize, links: u64) -> Roads {
        let mut roads = Roads::default();
        let node = |number| Node { id: String::new(), position: None, centroid: number % 7 == 0, zone: None };
        let link = |number: u64| {
            let [from, to, seconds] = [0, 1, 2].map(|draw| mix(3 * number + draw) as usize % nodes);
            let (id, street, shape, free_flow_s) =
                (String::new(), String::new(), Vec::new(), 1.0 + seconds as f64);
            let (length_m, capacity, lanes, curve) = (100.0, 1800.0, 1.0, Curve::USUAL);
            Link {
                id,
                street,
                facility_type: String::new(),
                from,
                to,
                length_m,
                free_flow_s,
                capacity,
                lanes,
                curve,
                shape,
                signal: None,
            }
        };
        (roads.nodes, roads.links) = ((0..nodes).map(node).collect(), (0..links).map(link).collect());
        roads
    }

    #[test]
    fn a_node_with_very_many_turns_is_never_contracted() {
        let mut roads = random_roads(300, 600);
        assert!(matches!(Method::cheapest(&roads, 1000, 1), Method::Hierarchy(_)));
        for (link, spoke) in roads.links.iter_mut().zip(0..) {
            (link.from, link.to) = if spoke < 300 { (spoke, 1) } else { (1, spoke - 300) };
        }
        assert!(matches!(Method::cheapest(&roads, 1000, 1), Method::Trees));
        let mut router = OneByOne::new(&roads);
        assert!(matches!(router, OneByOne::Trees(_)));
        assert_eq!(
            router.route(Journey { origin: 2, class: 0, target: Target::Link(305) }),
            Some(vec![2, 305])
        );
    }

    #[test]
    fn trees_and_the_hierarchy_find_equally_fast_routes() {
        let roads = random_roads(60, 170);
        let targets = || (0..60).map(Target::Node).chain((0..10).map(Target::Link));
        let journeys = Vec::from_iter((0..60).flat_map(|origin| {
            targets().map(move |target| Errand::of(Journey { origin, class: 0, target }))
        }));
        let seconds = Vec::from_iter(roads.links.iter().map(Link::empty_s));
        let [trees, hierarchy] =
            [Method::Trees, Method::Hierarchy(Router::free_flow(&roads).order())].map(|method| {
                let routes = method.routes(&roads, &seconds, &journeys);
                Vec::from_iter(routes.iter().map(|route| Some(roads.free_flow_ms(route.as_ref()?))))
            });
        assert!(trees.contains(&None) && trees.iter().flatten().count() > 2000);
        assert_eq!(trees, hierarchy);
    }
}
