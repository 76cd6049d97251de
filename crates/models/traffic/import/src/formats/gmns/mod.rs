//! GMNS, the General Modeling Network Specification, with an origin-destination table beside it.

mod centroids;
mod geometry;
mod links;
mod settings;
mod table;
mod units;
mod zones;

use std::path::{Path, PathBuf};

use super::input::Folder;
use crate::demand::Demand;
use crate::options::Options;
use crate::problem::{Notes, Place, Result};
use crate::roads::{Node, Roads};
use settings::{DemandFile, Settings};
use table::Table;
use units::Units;

pub fn read(folder: &Folder, options: &Options, roads: &mut Roads, notes: &mut Notes) -> Result<Demand> {
    let settings = Settings::read(folder, notes)?;
    roads.crs = roads.crs.take().or(settings.crs.clone());
    let no_nodes = || Place::whole(&folder.path).error("found no node.csv", "give a folder of GMNS tables");
    read_nodes(&table_named(folder, "node").ok_or_else(no_nodes)?, roads, notes)?;
    roads.sort();

    let candidates = Vec::from_iter(table_named(folder, "link"));
    let path = folder.choose(options.network.as_deref(), candidates, "link.csv", "--network", notes)?;
    let links = links::read(&path, table_named(folder, "geometry").as_deref(), roads)?;

    let files = demand_files(folder, &settings, options, notes)?;
    let (mut zones, column) = zones::find(&files, options, roads, notes)?;
    let zone_nodes = zones.iter().flat_map(|zone| &zone.nodes).copied().collect();
    centroids::mark(&zone_nodes, &links, &settings, options.centroids, roads, notes);
    zones::keep_centroids(&mut zones, roads);

    let units = Units::settle(&links, &Place::whole(&path), &settings, options, roads, notes)?;
    links::add(&links, &units, roads, notes)?;
    roads.sort();
    zones::read_trips(&files, zones, column, options)
}

/// The user's table, or those that the settings list, or else one with a likely name.
fn demand_files(
    folder: &Folder,
    settings: &Settings,
    options: &Options,
    notes: &mut Notes,
) -> Result<Vec<DemandFile>> {
    let mut files = settings.demand_files.clone();
    if options.demand.is_some() || files.is_empty() {
        let mut candidates = Vec::from_iter(table_named(folder, "demand").or(table_named(folder, "od")));
        let likely = |name: &str| {
            name.contains("demand") && name.ends_with(".csv") && !settings::FILES.contains(&name)
        };
        candidates.extend(Vec::from_iter(
            folder.named(likely).into_iter().filter(|path| !candidates.contains(path)),
        ));
        let path = folder.choose(options.demand.as_deref(), candidates, "demand.csv", "--demand", notes)?;
        let period = files.iter().find(|file| file.path == path).and_then(|file| file.period);
        files = vec![DemandFile { path, period, scale: 1.0 }];
    }
    for file in &mut files {
        let stated = file.period.or(settings.period);
        file.period = options.period.or(stated);
        if let (None, Some(period)) = (options.period, stated) {
            let times = if file.scale == 1.0 { String::new() } else { format!(", times {},", file.scale) };
            notes.remark(format!(
                "by the settings, {}{times} leaves in {period} (--period)",
                file.path.display()
            ));
        }
    }
    Ok(files)
}

/// A table under its name in the specification, or the plural of that.
fn table_named(folder: &Folder, table: &str) -> Option<PathBuf> {
    let names = [format!("{table}.csv"), format!("{table}s.csv")];
    folder.named(|name| names.iter().any(|wanted| wanted == name)).into_iter().next()
}

fn read_nodes(path: &Path, roads: &mut Roads, notes: &mut Notes) -> Result<()> {
    let mut table = Table::open(path)?;
    let id = table.required_column(&["node_id"])?;
    let [x, y, kind, zone] = ["x_coord", "y_coord", "node_type", "zone_id"].map(|name| table.column(&[name]));
    while table.advance()? {
        let node = Node {
            id: table.required_id(id)?.into(),
            position: table.number_in(x)?.zip(table.number_in(y)?).map(Into::into),
            centroid: table.text(kind).is_some_and(|kind| kind.to_lowercase().contains("centroid")),
            zone: table.id(zone).map(String::from),
        };
        roads.add_node(node, &table, notes)?;
    }
    Ok(())
}
