//! A run whose model ends the agent that builds it. The cluster must refuse it before many agents have died.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use tidewarp_agent::AgentInput;
use tidewarp_checkpoint::{HistoryId, Lineage, RunId, StopReason};
use tidewarp_messages::{Command, Refusal};
use tidewarp_model::Scenario;

use super::World;
use super::machine::MachineId;
use super::sharing::settings_of;
use crate::Mark;

pub const DEADLY_REQUEST: u64 = 1 << 61;
pub const DEADLY_RUN: RunId = RunId(0xdead);
const POISON: &str = "deadly=true";
/// Under one record, and between two refusals.
const MOST_DEATHS: usize = 4;
const RESEND_INTERVAL: Duration = Duration::from_millis(700);

#[derive(Default)]
pub struct DeadlyRun {
    /// Set by the catalog as it is asked for the model.
    has_struck: Arc<AtomicBool>,
    /// Its client asks until then, unless it is refused.
    pub asks_until: Duration,
    next_send: Duration,
    deaths: Vec<Lineage>,
}

impl DeadlyRun {
    /// Says whether a scenario is the deadly one.
    pub fn trap(&self) -> impl Fn(&Scenario) -> bool + use<> {
        let has_struck = self.has_struck.clone();
        move |scenario| {
            let is_deadly = scenario.overrides.iter().any(|it| it == POISON);
            has_struck.fetch_or(is_deadly, Ordering::Relaxed);
            is_deadly
        }
    }

    pub fn take_strike(&self) -> bool {
        self.has_struck.swap(false, Ordering::Relaxed)
    }
}

impl World<'_> {
    pub(super) fn submit_deadly_run(&mut self, until: Duration) {
        self.deadly_run.asks_until = until.min(self.now + Duration::from_secs(30));
    }

    pub(super) fn review_deadly_run(&mut self) {
        if !(self.deadly_run.next_send..self.deadly_run.asks_until).contains(&self.now) {
            return;
        }
        self.deadly_run.next_send = self.now + RESEND_INTERVAL;
        let (mut scenario, settings) =
            (self.plan.subject.scenario.clone(), settings_of(&self.plan, DEADLY_RUN));
        scenario.overrides.push(POISON.into());
        let history = HistoryId::of(DEADLY_RUN, &scenario);
        let command = Command::Submit {
            history,
            scenario,
            settings,
            leaves_copies: false,
            first_tried_under: None,
            after: None,
        };
        if let Some(life) = self.find_coordinator() {
            self.tell(Duration::ZERO, life, AgentInput::Command { request: DEADLY_REQUEST, command });
        }
    }

    /// The agent is started again at once, as systemd would do.
    pub(super) fn die_of_deadly_run(&mut self, machine: MachineId) {
        self.narrate(format_args!("m{machine} dies of the deadly run"));
        if let Some(record) = &self.register.record {
            let deaths = &mut self.deadly_run.deaths;
            deaths.retain(|&lineage| lineage == record.lineage());
            deaths.push(record.lineage());
            // An agent that dies of a task from an old epoch may be one that the record no longer counts.
            let is_undisturbed = self.plan.faults.iter().all(|it| it.fault == crate::Fault::DeadlyRun);
            let most = if is_undisturbed { MOST_DEATHS } else { MOST_DEATHS + self.plan.faults.len() };
            assert!(deaths.len() <= most, "a run goes on ending coordinators");
        }
        self.checker.logged.clear();
        let back = self.now + self.rng.millis(1..300);
        self.injector.calm_at = self.injector.calm_at.max(back);
        self.injector.struck_at = self.now;
        self.bring_down(machine, back, true);
    }

    pub(super) fn hear_of_deadly_run(&mut self, result: &Result<(), Refusal>) {
        assert!(result.is_err(), "a run was accepted though its model was never built");
        if matches!(result, Err(Refusal::Stopped(_) | Refusal::Unconfirmed(_))) {
            self.deadly_run.asks_until = Duration::ZERO;
        }
    }

    pub(super) fn note_deadly_stop(&mut self, reason: &StopReason) {
        self.deadly_run.deaths.clear();
        self.mark_times(Mark::DeadlyRunStopped, matches!(reason, StopReason::CoordinatorsLost(_)).into());
    }
}
