//! Skims: the time and distance of each class's cheapest route between every two zones, leaving in the middle of each period.
//! Trips are spread evenly over the nodes of their zones, so these are means over the pairs of nodes that have a way.

use std::collections::BTreeSet;

use anyhow::Result;
use rayon::prelude::*;
use tidewarp::{Folder, LpId, Time};
use tidewarp_assign::{Reach, Search, Start};
use tidewarp_results::Writer;
use tidewarp_traffic::rules::{ClassId, Hours};

use super::last_loading::LastLoading;
use super::omx::{Matrix, OmxFile};
use super::parquet_file::{LargeFile, column, write};
use super::unfinished_skims::Progress;
use super::zones::{Zone, omx_numbers, zones};
use crate::StopCheck;

/// Only so many are held at once, since a table between nodes has billions.
const CELLS_IN_A_BLOCK: usize = 1 << 17;
const BLOCKS_AT_A_TIME: usize = 8;

const TABLE: &str = "skims.parquet";
const MATRICES: &str = "skims.omx";

/// The last two are written only if there are tolls.
const MEASURES: [&str; 4] = ["time_s", "distance_m", "toll", "cost_s"];

/// `None` if there is no way.
pub type Cell = Option<[f32; MEASURES.len()]>;

/// For each period that has one of these minutes, which count from the start. It goes on from where a stop left them. `digest` is the
/// loading's.
pub fn write_skims(
    folder: &Writer,
    (loading, digest): (&LastLoading, &str),
    period_ms: Time,
    minutes: &BTreeSet<Time>,
    check_stop: StopCheck,
) -> Result<()> {
    let (zones, start) = (zones(loading), loading.roads.span.start);
    let mut periods =
        BTreeSet::from_iter(minutes.iter().map(|minute| start + minute * 60_000 / period_ms * period_ms));
    periods.extend(periods.is_empty().then_some(start));
    let numbers = omx_numbers(&zones);
    let numbered: Vec<_> = zones.iter().zip(&numbers).collect();
    let first = |zone: &Zone| zone.intersections.first().copied();
    let columns = vec![
        column("zone_id", &zones, |zone| zone.id.clone()),
        column("omx_zone", &numbered, |(_, number)| i64::from(**number)),
        column("lp", &zones, |zone| first(zone).map(i64::from)),
        column("node_id", &zones, |zone| first(zone).map(|lp| loading.roads.intersection_name(lp))),
        column("nodes", &zones, |zone| zone.intersections.len() as i64),
    ];
    write(folder, "zones.parquet", columns)?;
    // Those of any other loading were set aside before this one was driven.
    if folder.is_proved(TABLE.as_ref())? && folder.is_proved(MATRICES.as_ref())? {
        return Progress::remove_from(folder);
    }
    let mut progress = Progress::take_up(folder, format!("{digest} {period_ms}"))?;

    let lookup = loading.roads.labels().and_then(|labels| labels.zoning.lookup.as_deref());
    let omx_draft = folder.place(format!("{}omx", Folder::DRAFT_PREFIX));
    let (omx, zones) = (OmxFile::create(&omx_draft, lookup, &numbers)?, &zones);
    let classes = &loading.roads.rules.classes;
    let measures = &MEASURES[..if loading.has_tolls() { 4 } else { 2 }];
    let class_name = |class: ClassId| (classes.len() > 1).then(|| classes[usize::from(class)].name.as_str());
    let matrices = |(period, class): (Time, ClassId)| {
        let suffix = class_name(class).map_or(String::new(), |name| format!("_{}", name.replace('/', "%2F")));
        let name =
            |measure| format!("{measure}_{:02}{:02}{suffix}", period / 3_600_000, period / 60_000 % 60);
        Ok((
            period,
            class,
            measures.iter().map(|measure| omx.add(&name(measure))).collect::<Result<Vec<_>>>()?,
        ))
    };
    let tables = periods
        .into_iter()
        .flat_map(|period| (0..classes.len() as ClassId).map(move |class| (period, class)));
    let tables = tables.map(matrices).collect::<Result<Vec<_>>>()?;
    let columns_of = |period: Time, class: ClassId, origin: &Zone, cells: &[Cell]| {
        let mut columns = vec![
            column("period_start", zones, |_| period as i64),
            column("origin_zone", zones, |_| origin.id.as_str()),
            column("destination_zone", zones, |zone| zone.id.as_str()),
        ];
        let of_measure =
            |(&name, place): (_, usize)| column(name, cells, |cell| cell.map(|cell| cell[place]));
        columns.extend(measures.iter().zip(0..).map(of_measure));
        columns.extend(class_name(class).map(|name| column("class_name", zones, |_| name)));
        columns
    };
    let (draft, rows) =
        (folder.place(format!("{}skims", Folder::DRAFT_PREFIX)), CELLS_IN_A_BLOCK.div_ceil(zones.len()));
    let mut parquet = LargeFile::create(&draft, columns_of(0, 0, &zones[0], &vec![None; zones.len()]))?;
    let blocks = tables
        .iter()
        .flat_map(|table| zones.chunks(rows).zip((0..).step_by(rows)).map(move |it| (table, it)));
    let blocks = Vec::from_iter(blocks);
    if progress.blocks > 0 {
        let [matrices, table] = Progress::files(folder);
        let (earlier, done) = (OmxFile::open(&matrices)?, &blocks[..progress.blocks]);
        for &((.., matrices), (origins, first)) in done {
            check_stop()?;
            let rows = first..first + origins.len() as u64;
            Matrix::copy_rows(matrices, &earlier, rows)?;
        }
        parquet.copy_groups(&table, done.len(), check_stop)?;
    }
    let mut outcome = Ok(());
    for wave in blocks[progress.blocks..].chunks(BLOCKS_AT_A_TIME) {
        let tasks =
            Vec::from_iter(wave.iter().map(|&(&(period, class, _), (origins, _))| (period, class, origins)));
        outcome = find_rows(&mut progress, &tasks, |search, (period, class, origin)| {
            skim_row(loading, search, origin, zones, (class, period + period_ms / 2), check_stop)
        });
        if outcome.is_err() {
            break;
        }
        let (encode, found) = (parquet.encoder(), std::mem::take(&mut progress.rows));
        let encoded = tasks.into_par_iter().enumerate().map(move |(block, (period, class, origins))| {
            let rows = Vec::from_iter(found.range((block, 0)..(block + 1, 0)).map(|(_, row)| row));
            let packed = rows.iter().flat_map(|row| {
                (0..measures.len())
                    .map(|it| Matrix::pack_row(row.iter().map(|cell| cell.map_or(f32::NAN, |cell| cell[it]))))
            });
            Ok((
                packed.collect::<Result<Vec<_>>>()?,
                encode(
                    &mut origins
                        .iter()
                        .zip(&rows)
                        .map(|(origin, row)| columns_of(period, class, origin, row)),
                )?,
            ))
        });
        for (&((.., matrices), (_, first)), (packed, group)) in
            wave.iter().zip(encoded.collect::<Result<Vec<_>>>()?)
        {
            for (row, packed) in (first..).zip(packed.chunks(measures.len())) {
                matrices.iter().zip(packed).try_for_each(|(matrix, packed)| matrix.write_row(row, packed))?;
            }
            parquet.append(group)?;
        }
        progress.blocks += wave.len();
    }
    parquet.close()?;
    omx.close()?;
    if outcome.is_err() {
        return progress.keep(folder, [&omx_draft, &draft]).and(outcome);
    }
    folder.publish_draft(&draft, TABLE)?;
    folder.publish_draft(&omx_draft, MATRICES)?;
    Progress::remove_from(folder)
}

/// Adds the rows of these blocks that are lacking, on all cores. Those that were found before an error are added too.
fn find_rows(
    progress: &mut Progress,
    blocks: &[(Time, ClassId, &[Zone])],
    find: impl Fn(&mut Search, (Time, ClassId, &Zone)) -> Result<Vec<Cell>> + Sync,
) -> Result<()> {
    let rows = blocks.iter().enumerate().flat_map(|(block, &(period, class, origins))| {
        origins.iter().enumerate().map(move |(row, origin)| ((block, row), (period, class, origin)))
    });
    let lacking = Vec::from_iter(rows.filter(|(place, _)| !progress.rows.contains_key(place)));
    let found =
        lacking.into_par_iter().map_init(Search::default, |search, (place, it)| (place, find(search, it)));
    let mut outcome = Ok(());
    for (place, row) in found.collect::<Vec<_>>() {
        outcome = outcome.and(row.map(|row| _ = progress.rows.insert(place, row)));
    }
    outcome
}

/// By origin and destination, found on all cores.
pub fn skim(
    loading: &LastLoading,
    origins: &[Zone],
    zones: &[Zone],
    class: ClassId,
    depart: Time,
    check_stop: StopCheck,
) -> Result<Vec<Vec<Cell>>> {
    let row =
        |search: &mut Search, origin| skim_row(loading, search, origin, zones, (class, depart), check_stop);
    origins.par_iter().map_init(Search::default, row).collect()
}

fn skim_row(
    loading: &LastLoading,
    search: &mut Search,
    origin: &Zone,
    zones: &[Zone],
    (class, depart): (ClassId, Time),
    check_stop: StopCheck,
) -> Result<Vec<Cell>> {
    let mut sums = vec![([0.0; MEASURES.len()], 0_u32); zones.len()];
    let mut metres = Vec::new();
    let starts = |&from: &LpId| loading.router.graph.at_each_phase(Start::new(from, class, depart), u32::MAX);
    for start @ Start { origin: from, .. } in origin.intersections.iter().flat_map(starts) {
        check_stop()?;
        metres.clear();
        loading.router.cheapest_to_all(search, start);
        for (zone, (sums, ways)) in zones.iter().zip(&mut sums) {
            // Trips within a zone are not driven.
            let ends = if zone.id == origin.id { &[from][..] } else { &zone.intersections };
            // A link that is shut for good opens only when all hours end.
            let arrives = |to: &&LpId| {
                search
                    .reach(**to)
                    .is_some_and(|it| depart + Time::from(it.elapsed_ms) < Hours::ALWAYS.to.into())
            };
            for way in
                ends.iter().filter(arrives).filter_map(|&to| measure(loading, search, &mut metres, class, to))
            {
                sums.iter_mut().zip(way).for_each(|(sum, figure)| *sum += f64::from(figure));
                *ways += 1;
            }
        }
    }
    let mean = |(sums, ways): ([f64; MEASURES.len()], u32)| {
        (ways > 0).then(|| sums.map(|sum| (sum / f64::from(ways)) as f32))
    };
    Ok(sums.into_iter().map(mean).collect())
}

/// The way that a search found to an intersection.
fn measure(loading: &LastLoading, search: &Search, metres: &mut Vec<f32>, class: ClassId, to: LpId) -> Cell {
    let reach @ Reach { cost_ms, elapsed_ms } = search.reach(to)?;
    let distance_m = search.sum_along(to, metres, |arc| loading.link(arc).length_m);
    let toll = loading.toll(reach, class);
    Some([elapsed_ms as f32 / 1000.0, distance_m, toll as f32, cost_ms as f32 / 1000.0])
}
