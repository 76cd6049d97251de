//! The owners of the other runs, who cancel and resume them while the faults last. Each gives one command at a time.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use tidewarp_agent::AgentInput;
use tidewarp_checkpoint::RunId;
use tidewarp_coordinator::NoAnswer;
use tidewarp_messages::{Command, Refusal};

use super::machine::MachineId;
use super::operator::{cancellation, resumption};
use super::{RUN, World};
use crate::Mark;

/// The requests' numbers begin here.
pub const OTHER_USERS_REQUEST: u64 = 1 << 60;
const RESEND_INTERVAL: Duration = Duration::from_millis(1500);

#[derive(Default)]
pub struct OtherUsers {
    by_run: BTreeMap<RunId, User>,
    requests: u64,
    /// The runs that somebody has set out to resume.
    pub resumed: BTreeSet<RunId>,
}

#[derive(Default)]
struct User {
    /// The first is sent until it is carried out or refused.
    commands: VecDeque<Command>,
    /// The requests that carried it.
    requests: Vec<u64>,
    next_send: Duration,
    /// Its resumptions that a calm cluster has refused for something that the run lacks.
    refusals: u32,
}

impl OtherUsers {
    pub fn are_waiting(&self) -> bool {
        self.by_run.values().any(|user| !user.commands.is_empty())
    }

    /// Each may have used up the patience. Those of different runs wait side by side.
    pub fn most_refusals_in_turn(&self) -> u32 {
        self.by_run.values().map(|user| user.refusals).max().unwrap_or(0)
    }

    pub fn is_resuming(&self, run: RunId) -> bool {
        matches!(self.by_run.get(&run).and_then(|user| user.commands.front()), Some(Command::Resume { .. }))
    }
}

impl World<'_> {
    pub(super) fn command_other_run(&mut self, is_cancel: bool) {
        let others = self.checker.acknowledged.iter().copied().filter(|&run| run != RUN);
        let Some(run) = self.rng.pick_any(others) else { return };
        let command = if is_cancel {
            self.checker.cancelled.insert(run);
            cancellation(run)
        } else {
            self.other_users.resumed.insert(run);
            resumption(run, None, self.rng.one_in(3))
        };
        self.other_users.by_run.entry(run).or_default().commands.push_back(command);
        self.review_other_users();
    }

    pub(super) fn review_other_users(&mut self) {
        let is_due = |user: &User| !user.commands.is_empty() && self.now >= user.next_send;
        let due = self.other_users.by_run.iter().filter(|(_, user)| is_due(user)).map(|(&run, _)| run);
        Vec::from_iter(due).into_iter().for_each(|run| self.send_for_other_user(run));
    }

    fn send_for_other_user(&mut self, run: RunId) {
        let Some(life) = self.find_coordinator() else { return };
        let Some(command) = self.with_ticket(self.other_users.by_run[&run].commands[0].clone()) else {
            return;
        };
        let user = self.other_users.by_run.get_mut(&run).expect("it has a command");
        user.commands[0] = command;
        let (request, command) = (OTHER_USERS_REQUEST + self.other_users.requests, user.commands[0].clone());
        self.other_users.requests += 1;
        user.requests.push(request);
        user.next_send = self.now + RESEND_INTERVAL;
        self.checker.logged.clear();
        self.narrate(format_args!("request {request} to m{}: {command:?}", life.machine));
        self.tell(self.plan.cluster.latency, life, AgentInput::Command { request, command });
    }

    pub(super) fn hear_for_other_user(
        &mut self,
        coordinator: MachineId,
        request: u64,
        result: &Result<(), Refusal>,
    ) {
        let (is_settled, destroyed) = (self.is_settled(), self.destroyed());
        let mut users = self.other_users.by_run.iter_mut();
        let Some((&run, user)) = users.find(|(_, user)| user.requests.contains(&request)) else { return };
        user.next_send = self.now;
        // As the operator does, it declares the destroyed machines dead, or leaves a run that only they can have.
        match (result, &mut user.commands[0]) {
            (Err(Refusal::NotYet(_)), Command::Resume { dead, .. }) if is_settled => {
                return *dead = destroyed;
            }
            (Err(Refusal::NotYet(_)), _) if is_settled && self.register.entry_of(run).is_none() => {}
            (Err(Refusal::NotYet(_) | Refusal::NotCoordinator), _) => return,
            _ => {}
        }
        let command = user.commands.pop_front().expect("a request carried it");
        user.requests.clear();
        if is_settled && matches!((&command, result), (Command::Resume { .. }, Err(Refusal::Stopped(_)))) {
            user.refusals += 1;
            self.mark(Mark::OtherResumptionRefused);
        }
        let record = self.register.record.as_ref();
        match result {
            Ok(()) | Err(Refusal::Deleted(_)) if self.deletions.recorded.contains(&run) => {}
            Ok(()) => {
                self.check_acknowledgement(&command);
                let is_cancel = matches!(command, Command::Cancel { .. });
                self.mark(if is_cancel { Mark::OtherRunCancelled } else { Mark::OtherRunResumed });
            }
            Err(Refusal::Stopped(reason)) => self.check_reason(coordinator, run, reason),
            Err(Refusal::Overtaken(_)) => self.check_overtaken(&command),
            Err(Refusal::UnknownRun(_)) => {
                let record = record.filter(|_| !self.deletions.recorded.contains(&run));
                record
                    .into_iter()
                    .for_each(|record| self.check_denial(&NoAnswer::UnknownRun, run, record, &[]));
            }
            Err(Refusal::NotYet(_)) => {}
            Err(refusal) => panic!("a good command was refused: {refusal}"),
        }
    }
}
