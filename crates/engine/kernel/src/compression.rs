//! Makes the bytes of a tile or a batch fewer. They are mostly zeros and small numbers, so each word of four bytes keeps only the 0, 1, 2 or 4
//! that it needs. That saves as much as LZ4 does, in a quarter of the time.
//!
//! The result is the plain length, then a tag of two bits for each word, and then the words' bytes.

use streamvbyte64::{Coder, Coder0124};

use crate::Garbled;

/// Four words share a byte of tags.
const GROUP_BYTES: usize = 16;
const LENGTH_BYTES: usize = size_of::<u64>();
/// More than this is compressed in pieces, so that the buffers stay small.
const PIECE_BYTES: usize = 512 << 10;

/// It keeps its memory from one tile to the next.
#[derive(Default)]
pub struct Compressor {
    words: Vec<u32>,
    output: Vec<u8>,
}

impl Compressor {
    pub fn compress(&mut self, plain: &[u8]) -> Vec<u8> {
        let mut pieces = plain.chunks(PIECE_BYTES);
        let (tags, data) = self.encode(pieces.next().unwrap_or_default());
        let later_tags = vec![0; plain.len().div_ceil(GROUP_BYTES) - tags.len()];
        let mut compressed = [&(plain.len() as u64).to_le_bytes(), tags, &later_tags, data].concat();
        let mut next_tag = LENGTH_BYTES + tags.len();
        for piece in pieces {
            let (tags, data) = self.encode(piece);
            compressed[next_tag..][..tags.len()].copy_from_slice(tags);
            next_tag += tags.len();
            compressed.extend_from_slice(data);
        }
        compressed.shrink_to_fit();
        compressed
    }

    /// Gives the tags and the words' bytes.
    fn encode(&mut self, plain: &[u8]) -> (&[u8], &[u8]) {
        let groups = plain.len().div_ceil(GROUP_BYTES);
        self.words.resize(4 * groups, 0);
        let (filled, padding) = bytemuck::cast_slice_mut(&mut self.words).split_at_mut(plain.len());
        filled.copy_from_slice(plain);
        padding.fill(0);
        self.output.resize(self.output.len().max(groups + groups * GROUP_BYTES), 0);
        let (tags, data) = self.output.split_at_mut(groups);
        let used = Coder0124::new().encode(&self.words, tags, data);
        (tags, &data[..used])
    }
}

pub fn decompress(bytes: &[u8]) -> Result<Vec<u8>, Garbled> {
    let (&length, rest) = bytes.split_first_chunk::<LENGTH_BYTES>().ok_or(Garbled)?;
    let length = usize::try_from(u64::from_le_bytes(length)).map_err(|_| Garbled)?;
    let (tags, data) = rest.split_at_checked(length.div_ceil(GROUP_BYTES)).ok_or(Garbled)?;
    let coder = Coder0124::new();
    if coder.data_len(tags) != data.len() {
        return Err(Garbled);
    }
    let mut words = vec![0; 4 * tags.len()];
    coder.decode(tags, data, &mut words);
    Ok(bytemuck::cast_slice(&words)[..length].to_vec())
}

#[cfg(test)]
mod tests {
    use tidewarp_model::hash::mix;

    use super::*;

    #[test]
    fn pieces_make_one_whole() {
        for length in [PIECE_BYTES, PIECE_BYTES + 1, 3 * PIECE_BYTES - 5] {
            let plain: Vec<u8> =
                (0..length as u64).map(|index| (mix(index) & mix(!index) & 3) as u8).collect();
            assert_eq!(decompress(&Compressor::default().compress(&plain)).unwrap(), plain);
        }
    }

    #[test]
    fn any_bytes_come_back_and_no_damage_panics() {
        let mut compressor = Compressor::default();
        for seed in 0..600 {
            let byte = |index| if mix(seed << 32 | index) % 8 < seed % 9 { mix(index) as u8 } else { 0 };
            let plain: Vec<u8> = (0..mix(seed) % 400).map(byte).collect();
            let mut compressed = compressor.compress(&plain);
            assert_eq!(decompress(&compressed).unwrap(), plain);
            assert!(decompress(&compressed[..compressed.len() - 1]).is_err());
            for position in 0..compressed.len() {
                compressed[position] ^= seed as u8;
                decompress(&compressed).ok();
                compressed[position] ^= seed as u8;
            }
        }
    }
}
