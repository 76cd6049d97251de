//! A disk that has served another cluster, or this one under another list of hosts.
//!
//! The disk alone cannot tell those two cases apart, so it brings its runs along. It must not bring its tombstones, which
//! would spread to every disk, and destroy any run that has the same id here. They are set aside until it returns, or until
//! most of the first hosts turn out to have come with it.

use std::io;

use serde::{Deserialize, Serialize};
use tidewarp_checkpoint::{Address, DiskSummary, PieceStore, Storage, TOMBSTONES_FILE, Tombstones};

use super::ClusterId;

// These begin the names of empty files. They are renamed, and not written anew, since the disk may be full.
const LABEL: &str = "cluster-";
const CAME_FROM: &str = "came-from-";
const HEIR_OF: &str = "heir-of-";
const ONCE_IN: &str = "once-in-";

/// The cluster that a disk served last, unless it is known to have left that one as a stray.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Origin {
    pub cluster: ClusterId,
    /// Whether the present cluster is that one under other hosts, and this disk has taken up its deletions.
    pub is_inherited: bool,
    /// Whether the disk has served the present cluster before, which shows that there were two.
    pub is_back: bool,
}

fn set_aside_for(cluster: ClusterId) -> String {
    format!("{TOMBSTONES_FILE}-of-{cluster}")
}

fn marked<'a>(names: &'a [String], mark: &'a str) -> impl Iterator<Item = ClusterId> + 'a {
    names.iter().filter_map(move |name| ClusterId::parse(name.strip_prefix(mark)?))
}

fn is_mark(name: &str) -> bool {
    [LABEL, CAME_FROM, HEIR_OF, ONCE_IN].iter().any(|mark| name.starts_with(mark))
}

/// The cluster that a disk served under an earlier build, until the disk has taken a mark.
fn unmarked_origin(disk: &dyn Storage, names: &[String]) -> io::Result<Option<ClusterId>> {
    if names.is_empty() || names.iter().any(|name| is_mark(name)) {
        return Ok(None);
    }
    Ok(Some(ClusterId::unlabelled(PieceStore(disk).contents()?.epoch.lineage)))
}

/// The cluster whose tombstones a disk has, unless it is a local run's or an earlier build's.
pub fn cluster_of(disk: &dyn Storage) -> io::Result<Option<ClusterId>> {
    Ok(marked(&disk.list()?, LABEL).last())
}

pub(crate) fn origin(disk: &dyn Storage, present: ClusterId) -> io::Result<Option<Origin>> {
    let names = disk.list()?;
    if let Some(cluster) = unmarked_origin(disk, &names)? {
        return Ok(Some(Origin { cluster, is_inherited: false, is_back: false }));
    }
    let is_back = marked(&names, ONCE_IN).any(|cluster| cluster == present);
    let find = |mark, is_inherited| {
        let cluster = marked(&names, mark).find(|&cluster| cluster != present)?;
        Some(Origin { cluster, is_inherited, is_back })
    };
    Ok(find(HEIR_OF, true).or(find(CAME_FROM, false)))
}

/// Makes the disk this cluster's, and says where it came from. It may be cut short at any point.
pub(crate) fn take_over(disk: &dyn Storage, cluster: ClusterId) -> io::Result<Option<Origin>> {
    let names = disk.list()?;
    if let Some(former) = unmarked_origin(disk, &names)?
        && let Err(error) =
            set_aside(disk, former).and_then(|()| disk.put(&format!("{CAME_FROM}{former}"), &[]))
    {
        tracing::warn!(%error, "cannot note on the disk which cluster it came from");
        return origin(disk, cluster);
    }
    if let Some(former) = marked(&names, LABEL).find(|&label| label != cluster) {
        for mark in [CAME_FROM, HEIR_OF] {
            marked(&names, mark).try_for_each(|earlier| remark(disk, earlier, mark, ONCE_IN))?;
        }
        set_aside(disk, former)?;
        remark(disk, former, LABEL, CAME_FROM)?;
    }
    if !marked(&names, LABEL).any(|label| label == cluster)
        && let Err(error) = disk.put(&format!("{LABEL}{cluster}"), &[])
    {
        // An agent must start on a disk that takes no writes, since it may hold the last copy of something.
        tracing::warn!(%error, "cannot note on the disk which cluster it serves");
    } else if names.contains(&set_aside_for(cluster)) {
        disk.move_file(&set_aside_for(cluster), TOMBSTONES_FILE)?;
    }
    origin(disk, cluster)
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

/// What the agent starts from. The tombstones of a disk that took no label may be another cluster's, and are left out.
pub(crate) fn summary(disk: &dyn Storage, address: &Address, has_origin: bool) -> io::Result<DiskSummary> {
    let mut summary = PieceStore(disk).summary(address)?;
    if has_origin && cluster_of(disk)?.is_none() {
        summary.tombstones = Tombstones::default();
    }
    Ok(summary)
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

/// What a cluster had deleted when this disk left it.
pub fn tombstones_set_aside(disk: &dyn Storage, cluster: ClusterId) -> io::Result<Tombstones> {
    let aside = match PieceStore(disk).tombstones_in(&set_aside_for(cluster)) {
        Err(error) if error.leaves_doubt() => return Err(io::Error::other(error)),
        read => read.unwrap_or_default(),
    };
    if unmarked_origin(disk, &disk.list()?)? == Some(cluster) {
        return Ok(aside.iter().chain(PieceStore(disk).tombstones()?.iter()).collect());
    }
    Ok(aside)
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use tidewarp_checkpoint::{EpochId, Lineage, RunId, Tombstone};

    use super::*;
    use crate::RealDisk;

    struct Full(RealDisk);

    impl Storage for Full {
        fn put(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
            if bytes.is_empty() { self.0.put(name, bytes) } else { Err(io::ErrorKind::StorageFull.into()) }
        }
        fn get(&self, name: &str) -> io::Result<Bytes> {
            self.0.get(name)
        }
        fn get_start(&self, name: &str, bytes: usize) -> io::Result<Bytes> {
            self.0.get_start(name, bytes)
        }
        fn list(&self) -> io::Result<Vec<String>> {
            self.0.list()
        }
        fn delete(&self, name: &str) -> io::Result<()> {
            self.0.delete(name)
        }
        fn move_file(&self, from: &str, to: &str) -> io::Result<()> {
            self.0.move_file(from, to)
        }
    }

    #[test]
    fn an_earlier_builds_disk_that_cannot_set_its_tombstones_aside_starts_without_them() {
        let folder = tempfile::tempdir().unwrap();
        let (disk, lineage) = (Full(RealDisk::inside(folder.path())), Lineage(7));
        PieceStore(&disk).keep_epoch(EpochId { number: 1, lineage }).unwrap();
        let deleted = [Tombstone { run: RunId(1), copies: 2 }].into_iter().collect();
        PieceStore(&disk).keep_tombstones_as_names(&deleted).unwrap();

        let former = take_over(&disk, ClusterId::of(&["a".into()], None)).unwrap().unwrap().cluster;
        assert_eq!(former.lineage(), Some(lineage));
        assert_eq!(summary(&disk, &"a".into(), true).unwrap().tombstones.count(), 0);
        assert_eq!(tombstones_set_aside(&disk, former).unwrap().count(), 1);
    }

    /// An open bug: the disk is then taken for this cluster's own, and its tombstones are believed.
    #[test]
    #[should_panic(expected = "it has forgotten")]
    fn a_stray_that_was_full_at_its_first_start_remembers_where_it_came_from() {
        let folder = tempfile::tempdir().unwrap();
        let (disk, here) = (Full(RealDisk::inside(folder.path())), ClusterId::of(&["a".into()], None));
        PieceStore(&disk).keep_epoch(EpochId { number: 1, lineage: Lineage(7) }).unwrap();
        let deleted = [Tombstone { run: RunId(1), copies: 2 }].into_iter().collect();
        PieceStore(&disk).keep_tombstones_as_names(&deleted).unwrap();
        take_over(&disk, here).unwrap();

        PieceStore(&disk.0).keep_epoch(EpochId { number: 2, lineage: Lineage(8) }).unwrap();
        let former = take_over(&disk.0, here).unwrap().unwrap().cluster;
        assert_eq!(former.lineage(), Some(Lineage(7)), "it has forgotten");
    }

    #[test]
    fn a_full_disk_can_move_and_remembers_where_from_after_a_crash() {
        let folder = tempfile::tempdir().unwrap();
        let disk = Full(RealDisk::inside(folder.path()));
        let [home, away] = ["a", "b"].map(|host| ClusterId::of(&[host.into()], None));
        take_over(&disk, home).unwrap();
        PieceStore(&disk.0)
            .keep_tombstones(&[Tombstone { run: RunId(1), copies: 2 }].into_iter().collect())
            .unwrap();
        for (cluster, former, tombstones) in [(away, home, 0), (away, home, 0), (home, away, 1)] {
            assert_eq!(take_over(&disk, cluster).unwrap().unwrap().cluster, former);
            assert_eq!(PieceStore(&disk).tombstones().unwrap().count(), tombstones);
        }
    }
}
