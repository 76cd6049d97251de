//! The links that a scenario's incidents affect, by the user's own ids or coordinates.

use std::collections::BTreeSet;

use rstar::PointDistance;
use rstar::primitives::Line;
use tidewarp_model::{ScenarioError, Setting};
use tidewarp_traffic::Incident;

use crate::compiled::Compiled;
use crate::labels::Labels;
use crate::network::file_error;
use crate::roads::{Point, bounds, is_in_degrees, metres_per_degree};

pub fn read(root: &Setting, file: &Compiled) -> Result<Vec<(Incident, BTreeSet<u32>)>, ScenarioError> {
    let tables = root.get("incident").list()?;
    let is_circle =
        |table: &Setting| table.get("radius").optional().is_some() && table.get("links").optional().is_none();
    // Unpacking these is costly, and every worker does it.
    let damaged = |problem| file_error(root, problem);
    let labels =
        tables.iter().any(is_circle).then(|| Labels::read(file.clone())).transpose().map_err(damaged)?;
    let ids = if tables.iter().all(is_circle) { Vec::new() } else { file.link_ids().map_err(damaged)? };
    let links = |table: &Setting| match &labels {
        Some(labels) if is_circle(table) => links_in_circle(table, labels),
        _ => links_named(&table.get("links"), &ids),
    };
    tables.iter().map(|table| Ok((Incident::read(table)?, links(table)?))).collect()
}

fn links_named(list: &Setting, ids: &[String]) -> Result<BTreeSet<u32>, ScenarioError> {
    let mut numbers = BTreeSet::new();
    for link in list.list()? {
        let id = link.identifier()?;
        if !ids.contains(&id) {
            return Err(
                link.error(format!("no link open to cars has the id {id:?}; expected one from links.csv"))
            );
        }
        numbers.extend((0..).zip(ids).filter(|(_, other)| **other == id).map(|(number, _)| number));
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
