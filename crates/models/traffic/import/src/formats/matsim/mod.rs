//! MATSim: `network_v1` and `network_v2`, with `plans_v4`, `population_v5` or `population_v6`.

mod config;
mod legs;
mod nearest;
mod network;
mod plans;
mod xml;

use std::cmp::Reverse;
use std::path::{Path, PathBuf};

use super::input::{Folder, Input, is_same_file, plain_name};
use super::{Factors, demand_tables};
use crate::demand::Demand;
use crate::notes::{Notes, file_name};
use crate::od_table::Zone;
use crate::options::Options;
use crate::problem::{Place, Result};
use crate::roads::{Roads, id_order, standard_crs};
use config::Config;
use xml::Xml;

const PLANS_ROOTS: [&str; 2] = ["population", "plans"];

pub fn read(
    folder: &Folder,
    options: &Options,
    roads: &mut Roads,
    factors: &mut Factors,
    notes: &mut Notes,
) -> Result<Demand> {
    let mut configs = read_configs(folder, notes)?;
    let populations = with_root(folder, &PLANS_ROOTS);
    let plans = (!takes_tables(folder, options)).then(|| {
        let named = configs.first().and_then(|config| config.get("plans", "inputPlansFile"));
        let candidates = likeliest_first(populations.clone(), named, &options.demand);
        folder.choose(options.demand.as_deref(), candidates, "<plans>", "--plans", notes)
    });
    let plans = plans.transpose()?;
    configs.sort_by_cached_key(|config| Reverse(plans.as_ref().map(|plans| config.fit(plans))));
    configs.iter().take(1).for_each(|config| config.note_unused(notes));
    let configured = |module, name| configs.first()?.get(module, name);

    let networks = with_root(folder, &["network"]);
    let networks = likeliest_first(networks, configured("network", "inputNetworkFile"), &options.network);
    let network = folder.choose(options.network.as_deref(), networks, "a <network>", "--network", notes)?;
    network::read(&network, options, roads, notes)?;
    roads.sort();
    let system_of =
        |module| standard_crs(configured(module, "inputCRS").or(configured("global", "coordinateSystem"))?);
    roads.crs = roads.crs.take().or_else(|| system_of("network"));

    let Some(plans) = plans else { return trips_of_tables(folder, options, roads, notes) };
    if options.sample.is_none() {
        let are_alone = matches!(&populations[..], [only] if is_same_file(only, &plans));
        *factors = config::sample(&configs, &plans, are_alone, notes)?;
    }
    let mut legs = legs::Legs::new(roads, notes);
    let crs = plans::read(&plans, |plan| legs.add(plan))?;
    let mut demand = legs.finish(crs.or_else(|| standard_crs(configured("plans", "inputCRS")?)))?;
    demand.trips.sort_by_key(|trip| trip.leg.map(|leg| id_order(&demand.legs[leg].person)));
    Ok(demand)
}

/// The usual name comes first. A broken file beside a sound one may well be a draft.
fn read_configs(folder: &Folder, notes: &mut Notes) -> Result<Vec<Config>> {
    let (mut paths, mut configs) = (with_root(folder, &["config"]), Vec::new());
    let is_usual = |path: &Path| plain_name(path) == "config.xml";
    paths.sort_by_key(|path| !is_usual(path));
    let outcomes = Vec::from_iter(paths.iter().map(|path| Config::read(path)));
    let has_sound = outcomes.iter().any(Result::is_ok);
    for (path, outcome) in paths.iter().zip(outcomes) {
        match outcome {
            Ok(config) => configs.push(config),
            Err(error) if is_usual(path) || !has_sound => return Err(error),
            Err(error) => {
                notes.mark_read(path);
                notes.unused(format!("{}, which cannot be read: {}", file_name(path), error.problem));
            }
        }
    }
    Ok(configs)
}

/// Whether the demand is origin-destination tables, given or made up, in place of plans.
pub fn takes_tables(folder: &Folder, options: &Options) -> bool {
    let is_xml = |path: &Path| plain_name(path).ends_with(".xml") || Xml::root(&folder.find(path)).is_some();
    demand_tables::are_chosen(folder, options) && !options.demand.as_deref().is_some_and(is_xml)
}

/// A network has no zones, so the tables name its nodes.
fn trips_of_tables(
    folder: &Folder,
    options: &Options,
    roads: &mut Roads,
    notes: &mut Notes,
) -> Result<Demand> {
    let tables = demand_tables::choose(folder, Vec::new(), "table of trips", options, notes)?;
    let unknown = |place: Place, id: &str| {
        place.error(format!("there is no node `{id}`"), "on a MATSim network, name each zone by its node")
    };
    demand_tables::read(&tables, options, &mut roads.rules, notes)?.into_trips(
        Zone::for_each_node(roads),
        roads,
        unknown,
    )
}

/// The file that the configuration names comes first, and after it the one that holds the most.
fn likeliest_first(mut files: Vec<PathBuf>, named: Option<&str>, choice: &Option<PathBuf>) -> Vec<PathBuf> {
    if choice.is_none() && files.len() > 1 {
        let named = named.map(|name| plain_name(name.as_ref()));
        files.sort_by_cached_key(|path| Reverse((Some(plain_name(path)) == named, text_bytes(path))));
    }
    files
}

/// File names vary too much to go by, so files are told apart by their outermost element.
fn with_root(folder: &Folder, roots: &[&str]) -> Vec<PathBuf> {
    let mut files = folder.named(|name| name.ends_with(".xml"));
    files.retain(|path| Xml::root(path).is_some_and(|root| roots.contains(&root.as_str())));
    files
}

fn text_bytes(path: &Path) -> Option<usize> {
    let (mut input, mut bytes) = (Input::open(path).ok()?, 0);
    while input.advance().ok()? {
        bytes += input.text().len();
        input.release();
    }
    Some(bytes)
}
