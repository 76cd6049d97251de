//! What names a command, and what it quotes.

use std::fmt;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use tidewarp_checkpoint::Lineage;
use xxhash_rust::xxh3::xxh3_64;

/// A hash of a command's ticket and body, and so the same for every try.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct CommandId([u8; 8]);

impl fmt::Debug for CommandId {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{:016x}", u64::from_le_bytes(self.0))
    }
}

impl CommandId {
    pub(crate) fn of(value: &impl Serialize) -> Self {
        Self(xxh3_64(&crate::item::pack(value)).to_le_bytes())
    }
}

/// A hash of the commands of a run that no other has superseded.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Heads(u32);

impl Heads {
    /// No run has these.
    pub const UNKNOWN: Self = Self(0);

    pub(crate) fn of(ids: &[CommandId]) -> Self {
        Self((xxh3_64(&crate::item::pack(&ids)) as u32).max(1))
    }
}

/// What a client reads before it first sends a command, and quotes with every try. Clients take it for a number.
///
/// It has the run's heads, a tally of its commands, a hash of the record, and random bits. Without the last two, a cancel that is given on an old disk could get the id of an
/// earlier one that a resumption has superseded.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Ticket(pub u64);

const TALLY_BITS: u32 = 10;
/// The last 14 of those that follow the heads.
const RECORD_BITS: Range<u32> = 18..32;

impl Ticket {
    pub(crate) fn with_tally(heads: Heads, commands: usize, random: u32) -> Self {
        Self::new(heads, random << TALLY_BITS | commands as u32 & ((1 << TALLY_BITS) - 1))
    }

    pub(crate) fn random(self) -> u32 {
        self.0 as u32 >> TALLY_BITS
    }

    pub fn new(heads: Heads, random: u32) -> Self {
        Self(u64::from(heads.0) << 32 | u64::from(random))
    }

    /// Notes in it under which record it was read.
    #[must_use]
    pub fn under(self, record: Lineage) -> Self {
        let all = (1 << RECORD_BITS.len()) - 1;
        Self(self.0 & !(all << RECORD_BITS.start) | (u64::from(record.0) % all + 1) << RECORD_BITS.start)
    }

    pub fn was_read_under(self, record: Lineage) -> bool {
        self.under(record) == self
    }

    pub fn heads(self) -> Heads {
        Heads((self.0 >> 32) as u32)
    }

    pub fn id_for(self, body: &impl Serialize) -> CommandId {
        CommandId::of(&(self, body))
    }
}

/// Enough for a hundred changes a second for twenty years.
const REVISION_BITS: u32 = 36;

/// A revision of one record, with as much of its lineage as fits. It serves only for requests that come with no ticket.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Date(pub u64);

impl Date {
    pub fn new(lineage: Lineage, revision: u64) -> Self {
        let record = u64::from(lineage.0) % (u64::MAX >> REVISION_BITS) + 1;
        Self(record << REVISION_BITS | revision.min((1 << REVISION_BITS) - 1))
    }

    pub(crate) fn record(self) -> u64 {
        self.0 >> REVISION_BITS
    }

    pub fn shares_record_with(self, other: Self) -> bool {
        self.record() == other.record()
    }

    /// Whether both are of one record, and this is the later.
    pub fn follows(self, other: Self) -> bool {
        self.shares_record_with(other) && self > other
    }
}
