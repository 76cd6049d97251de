//! Gives the user a page on which to watch a run.
//!
//! A browser would have to trust the cluster's authority to reach an agent, and whoever had its key could then pass for
//! any site. So the command serves the page on loopback, and passes the page's questions on. The page has a token of its
//! own, which dies with the command, since any user of the machine may listen on the port afterwards.

use std::fs::File;
use std::io::{IsTerminal, Write, stderr};
use std::net::Ipv4Addr;
use std::os::fd::AsRawFd;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::{Request, State};
use axum::http::{StatusCode, header};
use axum::response::{Html, IntoResponse, Response};
use axum::routing::{MethodRouter, get};
use axum::{Extension, Json, Router};
use hyper_util::rt::TokioIo;
use hyper_util::service::TowerToHyperService;
use rustix::fs::{MemfdFlags, memfd_create};
use tidewarp_api::ErrorBody;
use tidewarp_checkpoint::RunId;
use tidewarp_client::{Agents, Error};
use tidewarp_credentials::Token;
use tidewarp_node::{Admission, Unauthenticated};
use tokio::net::TcpListener;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::outlook::shown;
use crate::progress::note;

/// Other users of the machine must not be able to use up the command's files or memory.
const MOST_CONNECTIONS: usize = 64;
const MOST_STRANGERS: usize = 48;
const LONGEST_CONNECTION: Duration = Duration::from_secs(20);
const BUFFER_BYTES: usize = 32 << 10;

/// The token is one that dies with the command. Even that is shown only on a terminal, never in a log.
pub fn announce(url: &str, run: Option<RunId>, token: &str, token_file: &Path) {
    let run = run.map_or(String::new(), |run| format!("run={run}"));
    if stderr().is_terminal() {
        note(format_args!("live page: {url}#{run}&token={token}"));
    } else {
        note(format_args!("live page: {url}#{run} (its token is in {})", token_file.display()));
    }
}

/// Announces the page, and gives the task that serves it. With no run, it follows the cluster's latest.
pub async fn open(
    agents: Agents,
    run: Option<RunId>,
    port: u16,
) -> std::io::Result<impl Future<Output = ()>> {
    let (listener, token) = (TcpListener::bind((Ipv4Addr::LOCALHOST, port)).await?, Token::random());
    // Only this user can read it, and it goes with the command, however that ends.
    let mut token_file = File::from(memfd_create("tidewarp-page-token", MemfdFlags::CLOEXEC)?);
    writeln!(token_file, "{}", token.reveal())?;
    let path = format!("/proc/{}/fd/{}", std::process::id(), token_file.as_raw_fd());
    announce(&format!("http://{}/live", listener.local_addr()?), run, token.reveal(), path.as_ref());

    let mut router = Router::new().route("/live", get(async || Html(tidewarp_web::live_page(true))));
    for path in ["/runs", "/runs/{run}", "/runs/{run}/overview", "/runs/{run}/tiles"] {
        router = router.route(path, get(pass_on));
    }
    router = router.route("/outlook", get(outlook));
    let others: MethodRouter = get(async || refusal(StatusCode::NOT_FOUND, "there is no such path"));
    let router = router.fallback_service(others).with_state(Arc::new((agents, token)));
    Ok(async move {
        let _until_the_end = token_file;
        serve(listener, router).await;
    })
}

async fn serve(listener: TcpListener, router: Router) {
    let (mut connections, mut strangers) = (JoinSet::new(), Unauthenticated::with_places(MOST_STRANGERS));
    loop {
        if connections.len() >= MOST_CONNECTIONS {
            connections.join_next().await;
        }
        let Ok((socket, _)) = listener.accept().await else {
            sleep(Duration::from_millis(100)).await;
            continue;
        };
        let mut http = hyper::server::conn::http1::Builder::new();
        let admission = strangers.enter();
        let service = TowerToHyperService::new(router.clone().layer(Extension(admission.clone())));
        let answering =
            http.keep_alive(false).max_buf_size(BUFFER_BYTES).serve_connection(TokioIo::new(socket), service);
        connections.spawn(async move { admission.supervise(timeout(LONGEST_CONNECTION, answering)).await });
    }
}

fn refuse_stranger(token: &Token, request: &Request) -> Option<Response> {
    let is_known =
        request.headers().get(header::AUTHORIZATION).is_some_and(|it| token.accepts_header(it.as_bytes()));
    if is_known && let Some(admission) = request.extensions().get::<Arc<Admission>>() {
        admission.admit();
    }
    (!is_known).then(|| refusal(StatusCode::UNAUTHORIZED, "the token is missing or wrong"))
}

async fn outlook(State(shared): State<Arc<(Agents, Token)>>, request: Request) -> Response {
    refuse_stranger(&shared.1, &request).unwrap_or_else(|| Json(shown().clone()).into_response())
}

async fn pass_on(State(shared): State<Arc<(Agents, Token)>>, request: Request) -> Response {
    let ((agents, token), path) = (&*shared, request.uri().path().to_owned());
    if let Some(refusal) = refuse_stranger(token, &request) {
        return refusal;
    }
    if path.split('/').nth(2).is_some_and(|run| run.parse::<RunId>().is_err()) {
        return refusal(StatusCode::NOT_FOUND, "a run is named by 16 hexadecimal digits");
    }
    match agents.glance(&path).await {
        Ok(json) => ([(header::CONTENT_TYPE, "application/json")], json).into_response(),
        Err(Error::NotFound(why)) => refusal(StatusCode::NOT_FOUND, why),
        Err(error) => refusal(StatusCode::SERVICE_UNAVAILABLE, error),
    }
}

fn refusal(status: StatusCode, error: impl ToString) -> Response {
    (status, Json(ErrorBody { error: error.to_string() })).into_response()
}
