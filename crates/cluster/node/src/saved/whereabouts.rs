//! Keeps a change of `--store` from leaving runs behind. The cluster would deny them, and `drain` would give them up.

use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, ensure};
use tidewarp_catalog::{Catalog, files};
use tidewarp_checkpoint::{Address, Storage, run_of};

use super::{AgentInBucket, DataFolder, Volume};
use crate::{Bucket, RealDisk};

/// In the data folder. It has the URL of the store, if the agent last had one.
const NOTE: &str = "tidewarp-store";

pub(crate) fn open_volume(
    data: &Path,
    store: Option<&str>,
    address: &Address,
) -> anyhow::Result<Arc<dyn Volume>> {
    let open = |store: Option<&str>| -> anyhow::Result<Arc<dyn Volume>> {
        Ok(match store {
            Some(url) => Arc::new(AgentInBucket(Bucket::open(url).context("--store")?, address.clone())),
            None => Arc::new(DataFolder(data.into())),
        })
    };
    let (volume, folder, note) = (open(store)?, RealDisk::at(data.into()), data.join(NOTE));
    let former = match folder.get(NOTE) {
        Err(error) if error.kind() == ErrorKind::NotFound => None,
        read => Some(String::from_utf8_lossy(&read.context(note.display().to_string())?).into_owned()),
    };
    if former.as_deref() == store {
        return Ok(volume);
    }
    let check = || {
        let old = open(former.as_deref())?;
        let left = files_of_runs(&*old)?;
        let lacking = if left.is_empty() { 0 } else { left.difference(&files_of_runs(&*volume)?).count() };
        ensure!(lacking == 0, "{lacking} files of runs would be left behind");
        let outdated = outdated_runs(&*volume, &*old)?;
        ensure!(
            outdated == 0,
            "{outdated} runs would go back to what they were before a deletion or another change"
        );
        Ok(())
    };
    let [old, new] = [former.as_deref(), store].map(|store| match store {
        Some(url) => format!("{}/{address}*", url.trim_end_matches('/')),
        None => format!("{}*", data.join(RealDisk::FOLDER).display()),
    });
    let obstacle = if former.is_some() { note.display().to_string() } else { old.clone() };
    check().with_context(|| {
        format!(
            "this change of --store would hide the runs in {old}. Move them to {new}, or undo the change, or remove \
             {obstacle} to do without them"
        )
    })?;
    // A disk that takes no writes may hold the last copy of something, and is checked again at the next start.
    store.map_or_else(|| folder.delete(NOTE), |url| folder.put(NOTE, url.as_bytes())).ok();
    Ok(volume)
}

fn files_of_runs(volume: &dyn Volume) -> anyhow::Result<BTreeSet<String>> {
    let mut names = BTreeSet::new();
    for suffix in volume.suffixes()? {
        names.extend(volume.open(&suffix).list()?.into_iter().filter(|name| run_of(name).is_some()));
    }
    Ok(names)
}

/// How many of the runs on a volume the other knows better, as when the files were copied and not moved.
fn outdated_runs(volume: &dyn Volume, other: &dyn Volume) -> anyhow::Result<usize> {
    let (others, mut count) = (other.suffixes()?, 0);
    for suffix in volume.suffixes()?.iter().filter(|it| others.contains(it)) {
        let theirs = files::read(&*other.open(suffix))?.catalog;
        if !theirs.is_empty() {
            let own = files::read(&*volume.open(suffix))?.catalog;
            let merged = Catalog::from_iter(own.items().chain(theirs.items()).cloned());
            count +=
                own.items().filter(|&it| it.entry().is_some() && merged.get(it.run()) != Some(it)).count();
        }
    }
    Ok(count)
}
