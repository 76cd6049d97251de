//! A disk that has served another cluster, or this one under another list of hosts.
//!
//! Nothing tells those two cases apart, so the disk brings its runs along. It must not bring its tombstones, which would
//! spread to every disk, and destroy any run that has the same id here. They are set aside until it returns.

use std::io;

use tidewarp_checkpoint::{PieceStore, Storage, TOMBSTONES_FILE, Tombstones};

use super::ClusterId;

/// Begins the name of the empty file that says whose the disk is.
const LABEL: &str = "cluster-";

fn set_aside_for(cluster: ClusterId) -> String {
    format!("{TOMBSTONES_FILE}-of-{cluster}")
}

fn labels_among(names: &[String]) -> Vec<ClusterId> {
    names.iter().filter_map(|name| ClusterId::parse(name.strip_prefix(LABEL)?)).collect()
}

/// The cluster whose tombstones a disk has, unless it is a local run's or an earlier build's.
pub fn cluster_of(disk: &dyn Storage) -> io::Result<Option<ClusterId>> {
    Ok(labels_among(&disk.list()?).pop())
}

/// Makes the disk this cluster's, and says whose it was if it has moved. It may be cut short at any point. A disk with
/// no label is new, or of an earlier build, and is taken to be at home.
pub(crate) fn take_over(disk: &dyn Storage, cluster: ClusterId) -> io::Result<Option<ClusterId>> {
    let names = disk.list()?;
    let labels = labels_among(&names);
    let former = labels.iter().copied().find(|&label| label != cluster);
    if let Some(former) = former {
        let tombstones = PieceStore(disk).tombstones()?;
        if tombstones.count() > 0 {
            // This gathers in those that earlier builds kept in files of their own.
            PieceStore(disk).keep_tombstones(&tombstones)?;
            PieceStore(disk).remove_runs(&tombstones)?;
            move_file(disk, TOMBSTONES_FILE, &set_aside_for(former))?;
        }
        disk.delete(&format!("{LABEL}{former}"))?;
    }
    if !labels.contains(&cluster)
        && let Err(error) = disk.put(&format!("{LABEL}{cluster}"), &[])
    {
        // An agent must start on a disk that takes no writes, since it may hold the last copy of something.
        tracing::warn!(%error, "cannot note on the disk which cluster it serves");
    } else if names.contains(&set_aside_for(cluster)) {
        move_file(disk, &set_aside_for(cluster), TOMBSTONES_FILE)?;
    }
    Ok(former)
}

fn move_file(disk: &dyn Storage, from: &str, to: &str) -> io::Result<()> {
    disk.put(to, &disk.get(from)?)?;
    disk.delete(from)
}

/// What a cluster had deleted when this disk left it.
pub(crate) fn tombstones_set_aside(disk: &dyn Storage, cluster: ClusterId) -> Option<Tombstones> {
    PieceStore(disk).tombstones_in(&set_aside_for(cluster)).ok()
}
