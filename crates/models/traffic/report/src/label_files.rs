//! The files that give the user's ids and figures for the network that a run drove, with any project's changes.

use std::collections::BTreeMap;

use anyhow::Result;
use tidewarp_assign::AddedNode;
use tidewarp_import::{Imported, IntersectionLabel, Labels, LinkRow};
use tidewarp_model::Scenario;
use tidewarp_traffic::{Link, Network};

use crate::roads::{LinkName, Roads};

/// None for a generated city.
pub fn label_files(scenario: &Scenario) -> Result<Vec<(&'static str, Vec<u8>)>> {
    let roads = if Imported::accepts(scenario) { Roads::of(scenario)? } else { None };
    let Some((roads, labels)) = roads.as_ref().and_then(|roads| Some((roads, roads.labels()?))) else {
        return Ok(Vec::new());
    };
    let flow_factor = scenario.root()?.get("network").get("flow_factor").or(1.0).number(0.0..=f64::MAX)?;
    let links = roads.changes.iter().filter_map(|(&id, change)| Some((roads.link(id, change.to)?, change)));
    let mut changed = BTreeMap::from_iter(links.map(|(link, change)| {
        let row = changed_row(&link, roads, labels, flow_factor);
        (link.id, if change.closed { LinkRow { capacity_per_hour: 0.0, lanes: 0.0, ..row } } else { row })
    }));
    let imported = labels.links.len() as u32;
    let added = changed.split_off(&imported).into_values();
    let rows = (0..imported).map(|link| changed.remove(&link).unwrap_or_else(|| labels.link_row(link)));
    let label = |node: &AddedNode| IntersectionLabel { id: node.id.clone(), position: Some(node.position) };
    let nodes = Vec::from_iter(roads.added_nodes.iter().map(label));
    Ok(labels.tables_with(&nodes, rows.chain(added)).into_iter().chain([labels.provenance.file()]).collect())
}

fn changed_row(link: &Link, roads: &Roads, labels: &Labels, flow_factor: f64) -> LinkRow {
    let LinkName { id, from, to } = roads.link_name(link);
    let inverse = |figure: f64| (3_600_000.0 / (figure * flow_factor)).round();
    // A headway is in whole milliseconds, and would not give back quite the capacity that it was made from.
    let imported = labels.links.get(link.id as usize).map(|_| labels.link_row(link.id).capacity_per_hour);
    let unchanged = imported.filter(|&capacity| inverse(capacity.into()) == f64::from(link.headway_ms));
    LinkRow {
        link: link.id,
        link_id: id,
        from_node_id: from,
        to_node_id: to,
        length_m: link.length_m,
        free_flow_ms: link.free_flow_ms,
        capacity_per_hour: unchanged.unwrap_or(inverse(link.headway_ms.into()) as f32),
        lanes: link.lanes,
        street: roads.street(link.id).into(),
        signal: roads.has_signal(link),
    }
}
