//! One column of a block: a header byte, a base, and offsets of equal width.
//!
//! The offsets count from the value before if the column never falls, and else from its least value.

use multiversion::multiversion;

use crate::bits::{self, width_of};
use crate::block::MOST_ROWS_IN_A_BLOCK;

/// In the header, beside the width of an offset.
const RISING: u8 = 0x80;

/// Appends a column of at least one value.
#[multiversion(targets("x86_64+avx2"))]
pub fn pack(values: &[u64], out: &mut Vec<u8>) {
    let mut append = |flags: u8, first: u64, width: usize, values: &[u64], base: u64| {
        out.push(flags | width as u8);
        out.extend(first.to_le_bytes());
        bits::pack(values, base, width, length(values.len(), width), out);
    };
    if values.is_sorted() {
        let steps = &mut [0; MOST_ROWS_IN_A_BLOCK][..values.len()];
        steps[1..].iter_mut().zip(values.windows(2)).for_each(|(step, pair)| *step = pair[1] - pair[0]);
        append(RISING, values[0], width_of(steps.iter().fold(0, |any, step| any | step)), steps, 0);
    } else {
        let (least, greatest) = values
            .iter()
            .fold((u64::MAX, 0), |(least, greatest), &value| (value.min(least), value.max(greatest)));
        append(0, least, width_of(greatest - least), values, least);
    }
}

/// Takes one column off the front of `bytes` to fill the values, or returns `None` if there is none of that length.
pub fn unpack(bytes: &mut &[u8], values: &mut [u64]) -> Option<()> {
    let header = *bytes.split_off_first()?;
    let width = Some(usize::from(header & !RISING)).filter(|&width| width <= 64)?;
    let mut base = u64::from_le_bytes(*bytes.split_off(..8)?.first_chunk()?);
    let packed = bytes.split_off(..length(values.len(), width))?;
    if header & RISING == 0 || width == 0 {
        bits::unpack(packed, base, width, values);
    } else {
        bits::unpack(packed, 0, width, values);
        for value in values {
            base = base.wrapping_add(*value);
            *value = base;
        }
    }
    Some(())
}

fn length(count: usize, width: usize) -> usize {
    8 * (count * width).div_ceil(64)
}
