//! Takes in another cluster's runs, so that a crash leaves each either wholly adopted or still foreign.
//!
//! 1. Every machine links its pieces, which shows the cluster nothing, and says what its folder knows of the runs.
//! 2. That is merged into one entry for each run. The machine with its furthest manifest takes the entry and its manifests in one step.
//! 3. The other machines take them too, which only adds copies.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::time::Instant;

use futures_util::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tidewarp_agent::Saved;
use tidewarp_catalog::files::{self, Stored};
use tidewarp_catalog::{Catalog, Item};
use tidewarp_checkpoint::{
    Address, CheckpointId, FileId, ManifestSummary, Outcome, PieceStore, RunId, Share, Storage, StoreError,
};

use super::foreign::LONGEST_READING;
use super::{ForeignCopy, Home, Owner};

/// An [`Order`] whose manifests are being linked. It takes effect for a run once the catalog has that.
const UNDER_WAY: &str = "adoption-under-way";
const MOST_ASKED_AT_ONCE: usize = 32;
/// Half of what an agent takes in such a request.
const MOST_BYTES_OF_ENTRIES: usize = 512 << 10;

/// From the coordinator to a machine.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Order {
    pub from: Owner,
    /// Each with its scenario.
    pub runs: BTreeMap<RunId, u64>,
    /// What the catalog is to gain. With `None`, only pieces are linked.
    pub entries: Option<Vec<Item>>,
}

/// What one machine's folders know of an order's runs.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Account {
    entries: Vec<Item>,
    manifests: Vec<ManifestSummary>,
    /// The manifests whose reads failed.
    in_doubt: Vec<(RunId, CheckpointId)>,
}

impl Order {
    /// Has all the machines obey it, since one that has no file of a run may know of its cancel.
    /// The runs that are not `new` keep the entries that the cluster has, and gain only commands.
    /// Gives the runs that stay foreign, each with a machine that cannot read a manifest which no other has.
    pub(crate) async fn carry_out<E, F: Future<Output = Result<Account, E>>>(
        self,
        new: BTreeSet<RunId>,
        machines: Vec<Address>,
        give: impl Fn(Address, Self) -> F,
    ) -> Result<Vec<(RunId, Address)>, E> {
        let give_all = |orders: Vec<(Address, Self)>| {
            let answers = stream::iter(orders).map(|(machine, order)| give(machine, order));
            answers.buffered(MOST_ASKED_AT_ONCE).try_collect::<Vec<_>>()
        };
        let accounts = give_all(machines.iter().map(|it| (it.clone(), self.clone())).collect()).await?;
        let mut catalog = Catalog::from_iter(accounts.iter().flat_map(|it| it.entries.clone()));
        let mut rounds = [BTreeMap::<_, Vec<_>>::new(), BTreeMap::new()];
        let mut left_out = Vec::new();
        for (&run, &scenario) in &self.runs {
            // A disk that cannot read one of the run's manifests gives only its pieces.
            let doubts =
                |it: &Account| Vec::from_iter(it.in_doubt.iter().filter(|it| it.0 == run).map(|it| it.1));
            let (sound, failing): (Vec<_>, Vec<_>) =
                machines.iter().zip(&accounts).partition(|(_, it)| doubts(it).is_empty());
            let of_run = |it: &Account| {
                Vec::from_iter(it.manifests.iter().filter(|it| it.history.run == run).cloned())
            };
            let disks = Vec::from_iter(sound.iter().map(|(_, it)| of_run(it)));
            let is_spare =
                |id| disks.iter().flatten().any(|it| it.id == id || it.outcome == Outcome::Finished);
            let all_of = |it| of_run(it).into_iter().map(|it| it.id).chain(doubts(it));
            if let Some((machine, _)) = failing.iter().find(|(_, it)| !all_of(it).all(is_spare)) {
                left_out.push((run, Address::clone(machine)));
                continue;
            }
            let found = tidewarp_coordinator::entry_on(&disks, catalog.entry(run));
            found.into_iter().for_each(|it| _ = catalog.merge(&it.into()));
            let item = match new.contains(&run) {
                true => catalog.entry(run).cloned().map(Item::from),
                false => Some(Item::CalledOff(run, catalog.decisions(run).into())),
            };
            let published = catalog.entry(run).map(|it| it.manifest);
            let reach = |disk: &[ManifestSummary]| {
                (disk.iter().map(|it| it.gvt).max(), disk.iter().any(|it| Some(it.id) == published))
            };
            let mut holders = Vec::from_iter(sound.iter().map(|it| it.0).zip(&disks));
            holders.sort_by_key(|(_, disk)| std::cmp::Reverse(reach(disk)));
            // Some machine must take the entry or the commands of a run of which no intact manifest has come.
            holders.truncate(disks.iter().filter(|it| !it.is_empty()).count().max(item.is_some().into()));
            for (rank, (machine, _)) in holders.into_iter().enumerate() {
                rounds[rank.min(1)].entry(machine.clone()).or_default().push((run, scenario, item.clone()));
            }
        }
        for round in rounds {
            let orders = round.into_iter().flat_map(|(machine, runs)| {
                Self::to_enter(self.from, runs).into_iter().map(move |order| (machine.clone(), order))
            });
            give_all(orders.collect()).await?;
        }
        Ok(left_out)
    }

    /// As few as fit the bodies of requests. Each run comes with its scenario, and what the catalog is to gain.
    pub(super) fn to_enter(from: Owner, runs: Vec<(RunId, u64, Option<Item>)>) -> Vec<Self> {
        let (mut orders, mut room) = (Vec::new(), 0);
        for (run, scenario, item) in runs {
            let bytes = postcard::experimental::serialized_size(&item).expect("plain data always encodes");
            if bytes > room {
                orders.push(Self { from, runs: BTreeMap::new(), entries: Some(Vec::new()) });
                room = MOST_BYTES_OF_ENTRIES;
            }
            room = room.saturating_sub(bytes);
            let order = orders.last_mut().expect("there is no room until there is one");
            order.runs.insert(run, scenario);
            order.entries.get_or_insert_default().extend(item);
        }
        orders
    }
}

impl Home {
    /// It gives `tell` what the disk may have gained before anyone can see that it has, even if it fails.
    pub(crate) fn obey(
        &self,
        order: &Order,
        machine: &Address,
        tell: impl FnOnce(Saved),
    ) -> io::Result<Account> {
        let (_turn, mut gained) = (self.adopting.lock().unwrap(), Saved::default());
        let account = self.take(order, machine, &mut gained);
        if !gained.runs.with_pieces.is_empty() || !gained.catalog.catalog.is_empty() {
            tell(gained);
        }
        account
    }

    /// For when the agent starts, and has yet to read its disk.
    pub(crate) fn finish_adoption(&self, machine: &Address) -> io::Result<()> {
        let note = match PieceStore(self).read_checked(UNDER_WAY) {
            Ok(note) => note,
            Err(StoreError::Io(error)) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
            Err(error) => return Err(io::Error::other(error)),
        };
        let (mut order, catalog) = (serde_json::from_slice::<Order>(&note)?, files::read(self)?.catalog);
        order
            .runs
            .retain(|&run, scenario| catalog.entry(run).is_some_and(|it| it.history.scenario == *scenario));
        self.obey(&order, machine, drop).map(drop)
    }

    fn take(&self, order: &Order, machine: &Address, gained: &mut Saved) -> io::Result<Account> {
        let (mut account, mut manifests) = (Account::default(), Vec::new());
        let (present, mut shares) = (BTreeSet::from_iter(self.list()?), Vec::new());
        // A file of the home is replaced only if it is damaged, and the other is not.
        let link = |folder: &super::SavedFolder, files: Vec<FileId>| {
            let names = files.iter().map(ToString::to_string);
            let (copied, linked): (Vec<_>, Vec<_>) =
                names.partition(|name| folder.translation.is_some() || present.contains(name));
            copied.iter().try_for_each(|name| self.put(name, &folder.storage.get(name)?))?;
            self.link(folder, &linked)
        };
        for mut folder in self.other_folders()?.filter(|folder| folder.owner == order.from) {
            let (copies, catalog) = (
                ForeignCopy::all_in(&mut folder, self, &order.runs, Instant::now() + LONGEST_READING)?,
                folder.catalog()?,
            );
            account
                .in_doubt
                .extend(copies.iter().flat_map(|copy| copy.in_doubt.iter().map(|&id| (copy.run, id))));
            // That may be the cancel of a run which this disk had yet to list.
            let items = order.runs.iter().filter_map(|(&run, &scenario)| {
                catalog.get(run).filter(|it| it.entry().is_none_or(|it| it.history.scenario == scenario))
            });
            account.entries.extend(items.cloned());
            gained.runs.with_pieces.extend(copies.iter().map(|it| it.run));
            shares.extend(copies.iter().flat_map(|it| &it.manifests).map(|it| Share::of(it, machine)));
            let lacking = copies.into_iter().flat_map(|it| it.lacking);
            let (own_manifests, pieces) = lacking.partition(|it| matches!(it, FileId::Manifest(..)));
            link(&folder, pieces)?;
            manifests.push((folder, own_manifests));
        }
        account.manifests.extend(shares.iter().map(|it| it.manifest.clone()));
        let Some(entries) = &order.entries else { return Ok(account) };
        if let Some((run, _)) = account.in_doubt.first() {
            return Err(io::Error::other(format!("a manifest of run {run} cannot be read")));
        }

        gained.runs.epoch = account.manifests.iter().map(|it| it.id.epoch).max().unwrap_or_default();
        PieceStore(self).keep_epoch(gained.runs.epoch)?;
        let note = Order { entries: Some(Vec::new()), ..order.clone() };
        PieceStore(self).keep_checked(UNDER_WAY, serde_json::to_vec(&note)?)?;
        let mut catalog = Stored { catalog: entries.iter().cloned().collect(), ..Stored::default() };
        catalog.segments = files::write(self, catalog.clone(), entries.iter().map(Item::run).collect())?;
        manifests.into_iter().try_for_each(|(folder, files)| link(&folder, files))?;
        (gained.catalog, gained.runs.shares) = (catalog, shares);
        self.delete(UNDER_WAY).map(|()| account)
    }
}
