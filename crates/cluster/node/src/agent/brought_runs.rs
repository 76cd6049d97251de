//! The empty files that say which of a disk's runs are [`Brought`].

use std::collections::BTreeSet;
use std::io;

use tidewarp_checkpoint::{HistoryId, Lineage, Manifest, PieceStore, Storage};
use tidewarp_protocol::Brought;

use super::ClusterId;

/// `brought-LINEAGE-from-CLUSTER`. A disk may have thousands of runs, but few records have saved them.
const BROUGHT: &str = "brought-";
const FROM: &str = "-from-";
/// `RUN-SCENARIO.shadowed`, which goes when the run is deleted.
const SHADOWED: &str = ".shadowed";

/// For a disk that is leaving a cluster.
pub(super) fn mark_all(disk: &dyn Storage, former: ClusterId) -> io::Result<()> {
    lineages(disk)?.iter().try_for_each(|lineage| disk.put(&format!("{BROUGHT}{lineage}{FROM}{former}"), &[]))
}

/// `leaving` is the disk's cluster, if it has not yet been taken over from that.
pub(super) fn read(disk: &dyn Storage, leaving: Option<ClusterId>) -> io::Result<Brought> {
    let names = disk.list()?;
    let mut marks = BTreeSet::from_iter(names.iter().filter_map(|name| parse_brought(name)));
    if let Some(former) = leaving {
        marks.extend(lineages(disk)?.into_iter().map(|lineage| (lineage, former.into())));
    }
    let shadowed = names.iter().filter_map(|name| parse_shadowed(name)).collect();
    let mut brought = Brought { shadowed, ..Brought::default() };
    marks.into_iter().for_each(|(lineage, former)| brought.lineages.entry(lineage).or_default().push(former));
    Ok(brought)
}

/// Whether the disk brought this manifest to its cluster, which has not made the run its own.
pub fn has_brought(disk: &dyn Storage, manifest: &Manifest) -> io::Result<bool> {
    Ok(read(disk, None)?.origins(&manifest.summary()).is_some())
}

/// All but these are the cluster's own from now on.
pub(crate) fn settle(disk: &dyn Storage, shadowed: &BTreeSet<HistoryId>) -> io::Result<()> {
    // A disk that has not been taken over has no marks yet, and would get them later.
    disk.try_space(0)?;
    for HistoryId { run, scenario } in shadowed {
        disk.put(&format!("{run}-{scenario:016x}{SHADOWED}"), &[])?;
    }
    disk.list()?.iter().filter(|name| parse_brought(name).is_some()).try_for_each(|name| disk.delete(name))
}

fn lineages(disk: &dyn Storage) -> io::Result<BTreeSet<Lineage>> {
    Ok(PieceStore(disk).contents()?.manifests.iter().map(|(_, id)| id.epoch.lineage).collect())
}

fn parse_brought(name: &str) -> Option<(Lineage, u64)> {
    let (lineage, former) = name.strip_prefix(BROUGHT)?.split_once(FROM)?;
    let lineage = lineage.parse().ok().filter(|it: &Lineage| it.to_string() == lineage)?;
    Some((lineage, ClusterId::parse(former)?.into()))
}

fn parse_shadowed(name: &str) -> Option<HistoryId> {
    let (run, scenario) = name.strip_suffix(SHADOWED)?.split_once('-')?;
    Some(HistoryId { run: run.parse().ok()?, scenario: u64::from_str_radix(scenario, 16).ok()? })
}
