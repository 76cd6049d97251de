//! `iterations.parquet`.

use anyhow::Result;
use tidewarp_assign::{Iteration, WHOLE_STEP};
use tidewarp_results::Writer;

use super::parquet_file::{column, write_batches};

/// Some iterations in order. A comparison has many such, each with its case and seed.
pub type Series<'a> = (Option<(&'a str, u32)>, &'a [Iteration]);

pub fn write_iterations(folder: &Writer, series: &[Series]) -> Result<()> {
    let batch = |&(branch, rows): &Series| {
        let numbers: Vec<u32> = (1..=rows.len() as u32).collect();
        let branch = branch.iter().flat_map(|&(case, seed)| {
            [column("case", rows, |_| case.to_owned()), column("seed", rows, |_| seed)]
        });
        let columns = [
            column("iteration", &numbers, |&number| number),
            column("gap", rows, |row| row.gap),
            column("driven_gap", rows, Iteration::driven_gap),
            column("vehicle_hours", rows, Iteration::vehicle_hours),
            column("trips", rows, |row| row.trips as i64),
            column("unfinished", rows, |row| row.unfinished as i64),
            column("forced_releases", rows, |row| row.forced_releases as i64),
            column("storage_percent", rows, |row| row.storage_percent),
            column("step", rows, |row| f64::from(row.step) / f64::from(WHOLE_STEP)),
            column("switched", rows, |row| row.switched as i64),
            column("loading_digest", rows, |row| row.loading.digest.clone()),
            column("replanning_digest", rows, |row| row.replanning.digest.clone()),
            column("driven_trips", rows, |row| row.trips_near_jams.unwrap_or(row.trips) as i64),
        ];
        branch.chain(columns).collect()
    };
    write_batches(folder, "iterations.parquet", series.iter().map(batch))
}
