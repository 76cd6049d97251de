//! The nodes that `zone.csv` gives its zones: by a list, or else by their places on the map.

use std::collections::{BTreeSet, HashMap};

use super::geometry::line_string;
use crate::formats::table::{Table, plain_id};
use crate::notes::{Kind, Notes};
use crate::od_table::Zone;
use crate::outline::Outline;
use crate::problem::{Located, Result};
use crate::roads::{Point, Roads, bounds, distance_along};

pub const IDS: [&str; 4] = ["zone_id", "zone", "taz", "id"];
const LISTS: [&str; 7] = [
    "activity_nodes",
    "access_node_vector",
    "centroid_node_id",
    "centroid_id",
    "node_id",
    "node_ids",
    "nodes",
];

/// `wanted` are the zones that have trips, and `on_roads` tells the nodes that traffic can use. Places count only if
/// `node.csv` has no zones, since a zone's area says less than its nodes do.
pub fn read(
    mut table: Table,
    wanted: &BTreeSet<String>,
    on_roads: &[bool],
    roads: &Roads,
    notes: &mut Notes,
) -> Result<Vec<Zone>> {
    let (id @ Some(_), list) = (table.column(&IDS), table.column(&LISTS)) else {
        notes.unused("the file of zones, which has no column zone_id");
        return Ok(Vec::new());
    };
    let has_a_row_for_each_node = table.heading(list) == "node_id";
    let centre = [
        table.column(&["x_coord", "centroid_x", "longitude", "x"]),
        table.column(&["y_coord", "centroid_y", "latitude", "y"]),
    ];
    let outline = table.column(&["boundary", "geometry"]);
    let needs_places = roads.nodes.iter().all(|node| node.zone.as_ref().is_none_or(|zone| zone == "0"));
    let placed = roads.nodes.iter().zip(0..).filter_map(|(node, number)| Some((number, node.position?)));
    let map =
        Map { nodes: placed.filter(|&(node, _)| on_roads[node]).collect(), in_degrees: roads.in_degrees() };

    let (mut zones, mut seen) = (Vec::<Zone>::new(), HashMap::new());
    table.each_row(|row| {
        let id = row.required_id(id)?;
        let listed =
            row.text(list).unwrap_or_default().split([';', ',', '|', ' ']).filter(|it| !it.is_empty());
        let unknown =
            |node: &str| row.error(format!("there is no node `{node}`"), "add the node, or correct the zone");
        let listed = listed.map(|node| roads.node(plain_id(node)).ok_or_else(|| unknown(node)));
        let mut nodes: Vec<usize> =
            listed.filter(|node| node.is_ok() || wanted.contains(id)).collect::<Result<_>>()?;
        let namesake = roads.node(id);
        if nodes.is_empty()
            && needs_places
            && wanted.contains(id)
            && namesake.is_none_or(|it| !roads.nodes[it].centroid)
        {
            let shape = row.text(outline).unwrap_or_default();
            let rings = shape.split(')').filter(|ring| ring.contains('(')).map(|ring| line_string(ring, row));
            let rings: Vec<_> = rings.collect::<Result<_>>()?;
            nodes = map.nodes_at(
                row.coordinate_in(centre[0])?.zip(row.coordinate_in(centre[1])?).map(Into::into),
                &rings,
            );
            match namesake.filter(|node| nodes.contains(node)) {
                Some(node) => nodes = vec![node],
                None if nodes.is_empty() => {}
                None => notes.tally(
                    Kind::Guess,
                    "zones whose trips use the nodes within them, or else the nearest (--zones)",
                    row,
                ),
            }
        }
        nodes.sort_unstable();
        nodes.dedup();
        let position = *seen.entry(id.to_owned()).or_insert(zones.len());
        match zones.get_mut(position) {
            None => zones.push(Zone { id: id.into(), nodes }),
            Some(zone) if has_a_row_for_each_node => {
                zone.nodes =
                    BTreeSet::from_iter(zone.nodes.iter().copied().chain(nodes)).into_iter().collect();
            }
            Some(zone) if zone.nodes == nodes => {}
            Some(_) => {
                let fix = "give each zone one row, with its nodes as in 3;4;7";
                return Err(row.error(format!("zone `{id}` appears twice"), fix));
            }
        }
        Ok(())
    })?;
    zones.retain(|zone| !zone.nodes.is_empty());
    Ok(zones)
}

struct Map {
    nodes: Vec<(usize, Point)>,
    in_degrees: bool,
}

impl Map {
    /// The nodes within an outline, or else the nearest. A place that is far off the map is in another system.
    fn nodes_at(&self, centre: Option<Point>, rings: &[Vec<Point>]) -> Vec<usize> {
        let outline @ Outline { bounds: [low, high], .. } = &Outline::new(rings.into());
        let within =
            Vec::from_iter(self.nodes.iter().filter(|(_, at)| outline.encloses(*at)).map(|&(node, _)| node));
        let middle = (low[0] <= high[0]).then(|| [0, 1].map(|axis| low[axis].midpoint(high[axis])));
        let Some(centre) = centre.or(middle).filter(|_| within.is_empty()) else { return within };
        let distance = |at: Point| distance_along(&[at, centre], self.in_degrees);
        let across = distance_along(&bounds(self.nodes.iter().map(|&(_, at)| at)), self.in_degrees);
        let nearest = self.nodes.iter().min_by(|one, other| distance(one.1).total_cmp(&distance(other.1)));
        nearest.filter(|(_, at)| distance(*at) <= across).map(|&(node, _)| node).into_iter().collect()
    }
}
