//! One folder of checkpoints, and the empty files that say whose it is.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::Path;
use std::sync::Arc;

use tidewarp_catalog::files;
use tidewarp_checkpoint::{ClusterId, Lineage, PieceStore, RunId, Tombstones, is_stores_name, run_of};
use tidewarp_legacy::disk::{Translation, name_parts, translate};

use super::{DataFolder, Volume, half_moved};
use crate::Bucket;
use crate::os::SharedStorage;

pub(super) const LABEL: &str = "cluster-";
pub(super) const HEIR_OF: &str = "heir-of-";
/// What a cluster had deleted when the folder stopped being its own. On a full disk, the files of its catalog are
/// renamed to this, followed by a dot and the old name.
pub(super) const DELETED_BY: &str = "tombstones-of-";

/// `None` for a folder with no label: a local run's, or one from before folders had any.
pub type Owner = Option<ClusterId>;

pub struct SavedFolder {
    pub storage: SharedStorage,
    pub owner: Owner,
    pub(super) suffix: String,
    /// Of its files, when it was opened.
    pub(super) names: Vec<String>,
    /// If it has runs in format 0. This is then its `storage` too.
    pub(super) translation: Option<Arc<Translation>>,
}

impl SavedFolder {
    /// One that cannot be listed does not hide the rest.
    pub fn all_in(data: &Path) -> io::Result<Vec<io::Result<Self>>> {
        Self::each_on(&DataFolder(data.into()))
    }

    /// Those of every agent.
    pub fn all_in_bucket(bucket: &Bucket) -> io::Result<Vec<io::Result<Self>>> {
        Ok(bucket.of_all_agents()?.into_iter().map(|it| Self::open(Arc::new(it), String::new())).collect())
    }

    pub(super) fn all_on(volume: &dyn Volume) -> io::Result<Vec<Self>> {
        Self::each_on(volume)?.into_iter().collect()
    }

    fn each_on(volume: &dyn Volume) -> io::Result<Vec<io::Result<Self>>> {
        let suffixes = BTreeSet::from_iter(volume.suffixes()?);
        Ok(suffixes.into_iter().map(|suffix| Self::open(volume.open(&suffix), suffix)).collect())
    }

    pub(super) fn open(storage: SharedStorage, suffix: String) -> io::Result<Self> {
        let names = storage.list()?;
        // Runs that cannot be translated now are refused by name, as those of any unknown format are.
        let translation = translate(&storage, &names).ok().flatten().map(Arc::new);
        let storage = translation.clone().map_or(storage, |it| it as SharedStorage);
        let mut folder = Self { names, storage, owner: None, suffix, translation };
        folder.owner = folder.marks(LABEL).max();
        Ok(folder)
    }

    /// Tells it the scenarios of some runs, which it needs to show their parts of format 0. Says whether it has any.
    pub fn learn(&mut self, scenarios: &BTreeMap<RunId, u64>) -> bool {
        let Some(translation) = name_parts(&self.storage, &self.names, scenarios).map(Arc::new) else {
            return false;
        };
        (self.storage, self.translation) = (translation.clone(), Some(translation));
        true
    }

    /// As they are on the disk, in whatever format.
    pub fn manifest_names(&self, run: RunId) -> impl Iterator<Item = &String> {
        self.names.iter().filter(move |name| run_of(name) == Some(run) && name.ends_with(".manifest"))
    }

    /// Those of format 0 that it can read.
    pub fn translated_manifests(&self) -> impl Iterator<Item = &String> {
        self.translation.iter().flat_map(|it| &it.old_manifests)
    }

    /// Whose the manifests are that this record saved here.
    pub fn owner_of(&self, record: Lineage) -> Owner {
        half_moved::origin_of(self, record).or(self.owner)
    }

    /// What the folder knows that cluster to have deleted.
    pub fn deleted_by(&self, cluster: Owner) -> io::Result<Tombstones> {
        let is_retired = |name: &str| {
            // A folder loses its label for a moment while its tombstones are set aside.
            former_owner(name)
                .is_some_and(|former| cluster == Some(former) || cluster.or(self.owner).is_none())
        };
        let present =
            if cluster == self.owner { files::read(&*self.storage)? } else { Default::default() }.catalog;
        // These are read last, since a relabelling moves tombstones there.
        let retired = files::read_where(&*self.storage, is_retired)?.catalog.tombstones();
        // If the hosts have been changed back, an id may have been used again meanwhile.
        let standing = retired.iter().filter(|it| present.entry(it.run).is_none());
        Ok(standing.chain(present.tombstones().iter()).collect())
    }

    /// Those with an entry or a manifest.
    pub(super) fn living_runs(&self) -> io::Result<BTreeSet<RunId>> {
        let (catalog, contents) =
            (files::read(&*self.storage)?.catalog, PieceStore(&*self.storage).contents()?);
        let entered = catalog.items().filter_map(|it| Some(it.entry()?.run()));
        Ok(entered.chain(contents.manifests.into_iter().map(|(run, _)| run)).collect())
    }

    /// The files that tell of the time when the folder was that cluster's.
    pub(super) fn names_about(&self, former: ClusterId) -> impl Iterator<Item = &String> {
        let mark = format!("{HEIR_OF}{former}");
        self.names.iter().filter(move |&name| *name == mark || former_owner(name) == Some(former))
    }

    /// An object store renames a label in two steps.
    pub(super) fn remove_parents_label(&self) -> io::Result<()> {
        let mut stale = self.marks(LABEL).filter(|&it| Some(it) == self.parent());
        stale.try_for_each(|parent| self.storage.delete(&format!("{LABEL}{parent}")))
    }

    /// Its owner, and the clusters whose deletions it has kept.
    pub(super) fn clusters_known(&self) -> impl Iterator<Item = Owner> {
        self.names.iter().filter_map(|name| former_owner(name)).map(Some).chain([self.owner])
    }

    pub(super) fn parent(&self) -> Option<ClusterId> {
        self.marks(HEIR_OF).find(|&parent| Some(parent) != self.owner)
    }

    /// Whether its cluster has ever had a run, as far as the folder shows.
    pub(super) fn has_history(&self) -> bool {
        let shows_a_run = |it: &String| files::is_catalogs(it) || it.ends_with(".manifest");
        self.parent().is_some() || self.names.iter().any(shows_a_run)
    }

    pub(super) fn is_unused(&self) -> bool {
        self.owner.is_none() && !self.has_history() && !self.names.iter().any(|name| is_stores_name(name))
    }

    pub(super) fn mark_names(&self) -> Vec<String> {
        self.marks(LABEL).map(|it| format!("{LABEL}{it}")).collect()
    }

    pub(super) fn marks<'a>(&'a self, kind: &'a str) -> impl Iterator<Item = ClusterId> + 'a {
        self.names.iter().filter_map(move |name| ClusterId::parse(name.strip_prefix(kind)?))
    }
}

fn former_owner(name: &str) -> Option<ClusterId> {
    let rest = name.strip_prefix(DELETED_BY)?;
    ClusterId::parse(
        rest.split_once('.').filter(|(_, old)| files::is_catalogs(old)).map_or(rest, |(id, _)| id),
    )
}

/// The cluster's own folder. If a relabelling was cut short it has two, and the relabelled one counts.
pub(super) fn folder_of(folders: &[SavedFolder], cluster: ClusterId) -> Option<&SavedFolder> {
    folders
        .iter()
        .filter(|it| it.owner == Some(cluster))
        .max_by_key(|it| (it.parent().is_some(), it.has_history()))
}

/// The suffix of the cluster's own folder, or else of one that nobody uses.
pub(super) fn suffix_for(folders: &[SavedFolder], cluster: ClusterId) -> String {
    let numbered = (2..).map(|number| format!("-{cluster}-{number}"));
    let mut choices = [String::new(), format!("-{cluster}")].into_iter().chain(numbered);
    let is_free = |suffix: &String| folders.iter().all(|it| it.suffix != *suffix || it.is_unused());
    match folder_of(folders, cluster) {
        Some(own) => own.suffix.clone(),
        None => choices.find(is_free).expect("there is no end to them"),
    }
}
