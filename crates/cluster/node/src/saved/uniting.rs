//! Makes one folder of a cluster's two, as a restored backup or a change of hosts leaves them.

use std::collections::BTreeSet;
use std::io;

use tidewarp_catalog::files::{self, Stored, is_catalogs};
use tidewarp_catalog::{Catalog, Item};
use tidewarp_checkpoint::{PieceId, PieceStore, Storage, StoreError, is_stores_name, run_of};

use super::Volume;
use super::folder::{generation_named, tells_of_forebear};

const PROBE: &str = "tidewarp-uniting";

/// Nothing is removed until the home is known to have all that is intact. It may be cut short at any point, since the
/// other folder keeps its marks as long as it has any file.
pub(super) fn unite(volume: &dyn Volume, other: &str, home: &str) -> io::Result<()> {
    let (source, target) = (&*volume.open(other), &*volume.open(home));
    target.delete(PROBE).ok();
    source.put(PROBE, &[])?;
    let present = BTreeSet::from_iter(target.list()?);
    source.delete(PROBE)?;
    if present.contains(PROBE) {
        return Err(io::Error::other("they are one folder under two names"));
    }
    let mut names = source.list()?;
    let marks = Vec::from_iter(names.iter().filter(|it| generation_named(it).is_some()).cloned());
    names.retain(|name| is_stores_name(name) || tells_of_forebear(name));
    let (shared, lacking): (Vec<_>, Vec<_>) =
        names.iter().filter(|it| !is_catalogs(it)).cloned().partition(|name| present.contains(name));
    volume.link(other, home, &lacking)?;
    for name in shared.iter().filter(|name| run_of(name).is_some() && read_intact(target, name).is_err()) {
        match read_intact(source, name) {
            Ok(bytes) => target.put(name, &bytes)?,
            Err(error) if error.leaves_doubt() => return Err(io::Error::other(error)),
            Err(_) => {}
        }
    }
    add_segment(target, files::read(source)?.catalog)?;
    names.iter().chain(&marks).try_for_each(|name| source.delete(name))
}

fn read_intact(folder: &dyn Storage, name: &str) -> Result<bytes::Bytes, StoreError> {
    match PieceId::parse(name) {
        Some(piece) => PieceStore(folder).piece(piece),
        None => Ok(tidewarp_checkpoint::with_checksum(PieceStore(folder).read_checked(name)?.into()).into()),
    }
}

pub(super) fn add_segment(disk: &dyn Storage, catalog: Catalog) -> io::Result<()> {
    let runs = catalog.items().map(Item::run).collect();
    files::write(disk, Stored { catalog, ..Stored::default() }, runs).map(drop)
}
