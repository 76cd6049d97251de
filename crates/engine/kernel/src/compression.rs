//! Makes the bytes of a tile fewer. They are mostly zeros and small numbers, so each word of four bytes keeps only the 0, 1, 2 or 4
//! that it needs. That saves as much as LZ4 does, in a quarter of the time.
//!
//! The result is the plain length, then a tag of two bits for each word, and then the words' bytes.

use svb::u32::U32Variant0124;

use crate::Garbled;

/// Four words share a byte of tags.
pub(crate) const GROUP_BYTES: usize = 16;
const LENGTH_BYTES: usize = size_of::<u64>();
/// More than this is compressed in pieces, so that the buffers stay small.
pub(crate) const PIECE_BYTES: usize = 512 << 10;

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
    pub(crate) fn encode(&mut self, plain: &[u8]) -> (&[u8], &[u8]) {
        let groups = plain.len().div_ceil(GROUP_BYTES);
        self.words.resize(4 * groups, 0);
        let (filled, padding) = bytemuck::cast_slice_mut(&mut self.words).split_at_mut(plain.len());
        filled.copy_from_slice(plain);
        padding.fill(0);
        self.output.clear();
        U32Variant0124.encode_into(&self.words, &mut self.output);
        self.output.split_at(groups)
    }
}

pub fn decompress(bytes: &[u8]) -> Result<Vec<u8>, Garbled> {
    Ok(decompress_into(bytes, &mut Vec::new())?.to_vec())
}

pub fn decompress_into<'a>(bytes: &[u8], words: &'a mut Vec<u32>) -> Result<&'a mut [u8], Garbled> {
    let (&length, rest) = bytes.split_first_chunk::<LENGTH_BYTES>().ok_or(Garbled)?;
    let length = usize::try_from(u64::from_le_bytes(length)).map_err(|_| Garbled)?;
    let (tags, data) = rest.split_at_checked(length.div_ceil(GROUP_BYTES)).ok_or(Garbled)?;
    if data_bytes(tags) != data.len() {
        return Err(Garbled);
    }
    words.clear();
    U32Variant0124.decode_into(rest, 4 * tags.len(), words).map_err(|_| Garbled)?;
    Ok(&mut bytemuck::cast_slice_mut(words)[..length])
}

/// A tag is its word's number of bytes, but that 3 stands for 4.
fn data_bytes(tags: &[u8]) -> usize {
    const LOW_BITS: u64 = u64::MAX / 3;
    let bytes = |tags: u64| {
        let (low, high) = (tags & LOW_BITS, tags >> 1 & LOW_BITS);
        ((low | (low & high) << 1).count_ones() + 2 * high.count_ones()) as usize
    };
    let (eights, rest) = tags.as_chunks();
    eights.iter().copied().map(u64::from_le_bytes).chain(rest.iter().copied().map(u64::from)).map(bytes).sum()
}

#[cfg(test)]
mod tests {
    use tidewarp_model::hash::mix;

    use super::*;

    #[test]
    fn it_is_the_format_that_earlier_builds_saved() {
        let plain = [0, 0, 0, 0, 1, 0, 0, 0, 2, 3, 0, 0, 4, 5, 6, 0, 7];
        let saved = [17, 0, 0, 0, 0, 0, 0, 0, 0b1110_0100, 1, 1, 2, 3, 4, 5, 6, 0, 7];
        assert_eq!(Compressor::default().compress(&plain), saved);
        assert_eq!(decompress(&saved).unwrap(), plain);
    }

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
