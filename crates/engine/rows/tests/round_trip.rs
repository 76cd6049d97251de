use proptest::collection::vec;
use proptest::prelude::*;
use tidewarp_model::{ColumnKind, Table};
use tidewarp_rows::{
    Block, BlockIndex, Key, RowDigest, Slice, Tail, assemble, encode_blocks, encode_part, read_words,
};

const WIDTH: usize = 7;
type Row = [u64; WIDTH];

fn table() -> Table {
    use ColumnKind::{Bool, F64, I64, U32, U64};
    Table::new("all", &[("a", Bool), ("b", U32), ("c", U64), ("d", I64), ("e", F64)])
}

/// Times that are all tied, close together, or too far apart to sort in 64 bits.
fn rows(most: usize) -> impl Strategy<Value = Vec<Row>> {
    (prop_oneof![Just(1_u64), Just(50), Just(u64::MAX / 2)], 0..64).prop_flat_map(move |(span, shift)| {
        let row = (0..span, 0..9_u64, any::<u64>()).prop_map(move |(time, lp, word)| {
            [time, lp * 400_000_000, word & 1, word >> 32, word >> shift, !word, word]
        });
        vec(row, 0..most)
    })
}

fn spread_over_workers(rows: &[Row]) -> (Vec<Vec<Block>>, BlockIndex) {
    let source = |worker| {
        let own: Vec<Row> = rows.iter().copied().filter(|row| row[1] % 3 == worker).collect();
        encode_blocks(WIDTH, own.as_flattened())
    };
    let sources: Vec<_> = (0..3).map(source).collect();
    let index = BlockIndex::new(sources.iter().flatten().map(|block| &block.span));
    (sources, index)
}

#[test]
fn a_slice_takes_few_blocks_however_many_rows_share_a_key() {
    // LPs 0 and 3 share a worker, and the blocks of the other two straddle their keys.
    let counts = [
        (0, 0, 100),
        (0, 1, 7),
        (1, 0, 20_000),
        (1, 1, 5),
        (1, 2, 9000),
        (1, 3, 5000),
        (2, 0, 300),
        (2, 1, 9),
    ];
    let row = |time, lp, count| (0..count).map(move |row| [time, lp, 0, 0, row, 0, 0]);
    let rows: Vec<Row> = counts.into_iter().flat_map(|(time, lp, count)| row(time, lp, count)).collect();
    let (sources, index) = spread_over_workers(&rows);
    for (start, expected) in (0..).step_by(333).zip(rows.chunks(333)) {
        let slice = index.slice(start..start + expected.len() as u64);
        let sent: Vec<_> = sources.iter().map(|source| slice.blocks_of(source).to_vec()).collect();
        let rows_sent: u32 = sent.iter().flatten().map(|block| block.span.rows).sum();
        assert!(rows_sent < 2500, "{rows_sent} rows are sent for those from {start}");
        let part = assemble(&table(), &Tail::default(), &sent, &slice.among_its_blocks(&sent)).unwrap();
        assert_eq!(read_words(&table(), part.parquet).unwrap(), expected.as_flattened());
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn parts_hold_the_stably_sorted_rows_wherever_they_are_cut(mut rows in rows(4000), cuts: [prop::sample::Index; 2]) {
        let (sources, index) = spread_over_workers(&rows);
        rows.sort_by_key(|row| (row[0], row[1]));
        let mut cuts = cuts.map(|cut| cut.index(rows.len() + 1));
        cuts.sort_unstable();
        let mut digest = RowDigest::default();
        for positions in [0..cuts[0], cuts[0]..cuts[1], cuts[1]..rows.len()] {
            let slice = index.slice(positions.start as u64..positions.end as u64);
            let part = assemble(&table(), &Tail::default(), &sources, &slice).unwrap();
            let expected = rows[positions].as_flattened();
            prop_assert_eq!(read_words(&table(), part.parquet.clone()).unwrap(), expected);
            prop_assert_eq!(&part, &encode_part(&table(), expected).unwrap());
            digest = digest.then(part.digest);
        }
        prop_assert_eq!(digest, RowDigest::of_rows(WIDTH, rows.as_flattened()));
    }

    #[test]
    fn a_part_is_the_same_however_its_rows_waited_in_a_tail(mut rows in rows(4000), step in 1..1500_usize, skip: prop::sample::Index) {
        rows.sort_by_key(|row| (row[0], row[1]));
        let mut tail = Tail::default();
        for (count, added) in rows.chunks(step.max(rows.len() / 8)).enumerate() {
            let (sources, index) = spread_over_workers(added);
            let slice = index.slice(0..index.rows());
            let so_far = &rows[..tail.digest().rows as usize + added.len()];
            let expected = encode_part(&table(), so_far.as_flattened()).unwrap();
            prop_assert_eq!(&assemble(&table(), &tail, &sources, &slice).unwrap(), &expected, "after {}", count);
            tail.extend(&table(), &sources, &slice).unwrap();
            prop_assert_eq!((tail.digest(), tail.to_part(&table()).unwrap()), (expected.digest, expected));
        }
        let skip = skip.index(rows.len() + 1);
        let batch = tail.to_batch(&table(), skip as u64).unwrap();
        prop_assert_eq!(tidewarp_rows::batch_words(&table(), &batch).unwrap(), rows[skip..].as_flattened());
    }

    #[test]
    fn the_digest_notices_a_swap_and_a_flipped_bit(mut rows in rows(40), word in 0..WIDTH, bit in 0..64) {
        rows.push([u64::MAX; WIDTH]);
        rows.push([0; WIDTH]);
        let digest = |rows: &[Row]| RowDigest::of_rows(WIDTH, rows.as_flattened());
        let (original, last) = (digest(&rows), rows.len() - 1);
        let mut swapped = rows.clone();
        swapped.swap(last - 1, last);
        rows[0][word] ^= 1_u64 << bit;
        prop_assert!(digest(&swapped) != original && digest(&rows) != original);
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(2000))]

    #[test]
    fn damaged_blocks_never_panic(rows in rows(9), damage in vec(any::<(usize, u8)>(), 0..4), count in prop::option::of(any::<u32>())) {
        let mut blocks = encode_blocks(WIDTH, rows.as_flattened());
        for block in &mut blocks {
            block.bytes = damaged(&block.bytes, &damage);
            block.span.rows = count.map_or(block.span.rows, |count| count >> (count % 32));
        }
        let slice = Slice::of_keys(Key { time: 7, lp: 0 }..=Key::MAX, 2, 3);
        let _ = assemble(&table(), &Tail::default(), &[blocks], &slice);
    }

    #[test]
    fn damaged_parts_never_panic(rows in rows(9), damage in vec(any::<(usize, u8)>(), 1..4)) {
        let part = encode_part(&table(), rows.as_flattened()).unwrap();
        let _ = read_words(&table(), damaged(&part.parquet, &damage));
    }
}

fn damaged(bytes: &[u8], damage: &[(usize, u8)]) -> bytes::Bytes {
    let mut copy = bytes.to_vec();
    damage.iter().for_each(|&(at, byte)| copy[at % bytes.len()] = byte);
    copy.into()
}
