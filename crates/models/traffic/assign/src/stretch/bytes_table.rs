//! A table that holds plain bytes, for what only a stretch and its search can read.

use tidewarp_model::ColumnKind::{U32, U64};
use tidewarp_model::{Context, EarlierRun, Model, Table};

const WORDS: usize = 16;

pub fn bytes_table(name: &str) -> Table {
    let names = Vec::from_iter((0..WORDS).map(|word| format!("word_{word}")));
    let words = names.iter().map(|name| (name.as_str(), U64));
    Table::new(name, &Vec::from_iter([("bytes", U32)].into_iter().chain(words)))
}

pub fn emit_bytes<M: Model>(lp: &mut Context<M>, table: usize, bytes: &[u8]) {
    for some in bytes.chunks(8 * WORDS) {
        let mut row = [0_u64; 1 + WORDS];
        bytemuck::cast_slice_mut(&mut row[1..])[..some.len()].copy_from_slice(some);
        row[0] = some.len() as u64;
        lp.emit(table, &row);
    }
}

pub fn read_bytes(run: &EarlierRun, name: &str) -> Vec<u8> {
    let mut bytes = Vec::new();
    run.read(&bytes_table(name), EarlierRun::ALL_ROWS, |row| {
        bytes.extend_from_slice(&bytemuck::cast_slice(&row[3..])[..row[2] as usize]);
    });
    bytes
}
