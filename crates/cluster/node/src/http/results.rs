//! What has been saved: runs, their state, their manifests and their parts.

use std::num::NonZeroUsize;
use std::time::Duration;

use axum::Json;
use axum::extract::{Path, Query, State};
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use serde::Deserialize;
use tidewarp_agent::RunList;
use tidewarp_api::{
    INCOMPLETE_HEADER, NEXT_HEADER, PartListing, PartLocation, RunDetails, RunStatus, TableStatus,
};
use tidewarp_catalog::{Entry, Place};
use tidewarp_checkpoint::{CheckpointId, Manifest, Outcome, positioned};
use tidewarp_coordinator::Holders;
use tidewarp_format::MANIFEST;
use tidewarp_messages::Refusal;
use tokio::time::{Instant, timeout_at};

use super::published::{Published, retry_while_unsure};
use super::{Failure, Run, Shared};

const LONGEST_WAIT_MS: u64 = 30_000;

fn describe(entry: &Entry) -> RunStatus {
    let (state, reason) = entry.outcome.state_and_reason();
    RunStatus {
        run: entry.run().to_string(),
        state: if entry.is_queued() { "queued" } else { state }.into(),
        reason,
        published_gvt: entry.published_gvt(),
        catching_up: entry.published_gvt().is_none(),
    }
}

#[derive(Deserialize)]
pub(super) struct Page {
    after: Option<String>,
    limit: Option<NonZeroUsize>,
}

pub(super) async fn list(State(api): Shared, Query(page): Query<Page>) -> Result<Response, Failure> {
    let after = page.after.as_deref().map(parse_place).transpose()?;
    let limit = page.limit.map_or(usize::MAX, NonZeroUsize::get);
    let RunList { mut entries, unheard } =
        retry_while_unsure(|| api.entries(after, limit.saturating_add(1))).await?;
    let has_more = entries.len() > limit;
    entries.truncate(limit);
    let next = entries
        .last()
        .filter(|_| has_more)
        .map(|it| [(NEXT_HEADER, format!("{}-{}", it.submitted, it.run()))]);
    let warning = (!unheard.is_empty()).then(|| [(INCOMPLETE_HEADER, list_in_header(&unheard))]);
    Ok((warning, next, Json(entries.iter().map(describe).collect::<Vec<_>>())).into_response())
}

fn parse_place(text: &str) -> Result<Place, Failure> {
    let place = text.split_once('-').and_then(|(stamp, run)| Some((stamp.parse().ok()?, run.parse().ok()?)));
    place.ok_or_else(|| Failure::bad_input("`after` must be the header Tidewarp-Next of an earlier page"))
}

/// What a client quotes with every try of a submission.
pub(super) async fn lineage(State(api): Shared) -> Result<String, Failure> {
    Ok(retry_while_unsure(|| api.record()).await?.lineage().to_string())
}

pub(super) async fn status(State(api): Shared, Run(run): Run) -> Result<Response, Failure> {
    let Published { entry, manifest } = match api.published(run).await {
        // The manifest is lost, but the record still says how far the run came and why it stopped.
        Err(failure) if failure.status == StatusCode::GONE => {
            return Ok(Json(describe(&retry_while_unsure(|| api.entry(run)).await?)).into_response());
        }
        published => published?,
    };
    let (spec, mut status) = (&manifest.spec, describe(&entry));
    status.reason = status.reason.or(api.wait_of(&entry).await);
    let tables =
        spec.tables.iter().zip(&manifest.parts).zip(manifest.digests()).map(|((table, parts), digest)| {
            TableStatus { name: table.name.clone(), rows: digest.rows, parts: parts.len() }
        });
    let details = RunDetails {
        status,
        start: spec.start,
        end: spec.end,
        time_of_day: spec.time_of_day,
        events_committed: manifest.events_committed,
        digest: format!("{:016x}", tidewarp_rows::digest_without_asides(&spec.tables, &manifest.digests())),
        event_digest: format!("{:016x}", manifest.event_digest),
        tables: tables.collect(),
    };
    Ok(Json(details).into_response())
}

pub(super) fn table_number(manifest: &Manifest, name: &str) -> Result<usize, Failure> {
    let number = manifest.spec.tables.iter().position(|table| table.name == name);
    number.ok_or_else(|| Failure::not_found(format!("the run has no table `{name}`")))
}

pub(super) async fn parts(
    State(api): Shared,
    Run(run): Run,
    Path((_, table)): Path<(String, String)>,
) -> Result<Json<PartListing>, Failure> {
    let Published { entry, manifest } = api.published(run).await?;
    let parts = positioned(&manifest.parts[table_number(&manifest, &table)?]);
    let parts = parts.enumerate().map(|(number, (first_row, part))| {
        let path = format!("/pieces/{}", part.piece.id);
        PartLocation {
            name: format!("part-{number:06}.parquet"),
            first_row,
            rows: part.digest.rows,
            bytes: part.bytes,
            url: api.url(&api.context.identity.address, &path),
            urls: part.piece.holders.iter().map(|holder| api.url(holder, &path)).collect(),
        }
    });
    Ok(Json(PartListing { status: describe(&entry), parts: parts.collect() }))
}

#[derive(Deserialize)]
pub(super) struct Wait {
    after: Option<String>,
    wait_ms: Option<u64>,
}

pub(super) async fn manifest(
    State(api): Shared,
    Run(run): Run,
    Query(wait): Query<Wait>,
) -> Result<Response, Failure> {
    let after = wait.after.as_deref().map(parse_checkpoint_id).transpose()?;
    let deadline = Instant::now() + Duration::from_millis(wait.wait_ms.unwrap_or(2000).min(LONGEST_WAIT_MS));
    let mut news = api.published.news();
    // After etcd has lost its contents, a newer manifest may have a lower id.
    let is_news = |entry: &Entry| Some(entry.manifest) != after || entry.outcome != Outcome::Running;
    loop {
        // The manifest may be on another machine, and is not fetched only to show that it is the same.
        if (after.is_none() || is_news(&retry_while_unsure(|| api.entry(run)).await?))
            && let Published { entry, manifest } = api.published(run).await?
            && is_news(&entry)
        {
            return Ok(MANIFEST
                .encode(&Manifest {
                    is_catching_up: entry.published_gvt().is_none(),
                    outcome: entry.outcome,
                    ..Manifest::clone(&manifest)
                })
                .into_response());
        }
        if Instant::now() >= deadline || timeout_at(deadline, news.changed()).await.is_err() {
            return Ok(StatusCode::NO_CONTENT.into_response());
        }
    }
}

/// For an agent that lacks a run's manifest. Only the coordinator knows of the machines that are not among the hosts.
pub(super) async fn holders(State(api): Shared, Run(run): Run) -> Result<Json<Holders>, Failure> {
    let holders = api.context.agent.inspect(move |agent| agent.holders(run)).await;
    holders.map(Json).ok_or_else(|| Failure::unsure(Refusal::NotCoordinator))
}

/// For an agent that knows from the record which manifest is published, but lacks it.
pub(super) async fn manifest_on_disk(
    State(api): Shared,
    Run(run): Run,
    Path((_, id)): Path<(String, String)>,
) -> Result<Vec<u8>, Failure> {
    let manifest = api.manifest_here(run, parse_checkpoint_id(&id)?).await;
    manifest
        .map(|manifest| MANIFEST.encode(&*manifest))
        .ok_or_else(|| Failure::not_found("this agent has no such manifest"))
}

fn parse_checkpoint_id(text: &str) -> Result<CheckpointId, Failure> {
    CheckpointId::parse(text)
        .ok_or_else(|| Failure::bad_input("a checkpoint's id is written EPOCH-SEQUENCE-LINEAGE"))
}

/// Clients and proxies refuse a header of more than a few kilobytes.
fn list_in_header(hosts: &[tidewarp_checkpoint::Address]) -> String {
    const MOST_BYTES: usize = 4096;
    let mut bytes = 0;
    let fitting = hosts.iter().take_while(|host| {
        bytes += host.len() + 1;
        bytes <= MOST_BYTES
    });
    match hosts.split_at(fitting.count()) {
        (all, []) => all.join(","),
        (named, more) => format!("{} and {} more", named.join(","), more.len()),
    }
}
