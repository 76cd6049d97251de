//! The result of each trip of a list, under its own id.
//!
//! A row may stand for half a car or for ten. So the rows between two zones, of one class and period, share out the
//! vehicles that were simulated for them.

use std::collections::{BTreeMap, HashMap};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use rayon::prelude::*;
use tidewarp::Time;
use tidewarp::hash::mix;
use tidewarp::report::Run;
use tidewarp_assign::{Plans, Start};
use tidewarp_import::{ListedTrip, Located, as_id, csv_table};
use tidewarp_model::format_clock;
use tidewarp_traffic::rules::ClassId;

use super::skims::SLICE_MS;
use super::{Feedback, Figures};
use crate::outputs::LastLoading;

const HEADINGS: &str = "trip_id,person_id,household_id,depart,arrive,time,distance,toll,source";

/// Positions among the zones, and a class.
type Errand = ([u32; 2], ClassId);

/// From a zone, for a class, at a moment.
type Search = (u32, ClassId, Time);

pub struct List {
    rows: Vec<Row>,
    /// In order.
    vehicles: Vec<Vehicle>,
}

struct Row {
    /// All three, with a line's end between them.
    ids: Box<str>,
    /// With the times within which it leaves. `None` if it is not driven.
    errand: Option<(Errand, [Time; 2])>,
    vehicles: f64,
}

struct Vehicle {
    errand: Errand,
    depart: Time,
    arrive: Time,
    metres: f64,
    toll: f64,
    has_finished: bool,
}

#[derive(Clone, Copy)]
struct Outcome {
    source: &'static str,
    /// With its departure.
    figures: Option<(Time, Figures)>,
}

impl List {
    /// `path` is an import's list of trips, or its folder.
    pub fn read(path: &Path, loading: &LastLoading, plans: &Plans, last: &Run) -> Result<Self> {
        let file = if path.is_dir() { path.join(ListedTrip::FILE) } else { path.into() };
        ensure!(
            file.exists() || !path.is_dir(),
            "{} has no {}; an import writes one if its demand is a list of trips with a trip_id",
            path.display(),
            ListedTrip::FILE
        );
        let (roads, mut rows) = (&loading.roads, Vec::new());
        let zones = roads
            .labels()
            .into_iter()
            .flat_map(|labels| &labels.zoning.zones)
            .map(|zone| zone.id.as_str())
            .zip(0..);
        let (zones, classes) = (HashMap::<_, u32>::from_iter(zones), &roads.rules.classes);
        let digest = roads.labels().and_then(|labels| labels.provenance.listed_trips.as_deref());
        ListedTrip::read_each(&file, digest, |ListedTrip { ids, ends, class, period, vehicles }, row| {
            let stranger = |what: &str, name: &str| {
                row.error(
                    format!("the study has no {what} `{name}`"),
                    "give the list of the import that the study is of",
                )
            };
            let zone = |name: &str| {
                let own = zones.get(name).or_else(|| zones.get(name.strip_prefix("node ")?));
                own.copied().ok_or_else(|| stranger("zone", name))
            };
            let errand = |name: &str| {
                // An import with nothing but plain cars gives them the usual name.
                let class =
                    classes.iter().position(|it| classes.len() == 1 || it.name.eq_ignore_ascii_case(name));
                let class = class.ok_or_else(|| stranger("class", name))? as ClassId;
                // A moment is listed to the second.
                Ok((
                    ([zone(ends[0])?, zone(ends[1])?], class),
                    [period.start, period.end.max(period.start + 1000)],
                ))
            };
            rows.push(Row { ids: ids.join("\n").into(), errand: class.map(errand).transpose()?, vehicles });
            Ok(())
        })?;
        Ok(Self { rows, vehicles: vehicles(loading, plans, last)? })
    }

    /// The simulated vehicles that each row stands for. There may be none, where a share of one was rounded away.
    fn share_out(&self) -> Vec<&[Vehicle]> {
        let mut order =
            Vec::from_iter((0..self.rows.len()).filter_map(|at| Some((self.rows[at].errand?, at))));
        // The order of the file may follow income or age, and must not decide who leaves first.
        order.par_sort_unstable_by_key(|&(errand, at)| (errand, mix(at as u64)));
        let mut shares = vec![&[][..]; self.rows.len()];
        for alike in order.chunk_by(|one, next| one.0 == next.0) {
            let (errand, times) = alike[0].0;
            let [first, end] =
                times.map(|time| self.vehicles.partition_point(|it| (it.errand, it.depart) < (errand, time)));
            let (own, all) =
                (&self.vehicles[first..end], alike.iter().map(|it| self.rows[it.1].vehicles).sum::<f64>());
            let mut so_far = 0.0;
            for &(_, at) in alike.iter().filter(|_| !own.is_empty()) {
                let [from, to] =
                    [so_far, so_far + self.rows[at].vehicles].map(|it| it / all * own.len() as f64);
                let middle = (((from + to) / 2.0) as usize).min(own.len() - 1);
                let whole = from.round() as usize..(to.round() as usize).min(own.len());
                shares[at] = &own[if whole.is_empty() { middle..middle + 1 } else { whole }];
                so_far += self.rows[at].vehicles;
            }
        }
        shares
    }
}

fn vehicles(loading: &LastLoading, plans: &Plans, Run { folder, spec, .. }: &Run) -> Result<Vec<Vehicle>> {
    let table = spec.tables.iter().find(|table| table.name == "trips");
    let table = table.context("the study was made without `trips` among output.tables")?;
    let (zones, mut vehicles) = (loading.roads.trip_zones(), Vec::new());
    let origins = (0..loading.roads.intersections).filter(|_| loading.has_tolls());
    let tolled =
        HashMap::<_, _>::from_iter(origins.flat_map(|origin| plans.from(origin)).map(|it| (it.trip, it)));
    for part in folder.file_names(&table.name)? {
        let words = tidewarp_rows::read_words(table, folder.read(&part)?.unwrap_or_default().into())?;
        let vehicle = |row: &[u64]| {
            let &[arrive, _, trip, origin, destination, depart, _, metres, _, finished, ref class @ ..] = row
            else {
                unreachable!()
            };
            let (origin, class) = (origin as u32, class.first().map_or(0, |&class| class as ClassId));
            let [from, to] = zones.of(trip as u32, [origin, destination as u32]);
            let toll = tolled.get(&(trip as u32)).map_or(0.0, |plan| {
                let start = Start { caution_ms: 0, ..Start::new(origin, class, depart) };
                let mut left_m = if finished == 1 { f64::MAX } else { metres as f64 };
                let driven = loading.router.graph.follow(origin, plan, plans).take_while(|&arc| {
                    let length_m = f64::from(loading.link(arc).length_m);
                    left_m -= length_m;
                    left_m > -length_m / 2.0
                });
                let reach = loading.router.reach(start, driven);
                reach.map_or(f64::NAN, |reach| loading.toll(reach, class))
            });
            let errand = ([from?, to?], class);
            Some(Vehicle { errand, depart, arrive, metres: metres as f64, toll, has_finished: finished == 1 })
        };
        vehicles.par_extend(words.par_chunks(table.width()).filter_map(vehicle));
    }
    vehicles.par_sort_by_key(|vehicle| (vehicle.errand, vehicle.depart));
    Ok(vehicles)
}

impl Feedback {
    /// `trips.csv`, and how many rows have each source.
    pub(super) fn trips_table(&self, list: &List) -> Result<(Vec<u8>, BTreeMap<&'static str, u64>)> {
        let (mut outcomes, mut unsimulated) = (Vec::new(), Vec::new());
        for (row, vehicles) in list.rows.iter().zip(list.share_out()) {
            if let Some((([from, to], class), [start, end])) = row.errand.filter(|_| vehicles.is_empty()) {
                let depart = (start + end) / 2 / 1000 * 1000;
                let moment = depart - depart % SLICE_MS + SLICE_MS / 2;
                unsimulated.push(((from, self.routed_as(class), moment), to, depart, outcomes.len()));
            }
            outcomes.push(self.mean_of(vehicles));
        }
        unsimulated.par_sort_unstable();
        let estimate = |alike: &[(Search, u32, Time, usize)]| {
            let (from, class, moment) = alike[0].0;
            let row = self.mean_rows(&self.zones[from as usize..][..1], class, &[(moment, 1.0)])?.concat();
            Ok(Vec::from_iter(alike.iter().map(|&(_, to, depart, at)| {
                let source = match row[to as usize] {
                    None => "no_route",
                    Some(_) if from == to => "within_zone",
                    Some(_) => "skimmed",
                };
                (at, Outcome { source, figures: row[to as usize].map(|figures| (depart, figures)) })
            })))
        };
        let estimates = unsimulated.par_chunk_by(|one, next| one.0 == next.0).map(estimate);
        estimates.collect::<Result<Vec<_>>>()?.into_iter().flatten().for_each(|(at, own)| outcomes[at] = own);

        let mut sources = BTreeMap::new();
        outcomes.iter().for_each(|outcome| *sources.entry(outcome.source).or_default() += 1);
        let rows = list.rows.iter().zip(outcomes).map(|(row, Outcome { source, figures })| {
            let mut ids = row.ids.splitn(3, '\n');
            let ids = [(); 3].map(|()| as_id(ids.next().unwrap_or_default()));
            let clock = |time: Time| format_clock((time + 500) / 1000 * 1000);
            let arrive = figures
                .filter(|_| source != "unfinished")
                .map(|(at, own)| clock(at + (own[0] * 60_000.0) as Time));
            let rounded = |at: usize| Some((figures?.1[at] * 1e3).round() / 1e3).filter(|it| it.is_finite());
            (ids, figures.map(|(depart, _)| clock(depart)), arrive, [0, 1, 2].map(rounded), source)
        });
        Ok((csv_table(HEADINGS, rows), sources))
    }

    fn mean_of(&self, vehicles: &[Vehicle]) -> Outcome {
        if vehicles.is_empty() {
            return Outcome { source: "not_driven", figures: None };
        }
        let mean = |of: fn(&Vehicle) -> f64| vehicles.iter().map(of).sum::<f64>() / vehicles.len() as f64;
        let figures = [
            mean(|it| (it.arrive - it.depart) as f64) / 60_000.0,
            mean(|it| it.metres) / self.unit_m,
            100.0 * mean(|it| it.toll),
        ];
        let source = if vehicles.iter().all(|it| it.has_finished) { "simulated" } else { "unfinished" };
        Outcome { source, figures: Some((mean(|it| it.depart as f64) as Time, figures)) }
    }
}
