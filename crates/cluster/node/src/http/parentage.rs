//! Finds out whether another folder on this machine is of this very cluster, under an earlier list of hosts.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::extract::State;
use futures_util::future::join_all;
use serde::de::DeserializeOwned;
use tidewarp_agent::{Agent, AgentInput, Saved};
use tidewarp_checkpoint::{Address, ClusterId, RunId, Tombstone, Tombstones};
use tidewarp_coordinator::Record;
use tidewarp_messages::Provenance;
use tidewarp_register::Swap;
use tokio::time::{sleep, timeout};

use super::budget::DiskJob;
use super::{Api, Failure, Shared};
use crate::saved::{Home, Origin, Parentage, Portion, UsedIds};

const ANSWER_LIMIT: Duration = Duration::from_secs(10);
const SHORT_PAUSE: Duration = Duration::from_millis(100);
const LONG_PAUSE: Duration = Duration::from_secs(2);

/// What the first hosts know of the parent's runs.
struct Estate {
    deleted: Tombstones,
    living: BTreeSet<RunId>,
    /// The ids that it or any earlier cluster of its line has deleted.
    retired: BTreeSet<RunId>,
}

/// What the state machine is to know of the machine's other folders.
pub(crate) fn provenance(home: &Home, is_decided: bool) -> io::Result<Provenance> {
    let (origin, portions) = (home.origin()?, home.portions()?);
    let may_be_own = |portion: &&Portion| portion.owner.is_some() && !is_decided && !origin.has_history;
    Ok(Provenance {
        parent: origin.parent,
        undecided: portions.iter().filter(may_be_own).flat_map(|it| it.runs.keys().copied()).collect(),
        may_have_been_away: !is_decided && !origin.has_history && origin.others.iter().any(|it| it.1),
        retired: home.used_ids()?.retired,
        unadopted: home.unadopted_runs()?.into_iter().collect(),
        has_foreign_runs: portions.iter().any(|portion| !portion.runs.is_empty()),
    })
}

pub(super) async fn origin(State(api): Shared) -> Result<Json<Origin>, Failure> {
    api.at_home(Home::origin).await.map(Json).map_err(Failure::unsure)
}

pub(super) async fn portions(State(api): Shared) -> Result<Json<Vec<Portion>>, Failure> {
    api.at_home(Home::portions).await.map(Json).map_err(Failure::unsure)
}

pub(super) async fn used_ids(State(api): Shared) -> Result<Json<UsedIds>, Failure> {
    api.at_home(Home::used_ids).await.map(Json).map_err(Failure::unsure)
}

impl Api {
    /// Ends when every one of the first hosts has had its say.
    pub(super) async fn look_for_parent(&self) {
        let hosts = &self.context.identity.hosts;
        let (first, mut told) = (&hosts[..hosts.len().min(ClusterId::FIRST_HOSTS)], None);
        while !self.at_home(Home::origin).await.is_ok_and(|own| own.others.is_empty() && told.is_none()) {
            let origins = self.origins(first).await;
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
        self.learn_retired_ids(first).await;
    }

    /// A disk that is new to the cluster does not show what was deleted under earlier hosts. Only a coordinator needs that.
    async fn learn_retired_ids(&self, first: &[Address]) {
        while !self.context.agent.inspect(Agent::is_coordinator).await {
            sleep(SHORT_PAUSE).await;
        }
        loop {
            let origins = self.origins(first).await;
            match Parentage::of(&origins) {
                Parentage::NoParent => return,
                Parentage::Parent(parent) => {
                    if let Ok(estate) = self.estate_of(parent, first, &origins).await
                        && self.tell_provenance(estate.retired).await.is_ok()
                    {
                        return;
                    }
                }
                Parentage::Undecided => {}
            }
            sleep(LONG_PAUSE).await;
        }
    }

    async fn origins(&self, hosts: &[Address]) -> Vec<Option<Origin>> {
        join_all(hosts.iter().map(|host| self.ask_disk(host, "/disk/origin", Home::origin))).await
    }

    async fn act_on(
        &self,
        parentage: Parentage,
        hosts: &[Address],
        origins: &[Option<Origin>],
    ) -> io::Result<()> {
        let parent = match parentage {
            Parentage::Undecided => return Ok(()),
            Parentage::NoParent => return self.tell_provenance(BTreeSet::new()).await,
            Parentage::Parent(parent) => parent,
        };
        if origins.iter().flatten().all(|it| it.parent != Some(parent)) {
            self.void_earlier_record().await?;
        }
        let Estate { deleted, living, retired } = self.estate_of(parent, hosts, origins).await?;
        let address = self.context.identity.address.clone();
        let inherit = move |home: &Home| {
            home.inherit(parent, &deleted, &living).and_then(|()| Saved::read(home, &address))
        };
        self.context.agent.tell(AgentInput::Gained(self.at_home(inherit).await?.into())).await;
        self.tell_provenance(retired).await
    }

    async fn tell_provenance(&self, retired: BTreeSet<RunId>) -> io::Result<()> {
        let mut provenance = self.at_home(|home| provenance(home, true)).await?;
        provenance.retired.extend(retired);
        self.context.agent.tell(AgentInput::Provenance(provenance)).await;
        Ok(())
    }

    /// An operator's etcd may still have the record that this cluster left there, before it went on under another id.
    /// Nothing shows that once the disks are relabelled, so it goes first.
    async fn void_earlier_record(&self) -> io::Result<()> {
        let (register, identity) = (&self.context.coordination.register, &self.context.identity);
        if !self.context.coordination.is_operators() {
            return Ok(());
        }
        let mut held = register.read().await.map_err(io::Error::other)?;
        while let Some(Ok(old)) = held.as_deref().map(Record::decode)
            && old.cluster == Some(identity.cluster)
            && !old.is_blank()
        {
            let void = Record { term: old.term, coordinator: identity.address.clone(), ..Record::default() };
            match register.swap(held, void.encode()).await.map_err(io::Error::other)? {
                Swap::Done => break,
                Swap::Conflict(value) => held = value,
            }
        }
        Ok(())
    }

    async fn estate_of(
        &self,
        parent: ClusterId,
        hosts: &[Address],
        origins: &[Option<Origin>],
    ) -> io::Result<Estate> {
        let (mut deleted, mut living, mut retired) = (BTreeSet::new(), BTreeSet::new(), BTreeSet::new());
        for (host, _) in hosts.iter().zip(origins).filter(|(_, origin)| origin.is_some()) {
            let portions = self.portions_of(host).await.map_err(io::Error::other)?;
            deleted
                .extend(portions.into_iter().filter(|it| it.owner == Some(parent)).flat_map(|it| it.deleted));
            let ids = self.ask_disk(host, "/disk/ids", Home::used_ids).await;
            let ids =
                ids.ok_or_else(|| io::Error::other(format!("{host} does not say which runs it knows")))?;
            living.extend(ids.living.into_iter().filter(|it| it.0 == parent).flat_map(|it| it.1));
            retired.extend(ids.retired);
        }
        Ok(Estate {
            living: &living - &deleted,
            retired: &retired | &deleted,
            deleted: deleted.into_iter().map(|run| Tombstone { run, copies: 1 }).collect(),
        })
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
        self.ask_peer(machine, path).await
    }

    pub(super) async fn ask_peer<T: DeserializeOwned + Send + 'static>(
        &self,
        machine: &Address,
        path: &str,
    ) -> Option<T> {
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
