//! What the names of modes, classes and uses mean: by the files' own definitions, and otherwise by the dictionary.

use serde::{Deserialize, Serialize};
use tidewarp_traffic::rules::{Class, VehicleKind};

use crate::reading::{Meaning, Name, lists, names};

/// How a name stands for a class. Of several statements about a class, that of the earliest kind counts.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Fit {
    Name,
    Synonym,
    /// Such as car pools of three.
    SmallPart,
    /// Such as all car pools.
    Part,
    Kind,
    /// It names some of the class, such as heavy trucks where the class is all trucks.
    Overlap,
    Traffic,
}

impl Fit {
    pub const ALL: [Self; 7] =
        [Self::Name, Self::Synonym, Self::SmallPart, Self::Part, Self::Kind, Self::Overlap, Self::Traffic];
}

/// `trucks` and `hgv` are, and so are `van` and `vans`.
fn are_synonyms(one: &str, other: &str) -> bool {
    let is_bare = |name: &str| ["cars", "trucks", "buses"].into_iter().find(|list| lists(list, name));
    let singular = |name: &str| name.to_lowercase().trim_end_matches('s').to_owned();
    (one.len() > 2 && singular(one) == singular(other))
        || is_bare(one).is_some_and(|it| is_bare(other) == Some(it))
}

/// A mode, a type of agent or a use, as one file defines it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Definition {
    /// The first is what its class is called.
    pub names: Vec<String>,
    pub description: String,
    pub size: Option<f64>,
    pub occupancy: Option<f64>,
    pub value_of_time: Option<f64>,
    /// What its figures state, for when its names mean nothing.
    pub is_driven: Option<bool>,
    /// It is that of one table of demand, so its figures are not for its synonyms.
    pub is_a_tables: bool,
}

impl Definition {
    /// What is smaller than a car may be a bicycle or a motorcycle.
    pub fn is_driven_by_size(size: Option<f64>) -> Option<bool> {
        (size? >= 1.0).then_some(true)
    }

    pub fn is_called(&self, name: &str) -> bool {
        self.names.iter().any(|own| own.eq_ignore_ascii_case(name))
    }
}

/// Where definitions differ, the first counts.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Modes(pub Vec<Definition>);

impl Modes {
    /// Those of this name, and those that share another name with one of them.
    fn definitions(&self, name: &str) -> Vec<&Definition> {
        let (mut own, others): (Vec<_>, Vec<_>) = self.0.iter().partition(|it| it.is_called(name));
        let aliases = Vec::from_iter(own.iter().flat_map(|it| &it.names).filter(|alias| alias.len() > 1));
        own.extend(others.into_iter().filter(|other| aliases.iter().any(|alias| other.names[0] == **alias)));
        own
    }

    pub fn defines(&self, name: &str) -> bool {
        self.0.iter().any(|it| it.is_called(name))
    }

    /// Whether the network's files define it, or a synonym of it.
    pub fn gives_figures_to(&self, name: &str) -> bool {
        self.0.iter().any(|it| !it.is_a_tables && (it.is_called(name) || are_synonyms(&it.names[0], name)))
    }

    /// The class of a table that names none.
    pub fn name_for_cars(&self) -> &str {
        ["car", "auto", "passenger"].into_iter().find(|name| self.defines(name)).unwrap_or("car")
    }

    pub fn are_alike(&self, name: &str, other: &str) -> bool {
        name.eq_ignore_ascii_case(other) || self.0.iter().any(|it| it.is_called(name) && it.is_called(other))
    }

    /// The first of its names and descriptions that means anything. A letter means what it usually does only if no
    /// definition says more.
    pub fn name(&self, name: &str) -> Name {
        let definitions = self.definitions(name);
        if definitions.iter().find_map(|it| it.size) == Some(0.0) {
            return Name::new("none");
        }
        let aliases = definitions.iter().flat_map(|it| &it.names).map(String::as_str);
        let descriptions = definitions.iter().map(|it| it.description.as_str());
        let texts =
            Vec::from_iter([name].into_iter().chain(aliases).chain(descriptions).filter(|it| it.len() > 1));
        let usual = match name.to_lowercase().as_str() {
            _ if !texts.is_empty() => name,
            "*" => "all",
            "a" | "c" | "p" => "car",
            "w" | "b" => "none",
            _ => name,
        };
        let mut names = texts.into_iter().map(Name::new);
        names.find(|it| it.likely_meaning().is_some()).unwrap_or_else(|| Name::new(usual))
    }

    /// By the words that are known, so `refuse truck` is some kind of truck.
    pub fn meaning(&self, name: &str) -> Option<Meaning> {
        self.name(name).likely_meaning()
    }

    /// By a definition, or by the dictionary if that explains the whole name.
    pub fn sure_meaning(&self, name: &str) -> Option<Meaning> {
        if self.defines(name) { self.meaning(name) } else { self.name(name).meaning() }
    }

    /// Those in a vehicle, as far as the rules for car pools go.
    pub fn persons_pooling(&self, class: &Class) -> f64 {
        match self.meaning(&class.name) {
            Some(Meaning::Pools(least)) => class.occupancy.max(least.into()),
            // The mean of a whole table makes no car pool of it.
            Some(_) => 1.0,
            None => class.occupancy,
        }
    }

    /// How closely a name fits a class, if the class is among those that it stands for.
    pub fn fit(&self, name: &str, class: &Class) -> Option<Fit> {
        let is_car = class.kind == VehicleKind::Car;
        let persons = self.persons_pooling(class);
        let is_any_truck =
            |name: &str| names("trucks").iter().any(|any| self.are_alike(name, any)) || lists("trucks", name);
        let (fits, fit) = match self.meaning(name) {
            _ if self.are_alike(name, &class.name) => (true, Fit::Name),
            _ if are_synonyms(name, &class.name) => (true, Fit::Synonym),
            Some(Meaning::MotorTraffic) => (true, Fit::Traffic),
            Some(Meaning::Cars) => (is_car, Fit::Kind),
            Some(Meaning::LoneDrivers) => (is_car && persons < 2.0, Fit::Part),
            Some(Meaning::Pools(least)) => {
                (is_car && persons >= least.into(), if least > 2 { Fit::SmallPart } else { Fit::Part })
            }
            Some(Meaning::Trucks) if is_any_truck(name) => (class.kind == VehicleKind::Truck, Fit::Kind),
            Some(Meaning::Trucks) => {
                (class.kind == VehicleKind::Truck && is_any_truck(&class.name), Fit::Overlap)
            }
            Some(Meaning::Buses) => (class.kind == VehicleKind::Bus, Fit::Kind),
            Some(Meaning::NoTraffic) => (class.kind == VehicleKind::Bus && name == "transit", Fit::Overlap),
            Some(Meaning::SomeCars) | None => return None,
        };
        fits.then_some(fit)
    }

    /// Whether trips by this mode are vehicles on the road. Trips by bus are its riders', unless it has a bus's size.
    pub fn is_driven(&self, name: &str) -> Option<bool> {
        let is_large = || self.definitions(name).iter().any(|it| it.size > Some(1.0));
        let by_name = self
            .sure_meaning(name)
            .map(|it| it != Meaning::NoTraffic && (it != Meaning::Buses || is_large()));
        by_name.or_else(|| self.definitions(name).iter().find_map(|it| it.is_driven))
    }

    pub fn class(&self, name: &str) -> Result<Class, String> {
        let mut definitions = self.definitions(name);
        let usual = Class::named(definitions.first().map_or(name, |first| &first.names[0]));
        if definitions.iter().all(|it| it.is_a_tables) {
            definitions
                .extend(self.0.iter().filter(|it| !it.is_a_tables && are_synonyms(&it.names[0], name)));
        }
        let (kind, persons) = match self.meaning(name) {
            Some(Meaning::Trucks) => (VehicleKind::Truck, 1),
            Some(Meaning::Buses) => (VehicleKind::Bus, 1),
            Some(Meaning::Pools(persons)) => (VehicleKind::Car, persons),
            _ => (VehicleKind::Car, 1),
        };
        let class = Class {
            kind,
            size: definitions.iter().find_map(|it| it.size).unwrap_or(usual.size),
            occupancy: definitions.iter().find_map(|it| it.occupancy).unwrap_or(persons.into()),
            value_of_time: definitions.iter().find_map(|it| it.value_of_time),
            ..usual
        };
        let figures = [
            ("pce", class.size, Class::SIZES),
            ("occupancy", class.occupancy, Class::OCCUPANCIES),
            ("value of time", class.money_an_hour(), Class::VALUES_OF_TIME),
        ];
        match figures.iter().find(|(_, figure, range)| !range.contains(figure)) {
            Some((what, figure, range)) => Err(format!(
                "the {what} of `{name}` is {figure}, and not from {} to {}",
                range.start(),
                range.end()
            )),
            None => Ok(class),
        }
    }
}
