//! What names mean, by `names.txt`.

use std::collections::HashMap;
use std::sync::LazyLock;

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

/// The lists that name vehicles, or their absence.
const KINDS: [(&str, Meaning); 17] = [
    ("motor traffic", Meaning::MotorTraffic),
    ("some motor traffic", Meaning::MotorTraffic),
    ("cars", Meaning::Cars),
    ("lone drivers", Meaning::LoneDrivers),
    ("car pools", Meaning::Pools(2)),
    ("some car pools", Meaning::Pools(2)),
    ("some car pools of three", Meaning::Pools(3)),
    ("some cars", Meaning::SomeCars),
    ("some vans and motorcycles", Meaning::SomeCars),
    ("trucks", Meaning::Trucks),
    ("some trucks", Meaning::Trucks),
    ("trucks and buses", Meaning::Trucks),
    ("buses", Meaning::Buses),
    ("some buses", Meaning::Buses),
    ("no traffic", Meaning::NoTraffic),
    ("riders", Meaning::NoTraffic),
    ("riders or cars", Meaning::Cars),
];
const NARROWING: [&str; 3] = ["sizes", "paying", "qualifiers"];
const HARMLESS: [&str; 3] = ["plain", "totals", "joiners"];
/// No name in the dictionary has more words.
const MOST_WORDS: usize = 6;

static LISTS: LazyLock<HashMap<&str, Vec<&str>>> = LazyLock::new(|| {
    let (mut lists, mut title) = (HashMap::<_, Vec<_>>::new(), "");
    for line in include_str!("names.txt").lines().filter(|line| !line.starts_with('#')) {
        match line.strip_prefix('[') {
            Some(rest) => title = rest.trim_end_matches(']'),
            None => lists.entry(title).or_default().extend(line.split_whitespace()),
        }
    }
    lists
});

/// The lists that have each name, which is written without its underscores.
static INDEX: LazyLock<HashMap<String, Vec<&str>>> = LazyLock::new(|| {
    let mut index = HashMap::<_, Vec<_>>::new();
    for (&title, names) in LISTS.iter() {
        names.iter().for_each(|name| index.entry(name.replace('_', "")).or_default().push(title));
    }
    index
});

/// One of the dictionary's lists, by its title.
pub fn names(list: &str) -> &'static [&'static str] {
    &LISTS[list]
}

/// In lower case. `HeavyTruck` is two, and a dash between spaces is one.
pub fn words_of(name: &str) -> Vec<String> {
    let mut spaced = String::new();
    let name = name.replace(" - ", " \0 ");
    for (letter, before) in name.chars().zip(" ".chars().chain(name.chars())) {
        spaced.extend((before.is_lowercase() && letter.is_uppercase()).then_some(' '));
        match letter {
            '\0' => spaced.push('-'),
            '&' => spaced += " and ",
            _ if letter.is_alphanumeric() => spaced.extend(letter.to_lowercase()),
            _ => spaced.push(' '),
        }
    }
    spaced.split_whitespace().map(String::from).collect()
}

/// It drives as a car does, but counts and emission rates of cars leave it out.
pub fn is_told_from_cars(class: &Class) -> bool {
    let name = Name::new(&class.name);
    let is_a_van = name.has("some vans and motorcycles")
        || ["goods", "delivery"].iter().any(|word| class.name.contains(word));
    class.kind == VehicleKind::Car && is_a_van && !name.has("cars")
}

/// `key` is in lower case, with nothing between its words.
fn has(list: &str, key: &str) -> bool {
    let singular = key.strip_suffix('s').filter(|singular| singular.len() > 2);
    [Some(key), singular].into_iter().flatten().any(|key| INDEX.get(key).is_some_and(|it| it.contains(&list)))
}

/// Whether a list has this whole name.
pub fn lists(list: &str, name: &str) -> bool {
    debug_assert!(LISTS.contains_key(list), "{list}");
    has(list, &words_of(name).concat())
}

fn is_number(word: &str) -> bool {
    word.chars().all(char::is_numeric)
}

fn kind_of(key: &str) -> Option<(&'static str, Meaning)> {
    KINDS.into_iter().find(|(list, _)| has(list, key))
}

fn describes(key: &str) -> bool {
    is_number(key) || NARROWING.iter().chain(&HARMLESS).any(|list| has(list, key))
}

fn is_known(key: &str) -> bool {
    kind_of(key).is_some() || describes(key)
}

/// A name of a mode or a class, taken apart into names of the dictionary.
#[derive(Clone, Default)]
pub struct Name {
    /// Each with its list. `heavy` is one only if it stands before no other.
    vehicles: Vec<(String, &'static str, Meaning)>,
    descriptions: Vec<String>,
    unknown: Vec<String>,
    is_unclear: bool,
    /// With a word such as `rail`, which no word before it makes a car.
    ends_plainly: bool,
}

impl Name {
    pub fn new(text: &str) -> Self {
        // Whatever its brackets add, `Transit (bus, LRT)` is not driven.
        let outside = text.split_once('(').map(|(outside, _)| Self::new(outside));
        if let Some(name) =
            outside.filter(|name| name.has("no traffic") && name.meaning() == Some(Meaning::NoTraffic))
        {
            return name;
        }
        let (words, mut keys) = (words_of(text), Vec::new());
        let mut rest = &words[..];
        while let Some(word) = rest.first() {
            let length = (1..=rest.len().min(MOST_WORDS)).rfind(|&length| is_known(&rest[..length].concat()));
            // Two may be written as one, as in `SHARED2FREE` or `12t`.
            let mut halves = (1..word.len().min(30)).rev().filter_map(|at| word.split_at_checked(at));
            let halves = halves.find(|&(one, other)| match is_number(one) {
                true => has("sizes", other),
                false => {
                    one.len() > 1 && is_known(one) && is_known(other) && (other.len() > 2 || is_number(other))
                }
            });
            match (length, halves) {
                (None, Some((one, other))) => keys.extend([one, other].map(String::from)),
                _ => keys.push(rest[..length.unwrap_or(1)].concat()),
            }
            rest = &rest[length.unwrap_or(1)..];
        }
        let has_a_noun = keys.iter().any(|key| kind_of(key).is_some() && !describes(key));
        let is_unclear = text.starts_with(['!', '-']) || names("unclear").contains(&words.join("_").as_str());
        let ends_plainly = words.last().is_some_and(|word| has("of any sort", word));
        let mut name = Self { is_unclear, ends_plainly, ..Self::default() };
        for key in keys {
            match kind_of(&key).filter(|_| !(has_a_noun && describes(&key))) {
                Some((list, meaning)) => name.vehicles.push((key, list, meaning)),
                None if describes(&key) => name.descriptions.push(key),
                None => name.unknown.push(key),
            }
        }
        name
    }

    /// What it means, if the dictionary explains all of it.
    pub fn meaning(&self) -> Option<Meaning> {
        let lacks_a_noun = |meaning| meaning == Meaning::MotorTraffic && self.has("sizes");
        // `car_45` is likelier to be for a year than to be a sort of car.
        let is_short_year = |key: &String| key.parse().is_ok_and(|number| (15..100).contains(&number));
        if self.descriptions.iter().any(is_short_year) && !self.has("sizes") {
            return None;
        }
        let is_explained = |meaning| {
            self.unknown.is_empty()
                || (self.ends_plainly && matches!(meaning, Meaning::NoTraffic | Meaning::Buses))
        };
        self.likely_meaning().filter(|&it| is_explained(it) && !self.is_unclear && !lacks_a_noun(it))
    }

    /// What its known words agree on. That tells a class's kind and fills a draft, but never drops or adds a trip.
    pub fn likely_meaning(&self) -> Option<Meaning> {
        use Meaning::{Buses, Cars, LoneDrivers, MotorTraffic, NoTraffic, Pools, SomeCars};
        let mut meanings = self.vehicles.iter().map(|it| it.2);
        if self.has("negations") {
            return None;
        } else if self.has("riders or cars") && self.vehicles.len() > 1 {
            // A `bus passenger` makes no car, and a `taxi passenger` may.
            return (meanings.filter(|it| !matches!(it, NoTraffic | Buses)).count() == 1)
                .then_some(NoTraffic);
        }
        let first = meanings.next()?;
        meanings.try_fold(first, |one, other| match (one, other) {
            _ if one == other => Some(one),
            (MotorTraffic, own) | (own, MotorTraffic) => Some(own),
            (NoTraffic, Buses) | (Buses, NoTraffic) => Some(NoTraffic),
            (Cars, SomeCars) | (SomeCars, Cars) => Some(Cars),
            (Cars, own @ (LoneDrivers | Pools(_))) | (own @ (LoneDrivers | Pools(_)), Cars) => {
                Some(if self.has("joiners") { Cars } else { own })
            }
            _ => None,
        })
    }

    fn parts(&self) -> impl Iterator<Item = &String> {
        self.vehicles.iter().map(|it| &it.0).chain(&self.descriptions).chain(&self.unknown)
    }

    /// As `heavy` does, and `heavy truck` does not.
    fn names_heavy_vehicles(&self) -> bool {
        self.vehicles.iter().any(|it| it.1 == "trucks and buses")
    }

    pub fn has_unknown_words(&self) -> bool {
        !self.unknown.is_empty()
    }

    pub fn has_only_unknown_words(&self) -> bool {
        self.has_unknown_words() && self.vehicles.is_empty() && self.descriptions.is_empty()
    }

    /// Whether any part of it is in this list.
    pub fn has(&self, list: &str) -> bool {
        self.parts().any(|key| has(list, key))
    }

    /// Whether every word is known, and is a vehicle's name or in one of these lists.
    pub fn has_only(&self, lists: &[&str]) -> bool {
        let is_listed =
            |key: &String| lists.iter().any(|&list| has(list, key) || list == "numbers" && is_number(key));
        !self.is_unclear && self.descriptions.iter().chain(&self.unknown).all(is_listed)
    }

    /// Such as `Total auto` or `All motor vehicles`, but neither `All other` nor `All Saints`.
    pub fn is_a_total(&self) -> bool {
        let says_total =
            self.parts().any(|key| has("totals", key) && !["all", "any"].contains(&key.as_str()));
        says_total
            || (self.has("totals") && self.unknown.is_empty() && self.parts().all(|key| key != "other"))
    }

    /// What leaves out some vehicles of its kind, as `heavy` does.
    pub fn narrowing(&self) -> impl Iterator<Item = &str> {
        let parts = self.vehicles.iter().filter(|it| it.1.starts_with("some")).map(|it| &it.0);
        let words = self.descriptions.iter().filter(|key| !HARMLESS.iter().any(|list| has(list, key)));
        parts.chain(words).chain(&self.unknown).map(|key| key.trim_end_matches('s'))
    }

    /// Whether all the vehicles of `part` may be among its own. A class whose name means nothing is of cars.
    pub fn includes(&self, part: &Self) -> bool {
        use Meaning::{Buses, Cars, MotorTraffic, NoTraffic, Pools, Trucks};
        let own = part.likely_meaning();
        let is_of_its_kind = match self.likely_meaning() {
            None => self.is_a_total(),
            Some(MotorTraffic) => true,
            Some(Cars) => !matches!(own, Some(MotorTraffic | Trucks | Buses | NoTraffic)),
            Some(Pools(_)) => matches!(own, Some(Pools(_))),
            Some(Trucks) if own == Some(Buses) || part.names_heavy_vehicles() => self.names_heavy_vehicles(),
            whole => whole == own,
        };
        let is_shared = |word: &str| part.narrowing().any(|own| own == word);
        is_of_its_kind && self.narrowing().all(|word| is_shared(word) || self.is_a_total() && !is_known(word))
    }
}
