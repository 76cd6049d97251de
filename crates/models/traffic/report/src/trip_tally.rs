//! Sums `trips`.

use std::collections::HashMap;

use anyhow::{Context, Result, ensure};
use arrow_array::RecordBatch;
use arrow_array::cast::AsArray;
use arrow_array::types::{Int64Type, UInt32Type, UInt64Type};
use serde::Serialize;
use serde_json::{Value, json};
use tidewarp_model::{LpId, Time};

use crate::bottlenecks::Greatest;
use crate::map::Map;
use crate::parts::column;
use crate::periods::Periods;
use crate::roads::Roads;

const MOST_PERIODS: usize = 144;
/// The upper ends of the classes of delay. One more class holds the rest.
const DELAY_CLASSES_MS: [u32; 7] = [60_000, 120_000, 300_000, 600_000, 1_200_000, 1_800_000, 3_600_000];
const LISTED: usize = 6;

pub struct TripTally {
    intersections: u32,
    periods: Periods,
    sums: Vec<PeriodSums>,
    /// Of the finished trips.
    delay_classes: [u64; DELAY_CLASSES_MS.len() + 1],
    /// How many unfinished trips were at or approaching each intersection.
    stranded: HashMap<LpId, u64>,
    /// The trips from each origin, and their delay. Only an imported network starts many at one place.
    origins: Option<HashMap<LpId, [u64; 2]>>,
    /// Unfinished trips, by their delay so far.
    most_delayed: Greatest<Unfinished>,
}

#[derive(Clone, Copy, Default, Serialize)]
struct PeriodSums {
    departures: u64,
    arrivals: u64,
    /// What those that departed in it and did not finish had taken, and lost, by the end.
    unfinished_ms: u64,
    unfinished_delay_ms: u64,
    /// The rest are of the trips that departed in the period and finished.
    finished: u64,
    travel_ms: u64,
    delay_ms: u64,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Unfinished {
    delay_ms: u32,
    trip: u32,
    departure: Time,
    at: LpId,
}

impl TripTally {
    pub const COLUMNS: &[&str] = &["time", "lp", "trip", "origin", "depart", "delay_ms", "finished"];

    pub fn new(roads: &Roads) -> Self {
        let periods = Periods::round(roads.span.clone(), MOST_PERIODS);
        Self {
            intersections: roads.intersections,
            periods,
            sums: vec![PeriodSums::default(); periods.count],
            delay_classes: Default::default(),
            stranded: HashMap::new(),
            origins: roads.is_imported().then(HashMap::new),
            most_delayed: Greatest::new(LISTED),
        }
    }

    pub fn add(&mut self, batch: &RecordBatch) -> Result<()> {
        let (times, departures) =
            (column::<Int64Type>(batch, "time")?, column::<UInt64Type>(batch, "depart")?);
        let numbers = |name| column::<UInt32Type>(batch, name);
        let (lps, trips, delays) = (numbers("lp")?, numbers("trip")?, numbers("delay_ms")?);
        for (&origin, &delay_ms) in
            self.origins.as_ref().map_or(Ok(&[][..]), |_| numbers("origin"))?.iter().zip(delays)
        {
            ensure!(origin < self.intersections, "it has an intersection that the scenario lacks");
            self.add_to_origin(origin, [1, delay_ms.into()]);
        }
        let finished = batch.column_by_name("finished").and_then(AsArray::as_boolean_opt);
        for (row, finished) in finished.context("no Boolean column `finished`")?.values().iter().enumerate() {
            let (time, departure, delay_ms) = (times[row] as Time, departures[row], delays[row]);
            let sums = &mut self.sums[self.periods.containing(departure)];
            sums.departures += 1;
            if finished {
                sums.finished += 1;
                sums.travel_ms += time.saturating_sub(departure);
                sums.delay_ms += u64::from(delay_ms);
                self.sums[self.periods.containing(time)].arrivals += 1;
                self.delay_classes[DELAY_CLASSES_MS.iter().filter(|&&end| delay_ms >= end).count()] += 1;
            } else {
                sums.unfinished_ms += time.saturating_sub(departure);
                sums.unfinished_delay_ms += u64::from(delay_ms);
                ensure!(lps[row] < self.intersections, "it has an intersection that the scenario lacks");
                *self.stranded.entry(lps[row]).or_default() += 1;
                self.most_delayed.offer(Unfinished { delay_ms, trip: trips[row], departure, at: lps[row] });
            }
        }
        Ok(())
    }

    fn add_to_origin(&mut self, origin: LpId, [trips, delay_ms]: [u64; 2]) {
        if let Some(origins) = &mut self.origins {
            let sums = origins.entry(origin).or_default();
            *sums = [sums[0] + trips, sums[1] + delay_ms];
        }
    }

    pub fn absorb(&mut self, other: Self) {
        other.origins.into_iter().flatten().for_each(|(origin, sums)| self.add_to_origin(origin, sums));
        for (sums, more) in self.sums.iter_mut().zip(other.sums) {
            sums.departures += more.departures;
            sums.arrivals += more.arrivals;
            sums.unfinished_ms += more.unfinished_ms;
            sums.unfinished_delay_ms += more.unfinished_delay_ms;
            sums.finished += more.finished;
            sums.travel_ms += more.travel_ms;
            sums.delay_ms += more.delay_ms;
        }
        self.delay_classes.iter_mut().zip(other.delay_classes).for_each(|(count, more)| *count += more);
        other.stranded.into_iter().for_each(|(at, more)| *self.stranded.entry(at).or_default() += more);
        other.most_delayed.iter().for_each(|&trip| self.most_delayed.offer(trip));
    }

    /// The end of the last period in which a trip arrived, if all did.
    pub fn clear_by(&self) -> Option<Time> {
        let last =
            self.sums.iter().rposition(|sums| sums.arrivals > 0).filter(|_| self.stranded.is_empty())?;
        Some(self.periods.start + (last as Time + 1) * self.periods.length)
    }

    pub fn has_unfinished(&self) -> bool {
        !self.stranded.is_empty()
    }

    pub fn to_json(&self, roads: &Roads, map: &Map) -> Value {
        let mut crowded = Greatest::new(LISTED);
        self.stranded.iter().for_each(|(&at, &trips)| crowded.offer((trips, at)));
        let place =
            |at| json!({ "name": roads.intersection_name(at), "at": map.on_page(roads.location(at)) });
        let crowded = crowded.iter().map(|&(trips, at)| json!({ "place": place(at), "trips": trips }));
        let most_delayed = self.most_delayed.iter().map(|&Unfinished { delay_ms, trip, departure, at }| {
            json!({ "trip": roads.trip_name(trip), "departure": departure, "delay_ms": delay_ms, "place": place(at) })
        });
        let mut origins = Greatest::new(LISTED);
        self.origins
            .iter()
            .flatten()
            .for_each(|(&at, &[trips, delay_ms])| origins.offer((delay_ms, trips, at)));
        let origins = origins.iter().filter(|(delay_ms, ..)| *delay_ms > 0);
        let origins = origins.map(
            |&(delay_ms, trips, at)| json!({ "place": place(at), "trips": trips, "delay_ms": delay_ms }),
        );
        json!({
            "origins": origins.collect::<Vec<_>>(),
            "periods": self.periods,
            "sums": self.sums,
            "delay_classes": { "ends_ms": DELAY_CLASSES_MS, "trips": self.delay_classes },
            "crowded": crowded.collect::<Vec<_>>(),
            "most_delayed": most_delayed.collect::<Vec<_>>(),
        })
    }
}
