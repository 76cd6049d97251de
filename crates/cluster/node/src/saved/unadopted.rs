//! What would be lost with the machine's other folders, of which the cluster makes no copies.

use std::collections::BTreeSet;
use std::io;

use tidewarp_checkpoint::{PieceStore, RunId};

use super::SavedFolder;

/// The runs of which another cluster's folder has a part or a scenario that this one's lacks. State and tails do not tell,
/// since a run replaces those once it is adopted.
pub(super) fn runs(folders: &[SavedFolder], home: &str) -> io::Result<BTreeSet<RunId>> {
    let (mut own, mut foreign, mut runs) = (BTreeSet::new(), BTreeSet::new(), BTreeSet::new());
    let mut retired = BTreeSet::new();
    for folder in folders {
        let contents = PieceStore(&*folder.storage).contents()?;
        if folder.suffix == home {
            own.extend(contents.pieces);
            let ids = if folders.len() > 1 { folder.used_ids()? } else { Default::default() };
            retired = &ids.retired - &ids.held;
        } else {
            let deleted = folder.deleted_by(folder.owner)?;
            let lasting = contents.pieces.into_iter().filter(|piece| piece.kind.cut().is_none());
            foreign.extend(lasting.filter(|piece| !deleted.contains(piece.history.run)));
            runs.extend(contents.unreadable.into_keys().filter(|&run| !deleted.contains(run)));
        }
    }
    runs.extend(foreign.difference(&own).map(|piece| piece.history.run));
    Ok(&runs - &retired)
}
