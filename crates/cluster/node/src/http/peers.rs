//! Requests that one agent makes of another's API.

use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::http::request::Parts;
use axum::http::uri::PathAndQuery;
use axum::http::{HeaderMap, Method, Request, Response, StatusCode, Uri, header};
use bytes::Bytes;
use futures_util::StreamExt;
use reqwest::Client;
use tidewarp_agent::Agent;
use tidewarp_checkpoint::{Address, PORTION_BYTES, Parcel, PieceId};
use tidewarp_credentials::Credentials;
use tokio::time::timeout;

use super::budget::Room;
use super::{Api, Failure};

/// Marks a request that has been passed on once, and must not be again.
const PASSED_ON: &str = "tidewarp-passed-on";
const PATIENCE: Duration = Duration::from_secs(3);
const LONGEST_SILENCE: Duration = Duration::from_secs(30);
/// For a question about another machine's disk.
pub(super) const ANSWER_LIMIT: Duration = Duration::from_secs(10);
/// How long one agent may take before the next is asked as well.
const HEAD_START: Duration = Duration::from_millis(300);
/// Short, since a peer that lost its power does not close its end.
const IDLE_LIMIT: Duration = Duration::from_secs(10);
/// Each run of a study asks nearly every machine for rows, and asks again if it meets a dead connection.
const SELECTING_IDLE_LIMIT: Duration = Duration::from_secs(90);
const LARGEST_BUT_FOR_A_SUBMISSION: usize = 1 << 20;
const MOST_IDLE_TO_ONE_PEER: usize = 8;

/// Connections to other agents, which are kept open between requests.
///
/// A connection is served by the threads that opened it, and fetches are often made by those of low priority. So
/// fetches have a pool of their own, and cannot slow a command.
pub(super) struct Pools {
    passing_on: Client,
    fetching: Client,
    selecting: Client,
}

impl Pools {
    pub(super) fn new(credentials: &Credentials) -> reqwest::Result<Self> {
        let pool = |idle_limit: Duration| {
            Client::builder()
                .use_preconfigured_tls(Arc::unwrap_or_clone(credentials.node_client()))
                .no_proxy()
                .redirect(reqwest::redirect::Policy::none())
                .connect_timeout(PATIENCE)
                .tcp_user_timeout(PATIENCE)
                .pool_idle_timeout(idle_limit)
                .pool_max_idle_per_host(MOST_IDLE_TO_ONE_PEER)
                .build()
        };
        Ok(Self {
            passing_on: pool(IDLE_LIMIT)?,
            fetching: pool(IDLE_LIMIT)?,
            selecting: pool(SELECTING_IDLE_LIMIT)?,
        })
    }
}

/// A client's request, kept in case it has to be passed on.
pub(super) struct BufferedRequest {
    pub method: Method,
    pub uri: Uri,
    pub headers: HeaderMap,
    pub body: Bytes,
    /// Whether the body has been let go of, so that only this agent can carry the request out.
    is_spent: bool,
    _room: Option<Arc<Room>>,
}

impl axum::extract::FromRequest<Arc<Api>> for BufferedRequest {
    type Rejection = Failure;

    async fn from_request(request: Request<Body>, api: &Arc<Api>) -> Result<Self, Failure> {
        let (Parts { method, uri, headers, .. }, body) = request.into_parts();
        let largest = if method == Method::PUT { usize::MAX } else { LARGEST_BUT_FOR_A_SUBMISSION };
        let (body, room) = api.budget.requests.read(body, largest).await?;
        Ok(Self { method, uri, headers, body, is_spent: false, _room: Some(room) })
    }
}

impl BufferedRequest {
    fn new(method: Method, uri: Uri, body: Bytes) -> Self {
        Self { method, uri, headers: HeaderMap::new(), body, is_spent: false, _room: None }
    }

    fn get(path: &str) -> Option<Self> {
        Some(Self::new(Method::GET, path.parse().ok()?, Bytes::new()))
    }

    pub(super) fn was_passed_on(&self) -> bool {
        self.headers.contains_key(PASSED_ON)
    }

    /// Leaves the body's room to what has been decoded from it.
    pub(super) fn spend(&mut self) {
        (self.body, self.is_spent) = (Bytes::new(), true);
    }
}

impl Api {
    pub(super) fn url(&self, agent: &str, path: &str) -> String {
        format!("{}://{agent}{path}", if self.context.local { "http" } else { "https" })
    }

    pub(super) async fn coordinator(&self) -> Option<Address> {
        self.context.agent.inspect(|agent| agent.coordinator().cloned()).await
    }

    /// Fails with the reason why there is none.
    pub(super) async fn demand_coordinator(&self) -> Result<Address, Failure> {
        let look = |agent: &Agent| agent.coordinator().cloned().ok_or_else(|| agent.obstacle().cloned());
        self.context.agent.inspect(look).await.map_err(|obstacle| match obstacle {
            Some(obstacle) => Failure::unsure(obstacle),
            None => Failure::unsure(self.context.coordination.explain("the cluster has no coordinator")),
        })
    }

    /// Has the coordinator answer a request, or returns `None` if that is this agent. It gives up when another
    /// takes over, since the old one may be frozen.
    pub(super) async fn pass_on(&self, request: &BufferedRequest) -> Result<Option<Response<Body>>, Failure> {
        let coordinator = self.demand_coordinator().await?;
        if coordinator == self.context.identity.address {
            return Ok(None);
        }
        if request.was_passed_on() || request.is_spent {
            return Err(Failure::unsure("the coordinator is changing"));
        }
        let replaced = async {
            while self.coordinator().await.as_ref() == Some(&coordinator) {
                tokio::time::sleep(HEAD_START).await;
            }
        };
        let failure = |error: &dyn std::fmt::Display| {
            // A lost coordinator stays named for as long as etcd cannot name another.
            Failure::unsure(
                self.context.coordination.explain(format!("the coordinator, {coordinator}: {error}")),
            )
        };
        tokio::select! {
            response = self.ask(&self.pools.passing_on, &coordinator, request) => match response {
                Ok(response) => Ok(Some(response.map(Body::from))),
                Err(error) => Err(failure(&error.root_cause())),
            },
            () = replaced => Err(failure(&"it was replaced")),
        }
    }

    pub(super) async fn post_to<T: serde::de::DeserializeOwned>(
        &self,
        agent: &Address,
        path: &'static str,
        body: &impl serde::Serialize,
    ) -> Result<T, Failure> {
        let body = postcard::to_stdvec(body).expect("plain data always encodes").into();
        let request = BufferedRequest::new(Method::POST, Uri::from_static(path), body);
        let problem = match self.ask(&self.pools.passing_on, agent, &request).await {
            Ok(answer) if answer.status().is_success() => {
                return postcard::from_bytes(answer.body()).map_err(Failure::unsure);
            }
            Ok(answer) => String::from_utf8_lossy(answer.body()).into_owned(),
            Err(error) => error.root_cause().to_string(),
        };
        Err(Failure::unsure(format!("{agent}: {problem}")))
    }

    pub(super) async fn ask_peer<T: serde::de::DeserializeOwned + Send>(
        &self,
        machine: &Address,
        path: &str,
    ) -> Option<T> {
        let fetch =
            self.fetch_from_any(vec![machine.clone()], path, |body| serde_json::from_slice(&body).ok());
        timeout(ANSWER_LIMIT, fetch).await.ok()?
    }

    /// Gets `path` from the first of these agents whose answer passes `check`.
    pub(super) async fn fetch_from_any<T>(
        &self,
        agents: Vec<Address>,
        path: &str,
        check: impl Fn(Bytes) -> Option<T> + Sync,
    ) -> Option<T> {
        let check = &check;
        let take = |response| async move { check(whole_body(response).await?) };
        self.take_from_any(&self.pools.fetching, agents, &BufferedRequest::get(path)?, HEAD_START, take).await
    }

    /// For a question that needs a body.
    pub(super) async fn post_to_any(
        &self,
        agents: Vec<Address>,
        path: &str,
        body: Bytes,
        head_start: Duration,
    ) -> Option<Bytes> {
        let request = BufferedRequest::new(Method::POST, path.parse().ok()?, body);
        self.take_from_any(&self.pools.selecting, agents, &request, head_start, whole_body).await
    }

    /// Gets a piece into the spool, from the first of these agents to send it intact.
    pub(super) async fn spool_from_any(
        &self,
        agents: Vec<Address>,
        path: &str,
        id: PieceId,
    ) -> Option<Parcel> {
        let take = |mut response: reqwest::Response| async move {
            let (mut piece, mut waiting, mut has_ended) = (Parcel::default(), Vec::new(), false);
            while !has_ended {
                let chunk = timeout(LONGEST_SILENCE, response.chunk()).await.ok()?.ok()?;
                has_ended = chunk.is_none();
                waiting.extend_from_slice(&chunk.unwrap_or_default());
                while waiting.len() >= PORTION_BYTES || has_ended && !waiting.is_empty() {
                    let portion = waiting.drain(..waiting.len().min(PORTION_BYTES)).collect();
                    piece.append(self.context.agent.spool.hold_without_blocking(portion).await.ok()?);
                }
            }
            let check =
                move || (PieceId::of_parcel(id.history, id.kind, &piece).ok()? == id).then_some(piece);
            tokio::task::spawn_blocking(check).await.ok()?
        };
        self.take_from_any(&self.pools.fetching, agents, &BufferedRequest::get(path)?, HEAD_START, take).await
    }

    async fn take_from_any<T, Taking: Future<Output = Option<T>>>(
        &self,
        pool: &Client,
        agents: Vec<Address>,
        request: &BufferedRequest,
        head_start: Duration,
        take: impl Fn(reqwest::Response) -> Taking + Sync,
    ) -> Option<T> {
        let take = &take;
        let mut untried = agents.into_iter().filter(|agent| *agent != self.context.identity.address);
        let mut asked = futures_util::stream::FuturesUnordered::new();
        loop {
            asked.extend(untried.next().map(|agent| async move {
                let response =
                    timeout(LONGEST_SILENCE, self.begin(pool, &agent, request)).await.ok()?.ok()?;
                if response.status() == StatusCode::OK { take(response).await } else { None }
            }));
            if let Ok(answer) = timeout(head_start, asked.next()).await
                && let Some(value) = answer?
            {
                return Some(value);
            }
        }
    }

    async fn ask(
        &self,
        pool: &Client,
        agent: &str,
        original: &BufferedRequest,
    ) -> anyhow::Result<Response<Bytes>> {
        let response = self.begin(pool, agent, original).await?;
        let (status, headers) = (response.status(), response.headers().clone());
        let mut answer = Response::new(response.bytes().await?);
        (*answer.status_mut(), *answer.headers_mut()) = (status, headers);
        Ok(answer)
    }

    /// Returns when the answer's head has come.
    async fn begin(
        &self,
        pool: &Client,
        agent: &str,
        original: &BufferedRequest,
    ) -> anyhow::Result<reqwest::Response> {
        // Without TLS nothing proves who listens. The record and the manifests may name an earlier launch's ports, which
        // anyone may have taken since.
        let is_host = self.context.identity.hosts.iter().any(|host| **host == *agent);
        anyhow::ensure!(is_host || !self.context.local, "it belongs to an earlier launch");
        let path = original.uri.path_and_query().map_or("/", PathAndQuery::as_str);
        let mut request = pool
            .request(original.method.clone(), self.url(agent, path))
            .bearer_auth(self.context.credentials.token().reveal())
            .header(tidewarp_api::CLUSTER_HEADER, self.context.identity.line.cluster().to_string())
            .header(PASSED_ON, "true");
        if let Some(content_type) = original.headers.get(header::CONTENT_TYPE) {
            request = request.header(header::CONTENT_TYPE, content_type);
        }
        Ok(request.body(original.body.clone()).send().await?)
    }
}

async fn whole_body(mut response: reqwest::Response) -> Option<Bytes> {
    let mut body = Vec::with_capacity(response.content_length().unwrap_or(0) as usize);
    while let Some(chunk) = timeout(LONGEST_SILENCE, response.chunk()).await.ok()?.ok()? {
        body.extend_from_slice(&chunk);
    }
    Some(body.into())
}
