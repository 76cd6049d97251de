//! The HTTP API, as `docs/reference/http.md` describes it.

mod adoption;
mod allowance;
mod answering;
mod budget;
mod commands;
mod dating;
mod dead;
mod drain;
mod failure;
mod ipc;
mod leftovers;
mod metrics;
mod other_folders;
mod peers;
mod pieces;
mod published;
mod results;
mod selections;
mod server;
mod socket;
mod stream;
mod watching;

use std::collections::BTreeMap;
use std::sync::Arc;

use crate::os::SharedStorage;
use axum::Router;
use axum::extract::{FromRequestParts, Path, Request, State};
use axum::http::request::Parts;
use axum::http::{HeaderValue, StatusCode, header};
use axum::middleware::{self, Next};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::gauge::Gauge;
use tidewarp_checkpoint::RunId;
use tidewarp_credentials::Credentials;
use tidewarp_format::Unreadable;
use tokio::runtime::Handle as Runtime;

use self::failure::Failure;
use self::server::ConnectionHandle;
pub(crate) use self::server::Server;
use crate::agent::{Coordination, Handle, Identity};
use crate::saved::Home;
use tidewarp_api::CLUSTER_HEADER;

/// What the API is given by its agent.
pub(crate) struct Context {
    pub identity: Identity,
    pub agent: Handle,
    pub disk: SharedStorage,
    pub room: crate::os::room::Watch,
    /// The same disk, unless the agent is a local run's.
    pub home: Option<Arc<Home>>,
    /// Runs on that disk that were saved in a format which this build does not serve.
    pub unreadable_runs: BTreeMap<RunId, Unreadable>,
    pub coordination: Arc<Coordination>,
    pub credentials: Credentials,
    /// Whether the whole cluster is on this machine's loopback, where the API has no TLS.
    pub local: bool,
    pub cores: u32,
    pub budget_bytes: u64,
    pub foreground: Runtime,
    /// For the work of streaming rows, which gives way to the run.
    pub background: Runtime,
}

struct Api {
    context: Context,
    budget: budget::Budget,
    pools: peers::Pools,
    published: published::Memory,
    encoded_parts: stream::Cache,
    allowance: allowance::Allowance,
    open_streams: Gauge,
    input_bytes: Counter,
    drain_has_begun: tokio::sync::Notify,
}

type Shared = State<Arc<Api>>;

impl Api {
    fn new(context: Context) -> anyhow::Result<Self> {
        let budget = budget::Budget::new(context.budget_bytes);
        let agents_here = if context.local { context.identity.hosts.len() } else { 1 };
        let cores = f64::from(context.cores) / agents_here as f64;
        Ok(Self {
            allowance: allowance::Allowance::new(cores, context.agent.worker_pids.clone()),
            pools: peers::Pools::new(&context.credentials)?,
            published: published::Memory::new(&context),
            encoded_parts: stream::cache(budget.cache_bytes),
            budget,
            open_streams: Gauge::default(),
            input_bytes: Counter::default(),
            drain_has_begun: Default::default(),
            context,
        })
    }
}

fn router(api: Arc<Api>) -> Router {
    let guarded = Router::new()
        .route("/lineage", get(results::lineage))
        .route("/dead", post(dead::declare))
        .route("/retire", post(dead::retire))
        .route("/cluster", get(watching::cluster))
        .route("/runs", get(results::list))
        .route("/runs/{run}", get(results::status).put(commands::submit).delete(commands::delete))
        .route("/runs/{run}/cancel", post(commands::cancel))
        .route("/runs/{run}/cancels", get(dating::cancels))
        .route("/runs/{run}/resume", post(commands::resume))
        .route("/runs/{run}/remind", post(commands::remind))
        .route("/runs/{run}/holders", get(results::holders))
        .route("/runs/{run}/manifest", get(results::manifest))
        .route("/runs/{run}/manifests/{id}", get(results::manifest_on_disk))
        .route("/runs/{run}/parts-kept", get(pieces::lately_kept))
        .route("/runs/{run}/tables/{table}", get(stream::rows))
        .route("/runs/{run}/tables/{table}/parts", get(results::parts))
        .route("/runs/{run}/overview", get(watching::overview))
        .route("/runs/{run}/tiles", get(watching::tiles))
        .route("/runs/{run}/trace", get(watching::trace))
        .route("/runs/{run}/timeline", get(watching::timeline))
        .route("/pieces/{name}", get(pieces::serve))
        .route("/pieces/{name}/rows", post(selections::serve))
        .route("/allowance", post(allowance::grant))
        .route("/foreign", get(adoption::list))
        .route("/foreign/{from}/adopt", post(adoption::adopt))
        .route("/disk/foreign", get(adoption::portions))
        .route("/disk/spared", get(adoption::spared))
        .route("/disk/adopt", post(adoption::obey))
        .route("/drain", post(drain::begin).delete(drain::undo))
        .route("/agent", get(watching::agent))
        .route("/metrics", get(metrics::scrape))
        .fallback(async || Failure::not_found("there is no such path"))
        .layer(middleware::from_fn_with_state(api.clone(), answering::blame_full_etcd))
        .layer(middleware::from_fn_with_state(api.clone(), answering::count))
        .layer(middleware::from_fn_with_state(api.clone(), demand_own_cluster))
        .layer(middleware::from_fn_with_state(api.clone(), demand_token));
    // These tell nothing of any run, and so need no token.
    let open = Router::new().route("/health", get(watching::health)).route("/live", get(watching::live_page));
    guarded.merge(open).layer(middleware::from_fn(answering::finish)).with_state(api)
}

async fn demand_token(State(api): Shared, request: Request, next: Next) -> Response {
    let presented = request.headers().get(header::AUTHORIZATION).map(HeaderValue::as_bytes);
    let (token, presented) = (api.context.credentials.token(), presented.unwrap_or_default());
    let is_readers = token.for_readers().accepts_header(presented);
    if is_readers && !request.method().is_safe() {
        return Failure::new(StatusCode::FORBIDDEN, "this token only reads").into_response();
    }
    if is_readers || token.accepts_header(presented) {
        if let Some(handle) = request.extensions().get::<ConnectionHandle>() {
            let access = if is_readers { budget::Access::Reading } else { budget::Access::Full };
            handle.admit(&api.budget.connections, access);
        }
        return next.run(request).await;
    }
    let headers = [(header::WWW_AUTHENTICATE, "Bearer")];
    (headers, Failure::new(StatusCode::UNAUTHORIZED, "the token is missing or wrong")).into_response()
}

/// A request that names another cluster was meant for an agent that had this address before.
async fn demand_own_cluster(State(api): Shared, request: Request, next: Next) -> Response {
    let own =
        HeaderValue::try_from(api.context.identity.line.cluster().to_string()).expect("it is hexadecimal");
    let mut response = if request.headers().get(CLUSTER_HEADER).is_some_and(|it| *it != own) {
        Failure::unsure("this agent is of another cluster").into_response()
    } else {
        next.run(request).await
    };
    response.headers_mut().insert(CLUSTER_HEADER, own);
    response
}

/// The run that a request's path names.
struct Run(RunId);

impl<S: Send + Sync> FromRequestParts<S> for Run {
    type Rejection = Failure;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, Failure> {
        let Path(names) =
            Path::<Vec<String>>::from_request_parts(parts, state).await.map_err(Failure::bad_input)?;
        let run = names.first().and_then(|name| name.parse().ok());
        run.map(Self).ok_or_else(|| Failure::not_found("a run is named by 16 hexadecimal digits"))
    }
}
