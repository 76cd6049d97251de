//! Offsets from a base, each in the same number of bits, the lowest first. Blocks and Parquet pages both hold them so.
//!
//! Eight offsets fill whole bytes. Each width has a function of its own, in which every shift is a constant.

use seq_macro::seq;

type Eight = [u64; 8];
type Packer = fn(&[Eight], u64, &mut [u8]);
type Unpacker = fn(&[u8], u64, &mut [Eight]);

const PACKERS: [Packer; 64] = seq!(WIDTH in 1..=64 { [#(pack_eights::<WIDTH>,)*] });
const UNPACKERS: [Unpacker; 64] = seq!(WIDTH in 1..=64 { [#(unpack_eights::<WIDTH>,)*] });

/// How many bits it takes to write a value.
pub fn width_of(value: u64) -> usize {
    (u64::BITS - value.leading_zeros()) as usize
}

/// Appends `length` bytes: the offsets, which must fit the width, and then zeros.
pub fn pack(values: &[u64], base: u64, width: usize, length: usize, out: &mut Vec<u8>) {
    let Some(packer) = PACKERS.get(width.wrapping_sub(1)) else { return };
    let (start, (eights, rest)) = (out.len(), values.as_chunks());
    out.resize(start + length, 0);
    packer(eights, base, &mut out[start..]);
    if !rest.is_empty() {
        let (mut last, mut bytes) = ([base; 8], [0; 64]);
        last[..rest.len()].copy_from_slice(rest);
        packer(&[last], base, &mut bytes);
        copy_start(&bytes, &mut out[start + eights.len() * width..]);
    }
}

/// Fills all the values.
pub fn unpack(bytes: &[u8], base: u64, width: usize, values: &mut [u64]) {
    let Some(unpacker) = UNPACKERS.get(width.wrapping_sub(1)) else { return values.fill(base) };
    let (eights, rest) = values.as_chunks_mut();
    unpacker(bytes, base, eights);
    if !rest.is_empty() {
        let (mut last, mut padded) = ([[0; 8]], [0; 64]);
        copy_start(&bytes[eights.len() * width..], &mut padded);
        unpacker(&padded, base, &mut last);
        rest.copy_from_slice(&last[0][..rest.len()]);
    }
}

fn copy_start(from: &[u8], to: &mut [u8]) {
    let length = from.len().min(to.len());
    to[..length].copy_from_slice(&from[..length]);
}

fn pack_eights<const WIDTH: usize>(eights: &[Eight], base: u64, out: &mut [u8]) {
    for (eight, bytes) in eights.iter().zip(out.as_chunks_mut::<WIDTH>().0) {
        let mut words = [0_u64; 9];
        for (index, value) in eight.iter().enumerate() {
            let offset = u128::from(value.wrapping_sub(base)) << (index * WIDTH % 64);
            words[index * WIDTH / 64] |= offset as u64;
            if index * WIDTH % 64 + WIDTH > 64 {
                words[index * WIDTH / 64 + 1] = (offset >> 64) as u64;
            }
        }
        for (bytes, word) in bytes.chunks_mut(8).zip(words) {
            bytes.copy_from_slice(&word.to_le_bytes()[..bytes.len()]);
        }
    }
}

fn unpack_eights<const WIDTH: usize>(packed: &[u8], base: u64, eights: &mut [Eight]) {
    for (eight, bytes) in eights.iter_mut().zip(packed.as_chunks::<WIDTH>().0) {
        let word = |index: usize| {
            let (mut word, length) = ([0; 8], 8.min(WIDTH - 8 * index));
            word[..length].copy_from_slice(&bytes[8 * index..][..length]);
            u64::from_le_bytes(word)
        };
        seq!(INDEX in 0..8 {
            let position = WIDTH.wrapping_mul(INDEX);
            let (first, shift) = (position / 64, position % 64);
            let high = if shift + WIDTH > 64 { word(first + 1) << 1 << (63 - shift) } else { 0 };
            eight[INDEX] = base.wrapping_add((word(first) >> shift | high) & u64::MAX >> (64 - WIDTH));
        });
    }
}
