//! The modes that MATSim drives on the roads, and the classes that their vehicles become.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::path::Path;

use tidewarp_traffic::rules::{Class, ClassId, Classes, VehicleKind};

use super::config::Config;
use super::plans::{Plan, PlannedLeg};
use super::xml::{Tag, Xml};
use crate::notes::Notes;
use crate::problem::{Located, Result};

/// They have their own speed, and are overtaken. In the model's one queue they would move as cars.
const UNMOTORISED: [&str; 4] = ["bike", "bicycle", "walk", "scooter"];

/// The trips of each mode and subpopulation.
pub type Drivers = BTreeMap<(String, Option<String>), u64>;

#[derive(Default)]
pub struct Fleet {
    pub modes: Vec<String>,
    /// Those that have trips, each with its mode.
    pub classes: Vec<(Class, String)>,
    /// Beside those, the types of vehicle that each stands for.
    merged: Vec<BTreeSet<String>>,
    pub drivers: Drivers,
    types: HashMap<String, VehicleType>,
    /// The type of each vehicle, unless there is one type for each mode.
    vehicles: Option<HashMap<String, String>>,
}

#[derive(Clone, Copy)]
struct VehicleType {
    size: f64,
    is_limited: bool,
    is_driven: bool,
}

impl Fleet {
    pub fn of(config: &Config, notes: &mut Notes) -> Result<Self> {
        let modes =
            config.get(&config.engine().unwrap_or_default(), "mainMode").or(config.get("qsim", "mainMode"));
        let modes = modes.unwrap_or("car").split(',').map(|mode| mode.trim().to_owned());
        let is_motorised = |mode: &String| {
            mode.starts_with("motor") || !UNMOTORISED.iter().any(|part| mode.to_lowercase().contains(part))
        };
        let mut fleet = Self { modes: modes.filter(is_motorised).collect(), ..Self::default() };
        if let Some(source) =
            config.get("qsim", "vehiclesSource").filter(|&source| source != "defaultVehicle")
            && let Some(path) =
                config.file(["vehicles", "vehiclesFile"], "vehicles", super::MISSING_FIX, notes)?
        {
            fleet.vehicles = (source == "fromVehiclesData").then(HashMap::new);
            fleet.read(&path)?;
        }
        Ok(fleet)
    }

    fn read(&mut self, path: &Path) -> Result<()> {
        let (mut xml, mut id) = (Xml::within(path, "vehicleDefinitions")?, String::new());
        while let Some(tag) = xml.next_tag()? {
            let Tag::Open(name) = tag else { continue };
            match (name.as_str(), self.types.get_mut(&id), &mut self.vehicles) {
                ("vehicleType", ..) => {
                    id = xml.required("id")?.into();
                    self.types
                        .insert(id.clone(), VehicleType { size: 1.0, is_limited: false, is_driven: false });
                }
                ("passengerCarEquivalents", Some(own), _) => own.size = xml.required_amount("pce")?,
                ("maximumVelocity", Some(own), _) => {
                    own.is_limited |= xml.required_amount("meterPerSecond").is_ok()
                }
                ("flowEfficiencyFactor", Some(own), _) => {
                    own.is_limited |= xml.required_amount("factor")? != 1.0
                }
                ("vehicle", _, Some(vehicles)) => {
                    drop(vehicles.insert(xml.required("id")?.into(), xml.required("type")?.into()))
                }
                _ => {}
            }
        }
        Ok(())
    }

    /// A mode's vehicles of one size and kind are a class.
    pub fn class_of(&mut self, plan: &Plan, leg: &PlannedLeg) -> Result<ClassId> {
        let (mode, name) = (&leg.mode, self.type_of(plan, leg)?.clone());
        *self.drivers.entry((mode.clone(), plan.subpopulation.clone())).or_default() += 1;
        let size = self.types.get_mut(&name).map_or(1.0, |own| {
            own.is_driven = true;
            own.size
        });
        let is_known =
            |(types, (_, own)): (&BTreeSet<String>, &(Class, String))| own == mode && types.contains(&name);
        if let Some(class) = self.merged.iter().zip(&self.classes).position(is_known) {
            return Ok(class as ClassId);
        }
        let kind = Class::named(&name).kind;
        let is_alike =
            |(class, own): &(Class, String)| own == mode && (class.size, class.kind) == (size, kind);
        if let Some(class) = self.classes.iter().position(is_alike) {
            self.merged[class].insert(name);
            return Ok(class as ClassId);
        }
        if !Class::SIZES.contains(&size) || self.classes.len() == Classes::MOST {
            let fix =
                format!("give at most {} different sizes, each within {:?}", Classes::MOST, Class::SIZES);
            return Err(
                leg.error(format!("this leg's type of vehicle, `{name}`, has the size of {size} cars"), fix)
            );
        }
        self.merged.push([name.clone()].into());
        let is_taken = self.classes.iter().any(|(class, _)| class.name == name);
        let class = Class::named(&if is_taken { format!("{mode}-{name}") } else { name });
        self.classes.push((Class { size, kind, ..class }, mode.clone()));
        Ok(self.classes.len() as ClassId - 1)
    }

    fn type_of<'a>(&'a self, plan: &'a Plan, leg: &'a PlannedLeg) -> Result<&'a String> {
        let (Plan { person, vehicles: [ids, types], .. }, mode) = (plan, &leg.mode);
        let Some(vehicles) = &self.vehicles else { return Ok(types.get(mode).unwrap_or(mode)) };
        let ids = [leg.vehicle.as_ref(), ids.get(mode), Some(&format!("{person}_{mode}")), Some(person)]
            .map(|id| vehicles.get(id?));
        let unknown = || {
            leg.error(
                format!("person `{person}` has no vehicle for `{mode}`"),
                "add it to the file of vehicles",
            )
        };
        ids.into_iter().flatten().chain(types.get(mode)).next().ok_or_else(unknown)
    }

    /// A class of several types is named for its mode, so that no rule for one of them falls on all.
    fn name_merged_classes(&mut self, notes: &mut Notes) {
        for (at, types) in self.merged.iter().enumerate().filter(|(_, types)| types.len() > 1) {
            let (Class { size, kind, .. }, mode) = self.classes[at].clone();
            let sort = match kind {
                _ if kind == Class::named(&mode).kind => "",
                VehicleKind::Truck => "-truck",
                VehicleKind::Bus => "-bus",
                VehicleKind::Car => "-car",
            };
            let has_siblings = self.classes.iter().filter(|(_, own)| *own == mode).count() > 1;
            let name = if has_siblings { format!("{mode}{sort}-{size}") } else { format!("{mode}{sort}") };
            let some = Vec::from_iter(types.iter().take(8).map(String::as_str)).join("`, `");
            notes.unused(format!("the difference between {} types of vehicle of one size (`{some}`), which are all the class {name}", types.len()));
            self.classes[at].0 = Class { size, kind, ..Class::named(&name) };
        }
    }

    /// Puts the classes in the order of their names, so that the order of persons does not matter. Gives each its new number.
    pub fn finish(&mut self, notes: &mut Notes) -> Vec<ClassId> {
        if self.types.values().any(|own| own.is_driven && own.is_limited) {
            notes.unused("the top speeds and flow efficiencies of vehicles");
        }
        self.name_merged_classes(notes);
        let rank = |(class, _): &(Class, _)| {
            self.classes.iter().filter(|(other, _)| other.name < class.name).count() as ClassId
        };
        let ranks = self.classes.iter().map(rank).collect();
        self.classes.sort_by(|(one, _), (other, _)| one.name.cmp(&other.name));
        ranks
    }
}
