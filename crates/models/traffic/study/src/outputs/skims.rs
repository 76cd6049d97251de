//! Skims: the time and distance of the fastest route between every two zones, leaving in the middle of each period.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use tidewarp::{LpId, Time};
use tidewarp_assign::Search;
use tidewarp_report::Roads;
use tidewarp_results::Writer;

use super::last_loading::LastLoading;
use super::omx::OmxFile;
use super::parquet_file::{column, write, write_batches};

/// A network without zones gets a grid of them, with at most this many on a side.
const GRID_SIDE: u32 = 10;
/// The grid is made coarser until one period's searches reach no more intersections than this.
const MOST_REACHED: u32 = 20_000_000;

struct Zone {
    id: String,
    intersection: LpId,
}

/// The seconds and the metres, unless there is no way.
type Cell = Option<[f32; 2]>;

/// For each period in which some of these trips depart.
pub fn write_skims(
    folder: &Writer,
    loading: &LastLoading,
    period_ms: Time,
    departures: &[Time],
) -> Result<()> {
    let (zones, start) = (zones(&loading.roads), loading.roads.span.start);
    let mut periods: BTreeSet<Time> =
        departures.iter().map(|time| time - (time - start) % period_ms).collect();
    periods.extend(periods.is_empty().then_some(start));
    // OMX names zones by whole numbers.
    let numbers = zones.iter().map(|zone| zone.id.parse().ok()).collect::<Option<Vec<i32>>>();
    let numbers = numbers.unwrap_or_else(|| (1..=zones.len() as i32).collect());
    let numbered: Vec<_> = zones.iter().zip(&numbers).collect();
    let columns = vec![
        column("zone_id", &zones, |zone| zone.id.clone()),
        column("omx_zone", &numbered, |(_, number)| i64::from(**number)),
        column("lp", &zones, |zone| zone.intersection),
        column("node_id", &zones, |zone| loading.roads.intersection_name(zone.intersection)),
    ];
    write(folder, "zones.parquet", columns)?;

    let (omx, mut failure) = (OmxFile::create(folder, &numbers)?, Ok(()));
    let batches = periods.into_iter().flat_map(|period| {
        let rows = skim(loading, &zones, period + period_ms / 2);
        for (name, measure) in [("time_s", 0), ("distance_m", 1)] {
            let name = format!("{name}_{:02}{:02}", period / 3_600_000, period / 60_000 % 60);
            let values = rows.iter().flatten().map(|cell| cell.map_or(f32::NAN, |cell| cell[measure]));
            failure = std::mem::replace(&mut failure, Ok(()))
                .and_then(|()| omx.add(&name, &Vec::from_iter(values)));
        }
        let zones = &zones;
        zones.iter().zip(rows).map(move |(origin, row)| {
            vec![
                column("period_start", zones, |_| period as i64),
                column("origin_zone", zones, |_| origin.id.clone()),
                column("destination_zone", zones, |zone| zone.id.clone()),
                column("time_s", &row, |cell| cell.map(|[time_s, _]| time_s)),
                column("distance_m", &row, |cell| cell.map(|[_, distance_m]| distance_m)),
            ]
        })
    });
    write_batches(folder, "skims.parquet", batches)?;
    failure.and_then(|()| omx.publish("skims.omx"))
}

/// By origin and destination, found on all cores.
fn skim(loading: &LastLoading, zones: &[Zone], depart: Time) -> Vec<Vec<Cell>> {
    let row = |search: &mut Search, origin: &Zone| {
        loading.router.fastest_to_all(search, origin.intersection, depart);
        let cell = |zone: &Zone| {
            let time_s = search.elapsed_ms(zone.intersection)? as f32 / 1000.0;
            Some([
                time_s,
                search
                    .route(zone.intersection)
                    .into_iter()
                    .fold(0.0, |sum, arc| sum + loading.link(arc).length_m),
            ])
        };
        zones.iter().map(cell).collect::<Vec<_>>()
    };
    let rows = |origins: &[Zone]| {
        let mut search = Search::default();
        Vec::from_iter(origins.iter().map(|origin| row(&mut search, origin)))
    };
    let threads = std::thread::available_parallelism().map_or(1, usize::from);
    std::thread::scope(|scope| {
        let shares: Vec<_> =
            zones.chunks(zones.len().div_ceil(threads)).map(|share| scope.spawn(|| rows(share))).collect();
        shares.into_iter().flat_map(|share| share.join().expect("a search panicked")).collect()
    })
}

/// Those of the demand table, in the order of their numbers; or else a grid.
fn zones(roads: &Roads) -> Vec<Zone> {
    let imported = roads
        .labels()
        .iter()
        .flat_map(|labels| &labels.zones)
        .map(|zone| Zone { id: zone.id.clone(), intersection: zone.intersection })
        .collect::<Vec<_>>();
    let mut zones = if imported.is_empty() { grid(roads) } else { imported };
    zones.sort_by_key(|zone| zone.id.parse::<i64>().ok());
    zones
}

/// A zone for each cell that has intersections, at the one nearest its middle. They count from the south-west, by rows.
fn grid(roads: &Roads) -> Vec<Zone> {
    let side = (MOST_REACHED / roads.intersections).isqrt().clamp(2, GRID_SIDE);
    let locations = || (0..roads.intersections).map(|lp| (lp, roads.location(lp)));
    let size = [0, 1].map(|axis| locations().map(|(_, at)| at[axis]).fold(f64::MIN_POSITIVE, f64::max));
    let mut nearest = BTreeMap::<u32, (f64, LpId)>::new();
    for (lp, at) in locations() {
        let place = [0, 1].map(|axis| at[axis] / size[axis] * f64::from(side));
        let [column, row] = place.map(|along| (along as u32).min(side - 1));
        let offset = (place[0] - f64::from(column) - 0.5).abs() + (place[1] - f64::from(row) - 0.5).abs();
        let best = nearest.entry(row * side + column + 1).or_insert((offset, lp));
        if offset < best.0 {
            *best = (offset, lp);
        }
    }
    nearest.into_iter().map(|(cell, (_, intersection))| Zone { id: cell.to_string(), intersection }).collect()
}
