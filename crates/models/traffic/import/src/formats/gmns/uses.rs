//! Which classes a list of allowed uses admits, by `use_definition.csv`, `use_group.csv` and common usage.

use std::collections::{BTreeMap, BTreeSet};

use petgraph::unionfind::UnionFind;
use tidewarp_traffic::rules::{Class, Classes, VehicleKind};

use super::links::LinkRow;
use super::open_table;
use crate::formats::input::Folder;
use crate::formats::modes::{Definition, Modes};
use crate::notes::{Kind, Notes};
use crate::problem::{Errors, Located, Result};
use crate::reading::{Meaning, Name, lists};

/// AequilibraE's modes, unless a project defines more: car, transit, walk and bicycle.
const USUAL_LETTERS: &str = "ctwb";

const USES_BY_TYPE: [(&str, &str); 3] = [
    (
        "none",
        "rail light_rail tram subway footway footpath sidewalk crosswalk pedestrian steps cycleway bikeway",
    ),
    ("bus", "busway"),
    ("hov", "hov"),
];

/// Whom a lane is for.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
pub enum Purpose {
    NoTraffic,
    /// Motor vehicles that the demand has none of.
    OtherVehicles,
    /// Of the demand's classes, only its buses.
    Buses,
    Traffic,
}

#[derive(Default)]
pub struct Uses {
    pub modes: Modes,
    groups: BTreeMap<String, String>,
    /// AequilibraE gives each mode a letter, and writes a link's without commas.
    letters: String,
    /// Those of the trips, or else a car.
    classes: Vec<Class>,
    auto_is_all_traffic: bool,
}

impl Uses {
    /// `modes` are those of the settings.
    pub fn read(folder: &Folder, modes: Modes, notes: &mut Notes) -> Result<Self> {
        let mut uses = Self { modes, ..Self::default() };
        if let Some(mut table) = open_table(folder, "use_definition", &["use"], notes)? {
            let [name] = table.required_columns([&["use", "mode_name"]])?;
            let [persons, pce, vot, description, letter] =
                ["persons_per_vehicle", "pce", "vot", "description", "mode_id"]
                    .map(|name| table.column(&[name]));
            table.each_row(|row| {
                let names = [row.required_id(name)?].into_iter().chain(row.text(letter));
                uses.letters.extend(row.text(letter));
                uses.modes.0.push(Definition {
                    names: names.map(String::from).collect(),
                    description: row.text(description).unwrap_or_default().into(),
                    size: row.amount_in(pce)?,
                    occupancy: row.amount_in(persons)?,
                    value_of_time: row
                        .hourly_in(vot)?
                        .filter(|&money| money > 0.0)
                        .map(|money| if row.is_in_cents(vot) == Some(true) { money / 100.0 } else { money }),
                    is_a_tables: false,
                    is_driven: Definition::is_driven_by_size(row.amount_in(pce)?),
                });
                Ok(())
            })?;
        }
        if let Some(mut table) = open_table(folder, "use_group", &["use_group"], notes)? {
            let [name, members] = table.required_columns([&["use_group"], &["uses"]])?;
            table.each_row(|row| {
                let group = uses.groups.entry(row.required_id(name)?.to_lowercase()).or_default();
                *group = format!("{group},{}", row.text(members).unwrap_or_default());
                Ok(())
            })?;
        }
        Ok(uses)
    }

    pub fn are_lettered(&self) -> bool {
        !self.letters.is_empty()
    }

    /// Works out which of these classes each link admits.
    pub fn apply(&mut self, classes: &[Class], rows: &mut [LinkRow], notes: &mut Notes) -> Result<()> {
        let [car, pool] = ["car", "hov3"].map(Class::named);
        self.classes = if classes.is_empty() { vec![car.clone()] } else { classes.into() };
        let mut lists = BTreeMap::<String, Vec<&mut LinkRow>>::new();
        for row in rows {
            let is_its_type =
                |(_, types): &&(&str, &str)| types.split(' ').any(|it| row.types.iter().any(|own| own == it));
            if let Some(&(uses, _)) = USES_BY_TYPE.iter().filter(|_| row.uses.is_empty()).find(is_its_type) {
                notes.tally(
                    Kind::Guess,
                    "links with no allowed_uses, given those that their type implies",
                    row,
                );
                row.uses = uses.into();
            }
            lists.entry(row.uses.clone()).or_default().push(row);
        }
        let ends = lists.iter().map(|(list, rows)| (list.clone(), rows.iter().map(|row| row.ends).collect()));
        self.settle_auto(&ends.collect(), notes);
        let mut errors = Errors::default();
        for (list, mut rows) in lists {
            rows.sort_by_key(|row| row.place().line);
            let Some(admitted) = errors.keep(self.admitted(&list, &*rows[0])) else { continue };
            let (names, is_unused) = (self.names_in(&list), admitted == Classes::NONE);
            let [takes_cars, takes_pools] =
                [&car, &pool].map(|class| names.iter().any(|it| self.admits(it, class)));
            let doubt = if takes_pools && !takes_cars {
                Some("links for car pools only, which stay empty since no class of trips is one")
            } else if !takes_cars
                && names.iter().any(|it| self.modes.defines(it) && self.modes.meaning(it).is_none())
            {
                Some("links that are taken to be closed to cars, since none of their uses is called one")
            } else {
                None
            };
            for row in rows {
                (row.admitted, row.for_cars) = (admitted, !is_unused || takes_cars || takes_pools);
                row.for_traffic = row.for_cars;
                doubt
                    .filter(|_| is_unused)
                    .into_iter()
                    .for_each(|doubt| notes.tally(Kind::Guess, doubt, row));
            }
        }
        errors.finish()
    }

    /// To some tools `auto` is all motor traffic. It must be where no link names trucks, and the links that would be
    /// left to them are the fewer, or fall apart. Each list of uses comes with the ends of its links.
    pub fn settle_auto(&mut self, lists: &BTreeMap<String, Vec<[usize; 2]>>, notes: &mut Notes) {
        let large = Vec::from_iter(self.classes.iter().filter(|class| class.kind != VehicleKind::Car));
        let (mut for_cars, mut for_all) = (0, Vec::new());
        for (list, rows) in lists.iter().filter(|_| !large.is_empty() && !self.auto_is_all_traffic) {
            let names = self.names_in(list);
            let means = |meaning| names.iter().any(|name| self.modes.meaning(name) == Some(meaning));
            if names.is_empty() || means(Meaning::MotorTraffic) {
                for_all.extend(rows.iter().copied());
            } else if means(Meaning::Trucks)
                || large.iter().any(|class| names.iter().any(|it| self.admits(it, class)))
            {
                return;
            } else if means(Meaning::Cars) {
                for_cars += rows.len();
            }
        }
        let mut sizes = vec![0; for_all.iter().flatten().max().map_or(0, |last| last + 1)];
        let mut parts = UnionFind::new(sizes.len());
        for_all.iter().for_each(|&[from, to]| _ = parts.union(from, to));
        for_all.iter().for_each(|&[from, _]| sizes[parts.find(from)] += 1);
        if for_cars > 0 && 2 * sizes.into_iter().max().unwrap_or(0) < for_cars + for_all.len() {
            self.auto_is_all_traffic = true;
            notes.guess(
                "links for cars are open to trucks and buses too, since no link names those, and they would have few \
                 roads (use_group.csv)",
            );
        }
    }

    pub fn all(&self) -> Classes {
        self.classes_where(|_| true)
    }

    pub fn classes(&self) -> &[Class] {
        &self.classes
    }

    fn classes_where(&self, test: impl Fn(&Class) -> bool) -> Classes {
        (0..).zip(&self.classes).filter(|(_, class)| test(class)).map(|(id, _)| id).collect()
    }

    /// An empty list admits all. A use that nothing explains is refused if it could make a difference.
    pub fn admitted(&self, list: &str, at: &impl Located) -> Result<Classes> {
        let names = self.names_in(list);
        let admitted =
            self.classes_where(|class| names.is_empty() || names.iter().any(|it| self.admits(it, class)));
        // A use that is defined beside those of the trips is none of them, whatever it is.
        let defines_cars = || {
            let means_cars = |it: &Definition| {
                matches!(self.modes.meaning(&it.names[0]), Some(Meaning::Cars | Meaning::LoneDrivers))
            };
            self.modes.0.iter().any(means_cars)
                || self.classes.iter().all(|class| self.modes.defines(&class.name))
        };
        let is_known = |name: &str| {
            (self.modes.defines(name) && defines_cars())
                || (self.modes.meaning(name).is_some()
                    && !(self.is_of_some_vehicles(name)
                        && self.classes.iter().any(|class| self.modes.fit(name, class).is_some())))
                || self.groups.contains_key(name)
                || self.classes.iter().any(|class| self.admits(name, class))
        };
        match names.iter().find(|name| !is_known(name) && admitted != self.all()) {
            None => Ok(admitted),
            Some(name) => Err(at.error(
                format!("allowed_uses has `{name}`, and nothing says which vehicles those are"),
                "say what it stands for in use_group.csv, under the headings use_group and uses; or write uses such \
                 as auto, sov, hov2, truck, bus, bike and walk",
            )),
        }
    }

    pub fn purpose(&self, list: &str, at: &impl Located) -> Result<Purpose> {
        let (admitted, names, car) = (self.admitted(list, at)?, self.names_in(list), Class::named("car"));
        let buses = self.classes_where(|class| class.kind == VehicleKind::Bus);
        let has_a_motor = |name: &String| {
            name == "transit"
                || !(self.groups.contains_key(name) || self.modes.meaning(name) == Some(Meaning::NoTraffic))
        };
        let takes_cars = names.is_empty() || names.iter().any(|name| self.admits(name, &car));
        Ok(if takes_cars || admitted.without(buses) != Classes::NONE {
            Purpose::Traffic
        } else if admitted != Classes::NONE {
            Purpose::Buses
        } else if names.iter().any(has_a_motor) {
            Purpose::OtherVehicles
        } else {
            Purpose::NoTraffic
        })
    }

    /// In lower case, with the members of every group.
    fn names_in(&self, list: &str) -> BTreeSet<String> {
        let (mut names, mut lists) = (BTreeSet::new(), vec![list]);
        while let Some(list) = lists.pop() {
            let items =
                list.split([',', ';', '|', '/']).map(|it| it.trim_matches([' ', '[', ']', '\'', '"']));
            for name in
                items.filter(|it| !["", "nan", "NaN"].contains(it)).flat_map(|item| self.spell_out(item))
            {
                let members = self.groups.get(&name);
                lists.extend(names.insert(name).then_some(members).flatten().map(String::as_str));
            }
        }
        names
    }

    /// One name, several with spaces between them, or a letter for each.
    fn spell_out(&self, item: &str) -> Vec<String> {
        let lower = item.to_lowercase();
        let is_made_of =
            |letters: &str| item.chars().all(|it| letters.contains(it) && item.matches(it).count() == 1);
        // `T` and `t` may be different modes.
        let lettered =
            |letter: char| self.modes.0.iter().rev().find(|it| it.names.contains(&letter.to_string()));
        let is_defined = self.modes.defines(&lower)
            || self.groups.contains_key(&lower)
            || self.classes.iter().any(|class| class.name.eq_ignore_ascii_case(item));
        let is_letter = |it: char| USUAL_LETTERS.contains(it) || self.modes.defines(&it.to_string());
        if is_made_of(&self.letters) {
            item.chars().filter_map(lettered).map(|it| it.names[0].to_lowercase()).collect()
        } else if is_defined || lower.ends_with(" free") || self.excepts_a_class(&lower) {
            vec![lower]
        } else if self.modes.meaning(&lower).is_none() && is_made_of(&item.replace(|it| !is_letter(it), "")) {
            let name = |letter: char| {
                if letter == 't' && !self.modes.defines("t") { "transit".into() } else { letter.into() }
            };
            item.chars().map(name).collect()
        } else {
            let words =
                lower.split(|it: char| !it.is_alphanumeric()).filter(|it| !["", "only", "and"].contains(it));
            // `auto_bike` is two uses, and `emergency vehicle` is one.
            let is_a_use = |word: &str| {
                word.len() > 1 && !lists("part of a use", word) && self.modes.sure_meaning(word).is_some()
            };
            if words.clone().next().is_some() && words.clone().all(is_a_use) {
                words.map(String::from).collect()
            } else if self.modes.meaning(&lower).is_some() && !lower.split(' ').any(|word| word == "auto") {
                vec![lower]
            } else {
                lower.split_whitespace().map(String::from).collect()
            }
        }
    }

    /// Such as `no cars`, which is no list of the uses `no` and `cars`.
    fn excepts_a_class(&self, item: &str) -> bool {
        let rest = item.split_whitespace().skip_while(|word| !lists("negations", word));
        let rest = Vec::from_iter(rest.filter(|word| !lists("negations", word))).join(" ");
        !rest.is_empty()
            && self
                .spell_out(&rest)
                .iter()
                .any(|name| self.classes.iter().any(|class| self.admits(name, class)))
    }

    /// Such as `authorized cars`: a word that is not understood may leave out any of them.
    pub fn is_of_some_vehicles(&self, name: &str) -> bool {
        let is_general = matches!(self.modes.meaning(name), Some(Meaning::MotorTraffic | Meaning::Cars));
        let mut harmless = vec!["plain", "totals", "joiners", "for any car"];
        if !is_general {
            harmless.extend(["for any of its kind", "numbers"]);
        }
        // Paying leaves nobody out, unless the trips are classed by it. `car-free` is not about tolls, as `auto_free` is.
        let bars_them =
            is_general && !name.contains("toll") && (name.ends_with(" free") || name.ends_with("-free"));
        if !bars_them && !self.classes.iter().any(|class| Name::new(&class.name).has("paying")) {
            harmless.push("paying");
        }
        let name_is_plain = Name::new(name).has_only(&harmless) || name.len() == 1;
        // A definition says what a name of no meaning stands for, but does not make all cars of `car_permit`.
        let is_explained = self.modes.defines(name) && Name::new(name).likely_meaning().is_none();
        !(is_explained || self.groups.contains_key(name) || name_is_plain)
    }

    fn admits(&self, name: &str, class: &Class) -> bool {
        match self.modes.meaning(name) {
            _ if self.modes.are_alike(name, &class.name) => true,
            meaning if self.groups.contains_key(name) => {
                meaning == Some(Meaning::MotorTraffic) && !self.modes.defines(&class.name)
            }
            Some(Meaning::Cars) if self.auto_is_all_traffic => true,
            _ => self.modes.fit(name, class).is_some() && !self.is_of_some_vehicles(name),
        }
    }
}
