//! When a coordinator steps down. The rule is that it does so when another agent would do better, and this file has all the evidence for that.
//!
//! - Its own machine is draining or too sick, or the hosts *complain* that they reach each other much sooner than they reach it.
//!   It then names an heir, which takes over at once.
//! - A challenger that cannot hear it reaches more machines than it does. It then abdicates, by leaving the challenge unanswered.
//! - It is getting nowhere, and a challenger reaches as many, or half of the machines do not answer it in time. That may not be its
//!   fault, so it gives way only once until a checkpoint is saved, and two that are cut off cannot take turns for ever.

use std::time::Duration;

use tidewarp_checkpoint::Address;
use tidewarp_messages::Message;
use tidewarp_messages::timing::{self, HeartbeatInterval};
use tidewarp_model::hash::mix;

use super::{Census, Coordinator, Record};
use crate::outbox::Outbox;

/// The first so many other machines are asked in turn whether they have a complaint.
const JURY: usize = 4;
/// So many agents of a large cluster watch it closely. The rest speak to it too seldom to miss it soon.
const DEPUTIES: usize = 3;
const MOST_COMPLAINTS: u32 = 4;
/// By then its runs have shunned any machine that they can do without.
const MOST_FAILURES: u32 = 7;

#[derive(Default)]
pub struct Succession {
    /// Until then it answers no challenge.
    abdicating_until: Option<Duration>,
    /// Any write would answer it, so clients that keep asking could keep it in office.
    pub holds_back_writes: bool,
    /// Whether the last challenger reached no more machines than it hears.
    pub is_tied: bool,
    /// Whether a job has lacked machines, pieces or room since one last got going or gave up.
    pub is_short: bool,
    pub is_resigning: bool,
    /// In a row.
    complaints: u32,
    questions: u64,
    next_question: Duration,
    deputies: Vec<Address>,
}

impl Succession {
    /// Takes its thread's processor time in the last [`timing::HEARTBEAT`]. If its work makes it late, any heir would be late too.
    pub fn note_load(&mut self, cpu_ns: u64) {
        if Duration::from_nanos(cpu_ns) > timing::HEARTBEAT / 4 {
            self.complaints = 0;
        }
    }
}

impl Coordinator {
    pub fn is_abdicating(&self) -> bool {
        self.succession.abdicating_until.is_some()
    }

    /// For a machine that has become too sick to coordinate well. It stays if most of the others are sick too.
    pub(super) fn note_feebleness(&mut self) {
        let alive = self.roster.alive();
        let sick = alive.iter().filter(|(_, heartbeat)| heartbeat.ailment.is_some()).count();
        self.succession.is_resigning |= alive.len() > 2 && 2 * sick < alive.len();
    }

    pub(super) fn heir(&self) -> Option<&Address> {
        self.line_of_succession().next()
    }

    /// The fit hosts from the last, which is the least likely to run etcd, and then any fit machine.
    fn line_of_succession(&self) -> impl Iterator<Item = &Address> {
        let is_fit = |it: &&Address| self.roster.heartbeat(it).is_some_and(|it| it.is_fit());
        let all = self.roster.hosts().iter().rev().chain(self.roster.known());
        all.filter(is_fit).filter(|&it| *it != self.record.coordinator)
    }

    /// One on its own computer would be lost with it.
    pub(super) fn appoint_deputies(&mut self) {
        let is_large = self.roster.detector.heartbeat_interval().is_of_a_large_cluster();
        let own = self.roster.site_of(&self.record.coordinator).chassis;
        let apart = self.line_of_succession().filter(|it| self.roster.site_of(it).chassis != own);
        let deputies = Vec::from_iter(apart.take(if is_large { DEPUTIES } else { 0 }).cloned());
        self.succession.deputies = deputies;
    }

    /// How often an agent is to speak, and the patience by which it is to judge the coordinator. A deputy bears as much as a
    /// roll call does, but only while rounds go on, since to enrol or load so many machines keeps a coordinator busy.
    pub(super) fn terms_of(&self, agent: &Address) -> (HeartbeatInterval, Option<Duration>) {
        let detector = &self.roster.detector;
        let (interval, patience) = (detector.heartbeat_interval(), detector.patience_with(agent));
        if !self.succession.deputies.contains(agent) {
            return (interval, patience);
        }
        let is_polling = self.stages().all(|(_, it)| it.active().is_some_and(|it| it.machines_polled() > 0));
        (interval.for_a_deputy(), patience.filter(|_| is_polling).map(|_| detector.patience_in_a_round()))
    }

    pub(super) fn consider_stepping_down(
        &mut self,
        recorded: &Record,
        has_had_turn: bool,
        outbox: &mut Outbox,
    ) {
        self.ask_for_complaints(outbox);
        let has_drained = self.is_leaving()
            && self.knows_all(self.now)
            && self.stages().all(|(_, stage)| stage.epoch().is_none());
        if has_drained || self.succession.complaints >= MOST_COMPLAINTS {
            self.succession.is_resigning |= self.roster.alive().iter().any(|(_, it)| !it.is_draining());
        }
        self.face_challenge(recorded, has_had_turn);
    }

    pub(super) fn take_complaint(&mut self, probe: u64, unreachable: &[Address]) {
        if self.question().wrapping_sub(probe) < self.succession.questions {
            let is_complaint = unreachable == [self.record.coordinator.clone()];
            self.succession.complaints = if is_complaint { self.succession.complaints + 1 } else { 0 };
        }
    }

    fn ask_for_complaints(&mut self, outbox: &mut Outbox) {
        if self.stages().next().is_none() || self.now < self.succession.next_question {
            return;
        }
        self.succession.questions += 1;
        self.succession.next_question = self.now + timing::COMPLAINT_GAP;
        let others =
            self.roster.alive().into_iter().map(|(it, _)| it).filter(|&it| *it != self.record.coordinator);
        let mut machines = Vec::from_iter(others.take(JURY).cloned());
        if machines.len() >= 2 {
            let asked = machines.remove(self.succession.questions as usize % machines.len());
            machines.push(self.record.coordinator.clone());
            // If it is later than it would let a member be, it takes sound machines for lost.
            let timeout =
                self.roster.detector.machine_timeout.clamp(timing::MEMBER_SILENCE, timing::LEADER_SILENCE);
            outbox.send(&asked, Message::Probe { probe: self.question(), timeout, machines });
        }
    }

    fn question(&self) -> u64 {
        mix(self.record.incarnation ^ self.record.term).wrapping_add(self.succession.questions)
    }

    /// If nobody has taken over by the end of an abdication, the challenger may be gone, and must write again.
    fn face_challenge(&mut self, recorded: &Record, has_had_turn: bool) {
        let now = self.now;
        let is_stuck = self.succession.is_short
            || self.roster.detector.unexplained_failures() >= MOST_FAILURES
            || self.record.census == Census::NotTaken
            || !self.replication.is_whole;
        // A challenger finds only the hosts, so one that finds as many may reach what is lacking here.
        let may_do_better = recorded.challenge.map(|reach| reach as usize).is_some_and(|reach| {
            let hosts_to_match = self.roster.reach(&self.record.coordinator) + usize::from(has_had_turn);
            reach > self.roster.alive().len() || (is_stuck && reach >= hosts_to_match)
        });
        if may_do_better {
            self.roster.note_contest(now);
        }
        if recorded.challenge.is_none() {
            (self.succession.abdicating_until, self.succession.holds_back_writes) = (None, false);
            return;
        }
        self.succession.is_tied = recorded.challenge <= Some(self.roster.alive().len() as u32);
        let gives_way = may_do_better
            && self.roster.is_complete(now, timing::BRIEF_GRACE)
            && !self.jobs.values().any(|job| job.stage.members().is_some());
        self.succession.holds_back_writes =
            gives_way && now < *self.succession.abdicating_until.get_or_insert(now + timing::ABDICATION);
        if !self.succession.holds_back_writes && self.record.revision == recorded.revision {
            self.record.change();
        }
    }
}
