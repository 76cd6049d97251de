//! What an agent answers while it does not know which generation it is to serve.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering::SeqCst;

use axum::Json;
use axum::extract::{Request, State};
use axum::http::Method;
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use tidewarp_agent::Agent;
use tidewarp_api::INCOMPLETE_HEADER;
use tidewarp_checkpoint::{Address, RunId};

use super::{Failure, Shared};

#[derive(Clone, Default)]
pub(super) struct Awaited {
    pub hosts: Vec<Address>,
    /// Whether most of the first hosts are up, and nothing will change until the rest are.
    pub is_lasting: bool,
}

impl Awaited {
    fn failure(&self) -> Failure {
        let task = "this agent has yet to learn whose the saved runs are, since the hosts may have changed";
        Failure::unsure(match self.hosts.join(", ") {
            none if none.is_empty() => task.into(),
            hosts => format!("{task}. Start {hosts} with the same --hosts"),
        })
    }
}

pub(super) async fn hold_back(State(api): Shared, request: Request, next: Next) -> Response {
    let is_about_the_machine =
        ["/agent", "/metrics", "/disk/origin", "/disk/ids"].contains(&request.uri().path());
    let Some(awaited) = api.awaited().filter(|_| !is_about_the_machine) else {
        let named = request.uri().path().strip_prefix("/runs/").and_then(|id| id.parse().ok());
        if let Some(run) = named.filter(|_| request.method() == Method::PUT)
            && let Err(failure) = api.check_free_in_the_interim(run).await
        {
            return failure.into_response();
        }
        return next.run(request).await;
    };
    if awaited.is_lasting && request.method() == Method::GET && request.uri().path() == "/runs" {
        return ([(INCOMPLETE_HEADER, awaited.hosts.join(","))], Json([(); 0])).into_response();
    }
    // A client asks for the lineage only to submit a run.
    let is_submitting = request.method() == Method::PUT || request.uri().path() == "/lineage";
    api.is_pressed.fetch_or(awaited.is_lasting && is_submitting, SeqCst);
    awaited.failure().into_response()
}

impl super::Api {
    /// An interim generation may come to join any of the disks' other folders, so it takes none of their ids.
    async fn check_free_in_the_interim(&self, run: RunId) -> Result<(), Failure> {
        if !self.is_interim() {
            return Ok(());
        }
        let first = self.context.identity.first_hosts();
        let up = self.context.agent.inspect(Agent::machines).await.into_iter().flatten().map(|(it, _)| it);
        let up = BTreeSet::from_iter(up.chain([self.context.identity.address.clone()]));
        let silent = self.awaited.borrow().hosts.clone();
        let asked = BTreeSet::from_iter(first.iter().filter(|it| !silent.contains(it)).chain(&up).cloned());
        let (ids, answered) =
            self.used_ids_on(Vec::from_iter(asked), |it| it != self.context.generation.id).await;
        let hears_most = 2 * first.iter().filter(|it| answered.contains(it)).count() > first.len();
        if !hears_most || !up.iter().all(|it| answered.contains(it)) {
            return Err(Failure::unsure(
                "too few machines say which ids the earlier hosts had used. Start all the hosts",
            ));
        }
        if ids.held.contains(&run) || ids.deleted.contains(&run) {
            return Err(Failure::unsure(format!(
                "a disk has had a run {run}, which may be this cluster's. Start all the hosts, or choose another id"
            )));
        }
        Ok(())
    }

    /// For a run that the record does not know. An interim denies only an id that it would give to a new run.
    pub(super) async fn denial(&self, run: RunId, words: String) -> Failure {
        let awaited = self.doubt.interim_awaits().join(", ");
        if awaited.is_empty() || self.check_free_in_the_interim(run).await.is_ok() {
            return self.doubt.denial(words);
        }
        Failure::unsure(format!(
            "the runs from before the change of hosts are waiting for {awaited}. Start its agent, or start every agent \
             again without it in --hosts. If the disks are another cluster's, `tidewarp adopt` takes in their runs"
        ))
    }

    pub(super) fn is_interim(&self) -> bool {
        let (home, lineup) = (self.context.home.as_ref(), self.context.identity.lineup);
        home.is_some_and(|home| home.tenant(false).1.is_interim(lineup))
    }

    /// `None` if it serves.
    pub(super) fn awaited(&self) -> Option<Awaited> {
        (!self.context.local && self.context.home.is_none()).then(|| self.awaited.borrow().clone())
    }
}
