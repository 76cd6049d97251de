//! Keeps apart clusters that have the same credentials, and so the same token.

use std::io;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use axum::Json;
use axum::extract::{Path, Request, State};
use axum::http::HeaderValue;
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use futures_util::future::join_all;
use tidewarp_api::CLUSTER_HEADER;
use tidewarp_checkpoint::{Address, Storage, Tombstone, Tombstones};
use tidewarp_format::TOMBSTONES;
use tidewarp_protocol::AgentInput;
use tokio::time::{sleep, timeout};

use super::{Api, Failure, Shared};
use crate::agent::moved_disk::{self, Origin};
use crate::agent::{ClusterId, FIRST_HOSTS};

/// Every disk that was up has every tombstone, so a few will do.
const MOST_HOSTS_ASKED: usize = 16;
const ANSWER_LIMIT: Duration = Duration::from_secs(2);
/// How long an agent whose disk has moved waits for the cluster to form, before it offers the disk's runs.
const LONGEST_WAIT: Duration = Duration::from_secs(15);
const ASKING_INTERVAL: Duration = Duration::from_millis(250);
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

pub(super) async fn tombstones_set_aside(
    State(api): Shared,
    Path(cluster): Path<String>,
) -> Result<Vec<u8>, Failure> {
    let cluster = ClusterId::parse(&cluster).ok_or_else(|| Failure::not_found("there is no such cluster"))?;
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

impl Api {
    /// If this cluster is the disk's former one under other hosts, that one's deletions hold here.
    pub(super) async fn inherit_deletions(&self, origin: Origin) {
        let former = origin.cluster;
        let theirs = if origin.is_inherited {
            Some(Tombstones::default())
        } else if let Some(theirs) = self.deletions_of_fellows(origin).await {
            Some(theirs)
        } else {
            self.has_the_record_of(former).await.then(Tombstones::default)
        };
        let Some(theirs) = theirs else {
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
        self.context.agent.tell(AgentInput::Inherited(deleted.clone())).await;
        // If the disk fails to note this, the others are asked again at the next start.
        if !origin.is_inherited {
            self.on_disk(move |disk| moved_disk::become_heir(disk, former, &deleted)).await.ok();
        }
    }

    /// Whether an unlabelled disk last worked for the record that is still in use, which shows that it has not moved.
    async fn has_the_record_of(&self, former: ClusterId) -> bool {
        let Some(lineage) = former.lineage() else { return false };
        loop {
            match self.record().await {
                Ok(record) => return record.lineage() == lineage,
                Err(_) => sleep(ASKING_INTERVAL).await,
            }
        }
    }

    /// What the disks know that came with this one, if most of the first hosts' did. If one of those is only coming back,
    /// all must have, since the others may hold runs of their own that were deleted as strays over there.
    ///
    /// Deletions are inherited once. The former cluster may have lived on, and a later disk may know what it deleted since.
    /// But in an upgrade by machines it is this cluster that lives on, under the earlier build, so a late host is believed.
    async fn deletions_of_fellows(&self, own: Origin) -> Option<Tombstones> {
        let identity = &self.context.identity;
        let first = &identity.hosts[..identity.hosts.len().min(FIRST_HOSTS)];
        let mut unheard = Vec::from_iter(first.iter().filter(|&host| *host != identity.address));
        let (mut fellows, mut is_any_back) = (first.len() - unheard.len(), own.is_back);
        let may_be_late = own.cluster.lineage().is_some() && identity.hosts.contains(&identity.address);
        let mut deleted = Vec::new();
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
                    }
                    Some(None) => {}
                    None => unheard.push(host),
                }
            }
            let needed = if is_any_back { first.len() } else { first.len() / 2 + 1 };
            if fellows >= needed || fellows + unheard.len() < needed {
                return (fellows >= needed).then(|| deleted.into_iter().collect());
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
        let decode = |body: Bytes| serde_json::from_slice::<Option<Origin>>(&body).ok();
        let origin = timeout(ANSWER_LIMIT, self.fetch_from_any(vec![host.clone()], "/origin", decode));
        match origin.await.ok()??.filter(|origin| origin.cluster == former) {
            Some(origin) => Some(Some((origin, self.ask_for_tombstones(host, former).await?))),
            None => Some(None),
        }
    }

    async fn ask_for_tombstones(&self, host: &Address, former: ClusterId) -> Option<Vec<Tombstone>> {
        let (path, decode) = (format!("/tombstones/{former}"), |body: Bytes| TOMBSTONES.unpack(&body).ok());
        timeout(ANSWER_LIMIT, self.fetch_from_any(vec![host.clone()], &path, decode)).await.ok()?
    }

    async fn on_disk<T: Send + 'static>(
        &self,
        work: impl FnOnce(&dyn Storage) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let disk = self.context.disk.clone();
        tokio::task::spawn_blocking(move || work(&*disk)).await?
    }

    /// What a cluster had deleted, as far as the disks know that have come here from it. Its word holds for this agent's
    /// own disk, which has just left it, and for no other.
    pub(super) async fn deletions_missed_in(&self, former: ClusterId) -> Tombstones {
        let identity = &self.context.identity;
        let others = identity.hosts.iter().filter(|&host| *host != identity.address);
        let (mut unheard, mut deleted) = (Vec::from_iter(others.take(MOST_HOSTS_ASKED)), Vec::new());
        let ask_all = async {
            loop {
                let has_formed = self.context.coordination.register.read().await.is_ok();
                let asked = unheard.iter().map(|host| self.ask_for_tombstones(host, former));
                let mut answers = join_all(asked).await.into_iter();
                unheard.retain(|_| answers.next().flatten().map(|it| deleted.extend(it)).is_none());
                if has_formed || unheard.is_empty() {
                    break;
                }
                sleep(Duration::from_millis(100)).await;
            }
        };
        timeout(LONGEST_WAIT, ask_all).await.ok();
        deleted.into_iter().collect()
    }
}
