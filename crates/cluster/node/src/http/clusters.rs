//! Keeps apart clusters that have the same credentials, and so the same token.

use std::time::Duration;

use axum::extract::{Path, Request, State};
use axum::http::HeaderValue;
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use futures_util::future::join_all;
use tidewarp_api::CLUSTER_HEADER;
use tidewarp_checkpoint::{Tombstone, Tombstones};
use tidewarp_format::TOMBSTONES;
use tokio::time::{sleep, timeout};

use super::{Api, Failure, Shared};
use crate::agent::{ClusterId, moved_disk};

/// Every disk that was up has every tombstone, so a few will do.
const MOST_HOSTS_ASKED: usize = 16;
const ANSWER_LIMIT: Duration = Duration::from_secs(2);
/// How long an agent whose disk has moved waits for the cluster to form, before it offers the disk's runs.
const LONGEST_WAIT: Duration = Duration::from_secs(15);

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
    let disk = api.context.disk.clone();
    let read = tokio::task::spawn_blocking(move || moved_disk::tombstones_set_aside(&*disk, cluster));
    let tombstones = read.await.map_err(Failure::unsure)?.unwrap_or_default();
    Ok(TOMBSTONES.pack(&Vec::from_iter(tombstones.iter())))
}

impl Api {
    /// What a cluster had deleted, as far as the disks know that have come here from it. Its word holds for this agent's
    /// own disk, which has just left it, and for no other.
    pub(super) async fn deletions_missed_in(&self, former: ClusterId) -> Tombstones {
        let (identity, path) = (&self.context.identity, format!("/tombstones/{former}"));
        let others = identity.hosts.iter().filter(|&host| *host != identity.address);
        let (mut unheard, mut deleted) = (Vec::from_iter(others.take(MOST_HOSTS_ASKED)), Vec::new());
        let ask_all = async {
            loop {
                let has_formed = self.context.coordination.register.read().await.is_ok();
                let decode = |body: bytes::Bytes| TOMBSTONES.unpack::<Vec<Tombstone>>(&body).ok();
                let ask = |&host: &&_| {
                    timeout(ANSWER_LIMIT, self.fetch_from_any(vec![Clone::clone(host)], &path, decode))
                };
                let mut answers = join_all(unheard.iter().map(ask)).await.into_iter();
                unheard.retain(|_| {
                    answers.next().and_then(|it| it.ok()?).map(|it| deleted.extend(it)).is_none()
                });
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
