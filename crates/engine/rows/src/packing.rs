//! One column of a block: a header byte, a base, and offsets of equal width.
//!
//! The offsets count from the value before if the column never falls, and else from its least value.

use crate::order::bits;

/// In the header, beside the width of an offset.
const RISING: u8 = 0x80;

/// Appends a column of at least one value, which it uses as scratch space.
pub fn pack(values: &mut [u64], out: &mut Vec<u8>) {
    let is_rising = values.is_sorted();
    let base = values.iter().copied().min().unwrap_or_default();
    let (mut origin, mut any_offset) = (base, 0);
    for value in values.iter_mut() {
        let offset = *value - origin;
        origin = if is_rising { *value } else { base };
        any_offset |= offset;
        *value = offset;
    }
    let width = bits(any_offset);
    out.push(width as u8 | if is_rising { RISING } else { 0 });
    out.extend(base.to_le_bytes());
    let (mut held, mut held_bits) = (0_u128, 0);
    for &offset in values.iter() {
        held |= u128::from(offset) << held_bits;
        held_bits += width;
        if held_bits >= 64 {
            out.extend((held as u64).to_le_bytes());
            (held, held_bits) = (held >> 64, held_bits - 64);
        }
    }
    if held_bits > 0 {
        out.extend((held as u64).to_le_bytes());
    }
}

/// Takes one column off the front of `bytes`, or returns `None` if there is none of that length.
pub fn unpack(bytes: &mut &[u8], values: &mut [u64]) -> Option<()> {
    let header = *bytes.split_off_first()?;
    let width = usize::from(header & !RISING);
    let mask = u64::MAX.unbounded_shr(64_u32.checked_sub(width as u32)?);
    let (words, _) = bytes.split_off(..8 + 8 * (values.len() * width).div_ceil(64))?.as_chunks();
    let word = |index: usize| words.get(index).map_or(0, |&word| u64::from_le_bytes(word));
    let mut origin = word(0);
    for (index, value) in values.iter_mut().enumerate() {
        let (first, shift) = (1 + index * width / 64, index * width % 64);
        let pair = u128::from(word(first + 1)) << 64 | u128::from(word(first));
        *value = origin.wrapping_add((pair >> shift) as u64 & mask);
        if header & RISING != 0 {
            origin = *value;
        }
    }
    Some(())
}
