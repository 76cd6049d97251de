//! Whether a link with no way back is a one-way street, or half of a divided road.

use std::collections::HashSet;

use tidewarp_report::Roads;
use tidewarp_traffic::Link;

/// How far off the other carriageway may be, if the two have one name; and if they have none, which may be a block away.
const NAMED_M: f64 = 150.0;
const UNNAMED_M: f64 = 60.0;
const MOST_COSINE: f64 = -0.8;

pub struct Carriageways<'a> {
    roads: &'a Roads,
    /// The links with no way back, with their ends on the map.
    one_way: Vec<(u32, [[f64; 2]; 2])>,
}

impl<'a> Carriageways<'a> {
    pub fn of(roads: &'a Roads) -> Self {
        let ends = HashSet::<_>::from_iter(roads.links().map(|link| [link.from, link.to]));
        let one_way = roads.links().filter(|link| !ends.contains(&[link.to, link.from]));
        Self { roads, one_way: one_way.filter_map(|link| Some((link.id, line(&link, roads)?))).collect() }
    }

    /// Whether another such link of its street runs beside its middle, the other way.
    pub fn has_a_twin(&self, link: &Link) -> bool {
        let Some([from, to]) = line(link, self.roads) else { return false };
        let (own, middle) = (between(from, to), [0, 1].map(|axis| from[axis].midpoint(to[axis])));
        let street = self.roads.street(link.id);
        let reach_m = if street.is_empty() { UNNAMED_M } else { NAMED_M };
        let reach = reach_m * dot(own, own).sqrt() / f64::from(link.length_m);
        self.one_way.iter().any(|&(id, [start, end])| {
            let (other, offset) = (between(start, end), between(start, middle));
            let along = (dot(offset, other) / dot(other, other)).clamp(0.0, 1.0);
            let apart = between(other.map(|it| it * along), offset);
            dot(apart, apart) <= reach * reach
                && dot(own, other) < MOST_COSINE * (dot(own, own) * dot(other, other)).sqrt()
                && self.roads.street(id).eq_ignore_ascii_case(street)
        })
    }
}

/// Nodes that have no coordinates are only laid out in a diagram.
fn line(link: &Link, roads: &Roads) -> Option<[[f64; 2]; 2]> {
    let [from, to] = [link.from, link.to].map(|end| roads.position(end).map(|_| roads.location(end)));
    Some([from?, to?])
}

fn between(from: [f64; 2], to: [f64; 2]) -> [f64; 2] {
    [to[0] - from[0], to[1] - from[1]]
}

fn dot(one: [f64; 2], other: [f64; 2]) -> f64 {
    one[0] * other[0] + one[1] * other[1]
}
