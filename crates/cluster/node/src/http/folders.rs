//! What agents ask each other about the folders on their disks.

use std::collections::BTreeMap;
use std::io;
use std::sync::atomic::Ordering::SeqCst;

use axum::Json;
use axum::extract::State;
use futures_util::{StreamExt, stream};
use tidewarp_checkpoint::{Address, ClusterId};

use super::budget::DiskJob;
use super::{Api, Failure, Shared};
use crate::saved::{Home, Portion, Tenant, UsedIds};

const MOST_ASKED_AT_ONCE: usize = 16;

pub(super) async fn origin(State(api): Shared) -> Json<Vec<Tenant>> {
    Json(api.origin())
}

pub(super) async fn portions(State(api): Shared) -> Result<Json<Vec<Portion>>, Failure> {
    api.at_home(Home::portions).await.map(Json).map_err(Failure::unsure)
}

pub(super) async fn used_ids(State(api): Shared) -> Result<Json<Vec<(ClusterId, UsedIds)>>, Failure> {
    api.used_ids().await.map(Json).map_err(Failure::unsure)
}

impl Api {
    /// It asks nothing of the disk, which may hang.
    pub(super) fn tenants(&self) -> BTreeMap<String, Tenant> {
        let mut tenants = self.context.premises.tenants.clone();
        if let Some(home) = &self.context.home {
            let (suffix, own) = home.tenant(self.was_confirmed.load(SeqCst));
            tenants.insert(suffix, Tenant { is_vouched_for: self.doubt.is_over(), ..own });
        }
        tenants
    }

    pub(super) fn origin(&self) -> Vec<Tenant> {
        self.tenants().into_values().collect()
    }

    pub(super) async fn used_ids(&self) -> io::Result<Vec<(ClusterId, UsedIds)>> {
        let premises = self.context.premises.clone();
        self.survey(move || premises.used_ids()).await
    }

    /// In the folders of the wanted generations, with the machines that have answered.
    pub(super) async fn used_ids_on(
        &self,
        machines: Vec<Address>,
        is_wanted: impl Fn(ClusterId) -> bool,
    ) -> (UsedIds, Vec<Address>) {
        let ask = |machine: Address| async move {
            let answer = match machine == self.context.identity.address {
                true => self.used_ids().await.ok(),
                false => self.ask_peer(&machine, "/disk/ids").await,
            };
            Some((answer?, machine))
        };
        let mut answers = stream::iter(machines).map(ask).buffer_unordered(MOST_ASKED_AT_ONCE);
        let (mut all, mut answered) = (UsedIds::default(), Vec::new());
        while let Some(answer) = answers.next().await {
            let Some((folders, machine)) = answer else { continue };
            folders.iter().filter(|(id, _)| is_wanted(*id)).for_each(|(_, ids)| all.add(ids));
            answered.push(machine);
        }
        (all, answered)
    }

    pub(super) async fn portions_of(&self, machine: &Address) -> Result<Vec<Portion>, String> {
        let portions = match *machine == self.context.identity.address {
            true => self.at_home(Home::portions).await.ok(),
            false => self.ask_peer(machine, "/disk/foreign").await,
        };
        portions.ok_or_else(|| format!("{machine} does not say what it holds of other clusters"))
    }

    pub(super) async fn at_home<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Home) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let home =
            self.context.home.clone().ok_or_else(|| io::Error::other("these disks serve no cluster"))?;
        self.survey(move || work(&home)).await
    }

    pub(super) async fn survey<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        self.budget.disk.run(DiskJob::Survey, work).await?
    }
}
