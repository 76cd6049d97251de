//! What every answer goes through, whichever handler made it.

use axum::Extension;
use axum::body::{Body, HttpBody, to_bytes};
use axum::extract::{Request, State};
use axum::http::{HeaderValue, Method, StatusCode, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use futures_util::TryStreamExt;
use tidewarp_checkpoint::Parcel;

use super::budget::{Size, Source, Turn};
use super::server::ConnectionHandle;
use super::{Failure, Shared};
use crate::transport::parcels;

/// Answers of up to this size never wait for room, so that a status or a cancel is never held up by readers.
const SMALL_ANSWER: u64 = 64 << 10;

/// Counts the answer against the budget until it is sent. A [`Parcel`] among its extensions takes the place of its body.
pub(super) async fn count(
    State(api): Shared,
    Extension(handle): Extension<ConnectionHandle>,
    request: Request,
    next: Next,
) -> Result<Response, Failure> {
    let (answers, connection) = (&api.budget.answers, handle.connection);
    let at_work = connection.begin_request();
    let (head, body) = request.into_parts();
    let mut response = next.clone().run(Request::from_parts(head.clone(), body)).await;
    // It must not wait in memory, and a question can be asked twice.
    if answers.is_full()
        && head.method == Method::GET
        && response.body().size_hint().lower() > SMALL_ANSWER
        && response.extensions().get::<Turn>().is_none()
    {
        drop(response);
        let turn = answers.turn(Source::Published, Size::Modest).await?;
        response = next.run(Request::from_parts(head, Body::empty())).await;
        response.extensions_mut().insert(turn);
    }
    let (mut head, body) = response.into_parts();
    let _turn = head.extensions.remove::<Turn>();
    let body = if let Some(parcel) = head.extensions.remove::<Parcel>() {
        // It counts in full wherever it lies, so that stalled readers cannot fill the spool either.
        let counted = (answers.take_room(parcel.len()), connection.begin_message(parcel.len()), at_work);
        head.headers.insert(header::CONTENT_LENGTH, parcel.len().into());
        Body::from_stream(parcels::portions(parcel).inspect_ok(move |_| {
            let _until_the_end = &counted;
        }))
    } else if body.size_hint().exact().is_some() {
        let bytes = to_bytes(body, usize::MAX).await.map_err(Failure::unsure)?;
        connection.track(answers.count(bytes)).into()
    } else {
        // A stream's messages are shared among readers, and were counted as they were made.
        Body::from_stream(body.into_data_stream().map_ok(move |message| {
            let _until_the_end = &at_work;
            connection.track(message)
        }))
    };
    Ok(Response::from_parts(head, body))
}

/// A full etcd leaves the cluster unsure in many ways, none of which points to the cause.
pub(super) async fn blame_full_etcd(State(api): Shared, request: Request, next: Next) -> Response {
    let response = next.run(request).await;
    if response.status() == StatusCode::SERVICE_UNAVAILABLE
        && let Some(lack) = api.context.coordination.lack_in_operators_etcd().await
    {
        return Failure::unsure(lack).into_response();
    }
    response
}

/// Gives the framework's own refusals the body that every failure has, and a stranger only one answer.
pub(super) async fn finish(
    Extension(handle): Extension<ConnectionHandle>,
    request: Request,
    next: Next,
) -> Response {
    let mut response = next.run(request).await;
    let (status, json) = (response.status(), HeaderValue::from_static("application/json"));
    if status.as_u16() >= 400 && response.headers().get(header::CONTENT_TYPE) != Some(&json) {
        let (mut head, body) = response.into_parts();
        let words = to_bytes(body, SMALL_ANSWER as usize).await.unwrap_or_default();
        let error =
            if words.is_empty() { status.to_string() } else { String::from_utf8_lossy(&words).into() };
        head.headers.remove(header::CONTENT_LENGTH);
        head.headers.insert(header::CONTENT_TYPE, json);
        response = Response::from_parts(head, Failure::new(status, error).into_response().into_body());
    }
    if !handle.is_admitted() {
        response.headers_mut().insert(header::CONNECTION, HeaderValue::from_static("close"));
    }
    response
}
