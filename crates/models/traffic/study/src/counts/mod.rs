//! Traffic counts, and how well a loading matches them.

mod file;
mod fit;
mod lane_sums;
mod lanes;
mod other_columns;
mod sites;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use anyhow::{Result, ensure};
use file::Row;
pub use fit::{Fit, Volumes};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use sites::Sites;
use tidewarp::hash::mix;
use tidewarp::{Folder, Scenario, Time};
use tidewarp_import::{Errors, InputError};
use tidewarp_model::format_clock;
use tidewarp_report::Roads;
use tidewarp_traffic::rules::{Class, Classes, VehicleKind};
use tidewarp_traffic::{Link, link_stats_table};

use crate::names::roads_of;

const HOUR_MS: f64 = 3_600_000.0;

#[derive(Serialize, Deserialize)]
pub struct Counts {
    pub(crate) all: Vec<Count>,
    /// The real vehicles that each simulated one stands for.
    expansion: f64,
    /// What the file holds and the counts do without.
    #[serde(skip)]
    unused: Vec<String>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Count {
    /// Empty for a whole screenline.
    pub link_id: String,
    pub screenline: Option<String>,
    pub links: Vec<u32>,
    /// `None` for the whole run.
    pub period: Option<Range<Time>>,
    /// The user's name for them, unless they are all.
    pub class: Option<String>,
    pub classes: Classes,
    pub vehicles: f64,
    pub weight: f64,
    pub is_held_out: bool,
    /// Whether it only adds up others.
    is_a_sum: bool,
}

impl Count {
    pub fn is_fitted(&self) -> bool {
        !self.is_a_sum && !self.is_held_out
    }

    pub fn is_a_test(&self) -> bool {
        !self.is_a_sum && self.is_held_out
    }

    /// It is taken on vehicles an hour.
    pub fn geh(&self, modelled: f64) -> f64 {
        let hours = self.period.as_ref().map_or(1.0, |period| (period.end - period.start) as f64 / HOUR_MS);
        geh(modelled / hours, self.vehicles / hours)
    }
}

impl Counts {
    /// A study's report uses the file of this name in its folder.
    pub const NAME: &str = "counts.csv";

    pub fn warnings(&self) -> impl Iterator<Item = String> {
        self.unused.iter().map(|what| format!("not used: {what}"))
    }

    /// For a study's report.
    pub fn read(file: &str, text: &[u8], scenario: &Scenario) -> Result<Self> {
        let tables = scenario.root()?.get("output").get("tables").or("[link_stats]").list()?;
        ensure!(
            tables.iter().any(|table| table.text().is_ok_and(|name| name == "link_stats")),
            "{file}: counts need `link_stats` among output.tables"
        );
        Self::of(file, text, &roads_of(scenario)?, false).map(|(counts, _)| counts)
    }

    /// These may be of single classes. Unless the file says which are held out, this share of the roads is.
    pub fn for_calibration(file: &str, text: &[u8], scenario: &Scenario, holdout: f64) -> Result<Self> {
        let roads = roads_of(scenario)?;
        ensure!(roads.is_imported(), "only the study of an imported network can be calibrated");
        let (mut counts, says_which) = Self::of(file, text, &roads, true)?;
        // The other direction, or another hour, would give a road's count away.
        let ends = BTreeMap::from_iter(
            roads.links().map(|link| (link.id, [link.from.min(link.to), link.from.max(link.to)])),
        );
        let draw = |count: &Count| {
            let [one, other] = ends[&count.links[0]].map(|end| roads.intersection_name(end));
            [one, other]
                .map(|id| id.bytes().fold(0, |hash, byte| mix(hash ^ u64::from(byte))))
                .into_iter()
                .fold(0, u64::wrapping_add)
        };
        let of_roads = |count: &&mut Count| !says_which && !count.link_id.is_empty() && count.weight > 0.0;
        let draws = BTreeSet::from_iter(counts.all.iter_mut().filter(of_roads).map(|count| draw(count)));
        let first_fitted = draws.iter().nth((holdout * draws.len() as f64) as usize);
        for count in counts.all.iter_mut().filter(of_roads) {
            count.is_held_out = first_fitted.is_none_or(|&first| draw(count) < first);
        }
        ensure!(counts.all.iter().any(Count::is_fitted), "{file}: every count is held out");
        counts.add_sums();
        Ok(counts)
    }

    /// Says too whether any row says if it is held out.
    fn of(file: &str, text: &[u8], roads: &Roads, has_classes: bool) -> Result<(Self, bool)> {
        let mut errors = Errors::default();
        let lasts_a_day = (roads.span.end - roads.span.start) as f64 >= 16.0 * HOUR_MS;
        let (rows, unused) = file::read(file.as_ref(), text, has_classes, lasts_a_day, &mut errors)?;
        let sites = Sites::of(&rows, roads);
        let found = Vec::from_iter(rows.iter().map(|row| {
            let site = row.has_site().then(|| sites.find(row))?;
            let is_needed = row.vehicles.is_some() || row.screenline.is_some() || row.lane.is_some();
            if is_needed { errors.keep(site) } else { site.ok() }
        }));
        let place = |row: &Row, site: &Option<(String, Vec<Link>)>| {
            let (link_id, links) = match site {
                Some((name, links)) => (name.clone(), Vec::from_iter(links.iter().map(|link| link.id))),
                None => {
                    let members =
                        rows.iter().zip(&found).filter(|(other, _)| other.screenline == row.screenline);
                    let members = members.filter_map(|(other, site)| Some((other, &site.as_ref()?.1)));
                    (String::new(), sites.across(row, &Vec::from_iter(members))?)
                }
            };
            if links.is_empty() {
                let fix = "give each of its links a row with the same screenline, which needs no count";
                return Err(row.place.clone().error("no row says which links this screenline crosses", fix));
            }
            Ok((link_id, links))
        };
        let placed = rows.iter().zip(&found).filter(|(row, site)| site.is_some() || !row.has_site());
        let mut counted = BTreeMap::<String, BTreeSet<u32>>::new();
        for (row, site) in placed.clone() {
            if let (Some(class), Ok((_, links))) = (&row.class, place(row, site)) {
                counted.entry(class.to_lowercase()).or_default().extend(links);
            }
        }
        let count = |row: &Row, site: &Option<(String, Vec<Link>)>, vehicles| {
            let (link_id, links) = place(row, site)?;
            let apart = counted.iter().filter(|(_, on)| links.iter().all(|link| on.contains(link)));
            let counted = &BTreeSet::from_iter(apart.map(|(class, _)| class.clone()));
            check_period(row, roads)?;
            let Row { screenline, period, class, weight, is_held_out, .. } = row.clone();
            let (classes, is_held_out) =
                (classes_of(row, counted, roads)?, is_held_out == Some(true) || weight == 0.0);
            Ok(Count {
                link_id,
                screenline,
                links,
                period,
                class,
                classes,
                vehicles,
                weight,
                is_held_out,
                is_a_sum: false,
            })
        };
        let all =
            Vec::from_iter(placed.filter_map(|(row, site)| errors.keep(count(row, site, row.vehicles?))));
        errors.finish()?;
        ensure!(!all.is_empty(), "{file}: there are no counts in it");
        Ok((
            Self { all, expansion: roads.expansion(), unused },
            rows.iter().any(|row| row.is_held_out.is_some()),
        ))
    }

    /// One for each screenline, period and class that links of it were counted in.
    fn add_sums(&mut self) {
        let mut sums = BTreeMap::<_, Count>::new();
        for count in self.all.iter().filter(|count| count.screenline.is_some() && !count.link_id.is_empty()) {
            let key = (
                count.screenline.clone(),
                count.period.clone().map(|it| [it.start, it.end]),
                count.class.clone(),
            );
            let none = || Count {
                link_id: String::new(),
                links: Vec::new(),
                vehicles: 0.0,
                is_a_sum: true,
                ..count.clone()
            };
            let sum = sums.entry(key).or_insert_with(none);
            sum.links.extend(&count.links);
            (sum.vehicles, sum.is_held_out) =
                (sum.vehicles + count.vehicles, sum.is_held_out && count.is_held_out);
        }
        self.all.extend(sums.into_values());
    }

    /// Against the `link_stats` of a results folder, for its page.
    pub(crate) fn fit(self, loading: &Folder) -> Result<Value> {
        let (table, mut volumes) = (link_stats_table(), Volumes::new(&self));
        for part in loading.file_names(&table.name)? {
            let words = tidewarp_rows::read_words(&table, std::fs::read(loading.place(part))?.into())?;
            words.chunks(table.width()).for_each(|row| volumes.add(row));
        }
        let modelled = volumes.by_count();
        let compare = |(count, &modelled): (&Count, &f64)| {
            let name =
                count.screenline.as_ref().filter(|_| count.link_id.is_empty()).unwrap_or(&count.link_id);
            json!({ "link_id": name, "period": count.period, "counted": count.vehicles, "modelled": modelled, "geh": count.geh(modelled) })
        };
        let Fit { share_of_good_geh, rmse, .. } = Fit::of(&self, &modelled, |_| true);
        let counts = Vec::from_iter(self.all.iter().zip(&modelled).map(compare));
        Ok(
            json!({ "share_of_good_geh": share_of_good_geh, "rmse": rmse, "expansion": self.expansion, "counts": counts }),
        )
    }
}

/// It drives as a car does, but a count of cars leaves it out.
fn is_told_from_cars(class: &Class) -> bool {
    let names = ["lgv", "lcv", "van", "goods", "commercial", "delivery", "motorcycle", "motorbike"];
    let name = class.name.to_lowercase();
    let has = |names: &[&str]| {
        name.split(|c: char| !c.is_alphabetic()).any(|word| names.contains(&word.trim_end_matches('s')))
    };
    class.kind == VehicleKind::Car && has(&names) && !has(&["car", "auto"])
}

/// All classes of that kind which are not `counted` apart on the same links, or else the class of that name.
fn classes_of(row: &Row, counted: &BTreeSet<String>, roads: &Roads) -> Result<Classes, InputError> {
    let Some(name) = &row.class else { return Ok(Classes::ALL) };
    let kind = match name.to_lowercase().as_str() {
        "car" | "cars" | "auto" | "autos" => Some(VehicleKind::Car),
        "truck" | "trucks" | "hgv" => Some(VehicleKind::Truck),
        "bus" | "buses" => Some(VehicleKind::Bus),
        _ => None,
    };
    let is_meant = |class: &Class| {
        class.name.eq_ignore_ascii_case(name)
            || (Some(class.kind) == kind
                && !is_told_from_cars(class)
                && !counted.contains(&class.name.to_lowercase()))
    };
    Some(roads.rules.classes_where(is_meant)).filter(|&it| it != Classes::NONE).ok_or_else(|| {
        let names = Vec::from_iter(roads.rules.classes.iter().map(|class| class.name.as_str()));
        row.place.clone().error(
            format!("no trips are of the class `{name}`"),
            format!("give one of {}, or all", names.join(", ")),
        )
    })
}

/// It must be made of whole bins.
fn check_period(row: &Row, roads: &Roads) -> Result<(), InputError> {
    let (Range { start, end }, bin_ms) = (roads.span.clone(), roads.bin_ms);
    let is_edge =
        |time: Time| (start..end).contains(&time) && (time - start).is_multiple_of(bin_ms) || time == end;
    match &row.period {
        Some(period) if period.is_empty() || !is_edge(period.start) || !is_edge(period.end) => {
            let [from, to, start, end] = [period.start, period.end, start, end].map(format_clock);
            let fix = format!(
                "give to after from, both between {start} and {end}, at multiples of output.bin ({} s)",
                bin_ms / 1000
            );
            Err(row.place.clone().error(format!("the count is for {from}-{to}"), fix))
        }
        _ => Ok(()),
    }
}

/// Of two flows in vehicles an hour.
fn geh(modelled: f64, counted: f64) -> f64 {
    (2.0 * (modelled - counted).powi(2) / (modelled + counted).max(f64::MIN_POSITIVE)).sqrt()
}
