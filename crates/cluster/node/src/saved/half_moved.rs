//! Migrates a folder in which `ca1633c` mixed two clusters' runs. It marked those that a moved disk had brought, until
//! the cluster had taken them in. They go to a folder of their own cluster, where they wait to be adopted.

use std::collections::BTreeMap;
use std::io;

use tidewarp_checkpoint::{ClusterId, HistoryId, Lineage, PieceStore, manifest_name};

use super::folder::unused_suffix;
use super::marks::LABEL;
use super::{SavedFolder, Volume};

/// `brought-RECORD-from-CLUSTER`: that record's manifests came from there.
fn parse_brought(name: &str) -> Option<(Lineage, ClusterId)> {
    let (record, former) = name.strip_prefix("brought-")?.split_once("-from-")?;
    Some((record.parse().ok().filter(|it: &Lineage| it.to_string() == record)?, ClusterId::parse(former)?))
}

/// `RUN-SCENARIO.shadowed`: the run was brought, and its id turned out to be taken.
fn shadowed_name(history: HistoryId) -> String {
    format!("{}-{:016x}.shadowed", history.run, history.scenario)
}

pub(super) fn origin_of(folder: &SavedFolder, record: Lineage) -> Option<ClusterId> {
    let mut marks = folder.names.iter().filter_map(|name| parse_brought(name));
    marks.find(|&(of, from)| of == record && Some(from) != folder.former_id()).map(|(_, from)| from)
}

/// It may be cut short at any point, and is then done again.
pub(super) fn separate(volume: &dyn Volume, folder: &SavedFolder) -> io::Result<()> {
    let marks = Vec::from_iter(folder.names.iter().filter(|name| parse_brought(name).is_some()));
    if marks.is_empty() && !folder.names.iter().any(|name| name.ends_with(".shadowed")) {
        return Ok(());
    }
    let store = PieceStore(&*folder.storage);
    let (contents, mut runs) = (store.contents()?, BTreeMap::<_, Vec<_>>::new());
    for &(run, id) in &contents.manifests {
        match store.manifest(run, id) {
            Ok(manifest) => runs.entry(manifest.history()).or_default().push(id),
            Err(error) if error.leaves_doubt() => return Err(io::Error::other(error)),
            Err(_) => {}
        }
    }
    let last_served =
        ["came-from-", "heir-of-", "once-in-"].into_iter().find_map(|it| folder.marks(it).next());
    for (history, manifests) in runs {
        let shadow = Some(shadowed_name(history)).filter(|name| folder.names.contains(name));
        // With one manifest that was saved here, the run is at home.
        let origin = manifests.iter().map(|id| origin_of(folder, id.epoch.lineage)).min().flatten();
        let Some(origin) = origin.or(last_served.filter(|_| shadow.is_some())) else { continue };
        let pieces = contents.pieces.iter().filter(|it| it.history == history).map(ToString::to_string);
        let files = Vec::from_iter(pieces.chain(manifests.iter().map(|&id| manifest_name(history.run, id))));
        let folders = SavedFolder::all_on(volume)?;
        let theirs = folders.iter().find(|it| it.owner == Some(origin));
        let suffix = theirs.map_or_else(|| unused_suffix(&folders, origin), |it| it.suffix.clone());
        if suffix != folder.suffix {
            volume.open(&suffix).put(&format!("{LABEL}{origin}"), &[])?;
            volume.link(&folder.suffix, &suffix, &files)?;
            files.iter().chain(&shadow).try_for_each(|name| folder.storage.delete(name))?;
        }
    }
    marks.into_iter().try_for_each(|name| folder.storage.delete(name))
}
