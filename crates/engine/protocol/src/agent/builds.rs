//! Which build has the better claim to the cluster, when its hosts do not all run the same.
//!
//! Agents of different builds exchange only greetings. One that is greeted by another build calls the roll of the hosts,
//! again and again until no such greeting comes. While another build has more of them than its own, it holds no office.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewarp_checkpoint::Address;

use crate::outbox::Outbox;
use crate::{AgentConfig, Message, timing};

pub struct Builds {
    own: u64,
    hosts: Vec<Address>,
    /// The build of each agent that has been heard since the last roll call.
    heard: BTreeMap<Address, u64>,
    /// When the answers to the roll call that is under way will be counted.
    count_at: Option<Duration>,
    is_outnumbered: bool,
}

impl Builds {
    pub fn new(config: &AgentConfig) -> Self {
        let (own, hosts) = (config.build, config.hosts.clone());
        Self { own, hosts, heard: BTreeMap::new(), count_at: None, is_outnumbered: false }
    }

    pub fn is_outnumbered(&self) -> bool {
        self.is_outnumbered
    }

    pub fn hear_other(&mut self, now: Duration, agent: Address, build: u64, outbox: &mut Outbox) {
        if self.count_at.is_none() {
            self.call_roll(now, outbox);
        }
        self.heard.insert(agent, build);
    }

    pub fn hear_own(&mut self, agent: &Address) {
        self.heard.insert(agent.clone(), self.own);
    }

    pub fn tick(&mut self, now: Duration, outbox: &mut Outbox) {
        if self.count_at.take_if(|due| now >= *due).is_none() {
            return;
        }
        let mut hosts_of: BTreeMap<u64, usize> = BTreeMap::new();
        for &build in self.hosts.iter().filter_map(|host| self.heard.get(host)) {
            *hosts_of.entry(build).or_default() += 1;
        }
        // A guest counts itself, so that one host which can do nothing alone does not shut out all the guests.
        let own = hosts_of.remove(&self.own).unwrap_or(1);
        let rival = hosts_of.into_values().max().unwrap_or(0);
        if rival > own && !self.is_outnumbered {
            tracing::warn!(
                "{rival} hosts run another build and {own} run this one, so this agent stands aside"
            );
        }
        self.is_outnumbered = rival > own;
        if self.heard.values().any(|&build| build != self.own) {
            self.call_roll(now, outbox);
        }
    }

    fn call_roll(&mut self, now: Duration, outbox: &mut Outbox) {
        self.heard.clear();
        self.count_at = Some(now + timing::ROLL_CALL);
        self.hosts.iter().for_each(|host| outbox.send(host, Message::RollCall));
    }
}
