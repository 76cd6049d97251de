//! Everything that is summed from a traffic run's tables, and from those of the run that it is set against.

use std::ops::Range;
use std::sync::OnceLock;
use std::thread;

use anyhow::Result;
use parking_lot::Mutex;
use serde_json::{Value, json};
use tidewarp_model::Time;
use tidewarp_results::State;
use tidewarp_traffic::link_stats_table;
use tidewarp_web::report::{Run, join};

use crate::class_tally::ClassTally;
use crate::link_tally::LinkTally;
use crate::map::Map;
use crate::measures::ledger::Ledger;
use crate::origin_waits::OriginWaits;
use crate::parts::Parts;
use crate::roads::Roads;
use crate::trip_tally::TripTally;
use crate::{bottlenecks, replay, sample_margin};

/// More would only wait for memory.
const MOST_THREADS: usize = 8;
const HOUR_MS: Time = 3_600_000;

pub struct Tallies {
    pub map: Map,
    pub subject: Morning,
    baseline: Option<Morning>,
}

/// One run's sums so far.
pub struct Morning {
    pub roads: Roads,
    pub links: LinkTally,
    run: Run,
    /// Empty if the run wrote none, until they are found otherwise.
    pub waits: OnceLock<Option<OriginWaits>>,
    /// The sum of the delays that `link_stats` does not show, once the links have them.
    unlisted_ms: OnceLock<Option<u64>>,
    /// See [`Ledger::net_caused_ms`]. Only a run that is driven again for those delays has it.
    pub net_caused_ms: OnceLock<Vec<f64>>,
    may_take_long: bool,
    trips: Mutex<TripTally>,
    classes: Option<ClassTally>,
    wait_parts: Option<Parts>,
    link_parts: Parts,
    trip_parts: Parts,
}

impl Tallies {
    /// Lays out the map, and reads no rows yet. `None` for a model other than traffic.
    pub fn plan(run: &Run, baseline: Option<&Run>, may_take_long: bool) -> Result<Option<Self>> {
        Self::plan_until(Time::MAX, run, baseline, may_take_long)
    }

    fn plan_until(end: Time, run: &Run, baseline: Option<&Run>, may_take_long: bool) -> Result<Option<Self>> {
        let Some(mut roads) = Roads::of(&run.scenario)? else { return Ok(None) };
        let mut other = baseline.map(|baseline| Roads::of(&baseline.scenario)).transpose()?.flatten();
        if let Some(other) = &mut other {
            roads.check_comparable(other)?;
            // Both are summed over the same periods.
            roads.span = roads.span.start.min(other.span.start)..roads.span.end.max(other.span.end);
        }
        roads.span.end = roads.span.end.min(end);
        other.iter_mut().for_each(|other| other.span = roads.span.clone());
        let map = Map::of(&std::iter::once(&roads).chain(&other).collect::<Vec<_>>());
        let baseline = baseline.zip(other).map(|(run, roads)| Morning::new(run, roads, &map, may_take_long));
        Ok(Some(Self { subject: Morning::new(run, roads, &map, may_take_long), baseline, map }))
    }

    /// If the roads were empty for most of the span, it gives the sums of the busy hours alone, in finer periods.
    pub fn read_the_rest(&self) -> Result<Option<Self>> {
        let read = |tallies: &Self| tallies.mornings().try_for_each(Morning::read_the_rest);
        read(self)?;
        let Some(end) = self.early_end() else { return Ok(None) };
        let (Morning { run, may_take_long, .. }, baseline) = (&self.subject, self.baseline.as_ref());
        let busy = Self::plan_until(end, run, baseline.map(|it| &it.run), *may_take_long)?;
        busy.iter().try_for_each(read)?;
        Ok(busy)
    }

    /// The hour by which every trip of a finished run had arrived, if that is in the first half of its span.
    fn early_end(&self) -> Option<Time> {
        let (Range { start, end }, mut clear) = (self.subject.roads.span.clone(), 0);
        for Morning { run, trips, .. } in self.mornings() {
            run.folder.summary().ok()?.filter(|summary| summary.state == State::Finished)?;
            clear = clear.max(trips.lock().clear_by()?.next_multiple_of(HOUR_MS));
        }
        (clear - start < (end - start) / 2).then_some(clear)
    }

    pub fn to_json(&self) -> Value {
        let Self { map, subject, baseline } = self;
        let mut json = json!({ "periods": subject.links.periods });
        json["map"] = map.to_json();
        json["map"]["names"] = crate::street_names(&subject.roads, |at| map.on_page(at));
        json["in_miles"] = subject.roads.is_in_miles().into();
        json["mornings"] = self.mornings().map(|morning| morning.to_json(map)).collect();
        if let Some(baseline) = baseline
            && self.mornings().all(Morning::has_link_stats)
        {
            json["worse"] = bottlenecks::worse_than(subject, baseline, map).into();
            json["better"] = bottlenecks::worse_than(baseline, subject, map).into();
        }
        json
    }

    fn mornings(&self) -> impl Iterator<Item = &Morning> {
        std::iter::once(&self.subject).chain(&self.baseline)
    }
}

impl Morning {
    fn new(run: &Run, roads: Roads, map: &Map, may_take_long: bool) -> Self {
        let waits_table = OriginWaits::table_in(&run.spec).map(|table| &run.spec.tables[table].name);
        let classes = ClassTally::new(&roads);
        let of_class = classes.as_ref().map(|_| ClassTally::COLUMN);
        Self {
            classes,
            links: LinkTally::new(&roads, map),
            trips: TripTally::new(&roads).into(),
            run: Run { folder: run.folder.clone(), scenario: run.scenario.clone(), spec: run.spec.clone() },
            waits: waits_table.map_or_else(OnceLock::new, |_| Some(OriginWaits::default()).into()),
            unlisted_ms: OnceLock::new(),
            net_caused_ms: OnceLock::new(),
            may_take_long,
            wait_parts: waits_table.map(|table| Parts::new(&run.folder, table, OriginWaits::COLUMNS)),
            link_parts: Parts::new(&run.folder, "link_stats", LinkTally::COLUMNS),
            trip_parts: Parts::new(&run.folder, "trips", &[TripTally::COLUMNS, of_class.as_slice()].concat()),
            roads,
        }
    }

    pub fn has_link_stats(&self) -> bool {
        self.run.spec.tables.contains(&link_stats_table())
    }

    pub fn waits(&self) -> Option<&OriginWaits> {
        self.waits.get_or_init(|| replay::waits_of(&self.run, self.may_take_long)).as_ref()
    }

    fn read_the_rest(&self) -> Result<()> {
        self.read_while(cores(), &|| true)?;
        self.unlisted_ms.get_or_init(|| {
            let has_trips = self.run.spec.tables.iter().any(|table| table.name == "trips");
            if has_trips && !self.trips.lock().has_unfinished() && !self.roads.delays_turns() {
                return Some(0);
            }
            let ledger = Ledger::for_report(&self.run, &self.roads, self.may_take_long).ok()??;
            let delays = (0..).zip(&ledger.unlisted_ms).filter(|&(_, &ms)| ms > 0);
            delays.for_each(|(link, &ms)| self.links.add_delay(link, ms));
            self.net_caused_ms.set(ledger.net_caused_ms).ok();
            Some(ledger.unlisted_ms.iter().sum())
        });
        Ok(())
    }

    /// Sums parts until none is left, or `goes_on` says to stop.
    pub fn read_while(&self, threads: usize, goes_on: &(dyn Fn() -> bool + Sync)) -> Result<()> {
        let waits = self.wait_parts.as_ref().and_then(|parts| Some((parts, self.waits()?)));
        let has_wait_parts = waits.is_some_and(|(parts, _)| parts.has_next());
        if !self.link_parts.has_next() && !self.trip_parts.has_next() && !has_wait_parts {
            return Ok(());
        }
        let read = || {
            let mut trips = TripTally::new(&self.roads);
            while goes_on() && self.link_parts.read_next(|batch| self.links.add(batch))? {}
            let mut add =
                |batch: &_| trips.add(batch).and(self.classes.iter().try_for_each(|it| it.add(batch)));
            while goes_on() && self.trip_parts.read_next(&mut add)? {}
            while let Some((parts, waits)) = waits
                && goes_on()
                && parts.read_next(|batch| waits.add(batch))?
            {}
            self.trips.lock().absorb(trips);
            Ok(())
        };
        let outcomes: Vec<Result<()>> = thread::scope(|scope| {
            let readers: Vec<_> = (0..threads).map(|_| scope.spawn(read)).collect();
            readers.into_iter().map(join).collect()
        });
        outcomes.into_iter().collect()
    }

    fn to_json(&self, map: &Map) -> Value {
        let mut json = json!({ "trips": self.trips.lock().to_json(&self.roads, map) });
        json["classes"] = self.classes.as_ref().map_or(json!([]), |classes| classes.to_json(&self.roads));
        json["expansion"] = self.roads.expansion().into();
        json["sample_margin_hours"] = sample_margin::hours(&self.run, &self.roads).into();
        json["has_origin_waits"] = self.waits().is_some().into();
        let unlisted_ms = self.unlisted_ms.get().copied().flatten();
        json["unlisted_delay_ms"] = unlisted_ms.map(|ms| (ms as f64 * self.roads.expansion()).round()).into();
        let mut worst = Default::default();
        thread::scope(|scope| {
            scope.spawn(|| worst = bottlenecks::worst(self, map));
            json["flows"] = self.links.periods_to_json().into();
        });
        let (bottlenecks, connector_delay_ms): (Vec<Value>, u64) = worst;
        json["bottlenecks"] = bottlenecks.into();
        json["connector_delay_ms"] = connector_delay_ms.into();
        json
    }
}

pub fn cores() -> usize {
    thread::available_parallelism().map_or(1, usize::from).min(MOST_THREADS)
}
