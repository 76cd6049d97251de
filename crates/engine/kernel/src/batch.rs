//! Events on their way to another worker.
//!
//! The events of a batch are much alike, so only the bits in which they differ are kept. They go in blocks. A block is its number of
//! events less one, and then a column for each word of an event, the last word first. A column is the mask of the bits that vary, the
//! value of the others, and then each event's varying bits, side by side.

use tidewarp_model::{Time, WorkerId};

use crate::Garbled;

const BLOCK_EVENTS: usize = 256;
/// A smaller block holds its events as they are, since columns would cost it more time than their bytes are worth.
const FEWEST_IN_COLUMNS: usize = 12;
const WORD_BYTES: usize = size_of::<u64>();
/// With a word to spare, so that any value can be taken from two.
type Bits = [u64; BLOCK_EVENTS + 1];

/// Events for one other worker.
pub struct Batch {
    pub to: WorkerId,
    /// GVT must not pass this until they have arrived.
    pub earliest_sent: Time,
    pub events: Vec<u8>,
}

/// Takes whole events of this size, which is a word at least.
pub fn pack(events: &[u8], event_bytes: usize) -> Vec<u8> {
    let plain_bytes = events.len().min(FEWEST_IN_COLUMNS * event_bytes);
    let mut packed = Vec::with_capacity(1 + plain_bytes.max(events.len() / 2 + 2 * event_bytes));
    for block in events.chunks(BLOCK_EVENTS * event_bytes) {
        let count = block.len() / event_bytes;
        packed.push((count - 1) as u8);
        match count < FEWEST_IN_COLUMNS {
            true => packed.extend_from_slice(block),
            false => pack_columns(block, event_bytes, &mut packed),
        }
    }
    packed
}

/// Kept apart, so that a small batch does not pay for clearing its arrays.
#[inline(never)]
fn pack_columns(block: &[u8], event_bytes: usize, packed: &mut Vec<u8>) {
    let ([mut words, mut values], mut bits) = ([[0; BLOCK_EVENTS]; 2], [0; _]);
    let count = block.len() / event_bytes;
    let (words, values) = (&mut words[..count], &mut values[..count]);
    for (start, overlap) in columns(event_bytes) {
        for (word, event) in words.iter_mut().zip(block.chunks_exact(event_bytes)) {
            *word = u64::from_le_bytes(*event[start..].first_chunk().expect("it is a word")) >> overlap;
        }
        let mask = words.iter().fold(0, |mask, word| mask | word ^ words[0]);
        [mask, words[0] & !mask].into_iter().for_each(|word| write_sparse(word, packed));
        if mask != 0 {
            values.fill(0);
            for (run, fall) in runs(mask) {
                values.iter_mut().zip(&*words).for_each(|(value, word)| *value |= (word & run) >> fall);
            }
            packed.extend_from_slice(join(values, mask.count_ones(), &mut bits));
        }
    }
}

pub fn unpack(packed: &[u8], event_bytes: usize) -> Result<Vec<u8>, Garbled> {
    let mut events = Vec::new();
    unpack_into(packed, event_bytes, &mut events).map(|()| events)
}

/// Replaces what `events` held.
pub fn unpack_into(mut packed: &[u8], event_bytes: usize, events: &mut Vec<u8>) -> Result<(), Garbled> {
    events.clear();
    while let Some(&last) = packed.split_off_first() {
        let (count, earlier) = (usize::from(last) + 1, events.len());
        if count < FEWEST_IN_COLUMNS {
            events.extend_from_slice(packed.split_off(..count * event_bytes).ok_or(Garbled)?);
        } else {
            events.resize(earlier + count * event_bytes, 0);
            unpack_columns(&mut packed, event_bytes, &mut events[earlier..])?;
        }
    }
    Ok(())
}

#[inline(never)]
fn unpack_columns(packed: &mut &[u8], event_bytes: usize, block: &mut [u8]) -> Result<(), Garbled> {
    let ([mut words, mut values], mut bits) = ([[0; BLOCK_EVENTS]; 2], [0; _]);
    let count = block.len() / event_bytes;
    let (words, values) = (&mut words[..count], &mut values[..count]);
    for (start, overlap) in columns(event_bytes) {
        let mask = read_sparse(packed)?;
        words.fill(read_sparse(packed)?);
        if mask != 0 {
            let length = (count * mask.count_ones() as usize).div_ceil(8);
            split(packed.split_off(..length).ok_or(Garbled)?, mask.count_ones(), &mut bits, values);
            for (run, fall) in runs(mask) {
                words.iter_mut().zip(&*values).for_each(|(word, value)| *word |= value << fall & run);
            }
        }
        for (word, event) in words.iter().zip(block.chunks_exact_mut(event_bytes)) {
            *event[start..].first_chunk_mut().expect("it is a word") = (word << overlap).to_le_bytes();
        }
    }
    Ok(())
}

/// Where each word begins, and how many of its bits belong to the word before. Only the last can have any.
fn columns(event_bytes: usize) -> impl Iterator<Item = (usize, usize)> {
    (0..event_bytes).step_by(WORD_BYTES).rev().map(move |start| {
        let within = start.min(event_bytes - WORD_BYTES);
        (within, 8 * (start - within))
    })
}

/// Each run of a mask's ones, and how far it falls if all the zeros are taken out.
fn runs(mut mask: u64) -> impl Iterator<Item = (u64, u32)> {
    let mut kept = 0;
    std::iter::from_fn(move || {
        let first = (mask != 0).then(|| mask.trailing_zeros())?;
        let run = mask & !mask.wrapping_add(1 << first);
        let fall = first - kept;
        (mask, kept) = (mask ^ run, kept + (run >> first).trailing_ones());
        Some((run, fall))
    })
}

/// Lays values of this many bits side by side.
fn join<'a>(values: &[u64], width: u32, bits: &'a mut Bits) -> &'a [u8] {
    let (mut open, mut position) = (0, 0_usize);
    for value in values {
        let (index, shift) = (position / 64 % BLOCK_EVENTS, position % 64);
        open |= value << shift;
        bits[index] = open.to_le();
        position = position.wrapping_add(width as usize);
        open = std::hint::select_unpredictable(position / 64 == index, open, value >> 1 >> (63 - shift));
    }
    bits[position / 64] = open.to_le();
    &bytemuck::cast_slice(bits)[..position.div_ceil(8)]
}

/// The inverse of [`join`], but that a value's higher bits mean nothing.
fn split(bytes: &[u8], width: u32, bits: &mut Bits, values: &mut [u64]) {
    bytemuck::cast_slice_mut(bits)[..bytes.len()].copy_from_slice(bytes);
    let mut position = 0_usize;
    for value in values {
        let [low, high] = [0, 1].map(|it| u128::from(u64::from_le(bits[position / 64 % BLOCK_EVENTS + it])));
        (*value, position) =
            (((high << 64 | low) >> (position % 64)) as u64, position.wrapping_add(width as usize));
    }
}

/// A byte that says which of the word's bytes are not zero, and then those.
fn write_sparse(word: u64, packed: &mut Vec<u8>) {
    let (mut bytes, mut count) = ([0; 1 + WORD_BYTES], 0);
    for (place, byte) in word.to_le_bytes().into_iter().enumerate() {
        bytes[0] |= u8::from(byte != 0) << place;
        bytes[1 + count] = byte;
        count += usize::from(byte != 0);
    }
    packed.extend_from_slice(&bytes[..=count]);
}

fn read_sparse(packed: &mut &[u8]) -> Result<u64, Garbled> {
    let mut places = *packed.split_off_first().ok_or(Garbled)?;
    let bytes = packed.split_off(..places.count_ones() as usize).ok_or(Garbled)?;
    Ok(bytes.iter().fold(0, |word, &byte| {
        let place = places.trailing_zeros();
        places &= places - 1;
        word | u64::from(byte) << (8 * place)
    }))
}

#[cfg(test)]
mod tests {
    use tidewarp_model::hash::mix;

    use super::*;

    /// Events that agree but for some of their bits, from none to all, and how many those are.
    fn alike(seed: u64, count: usize, event_bytes: usize) -> (Vec<u8>, usize) {
        let draw = |kind: u64, index: usize| mix(seed << 40 | kind << 32 | index as u64) as u8;
        let mask = |place| match (seed + place as u64 / 12) % 4 {
            0 => 0,
            1 => draw(0, place),
            _ => u8::MAX,
        };
        let byte = |at| draw(1, at % event_bytes) ^ draw(2, at) & mask(at % event_bytes);
        let varying = (0..event_bytes).map(|place| mask(place).count_ones() as usize).sum();
        (Vec::from_iter((0..count * event_bytes).map(byte)), varying)
    }

    #[test]
    fn events_of_any_size_come_back_and_cost_only_their_varying_bits() {
        for (seed, event_bytes) in (0..).zip((24..100).chain([1001])) {
            for count in [0, 1, 2, 11, 12, 64, 255, 256, 257, 600] {
                let (events, varying) = alike(seed, count, event_bytes);
                let packed = pack(&events, event_bytes);
                assert_eq!(unpack(&packed, event_bytes).unwrap(), events);
                let headers = count.div_ceil(BLOCK_EVENTS) * (1 + 19 * event_bytes.div_ceil(WORD_BYTES));
                let plain = Some(count % BLOCK_EVENTS).filter(|&it| it < FEWEST_IN_COLUMNS).unwrap_or(0);
                assert!(packed.len() <= (count - plain) * varying / 8 + plain * event_bytes + headers);
            }
        }
    }

    #[test]
    fn a_block_that_is_cut_short_is_garbled_and_no_damage_panics() {
        for seed in 0..40 {
            let event_bytes = 24 + seed as usize;
            let mut packed = pack(&alike(seed, 1 + seed as usize % 20, event_bytes).0, event_bytes);
            for position in 0..packed.len() {
                assert!(position == 0 || unpack(&packed[..position], event_bytes).is_err());
                packed[position] ^= mix(seed) as u8;
                unpack(&packed, event_bytes).ok();
                packed[position] ^= mix(seed) as u8;
            }
        }
    }
}
