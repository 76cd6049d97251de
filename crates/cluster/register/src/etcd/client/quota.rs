//! Whether an operator's etcd has room. At its quota it refuses everybody's writes, so a doubt counts as a lack.

use std::sync::OnceLock;
use std::time::Duration;

use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::Endpoint;
use super::messages::{ListMembers, Status, StatusResponse};

/// The rest is left to etcd's other users.
const SHARE_OF_QUOTA: f64 = 0.8;
const INTERVAL: Duration = Duration::from_secs(60);
const INTERVAL_WHILE_UNKNOWN: Duration = Duration::from_secs(1);
const LONGEST_SEARCH: Duration = Duration::from_secs(30);

/// Why an etcd is given no writes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Lack {
    #[error(
        "etcd has filled its quota, or all but the fifth that is left to its other users. Run `etcdctl compact`, \
         `etcdctl defrag` and `etcdctl alarm disarm` (see docs/guide/cluster.md)"
    )]
    Room,
    #[error(
        "etcd has other users, and does not tell its quota, so writing could fill it. Let the agents reach its \
         /metrics, or give them --etcd-quota (see docs/guide/cluster.md)"
    )]
    KnownQuota,
}

/// In bytes. Unless the operator has stated it, it is kept current from the first need of it on.
pub(super) struct Quota(OnceLock<watch::Receiver<Option<f64>>>);

impl Quota {
    pub(super) fn new(stated: Option<u64>) -> Self {
        Self(stated.map_or_else(OnceLock::new, |bytes| watch::channel(Some(bytes as f64)).1.into()))
    }

    /// Waits so long for a quota that is not yet known.
    pub(super) async fn judge(
        &self,
        status: &StatusResponse,
        endpoints: &watch::Receiver<Vec<Endpoint>>,
        patience: Duration,
    ) -> Option<Lack> {
        if status.errors.iter().any(|error| error.contains("NOSPACE")) {
            return Some(Lack::Room);
        }
        let quota = if status.quota_bytes > 0 {
            Some(status.quota_bytes as f64)
        } else {
            let mut quota = self.0.get_or_init(|| keep_current(endpoints.borrow().clone())).clone();
            timeout(patience, quota.wait_for(Option::is_some)).await.ok();
            *quota.borrow()
        };
        let Some(quota) = quota else { return Some(Lack::KnownQuota) };
        (status.bytes_in_use as f64 > SHARE_OF_QUOTA * quota).then_some(Lack::Room)
    }
}

fn keep_current(endpoints: Vec<Endpoint>) -> watch::Receiver<Option<f64>> {
    let (sender, receiver) = watch::channel(None);
    tokio::spawn(async move {
        while !sender.is_closed() {
            let search = first_found(endpoints.iter().cloned().map(ask_through).collect());
            if let Ok(Some(bytes)) = timeout(LONGEST_SEARCH, search).await {
                sender.send_replace(Some(bytes));
            }
            let is_known = sender.borrow().is_some();
            sleep(if is_known { INTERVAL } else { INTERVAL_WHILE_UNKNOWN }).await;
        }
    });
    receiver
}

/// An endpoint may be a proxy that passes only gRPC, before members whose own addresses have metrics.
async fn ask_through(endpoint: Endpoint) -> Option<f64> {
    if let Some(bytes) = endpoint.quota_bytes().await {
        return Some(bytes);
    }
    let channel = endpoint.connect().await.ok()?;
    let origin = channel.call(Status {}).await.ok()?.origin;
    let members = channel.call(ListMembers {}).await.ok()?.members;
    let addresses = members.iter().filter_map(|member| Some(member.client_url.split_once("://")?.1));
    let ask = |address: &str| {
        let member = Endpoint { address: address.into(), ..endpoint.clone() };
        async move {
            // An address such as `localhost` may lead to another etcd from here.
            let found = member.connect().await.ok()?.call(Status {}).await.ok()?.origin;
            if found == origin { member.quota_bytes().await } else { None }
        }
    };
    first_found(addresses.map(ask).collect()).await
}

async fn first_found(mut searches: JoinSet<Option<f64>>) -> Option<f64> {
    loop {
        if let Ok(Some(bytes)) = searches.join_next().await? {
            return Some(bytes);
        }
    }
}
