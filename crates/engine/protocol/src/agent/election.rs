//! Who coordinates: whoever last swapped its name into the record.
//!
//! The coordinator swaps the record several times a second, and learns from a conflict that it has been
//! replaced. An agent that stops hearing from it watches the record, and takes over only if that stands still
//! too. So one agent that is cut off cannot unseat a coordinator that works, and no clock needs to be right. If it
//! is the coordinator that is cut off from the agents, it lets the record stand still on purpose.

use std::time::Duration;

use bytes::Bytes;
use tidewarp_checkpoint::Address;

use super::{AgentConfig, HEARTBEAT, Swapped};
use crate::coordinator::Coordinator;
use crate::outbox::Outbox;
use crate::{AgentOutput, Record};

/// Without a pulse for this long, an agent starts to watch the record.
const SUSPICION: Duration = Duration::from_millis(700);
/// If the record then stands still for this long, it takes over.
const STANDSTILL: Duration = Duration::from_millis(1000);
/// A coordinator that cannot write for this long stops pulsing, so that its agents look for another.
const RESIGNATION: Duration = Duration::from_secs(6);
const RETRY: Duration = Duration::from_millis(100);

pub struct Election {
    config: AgentConfig,
    term: u64,
    leader: Option<Address>,
    is_new_leader: bool,
    heard_at: Option<Duration>,
    /// The record as it was last seen, and since when it has been so.
    watched: Option<(Bytes, Duration)>,
    leadership: Option<Leadership>,
    request: Option<Request>,
    next_request: Duration,
}

struct Leadership {
    coordinator: Coordinator,
    /// What the register is known to have held last, and when that was found.
    recorded: Record,
    recorded_at: Duration,
}

enum Request {
    Read,
    Claim(Record),
    Write(Record),
}

impl Election {
    pub fn new(config: AgentConfig) -> Self {
        Self {
            config,
            term: 0,
            leader: None,
            is_new_leader: false,
            heard_at: None,
            watched: None,
            leadership: None,
            request: None,
            next_request: Duration::ZERO,
        }
    }

    pub fn leader(&self) -> Option<&Address> {
        self.leader.as_ref()
    }

    pub fn take_new_leader(&mut self) -> bool {
        std::mem::take(&mut self.is_new_leader)
    }

    pub fn coordinator(&self) -> Option<&Coordinator> {
        self.leadership.as_ref().map(|leadership| &leadership.coordinator)
    }

    pub fn coordinator_mut(&mut self) -> Option<&mut Coordinator> {
        self.leadership.as_mut().map(|leadership| &mut leadership.coordinator)
    }

    pub fn tick(&mut self, now: Duration, outbox: &mut Outbox) {
        if let Some(coordinator) = self.coordinator_mut() {
            coordinator.tick(now);
        } else if self.is_suspicious(now) && self.request.is_none() && now >= self.next_request {
            self.request = Some(Request::Read);
            self.next_request = now + HEARTBEAT;
            outbox.push(AgentOutput::ReadRegister);
        }
    }

    /// Lets the coordinator act, and writes its record if that has changed or a beat is due.
    pub fn advance(&mut self, now: Duration, outbox: &mut Outbox) {
        let Some(leadership) = &mut self.leadership else { return };
        leadership.coordinator.advance(now, &leadership.recorded, outbox);
        if self.request.is_some() || now < self.next_request {
            return;
        }
        let wanted = leadership.coordinator.record();
        let is_beat_due =
            now >= leadership.recorded_at + HEARTBEAT && !leadership.coordinator.is_making_way(now);
        if is_beat_due || !wanted.agrees_with(&leadership.recorded) {
            let record = Record { beat: leadership.recorded.beat + 1, ..wanted.clone() };
            outbox.push(AgentOutput::SwapRegister {
                expected: Some(leadership.recorded.encode()),
                new: record.encode(),
            });
            self.request = Some(Request::Write(record));
        }
    }

    pub fn take_pulse(&mut self, now: Duration, from: &Address, term: u64, outbox: &mut Outbox) {
        // Terms start again from a low number if etcd is formed afresh, so silence also makes way.
        let is_credible = match self.leadership {
            Some(_) => term > self.term,
            None => term >= self.term || self.is_suspicious(now),
        };
        if is_credible && *from != self.config.address {
            self.resign(outbox);
            self.follow(from, term);
            (self.heard_at, self.watched) = (Some(now), None);
        }
    }

    pub fn take_read(&mut self, now: Duration, result: Result<Option<Bytes>, String>, outbox: &mut Outbox) {
        self.request = None;
        match result {
            Ok(bytes) if self.is_suspicious(now) => self.watch(now, bytes, outbox),
            // While etcd is down the record stands still through no fault of the coordinator's.
            _ => self.watched = None,
        }
    }

    pub fn take_swap(&mut self, now: Duration, result: Result<Swapped, String>, outbox: &mut Outbox) {
        match (self.request.take(), result) {
            (Some(Request::Claim(record)), Ok(Swapped::Done)) => self.become_coordinator(now, record, outbox),
            (Some(Request::Claim(_)), Ok(Swapped::Conflict(bytes))) => {
                self.next_request = now;
                if bytes.is_some() {
                    self.watch(now, bytes, outbox);
                }
            }
            (Some(Request::Write(record)), Ok(Swapped::Done)) => self.confirm(now, Some(record), outbox),
            (Some(Request::Write(_)), Ok(Swapped::Conflict(bytes))) => {
                self.confirm(now, bytes.and_then(|bytes| Record::decode(&bytes)), outbox);
            }
            (_, Err(reason)) => {
                tracing::debug!(reason, "the register did not answer");
                self.next_request = now + RETRY;
                if self
                    .leadership
                    .as_ref()
                    .is_some_and(|leadership| now >= leadership.recorded_at + RESIGNATION)
                {
                    self.resign(outbox);
                }
            }
            _ => {}
        }
    }

    fn is_suspicious(&self, now: Duration) -> bool {
        self.heard_at.is_none_or(|heard_at| now >= heard_at + SUSPICION)
    }

    fn follow(&mut self, leader: &Address, term: u64) {
        self.is_new_leader |= self.leader.as_ref() != Some(leader) || term != self.term;
        (self.leader, self.term) = (Some(leader.clone()), term);
    }

    fn watch(&mut self, now: Duration, bytes: Option<Bytes>, outbox: &mut Outbox) {
        let record = bytes.as_ref().and_then(|bytes| Record::decode(bytes));
        // A record that names this address is left over from an earlier process or an earlier term of this one.
        if let Some((record, bytes)) = record.as_ref().zip(bytes.as_ref())
            && record.coordinator != self.config.address
        {
            self.follow(&record.coordinator, record.term);
            self.watched.take_if(|(watched, _)| watched != bytes);
            if now < self.watched.get_or_insert((bytes.clone(), now)).1 + STANDSTILL {
                return;
            }
        }
        let old = record.unwrap_or_else(Record::fresh);
        let claim = Record {
            term: old.term.max(self.term) + 1,
            coordinator: self.config.address.clone(),
            incarnation: self.config.incarnation,
            ..old
        };
        outbox.push(AgentOutput::SwapRegister { expected: bytes, new: claim.encode() });
        self.request = Some(Request::Claim(claim));
    }

    fn become_coordinator(&mut self, now: Duration, record: Record, outbox: &mut Outbox) {
        tracing::info!(term = record.term, "coordinating the cluster");
        let predecessor = self.leader.take();
        self.follow(&record.coordinator, record.term);
        let coordinator = Coordinator::new(now, &self.config, record.clone(), predecessor, outbox);
        self.leadership = Some(Leadership { coordinator, recorded: record, recorded_at: now });
        (self.heard_at, self.watched, self.next_request) = (None, None, now);
    }

    /// Takes note of what the register holds. A record of this term is one of this coordinator's own writes,
    /// whose answer was lost.
    fn confirm(&mut self, now: Duration, record: Option<Record>, outbox: &mut Outbox) {
        let Some(leadership) = &mut self.leadership else { return };
        let holder = |record: &Record| (record.term, record.coordinator.clone(), record.incarnation);
        match record.filter(|record| holder(record) == holder(&leadership.recorded)) {
            Some(record) => (leadership.recorded, leadership.recorded_at) = (record, now),
            None => self.resign(outbox),
        }
    }

    fn resign(&mut self, outbox: &mut Outbox) {
        if let Some(leadership) = self.leadership.take() {
            tracing::warn!(term = self.term, "no longer coordinating the cluster");
            leadership.coordinator.resign(outbox);
            self.leader = None;
        }
    }
}
