//! A disk that has served another cluster, or this one under another list of hosts.
//!
//! The disk alone cannot tell those two cases apart, so it brings its runs along, as [`Brought`]. It must not bring its tombstones, which
//! would spread to every disk, and destroy any run that has the same id here. They are set aside until it returns, or until
//! most of the first hosts turn out to have come with it.

use std::collections::BTreeSet;
use std::io;
use std::sync::Mutex;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidewarp_checkpoint::{
    Address, DiskSummary, EpochId, HistoryId, Lineage, Parcel, PieceStore, Storage, TOMBSTONES_FILE,
    Tombstones,
};
use tidewarp_protocol::Brought;

use super::{ClusterId, brought_runs};
use crate::os::SharedStorage;

// These begin the names of empty files. They are renamed, and not written anew, since the disk may be full.
const LABEL: &str = "cluster-";
const CAME_FROM: &str = "came-from-";
const HEIR_OF: &str = "heir-of-";
const ONCE_IN: &str = "once-in-";
const WAITED_UNDER: &str = "waited-under-";

/// The cluster that a disk served last, unless it is known to have left that one as a stray.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Origin {
    pub cluster: ClusterId,
    /// Whether the present cluster is that one under other hosts, and this disk has taken up its deletions.
    pub is_inherited: bool,
    /// Whether the disk has served the present cluster before, which shows that there were two.
    pub is_back: bool,
    /// The records that the present cluster has had while this disk waited for others from there.
    #[serde(default)]
    pub waited_under: BTreeSet<Lineage>,
}

fn set_aside_for(cluster: ClusterId) -> String {
    format!("{TOMBSTONES_FILE}-of-{cluster}")
}

fn marked<'a>(names: &'a [String], mark: &'a str) -> impl Iterator<Item = ClusterId> + 'a {
    names.iter().filter_map(move |name| ClusterId::parse(name.strip_prefix(mark)?))
}

fn has_marks(names: &[String]) -> bool {
    [LABEL, CAME_FROM, HEIR_OF, ONCE_IN].into_iter().any(|mark| marked(names, mark).next().is_some())
}

/// The cluster that a disk served under an earlier build, until the disk has taken a mark.
fn unmarked_origin(disk: &dyn Storage, names: &[String]) -> io::Result<Option<ClusterId>> {
    if names.is_empty() || has_marks(names) {
        return Ok(None);
    }
    Ok(Some(ClusterId::unlabelled(PieceStore(disk).contents()?.epoch.lineage)))
}

/// The cluster whose tombstones a disk has. Between two clusters it has none.
fn owner(disk: &dyn Storage, names: &[String]) -> io::Result<Option<ClusterId>> {
    Ok(unmarked_origin(disk, names)?.or(marked(names, LABEL).last()))
}

/// The cluster whose tombstones a disk has, unless it is a local run's or an earlier build's.
pub fn cluster_of(disk: &dyn Storage) -> io::Result<Option<ClusterId>> {
    Ok(marked(&disk.list()?, LABEL).last())
}

fn has_served_before(names: &[String], cluster: ClusterId) -> bool {
    [CAME_FROM, HEIR_OF, ONCE_IN].into_iter().any(|mark| marked(names, mark).any(|it| it == cluster))
}

pub(crate) fn origin(disk: &dyn Storage, present: ClusterId) -> io::Result<Option<Origin>> {
    let names = disk.list()?;
    let (is_back, waited_under) = (has_served_before(&names, present), waited_under(disk)?);
    let find = |mark| marked(&names, mark).find(|&cluster| cluster != present);
    let unclaimed = owner(disk, &names)?.filter(|&owner| owner != present);
    let is_inherited = unclaimed.is_none() && find(HEIR_OF).is_some();
    let cluster = unclaimed.or(find(HEIR_OF)).or(find(CAME_FROM));
    Ok(cluster.map(|cluster| Origin { cluster, is_inherited, is_back, waited_under }))
}

pub(crate) fn note_waiting_under(disk: &dyn Storage, record: Lineage) -> io::Result<()> {
    disk.put(&format!("{WAITED_UNDER}{record}"), &[])
}

pub(crate) fn waited_under(disk: &dyn Storage) -> io::Result<BTreeSet<Lineage>> {
    Ok(disk.list()?.iter().filter_map(|name| name.strip_prefix(WAITED_UNDER)?.parse().ok()).collect())
}

/// Whether the disk has never served that other cluster, and has runs of this one's own from before the `later` records, which
/// the other's disks have seen. Runs from those show nothing, since a new disk gets them in an upgrade too.
pub(crate) fn is_native(
    disk: &dyn Storage,
    present: ClusterId,
    other: ClusterId,
    later: &BTreeSet<Lineage>,
) -> io::Result<bool> {
    let names = disk.list()?;
    let is_later = |&(run, id): &_| {
        PieceStore(disk).manifest(run, id).is_ok_and(|it| later.contains(&it.submitted_in.lineage))
    };
    Ok(marked(&names, LABEL).eq([present])
        && !has_served_before(&names, other)
        && brought_runs::read(disk, None)?.lineages.is_empty()
        && !PieceStore(disk).contents()?.manifests.iter().all(is_later))
}

/// Makes the disk this cluster's. It may be cut short at any point.
fn take_over(disk: &dyn Storage, cluster: ClusterId) -> io::Result<()> {
    if let Some(former) = unmarked_origin(disk, &disk.list()?)? {
        disk.put(&format!("{LABEL}{former}"), &[])?;
    }
    let names = disk.list()?;
    if let Some(former) = marked(&names, LABEL).find(|&label| label != cluster) {
        for mark in [CAME_FROM, HEIR_OF] {
            marked(&names, mark).try_for_each(|earlier| remark(disk, earlier, mark, ONCE_IN))?;
        }
        brought_runs::mark_all(disk, former)?;
        set_aside(disk, former)?;
        remark(disk, former, LABEL, CAME_FROM)?;
    }
    if !marked(&names, LABEL).any(|label| label == cluster) {
        disk.put(&format!("{LABEL}{cluster}"), &[])?;
    }
    if names.contains(&set_aside_for(cluster)) {
        disk.move_file(&set_aside_for(cluster), TOMBSTONES_FILE)?;
    }
    Ok(())
}

/// A disk that takes no file until it has been taken over, so that nothing of this cluster is ever put down to another, or
/// the other way round. An agent must start on it even so, since it may hold the last copy of something.
pub(crate) struct ClaimedDisk {
    disk: SharedStorage,
    /// The cluster that has yet to take it over.
    claimant: Mutex<Option<ClusterId>>,
}

impl ClaimedDisk {
    pub(crate) fn new(disk: SharedStorage, cluster: ClusterId) -> Self {
        let claimed = Self { disk, claimant: Mutex::new(Some(cluster)) };
        if let Err(error) = claimed.taken_over() {
            tracing::warn!(%error, "cannot note on the disk which cluster it serves, so it takes no writes yet");
        }
        claimed
    }

    fn taken_over(&self) -> io::Result<&dyn Storage> {
        let mut claimant = self.claimant.lock().expect("nothing panics while holding the lock");
        claimant.map_or(Ok(()), |cluster| take_over(&*self.disk, cluster))?;
        *claimant = None;
        Ok(&*self.disk)
    }
}

impl Storage for ClaimedDisk {
    fn put(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        self.taken_over()?.put(name, bytes)
    }

    fn put_parcel(&self, name: &str, parcel: &Parcel) -> io::Result<()> {
        self.taken_over()?.put_parcel(name, parcel)
    }

    fn move_file(&self, from: &str, to: &str) -> io::Result<()> {
        self.taken_over()?.move_file(from, to)
    }

    fn try_space(&self, bytes: usize) -> io::Result<()> {
        self.taken_over()?.try_space(bytes)
    }

    /// This is how a full disk gets the room to be taken over.
    fn delete(&self, name: &str) -> io::Result<()> {
        self.disk.delete(name)
    }

    fn get(&self, name: &str) -> io::Result<Bytes> {
        self.disk.get(name)
    }

    fn open_file(&self, name: &str) -> io::Result<Box<dyn io::Read + Send>> {
        self.disk.open_file(name)
    }

    fn get_start(&self, name: &str, bytes: usize) -> io::Result<Bytes> {
        self.disk.get_start(name, bytes)
    }

    fn list(&self) -> io::Result<Vec<String>> {
        self.disk.list()
    }

    fn note_check(&self, name: &str, is_intact: bool) {
        self.disk.note_check(name, is_intact)
    }

    fn last_check(&self, name: &str) -> Option<bool> {
        self.disk.last_check(name)
    }
}

fn set_aside(disk: &dyn Storage, former: ClusterId) -> io::Result<()> {
    let tombstones = PieceStore(disk).tombstones()?;
    if tombstones.count() == 0 {
        return Ok(());
    }
    if PieceStore(disk).has_loose_tombstones()? {
        PieceStore(disk).keep_tombstones(&tombstones)?;
    }
    disk.move_file(TOMBSTONES_FILE, &set_aside_for(former))
}

/// What the agent starts from, with no tombstones but its own cluster's, whether or not the disk has been taken over.
pub(crate) fn summary(disk: &dyn Storage, address: &Address, cluster: ClusterId) -> io::Result<DiskSummary> {
    let mut summary = PieceStore(disk).summary(address)?;
    summary.tombstones = tombstones_set_aside(disk, cluster)?;
    summary.shares.retain(|share| !summary.tombstones.contains(share.manifest.history.run));
    Ok(summary)
}

pub(crate) fn brought(disk: &dyn Storage, present: ClusterId) -> io::Result<Brought> {
    let leaving = owner(disk, &disk.list()?)?.filter(|&owner| owner != present);
    let mut brought = brought_runs::read(disk, leaving)?;
    // It may have the last copy of a run of this cluster, which was deleted as a stray over there.
    if has_served_before(&disk.list()?, present) {
        brought.lineages.values_mut().for_each(Vec::clear);
    }
    Ok(brought)
}

/// What the manifests that a disk has brought show of it.
pub(crate) struct Past {
    pub epoch: EpochId,
    pub runs: BTreeSet<HistoryId>,
    /// That shows that it has moved, as a disk with no label cannot otherwise.
    pub had_other_address: bool,
    /// Those that it last worked with, unless that was here.
    pub machines: Vec<Address>,
}

pub(crate) fn past(summary: &DiskSummary, brought: &Brought) -> Past {
    let manifests = summary.shares.iter().map(|share| &share.manifest);
    let manifests = Vec::from_iter(manifests.filter(|manifest| brought.origins(manifest).is_some()));
    let latest = summary.latest.as_ref().filter(|latest| brought.origins(&latest.summary()).is_some());
    Past {
        epoch: summary.epoch,
        runs: manifests.iter().map(|manifest| manifest.history).collect(),
        had_other_address: !manifests.is_empty() && manifests.iter().all(|manifest| manifest.has_moved),
        machines: latest.map(|latest| latest.scenario.holders.clone()).unwrap_or_default(),
    }
}

/// The clusters whose deletions hold for what this record saved on the disk, while its own has yet to take that in.
pub fn brought_from(disk: &dyn Storage, lineage: Lineage) -> io::Result<Vec<ClusterId>> {
    let Some(present) = cluster_of(disk)? else { return Ok(Vec::new()) };
    Ok(brought(disk, present)?.lineages.remove(&lineage).into_iter().flatten().map(Into::into).collect())
}

/// The disk takes up its former cluster's deletions for all that came with it, and so must know them all.
pub(crate) fn become_heir(disk: &dyn Storage, former: ClusterId, deleted: &Tombstones) -> io::Result<()> {
    if deleted.digest() != tombstones_set_aside(disk, former)?.digest() {
        PieceStore(disk).keep_tombstones_in(&set_aside_for(former), deleted)?;
    }
    remark(disk, former, CAME_FROM, HEIR_OF)
}

/// It no longer says where it came from, so that strays which come one at a time never add up to a majority.
pub(crate) fn forget_origin(disk: &dyn Storage, former: ClusterId) -> io::Result<()> {
    remark(disk, former, CAME_FROM, ONCE_IN)
}

fn remark(disk: &dyn Storage, cluster: ClusterId, from: &str, to: &str) -> io::Result<()> {
    disk.move_file(&format!("{from}{cluster}"), &format!("{to}{cluster}"))
}

/// What a cluster had deleted when this disk left it, or has deleted if it has not.
pub fn tombstones_set_aside(disk: &dyn Storage, cluster: ClusterId) -> io::Result<Tombstones> {
    // They are looked for in this order because they may be being set aside.
    let is_owner = owner(disk, &disk.list()?)? == Some(cluster);
    let in_use = if is_owner { PieceStore(disk).tombstones()? } else { Tombstones::default() };
    match PieceStore(disk).tombstones_in(&set_aside_for(cluster)) {
        Err(error) if error.leaves_doubt() => Err(io::Error::other(error)),
        aside => Ok(aside.unwrap_or_default().iter().chain(in_use.iter()).collect()),
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::sync::atomic::AtomicUsize;
    use std::sync::atomic::Ordering::Relaxed;

    use tidewarp_checkpoint::{EpochId, RunId, Tombstone};

    use super::*;
    use crate::RealDisk;

    /// It takes only so many more changes, and if it is full, only empty files.
    #[derive(Clone)]
    struct Frail {
        real: RealDisk,
        is_full: bool,
        changes_left: Arc<AtomicUsize>,
    }

    impl Frail {
        fn full(real: RealDisk) -> Self {
            Self { real, is_full: true, changes_left: Arc::new(usize::MAX.into()) }
        }

        fn change(&self) -> io::Result<&RealDisk> {
            let left = self.changes_left.fetch_update(Relaxed, Relaxed, |left| left.checked_sub(1));
            left.map(|_| &self.real).map_err(|_| io::ErrorKind::ReadOnlyFilesystem.into())
        }
    }

    impl Storage for Frail {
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
            self.change()?.move_file(from, to)
        }
    }

    fn start_on(
        disk: &(impl Storage + Clone + Send + Sync + 'static),
        cluster: ClusterId,
    ) -> io::Result<Option<Origin>> {
        origin(&ClaimedDisk::new(Arc::new(disk.clone()), cluster), cluster)
    }

    #[test]
    fn a_stray_takes_no_epoch_until_it_has_been_taken_over_wherever_that_was_cut_short() {
        let [here, there] = ["a", "b"].map(|host| ClusterId::of(&[host.into()], None));
        let epoch = |number| EpochId { number, lineage: Lineage(number) };
        for (former, changes) in [there, ClusterId::unlabelled(Lineage(7))]
            .into_iter()
            .flat_map(|it| (0..8).map(move |changes| (it, changes)))
        {
            let folder = tempfile::tempdir().unwrap();
            let real = RealDisk::inside(folder.path());
            if former == there {
                start_on(&real, there).unwrap();
            }
            PieceStore(&real).keep_epoch(epoch(7)).unwrap();
            let deleted = [Tombstone { run: RunId(1), copies: 2 }].into_iter().collect();
            PieceStore(&real).keep_tombstones_as_names(&deleted).unwrap();

            let frail = Frail { real, is_full: false, changes_left: Arc::new(changes.into()) };
            let disk = ClaimedDisk::new(Arc::new(frail.clone()), here);
            let check = || {
                assert_eq!(origin(&disk, here).unwrap().unwrap().cluster, former);
                assert_eq!(summary(&disk, &"a".into(), here).unwrap().tombstones.count(), 0);
                assert_eq!(tombstones_set_aside(&disk, former).unwrap().count(), 1);
            };
            check();
            frail.changes_left.store(usize::MAX, Relaxed);
            PieceStore(&disk).keep_epoch(epoch(8)).unwrap();
            assert_eq!(cluster_of(&disk).unwrap(), Some(here));
            check();
        }
    }

    #[test]
    fn an_earlier_builds_disk_that_cannot_set_its_tombstones_aside_starts_without_them() {
        let folder = tempfile::tempdir().unwrap();
        let (disk, lineage) = (Frail::full(RealDisk::inside(folder.path())), Lineage(7));
        PieceStore(&disk).keep_epoch(EpochId { number: 1, lineage }).unwrap();
        let deleted = [Tombstone { run: RunId(1), copies: 2 }].into_iter().collect();
        PieceStore(&disk).keep_tombstones_as_names(&deleted).unwrap();

        let here = ClusterId::of(&["a".into()], None);
        let former = start_on(&disk, here).unwrap().unwrap().cluster;
        assert_eq!(former.lineage(), Some(lineage));
        assert_eq!(summary(&disk, &"a".into(), here).unwrap().tombstones.count(), 0);
        assert_eq!(tombstones_set_aside(&disk, former).unwrap().count(), 1);
    }

    #[test]
    fn a_stray_that_was_full_at_its_first_start_remembers_where_it_came_from() {
        let folder = tempfile::tempdir().unwrap();
        let (disk, here) = (Frail::full(RealDisk::inside(folder.path())), ClusterId::of(&["a".into()], None));
        PieceStore(&disk).keep_epoch(EpochId { number: 1, lineage: Lineage(7) }).unwrap();
        let deleted = [Tombstone { run: RunId(1), copies: 2 }].into_iter().collect();
        PieceStore(&disk).keep_tombstones_as_names(&deleted).unwrap();
        start_on(&disk, here).unwrap();

        PieceStore(&disk.real).keep_epoch(EpochId { number: 2, lineage: Lineage(8) }).unwrap();
        let former = start_on(&disk.real, here).unwrap().unwrap().cluster;
        assert_eq!(former.lineage(), Some(Lineage(7)), "it has forgotten");
    }

    #[test]
    fn a_label_that_was_half_written_is_no_label() {
        let folder = tempfile::tempdir().unwrap();
        let (disk, here) = (RealDisk::inside(folder.path()), ClusterId::of(&["a".into()], None));
        PieceStore(&disk).keep_epoch(EpochId { number: 1, lineage: Lineage(7) }).unwrap();
        PieceStore(&disk)
            .keep_tombstones(&[Tombstone { run: RunId(1), copies: 2 }].into_iter().collect())
            .unwrap();
        disk.put(&format!("{LABEL}{}.0.draft", ClusterId::unlabelled(Lineage(7))), &[]).unwrap();
        start_on(&disk, here).unwrap();
        assert_eq!(summary(&disk, &"a".into(), here).unwrap().tombstones.count(), 0);
    }

    #[test]
    fn a_users_file_is_no_mark() {
        let folder = tempfile::tempdir().unwrap();
        let (disk, here) = (RealDisk::inside(folder.path()), ClusterId::of(&["a".into()], None));
        start_on(&disk, here).unwrap();
        for name in ["cluster-1", "came-from-A", "brought-notes", "brought-7-from-0000000000000001"] {
            disk.put(name, b"mine").unwrap();
            assert!(start_on(&disk, here).unwrap().is_none(), "{name}");
            brought_runs::settle(&disk, &BTreeSet::new()).unwrap();
            assert_eq!(disk.get(name).ok().as_deref(), Some(&b"mine"[..]), "{name}");
        }
    }

    #[test]
    fn a_full_disk_can_move_and_remembers_where_from_after_a_crash() {
        let folder = tempfile::tempdir().unwrap();
        let disk = Frail::full(RealDisk::inside(folder.path()));
        let [home, away] = ["a", "b"].map(|host| ClusterId::of(&[host.into()], None));
        start_on(&disk, home).unwrap();
        PieceStore(&disk.real)
            .keep_tombstones(&[Tombstone { run: RunId(1), copies: 2 }].into_iter().collect())
            .unwrap();
        for (cluster, former, tombstones) in [(away, home, 0), (away, home, 0), (home, away, 1)] {
            assert_eq!(start_on(&disk, cluster).unwrap().unwrap().cluster, former);
            assert_eq!(PieceStore(&disk).tombstones().unwrap().count(), tombstones);
        }
    }
}
