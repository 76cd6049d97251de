//! An agent that cannot read its copy of the catalog must not start, since it might be the last to have a deletion. While the cluster is
//! at work without it, it is not, and can do as if the files were damaged: the other disks fill them anew.

use std::io::ErrorKind;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tidewarp_catalog::files::is_catalogs;
use tidewarp_checkpoint::Storage;
use tidewarp_credentials::Credentials;

use crate::agent::Identity;

const PATIENCE: Duration = Duration::from_secs(10);

pub(crate) fn set_aside_if_others_serve(
    disk: &dyn Storage,
    identity: &Identity,
    credentials: &Credentials,
) -> anyhow::Result<()> {
    let names = disk.list()?.into_iter().filter(|name| is_catalogs(name));
    let failure =
        |name: String| Some((disk.get(&name).err().filter(|it| it.kind() != ErrorKind::NotFound)?, name));
    let unreadable = Vec::from_iter(names.filter_map(failure));
    if unreadable.is_empty() {
        return Ok(());
    }
    let http = reqwest::Client::builder().no_proxy().redirect(reqwest::redirect::Policy::none());
    let http = &http.use_preconfigured_tls(Arc::unwrap_or_clone(credentials.node_client())).build()?;
    let others = identity.hosts.iter().filter(|&host| *host != identity.address);
    let mut lists = FuturesUnordered::from_iter(others.map(|host| async move {
        let ask = || {
            let request = http.get(format!("https://{host}/runs")).bearer_auth(credentials.token().reveal());
            request.header(tidewarp_api::CLUSTER_HEADER, identity.line.cluster().to_string()).send()
        };
        while !ask().await.is_ok_and(|answer| answer.status().is_success()) {
            tokio::time::sleep(Duration::from_millis(250)).await;
        }
    }));
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    if let Ok(Some(())) = runtime.block_on(async move { tokio::time::timeout(PATIENCE, lists.next()).await })
    {
        for (error, name) in unreadable {
            let aside = format!("{name}-unreadable-{}", UNIX_EPOCH.elapsed().unwrap_or_default().as_secs());
            disk.move_file(&name, &aside)?;
            tracing::warn!(%error, "`{name}` cannot be read; it is now `{aside}`, and the other disks fill it anew");
        }
    }
    Ok(())
}
