//! GMNS, the General Modeling Network Specification, with an origin-destination table beside it.

mod links;
mod table;
mod zones;

use std::path::{Path, PathBuf};

use clap::ValueEnum;

use super::input::Folder;
use crate::demand::Demand;
use crate::options::Options;
use crate::problem::{Located, Notes, Place, Result};
use crate::roads::{Node, Roads, standard_crs};
use crate::units::{LengthUnit, SpeedUnit};
use table::Table;

pub fn read(folder: &Folder, options: &Options, roads: &mut Roads, notes: &mut Notes) -> Result<Demand> {
    let config = match table_named(folder, "config") {
        Some(path) => Config::read(&path)?,
        None => Config::default(),
    };
    roads.crs = roads.crs.take().or(config.crs.clone());
    let no_nodes = || Place::whole(&folder.path).error("found no node.csv", "give a folder of GMNS tables");
    read_nodes(&table_named(folder, "node").ok_or_else(no_nodes)?, roads, notes)?;

    let candidates = Vec::from_iter(table_named(folder, "link"));
    let links = folder.choose(options.network.as_deref(), candidates, "link.csv", "--network")?;
    let geometry = table_named(folder, "geometry");
    links::read(&links, geometry.as_deref(), &config, options, roads, notes)?;
    roads.sort();

    let mut candidates = Vec::from_iter(table_named(folder, "demand").or(table_named(folder, "od")));
    candidates.extend(folder.named(|name| name.contains("demand") && name.ends_with(".csv")));
    let demand = folder.choose(options.demand.as_deref(), candidates, "demand.csv", "--demand")?;
    zones::read_demand(&demand, options, roads, notes)
}

/// A table under its name in the specification, or the plural of that.
fn table_named(folder: &Folder, table: &str) -> Option<PathBuf> {
    let names = [format!("{table}.csv"), format!("{table}s.csv")];
    folder.named(|name| names.iter().any(|wanted| wanted == name)).into_iter().next()
}

#[derive(Default)]
struct Config {
    short_length: Option<LengthUnit>,
    long_length: Option<LengthUnit>,
    speed: Option<SpeedUnit>,
    crs: Option<String>,
}

impl Config {
    fn read(path: &Path) -> Result<Self> {
        fn unit<Unit: ValueEnum>(table: &Table, name: &str, fix: &str) -> Result<Option<Unit>> {
            let unknown = |text| table.error(format!("{name} is `{text}`"), fix);
            let parse = |text| Unit::from_str(text, true).map_err(|_| unknown(text));
            table.text(table.column(&[name])).map(parse).transpose()
        }
        let mut table = Table::open(path)?;
        table.advance()?;
        let lengths = "write meter, kilometer, foot or mile";
        Ok(Self {
            short_length: unit(&table, "short_length", lengths)?,
            long_length: unit(&table, "long_length", lengths)?,
            speed: unit(&table, "speed", "write kph, mph or m/s")?,
            crs: table.id(table.column(&["crs"])).and_then(standard_crs),
        })
    }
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
