//! Sums `trips` for each class of vehicles, in a run that has several.

use anyhow::{Context, Result};
use arrow_array::RecordBatch;
use arrow_array::types::UInt32Type;
use parking_lot::Mutex;
use serde_json::{Value, json};

use crate::parts::column;
use crate::roads::Roads;

/// By class, its trips and their delay, finished or not. The run's summary has the other totals.
pub struct ClassTally(Mutex<Vec<[u64; 2]>>);

impl ClassTally {
    pub const COLUMN: &str = "class";

    pub fn new(roads: &Roads) -> Option<Self> {
        let classes = roads.rules.classes.len();
        (classes > 1).then(|| Self(vec![[0; 2]; classes].into()))
    }

    pub fn add(&self, batch: &RecordBatch) -> Result<()> {
        let mut sums = self.0.lock();
        for (&class, &delay_ms) in
            column::<UInt32Type>(batch, Self::COLUMN)?.iter().zip(column::<UInt32Type>(batch, "delay_ms")?)
        {
            let own = sums.get_mut(class as usize).context("it has a class that the scenario lacks")?;
            *own = [own[0] + 1, own[1] + u64::from(delay_ms)];
        }
        Ok(())
    }

    pub fn to_json(&self, roads: &Roads) -> Value {
        let classes = roads.rules.classes.iter().zip(self.0.lock().clone());
        classes.map(|(class, [trips, delay_ms])| json!({ "name": class.name, "trips": trips, "delay_ms": delay_ms })).collect()
    }
}
