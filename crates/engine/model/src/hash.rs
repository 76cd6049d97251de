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

/// The fingerprint of an event. The event digest and the audit are wrapping sums of these.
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
