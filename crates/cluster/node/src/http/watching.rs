//! The live view of a run, of the cluster and of this agent. None of it is saved, and only the cluster's is sure to be current.

use std::time::Duration;

use axum::extract::{Query, State};
use axum::http::{HeaderMap, HeaderValue, header};
use axum::response::{Html, IntoResponse, Response};
use axum::{Extension, Json};
use serde::Deserialize;
use tidewarp_agent::Agent;
use tidewarp_api::AgentStatus;
use tidewarp_checkpoint::RunId;
use tidewarp_format::{TIMELINE, TRACE};

use super::budget::{Size, Source};
use super::metrics::once_all_are_heard;
use super::peers::BufferedRequest;
use super::{Api, Failure, Run, Shared};

const NO_COORDINATOR: &str = "this agent knows no coordinator";

/// Anyone may ask, but only those with a token are told what stands in the way.
pub(super) async fn health(State(api): Shared, headers: HeaderMap) -> Result<&'static str, Failure> {
    let (token, presented) = (api.context.credentials.token(), headers.get(header::AUTHORIZATION));
    let has_token = presented
        .map(HeaderValue::as_bytes)
        .is_some_and(|it| token.accepts_header(it) || token.for_readers().accepts_header(it));
    let is_short = api.context.room.borrow().is_some_and(|room| room.is_short());
    let look = move |agent: &Agent| match (agent.is_led(), agent.obstacle().filter(|_| has_token)) {
        (true, _) if is_short => Ok("ok, but its disk is nearly full"),
        (true, _) => Ok("ok"),
        (false, Some(obstacle)) => Err(Failure::unsure(obstacle)),
        (false, None) => Err(Failure::unsure(NO_COORDINATOR)),
    };
    api.context.agent.inspect(look).await
}

pub(super) async fn live_page() -> Html<String> {
    Html(tidewarp_web::live_page(false))
}

pub(super) async fn agent(State(api): Shared) -> Json<AgentStatus> {
    let coordinator = api.coordinator().await;
    let guests = api.context.agent.inspect(|agent| agent.guests().len()).await;
    Json(AgentStatus {
        cluster_cores: (api.context.identity.hosts.len() + guests) as u64 * u64::from(api.context.cores),
        address: api.context.identity.address.clone(),
        pid: std::process::id(),
        worker_pids: api.context.agent.worker_pids.lock().keys().copied().collect(),
        etcd_pid: api.context.coordination.etcd_pid(),
        open_streams: api.open_streams.get(),
        coordinator,
        hosts: api.context.identity.hosts.clone(),
    })
}

pub(super) async fn cluster(State(api): Shared, request: BufferedRequest) -> Result<Response, Failure> {
    if let Some(response) = api.pass_on(&request).await? {
        return Ok(response);
    }
    let is_in_doubt = |agent: &Agent, asked| Some((asked, !agent.can_count_copies(asked)?));
    let asked = once_all_are_heard(&api.context.agent, is_in_doubt).await.unwrap_or(Duration::MAX);
    let turn = api.budget.answers.turn(Source::Here, Size::Any).await?;
    let extension = Extension(turn.clone());
    let status = api.as_coordinator(move |agent| turn.during(|| agent.cluster_status(asked))).await?;
    let status =
        status.ok_or_else(|| Failure::unsure("the coordinator is new, and has yet to hear the machines"))?;
    Ok((extension, Json(status)).into_response())
}

pub(super) async fn overview(
    State(api): Shared,
    Run(run): Run,
    request: BufferedRequest,
) -> Result<Response, Failure> {
    api.ask_coordinator(run, &request, Json, move |agent| agent.overview(run)).await
}

pub(super) async fn tiles(
    State(api): Shared,
    Run(run): Run,
    request: BufferedRequest,
) -> Result<Response, Failure> {
    api.ask_coordinator_in_turn(run, &request, Json, move |agent| agent.tile_map(run)).await
}

pub(super) async fn trace(
    State(api): Shared,
    Run(run): Run,
    request: BufferedRequest,
) -> Result<Response, Failure> {
    let present = |trace| TRACE.encode(&trace);
    api.ask_coordinator_in_turn(run, &request, present, move |agent| agent.trace(run)).await
}

#[derive(Deserialize)]
pub(super) struct TimelineQuery {
    #[serde(default)]
    from: usize,
    #[serde(default)]
    postcard: bool,
}

pub(super) async fn timeline(
    State(api): Shared,
    Run(run): Run,
    Query(query): Query<TimelineQuery>,
    request: BufferedRequest,
) -> Result<Response, Failure> {
    let present = |rows: Vec<_>| {
        if query.postcard { TIMELINE.pack(&rows).into_response() } else { Json(rows).into_response() }
    };
    let look = move |agent: &Agent| Some(agent.timeline(run, query.from).to_vec());
    api.ask_coordinator_in_turn(run, &request, present, look).await
}

impl Api {
    /// [`Self::ask_coordinator`] for a view that may be of any size.
    async fn ask_coordinator_in_turn<T: Send + 'static, R: IntoResponse>(
        &self,
        run: RunId,
        request: &BufferedRequest,
        present: impl FnOnce(T) -> R,
        look: impl FnOnce(&Agent) -> Option<T> + Send + 'static,
    ) -> Result<Response, Failure> {
        let is_here = self.demand_coordinator().await? == self.context.identity.address;
        let turn = self
            .budget
            .answers
            .turn(if is_here { Source::Here } else { Source::Elsewhere }, Size::Any)
            .await?;
        let extension = Extension(turn.clone());
        let view =
            self.ask_coordinator(run, request, present, move |agent| turn.during(|| look(agent))).await?;
        Ok((extension, view).into_response())
    }

    /// `look` runs on the state machine's thread, and so only copies. `present` does the encoding.
    async fn ask_coordinator<T: Send + 'static, R: IntoResponse>(
        &self,
        run: RunId,
        request: &BufferedRequest,
        present: impl FnOnce(T) -> R,
        look: impl FnOnce(&Agent) -> Option<T> + Send + 'static,
    ) -> Result<Response, Failure> {
        if let Some(response) = self.pass_on(request).await? {
            return Ok(response);
        }
        let seen = self.context.agent.inspect(look).await;
        let seen = seen
            .ok_or_else(|| Failure::not_found(format!("the coordinator has nothing to show of run {run}")))?;
        Ok(present(seen).into_response())
    }
}
