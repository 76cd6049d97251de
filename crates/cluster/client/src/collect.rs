//! Copies a run's parts into a results folder while the run goes on.

use std::pin::pin;
use std::sync::Arc;

use futures_util::StreamExt;
use futures_util::future::try_join_all;
use tidewarp_checkpoint::{Part, PieceKind};
use tidewarp_model::Table;
use tidewarp_results::{CheckedPart, Writer};
use tidewarp_rows::{RowDigest, Tail, encode_part, read_words};
use tokio::task::spawn_blocking;
use tokio_util::task::AbortOnDropHandle;

use crate::early_parts::EarlyParts;
use crate::{Error, SavedRows, Watch};

/// For each table. A run's last checkpoint brings dozens of parts from as many machines, all at once.
const DOWNLOADS_AT_ONCE: usize = 48;

/// Succeeds once the folder holds every part of a finished run. Otherwise each table is left with as long a
/// prefix as could be had, its tail included. Parts that are there already are checked, and kept if intact.
pub async fn collect(watch: &Watch, folder: &Arc<Writer>) -> Result<(), Error> {
    if let Some(table) = watch.manifest().spec.tables.iter().find(|table| !folder.has_table(&table.name)) {
        let name = &table.name;
        return Err(Error::Refused(format!(
            "an agent's manifest has a table {name:?}, which this run has not"
        )));
    }
    let early = Arc::new(EarlyParts::new(watch, folder));
    let listener = early.clone();
    let _listening = AbortOnDropHandle::new(tokio::spawn(async move { listener.listen().await }));
    let tables = (0..watch.manifest().parts.len()).map(|table| collect_table(watch, folder, &early, table));
    // A fault of this machine ends everything at once. A missing part ends only its own table.
    let tables = tables.map(|table| async {
        match table.await {
            Err(error @ Error::Local(_)) => Err(error),
            other => Ok(other),
        }
    });
    try_join_all(tables).await?.into_iter().collect::<Result<(), _>>()?;
    watch.end().await
}

async fn collect_table(
    watch: &Watch,
    folder: &Arc<Writer>,
    early: &Arc<EarlyParts>,
    table: usize,
) -> Result<(), Error> {
    let name: Arc<str> = watch.manifest().spec.tables[table].name.as_str().into();
    let start = |(index, part)| {
        let download = Download {
            watch: watch.clone(),
            folder: folder.clone(),
            early: early.clone(),
            name: name.clone(),
            table,
            index,
        };
        AbortOnDropHandle::new(tokio::spawn(download.check_or_fetch(part)))
    };
    let downloads = watch.parts(table).map(start).buffered(DOWNLOADS_AT_ONCE);
    let mut batches = pin!(downloads.ready_chunks(DOWNLOADS_AT_ONCE));
    while let Some(batch) = batches.next().await {
        let mut parts = Vec::new();
        let fetched = batch.into_iter().try_for_each(|download| {
            let (part, digest) = download.map_err(Error::local)??;
            parts.push((&*name, part, digest));
            Ok(())
        });
        folder.append_parts(parts, None).map_err(Error::local)?;
        fetched?;
    }
    // The parts end only with the run, so this is a stopped run's last tail.
    let manifest = watch.manifest();
    if let Some(Part { digest, .. }) = manifest.tails[table] {
        let first_row = manifest.parts[table].iter().map(|part| part.digest.rows).sum();
        let tail =
            first_rows(watch.fetch(table, first_row).await?, &manifest.spec.tables[table], digest.rows)?;
        folder.write_tail(&name, &tail).map_err(Error::local)?;
    }
    Ok(())
}

/// If someone else has resumed the run, there are more rows than the stop counts.
fn first_rows(saved: SavedRows, table: &Table, rows: u64) -> Result<tidewarp_rows::Part, Error> {
    let file = match saved.kind {
        PieceKind::Part => saved.bytes,
        _ => match Tail::decode(&saved.bytes).map_err(Error::local)?.to_part(table).map_err(Error::local)? {
            tail if tail.digest.rows == rows => return Ok(tail),
            longer => longer.parquet,
        },
    };
    let mut words = read_words(table, file).map_err(Error::local)?;
    words.truncate(rows as usize * table.width());
    encode_part(table, &words).map_err(Error::local)
}

struct Download {
    watch: Watch,
    folder: Arc<Writer>,
    early: Arc<EarlyParts>,
    name: Arc<str>,
    table: usize,
    index: usize,
}

impl Download {
    async fn check_or_fetch(self, part: Part) -> Result<(CheckedPart, RowDigest), Error> {
        let Self { watch, folder, early, name, table, index } = self;
        let (reader, id) = (folder.clone(), part.piece.id);
        let find = move || reader.find_part(&name, index, |bytes| id.matches(&bytes));
        if let Some(found) = on_disk(find).await? {
            return Ok((found, part.digest));
        }
        if let Some(draft) = early.claim(id).await {
            return Ok((draft, part.digest));
        }
        let first_row = watch.manifest().parts[table][..index].iter().map(|part| part.digest.rows).sum();
        let bytes = watch.fetch(table, first_row).await?.bytes;
        Ok((on_disk(move || folder.draft_part(&bytes)).await?, part.digest))
    }
}

async fn on_disk<T: Send + 'static>(
    work: impl FnOnce() -> Result<T, tidewarp_results::Error> + Send + 'static,
) -> Result<T, Error> {
    spawn_blocking(work).await.map_err(Error::local)?.map_err(Error::local)
}
