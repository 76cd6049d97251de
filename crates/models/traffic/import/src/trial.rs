//! A trial run, which finds how long a scenario must last. No formula can, once queues block each other.

use std::error::Error;

use bytes::Bytes;
use tidewarp_model::{Model, Scenario, Time};
use tidewarp_sequential::{Oracle, Sequential};

use crate::network::{FILE_KEY, ImportedTraffic};
use crate::progress::Progress;

const EVENTS_AT_A_TIME: u64 = 1 << 20;
/// More take over a few seconds, so the trial then runs a sample of the trips, of half this size, on narrowed roads.
const MOST_TRAVERSALS: u64 = 8_000_000;
/// In a thinner sample, a street would hold too few vehicles to queue as it should.
const MOST_THINNING: u64 = 20;

pub struct Trial {
    /// How long the scenario should last: what the last trip needed, and time to spare for other seeds.
    pub length: Time,
    pub warnings: Vec<String>,
}

impl Trial {
    pub fn run(
        scenario: &str,
        compiled: Bytes,
        traversals: u64,
        progress: &Progress,
    ) -> Result<Self, Box<dyn Error>> {
        let mut scenario = Scenario::new("the trial", scenario, &["output.tables=[trips]"])?;
        scenario.files.insert(FILE_KEY.into(), compiled);
        if traversals > MOST_TRAVERSALS {
            let thinning = traversals.div_ceil(MOST_TRAVERSALS / 2).min(MOST_THINNING) as u32;
            let sample = Self::of_one_in(thinning, &scenario, progress)?;
            // A sample forces far more vehicles into its small links, so only the whole can confirm its gridlock.
            if sample.warnings.is_empty() {
                return Ok(sample);
            }
        }
        Self::of_one_in(1, &scenario, progress)
    }

    fn of_one_in(thinning: u32, scenario: &Scenario, progress: &Progress) -> Result<Self, Box<dyn Error>> {
        let mut model = ImportedTraffic::from_scenario(scenario)?;
        model.network.thin(thinning);
        let (mut engine, spec, trips) = (Oracle::new(&model)?, model.spec(), model.network.trips());
        let (mut last_arrival, mut arrived, mut running) = (spec.start, 0, true);
        while running {
            progress.show("Trial run", arrived as f64 / f64::from(trips));
            running = engine.advance(EVENTS_AT_A_TIME)?;
            let rows = std::mem::take(&mut engine.rows()[0]);
            let mut rows = rows.chunks(spec.tables[0].width());
            arrived += rows.len();
            last_arrival = rows.next_back().map_or(last_arrival, |row| row[0]);
        }

        let totals = || spec.totals.iter().zip(&engine.outcome().totals);
        let total =
            |name: &str| totals().find(|(total, _)| total.name == name).map_or(0, |(_, &value)| value);
        // A sample clears somewhat sooner than the whole.
        let spare_percent = if thinning == 1 { 25 } else { 50 };
        Ok(Self {
            length: (last_arrival - spec.start) * (100 + spare_percent) / 100,
            warnings: tidewarp_traffic::warnings(Some(trips.into()), total),
        })
    }
}
