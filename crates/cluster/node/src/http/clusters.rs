//! Keeps apart clusters that have the same credentials, and so the same token.

use std::collections::BTreeSet;
use std::io;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use axum::Json;
use axum::extract::{Path, Query, Request, State};
use axum::http::HeaderValue;
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;
use futures_util::{StreamExt, stream};
use serde::Deserialize;
use tidewarp_api::CLUSTER_HEADER;
use tidewarp_checkpoint::{Address, EpochId, HistoryId, Lineage, RunId, Storage, Tombstone, Tombstones};
use tidewarp_format::TOMBSTONES;
use tidewarp_protocol::{AgentInput, Brought, Census, Entry, Findings, Inquiry, Record};
use tokio::time::{sleep, timeout};

use super::{Api, Failure, Shared};
use crate::agent::moved_disk::{self, Origin, Past};
use crate::agent::{ClusterId, FIRST_HOSTS, brought_runs};

const MOST_ASKED_AT_ONCE: usize = 32;
const ANSWER_LIMIT: Duration = Duration::from_secs(2);
/// For the holders of a listed run that is about to be destroyed, which is rare.
const HOLDERS_LIMIT: Duration = Duration::from_secs(10);
/// The machines that are asked were up a moment ago, so only one that has just failed makes it last this long.
const LONGEST_INQUIRY: Duration = Duration::from_secs(15);
const ASKING_INTERVAL: Duration = Duration::from_millis(250);
const SETTLING_INTERVAL: Duration = Duration::from_secs(1);
/// How often a disk that takes no writes is tried again.
const NOTING_INTERVAL: Duration = Duration::from_secs(2);

/// A request that names another cluster was meant for an agent that had this address before.
pub(super) async fn demand_own(State(api): Shared, request: Request, next: Next) -> Response {
    let own = HeaderValue::try_from(api.context.identity.cluster.to_string()).expect("it is hexadecimal");
    let mut response = if request.headers().get(CLUSTER_HEADER).is_some_and(|named| *named != own) {
        Failure::unsure("this agent is of another cluster").into_response()
    } else {
        next.run(request).await
    };
    response.headers_mut().insert(CLUSTER_HEADER, own);
    response
}

fn parse_cluster(name: &str) -> Result<ClusterId, Failure> {
    ClusterId::parse(name).ok_or_else(|| Failure::not_found("there is no such cluster"))
}

pub(super) async fn tombstones_set_aside(
    State(api): Shared,
    Path(cluster): Path<String>,
) -> Result<Vec<u8>, Failure> {
    let cluster = parse_cluster(&cluster)?;
    let read = api.on_disk(move |disk| moved_disk::tombstones_set_aside(disk, cluster));
    let tombstones = read.await.map_err(Failure::unsure)?;
    Ok(TOMBSTONES.pack(&Vec::from_iter(tombstones.iter())))
}

pub(super) async fn origin(State(api): Shared) -> Result<Json<Option<Origin>>, Failure> {
    if api.has_stray_disk.load(Relaxed) {
        return Ok(Json(None));
    }
    let cluster = api.context.identity.cluster;
    api.on_disk(move |disk| moved_disk::origin(disk, cluster)).await.map(Json).map_err(Failure::unsure)
}

#[derive(Deserialize)]
pub(super) struct Waited {
    /// Lineages, with commas between.
    #[serde(default)]
    under: String,
}

pub(super) async fn is_native(
    State(api): Shared,
    Path(other): Path<String>,
    Query(waited): Query<Waited>,
) -> Result<Json<bool>, Failure> {
    let (cluster, other) = (api.context.identity.cluster, parse_cluster(&other)?);
    let record =
        timeout(ASKING_INTERVAL, api.record()).await.ok().and_then(Result::ok).map(|it| it.lineage());
    let later = waited.under.split(',').filter_map(|it| it.parse().ok()).chain(record).collect();
    api.on_disk(move |disk| moved_disk::is_native(disk, cluster, other, &later))
        .await
        .map(Json)
        .map_err(Failure::unsure)
}

/// The disks that came with this one.
#[derive(Default)]
struct Fellows {
    deleted: Tombstones,
    /// Whether some have served this cluster before. They are then all of the first hosts'.
    are_back: bool,
    waited_under: BTreeSet<Lineage>,
}

impl Api {
    /// If this cluster is the disk's former one under other hosts, that one's deletions hold here.
    pub(super) async fn inherit_deletions(&self, origin: Origin, past: Past) {
        let former = origin.cluster;
        let fellows = if origin.is_inherited {
            Some(Fellows { are_back: origin.is_back, ..Fellows::default() })
        } else if let Some(fellows) = self.await_fellows(&origin, &past).await {
            Some(fellows)
        } else {
            self.has_the_record_of(former).await.then(Fellows::default)
        };
        let Some(Fellows { deleted: theirs, are_back, mut waited_under }) = fellows else {
            self.has_stray_disk.store(true, Relaxed);
            while self.on_disk(move |disk| moved_disk::forget_origin(disk, former)).await.is_err() {
                sleep(NOTING_INTERVAL).await;
            }
            return;
        };
        let deleted: Tombstones = loop {
            match self.on_disk(move |disk| moved_disk::tombstones_set_aside(disk, former)).await {
                Ok(own) => break own.iter().chain(theirs.iter()).collect(),
                Err(_) => sleep(ASKING_INTERVAL).await,
            }
        };
        self.held_back.send_replace(deleted.clone());
        waited_under.extend(self.on_disk(moved_disk::waited_under).await.unwrap_or(origin.waited_under));
        let is_upgrade = former.lineage().is_some()
            && !past.had_other_address
            && (origin.is_inherited
                || timeout(ANSWER_LIMIT, self.await_a_native_host(former, &waited_under)).await != Ok(true));
        let deleted = match () {
            () if are_back => deleted,
            () if is_upgrade
                && !origin.is_inherited
                && past.runs.is_empty()
                && !self.has_the_record_of(former).await =>
            {
                self.sparing_runs_of_strangers(former, deleted, &past).await
            }
            () if is_upgrade => self.sparing_later_runs(former, deleted, &past, &waited_under).await,
            () => self.sparing_listed_runs(deleted, &past).await,
        };
        self.context.agent.tell(AgentInput::Inherited(deleted.clone())).await;
        self.held_back.send_replace(Tombstones::default());
        // If the disk fails to note this, the others are asked again at the next start.
        if !origin.is_inherited {
            self.on_disk(move |disk| moved_disk::become_heir(disk, former, &deleted)).await.ok();
        }
        if is_upgrade && !origin.is_inherited {
            self.settle_at_once(&past).await;
        }
    }

    /// The disk has never left, so an upgrade need not wait for a host that is down.
    async fn settle_at_once(&self, past: &Past) {
        let record = self.await_record(|_| true).await;
        let is_shadowed = |own: &HistoryId| record.entry(own.run).is_some_and(|entry| entry.history != *own);
        self.settle_with(past.runs.iter().copied().filter(is_shadowed).collect()).await;
    }

    /// Only its runs could show that an unlabelled disk served here. So it spares what is listed, as one that has moved does,
    /// but at no time a run that was submitted under its own record.
    async fn sparing_runs_of_strangers(
        &self,
        former: ClusterId,
        deleted: Tombstones,
        past: &Past,
    ) -> Tombstones {
        let own = async || {
            let (record, mut own) = (self.await_record(|_| true).await, Vec::new());
            for (tombstone, entry) in deleted.iter().filter_map(|it| Some((it, record.entry(it.run)?))) {
                let submitted_in = self.submitted_in(entry).await;
                own.extend(submitted_in.filter(|it| Some(it.lineage) == former.lineage()).map(|_| tombstone));
            }
            Tombstones::from_iter(own)
        };
        let meanwhile = async {
            loop {
                self.context.agent.tell(AgentInput::Inherited(own().await)).await;
                sleep(SETTLING_INTERVAL).await;
            }
        };
        let unlisted = tokio::select! {
            unlisted = self.sparing_listed_runs(deleted.clone(), past) => unlisted,
            never = meanwhile => never,
        };
        unlisted.iter().chain(own().await.iter()).collect()
    }

    async fn submitted_in(&self, entry: &Entry) -> Option<EpochId> {
        Some(self.manifest(entry.run(), entry.manifest).await.ok()?.submitted_in)
    }

    /// An id whose deletion may yet turn out to hold here must not be given to a new run.
    pub(super) async fn refuse_if_held_back(&self, run: RunId) -> Result<(), Failure> {
        let is_held_back = self.held_back.borrow().contains(run);
        if is_held_back && self.record().await?.entry(run).is_none() {
            return Err(Failure::unsure(
                "a run with this id may have been deleted; some host has yet to be heard",
            ));
        }
        Ok(())
    }

    /// The other hosts may have served this cluster before the disks came, and have runs of their own with those ids.
    /// A machine that was left behind has none, and may never be heard.
    async fn sparing_listed_runs(&self, deleted: Tombstones, past: &Past) -> Tombstones {
        let was_left_behind =
            |it: &Address| past.machines.contains(it) && !self.context.identity.hosts.contains(it);
        let has_heard_all = |record: &Record| match &record.census {
            Census::Complete => true,
            Census::Incomplete { unheard } => !unheard.is_empty() && unheard.iter().all(was_left_behind),
            Census::NotTaken => false,
        };
        let record = self.await_record(has_heard_all).await;
        deleted.iter().filter(|it| record.entry(it.run).is_none()).collect()
    }

    /// A record that lists a run which was submitted under it has never deleted that. A cluster that the earlier build ran
    /// from a copy of the disk has. Nor has the disk's own record deleted a run that a later one took, or that is at home here.
    async fn sparing_later_runs(
        &self,
        former: ClusterId,
        deleted: Tombstones,
        past: &Past,
        waited_under: &BTreeSet<Lineage>,
    ) -> Tombstones {
        let (record, mut inherited) = (self.await_record(|_| true).await, Tombstones::default());
        let is_later = |it: EpochId| {
            it.lineage == record.lineage()
                || waited_under.contains(&it.lineage)
                || (it.lineage != past.epoch.lineage && it.number > past.epoch.number)
        };
        for tombstone in deleted.iter() {
            let is_spared = match record.entry(tombstone.run) {
                Some(entry) => {
                    is_later(self.submitted_in(entry).await.unwrap_or(entry.decided_in))
                        || timeout(HOLDERS_LIMIT, self.has_native_holder(entry, former, waited_under)).await
                            == Ok(true)
                }
                None => false,
            };
            if !is_spared {
                inherited.insert(tombstone);
            }
        }
        inherited
    }

    async fn await_record(&self, is_wanted: impl Fn(&Record) -> bool) -> Record {
        loop {
            match self.record().await {
                Ok(record) if is_wanted(&record) => return record,
                _ => sleep(ASKING_INTERVAL).await,
            }
        }
    }

    /// Whether one of the first hosts was at home here without these disks, and so may have runs that they never knew.
    async fn await_a_native_host(&self, former: ClusterId, waited_under: &BTreeSet<Lineage>) -> bool {
        let identity = &self.context.identity;
        let others = identity.hosts.iter().take(FIRST_HOSTS).filter(|&host| *host != identity.address);
        let is_native = |host| self.ask_if_native(host, former, waited_under);
        FuturesUnordered::from_iter(others.map(is_native)).any(std::future::ready).await
    }

    /// The same of the other machines that hold a run. One that an earlier build left under the run's own record may only
    /// have missed the deletion, so it needs a run of another record to show.
    async fn has_native_holder(
        &self,
        entry: &Entry,
        former: ClusterId,
        waited_under: &BTreeSet<Lineage>,
    ) -> bool {
        let Ok(manifest) = self.manifest(entry.run(), entry.manifest).await else { return false };
        let mut holders = BTreeSet::from_iter(manifest.pieces().flat_map(|piece| &piece.holders));
        holders.retain(|&it| !self.context.identity.hosts.iter().take(FIRST_HOSTS).any(|host| host == it));
        let runs_own = ClusterId::unlabelled(manifest.submitted_in.lineage);
        let with_its_own = waited_under.iter().copied().chain([manifest.submitted_in.lineage]).collect();
        let is_native = async |holder| {
            self.ask_if_native(holder, former, waited_under).await
                && (self.ask_if_native(holder, runs_own, waited_under).await
                    || self.ask_if_native(holder, former, &with_its_own).await)
        };
        FuturesUnordered::from_iter(holders.into_iter().map(is_native)).any(std::future::ready).await
    }

    async fn ask_if_native(
        &self,
        machine: &Address,
        other: ClusterId,
        waited_under: &BTreeSet<Lineage>,
    ) -> bool {
        let waited_under = Vec::from_iter(waited_under.iter().map(Lineage::to_string)).join(",");
        let path = format!("/native/{other}?under={waited_under}");
        loop {
            let decode = |body: Bytes| serde_json::from_slice(&body).ok();
            match self.fetch_from_any(vec![machine.clone()], &path, decode).await {
                Some(is_native) => return is_native,
                None => sleep(ASKING_INTERVAL).await,
            }
        }
    }

    /// Whether an unlabelled disk last worked for the record that is still in use, which shows that it has not moved.
    async fn has_the_record_of(&self, former: ClusterId) -> bool {
        let Some(lineage) = former.lineage() else { return false };
        self.await_record(|_| true).await.lineage() == lineage
    }

    /// An unlabelled disk notes meanwhile each record that the cluster has here, since its own can have deleted no run of those.
    async fn await_fellows(&self, own: &Origin, past: &Past) -> Option<Fellows> {
        let Some(former) = own.cluster.lineage() else { return self.fellows(own).await };
        let meanwhile = async {
            let (mut noted, mut latest) = (former, past.epoch.lineage);
            loop {
                let note = move |disk: &dyn Storage| moved_disk::note_waiting_under(disk, latest);
                if ![former, noted].contains(&latest) && self.on_disk(note).await.is_ok() {
                    noted = latest;
                }
                sleep(ASKING_INTERVAL).await;
                latest = self.await_record(|_| true).await.lineage();
            }
        };
        tokio::select! {
            fellows = self.fellows(own) => fellows,
            never = meanwhile => never,
        }
    }

    /// What the disks know that came with this one, if most of the first hosts' did. If one of those is only coming back,
    /// all must have, since the others may hold runs of their own that were deleted as strays over there.
    ///
    /// Deletions are inherited once. The former cluster may have lived on, and a later disk may know what it deleted since.
    /// But in an upgrade by machines it is this cluster that lives on, under the earlier build, so a late host is believed.
    async fn fellows(&self, own: &Origin) -> Option<Fellows> {
        let identity = &self.context.identity;
        let first = &identity.hosts[..identity.hosts.len().min(FIRST_HOSTS)];
        let mut unheard = Vec::from_iter(first.iter().filter(|&host| *host != identity.address));
        let (mut fellows, mut is_any_back) = (first.len() - unheard.len(), own.is_back);
        let may_be_late = own.cluster.lineage().is_some() && identity.hosts.contains(&identity.address);
        let (mut deleted, mut waited_under) = (Vec::new(), BTreeSet::new());
        loop {
            let asked = std::mem::take(&mut unheard);
            let answers = join_all(asked.iter().map(|host| self.ask_if_from(host, own.cluster))).await;
            for (host, answer) in asked.into_iter().zip(answers) {
                match answer {
                    Some(Some((theirs, _))) if theirs.is_inherited && !may_be_late => return None,
                    Some(Some((theirs, tombstones))) => {
                        fellows += 1;
                        is_any_back |= theirs.is_back;
                        deleted.extend(tombstones);
                        waited_under.extend(theirs.waited_under);
                    }
                    Some(None) => {}
                    None => unheard.push(host),
                }
            }
            let needed = if is_any_back { first.len() } else { first.len() / 2 + 1 };
            if fellows >= needed || fellows + unheard.len() < needed {
                return (fellows >= needed).then(|| Fellows {
                    deleted: deleted.into_iter().collect(),
                    are_back: is_any_back,
                    waited_under,
                });
            }
            sleep(ASKING_INTERVAL).await;
        }
    }

    /// `None` if the host does not answer, and `Some(None)` if its disk is not from that cluster.
    async fn ask_if_from(
        &self,
        host: &Address,
        former: ClusterId,
    ) -> Option<Option<(Origin, Vec<Tombstone>)>> {
        match self.ask_for_origin(host).await?.filter(|origin| origin.cluster == former) {
            Some(origin) => Some(Some((origin, self.ask_for_tombstones(host, former).await?))),
            None => Some(None),
        }
    }

    async fn ask_for_origin(&self, host: &Address) -> Option<Option<Origin>> {
        let decode = |body: Bytes| serde_json::from_slice(&body).ok();
        timeout(ANSWER_LIMIT, self.fetch_from_any(vec![host.clone()], "/origin", decode)).await.ok()?
    }

    async fn ask_for_tombstones(&self, host: &Address, former: ClusterId) -> Option<Vec<Tombstone>> {
        let (path, decode) = (format!("/tombstones/{former}"), |body: Bytes| TOMBSTONES.unpack(&body).ok());
        timeout(ANSWER_LIMIT, self.fetch_from_any(vec![host.clone()], &path, decode)).await.ok()?
    }

    pub(super) async fn on_disk<T: Send + 'static>(
        &self,
        work: impl FnOnce(&dyn Storage) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let disk = self.context.disk.clone();
        tokio::task::spawn_blocking(move || work(&*disk)).await?
    }

    pub(super) async fn inquire(&self, Inquiry { runs, clusters, machines }: Inquiry) {
        let questions =
            clusters.iter().flat_map(|&cluster| machines.iter().map(move |it| (it.clone(), cluster)));
        let asked_after = &runs;
        let ask = |(machine, cluster): (Address, u64)| async move {
            let deleted = self.await_tombstones(&machine, cluster.into()).await.into_iter().map(|it| it.run);
            Vec::from_iter(deleted.filter(|run| asked_after.contains(run)).map(|run| (cluster, run)))
        };
        let answers = stream::iter(Vec::from_iter(questions)).map(ask).buffer_unordered(MOST_ASKED_AT_ONCE);
        let deleted = answers.take_until(sleep(LONGEST_INQUIRY)).flat_map(stream::iter).collect().await;
        self.context.agent.tell(AgentInput::Findings(Findings { runs, deleted })).await;
    }

    async fn await_tombstones(&self, machine: &Address, former: ClusterId) -> Vec<Tombstone> {
        loop {
            let answer = if *machine == self.context.identity.address {
                let own = self.on_disk(move |disk| moved_disk::tombstones_set_aside(disk, former)).await;
                own.ok().map(|own| own.iter().collect())
            } else {
                self.ask_for_tombstones(machine, former).await
            };
            match answer {
                Some(tombstones) => return tombstones,
                None => sleep(ASKING_INTERVAL).await,
            }
        }
    }

    /// A run that the record has taken in is this cluster's own, and waits for nobody if the record is lost.
    pub(super) async fn settle_brought_runs(&self) {
        loop {
            let record = self.await_record(|_| true).await;
            match self.context.agent.inspect(move |agent| agent.shadowed_runs(&record)).await {
                Some(shadowed) => return self.settle_with(shadowed).await,
                None => sleep(SETTLING_INTERVAL).await,
            }
        }
    }

    async fn settle_with(&self, shadowed: BTreeSet<HistoryId>) {
        let brought = Brought { shadowed: shadowed.clone(), ..Brought::default() };
        self.context.agent.tell(AgentInput::Brought(brought)).await;
        loop {
            let shadowed = shadowed.clone();
            match self.on_disk(move |disk| brought_runs::settle(disk, &shadowed)).await {
                Ok(()) => return,
                Err(_) => sleep(NOTING_INTERVAL).await,
            }
        }
    }
}
