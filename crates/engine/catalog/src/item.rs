//! A run's entry, its deletion or a guest, and how two accounts of one become one.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidewarp_checkpoint::{Outcome, RunId, Tombstone};
use xxhash_rust::xxh3::xxh3_64;

use crate::{Decisions, Entry, Guest};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Item {
    Run(Arc<Entry>),
    Deleted(Tombstone),
    Guest(Guest),
    /// A submission that was cancelled before it was listed. Clients are told of no such run.
    CalledOff(RunId, Arc<Decisions>),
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
            Self::Deleted(tombstone) => tombstone.run,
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
            Self::Deleted(_) | Self::Guest(_) => None,
        }
    }

    pub fn tombstone(&self) -> Option<Tombstone> {
        if let &Self::Deleted(tombstone) = self { Some(tombstone) } else { None }
    }

    /// A deletion wins. Otherwise the later decision does, and then the later change, with the commands of both.
    #[must_use]
    pub fn merge(&self, other: &Self) -> Self {
        match (self, other) {
            _ if self == other => self.clone(),
            (Self::Deleted(one), Self::Deleted(other)) => Self::Deleted(*one.max(other)),
            (deleted @ Self::Deleted(_), _) | (_, deleted @ Self::Deleted(_)) => deleted.clone(),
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
