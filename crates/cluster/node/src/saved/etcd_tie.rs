//! Ties a cluster to the operator's etcd that it has used.
//!
//! A record that is left behind in another etcd would be believed by any machine that still names that one. So a cluster does
//! not move. An etcd may be replaced at its addresses, since no machine can then reach the old one.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};
use std::time::Duration;
use std::{io, thread};

use tidewarp_checkpoint::{ClusterId, Storage};
use tidewarp_coordinator::Record;
use tokio::sync::watch;
use xxhash_rust::xxh3::xxh3_64;

use super::Home;

const MARK: &str = "etcd-";
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// The name of an empty file in the cluster's folder. The one with the highest `turn` is in force.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Mark {
    turn: u32,
    /// etcd's own id. Two that have default settings share it, so it is no proof by itself.
    etcd: u64,
    /// A hash of `--etcd`.
    urls: u64,
    /// That of the record which it had there, or 0. An etcd that is set up again may get its old id.
    lineage: u64,
}

impl Mark {
    fn name(self) -> String {
        format!("{MARK}{}-{:016x}-{:016x}-{:016x}", self.turn, self.etcd, self.urls, self.lineage)
    }

    fn parse(name: &str) -> Option<Self> {
        let mut words = name.strip_prefix(MARK)?.split('-');
        let (turn, mut id) = (words.next()?.parse().ok()?, || ClusterId::parse(words.next()?));
        Some(Self { turn, etcd: id()?.0, urls: id()?.0, lineage: id()?.0 }).filter(|it| it.name() == name)
    }
}

#[derive(Clone, Debug, PartialEq)]
pub(crate) enum Tie {
    /// The etcd has yet to answer at these addresses.
    Unknown,
    To(u64),
    /// The command line names another etcd than the cluster's.
    Refused(String),
}

pub(crate) struct EtcdTie {
    home: Arc<Home>,
    cluster: ClusterId,
    urls: u64,
    /// Oldest first.
    marks: Mutex<Vec<Mark>>,
    /// Whether the last of them is known to have the present record's lineage.
    is_current: AtomicBool,
    pub state: watch::Sender<Tie>,
}

impl EtcdTie {
    pub(crate) fn read(home: Arc<Home>, cluster: ClusterId, urls: &[String]) -> io::Result<Self> {
        let mut urls = urls.to_vec();
        urls.sort();
        let urls = xxh3_64(urls.join(",").as_bytes());
        let names = home.list()?;
        let mut marks = Vec::from_iter(names.iter().filter_map(|name| Mark::parse(name)));
        marks.sort();
        let state = marks.last().filter(|it| it.urls == urls).map_or(Tie::Unknown, |it| Tie::To(it.etcd));
        Ok(Self {
            home,
            cluster,
            urls,
            marks: marks.into(),
            is_current: false.into(),
            state: watch::Sender::new(state),
        })
    }

    /// For each answer of an etcd, with the record that it has.
    pub(crate) fn check(&self, etcd: u64, record: Option<&[u8]>) -> Result<(), String> {
        let (mut marks, cluster) = (self.marks.lock().unwrap(), self.cluster);
        let last = marks.last().copied();
        let is_same = last.is_some_and(|it| (it.etcd, it.urls) == (etcd, self.urls));
        if is_same && (self.is_current.swap(record.is_some(), Relaxed) || record.is_none()) {
            return Ok(());
        }
        let decoded = record.and_then(|bytes| Record::decode(bytes).ok());
        let (owner, lineage) = decoded.map_or((None, 0), |it| (it.cluster, it.lineage().0.into()));
        if is_same && last.is_some_and(|it| it.lineage == lineage) {
            return Ok(());
        }
        let stranger = owner.filter(|&it| it != cluster);
        let cure = format!("remove the files `{}/{MARK}*` on every machine", self.home.name());
        match last {
            Some(last)
                if last.urls != self.urls
                    && (last.etcd != etcd || record.is_none() || stranger.is_some()) =>
            {
                let refusal = format!(
                    "the cluster {cluster} keeps its etcd for life, and --etcd now names another. To move its runs there, start \
                     every agent with a new --etcd-name and without --cluster-id, and run `tidewarp adopt --from {cluster}`. \
                     If the old etcd is gone for good, you can instead {cure}. If the other machines use the new one already, remove only this machine's"
                );
                self.state.send_replace(Tie::Refused(refusal.clone()));
                return Err(refusal);
            }
            Some(last) if last.etcd != etcd => {
                if let Some(stranger) = stranger {
                    return Err(format!(
                        "it is not the etcd that this cluster had, and its record is that of {stranger}"
                    ));
                }
                if lineage != 0 && marks.iter().any(|it| (it.etcd, it.lineage) == (etcd, lineage)) {
                    return Err(format!(
                        "this cluster has used another etcd since this one, whose record is out of date. To go back to it, \
                         stop the agents, delete the record, and {cure}"
                    ));
                }
            }
            _ => {}
        }
        let mark =
            Mark { turn: last.map_or(0, |it| it.turn.saturating_add(1)), etcd, urls: self.urls, lineage };
        marks.push(mark);
        self.state.send_replace(Tie::To(etcd));
        // The caller must not wait for a disk, least of all a full one.
        let home = self.home.clone();
        thread::spawn(move || {
            while home.put(&mark.name(), &[]).is_err() {
                thread::sleep(RETRY_INTERVAL);
            }
        });
        Ok(())
    }
}
