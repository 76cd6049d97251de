//! Randomness and fingerprints that are the same on every machine.

use bytemuck::Pod;

use crate::{LpId, Time};

/// One output of SplitMix64.
#[inline]
pub fn mix(value: u64) -> u64 {
    let z = value.wrapping_add(0x9e37_79b9_7f4a_7c15);
    let z = (z ^ z >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let z = (z ^ z >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    z ^ z >> 31
}

/// Multiplies to 128 bits and folds the halves together.
#[inline]
fn fold(left: u64, right: u64) -> u64 {
    let product = u128::from(left) * u128::from(right);
    product as u64 ^ (product >> 64) as u64
}

/// The fingerprint of an event. The event digest is the wrapping sum of these, so it can never change.
///
/// It multiplies the event's words by each other, and a word such as `mix(0)` then hides its neighbour. So nothing may take
/// equal fingerprints for equal events.
#[inline(always)]
pub fn event_fingerprint<E: Pod>(time: Time, sent: Time, lp: LpId, payload: &E) -> u64 {
    // The products do not depend on each other, so the processor works on all of them at once.
    let mut sum = fold(time ^ 0x2d35_8dcc_aa6c_78a5, sent ^ 0x8bb8_4b93_962e_acc9);
    for (index, chunk) in bytemuck::bytes_of(payload).chunks(16).enumerate() {
        let mut bytes = [0; 16];
        bytes[..chunk.len()].copy_from_slice(chunk);
        let words = u128::from_le_bytes(bytes);
        let key = 2 * index as u64;
        sum = sum.wrapping_add(fold(words as u64 ^ mix(key), (words >> 64) as u64 ^ mix(key + 1)));
    }
    fold(sum ^ 0x4b33_a62e_d433_d4a3, u64::from(lp) << 1 ^ 0x4d5a_2da5_1de1_aa47)
}

/// The hash of an event that the audit sums. Words are multiplied only by a constant, so none can hide another.
#[inline(always)]
pub(crate) fn audit_hash<E: Pod>(time: Time, sent: Time, lp: LpId, payload: &E) -> u64 {
    const FACTOR: u64 = 0xa24b_aed4_963e_e407;
    let absorb = |hash: u64, word: u64| fold(hash ^ word, FACTOR);
    let (mut hash, (words, rest)) = (FACTOR, bytemuck::bytes_of(payload).as_chunks());
    for &word in words {
        hash = absorb(hash, u64::from_le_bytes(word));
    }
    if !rest.is_empty() {
        let mut word = [0; 8];
        word[..rest.len()].copy_from_slice(rest);
        hash = absorb(hash, u64::from_le_bytes(word));
    }
    // The address comes last, so that the sum also shows two events that have swapped a word of their contents.
    absorb(absorb(absorb(hash, lp.into()), sent), time)
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    /// Zeros, single bits, and the constants of this file, with their complements.
    fn awkward_words() -> Vec<u64> {
        let literals = include_str!("hash.rs").split(concat!("0", "x")).skip(1).map(|text| {
            let digits = text.chars().filter(|&it| it != '_').take_while(char::is_ascii_hexdigit);
            u64::from_str_radix(&String::from_iter(digits), 16).unwrap()
        });
        let plain = [0, 1, 1 << 31, 1 << 32, 1 << 63].into_iter().chain((0..4).map(mix)).chain(literals);
        plain.flat_map(|word| [word, !word]).collect()
    }

    #[test]
    fn no_awkward_words_give_two_events_one_audit_hash() {
        let (words, mut seen) = (awkward_words(), HashSet::new());
        for number in 0..words.len().pow(4) {
            let [time, sent, first, second] =
                [0, 1, 2, 3].map(|place| words[number / words.len().pow(place) % words.len()]);
            let hash = audit_hash(time, sent, 0, &[first, second]);
            assert!(seen.insert(hash), "{:x?}", [time, sent, first, second]);
        }
    }
}
