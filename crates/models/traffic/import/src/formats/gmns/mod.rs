//! GMNS, the General Modeling Network Specification, with an origin-destination table beside it.

mod calendar;
mod centroids;
mod geometry;
mod lane_changes;
mod lanes;
mod link_day;
mod link_rules;
mod links;
mod movements;
mod queues;
mod section;
mod segments;
mod settings;
mod signals;
mod stretches;
mod units;
mod uses;
mod zone_file;
mod zones;

use std::collections::HashSet;
use std::path::{Path, PathBuf};

use super::demand_tables;
use super::input::Folder;
use super::table::Table;
use crate::demand::Demand;
use crate::notes::Notes;
use crate::options::Options;
use crate::problem::{Place, Result};
use crate::roads::{Node, Roads};
use calendar::Calendar;
use link_rules::LinkRules;
use movements::Movements;
use settings::{Periods, Settings};
use units::Units;
use uses::Uses;

/// Parts of the values of `node_type` that rule a centroid out.
const JUNCTIONS: [&str; 7] =
    ["intersection", "junction", "signal", "merge", "diverge", "roundabout", "shape"];

pub fn read(folder: &Folder, options: &Options, roads: &mut Roads, notes: &mut Notes) -> Result<Demand> {
    let mut settings = Settings::read(folder, notes)?;
    roads.crs = roads.crs.take().or(settings.crs.clone());
    let no_nodes = || Place::whole(&folder.path).error("found no node.csv", "give a folder of GMNS tables");
    let junctions = read_nodes(&table_named(folder, "node").ok_or_else(no_nodes)?, roads, notes)?;
    roads.sort();

    let mut uses = Uses::read(folder, settings.modes()?, notes)?;
    settings.capacities_are_links = uses.are_lettered();
    let candidates = Vec::from_iter(table_named(folder, "link"));
    let path = folder.choose(options.network.as_deref(), candidates, "link.csv", "--network", notes)?;
    let geometry = table_named(folder, "geometry");
    let mut links =
        links::read(&path, geometry.as_deref(), &uses.modes, &mut settings, options, roads, notes)?;

    roads.currency = settings.currency.clone();

    let files = settings.demand_files(folder, &uses.modes, options, notes)?;
    let mut trips = demand_tables::read(&files, options, &mut roads.rules, notes)?;
    uses.apply(&roads.rules.classes, &mut links, notes)?;
    links::settle_directions(&mut links, options.undirected, notes)?;
    let calendar = Calendar::read(folder, options, notes)?;
    if let Some(table) = open_table(folder, "lane", &["link_id"], notes)? {
        let changes = open_table(folder, "lane_tod", &["lane_id"], notes)?;
        lanes::read(table, changes, &mut links, &mut uses, &calendar, notes)?;
    }
    let listed = zones::listed(folder, &files, &mut trips, &links, options, roads, notes)?;
    let (mut zones, column) =
        zones::find(&mut trips, listed, &Place::whole(&folder.path), options, roads, notes)?;
    let evidence = centroids::Evidence {
        zones: &zones,
        column,
        junctions: &junctions,
        links: &links,
        settings: &settings,
    };
    evidence.mark(options.centroids, roads, notes);
    links::open_connectors(&mut links, &settings, roads, notes);

    let units = Units::settle(&links, &Place::whole(&path), &settings, options, roads, notes)?;
    roads.in_miles = units.length.is_imperial();
    let periods = Periods::new(trips.spans(), options);
    let rules = LinkRules::new(&uses, settings.bans_by_type(&uses, &periods)?, settings.tolls_are_cents);
    rules.change_by_period(&mut links, &settings.hours_of_periods(&periods), notes)?;
    if let Some(table) = open_table(folder, "link_tod", &["link_id"], notes)? {
        rules.read_changes(units.apply_to(table), &mut links, &calendar, notes)?;
    }
    segments::read(folder, &mut links, (&uses, &calendar, &units), roads, notes)?;
    links::add(&links, &units, &rules, roads, notes)?;
    rules.note_unused_tolls(notes);
    roads.sort();
    settings.add_events(&periods, roads, notes)?;
    if let Some(table) = open_table(folder, "movement", &["ib_link_id"], notes)? {
        let mut movements = Movements::read(table, &uses, roads, notes)?;
        if let Some(table) = open_table(folder, "movement_tod", &["mvmt_id"], notes)? {
            movements.read_changes(table, &uses, &calendar, notes)?;
        }
        movements.add_rules(&uses, roads, notes)?;
        signals::add(folder, &movements, &calendar, roads, notes)?;
        movements.note_signals_without_plans(roads, notes);
    }
    zones::keep_best_nodes(&mut zones, roads);
    zones::place_trips(trips, zones, column, roads)
}

/// A table that the folder need not have, unless it has no rows.
fn open_table(
    folder: &Folder,
    name: &str,
    keys: &'static [&'static str],
    notes: &mut Notes,
) -> Result<Option<Table>> {
    table_with_rows(folder, name).map(|path| Table::of_import(&path, keys, notes)).transpose()
}

fn table_with_rows(folder: &Folder, name: &str) -> Option<PathBuf> {
    table_named(folder, name).filter(|path| path.exists() && !Table::is_empty(path))
}

/// A table under its name in the specification, or the plural of that.
fn table_named(folder: &Folder, table: &str) -> Option<PathBuf> {
    let names = [format!("{table}.csv"), format!("{table}s.csv")];
    folder.named(|name| names.iter().any(|wanted| wanted == name)).into_iter().next()
}

/// Gives the ids of those that are said to be no centroids.
fn read_nodes(path: &Path, roads: &mut Roads, notes: &mut Notes) -> Result<HashSet<String>> {
    let mut table = Table::of_import(path, &["node_id"], notes)?;
    let [id] = table.required_columns([&["node_id"]])?;
    let x = table.column(&["x_coord", "x", "longitude", "lon"]);
    let y = table.column(&["y_coord", "y", "latitude", "lat"]);
    let [kind, zone, is_centroid] = ["node_type", "zone_id", "is_centroid"].map(|name| table.column(&[name]));
    let mut junctions = HashSet::new();
    table.each_row(|table| {
        let (kind, is_centroid) =
            (table.text(kind).unwrap_or_default().to_lowercase(), table.flag_in(is_centroid)?);
        let node = Node {
            id: table.required_id(id)?.into(),
            position: table.coordinate_in(x)?.zip(table.coordinate_in(y)?).map(Into::into),
            centroid: is_centroid.unwrap_or(kind.contains("centroid") && !kind.starts_with("no")),
            zone: table.id(zone).map(String::from),
        };
        if !node.centroid && (is_centroid.is_some() || JUNCTIONS.iter().any(|part| kind.contains(part))) {
            junctions.insert(node.id.clone());
        }
        roads.add_node(node, table, notes)
    })?;
    Ok(junctions)
}
