//! What would be lost with the machine's other folders, of which the cluster makes no copies.

use std::collections::BTreeSet;
use std::io;

use tidewarp_catalog::{Catalog, files};
use tidewarp_checkpoint::{Manifest, Outcome, PieceId, PieceStore, RunId};

use super::SavedFolder;

/// The runs of which another cluster's folder has a piece that this one's lacks, and is not known to have replaced.
pub(super) fn runs(folders: &[SavedFolder], home: &str) -> io::Result<BTreeSet<RunId>> {
    let (homes, others): (Vec<_>, Vec<_>) = folders.iter().partition(|it| it.suffix == home);
    let home = homes.first().filter(|_| !others.is_empty());
    let (mut own, mut catalog, mut retired) = (BTreeSet::new(), Catalog::default(), BTreeSet::new());
    if let Some(home) = home {
        own.extend(PieceStore(&*home.storage).contents()?.pieces);
        catalog = files::read(&*home.storage)?.catalog;
        let ids = home.used_ids()?;
        retired = &ids.retired - &ids.held;
    }
    let mut runs = BTreeSet::new();
    for folder in others {
        let (contents, deleted) =
            (PieceStore(&*folder.storage).contents()?, folder.deleted_by(folder.owner)?);
        runs.extend(contents.unreadable.into_keys().filter(|&run| !deleted.contains(run)));
        let lacking =
            contents.pieces.into_iter().filter(|it| !own.contains(it) && !deleted.contains(it.history.run));
        let (lasting, of_cuts): (BTreeSet<_>, BTreeSet<_>) = lacking.partition(|it| it.kind.cut().is_none());
        runs.extend(lasting.iter().map(|piece| piece.history.run));

        let open = &BTreeSet::from_iter(of_cuts.iter().map(|piece| piece.history.run)) - &runs;
        let at_home = match home {
            Some(home) => manifests_in(home, &open)?.0,
            None => Vec::new(),
        };
        let (foreign, in_doubt) = manifests_in(folder, &open)?;
        let needed = foreign.iter().filter(|it| is_needed(it, &of_cuts, &catalog, &at_home));
        runs.extend(needed.map(Manifest::run).chain(in_doubt));
    }
    Ok(&runs - &retired)
}

/// Those of these runs, and the runs of any whose read failed.
fn manifests_in(folder: &SavedFolder, runs: &BTreeSet<RunId>) -> io::Result<(Vec<Manifest>, Vec<RunId>)> {
    let (store, mut read, mut in_doubt) = (PieceStore(&*folder.storage), Vec::new(), Vec::new());
    for (run, id) in store.contents()?.manifests.into_iter().filter(|(run, _)| runs.contains(run)) {
        match store.manifest(run, id) {
            Ok(manifest) => read.push(manifest),
            Err(error) => in_doubt.extend(error.leaves_doubt().then_some(run)),
        }
    }
    Ok((read, in_doubt))
}

/// Whether a checkpoint has state or tails among the `lacking`, and nothing shows that the run has got as far without them.
fn is_needed(
    foreign: &Manifest,
    lacking: &BTreeSet<PieceId>,
    catalog: &Catalog,
    at_home: &[Manifest],
) -> bool {
    let (history, gvt) = (foreign.history(), foreign.gvt);
    let lacks_some = |manifest: &Manifest| manifest.pieces().any(|piece| lacking.contains(&piece.id));
    let entry = catalog.entry(history.run).filter(|it| it.history == history);
    lacks_some(foreign)
        && !entry.is_some_and(|it| it.gvt > gvt || it.outcome == Outcome::Finished)
        && at_home.iter().filter(|it| it.history() == history && it.gvt >= gvt).all(lacks_some)
}
