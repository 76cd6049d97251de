//! Fetches parts as soon as any agent has them, so that little is left to do when they are published.
//!
//! They wait as hidden drafts, and enter the folder only through a published manifest. Nothing here has to succeed: a
//! part that is not at hand is fetched in the usual way.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use futures_util::future::join_all;
use tidewarp_checkpoint::{Address, PieceId};
use tidewarp_results::{CheckedPart, Writer};
use tokio::sync::Semaphore;
use tokio::task::spawn_blocking;
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;

use crate::Watch;

const FETCHES_AT_ONCE: usize = 64;
const RETRY_PAUSE: Duration = Duration::from_secs(1);

type Fetch = AbortOnDropHandle<Option<CheckedPart>>;

pub struct EarlyParts {
    watch: Watch,
    folder: Arc<Writer>,
    fetches: Mutex<HashMap<PieceId, Fetch>>,
    turns: Arc<Semaphore>,
}

impl EarlyParts {
    pub fn new(watch: &Watch, folder: &Arc<Writer>) -> Self {
        let turns = Arc::new(Semaphore::new(FETCHES_AT_ONCE));
        Self { watch: watch.clone(), folder: folder.clone(), fetches: Mutex::default(), turns }
    }

    /// Listens to every agent for as long as the run goes on.
    pub async fn listen(&self) {
        let agents = self.watch.run.agents.known();
        tokio::select! {
            biased;
            _ = self.watch.end() => {}
            _ = join_all(agents.iter().map(|agent| self.listen_to(agent))) => {}
        }
    }

    /// The draft of a part that has been published, if an early fetch brings it.
    pub async fn claim(&self, part: PieceId) -> Option<CheckedPart> {
        let fetch = self.fetches().remove(&part)?;
        fetch.await.ok()?
    }

    async fn listen_to(&self, agent: &Address) {
        let mut from = 0;
        loop {
            match self.watch.run.parts_kept_by(agent, from).await {
                Ok(news) => {
                    from = news.next;
                    news.pieces
                        .iter()
                        .filter_map(|name| PieceId::parse(name))
                        .for_each(|part| self.fetch(agent, part));
                }
                Err(_) => sleep(RETRY_PAUSE).await,
            }
        }
    }

    fn fetch(&self, agent: &Address, part: PieceId) {
        // The manifest is looked at under the lock, so no fetch begins after its part has been claimed.
        let mut fetches = self.fetches();
        if self.watch.manifest().pieces().any(|listed| listed.id == part) {
            return;
        }
        let (run, agent, folder, turns) =
            (self.watch.run.clone(), agent.clone(), self.folder.clone(), self.turns.clone());
        let fetch = async move {
            let _turn = turns.acquire().await.ok()?;
            let bytes = run.piece_from(&agent, part).await.ok()?;
            spawn_blocking(move || folder.draft_part(&bytes)).await.ok()?.ok()
        };
        fetches.entry(part).or_insert_with(|| AbortOnDropHandle::new(tokio::spawn(fetch)));
    }

    fn fetches(&self) -> MutexGuard<'_, HashMap<PieceId, Fetch>> {
        self.fetches.lock().expect("nothing panics while it holds the lock")
    }
}
