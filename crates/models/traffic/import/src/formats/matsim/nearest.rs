//! The link nearest to an activity, and whether the plans' coordinates are the network's at all.

use rstar::primitives::{GeomWithData, Line};
use rstar::{PointDistance, RTree};

use crate::checks::Check;
use crate::crs::look_like_degrees;
use crate::notes::{Kind, Notes};
use crate::problem::{Place, Result};
use crate::roads::{Point, Roads, bounds, metres_per_degree};

/// Some commuters live farther than this from the network, but never most of them.
const FAR_M: f64 = 10_000.0;
/// So many different places show whether the plans are in degrees, on a flat map that is wider than any in degrees.
const TELLING_PLACES: usize = 8;
const WIDEST_IN_DEGREES: f64 = 360.0;

pub struct Nearest {
    links: RTree<GeomWithData<Line<Point>, usize>>,
    /// From the network's coordinates to metres.
    scale: Point,
    placed: u64,
    far: u64,
    first_far: Option<Place>,
    /// The first few, if the map is flat and wide. Degrees are near its roads if it lies around its origin.
    places: Option<Vec<(Point, Place)>>,
}

impl Nearest {
    pub fn new(roads: &Roads) -> Self {
        let middle = roads.middle().filter(|_| roads.in_degrees());
        let scale = middle.map_or([1.0; 2], |[_, latitude]| metres_per_degree(latitude));
        let lines = roads.links.iter().enumerate().filter_map(|(number, link)| {
            let [from, to] =
                [link.from, link.to].map(|node| Some(scaled(roads.nodes[node].position?, scale)));
            Some(GeomWithData::new(Line::new(from?, to?), number))
        });
        let [low, high] = bounds(roads.nodes.iter().filter_map(|node| node.position));
        let places = (middle.is_none() && high[0] - low[0] > WIDEST_IN_DEGREES).then(Vec::new);
        Self { places, links: RTree::bulk_load(lines.collect()), scale, placed: 0, far: 0, first_far: None }
    }

    pub fn link(
        &mut self,
        position: Point,
        is_open: impl Fn(usize) -> bool,
        place: &Place,
        notes: &mut Notes,
    ) -> Option<usize> {
        let point = scaled(position, self.scale);
        let nearest = self.links.nearest_neighbor(point).filter(|link| is_open(link.data));
        let nearest =
            nearest.or_else(|| self.links.nearest_neighbor_iter(point).find(|link| is_open(link.data)))?;
        self.placed += 1;
        if let Some(places) = self.places.as_mut().filter(|places| places.len() < TELLING_PLACES)
            && places.iter().all(|(other, _)| *other != position)
        {
            places.push((position, place.clone()));
        }
        if nearest.distance_2(&point) > FAR_M * FAR_M {
            self.far += 1;
            self.first_far.get_or_insert_with(|| place.clone());
            notes.tally(Kind::Guess, "ends of trips over 10 km from every road, moved to the nearest", place);
        }
        Some(nearest.data)
    }

    /// The coordinate systems are those that the plans and the network state.
    pub fn check(self, [plans, network]: [Option<&str>; 2], notes: &mut Notes) -> Result<()> {
        let differing = plans.zip(network).filter(|(plans, network)| plans != network);
        let differing =
            differing.map(|(plans, network)| format!("the plans state {plans}, and the network {network}"));
        let Self { placed, far, first_far, places, .. } = self;
        let fix = "convert the plans to the network's coordinate system, or give each activity its link";
        if let Some(place) = first_far.filter(|_| 2 * far > placed) {
            let problem = format!(
                "of {placed} ends of trips that only coordinates place, {far} are over 10 km from every road{}",
                differing.map(|systems| format!(": {systems}")).unwrap_or_default()
            );
            return notes.doubt(Check::Routes, place.error(problem, fix));
        }
        if let Some(places) = places.filter(|places| places.len() == TELLING_PLACES)
            && look_like_degrees(places.iter().map(|(position, _)| *position))
        {
            let problem = "the activities' coordinates look like degrees, and the network's do not";
            return notes.doubt(Check::Routes, places[0].1.clone().error(problem, fix));
        }
        if let Some(systems) = differing {
            notes.guess(format!(
                "the activities' coordinates are taken to be the network's, although {systems}"
            ));
        }
        Ok(())
    }
}

fn scaled([x, y]: Point, [east, north]: Point) -> Point {
    [x * east, y * north]
}
