//! Commands that wait at a paused agent or in the network, and arrive long after their clients have moved on.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewarp_agent::AgentInput;
use tidewarp_checkpoint::{RunId, Settings};
use tidewarp_messages::{Command, Refusal};

use super::deadly_run::DEADLY_REQUEST;
use super::machine::Life;
use super::operator::{OTHER_RUN_REQUEST, cancellation, resumption, submission};
use super::{RUN, World};
use crate::Mark;

/// The requests' numbers begin here.
pub const LATE_REQUESTS: u64 = DEADLY_REQUEST - (1 << 20);

#[derive(Default)]
pub struct HeldUp {
    waiting: Vec<Command>,
    /// By request.
    sent: BTreeMap<u64, Command>,
}

impl World<'_> {
    pub(super) fn hold_up_a_command(&mut self) {
        let settings =
            Settings { copies: self.plan.copies_instead(&mut self.rng), ..self.plan.settings.clone() };
        let command = match self.rng.below(4) {
            0 => resumption(RUN, None, false),
            1 => resumption(RUN, Some(settings), false),
            _ => cancellation(RUN),
        };
        let command = self.with_ticket(command);
        self.held_up.waiting.extend(command);
    }

    pub(super) fn call_off_a_submission(&mut self) {
        let run = RunId(self.rng.word() | OTHER_RUN_REQUEST);
        let (Some(life), Some(cancel)) = (self.find_coordinator(), self.with_ticket(cancellation(run)))
        else {
            return;
        };
        let mut submit = submission(&self.plan, run);
        if let Command::Submit { first_tried_under, .. } = &mut submit {
            *first_tried_under = self.register.record.as_ref().map(|it| it.lineage());
        }
        self.deliver_late(life, submit.clone());
        let delay = self.rng.pick(&[0, 1, 4, 8, 16]) * self.plan.cluster.latency + Duration::from_nanos(1);
        self.deliver_after(delay, life, cancel);
        self.held_up.waiting.push(submit);
    }

    pub(super) fn release_held_up_commands(&mut self) {
        let Some(life) = self.find_coordinator() else { return };
        std::mem::take(&mut self.held_up.waiting).into_iter().for_each(|it| self.deliver_late(life, it));
    }

    pub(super) fn deliver_late(&mut self, life: Life, command: Command) {
        self.deliver_after(Duration::ZERO, life, command);
    }

    fn deliver_after(&mut self, delay: Duration, life: Life, command: Command) {
        let request = LATE_REQUESTS + self.held_up.sent.len() as u64;
        if let Command::Cancel { run, .. } = command {
            self.checker.cancelled.insert(run);
        }
        if !self.checker.commands.has_arrived(&command) {
            self.operator.note_rival(&command);
            self.checker.logged.clear();
        }
        self.narrate(format_args!("request {request} comes late to m{}: {command:?}", life.machine));
        self.held_up.sent.insert(request, command.clone());
        self.tell(delay, life, AgentInput::Command { request, command });
    }

    pub(super) fn hear_of_late_command(&mut self, request: u64, result: &Result<(), Refusal>) {
        match (self.held_up.sent[&request].clone(), result) {
            (command @ Command::Cancel { run, .. }, Ok(())) if !self.deletions.recorded.contains(&run) => {
                self.check_acknowledgement(&command)
            }
            (command, Ok(())) => {
                let is_repeat = self.checker.commands.has_changed_settings(&command);
                self.mark_times(Mark::LateRepeatConfirmed, is_repeat.into());
                self.note_acknowledged(&command)
            }
            (Command::Submit { .. }, Err(Refusal::Stopped(_))) => self.mark(Mark::LateCommandRefused),
            (command @ (Command::Cancel { .. } | Command::Resume { .. }), Err(Refusal::Overtaken(_))) => {
                self.check_overtaken(&command);
                self.mark(Mark::LateCommandRefused);
            }
            _ => {}
        }
    }
}
