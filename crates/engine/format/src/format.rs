//! Writing a version, checking it, and the two encodings that may follow it.

use std::fmt::Display;
use std::io::BufRead;
use std::ops::RangeInclusive;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug)]
pub struct Format {
    name: &'static str,
    oldest: u32,
    /// The version that this build writes.
    pub version: u32,
}

/// Data that this build must leave alone. It is not known to be damaged.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
#[error("{subject} {problem}")]
pub struct Unreadable {
    pub subject: String,
    pub problem: Problem,
}

#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum Problem {
    #[error("is format {found}, and this build reads up to {newest}")]
    TooNew { found: u32, newest: u32 },
    #[error("is format {found}, and this build needs at least {oldest}")]
    TooOld { found: u32, oldest: u32 },
    #[error("cannot be decoded by this build: {0}")]
    Undecodable(String),
}

impl Unreadable {
    /// Says which one of its kind it is.
    #[must_use]
    pub fn named(self, name: impl Display) -> Self {
        Self { subject: format!("{} {name}", self.subject), ..self }
    }

    pub fn is_version_0(&self) -> bool {
        matches!(self.problem, Problem::TooOld { found: 0, .. })
    }

    /// The build that can `salvage` a run of this version.
    pub fn reader(&self) -> &'static str {
        if self.is_version_0() {
            "this build, given a disk that has the run's scenario too"
        } else {
            "a later build"
        }
    }
}

impl Format {
    /// No first line is longer than this.
    pub const LONGEST_HEADER: usize = 64;

    pub(crate) const fn new(name: &'static str, reads: RangeInclusive<u32>) -> Self {
        Self { name, oldest: *reads.start(), version: *reads.end() }
    }

    /// As a build would have it that knew only this version.
    pub const fn only(self, version: u32) -> Self {
        Self { oldest: version, version, ..self }
    }

    pub fn check(self, found: u32) -> Result<(), Unreadable> {
        if found > self.version {
            Err(self.refuse(Problem::TooNew { found, newest: self.version }))
        } else if found < self.oldest {
            Err(self.refuse(Problem::TooOld { found, oldest: self.oldest }))
        } else {
            Ok(())
        }
    }

    /// What follows the first line, if this build reads that version.
    pub fn body(self, bytes: &[u8]) -> Result<&[u8], Unreadable> {
        let (version, body) = self.split(bytes).unwrap_or((0, bytes));
        self.check(version).map(|()| body)
    }

    /// In CBOR, which names its fields, so that they can come and go within a version.
    pub fn encode(self, value: &impl Serialize) -> Vec<u8> {
        let mut bytes = self.header();
        ciborium::into_writer(value, &mut bytes).expect("plain data always encodes");
        bytes
    }

    pub fn decode<T: DeserializeOwned>(self, bytes: &[u8]) -> Result<T, Unreadable> {
        ciborium::from_reader(self.body(bytes)?).map_err(|error| self.undecodable(error))
    }

    /// [`Format::decode`], without having all the bytes in memory as well.
    pub fn decode_from<T: DeserializeOwned>(self, mut source: impl BufRead) -> Result<T, Unreadable> {
        self.read_header(&mut source)?;
        ciborium::from_reader(source).map_err(|error| self.undecodable(error))
    }

    /// Takes the first line, if this build reads that version.
    pub fn read_header(self, source: impl BufRead) -> Result<(), Unreadable> {
        let mut line = Vec::new();
        let read = source.take(Self::LONGEST_HEADER as u64).read_until(b'\n', &mut line);
        read.map_err(|error| self.undecodable(error)).and_then(|_| self.body(&line)).map(drop)
    }

    /// In postcard, which is small and fast, but where any change of fields is a new version.
    pub fn pack(self, value: &impl Serialize) -> Vec<u8> {
        postcard::to_extend(value, self.header()).expect("plain data always encodes")
    }

    pub fn unpack<'a, T: Deserialize<'a>>(self, bytes: &'a [u8]) -> Result<T, Unreadable> {
        postcard::from_bytes(self.body(bytes)?).map_err(|error| self.undecodable(error))
    }

    pub fn undecodable(self, cause: impl Display) -> Unreadable {
        self.refuse(Problem::Undecodable(cause.to_string()))
    }

    fn header(self) -> Vec<u8> {
        format!("tidewarp {} {}\n", self.name, self.version).into_bytes()
    }

    fn split(self, bytes: &[u8]) -> Option<(u32, &[u8])> {
        let end = bytes.iter().take(Self::LONGEST_HEADER).position(|&byte| byte == b'\n')?;
        let line = str::from_utf8(&bytes[..end]).ok()?;
        let version = line.strip_prefix("tidewarp ")?.strip_prefix(self.name)?.strip_prefix(' ')?;
        Some((version.parse().ok()?, &bytes[end + 1..]))
    }

    fn refuse(self, problem: Problem) -> Unreadable {
        Unreadable { subject: self.name.into(), problem }
    }
}
