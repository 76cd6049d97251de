//! A run's entry, its deletion or a guest, and how two accounts of one become one.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidewarp_checkpoint::{Outcome, RunId, Tombstone};
use xxhash_rust::xxh3::xxh3_64;

use crate::{Decisions, Entry, Grounds, Guest};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(from = "Packed", into = "Packed")]
pub enum Item {
    Run(Arc<Entry>),
    Deleted(Tombstone, Grounds),
    Guest(Guest),
    /// A submission that was cancelled before it was listed. Clients are told of no such run.
    CalledOff(RunId, Arc<Decisions>),
}

/// A deletion with no grounds keeps the bytes that earlier releases gave it, since digests go by them.
#[derive(Serialize, Deserialize)]
enum Packed {
    Run(Arc<Entry>),
    Tombstone(Tombstone),
    Guest(Guest),
    CalledOff(RunId, Arc<Decisions>),
    Deleted(Tombstone, Grounds),
}

impl From<Item> for Packed {
    fn from(item: Item) -> Self {
        match item {
            Item::Run(entry) => Self::Run(entry),
            Item::Deleted(tombstone, Grounds::Unknown) => Self::Tombstone(tombstone),
            Item::Deleted(tombstone, grounds) => Self::Deleted(tombstone, grounds),
            Item::Guest(guest) => Self::Guest(guest),
            Item::CalledOff(run, decisions) => Self::CalledOff(run, decisions),
        }
    }
}

impl From<Packed> for Item {
    fn from(packed: Packed) -> Self {
        match packed {
            Packed::Run(entry) => Self::Run(entry),
            Packed::Tombstone(tombstone) => tombstone.into(),
            Packed::Deleted(tombstone, grounds) => Self::Deleted(tombstone, grounds),
            Packed::Guest(guest) => Self::Guest(guest),
            Packed::CalledOff(run, decisions) => Self::CalledOff(run, decisions),
        }
    }
}

impl From<Tombstone> for Item {
    fn from(tombstone: Tombstone) -> Self {
        Self::Deleted(tombstone, Grounds::Unknown)
    }
}

impl From<Entry> for Item {
    fn from(entry: Entry) -> Self {
        Self::Run(Arc::new(entry))
    }
}

impl Item {
    pub fn run(&self) -> RunId {
        match self {
            Self::Run(entry) => entry.run(),
            Self::Deleted(tombstone, _) => tombstone.run,
            Self::Guest(guest) => Guest::key(&guest.address),
            Self::CalledOff(run, _) => *run,
        }
    }

    pub fn entry(&self) -> Option<&Entry> {
        if let Self::Run(entry) = self { Some(entry) } else { None }
    }

    pub fn decisions(&self) -> Option<&Decisions> {
        match self {
            Self::Run(entry) => Some(&entry.decisions),
            Self::CalledOff(_, decisions) => Some(decisions),
            Self::Deleted(..) | Self::Guest(_) => None,
        }
    }

    pub fn tombstone(&self) -> Option<Tombstone> {
        if let &Self::Deleted(tombstone, _) = self { Some(tombstone) } else { None }
    }

    /// A deletion wins. Otherwise the later decision does, and then the later change, with the commands of both.
    #[must_use]
    pub fn merge(&self, other: &Self) -> Self {
        match (self, other) {
            _ if self == other => self.clone(),
            (Self::Deleted(one, grounds), Self::Deleted(other, other_grounds)) => {
                Self::Deleted(*one.max(other), std::cmp::max_by_key(grounds, other_grounds, pack).clone())
            }
            (deleted @ Self::Deleted(..), _) | (_, deleted @ Self::Deleted(..)) => deleted.clone(),
            (Self::Guest(one), Self::Guest(other)) => Self::Guest(one.max(other).clone()),
            (run, Self::Guest(_)) | (Self::Guest(_), run) => run.clone(),
            (Self::CalledOff(run, one), Self::CalledOff(_, other)) => {
                let mut both = Decisions::clone(one);
                both.merge(other);
                Self::CalledOff(*run, both.into())
            }
            (Self::Run(entry), Self::CalledOff(_, other)) | (Self::CalledOff(_, other), Self::Run(entry)) => {
                Entry::clone(entry).with(other).into()
            }
            (Self::Run(one), Self::Run(other)) => {
                let (winner, loser) = if rank(one) >= rank(other) { (one, other) } else { (other, one) };
                Entry::clone(winner).with(&loser.decisions).into()
            }
        }
    }

    pub(crate) fn fingerprint(&self) -> u64 {
        xxh3_64(&pack(self))
    }
}

/// Entries that were made from manifests have no stamps, and the furthest wins. Ageing changes no stamp either, so that
/// it never lifts an entry over a later one. The bytes make the order total.
fn rank(entry: &Entry) -> impl Ord {
    let entry = Entry { decisions: Decisions::default(), ..entry.clone() };
    (
        entry.decided,
        entry.changed,
        entry.outcome == Outcome::Finished,
        entry.gvt,
        entry.manifest,
        entry.retention(),
        pack(&entry),
    )
}

pub(crate) fn pack(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("plain data always encodes")
}
