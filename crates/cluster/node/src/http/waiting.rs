//! What an agent answers while it does not know which generation it is to serve.

use std::sync::atomic::Ordering::SeqCst;

use axum::Json;
use axum::extract::{Request, State};
use axum::http::Method;
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use tidewarp_api::INCOMPLETE_HEADER;
use tidewarp_checkpoint::Address;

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
        return next.run(request).await;
    };
    if awaited.is_lasting && request.method() == Method::GET && request.uri().path() == "/runs" {
        return ([(INCOMPLETE_HEADER, awaited.hosts.join(","))], Json([(); 0])).into_response();
    }
    api.is_pressed.fetch_or(awaited.is_lasting && request.method() == Method::PUT, SeqCst);
    awaited.failure().into_response()
}

impl super::Api {
    /// `None` if it serves.
    pub(super) fn awaited(&self) -> Option<Awaited> {
        (!self.context.local && self.context.home.is_none()).then(|| self.awaited.borrow().clone())
    }
}
