//! The roles of the labels in a column of modes or classes.

use super::DemandFile;
use crate::formats::modes::Modes;
use crate::reading::{Entry, Meaning, Name, Role, lists, words_of};

const POOL_OF_THREE_OR_MORE: f64 = 3.33;

#[derive(Clone, Copy, PartialEq)]
pub enum Subject {
    /// How persons travel.
    Mode,
    /// Such as `agent_type`, which may name modes as well as classes.
    Agent,
    Class,
    /// A class, where another column says whether the trips are driven.
    ClassOfDriven,
    /// Whatever else the user has stated labels for, such as years.
    Other,
    Time,
}

/// What the headings of a table say that its figures count.
#[derive(Clone, Copy, PartialEq)]
pub enum Counted {
    Vehicles,
    /// An activity-based model lists the trip of each person in a car.
    Persons,
    PerhapsPersons,
    Unknown,
}

/// Whether a name in `--modes` is that of a mode or a column.
pub fn is_listed_as(listed: &str, name: &str, modes: &Modes) -> bool {
    modes.are_alike(listed, name) || words_of(listed).concat() == words_of(name).concat()
}

impl DemandFile {
    /// The table's own class comes first, unless that is only cars. A truck stays one.
    pub(super) fn class_for_mode(&self, mode: &str) -> String {
        let is_truck = |name: &str| self.modes.meaning(name) == Some(Meaning::Trucks);
        let comes_first =
            |own: &&str| self.modes.meaning(own) != Some(Meaning::Cars) && (is_truck(own) || !is_truck(mode));
        self.class.as_deref().filter(comes_first).unwrap_or(mode).trim_end_matches('.').to_lowercase()
    }
}

/// `driven` says of a label whether it is, if `--modes` settles that.
pub fn settle(
    entries: &mut [Entry],
    subject: Subject,
    counted: Counted,
    file: &DemandFile,
    driven: impl Fn(&str) -> Option<bool>,
) {
    use Meaning::{Buses, NoTraffic, Trucks};
    let modes = &file.modes;
    let names = Vec::from_iter(entries.iter().map(|entry| modes.name(&entry.name)));
    let is_of_modes = subject == Subject::Mode;
    let has_walkers = names.iter().any(|name| name.meaning() == Some(NoTraffic));
    let has_drivers = names.iter().any(|name| name.has("drivers"));
    // Among kinds of vehicles, a name of which no word is known may be any other kind, or their sum.
    let has_vehicles = names.iter().any(|name| name.meaning().is_some());
    let is_a_stranger =
        |label: &str, name: &Name| has_vehicles && name.has_only_unknown_words() && !modes.defines(label);
    for (entry, name) in
        entries.iter_mut().zip(&names).filter(|(entry, _)| !entry.is_stated && !entry.name.is_empty())
    {
        let (label, sure) = (entry.name.as_str(), modes.sure_meaning(&entry.name));
        let may_not_drive = ["no traffic", "riders"].iter().any(|list| name.has(list));
        let is_driven = driven(label).or_else(|| match subject {
            Subject::ClassOfDriven => Some(true),
            Subject::Class if label.len() == 1 => Some(true),
            Subject::Agent if sure.is_some() || modes.defines(label) || label.len() == 1 => {
                modes.is_driven(label)
            }
            Subject::Agent | Subject::Class if sure.is_none() => {
                (!may_not_drive && !is_a_stranger(label, name)).then_some(true)
            }
            // Nobody walks in a table of vehicles, so these may be the riders of buses.
            Subject::Class if sure == Some(Buses) && has_walkers && !modes.defines(label) => None,
            Subject::Class => Some(sure != Some(NoTraffic)),
            _ if sure.is_some() => Some(!matches!(sure, Some(NoTraffic | Buses))),
            _ if modes.defines(label) => modes.is_driven(label),
            _ if leads_to_transit(label, name) => Some(false),
            // Whatever else a row says of its trucks, they are driven.
            _ => (name.likely_meaning() == Some(Trucks) && !name.has("persons")).then_some(true),
        });
        let class =
            if is_of_modes { file.class_for_mode(label) } else { label.trim_end_matches('.').to_lowercase() };
        entry.role = match is_driven.unwrap_or(!matches!(name.likely_meaning(), Some(NoTraffic | Buses))) {
            true => Role::of_class(&class),
            false => Role::NotDriven,
        };
        if driven(label).is_none()
            && !modes.defines(label)
            && entry.role != Role::NotDriven
            && may_be_a_measure(label, name)
        {
            entry.role = Role::Ignored;
            entry.doubt = Some(format!("cannot tell whether the rows of `{label}` count vehicles"));
        } else if is_driven.is_none() {
            entry.doubt =
                Some(format!("cannot tell whether trips by the mode `{label}` are driven (--modes)"));
        } else if driven(label).is_none()
            && !modes.defines(label)
            && (is_of_modes || name.has("riders") || has_drivers)
            && subject != Subject::ClassOfDriven
        {
            settle_riders(entry, name, &names);
        }
    }
    if subject != Subject::ClassOfDriven {
        share_cars(&mut Vec::from_iter(entries.iter_mut().zip(&names)), counted, is_of_modes, modes);
    }
}

/// Such as `WALK_AB` or `KNR_ALLTRN`.
fn leads_to_transit(label: &str, name: &Name) -> bool {
    let is_coded = label.split_once('_').is_some_and(|(way, _)| lists("ways to transit", way));
    is_coded && !name.has("joiners") && name.likely_meaning() == Some(Meaning::NoTraffic)
}

/// The persons in a vehicle by ActivitySim's own examples, for a mode whose name does not tell.
pub fn usual_occupancy(entry: &Entry) -> Option<f64> {
    match words_of(&entry.name).concat().as_str() {
        "taxi" | "tncsingle" => Some(2.0),
        "tncshared" => Some(POOL_OF_THREE_OR_MORE),
        _ => (entry.role.vehicles()?.persons_per_vehicle == Some(3.0)).then_some(POOL_OF_THREE_OR_MORE),
    }
}

/// Where the figures are persons, those of a car pool make one car together, unless its riders have rows of their own.
/// Outside a column of modes, even ActivitySim's names may be those of its matrices, which count cars.
pub fn share_cars(entries: &mut [(&mut Entry, &Name)], counted: Counted, is_of_modes: bool, modes: &Modes) {
    let has = |list| entries.iter().any(|(_, name)| name.has(list));
    let has_no_traffic = entries.iter().any(|(_, name)| name.meaning() == Some(Meaning::NoTraffic));
    let is_sure = match counted {
        Counted::Vehicles => return,
        _ if has("riders") => return,
        Counted::Persons => true,
        _ if has("shared by persons") => is_of_modes,
        Counted::PerhapsPersons => false,
        // Nobody walks in a table of vehicles.
        Counted::Unknown if has_no_traffic => false,
        Counted::Unknown => return,
    };
    for (entry, name) in entries.iter_mut().filter(|(entry, _)| !entry.is_stated) {
        let is_a_pool = matches!(name.likely_meaning(), Some(Meaning::Pools(_))) && !name.has("drivers");
        let class = entry
            .role
            .vehicles()
            .and_then(|it| it.class.as_ref())
            .filter(|_| !is_of_modes)
            .unwrap_or(&entry.name);
        let persons = modes.class(class).ok().map(|class| class.occupancy);
        // Settings that define a mode list its vehicles.
        let is_open = is_sure || !modes.defines(class);
        if let Role::Vehicles(vehicles) = &mut entry.role
            && is_a_pool
            && is_open
            && persons > Some(1.0)
        {
            vehicles.persons_per_vehicle = persons;
            let doubt =
                || format!("cannot tell whether `{}` counts cars, or the persons in them", entry.name);
            entry.doubt = entry.doubt.take().or_else(|| (!is_sure).then(doubt));
        }
    }
}

/// A wide table that was made long has such labels as `Car (persons)`, `HGV %` or `Distance` among its classes.
fn may_be_a_measure(label: &str, name: &Name) -> bool {
    let words = words_of(label);
    let is_listed = |word: &String| lists("persons", word) && word != "users" || lists("no vehicles", word);
    let ends_as_one = words.last().is_some_and(|word| lists("measures", word))
        && (words.len() == 1 || name.likely_meaning().is_some());
    let is_known = name.meaning().is_some() && !name.has("no vehicles");
    label.contains('%')
        || (!is_known
            && label.len() > 1
            && (words.iter().any(is_listed) || ends_as_one && !name.has("paying")))
}

/// Beside drivers, passengers make no further cars. With none, `Passenger` may well stand beside `Freight`.
pub fn settle_riders(entry: &mut Entry, name: &Name, beside: &[Name]) {
    use Meaning::{Cars, LoneDrivers, MotorTraffic, Pools};
    let names_riders = |name: &Name| name.has("riders") || name.has("riders or cars");
    let names_drivers = |name: &Name| {
        matches!(name.likely_meaning(), Some(Cars | LoneDrivers | Pools(_) | MotorTraffic))
            && !names_riders(name)
            && !name.is_a_total()
    };
    if names_riders(name) && beside.iter().any(names_drivers) {
        entry.role = Role::NotDriven;
    } else if names_riders(name) {
        entry.role = Role::of_class("car");
        entry.doubt =
            Some(format!("cannot tell whether `{}` counts cars, or those who ride in them", entry.name));
    }
}

/// Forecasts for different years count the same traffic.
pub fn doubt_years(entries: &mut [Entry]) {
    let year = |entry: &Entry| {
        let mut numbers =
            entry.name.split(|letter: char| !letter.is_ascii_digit()).filter_map(|it| it.parse::<u32>().ok());
        let is_timed =
            entry.role.vehicles().is_none_or(|it| it.period.as_ref().is_some_and(|it| it.len() > 6));
        numbers.find(|number| (1950..2200).contains(number)).filter(|_| !entry.is_stated && !is_timed)
    };
    let Some(first) = entries.iter().filter_map(year).min() else { return };
    let undated = entries.iter().filter(|it| it.role.vehicles().is_some() && year(it).is_none());
    let undated = Vec::from_iter(undated.map(|it| words_of(&it.name).join(" ")));
    for entry in entries {
        let Some(own) = year(entry) else { continue };
        let rest = words_of(&entry.name.replace(&own.to_string(), " ")).join(" ");
        let name = Name::new(&rest);
        let is_its_base = |other: &String| {
            let base = Name::new(other);
            *other == rest
                || (name.likely_meaning().is_some() && name.includes(&base) && base.includes(&name))
        };
        let has_a_base = undated.iter().any(is_its_base);
        if has_a_base || own != first {
            let base = if has_a_base { "a year that it does not name".into() } else { first.to_string() };
            entry.role = Role::Ignored;
            entry.doubt =
                Some(format!("it has trips for {base} and for {own}, so `{}` must not be added", entry.name));
        }
    }
}
