//! A stable radix sort by key, which moves only one integer for each row.

use crate::bits::width_of;

/// More buckets than this would not stay in the cache.
const DIGIT_BITS: usize = 11;
const BUCKETS: usize = 1 << DIGIT_BITS;
/// Fewer are sorted by comparison.
const FEWEST_FOR_RADIX: usize = 1024;
/// More are first divided by their highest bits, so that the other passes stay in the cache.
const MOST_IN_THE_CACHE: usize = 16_384;

/// Rows' keys, each with a position. Positions must rise.
pub struct Keys {
    times: Vec<u64>,
    /// The LP, above the position.
    rests: Vec<u64>,
    earliest: u64,
    latest: u64,
    any_rest: u64,
}

impl Keys {
    pub fn with_capacity(rows: usize) -> Self {
        Self {
            times: Vec::with_capacity(rows),
            rests: Vec::with_capacity(rows),
            earliest: u64::MAX,
            latest: 0,
            any_rest: 0,
        }
    }

    #[inline]
    pub fn push(&mut self, time: u64, lp: u64, position: u32) {
        self.times.push(time);
        let rest = lp << 32 | u64::from(position);
        self.rests.push(rest);
        (self.earliest, self.latest) = (self.earliest.min(time), self.latest.max(time));
        self.any_rest |= rest;
    }

    /// The positions in the order of their keys.
    pub fn sort(self) -> Vec<u32> {
        let Self { times: mut words, rests: mut spare, earliest, latest, any_rest: any } = self;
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
        let mut positions = Vec::with_capacity(words.len());
        append_sorted(&mut words, &mut spare, position_bits, &mut positions);
        positions
    }
}

/// Passes over the bits in which all the words agree.
fn append_sorted<'a>(
    mut words: &'a mut [u64],
    mut spare: &'a mut [u64],
    position_bits: usize,
    positions: &mut Vec<u32>,
) {
    let mut varying =
        words.iter().fold(0, |any, word| any | word ^ words[0]) >> position_bits << position_bits;
    if words.len() < FEWEST_FOR_RADIX || words.is_sorted() {
        words.sort_unstable();
    } else if words.len() > MOST_IN_THE_CACHE {
        let bits = width_of((2 * words.len() / MOST_IN_THE_CACHE) as u64).min(DIGIT_BITS);
        let (ends, mut start) =
            (deal(words, spare, width_of(varying).saturating_sub(bits).max(position_bits)), 0);
        for end in ends.into_iter().map(|end| end as usize) {
            append_sorted(&mut spare[start..end], &mut words[..end - start], position_bits, positions);
            start = end;
        }
        return;
    } else {
        while varying != 0 {
            let shift = varying.trailing_zeros() as usize;
            deal(words, spare, shift);
            std::mem::swap(&mut words, &mut spare);
            varying &= !((BUCKETS as u64 - 1) << shift);
        }
    }
    positions.extend(words.iter().map(|word| (word & ((1 << position_bits) - 1)) as u32));
}

/// Sorts stably by one digit, and gives the end of each bucket.
fn deal(words: &[u64], sorted: &mut [u64], shift: usize) -> Vec<u32> {
    let (digit, mut places) = (|word: u64| (word >> shift) as usize % BUCKETS, vec![0_u32; BUCKETS]);
    words.iter().for_each(|&word| places[digit(word)] += 1);
    places.iter_mut().fold(0, |start, place| start + std::mem::replace(place, start));
    for &word in words {
        let place = &mut places[digit(word)];
        sorted[*place as usize] = word;
        *place += 1;
    }
    places
}

#[cfg(test)]
mod tests {
    use tidewarp_model::hash::mix;

    use super::*;

    #[test]
    fn it_agrees_with_a_plain_stable_sort_however_the_keys_cluster() {
        for seed in 0..300 {
            let draw = |what: u64, limit: u64| mix(seed << 8 | what) % limit;
            let (rows, times, lps, gap) =
                (draw(0, 1 << (10 + seed % 8)), 1 << draw(1, 30), 1 << draw(2, 33), 1 + draw(3, 3) * 900);
            // One row in eight, or all of them, may lie anywhere, and the rest crowd together.
            let spread = |row: u64| if row.is_multiple_of(1 + 7 * (seed % 2)) { u64::MAX } else { 5 };
            let key = |row: u32| {
                [(row, times), (!row, lps)].map(|(it, limit)| mix(it.into()) % spread(row.into()) % limit)
            };
            let (mut keys, mut expected) =
                (Keys::with_capacity(0), Vec::from_iter((0..rows as u32).map(|row| 3 * row)));
            expected.iter().for_each(|&row| keys.push(seed + key(row)[0] * gap, key(row)[1], row));
            expected.sort_by_cached_key(|&row| key(row));
            assert!(keys.sort() == expected, "seed {seed}");
        }
    }
}
