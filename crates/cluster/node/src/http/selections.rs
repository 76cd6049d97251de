//! Some rows of a part, for a later run that reads them: how a holder picks them out, and how another agent asks for them.

use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::Extension;
use axum::body::Body;
use axum::extract::{Path, State};
use axum::http::StatusCode;
use bytes::Bytes;
use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use tidewarp_checkpoint::{Manifest, Outcome, PieceId, PieceKind, RunId};
use tidewarp_model::Table;
use tidewarp_rows::{Sheaf, Wanted};
use tokio::task::spawn_blocking;
use tokio::time::sleep;
use xxhash_rust::xxh3::xxh3_64;

use super::budget::{Size, Source, Turn};
use super::{Api, Failure, Shared};
use crate::agent::Archive;
use crate::transport::framing::{self, HEADER_BYTES};
use crate::worker::inputs::Lack;

/// It has room for any set of half a billion LPs.
const LARGEST_REQUEST: usize = 64 << 20;
/// A table's name and columns, which take up to a hundred times as much once they are a schema.
const LARGEST_TABLE: usize = 64 << 10;
/// What a part's sheaf has in the cache for its first row.
const SHEAF: u64 = u64::MAX;
/// A holder may have every machine asking it at once.
const HEAD_START: Duration = Duration::from_secs(1);
/// Then the worker ends, and its run goes back to a checkpoint.
const PATIENCE: Duration = Duration::from_secs(8);
const REST: Duration = Duration::from_millis(100);

pub(super) async fn serve(
    State(api): Shared,
    Path(name): Path<String>,
    body: Body,
) -> Result<(Extension<Turn>, Bytes), Failure> {
    let id = PieceId::parse(&name).filter(|id| id.kind == PieceKind::Part);
    let id = id.ok_or_else(|| Failure::not_found("that is not the name of a part"))?;
    let (body, _room) = api.budget.requests.read(body, LARGEST_REQUEST).await?;
    let (turn, sheaf) = api.select_here(id, || decode(body)).await?;
    Ok((Extension(turn), sheaf))
}

fn decode(body: Bytes) -> Result<(Table, Wanted), Failure> {
    let start = &body[..body.len().min(LARGEST_TABLE)];
    let (table, rest) = postcard::take_from_bytes(start)
        .map_err(|_| Failure::bad_input(format!("the first {LARGEST_TABLE} bytes describe no table")))?;
    Ok((table, framing::decode(&body[start.len() - rest.len()..]).map_err(Failure::bad_input)?))
}

impl Api {
    /// The request is unpacked only in its turn, since it grows by that.
    async fn select_here(
        &self,
        id: PieceId,
        request: impl FnOnce() -> Result<(Table, Wanted), Failure>,
    ) -> Result<(Turn, Bytes), Failure> {
        let turn = self.budget.answers.turn(Source::Here, Size::Modest).await?;
        let (table, wanted) = request()?;
        let pack = async {
            let (parquet, table) = (self.own_piece(id, &turn).await?, table.clone());
            let sheaf =
                spawn_blocking(move || Sheaf::pack(&table, parquet)).await.map_err(Failure::unsure)?;
            Ok([self.budget.answers.count(sheaf.map_err(Failure::bad_input)?)].into())
        };
        let whole =
            self.encoded_parts.try_get_with((id, SHEAF), pack).await.map_err(Arc::<Failure>::unwrap_or_clone);
        self.encoded_parts.run_pending_tasks().await;
        let whole = whole?[0].clone();
        let sheaf = Sheaf::open(&table, whole.clone()).map_err(Failure::bad_input)?;
        if wanted.covers(sheaf.extent()) {
            return Ok((turn, whole));
        }
        let select = move || sheaf.select(&wanted).map(|sheaf| (turn, sheaf));
        spawn_blocking(select).await.map_err(Failure::unsure)?.map_err(Failure::bad_input)
    }

    /// Holders may be named as they were before a move or a restart, so a second try asks all the hosts.
    async fn select_anywhere(
        &self,
        manifest: &Manifest,
        [table, part]: [usize; 2],
        wanted: &Wanted,
        is_second_try: bool,
    ) -> Option<Bytes> {
        let (piece, table) = (&manifest.parts[table][part].piece, &manifest.spec.tables[table]);
        let (identity, asks_all) = (&self.context.identity, is_second_try || self.context.local);
        let mut agents = piece.holders.clone();
        if (asks_all || agents.contains(&identity.address))
            && let Ok((_, sheaf)) = self.select_here(piece.id, || Ok((table.clone(), wanted.clone()))).await
        {
            return Some(sheaf);
        }
        // Each holder that is asked has to decode the part. That is dearer than to pick out all machines' own rows, but not than to
        // send every machine the whole.
        let spread =
            if matches!(wanted, Wanted::During(_)) { xxh3_64(identity.address.as_bytes()) } else { 0 };
        let first = ((piece.id.hash as u64 ^ spread) as usize).checked_rem(agents.len());
        agents.rotate_left(first.unwrap_or(0));
        agents
            .extend(identity.hosts.iter().filter(|host| asks_all && !piece.holders.contains(host)).cloned());
        let body = Bytes::from(framing::encode(&(table, wanted))).slice(HEADER_BYTES..);
        self.post_to_any(agents, &format!("/pieces/{}/rows", piece.id), body, HEAD_START).await
    }

    async fn finished(&self, run: RunId) -> Result<Arc<Manifest>, Lack> {
        let began = Instant::now();
        let manifest = loop {
            match self.published(run).await {
                Ok(published) => break published.manifest,
                Err(Failure { status: StatusCode::NOT_FOUND | StatusCode::GONE, error }) => {
                    return Err(Lack::Gone(error));
                }
                Err(failure) if began.elapsed() > PATIENCE => return Err(Lack::Other(failure.error)),
                Err(_) => sleep(REST).await,
            }
        };
        match &manifest.outcome {
            Outcome::Finished => Ok(manifest),
            Outcome::Running => Err(Lack::Other("it has not finished".into())),
            Outcome::Stopped { reason } => Err(Lack::Gone(format!("it is stopped: {reason}"))),
        }
    }
}

impl Archive for Api {
    fn manifest(&self, run: RunId) -> BoxFuture<'_, Result<Arc<Manifest>, Lack>> {
        self.finished(run).boxed()
    }

    fn select<'a>(
        &'a self,
        mut manifest: Arc<Manifest>,
        part: [usize; 2],
        wanted: &'a Wanted,
    ) -> BoxFuture<'a, Result<Bytes, Lack>> {
        Box::pin(async move {
            let mut failing_since = None::<Instant>;
            while failing_since.is_none_or(|since| since.elapsed() < PATIENCE) {
                if let Some(sheaf) =
                    self.select_anywhere(&manifest, part, wanted, failing_since.is_some()).await
                {
                    self.input_bytes.inc_by(sheaf.len() as u64);
                    return Ok(sheaf);
                }
                failing_since.get_or_insert_with(Instant::now);
                sleep(REST).await;
                manifest = self.finished(manifest.run()).await?;
            }
            let piece = &manifest.parts[part[0]][part[1]].piece;
            Err(Lack::Other(format!(
                "no intact copy of {} can be had from {}",
                piece.id,
                piece.holders.join(", ")
            )))
        })
    }
}
