//! What the names of modes, classes and uses mean: by the files' own definitions, and otherwise by common usage.

use tidewarp_traffic::rules::{Class, VehicleKind};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Meaning {
    MotorTraffic,
    Cars,
    LoneDrivers,
    /// Cars with at least so many persons.
    Pools(u8),
    /// Some of the vehicles that may go wherever a car may, such as taxis.
    SomeCars,
    Trucks,
    Buses,
    /// It takes no room on a road that is open to traffic.
    NoTraffic,
}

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

/// The first line that has a whole name, or else one of its words, gives its meaning. A star stands for any ending.
const USAGE: [(Meaning, &str); 9] = [
    (
        Meaning::NoTraffic,
        "walk* ped peds pedestrian* foot* bik* ebike* bicycl* cycl* scooter* escooter* transit* pt public* rail* \
         lightrail monorail micromob* metro train* tram* subway ferry lrt brt pnr* knr* driveloc drivelrf driveexp drivehvy drivecom \
         drivetransit drivetrn carpassenger autopassenger nonmotor* active none closed parking shoulder twltl emergency",
    ),
    (Meaning::Buses, "bus buses coach* schoolbus*"),
    (Meaning::Trucks, "truck* trk* hgv lorry lorries freight heavy* sut mut"),
    (Meaning::Pools(3), "hov3* sr3* s3 shared3* sharedride3*"),
    (Meaning::Pools(2), "hov* sr2* s2 shared2* sharedride* carpool*"),
    (Meaning::LoneDrivers, "sov* da drivealone* drovealone"),
    (
        Meaning::SomeCars,
        "taxi* tnc* ridehail* rideshar* motorcycle* motorbike* van vans lgv lcv commercial ev av cav",
    ),
    (Meaning::Cars, "auto autos automobile* car cars cardriver pc passenger passengers"),
    (Meaning::MotorTraffic, "all any total motor* vehicle vehicles drive driving driver gp general*"),
];

/// A name with one of these may mean the opposite of its other words, or more than one of them.
const NEGATIONS: [&str; 9] = ["no", "not", "non", "except", "but", "and", "or", "notruck", "notrucks"];

/// Each line's names stand for the same vehicles. `truck` is every truck, where `light_truck` is one class.
const SYNONYMS: [&str; 3] =
    ["car cars auto autos automobile automobiles", "truck trucks trk hgv freight lorry lorries", "bus buses"];
const RIDERS: [&str; 5] = ["passenger", "passengers", "pass", "pax", "psgr"];
/// Beside the name of a vehicle, these say which ones, and leave it a vehicle that is driven all the way.
const QUALIFIERS: &str = "a as of or and only drove alone free pay toll tolled notoll nontoll single shared pool ride hail share \
    occupant occupants occupancy light medium med small large private personal company rental electric goods duty unit \
    multi combination articulated rigid delivery service work business commute commuter commuting leisure other hbw hbo \
    nhb low mid high income inc vot internal external through with without ez pass ezpass purposes";
/// These leave out none of a kind of vehicles.
const WHOLES: &str = "all any total totals sum subtotal grand of motor motorized motorised vehicle vehicles veh traffic \
    drive passenger hov carpool sr trip trips purpose purposes mode modes class classes type types user users person \
    persons group groups segments categories incomes ages period periods day daily weekday 24h 24hr adt aadt";

pub fn words_of(name: &str) -> impl Iterator<Item = &str> + Clone {
    name.split(|c: char| !c.is_alphanumeric())
}

fn are_synonyms(one: &str, other: &str) -> bool {
    let [one, other] = [one, other].map(str::to_lowercase);
    let is_plural = |long: &str, short: &str| short.len() > 2 && long.strip_suffix('s') == Some(short);
    one == other
        || is_plural(&one, &other)
        || is_plural(&other, &one)
        || SYNONYMS.iter().any(|line| [&one, &other].iter().all(|name| line.split(' ').any(|it| it == *name)))
}

fn narrows(word: &str) -> bool {
    !word.is_empty()
        && !SYNONYMS.iter().chain(&[WHOLES]).flat_map(|line| line.split(' ')).any(|it| are_synonyms(it, word))
}

/// Whether `part` says all that narrows `whole`. So `truck` covers `heavy_truck`, and `light_truck` does not.
pub fn covers(whole: &str, part: &str) -> bool {
    words_of(whole).filter(|word| narrows(word)).all(|word| words_of(part).any(|own| are_synonyms(own, word)))
}

/// Whether a word in lower case speaks of vehicles or trips.
pub fn is_of_traffic(word: &str) -> bool {
    !narrows(word) || usual_meaning(word).is_some() || QUALIFIERS.split(' ').any(|it| it == word)
}

fn usual_meaning(name: &str) -> Option<Meaning> {
    let name = name.to_lowercase();
    let words = Vec::from_iter(words_of(&name));
    let find = |words: &[&str]| {
        let fits = |pattern: &str| {
            words.iter().any(|word| {
                pattern.strip_suffix('*').map_or(*word == pattern, |start| word.starts_with(start))
            })
        };
        USAGE.iter().position(|(_, patterns)| patterns.split(' ').any(fits))
    };
    match name.as_str() {
        "*" => Some(Meaning::MotorTraffic),
        "a" | "c" | "p" => Some(Meaning::Cars),
        "w" | "b" | "ride" | "non_motorized" | "non-motorized" | "park_and_ride" | "park and ride" => {
            Some(Meaning::NoTraffic)
        }
        _ if let Some((one, other)) = name.split_once(" and ").or(name.split_once(" or ")) => {
            usual_meaning(one).filter(|&meaning| usual_meaning(other) == Some(meaning))
        }
        _ if name.starts_with(['!', '-']) || words.iter().any(|word| NEGATIONS.contains(word)) => None,
        _ if name.contains("truck") => Some(Meaning::Trucks),
        _ => [find(&[&words.concat()]), find(&words)].into_iter().flatten().min().map(|line| USAGE[line].0),
    }
}

/// An empty word stands where punctuation parts two others. An abbreviation's full stop does not.
fn words_of_travel(name: &str) -> Vec<&str> {
    let in_full = |word| if matches!(word, "veh" | "vehs") { "vehicle" } else { word };
    name.split(". ").flat_map(words_of).map(in_full).collect()
}

/// A `passenger car` is a car. Beside drivers, a `car passenger` makes no further one.
pub fn may_name_riders(name: &str) -> bool {
    let name = name.to_lowercase();
    let words = words_of_travel(&name);
    (0..words.len()).any(|at| {
        let sorts = ["light", "medium", "small", "large", "duty", "private", "electric"];
        let next = words[at + 1..].iter().find(|word| !sorts.contains(word));
        let is_the_cars = words[..at].iter().any(|word| matches!(*word, "with" | "without"))
            || matches!(words[..=at], [.., "ez" | "toll", "pass"]);
        RIDERS.contains(&words[at]) && !is_the_cars && next.is_none_or(|next| usual_meaning(next).is_none())
    })
}

/// Trips are skipped as riders' only if every word is understood, and the name cannot be a vehicle's.
fn surely_names_riders(words: &[&str]) -> bool {
    let is_plain = |word: &&str| {
        // A taxi has no row of its own driver, and a small number may say how many a car holds.
        let may_be_a_cars =
            ["driv", "taxi", "tnc", "hail", "single", "multi"].iter().any(|it| word.contains(it));
        let is_a_year = word.len() == 4 && word.parse::<u16>().is_ok();
        !may_be_a_cars && (RIDERS.contains(word) || *word == "in" || is_a_year || is_of_traffic(word))
    };
    // `Passenger - car` may stand beside `Driver - car`, or beside `Freight - truck`.
    let heads_a_kind = matches!(words, [first, "", ..] if RIDERS.contains(first));
    words.iter().all(is_plain) && !heads_a_kind
}

/// A mode, a type of agent or a use, as one file defines it.
#[derive(Clone, Default)]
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
#[derive(Clone, Default)]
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

    /// The class of a table that names none.
    pub fn name_for_cars(&self) -> &str {
        ["car", "auto", "passenger"].into_iter().find(|name| self.defines(name)).unwrap_or("car")
    }

    pub fn are_alike(&self, name: &str, other: &str) -> bool {
        name.eq_ignore_ascii_case(other) || self.0.iter().any(|it| it.is_called(name) && it.is_called(other))
    }

    /// A letter means what it usually does only if no definition says more.
    pub fn meaning(&self, name: &str) -> Option<Meaning> {
        let definitions = self.definitions(name);
        if definitions.iter().find_map(|it| it.size) == Some(0.0) {
            return Some(Meaning::NoTraffic);
        }
        let aliases = definitions.iter().flat_map(|it| &it.names).map(String::as_str);
        let descriptions = definitions.iter().map(|it| it.description.as_str());
        let words =
            Vec::from_iter([name].into_iter().chain(aliases).chain(descriptions).filter(|it| it.len() > 1));
        if words.is_empty() { usual_meaning(name) } else { words.into_iter().find_map(usual_meaning) }
    }

    /// How persons travel. Unlike [`Self::meaning`], it takes a name for traffic or for riders only if it understands every word.
    pub fn of_travel(&self, name: &str) -> Option<Meaning> {
        let (meaning, name) = (self.meaning(name)?, name.to_lowercase());
        if self.defines(&name) || [Meaning::NoTraffic, Meaning::Buses].contains(&meaning) {
            return Some(meaning);
        }
        let words = words_of_travel(&name);
        if may_name_riders(&name) {
            return surely_names_riders(&words).then_some(Meaning::NoTraffic);
        }
        let is_known = |word: &&str| {
            let stem = word.trim_end_matches(char::is_numeric);
            stem.is_empty() || self.meaning(word).is_some() || QUALIFIERS.split(' ').any(|it| it == stem)
        };
        let lacks_a_vehicle = words.windows(2).any(|it| it[0] == "without" && !RIDERS.contains(&it[1]));
        (words.iter().all(is_known) && !lacks_a_vehicle).then_some(meaning)
    }

    /// How closely a name fits a class, if the class is among those that it stands for.
    pub fn fit(&self, name: &str, class: &Class) -> Option<Fit> {
        let is_car = class.kind == VehicleKind::Car;
        let persons = match self.meaning(&class.name) {
            Some(Meaning::Pools(least)) => class.occupancy.max(least.into()),
            // The mean of a whole table makes no car pool of it.
            Some(_) => 1.0,
            None => class.occupancy,
        };
        let is_any_truck = |name: &str| SYNONYMS[1].split(' ').any(|any| self.are_alike(name, any));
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
        let by_name =
            self.meaning(name).map(|it| it != Meaning::NoTraffic && (it != Meaning::Buses || is_large()));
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
