//! GMNS, the General Modeling Network Specification, with an origin-destination table beside it.

mod centroids;
mod geometry;
mod links;
mod settings;
mod units;
mod zones;

use std::path::{Path, PathBuf};

use super::demand_tables::{self, DemandFile};
use super::input::{Folder, is_same_file};
use super::table::Table;
use crate::demand::Demand;
use crate::notes::{Notes, file_name};
use crate::options::Options;
use crate::problem::{Place, Result};
use crate::roads::{Node, Roads};
use settings::Settings;
use units::Units;

pub fn read(folder: &Folder, options: &Options, roads: &mut Roads, notes: &mut Notes) -> Result<Demand> {
    let settings = Settings::read(folder, notes)?;
    roads.crs = roads.crs.take().or(settings.crs.clone());
    let no_nodes = || Place::whole(&folder.path).error("found no node.csv", "give a folder of GMNS tables");
    read_nodes(&table_named(folder, "node").ok_or_else(no_nodes)?, options, roads, notes)?;
    roads.sort();

    let candidates = Vec::from_iter(table_named(folder, "link"));
    let path = folder.choose(options.network.as_deref(), candidates, "link.csv", "--network", notes)?;
    let links = links::read(&path, table_named(folder, "geometry").as_deref(), options, roads, notes)?;

    let mut trips = demand_tables::read(&demand_files(folder, &settings, options, notes)?, options, notes)?;
    let (mut zones, column) = zones::find(&mut trips, options, roads, notes);
    let zone_nodes = zones.iter().flat_map(|zone| &zone.nodes).copied().collect();
    centroids::mark(&zone_nodes, &links, &settings, options.centroids, roads, notes);
    zones::keep_centroids(&mut zones, roads);

    let units = Units::settle(&links, &Place::whole(&path), &settings, options, roads, notes)?;
    links::add(&links, &units, roads, notes)?;
    roads.sort();
    zones::place_trips(trips, zones, column, roads)
}

/// The user's table, or those that the settings list, or else one with a likely name.
fn demand_files(
    folder: &Folder,
    settings: &Settings,
    options: &Options,
    notes: &mut Notes,
) -> Result<Vec<DemandFile>> {
    let mut files = settings.demand_files.clone();
    if files.is_empty() || demand_tables::are_chosen(folder, options) {
        let mut usual = Vec::from_iter(table_named(folder, "demand").or(table_named(folder, "od")));
        let likely = |name: &str| {
            name.contains("demand") && name.ends_with(".csv") && !settings::FILES.contains(&name)
        };
        usual.extend(Vec::from_iter(folder.named(likely).into_iter().filter(|path| !usual.contains(path))));
        files = demand_tables::choose(folder, usual, "demand.csv", options, notes)?;
    } else if options.period.is_some() {
        files.iter_mut().for_each(|file| file.period = None);
    }
    let listings = |path: &Path| {
        Vec::from_iter(settings.demand_files.iter().filter(|file| is_same_file(&file.path, path)))
    };
    let listed = |path: &Path| Vec::from_iter(listings(path).iter().filter_map(|file| file.period));
    for file in files.iter().filter(|file| file.scale.is_none() && demand_tables::are_chosen(folder, options))
    {
        if let Some(scale) =
            listings(&file.path).iter().filter_map(|file| file.scale).find(|&scale| scale != 1.0)
        {
            let name = file_name(&file.path);
            notes.unused(format!("in the settings, the scale_factor of {scale} for {name} (--demand-scale)"));
        }
    }
    let has_own_period =
        |file: &DemandFile| file.period.is_some() && demand_tables::are_chosen(folder, options);
    for file in files.iter_mut().filter(|file| options.period.is_none() && !has_own_period(file)) {
        if let Some((_, error)) =
            settings.unknown_periods.iter().find(|(path, _)| is_same_file(path, &file.path))
        {
            return Err(error.clone());
        }
        let mut periods = file.period.map_or_else(|| listed(&file.path), |own| vec![own]);
        if periods.is_empty() {
            periods.clone_from(&settings.periods);
        }
        periods.dedup();
        file.period = periods.first().copied();
        if let [first, _, ..] = periods[..] {
            let name = file_name(&file.path);
            notes.guess(format!(
                "the trips of {name} leave in {first}, the first of the settings' periods (--period)"
            ));
        } else if let Some(period) = file.period {
            let times = file.scale.filter(|&scale| scale != 1.0).map(|scale| format!(", times {scale},"));
            let (path, times) = (file_name(&file.path), times.unwrap_or_default());
            notes.remark(format!("by the settings, {path}{times} leaves in {period} (--period)"));
        }
    }
    Ok(files)
}

/// A table under its name in the specification, or the plural of that.
fn table_named(folder: &Folder, table: &str) -> Option<PathBuf> {
    let names = [format!("{table}.csv"), format!("{table}s.csv")];
    folder.named(|name| names.iter().any(|wanted| wanted == name)).into_iter().next()
}

fn read_nodes(path: &Path, options: &Options, roads: &mut Roads, notes: &mut Notes) -> Result<()> {
    let mut table = Table::open(path, &["node_id"], options.decimal_mark)?;
    notes.mark_read(path);
    let [id] = table.required_columns([&["node_id"]])?;
    let [x, y, kind, zone] = ["x_coord", "y_coord", "node_type", "zone_id"].map(|name| table.column(&[name]));
    table.each_row(|table| {
        let node = Node {
            id: table.required_id(id)?.into(),
            position: table.number_in(x)?.zip(table.number_in(y)?).map(Into::into),
            centroid: table.text(kind).is_some_and(|kind| kind.to_lowercase().contains("centroid")),
            zone: table.id(zone).map(String::from),
        };
        roads.add_node(node, table, notes)
    })?;
    table.note_unused(notes);
    Ok(())
}
