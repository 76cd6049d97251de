//! MATSim's configurations, and the files that they name.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::path::{Path, PathBuf};

use tidewarp_model::Time;

use super::xml::{Tag, Xml};
use crate::formats::input::{Folder, plain_name};
use crate::formats::table::says_something;
use crate::notes::{Notes, file_name};
use crate::problem::{Located, Place, Result};
use crate::units::parse_time;

/// Parameters that bear on traffic, and what they bring in.
const UNUSED_PARAMETERS: [(&str, &str); 7] = [
    ("accessEgressType", "walks to and from vehicles, unless the plans have them"),
    ("tollLinksFile", "tolls"),
    ("inputChangeEventsFile", "changes to links during the day"),
    ("laneDefinitionsFile", "turning lanes"),
    ("signalsystems", "signals"),
    ("useTransit", "public transport"),
    ("vehiclesFile", "the sizes and speeds of vehicles"),
];

#[derive(Default)]
pub struct Config {
    pub path: PathBuf,
    /// By module, in lower case, and name.
    parameters: BTreeMap<[String; 2], Parameter>,
    sets: Vec<Set>,
    /// The parameters whose files have been sought.
    followed: RefCell<BTreeSet<[String; 2]>>,
}

type Parameter = (String, Place);

/// A `<parameterset>`.
pub struct Set {
    kind: String,
    /// The set that it lies in.
    parent: Option<usize>,
    parameters: BTreeMap<String, Parameter>,
}

impl Set {
    fn get(&self, name: &str) -> Option<&str> {
        self.parameters.get(name).map(|(value, _)| value.as_str())
    }

    pub fn number(&self, name: &str) -> Result<Option<f64>> {
        self.parameters.get(name).map(|(text, place)| place.number(name, text)).transpose()
    }
}

impl Config {
    pub fn read(path: &Path) -> Result<Self> {
        let (mut xml, mut config) = (Xml::open(path)?, Self { path: path.into(), ..Self::default() });
        let (mut module, mut open_sets) = (String::new(), Vec::new());
        while let Some(tag) = xml.next_tag()? {
            let name = xml.get("name").unwrap_or_default();
            match tag {
                Tag::Open(element) if element == "module" => {
                    // These have been renamed.
                    module = name
                        .to_lowercase()
                        .replace("planscalcroute", "routing")
                        .replace("plancalcscore", "scoring");
                }
                Tag::Open(element) if element == "parameterset" => {
                    config.sets.push(Set {
                        kind: xml.get("type").unwrap_or_default().into(),
                        parent: open_sets.last().copied(),
                        parameters: BTreeMap::new(),
                    });
                    open_sets.push(config.sets.len() - 1);
                }
                Tag::Close(element) if element == "parameterset" => drop(open_sets.pop()),
                Tag::Open(_)
                    if let Some(value) = xml.get("value").filter(|value| !["", "null"].contains(value)) =>
                {
                    // Its paths may have been written on Windows.
                    let parameter = (value.trim().replace('\\', "/"), xml.place());
                    match open_sets.last() {
                        Some(&set) => config.sets[set].parameters.insert(name.into(), parameter),
                        None => config.parameters.insert([module.clone(), name.into()], parameter),
                    };
                }
                _ => {}
            }
        }
        Ok(config)
    }

    pub fn number(&self, module: &str, name: &str) -> Result<Option<f64>> {
        self.parameter(module, name).map(|(text, place)| place.number(name, text)).transpose()
    }

    pub fn teleporting(&self, mode: &str) -> Option<&Set> {
        self.set_for(mode, "teleportedModeParameters", None)
    }

    /// A subpopulation's scoring, or else the default one; and its parameters for the mode.
    pub fn scoring(&self, subpopulation: Option<&str>, mode: &str) -> [Option<&Set>; 2] {
        let named = |name| {
            self.sets
                .iter()
                .position(|set| set.kind == "scoringParameters" && set.get("subpopulation") == name)
        };
        let own = [subpopulation, None, Some("default")].into_iter().find_map(named);
        let of_mode = self.set_for(mode, "modeParams", own).or(self.set_for(mode, "modeParams", None));
        [own.map(|own| &self.sets[own]), of_mode]
    }

    fn set_for(&self, mode: &str, kind: &str, parent: Option<usize>) -> Option<&Set> {
        self.sets.iter().find(|set| set.kind == kind && set.parent == parent && set.get("mode") == Some(mode))
    }

    /// When the simulation runs. Nobody leaves before it starts.
    pub fn day(&self) -> Result<Range<Time>> {
        let time = |name| {
            let stated = self
                .parameter("qsim", name)
                .filter(|(text, _)| !["undefined", "-Infinity", "Infinity"].contains(&text.as_str()));
            let read = |(text, place): &Parameter| {
                parse_time(text).ok_or_else(|| {
                    place.error(format!("{name} is `{text}`"), "write a time, such as 07:30:00")
                })
            };
            stated.map(read).transpose()
        };
        Ok(time("startTime")?.unwrap_or(0)..time("endTime")?.filter(|&end| end > 0).unwrap_or(Time::MAX))
    }

    pub fn has_module(&self, module: &str) -> bool {
        self.parameters.keys().any(|[own, _]| own == module)
    }

    /// The module of the engine that it runs.
    pub fn engine(&self) -> Option<String> {
        self.get("controller", "mobsim").or(self.get("controler", "mobsim")).map(str::to_lowercase)
    }

    /// The file that a parameter names. A run's own configuration stands for the `output` that the run wrote beside it.
    pub fn file(
        &self,
        [module, name]: [&str; 2],
        output: &str,
        fix: &str,
        notes: &mut Notes,
    ) -> Result<Option<PathBuf>> {
        self.followed.borrow_mut().insert([module.into(), name.into()]);
        let Some((value, place)) = self.parameter(module, name) else { return Ok(None) };
        let namesake = |path: &Path| Folder::around(path).ok()?.named(|name| name == plain_name(path)).pop();
        let named = self.path.with_file_name("").join(value.trim_start_matches("file://"));
        let run = plain_name(&self.path)
            .split_once("output_config")
            .map(|(run, _)| format!("{run}output_{output}.xml"));
        let written = run.and_then(|name| namesake(&self.path.with_file_name(name)));
        let found =
            written.or(named.is_file().then(|| named.clone())).or_else(|| namesake(&named)).or_else(|| {
                let beside = namesake(&self.path.with_file_name(file_name(&named)))?;
                notes.guess(format!(
                    "{} is read in place of {value}, which is not to be found",
                    file_name(&beside)
                ));
                Some(beside)
            });
        let found = found
            .ok_or_else(|| place.error(format!("{name} names {value}, which is not to be found"), fix))?;
        notes.mark_read(&found);
        Ok(Some(found))
    }

    pub fn parameter(&self, module: &str, name: &str) -> Option<&(String, Place)> {
        self.parameters.get(&[module.into(), name.into()])
    }

    pub fn get(&self, module: &str, name: &str) -> Option<&str> {
        self.parameter(module, name).map(|(value, _)| value.as_str())
    }

    pub fn note_unused(&self, notes: &mut Notes) {
        notes.mark_read(&self.path);
        let is_set = |key: &str| {
            let mut unfollowed = self
                .parameters
                .iter()
                .filter(|(name, _)| name[0] != "transit" || key == "useTransit")
                .filter(|(name, _)| !self.followed.borrow().contains(*name));
            unfollowed.any(|([_, name], (value, _))| name == key && says_something(value))
        };
        let unused = Vec::from_iter(
            UNUSED_PARAMETERS.into_iter().filter(|(key, _)| is_set(key)).map(|(_, what)| what),
        );
        if !unused.is_empty() {
            notes.unused(format!("in {}: {}", file_name(&self.path), unused.join(", ")));
        }
    }
}
