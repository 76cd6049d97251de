//! An agent that cannot read its tombstones must not start, since it might be the last to have them. While the cluster is
//! at work without it, it is not, and can do as if they were damaged: the other disks fill the file anew.

use std::io::ErrorKind;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tidewarp_checkpoint::{Storage, TOMBSTONES_FILE};
use tidewarp_credentials::Credentials;

use crate::agent::Identity;

const PATIENCE: Duration = Duration::from_secs(10);

pub(crate) fn set_aside_if_others_serve(
    disk: &dyn Storage,
    identity: &Identity,
    credentials: &Credentials,
) -> anyhow::Result<()> {
    let Some(error) = disk.get(TOMBSTONES_FILE).err().filter(|error| error.kind() != ErrorKind::NotFound)
    else {
        return Ok(());
    };
    let http = reqwest::Client::builder().no_proxy().redirect(reqwest::redirect::Policy::none());
    let http = &http.use_preconfigured_tls(Arc::unwrap_or_clone(credentials.node_client())).build()?;
    let others = identity.hosts.iter().filter(|&host| *host != identity.address);
    let mut lists = FuturesUnordered::from_iter(others.map(|host| async move {
        let ask = || {
            let request = http.get(format!("https://{host}/runs")).bearer_auth(credentials.token().reveal());
            request.header(tidewarp_api::CLUSTER_HEADER, identity.cluster.to_string()).send()
        };
        while !ask().await.is_ok_and(|answer| answer.status().is_success()) {
            tokio::time::sleep(Duration::from_millis(250)).await;
        }
    }));
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    if let Ok(Some(())) = runtime.block_on(async move { tokio::time::timeout(PATIENCE, lists.next()).await })
    {
        let aside =
            format!("{TOMBSTONES_FILE}-unreadable-{}", UNIX_EPOCH.elapsed().unwrap_or_default().as_secs());
        disk.move_file(TOMBSTONES_FILE, &aside)?;
        tracing::warn!(%error, "`{TOMBSTONES_FILE}` cannot be read; it is now `{aside}`, and the other disks fill it anew");
    }
    Ok(())
}
