//! Pieces by name: from this disk if they are intact there, or else from another holder.

use axum::Extension;
use axum::Json;
use axum::extract::{Path, Query, State};
use axum::http::header;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use serde::Deserialize;
use tidewarp_agent::AgentInput;
use tidewarp_api::PartsKept;
use tidewarp_checkpoint::{Address, Parcel, PieceId, PieceKind, PieceRef, PieceStore, Spool, StoreError};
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
) -> Result<Response, Failure> {
    let id = PieceId::parse(&name).ok_or_else(|| Failure::not_found("that is not the name of a piece"))?;
    let size =
        if matches!(id.kind, PieceKind::Scenario | PieceKind::State(_)) { Size::Any } else { Size::Modest };
    let turn =
        api.budget.answers.turn(if scope.local { Source::Here } else { Source::Elsewhere }, size).await?;
    if matches!(size, Size::Modest) {
        let bytes =
            if scope.local { api.own_piece(id, &turn).await? } else { api.piece(id, None, &turn).await? };
        return Ok((Extension(turn), bytes).into_response());
    }
    let spool = api.context.agent.spool.clone();
    let spooled = move |store: PieceStore, id| Ok(store.read_through(id, |bytes| spool.take_all(bytes))??);
    let parcel: Parcel = match api.piece_here(id, &turn, spooled).await? {
        Err(lack) if !scope.local => api
            .spool_from_any(lack.piece.holders.clone(), &local_path(id), id)
            .await
            .ok_or_else(|| no_copy(&lack))?,
        here => here.map_err(not_here)?,
    };
    Ok((Extension(turn), Extension(parcel), [(header::CONTENT_TYPE, "application/octet-stream")])
        .into_response())
}

fn whole(store: PieceStore, id: PieceId) -> Result<Bytes, StoreError> {
    store.piece(id)
}

/// A piece that this disk did not give, as the published manifest lists it.
struct Lack {
    piece: PieceRef,
    /// Ends a sentence with the error, if the read failed.
    doubt: String,
}

fn local_path(id: PieceId) -> String {
    format!("/pieces/{id}?local=true")
}

fn not_here(Lack { doubt, .. }: Lack) -> Failure {
    Failure::not_found(format!("this agent has no intact copy{doubt}"))
}

fn no_copy(Lack { piece: PieceRef { id, holders }, doubt }: &Lack) -> Failure {
    Failure::unsure(format!("no intact copy of {id} can be had from {}{doubt}", holders.join(", ")))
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
    pub(super) async fn own_piece(&self, id: PieceId, turn: &Turn) -> Result<Bytes, Failure> {
        self.piece_here(id, turn, whole).await?.map_err(not_here)
    }

    /// Of its holders, `first` is asked before the others.
    pub(super) async fn piece(
        &self,
        id: PieceId,
        first: Option<Address>,
        turn: &Turn,
    ) -> Result<Bytes, Failure> {
        let lack = match self.piece_here(id, turn, whole).await? {
            Ok(bytes) => return Ok(bytes),
            Err(lack) => lack,
        };
        let check = |bytes: Bytes| id.matches(&bytes).then_some(bytes);
        let mut holders = lack.piece.holders.clone();
        holders.sort_by_key(|holder| Some(holder) != first.as_ref());
        self.fetch_from_any(holders, &local_path(id), check).await.ok_or_else(|| no_copy(&lack))
    }

    async fn piece_here<T: Send + 'static>(
        &self,
        id: PieceId,
        turn: &Turn,
        read: impl FnOnce(PieceStore, PieceId) -> Result<T, StoreError> + Send + 'static,
    ) -> Result<Result<T, Lack>, Failure> {
        let (disk, turn) = (self.context.disk.clone(), turn.clone());
        let read = tokio::task::spawn_blocking(move || turn.during(|| read(PieceStore(&*disk), id)));
        let doubt = match read.await.map_err(Failure::unsure)? {
            Ok(piece) => return Ok(Ok(piece)),
            Err(error) if error.leaves_doubt() => format!(", and the one here could not be read: {error}"),
            Err(_) => String::new(),
        };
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
        Ok(Err(Lack { piece: held.clone(), doubt }))
    }
}
