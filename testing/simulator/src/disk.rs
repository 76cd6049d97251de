//! A disk in memory, which knows what a power cut would leave of it.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::io;
use std::time::Duration;

use bytes::Bytes;
use tidewarp_catalog::{Catalog, files};
use tidewarp_checkpoint::{CATALOGS_ROOM, Disk, Tombstones};
use tidewarp_model::hash::mix;

use crate::rng::Rng;

#[derive(Clone)]
struct File {
    bytes: Bytes,
    is_synced: bool,
    is_damaged: bool,
    /// See [`Disk::last_check`].
    last_check: Option<bool>,
    /// The cluster's epoch when it came to be here, or when a read of it last failed.
    since: u64,
}

/// Stands for the epoch of a loss that nothing has yet read.
const UNNOTICED: u64 = u64::MAX;

type Files = BTreeMap<String, File>;

/// Which reads fail, though the files are intact.
#[derive(Clone, Copy, Default)]
pub struct ReadErrors {
    /// One name in this many, as the salt chooses.
    pub one_in: u64,
    pub salt: u64,
    pub of_listings: bool,
}

#[derive(Default)]
pub struct FakeDisk(RefCell<State>);

#[derive(Default)]
struct State {
    files: Files,
    /// A removal is durable only once a rename has synced the folder.
    half_removed: Files,
    backup: Files,
    is_full: bool,
    /// Whether the catalog has given up the room that it had set aside.
    has_room_for_catalog: bool,
    read_errors: Option<ReadErrors>,
    epoch: u64,
    /// How many more changes go through before the process dies.
    changes_until_crash: Option<usize>,
    /// Intact files removed since [`FakeDisk::take_removed`].
    removed: Vec<String>,
    /// Durable files that a fault took away, and the cluster's epoch at the time.
    lost: BTreeMap<String, u64>,
    /// For some of those, when the agent that had counted on them ended.
    exposed_at: BTreeMap<String, Duration>,
    /// How often a fault has changed its files.
    harms: u64,
}

impl FakeDisk {
    /// Whether the file is intact, and would outlive a power cut.
    pub fn holds(&self, name: &str) -> bool {
        self.0.borrow().files.get(name).is_some_and(File::is_durable)
    }

    /// Intact or not.
    pub fn has_file(&self, name: &str) -> bool {
        self.0.borrow().files.contains_key(name)
    }

    pub fn tombstones(&self) -> Tombstones {
        self.catalog().tombstones()
    }

    /// What of it would outlive a power cut. It is read from a copy, since reading a file here leaves a trace.
    pub fn catalog(&self) -> Catalog {
        self.catalog_before(u64::MAX)
    }

    /// The same, of the files that it has held since before this epoch.
    pub fn catalog_before(&self, epoch: u64) -> Catalog {
        let files = &self.0.borrow().files;
        let kept = files.iter().filter(|(name, _)| files::is_catalogs(name));
        let durable = kept.filter(|(_, file)| file.is_durable() && file.since < epoch);
        let files = durable.map(|(name, file)| (name.clone(), file.clone())).collect();
        let copy = Self(RefCell::new(State { files, ..State::default() }));
        files::read(&copy).expect("a disk in memory can be read").catalog
    }

    /// Whether it has held the file since before this epoch.
    pub fn has_held(&self, name: &str, epoch: u64) -> bool {
        self.0.borrow().files.get(name).is_some_and(|file| file.is_durable() && file.since < epoch)
    }

    /// Whether it held the file until a fault struck, in this epoch or a later one.
    pub fn has_lost(&self, name: &str, epoch: u64) -> bool {
        self.0
            .borrow()
            .lost
            .get(name)
            .is_some_and(|&then| then >= epoch && (then != UNNOTICED || self.has_unnoticed_rot(name)))
    }

    /// Called whenever the agent is down. Its silence, or its successor, tells the cluster not to count on what is gone.
    pub fn expose_losses(&mut self, now: Duration) {
        let State { lost, exposed_at, .. } = self.0.get_mut();
        lost.keys().for_each(|name| _ = exposed_at.entry(name.clone()).or_insert(now));
    }

    pub fn loss_exposed_at(&self, name: &str) -> Option<Duration> {
        self.0.borrow().exposed_at.get(name).copied()
    }

    pub fn harms(&self) -> u64 {
        self.0.borrow().harms
    }

    pub fn take_removed(&mut self) -> Vec<String> {
        std::mem::take(&mut self.0.get_mut().removed)
    }

    pub fn set_epoch(&mut self, epoch: u64) {
        self.0.get_mut().epoch = epoch;
    }

    pub fn set_full(&mut self, is_full: bool) {
        let state = self.0.get_mut();
        (state.is_full, state.has_room_for_catalog) = (is_full, is_full && state.has_room_for_catalog);
    }

    pub fn set_read_errors(&self, errors: Option<ReadErrors>) {
        self.0.borrow_mut().read_errors = errors;
    }

    pub fn crash_after(&mut self, changes: Option<usize>) {
        self.0.get_mut().changes_until_crash = changes;
    }

    /// Says whether anything unsynced was lost.
    pub fn lose_power(&mut self, rng: &mut Rng) -> bool {
        let State { files, half_removed, .. } = self.0.get_mut();
        let (quarters_left, removals_hold) = (rng.below(4), rng.one_in(2));
        for (name, file) in std::mem::take(half_removed).into_iter().filter(|_| !removals_hold) {
            files.entry(name).or_insert(file);
        }
        let mut has_lost = false;
        for file in files.values_mut().filter(|file| !file.is_synced) {
            file.bytes.truncate(file.bytes.len() * quarters_left / 4);
            (file.is_synced, file.is_damaged, has_lost) = (true, true, true);
        }
        has_lost
    }

    pub fn back_up(&mut self) {
        let state = self.0.get_mut();
        state.backup = state.files.clone();
    }

    /// Whether the backup has a decayed file that passed for intact, and has since been found out.
    pub fn backup_hides_known_rot(&self) -> bool {
        let hides =
            |(name, file): (&String, &File)| file.has_unnoticed_rot() && !self.has_unnoticed_rot(name);
        self.0.borrow().backup.iter().any(hides)
    }

    pub fn restore_backup(&mut self, epoch: u64) {
        let mut backup = self.0.get_mut().backup.clone();
        backup.values_mut().for_each(|file| file.since = epoch);
        self.replace(backup, epoch);
    }

    pub fn erase(&mut self, epoch: u64) {
        self.replace(Files::new(), epoch);
    }

    pub fn lose(&mut self, names: &[String], epoch: u64) {
        let mut files = self.0.get_mut().files.clone();
        files.retain(|name, _| !names.contains(name));
        self.replace(files, epoch);
    }

    /// Flips a bit in a file, cuts it short or deletes it.
    pub fn damage(&mut self, name: &str, epoch: u64, rng: &mut Rng) {
        let mut files = self.0.get_mut().files.clone();
        let Some(file) = files.remove(name).filter(|file| !file.bytes.is_empty() && !file.is_damaged) else {
            return;
        };
        let (mut bytes, position) = (file.bytes.to_vec(), rng.below(file.bytes.len()));
        match rng.below(3) {
            0 => bytes[position] ^= 1 << rng.below(8),
            1 => bytes.truncate(position),
            _ => return self.replace(files, epoch),
        }
        files.insert(
            name.into(),
            File { bytes: bytes.into(), is_damaged: true, last_check: Some(false), ..file },
        );
        self.replace(files, epoch);
    }

    /// Flips a bit in a file that is known to be intact, and leaves no sign of that. The loss counts from when the file is next read.
    pub fn rot(&mut self, name: &str, rng: &mut Rng) {
        self.0.get_mut().harms += 1;
        let State { files, lost, .. } = self.0.get_mut();
        let Some(file) = files
            .get_mut(name)
            .filter(|file| file.last_check == Some(true) && file.is_durable() && !file.bytes.is_empty())
        else {
            return;
        };
        let (mut bytes, position) = (file.bytes.to_vec(), rng.below(file.bytes.len()));
        bytes[position] ^= 1;
        (file.bytes, file.is_damaged) = (bytes.into(), true);
        lost.insert(name.into(), UNNOTICED);
    }

    /// For a new process, which must read a file before it vouches for it.
    pub fn forget_checks(&mut self, epoch: u64) {
        let State { files, lost, .. } = self.0.get_mut();
        for (name, file) in files {
            lost.extend(file.has_unnoticed_rot().then(|| (name.clone(), epoch)));
            file.last_check = None;
        }
    }

    pub fn has_unnoticed_rot(&self, name: &str) -> bool {
        self.0.borrow().files.get(name).is_some_and(File::has_unnoticed_rot)
    }

    fn replace(&mut self, files: Files, epoch: u64) {
        self.0.get_mut().harms += 1;
        let state = self.0.get_mut();
        for (name, old) in std::mem::replace(&mut state.files, files) {
            let new = state.files.get(&name);
            if (old.is_durable() || old.has_unnoticed_rot()) && !new.is_some_and(File::is_durable) {
                state.exposed_at.remove(&name);
                state
                    .lost
                    .insert(name, if new.is_some_and(File::has_unnoticed_rot) { UNNOTICED } else { epoch });
            }
        }
        state.half_removed.clear();
    }

    fn change(&self, change: impl FnOnce(&mut State) -> io::Result<()>) -> io::Result<()> {
        let mut state = self.0.borrow_mut();
        if let Some(left) = &mut state.changes_until_crash {
            *left = left.checked_sub(1).ok_or(io::ErrorKind::Interrupted)?;
        }
        change(&mut state)
    }
}

impl File {
    fn has_unnoticed_rot(&self) -> bool {
        self.is_damaged && self.last_check == Some(true)
    }

    fn is_durable(&self) -> bool {
        self.is_synced && !self.is_damaged
    }
}

impl Disk for FakeDisk {
    fn write(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        self.change(|state| {
            let has_room = state.has_room_for_catalog
                && name.starts_with("catalog-")
                && !name.starts_with(CATALOGS_ROOM);
            let written = &bytes[..if state.is_full && !has_room { bytes.len() / 2 } else { bytes.len() }];
            let is_damaged = written.len() < bytes.len();
            let file = File {
                bytes: Bytes::copy_from_slice(written),
                is_synced: false,
                is_damaged,
                last_check: None,
                since: state.epoch,
            };
            state.files.insert(name.into(), file);
            if is_damaged { Err(io::ErrorKind::StorageFull.into()) } else { Ok(()) }
        })
    }

    fn sync(&self, name: &str) -> io::Result<()> {
        self.change(|state| {
            state.files.get_mut(name).ok_or(io::ErrorKind::NotFound)?.is_synced = true;
            Ok(())
        })
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.change(|state| {
            let file = state.files.remove(from).ok_or(io::ErrorKind::NotFound)?;
            state.files.insert(to.into(), file);
            state.half_removed.clear();
            Ok(())
        })
    }

    fn read(&self, name: &str) -> io::Result<Bytes> {
        let State { files, read_errors, epoch, .. } = &mut *self.0.borrow_mut();
        let file = files.get_mut(name).ok_or(io::ErrorKind::NotFound)?;
        let hash = |salt| name.bytes().fold(salt, |hash, byte| mix(hash ^ u64::from(byte)));
        if read_errors.is_some_and(|errors| hash(errors.salt).is_multiple_of(errors.one_in)) {
            file.since = *epoch;
            return Err(io::ErrorKind::TimedOut.into());
        }
        Ok(file.bytes.clone())
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.change(|state| {
            let file = state.files.remove(name).ok_or(io::ErrorKind::NotFound)?;
            state.removed.extend(file.is_durable().then(|| name.into()));
            state.half_removed.insert(name.into(), file);
            state.has_room_for_catalog |= name == CATALOGS_ROOM;
            Ok(())
        })
    }

    fn note_check(&self, name: &str, is_intact: bool) {
        let State { files, lost, epoch, .. } = &mut *self.0.borrow_mut();
        let Some(file) = files.get_mut(name) else { return };
        if file.has_unnoticed_rot() {
            lost.insert(name.into(), *epoch);
        }
        file.last_check = Some(is_intact);
    }

    fn last_check(&self, name: &str) -> Option<bool> {
        self.0.borrow().files.get(name)?.last_check
    }

    fn list(&self) -> io::Result<Vec<String>> {
        let State { files, read_errors, .. } = &*self.0.borrow();
        if read_errors.is_some_and(|errors| errors.of_listings) {
            return Err(io::ErrorKind::TimedOut.into());
        }
        Ok(files.keys().cloned().collect())
    }
}
