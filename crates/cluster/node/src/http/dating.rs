//! Gives each command its ticket, so that one which was held up undoes no later one.

use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;

use axum::extract::{FromRequestParts, Query, State};
use axum::http::request::Parts;
use serde::Deserialize;
use tidewarp_catalog::{Date, Decisions, Ticket};
use tidewarp_checkpoint::RunId;
use tidewarp_coordinator::{Census, Record};

use super::peers::BufferedRequest;
use super::published::retry_while_unsure;
use super::{Api, Failure, Run, Shared};

/// A date that had passed when the agent last spoke on a request's connection, and so before the request was sent.
#[derive(Clone, Copy)]
pub(super) struct SentAfter(pub Date);

pub(super) enum Dating {
    /// By the client, with `?after=`.
    Given(Ticket),
    AtLeast(Date),
}

/// The kinds of command, by what they can undo.
#[derive(Clone, Copy)]
pub(super) enum Undoing {
    Cancel,
    Resumption,
    Deletion,
    Nothing,
}

impl Dating {
    pub(super) fn given(self) -> Option<Ticket> {
        if let Self::Given(ticket) = self { Some(ticket) } else { None }
    }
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
        // A number that no agent gave shows nothing of what its client had seen.
        let ticket = after.parse::<u128>().map(|it| it.try_into().map(Ticket).unwrap_or_default());
        ticket
            .map(Self::Given)
            .map_err(|_| Failure::bad_input("`after` must be an answer to GET /runs/RUN/cancels"))
    }
}

/// What a client quotes with every try of a command.
pub(super) async fn cancels(State(api): Shared, Run(run): Run) -> Result<String, Failure> {
    let (decisions, record) = api.decisions(run).await?;
    Ok(new_ticket(&decisions).under(record.lineage()).0.to_string())
}

pub(super) fn may_be_late() -> Failure {
    Failure::unsure(
        "this request has no `after`, and may have been sent before the run's last command. Send it again if it is still meant",
    )
}

fn new_ticket(decisions: &Decisions) -> Ticket {
    decisions.ticket(RandomState::new().hash_one(()) as u32)
}

impl Api {
    /// A request with no ticket gets a new one, and is passed on with it, if that makes no difference to what it may undo.
    pub(super) async fn ticket(
        &self,
        run: RunId,
        dating: Dating,
        request: &mut BufferedRequest,
        command: Undoing,
    ) -> Result<Ticket, Failure> {
        let earliest = match dating {
            Dating::Given(ticket) => return Ok(ticket),
            Dating::AtLeast(date) => date,
        };
        let (decisions, record) = self.decisions(run).await?;
        let now = record.date();
        // Every other record came before the present one.
        let came_first = |it: Date| {
            if it.shares_record_with(earliest) { it <= earliest } else { earliest.shares_record_with(now) }
        };
        let follows_heads = decisions.dates().all(came_first);
        let undoes_none = match command {
            Undoing::Cancel => follows_heads || decisions.cancel().is_some(),
            Undoing::Resumption => follows_heads,
            Undoing::Nothing => true,
            // It would also undo a submission or a reminder, and those have no dates of their own.
            Undoing::Deletion => follows_heads && record.last_change_at_rest(run).is_none_or(came_first),
        };
        if !undoes_none {
            return Err(may_be_late());
        }
        let ticket = new_ticket(&decisions);
        // A request that may be older than the record may be older than a cancel that only an unheard disk has.
        let is_fresh = earliest.shares_record_with(now);
        if !is_fresh && matches!(command, Undoing::Resumption) && record.census != Census::Complete {
            return Err(may_be_late());
        }
        let ticket = if is_fresh { ticket.under(record.lineage()) } else { ticket };
        request.uri =
            format!("{}?after={}", request.uri.path(), ticket.0).parse().map_err(Failure::bad_input)?;
        Ok(ticket)
    }

    pub(super) async fn has_had_a_command(&self, run: RunId, since: Ticket) -> Result<bool, Failure> {
        Ok(!self.decisions(run).await?.0.were_all_seen_by(since))
    }

    /// As of the record that it gives.
    async fn decisions(&self, run: RunId) -> Result<(Decisions, Arc<Record>), Failure> {
        retry_while_unsure(|| async {
            let record = self.record().await?;
            let read = record.clone();
            let decisions = self.context.agent.inspect(move |agent| agent.decisions(&read, run)).await;
            Ok((decisions.map_err(Failure::unsure)?, record))
        })
        .await
    }
}
