//! What a run has published, as of some moment after the question was asked.

use std::pin::pin;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use moka::future::Cache;
use tidewarp_agent::{Agent, RunList};
use tidewarp_catalog::{Entry, Place};
use tidewarp_checkpoint::{Address, CheckpointId, Manifest, Outcome, PieceStore, RunId};
use tidewarp_coordinator::{Holders, NoAnswer, Record, UnusableRecord};
use tidewarp_format::MANIFEST;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use super::budget::DiskJob;
use super::{Api, Context, Failure};

/// A disk is ahead of the record for a moment at every checkpoint, so an agent that is unsure first tries again.
const LONGEST_RETRY: Duration = Duration::from_secs(2);
const RETRY_INTERVAL: Duration = Duration::from_millis(15);
/// Waiting readers look again this often, since neither a stop nor a run elsewhere is announced here.
const LOOK_INTERVAL: Duration = Duration::from_millis(250);
/// Between two looks, so that they take no more time however many wait and however much is published.
const REST_FOR_EACH_WAITING: Duration = Duration::from_millis(1);

pub(super) struct Memory {
    /// Wakes all who wait at the same moment, so that they share one read.
    news: watch::Sender<()>,
    manifests: Cache<(RunId, CheckpointId), Arc<Manifest>>,
    /// As it was last read, so that it is decoded once however many wait.
    record: Mutex<Option<(Bytes, Arc<Record>)>>,
}

impl Memory {
    pub(super) fn new(context: &Context) -> Self {
        let (news, mut published) = (watch::Sender::new(()), context.agent.published.subscribe());
        let (sender, mut date) = (news.clone(), context.agent.date.subscribe());
        context.foreground.spawn(async move {
            loop {
                tokio::select! {
                    _ = published.changed() => {}
                    _ = date.changed() => {}
                    () = sleep(LOOK_INTERVAL) => {}
                }
                sender.send_replace(());
                sleep(LOOK_INTERVAL.min(REST_FOR_EACH_WAITING * sender.receiver_count() as u32)).await;
            }
        });
        let manifests =
            Cache::builder().max_capacity(8).eviction_policy(moka::policy::EvictionPolicy::lru()).build();
        Self { news, manifests, record: Mutex::default() }
    }

    pub(super) fn news(&self) -> watch::Receiver<()> {
        self.news.subscribe()
    }

    fn decode(&self, bytes: Bytes) -> Result<Arc<Record>, UnusableRecord> {
        let mut last = self.record.lock().expect("nothing panics while holding the lock");
        let is_same = |known: &Bytes| std::ptr::eq(&**known, &*bytes) || *known == bytes;
        let record = match last.take().filter(|(known, _)| is_same(known)) {
            Some((_, record)) => record,
            None => Record::decode(&bytes)?.into(),
        };
        *last = Some((bytes, record.clone()));
        Ok(record)
    }
}

/// A run's entry in the record, and the manifest that the entry names.
pub(super) struct Published {
    pub entry: Entry,
    pub manifest: Arc<Manifest>,
}

/// Of a manifest, from the machines that are up.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Absence {
    Proved,
    /// The coordinator could not be asked, or may not have heard from them all.
    Unproved,
}

impl Api {
    /// Fails with [`Failure::stopped`] if the run is stopped and its manifest is lost.
    pub(super) async fn published(&self, run: RunId) -> Result<Published, Failure> {
        if let Some(unreadable) = self.context.unreadable_runs.get(&run) {
            return Err(Failure::unsure(unreadable));
        }
        retry_while_unsure(|| async move {
            let entry = self.entry(run).await?;
            match (self.offered(&entry).await, &entry.outcome) {
                // Clients of an earlier record may have seen it finished.
                (Ok(manifest), _) if entry.awaits_proof_of(&manifest) => {
                    Err(Failure::unsure("the run had reached its end, and its pieces are being looked for"))
                }
                (Ok(manifest), _) => Ok(Published { entry, manifest }),
                // A manifest that the record no longer names may just have been tidied away.
                (Err(Absence::Proved), Outcome::Stopped { reason })
                    if self.entry(run).await?.manifest == entry.manifest =>
                {
                    Err(Failure::stopped(reason))
                }
                (Err(_), _) => {
                    let wait = self.wait_of(&entry).await.map_or(String::new(), |wait| format!(": {wait}"));
                    Err(Failure::unsure(format!("no agent within reach has the published manifest{wait}")))
                }
            }
        })
        .await
    }

    pub(super) async fn entry(&self, run: RunId) -> Result<Entry, Failure> {
        let record = self.record().await?;
        let answer = self.context.agent.inspect(move |agent| agent.published(&record, run)).await;
        match answer {
            Ok(entry) => Ok(entry),
            Err(NoAnswer::UnknownRun) => {
                Err(Failure::not_found(format!("the cluster knows of no run {run}")))
            }
            Err(NoAnswer::Deleted) => Err(Failure::not_found(format!("run {run} has been deleted"))),
            Err(reason) => Err(Failure::unsure(reason)),
        }
    }

    pub(super) async fn entries(&self, after: Option<Place>, limit: usize) -> Result<RunList, Failure> {
        let record = self.record().await?;
        let answers = self.context.agent.inspect(move |agent| agent.page_published(&record, after, limit));
        answers.await.map_err(Failure::unsure)
    }

    pub(super) async fn record(&self) -> Result<Arc<Record>, Failure> {
        // Concurrent callers share a read, the state machine among them, so a background thread must not make it.
        let register = self.context.coordination.register.clone();
        let read = self
            .context
            .foreground
            .spawn(async move { register.read().await })
            .await
            .map_err(Failure::unsure)?;
        let bytes = read.map_err(|error| Failure::unsure(self.context.coordination.explain(error)))?;
        let bytes = bytes.ok_or_else(|| Failure::unsure("the cluster has no record yet"))?;
        let record = self.published.decode(bytes).map_err(Failure::unsure)?;
        self.context.agent.date.advance(record.date());
        match record.cluster {
            _ if self.context.local || record.cluster == Some(self.context.identity.line.cluster()) => {
                Ok(record)
            }
            Some(owner) => Err(Failure::unsure(UnusableRecord::OfOtherCluster(owner))),
            None => Err(Failure::unsure("the cluster has yet to take over its record")),
        }
    }

    /// For what only the coordinator knows, and a command may act on. One that is cut off sees every other machine down, and
    /// may not know that it has been replaced. So the record is read after the look, and must still name this process.
    pub(super) async fn as_coordinator<T: Send + 'static>(
        &self,
        look: impl FnOnce(&Agent) -> T + Send + 'static,
    ) -> Result<T, Failure> {
        let (office, seen) = self.context.agent.inspect(move |agent| (agent.office(), look(agent))).await;
        let record = retry_while_unsure(|| self.record()).await?;
        match office == Some((record.term, record.incarnation)) {
            true => Ok(seen),
            false => Err(Failure::unsure("the cluster's coordinator has just changed")),
        }
    }

    pub(super) async fn manifest(&self, run: RunId, id: CheckpointId) -> Result<Arc<Manifest>, Absence> {
        let is_wanted = |manifest: &Arc<Manifest>| (manifest.run(), manifest.id) == (run, id);
        let path = format!("/runs/{run}/manifests/{id}");
        let fetch = |agents| {
            self.fetch_from_any(agents, &path, |bytes| MANIFEST.decode(&bytes).ok().filter(is_wanted))
        };
        let find = async {
            if let Some(manifest) = self.manifest_here(run, id).await {
                return Ok(manifest);
            }
            let (coordinator, hosts) = (self.coordinator().await, &self.context.identity.hosts);
            let mut from_hosts = pin!(fetch(coordinator.iter().chain(hosts).cloned().collect()));
            let mut from_holders = pin!(async {
                let holders = self.holders(run, coordinator.clone()).await.ok_or(Absence::Unproved)?;
                let absence = if holders.is_settled { Absence::Proved } else { Absence::Unproved };
                fetch(holders.machines).await.ok_or(absence)
            });
            // Either search may be held up by a machine that is frozen.
            tokio::select! {
                found = &mut from_hosts => if let Some(manifest) = found { Ok(manifest) } else { from_holders.await },
                found = &mut from_holders => if found.is_ok() { found } else { from_hosts.await.map_or(found, Ok) },
            }
        };
        self.published.manifests.try_get_with((run, id), find).await.map_err(|absence| *absence)
    }

    /// See [`Holders::has_lost_pieces`].
    pub(super) async fn has_lost_pieces(&self, run: RunId) -> bool {
        self.holders(run, self.coordinator().await).await.is_some_and(|it| it.has_lost_pieces)
    }

    /// See [`Holders::wait`]. A coordinator that is slow to say must not hold up the rest of the answer.
    pub(super) async fn wait_of(&self, entry: &Entry) -> Option<String> {
        if entry.outcome != Outcome::Finished || !self.context.agent.inspect(|it| it.may_await_machines).await
        {
            return None;
        }
        timeout(LONGEST_RETRY / 2, self.holders(entry.run(), self.coordinator().await)).await.ok()??.wait
    }

    /// While a run is computed again, its last manifest says where the pieces of the offered one are now.
    async fn offered(&self, entry: &Entry) -> Result<Arc<Manifest>, Absence> {
        let saved = self.manifest(entry.run(), entry.saved).await;
        if entry.saved == entry.manifest {
            return saved;
        }
        let owed = saved.iter().flat_map(|it| it.owed_checkpoints()).find(|it| it.id == entry.manifest);
        match owed {
            Some(owed) => Ok(owed.into()),
            None => self
                .manifest(entry.run(), entry.manifest)
                .await
                .map_err(|it| it.max(saved.err().unwrap_or(it))),
        }
    }

    async fn holders(&self, run: RunId, coordinator: Option<Address>) -> Option<Holders> {
        if let Some(holders) = self.context.agent.inspect(move |agent| agent.holders(run)).await {
            return Some(holders);
        }
        let path = format!("/runs/{run}/holders");
        self.fetch_from_any(vec![coordinator?], &path, |bytes| serde_json::from_slice(&bytes).ok()).await
    }

    pub(super) async fn manifest_here(&self, run: RunId, id: CheckpointId) -> Option<Arc<Manifest>> {
        let latest = self.context.agent.published.borrow().clone();
        if let Some(manifest) = latest.filter(|manifest| (manifest.run(), manifest.id) == (run, id)) {
            return Some(manifest);
        }
        let disk = self.context.disk.clone();
        self.budget
            .disk
            .run(DiskJob::Manifest, move || PieceStore(&*disk).manifest(run, id))
            .await
            .ok()?
            .ok()
            .map(Arc::new)
    }
}

/// Tries until the answer is anything but "unsure", or that has lasted too long.
pub(super) async fn retry_while_unsure<T, F>(attempt: impl Fn() -> F) -> Result<T, Failure>
where
    F: Future<Output = Result<T, Failure>>,
{
    let mut unsure = Failure::unsure("the cluster's record cannot be read in time");
    let attempts = async {
        loop {
            match attempt().await {
                Err(failure) if failure.is_unsure() => unsure = failure,
                answer => return answer,
            }
            sleep(RETRY_INTERVAL).await;
        }
    };
    let answer = timeout(LONGEST_RETRY, attempts).await;
    answer.unwrap_or(Err(unsure))
}
