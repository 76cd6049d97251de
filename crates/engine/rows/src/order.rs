//! A stable sort by key that moves only one integer for each row.

use std::ops::{BitOr, Range, Shl};

use crate::Key;

/// Where the keys are that would fill the `wanted` places if all were sorted, with equal keys kept in their
/// given order.
pub fn stable_selection(keys: impl ExactSizeIterator<Item = Key> + Clone, wanted: Range<usize>) -> Vec<u32> {
    let count = u32::try_from(keys.len()).expect("under 2^32 rows are sorted at once");
    let (earliest, latest, any_lp) =
        keys.clone().fold((u64::MAX, 0, 0), |(earliest, latest, any_lp), key| {
            (key.time.min(earliest), key.time.max(latest), key.lp | any_lp)
        });
    let (lp_bits, position_bits) = (bits(any_lp.into()), bits(count.into()));
    let position_mask = ((1_u64 << position_bits) - 1) as u32;
    let keys = keys.map(|key| Key { time: key.time - earliest, ..key });
    if bits(latest.saturating_sub(earliest)) + lp_bits + position_bits <= 64 {
        sorted::<u64>(keys, lp_bits, position_bits, wanted)
            .iter()
            .map(|&word| word as u32 & position_mask)
            .collect()
    } else {
        sorted::<u128>(keys, lp_bits, position_bits, wanted)
            .iter()
            .map(|&word| word as u32 & position_mask)
            .collect()
    }
}

fn sorted<Word>(
    keys: impl Iterator<Item = Key>,
    lp_bits: u32,
    position_bits: u32,
    wanted: Range<usize>,
) -> Vec<Word>
where
    Word: From<u64> + From<u32> + Shl<u32, Output = Word> + BitOr<Output = Word> + Ord,
{
    let pack = |(key, position): (Key, u32)| {
        (Word::from(key.time) << lp_bits | key.lp.into()) << position_bits | position.into()
    };
    let mut words: Vec<Word> = keys.zip(0..).map(pack).collect();
    if wanted.end < words.len() {
        words.select_nth_unstable(wanted.end);
        words.truncate(wanted.end);
    }
    if wanted.start > 0 {
        words.select_nth_unstable(wanted.start - 1);
        words.drain(..wanted.start);
    }
    words.sort_unstable();
    words
}

/// How many bits it takes to write a value.
pub fn bits(value: u64) -> u32 {
    u64::BITS - value.leading_zeros()
}
