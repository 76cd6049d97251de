//! Keeps a change of `--store` from leaving runs behind. The cluster would deny them, and `drain` would give them up.

use std::collections::{BTreeMap, BTreeSet};
use std::io::ErrorKind;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, ensure};
use tidewarp_catalog::{Catalog, Item, files};
use tidewarp_checkpoint::{Address, Storage, run_of};

use super::marks::Marks;
use super::{AgentInBucket, DataFolder, Owner, Volume};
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
        let old = Stock::of(&*open(former.as_deref())?)?;
        let is_blank = old.files.is_empty() && old.catalogs.values().all(Catalog::is_empty);
        let new = if is_blank { Stock::default() } else { Stock::of(&*volume)? };
        let lacking = old.files.difference(&new.files).count();
        ensure!(lacking == 0, "{lacking} files of runs would be left behind");
        let outdated = new.outdated_by(&old);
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

/// What a volume's folders have, by their clusters. An adoption leaves files of the same names in two folders.
#[derive(Default)]
struct Stock {
    files: BTreeSet<(Owner, String)>,
    catalogs: BTreeMap<Owner, Catalog>,
}

impl Stock {
    fn of(volume: &dyn Volume) -> anyhow::Result<Self> {
        let mut stock = Self::default();
        for suffix in volume.suffixes()? {
            let folder = volume.open(&suffix);
            let names = folder.list()?;
            let owner = Marks::read(&names).map(|it| it.cluster);
            stock.files.extend(names.into_iter().filter(|it| run_of(it).is_some()).map(|it| (owner, it)));
            let catalog = stock.catalogs.entry(owner).or_default();
            files::read(&*folder)?.catalog.items().for_each(|item| _ = catalog.merge(item));
        }
        Ok(stock)
    }

    /// How many of its runs the other knows better, as when the files were copied and not moved.
    fn outdated_by(&self, other: &Self) -> usize {
        let with_files = BTreeSet::from_iter(self.files.iter().filter_map(|(_, name)| run_of(name)));
        let count = |(owner, theirs): (&Owner, &Catalog)| {
            let is_outdated = |item: &&Item| match self.catalogs.get(owner).and_then(|it| it.get(item.run()))
            {
                Some(own) => own.entry().is_some() && own.merge(item) != *own,
                // It could be adopted once more.
                None => item.tombstone().is_some() && with_files.contains(&item.run()),
            };
            theirs.items().filter(is_outdated).count()
        };
        other.catalogs.iter().map(count).sum()
    }
}
