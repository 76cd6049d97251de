//! Plain values to bytes and back, for tiles that are saved or moved. Both ends run the same program.

use bytemuck::Pod;

use crate::compression::{Compressor, decompress};

/// The buffers that a larger tile needed are given back.
const KEPT_BYTES: usize = 1 << 20;

#[derive(Debug, thiserror::Error)]
#[error("a tile or a batch of events is garbled")]
pub struct Garbled;

#[derive(Default)]
pub struct Writer {
    plain: Vec<u8>,
    compressor: Compressor,
}

impl Writer {
    pub fn value<T: Pod>(&mut self, value: &T) {
        self.plain.extend_from_slice(bytemuck::bytes_of(value));
    }

    pub fn count(&mut self, count: usize) {
        self.value(&(count as u32));
    }

    /// Values whose number the reader knows.
    pub fn slice<T: Pod>(&mut self, values: &[T]) {
        self.plain.extend_from_slice(bytemuck::cast_slice(values));
    }

    pub fn list<T: Pod>(&mut self, values: &[T]) {
        self.count(values.len());
        // One more byte, for the tag that follows a tile's events.
        self.plain.reserve(size_of_val(values) + 1);
        self.slice(values);
    }

    /// Compresses what was written, and leaves the writer empty for reuse.
    pub fn finish(&mut self) -> Vec<u8> {
        let bytes = self.compressor.compress(&self.plain);
        if self.plain.len() > KEPT_BYTES {
            *self = Self::default();
        }
        self.plain.clear();
        bytes
    }
}

pub struct Reader {
    bytes: Vec<u8>,
    position: usize,
}

impl Reader {
    pub fn open(compressed: &[u8]) -> Result<Self, Garbled> {
        Ok(Self { bytes: decompress(compressed)?, position: 0 })
    }

    pub fn value<T: Pod>(&mut self) -> Result<T, Garbled> {
        let bytes = self.bytes.get(self.position..self.position + size_of::<T>()).ok_or(Garbled)?;
        self.position += size_of::<T>();
        Ok(bytemuck::pod_read_unaligned(bytes))
    }

    pub fn count(&mut self) -> Result<u32, Garbled> {
        self.value()
    }

    pub fn fill<T: Pod>(&mut self, values: &mut [T]) -> Result<(), Garbled> {
        values.iter_mut().try_for_each(|value| self.value().map(|read| *value = read))
    }

    pub fn list<T: Pod, List: FromIterator<T>>(&mut self) -> Result<List, Garbled> {
        (0..self.count()?).map(|_| self.value()).collect()
    }
}
