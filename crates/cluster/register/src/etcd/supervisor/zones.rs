//! Learns every host's zone, so that the first voters can be exchanged for some that outlive any one zone.
//!
//! The exchange is made as after a declaration in which nobody is dead. So it is as safe, it loses the record if there
//! already is one, and it waits for every host to agree. That is why it is proposed only when all have just been heard.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::{FRESH, HostId, VoterSet};

#[derive(Default)]
pub(super) struct Zones {
    names: BTreeMap<HostId, String>,
    heard_at: BTreeMap<HostId, Duration>,
}

impl Zones {
    pub fn of(&self, host: HostId) -> Option<&String> {
        self.names.get(&host)
    }

    pub fn note(&mut self, now: Duration, host: HostId, zone: String) {
        self.names.insert(host, zone);
        self.heard_at.insert(host, now);
    }

    pub fn whom_to_ask(&self, hosts: usize, voter_set: &VoterSet) -> BTreeSet<HostId> {
        let is_proposal_due = self.names.len() == hosts && voter_set.spread_over(&self.names).is_some();
        (0..hosts).filter(|host| is_proposal_due || !self.names.contains_key(host)).collect()
    }

    pub fn proposal(
        &self,
        now: Duration,
        me: HostId,
        hosts: usize,
        voter_set: &VoterSet,
    ) -> Option<VoterSet> {
        let are_all_up = self.heard_at.iter().all(|(&host, &at)| host == me || now < at + FRESH);
        (self.names.len() == hosts && are_all_up).then(|| voter_set.spread_over(&self.names))?
    }
}
