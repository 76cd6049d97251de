//! The folder of the agent's own cluster.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{RwLock, RwLockReadGuard};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidewarp_catalog::files::{self, Stored};
use tidewarp_catalog::{Catalog, Item};
use tidewarp_checkpoint::{
    ClusterId, FileId, Parcel, PieceStore, RunId, Storage, Tombstone, Tombstones, is_stores_name,
};
use tidewarp_legacy::disk::part_named;

use super::folder::{DELETED_BY, HEIR_OF, LABEL, folder_of, suffix_for};
use super::uniting::{add_segment, unite};
use super::{ForeignCopy, Origin, Owner, SavedFolder, Volume, half_moved};
use crate::os::SharedStorage;

/// It takes no other file until it has its label. An agent must start on a disk that takes none even so, since that may
/// hold the last copy of something.
pub(crate) struct Home {
    cluster: ClusterId,
    volume: Box<dyn Volume>,
    place: RwLock<Place>,
    is_labelled: AtomicBool,
}

struct Place {
    suffix: String,
    storage: SharedStorage,
}

/// What one machine holds or knows of another cluster.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Portion {
    pub owner: Owner,
    /// That cluster's own.
    pub parent: Option<ClusterId>,
    /// Each with the scenarios that its pieces name.
    pub runs: BTreeMap<RunId, BTreeSet<u64>>,
    /// Those of which it has pieces, with or without a manifest.
    pub with_pieces: BTreeSet<RunId>,
    pub deleted: BTreeSet<RunId>,
}

/// The ids that one machine knows its cluster to have used, before and after the hosts were changed.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct UsedIds {
    /// Those that were deleted under earlier hosts.
    pub retired: BTreeSet<RunId>,
    /// The runs of each other cluster. Those of a home that has been relabelled stand under its parent.
    pub living: Vec<(ClusterId, BTreeSet<RunId>)>,
}

impl Home {
    pub(crate) fn open(volume: Box<dyn Volume>, cluster: ClusterId) -> io::Result<Self> {
        let folders = SavedFolder::all_on(&*volume)?;
        if let Some(own) = folder_of(&folders, cluster) {
            half_moved::separate(&*volume, own)?;
            for other in folders.iter().filter(|it| it.owner == own.owner && it.suffix != own.suffix) {
                if let Err(error) = unite(&*volume, other, own) {
                    tracing::warn!(%error, "cannot unite this cluster's two folders");
                }
            }
            own.remove_parents_label().ok();
            if let Some(Err(error)) = own.translation.as_ref().map(|it| it.apply()) {
                tracing::warn!(%error, "cannot convert the runs in format 0, and will try again at the next start");
            }
        }
        let suffix = suffix_for(&folders, cluster);
        volume.remove_half_written(&suffix);
        let place = Place { storage: volume.open(&suffix), suffix }.into();
        let home =
            Self { cluster, volume, place, is_labelled: folder_of(&folders, cluster).is_some().into() };
        if let Err(error) = home.labelled() {
            tracing::warn!(%error, "cannot note on the disk which cluster it serves, so it takes no writes yet");
        }
        Ok(home)
    }

    /// See [`super::unadopted::runs`].
    pub(crate) fn unadopted_runs(&self) -> io::Result<BTreeSet<RunId>> {
        super::unadopted::runs(&SavedFolder::all_on(&*self.volume)?, self.cluster)
    }

    pub(crate) fn origin(&self) -> io::Result<Origin> {
        let folders = SavedFolder::all_on(&*self.volume)?;
        let own = folder_of(&folders, self.cluster);
        let labelled = folders.iter().filter_map(|it| Some((it.owner?, it.has_history())));
        let has_history = own.is_some_and(SavedFolder::has_history);
        let heir = folders.iter().find(|it| it.parent() == Some(self.cluster) && !has_history);
        Ok(Origin {
            heir: heir.and_then(|it| it.owner),
            parent: own.and_then(SavedFolder::parent),
            has_history,
            others: labelled.filter(|&(owner, _)| owner != self.cluster).collect(),
        })
    }

    /// One for each cluster that any folder knows of, leaving out the home's own runs and deletions.
    pub(crate) fn portions(&self) -> io::Result<Vec<Portion>> {
        let mut portions = BTreeMap::<Owner, Portion>::new();
        for folder in SavedFolder::all_on(&*self.volume)? {
            let is_home = folder.owner == Some(self.cluster);
            for owner in folder.clusters_known().filter(|&owner| !is_home || owner != folder.owner) {
                let portion = portions.entry(owner).or_insert(Portion { owner, ..Portion::default() });
                portion.deleted.extend(folder.deleted_by(owner)?.iter().map(|tombstone| tombstone.run));
            }
            let Some(portion) = portions.get_mut(&folder.owner).filter(|_| !is_home) else { continue };
            portion.parent = portion.parent.or(folder.parent());
            let contents = PieceStore(&*folder.storage).contents()?;
            contents.manifests.iter().for_each(|&(run, _)| _ = portion.runs.entry(run).or_default());
            let old_parts = folder.names.iter().filter_map(|name| Some(part_named(name)?.0));
            portion.with_pieces.extend(contents.pieces.iter().map(|it| it.history.run).chain(old_parts));
            for history in contents.pieces.iter().map(|piece| piece.history) {
                portion
                    .runs
                    .entry(history.run)
                    .and_modify(|scenarios| _ = scenarios.insert(history.scenario));
            }
        }
        Ok(portions.into_values().collect())
    }

    pub(crate) fn used_ids(&self) -> io::Result<UsedIds> {
        let mut ids = UsedIds::default();
        for folder in SavedFolder::all_on(&*self.volume)? {
            let is_home = folder.owner == Some(self.cluster);
            for former in folder.clusters_known().filter(|&it| is_home && it != folder.owner) {
                ids.retired.extend(folder.deleted_by(former)?.iter().map(|it| it.run));
            }
            if let Some(cluster) = if is_home { folder.parent() } else { folder.owner } {
                ids.living.push((cluster, folder.living_runs()?));
            }
        }
        Ok(ids)
    }

    /// What the other folders have of these runs, each given with its scenario.
    pub(crate) fn foreign_copies(&self, runs: &BTreeMap<RunId, u64>) -> io::Result<Vec<ForeignCopy>> {
        let mut copies = Vec::new();
        for mut folder in
            SavedFolder::all_on(&*self.volume)?.into_iter().filter(|it| it.owner != Some(self.cluster))
        {
            copies.extend(ForeignCopy::all_in(&mut folder, self, runs)?);
        }
        Ok(copies)
    }

    /// Takes in the pieces of these runs, and perhaps their manifests, by which the cluster then finds them. A file of the
    /// home is replaced only if it is damaged, and the other is not.
    pub(crate) fn adopt(
        &self,
        from: Owner,
        runs: &BTreeMap<RunId, u64>,
        with_manifests: bool,
    ) -> io::Result<()> {
        for mut folder in
            SavedFolder::all_on(&*self.volume)?.into_iter().filter(|folder| folder.owner == from)
        {
            let copies = ForeignCopy::all_in(&mut folder, self, runs)?;
            let (present, place) = (BTreeSet::from_iter(self.list()?), self.labelled()?);
            let take = |files: Vec<FileId>| {
                let (copied, linked): (Vec<_>, Vec<_>) = files
                    .iter()
                    .map(ToString::to_string)
                    .partition(|name| folder.translation.is_some() || present.contains(name));
                copied.iter().try_for_each(|name| place.storage.put(name, &folder.storage.get(name)?))?;
                self.volume.link(&folder.suffix, &place.suffix, &linked)
            };
            let epoch_of =
                |file: &FileId| if let FileId::Manifest(_, id) = file { Some(id.epoch) } else { None };
            let (manifests, pieces): (Vec<_>, _) =
                copies.into_iter().flat_map(|it| it.lacking).partition(|it| epoch_of(it).is_some());
            take(pieces)?;
            if let Some(epoch) = manifests.iter().filter_map(epoch_of).max().filter(|_| with_manifests) {
                PieceStore(&*place.storage).keep_epoch(epoch)?;
                take(manifests)?;
            }
        }
        Ok(())
    }

    /// What another cluster's catalog says of these runs.
    pub(crate) fn entries_of(&self, from: Owner, runs: &BTreeSet<RunId>) -> io::Result<Catalog> {
        let mut entries = Vec::new();
        for folder in SavedFolder::all_on(&*self.volume)?.into_iter().filter(|folder| folder.owner == from) {
            let catalog = files::read(&*folder.storage)?.catalog;
            entries.extend(runs.iter().filter_map(|&run| catalog.entry(run)).cloned().map(Item::from));
        }
        Ok(entries.into_iter().collect())
    }

    /// Makes the parent's folder the home, without the runs that the parent had `deleted`. It may be cut short at any
    /// point: until the label is renamed the folder is still the parent's, and from then on it has all the home's files.
    /// `living` are the parent's other runs.
    pub(crate) fn inherit(
        &self,
        parent: ClusterId,
        deleted: &Tombstones,
        living: &BTreeSet<RunId>,
    ) -> io::Result<()> {
        let mut folders = SavedFolder::all_on(&*self.volume)?;
        folders.retain(|it| it.suffix != self.place().suffix);
        // A renaming that gave an error may have taken effect.
        let relabelled =
            folder_of(&folders, self.cluster).filter(|it| it.marks(HEIR_OF).any(|it| it == parent));
        let Some(folder) = folder_of(&folders, parent).or(relabelled) else { return Ok(()) };
        if folder.owner == Some(parent) {
            let deleted = deleted.iter().chain(folder.deleted_by(Some(parent))?.iter()).collect();
            self.volume.remove_half_written(&folder.suffix);
            retire_deletions(folder, parent, &deleted)?;
            self.recall_deletions(folder, living)?;
            folder.storage.put(&format!("{HEIR_OF}{parent}"), &[])?;
            for earlier in
                folder.marks(HEIR_OF).filter(|&earlier| earlier != parent && earlier != self.cluster)
            {
                folder.storage.delete(&format!("{HEIR_OF}{earlier}"))?;
            }
        }

        let mut place = self.place.write().expect("nothing panics while holding the lock");
        let own = link_all(&*self.volume, &*place.storage, &place.suffix, &folder.suffix)?;
        if folder.marks(LABEL).any(|it| it == parent) {
            folder.storage.move_file(&format!("{LABEL}{parent}"), &self.label())?;
        }
        let home = Place { suffix: folder.suffix.clone(), storage: folder.storage.clone() };
        let left = std::mem::replace(&mut *place, home).storage;
        self.is_labelled.store(true, SeqCst);
        drop(place);
        vacate(&*left, &own, self.cluster);
        // What the folder kept of this cluster's earlier time has been recalled.
        folder.names_about(self.cluster).for_each(|name| _ = self.delete(name));
        PieceStore(self).remove_runs(&files::read(self)?.catalog.tombstones()).map(drop)
    }

    /// If the folder was once this cluster's, what this cluster had deleted holds again, unless the id has been used since.
    /// A tombstone spreads to every disk, so this one's own files cannot settle that.
    fn recall_deletions(&self, folder: &SavedFolder, living: &BTreeSet<RunId>) -> io::Result<()> {
        let kept = &folder.living_runs()? | living;
        let (earlier, own) = (folder.deleted_by(Some(self.cluster))?, files::read(self)?.catalog);
        let recalled = earlier.iter().filter(|it| !kept.contains(&it.run) && !own.is_deleted(it.run));
        add_segment(self, recalled.map(Item::Deleted).collect())
    }

    fn label(&self) -> String {
        format!("{LABEL}{}", self.cluster)
    }

    fn place(&self) -> RwLockReadGuard<'_, Place> {
        self.place.read().expect("nothing panics while holding the lock")
    }

    fn labelled(&self) -> io::Result<RwLockReadGuard<'_, Place>> {
        let place = self.place();
        if !self.is_labelled.load(SeqCst) {
            place.storage.put(&self.label(), &[])?;
            self.is_labelled.store(true, SeqCst);
        }
        Ok(place)
    }
}

/// Gives all of a cluster's files in one folder to another, and names them.
fn link_all(volume: &dyn Volume, source: &dyn Storage, from: &str, to: &str) -> io::Result<Vec<String>> {
    let mut names = source.list()?;
    names.retain(|name| is_stores_name(name));
    volume.link(from, to, &names).map(|()| names)
}

/// The label stays as long as any file does, so that the next start finishes this.
fn vacate(folder: &dyn Storage, names: &[String], cluster: ClusterId) {
    names.iter().chain([&format!("{LABEL}{cluster}")]).try_for_each(|name| folder.delete(name)).ok();
}

/// Carries out the parent's deletions in its own folder, and keeps them where they cannot spread. The rest of its
/// catalog stays, if the disk has room to part the two.
fn retire_deletions(folder: &SavedFolder, parent: ClusterId, deleted: &Tombstones) -> io::Result<()> {
    let (disk, aside) = (&*folder.storage, format!("{DELETED_BY}{parent}"));
    PieceStore(disk).remove_leftovers(deleted)?;
    if let Some((run, _)) = PieceStore(disk).contents()?.manifests.iter().find(|it| deleted.contains(it.0)) {
        return Err(io::Error::other(format!("the files of the deleted run {run} cannot be removed")));
    }
    let Stored { catalog, mut segments, .. } = files::read(disk)?;
    let is_aside = (deleted.count() == 0 && !folder.names.contains(&aside))
        || PieceStore(disk).keep_tombstones_in(&aside, deleted).is_ok();
    let lives_on = |item: &&Item| !deleted.contains(item.run());
    segments.retain(|it| it.runs.is_empty() || it.runs.iter().any(|&run| deleted.contains(run)));
    if !segments.is_empty() {
        add_segment(disk, catalog.items().filter(lives_on).cloned().collect()).ok();
    }
    segments.iter().try_for_each(|it| match is_aside || Tombstone::parse(&it.name).is_some() {
        true => disk.delete(&it.name),
        false => disk.move_file(&it.name, &format!("{aside}.{}", it.name)),
    })
}

impl Storage for Home {
    fn put(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        self.labelled()?.storage.put(name, bytes)
    }

    fn put_parcel(&self, name: &str, parcel: &Parcel) -> io::Result<()> {
        self.labelled()?.storage.put_parcel(name, parcel)
    }

    fn move_file(&self, from: &str, to: &str) -> io::Result<()> {
        self.labelled()?.storage.move_file(from, to)
    }

    fn try_space(&self, bytes: usize) -> io::Result<()> {
        self.labelled()?.storage.try_space(bytes)
    }

    /// This is how a full disk gets the room for its label.
    fn delete(&self, name: &str) -> io::Result<()> {
        self.place().storage.delete(name)
    }

    fn get(&self, name: &str) -> io::Result<Bytes> {
        self.place().storage.get(name)
    }

    fn open_file(&self, name: &str) -> io::Result<Box<dyn io::Read + Send>> {
        self.place().storage.open_file(name)
    }

    fn get_start(&self, name: &str, bytes: usize) -> io::Result<Bytes> {
        self.place().storage.get_start(name, bytes)
    }

    /// The label may vanish under a living agent like any other file, and is then made again.
    fn list(&self) -> io::Result<Vec<String>> {
        let names = self.place().storage.list()?;
        if !names.contains(&self.label()) && self.is_labelled.swap(false, SeqCst) {
            self.labelled().map(drop).ok();
        }
        Ok(names)
    }

    fn list_of(&self, runs: &[Option<RunId>]) -> io::Result<Vec<String>> {
        if runs.contains(&None) && self.get_start(&self.label(), 1).is_err() {
            return self.list();
        }
        self.place().storage.list_of(runs)
    }

    fn note_check(&self, name: &str, is_intact: bool) {
        self.place().storage.note_check(name, is_intact)
    }

    fn vouches_for(&self, name: &str) -> bool {
        self.place().storage.vouches_for(name)
    }

    fn longest_vouched(&self) -> std::time::Duration {
        self.place().storage.longest_vouched()
    }

    fn last_check(&self, name: &str) -> Option<bool> {
        self.place().storage.last_check(name)
    }
}
