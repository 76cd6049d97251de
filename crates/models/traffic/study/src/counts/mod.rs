//! Traffic counts, and how well a loading matches them.

mod aims;
mod carriageways;
mod columns;
mod directions;
mod file;
mod fit;
mod lane_sums;
mod lanes;
mod other_columns;
mod screenlines;
mod sites;
mod source;
mod stamps;
mod sums;
mod tally;
mod titles;

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::path::Path;

pub use aims::Aim;
use anyhow::{Result, ensure};
use carriageways::Carriageways;
use file::{Model, Read, Row};
pub use fit::{Fit, GOOD_GEH, Volumes, share};
pub use screenlines::Crossing;
use serde::{Deserialize, Serialize};
use sites::Sites;
pub use sites::links_at;
pub use source::CountsFile;
pub use tally::{Flow, MOST_HOURS_JUDGED, by_road_and_hour, grouped, hourly_total, once_each};
use tidewarp::hash::mix;
use tidewarp::{Scenario, Time};
use tidewarp_import::reading::{is_told_from_cars, lists};
use tidewarp_import::{BadName, Errors, InputError, Place, TripCounts};
use tidewarp_model::format_clock;
use tidewarp_report::Roads;
use tidewarp_traffic::Link;
use tidewarp_traffic::rules::{Class, Classes, VehicleKind};

use crate::names::{links_named, roads_of};

const HOUR: Time = 3_600_000;
const HOUR_MS: f64 = HOUR as f64;
const QUARTER_MS: Time = 900_000;
const DAY: Time = 86_400_000;
/// Stands for the period of a count that has none. It holds all real ones.
const WHOLE_RUN: Range<Time> = 0..1 << 40;
/// So many hours are taken for a whole day.
const DAY_HOURS: f64 = 16.0;

#[derive(Serialize, Deserialize)]
pub struct Counts {
    pub(crate) all: Vec<Count>,
    /// The real vehicles that each simulated one stands for.
    expansion: f64,
    /// How the file was read, and what it holds that the counts do without.
    #[serde(skip)]
    notes: Vec<String>,
    /// The links that each screenline crosses, whether or not they have counts.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    screenlines: BTreeMap<String, BTreeSet<u32>>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Count {
    /// Empty for a whole screenline.
    pub link_id: String,
    pub screenline: Option<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub group: Option<String>,
    pub links: Vec<u32>,
    /// `None` for the whole run.
    pub period: Option<Range<Time>>,
    /// Those in which the trips leave, if it is for the whole run.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    run_hours: Option<f64>,
    /// The run is of a whole day that begins after the period does, so the same hours of the next day count too.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    wraps: bool,
    /// The user's name for them, unless they are all.
    pub class: Option<String>,
    pub classes: Classes,
    pub vehicles: f64,
    /// How many days' counts it is the mean of.
    #[serde(skip, default = "one_day")]
    days: f64,
    pub weight: f64,
    pub is_held_out: bool,
    /// Whether it only adds up others, and is kept for its screenline's sake.
    pub is_a_sum: bool,
    /// For a calibration, in place of its own figure and weight.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    aim: Option<Aim>,
}

fn one_day() -> f64 {
    1.0
}

impl Count {
    pub fn is_fitted(&self) -> bool {
        !self.is_a_sum && !self.is_held_out
    }

    pub fn aim(&self) -> Aim {
        self.aim.unwrap_or(Aim {
            vehicles: self.vehicles,
            weight: if self.is_fitted() { self.weight } else { 0.0 },
        })
    }

    pub fn is_a_test(&self) -> bool {
        !self.is_a_sum && self.is_held_out
    }

    /// The times of the run that it is for. There are none if it is for all.
    pub fn periods(&self) -> impl Iterator<Item = Range<Time>> {
        let next_day = self.period.clone().filter(|_| self.wraps).map(|it| it.start + DAY..it.end + DAY);
        self.period.clone().into_iter().chain(next_day)
    }

    pub fn covers(&self, time: Time) -> bool {
        self.period.is_none() || self.periods().any(|period| period.contains(&time))
    }

    pub fn hours(&self) -> f64 {
        self.period.as_ref().map(hours_of).or(self.run_hours).unwrap_or(1.0)
    }

    fn times(&self) -> Range<Time> {
        self.period.clone().unwrap_or(WHOLE_RUN)
    }

    /// How many links it counts, for how long.
    fn extent(&self) -> u64 {
        self.links.len() as u64 * (self.times().end - self.times().start)
    }

    /// Where it was made, and of which vehicles.
    fn subject(&self) -> (BTreeSet<u32>, Option<String>) {
        (self.links.iter().copied().collect(), self.class.as_ref().map(|class| class.to_lowercase()))
    }

    /// It is taken on vehicles an hour.
    pub fn geh(&self, modelled: f64) -> f64 {
        geh(modelled / self.hours(), self.vehicles / self.hours())
    }
}

impl Counts {
    pub fn notes(&self) -> &[String] {
        &self.notes
    }

    /// For a study's report.
    pub fn read(source: &CountsFile, scenario: &Scenario) -> Result<Self> {
        check_for_link_stats(&source.path, scenario)?;
        Ok(Self::of(source, scenario, &roads_of(scenario)?, false)?.0)
    }

    /// These may be of single classes. Unless the file says which are held out, this share of the roads is.
    pub fn for_calibration(source: &CountsFile, scenario: &Scenario, holdout: f64) -> Result<Self> {
        let (file, roads) = (source.path.display(), roads_of(scenario)?);
        ensure!(roads.is_imported(), "only the study of an imported network can be calibrated");
        let (mut counts, says_which) = Self::of(source, scenario, &roads, true)?;
        let draw = road_draws(&roads);
        let of_roads = |count: &&mut Count| !says_which && !count.link_id.is_empty() && count.weight > 0.0;
        let draws = BTreeSet::from_iter(counts.all.iter_mut().filter(of_roads).map(|count| draw(count)));
        let first_fitted = draws.iter().nth((holdout * draws.len() as f64) as usize);
        for count in counts.all.iter_mut().filter(of_roads) {
            count.is_held_out = first_fitted.is_none_or(|&first| draw(count) < first);
        }
        ensure!(counts.all.iter().any(Count::is_fitted), "{file}: every count is held out");
        aims::settle(&mut counts.all, roads.rules.classes_where(|_| true));
        Ok(counts)
    }

    /// Says too whether any row says if it is held out.
    fn of(
        source: &CountsFile,
        scenario: &Scenario,
        roads: &Roads,
        has_classes: bool,
    ) -> Result<(Self, bool)> {
        let mut errors = Errors::default();
        let lasts_a_day = hours_of(&roads.span) >= DAY_HOURS;
        let departures = LazyCell::new(|| departures(scenario, roads));
        let knows_class = |name: &str| classes_named(name, &BTreeSet::new(), roads) != Classes::NONE;
        let links_among = |names| {
            let found = links_named(roads, names).into_iter();
            found
                .filter(|(_, links)| !matches!(links, Err(BadName::Unknown(_))))
                .map(|(name, _)| name)
                .collect()
        };
        let (knows_class, links_among) = (&knows_class, &links_among);
        let model =
            Model { has_classes, knows_class, links_among, lasts_a_day, departures: &|| departures.clone() };
        let Read { mut rows, reading, mut warnings } = file::read(source, &model, &mut errors)?;
        warnings.extend(leave_out_other_hours(&mut rows, roads, &model));
        let sites = Sites::of(&rows, roads);
        let found = Vec::from_iter(rows.iter().map(|row| {
            let site = row.has_site().then(|| sites.find(row))?;
            let is_needed = row.vehicles.is_some() || row.screenline.is_some() || row.lane.is_some();
            if is_needed { errors.keep(site) } else { site.ok() }
        }));
        let unusable = leave_out_half_roads(&mut rows, &found, roads);
        warnings.extend(unusable.clone());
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
        // A screenline's own counts say nothing of what its links' counts leave out.
        let mut counted = [(); 2].map(|()| BTreeMap::<String, BTreeSet<u32>>::new());
        for (row, site) in placed.clone() {
            if let (Some(class), Ok((_, links))) = (&row.class, place(row, site)) {
                for counted in &mut counted[usize::from(site.is_none())..] {
                    counted.entry(class.to_lowercase()).or_default().extend(&links);
                }
            }
        }
        let count = |row: &Row, site: &Option<(String, Vec<Link>)>, vehicles| {
            let (link_id, links) = place(row, site)?;
            let apart = counted[usize::from(site.is_none())]
                .iter()
                .filter(|(_, on)| links.iter().all(|link| on.contains(link)));
            let counted = &BTreeSet::from_iter(apart.map(|(class, _)| class.clone()));
            let wraps = check_period(row, roads, &model)?;
            let Row { screenline, group, period, class, weight, is_held_out, .. } = row.clone();
            let (classes, is_held_out) =
                (classes_of(row, counted, roads)?, is_held_out == Some(true) || weight == 0.0);
            Ok(Count {
                link_id,
                screenline,
                group,
                links,
                run_hours: period.is_none().then(|| hours_of(&departures).max(1.0)),
                period,
                wraps,
                class,
                classes,
                vehicles,
                days: one_day(),
                weight,
                is_held_out,
                is_a_sum: false,
                aim: None,
            })
        };
        let mut screenlines = BTreeMap::<_, BTreeSet<_>>::new();
        for (row, site) in placed.clone() {
            if let (Some(name), Some((_, links))) = (&row.screenline, site) {
                screenlines.entry(name.clone()).or_default().extend(links.iter().map(|link| link.id));
            }
        }
        let mut all =
            Vec::from_iter(placed.filter_map(|(row, site)| errors.keep(count(row, site, row.vehicles?))));
        errors.finish()?;
        warnings.extend(sums::leave_out(&mut all, &Place::whole(&source.path)));
        let read = reading.in_words(&source.name()).into_iter().map(|line| format!("read: {line}"));
        let notes = read.chain(warnings.iter().map(|warning| format!("warning: {warning}"))).collect();
        let [start, end] = [model.hours(roads).start, model.hours(roads).end].map(format_clock);
        ensure!(
            !all.is_empty(),
            "{}: there are no counts in it for the modelled hours, {start}-{end}{}",
            source.path.display(),
            unusable.map(|warning| format!("; {warning}")).unwrap_or_default()
        );
        Ok((
            Self { all, expansion: roads.expansion(), notes, screenlines },
            rows.iter().any(|row| row.is_held_out.is_some()),
        ))
    }

    /// `modelled` has a figure for each count.
    pub fn flows(&self, modelled: &[f64]) -> Vec<Flow> {
        self.all
            .iter()
            .zip(modelled)
            .map(|(count, &modelled)| Flow { count: count.clone(), modelled })
            .collect()
    }
}

/// Gives the same random number to all the counts of a road. The other direction, or another hour, would give a count away.
pub fn road_draws(roads: &Roads) -> impl Fn(&Count) -> u64 {
    let ends = BTreeMap::from_iter(
        roads.links().map(|link| (link.id, [link.from.min(link.to), link.from.max(link.to)])),
    );
    move |count| {
        let ids = ends[&count.links[0]].map(|end| roads.intersection_name(end));
        let draws = ids.map(|id| id.bytes().fold(0, |hash, byte| mix(hash ^ u64::from(byte))));
        draws.into_iter().fold(0, u64::wrapping_add)
    }
}

fn holds(outer: &Range<Time>, inner: &Range<Time>) -> bool {
    outer.start <= inner.start && inner.end <= outer.end
}

fn hours_of(period: &Range<Time>) -> f64 {
    (period.end - period.start) as f64 / HOUR_MS
}

pub fn check_for_link_stats(file: &Path, scenario: &Scenario) -> Result<()> {
    let tables = scenario.root()?.get("output").get("tables").or("[link_stats]").list()?;
    ensure!(
        tables.iter().any(|table| table.text().is_ok_and(|name| name == "link_stats")),
        "{}: counts and journeys need `link_stats` among output.tables",
        file.display()
    );
    Ok(())
}

/// The whole bins in which trips leave, or quarters of an hour if those are shorter.
pub fn departures(scenario: &Scenario, roads: &Roads) -> Range<Time> {
    let (times, step) =
        (TripCounts::of(scenario).and_then(|trips| trips.departures), roads.bin_ms.min(QUARTER_MS));
    let edge_before = |time: Time| time - (time - roads.span.start) % step;
    times.map_or(roads.span.clone(), |[first, last]| {
        edge_before(first)..roads.span.end.min(edge_before(last) + step)
    })
}

/// Whether a survey's period has a quarter of the clock's hour in which no trips leave. A day's may end in the evening.
pub fn overruns(period: &Range<Time>, &Range { start, end }: &Range<Time>) -> bool {
    hours_of(&(start..end.max(start))) < DAY_HOURS
        && (period.start < start - start % QUARTER_MS || period.end > end.next_multiple_of(QUARTER_MS))
}

/// A day's counts may be given for a morning's trips. Those that are left out may still say which links a screenline
/// crosses. Gives a warning.
fn leave_out_other_hours(rows: &mut Vec<Row>, roads: &Roads, model: &Model) -> Option<String> {
    rows.iter().find(|row| row.period.is_some())?;
    let (Range { start, end }, mut outside) = (model.hours(roads), 0);
    rows.retain_mut(|row| {
        let is_apart = |it: &Range<Time>| !it.is_empty() && (it.end <= start || it.start >= end);
        let wraps = check_period(row, roads, model).ok();
        let is_beyond = row.vehicles.is_some()
            && row.period.as_ref().is_some_and(|period| {
                is_apart(period) && wraps != Some(true)
                    || wraps == Some(false) && overruns(period, &(start..end))
            });
        if is_beyond {
            (row.vehicles, outside) = (None, outside + 1);
        }
        !is_beyond || (row.screenline.is_some() && row.has_site())
    });
    let [start, end] = [start, end].map(format_clock);
    (outside > 0).then(|| {
        format!("not used: counts wholly or partly outside the modelled hours, {start}-{end}: {outside}")
    })
}

/// A divided road's other carriageway has nodes of its own, so nothing says which it is. Gives a warning.
fn leave_out_half_roads(
    rows: &mut [Row],
    found: &[Option<(String, Vec<Link>)>],
    roads: &Roads,
) -> Option<String> {
    let (mut names, mut are_divided) = (Vec::new(), BTreeMap::new());
    let carriageways = LazyCell::new(|| Carriageways::of(roads));
    for (row, (name, links)) in
        rows.iter_mut().zip(found).filter_map(|(row, site)| Some((row, site.as_ref()?)))
    {
        // `Total` is all that a road has, which on a one-way street is one direction.
        let mut is_divided =
            || *are_divided.entry(links[0].id).or_insert_with(|| carriageways.has_a_twin(&links[0]));
        if links.iter().all(|link| link.from == links[0].from && link.from != link.to)
            && directions::direction_of(row).is_some_and(|it| {
                directions::names_two_ways(&it) || directions::is_whole_road(&it) && is_divided()
            })
            && row.vehicles.take().is_some()
        {
            names.push(name);
        }
    }
    let (first, number) = (names.first()?, names.len());
    Some(format!(
        "not used: counts of both directions on a link with no way back, such as `{first}`: {number}. If the road is one-way, leave the \
         direction blank. If it is divided, give each carriageway its own count, or count the two as a screenline"
    ))
}

/// All classes of that kind which are not `counted` apart on the same links, or else the class of that name.
fn classes_named(name: &str, counted: &BTreeSet<String>, roads: &Roads) -> Classes {
    let kinds = [("cars", VehicleKind::Car), ("trucks", VehicleKind::Truck), ("buses", VehicleKind::Bus)];
    let kind = kinds.into_iter().find(|(list, _)| lists(list, name)).map(|(_, kind)| kind);
    let is_meant = |class: &Class| {
        class.name.eq_ignore_ascii_case(name)
            || (Some(class.kind) == kind
                && !is_told_from_cars(class)
                && !counted.contains(&class.name.to_lowercase()))
    };
    roads.rules.classes_where(is_meant)
}

fn classes_of(row: &Row, counted: &BTreeSet<String>, roads: &Roads) -> Result<Classes, InputError> {
    let Some(name) = &row.class else { return Ok(Classes::ALL) };
    Some(classes_named(name, counted, roads)).filter(|&it| it != Classes::NONE).ok_or_else(|| {
        let names = Vec::from_iter(roads.rules.classes.iter().map(|class| class.name.as_str()));
        row.place.clone().error(
            format!("no trips are of the class `{name}`"),
            format!(
                "give one of {}, or all; or state its class, or that it is \"ignored\", in counts.toml",
                names.join(", ")
            ),
        )
    })
}

/// It must be made of whole bins. Says whether its hours before the run's start are those of the next day.
fn check_period(row: &Row, roads: &Roads, model: &Model) -> Result<bool, InputError> {
    let (Range { start, end }, bin_ms) = (roads.span.clone(), roads.bin_ms);
    let is_edge =
        |time: Time| (start..end).contains(&time) && (time - start).is_multiple_of(bin_ms) || time == end;
    let is_early =
        |period: &Range<Time>| !period.is_empty() && period.start < start && period.end - period.start <= DAY;
    // Few trips leave at night, so the last hour of the model's day may have none.
    let has_the_next_day =
        |period: &Range<Time>| (model.departures)().end + HOUR >= period.end.min(start) + DAY;
    let is_an_edge_then = |time: Time| is_edge(time) || is_edge(time + DAY);
    match &row.period {
        Some(period)
            if is_early(period)
                && has_the_next_day(period)
                && [period.start, period.end].map(is_an_edge_then) == [true; 2] =>
        {
            Ok(true)
        }
        Some(period) if period.is_empty() || !is_edge(period.start) || !is_edge(period.end) => {
            let [from, to, start, end] = [period.start, period.end, start, end].map(format_clock);
            let fix = format!(
                "give to after from, both between {start} and {end}, at multiples of output.bin ({} s)",
                bin_ms / 1000
            );
            Err(row.place.clone().error(format!("the count is for {from}-{to}"), fix))
        }
        _ => Ok(false),
    }
}

/// Of two flows in vehicles an hour.
pub fn geh(modelled: f64, counted: f64) -> f64 {
    (2.0 * (modelled - counted).powi(2) / (modelled + counted).max(f64::MIN_POSITIVE)).sqrt()
}
