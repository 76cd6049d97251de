//! A sequential run's tables as typed rows.

use std::collections::HashMap;

use tidewarp_model::Model;
use tidewarp_traffic::{Network, Traffic};

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Trip {
    pub time: u64,
    pub lp: u64,
    pub trip: u64,
    pub destination: u64,
    pub depart: u64,
    pub links: u64,
    pub distance_m: u64,
    pub delay_ms: u64,
    pub finished: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct LinkBin {
    pub time: u64,
    pub link: u64,
    pub volume: u64,
    pub mean_travel_ms: u64,
    pub max_queue: u64,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Crossing {
    pub time: u64,
    pub link: u64,
    pub trip: u64,
}

#[derive(Default)]
pub struct Output {
    /// In order of trip number.
    pub trips: Vec<Trip>,
    pub link_stats: Vec<LinkBin>,
    pub events: Vec<Crossing>,
    pub events_handled: u64,
    pub traversals: u64,
    pub trips_finished: u64,
    pub forced_releases: u64,
    pub totals: HashMap<String, u64>,
}

impl Output {
    pub fn of<N: Network>(model: &Traffic<N>) -> Self {
        let (outcome, tables) = tidewarp_sequential::run(model).unwrap();
        let [traversals, trips_finished, forced_releases] = outcome.totals[..3].try_into().unwrap();
        let mut output = Self {
            events_handled: outcome.events,
            traversals,
            trips_finished,
            forced_releases,
            totals: model.spec().totals.into_iter().map(|total| total.name).zip(outcome.totals).collect(),
            ..Self::default()
        };
        for (table, words) in model.spec().tables.iter().zip(tables) {
            words.chunks(table.width()).for_each(|row| output.add(&table.name, row));
        }
        output.trips.sort_by_key(|row| row.trip);
        output
    }

    fn add(&mut self, table: &str, row: &[u64]) {
        match (table, row) {
            (
                "trips",
                &[time, lp, trip, _, destination, depart, links, distance_m, delay_ms, finished, ..],
            ) => {
                let finished = finished == 1;
                self.trips.push(Trip {
                    time,
                    lp,
                    trip,
                    destination,
                    depart,
                    links,
                    distance_m,
                    delay_ms,
                    finished,
                });
            }
            ("link_stats", &[time, _, link, volume, mean_travel_ms, max_queue]) => {
                self.link_stats.push(LinkBin { time, link, volume, mean_travel_ms, max_queue });
            }
            ("events", &[time, _, link, trip]) => self.events.push(Crossing { time, link, trip }),
            _ => panic!("unexpected row in {table}: {row:?}"),
        }
    }

    /// When vehicles left a link.
    pub fn exits(&self, link: u32) -> Vec<u64> {
        self.events.iter().filter(|row| row.link == u64::from(link)).map(|row| row.time).collect()
    }

    /// Every trip has exactly one row, and the rows agree with the totals.
    pub fn assert_no_vehicle_lost(&self, trips: u64) {
        assert!(
            self.trips.iter().map(|row| row.trip).eq(0..trips),
            "{} rows for {trips} trips",
            self.trips.len()
        );
        assert!(self.trips.iter().all(|row| !row.finished || row.lp == row.destination));
        assert_eq!(self.trips.iter().filter(|row| row.finished).count() as u64, self.trips_finished);
        assert_eq!(self.trips.iter().map(|row| row.links).sum::<u64>(), self.traversals);
        assert_eq!(self.link_stats.iter().map(|row| row.volume).sum::<u64>(), self.traversals);
    }
}
