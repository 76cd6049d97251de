//! Where an agent keeps its pieces and manifests: a disk, or anything else that can put, get, list and delete.

use std::io;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::{Buf, Bytes};

use crate::{Disk, PORTION_BYTES, Parcel, RunId};

/// Ends the name of a file that is half written, or only a trial.
pub(crate) const DRAFT: &str = ".draft";
/// What a trial of the free space is a draft of.
pub(crate) const SPACE: &str = "space";

/// A flat set of named files. Each call sees the effect of all that returned before it began.
pub trait Storage {
    /// Creates or replaces a file. It appears whole or not at all, and is durable once this returns.
    fn put(&self, name: &str, bytes: &[u8]) -> io::Result<()>;
    fn get(&self, name: &str) -> io::Result<Bytes>;
    /// At least this much of a file's beginning, if it has so much.
    fn get_start(&self, name: &str, bytes: usize) -> io::Result<Bytes>;
    fn list(&self) -> io::Result<Vec<String>>;
    /// At least the files of these runs, where `None` stands for those of no run. If there are very many files, it may
    /// miss one that somebody else has put there since the last full listing.
    fn list_of(&self, _runs: &[Option<RunId>]) -> io::Result<Vec<String>> {
        self.list()
    }
    fn delete(&self, name: &str) -> io::Result<()>;

    /// [`Storage::put`], without having all of it in memory.
    fn put_parcel(&self, name: &str, parcel: &Parcel) -> io::Result<()> {
        self.put(name, &parcel.clone().into_bytes()?)
    }

    /// [`Storage::get`], without having all of it in memory.
    fn open_file(&self, name: &str) -> io::Result<Box<dyn io::Read + Send>> {
        Ok(Box::new(self.get(name)?.reader()))
    }

    /// If it is cut short, the file may have both names. On a disk it needs no room.
    fn move_file(&self, from: &str, to: &str) -> io::Result<()> {
        self.put(to, &self.get(from)?)?;
        self.delete(from)
    }

    /// Has the next read of a file come from the device. The system's cache would hide a failing disk from a check.
    fn evict(&self, _name: &str) {}

    /// Remembers whether a file was intact, for as long as this process lives, since a later one may have an older disk.
    fn note_check(&self, _name: &str, _is_intact: bool) {}
    /// What was last noted of a file. Writing to one that has been listed or checked gives `false`, but decay does not.
    fn last_check(&self, _name: &str) -> Option<bool> {
        None
    }

    /// Whether a store that guards against decay by itself last listed a file just as it had been read or written, and
    /// that was not too long ago.
    fn vouches_for(&self, _name: &str) -> bool {
        false
    }

    /// For how long such a file may have gone unread.
    fn longest_vouched(&self) -> Duration {
        Duration::ZERO
    }

    /// Finds out whether this many bytes can be written.
    fn try_space(&self, bytes: usize) -> io::Result<()> {
        let name = trial_name();
        self.put_parcel(&name, &zeros(bytes)).and_then(|()| self.delete(&name))
    }
}

impl<D: Disk> Storage for D {
    fn put(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        self.rename(&write_draft(self, name, |draft| self.write(draft, bytes))?, name)
    }

    fn put_parcel(&self, name: &str, parcel: &Parcel) -> io::Result<()> {
        self.rename(&write_draft(self, name, |draft| self.write_parcel(draft, parcel))?, name)
    }

    fn open_file(&self, name: &str) -> io::Result<Box<dyn io::Read + Send>> {
        self.open(name)
    }

    fn get(&self, name: &str) -> io::Result<Bytes> {
        self.read(name)
    }

    fn get_start(&self, name: &str, bytes: usize) -> io::Result<Bytes> {
        self.read_start(name, bytes)
    }

    fn list(&self) -> io::Result<Vec<String>> {
        Disk::list(self)
    }

    fn list_of(&self, runs: &[Option<RunId>]) -> io::Result<Vec<String>> {
        Disk::list_of(self, runs)
    }

    fn delete(&self, name: &str) -> io::Result<()> {
        self.remove(name)
    }

    fn move_file(&self, from: &str, to: &str) -> io::Result<()> {
        self.rename(from, to)
    }

    fn evict(&self, name: &str) {
        Disk::evict(self, name)
    }

    fn note_check(&self, name: &str, is_intact: bool) {
        Disk::note_check(self, name, is_intact)
    }

    fn last_check(&self, name: &str) -> Option<bool> {
        Disk::last_check(self, name)
    }

    fn try_space(&self, bytes: usize) -> io::Result<()> {
        self.remove(&write_draft(self, SPACE, |draft| self.write_parcel(draft, &zeros(bytes)))?)
    }
}

/// For a file that is deleted as soon as it is written. One that a crash leaves is removed at the next start.
pub fn trial_name() -> String {
    draft_name(SPACE)
}

fn zeros(length: usize) -> Parcel {
    let portion = Bytes::from(vec![0; PORTION_BYTES]);
    (0..length)
        .step_by(PORTION_BYTES)
        .map(|start| portion.slice(..PORTION_BYTES.min(length - start)).into())
        .collect()
}

fn write_draft(
    disk: &impl Disk,
    name: &str,
    write: impl FnOnce(&str) -> io::Result<()>,
) -> io::Result<String> {
    let draft = draft_name(name);
    let written = write(&draft).and_then(|()| disk.sync(&draft));
    if written.is_err() {
        disk.remove(&draft).ok();
    }
    written.map(|()| draft)
}

/// The name that this is a draft's name for.
pub(crate) fn drafted(draft: &str) -> Option<&str> {
    let (name, number) = draft.strip_suffix(DRAFT)?.rsplit_once('.')?;
    number.parse::<u64>().is_ok().then_some(name)
}

/// Two threads may be writing the same piece, for two epochs.
fn draft_name(name: &str) -> String {
    static DRAFTS: AtomicU64 = AtomicU64::new(0);
    format!("{name}.{}{DRAFT}", DRAFTS.fetch_add(1, Ordering::Relaxed))
}
