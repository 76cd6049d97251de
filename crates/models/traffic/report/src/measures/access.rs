//! The jobs that can be reached from each zone, by the skims.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap};

use anyhow::{Context, Result};
use arrow_array::cast::AsArray;
use arrow_array::types::{Float32Type, Int64Type};
use tidewarp_model::Time;

use super::areas::Areas;
use super::{Case, Measured};
use crate::parts::column;
use crate::roads::Roads;

const SKIMS: &str = "skims.parquet";

/// By the start of a period of the skims, and then by zone and class.
type ByPeriod = BTreeMap<Time, Vec<Vec<f64>>>;

/// Gives each case those of the period in which most of the base's trips leave, among those that both have. Cases of different
/// times of day have none in common, and each then takes its own busiest.
pub fn keep_one_period(own: &mut (Measured, ByPeriod), base: Option<&mut (Measured, ByPeriod)>) {
    let shared = base.as_ref().and_then(|base| busiest(base, |start| own.1.contains_key(&start)));
    for case in [own].into_iter().chain(base) {
        let period = shared.or_else(|| busiest(case, |_| true));
        case.0.jobs_in_reach = period.and_then(|start| case.1.remove(&start));
    }
}

/// The first of equals.
fn busiest((case, periods): &(Measured, ByPeriod), may_be: impl Fn(Time) -> bool) -> Option<Time> {
    let ends = periods.keys().skip(1).copied().chain([Time::MAX]);
    let spans = periods.keys().copied().zip(ends).filter(|&(start, _)| may_be(start));
    spans.min_by_key(|&(start, end)| Reverse(case.travel.departures_in([start, end]))).map(|(start, _)| start)
}

/// There are none without jobs or skims.
pub fn jobs_in_reach(case: &Case, roads: &Roads, areas: &Areas, minutes: u32) -> Result<ByPeriod> {
    let Some(jobs) = &areas.jobs else { return Ok(ByPeriod::new()) };
    let Some(bytes) = case.skims_in.read(SKIMS)? else { return Ok(ByPeriod::new()) };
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
    Ok(periods)
}
