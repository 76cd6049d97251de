//! Submitting, cancelling and resuming. Whichever agent is asked has the coordinator do it.

use std::time::Duration;

use axum::extract::State;
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use serde::de::DeserializeOwned;
use tidewarp_api::{Cancellation, Resumption, Submission};
use tidewarp_format::SUBMISSION;
use tidewarp_protocol::{Command, Refusal};
use tokio::time::{Instant, sleep};

use super::peers::BufferedRequest;
use super::{Api, Failure, Run, Shared};

/// Outlasts an election.
const LONGEST_SEARCH: Duration = Duration::from_secs(5);
const RETRY_INTERVAL: Duration = Duration::from_millis(10);

pub(super) async fn submit(
    State(api): Shared,
    Run(run): Run,
    request: BufferedRequest,
) -> Result<Response, Failure> {
    let content_type = request.headers.get(header::CONTENT_TYPE);
    let Submission { scenario, settings } =
        if content_type.is_some_and(|kind| kind.as_bytes().starts_with(b"application/json")) {
            json(&request)?
        } else {
            let body = request.body.clone();
            let decoded = tokio::task::spawn_blocking(move || SUBMISSION.decode(&body)).await;
            decoded.map_err(Failure::unsure)?.map_err(Failure::bad_input)?
        };
    api.command(Command::Submit { run, scenario, settings }, &request).await
}

pub(super) async fn cancel(
    State(api): Shared,
    Run(run): Run,
    request: BufferedRequest,
) -> Result<Response, Failure> {
    let Cancellation { reason } = json(&request)?;
    // The reason goes into the record, which must stay small.
    let reason = reason.as_deref().unwrap_or("cancelled").chars().take(500).collect();
    api.command(Command::Cancel { run, reason }, &request).await
}

pub(super) async fn resume(
    State(api): Shared,
    Run(run): Run,
    request: BufferedRequest,
) -> Result<Response, Failure> {
    let Resumption { settings, recompute, dead } = json(&request)?;
    if !dead.is_empty() && !request.was_passed_on() {
        let position = |host: &String| {
            let position = api.context.identity.position_of(host);
            position.ok_or_else(|| Failure::bad_input(format!("{host} is not one of the cluster's hosts")))
        };
        let dead: Vec<usize> = dead.iter().map(position).collect::<Result<_, _>>()?;
        api.context.coordination.declare_dead(&dead).await.map_err(Failure::unsure)?;
    }
    api.command(Command::Resume { run, settings, recompute }, &request).await
}

fn json<T: DeserializeOwned>(request: &BufferedRequest) -> Result<T, Failure> {
    serde_json::from_slice(if request.body.is_empty() { b"{}" } else { &request.body })
        .map_err(Failure::bad_input)
}

impl Api {
    async fn command(&self, command: Command, request: &BufferedRequest) -> Result<Response, Failure> {
        let began = Instant::now();
        loop {
            let response = self.try_command(&command, request).await.into_response();
            let final_try = request.was_passed_on() || began.elapsed() > LONGEST_SEARCH;
            if final_try || response.status() != StatusCode::SERVICE_UNAVAILABLE {
                return Ok(response);
            }
            sleep(RETRY_INTERVAL).await;
        }
    }

    async fn try_command(&self, command: &Command, request: &BufferedRequest) -> Result<Response, Failure> {
        if let Some(response) = self.pass_on(request).await? {
            return Ok(response);
        }
        let Err(refusal) = self.context.agent.command(command.clone()).await else {
            return Ok(StatusCode::NO_CONTENT.into_response());
        };
        let status = match refusal {
            Refusal::NotCoordinator => StatusCode::SERVICE_UNAVAILABLE,
            Refusal::Busy(_) => StatusCode::CONFLICT,
            Refusal::UnknownRun(_) => StatusCode::NOT_FOUND,
            Refusal::BadInput(_) => StatusCode::BAD_REQUEST,
            Refusal::Stopped(_) => StatusCode::GONE,
        };
        Err(Failure::new(status, refusal))
    }
}
