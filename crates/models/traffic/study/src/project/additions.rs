//! `[[node]]` and `[[add]]`.

use tidewarp::{LpId, ScenarioError, Setting};
use tidewarp_assign::AddedNode;
use tidewarp_traffic::{Link, MAX_DEGREE, RoadClass};

use super::editor::Editor;
use super::figures::{CAPACITIES, free_flow_ms, length, speed, whole_ms};
use super::splits::{Piece, Split};
use crate::guessed_units::{OF_CAPACITIES, OF_SPEEDS};

const LANE_CAPACITY: f64 = 1800.0;
/// Nodes are placed roughly, so a link may seem this much of the straight line. Kilometres for miles would be 0.62.
const LEAST_OF_STRAIGHT: f64 = 0.8;
/// A link may be so many times the straight line, and a loop ramp's length more.
const MOST_OF_STRAIGHT: f64 = 20.0;
const LOOP_M: f64 = 5000.0;
/// Where the map cannot tell, a length under this is taken to be in the wrong unit.
const SHORTEST_UNMAPPED_M: f64 = 30.0;

pub fn node(editor: &mut Editor, table: &Setting) -> Result<(), ScenarioError> {
    let id = table.get("id").identifier()?;
    if editor.find_node(&id).is_some() {
        return Err(table.get("id").error(format!("a node has the id {id:?} already; expected a new one")));
    }
    let known =
        Vec::from_iter((0..editor.roads.intersections).filter_map(|lp| Some((editor.position(lp)?, lp))));
    // The outermost nodes show how each axis was stretched to make the flat map.
    let outermost = |axis: usize| {
        let along = || known.iter().map(|&(position, lp)| (position[axis], editor.roads.location(lp)[axis]));
        let order = |one: &(f64, f64), other: &(f64, f64)| one.0.total_cmp(&other.0);
        along().min_by(order).zip(along().max_by(order))
    };
    let ends = [0, 1].map(outermost);
    let width = ends.iter().flatten().map(|(low, high)| high.0 - low.0).fold(0.0, f64::max);
    let stretch = |axis: usize| {
        ends[axis].filter(|(low, high)| high.0 > low.0).map(|(low, high)| (high.1 - low.1) / (high.0 - low.0))
    };
    let (mut position, mut location) = ([0.0; 2], editor.roads.location(0));
    for (axis, key) in ["x", "y"].into_iter().enumerate() {
        let Some(((low, high), stretch)) = ends[axis].zip(stretch(axis).or(stretch(1 - axis))) else {
            continue;
        };
        position[axis] = table.get(key).number(low.0 - width..=high.0 + width)?;
        // Fewer digits come back from JSON as they went in.
        location[axis] = f64::from((low.1 + (position[axis] - low.0) * stretch) as f32);
    }
    let lp = editor.roads.intersections + editor.added_nodes.len() as u32;
    editor.added_nodes.push(AddedNode { lp, id, position, location });
    Ok(())
}

pub fn refuse_lone_nodes(editor: &Editor, tables: &[Setting]) -> Result<(), ScenarioError> {
    for (node, table) in editor.added_nodes.iter().zip(tables) {
        if !editor.links.iter().any(|link| link.to == node.lp)
            || !editor.links.iter().any(|link| link.from == node.lp)
        {
            let problem = format!(
                "nobody could drive through {:?}; expected an [[add]] to it, and one from it",
                node.id
            );
            return Err(table.error(problem));
        }
    }
    Ok(())
}

pub fn link(editor: &mut Editor, table: &Setting) -> Result<(), ScenarioError> {
    let id = table.get("id").identifier()?;
    if editor.links.iter().any(|link| editor.link_id(link) == id) {
        return Err(table.get("id").error(format!("a link has the id {id:?} already; expected a new one")));
    }
    let (from, to) = (editor.node(&table.get("from"))?, editor.node(&table.get("to"))?);
    let missing = |keys| table.error(format!("missing; expected {keys}"));
    let (stated, length_m) =
        length(table)?.ok_or_else(|| missing("length_m, length_km, length_ft or length_mi"))?;
    let (_, speed_kph) = speed(table)?.ok_or_else(|| missing("speed_kph or speed_mph"))?;
    let number = |key, range| table.get(key).optional().map(|setting| setting.number(range)).transpose();
    let (lanes, capacity) = (number("lanes", 0.5..=100.0)?, number("capacity", CAPACITIES)?);
    editor.guessed.allow(table, &[OF_SPEEDS, OF_CAPACITIES].concat())?;
    if let Some(doubt) = doubt_about_length(editor, [from, to], length_m).filter(|_| !editor.trusts_lengths) {
        return Err(stated.error(format!(
            "this length is {length_m:.1} m, {doubt}; check its unit (length_m, length_km, length_ft or length_mi) and \
             the nodes. If it is right, add to the project a table [confirm] with lengths = true"
        )));
    }
    let directions = if table.get("two_way").or(false).flag()? { 2 } else { 1 };
    let each = [[from, to], [to, from]].into_iter().take(directions);
    let parts = each
        .flat_map(|ends| parts(editor, (&id, ends), lanes, capacity).into_iter().map(move |it| (ends, it)));
    for ([from, to], Part { lanes, headway_ms, of }) in Vec::from_iter(parts) {
        let after = |number: &dyn Fn(&Link) -> Option<u32>| {
            editor.links.iter().filter_map(number).max().map_or(0, |last| last + 1)
        };
        let exit = after(&|link| (link.from == from).then_some(link.exit.into())) as u16;
        let approach = after(&|link| (link.to == to).then_some(link.approach.into())) as u16;
        if usize::from(exit.max(approach)) >= MAX_DEGREE {
            return Err(table.error(format!("a node may have {MAX_DEGREE} links at most")));
        }
        let link = Link {
            id: after(&|link| Some(link.id)),
            from,
            to,
            exit,
            approach,
            class: RoadClass::Arterial,
            length_m: length_m as f32,
            lanes: lanes as f32,
            free_flow_ms: free_flow_ms(length_m, speed_kph),
            wave_ms: Link::wave_ms_for(length_m as f32),
            headway_ms,
            storage: Link::storage_for(length_m as f32, (lanes * editor.storage_factor) as f32),
            signal: None,
        };
        let new_ends = [from, to].into_iter().filter_map(|end| editor.added_node(end).cloned()).collect();
        let change = editor.change(&link);
        (change.added_as, change.new_ends) = (Some(id.clone()), new_ends);
        editor.links.push(link);
        editor.pieces.extend(of.map(|of| (link.id, Piece { of, states_capacity: capacity.is_some() })));
    }
    Ok(())
}

/// An added link's general lanes, or its reserved ones.
struct Part {
    lanes: f64,
    headway_ms: u32,
    /// The same lanes of the road that it is a piece of.
    of: Option<Link>,
}

/// A piece of a road is like that road, but for what its table states.
fn parts(
    editor: &Editor,
    (id, ends): (&str, [LpId; 2]),
    lanes: Option<f64>,
    capacity: Option<f64>,
) -> Vec<Part> {
    let Some(Split { parts, .. }) = editor.splits.iter().find(|split| split.has(id, ends)) else {
        let lanes = lanes.unwrap_or(1.0);
        return vec![Part {
            lanes,
            headway_ms: editor.headway_ms(capacity.unwrap_or(lanes * LANE_CAPACITY)),
            of: None,
        }];
    };
    let lanes_of =
        |road: &Link| lanes.map_or(road.lanes.into(), |lanes| editor.part_of_lanes(lanes, road, parts));
    let flow = |road: &Link| lanes_of(road) / f64::from(road.lanes) / f64::from(road.headway_ms);
    let whole: f64 = parts.iter().map(flow).sum();
    let part = |road: &Link| {
        let stated = capacity.map(|capacity| editor.headway_ms(capacity * flow(road) / whole));
        Part {
            lanes: lanes_of(road),
            headway_ms: stated.unwrap_or(whole_ms(1.0 / flow(road))),
            of: Some(*road),
        }
    };
    parts.iter().map(part).collect()
}

/// The map's scale is taken from the network's own links, since its coordinates may be in any unit or none.
fn doubt_about_length(editor: &Editor, ends: [LpId; 2], length_m: f64) -> Option<String> {
    let apart = |ends: [LpId; 2]| {
        let [from, to] = ends.map(|lp| {
            editor.position(lp)?;
            Some(editor.added_node(lp).map_or_else(|| editor.roads.location(lp), |node| node.location))
        });
        let [east, north] = [to?[0] - from?[0], to?[1] - from?[1]];
        Some((east * east + north * north).sqrt())
    };
    let scale = |link: &Link| Some(f64::from(link.length_m) / apart([link.from, link.to])?);
    let existing = editor.links.iter().filter(|link| !editor.changes.contains_key(&link.id));
    let mut scales = Vec::from_iter(existing.filter_map(scale).filter(|scale| scale.is_normal()));
    scales.sort_by(f64::total_cmp);
    let Some(apart) = apart(ends).filter(|_| !scales.is_empty()) else {
        return (length_m < SHORTEST_UNMAPPED_M).then(|| "which is shorter than any road".into());
    };
    let [least_m, most_m] = [scales.len() / 4, scales.len() * 3 / 4].map(|quartile| apart * scales[quartile]);
    let is_likely = (LEAST_OF_STRAIGHT * least_m..=MOST_OF_STRAIGHT * most_m + LOOP_M).contains(&length_m);
    (!is_likely).then(|| format!("and its nodes are about {least_m:.0} m apart in a straight line"))
}
