//! Who coordinates: whoever last swapped its name into the record.
//!
//! An agent that stops hearing from the coordinator writes a challenge into the record, and takes over only if that goes
//! unanswered. The coordinator reads the record several times a second, to answer challenges and to learn whether it has
//! been replaced. So one agent that is cut off cannot unseat a coordinator that works, no clock needs to be right, and a
//! cluster at rest writes nothing. It may be the coordinator that is cut off. So a challenge says how many machines its
//! writer can reach, and [`crate::succession`] decides whether to give way.

use std::time::Duration;

use bytes::Bytes;
use tidewarp_catalog::{Position, Replica};
use tidewarp_checkpoint::{Address, CheckpointId, Lineage};
use tidewarp_messages::{AgentConfig, LeaderHeartbeat, Message, timing};

use crate::incumbent::Incumbent;
use crate::outbox::Outbox;
use crate::reach::Reach;
use crate::{Census, Coordinator, Effect, Record, Shortages, UnusableRecord};

const RECLAIM_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Clone, Debug)]
pub enum Swapped {
    Done,
    Conflict(Option<Bytes>),
}

pub struct Election {
    config: AgentConfig,
    term: u64,
    leader: Option<Address>,
    /// When it last heard a coordinator. The record may name one that is long dead.
    led_at: Option<Duration>,
    incumbent: Incumbent,
    role: Role,
    pub reach: Reach,
    request: Option<Request>,
    next_request: Duration,
    /// Set while it asks the register in vain who coordinates.
    next_hail: Option<Duration>,
    /// Until then it leaves a stranger's record alone, since a coordinator has answered for that.
    next_reclaim: Duration,
    /// The coordinator's patience with this agent, while there is an epoch and no challenge has been answered.
    patience: Option<Duration>,
    /// See [`timing::stake`].
    stake: Duration,
    pub interval: timing::HeartbeatInterval,
    /// Whether its machine is too sick to coordinate well.
    is_feeble: bool,
    pub is_draining: bool,
    /// Whether its disk shows no run, so that a new record has nothing to learn from it.
    pub has_empty_disk: bool,
    /// That of its agent's copy of the catalog.
    pub position: Option<Position>,
    /// Whether it has abdicated since it last took a census, or learnt that a checkpoint was saved.
    has_had_turn: bool,
    /// Whether that is only an abdication which a failing register may have kept the challenger from taking up.
    may_have_abdicated_in_vain: bool,
    /// The manifests of the runs that had started when it last left office.
    left_behind: Vec<CheckpointId>,
    /// As a failing register put it out of office, which gives no run a new patience.
    shortages: Shortages,
    /// Since when it has let pass a chance to take office.
    deferring_since: Option<Duration>,
    /// The coordinator that has asked this agent to take over, and its term.
    bequest: Option<(Address, u64)>,
}

#[expect(clippy::large_enum_variant, reason = "there is only one")]
enum Role {
    Follower {
        heard_at: Option<Duration>,
    },
    /// The record has held these bytes, which a living coordinator would have changed, since this time.
    Challenger {
        record: Bytes,
        since: Duration,
    },
    Leader(Leadership),
    /// The record is one that this build must not replace.
    Barred(UnusableRecord),
}

struct Leadership {
    coordinator: Coordinator,
    /// What the register is known to have held last, and when that was found.
    recorded: Record,
    recorded_at: Duration,
    tenure: Tenure,
    advanced_at: Duration,
}

/// A coordinator that was paused may have been replaced, and its successor may have deleted the pieces whose receipts are
/// waiting for it. So it looks at the record before it acts on them.
#[derive(PartialEq)]
enum Tenure {
    Held,
    InDoubt,
    /// The request that is under way began after the pause.
    BeingChecked,
}

enum Request {
    Read,
    Challenge(Bytes),
    Claim(Record),
    Write(Record),
}

impl Election {
    pub fn new(config: AgentConfig) -> Self {
        let role = Role::Follower { heard_at: None };
        Self {
            config,
            term: 0,
            leader: None,
            led_at: None,
            incumbent: Incumbent::default(),
            role,
            reach: Reach::default(),
            request: None,
            next_request: Duration::ZERO,
            next_hail: None,
            next_reclaim: Duration::ZERO,
            patience: None,
            stake: Duration::ZERO,
            interval: Default::default(),
            is_feeble: false,
            is_draining: false,
            has_empty_disk: false,
            position: None,
            has_had_turn: false,
            may_have_abdicated_in_vain: false,
            left_behind: Vec::new(),
            shortages: Shortages::new(),
            deferring_since: None,
            bequest: None,
        }
    }

    /// The agent that is taken to coordinate, and its term.
    pub fn leader(&self) -> Option<(&Address, u64)> {
        self.leader.as_ref().map(|leader| (leader, self.term))
    }

    pub fn is_led(&self, now: Duration) -> bool {
        let has_heard = self.leader.is_some()
            && self.led_at.is_some_and(|then| now < then + timing::LEADERLESS + self.stake);
        has_heard || self.coordinator().is_some()
    }

    pub fn coordinator(&self) -> Option<&Coordinator> {
        if let Role::Leader(leadership) = &self.role { Some(&leadership.coordinator) } else { None }
    }

    pub fn coordinator_mut(&mut self) -> Option<&mut Coordinator> {
        if let Role::Leader(leadership) = &mut self.role { Some(&mut leadership.coordinator) } else { None }
    }

    pub fn next_poll(&self) -> Option<Duration> {
        match &self.role {
            Role::Leader(Leadership { coordinator, tenure: Tenure::Held, .. }) => coordinator.next_poll(),
            _ => None,
        }
    }

    /// Why no agent of this build can coordinate, if the record is the reason.
    pub fn obstacle(&self) -> Option<&UnusableRecord> {
        if let Role::Barred(obstacle) = &self.role { Some(obstacle) } else { None }
    }

    /// It gives up office on falling sick, but takes it again if nobody else will.
    pub fn set_feeble(&mut self, is_feeble: bool) {
        let was_feeble = std::mem::replace(&mut self.is_feeble, is_feeble);
        if let Some(coordinator) = self.coordinator_mut().filter(|_| is_feeble && !was_feeble) {
            coordinator.note_feebleness();
        }
    }

    pub fn inherit(&mut self, now: Duration, from: &Address, term: u64, outbox: &mut Outbox) {
        if self.coordinator().is_none() {
            (self.bequest, self.next_request) = (Some((from.clone(), term)), now);
            self.tick(now, outbox);
        }
    }

    /// The process is known to have ended, so there is nothing to wait for.
    pub fn note_end_of(&mut self, now: Duration, peer: &Address, incarnation: u64) {
        if let Some(coordinator) = self.coordinator_mut() {
            coordinator.note_end_of(now, peer, incarnation);
        } else if self.leader.as_ref() == Some(peer) && self.incumbent.incarnation == incarnation {
            self.stake = Duration::ZERO;
        }
    }

    pub fn note_saved(&mut self) {
        self.has_had_turn = false;
    }

    pub fn tick(&mut self, now: Duration, outbox: &mut Outbox) {
        if let Role::Leader(Leadership { coordinator, recorded_at, .. }) = &mut self.role {
            coordinator.tick(now);
            // Its record may have been lost.
            self.next_hail = (now >= *recorded_at + timing::HAIL).then(|| self.next_hail.unwrap_or(now));
            return self.hail_if_due(now, outbox);
        }
        let is_suspicious = self.is_suspicious(now);
        if (is_suspicious || self.bequest.is_some() || self.would_do_better(now))
            && self.request.is_none()
            && now >= self.next_request
        {
            self.next_request = now + timing::HEARTBEAT;
            self.read(outbox);
        }
        if self.request.is_some() {
            self.next_hail.get_or_insert(now + timing::HAIL);
        }
        self.next_hail.take_if(|_| !is_suspicious);
        self.hail_if_due(now, outbox);
    }

    /// A new coordinator greets only the hosts and the guests that its record names.
    fn hail_if_due(&mut self, now: Duration, outbox: &mut Outbox) {
        let AgentConfig { hosts, address, .. } = &self.config;
        if self.next_hail.is_some_and(|due| now >= due) && !hosts.contains(address) {
            self.next_hail = Some(now + timing::HAIL);
            hosts.iter().for_each(|host| outbox.send(host, Message::Hail));
        }
    }

    /// Lets the coordinator act. Writes its record if that has changed, and otherwise reads it now and then.
    pub fn advance(&mut self, now: Duration, outbox: &mut Outbox) {
        let Role::Leader(leadership) = &mut self.role else { return };
        let Leadership { coordinator, recorded, recorded_at, tenure, advanced_at } = leadership;
        if now >= std::mem::replace(advanced_at, now) + timing::challenge(Some(self.config.machine_timeout)) {
            *tenure = Tenure::InDoubt;
        }
        if *tenure == Tenure::Held {
            coordinator.advance(now, recorded, self.has_had_turn, outbox);
        }
        // The answer to a request that is under way would be taken for a follower's.
        if coordinator.succession.is_resigning && self.request.is_none() {
            if let Some(heir) = coordinator.heir() {
                outbox.send(heir, Message::TakeOver { term: self.term });
            }
            // The record still names this agent, which must not claim it again before the others can.
            self.next_request = now + timing::SUCCESSION;
            self.has_had_turn |= !self.is_draining;
            return self.resign("another agent would do better", outbox);
        }
        if self.request.is_some() || now < self.next_request {
            return;
        }
        if *tenure != Tenure::Held {
            *tenure = Tenure::BeingChecked;
            self.read(outbox);
        } else if coordinator.record().revision != recorded.revision
            && !coordinator.succession.holds_back_writes
        {
            let record = coordinator.record().clone();
            outbox.push(Effect::SwapRegister { expected: Some(recorded.encode()), new: record.encode() });
            self.request = Some(Request::Write(record));
        } else if now >= *recorded_at + coordinator.reading_interval() {
            self.read(outbox);
        }
    }

    /// Says whether the sender is now taken to coordinate.
    pub fn hear_leader(
        &mut self,
        now: Duration,
        from: &Address,
        heartbeat: &LeaderHeartbeat,
        outbox: &mut Outbox,
    ) -> bool {
        let term = heartbeat.term;
        self.interval = heartbeat.interval;
        if *from == self.config.address {
            return self.coordinator().is_some() && term == self.term;
        }
        // Terms start again from a low number if etcd is formed afresh, so after a silence any term will do.
        let is_credible = match self.role {
            Role::Leader(_) => term > self.term,
            _ => term >= self.term || self.is_suspicious(now),
        };
        if is_credible {
            self.resign("another agent has taken over", outbox);
            (self.leader, self.term, self.led_at) = (Some(from.clone()), term, Some(now));
            self.incumbent.hear(now, from, heartbeat.incarnation);
            self.role = Role::Follower { heard_at: Some(now) };
            self.stake = timing::stake(heartbeat.live_epochs.len());
            (self.patience, self.deferring_since) =
                (heartbeat.patience.filter(|_| self.stake.is_zero()), None);
        }
        is_credible
    }

    /// A poll has come down the tree from this coordinator, which is as good as a heartbeat.
    pub fn hear_poll(&mut self, now: Duration, from: &Address) {
        if matches!(self.role, Role::Follower { .. } | Role::Challenger { .. })
            && self.leader.as_ref() == Some(from)
        {
            self.role = Role::Follower { heard_at: Some(now) };
        }
    }

    pub fn take_read(&mut self, now: Duration, result: Result<Option<Bytes>, String>, outbox: &mut Outbox) {
        self.request = None;
        match result {
            Ok(bytes) => self.take_value(now, bytes, outbox),
            Err(reason) => self.take_error(now, &reason, outbox),
        }
    }

    pub fn take_swap(
        &mut self,
        now: Duration,
        result: Result<Swapped, String>,
        own_copy: &Replica,
        outbox: &mut Outbox,
    ) {
        match (self.request.take(), result) {
            (Some(Request::Claim(record)), Ok(Swapped::Done)) => {
                self.become_coordinator(now, record, own_copy, outbox)
            }
            (Some(Request::Challenge(record)), Ok(Swapped::Done)) if self.is_suspicious(now) => {
                self.await_answer(now, record)
            }
            (Some(Request::Write(record)), Ok(Swapped::Done)) => self.confirm(now, Some(record), outbox),
            (_, Ok(Swapped::Done)) => {}
            (_, Ok(Swapped::Conflict(bytes))) => self.take_value(now, bytes, outbox),
            (_, Err(reason)) => self.take_error(now, &reason, outbox),
        }
    }

    fn read(&mut self, outbox: &mut Outbox) {
        self.request = Some(Request::Read);
        outbox.push(Effect::ReadRegister);
    }

    fn is_suspicious(&self, now: Duration) -> bool {
        match self.role {
            Role::Follower { heard_at } => heard_at.is_none_or(|then| {
                now >= then + self.interval.stretch(timing::leader_silence(self.patience)) + self.stake
            }),
            Role::Challenger { .. } | Role::Barred(_) => true,
            Role::Leader(_) => false,
        }
    }

    /// An agent that has only just started may keep restarting too.
    fn would_do_better(&self, now: Duration) -> bool {
        self.incumbent.keeps_restarting(now) && now >= timing::BRIEF_LIFE && !self.is_feeble
    }

    fn take_value(&mut self, now: Duration, bytes: Option<Bytes>, outbox: &mut Outbox) {
        self.next_hail = None;
        if matches!(self.role, Role::Leader(_)) {
            self.confirm(now, bytes.and_then(|bytes| Record::decode(&bytes).ok()), outbox);
        } else if let Some((from, term)) = self.bequest.take()
            && let Some(Ok(record)) = bytes.as_deref().map(Record::decode)
            && (&record.coordinator, record.term, record.cluster) == (&from, term, self.config.cluster)
        {
            self.write_claim(bytes, record, outbox);
        } else if self.is_suspicious(now) {
            self.contend(now, bytes, outbox);
        } else if self.would_do_better(now)
            && let Some(Ok(record)) = bytes.as_deref().map(Record::decode)
            && record.incarnation == self.incumbent.incarnation
            // A run at work may be what ends the coordinator, and its attempts deal with that.
            && record.at_work().next().is_none()
        {
            self.write_claim(bytes, record, outbox);
        }
    }

    fn take_error(&mut self, now: Duration, reason: &str, outbox: &mut Outbox) {
        tracing::debug!(reason, "the register did not answer");
        self.next_request = now + timing::REGISTER_RETRY;
        match &mut self.role {
            Role::Leader(leadership) if now >= leadership.recorded_at + timing::RESIGNATION => {
                self.shortages = leadership.coordinator.shortages();
                self.resign("the register does not answer", outbox)
            }
            Role::Leader(leadership) => leadership.coordinator.note_register_failure(now),
            // While etcd is down a challenge goes unanswered through no fault of the coordinator's.
            Role::Challenger { .. } => self.role = Role::Follower { heard_at: None },
            _ => {}
        }
    }

    /// Takes the next step towards replacing the coordinator that the record names.
    fn contend(&mut self, now: Duration, bytes: Option<Bytes>, outbox: &mut Outbox) {
        let Some(bytes) = bytes else { return self.claim(now, None, self.fresh_record(now), outbox) };
        let record = match Record::decode(&bytes) {
            Ok(record) => record,
            Err(unknown) => return self.bar(unknown),
        };
        let is_answered = matches!(&self.role, Role::Challenger { record: watched, .. } if *watched != bytes);
        let stranger = record.cluster.filter(|&owner| self.config.cluster != Some(owner));
        if let Some(stranger) = stranger {
            if is_answered {
                self.next_reclaim = now + RECLAIM_INTERVAL;
            }
            // A disk that is not empty shows that this cluster has had its record here, since it keeps its etcd for life.
            self.reach.call_roll_if_due(now, &self.config, outbox);
            let has_most_hosts = 2 * self.reach.machines(now) as usize > self.config.hosts.len();
            if now < self.next_reclaim || self.has_empty_disk || !has_most_hosts {
                return self.bar(UnusableRecord::OfOtherCluster(stranger));
            }
        }
        if self.obstacle().is_some() {
            self.role = Role::Follower { heard_at: None };
        }
        // A record that names this address is left over from an earlier process or an earlier term of this one.
        if record.coordinator == self.config.address {
            return self.claim(now, Some(bytes), record, outbox);
        }
        // It is first given a moment to be heard, if this agent has only now learnt of it.
        let is_known = self.leader() == Some((&record.coordinator, record.term));
        (self.leader, self.term) = (Some(record.coordinator.clone()), record.term);
        if is_answered {
            // The coordinator is alive, so one of the two is cut off, and there is no hurry.
            self.patience = None;
            self.reach.call_roll_if_due(now, &self.config, outbox);
        }
        // Another cluster's coordinator is only asked for a sign of life.
        let reach = Some(if stranger.is_some() { 0 } else { self.reach.against(now, &record, &self.config) });
        // Whoever reaches the most has the first chance to take over.
        let wait = self.interval.stretch(timing::challenge(self.patience))
            * if reach < record.challenge { 2 } else { 1 };
        match &self.role {
            Role::Challenger { record: watched, since } if *watched == bytes && now < *since + wait => {}
            Role::Challenger { record: watched, .. } if *watched == bytes => {
                self.claim(now, Some(bytes), record, outbox)
            }
            _ if reach <= record.challenge => self.await_answer(now, bytes),
            _ if is_known => {
                let challenge = Record { challenge: reach, ..record }.encode();
                outbox.push(Effect::SwapRegister { expected: Some(bytes), new: challenge.clone() });
                self.request = Some(Request::Challenge(challenge));
            }
            _ => {}
        }
    }

    fn await_answer(&mut self, now: Duration, record: Bytes) {
        self.role = Role::Challenger { record, since: now };
        if self.patience.is_some() {
            self.next_request = now + timing::challenge(self.patience);
        }
    }

    fn bar(&mut self, obstacle: UnusableRecord) {
        if self.obstacle() != Some(&obstacle) {
            tracing::error!("{obstacle}");
        }
        (self.role, self.leader) = (Role::Barred(obstacle), None);
    }

    fn fresh_record(&self, now: Duration) -> Record {
        Record::new(Lineage::draw(self.config.incarnation ^ now.as_nanos() as u64))
    }

    fn claim(&mut self, now: Duration, expected: Option<Bytes>, old: Record, outbox: &mut Outbox) {
        // Once coordinators are being lost, one that has only just started may be an agent that keeps restarting.
        let is_second_loss = old.attempts.windows(2).any(|pair| pair[0].incarnation != pair[1].incarnation);
        // A guest is less likely to last than a host, and what a coordinator has learnt ends with it.
        // But a new record learns of a guest that is cut off from the hosts only if the guest takes it.
        let is_guest =
            (expected.is_some() || self.has_empty_disk) && !self.config.hosts.contains(&self.config.address);
        let deference = match () {
            () if self.is_feeble || self.is_draining || (is_second_loss && now < timing::BRIEF_LIFE) => {
                timing::ABDICATION
            }
            () if is_guest => 2 * timing::DEFERENCE,
            () if self.config.is_voter || self.has_had_turn => timing::DEFERENCE,
            () => Duration::ZERO,
        };
        if now >= *self.deferring_since.get_or_insert(now) + deference {
            // Only its own record is believed, since another's deletions would destroy runs here.
            let old = if old.cluster == self.config.cluster { old } else { self.fresh_record(now) };
            self.write_claim(expected, old, outbox);
        }
    }

    fn write_claim(&mut self, expected: Option<Bytes>, mut old: Record, outbox: &mut Outbox) {
        let me = &self.config.address;
        let is_new = !self.config.hosts.contains(me) && old.guests.insert(me.clone());
        if is_new && !self.has_empty_disk && !old.has_merged(self.position) {
            old.await_machines([me.clone()]);
        }
        // Another coordinator may have seen a shortage end.
        self.shortages.retain(|_, _| old.incarnation == self.config.incarnation);
        if std::mem::take(&mut self.may_have_abdicated_in_vain) {
            self.has_had_turn &= old.incarnation != self.config.incarnation;
        }
        let claim = Record {
            cluster: self.config.cluster,
            term: old.term.max(self.term).saturating_add(1),
            coordinator: self.config.address.clone(),
            incarnation: self.config.incarnation,
            challenge: None,
            ..old
        };
        outbox.push(Effect::SwapRegister { expected, new: claim.encode() });
        self.request = Some(Request::Claim(claim));
    }

    fn become_coordinator(&mut self, now: Duration, record: Record, own_copy: &Replica, outbox: &mut Outbox) {
        tracing::info!(term = record.term, "coordinating the cluster");
        let predecessor = self.leader.replace(record.coordinator.clone());
        (self.term, self.next_request) = (record.term, now);
        (self.patience, self.deferring_since) = (None, None);
        // Others have got on with a run since, perhaps on a build whose checkpoints this agent does not help to save.
        self.has_had_turn &= started_manifests(&record).eq(self.left_behind.iter().copied());
        let mut coordinator =
            Coordinator::new(now, &self.config, record.clone(), own_copy, predecessor, outbox);
        coordinator.earlier_shortages = std::mem::take(&mut self.shortages);
        self.role = Role::Leader(Leadership {
            coordinator,
            recorded: record,
            recorded_at: now,
            tenure: Tenure::Held,
            advanced_at: now,
        });
    }

    /// Takes note of what the register holds. A record of this term is one of this coordinator's own writes, perhaps one
    /// whose answer was lost, and perhaps with a challenge added.
    fn confirm(&mut self, now: Duration, record: Option<Record>, outbox: &mut Outbox) {
        let Role::Leader(leadership) = &mut self.role else { return };
        if leadership.tenure == Tenure::BeingChecked {
            leadership.tenure = Tenure::Held;
        }
        let holder = |record: &Record| (record.term, record.coordinator.clone(), record.incarnation);
        // A claim that it had made in vain may yet land in a register that has been emptied since.
        let lineages = [leadership.recorded.lineage(), leadership.coordinator.record().lineage()];
        match record
            .filter(|it| holder(it) == holder(&leadership.recorded) && lineages.contains(&it.lineage()))
        {
            Some(record) => {
                // No run is tried before the census, so to have given way until then was no turn.
                self.has_had_turn &=
                    leadership.recorded.census != Census::NotTaken || record.census == Census::NotTaken;
                leadership.coordinator.note_register_answer(now - leadership.recorded_at);
                (leadership.recorded, leadership.recorded_at) = (record, now)
            }
            None => self.resign("the record names another", outbox),
        }
    }

    fn resign(&mut self, reason: &str, outbox: &mut Outbox) {
        if let Role::Leader(leadership) = std::mem::replace(&mut self.role, Role::Follower { heard_at: None })
        {
            tracing::warn!(term = self.term, reason, "no longer coordinating the cluster");
            let gave_way =
                leadership.coordinator.is_abdicating() && leadership.coordinator.succession.is_tied;
            self.may_have_abdicated_in_vain = gave_way && !self.has_had_turn;
            self.has_had_turn |= gave_way;
            self.left_behind = started_manifests(leadership.coordinator.record()).collect();
            leadership.coordinator.resign(outbox);
            self.leader = None;
        }
    }
}

fn started_manifests(record: &Record) -> impl Iterator<Item = CheckpointId> {
    record.at_work().map(|entry| entry.manifest)
}

#[cfg(test)]
mod tests {
    use tidewarp_fixtures::config;

    use super::*;
    use crate::fixtures::Recorder;

    #[test]
    fn a_guest_with_an_empty_disk_leaves_a_new_record_to_the_hosts_at_first() {
        let mut election = Election::new(AgentConfig { address: "guest".into(), ..config() });
        election.has_empty_disk = true;
        let claims_at = |now| {
            election.take_read(now, Ok(None), &mut Recorder::new("guest".into()));
            matches!(election.request, Some(Request::Claim(_)))
        };
        assert_eq!([Duration::ZERO, 2 * timing::DEFERENCE].map(claims_at), [false, true]);
    }

    #[test]
    fn a_guest_that_takes_office_with_an_unheard_disk_has_the_record_await_it() {
        let old = Record { census: Census::Complete, ..Record::default() };
        let census_after = |position| {
            let mut election = Election::new(AgentConfig { address: "guest".into(), ..config() });
            election.position = position;
            election.write_claim(None, old.clone(), &mut Recorder::new("guest".into()));
            if let Some(Request::Claim(claim)) = election.request { claim.census } else { unreachable!() }
        };
        assert_eq!(census_after(None), Census::Incomplete { unheard: vec!["guest".into()] });
        assert_eq!(
            census_after(Some(Position { lineage: old.lineage(), revision: 1, term: 1 })),
            Census::Complete
        );
    }

    #[test]
    fn a_guest_hails_the_hosts_while_its_claim_goes_unanswered() {
        let mut election = Election::new(AgentConfig { address: "guest".into(), ..config() });
        let mut outbox = Recorder::new("guest".into());
        election.tick(Duration::ZERO, &mut outbox);
        election.take_read(Duration::ZERO, Ok(None), &mut outbox);
        assert!(matches!(election.request, Some(Request::Claim(_))));
        (0..2).for_each(|ticks| election.tick(timing::HAIL * ticks, &mut outbox));
        assert!(outbox.sent.iter().any(|it| matches!(it, (_, Message::Hail))));
    }
}
