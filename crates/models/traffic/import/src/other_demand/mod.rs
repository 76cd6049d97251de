//! Another table of demand for an imported network, as the trips that it adds to the import's and those that it lacks.
//! `journal/responding-demand.md` has the reasons.

mod matching;

use std::path::Path;

use clap::Parser;
use serde::{Deserialize, Serialize};
use tidewarp_model::hash::mix;
use tidewarp_model::{LpId, Scenario, Time};
use tidewarp_traffic::rules::{Class, ClassId, Rules};

use self::matching::{Known, Wanted};
use crate::compiled::{Compiled, FIRST_ADDED_TRIP, FIRST_SKIPPED_TRIP};
use crate::demand::{Period, Target, Trip};
use crate::formats::demand_tables;
use crate::network::open;
use crate::notes::{Notes, file_name};
use crate::od_table::Zone;
use crate::options::Options;
use crate::problem::{Place, Result};
use crate::provenance::Provenance;
use crate::roads::id_order;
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

/// A table as it was read.
pub struct OtherDemand {
    pub changes: TripChanges,
    /// How each column and label was read.
    pub reading: Vec<String>,
    pub warnings: Vec<String>,
}

impl OtherDemand {
    /// `path` is a table, or a list of them, as for an import. The scenario has all its trips.
    pub fn read(path: &Path, scenario: &Scenario) -> Result<Self> {
        let (place, name) = (Place::whole(path), file_name(path));
        let damaged =
            |problem: &dyn ToString| place.clone().error(problem.to_string(), "import the network again");
        let root = scenario.root().map_err(|error| damaged(&error))?;
        let file = open(&root).map_err(|error| damaged(&error))?;
        let scale = Provenance::read(&root).map_err(|error| damaged(&error))?.demand_scale;
        let (labels, zoning) = file.labels().map_err(|problem| damaged(&problem))?;
        let mut roads = file.roads().map_err(|problem| damaged(&problem))?;
        roads.name_nodes(labels.intersections.into_iter().map(|it| it.id));
        let (zones, ranks) = zones_of(&zoning);
        let mut known = known_trips(&file, &zoning, &ranks).ok_or_else(|| {
            let fix = "import the study's demand as a table of zones, or use --elasticity";
            place.clone().error("the study's trips have no zones that this table could be matched to", fix)
        })?;

        let span = hull(known.iter().map(|it| it.period));
        let mut options = Options::parse_from(["import", "gmns", "--out=.", "."]);
        (options.path, options.period, options.demand_scale) = (path.into(), Some(span), Some(scale));
        let (mut notes, mut rules) = (Notes::new(&[]), Rules::default());
        let files = demand_tables::named(path.into(), &mut notes)?;
        let table = demand_tables::read(&files, &options, &mut rules, &mut notes)?;
        let rounding = table.rounding();
        let ids = Vec::from_iter(zones.iter().map(|zone| zone.id.clone()));
        let [own_classes, classes] = [&rules, &roads.rules].map(|rules| match &rules.classes[..] {
            [] => vec![Class::named("car")],
            classes => classes.into(),
        });
        let classes_known = same_classes(&own_classes, &classes, &place)?;
        let demand = table.into_trips(zones, &roads, |place, id| {
            place.error(
                format!("the study has no zone `{id}`"),
                "use the zones of the table that was imported",
            )
        })?;
        let ranks = Vec::from_iter(
            demand
                .zoning
                .zones
                .iter()
                .map(|zone| ids.partition_point(|id| id_order(id) < id_order(&zone.id)) as u32),
        );
        let want = |&Trip { period, journey, zones, .. }: &Trip| {
            let Target::Node(destination) = journey.target else { return None };
            let (class, zones) =
                (classes_known[usize::from(journey.class)], zones?.map(|it| ranks[it as usize]));
            let ends = [journey.origin, destination].map(|node| node as LpId);
            (ends[0] != ends[1]).then_some(Wanted { class, zones, period, ends })
        };
        let wanted = Vec::from_iter(demand.trips.iter().filter_map(want));

        let reading = std::mem::take(&mut notes.reading.lines);
        let caveats = notes.finish().1;
        let doubts = caveats.guesses.into_iter().map(|it| format!("{name} rests on a guess: {}.", it.text));
        let unused = caveats.unused.into_iter().map(|text| format!("Not used of {name}: {text}."));
        let (mut warnings, all, times) =
            (Vec::from_iter(doubts.chain(unused)), known.len(), hull(wanted.iter().map(|it| it.period)));
        known.retain(|it| classes_known.contains(&it.class) && matching::holds(times, it.period));
        if known.len() < all {
            let names = Vec::from_iter(classes_known.iter().map(|&it| &*classes[usize::from(it)].name));
            warnings.push(format!(
                "{name} has only trips of {} in {times}, so the study's {} other trips stay as they are.",
                names.join(" and "),
                all - known.len()
            ));
        }
        warnings.extend(check_total(wanted.len(), known.len(), &place)?);
        Ok(Self { changes: matching::changes(known, wanted, rounding), reading, warnings })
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

/// `None` if any has no zones.
fn known_trips(file: &Compiled, zoning: &Zoning, ranks: &[u32]) -> Option<Vec<Known>> {
    let (zones, mut known) = (zoning.trip_zones(), Vec::new());
    for origin in 0..file.intersections() {
        file.each_departure(origin, 0, |period, departure| {
            let (trip, depart) = (departure.trip, departure.time as u32);
            let [from, to] = zones.of(trip, [origin, departure.route[1]]);
            let zones = from.zip(to).map(|(from, to)| [from, to].map(|zone| ranks[zone as usize]));
            let (class, trip) = (file.class_of(trip), DroppedTrip { origin, trip });
            known.push(zones.map(|zones| Known { class, zones, period, depart, trip }));
        });
    }
    known.into_iter().collect()
}

fn hull(periods: impl Iterator<Item = Period>) -> Period {
    let ends = periods.map(|it| [it.start, it.start + it.length]);
    let [start, end] = ends.reduce(|all, it| [all[0].min(it[0]), all[1].max(it[1])]).unwrap_or_default();
    Period { start, length: end - start }
}

/// For each of a table's classes, the network's.
fn same_classes(own: &[Class], known: &[Class], place: &Place) -> Result<Vec<ClassId>> {
    let find = |class: &Class| {
        let is_same = |it: &Class| {
            it.name.eq_ignore_ascii_case(&class.name)
                || (own.len() + known.len() == 2 && it.kind == class.kind)
        };
        known.iter().position(is_same).map(|at| at as ClassId).ok_or_else(|| {
            let names = Vec::from_iter(known.iter().map(|it| &*it.name)).join(", ");
            let fix = format!("give each table one of its classes in a demand.toml: {names}");
            place.clone().error(format!("the study has no class `{}`", class.name), fix)
        })
    };
    own.iter().map(find).collect()
}

/// Gives any warning.
fn check_total(wanted: usize, known: usize, place: &Place) -> Result<Option<String>> {
    let factor = wanted as f64 / known as f64;
    let figures = format!("has {wanted} trips, where the study has {known}");
    let advice =
        "all the project's trips, and not only those that change, for the study's period and at its scale";
    if !(1.0 / MOST_FACTOR..=MOST_FACTOR).contains(&factor) {
        return Err(place.clone().error(format!("it {figures}"), format!("give {advice}")));
    }
    let warning = format!("{} {figures}. Check that it has {advice}.", file_name(&place.path));
    Ok(((factor - 1.0).abs() > USUAL_SHARE).then_some(warning))
}
