//! A trial run, which finds how long a scenario must last. No formula can, once queues block each other.

use std::error::Error;

use bytes::Bytes;
use tidewarp_model::{Model, Scenario, Time};
use tidewarp_sequential::{Oracle, Sequential};

use crate::network::{FILE_KEY, ImportedTraffic};

const EVENTS_AT_A_TIME: u64 = 1 << 20;

pub struct Trial {
    /// The run's start if there are no trips, and its end if some never arrive.
    pub last_arrival: Time,
    pub warnings: Vec<String>,
}

impl Trial {
    pub fn run(scenario: &str, compiled: Bytes) -> Result<Self, Box<dyn Error>> {
        let mut scenario = Scenario::new("the trial", scenario, &["output.tables=[trips]"])?;
        scenario.files.insert(FILE_KEY.into(), compiled);
        let model = ImportedTraffic::from_scenario(&scenario)?;
        let (mut engine, spec) = (Oracle::new(&model)?, model.spec());
        let (mut last_arrival, mut running) = (spec.start, true);
        while running {
            running = engine.advance(EVENTS_AT_A_TIME)?;
            let trips = std::mem::take(&mut engine.rows()[0]);
            last_arrival =
                trips.chunks(spec.tables[0].width()).next_back().map_or(last_arrival, |row| row[0]);
        }
        let totals = || spec.totals.iter().zip(&engine.outcome().totals);
        let total =
            |name: &str| totals().find(|(total, _)| total.name == name).map_or(0, |(_, &value)| value);
        Ok(Self {
            last_arrival,
            warnings: tidewarp_traffic::warnings(Some(model.network.trips().into()), total),
        })
    }
}
