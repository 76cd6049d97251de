//! Bytes that may be too many for the memory, such as a machine's state on its way to the disks.

use std::collections::VecDeque;
use std::fmt;
use std::io::{self, BufRead, Read};
use std::ops::Range;
use std::sync::{Arc, Weak};

use bytes::{Buf, Bytes};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// A parcel is taken in and passed on this much at a time.
pub const PORTION_BYTES: usize = 256 << 10;

/// Where an agent keeps what is passing through it. Its calls may block, but never wait for room.
pub trait Spool {
    /// Takes no more than [`PORTION_BYTES`].
    fn hold(&self, portion: Vec<u8>) -> Parcel;

    /// Takes exactly so many bytes.
    fn take_in(&self, source: &mut dyn Read, length: usize) -> io::Result<Parcel> {
        let portions = (0..length).step_by(PORTION_BYTES).map(|start| {
            let mut portion = vec![0; PORTION_BYTES.min(length - start)];
            source.read_exact(&mut portion).map(|()| self.hold(portion))
        });
        portions.collect()
    }

    /// Takes all that there is.
    fn take_all(&self, source: &mut dyn Read) -> io::Result<Parcel> {
        let mut parcel = Parcel::default();
        loop {
            let mut portion = Vec::with_capacity(PORTION_BYTES);
            if source.take(PORTION_BYTES as u64).read_to_end(&mut portion)? == 0 {
                return Ok(parcel);
            }
            portion.shrink_to_fit();
            parcel.append(self.hold(portion));
        }
    }
}

/// The spool that keeps everything in memory.
pub struct Unbounded;

impl Spool for Unbounded {
    fn hold(&self, portion: Vec<u8>) -> Parcel {
        portion.into()
    }
}

/// A portion that a spool has put out of the memory.
pub trait Stowed: Send + Sync {
    /// Gives the very bytes that were stowed, or fails.
    fn fetch(&self) -> io::Result<Bytes>;
}

#[derive(Clone)]
enum Stretch {
    Here(Bytes),
    Away(Arc<dyn Stowed>, Range<usize>),
}

impl Stretch {
    fn len(&self) -> usize {
        match self {
            Self::Here(bytes) => bytes.len(),
            Self::Away(_, range) => range.len(),
        }
    }

    fn slice(&self, part: Range<usize>) -> Self {
        match self {
            Self::Here(bytes) => Self::Here(bytes.slice(part)),
            Self::Away(stowed, Range { start, .. }) => {
                Self::Away(stowed.clone(), start + part.start..start + part.end)
            }
        }
    }
}

/// Cloning, cutting and joining copy none of its bytes and do no I/O. Reading may block, and may fail.
#[derive(Clone, Default)]
pub struct Parcel(VecDeque<Stretch>);

impl Parcel {
    pub fn stowed(portion: impl Stowed + 'static, length: usize) -> Self {
        Self([Stretch::Away(Arc::new(portion), 0..length)].into())
    }

    pub fn len(&self) -> usize {
        self.0.iter().map(Stretch::len).sum()
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// Whether it can be read without blocking.
    pub fn is_in_memory(&self) -> bool {
        self.0.iter().all(|stretch| matches!(stretch, Stretch::Here(_)))
    }

    pub fn append(&mut self, other: Self) {
        self.0.extend(other.0);
    }

    /// Takes off its first bytes, or as many as it has.
    #[must_use]
    pub fn split_to(&mut self, mut length: usize) -> Self {
        let mut front = VecDeque::new();
        while let Some(stretch) = self.0.pop_front_if(|_| length > 0) {
            let taken = length.min(stretch.len());
            front.push_back(stretch.slice(0..taken));
            if taken < stretch.len() {
                self.0.push_front(stretch.slice(taken..stretch.len()));
            }
            length -= taken;
        }
        Self(front)
    }

    /// As much of the range as it has.
    #[must_use]
    pub fn slice(&self, range: Range<usize>) -> Self {
        let mut end = 0;
        let overlaps = self.0.iter().filter_map(|stretch| {
            let start = end;
            end += stretch.len();
            let part = range.start.saturating_sub(start)..range.end.min(end).saturating_sub(start);
            (!part.is_empty()).then(|| stretch.slice(part))
        });
        Self(overlaps.collect())
    }

    /// It is alive until the parcel and its clones have been dropped, or read to their end.
    pub fn watch(&mut self) -> Weak<[u8]> {
        let mark: Arc<[u8]> = Arc::new([]);
        self.0.push_back(Stretch::Here(Bytes::from_owner(mark.clone())));
        Arc::downgrade(&mark)
    }

    pub fn into_reader(self) -> ParcelReader {
        ParcelReader { rest: self, current: Bytes::new(), fetched: None }
    }

    /// All of it in memory at once.
    pub fn into_bytes(self) -> io::Result<Bytes> {
        if let (Some(Stretch::Here(bytes)), 1) = (self.0.front(), self.0.len()) {
            return Ok(bytes.clone());
        }
        let mut bytes = Vec::with_capacity(self.len());
        self.pour(|stretch| io::Write::write_all(&mut bytes, stretch))?;
        Ok(bytes.into())
    }

    /// Hands over its bytes in order, as they lie.
    pub fn pour(&self, mut take: impl FnMut(&Bytes) -> io::Result<()>) -> io::Result<()> {
        let mut reader = self.clone().into_reader();
        while !reader.fill_buf()?.is_empty() {
            take(&std::mem::take(&mut reader.current))?;
        }
        Ok(())
    }
}

impl From<Bytes> for Parcel {
    fn from(bytes: Bytes) -> Self {
        Self([Stretch::Here(bytes)].into())
    }
}

impl From<Vec<u8>> for Parcel {
    fn from(bytes: Vec<u8>) -> Self {
        Bytes::from(bytes).into()
    }
}

impl FromIterator<Self> for Parcel {
    fn from_iter<T: IntoIterator<Item = Self>>(parcels: T) -> Self {
        Self(parcels.into_iter().flat_map(|parcel| parcel.0).collect())
    }
}

impl fmt::Debug for Parcel {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{} bytes", self.len())
    }
}

/// As plain bytes, which takes all of it into memory. An agent sends its parcels apart from their message instead.
impl Serialize for Parcel {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.clone().into_bytes().map_err(serde::ser::Error::custom)?.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Parcel {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Bytes::deserialize(deserializer).map(Self::from)
    }
}

/// It lets go of what it has read.
pub struct ParcelReader {
    rest: Parcel,
    current: Bytes,
    /// Many stretches in a row may lie in one portion.
    fetched: Option<(Arc<dyn Stowed>, Bytes)>,
}

impl ParcelReader {
    /// Takes exactly so many. They are copied only if they do not lie together.
    pub fn take_bytes(&mut self, length: usize) -> io::Result<Bytes> {
        if self.fill_buf()?.len() >= length {
            return Ok(self.current.split_to(length));
        }
        let mut bytes = Vec::with_capacity(length);
        while bytes.len() < length {
            match self.fill_buf()?.len().min(length - bytes.len()) {
                0 => return Err(io::ErrorKind::UnexpectedEof.into()),
                count => bytes.extend_from_slice(&self.current.split_to(count)),
            }
        }
        Ok(bytes.into())
    }
}

impl BufRead for ParcelReader {
    fn fill_buf(&mut self) -> io::Result<&[u8]> {
        while let Some(stretch) = self.rest.0.front().filter(|_| self.current.is_empty()) {
            self.current = match (stretch, &self.fetched) {
                (Stretch::Here(bytes), _) => bytes.clone(),
                (Stretch::Away(stowed, range), Some((last, bytes))) if Arc::ptr_eq(stowed, last) => {
                    bytes.slice(range.clone())
                }
                (Stretch::Away(stowed, range), _) => {
                    self.fetched.insert((stowed.clone(), stowed.fetch()?)).1.slice(range.clone())
                }
            };
            self.rest.0.pop_front();
        }
        Ok(&self.current)
    }

    fn consume(&mut self, count: usize) {
        self.current.advance(count);
    }
}

impl Read for ParcelReader {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let count = self.fill_buf()?.read(buffer)?;
        self.consume(count);
        Ok(count)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    impl Stowed for Option<&'static [u8]> {
        fn fetch(&self) -> io::Result<Bytes> {
            self.map(Bytes::from).ok_or(io::ErrorKind::InvalidData.into())
        }
    }

    #[test]
    fn it_can_be_cut_anywhere_wherever_it_lies() {
        let all = b"abcdefghi";
        let stretches = [Parcel::stowed(Some(&all[..3]), 3), Vec::new().into(), all[3..5].to_vec().into()];
        let parcel = Parcel::from_iter(stretches.into_iter().chain([Parcel::stowed(Some(&all[5..]), 4)]));
        for (start, end) in (0..=9).flat_map(|start| (start..=11).map(move |end| (start, end))) {
            let mut rest = parcel.slice(0..end);
            let front = rest.split_to(start);
            assert_eq!(rest.clone().into_bytes().unwrap(), all[start..end.min(9)]);
            assert_eq!(parcel.slice(start..end).into_bytes().unwrap(), all[start..end.min(9)]);
            assert_eq!(Parcel::from_iter([front, rest]).into_bytes().unwrap(), all[..end.min(9)]);
        }
    }

    #[test]
    fn a_portion_that_cannot_be_fetched_is_never_passed_over() {
        let mut reader = Parcel::from_iter([Parcel::stowed(None, 1), vec![7].into()]).into_reader();
        assert!(reader.fill_buf().is_err() && reader.fill_buf().is_err());
    }
}
