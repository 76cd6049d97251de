//! How far the hours of all the trips may be from those of a sample's run. `journal/what-a-sample-cannot-tell.md` has the trials.

use std::collections::BTreeMap;

use anyhow::Result;
use tidewarp_import::Provenance;
use tidewarp_model::Time;
use tidewarp_traffic::{Link, Sample, link_stats_table};
use tidewarp_web::report::Run;

use crate::roads::Roads;

const HOUR_MS: Time = 3_600_000;
const DEVIATIONS: f64 = 2.0;
/// A link whose vehicles wait so long lets out all that it can, whatever its own capacity.
const QUEUED_MS: Time = 90_000;

/// By the end of each bin, the simulated vehicles that left a link, and their mean time on it.
type Bins = BTreeMap<Time, (f64, Time)>;

/// `None` unless it is the run of a sample, or of copies of one, and has ended.
pub fn hours(run: &Run, roads: &Roads) -> Option<f64> {
    let summary = run.folder.summary().ok()??;
    let total = |name: &str| summary.model.get(name)?.as_f64();
    let of_share = Sample::of(1.0 / roads.expansion()).zip(total(Sample::DOUBT));
    let of_share = of_share.map(|(sample, doubt)| sample.margin_hours(doubt));
    let copies = Provenance::of(&run.scenario).ok()?.copies;
    if copies <= 1.0 {
        return of_share;
    }
    // By what share of itself a count of so many simulated vehicles may be out.
    let chance =
        |vehicles: f64| DEVIATIONS * ((copies - 1.0) / (vehicles * roads.expansion()).max(copies)).sqrt();
    let links = bins_of_links(run).ok().filter(|links| !links.is_empty())?;
    let on_links = links.values().flat_map(Bins::values).map(|&(vehicles, ms)| vehicles * ms as f64).sum();
    // Trips differ in their times about as much as their mean is.
    let of_trips = 2_f64.sqrt() * chance(total("trips_finished")?) * total("travel_ms").unwrap_or(on_links);
    let squared = |link: Link| Some(added_ms(&link, links.get(&link.id)?, roads, chance).powi(2));
    let of_queues = roads.links().filter_map(squared).sum::<f64>().sqrt();
    Some(of_share.unwrap_or(0.0) + roads.expansion() * (of_trips + of_queues) / HOUR_MS as f64)
}

fn bins_of_links(run: &Run) -> Result<BTreeMap<u32, Bins>> {
    let (table, mut links) = (link_stats_table(), BTreeMap::<_, Bins>::new());
    for part in run.folder.file_names(&table.name)? {
        let words = tidewarp_rows::read_words(&table, std::fs::read(run.folder.place(part))?.into())?;
        for row in words.chunks(table.width()) {
            let &[end, _, link, vehicles, mean_travel_ms, ..] = row else { unreachable!() };
            links.entry(link as u32).or_default().insert(end, (vehicles as f64, mean_travel_ms));
        }
    }
    Ok(links)
}

/// The waiting that a link would add, with as many more vehicles as `chance` allows in its busiest hour. So it counts a queue
/// that the sample just lacks, too.
fn added_ms(link: &Link, bins: &Bins, roads: &Roads, chance: impl Fn(f64) -> f64) -> f64 {
    let in_hour = |&end: &Time| bins.range(end..end + HOUR_MS).map(|(_, bin)| bin.0).sum::<f64>();
    let share = chance(bins.keys().map(in_hour).fold(0.0, f64::max));
    // The deviation is that of the larger count, from which this one may have been drawn.
    let more = share * (share / 2.0 + (1.0 + share * share / 4.0).sqrt());
    let (mut queue, mut waited_ms, bin_ms) = (0.0, 0.0, roads.bin_ms);
    for start in roads.span.clone().step_by(bin_ms as usize) {
        let end = roads.end_of_bin(start);
        let (vehicles, mean_ms) = bins.get(&end).copied().unwrap_or_default();
        if queue == 0.0 && vehicles == 0.0 {
            continue;
        }
        let is_full = mean_ms > Time::from(link.free_flow_ms) + QUEUED_MS;
        let capacity = if is_full { vehicles } else { roads.capacity_in(link, start..end).max(vehicles) };
        // Traffic that begins within a bin has only the rest of it.
        let next = bins.get(&(end + bin_ms)).filter(|_| !bins.contains_key(&start)).map_or(0.0, |bin| bin.0);
        let capacity = if next > vehicles { (capacity * vehicles / next).max(vehicles) } else { capacity };
        let before = queue;
        queue = f64::max(0.0, queue + (1.0 + more) * vehicles - capacity);
        waited_ms += (before + queue) / 2.0 * (end - start) as f64;
    }
    waited_ms
}
