//! Learns every host's zone, so that the first voters can be exchanged for some that outlive any one zone.
//!
//! The exchange is made as after a declaration in which nobody is dead. A host that has a zone founds no etcd before then:
//! its disk may be old or empty, and the others may have made the exchange long ago.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::{FRESH, HostId, VoterSet};

/// What each host last said, and when.
#[derive(Default)]
pub(super) struct Zones(BTreeMap<HostId, (Duration, Option<String>)>);

impl Zones {
    pub fn of(&self, host: HostId) -> Option<&String> {
        self.0.get(&host)?.1.as_ref()
    }

    pub fn note(&mut self, now: Duration, host: HostId, zone: Option<String>) {
        self.0.insert(host, (now, zone));
    }

    /// The exchange waits for every host to agree, so it is proposed only when all have just been heard.
    pub fn unheard(&self, now: Duration, me: HostId, hosts: usize) -> BTreeSet<HostId> {
        let is_heard =
            |host: &HostId| *host == me || self.0.get(host).is_some_and(|(at, _)| now < *at + FRESH);
        (0..hosts).filter(|host| !is_heard(host)).collect()
    }

    pub fn proposal(&self, voter_set: &VoterSet) -> VoterSet {
        voter_set.spread_over(&self.0.iter().map(|(&host, (_, zone))| (host, zone.as_deref())).collect())
    }
}
