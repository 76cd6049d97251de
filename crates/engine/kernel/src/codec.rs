//! Plain values to bytes and back, for tiles that are saved or moved. Both ends run the same program.

use bytemuck::Pod;
use tidewarp_model::Envelope;
use xxhash_rust::xxh3::xxh3_64;

use crate::compression::{Compressor, GROUP_BYTES, PIECE_BYTES, decompress_into};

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

    pub fn reserve(&mut self, bytes: usize) {
        self.plain.reserve(bytes);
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
        self.slice(values);
    }

    /// Ends with a checksum of all that was written.
    pub fn seal(&mut self) {
        self.value(&xxh3_64(&self.plain));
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

/// Lets a large tile leave as it is written. What stays is its beginning, which is known only at the end.
pub struct Outlet<'a> {
    /// The most that the writer may hold.
    pub room: usize,
    /// Takes the next bytes of the compressed tile that follow its beginning.
    take: &'a mut dyn FnMut(Vec<u8>),
    plain_bytes: usize,
    tags: Vec<u8>,
}

impl<'a> Outlet<'a> {
    pub fn new(room: usize, take: &'a mut dyn FnMut(Vec<u8>)) -> Self {
        Self { room: room.max(PIECE_BYTES), take, plain_bytes: 0, tags: Vec::new() }
    }

    #[inline]
    pub fn relieve(&mut self, writer: &mut Writer) {
        if writer.plain.len() >= self.room {
            self.let_out(writer.plain.len() / GROUP_BYTES * GROUP_BYTES, writer);
        }
    }

    /// Writes values whose number the reader knows. `amend` is given the position and the bytes of each stretch of them.
    pub fn slice<T: Pod>(
        &mut self,
        values: &[T],
        writer: &mut Writer,
        mut amend: impl FnMut(usize, &mut [u8]),
    ) {
        let mut position = 0;
        while position < values.len() {
            let start = writer.plain.len();
            let count =
                (self.room.saturating_sub(start) / size_of::<T>().max(1)).clamp(1, values.len() - position);
            writer.slice(&values[position..][..count]);
            amend(position, &mut writer.plain[start..]);
            self.relieve(writer);
            position += count;
        }
    }

    /// As [`Writer::finish`], but without what has been taken.
    pub fn finish(mut self, writer: &mut Writer) -> Vec<u8> {
        if self.plain_bytes == 0 {
            return writer.finish();
        }
        self.let_out(writer.plain.len(), writer);
        *writer = Writer::default();
        self.tags.splice(..0, (self.plain_bytes as u64).to_le_bytes());
        self.tags
    }

    #[cold]
    fn let_out(&mut self, bytes: usize, writer: &mut Writer) {
        for piece in writer.plain[..bytes].chunks(PIECE_BYTES) {
            let (tags, data) = writer.compressor.encode(piece);
            self.tags.extend_from_slice(tags);
            (self.take)(data.to_vec());
        }
        writer.plain.drain(..bytes);
        self.plain_bytes += bytes;
    }
}

pub struct Reader<'a> {
    all: &'a [u8],
    rest: &'a [u8],
}

impl<'a> Reader<'a> {
    pub fn open(compressed: &[u8], buffer: &'a mut Vec<u32>) -> Result<Self, Garbled> {
        let all = &*decompress_into(compressed, buffer)?;
        Ok(Self { all, rest: all })
    }

    /// Checks what [`Writer::seal`] wrote.
    pub fn check_seal(&self) -> Result<(), Garbled> {
        let (sealed, &seal) = self.all.split_last_chunk().ok_or(Garbled)?;
        (xxh3_64(sealed) == u64::from_ne_bytes(seal)).then_some(()).ok_or(Garbled)
    }

    #[inline]
    fn take(&mut self, bytes: usize) -> Result<&'a [u8], Garbled> {
        self.rest.split_off(..bytes).ok_or(Garbled)
    }

    #[inline]
    pub fn value<T: Pod>(&mut self) -> Result<T, Garbled> {
        self.take(size_of::<T>()).map(bytemuck::pod_read_unaligned)
    }

    pub fn count(&mut self) -> Result<u32, Garbled> {
        self.value()
    }

    /// A count, if there could be that many words left. So a garbled one reserves little memory.
    pub fn most_of(&self, count: u32) -> usize {
        (count as usize).min(self.rest.len() / size_of::<u32>())
    }

    pub fn fill<T: Pod>(&mut self, values: &mut [T]) -> Result<(), Garbled> {
        let bytes: &mut [u8] = bytemuck::cast_slice_mut(values);
        self.take(bytes.len()).map(|read| bytes.copy_from_slice(read))
    }

    /// A list of events where it lies, since they need no alignment.
    pub fn events<E: Pod>(&mut self) -> Result<&'a [Envelope<E>], Garbled> {
        let count = self.count()? as usize;
        self.take(count * size_of::<Envelope<E>>()).map(bytemuck::cast_slice)
    }

    pub fn list<T: Pod>(&mut self) -> Result<Vec<T>, Garbled> {
        let count = self.count()? as usize;
        self.take(count * size_of::<T>()).map(bytemuck::pod_collect_to_vec)
    }
}
