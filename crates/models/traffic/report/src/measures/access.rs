//! The jobs that can be reached from each zone, by the skims.

use std::collections::{BTreeMap, HashMap};

use anyhow::{Context, Result};
use arrow_array::cast::AsArray;
use arrow_array::types::{Float32Type, Int64Type};
use tidewarp_model::Time;

use super::Case;
use super::areas::Areas;
use super::travel::Travel;
use crate::parts::column;
use crate::roads::Roads;

const SKIMS: &str = "skims.parquet";

/// By zone and class, in the period in which most trips leave. `None` without jobs or skims.
pub fn jobs_in_reach(
    case: &Case,
    roads: &Roads,
    areas: &Areas,
    travel: &Travel,
    minutes: u32,
) -> Result<Option<Vec<Vec<f64>>>> {
    let Some(jobs) = &areas.jobs else { return Ok(None) };
    let Some(bytes) = case.skims_in.read(SKIMS)? else { return Ok(None) };
    case.skims_in.check_as_written(SKIMS.as_ref(), &bytes)?;
    let numbers = HashMap::<_, _>::from_iter(
        areas.zones.iter().zip(0_usize..).map(|((id, _), number)| (id.as_str(), number)),
    );
    let (classes, mut periods) = (&roads.rules.classes, BTreeMap::new());
    for batch in tidewarp_rows::read_batches(bytes.into())? {
        let batch = batch?;
        let text = |name| batch.column_by_name(name).and_then(|array| array.as_string_opt::<i32>());
        let (origins, destinations) =
            text("origin_zone").zip(text("destination_zone")).context("the skims have no zones")?;
        let seconds =
            batch.column_by_name("time_s").and_then(|array| array.as_primitive_opt::<Float32Type>());
        let (starts, of_class) = (column::<Int64Type>(&batch, "period_start")?, text("class_name"));
        for (row, seconds) in seconds.context("the skims have no times")?.iter().enumerate() {
            let none = || vec![vec![0.0; classes.len()]; jobs.len()];
            let reached = periods.entry(starts[row] as Time).or_insert_with(none);
            if seconds.is_some_and(|seconds| seconds <= 60.0 * minutes as f32) {
                let [from, to] = [origins, destinations]
                    .map(|zones| numbers.get(zones.value(row)).context("the skims have other zones"));
                let class = of_class
                    .and_then(|names| classes.iter().position(|class| class.name == names.value(row)));
                reached[*from?][class.unwrap_or(0)] += jobs[*to?];
            }
        }
    }
    let ends = Vec::from_iter(periods.keys().skip(1).copied().chain([Time::MAX]));
    let busiest = periods
        .into_iter()
        .zip(ends)
        .rev()
        .max_by_key(|&((start, _), end)| travel.departures_in([start, end]));
    Ok(busiest.map(|((_, reached), _)| reached))
}
