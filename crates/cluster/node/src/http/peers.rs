//! Requests that one agent makes of another's API.

use std::time::Duration;

use axum::body::Body;
use axum::http::{HeaderMap, Method, Request, Response, StatusCode, Uri, header};
use bytes::Bytes;
use futures_util::StreamExt;
use http_body_util::{BodyExt, Full};
use hyper_util::rt::TokioIo;
use tidewarp_checkpoint::Address;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio_rustls::TlsConnector;

use super::{Api, Failure};
use crate::transport::net;

/// Marks a request that has been passed on once, and must not be again.
const PASSED_ON: &str = "tidewarp-passed-on";
const PATIENCE: Duration = Duration::from_secs(3);
/// How long one agent may take before the next is asked as well.
const HEAD_START: Duration = Duration::from_millis(300);

/// A client's request, kept in case it has to be passed on.
pub(super) struct BufferedRequest {
    pub method: Method,
    pub uri: Uri,
    pub headers: HeaderMap,
    pub body: Bytes,
}

impl<S: Send + Sync> axum::extract::FromRequest<S> for BufferedRequest {
    type Rejection = Failure;

    async fn from_request(request: Request<Body>, state: &S) -> Result<Self, Failure> {
        let (method, uri, headers) =
            (request.method().clone(), request.uri().clone(), request.headers().clone());
        let body = Bytes::from_request(request, state).await.map_err(Failure::bad_input)?;
        Ok(Self { method, uri, headers, body })
    }
}

impl BufferedRequest {
    pub(super) fn was_passed_on(&self) -> bool {
        self.headers.contains_key(PASSED_ON)
    }
}

impl Api {
    pub(super) fn url(&self, agent: &str, path: &str) -> String {
        format!("{}://{agent}{path}", if self.context.local { "http" } else { "https" })
    }

    pub(super) async fn coordinator(&self) -> Option<Address> {
        self.context.agent.inspect(|agent| agent.coordinator().cloned()).await
    }

    /// Has the coordinator answer a request, or returns `None` if that is this agent. It gives up when another
    /// takes over, since the old one may be frozen.
    pub(super) async fn pass_on(&self, request: &BufferedRequest) -> Result<Option<Response<Body>>, Failure> {
        let coordinator = self.coordinator().await.ok_or_else(|| {
            Failure::unsure(self.context.coordination.explain("the cluster has no coordinator"))
        })?;
        if coordinator == self.context.identity.address {
            return Ok(None);
        }
        if request.was_passed_on() {
            return Err(Failure::unsure("the coordinator is changing"));
        }
        let replaced = async {
            while self.coordinator().await.as_ref() == Some(&coordinator) {
                tokio::time::sleep(HEAD_START).await;
            }
        };
        let failure = |error: &dyn std::fmt::Display| {
            Failure::unsure(format!("the coordinator, {coordinator}: {error}"))
        };
        tokio::select! {
            response = self.ask(&coordinator, request) => match response {
                Ok(response) => Ok(Some(response.map(Body::from))),
                Err(error) => Err(failure(&error)),
            },
            () = replaced => Err(failure(&"it was replaced")),
        }
    }

    /// Gets `path` from the first of these agents whose answer passes `check`.
    pub(super) async fn fetch_from_any<T>(
        &self,
        agents: Vec<Address>,
        path: &str,
        check: impl Fn(Bytes) -> Option<T> + Sync,
    ) -> Option<T> {
        let request = BufferedRequest {
            method: Method::GET,
            uri: path.parse().ok()?,
            headers: HeaderMap::new(),
            body: Bytes::new(),
        };
        let (request, check) = (&request, &check);
        let mut untried = agents.into_iter().filter(|agent| *agent != self.context.identity.address);
        let mut asked = futures_util::stream::FuturesUnordered::new();
        loop {
            asked.extend(untried.next().map(|agent| async move {
                let response =
                    tokio::time::timeout(10 * PATIENCE, self.ask(&agent, request)).await.ok()?.ok()?;
                (response.status() == StatusCode::OK).then(|| check(response.into_body()))?
            }));
            if let Ok(answer) = tokio::time::timeout(HEAD_START, asked.next()).await
                && let Some(value) = answer?
            {
                return Some(value);
            }
        }
    }

    async fn ask(&self, agent: &str, original: &BufferedRequest) -> anyhow::Result<Response<Bytes>> {
        let mut request = Request::builder()
            .method(&original.method)
            .uri(&original.uri)
            .header(header::HOST, agent)
            .header(header::AUTHORIZATION, format!("Bearer {}", self.context.credentials.token().reveal()))
            .header(PASSED_ON, "true");
        if let Some(content_type) = original.headers.get(header::CONTENT_TYPE) {
            request = request.header(header::CONTENT_TYPE, content_type);
        }
        let request = request.body(Full::new(original.body.clone()))?;
        let socket = net::connect(agent, PATIENCE).await?;
        if self.context.local {
            return exchange(socket, request).await;
        }
        let tls = TlsConnector::from(self.context.credentials.node_client());
        let handshake = tls.connect(tidewarp_credentials::node_name(), socket);
        exchange(tokio::time::timeout(PATIENCE, handshake).await??, request).await
    }
}

async fn exchange(
    stream: impl AsyncRead + AsyncWrite + Unpin + Send,
    request: Request<Full<Bytes>>,
) -> anyhow::Result<Response<Bytes>> {
    let (mut sender, connection) = hyper::client::conn::http1::handshake(TokioIo::new(stream)).await?;
    let response = async move {
        let (head, body) = sender.send_request(request).await?.into_parts();
        Ok(Response::from_parts(head, body.collect().await?.to_bytes()))
    };
    // The connection ends once the sender is dropped, and any error of its own also fails the response.
    tokio::join!(response, connection).0
}
