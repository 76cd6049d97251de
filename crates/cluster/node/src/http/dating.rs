//! Dates cancels and resumptions, so that one which was held up undoes no later one.

use std::sync::Arc;

use axum::extract::{FromRequestParts, Query, State};
use axum::http::request::Parts;
use serde::Deserialize;
use tidewarp_catalog::{Cancels, Date};
use tidewarp_checkpoint::RunId;

use super::peers::BufferedRequest;
use super::published::retry_while_unsure;
use super::{Api, Failure, Run, Shared};

/// A date that had passed when the agent last spoke on a request's connection, and so before the request was sent.
#[derive(Clone, Copy)]
pub(super) struct SentAfter(pub Date);

pub(super) enum Dating {
    /// By the client, with `?after=`.
    Given(Date),
    AtLeast(Date),
}

#[derive(Deserialize)]
struct Seen {
    after: Option<String>,
}

impl FromRequestParts<Arc<Api>> for Dating {
    type Rejection = Failure;

    async fn from_request_parts(parts: &mut Parts, _: &Arc<Api>) -> Result<Self, Failure> {
        let Query(Seen { after }) = Query::try_from_uri(&parts.uri).map_err(Failure::bad_input)?;
        let Some(after) = after else {
            return Ok(Self::AtLeast(parts.extensions.get().map_or(Date::default(), |&SentAfter(it)| it)));
        };
        // A number that no record gave shows nothing of what its client had seen.
        let date = after.parse::<u128>().map(|it| it.try_into().map(Date).unwrap_or_default());
        date.map(Self::Given)
            .map_err(|_| Failure::bad_input("`after` must be an answer to GET /runs/RUN/cancels"))
    }
}

/// What a client quotes with every try of a cancel or a resumption.
pub(super) async fn cancels(State(api): Shared, _: Run) -> Result<String, Failure> {
    Ok(retry_while_unsure(|| api.record()).await?.date().0.to_string())
}

impl Api {
    /// A request with no date gets the present one, and is passed on with it, if that makes no difference to what it may undo.
    pub(super) async fn date(
        &self,
        run: RunId,
        dating: Dating,
        request: &mut BufferedRequest,
        may_undo: fn(&Cancels) -> bool,
    ) -> Result<Date, Failure> {
        let earliest = match dating {
            Dating::Given(date) => return Ok(date),
            Dating::AtLeast(date) => date,
        };
        let look = || async {
            let record = self.record().await?;
            let (now, present) = (record.date(), record.lineage());
            let cancels = self.context.agent.inspect(move |agent| agent.cancels(&record, run)).await;
            Ok((now, present, cancels.map_err(Failure::unsure)?))
        };
        let (now, present, cancels) = retry_while_unsure(look).await?;
        if cancels.may_be_newer_than(earliest, present) && may_undo(&cancels) {
            return Err(Failure::unsure(
                "this request has no `after`, and may have been sent before the run's last command. Send it again if it is still meant",
            ));
        }
        request.uri =
            format!("{}?after={}", request.uri.path(), now.0).parse().map_err(Failure::bad_input)?;
        Ok(now)
    }
}
