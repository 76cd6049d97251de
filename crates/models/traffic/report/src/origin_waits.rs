//! Sums the time for which trips stood off the road, by the link that they waited for.

use std::collections::HashMap;

use anyhow::Result;
use arrow_array::RecordBatch;
use arrow_array::types::UInt32Type;
use parking_lot::Mutex;
use tidewarp_model::{LpId, ModelSpec};
use tidewarp_traffic::aside_waits_table;

use crate::parts::column;
use crate::roads::Roads;

/// By origin and exit.
#[derive(Default)]
pub struct OriginWaits(Mutex<HashMap<(LpId, u32), u64>>);

impl OriginWaits {
    pub const COLUMNS: &[&str] = &["lp", "exit", "wait_ms"];

    /// The position of the table that has them, if a run writes one.
    pub fn table_in(spec: &ModelSpec) -> Option<usize> {
        spec.tables.iter().position(|table| table.name == "origin_waits" || *table == aside_waits_table())
    }

    pub fn add_one(&mut self, origin: LpId, exit: u32, wait_ms: u64) {
        *self.0.get_mut().entry((origin, exit)).or_default() += wait_ms;
    }

    pub fn add(&self, batch: &RecordBatch) -> Result<()> {
        let numbers = |name| column::<UInt32Type>(batch, name);
        let mut sums = self.0.lock();
        for ((&origin, &exit), &wait_ms) in
            numbers("lp")?.iter().zip(numbers("exit")?).zip(numbers("wait_ms")?)
        {
            *sums.entry((origin, exit)).or_default() += u64::from(wait_ms);
        }
        Ok(())
    }

    /// From milliseconds of simulated vehicles, by link.
    pub fn of_links(waits: &HashMap<u32, u64>, roads: &Roads) -> Self {
        let sums =
            roads.links().filter_map(|link| Some(((link.from, link.exit.into()), *waits.get(&link.id)?)));
        Self(Mutex::new(sums.collect()))
    }

    /// In milliseconds of real vehicles.
    pub fn by_link(&self, roads: &Roads) -> HashMap<u32, u64> {
        let sums = self.0.lock();
        if sums.is_empty() {
            return HashMap::new();
        }
        let waited =
            |from, exit: u16| Some((*sums.get(&(from, exit.into()))? as f64 * roads.expansion()) as u64);
        roads.links().filter_map(|link| Some((link.id, waited(link.from, link.exit)?))).collect()
    }
}
