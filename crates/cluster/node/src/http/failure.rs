//! The ways in which a request can fail.

use std::fmt::Display;

use axum::Json;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use tidewarp_api::ErrorBody;

/// A decoder's complaint may quote all that it was sent.
const LONGEST_ERROR: usize = 8000;

#[derive(Clone, Debug)]
pub(super) struct Failure {
    pub status: StatusCode,
    pub error: String,
}

impl Failure {
    pub(super) fn new(status: StatusCode, error: impl Display) -> Self {
        Self { status, error: format!("{:.LONGEST_ERROR$}", error.to_string()) }
    }

    pub(super) fn bad_input(error: impl Display) -> Self {
        Self::new(StatusCode::BAD_REQUEST, error)
    }

    pub(super) fn not_found(error: impl Display) -> Self {
        Self::new(StatusCode::NOT_FOUND, error)
    }

    pub(super) fn stopped(reason: impl Display) -> Self {
        Self::new(StatusCode::GONE, reason)
    }

    /// Worth asking again, here or elsewhere.
    pub(super) fn unsure(error: impl Display) -> Self {
        Self::new(StatusCode::SERVICE_UNAVAILABLE, error)
    }

    pub(super) fn is_unsure(&self) -> bool {
        self.status == StatusCode::SERVICE_UNAVAILABLE
    }
}

impl IntoResponse for Failure {
    fn into_response(self) -> Response {
        (self.status, Json(ErrorBody { error: self.error })).into_response()
    }
}
