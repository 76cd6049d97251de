//! One folder of checkpoints, and the empty files that say whose it is.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::Path;
use std::sync::Arc;

use tidewarp_catalog::Item;
use tidewarp_catalog::files::{self, Stored};
use tidewarp_checkpoint::{
    ClusterId, Lineage, Outcome, PieceStore, RunId, Storage, Tombstones, is_stores_name, run_of,
};
use tidewarp_legacy::disk::{Translation, name_parts, translate};

use super::descent::{DELETED_BY, HEIR_OF, deleter};
use super::verdict::Work;
use super::{DataFolder, Descent, Generation, Tenant, UsedIds, Volume, half_moved};
use crate::Bucket;
use crate::os::SharedStorage;

/// With a generation's id, it names the file that lists its first hosts.
pub(super) const HOSTS_OF: &str = "hosts-of-";
/// Likewise, those of them that were declared dead and have not been heard since.
pub(super) const DEAD_OF: &str = "dead-of-";
/// Likewise an empty file, which says that the generation has had its record in the operator's etcd.
pub(super) const RECORD_OF: &str = "record-of-";
/// Likewise, that it has adopted runs.
pub(super) const ADOPTIONS_OF: &str = "adoptions-of-";
/// With a number, `-of-` and such an id, it names an empty file. Of a disk's folders, the last to be served has the highest.
const TURN: &str = "turn-";

/// `None` for a folder with no label: a local run's, or one from before folders had any.
pub type Owner = Option<ClusterId>;

pub struct SavedFolder {
    pub storage: SharedStorage,
    pub owner: Owner,
    pub(super) descent: Option<Descent>,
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
        let descent = Descent::read(&names);
        Ok(Self {
            names,
            storage,
            owner: descent.as_ref().map(|it| it.latest.cluster),
            descent,
            suffix,
            translation,
        })
    }

    pub(super) fn tenant(&self) -> Option<Tenant> {
        let descent = self.descent.clone()?;
        let name = Some(format!("{HOSTS_OF}{}", descent.latest.id)).filter(|it| self.names.contains(it));
        let hosts =
            name.and_then(|name| PieceStore(&*self.storage).read_checked(&name).ok()).unwrap_or_default();
        let hosts = String::from_utf8_lossy(&hosts).lines().map(Into::into).collect();
        let has_adopted = self.marks(ADOPTIONS_OF).any(|id| id == descent.latest.id);
        Some(Tenant {
            turn: self.turn(),
            has_adopted,
            has_history: self.has_history(),
            hosts,
            ..Tenant::empty(descent)
        })
    }

    /// Earlier releases noted none, but gave a folder a suffix only if another was there before it.
    pub(super) fn turn(&self) -> u32 {
        let noted = self.names.iter().filter_map(|name| Some(parse_turn(name)?.0)).max();
        noted.unwrap_or((!self.suffix.is_empty()).into())
    }

    /// The clusters whose disks its own began with.
    pub fn forebears(&self) -> impl Iterator<Item = ClusterId> {
        self.descent.iter().flat_map(Descent::ancestors).filter(|&it| Some(it) != self.owner)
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
        let present =
            if cluster == self.owner { files::read(&*self.storage)? } else { Default::default() }.catalog;
        let retired = files::read_where(&*self.storage, is_retired)?.catalog.tombstones();
        // An earlier release may have let an id be used again.
        let standing = retired.iter().filter(|it| present.entry(it.run).is_none());
        Ok(standing.chain(present.tombstones().iter()).collect())
    }

    pub(super) fn used_ids(&self) -> io::Result<UsedIds> {
        let catalog = files::read(&*self.storage)?.catalog;
        let retired = files::read_where(&*self.storage, |name| deleter(name).is_some())?.catalog;
        let saved = self.names.iter().filter(|it| it.ends_with(".manifest")).filter_map(|name| run_of(name));
        let entries = catalog.items().filter_map(|it| it.entry());
        Ok(UsedIds {
            work: entries.map(|it| (it.run(), Work { gvt: it.gvt, cancels: it.decisions.clone() })).collect(),
            histories: catalog.items().filter_map(|it| Some(it.entry()?.history)).collect(),
            finished: catalog
                .items()
                .filter_map(|it| it.entry())
                .filter(|it| it.outcome == Outcome::Finished)
                .map(|it| it.run())
                .collect(),
            held: catalog.items().filter_map(|it| Some(it.entry()?.run())).chain(saved).collect(),
            deleted: catalog.tombstones().iter().map(|it| it.run).collect(),
            retired: retired.tombstones().iter().map(|it| it.run).collect(),
        })
    }

    /// They remain its present owner's when it gets another.
    pub(super) fn note_deletions(&self, deleted: &Tombstones) -> io::Result<()> {
        let keep =
            |owner| PieceStore(&*self.storage).keep_tombstones_in(&format!("{DELETED_BY}{owner}"), deleted);
        self.owner.map_or(Ok(()), keep)
    }

    /// Its owner, and the clusters whose deletions it has kept.
    pub(super) fn clusters_known(&self) -> impl Iterator<Item = Owner> {
        self.names.iter().filter_map(|name| deleter(name)).map(Some).chain([self.owner])
    }

    pub(super) fn parent(&self) -> Option<ClusterId> {
        self.descent.as_ref().and_then(Descent::parent).or(self.former_id())
    }

    pub(super) fn former_id(&self) -> Option<ClusterId> {
        self.marks(HEIR_OF).find(|&parent| Some(parent) != self.owner)
    }

    pub(super) fn has_history(&self) -> bool {
        self.names.iter().any(|name| shows_a_run(&*self.storage, name))
    }

    fn is_unused(&self) -> bool {
        self.owner.is_none()
            && !self
                .names
                .iter()
                .any(|name| may_show_a_run(name) || is_stores_name(name) || tells_of_forebear(name))
    }

    pub(super) fn marks<'a>(&'a self, kind: &'a str) -> impl Iterator<Item = ClusterId> + 'a {
        self.names.iter().filter_map(move |name| ClusterId::parse(name.strip_prefix(kind)?))
    }
}

fn may_show_a_run(name: &str) -> bool {
    files::is_catalogs(name) || name.ends_with(".manifest")
}

/// A catalog may name guests before there is any run. One that cannot be read is taken to show runs.
pub(super) fn shows_a_run(storage: &dyn Storage, name: &str) -> bool {
    let has_only_guests = |Stored { catalog, .. }| {
        !catalog.is_empty() && catalog.items().all(|item| matches!(item, Item::Guest(_)))
    };
    match files::is_catalogs(name) {
        true => !files::read_where(storage, |it| it == name).is_ok_and(has_only_guests),
        false => may_show_a_run(name),
    }
}

pub(super) fn tells_of_forebear(name: &str) -> bool {
    deleter(name).is_some() || name.strip_prefix(HEIR_OF).and_then(ClusterId::parse).is_some()
}

/// The generation that a file of this name tells of.
pub(super) fn generation_named(name: &str) -> Option<ClusterId> {
    let noted = [HOSTS_OF, DEAD_OF, RECORD_OF, ADOPTIONS_OF]
        .into_iter()
        .find_map(|kind| ClusterId::parse(name.strip_prefix(kind)?));
    noted.or(Generation::parse(name).map(|it| it.id)).or(parse_turn(name).map(|(_, id)| id))
}

pub(super) fn turn_mark(turn: u32, generation: ClusterId) -> String {
    format!("{TURN}{turn}-of-{generation}")
}

fn parse_turn(name: &str) -> Option<(u32, ClusterId)> {
    let (turn, id) = name.strip_prefix(TURN)?.split_once("-of-")?;
    Some((turn.parse().ok()?, ClusterId::parse(id)?)).filter(|&(turn, id)| turn_mark(turn, id) == name)
}

pub(super) fn unused_suffix(folders: &[SavedFolder], cluster: ClusterId) -> String {
    let numbered = (2..).map(|number| format!("-{cluster}-{number}"));
    let mut choices = [String::new(), format!("-{cluster}")].into_iter().chain(numbered);
    let is_free = |suffix: &String| folders.iter().all(|it| it.suffix != *suffix || it.is_unused());
    choices.find(is_free).expect("there is no end to them")
}
