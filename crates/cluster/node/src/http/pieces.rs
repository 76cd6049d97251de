//! Pieces by name: from this disk if they are intact there, or else from another holder.

use axum::Extension;
use axum::Json;
use axum::extract::{Path, Query, State};
use bytes::Bytes;
use serde::Deserialize;
use tidewarp_api::PartsKept;
use tidewarp_checkpoint::{PieceId, PieceKind, PieceRef, PieceStore};
use tidewarp_protocol::AgentInput;
use tokio::time::timeout;

use super::budget::{Size, Source, Turn};
use super::published::Published;
use super::{Api, Failure, Run, Shared};

#[derive(Deserialize)]
pub(super) struct Scope {
    #[serde(default)]
    local: bool,
}

pub(super) async fn serve(
    State(api): Shared,
    Path(name): Path<String>,
    Query(scope): Query<Scope>,
) -> Result<(Extension<Turn>, Bytes), Failure> {
    let id = PieceId::parse(&name).ok_or_else(|| Failure::not_found("that is not the name of a piece"))?;
    let size =
        if matches!(id.kind, PieceKind::Scenario | PieceKind::State(_)) { Size::Any } else { Size::Modest };
    let turn =
        api.budget.answers.turn(if scope.local { Source::Here } else { Source::Elsewhere }, size).await?;
    let bytes = if scope.local {
        api.piece_here(id, &turn).await?.map_err(|_| Failure::not_found("this agent has no intact copy"))?
    } else {
        api.piece(id, &turn).await?
    };
    Ok((Extension(turn), bytes))
}

#[derive(Deserialize)]
pub(super) struct Position {
    #[serde(default)]
    from: u64,
}

pub(super) async fn lately_kept(
    State(api): Shared,
    Run(run): Run,
    Query(Position { from }): Query<Position>,
) -> Json<PartsKept> {
    let mut parts = api.context.agent.recent_parts.subscribe();
    let news = parts.wait_for(|parts| !parts.of_run(run, from).pieces.is_empty());
    timeout(PartsKept::LONGEST_WAIT, news).await.ok();
    Json(parts.borrow().of_run(run, from))
}

impl Api {
    pub(super) async fn piece(&self, id: PieceId, turn: &Turn) -> Result<Bytes, Failure> {
        let holders = match self.piece_here(id, turn).await? {
            Ok(bytes) => return Ok(bytes),
            Err(held) => held.holders,
        };
        let names = holders.join(", ");
        let path = format!("/pieces/{id}?local=true");
        let bytes = self.fetch_from_any(holders, &path, |bytes| id.matches(&bytes).then_some(bytes)).await;
        bytes.ok_or_else(|| Failure::unsure(format!("no intact copy of {id} can be had from {names}")))
    }

    /// The piece, or failing that what the published manifest says of it.
    async fn piece_here(&self, id: PieceId, turn: &Turn) -> Result<Result<Bytes, PieceRef>, Failure> {
        let (disk, turn) = (self.context.disk.clone(), turn.clone());
        let read = tokio::task::spawn_blocking(move || turn.during(|| PieceStore(&*disk).piece(id)));
        if let Ok(bytes) = read.await.map_err(Failure::unsure)? {
            return Ok(Ok(bytes));
        }
        let Published { entry, manifest } = self.published(id.history.run).await?;
        let held = manifest.pieces().find(|held| held.id == id);
        let held = held.ok_or_else(|| match (id.kind, entry.published_gvt()) {
            // A client may have it from the list of a later checkpoint, and it will come back under the same name.
            (PieceKind::Part, None) => Failure::unsure("the run is catching up, and has no such part yet"),
            _ => Failure::not_found("the published manifest lists no such piece"),
        })?;
        if held.holders.contains(&self.context.identity.address) {
            self.context.agent.tell(AgentInput::DamageFound { piece: id }).await;
        }
        Ok(Err(held.clone()))
    }
}
