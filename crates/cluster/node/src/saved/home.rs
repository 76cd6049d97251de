//! The folder of the agent's own cluster.

use std::collections::BTreeSet;
use std::io;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU32};
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use itertools::Itertools;
use tidewarp_checkpoint::{Address, ClusterId, Parcel, RunId, Storage};

use super::folder::{choose_home, unused_suffix};
use super::marks::{LABEL, is_place_mark, parse_served, place_mark};
use super::{Line, SavedFolder, Volume, half_moved};
use crate::os::SharedStorage;

/// They make about a hundred thousand lists of hosts.
const MOST_CANDIDATES: usize = 12;

/// The agent's command line does not fit its disk, and nothing has been changed.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct WrongLine(String);

impl WrongLine {
    /// As for any bad input.
    pub(crate) const EXIT_CODE: i32 = 2;
}

/// It takes no other file until it has its label. An agent must start on a disk that takes none even so, since that may
/// hold the last copy of something.
pub(crate) struct Home {
    volume: Arc<dyn Volume>,
    pub(super) suffix: String,
    storage: SharedStorage,
    label: String,
    line: Line,
    /// See [`Line::mark`].
    turn: AtomicU32,
    place: String,
    is_marked: AtomicBool,
    /// Whether the cluster's id is the hash of its hosts.
    pub is_original: bool,
    /// The first half of their hash under the earlier release that last served it, if one did.
    earlier_hosts: Option<u64>,
    /// Held from the first write of an adoption until the agent has been told of them.
    pub(super) adopting: Mutex<()>,
}

impl Home {
    pub(crate) fn open(volume: Arc<dyn Volume>, line: Line) -> anyhow::Result<Self> {
        let (folders, cluster) = (SavedFolder::all_on(&*volume)?, line.cluster());
        let labelled = || folders.iter().filter_map(|it| Some((it, it.marks.as_ref()?)));
        let fitting = labelled().filter(|(_, it)| it.cluster == cluster || it.has_hosts_of(line));
        if let Some((_, last)) = fitting.max_by_key(|(_, it)| it.turn)
            && last.cluster != cluster
            && line.given.is_none()
        {
            anyhow::bail!(WrongLine(format!(
                "these hosts last served the cluster {0}. Add `--cluster-id {0}` to the line of every agent. \
                 To begin another cluster beside it, add `--cluster-id {cluster}` instead",
                last.cluster
            )));
        }
        let own = choose_home(&Vec::from_iter(labelled().filter(|(_, it)| it.cluster == cluster)))?;
        if let Some(register) = own.and_then(|(_, it)| it.register).filter(|&it| it != line.register) {
            let etcd = if register == 0 { "without --etcd" } else { "with --etcd and its first --etcd-name" };
            let hosts = if line.hash == cluster { " and with the first hosts in another order" } else { "" };
            anyhow::bail!(WrongLine(format!(
                "the cluster {cluster} keeps its etcd for life, so start it {etcd}. To move its runs to another, start every \
                 agent without --cluster-id{hosts}, and run `tidewarp adopt --from {cluster}`"
            )));
        }
        if let Some((folder, _)) = own {
            half_moved::separate(&*volume, folder)?;
            if let Some(Err(error)) = folder.translation.as_ref().map(|it| it.apply()) {
                tracing::warn!(%error, "cannot convert the runs in format 0, and will try again at the next start");
            }
        }
        let suffix = own.map_or_else(|| unused_suffix(&folders, cluster), |(it, _)| it.suffix.clone());
        let is_the_last =
            |folder: &SavedFolder| folder.suffix == suffix && own.is_some_and(|it| it.1.has_hosts_of(line));
        let turn = labelled().map(|(folder, it)| it.turn.saturating_add((!is_the_last(folder)).into())).max();
        volume.remove_half_written(&suffix);
        let home = Self {
            label: own.map_or_else(|| format!("{LABEL}{cluster}"), |(_, it)| it.label.clone()),
            line,
            turn: turn.unwrap_or(0).into(),
            place: place_mark(&suffix),
            is_original: line.shift() == 0,
            earlier_hosts: own.filter(|(it, _)| it.is_an_earlier_releases()).map(|(_, it)| it.labelled_hosts),
            storage: volume.open(&suffix),
            is_marked: false.into(),
            adopting: Mutex::default(),
            volume,
            suffix,
        };
        if let Err(error) = home.marked() {
            tracing::warn!(%error, "cannot note on the disk which cluster it serves, so it takes no writes yet");
        }
        Ok(home)
    }

    /// Whether an earlier release served it, with first hosts that are all among these machines. Such a release's catalog
    /// names no hosts, so only their hash can show that none has been left out.
    pub(crate) fn had_hosts_among(&self, machines: &[Address], etcd_name: Option<&str>) -> bool {
        let machines = || machines.iter().unique().take(MOST_CANDIDATES).cloned();
        let mut lists = (1..=5).flat_map(|hosts| machines().permutations(hosts));
        self.earlier_hosts.is_some_and(|hash| lists.any(|it| ClusterId::of(&it, etcd_name).0 >> 32 == hash))
    }

    /// That of the folder which it serves.
    pub(crate) fn name(&self) -> String {
        self.name_of(&self.suffix)
    }

    pub(super) fn name_of(&self, suffix: &str) -> String {
        self.volume.name_of(suffix)
    }

    pub(super) fn folders(&self) -> io::Result<Vec<SavedFolder>> {
        let mut folders = SavedFolder::all_on(&*self.volume)?;
        folders
            .iter_mut()
            .filter(|it| it.suffix != self.suffix)
            .for_each(SavedFolder::pass_over_failing_files);
        Ok(folders)
    }

    /// An operator may remove a folder that has been named as another, so it must not be served after a restart.
    pub(super) fn outrank(&self, other: &SavedFolder) -> io::Result<()> {
        let marks = other.marks.as_ref().filter(|it| it.cluster == self.line.cluster());
        let Some(turn) = marks.map(|it| it.turn.saturating_add(1)) else { return Ok(()) };
        if turn > self.turn.load(SeqCst) {
            self.put(&self.line.mark(turn), &[])?;
            self.turn.fetch_max(turn, SeqCst);
        }
        Ok(())
    }

    fn served(&self) -> String {
        self.line.mark(self.turn.load(SeqCst))
    }

    /// It lists none of their files.
    pub(crate) fn other_suffixes(&self) -> io::Result<BTreeSet<String>> {
        Ok(self.volume.suffixes()?.into_iter().filter(|it| *it != self.suffix).collect())
    }

    pub(super) fn other_folders(&self) -> io::Result<impl Iterator<Item = SavedFolder>> {
        Ok(self.folders()?.into_iter().filter(|it| it.suffix != self.suffix))
    }

    pub(super) fn link(&self, from: &SavedFolder, names: &[String]) -> io::Result<()> {
        self.marked().and_then(|_| self.volume.link(&from.suffix, &self.suffix, names))
    }

    /// The names under which both have the very same bytes, intact or not.
    pub(super) fn twins_in(&self, other: &SavedFolder) -> io::Result<BTreeSet<String>> {
        let (own, theirs) = (self.volume.identities(&self.suffix)?, self.volume.identities(&other.suffix)?);
        Ok(theirs.into_iter().filter(|(name, it)| own.get(name) == Some(it)).map(|(name, _)| name).collect())
    }

    fn marked(&self) -> io::Result<&dyn Storage> {
        if !self.is_marked.load(SeqCst) {
            let names = self.storage.list()?;
            let renew = |mark: &String, is_of_its_kind: fn(&str) -> bool| {
                if names.contains(mark) || self.storage.put(mark, &[]).is_ok() {
                    let stale = names.iter().filter(|it| *it != mark && is_of_its_kind(it));
                    stale.for_each(|name| _ = self.storage.delete(name));
                }
            };
            renew(&self.served(), |it| parse_served(it).is_some());
            renew(&self.place, is_place_mark);
            if !names.contains(&self.label) {
                self.storage.put(&self.label, &[])?;
            }
            self.is_marked.store(true, SeqCst);
        }
        Ok(&*self.storage)
    }
}

impl Storage for Home {
    fn put(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        self.marked()?.put(name, bytes)
    }

    fn put_parcel(&self, name: &str, parcel: &Parcel) -> io::Result<()> {
        self.marked()?.put_parcel(name, parcel)
    }

    fn move_file(&self, from: &str, to: &str) -> io::Result<()> {
        self.marked()?.move_file(from, to)
    }

    fn try_space(&self, bytes: usize) -> io::Result<()> {
        self.marked()?.try_space(bytes)
    }

    /// This is how a full disk gets the room for its marks.
    fn delete(&self, name: &str) -> io::Result<()> {
        self.storage.delete(name)
    }

    fn get(&self, name: &str) -> io::Result<Bytes> {
        self.storage.get(name)
    }

    fn open_file(&self, name: &str) -> io::Result<Box<dyn io::Read + Send>> {
        self.storage.open_file(name)
    }

    fn get_start(&self, name: &str, bytes: usize) -> io::Result<Bytes> {
        self.storage.get_start(name, bytes)
    }

    /// A mark may vanish under a living agent like any other file, and is then made again.
    fn list(&self) -> io::Result<Vec<String>> {
        let names = self.storage.list()?;
        if ![&self.label, &self.served(), &self.place].into_iter().all(|mark| names.contains(mark))
            && self.is_marked.swap(false, SeqCst)
        {
            self.marked().ok();
        }
        Ok(names)
    }

    fn list_of(&self, runs: &[Option<RunId>]) -> io::Result<Vec<String>> {
        if runs.contains(&None) && self.get(&self.label).is_err() {
            return self.list();
        }
        self.storage.list_of(runs)
    }

    fn evict(&self, name: &str) {
        self.storage.evict(name)
    }

    fn note_check(&self, name: &str, is_intact: bool) {
        self.storage.note_check(name, is_intact)
    }

    fn vouches_for(&self, name: &str) -> bool {
        self.storage.vouches_for(name)
    }

    fn longest_vouched(&self) -> std::time::Duration {
        self.storage.longest_vouched()
    }

    fn last_check(&self, name: &str) -> Option<bool> {
        self.storage.last_check(name)
    }
}
