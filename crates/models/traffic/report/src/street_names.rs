//! Where a map may write the names of streets. `drawStreetNames` in `names.js` chooses among the places.

use std::collections::BTreeMap;

use serde::Serialize;
use serde_json::{Value, json};

use crate::roads::{Point, Roads};

const MOST_STREETS: usize = 1500;
const MOST_PLACES_ON_A_STREET: usize = 40;

/// For each street, the greatest first: its name, and the ends of some of its links.
pub fn street_names<T: Serialize>(roads: &Roads, on_page: impl Fn(Point) -> [T; 2]) -> Value {
    let mut streets = BTreeMap::<&str, (f64, Vec<[u32; 2]>)>::new();
    let connectors = roads.connectors();
    let named = roads.is_imported().then(|| roads.links()).into_iter().flatten();
    for link in named.filter(|link| !roads.street(link.id).is_empty() && !connectors.contains(&link.id)) {
        let (size, links) = streets.entry(roads.street(link.id)).or_default();
        *size += f64::from(link.length_m) / f64::from(link.headway_ms.max(1));
        links.push([link.from.min(link.to), link.from.max(link.to)]);
    }
    let mut streets = Vec::from_iter(streets);
    streets.sort_by(|(_, (one, _)), (_, (other, _))| other.total_cmp(one));
    let street = |(name, (_, mut links)): (&str, (f64, Vec<[u32; 2]>))| {
        // Intersections are numbered along a curve that fills the map, so those that are kept are spread out.
        links.sort_unstable();
        links.dedup();
        let kept = links.iter().step_by(links.len().div_ceil(MOST_PLACES_ON_A_STREET));
        json!([name, Vec::from_iter(kept.map(|ends| ends.map(|end| on_page(roads.location(end)))))])
    };
    streets.into_iter().take(MOST_STREETS).map(street).collect()
}
