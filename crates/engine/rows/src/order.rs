//! A stable radix sort by key, which moves only one integer for each row.

use crate::bits::width_of;

/// More buckets than this would not stay in the cache.
const DIGIT_BITS: usize = 11;
/// Fewer are sorted by comparison.
const FEWEST_FOR_RADIX: usize = 1024;

/// Rows' keys, each with a position. Positions must rise.
pub struct Keys {
    times: Vec<u64>,
    /// The LP, above the position.
    rests: Vec<u64>,
}

impl Keys {
    pub fn with_capacity(rows: usize) -> Self {
        Self { times: Vec::with_capacity(rows), rests: Vec::with_capacity(rows) }
    }

    #[inline]
    pub fn push(&mut self, time: u64, lp: u64, position: u32) {
        self.times.push(time);
        self.rests.push(lp << 32 | u64::from(position));
    }

    /// The positions in the order of their keys.
    pub fn sort(self) -> Vec<u32> {
        let Self { times: mut words, rests: mut spare } = self;
        let (earliest, latest) = words
            .iter()
            .fold((u64::MAX, 0), |(earliest, latest), &time| (time.min(earliest), time.max(latest)));
        let any = spare.iter().fold(0, |any, rest| any | rest);
        let (lp_bits, position_bits) = (width_of(any >> 32), width_of(u64::from(any as u32)));
        if width_of(latest.saturating_sub(earliest)) + lp_bits + position_bits > 64 {
            let wide =
                words.into_iter().zip(spare).map(|(time, rest)| u128::from(time) << 64 | u128::from(rest));
            let mut wide = Vec::from_iter(wide);
            wide.sort_unstable();
            return wide.iter().map(|&word| word as u32).collect();
        }
        for (word, &rest) in words.iter_mut().zip(&spare) {
            *word = ((*word - earliest) << lp_bits | rest >> 32) << position_bits | u64::from(rest as u32);
        }
        if words.len() < FEWEST_FOR_RADIX {
            words.sort_unstable();
        } else if !words.is_sorted() {
            sort_from_bit(position_bits, &mut words, &mut spare);
        }
        drop(spare);
        words.iter().map(|word| (word & ((1 << position_bits) - 1)) as u32).collect()
    }
}

/// Passes over the bits in which all the words agree.
fn sort_from_bit(lowest: usize, words: &mut Vec<u64>, spare: &mut Vec<u64>) {
    const BUCKETS: usize = 1 << DIGIT_BITS;
    let mut varying = words.iter().fold(0, |any, word| any | word ^ words[0]) >> lowest << lowest;
    while varying != 0 {
        let shift = varying.trailing_zeros();
        let (digit, mut places) = (|word: u64| (word >> shift) as usize % BUCKETS, [0_u32; BUCKETS]);
        words.iter().for_each(|&word| places[digit(word)] += 1);
        places.iter_mut().fold(0, |start, place| start + std::mem::replace(place, start));
        let sorted = &mut spare[..];
        for &word in words.iter() {
            let place = &mut places[digit(word)];
            sorted[*place as usize] = word;
            *place += 1;
        }
        std::mem::swap(words, spare);
        varying &= !((BUCKETS as u64 - 1) << shift);
    }
}
