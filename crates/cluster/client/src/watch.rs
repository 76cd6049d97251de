//! Keeps up with a run's published manifest, and fetches the parts that it lists.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::{Stream, StreamExt, stream};
use tidewarp_checkpoint::{Manifest, Outcome, Part, PieceKind, PieceRef, positioned};
use tidewarp_results::{Folder, part_name};
use tokio::sync::watch;
use tokio_util::task::AbortOnDropHandle;

use crate::{Error, Run};

/// How long a part is first sought, and at most, before the manifest is looked at for new holders.
const FIRST_SEARCH: Duration = Duration::from_secs(2);
const LONGEST_SEARCH: Duration = Duration::from_secs(16);
/// A running table's tail that cannot be found has most likely been replaced.
const TAIL_SEARCH: Duration = Duration::from_millis(100);

/// A part or a tail.
pub struct SavedRows {
    pub first_row: u64,
    pub kind: PieceKind,
    pub bytes: Bytes,
}

/// Clones share one request to the cluster, which ends with the last of them.
#[derive(Clone)]
pub struct Watch {
    pub(crate) run: Run,
    view: watch::Receiver<View>,
    _task: Arc<AbortOnDropHandle<()>>,
}

#[derive(Clone)]
struct View {
    manifest: Arc<Manifest>,
    /// Why no later manifest can be had.
    failure: Option<Error>,
}

impl View {
    fn end(&self) -> Option<Result<(), Error>> {
        match &self.manifest.outcome {
            Outcome::Running => self.failure.clone().map(Err),
            Outcome::Finished => Some(Ok(())),
            Outcome::Stopped { reason } => Some(Err(Error::Stopped(reason.to_string()))),
        }
    }
}

impl Watch {
    pub async fn start(run: &Run) -> Result<Self, Error> {
        let (sender, view) = watch::channel(View { manifest: run.manifest().await?.into(), failure: None });
        let task = AbortOnDropHandle::new(tokio::spawn(keep_up(run.clone(), sender)));
        Ok(Self { run: run.clone(), view, _task: task.into() })
    }

    /// The furthest results seen, with the latest outcome. Its GVT never falls.
    pub fn manifest(&self) -> Arc<Manifest> {
        self.view.borrow().manifest.clone()
    }

    pub fn has_ended(&self) -> bool {
        self.view.borrow().end().is_some()
    }

    /// Whether the run has stopped with a manifest that cannot be had, and may be later than [`Watch::manifest`].
    pub fn has_lost_the_manifest(&self) -> bool {
        matches!(self.view.borrow().failure, Some(Error::Stopped(_)))
    }

    /// Waits until the run has finished, which alone is success, or has stopped, or is out of reach.
    pub async fn end(&self) -> Result<(), Error> {
        self.wait_for(|_| false).await.end().expect("the wait was for the end")
    }

    /// A table's parts and their positions, as they are published, until the [`Watch::end`].
    pub fn parts(&self, table: usize) -> impl Stream<Item = (usize, Part)> {
        let published = move |index: usize| async move {
            let view = self.wait_for(|manifest| index < manifest.parts[table].len()).await;
            Some(((index, view.manifest.parts[table].get(index)?.clone()), index + 1))
        };
        stream::unfold(0, published).fuse()
    }

    /// Waits until a row is saved, and says whether it was before the [`Watch::end`].
    pub async fn wait_for_row(&self, table: usize, row: u64) -> bool {
        let has_row = |manifest: &Manifest| manifest.locate_row(table, row).is_some();
        has_row(&self.wait_for(has_row).await.manifest)
    }

    /// The part or tail that holds a saved row. While the run goes on, its coordinator will either find a copy or
    /// stop it, so only after that can the search fail. A stopped run's tail may come as the start of a longer file.
    pub async fn fetch(&self, table: usize, row: u64) -> Result<SavedRows, Error> {
        let (mut search, mut searched_since_end) = (FIRST_SEARCH, Duration::ZERO);
        let mut tail_search = TAIL_SEARCH;
        let mut successor: Option<PieceRef> = None;
        loop {
            let View { manifest, .. } = self.view.borrow().clone();
            let (first_row, Part { piece, .. }) = manifest
                .locate_row(table, row)
                .ok_or_else(|| Error::NotFound(format!("row {row} is not saved")))?;
            let piece = &successor.clone().unwrap_or_else(|| piece.clone());
            let kind = piece.id.kind;
            let may_be_replaced = kind != PieceKind::Part && manifest.outcome == Outcome::Running;
            let failure =
                match self.run.piece(piece, if may_be_replaced { tail_search } else { search }).await {
                    Ok(bytes) => return Ok(SavedRows { first_row, kind, bytes }),
                    Err(_) if may_be_replaced && self.view.borrow().failure.is_none() => {
                        tail_search = FIRST_SEARCH.min(2 * tail_search);
                        continue;
                    }
                    Err(failure) => failure,
                };
            if self.run.is_deleted_by(&failure) {
                return Err(Error::Stopped(self.run.deletion()));
            }
            // Since its end the run may have been resumed, which replaces a tail, or have had its copies moved.
            let latest = match manifest.outcome {
                Outcome::Running => None,
                _ => Some(self.run.manifest_if_at_hand().await),
            };
            // A cluster says so only once it has heard from every machine, so no holder is left to wait for.
            let is_forgotten = matches!(latest, Some(Err(Error::NotFound(_))));
            if let Some(Ok(latest)) = latest {
                let latest = check_succession(&manifest, latest)?;
                let now = latest.locate_row(table, row).map(|(_, part)| part.piece.clone());
                let is_replaced = now.as_ref().is_some_and(|now| now.id != piece.id);
                successor = now;
                if is_replaced {
                    continue;
                }
            }
            let view = self.view.borrow().clone();
            match view.end() {
                None => {}
                // The cluster has been waited for already.
                Some(Err(failure)) if view.manifest.outcome == Outcome::Running => return Err(failure),
                // A tail that was replaced just before the end is not missing.
                Some(_) if manifest.outcome == Outcome::Running => continue,
                // The run has waited for this very piece, and stopped for want of it.
                Some(Err(Error::Stopped(reason))) if reason.contains(&piece.id.to_string()) => {
                    searched_since_end = Duration::MAX;
                }
                Some(_) if is_forgotten => searched_since_end = Duration::MAX,
                Some(_) => searched_since_end += search,
            }
            if searched_since_end > self.run.agents.patience() {
                let index =
                    positioned(&manifest.parts[table]).take_while(|&(first, _)| first < first_row).count();
                let name = if kind == PieceKind::Part { part_name(index) } else { Folder::TAIL.into() };
                let stop = match view.end() {
                    Some(Err(stop)) => format!("{stop}; and "),
                    _ => String::new(),
                };
                return Err(Error::Stopped(format!(
                    "{stop}{}/{name} (piece {}, held by {}) is missing: {failure}. Bring back a holder and resume, or \
                     resume with --recompute",
                    manifest.spec.tables[table].name,
                    piece.id,
                    piece.holders.join(", "),
                )));
            }
            search = LONGEST_SEARCH.min(2 * search);
        }
    }

    /// Waits for such a manifest, or for the end.
    async fn wait_for(&self, is_enough: impl Fn(&Manifest) -> bool) -> View {
        let mut view = self.view.clone();
        let view = view.wait_for(|view| is_enough(&view.manifest) || view.end().is_some()).await;
        view.expect("the task ends only once it has sent the end").clone()
    }
}

async fn keep_up(run: Run, sender: watch::Sender<View>) {
    while sender.borrow().end().is_none() {
        let seen = sender.borrow().manifest.clone();
        match next_after(&run, &seen).await {
            Ok(next) => sender.send_modify(|view| view.manifest = next.into()),
            Err(failure) => sender.send_modify(|view| view.failure = Some(failure)),
        }
    }
}

async fn next_after(run: &Run, seen: &Manifest) -> Result<Manifest, Error> {
    let next = check_succession(seen, run.manifest_after(seen.id).await?)?;
    // The answer may have waited while this process was paused, and the run may have been resumed since.
    if matches!(next.outcome, Outcome::Stopped { .. })
        && let Ok(latest) = run.manifest_if_at_hand().await
    {
        return check_succession(&next, latest);
    }
    Ok(next)
}

/// The agents promise that manifests agree. It costs little to be sure before their rows are put together.
fn check_succession(seen: &Manifest, next: Manifest) -> Result<Manifest, Error> {
    let contradiction =
        || format!("the cluster contradicted results that it had published at time {}", seen.gvt);
    seen.updated_by(next).ok_or_else(|| Error::Stopped(contradiction()))
}
