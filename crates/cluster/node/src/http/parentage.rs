//! Finds out whether another folder on this machine is of this very cluster, under an earlier list of hosts.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::extract::State;
use futures_util::future::join_all;
use serde::de::DeserializeOwned;
use tidewarp_agent::{AgentInput, Saved};
use tidewarp_checkpoint::{Address, ClusterId, Tombstone, Tombstones};
use tidewarp_messages::Provenance;
use tokio::time::{sleep, timeout};

use super::budget::DiskJob;
use super::{Api, Failure, Shared};
use crate::saved::{Home, Origin, Parentage, Portion};

const ANSWER_LIMIT: Duration = Duration::from_secs(10);
const SHORT_PAUSE: Duration = Duration::from_millis(100);
const LONG_PAUSE: Duration = Duration::from_secs(2);

/// What the state machine is to know of the machine's other folders.
pub(crate) fn provenance(home: &Home, is_decided: bool) -> io::Result<Provenance> {
    let (origin, portions) = (home.origin()?, home.portions()?);
    let may_be_own = |portion: &&Portion| portion.owner.is_some() && !is_decided && !origin.has_history;
    Ok(Provenance {
        parent: origin.parent,
        undecided: portions.iter().filter(may_be_own).flat_map(|it| it.runs.keys().copied()).collect(),
        has_foreign_runs: portions.iter().any(|portion| !portion.runs.is_empty()),
    })
}

pub(super) async fn origin(State(api): Shared) -> Result<Json<Origin>, Failure> {
    api.at_home(Home::origin).await.map(Json).map_err(Failure::unsure)
}

pub(super) async fn portions(State(api): Shared) -> Result<Json<Vec<Portion>>, Failure> {
    api.at_home(Home::portions).await.map(Json).map_err(Failure::unsure)
}

impl Api {
    /// Ends when every one of the first hosts has had its say.
    pub(super) async fn look_for_parent(&self) {
        let hosts = &self.context.identity.hosts;
        let (first, mut told) = (&hosts[..hosts.len().min(ClusterId::FIRST_HOSTS)], None);
        while !self.at_home(Home::origin).await.is_ok_and(|own| own.others.is_empty() && told.is_none()) {
            let origins =
                join_all(first.iter().map(|host| self.ask_disk(host, "/disk/origin", Home::origin))).await;
            let parentage = Parentage::of(&origins);
            if told.replace(parentage).is_none() && parentage == Parentage::Undecided {
                tracing::info!(
                    "this disk has served other hosts; its runs wait until all the first five are up"
                );
            }
            match self.act_on(parentage, first, &origins).await {
                Err(error) => tracing::warn!(%error, "cannot take over what the earlier hosts had saved"),
                Ok(())
                    if matches!(parentage, Parentage::Parent(_)) || origins.iter().all(Option::is_some) =>
                {
                    return;
                }
                Ok(()) => {}
            }
            sleep(if parentage == Parentage::Undecided { SHORT_PAUSE } else { LONG_PAUSE }).await;
        }
    }

    async fn act_on(
        &self,
        parentage: Parentage,
        hosts: &[Address],
        origins: &[Option<Origin>],
    ) -> io::Result<()> {
        match parentage {
            Parentage::Undecided => return Ok(()),
            Parentage::NoParent => {}
            Parentage::Parent(parent) => {
                let heard = hosts.iter().zip(origins).filter(|(_, origin)| origin.is_some());
                let deleted = self.deleted_by(parent, heard.map(|(host, _)| host.clone()).collect()).await?;
                let address = self.context.identity.address.clone();
                let inherit = move |home: &Home| {
                    home.inherit(parent, &deleted).and_then(|()| Saved::read(home, &address))
                };
                self.context.agent.tell(AgentInput::Gained(self.at_home(inherit).await?.into())).await;
            }
        }
        let provenance = self.at_home(|home| provenance(home, true)).await?;
        self.context.agent.tell(AgentInput::Provenance(provenance)).await;
        Ok(())
    }

    async fn deleted_by(&self, parent: ClusterId, hosts: Vec<Address>) -> io::Result<Tombstones> {
        let mut deleted = Vec::new();
        for host in hosts {
            let portions = self.portions_of(&host).await.map_err(io::Error::other)?;
            deleted
                .extend(portions.into_iter().filter(|it| it.owner == Some(parent)).flat_map(|it| it.deleted));
        }
        Ok(deleted.into_iter().map(|run| Tombstone { run, copies: 1 }).collect())
    }

    pub(super) async fn portions_of(&self, machine: &Address) -> Result<Vec<Portion>, String> {
        let portions = self.ask_disk(machine, "/disk/foreign", Home::portions).await;
        portions.ok_or_else(|| format!("{machine} does not say what it holds of other clusters"))
    }

    /// `answer` is how the agent at that path comes by its answer.
    async fn ask_disk<T: DeserializeOwned + Send + 'static>(
        &self,
        machine: &Address,
        path: &str,
        answer: fn(&Home) -> io::Result<T>,
    ) -> Option<T> {
        if *machine == self.context.identity.address {
            return self.at_home(answer).await.ok();
        }
        let fetch =
            self.fetch_from_any(vec![machine.clone()], path, |body| serde_json::from_slice(&body).ok());
        timeout(ANSWER_LIMIT, fetch).await.ok()?
    }

    pub(super) async fn at_home<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Home) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let home = self.context.home.as_ref().map(Arc::clone);
        let home = home.ok_or_else(|| io::Error::other("a local run's disks serve no cluster"))?;
        self.budget.disk.run(DiskJob::Survey, move || work(&home)).await?
    }
}
