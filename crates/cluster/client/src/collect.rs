//! Copies a run's parts into a results folder while the run goes on.

use std::pin::pin;
use std::sync::Arc;

use futures_util::StreamExt;
use futures_util::future::try_join_all;
use tidewarp_checkpoint::Part;
use tidewarp_results::{Draft, Writer};
use tokio::task::spawn_blocking;
use tokio_util::task::AbortOnDropHandle;

use crate::{Error, Watch};

/// For each table. A run's last checkpoint brings dozens of parts from as many machines, all at once.
const DOWNLOADS_AT_ONCE: usize = 48;

/// Succeeds once the folder holds every part of a finished run. Otherwise each table is left with as long a
/// prefix as could be had. Parts that are there already are checked, and kept if intact.
pub async fn collect(watch: &Watch, folder: &Arc<Writer>) -> Result<(), Error> {
    let tables = (0..watch.manifest().parts.len()).map(|table| collect_table(watch, folder, table));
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

async fn collect_table(watch: &Watch, folder: &Arc<Writer>, table: usize) -> Result<(), Error> {
    let name: Arc<str> = watch.manifest().spec.tables[table].name.as_str().into();
    let start = |(index, part)| {
        let download =
            Download { watch: watch.clone(), folder: folder.clone(), name: name.clone(), table, index };
        AbortOnDropHandle::new(tokio::spawn(download.draft(part)))
    };
    let mut drafts = pin!(watch.parts(table).map(start).buffered(DOWNLOADS_AT_ONCE).enumerate());
    while let Some((index, draft)) = drafts.next().await {
        if let Some(draft) = draft.map_err(Error::local)?? {
            folder.publish_part(draft, &name, index).map_err(Error::local)?;
        }
    }
    Ok(())
}

struct Download {
    watch: Watch,
    folder: Arc<Writer>,
    name: Arc<str>,
    table: usize,
    index: usize,
}

impl Download {
    /// Gives nothing if the folder has the part.
    async fn draft(self, part: Part) -> Result<Option<Draft>, Error> {
        let Self { watch, folder, name, table, index } = self;
        let reader = folder.clone();
        if on_disk(move || reader.read_part(&name, index))
            .await?
            .is_some_and(|bytes| part.piece.id.matches(&bytes))
        {
            return Ok(None);
        }
        let bytes = watch.fetch(table, index).await?;
        on_disk(move || folder.draft(&bytes)).await.map(Some)
    }
}

async fn on_disk<T: Send + 'static>(
    work: impl FnOnce() -> Result<T, tidewarp_results::Error> + Send + 'static,
) -> Result<T, Error> {
    spawn_blocking(work).await.map_err(Error::local)?.map_err(Error::local)
}
