//! Times a row's way into Parquet on one core: `cargo run --release -p tidewarp-rows --example speed`.

use std::time::Instant;

use tidewarp_model::hash::mix;
use tidewarp_model::{ColumnKind::U32, Table};
use tidewarp_rows::{Key, Slice, Tail, assemble, encode_blocks};

const ROWS: u64 = 600_000;

fn main() {
    for sources in [32, 600] {
        // Like trips: scattered times and wide, random values.
        time(
            "trips",
            sources,
            &[40_000_000, 2_000_000, 2_000_000, 1 << 22, 200, 40_000, 1 << 20, 2],
            |row| [mix(row) % 200_000, mix(!row) % 3000 * sources + row % sources],
        );
        // Like link statistics: one time, every LP in turn, and narrow values.
        time("link_stats", sources, &[4, 100, 60_000, 8], |row| {
            [900_000, row % sources * 64 + row / sources / 64 * 38_400 + row / sources % 64]
        });
    }
}

fn time(name: &str, count: u64, limits: &[u64], key: impl Fn(u64) -> [u64; 2]) {
    let names: Vec<String> = (0..limits.len()).map(|column| format!("column_{column}")).collect();
    let table = Table::new(name, &names.iter().map(|name| (name.as_str(), U32)).collect::<Vec<_>>());
    let mut sources = vec![Vec::new(); count as usize];
    for row in 0..ROWS {
        let values = limits.iter().map(|limit| mix(mix(row) ^ limit) % limit);
        sources[(row % count) as usize].extend(key(row).into_iter().chain(values));
    }
    for _ in 0..3 {
        let began = Instant::now();
        let blocks: Vec<_> = sources.iter().map(|rows| encode_blocks(table.width(), rows)).collect();
        let encoded = began.elapsed();
        let all = Slice::of_keys(Key::MIN..=Key::MAX, 0, ROWS as u32);
        let part = assemble(&table, &Tail::default(), &blocks, &all).expect("the blocks are sound");
        let each = |amount: u128| amount as f64 / ROWS as f64;
        println!(
            "{name} from {count} workers: a row takes {:.0} ns and {:.1} bytes in a block, then {:.0} ns and {:.1} bytes in a part",
            each(encoded.as_nanos()),
            each(blocks.iter().flatten().map(|block| block.bytes.len() as u128).sum()),
            each((began.elapsed() - encoded).as_nanos()),
            each(part.parquet.len() as u128),
        );
    }
}
