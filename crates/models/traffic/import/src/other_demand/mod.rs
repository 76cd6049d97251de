//! Another table of demand for an imported network, as the trips that it adds to the import's and those that it lacks.
//! `journal/responding-demand.md` has the reasons.

mod common_factor;
mod coverage;
mod pivot;
mod saved;
mod table;

use std::path::Path;

use serde::{Deserialize, Serialize};
use tidewarp_model::hash::mix;
use tidewarp_model::{LpId, Scenario, Time};
use tidewarp_traffic::Settings;
use tidewarp_traffic::rules::{ClassId, Classes};

use self::coverage::Coverage;
use self::pivot::Known;
pub use self::saved::SavedTables;
use self::saved::Terms;
use self::table::{Setting, Table, is_calibrated};
use crate::clones::Clones;
use crate::compiled::{Compiled, FIRST_ADDED_TRIP, FIRST_SKIPPED_TRIP, Unrouted};
use crate::demand::Period;
use crate::network::open;
use crate::notes::file_name;
use crate::od_table::{Volume, Zone};
use crate::problem::{Place, Result};
use crate::provenance::Provenance;
use crate::roads::id_order;
use crate::units::LATEST;
use crate::zoning::Zoning;

/// A table with so many times more or fewer trips is of another period or scale, or has only the cells that change.
const MOST_FACTOR: f64 = 3.0;
/// Few projects change more than this share of a network's trips.
const USUAL_SHARE: f64 = 0.1;

/// Both lists are in the order of their origins.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct TripChanges {
    pub dropped: Vec<DroppedTrip>,
    pub added: Vec<AddedTrips>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct DroppedTrip {
    pub origin: LpId,
    pub trip: u32,
}

/// Trips that are alike.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct AddedTrips {
    pub origin: LpId,
    pub destination: LpId,
    pub class: ClassId,
    /// The start and the length of the time in which they leave.
    pub period: [u32; 2],
    /// How many were added before them.
    pub first: u32,
    pub trips: u32,
    /// Whether only the project gives them a way.
    pub are_connected: bool,
}

impl AddedTrips {
    /// When each leaves, and its number in a network of so many classes.
    pub fn departures(self, classes: usize, seed: u64) -> impl Iterator<Item = (Time, u32)> {
        let [start, length] = self.period;
        (0..self.trips).filter_map(move |place| {
            let trip = added_trip((self.first + place).into(), self.class, classes)?;
            Some((Period { start, length }.moment(place, self.trips, mix(mix(seed) ^ u64::from(trip))), trip))
        })
    }
}

/// The number of a trip that the import lacks, which tells its class. `None` if there are too many.
pub fn added_trip(serial: u64, class: ClassId, classes: usize) -> Option<u32> {
    let number = u64::from(FIRST_ADDED_TRIP) + serial * classes.max(1) as u64 + u64::from(class);
    u32::try_from(number).ok().filter(|&number| number < FIRST_SKIPPED_TRIP)
}

/// What [`added_trip`] made this number of, if it is one of those.
pub fn serial_of_added(trip: u32, classes: usize) -> Option<u32> {
    (FIRST_ADDED_TRIP..FIRST_SKIPPED_TRIP)
        .contains(&trip)
        .then(|| (trip - FIRST_ADDED_TRIP) / classes.max(1) as u32)
}

/// A table as it was read.
pub struct OtherDemand {
    pub changes: TripChanges,
    /// How each column and label was read.
    pub reading: Vec<String>,
    pub warnings: Vec<String>,
    /// How many of the added trips the import skipped for want of a route.
    pub unrouted: u64,
    /// A class whose cells all differ from the imported table's by one factor, and that factor.
    pub common_factor: Option<(String, f64)>,
}

impl OtherDemand {
    /// The scenario's trips change by the difference between the table at `path` and a base. That is the one at `base`, or
    /// else the imported one, from the contents of [`SavedTables::FILE`]. Each path is a table, or a list of them, as for
    /// an import. The scenario has all its trips.
    pub fn read(path: &Path, base: Option<&Path>, saved: Option<&[u8]>, scenario: &Scenario) -> Result<Self> {
        let damaged = |problem: &dyn ToString| {
            Place::whole(path).error(problem.to_string(), "import the network again")
        };
        let root = scenario.root().map_err(|error| damaged(&error))?;
        let file = open(&root).map_err(|error| damaged(&error))?;
        let provenance = Provenance::read(&root).map_err(|error| damaged(&error))?;
        let settings @ Settings { start, end, .. } =
            Settings::read(&root).map_err(|error| damaged(&error))?;
        if Clones::read(&root, &file, &settings).map_err(|error| damaged(&error))?.exist() {
            let fix =
                "import the demand with --demand-scale in place of `network.clones`, or use --elasticity";
            return Err(Place::whole(path).error("the study's trips have clones, which no table lists", fix));
        }
        let (labels, zoning) = file.labels().map_err(|problem| damaged(&problem))?;
        let mut roads = file.roads().map_err(|problem| damaged(&problem))?;
        roads.name_nodes(labels.intersections.into_iter().map(|it| it.id));
        let (zones, ranks) = zones_of(&zoning);
        let known =
            known_trips(&file, &zoning, &ranks, roads.rules.classes.len().max(1)).ok_or_else(|| {
                let fix = "import the study's demand as a table of zones, or use --elasticity";
                Place::whole(path)
                    .error("the study's trips have no zones that this table could be matched to", fix)
            })?;

        let (terms, imported) = saved.and_then(|bytes| SavedTables::unpack(bytes, &file)).unzip();
        let terms = match terms {
            Some(terms) => terms,
            None if base.map(is_calibrated).transpose()? == Some(true) => Terms::default(),
            None => Terms::noted_in(provenance),
        };
        let mut setting = Setting { roads, zones, span: hull(known.iter().map(|it| it.period)), terms };
        let mut base = base.map(|base| setting.read(base)).transpose()?;
        let before = match &mut base {
            Some(base) => Some(std::mem::take(&mut base.volumes)),
            None => imported.and_then(|cells| cells.volumes(|zone| ranks.get(zone as usize).copied())),
        };
        let before = before.ok_or_else(|| {
            let problem = format!(
                "the study has no {} of its own to set this table against, as one has none that was calibrated, or imported by an earlier release",
                SavedTables::FILE
            );
            Place::whole(path).error(problem, "give the table that has no project, in the same form, as --base-demand")
        })?;
        let table = setting.read(path)?;
        let all = hull(before.iter().map(|it| it.period).chain([setting.span]));
        let coverage = Coverage::of(&table, &known, all);
        let Table { place, volumes, classes, mut reading, mut warnings, .. } = table;
        let imported = if base.is_none() { all } else { setting.span };
        check_times(&volumes, [imported, Period::new(start.min(LATEST)..end.min(LATEST))], &place)?;

        let before = pivot::in_periods_of(&volumes, before, &coverage);
        let (mut totals, mut others) = (vec![[0.0; 2]; Classes::MOST], 0);
        before.iter().for_each(|it| totals[usize::from(it.class)][1] += it.trips);
        for it in &known {
            match coverage.has(it.class, Period { start: it.depart, length: 0 }) {
                true => totals[usize::from(it.class)][0] += 1.0,
                false => others += 1,
            }
        }
        if others > 0 {
            warnings.push(format!(
                "{} has only trips of {}, so the study's {others} other trips stay as they are.",
                file_name(path),
                coverage.in_words(|class| setting.name_of(class)),
            ));
        }
        let [studied, listed] = [0, 1].map(|case| totals.iter().map(|it| it[case]).sum::<f64>());
        let mut scales = vec![1.0; Classes::MOST];
        if let Some(base) = &mut base {
            if let Some(&lacking) = classes.iter().find(|class| !base.classes.contains(class)) {
                let problem =
                    format!("it has no trips of {}, and {} has", setting.name_of(lacking), file_name(path));
                return Err(base.place.clone().error(problem, "give both tables the same classes"));
            }
            warnings.extend(base.warnings.drain(..).chain(check_total(
                [listed, studied],
                &base.place,
                ["base", "study"],
            )?));
            warnings.dedup();
            reading.append(&mut base.reading);
            let scale =
                |&[studied, listed]: &[f64; 2]| if studied * listed > 0.0 { studied / listed } else { 1.0 };
            scales = totals.iter().map(scale).collect();
        }
        let (total, against) =
            (volumes.iter().map(|it| it.trips).sum(), if base.is_some() { "base" } else { "study" });
        warnings.extend(check_total([total, listed], &place, ["project", against])?);

        let common_factor = base.is_none().then(|| common_factor::find([&before, &volumes])).flatten();
        let common_factor = common_factor.map(|(class, factor)| (setting.name_of(class), factor));
        let (changes, unrouted) = pivot::changes(known, [before, volumes], &scales, &setting);
        Ok(Self { changes, reading, warnings, unrouted, common_factor })
    }
}

/// Those that have nodes, in the order in which an import rounds them, and the place there of each of the zoning's.
fn zones_of(zoning: &Zoning) -> (Vec<Zone>, Vec<u32>) {
    let mut own = Vec::from_iter(zoning.zones.iter().enumerate().filter(|it| !it.1.intersections.is_empty()));
    own.sort_by_key(|(_, zone)| id_order(&zone.id));
    let mut ranks = vec![0; zoning.zones.len()];
    own.iter().zip(0..).for_each(|(&(position, _), rank)| ranks[position] = rank);
    let zones = own.into_iter().map(|(_, zone)| Zone {
        id: zone.id.clone(),
        nodes: zone.intersections.iter().map(|&lp| lp as usize).collect(),
    });
    (zones.collect(), ranks)
}

/// With those that have no route. `None` if any other has no zones.
fn known_trips(file: &Compiled, zoning: &Zoning, ranks: &[u32], classes: usize) -> Option<Vec<Known>> {
    let (zones, mut known) = (zoning.trip_zones(), Vec::new());
    for origin in 0..file.intersections() {
        file.each_departure(origin, 0, |period, departure| {
            let (trip, depart, ends) = (departure.trip, departure.time as u32, [origin, departure.route[1]]);
            let ([from, to], class) = (zones.of(trip, ends), file.class_of(trip));
            let zones = from.zip(to).map(|(from, to)| [from, to].map(|zone| ranks[zone as usize]));
            known.push(zones.map(|zones| Known { class, zones, period, depart, ends, trip: Some(trip) }));
        });
    }
    for Unrouted { origin, class, period: [start, length], goals, trips } in file.unrouted(classes) {
        let (class, period, ends) = (class as ClassId, Period { start, length }, [origin, goals[1]]);
        let zones = ends.map(|end| zones.only_one_at(end).map_or(u32::MAX, |zone| ranks[zone as usize]));
        known.extend((0..trips).map(|place| {
            let depart = period.moment(place, trips, mix(place.into())) as u32;
            Some(Known { class, zones, period, depart, ends, trip: None })
        }));
    }
    known.into_iter().collect()
}

fn hull(periods: impl Iterator<Item = Period>) -> Period {
    let ends = periods.map(|it| [it.start, it.start + it.length]);
    let [start, end] = ends.reduce(|all, it| [all[0].min(it[0]), all[1].max(it[1])]).unwrap_or_default();
    Period { start, length: end - start }
}

/// A trip that a table moves out of the study's hours would pass for one that is given up. The import's own may lie there too.
fn check_times(volumes: &[Volume], [imported, driven]: [Period; 2], place: &Place) -> Result<()> {
    let all = hull([imported, driven].into_iter());
    let outside = || volumes.iter().filter(|it| hull([all, it.period].into_iter()) != all);
    let trips = outside().map(|it| it.trips).sum::<f64>();
    if trips < 1.0 {
        return Ok(());
    }
    let problem = format!(
        "{trips:.0} of its trips leave in {}, and the study drives only {driven}",
        hull(outside().map(|it| it.period))
    );
    let fix = "leave out the periods that the study lacks; or if the project moves trips there, make the study again with `--set start=` or `--set end=`";
    Err(place.clone().error(problem, fix))
}

/// Gives any warning.
fn check_total([own, known]: [f64; 2], place: &Place, [case, other]: [&str; 2]) -> Result<Option<String>> {
    let factor = own / known;
    let figures = format!("has {own:.0} trips, where the {other} has {known:.0}");
    let advice = format!(
        "all the {case}'s trips, and not only those that change, for the study's period and at its scale. A demand.toml can state its `scale`"
    );
    if !(1.0 / MOST_FACTOR..=MOST_FACTOR).contains(&factor) {
        return Err(place.clone().error(format!("it {figures}"), format!("give {advice}")));
    }
    let warning = format!("{} {figures}. Check that it has {advice}.", file_name(&place.path));
    Ok(((factor - 1.0).abs() > USUAL_SHARE).then_some(warning))
}
