//! The folder of the agent's own cluster.

use std::collections::BTreeSet;
use std::io;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use tidewarp_catalog::Item;
use tidewarp_checkpoint::{Address, Parcel, PieceStore, RunId, Storage, Tombstone};
use tidewarp_messages::Title;

use super::folder::{
    ADOPTIONS_OF, DEAD_OF, HOSTS_OF, RECORD_OF, generation_named, shows_a_run, turn_mark, unused_suffix,
};
use super::loans;
use super::uniting::{add_segment, unite};
use super::{Descent, Generation, Loan, SavedFolder, Seat, Tenant, Volume, half_moved};
use crate::os::SharedStorage;

/// A disk that takes this much has room for a loan's links.
const TRIAL_BYTES: usize = 64 << 10;

/// It takes no other file until it has its marks. An agent must start on a disk that takes none even so, since that may
/// hold the last copy of something.
pub(crate) struct Home {
    seat: Seat,
    first_hosts: Vec<Address>,
    volume: Arc<dyn Volume>,
    pub(super) suffix: String,
    storage: SharedStorage,
    turn: u32,
    /// Whether its loans were put off, since the disk took no writes.
    awaits_room: bool,
    is_marked: AtomicBool,
    has_history: AtomicBool,
    has_had_record: AtomicBool,
    has_adopted: AtomicBool,
    dead: Mutex<BTreeSet<Address>>,
    /// Held while `dead` is written, so that a disk which hangs keeps nobody from reading it.
    noting_dead: Mutex<()>,
    /// Held from the first write of an adoption until the agent has been told of them.
    pub(super) adopting: Mutex<()>,
}

impl Home {
    pub(crate) fn open(volume: Arc<dyn Volume>, mut seat: Seat, first_hosts: &[Address]) -> io::Result<Self> {
        let (folders, latest) = (SavedFolder::all_on(&*volume)?, seat.descent.latest);
        let marked =
            folders.iter().filter(|it| it.descent.as_ref().is_some_and(|it| it.latest.id == latest.id));
        seat.admitted.extend(marked.map(|it| it.suffix.clone()));
        let mut own = Vec::from_iter(folders.iter().filter(|it| seat.admitted.contains(&it.suffix)));
        let shows =
            |test: &dyn Fn(&str) -> bool| own.iter().flat_map(|it| &it.names).any(|it| test(it)).into();
        let has_history = own.iter().any(|it| it.has_history()).into();
        let has_had_record = shows(&|it| it == note(RECORD_OF, latest));
        let has_adopted = shows(&|it| it == note(ADOPTIONS_OF, latest));
        for folder in &own {
            half_moved::separate(&*volume, folder)?;
            if let Some(Err(error)) = folder.translation.as_ref().map(|it| it.apply()) {
                tracing::warn!(%error, "cannot convert the runs in format 0, and will try again at the next start");
            }
        }
        let has_interims_record = own.iter().any(|it| {
            it.marks(RECORD_OF).next().is_some() && it.tenant().is_some_and(|it| it.is_any_interim())
        });
        own.sort_by_cached_key(|it| {
            (it.has_history(), it.names.iter().filter(|it| generation_named(it).is_none()).count())
        });
        let others = folders.iter().filter(|it| it.owner.is_some() && !seat.admitted.contains(&it.suffix));
        let turn = others
            .map(|it| it.turn().saturating_add(1))
            .chain(own.last().map(|it| it.turn()))
            .max()
            .unwrap_or(0);
        let suffix =
            own.pop().map_or_else(|| unused_suffix(&folders, latest.cluster), |it| it.suffix.clone());
        volume.remove_half_written(&suffix);
        let (storage, first_hosts, is_marked) = (volume.open(&suffix), first_hosts.into(), false.into());
        let dead =
            Some(note(DEAD_OF, latest)).filter(|name| folders.iter().any(|it| it.names.contains(name)));
        let dead = dead.and_then(|name| PieceStore(&*storage).read_checked(&name).ok()).unwrap_or_default();
        let mut home = Self {
            seat,
            first_hosts,
            volume,
            suffix,
            storage,
            turn,
            awaits_room: false,
            is_marked,
            has_history,
            has_had_record,
            has_adopted,
            dead: Mutex::new(String::from_utf8_lossy(&dead).lines().map(Into::into).collect()),
            noting_dead: Mutex::default(),
            adopting: Mutex::default(),
        };
        if let Err(error) = home.marked() {
            tracing::warn!(%error, "cannot note on the disk which cluster it serves, so it takes no writes yet");
        }
        // Nothing else will show that the record in the operator's etcd is this generation's to replace.
        if has_interims_record {
            home.note_record().ok();
        }
        for other in own {
            if let Err(error) = home.marked().and_then(|_| unite(&*home.volume, &other.suffix, &home.suffix))
            {
                tracing::warn!(%error, "cannot unite this cluster's two folders");
            }
        }
        if !home.seat.loans.is_empty()
            && let Err(error) =
                home.marked().and_then(|_| loans::borrow(&*home.volume, home.loans(), &home.suffix))
        {
            tracing::warn!(%error, "cannot take this cluster's files from the machine's other folders");
            // Each try restarts the agent, so there is another only for a fault whose end can be seen.
            if home.try_space(TRIAL_BYTES).is_err() {
                home.seat.loans.clear();
                home.awaits_room = true;
            }
        }
        // Only after the marks, or they would pass for the deletions of the folder's last cluster. If this fails, the
        // catalog brings them later.
        let missed = home.seat.missed.iter().map(|&run| Item::Deleted(Tombstone { run, copies: 1 }));
        add_segment(&home, missed.collect()).ok();
        Ok(home)
    }

    pub(crate) fn descent(&self) -> &Descent {
        &self.seat.descent
    }

    pub(crate) fn has_admitted(&self, suffix: &str) -> bool {
        suffix == self.suffix || self.seat.admitted.contains(suffix)
    }

    pub(crate) fn loans(&self) -> &BTreeSet<Loan> {
        &self.seat.loans
    }

    pub(crate) fn would_gain_by(&self, loans: &BTreeSet<Loan>) -> io::Result<bool> {
        if self.awaits_room {
            self.try_space(TRIAL_BYTES)?;
        }
        Ok(!loans::lacking(&*self.volume, loans, self)?.is_empty())
    }

    pub(crate) fn has_history(&self) -> bool {
        self.has_history.load(SeqCst)
    }

    /// With its suffix.
    pub(crate) fn tenant(&self, is_confirmed: bool) -> (String, Tenant) {
        let (descent, hosts) = (self.descent().clone(), self.first_hosts.clone());
        (
            self.suffix.clone(),
            Tenant {
                descent,
                has_adopted: self.has_adopted.load(SeqCst),
                has_history: self.has_history(),
                hosts,
                turn: self.turn,
                is_confirmed,
                is_vouched_for: false,
            },
        )
    }

    /// As far as this disk alone shows it.
    pub(crate) fn title(&self) -> Title {
        let is_first = self.descent().latest.number == 0;
        Title {
            ancestors: self.descent().ancestors().collect(),
            forerunners: BTreeSet::new(),
            is_confirmed: false,
            may_be_outdated: is_first && !self.has_history(),
            // A first generation has no runs but its own.
            has_had_record: self.has_had_record.load(SeqCst) || (is_first && self.has_history()),
        }
    }

    /// The name in the operator's etcd is this generation's from now on, even if another cluster takes it meanwhile.
    pub(crate) fn note_record(&self) -> io::Result<()> {
        if self.has_had_record.swap(true, SeqCst) {
            return Ok(());
        }
        self.put(&note(RECORD_OF, self.descent().latest), &[])
    }

    /// The first hosts that were declared dead, and have not been heard since.
    pub(crate) fn dead(&self) -> BTreeSet<Address> {
        self.dead.lock().unwrap().clone()
    }

    pub(crate) fn note_dead(&self, declared: &[Address], heard: &[Address]) -> io::Result<()> {
        let _turn = self.noting_dead.lock().unwrap();
        let mut dead = self.dead();
        dead.extend(declared.iter().cloned());
        dead.retain(|host| self.first_hosts.contains(host) && !heard.contains(host));
        self.dead.lock().unwrap().clone_from(&dead);
        let name = note(DEAD_OF, self.descent().latest);
        match dead.is_empty() {
            true => self.delete(&name),
            false => PieceStore(self).keep_checked(&name, Vec::from_iter(dead).join("\n").into()),
        }
    }

    pub(super) fn folders(&self) -> io::Result<Vec<SavedFolder>> {
        SavedFolder::all_on(&*self.volume)
    }

    pub(super) fn other_folders(&self) -> io::Result<impl Iterator<Item = SavedFolder>> {
        Ok(self.folders()?.into_iter().filter(|it| it.suffix != self.suffix))
    }

    pub(super) fn link(&self, from: &SavedFolder, names: &[String]) -> io::Result<()> {
        if !self.has_adopted.load(SeqCst) {
            self.put(&note(ADOPTIONS_OF, self.descent().latest), &[])?;
            self.has_adopted.store(true, SeqCst);
        }
        self.marked().and_then(|_| self.volume.link(&from.suffix, &self.suffix, names))
    }

    /// It may be cut short at any point, and then leaves the folder in one of the cluster's earlier generations.
    fn marked(&self) -> io::Result<&dyn Storage> {
        if !self.is_marked.load(SeqCst) {
            let (names, marks, id) = (self.storage.list()?, self.descent().marks(), self.descent().latest.id);
            marks.iter().filter(|it| !names.contains(it)).try_for_each(|it| self.storage.put(it, &[]))?;
            let is_stale = |name: &&String| match Generation::parse(name) {
                Some(_) => !marks.contains(name),
                None => generation_named(name).is_some_and(|other| other != id),
            };
            names.iter().filter(is_stale).try_for_each(|name| self.storage.delete(name))?;
            // Without this, a change of hosts makes an offshoot. Any one host's copy will do.
            let (store, hosts) = (PieceStore(&*self.storage), format!("{HOSTS_OF}{id}"));
            if !names.contains(&hosts) || store.read_checked(&hosts).is_err() {
                store.keep_checked(&hosts, self.first_hosts.join("\n").into()).ok();
            }
            let turn = turn_mark(self.turn, id);
            if self.turn > 0 && !names.contains(&turn) {
                self.storage.put(&turn, &[]).ok();
            }
            self.is_marked.store(true, SeqCst);
        }
        Ok(&*self.storage)
    }
}

fn note(kind: &str, generation: Generation) -> String {
    format!("{kind}{}", generation.id)
}

impl Storage for Home {
    fn put(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        self.marked()?.put(name, bytes)?;
        if !self.has_history() && shows_a_run(&*self.storage, name) {
            self.has_history.store(true, SeqCst);
        }
        Ok(())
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
        if !self.descent().marks().iter().all(|it| names.contains(it)) && self.is_marked.swap(false, SeqCst) {
            self.marked().ok();
        }
        Ok(names)
    }

    fn list_of(&self, runs: &[Option<RunId>]) -> io::Result<Vec<String>> {
        if runs.contains(&None) && self.get(&self.descent().latest.mark()).is_err() {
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
