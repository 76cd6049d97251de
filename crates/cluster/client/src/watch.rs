//! Keeps up with a run's published manifest, and fetches the parts that it lists.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::{Stream, StreamExt, stream};
use tidewarp_checkpoint::{Manifest, Outcome, Part};
use tidewarp_results::part_name;
use tokio::sync::watch;
use tokio_util::task::AbortOnDropHandle;

use crate::{Error, Run};

/// How long a part is first sought, and at most, before the manifest is looked at for new holders.
const FIRST_SEARCH: Duration = Duration::from_secs(2);
const LONGEST_SEARCH: Duration = Duration::from_secs(16);

/// Clones share one request to the cluster, which ends with the last of them.
#[derive(Clone)]
pub struct Watch {
    run: Run,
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

    /// The latest manifest seen.
    pub fn manifest(&self) -> Arc<Manifest> {
        self.view.borrow().manifest.clone()
    }

    pub fn has_ended(&self) -> bool {
        self.view.borrow().end().is_some()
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

    /// A published part's bytes. While the run goes on, its coordinator will either find a copy or stop it,
    /// so only after that can the search fail.
    pub async fn fetch(&self, table: usize, index: usize) -> Result<Bytes, Error> {
        let (mut search, mut searched_since_finish) = (FIRST_SEARCH, Duration::ZERO);
        loop {
            let View { manifest, .. } = self.view.borrow().clone();
            let piece = &manifest.parts[table][index].piece;
            let failure = match self.run.piece(piece, search).await {
                Ok(bytes) => return Ok(bytes),
                Err(failure) => failure,
            };
            let end = self.view.borrow().end();
            if end.transpose()?.is_some() {
                searched_since_finish += search;
            }
            if searched_since_finish > self.run.agents.patience() {
                return Err(Error::Stopped(format!(
                    "{}/{} (piece {}, held by {}) is missing: {failure}. Bring back a holder and resume, or \
                     resume with --recompute",
                    manifest.spec.tables[table].name,
                    part_name(index),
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
        match run.manifest_after(seen.id).await.and_then(|next| check_succession(&seen, next)) {
            Ok(next) => sender.send_modify(|view| view.manifest = next.into()),
            Err(failure) => sender.send_modify(|view| view.failure = Some(failure)),
        }
    }
}

/// The agents promise this. It costs little to be sure before rows of two manifests are put together.
fn check_succession(seen: &Manifest, next: Manifest) -> Result<Manifest, Error> {
    let extends = |(seen, next): (&Vec<Part>, &Vec<Part>)| {
        seen.len() <= next.len() && seen.iter().zip(next).all(|(seen, next)| seen.digest == next.digest)
    };
    if next.gvt >= seen.gvt && next.spec == seen.spec && seen.parts.iter().zip(&next.parts).all(extends) {
        return Ok(next);
    }
    Err(Error::Stopped(format!("the cluster took back results that it had published at time {}", seen.gvt)))
}
