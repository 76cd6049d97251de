//! Ties a cluster to the operator's etcd that it has used.
//!
//! A record that is left behind in another etcd would be believed by any machine that still names that one. So a cluster does
//! not move. An etcd may be replaced at its addresses, since no machine can then reach the old one.
//!
//! Two such changes look like a move to a machine that has missed the first. It goes on once another has shown it the steps between.

use std::collections::BTreeSet;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, Once, OnceLock};
use std::time::{Duration, Instant};
use std::{io, thread};

use tidewarp_checkpoint::{ClusterId, Storage};
use tidewarp_coordinator::Record;
use tokio::sync::watch;
use xxhash_rust::xxh3::xxh3_64;

use super::Home;

const MARK: &str = "etcd-";
const RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// For so long a machine that finds no record at new addresses waits for the others, which may be starting too.
const WAIT_FOR_A_TRAIL: Duration = Duration::from_secs(10);
/// So many places fit in a greeting.
const LONGEST_TRAIL: usize = 24;

/// Where a machine has had its cluster's record, oldest first: each etcd's id, and the hash of its addresses.
pub(crate) type Trail = Vec<(u64, u64)>;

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
    /// The etcds to which other machines have gone on from that of the last mark.
    successors: Mutex<BTreeSet<u64>>,
    /// When it first found no record at new addresses.
    found_none_at: OnceLock<Instant>,
    warned: Once,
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
            successors: Mutex::default(),
            found_none_at: OnceLock::new(),
            warned: Once::new(),
            state: watch::Sender::new(state),
        })
    }

    pub(crate) fn trail(&self) -> Trail {
        let mut trail = Trail::from_iter(self.marks.lock().unwrap().iter().map(|it| (it.etcd, it.urls)));
        trail.dedup();
        trail.split_off(trail.len().saturating_sub(LONGEST_TRAIL))
    }

    /// For that of another machine of this cluster. Each of its steps has passed [`Self::check`] there.
    pub(crate) fn take_trail(&self, trail: &[(u64, u64)]) {
        let last = self.marks.lock().unwrap().last().copied();
        let Some((last, (&(etcd, urls), earlier))) = last.zip(trail.split_last()) else { return };
        let has_gone_on = match etcd == last.etcd {
            // Only the addresses can tell two that share an id apart.
            true => urls == self.urls && earlier.contains(&(last.etcd, last.urls)),
            false => earlier.iter().any(|it| it.0 == last.etcd),
        };
        self.successors.lock().unwrap().extend(has_gone_on.then_some(etcd));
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
        let is_followed = |last: Mark| {
            let has_kept_the_record = last.etcd == etcd && self.found_none_at.get().is_none();
            let is_shown = has_kept_the_record || self.successors.lock().unwrap().contains(&etcd);
            is_shown && record.is_some() && stranger.is_none()
        };
        match last {
            Some(last) if last.urls != self.urls && !is_followed(last) => {
                let refusal = format!(
                    "the cluster {cluster} keeps its etcd for life, and --etcd now names another. To move its runs there, start \
                     every agent with a new --etcd-name and without --cluster-id, and run `tidewarp adopt --from {cluster}`. \
                     If the old etcd is gone for good, you can instead {cure}. If the other machines use the new one already, \
                     this one follows them once it hears one that has had both. If none has, remove only this machine's files"
                );
                // Where the cluster has a record already, the machines that know why may only be slow to boot.
                let since =
                    record.map_or_else(|| Some(self.found_none_at.get_or_init(Instant::now)), |_| None);
                if stranger.is_some() || since.is_some_and(|it| it.elapsed() >= WAIT_FOR_A_TRAIL) {
                    self.state.send_replace(Tie::Refused(refusal.clone()));
                } else {
                    self.warned
                        .call_once(|| tracing::warn!("waiting for the other machines, since {refusal}"));
                }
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
