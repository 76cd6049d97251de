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
    ClusterId, HistoryId, PieceId, PieceKind, PieceStore, RunId, Storage, Tombstone, Tombstones,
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

pub(super) fn home(data: &Path, cluster: ClusterId) -> Home {
    Home::open(Box::new(DataFolder(data.into())), cluster).unwrap()
}

fn frail_home(data: &Path, is_full: bool, changes: usize) -> Home {
    let volume = Frail { real: DataFolder(data.into()), is_full, changes_left: Arc::new(changes.into()) };
    Home::open(Box::new(volume), HERE).unwrap()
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
fn an_inheritance_may_be_cut_short_anywhere_and_brings_no_deletion_even_on_a_full_disk() {
    for (is_full, changes) in
        [false, true].into_iter().flat_map(|it| (0..20).map(move |changes| (it, changes)))
    {
        let data = tempfile::tempdir().unwrap();
        let parent = home(data.path(), THERE);
        [1, 2, 5].into_iter().for_each(|run| keep_piece(&parent, run));
        keep_deletions(&parent, &[3]);
        PieceStore(&parent).keep_tombstones_in("tombstones", &tombstones(&[6])).unwrap();
        parent.put("0000000000000004-2.deleted", b"").unwrap();
        let own = home(data.path(), HERE);
        [3, 4].into_iter().for_each(|run| keep_piece(&own, run));
        keep_deletions(&own, &[5]);

        frail_home(data.path(), is_full, changes).inherit(THERE, &tombstones(&[2]), &BTreeSet::new()).ok();
        let again = frail_home(data.path(), is_full, usize::MAX);
        Saved::recover(&again, &"a".into()).unwrap();
        again.inherit(THERE, &tombstones(&[2]), &BTreeSet::new()).unwrap();

        let own = home(data.path(), HERE);
        assert_eq!(runs_on(&own), [1, 3, 4], "{is_full} {changes}");
        assert_eq!(runs_on(&RealDisk::inside(data.path())), [1, 3, 4]);
        assert_eq!(deleted(&own), [5]);
        assert_eq!(own.origin().unwrap().parent, Some(THERE));
        assert!(
            own.portions()
                .unwrap()
                .iter()
                .any(|it| it.owner == Some(THERE) && it.deleted.contains(&RunId(3)))
        );
    }
}

#[test]
fn an_inheritance_that_meets_an_error_is_finished_with_or_without_a_restart_and_hides_no_later_run() {
    let cases = [ClusterId(1), THERE].into_iter().flat_map(|it| [(it, false), (it, true)]);
    for ((parent, restarts), changes) in cases.flat_map(|it| (0..20).map(move |changes| (it, changes))) {
        let data = tempfile::tempdir().unwrap();
        keep_piece(&home(data.path(), parent), 1);
        keep_piece(&home(data.path(), HERE), 2);
        let changes_left = Arc::new(AtomicUsize::new(changes));
        let volume = Frail {
            real: DataFolder(data.path().into()),
            is_full: false,
            changes_left: changes_left.clone(),
        };
        let mut own = Home::open(Box::new(volume), HERE).unwrap();
        own.inherit(parent, &tombstones(&[]), &BTreeSet::new()).ok();
        changes_left.store(usize::MAX, Relaxed);
        keep_piece(&own, 3);
        if restarts {
            own = home(data.path(), HERE);
        }
        own.inherit(parent, &tombstones(&[]), &BTreeSet::new()).unwrap();
        assert_eq!(runs_on(&own), [1, 2, 3], "{parent} {restarts} {changes}");
        assert!(!own.list().unwrap().contains(&format!("cluster-{parent}")));
        assert_eq!(runs_on(&home(data.path(), HERE)), [1, 2, 3]);
    }
}

#[test]
fn an_id_that_an_earlier_release_let_be_used_again_is_not_deleted_by_changing_the_hosts_back() {
    let (data, none) = (tempfile::tempdir().unwrap(), tombstones(&[]));
    keep_deletions(&home(data.path(), HERE), &[1, 2]);
    let between = home(data.path(), THERE);
    between.inherit(HERE, &none, &BTreeSet::new()).unwrap();
    assert_eq!(between.used_ids().unwrap().retired, [RunId(1), RunId(2)].into());
    keep_piece(&between, 1);

    let back = home(data.path(), HERE);
    back.inherit(THERE, &none, &[RunId(1)].into()).unwrap();
    assert_eq!((runs_on(&back), deleted(&back)), (vec![1], vec![2]));
    let third = home(data.path(), ClusterId(0xc));
    third.inherit(HERE, &none, &BTreeSet::new()).unwrap();
    assert_eq!(runs_on(&third), [1]);
}

#[test]
fn a_folder_that_has_been_relabelled_is_not_taken_for_that_of_the_cluster_in_its_name() {
    let (data, third) = (tempfile::tempdir().unwrap(), ClusterId(0xc));
    keep_piece(&home(data.path(), third), 1);
    keep_piece(&home(data.path(), THERE), 2);
    home(data.path(), HERE).inherit(THERE, &tombstones(&[]), &BTreeSet::new()).unwrap();
    keep_piece(&home(data.path(), THERE), 3);
    assert_eq!([third, HERE, THERE].map(|cluster| runs_on(&home(data.path(), cluster))), [[1], [2], [3]]);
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
    for name in ["cluster-1", "heir-of-A", "brought-notes", "brought-7-from-0000000000000001", "my.shadowed"]
    {
        disk.put(name, b"mine").unwrap();
        let own = home(data.path(), HERE);
        assert_eq!(own.get(name).ok().as_deref(), Some(&b"mine"[..]), "{name}");
        assert_eq!(own.origin().unwrap().parent, None);
    }
}

#[test]
fn a_parent_needs_most_of_the_first_hosts_and_the_word_of_all() {
    use Parentage::*;
    let from = |others: &[_]| Some(Origin { others: others.into(), ..Origin::default() });
    let (old, new, typo) = (from(&[(THERE, true)]), from(&[]), from(&[(THERE, true), (ClusterId(1), false)]));
    let (both, established) = (
        from(&[(THERE, true), (ClusterId(1), true)]),
        Some(Origin { has_history: true, ..Origin::default() }),
    );
    let heir = Some(Origin { parent: Some(THERE), has_history: true, ..Origin::default() });
    let back = Some(Origin { heir: Some(THERE), ..old.clone().unwrap() });
    let cases = [
        ([&old, &old, &new], Parent(THERE)),
        ([&typo, &typo, &new], Parent(THERE)),
        ([&heir, &None, &established], Parent(THERE)),
        ([&back, &back, &established], Parent(THERE)),
        ([&back, &None, &established], Undecided),
        ([&back, &established, &established], NoParent),
        ([&old, &old, &None], Undecided),
        ([&old, &None, &new], Undecided),
        ([&None, &None, &new], Undecided),
        ([&old, &old, &established], NoParent),
        ([&old, &None, &established], NoParent),
        ([&old, &new, &new], NoParent),
        ([&both, &both, &both], NoParent),
    ];
    for (hosts, expected) in cases {
        assert_eq!(Parentage::of(&hosts.map(Clone::clone)), expected, "{hosts:?}");
    }
}
