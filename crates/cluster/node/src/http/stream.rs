//! A table's saved rows as a stream.
//!
//! A stream reads only published parts and tails, at its client's pace, so the run never knows of it. Each part is encoded
//! once for all the readers who are near it.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use arrow_schema::SchemaRef;
use axum::body::Body;
use axum::extract::{Path, Query, State};
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use bytes::Bytes;
use futures_util::StreamExt;
use serde::Deserialize;
use tidewarp_checkpoint::{Address, Outcome, PieceId, PieceKind, RunId, StopReason};
use tidewarp_model::Table;
use tidewarp_rows::{ROWS_IN_A_BATCH, Tail};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout};

use super::budget::{Size, Source};
use super::published::Published;
use super::results::table_number;
use super::server::ConnectionHandle;
use super::{Api, Failure, Run, Shared, ipc};
use crate::os::courtesy;

const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(1);
const LONGEST_RETRY: Duration = Duration::from_secs(10);

/// A part's batches from some row of it on, as IPC messages.
pub(super) type Cache = moka::future::Cache<(PieceId, u64), Arc<[Bytes]>>;

pub(super) fn cache(bytes: u64) -> Cache {
    let weight =
        |messages: &[Bytes]| messages.iter().map(Bytes::len).sum::<usize>().try_into().unwrap_or(u32::MAX);
    Cache::builder()
        .eviction_policy(moka::policy::EvictionPolicy::lru())
        .weigher(move |_, messages| weight(messages))
        .max_capacity(bytes)
        .time_to_idle(Duration::from_secs(60))
        .build()
}

#[derive(Deserialize)]
pub(super) struct Start {
    #[serde(default)]
    from: u64,
    #[serde(default)]
    heartbeat: bool,
}

pub(super) async fn rows(
    State(api): Shared,
    Run(run): Run,
    Path((_, table)): Path<(String, String)>,
    Query(start): Query<Start>,
    Extension(handle): Extension<ConnectionHandle>,
) -> Result<Response, Halt> {
    let news = api.published.news();
    let published = api.published(run).await?;
    let table = table_number(&published.manifest, &table)?;
    let schema = tidewarp_rows::schema(&published.manifest.spec.tables[table]);
    let ready = [ipc::schema(&schema).map_err(Failure::unsure)?].into();
    let (position, heartbeat) = (start.from, start.heartbeat);
    // The first rows wait for no allowance.
    let admission = JoinSet::from_iter([async { None }]);
    let mut reader = Reader {
        api,
        handle,
        table,
        schema,
        published,
        news,
        position,
        heartbeat,
        ready,
        admission,
        ending: None,
    };
    // What can be foreseen is better said by a status than by a cut connection.
    reader.take_saved().await?;
    reader.admission = JoinSet::new();
    reader.handle.demote();
    let messages =
        futures_util::stream::unfold(reader, async |mut reader| Some((reader.next().await?, reader)));
    let headers =
        [(header::CONTENT_TYPE, "application/vnd.apache.arrow.stream"), (header::CONNECTION, "close")];
    Ok((headers, Body::from_stream(messages.fuse())).into_response())
}

/// Why a stream goes no further.
pub(super) struct Halt {
    failure: Failure,
    /// The saved rows that the reader has not been given. Without a manifest they cannot be counted.
    missing_rows: Option<u64>,
}

impl From<Failure> for Halt {
    fn from(failure: Failure) -> Self {
        Self { failure, missing_rows: None }
    }
}

impl Halt {
    /// If the run has stopped. A stop's reason alone would say that the reader has every saved row.
    fn reason(&self) -> Option<String> {
        let reason = &self.failure.error;
        (self.failure.status == StatusCode::GONE).then(|| match self.missing_rows {
            Some(0) => reason.clone(),
            Some(rows) => format!("{rows} saved rows are out of reach, and were not sent: {reason}"),
            None => format!("saved rows may be out of reach, and not sent: {reason}"),
        })
    }

    fn note(&self, schema: &SchemaRef) -> Option<Bytes> {
        let missing_rows = self.missing_rows.map_or("unknown".into(), |rows| rows.to_string());
        match self.reason() {
            Some(reason) => ipc::note(schema, &[("stopped", &reason), ("missing_rows", &missing_rows)]).ok(),
            None => ipc::note(schema, &[("unsure", &self.failure.error)]).ok(),
        }
    }
}

impl IntoResponse for Halt {
    fn into_response(self) -> Response {
        let Some(reason) = self.reason() else { return self.failure.into_response() };
        let body = serde_json::json!({ "error": reason, "missing_rows": self.missing_rows });
        (StatusCode::GONE, Json(body)).into_response()
    }
}

#[derive(Clone, Copy)]
enum Ending {
    Clean,
    Cut,
}

struct Reader {
    api: Arc<Api>,
    handle: ConnectionHandle,
    table: usize,
    schema: SchemaRef,
    published: Published,
    news: watch::Receiver<()>,
    /// The first row that is neither sent nor ready.
    position: u64,
    heartbeat: bool,
    ready: VecDeque<Bytes>,
    /// Its place in the line for its next rows, which it keeps through heartbeats.
    admission: JoinSet<Option<Address>>,
    /// What follows once nothing is ready.
    ending: Option<Ending>,
}

impl Reader {
    async fn next(&mut self) -> Option<io::Result<Bytes>> {
        loop {
            match (self.ready.pop_front(), self.ending) {
                (Some(message), _) => return Some(Ok(message)),
                (None, Some(Ending::Clean)) => return None,
                (None, Some(Ending::Cut)) => {
                    // The server drops what it has not yet written when a body fails.
                    self.handle.connection.flushed.notified().await;
                    return Some(Err(io::ErrorKind::ConnectionAborted.into()));
                }
                (None, None) => {}
            }
            if let Err(halt) = self.wait_for_more().await {
                self.ready.extend(halt.note(&self.schema));
                self.ready.push_back(Bytes::from_static(ipc::HALF_A_MESSAGE));
                self.ending = Some(Ending::Cut);
            }
        }
    }

    async fn wait_for_more(&mut self) -> Result<(), Halt> {
        let (began, mut last_sure) = (Instant::now(), Instant::now());
        let mut taken = self.take_saved().await;
        loop {
            match taken {
                Ok(()) if !self.ready.is_empty() => return Ok(()),
                Ok(()) if self.heartbeat && began.elapsed() >= HEARTBEAT_INTERVAL => {
                    self.ready
                        .push_back(ipc::note(&self.schema, &[("waiting", "")]).map_err(Failure::unsure)?);
                    return Ok(());
                }
                Ok(()) => last_sure = Instant::now(),
                Err(halt) if halt.failure.is_unsure() && last_sure.elapsed() < LONGEST_RETRY => {}
                Err(halt) => return Err(halt),
            }
            self.news.changed().await.ok();
            taken = async {
                self.published = self.api.published(self.published.entry.run()).await?;
                self.take_saved().await
            }
            .await;
        }
    }

    /// Makes ready the rest of the part or tail at this position, or the table's end, if either is published and its turn has come.
    async fn take_saved(&mut self) -> Result<(), Halt> {
        loop {
            let Err(failure) = self.take_from_manifest().await else { return Ok(()) };
            // A tail is deleted as soon as a later checkpoint has its rows.
            let latest = self.api.published(self.published.entry.run()).await?;
            if std::mem::replace(&mut self.published, latest).entry == self.published.entry {
                let saved = self.published.manifest.digests()[self.table].rows;
                return Err(Halt { failure, missing_rows: Some(saved.saturating_sub(self.position)) });
            }
        }
    }

    async fn take_from_manifest(&mut self) -> Result<(), Failure> {
        let Published { entry, manifest } = &self.published;
        match (manifest.locate_row(self.table, self.position), &entry.outcome) {
            (Some((first, part)), outcome) => {
                let table = &manifest.spec.tables[self.table];
                let (skip, mut holder) = (self.position - first, None);
                if *outcome == Outcome::Running {
                    if self.admission.is_empty() {
                        let values = (part.digest.rows - skip) * table.width() as u64;
                        self.admission.spawn(self.api.clone().admit(part.piece.clone(), skip, values));
                    }
                    let admission = timeout(HEARTBEAT_INTERVAL / 4, self.admission.join_next());
                    let Ok(admitted) = admission.await else { return Ok(()) };
                    holder = admitted.and_then(Result::ok).flatten();
                }
                let messages = self.api.encoded(table, part.piece.id, holder, skip, outcome).await?;
                self.ready.extend(messages.iter().cloned());
                self.position = first + part.digest.rows;
            }
            (None, Outcome::Running) => {}
            (None, Outcome::Finished) => {
                self.ready.push_back(Bytes::from_static(ipc::END_OF_STREAM));
                self.ending = Some(Ending::Clean);
            }
            (None, Outcome::Stopped { reason }) => return Err(Failure::stopped(reason)),
        }
        Ok(())
    }
}

impl Api {
    async fn encoded(
        &self,
        table: &Table,
        part: PieceId,
        holder: Option<Address>,
        skip: u64,
        outcome: &Outcome,
    ) -> Result<Arc<[Bytes]>, Failure> {
        let encode = async {
            let turn = self.budget.answers.turn(Source::Elsewhere, Size::Modest).await?;
            let bytes = match self.piece(part, holder, &turn).await {
                Ok(bytes) => bytes,
                Err(failure) => return Err(self.explain_gap(part.history.run, failure, outcome).await),
            };
            let table = table.clone();
            let messages = self.context.background.spawn_blocking(move || {
                let transcode = || match part.kind {
                    PieceKind::Part => transcode_part(bytes, skip as usize),
                    _ => transcode_tail(&table, &bytes, skip),
                };
                turn.during(|| courtesy::give_way_after(transcode))
            });
            let messages = messages.await.map_err(Failure::unsure)?.map_err(Failure::unsure)?;
            Ok(messages.iter().map(|message| self.budget.answers.count(message.clone())).collect())
        };
        let messages = self.encoded_parts.try_get_with((part, skip), encode).await;
        // The cache evicts only when it is made to, and what it holds keeps other readers waiting.
        self.encoded_parts.run_pending_tasks().await;
        messages.map_err(Arc::unwrap_or_clone)
    }

    /// A stop tells a reader that it has every row that there is to be had. So it is told of one short of the last saved row
    /// only if the run or its repairs have waited in vain for its pieces or machines.
    async fn explain_gap(&self, run: RunId, failure: Failure, outcome: &Outcome) -> Failure {
        let Outcome::Stopped { reason } = outcome else { return failure };
        let has_waited = reason.is_loss()
            || matches!(reason, StopReason::TooFewMachines { .. })
            || self.has_lost_pieces(run).await;
        if has_waited { Failure::stopped(format!("{reason}; {}", failure.error)) } else { failure }
    }
}

fn transcode_tail(table: &Table, bytes: &[u8], skip: u64) -> anyhow::Result<Arc<[Bytes]>> {
    let rows = Tail::decode(bytes)?.to_batch(table, skip)?;
    let batch = |start| Ok(ipc::batch(&rows.slice(start, ROWS_IN_A_BATCH.min(rows.num_rows() - start)))?);
    (0..rows.num_rows()).step_by(ROWS_IN_A_BATCH).map(batch).collect()
}

fn transcode_part(parquet: Bytes, mut skip: usize) -> anyhow::Result<Arc<[Bytes]>> {
    let mut messages = Vec::new();
    for batch in tidewarp_rows::read_batches(parquet)? {
        let batch = batch?;
        if skip < batch.num_rows() {
            messages.push(ipc::batch(&batch.slice(skip, batch.num_rows() - skip))?);
        }
        skip = skip.saturating_sub(batch.num_rows());
    }
    Ok(messages.into())
}
