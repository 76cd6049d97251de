//! What `resume` and `cancel` tell a cluster of runs whose results are all in their folder.

use std::time::Duration;

use anyhow::{Context, ensure};
use futures_util::future::select_ok;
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
    /// For a run that may be another folder's.
    Plain,
    Resumption,
    Cancel {
        reason: &'a str,
    },
}

/// Tells the runs' cluster, if they had one, that they are still wanted, and says whether it has shown that it has any of them.
/// The folder needs no cluster, so a failure is only a warning.
pub fn remind(engine: &Engine, access: &Access, runs: &[(RunId, Reminder)]) -> bool {
    let (Engine::Cluster { urls, known, credentials, .. }, [_, ..]) = (engine, runs) else { return false };
    let errand = async {
        let (urls, credentials) =
            ([&access.cluster[..], urls].concat(), access.credentials(Some(credentials))?);
        let agents = &access.recorded_agents(&urls, known.as_ref(), &credentials)?;
        // If the runs have moved to another cluster, that answers long before it is believed.
        let named = access.cluster_agents(&urls, &credentials)?;
        let search = select_ok([agents, &named].map(|it| Box::pin(it.agent())));
        timeout(TIME_TO_BE_FOUND, search).await.ok().context("no agent answers")??;
        let remind = |(id, reminder)| async move {
            let run = Run { agents: agents.clone(), id };
            let command = async {
                match reminder {
                    Reminder::Plain => run.remind().await,
                    Reminder::Resumption => run.remind_or_resume().await,
                    Reminder::Cancel { reason } => run.cancel(reason).await,
                }
            };
            match timeout(TIME_TO_ANSWER, command).await.ok().context("its answer is late")? {
                Ok(()) => Ok(true),
                // There is nothing left to keep.
                Err(error) if run.is_deleted_by(&error) => Ok(true),
                Err(Error::NotFound(_)) => Ok(false),
                Err(error) => Err(anyhow::Error::from(error)),
            }
        };
        let answers = stream::iter(runs.iter().copied()).map(remind).buffer_unordered(MOST_AT_ONCE);
        let is_known = answers.try_collect::<Vec<_>>().await?.contains(&true);
        ensure!(is_known || access.cluster.is_empty(), "the one that --cluster names has never had them");
        Ok(is_known)
    };
    block_on(errand).unwrap_or_else(|error| {
        note(format_args!(
            "warning: the cluster may not have been told that these results are still wanted ({error:#}). \
             The folder has them all, but `adopt` may delete the cluster's copy"
        ));
        false
    })
}
