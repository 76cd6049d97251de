//! One folder of checkpoints, and the empty files that say whose it is.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::Path;
use std::sync::Arc;

use tidewarp_catalog::{Catalog, Item, files};
use tidewarp_checkpoint::{ClusterId, Lineage, RunId, Tombstones, is_stores_name, run_of};
use tidewarp_legacy::disk::{Translation, name_parts, translate};

use super::marks::{HEIR_OF, Marks, deleter, place_mark};
use super::{DataFolder, Volume, half_moved};
use crate::Bucket;
use crate::os::SharedStorage;

/// `None` for a folder with no label: a local run's, or one from before folders had any.
pub type Owner = Option<ClusterId>;

pub struct SavedFolder {
    pub storage: SharedStorage,
    pub owner: Owner,
    pub(super) marks: Option<Marks>,
    pub(super) suffix: String,
    /// Of its files, when it was opened.
    pub(super) names: Vec<String>,
    /// If it has runs in format 0. This is then its `storage` too.
    pub(super) translation: Option<Arc<Translation>>,
    /// The files of its catalog that are passed over, since their reads fail.
    pub(super) unread: BTreeSet<String>,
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
        let marks = Marks::read(&names);
        let (owner, unread) = (marks.as_ref().map(|it| it.cluster), BTreeSet::new());
        Ok(Self { names, storage, owner, marks, suffix, translation, unread })
    }

    /// For a folder that is not served. Other machines' catalogs must then stand in for this one.
    pub(super) fn pass_over_failing_files(&mut self) {
        let fails =
            |name: &String| self.storage.get(name).is_err_and(|it| it.kind() != io::ErrorKind::NotFound);
        let catalogs = self.names.iter().filter(|it| files::is_catalogs(it) || deleter(it).is_some());
        self.unread = catalogs.filter(|it| fails(it)).cloned().collect();
    }

    pub(super) fn catalog(&self) -> io::Result<Catalog> {
        self.catalog_in(files::is_catalogs)
    }

    fn catalog_in(&self, is_wanted: impl Fn(&str) -> bool) -> io::Result<Catalog> {
        Ok(files::read_where(&*self.storage, |name| is_wanted(name) && !self.unread.contains(name))?.catalog)
    }

    /// The clusters whose disks an earlier release gave to its own.
    pub fn forebears(&self) -> impl Iterator<Item = ClusterId> {
        self.marks.iter().flat_map(|it| it.forebears.iter().copied())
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
            deleter(name).is_some_and(|former| cluster == Some(former) || cluster.or(self.owner).is_none())
        };
        let present = if cluster == self.owner { self.catalog()? } else { Catalog::default() };
        let retired = self.catalog_in(is_retired)?.tombstones();
        // An earlier release may have let an id be used again.
        let standing = retired.iter().filter(|it| present.entry(it.run).is_none());
        Ok(standing.chain(present.tombstones().iter()).collect())
    }

    /// Those that its catalog lists as submitted after this run, each with its date.
    pub fn runs_after(&self, run: RunId) -> io::Result<Vec<(u64, RunId)>> {
        let catalog = files::read(&*self.storage)?.catalog;
        let Some(own) = catalog.entry(run) else { return Ok(Vec::new()) };
        Ok(catalog
            .entries()
            .filter(|it| it.submitted > own.submitted)
            .map(|it| (it.submitted, it.run()))
            .collect())
    }

    /// Its owner, and the clusters whose deletions it has kept.
    pub(super) fn clusters_known(&self) -> impl Iterator<Item = Owner> {
        self.names.iter().filter_map(|name| deleter(name)).map(Some).chain([self.owner])
    }

    pub(super) fn former_id(&self) -> Option<ClusterId> {
        self.marks(HEIR_OF).find(|&parent| Some(parent) != self.owner)
    }

    /// Whether it shows any run, kept or deleted. A catalog that cannot be read may.
    fn has_history(&self) -> bool {
        let has_no_run = |it: files::Stored| it.catalog.items().all(|item| matches!(item, Item::Guest(_)));
        self.names.iter().any(|it| it.ends_with(".manifest"))
            || !files::read(&*self.storage).is_ok_and(has_no_run)
    }

    /// It is no less than that of any backup of the folder, since items are only added, deleted or changed later.
    fn progress(&self) -> io::Result<impl Ord + use<>> {
        let catalog = files::read(&*self.storage)?.catalog;
        Ok((
            catalog.items().count(),
            catalog.tombstones().count(),
            catalog.entries().map(|it| it.latest_stamp()).max(),
        ))
    }

    /// Whether its catalog has all that the other's has, and more. If either cannot be read, that is not known.
    fn has_outgrown(&self, other: &Self) -> bool {
        let (Ok(mut own), Ok(theirs)) = (self.catalog(), other.catalog()) else { return false };
        own != theirs && theirs.items().all(|item| !own.merge(item))
    }

    /// Their catalogs do not show how the cluster began.
    pub(super) fn is_an_earlier_releases(&self) -> bool {
        self.marks.as_ref().is_some_and(|it| it.register.is_none())
            || self.marks("hosts-of-").next().is_some()
    }

    fn is_unused(&self) -> bool {
        let is_used =
            |name: &String| name.ends_with(".manifest") || is_stores_name(name) || deleter(name).is_some();
        self.owner.is_none() && !self.names.iter().any(is_used) && self.former_id().is_none()
    }

    pub(super) fn marks<'a>(&'a self, kind: &'a str) -> impl Iterator<Item = ClusterId> + 'a {
        self.names.iter().filter_map(move |name| ClusterId::parse(name.strip_prefix(kind)?))
    }
}

/// Which of one cluster's folders to serve. They are in the order of their names.
///
/// A folder that was made while the cluster's own was away must not hide that, and nor must a backup of it.
pub(super) fn choose_home<'a>(
    own: &[(&'a SavedFolder, &'a Marks)],
) -> io::Result<Option<(&'a SavedFolder, &'a Marks)>> {
    let is_in_place = |folder: &SavedFolder| folder.names.contains(&place_mark(&folder.suffix));
    let rank = |&(folder, marks): &(&SavedFolder, &Marks)| {
        // Each disk counts its own turns, so those of a backup from another say nothing.
        let mut rivals = own.iter().map(|it| it.0).filter(|it| it.suffix != folder.suffix && is_in_place(it));
        let is_outgrown = rivals.any(|rival| rival.has_history() && rival.has_outgrown(folder));
        (folder.has_history(), is_in_place(folder), !is_outgrown, marks.turn)
    };
    let ranks = Vec::from_iter(own.iter().map(rank));
    let best = Vec::from_iter(own.iter().zip(&ranks).filter(|(_, it)| Some(*it) == ranks.iter().max()));
    if let [(only, _)] = best[..] {
        return Ok(Some(*only));
    }
    let weighed = best.into_iter().map(|(&it, _)| Ok((Reverse(it.0.progress()?), it)));
    let weighed = weighed.collect::<io::Result<Vec<_>>>()?;
    Ok(weighed.into_iter().min_by(|one, other| one.0.cmp(&other.0)).map(|(_, it)| it))
}

pub(super) fn unused_suffix(folders: &[SavedFolder], cluster: ClusterId) -> String {
    let numbered = (2..).map(|number| format!("-{cluster}-{number}"));
    let mut choices = [String::new(), format!("-{cluster}")].into_iter().chain(numbered);
    let is_free = |suffix: &String| folders.iter().all(|it| it.suffix != *suffix || it.is_unused());
    choices.find(is_free).expect("there is no end to them")
}
