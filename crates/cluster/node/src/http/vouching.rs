//! What an agent answers while its record may be one that the cluster left behind in an operator's etcd.
//!
//! A machine that was off while its cluster used another etcd has a disk and a record that agree, as after a power cut. So
//! the record is kept, but proves no more than a new one would:
//! - No list is complete and no GVT is named until one of the first hosts is heard. A change of etcd needs them all.
//! - No run is denied until half of them are. Some may have been left out of the list meanwhile, but not most.
//!
//! An interim's record lacks the earlier runs, whoever has been heard or declared dead. So it denies none that a disk has had,
//! and gives no complete list.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Mutex, OnceLock};
use std::time::Duration;

use tidewarp_catalog::{Entry, Stamp, Standing};
use tidewarp_checkpoint::{Address, Outcome};
use tidewarp_coordinator::Record;
use tokio::time::Instant;

use super::{Context, Failure};
use crate::saved::Descent;

/// Agents that are started together hear each other within this, so a client is first only told to ask again.
const MUSTER: Duration = Duration::from_secs(5);

pub(super) struct Doubt {
    /// The first hosts that may know better. It stays empty once it is.
    unheard: Mutex<Vec<Address>>,
    /// The first hosts that an interim last waited for. It is empty only if the agent serves no interim, and then stays so.
    interim_awaits: Mutex<Vec<Address>>,
    /// Of the record as it was first read. No other can know of a run that was submitted later.
    first_clock: OnceLock<Stamp>,
    has_heard_a_host: AtomicBool,
    began: Instant,
}

impl Doubt {
    pub(super) fn new(context: &Context) -> Self {
        let may_be_left_behind = !context.local && context.coordination.is_operators();
        let mut unheard = context.identity.first_hosts().to_vec();
        unheard.retain(|host| may_be_left_behind && *host != context.identity.address);
        let has_heard_a_host = context.identity.first_hosts().contains(&context.identity.address).into();
        let is_interim = context.generation == Descent::interim(context.identity.lineup).latest;
        let mut interim_awaits = context.identity.first_hosts().to_vec();
        interim_awaits.retain(|host| is_interim && *host != context.identity.address);
        Self {
            unheard: unheard.into(),
            interim_awaits: interim_awaits.into(),
            first_clock: OnceLock::new(),
            has_heard_a_host,
            began: Instant::now(),
        }
    }

    /// The hosts for want of which no list is complete, and no GVT sure.
    pub(super) fn awaited(&self) -> Vec<Address> {
        if self.has_heard_a_host.load(SeqCst) { Vec::new() } else { self.unheard.lock().unwrap().clone() }
    }

    pub(super) fn interim_awaits(&self) -> Vec<Address> {
        self.interim_awaits.lock().unwrap().clone()
    }

    /// An interim that has heard every host still has to join the earlier runs. But one that a first host has made a cluster of
    /// its own, by adopting runs, never will.
    pub(super) fn review_interim(&self, unheard: &[Address], has_adopted: bool) {
        let mut awaited = self.interim_awaits.lock().unwrap();
        if has_adopted {
            awaited.clear();
        } else if !awaited.is_empty() && !unheard.is_empty() {
            *awaited = unheard.into();
        }
    }

    pub(super) fn is_over(&self) -> bool {
        self.unheard.lock().unwrap().is_empty()
    }

    /// These first hosts know of no later generation.
    pub(super) fn hear(&self, hosts: &[Address]) {
        self.has_heard_a_host.fetch_or(!hosts.is_empty(), SeqCst);
        self.rule_out(hosts);
    }

    pub(super) fn rule_out(&self, hosts: &[Address]) {
        self.unheard.lock().unwrap().retain(|host| !hosts.contains(host));
    }

    pub(super) fn note(&self, record: &Record) {
        self.first_clock.get_or_init(|| record.clock);
    }

    /// For a run that the record does not know.
    pub(super) fn denial(&self, words: impl std::fmt::Display) -> Failure {
        if self.is_over() { Failure::not_found(words) } else { self.failure() }
    }

    /// The entry as far as it can be vouched for.
    pub(super) fn temper(&self, entry: Entry) -> Result<Entry, Failure> {
        let is_new = self.first_clock.get().is_some_and(|&clock| entry.submitted > clock);
        let is_sure = is_new || entry.outcome == Outcome::Finished || self.awaited().is_empty();
        if is_sure || entry.published_gvt().is_none() {
            Ok(entry)
        } else if self.began.elapsed() < MUSTER {
            Err(self.failure())
        } else {
            Ok(Entry { standing: Standing::CatchingUp, ..entry })
        }
    }

    fn failure(&self) -> Failure {
        Failure::unsure(format!(
            "the cluster may have gone on with another etcd while this agent was off. Bring back {}, or declare them dead",
            self.unheard.lock().unwrap().join(", ")
        ))
    }
}
