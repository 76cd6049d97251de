//! The record as one key of an etcd.
//!
//! Reads are harmless to repeat, so they race across endpoints. A swap is such a read, followed by
//! one conditional write to the member that won. So a write is never sent twice, and never to a
//! member that was already dead, cut off, or left over from an etcd that has been replaced.

mod channel;
pub(crate) mod messages;
mod quota;
mod settings;
mod solitude;

use std::sync::atomic::{AtomicBool, AtomicI64, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
pub(crate) use channel::{Channel, Endpoint};
use messages::{Compact, Entry, GrantLease, Put, Range, RangeResponse, Status, Transaction};
pub use quota::Lack;
use quota::Quota;
pub use settings::EtcdTls;
use solitude::Solitude;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::register::by;
use crate::{Error, Result, Swap};

/// How long an endpoint may be silent before the next one is asked as well.
const HEAD_START: Duration = Duration::from_millis(150);
/// Keeps a client from spinning when every endpoint refuses at once.
const PAUSE_AFTER_REFUSAL: Duration = Duration::from_millis(25);
/// Compaction leaves between this many revisions and twice as many.
const REVISIONS_KEPT: i64 = 256;
/// What a write to a supervised etcd is to weigh, on average.
const MEAN_WRITE_BYTES: usize = 8 << 10;
/// The cluster's name stands between these in the record's key.
const RECORD_PREFIX: &str = "/tidewarp/";
const RECORD_SUFFIX: &str = "/record";
const FILLER_KEY: Bytes = Bytes::from_static(b"/tidewarp/filler");

/// What becomes of old values. etcd compacts all keys or none, so this decides for its other users too.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum History {
    /// Unless all that the etcd holds, now and in its history, is records.
    Keep,
    /// The same, for an etcd that does not tell its quota.
    KeepWithin {
        quota_bytes: u64,
    },
    Compact,
    /// For an etcd with no other users: it is compacted, and its log is kept small too.
    Flush,
}

/// Is shown the id of each etcd that answers, with the record that it has, and says why if that etcd must not be used.
pub type EtcdCheck = Arc<dyn Fn(u64, Option<&[u8]>) -> Result<(), String> + Send + Sync>;

pub(crate) struct EtcdRegister {
    pub check: Option<EtcdCheck>,
    endpoints: watch::Receiver<Vec<Endpoint>>,
    key: Bytes,
    history: History,
    last_winner: Mutex<Option<(usize, Channel)>>,
    compacted_at: AtomicI64,
    /// As of the last read.
    may_compact: AtomicBool,
    solitude: Solitude,
    quota: Quota,
    last_lack: Mutex<Option<Lack>>,
}

impl EtcdRegister {
    pub fn at_urls(
        urls: &[impl AsRef<str>],
        tls: &EtcdTls,
        cluster_name: &str,
        history: History,
    ) -> Result<Self> {
        let endpoints = urls.iter().map(|url| tls.endpoint(url.as_ref())).collect::<Result<Vec<_>>>()?;
        if endpoints.is_empty() {
            return Err(Error::Settings("etcd needs at least one URL".into()));
        }
        Ok(Self::new(watch::channel(endpoints).1, cluster_name, history))
    }

    pub fn new(endpoints: watch::Receiver<Vec<Endpoint>>, cluster_name: &str, history: History) -> Self {
        let key = format!("{RECORD_PREFIX}{cluster_name}{RECORD_SUFFIX}").into();
        Self {
            check: None,
            endpoints,
            key,
            history,
            last_winner: Mutex::new(None),
            compacted_at: AtomicI64::new(0),
            may_compact: AtomicBool::new(false),
            solitude: Solitude::default(),
            quota: Quota::new(if let History::KeepWithin { quota_bytes } = history {
                Some(quota_bytes)
            } else {
                None
            }),
            last_lack: Mutex::new(None),
        }
    }

    pub async fn read(&self, deadline: Instant) -> Result<Option<Bytes>> {
        Ok(self.race(deadline).await?.1.map(|entry| entry.value))
    }

    pub async fn swap(&self, expected: Option<Bytes>, new: Bytes, deadline: Instant) -> Result<Swap> {
        loop {
            let (channel, entry) = self.race(deadline).await?;
            let may_compact = self.may_compact(&channel, entry.as_ref());
            let (modified, value) = entry.map_or((0, None), |entry| (entry.modified, Some(entry.value)));
            if value != expected {
                return Ok(Swap::Conflict(value));
            }
            if !may_compact {
                // Only a record, once it is there, can show that etcd has no other user.
                let lack = by(deadline, self.find_lack(&channel)).await??;
                if let Some(lack) = lack.filter(|&lack| lack == Lack::Room || value.is_some()) {
                    // etcd counts what a compaction freed only after further writes. A lease is one that leaves nothing.
                    by(deadline, channel.call(GrantLease { seconds: 1 })).await?.ok();
                    return Err(Error::Unreachable(lack.to_string()));
                }
            } else if self.history != History::Flush
                && let Ok(Ok(Some(Lack::Room))) = timeout(HEAD_START, self.find_lack(&channel)).await
            {
                by(deadline, channel.call(Compact { revision: modified })).await?.ok();
            }
            let write = channel.call(Transaction::put_if_unchanged(self.key.clone(), modified, new.clone()));
            if by(deadline, write).await??.succeeded {
                if self.history == History::Flush {
                    thin_out_log(&channel, new.len());
                }
                if may_compact {
                    self.compact_if_due(channel, modified);
                }
                return Ok(Swap::Done);
            }
        }
    }

    fn may_compact(&self, channel: &Channel, record: Option<&Entry>) -> bool {
        matches!(self.history, History::Compact | History::Flush)
            || record.is_some_and(|record| self.solitude.is_proved(channel, record))
    }

    /// If etcd is slow to say, this is what it last said.
    pub async fn lack(&self) -> Option<Lack> {
        let (_, channel) = self.last_winner.lock().unwrap().clone()?;
        timeout(2 * HEAD_START, self.find_lack(&channel)).await.ok();
        *self.last_lack.lock().unwrap()
    }

    async fn find_lack(&self, channel: &Channel) -> Result<Option<Lack>> {
        let status = channel.call(Status {}).await?;
        // What is compacted does not grow, whatever its quota.
        let needs_quota = !self.may_compact.load(Ordering::Relaxed);
        let patience = if needs_quota { HEAD_START } else { Duration::ZERO };
        let lack = self.quota.judge(&status, &self.endpoints, patience).await;
        let lack = lack.filter(|&lack| needs_quota || lack == Lack::Room);
        *self.last_lack.lock().unwrap() = lack;
        Ok(lack)
    }

    /// Reads from whichever member answers first, starting with the one that did last time.
    async fn race(&self, deadline: Instant) -> Result<(Channel, Option<Entry>)> {
        let endpoints = self.endpoints.borrow().clone();
        let (mut turn, mut open) = match self.last_winner.lock().unwrap().clone() {
            Some((turn, channel)) => (turn, Some(channel)),
            None => (fastrand::usize(..endpoints.len()), None),
        };
        let mut attempts = JoinSet::new();
        let mut complaint = "no quorum of etcd's members answers".to_owned();
        loop {
            let (endpoint, open, key) =
                (endpoints[turn % endpoints.len()].clone(), open.take(), self.key.clone());
            let check = self.check.clone();
            attempts.spawn(async move { (turn, attempt(&endpoint, open, key, check).await) });
            turn += 1;
            tokio::select! {
                Some(Ok((turn, outcome))) = attempts.join_next() => match outcome {
                    Ok((channel, entry)) => {
                        *self.last_winner.lock().unwrap() = Some((turn, channel.clone()));
                        self.may_compact.store(self.may_compact(&channel, entry.as_ref()), Ordering::Relaxed);
                        return Ok((channel, entry));
                    }
                    Err(refusal) => {
                        complaint = refusal;
                        sleep(PAUSE_AFTER_REFUSAL).await;
                    }
                },
                () = sleep(HEAD_START) => {}
                () = sleep_until(deadline) => {}
            }
            if Instant::now() >= deadline {
                return Err(Error::Unreachable(complaint));
            }
        }
    }

    /// etcd keeps every old value until told otherwise, and refuses writes once they reach 2 GiB.
    fn compact_if_due(&self, channel: Channel, revision: i64) {
        // The distance, not the difference: a new etcd counts from the start again.
        if revision > REVISIONS_KEPT
            && (revision - self.compacted_at.load(Ordering::Relaxed)).abs() >= REVISIONS_KEPT
        {
            self.compacted_at.store(revision, Ordering::Relaxed);
            let deadline = Instant::now() + Duration::from_secs(10);
            tokio::spawn(async move {
                by(deadline, channel.call(Compact { revision: revision - REVISIONS_KEPT })).await
            });
        }
    }
}

/// Each member keeps the last 5,000 writes in memory, whatever their size, and no setting changes that. So a large write
/// is followed by enough empty ones to push older large ones out.
fn thin_out_log(channel: &Channel, bytes_written: usize) {
    let deadline = Instant::now() + Duration::from_secs(10);
    for _ in 0..bytes_written / MEAN_WRITE_BYTES {
        let channel = channel.clone();
        tokio::spawn(async move {
            by(deadline, channel.call(Put { key: FILLER_KEY, value: Bytes::new() })).await
        });
    }
}

async fn attempt(
    endpoint: &Endpoint,
    open: Option<Channel>,
    key: Bytes,
    check: Option<EtcdCheck>,
) -> Result<(Channel, Option<Entry>), String> {
    let blame = |error| match error {
        Error::Unreachable(cause) => format!("etcd at {}: {cause}", endpoint.address),
        other => other.to_string(),
    };
    let channel = endpoint.reuse_or_connect(open).await.map_err(blame)?;
    let RangeResponse { origin, entry } = channel.call(Range { key }).await.map_err(blame)?;
    if let Some(check) = check {
        let record = entry.as_ref().map(|it| &it.value[..]);
        check(origin.map_or(0, |it| it.cluster), record)
            .map_err(|refusal| blame(Error::Unreachable(refusal)))?;
    }
    Ok((channel, entry))
}
