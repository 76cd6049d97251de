//! One column of a block: a header byte, a base, and offsets of equal width.
//!
//! The offsets count from the value before if the column never falls, and else from its least value.

use std::hint::select_unpredictable;

use crate::order::bits;

/// In the header, beside the width of an offset.
const RISING: u8 = 0x80;

/// Appends a column of at least one value.
pub fn pack(values: &[u64], out: &mut Vec<u8>) {
    if values.is_sorted() {
        let steps = values.windows(2).map(|pair| pair[1] - pair[0]);
        let width = bits(steps.clone().fold(0, |any, step| any | step));
        pack_offsets(RISING, width, values[0], [0].into_iter().chain(steps), values.len(), out);
    } else {
        let (least, greatest) = values
            .iter()
            .fold((u64::MAX, 0), |(least, greatest), &value| (value.min(least), value.max(greatest)));
        pack_offsets(
            0,
            bits(greatest - least),
            least,
            values.iter().map(|value| value - least),
            values.len(),
            out,
        );
    }
}

fn pack_offsets(
    flags: u8,
    width: u32,
    base: u64,
    offsets: impl Iterator<Item = u64>,
    count: usize,
    out: &mut Vec<u8>,
) {
    out.push(flags | width as u8);
    out.extend(base.to_le_bytes());
    if width == 0 {
        return;
    }
    // There is one word to spare, so that every value can be stored without asking whether it fills a word.
    let (start, bytes) = (out.len(), 8 * (count * width as usize).div_ceil(64));
    out.resize(start + bytes + 8, 0);
    let (words, _) = out[start..].as_chunks_mut();
    let (mut word, mut held, mut held_bits) = (0, 0, 0);
    offsets.for_each(|offset| {
        let filled = held | offset << held_bits;
        words[word] = filled.to_le_bytes();
        let is_full = held_bits + width >= 64;
        held = select_unpredictable(is_full, offset >> 1 >> (63 - held_bits), filled);
        (word, held_bits) = (word + usize::from(is_full), (held_bits + width) % 64);
    });
    words[word] = held.to_le_bytes();
    out.truncate(start + bytes);
}

/// Takes one column off the front of `bytes` and appends its values, or returns `None` if there is none of that length.
pub fn unpack(bytes: &mut &[u8], count: usize, values: &mut Vec<u64>) -> Option<()> {
    let header = *bytes.split_off_first()?;
    let width = usize::from(header & !RISING);
    let mask = u64::MAX.unbounded_shr(64_u32.checked_sub(width as u32)?);
    let base = u64::from_le_bytes(*bytes.split_off(..8)?.first_chunk()?);
    // Reading runs on into the next column if there is one, and the mask drops what it finds there.
    let packed = *bytes;
    bytes.split_off(..8 * (count * width).div_ceil(64))?;
    let offsets = (0..count).map(|index| bits_from(packed, index * width, width) & mask);
    if header & RISING == 0 {
        values.extend(offsets.map(|offset| base.wrapping_add(offset)));
    } else {
        let mut value = base;
        values.extend(offsets.map(|offset| {
            value = value.wrapping_add(offset);
            value
        }));
    }
    Some(())
}

/// At least `width` bits, from this position on.
#[inline]
fn bits_from(bytes: &[u8], position: usize, width: usize) -> u64 {
    let (rest, shift) = (&bytes[position / 8..], position % 8);
    match rest.first_chunk() {
        Some(&word) if width <= 56 => u64::from_le_bytes(word) >> shift,
        _ => (rest.iter().take(9).rfold(0, |wide, &byte| wide << 8 | u128::from(byte)) >> shift) as u64,
    }
}
