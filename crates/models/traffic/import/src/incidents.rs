//! The links that a scenario's incidents affect, by the user's own ids or coordinates.

use std::cell::LazyCell;
use std::collections::BTreeSet;

use rstar::PointDistance;
use rstar::primitives::Line;
use tidewarp_model::{LpId, ScenarioError, Setting};
use tidewarp_traffic::Incident;

use crate::compiled::Compiled;
use crate::labels::Labels;
use crate::link_names::find_links;
use crate::network::file_error;
use crate::roads::{Point, bounds, is_in_degrees, metres_per_degree};

pub fn read(root: &Setting, file: &Compiled) -> Result<Vec<(Incident, BTreeSet<u32>)>, ScenarioError> {
    let tables = root.get("incident").list()?;
    let is_circle =
        |table: &Setting| table.get("radius").optional().is_some() && table.get("links").optional().is_none();
    // Unpacking these is costly, and every worker does it.
    let damaged = |problem| file_error(root, problem);
    let labels = LazyCell::new(|| Labels::read(file.clone()));
    let ids = if tables.iter().all(is_circle) { Vec::new() } else { file.link_ids().map_err(damaged)? };
    let node_id = |lp: LpId| {
        labels.as_ref().map_or_else(|_| lp.to_string(), |labels| labels.intersections[lp as usize].id.clone())
    };
    let links = |table: &Setting| {
        if is_circle(table) {
            return links_in_circle(table, labels.as_ref().map_err(|&problem| damaged(problem))?);
        }
        links_named(&table.get("links"), file, &ids, node_id)
    };
    tables.iter().map(|table| Ok((Incident::read(table)?, links(table)?))).collect()
}

fn links_named(
    list: &Setting,
    file: &Compiled,
    ids: &[String],
    node_id: impl Fn(LpId) -> String,
) -> Result<BTreeSet<u32>, ScenarioError> {
    let items = list.list()?;
    let names = items.iter().map(Setting::identifier).collect::<Result<Vec<_>, _>>()?;
    let links = (0..)
        .zip(ids)
        .map(|(number, id)| (number, id.clone(), [file.link(number).from, file.link(number).to]));
    let (found, mut numbers) = (find_links(names.clone(), links, node_id), BTreeSet::new());
    for (item, name) in items.iter().zip(&names) {
        numbers.extend(found[name].as_ref().map_err(|bad| item.error(bad))?);
    }
    if numbers.is_empty() {
        return Err(list.error("expected a list of link ids, or else x, y and radius"));
    }
    Ok(numbers)
}

/// The radius is in metres if the coordinates are degrees, and otherwise in their own unit.
fn links_in_circle(table: &Setting, labels: &Labels) -> Result<BTreeSet<u32>, ScenarioError> {
    let coordinate = |key| table.get(key).number(-1e15..=1e15);
    let (centre, radius) = ([coordinate("x")?, coordinate("y")?], table.get("radius").number(0.0..=1e15)?);
    let in_degrees = labels.crs.as_deref().is_some_and(is_in_degrees);
    let scale = if in_degrees { metres_per_degree(centre[1]) } else { [1.0, 1.0] };
    let from_centre = |point: Point| [0, 1].map(|axis| (point[axis] - centre[axis]) * scale[axis]);
    let touches = |ends: &[Point]| {
        let [from, to] = [ends[0], ends[1]].map(from_centre);
        // A line of no length has no distance.
        Line::new(from, to).distance_2(&[0.0, 0.0]).min(from.distance_2(&[0.0, 0.0])) <= radius * radius
    };
    let touching = (0..).zip(&labels.links).filter(|(_, link)| link.shape.windows(2).any(touches));
    let numbers: BTreeSet<u32> = touching.map(|(number, _)| number).collect();
    if !numbers.is_empty() {
        return Ok(numbers);
    }
    let [[west, south], [east, north]] = bounds(labels.intersections.iter().filter_map(|node| node.position));
    Err(table.get("radius").error(if west > east {
        "this network has no coordinates; expected `links` in place of x, y and radius".into()
    } else {
        format!(
            "no link passes through this circle; expected x from {west} to {east}, y from {south} to {north}, \
             and a radius in {}",
            if in_degrees { "metres" } else { "the same unit" }
        )
    }))
}
