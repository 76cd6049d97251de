//! What `resume` and `cancel` tell a cluster of runs whose results are all in their folder.

use std::time::Duration;

use anyhow::Context;
use futures_util::{StreamExt, TryStreamExt, stream};
use tidewarp_checkpoint::RunId;
use tidewarp_client::{Error, Run};
use tokio::time::timeout;

use super::block_on;
use crate::access::Access;
use crate::progress::note;
use crate::request::Engine;

/// The folder may be far from its cluster by now.
const TIME_TO_BE_FOUND: Duration = Duration::from_secs(2);
/// For each run, once the cluster has been found.
const TIME_TO_ANSWER: Duration = Duration::from_secs(10);
const MOST_AT_ONCE: usize = 8;

/// The command that shows a run to be wanted.
#[derive(Clone, Copy)]
pub enum Reminder<'a> {
    Resumption,
    Cancel { reason: &'a str },
}

/// Tells the runs' cluster, if they had one, that they are still wanted. The folder needs no cluster, so a failure is only a warning.
pub fn remind(engine: &Engine, access: &Access, runs: &[RunId], reminder: Reminder) {
    let (Engine::Cluster { urls, known, credentials, .. }, [_, ..]) = (engine, runs) else { return };
    let errand = async {
        let credentials = access.credentials(Some(credentials))?;
        let urls = [&access.cluster[..], urls].concat();
        let agents = &access.recorded_agents(&urls, known.as_ref(), &credentials)?;
        timeout(TIME_TO_BE_FOUND, agents.agent()).await.ok().context("no agent answers")??;
        let remind = |id| async move {
            let run = Run { agents: agents.clone(), id };
            let command = async {
                match reminder {
                    Reminder::Resumption => run.remind().await,
                    Reminder::Cancel { reason } => run.cancel(reason).await,
                }
            };
            match timeout(TIME_TO_ANSWER, command).await.ok().context("its answer is late")? {
                Err(error) if !matches!(error, Error::NotFound(_)) && !run.is_deleted_by(&error) => {
                    Err(error.into())
                }
                // There is nothing left to keep.
                _ => Ok(()),
            }
        };
        stream::iter(runs.iter().copied()).map(Ok).try_for_each_concurrent(MOST_AT_ONCE, remind).await
    };
    if let Err(error) = block_on(errand) {
        note(format_args!(
            "warning: the cluster may not have been told that these results are still wanted ({error:#}). \
             The folder has them all, but `adopt` may delete the cluster's copy"
        ));
    }
}
