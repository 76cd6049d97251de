//! Whether an operator's etcd has held nothing but records, so that to compact it takes nobody's history.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use tokio::time::{sleep, timeout};

use super::messages::{Entry, Keys};
use super::{Channel, RECORD_PREFIX, RECORD_SUFFIX};
use crate::{Error, Result};

const MOST_RECORDS: i64 = 100;
const LONGEST_AUDIT: Duration = Duration::from_secs(60);
const REST: Duration = Duration::from_secs(2);

/// The revision that made the record, and how many revisions were not writes of it. Only another's write changes this.
type Stretch = (i64, i64);

#[derive(Default)]
pub(super) struct Solitude {
    /// What the last audit found. Another user is not looked for again, since to list a large etcd's keys is a burden to it.
    finding: Arc<Mutex<Option<(Stretch, bool)>>>,
    auditing: Arc<tokio::sync::Mutex<()>>,
}

impl Solitude {
    /// If the record alone does not show it, this begins an audit, and is false until that has ended.
    pub(super) fn is_proved(&self, channel: &Channel, record: &Entry) -> bool {
        let (stretch, revision) = ((record.created, record.modified - record.version), record.modified);
        // An etcd's first write is revision 2.
        if stretch == (2, 1) {
            return true;
        }
        if let Some((_, is_alone)) =
            self.finding.lock().unwrap().filter(|&(of, is_alone)| of == stretch || !is_alone)
        {
            return is_alone;
        }
        if let Ok(turn) = self.auditing.clone().try_lock_owned() {
            let (channel, finding) = (channel.clone(), self.finding.clone());
            tokio::spawn(async move {
                if let Ok(Ok(is_alone)) = timeout(LONGEST_AUDIT, audit(&channel, revision)).await {
                    *finding.lock().unwrap() = Some((stretch, is_alone));
                }
                sleep(REST).await;
                drop(turn);
            });
        }
        false
    }
}

/// The keys at one revision.
#[derive(Clone)]
enum Contents {
    Compacted,
    Foreign,
    /// How often each record had been written, by the revision that made it.
    Records(BTreeMap<i64, i64>),
}

/// Whether each revision that etcd still has, up to this one, wrote or deleted a record. A span is halved until the
/// records' counts of their writes account for all of it.
async fn audit(channel: &Channel, revision: i64) -> Result<bool> {
    let at = async |revision| contents(channel, revision).await.map(|contents| (revision, contents));
    let mut spans = vec![(at(1).await?, at(revision).await?)];
    while let Some((start, end)) = spans.pop() {
        let (length, writes) =
            (end.0 - start.0, |records: &BTreeMap<i64, i64>| records.values().sum::<i64>());
        let is_explained = match (&start.1, &end.1) {
            (Contents::Foreign, _) | (_, Contents::Foreign) => return Ok(false),
            (_, Contents::Compacted) => true,
            (Contents::Records(old), Contents::Records(new)) if old.keys().eq(new.keys()) => {
                writes(new) - writes(old) == length
            }
            _ => length == 1,
        };
        if !is_explained {
            if length == 1 {
                return Ok(false);
            }
            let middle = at(start.0 + length / 2).await?;
            spans.extend([(start, middle.clone()), (middle, end)]);
        }
    }
    Ok(true)
}

async fn contents(channel: &Channel, revision: i64) -> Result<Contents> {
    const OPEN_END: Bytes = Bytes::from_static(&[0]);
    let all = Keys { from: OPEN_END, to: OPEN_END, limit: MOST_RECORDS, revision, without_values: true };
    let found = match channel.call(all).await {
        Err(Error::Unreachable(words)) if words.ends_with("has been compacted") => {
            return Ok(Contents::Compacted);
        }
        answer => answer?,
    };
    let is_record = |it: &Entry| {
        it.key.starts_with(RECORD_PREFIX.as_bytes()) && it.key.ends_with(RECORD_SUFFIX.as_bytes())
    };
    Ok(match !found.has_more && found.entries.iter().all(is_record) {
        true => Contents::Records(found.entries.iter().map(|it| (it.created, it.version)).collect()),
        false => Contents::Foreign,
    })
}
