//! A folder that cannot join its kin may still have the only copies of the runs that they share. It lends those, and stays whole.

use std::collections::BTreeSet;
use std::io;

use tidewarp_checkpoint::{EpochId, FileId, HistoryId, PieceStore, Storage};

use super::{SavedFolder, Volume};

/// One run's files in one folder.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Loan {
    pub suffix: String,
    pub history: HistoryId,
    /// A piece is named by its content, and so means the same everywhere. A manifest may tell of work done apart.
    pub with_manifests: bool,
}

/// The files of these loans that the home does not have, by their folders' suffixes.
pub(super) fn lacking<'a>(
    volume: &dyn Volume,
    loans: &'a BTreeSet<Loan>,
    home: &dyn Storage,
) -> io::Result<Vec<(&'a str, Vec<FileId>)>> {
    let mut all = Vec::new();
    for suffix in BTreeSet::from_iter(loans.iter().map(|it| it.suffix.as_str())) {
        let folder = SavedFolder::open(volume.open(suffix), suffix.into())?;
        if folder.translation.is_some() {
            continue;
        }
        let own = || loans.iter().filter(|it| it.suffix == suffix);
        let lent = BTreeSet::from_iter(own().map(|it| it.history));
        let lent_whole = BTreeSet::from_iter(own().filter(|it| it.with_manifests).map(|it| it.history));
        let store = PieceStore(&*folder.storage);
        let (there, here) = (store.contents()?, PieceStore(home).contents()?);
        let pieces = there.pieces.difference(&here.pieces).filter(|it| lent.contains(&it.history));
        let mut files = Vec::from_iter(pieces.copied().map(FileId::Piece));
        for &(run, id) in there.manifests.difference(&here.manifests) {
            if store.manifest(run, id).is_ok_and(|it| lent_whole.contains(&it.history())) {
                files.push(FileId::Manifest(run, id));
            }
        }
        all.extend((!files.is_empty()).then_some((suffix, files)));
    }
    Ok(all)
}

/// It may be cut short at any point, and repeated.
pub(super) fn borrow(volume: &dyn Volume, loans: &BTreeSet<Loan>, home: &str) -> io::Result<()> {
    let target = &*volume.open(home);
    for (suffix, files) in lacking(volume, loans, target)? {
        if let Some(epoch) = files.iter().filter_map(epoch_of).max() {
            PieceStore(target).keep_epoch(epoch)?;
        }
        volume.link(suffix, home, &Vec::from_iter(files.iter().map(ToString::to_string)))?;
    }
    Ok(())
}

/// Of a manifest.
fn epoch_of(file: &FileId) -> Option<EpochId> {
    if let FileId::Manifest(_, id) = file { Some(id.epoch) } else { None }
}
