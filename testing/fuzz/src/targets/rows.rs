//! Packed blocks of rows, and finished Parquet parts.

use bytes::Bytes;
use tidewarp_messages::encode;
use tidewarp_model::hash::mix;
use tidewarp_model::{ColumnKind, Table};
use tidewarp_rows::{Block, BlockIndex, Tail, encode_blocks, encode_part, read_words};

fn table() -> Table {
    use ColumnKind::*;
    Table::new("all", &[("flag", Bool), ("small", U32), ("large", U64), ("signed", I64), ("real", F64)])
}

fn rows(count: u64) -> Vec<u64> {
    let row = |index: u64| [index / 3, index % 3, index % 2, index % 7, mix(index), index, 1.5_f64.to_bits()];
    (0..count).flat_map(row).collect()
}

pub fn blocks() -> Vec<Vec<u8>> {
    let source = |count| encode_blocks(table().width(), &rows(count));
    [1, 9, 600].map(|count| encode(&vec![source(count), source(2)])).into()
}

/// Whatever is assembled must read back, with the promised number of rows.
pub fn assemble(input: &[u8]) -> bool {
    let Ok(sources) = postcard::from_bytes::<Vec<Vec<Block>>>(input) else { return false };
    // A few bytes can rightly stand for a full block, so many blocks are not a small input.
    if sources.iter().flatten().count() > 32 {
        return false;
    }
    let index = BlockIndex::new(sources.iter().flatten().map(|block| &block.span));
    let slice = index.slice(index.rows() / 4..index.rows());
    let Ok(part) = tidewarp_rows::assemble(&table(), &Tail::default(), &sources, &slice) else {
        return false;
    };
    let words = read_words(&table(), part.parquet).expect("our own part reads");
    assert_eq!(words.len() as u64, part.digest.rows * table().width() as u64);
    true
}

pub fn tails() -> Vec<Vec<u8>> {
    let tail = |count| {
        let (mut tail, blocks) = (Tail::default(), encode_blocks(table().width(), &rows(count)));
        let slice = BlockIndex::new(blocks.iter().map(|block| &block.span)).slice(0..count);
        tail.extend(&table(), &[blocks], &slice).expect("the blocks are sound");
        tail.encode().into()
    };
    [1, 9, 600].map(tail).into()
}

pub fn read_tail(input: &[u8]) -> bool {
    Tail::decode(input).and_then(|tail| tail.to_batch(&table(), 3)).is_ok()
}

pub fn parts() -> Vec<Vec<u8>> {
    [0, 5, 200].map(|count| encode_part(&table(), &rows(count)).expect("the rows fit").parquet.into()).into()
}

pub fn read(input: &[u8]) -> bool {
    read_words(&table(), Bytes::copy_from_slice(input)).is_ok()
}
