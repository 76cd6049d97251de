//! A trial run, which finds how long a scenario must last. No formula can, once queues block each other.

use std::error::Error;

use bytes::Bytes;
use tidewarp_model::{Model, Scenario, Time};
use tidewarp_sequential::{Oracle, Sequential};

use crate::network::{FILE_KEY, ImportedTraffic};
use crate::progress::Progress;

const EVENTS_AT_A_TIME: u64 = 1 << 20;
/// More take over a few seconds, so the trial then runs a sample of the trips on narrowed roads.
const MOST_TRAVERSALS: u64 = 8_000_000;
const TRAVERSALS_OF_A_SAMPLE: u64 = 2_000_000;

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
        let thinning =
            if traversals > MOST_TRAVERSALS { traversals.div_ceil(TRAVERSALS_OF_A_SAMPLE) as u32 } else { 1 };
        let mut model = ImportedTraffic::from_scenario(&scenario)?;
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
        let mut warnings = tidewarp_traffic::warnings(Some(trips.into()), total);
        // A sample clears somewhat sooner than the whole, and far sooner from gridlock: see `journal/import-speed.md`.
        let spare_percent = match thinning {
            1 => 25,
            _ if warnings.is_empty() => 50,
            _ => {
                warnings = vec![format!(
                    "A sample of one trip in {thinning} was in gridlock, so all of them may be, and `end` is set late. \
                     `tidewarp run` will tell, and `tidewarp assign` lets drivers avoid the queues."
                )];
                250
            }
        };
        Ok(Self { length: (last_arrival - spec.start) * (100 + spare_percent) / 100, warnings })
    }
}
