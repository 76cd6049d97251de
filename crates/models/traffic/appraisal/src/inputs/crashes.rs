//! `crashes.csv`, with the rates on each type of road, and `link_types.csv`, which says what type a link is.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::path::Path;

use tidewarp_import::{InputError, Located, Place, Table};

use super::severities::includes_others;
use super::{ALL, amount_in, by_distance, each_row, listing, name_in};
use crate::Warnings;

pub struct Crashes {
    place: Place,
    /// By the type of road and then by severity, both in lower case.
    pub types: BTreeMap<String, BTreeMap<String, Risk>>,
    /// By `link_id`. These come before the types that the import kept.
    stated_types: HashMap<String, String>,
}

#[derive(Clone, Copy)]
pub struct Risk {
    pub per_vehicle_metre: f64,
    pub cost_each: f64,
}

impl Crashes {
    pub fn read(file: &Path, link_types: Option<&Path>, warnings: &mut Warnings) -> Result<Self, InputError> {
        let mut table = Table::open(file, &["facility_type"], None)?;
        let [kind, severity, cost] =
            table.required_columns([&["facility_type"], &["severity"], &["cost_each"]])?;
        let (rate, distance) = by_distance(&mut table, "per_million_vehicle")?;
        let mut types = BTreeMap::<_, BTreeMap<_, _>>::new();
        each_row(&mut table, warnings, |row| {
            let per_vehicle_metre = amount_in(row, rate)? / 1e6 / distance.metres;
            let risk = Risk { per_vehicle_metre, cost_each: amount_in(row, cost)? };
            let own = types.entry(row.required_id(kind)?.to_lowercase()).or_default();
            match own.insert(name_in(row, severity)?.to_lowercase(), risk) {
                Some(_) => Err(row.error("another row has this type and severity", "keep one of them")),
                None => Ok(()),
            }
        })?;
        for (name, own) in types.iter().filter(|(_, own)| own.len() > 1) {
            if let Some(total) = own.keys().find(|severity| includes_others(severity, own)) {
                let problem = format!("on `{name}`, the severity `{total}` may add up the others");
                return Err(Place::whole(file)
                    .error(problem, "delete its row, or rename it if it is a kind of its own"));
            }
        }
        let severities = BTreeSet::from_iter(types.values().flat_map(BTreeMap::keys));
        for (name, own) in types.iter().filter(|(_, own)| own.len() < severities.len()) {
            let lacking = listing(severities.iter().filter(|&&it| !own.contains_key(it)));
            warnings.add(format!(
                "{} has no row for {lacking} on `{name}`, so none are counted there.",
                file.display()
            ));
        }
        let stated_types = link_types.map(read_link_types).transpose()?.unwrap_or_default();
        Ok(Self { place: Place::whole(file), types, stated_types })
    }

    /// `imported` is what the import kept, which may be nothing.
    pub fn type_of<'a>(&'a self, link_id: &str, imported: &'a str) -> &'a str {
        self.stated_types.get(link_id).map_or(imported, String::as_str)
    }

    /// The type whose rows count for a link of this type.
    pub fn rated_as(&self, link_id: &str, own: &str) -> Result<&str, InputError> {
        let rated = self.types.get_key_value(own).or(self.types.get_key_value(ALL));
        rated.map(|(name, _)| name.as_str()).ok_or_else(|| match own {
            "" => self.place.clone().error(
                format!("traffic changes on the link `{link_id}`, which has no facility_type"),
                "give it one in link_types.csv, under the headings link_id,facility_type, or add rows for `all`",
            ),
            _ => self.place.clone().error(
                format!("no row is for `{own}`, the type of the link `{link_id}`"),
                "add rows for it, or for `all`",
            ),
        })
    }

    /// Rows for a misspelt type, or types for a misspelt link, would be passed over.
    pub fn check_unused(
        &self,
        types: &BTreeSet<String>,
        has_link: impl Fn(&str) -> bool,
        warnings: &mut Warnings,
    ) -> Result<(), InputError> {
        let unused = Vec::from_iter(self.types.keys().filter(|&name| name != ALL && !types.contains(name)));
        if !unused.is_empty() {
            let known = listing(types.iter().filter(|name| !name.is_empty()));
            let known = if known.is_empty() {
                "have no types; link_types.csv can give them".into()
            } else {
                format!("are {known}")
            };
            // They may be meant for links that would take other rates.
            if self.types.contains_key(ALL) && types.iter().any(|name| !self.types.contains_key(name)) {
                return Err(self.place.clone().error(
                    format!(
                        "the rows for {} fit no link, while some links take those for `all`",
                        listing(unused)
                    ),
                    format!("correct the type, or delete its rows. The links {known}"),
                ));
            }
            warnings.add(format!(
                "The rows of {} for {} fit no link. The links {known}.",
                self.place,
                listing(unused)
            ));
        }
        let strays = BTreeSet::from_iter(self.stated_types.keys().filter(|id| !has_link(id)));
        if let Some(first) = strays.first() {
            warnings.add(format!(
                "{} of the links that are given a type are in no run, such as `{first}`.",
                strays.len()
            ));
        }
        Ok(())
    }
}

/// It may be the network's own table of links, so other columns are passed over.
fn read_link_types(file: &Path) -> Result<HashMap<String, String>, InputError> {
    let (mut table, mut types) = (Table::open(file, &["link_id"], None)?, HashMap::new());
    let [link, kind] = table.required_columns([&["link_id"], &["facility_type"]])?;
    table.each_row(|row| {
        let Some(own) = row.id(kind).map(str::to_lowercase) else { return Ok(()) };
        match types.insert(row.required_id(link)?.to_owned(), own.clone()) {
            Some(other) if other != own => {
                Err(row.error(format!("another row calls this link `{other}`"), "keep one of them"))
            }
            _ => Ok(()),
        }
    })?;
    Ok(types)
}
