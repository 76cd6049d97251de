use std::collections::BTreeSet;
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use tidewarp_agent::Saved;
use tidewarp_catalog::Item;
use tidewarp_catalog::files::{self, Stored};
use tidewarp_checkpoint::{
    ClusterId, HistoryId, Lineup, PieceId, PieceKind, PieceStore, RunId, Storage, Tombstone, Tombstones,
};

use super::*;
use crate::RealDisk;
use crate::os::SharedStorage;

pub(super) const HERE: ClusterId = ClusterId(0xa);
pub(super) const THERE: ClusterId = ClusterId(0xb);

/// It takes only so many more changes, and if it is full, only empty files.
struct Frail<T> {
    real: T,
    is_full: bool,
    changes_left: Arc<AtomicUsize>,
}

impl<T> Frail<T> {
    fn change(&self) -> io::Result<&T> {
        let left = self.changes_left.fetch_update(Relaxed, Relaxed, |left| left.checked_sub(1));
        left.map(|_| &self.real).map_err(|_| io::ErrorKind::ReadOnlyFilesystem.into())
    }
}

impl Storage for Frail<SharedStorage> {
    fn put(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        if self.is_full && !bytes.is_empty() {
            return Err(io::ErrorKind::StorageFull.into());
        }
        self.change()?.put(name, bytes)
    }
    fn get(&self, name: &str) -> io::Result<Bytes> {
        self.real.get(name)
    }
    fn get_start(&self, name: &str, bytes: usize) -> io::Result<Bytes> {
        self.real.get_start(name, bytes)
    }
    fn list(&self) -> io::Result<Vec<String>> {
        self.real.list()
    }
    fn delete(&self, name: &str) -> io::Result<()> {
        self.change()?.delete(name)
    }
    fn move_file(&self, from: &str, to: &str) -> io::Result<()> {
        // An object store takes two steps, and is never full.
        if !self.is_full {
            self.put(to, &self.get(from)?)?;
        }
        self.change()?.move_file(from, to)
    }
}

impl Volume for Frail<DataFolder> {
    fn suffixes(&self) -> io::Result<Vec<String>> {
        self.real.suffixes()
    }
    fn open(&self, suffix: &str) -> SharedStorage {
        let Self { real, is_full, changes_left } = self;
        Arc::new(Frail { real: real.open(suffix), is_full: *is_full, changes_left: changes_left.clone() })
    }
    fn link(&self, from: &str, to: &str, names: &[String]) -> io::Result<()> {
        names.chunks(1).try_for_each(|name| self.change()?.link(from, to, name))
    }
}

pub(super) fn seat(cluster: ClusterId) -> Seat {
    Seat::new(Descent::first(Lineup(cluster.0)))
}

pub(super) fn home(data: &Path, cluster: ClusterId) -> Home {
    open(Arc::new(DataFolder(data.into())), cluster)
}

pub(super) fn open(volume: Arc<dyn Volume>, cluster: ClusterId) -> Home {
    Home::open(volume, seat(cluster), &[]).unwrap()
}

fn frail(data: &Path, is_full: bool, changes: usize) -> Arc<dyn Volume> {
    Arc::new(Frail { real: DataFolder(data.into()), is_full, changes_left: Arc::new(changes.into()) })
}

pub(super) fn keep_piece(disk: &dyn Storage, run: u64) {
    let id = PieceId::of(HistoryId { run: RunId(run), scenario: 1 }, PieceKind::Part, b"rows");
    PieceStore(disk).keep_piece(id, b"rows").unwrap();
}

pub(super) fn runs_on(disk: &dyn Storage) -> Vec<u64> {
    PieceStore(disk).contents().unwrap().pieces.iter().map(|piece| piece.history.run.0).collect()
}

fn keep_deletions(disk: &dyn Storage, runs: &[u64]) {
    let stored =
        Stored { catalog: tombstones(runs).iter().map(Item::Deleted).collect(), ..Stored::default() };
    files::write(disk, stored, runs.iter().copied().map(RunId).collect()).unwrap();
}

pub(super) fn deleted(disk: &dyn Storage) -> Vec<u64> {
    files::read(disk).unwrap().catalog.tombstones().iter().map(|it| it.run.0).collect()
}

pub(super) fn tombstones(runs: &[u64]) -> Tombstones {
    runs.iter().map(|&run| Tombstone { run: RunId(run), copies: 2 }).collect()
}

#[test]
fn a_folder_that_is_anothers_or_has_no_label_is_left_as_it_was() {
    for is_labelled in [true, false] {
        let data = tempfile::tempdir().unwrap();
        let first = RealDisk::inside(data.path());
        is_labelled.then(|| home(data.path(), THERE));
        keep_piece(&first, 1);
        keep_deletions(&first, &[2]);
        let before = BTreeSet::from_iter(first.list().unwrap());

        keep_piece(&home(data.path(), HERE), 2);
        let own = home(data.path(), HERE);
        Saved::recover(&own, &"a".into()).unwrap();
        assert_eq!((runs_on(&own), deleted(&own).len()), (vec![2], 0));
        assert_eq!(BTreeSet::from_iter(first.list().unwrap()), before);
    }
}

#[test]
fn folders_that_join_a_generation_lose_no_run_and_no_deletion_wherever_that_is_cut_short() {
    let cases = [false, true].into_iter().flat_map(|it| [(it, false), (it, true)]);
    for ((is_full, is_continued), changes) in cases.flat_map(|it| (0..20).map(move |changes| (it, changes))) {
        let data = tempfile::tempdir().unwrap();
        let (old, new) = (home(data.path(), THERE), home(data.path(), HERE));
        keep_piece(&old, 1);
        keep_deletions(&old, &[3]);
        old.put("0000000000000004-2.deleted", b"").unwrap();
        keep_piece(&new, 2);
        keep_deletions(&new, &[5]);

        let descent = old.descent().then(Lineup(HERE.0), is_continued);
        let sound = frail(data.path(), false, usize::MAX);
        let join = |volume| {
            let admitted = Premises::survey(&sound).unwrap().tenants.into_keys().collect();
            Home::open(volume, Seat { admitted, ..Seat::new(descent.clone()) }, &["a".into()]).unwrap()
        };
        assert!(runs_on(&join(frail(data.path(), is_full, changes))).contains(&1));
        let own = join(sound.clone());
        assert_eq!((runs_on(&own), deleted(&own)), (vec![1, 2], vec![3, 4, 5]), "{is_full} {changes}");
        assert_eq!(Premises::survey(&sound).unwrap().tenants, [own.tenant(false)].into());
    }
}

#[test]
fn a_loan_that_the_disk_refused_is_wanted_again_once_that_takes_writes() {
    let data = tempfile::tempdir().unwrap();
    keep_piece(&home(data.path(), THERE), 1);
    let history = HistoryId { run: RunId(1), scenario: 1 };
    let loans = BTreeSet::from([Loan { suffix: String::new(), history, with_manifests: true }]);
    let volume = Arc::new(Frail {
        real: DataFolder(data.path().into()),
        is_full: false,
        changes_left: Arc::default(),
    });
    let open = || Home::open(volume.clone(), Seat { loans: loans.clone(), ..seat(HERE) }, &[]).unwrap();

    let own = open();
    assert!(own.loans().is_empty() && own.would_gain_by(&loans).is_err());
    assert!(own.portions().unwrap()[0].at_stake().eq([RunId(1)]));
    volume.changes_left.store(usize::MAX, Relaxed);
    assert!(own.would_gain_by(&loans).unwrap());
    let own = open();
    assert_eq!((own.loans(), runs_on(&own)), (&loans, vec![1]));
}

#[test]
fn a_label_that_vanishes_is_made_again() {
    let data = tempfile::tempdir().unwrap();
    let own = home(data.path(), HERE);
    std::fs::remove_dir_all(data.path().join("saved")).unwrap();
    keep_piece(&own, 1);
    own.list().unwrap();
    assert_eq!(runs_on(&home(data.path(), HERE)), [1]);
}

#[test]
fn a_users_file_is_no_mark() {
    let data = tempfile::tempdir().unwrap();
    let disk = RealDisk::inside(data.path());
    for name in [
        "cluster-1",
        "heir-of-A",
        "generation-1-a-b",
        "hosts-of-mine",
        "brought-notes",
        "brought-7-from-0000000000000001",
        "my.shadowed",
    ] {
        disk.put(name, b"mine").unwrap();
        let own = home(data.path(), HERE);
        assert_eq!(own.get(name).ok().as_deref(), Some(&b"mine"[..]), "{name}");
        assert_eq!(Descent::read(&own.list().unwrap()), Some(seat(HERE).descent));
    }
}

#[test]
fn a_host_stays_dead_through_restarts_until_it_is_heard() {
    let data = tempfile::tempdir().unwrap();
    let hosts = ["a", "b", "c"].map(Arc::from);
    let open = || Home::open(Arc::new(DataFolder(data.path().into())), seat(HERE), &hosts).unwrap();
    open().note_dead(&["b".into(), "guest".into()], &[]).unwrap();
    open().note_dead(&hosts[2..], &[]).unwrap();
    assert_eq!(Vec::from_iter(open().dead()), hosts[1..]);
    open().note_dead(&[], &hosts[..2]).unwrap();
    assert_eq!(Vec::from_iter(open().dead()), hosts[2..]);
    open().note_dead(&[], &hosts).unwrap();
    assert!(open().dead().is_empty());
}
