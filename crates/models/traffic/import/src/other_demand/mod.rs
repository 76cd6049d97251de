//! Another table of demand for an imported network, as the trips that it adds to the import's and those that it lacks.
//! `journal/responding-demand.md` has the reasons.

mod matching;
mod pivot;
mod table;

use std::path::Path;

use serde::{Deserialize, Serialize};
use tidewarp_model::hash::mix;
use tidewarp_model::{LpId, Scenario, Time};
use tidewarp_traffic::Settings;
use tidewarp_traffic::rules::ClassId;

use self::matching::{Known, Wanted, holds};
use self::table::{Setting, Table};
use crate::compiled::{Compiled, FIRST_ADDED_TRIP, FIRST_SKIPPED_TRIP, Unrouted};
use crate::demand::Period;
use crate::network::open;
use crate::notes::file_name;
use crate::od_table::Zone;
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

/// A table as it was read.
pub struct OtherDemand {
    pub changes: TripChanges,
    /// How each column and label was read.
    pub reading: Vec<String>,
    pub warnings: Vec<String>,
    /// How many trips the import skipped for want of a route. They are among the added ones.
    pub unrouted: u64,
    /// Whether some of the changes may be those of rounding alone.
    pub is_rounded_apart: bool,
}

impl OtherDemand {
    /// Each path is a table, or a list of them, as for an import. With a `base`, the scenario's trips change by the difference
    /// between the two. The scenario has all its trips.
    pub fn read(path: &Path, base: Option<&Path>, scenario: &Scenario) -> Result<Self> {
        let damaged = |problem: &dyn ToString| {
            Place::whole(path).error(problem.to_string(), "import the network again")
        };
        let root = scenario.root().map_err(|error| damaged(&error))?;
        let file = open(&root).map_err(|error| damaged(&error))?;
        let Provenance { demand_scale: scale, demand_options: options, .. } =
            Provenance::read(&root).map_err(|error| damaged(&error))?;
        let Settings { start, end, .. } = Settings::read(&root).map_err(|error| damaged(&error))?;
        let (labels, zoning) = file.labels().map_err(|problem| damaged(&problem))?;
        let mut roads = file.roads().map_err(|problem| damaged(&problem))?;
        roads.name_nodes(labels.intersections.into_iter().map(|it| it.id));
        let (zones, ranks) = zones_of(&zoning);
        let mut known = known_trips(&file, &zoning, &ranks).ok_or_else(|| {
            let fix = "import the study's demand as a table of zones, or use --elasticity";
            Place::whole(path)
                .error("the study's trips have no zones that this table could be matched to", fix)
        })?;
        let unrouted = Vec::from_iter(file.unrouted(roads.rules.classes.len().max(1)));

        let mut setting =
            Setting { roads, zones, span: hull(known.iter().map(|it| it.period)), scale, options };
        let Table { place, trips: mut wanted, volumes, classes, rounding, mut reading, mut warnings } =
            setting.read(path)?;
        check_times(&wanted, [setting.span, Period::new(start.min(LATEST)..end.min(LATEST))], &place)?;
        let (all, times) = (known.len(), hull(volumes.iter().map(|it| it.period)));
        let is_covered = |class, period| classes.contains(&class) && holds(times, period);
        known.retain(|it| is_covered(it.class, it.period));
        if known.len() < all {
            warnings.push(format!(
                "{} has only trips of {} in {times}, so the study's {} other trips stay as they are.",
                file_name(path),
                setting.names_of(&classes),
                all - known.len()
            ));
        }
        warnings.extend(check_total(wanted.len(), known.len(), &place, "project")?);

        // An import that notes its options lists its readings too.
        if base.is_none() && !scenario.text.lines().any(|line| line.starts_with("#   read: ")) {
            let problem = "the study's scenario does not say how its own table was scaled and read, as an earlier release's does not";
            return Err(place.error(problem, "give that table as --base-demand, or import it again"));
        }
        if let Some(base) = base.map(|base| setting.read(base)).transpose()? {
            if let Some(&lacking) = classes.iter().find(|class| !base.classes.contains(class)) {
                let problem = format!(
                    "it has no trips of {}, and {} has",
                    setting.names_of(&[lacking]),
                    file_name(path)
                );
                return Err(base.place.error(problem, "give both tables the same classes"));
            }
            let mut before = base.volumes;
            before.retain(|it| is_covered(it.class, it.period));
            let covered = before.iter().map(|it| it.trips).sum::<f64>().round() as usize;
            warnings.extend(base.warnings.into_iter().chain(check_total(
                covered,
                known.len(),
                &base.place,
                "base",
            )?));
            reading.extend(base.reading);
            wanted = pivot::pivoted(&known, [before, volumes], &setting.zones);
            let zones = zoning.trip_zones();
            let of_unrouted = unrouted.iter().flat_map(
                |&Unrouted { origin, class, period: [start, length], goals, trips }| {
                    let (ends, period) = ([origin, goals[1]], Period { start, length });
                    let zones =
                        ends.map(|end| zones.only_one_at(end).map_or(u32::MAX, |zone| ranks[zone as usize]));
                    std::iter::repeat_n(
                        Wanted { class: class as ClassId, zones, period, ends },
                        trips as usize,
                    )
                },
            );
            wanted.extend(of_unrouted.filter(|it| is_covered(it.class, it.period)));
        }
        wanted.retain(|it| it.ends[0] != it.ends[1]);
        Ok(Self {
            changes: matching::changes(known, wanted, rounding.has_one_profile && base.is_none()),
            reading,
            warnings,
            unrouted: unrouted.iter().map(|it| u64::from(it.trips)).sum(),
            is_rounded_apart: rounding.has_fractions && base.is_none(),
        })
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
            known.push(zones.map(|zones| Known {
                class,
                zones,
                period,
                depart,
                trip,
                destination: departure.route[1],
            }));
        });
    }
    known.into_iter().collect()
}

fn hull(periods: impl Iterator<Item = Period>) -> Period {
    let ends = periods.map(|it| [it.start, it.start + it.length]);
    let [start, end] = ends.reduce(|all, it| [all[0].min(it[0]), all[1].max(it[1])]).unwrap_or_default();
    Period { start, length: end - start }
}

/// A trip that a table moves out of the study's hours would pass for one that is given up. The import's own may lie there too.
fn check_times(wanted: &[Wanted], [imported, driven]: [Period; 2], place: &Place) -> Result<()> {
    let all = hull([imported, driven].into_iter());
    let outside =
        Vec::from_iter(wanted.iter().map(|it| it.period).filter(|&it| hull([all, it].into_iter()) != all));
    if outside.is_empty() {
        return Ok(());
    }
    let problem = format!(
        "{} of its trips leave in {}, and the study drives only {driven}",
        outside.len(),
        hull(outside.iter().copied())
    );
    let fix = "leave out the periods that the study lacks; or if the project moves trips there, make the study again with `--set start=` or `--set end=`";
    Err(place.clone().error(problem, fix))
}

/// Gives any warning.
fn check_total(wanted: usize, known: usize, place: &Place, case: &str) -> Result<Option<String>> {
    let factor = wanted as f64 / known as f64;
    let figures = format!("has {wanted} trips, where the study has {known}");
    let advice = format!(
        "all the {case}'s trips, and not only those that change, for the study's period and at its scale"
    );
    if !(1.0 / MOST_FACTOR..=MOST_FACTOR).contains(&factor) {
        return Err(place.clone().error(format!("it {figures}"), format!("give {advice}")));
    }
    let warning = format!("{} {figures}. Check that it has {advice}.", file_name(&place.path));
    Ok(((factor - 1.0).abs() > USUAL_SHARE).then_some(warning))
}
