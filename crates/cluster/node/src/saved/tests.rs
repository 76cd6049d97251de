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

pub(super) const HERE: ClusterId = ClusterId(0xa << 32);
pub(super) const THERE: ClusterId = ClusterId(0xb << 32);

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

fn line(hosts: u64, given: Option<ClusterId>) -> Line {
    Line { given, hash: ClusterId(hosts), register: 0 }
}

pub(super) fn home(data: &Path, cluster: ClusterId) -> Home {
    open(Arc::new(DataFolder(data.into())), cluster)
}

pub(super) fn open(volume: Arc<dyn Volume>, cluster: ClusterId) -> Home {
    Home::open(volume, line(cluster.0, None)).unwrap()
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
    let stored = Stored { catalog: tombstones(runs).iter().map(Item::from).collect(), ..Stored::default() };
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
fn a_change_of_hosts_loses_no_run_and_no_deletion_wherever_that_is_cut_short() {
    for (is_full, changes) in
        [false, true].into_iter().flat_map(|it| (0..4).map(move |changes| (it, changes)))
    {
        let data = tempfile::tempdir().unwrap();
        let old = home(data.path(), THERE);
        keep_piece(&old, 1);
        keep_deletions(&old, &[3]);
        let open = |volume, given| Home::open(volume, line(HERE.0, given));
        assert_eq!(runs_on(&open(frail(data.path(), is_full, changes), Some(THERE)).unwrap()), [1]);
        let sound = frail(data.path(), false, usize::MAX);
        let own = open(sound.clone(), Some(THERE)).unwrap();
        assert_eq!((runs_on(&own), deleted(&own), own.is_original), (vec![1], vec![3], false));
        let refusal = open(sound, None).err().unwrap().to_string();
        assert!(refusal.contains(&format!("Add `--cluster-id {THERE}`")), "{refusal}");
    }
}

#[test]
fn the_option_may_be_dropped_once_the_hosts_have_served_their_own_cluster() {
    let data = tempfile::tempdir().unwrap();
    let open = |given| Home::open(Arc::new(DataFolder(data.path().into())), line(HERE.0, given));
    for _ in 0..2 {
        keep_piece(&open(Some(THERE)).unwrap(), 1);
        assert!(open(None).is_err());
        keep_piece(&open(Some(HERE)).unwrap(), 2);
        assert_eq!(runs_on(&open(None).unwrap()), [2]);
    }
}

/// Each start has one of three lists of hosts, and the id of one of those or none.
#[test]
fn a_disk_keeps_each_clusters_runs_through_changes_of_hosts_absences_and_erasures() {
    let mut refusals = 0;
    for seed in 0..40_u64 {
        let mut state = seed << 32;
        let mut draw = |choices: u64| {
            state += 1;
            tidewarp_model::hash::mix(state) % choices
        };
        let (mut data, mut last) = (tempfile::tempdir().unwrap(), None::<Line>);
        let mut runs = std::collections::BTreeMap::<ClusterId, Vec<u64>>::new();
        for run in 0..25 {
            if draw(12) == 0 {
                (data, last, runs) = (tempfile::tempdir().unwrap(), None, Default::default());
            }
            let line = line((1 + draw(3)) << 32, Some(ClusterId(draw(4) << 32)).filter(|it| it.0 > 0));
            let is_dropped =
                line.given.is_none() && last.is_some_and(|it| it.hash == line.hash && it.shift() != 0);
            match Home::open(Arc::new(DataFolder(data.path().into())), line) {
                Ok(own) => {
                    assert!(!is_dropped, "seed {seed}: the hosts began another cluster unasked");
                    let kept = runs.entry(line.cluster()).or_default();
                    assert_eq!(runs_on(&own), *kept, "seed {seed}");
                    keep_piece(&own, run);
                    kept.push(run);
                    last = Some(line);
                }
                Err(error) => {
                    assert!(line.given.is_none() && last != Some(line), "seed {seed}: {error}");
                    refusals += 1;
                }
            }
            assert_eq!(SavedFolder::all_in(data.path()).unwrap().len(), runs.len(), "seed {seed}");
        }
    }
    assert!(refusals > 0);
}

#[test]
fn of_two_folders_with_the_id_the_home_is_neither_a_blank_one_nor_a_backup() {
    let (live, backup, blank): (&[u64], &[u64], &[u64]) = (&[1, 2], &[1], &[]);
    for folders in [
        [(live, 0), (backup, 0)],
        [(backup, 0), (live, 0)],
        [(live, 0), (blank, 1)],
        [(&[3, 4, 5], 0), (live, 1)],
    ] {
        let data = tempfile::tempdir().unwrap();
        for (suffix, (runs, turn)) in [String::new(), format!("-{HERE}")].into_iter().zip(folders) {
            let folder = DataFolder(data.path().into()).open(&suffix);
            folder.put(&format!("cluster-{HERE}"), b"").unwrap();
            folder.put(&line(HERE.0, None).mark(turn), b"").unwrap();
            keep_deletions(&*folder, runs);
        }
        (0..2).for_each(|_| assert_eq!(deleted(&home(data.path(), HERE)), live));
    }
}

#[test]
fn a_backup_that_is_restored_beside_the_home_is_never_served() {
    for (turn, deletions) in [(0, &[1][..]), (0, &[1, 2]), (5, &[1])] {
        let data = tempfile::tempdir().unwrap();
        let lost = home(data.path(), HERE);
        lost.put(&line(HERE.0, None).mark(turn), b"").unwrap();
        keep_deletions(&lost, deletions);
        std::fs::rename(data.path().join("saved"), data.path().join("backup")).unwrap();
        keep_deletions(&home(data.path(), HERE), &[1]);
        std::fs::rename(data.path().join("backup"), data.path().join(format!("saved-{HERE}"))).unwrap();

        let own = home(data.path(), HERE);
        assert_eq!(own.name(), "saved");
        assert_eq!(own.portions().unwrap()[0].folders, [format!("saved-{HERE}")]);
    }
}

#[test]
fn nor_is_one_from_another_disk_that_has_its_own_name_and_a_higher_turn() {
    for (backup, is_seen_at_work) in [(&[1][..], false), (&[1, 2], true), (&[1, 3], true)] {
        let data = tempfile::tempdir().unwrap();
        let live = home(data.path(), HERE);
        keep_deletions(&live, &[1, 2]);
        let suffix = format!("-{HERE}");
        let restored = DataFolder(data.path().into()).open(&suffix);
        for mark in [format!("cluster-{HERE}"), line(HERE.0, None).mark(3), marks::place_mark(&suffix)] {
            restored.put(&mark, b"").unwrap();
        }
        keep_deletions(&*restored, backup);
        if is_seen_at_work {
            assert_eq!(live.portions().unwrap()[0].folders, [format!("saved{suffix}")]);
        }
        (0..2).for_each(|_| assert_eq!(home(data.path(), HERE).name(), "saved"));
    }
}

/// No file can be read where a folder is.
#[test]
fn a_read_that_fails_does_not_pass_for_an_empty_catalog_or_a_finished_adoption() {
    let data = tempfile::tempdir().unwrap();
    let volume = Arc::new(DataFolder(data.path().into()));
    for (suffix, runs) in [(String::new(), &[1, 2][..]), (format!("-{HERE}"), &[1])] {
        volume.open(&suffix).put(&format!("cluster-{HERE}"), b"").unwrap();
        keep_deletions(&*volume.open(&suffix), runs);
    }
    let unreadable = |name: &str| {
        let path = data.path().join("saved").join(name);
        std::fs::remove_file(&path).ok();
        std::os::unix::fs::symlink(data.path(), &path).map(|()| path).unwrap()
    };
    let segments =
        Vec::from_iter(volume.open("").list().unwrap().into_iter().filter(|it| files::is_catalogs(it)));
    let links = Vec::from_iter(segments.iter().map(|it| unreadable(it)));
    assert!(Home::open(volume.clone(), line(HERE.0, None)).is_err());

    links.into_iter().for_each(|it| std::fs::remove_file(it).unwrap());
    keep_deletions(&*volume.open(""), &[1, 2]);
    let own = open(volume, HERE);
    own.finish_adoption(&"a".into()).unwrap();
    unreadable("adoption-under-way");
    assert!(own.finish_adoption(&"a".into()).is_err());
}

#[test]
fn a_change_of_store_leaves_no_folder_behind_though_another_has_the_same_files() {
    for has_deleted_it in [false, true] {
        let (data, store) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        keep_piece(&home(data.path(), THERE), 1);
        let own = home(data.path(), HERE);
        if has_deleted_it {
            keep_deletions(&own, &[1])
        } else {
            keep_piece(&own, 1)
        }
        let url = format!("file://{}", store.path().display());
        for (suffix, is_all) in [(String::new(), false), (format!("-{HERE}"), true)] {
            std::fs::rename(
                data.path().join(format!("saved{suffix}")),
                store.path().join(format!("a:1{suffix}")),
            )
            .unwrap();
            assert_eq!(open_volume(data.path(), Some(&url), &"a:1".into()).is_ok(), is_all);
        }
    }
}

#[test]
fn an_ipv6_agent_finds_its_folders_in_a_store_under_either_spelling() {
    let names = ["[::1]:7400", "%5B::1%5D:7400"];
    for names in [&names[..1], &names[1..], &names] {
        let store = tempfile::tempdir().unwrap();
        for (run, name) in (0..).zip(names) {
            let folder = RealDisk::at(store.path().join(name));
            folder.put(&format!("cluster-{HERE}"), b"").unwrap();
            keep_piece(&folder, run);
        }
        let bucket = crate::Bucket::open(&format!("file://{}", store.path().display())).unwrap();
        let own = open(Arc::new(AgentInBucket(bucket, "[::1]:7400".into())), HERE);
        // It serves one of two folders, and offers the other's runs for adoption.
        let offered = own.portions().unwrap().into_iter().flat_map(|it| it.runs.into_keys());
        let found = BTreeSet::from_iter(offered.map(|run| run.0).chain(runs_on(&own)));
        assert_eq!(runs_on(&own).len(), 1, "{names:?}");
        assert_eq!([found.len(), std::fs::read_dir(&store).unwrap().count()], [names.len(); 2]);
    }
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
        "served-1-a-b",
        "place-notes",
        "brought-notes",
        "brought-7-from-0000000000000001",
        "my.shadowed",
    ] {
        disk.put(name, b"mine").unwrap();
        let own = home(data.path(), HERE);
        assert_eq!(own.get(name).ok().as_deref(), Some(&b"mine"[..]), "{name}");
        assert_eq!(own.folders().unwrap()[0].owner, Some(HERE));
    }
}

#[test]
fn an_earlier_releases_disk_vouches_only_for_hosts_that_are_all_awaited() {
    let (data, machines) = (tempfile::tempdir().unwrap(), |names: &str| {
        Vec::from_iter(names.chars().map(|it| it.to_string().into()))
    });
    let cluster = ClusterId::of(&machines("abc"), None);
    RealDisk::inside(data.path()).put(&format!("cluster-{cluster}"), &[]).unwrap();
    let own = Home::open(frail(data.path(), false, usize::MAX), line(HERE.0, Some(cluster))).unwrap();
    let vouches = |names| own.is_original || own.had_hosts_among(&machines(names), None);
    assert_eq!(["abc", "ecdba", "ade", "ab"].map(vouches), [true, true, false, false]);
}
