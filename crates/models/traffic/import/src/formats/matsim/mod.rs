//! MATSim: `network_v1` and `network_v2`, with `plans_v4`, `population_v5` or `population_v6`.

mod legs;
mod network;
mod plans;
mod xml;

use std::cmp::Reverse;
use std::collections::HashMap;
use std::io::{self, sink};
use std::path::{Path, PathBuf};

use super::Factors;
use super::input::{Folder, Input, plain_name};
use super::table::says_something;
use crate::demand::Demand;
use crate::notes::{Notes, file_name};
use crate::options::Options;
use crate::problem::Result;
use crate::roads::{Roads, id_order, standard_crs};
use xml::{Tag, Xml};

/// Parameters of a configuration that bear on traffic, and what they bring in.
const UNUSED_PARAMETERS: [(&str, &str); 6] = [
    ("tollLinksFile", "tolls"),
    ("inputChangeEventsFile", "changes to links during the day"),
    ("laneDefinitionsFile", "turning lanes"),
    ("signalsystems", "signals"),
    ("useTransit", "public transport"),
    ("vehiclesFile", "the sizes and speeds of vehicles"),
];

pub fn read(
    folder: &Folder,
    options: &Options,
    roads: &mut Roads,
    factors: &mut Factors,
    notes: &mut Notes,
) -> Result<Demand> {
    let mut configs = with_root(folder, &["config"]);
    configs.sort_by_key(|path| plain_name(path) != "config.xml");
    let config = match configs.first() {
        Some(path) => read_config(path, notes)?,
        None => HashMap::new(),
    };
    let mut choose = |choice: &Option<PathBuf>, roots, key: &str, wanted: &str, option: &str| {
        let mut candidates = with_root(folder, roots);
        if choice.is_none() && candidates.len() > 1 {
            // The configuration's file comes first, and after it the one that holds the most.
            let configured = config.get(key).map(|name| plain_name(name.as_ref()));
            candidates
                .sort_by_cached_key(|path| Reverse((Some(plain_name(path)) == configured, text_bytes(path))));
        }
        folder.choose(choice.as_deref(), candidates, wanted, option, notes)
    };
    let network = choose(&options.network, &["network"], "inputNetworkFile", "a <network>", "--network")?;
    let plans = options
        .gravity
        .is_none()
        .then(|| choose(&options.demand, &["population", "plans"], "inputPlansFile", "<plans>", "--plans"));
    let plans = plans.transpose()?;

    network::read(&network, options, roads, notes)?;
    roads.sort();
    roads.crs = roads.crs.take().or_else(|| standard_crs(config.get("coordinateSystem")?));
    let Some(plans) = plans else { return Ok(Demand::default()) };
    if options.sample.is_none() {
        *factors = sample(&config, &plans, notes);
    }
    let mut legs = legs::Legs::new(roads, notes);
    plans::read(&plans, |plan| legs.add(plan))?;
    let mut demand = legs.finish();
    demand.trips.sort_by_key(|trip| trip.leg.map(|leg| id_order(&demand.legs[leg].person)));
    Ok(demand)
}

/// File names vary too much to go by, so files are told apart by their outermost element.
fn with_root(folder: &Folder, roots: &[&str]) -> Vec<PathBuf> {
    let mut files = folder.named(|name| name.ends_with(".xml"));
    files.retain(|path| Xml::root(path).is_some_and(|root| roots.contains(&root.as_str())));
    files
}

fn text_bytes(path: &Path) -> Option<u64> {
    io::copy(&mut Input::open(path).ok()?, &mut sink()).ok()
}

/// The first value of each parameter, whatever its module.
fn read_config(path: &Path, notes: &mut Notes) -> Result<HashMap<String, String>> {
    let (mut xml, mut parameters) = (Xml::open(path)?, HashMap::new());
    while let Some(tag) = xml.next_tag()? {
        if let (Tag::Open(_), Some(name), Some(value)) = (tag, xml.get("name"), xml.get("value")) {
            parameters.entry(name.into()).or_insert_with(|| value.into());
        }
    }
    notes.mark_read(path);
    let is_set = |key: &str| parameters.get(key).is_some_and(|value: &String| says_something(value));
    let unused =
        Vec::from_iter(UNUSED_PARAMETERS.into_iter().filter(|(key, _)| is_set(key)).map(|(_, what)| what));
    if !unused.is_empty() {
        notes.unused(format!("in {}: {}", file_name(path), unused.join(", ")));
    }
    Ok(parameters)
}

/// The factors of the configuration, or else those for the customary `10pct` in the name of the plans.
fn sample(config: &HashMap<String, String>, plans: &Path, notes: &mut Notes) -> Factors {
    let factor = |name: &str| config.get(name)?.parse().ok().filter(|factor| Factors::RANGE.contains(factor));
    if let Some(flow) = factor("flowCapacityFactor") {
        notes.remark(format!("by the configuration, the plans are a sample of {flow} (--sample)"));
        let storage = factor("storageCapacityFactor").unwrap_or(1.0);
        if flow >= 1.0 {
            return Factors { flow, storage };
        }
        if storage != flow {
            notes.remark(format!(
                "storage is scaled like flow, and not by {storage} (network.storage_factor)"
            ));
        }
        return Factors::for_sample(flow);
    }
    let share = share_in(&plain_name(plans));
    notes.guess(match share {
        Some(share) => format!("by their file's name, the plans are a sample of {share} (--sample)"),
        None => "the plans are taken for the whole population, since nothing says that they are a sample (--sample)".into(),
    });
    Factors::for_sample(share.unwrap_or(1.0))
}

fn share_in(name: &str) -> Option<f64> {
    let digits = name.split_once("pct")?.0.rsplit(|c: char| !c.is_ascii_digit() && c != '.').next()?;
    Some(digits.trim_start_matches('.').parse::<f64>().ok()? / 100.0)
        .filter(|share| Factors::RANGE.contains(share))
}
