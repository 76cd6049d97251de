//! Submitting, cancelling, resuming and deleting. Whichever agent is asked has the coordinator do it.

use std::collections::BTreeMap;
use std::time::Duration;

use axum::extract::{Query, State};
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use serde::Deserialize;
use serde::de::{DeserializeOwned, IgnoredAny};
use tidewarp_api::{Cancellation, Resumption, Submission};
use tidewarp_checkpoint::HistoryId;
use tidewarp_format::SUBMISSION;
use tidewarp_messages::{Command, Refusal};
use tokio::time::{Instant, sleep};

use super::dating::{Dating, Undoing, may_be_late};
use super::peers::BufferedRequest;
use super::published::retry_while_unsure;
use super::{Api, Failure, Run, Shared};

/// Outlasts an election.
const LONGEST_SEARCH: Duration = Duration::from_secs(5);
const RETRY_INTERVAL: Duration = Duration::from_millis(10);
/// Each try sends the whole request again, to a coordinator that may have refused it for being busy.
const LONGEST_RETRY_INTERVAL: Duration = Duration::from_millis(250);
const LARGE_SUBMISSION: usize = 1 << 20;
const LONGEST_QUOTED_STRING: usize = 64 << 10;

#[derive(Deserialize)]
pub(super) struct FirstTry {
    lineage: Option<String>,
    /// For the binary format, which has every setting.
    #[serde(default)]
    default_copies: bool,
}

#[derive(Deserialize)]
struct StatedCopies {
    #[serde(default)]
    settings: BTreeMap<String, IgnoredAny>,
}

pub(super) async fn submit(
    State(api): Shared,
    Run(run): Run,
    Query(first_try): Query<FirstTry>,
    dating: Dating,
    mut request: BufferedRequest,
) -> Result<Response, Failure> {
    let first_tried_under =
        first_try.lineage.map(|text| text.parse()).transpose().map_err(Failure::bad_input)?;
    let after = dating.given();
    // A large one is held only once: as it came until this agent is found to coordinate, and decoded from then on.
    let is_large = request.body.len() > LARGE_SUBMISSION;
    if is_large && let Some(response) = search(&request, || api.pass_on(&request)).await {
        return Ok(response);
    }
    let content_type = request.headers.get(header::CONTENT_TYPE);
    let is_json = content_type.is_some_and(|kind| kind.as_bytes().starts_with(b"application/json"));
    let (body, requests) = (request.body.clone(), api.budget.requests.clone());
    let turn = requests.turn_to_decode().await;
    let decode = move || {
        let _turn = turn;
        let Submission { scenario, settings } =
            if is_json { json(&body)? } else { SUBMISSION.decode(&body).map_err(Failure::bad_input)? };
        let leaves_copies = first_try.default_copies
            || (is_json
                && serde_json::from_slice(&body)
                    .is_ok_and(|it: StatedCopies| !it.settings.contains_key("copies")));
        requests.check_names(scenario.unshared_bytes())?;
        let (room, history) =
            (requests.take_more(body.len(), scenario.bytes())?, HistoryId::of(run, &scenario));
        Ok::<_, Failure>((
            Command::Submit { history, scenario, settings, leaves_copies, first_tried_under, after },
            room,
        ))
    };
    let (command, _room) = tokio::task::spawn_blocking(decode).await.map_err(Failure::unsure)??;
    if is_large {
        request.spend();
    }
    api.command(command, &request).await
}

pub(super) async fn cancel(
    State(api): Shared,
    Run(run): Run,
    dating: Dating,
    mut request: BufferedRequest,
) -> Result<Response, Failure> {
    let Cancellation { reason } = json(&request.body)?;
    let after = api.ticket(run, dating, &mut request, Undoing::Cancel).await?;
    // The reason goes into the record, which must stay small.
    let reason = reason.as_deref().unwrap_or("cancelled").chars().take(500).collect();
    api.command(Command::Cancel { run, reason, after }, &request).await
}

pub(super) async fn delete(
    State(api): Shared,
    Run(run): Run,
    dating: Dating,
    mut request: BufferedRequest,
) -> Result<Response, Failure> {
    let has_ticket = matches!(dating, Dating::Given(_));
    let after = api.ticket(run, dating, &mut request, Undoing::Deletion).await?;
    let answer = api.command(Command::Delete { run, after }, &request).await?;
    // To a client that knows nothing of tickets, 409 says that the run is going.
    if answer.status() == StatusCode::CONFLICT && !has_ticket && api.has_had_a_command(run, after).await? {
        return Err(may_be_late());
    }
    Ok(answer)
}

pub(super) async fn resume(
    State(api): Shared,
    Run(run): Run,
    dating: Dating,
    mut request: BufferedRequest,
) -> Result<Response, Failure> {
    let Resumption { settings, recompute, dead } = json(&request.body)?;
    let dead = api.declare_dead(dead, &request).await?;
    if !dead.is_empty() {
        retry_while_unsure(|| api.record()).await?;
    }
    let after = api.ticket(run, dating, &mut request, Undoing::Resumption).await?;
    let settings = settings.unwrap_or_default();
    api.command(Command::Resume { run, settings, recompute, dead, after }, &request).await
}

pub(super) async fn remind(
    State(api): Shared,
    Run(run): Run,
    dating: Dating,
    mut request: BufferedRequest,
) -> Result<Response, Failure> {
    let after = api.ticket(run, dating, &mut request, Undoing::Nothing).await?;
    api.command(Command::Remind { run, after }, &request).await
}

/// Tries until the answer is not 503, or the search for a coordinator has lasted too long. An attempt may end it with no answer.
async fn search<F>(request: &BufferedRequest, attempt: impl Fn() -> F) -> Option<Response>
where
    F: Future<Output = Result<Option<Response>, Failure>>,
{
    let began = Instant::now();
    loop {
        let response = attempt().await.transpose()?.into_response();
        let final_try = request.was_passed_on() || began.elapsed() > LONGEST_SEARCH;
        if final_try || response.status() != StatusCode::SERVICE_UNAVAILABLE {
            return Some(response);
        }
        sleep((began.elapsed() / 4).max(RETRY_INTERVAL).min(LONGEST_RETRY_INTERVAL)).await;
    }
}

pub(super) fn json<T: DeserializeOwned>(body: &[u8]) -> Result<T, Failure> {
    if let Some(outline) = without_long_strings(body) {
        serde_json::from_slice::<T>(&outline).map_err(Failure::bad_input)?;
    }
    serde_json::from_slice(if body.is_empty() { b"{}" } else { body }).map_err(Failure::bad_input)
}

/// The decoder quotes a misplaced string whole, at up to six times its size. So the shape is checked without the long ones.
fn without_long_strings(json: &[u8]) -> Option<Vec<u8>> {
    let (mut outline, mut copied, mut opened) = (Vec::new(), 0, None);
    let mut bytes = json.iter().enumerate();
    while let Some((at, byte)) = bytes.next() {
        match (byte, opened) {
            (b'\\', _) => _ = bytes.next(),
            (b'"', None) => opened = Some(at + 1),
            (b'"', Some(start)) => {
                if at - start > LONGEST_QUOTED_STRING {
                    outline.extend(json[copied..start].iter().chain(b"..."));
                    copied = at;
                }
                opened = None;
            }
            _ => {}
        }
    }
    (copied > 0).then(|| {
        outline.extend(&json[copied..]);
        outline
    })
}

impl Api {
    pub(super) async fn command(
        &self,
        command: Command,
        request: &BufferedRequest,
    ) -> Result<Response, Failure> {
        let attempt = || async { self.try_command(&command, request).await.map(Some) };
        Ok(search(request, attempt).await.expect("every attempt gives an answer"))
    }

    async fn try_command(&self, command: &Command, request: &BufferedRequest) -> Result<Response, Failure> {
        if let Some(response) = self.pass_on(request).await? {
            return Ok(response);
        }
        self.obey(command.clone()).await
    }

    pub(super) async fn obey(&self, command: Command) -> Result<Response, Failure> {
        self.prepare_for_command().await?;
        let Err(refusal) = self.context.agent.command(command).await else {
            return Ok(StatusCode::NO_CONTENT.into_response());
        };
        let status = match refusal {
            Refusal::NotCoordinator | Refusal::NotYet(_) => StatusCode::SERVICE_UNAVAILABLE,
            Refusal::Unfinished(_)
            | Refusal::Deleted(_)
            | Refusal::OtherScenario(_)
            | Refusal::OtherFormat(_)
            | Refusal::Overtaken(_) => StatusCode::CONFLICT,
            Refusal::UnknownRun(_) => StatusCode::NOT_FOUND,
            Refusal::BadInput(_) => StatusCode::BAD_REQUEST,
            Refusal::Stopped(_) | Refusal::Unconfirmed(_) => StatusCode::GONE,
        };
        Err(Failure::new(status, refusal))
    }
}
