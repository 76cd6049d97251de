//! Compares three ways to place the boundaries of parts, on one checkpoint's rows from 600 workers:
//! `cargo run --release -p tidewarp-rows --example boundaries`.

use std::time::Instant;

use tidewarp_model::hash::mix;
use tidewarp_model::{ColumnKind::U32, Table};
use tidewarp_rows::{Block, BlockIndex, Key, Slice, Tail, assemble, encode_blocks};

const WORKERS: u64 = 600;
const ROWS: u64 = 4 << 20;
const PART_ROWS: u64 = 1 << 19;
const ROWS_TO_A_MARK: u64 = 2048;

fn main() {
    // Like trips: any worker at any time, and ever more often as the rush begins.
    compare("trips", &[40_000_000, 2_000_000, 2_000_000, 1 << 22, 200, 40_000, 1 << 20, 2], |row| {
        [(mix(row) % (1_500_000 * 1_500_000)).isqrt(), mix(!row) % 2_000_000]
    });
    // Like link statistics: one time, and every LP in turn.
    compare("link_stats", &[4, 100, 60_000, 8], |row| [900_000, row * 2_000_000 / ROWS]);
}

fn compare(name: &str, limits: &[u64], key: impl Fn(u64) -> [u64; 2]) {
    let names: Vec<String> = (0..limits.len()).map(|column| format!("column_{column}")).collect();
    let table = Table::new(name, &names.iter().map(|name| (name.as_str(), U32)).collect::<Vec<_>>());
    let (mut rows_by_worker, mut keys, mut marks) =
        (vec![Vec::new(); WORKERS as usize], Vec::new(), Vec::new());
    for row in 0..ROWS {
        let [time, lp] = key(row);
        // Tiles of 64 LPs lie in 177 columns, and each worker has a patch of them.
        let (x, y) = (lp / 64 % 177, lp / 64 / 177);
        let values = limits.iter().map(|limit| mix(mix(row) ^ limit) % limit);
        rows_by_worker[(y * 24 / 177 * 25 + x * 25 / 177) as usize]
            .extend([time, lp].into_iter().chain(values));
        keys.push(Key { time, lp: lp as u32 });
        marks.extend(keys.last().copied().filter(|_| mix(row ^ time).is_multiple_of(ROWS_TO_A_MARK)));
    }
    keys.sort_unstable();
    marks.sort_unstable();
    let sources: Vec<_> = rows_by_worker.iter().map(|rows| encode_blocks(table.width(), rows)).collect();

    let began = Instant::now();
    let index = BlockIndex::new(sources.iter().flatten().map(|block| &block.span));
    let counted: Vec<_> =
        (0..ROWS / PART_ROWS).map(|part| index.slice(part * PART_ROWS..(part + 1) * PART_ROWS)).collect();
    println!("{name}: planned by counts in {:.1?}", began.elapsed());
    let span = (keys[keys.len() - 1].time + 1).div_ceil(ROWS / PART_ROWS);
    let times = (1..ROWS / PART_ROWS).map(|part| Key { time: part * span, lp: 0 });
    let marks = marks.into_iter().step_by((PART_ROWS / ROWS_TO_A_MARK) as usize).skip(1);
    measure("counts", &table, &sources, &counted);
    measure("spans of time", &table, &sources, &between(times, &keys, &sources));
    measure("marks", &table, &sources, &between(marks, &keys, &sources));

    let (mut tail, began) = (Tail::default(), Instant::now());
    tail.extend(&table, &sources, &counted[1]).expect("the blocks are sound");
    let packed = began.elapsed();
    tail.to_part(&table).expect("the tail is sound");
    println!(
        "  a full tail is packed in {packed:.0?}, and made into Parquet in {:.0?}",
        began.elapsed() - packed
    );
}

/// The slices between boundaries that are keys, which need no rows but their own.
fn between(boundaries: impl Iterator<Item = Key>, keys: &[Key], sources: &[Vec<Block>]) -> Vec<Slice> {
    let inner = boundaries.map(|boundary| keys.partition_point(|&key| key < boundary));
    let mut positions: Vec<_> = [0].into_iter().chain(inner).chain([keys.len()]).collect();
    positions.dedup();
    let slice = |ends: &[usize]| {
        let first = keys[ends[0]];
        let earlier = sources.iter().flatten().filter(|block| block.span.last < first);
        let skip = ends[0] as u32 - earlier.map(|block| block.span.rows).sum::<u32>();
        Slice::of_keys(first..=keys[ends[1] - 1], skip, (ends[1] - ends[0]) as u32)
    };
    positions.windows(2).map(slice).collect()
}

fn measure(way: &str, table: &Table, sources: &[Vec<Block>], slices: &[Slice]) {
    let time = |slice: &Slice| {
        let began = Instant::now();
        assemble(table, &Tail::default(), sources, slice).expect("the blocks are sound");
        began.elapsed().as_secs_f64() * 1e3
    };
    let times: Vec<f64> =
        slices.iter().map(|slice| (0..5).map(|_| time(slice)).fold(f64::MAX, f64::min)).collect();
    let sent = slices.iter().flat_map(|slice| sources.iter().flat_map(|source| slice.blocks_of(source)));
    println!(
        "  {way}: the largest part has {} rows, each row is sent {:.2} times, all take {:.0} ms and the slowest {:.0}",
        slices.iter().map(|slice| slice.rows).max().unwrap_or(0),
        sent.map(|block| f64::from(block.span.rows)).sum::<f64>() / ROWS as f64,
        times.iter().sum::<f64>(),
        times.iter().copied().fold(0.0, f64::max),
    );
}
