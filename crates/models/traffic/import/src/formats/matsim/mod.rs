//! MATSim: `network_v1` and `network_v2`, with `plans_v4`, `population_v5` or `population_v6`.

mod changes;
mod config;
mod fleet;
mod legs;
mod nearest;
mod network;
mod plans;
mod pricing;
mod sample;
mod teleporting;
mod uses;
mod xml;

use std::cmp::Reverse;
use std::path::{Path, PathBuf};

use tidewarp_traffic::rules::Class;

use super::input::{Folder, Input, is_same_file, plain_name};
use super::{Factors, demand_tables};
use crate::demand::Demand;
use crate::notes::{Notes, file_name};
use crate::od_table::Zone;
use crate::options::Options;
use crate::problem::{Place, Result};
use crate::roads::{Roads, id_order, standard_crs};
use config::Config;
use fleet::{Drivers, Fleet};
use uses::Uses;
use xml::Xml;

const PLANS_ROOTS: [&str; 2] = ["population", "plans"];
const MISSING_FIX: &str = "put the file there, or take the parameter out";

pub fn read(
    folder: &Folder,
    options: &Options,
    roads: &mut Roads,
    factors: &mut Factors,
    notes: &mut Notes,
) -> Result<Demand> {
    let ((mut configs, broken), none) = (read_configs(folder), Config::default());
    let populations = with_root(folder, &PLANS_ROOTS);
    if takes_tables(folder, options) {
        broken.refuse_unless_drafts(configs.first(), notes)?;
        return read_with_tables(folder, configs.first().unwrap_or(&none), options, roads, notes);
    }
    let plans = choose(folder, configs.first().unwrap_or(&none), PLANS, &options.demand, notes);
    let own =
        configs.iter().find(|it| plans.as_ref().is_ok_and(|plans| it.fit(plans) == sample::Fit::NamesThem));
    broken.refuse_unless_drafts(own, notes)?;
    let plans = plans?;
    configs.sort_by_cached_key(|config| Reverse(config.fit(&plans)));
    let config = configs.first().unwrap_or(&none);
    if let [first, second, ..] = &configs[..]
        && first.fit(&plans) == second.fit(&plans)
        && plain_name(&first.path) != "config.xml"
    {
        notes.guess(format!(
            "of several configurations, only {} was read (call yours config.xml)",
            file_name(&first.path)
        ));
    }
    let mut fleet = Fleet::of(config, notes)?;
    let uses = read_network(folder, config, &fleet.modes, options, roads, notes)?;
    if options.sample.is_none() {
        let are_alone = matches!(&populations[..], [only] if is_same_file(only, &plans));
        *factors = sample::sample(&configs, &plans, are_alone, notes)?;
    }
    // Activities mostly have places of their own, and one that has none is refused.
    let facilities = config.file(["facilities", "inputFacilitiesFile"], "facilities", MISSING_FIX, notes);
    let facilities = facilities
        .inspect_err(|error| notes.unused(format!("the facilities: {}", error.problem)))
        .ok()
        .flatten();
    let facilities = facilities.map(|path| plans::read_facilities(&path)).transpose()?.unwrap_or_default();
    let mut legs = legs::Legs::new(roads, config, &mut fleet, &uses, notes)?;
    let crs = plans::read(&plans, &facilities, |plan| legs.add(plan))?;
    let mut demand = legs.finish(crs.or_else(|| standard_crs(config.get("plans", "inputCRS")?)))?;
    demand.trips.sort_by_key(|trip| trip.leg.map(|leg| id_order(&demand.legs[leg].person)));

    let numbers = fleet.finish(notes);
    demand.trips.iter_mut().for_each(|trip| trip.journey.class = numbers[usize::from(trip.journey.class)]);
    let (classes, modes): (Vec<_>, Vec<_>) = fleet.classes.into_iter().unzip();
    roads.rules.classes = classes;
    add_rules(config, &uses, &modes, &fleet.drivers, roads, notes)?;
    Ok(demand)
}

fn read_network(
    folder: &Folder,
    config: &Config,
    modes: &[String],
    options: &Options,
    roads: &mut Roads,
    notes: &mut Notes,
) -> Result<Uses> {
    let path = choose(folder, config, NETWORK, &options.network, notes)?;
    let uses = network::read(&path, modes, options, roads, notes)?;
    roads.sort();
    let system = config.get("network", "inputCRS").or(config.get("global", "coordinateSystem"));
    roads.crs = roads.crs.take().or_else(|| standard_crs(system?));
    Ok(uses)
}

/// `modes` has that of each class.
fn add_rules(
    config: &Config,
    uses: &Uses,
    modes: &[String],
    drivers: &Drivers,
    roads: &mut Roads,
    notes: &mut Notes,
) -> Result<()> {
    uses.add_bans(modes, roads, notes);
    if config.get("network", "timeVariantNetwork").is_some_and(|value| value.eq_ignore_ascii_case("true"))
        && let Some(path) =
            config.file(["network", "inputChangeEventsFile"], "change_events", MISSING_FIX, notes)?
    {
        changes::read(&path, roads, notes)?;
    }
    if let Some(path) = config.file(["roadpricing", "tollLinksFile"], "toll", MISSING_FIX, notes)? {
        pricing::read(&path, roads, notes)?;
        for (class, mode) in roads.rules.classes.iter_mut().zip(modes) {
            class.value_of_time =
                class.value_of_time.or(pricing::value_of_time(config, mode, drivers, notes)?);
        }
    }
    if roads.rules.classes == [Class::named("car")] {
        roads.rules.classes.clear();
    }
    config.note_unused(notes);
    Ok(())
}

/// The configurations that cannot be read, with their faults.
struct Broken(Vec<(PathBuf, Result<()>)>);

/// The usual name comes first.
fn read_configs(folder: &Folder) -> (Vec<Config>, Broken) {
    let (mut paths, mut configs, mut broken) = (with_root(folder, &["config"]), Vec::new(), Vec::new());
    // One may break before its root shows what it is.
    let by_name =
        folder.named(|name| name.contains("config") && name.ends_with(".xml") && !name.starts_with('.'));
    paths.extend(by_name.into_iter().filter(|path| Xml::root(path).is_none() && Config::read(path).is_err()));
    paths.sort_by_key(|path| !has_usual_name(path));
    for path in paths {
        match Config::read(&path) {
            Ok(config) => configs.push(config),
            Err(error) => broken.push((path, Err(error))),
        }
    }
    (configs, Broken(broken))
}

fn has_usual_name(path: &Path) -> bool {
    plain_name(path) == "config.xml"
}

impl Broken {
    /// One is a draft only if `own`, which is known to be the scenario's, has the usual name, or if it sets nothing.
    fn refuse_unless_drafts(self, own: Option<&Config>, notes: &mut Notes) -> Result<()> {
        for (path, outcome) in self.0 {
            let sets_nothing = || std::fs::read_to_string(&path).is_ok_and(|text| !text.contains("param"));
            match (outcome, own) {
                (Err(error), Some(own))
                    if !has_usual_name(&path) && (has_usual_name(&own.path) || sets_nothing()) =>
                {
                    notes.mark_read(&path);
                    notes.unused(format!("{}, which cannot be read: {}", file_name(&path), error.problem));
                }
                (outcome, _) => outcome?,
            }
        }
        Ok(())
    }
}

/// Whether the demand is origin-destination tables, given or made up, in place of plans.
pub fn takes_tables(folder: &Folder, options: &Options) -> bool {
    let is_xml = |path: &Path| plain_name(path).ends_with(".xml") || Xml::root(&folder.find(path)).is_some();
    demand_tables::are_chosen(folder, options) && !options.demand.as_deref().is_some_and(is_xml)
}

/// A network has no zones, so the tables name its nodes.
fn read_with_tables(
    folder: &Folder,
    config: &Config,
    options: &Options,
    roads: &mut Roads,
    notes: &mut Notes,
) -> Result<Demand> {
    let tables = demand_tables::choose(folder, Vec::new(), "table of trips", options, notes)?;
    let trips = demand_tables::read(&tables, options, &mut roads.rules, notes)?;
    if roads.rules.classes.is_empty() {
        roads.rules.classes.push(Class::named("car"));
    }
    let modes = Vec::from_iter(roads.rules.classes.iter().map(|class| class.name.clone()));
    let uses = read_network(folder, config, &modes, options, roads, notes)?;
    add_rules(config, &uses, &modes, &Drivers::new(), roads, notes)?;
    trips.into_trips(Zone::for_each_node(roads), roads, |place: Place, id| {
        place.error(format!("there is no node `{id}`"), "on a MATSim network, name each zone by its node")
    })
}

/// One of the two files that every scenario has.
struct Wanted {
    /// It also names the option that chooses the file.
    module: &'static str,
    parameter: &'static str,
    roots: &'static [&'static str],
    noun: &'static str,
}

const PLANS: Wanted =
    Wanted { module: "plans", parameter: "inputPlansFile", roots: &PLANS_ROOTS, noun: "<plans>" };
const NETWORK: Wanted =
    Wanted { module: "network", parameter: "inputNetworkFile", roots: &["network"], noun: "a <network>" };

/// The user's choice; or else the file that the configuration names; or else the one in the folder that holds the most.
fn choose(
    folder: &Folder,
    config: &Config,
    wanted: Wanted,
    choice: &Option<PathBuf>,
    notes: &mut Notes,
) -> Result<PathBuf> {
    let (Wanted { module, parameter, roots, noun }, mut files) = (wanted, Vec::new());
    if choice.is_none() {
        let fix = format!("put the file there, or name it with --{module}");
        if let Some(named) = config.file([module, parameter], module, &fix, notes)? {
            return Ok(named);
        }
        files = with_root(folder, roots);
    }
    if files.len() > 1 {
        files.sort_by_cached_key(|path| Reverse(text_bytes(path)));
    }
    folder.choose(choice.as_deref(), files, noun, &format!("--{module}"), notes)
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
