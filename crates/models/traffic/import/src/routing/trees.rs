//! Fastest paths from an origin to everywhere at once, for tables of zones on roads that have no rules.

use rayon::prelude::*;
use tidewarp_router::{Search, Start, Ties};
use tidewarp_traffic::rules::Rules;

use super::map::Map;
use crate::demand::Journey;
use crate::roads::Roads;

/// The roads under one set of link times.
pub struct Trees<'a> {
    roads: &'a Roads,
    map: Map,
    /// By arc.
    seconds: Vec<f32>,
}

impl<'a> Trees<'a> {
    pub fn new(roads: &'a Roads, seconds: impl Iterator<Item = f64>) -> Self {
        let (map, by_link) = (Map::new(roads, Rules::default()), Vec::from_iter(seconds));
        let seconds = map.links.iter().map(|&link| by_link[link].clamp(1e-3, 1e12) as f32).collect();
        Self { roads, map, seconds }
    }

    /// The first rounds' times can be far beyond 32 bits of milliseconds. Without rules a search only compares its
    /// clock's readings, and the bits of positive numbers sort as the numbers do, so this clock reads in those.
    fn grow(&self, search: &mut Search, origin: usize) {
        let clock = |arc, bits| (f32::from_bits(bits) + self.seconds[arc as usize]).to_bits();
        self.map.roadmap.cheapest_to_all(search, Start::new(origin as u32, 0, 0), clock);
    }

    /// The time to each node, which is infinite where no path leads.
    pub fn seconds_from(&self, origin: usize) -> impl Fn(usize) -> f32 {
        let mut search = Search::new(Ties::FirstFound);
        self.grow(&mut search, origin);
        move |node| search.cost_ms(node as u32).map_or(f32::INFINITY, f32::from_bits)
    }

    /// The routes of journeys that are sorted by origin, found on all cores.
    pub fn routes(&self, journeys: &[Journey]) -> Vec<Option<Vec<usize>>> {
        let by_origin: Vec<&[Journey]> = journeys.chunk_by(|a, b| a.origin == b.origin).collect();
        let routes = by_origin.into_par_iter().flat_map_iter(|journeys| {
            let mut search = Search::new(Ties::FirstFound);
            self.grow(&mut search, journeys[0].origin);
            journeys.iter().map(move |journey| {
                let (node, last) = journey.target.last_node_and_link(self.roads);
                search.reach(node as u32)?;
                Some(self.map.links_of(search.route(node as u32)).chain(last).collect())
            })
        });
        routes.collect()
    }
}
