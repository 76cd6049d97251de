//! The person who submits the run, and who sees it to its end once the faults are over.

use std::collections::{BTreeSet, VecDeque};
use std::ops::RangeInclusive;
use std::time::Duration;

use tidewarp_agent::AgentInput;
use tidewarp_catalog::Ticket;
use tidewarp_checkpoint::{
    Address, HistoryId, Lineage, Manifest, Outcome, RunId, Settings, SettingsPatch, StopReason, manifest_name,
};
use tidewarp_messages::{Command, Refusal};

use super::commands::NO_TICKET;
use super::deadly_run::DEADLY_REQUEST;
use super::deletions::DELETION_REQUEST;
use super::held_up::LATE_REQUESTS;
use super::machine::{Life, Machine, MachineId, machine_at};
use super::other_users::OTHER_USERS_REQUEST;
use super::sharing::settings_of;
use super::stops::{CANCELLED, SETTLING};
use super::{Event, RUN, World};
use crate::{Ending, Mark, Plan};

const REVIEW_INTERVAL: Duration = Duration::from_millis(100);
/// A command that has no answer by then is sent again, perhaps to another agent.
const RESEND_INTERVAL: Duration = Duration::from_millis(1500);
/// Once all is calm, the published GVT must rise, or the seed end, within this long.
const LONGEST_WAIT: Duration = Duration::from_secs(240);
/// While a fault lasts, a run that can do without its victims must save something this often.
const LONGEST_STALL: Duration = Duration::from_secs(40);
/// The numbers of requests whose answers the operator does not wait for.
pub const OTHER_RUN_REQUEST: u64 = 1 << 63;
const REUSED_ID_REQUEST: u64 = OTHER_RUN_REQUEST - 1;
const RETIREMENT_REQUEST: u64 = DEADLY_REQUEST + 1;

pub struct Operator {
    /// The commands that come before the faults begin. The last submits the run.
    errands: VecDeque<Command>,
    /// A resumption that was confirmed, if no stop has been decided since.
    pub resumed_by: Option<Ticket>,
    /// The copies that any of its commands has asked for, and those of the last one if it has been acknowledged.
    copies_given: BTreeSet<u32>,
    copies_confirmed: Option<u32>,
    /// What the settings of each resumption have said of how many runs may go at once.
    pub limits_given: Vec<Option<u32>>,
    has_given_one_up: bool,
    /// It is sent until it is carried out or refused.
    command: Option<Command>,
    /// The cancels and resumptions of the run that have been acknowledged, in order.
    done: Vec<Command>,
    /// The numbers of the requests that carried it.
    requests: std::ops::Range<u64>,
    next_send: Duration,
    first_lineage: Option<Lineage>,
    /// Resumptions that were refused in a calm cluster, in a row.
    refusals: u32,
    /// The time of the last checkpoint, and when it last changed.
    progress: (u64, Duration),
    /// When the run last had a good reason to stand still.
    excused_at: Duration,
}

impl Operator {
    pub fn new(plan: &Plan) -> Self {
        let earlier = (1..=plan.earlier_runs).map(RunId);
        let earlier = earlier.flat_map(|run| [submission(plan, run), cancellation(run)]);
        let ahead = (1..=plan.runs_ahead).map(|place| submission(plan, RunId(plan.earlier_runs + place)));
        Self {
            errands: earlier.chain(ahead).chain([submission(plan, RUN)]).collect(),
            resumed_by: None,
            copies_given: [plan.settings.copies].into(),
            copies_confirmed: None,
            limits_given: Vec::new(),
            has_given_one_up: false,
            command: None,
            done: Vec::new(),
            requests: 0..0,
            next_send: Duration::ZERO,
            first_lineage: None,
            refusals: 0,
            progress: (0, Duration::ZERO),
            excused_at: Duration::ZERO,
        }
    }

    /// For a command that was held up, and arrives for the first time.
    pub fn note_rival(&mut self, command: &Command) {
        self.note_settings(command);
        self.resumed_by.take_if(|_| matches!(command, Command::Cancel { run: RUN, .. }));
    }

    fn note_settings(&mut self, command: &Command) {
        // A patch that names the copies names all that bears on the limit too.
        if let Command::Resume { settings: patch @ SettingsPatch { copies: Some(copies), .. }, .. } = command
        {
            self.limits_given.push(patch.laid_over(&Settings::default()).most_runs_at_once());
            self.copies_given.insert(*copies);
            self.copies_confirmed = None;
        }
    }
}

pub fn submission(plan: &Plan, run: RunId) -> Command {
    let (scenario, settings) = (plan.subject.scenario.clone(), settings_of(plan, run));
    Command::Submit {
        history: HistoryId::of(run, &scenario),
        scenario,
        settings,
        leaves_copies: false,
        first_tried_under: None,
        after: None,
    }
}

/// This and the next get their tickets when they are first sent.
pub fn cancellation(run: RunId) -> Command {
    Command::Cancel { run, reason: CANCELLED.into(), after: NO_TICKET }
}

/// If it has settings, it names all of them but the hold.
pub fn resumption(run: RunId, settings: Option<Settings>, recompute: bool) -> Command {
    let patch = settings.as_ref().map(SettingsPatch::of).unwrap_or_default();
    patching(run, SettingsPatch { held: None, ..patch }, recompute)
}

fn patching(run: RunId, settings: SettingsPatch, recompute: bool) -> Command {
    Command::Resume { run, settings, recompute, dead: Vec::new(), after: NO_TICKET }
}

impl World<'_> {
    /// The faults begin with the last of them.
    pub(super) fn give_next_errand(&mut self) {
        let Some(command) = self.operator.errands.pop_front() else { return };
        self.give(command);
        if self.operator.errands.is_empty() {
            (self.injector.has_begun, self.injector.struck_at) = (true, self.now);
            self.story.marks.remove(&Mark::Enrolment);
            self.arm_next_fault();
        }
    }

    pub(super) fn cancel(&mut self) {
        self.checker.cancelled.insert(RUN);
        self.give(cancellation(RUN));
    }

    /// It is tried only once.
    pub(super) fn submit_other_run(&mut self) {
        let request = self.rng.word() | OTHER_RUN_REQUEST;
        let mut command = submission(&self.plan, RunId(request));
        if let Command::Submit { first_tried_under, .. } = &mut command {
            let Some(record) = &self.register.record else { return };
            *first_tried_under = Some(record.lineage());
        }
        if let Some(life) = self.find_coordinator() {
            self.tell(Duration::ZERO, life, AgentInput::Command { request, command });
        }
    }

    /// Submits another scenario under the run's id, to the coordinator of a record that has the run.
    pub(super) fn reuse_id(&mut self) {
        let Some(record) = self.register.record.as_ref().filter(|record| record.entry(RUN).is_some()) else {
            return;
        };
        let agent = self.machines[machine_at(&record.coordinator)].agent.as_ref();
        let Some(life) = agent.filter(|agent| self.now >= agent.paused_until).map(|it| it.life) else {
            return;
        };
        let (mut scenario, settings) = (self.plan.subject.scenario.clone(), self.plan.settings.clone());
        scenario.overrides.push("seed=1".into());
        let history = HistoryId::of(RUN, &scenario);
        let command = Command::Submit {
            history,
            scenario,
            settings,
            leaves_copies: false,
            first_tried_under: None,
            after: None,
        };
        self.input(life, AgentInput::Command { request: REUSED_ID_REQUEST, command });
    }

    /// As some agent sees it.
    pub(super) fn find_coordinator(&mut self) -> Option<Life> {
        let asked = self.rng.pick_any(self.living_agents())?;
        let coordinator = machine_at(self.agent(asked)?.state.coordinator()?);
        self.machines[coordinator].life()
    }

    pub(super) fn resume_differently(&mut self) {
        let workers = self.rng.pick(&[None, Some(1), Some(2), Some(5), Some(11)]);
        let settings = (!self.rng.one_in(3)).then(|| Settings { workers, ..self.plan.settings.clone() });
        let recompute = self.rng.one_in(2);
        self.give(resumption(RUN, settings, recompute));
    }

    pub(super) fn resume_with_other_copies(&mut self) {
        let copies = self.plan.copies_instead(&mut self.rng);
        self.give(resumption(RUN, Some(Settings { copies, ..self.plan.settings.clone() }), false));
    }

    pub(super) fn resume_with_few_settings(&mut self) {
        let patch = self.draw_patch();
        self.give(patching(RUN, patch, false));
    }

    /// The fewest and the most copies that the run may now be meant to have. A new record may find an old disk's settings.
    pub(super) fn copies_of(&self, run: RunId) -> RangeInclusive<usize> {
        let Operator { copies_given, copies_confirmed, .. } = &self.operator;
        let (fewest, most) = match copies_confirmed.filter(|_| !self.register.has_forgotten) {
            _ if run != RUN => (settings_of(&self.plan, run).copies, settings_of(&self.plan, run).copies),
            Some(copies) => (copies, copies),
            None => copies_given.iter().fold((u32::MAX, 0), |(low, high), &it| (low.min(it), high.max(it))),
        };
        fewest as usize..=most as usize
    }

    /// Called when a fault has struck. The settings of a run that has finished are only in its manifests.
    pub(super) fn note_lost_settings(&mut self) {
        let is_held =
            |it: &Manifest| self.machines.iter().any(|on| on.disk.holds(&manifest_name(RUN, it.id)));
        let is_shown = |&copies: &u32| {
            self.checker.manifests_of(RUN).any(|it| it.settings.copies == copies && is_held(it))
        };
        self.operator.copies_confirmed = self.operator.copies_confirmed.filter(is_shown);
    }

    /// An agent that was cut off passes on its copy of a command that has been carried out, and followed by another.
    pub(super) fn repeat_an_old_command(&mut self) {
        let (done, life) = (self.operator.done.clone(), self.find_coordinator());
        let old = self.rng.pick_any(done.split_last().into_iter().flat_map(|(_, earlier)| earlier));
        if let Some((command, life)) = old.cloned().zip(life) {
            self.deliver_late(life, command);
        }
    }

    fn give(&mut self, command: Command) {
        let operator = &mut self.operator;
        operator.note_settings(&command);
        self.checker.logged.clear();
        operator.has_given_one_up |= operator.command.is_some();
        (operator.command, operator.next_send) = (Some(command), self.now);
        operator.requests.start = operator.requests.end;
        self.send_command();
    }

    fn send_command(&mut self) {
        // As the real client does, it asks for the record's lineage once, and quotes that with every try.
        if let Some(Command::Submit { first_tried_under: unasked @ None, .. }) = &mut self.operator.command {
            let Some(record) = &self.register.record else { return };
            *unasked = Some(*self.operator.first_lineage.get_or_insert(record.lineage()));
        }
        let Some(command) = self.operator.command.clone().and_then(|it| self.with_ticket(it)) else { return };
        self.operator.command = Some(command);
        let Some(command) = self.operator.command.clone().filter(|_| self.now >= self.operator.next_send)
        else {
            return;
        };
        let Some(life) = self.find_coordinator() else { return };
        let request = self.operator.requests.end;
        self.operator.requests.end += 1;
        self.operator.next_send = self.now + RESEND_INTERVAL;
        let what = match &command {
            Command::Submit { .. } => "submit",
            Command::Resume { recompute: false, .. } => "resume",
            Command::Resume { recompute: true, .. } => "recompute",
            Command::Cancel { .. } => "cancel",
            Command::Delete { .. } | Command::AdoptDeletion(_) => "delete",
            Command::Remind { .. } => "remind",
            Command::Retire(_) => "retire",
        };
        self.narrate(format_args!("request {request} to m{}: {what}", life.machine));
        self.tell(self.plan.cluster.latency, life, AgentInput::Command { request, command });
    }

    pub(super) fn hear_answer(&mut self, coordinator: MachineId, request: u64, result: Result<(), Refusal>) {
        self.narrate(format_args!("request {request} is answered: {result:?}"));
        self.note_answer(request, &result);
        match (request, &result) {
            (RETIREMENT_REQUEST, _) => {}
            (REUSED_ID_REQUEST, Err(Refusal::OtherScenario(_))) => self.mark(Mark::ReusedIdRefused),
            (REUSED_ID_REQUEST, Err(Refusal::NotCoordinator | Refusal::NotYet(_))) => {}
            (REUSED_ID_REQUEST, _) => panic!("another scenario under a used id was answered {result:?}"),
            (OTHER_RUN_REQUEST.., Ok(())) => {
                self.check_acknowledgement(&submission(&self.plan, RunId(request)))
            }
            (LATE_REQUESTS..DEADLY_REQUEST, _) => return self.hear_of_late_command(request, &result),
            (OTHER_USERS_REQUEST..LATE_REQUESTS, _) => {
                return self.hear_for_other_user(coordinator, request, &result);
            }
            (DEADLY_REQUEST, _) => self.hear_of_deadly_run(&result),
            (DELETION_REQUEST..REUSED_ID_REQUEST, _) => self.hear_of_deletion(request, &result),
            (OTHER_RUN_REQUEST.., Err(refusal)) => self.check_refusal(coordinator, RunId(request), refusal),
            (
                ..OTHER_RUN_REQUEST,
                Err(refusal @ (Refusal::Stopped(reason) | Refusal::Unconfirmed(reason))),
            ) => {
                self.check_refusal(coordinator, RUN, refusal);
                self.check_reason(coordinator, RUN, reason)
            }
            _ => {}
        }
        if !self.operator.requests.contains(&request) {
            return;
        }
        match result {
            Err(Refusal::NotCoordinator) => self.operator.next_send = self.now,
            Err(Refusal::NotYet(_)) => self.hear_not_yet(),
            Err(
                refusal @ (Refusal::BadInput(_)
                | Refusal::OtherScenario(_)
                | Refusal::OtherFormat(_)
                | Refusal::Unfinished(_)
                | Refusal::Deleted(_)),
            ) => {
                panic!("a good command was refused: {refusal}")
            }
            result => {
                let Some(command) = self.operator.command.take() else { return };
                if result.is_ok() {
                    self.check_acknowledgement(&command);
                    self.operator.has_given_one_up = false;
                    if let Command::Resume { settings, .. } = &command {
                        self.operator.copies_confirmed = settings.copies.or(self.operator.copies_confirmed);
                    }
                    let is_of_run =
                        matches!(command, Command::Cancel { run: RUN, .. } | Command::Resume { .. });
                    self.operator.done.extend(is_of_run.then(|| command.clone()));
                    self.operator.resumed_by = match command {
                        Command::Resume { after, .. } if self.is_running() => Some(after),
                        _ => None,
                    };
                } else if matches!(result, Err(Refusal::Overtaken(_))) {
                    self.check_overtaken(&command);
                } else if self.is_settled() && matches!(command, Command::Resume { .. }) {
                    self.operator.refusals += 1;
                }
                self.give_next_errand();
            }
        }
    }

    /// It tries again, and once all is calm it declares the destroyed machines dead, as the message advises.
    fn hear_not_yet(&mut self) {
        self.operator.next_send = self.now;
        let destroyed = self.destroyed();
        match (self.is_settled(), &mut self.operator.command) {
            (true, Some(Command::Resume { dead, .. })) => *dead = destroyed,
            (true, Some(Command::Cancel { .. })) if self.register.entry().is_none() => {
                self.operator.command = None
            }
            _ => {}
        }
    }

    /// A finished run that lacks a piece waits for its holders after a power cut. The operator retires only those that its status
    /// names, so a run that neither stops nor names them leaves the seed stuck.
    fn retire_the_awaited(&mut self) {
        let Some(record) = &self.register.record else { return };
        let Some(agent) = &self.machines[machine_at(&record.coordinator)].agent else { return };
        let finished = record.runs.entries().filter(|it| it.outcome == Outcome::Finished);
        let waits =
            Vec::from_iter(finished.filter_map(|it| Some((it.run(), agent.state.holders(it.run())?.wait?))));
        let is_named = |machine: &Address| {
            waits.iter().any(|(_, wait)| wait.contains(&format!(" {machine},")) || wait.contains(" more,"))
        };
        let dead = Vec::from_iter(self.destroyed().into_iter().filter(is_named));
        for (run, wait) in waits.iter().filter(|_| self.is_settled()) {
            assert!(
                !dead.is_empty() || !self.can_go_on(*run) || wait.contains("another build"),
                "run {run} waits for no reason: {wait}"
            );
        }
        if !dead.is_empty() {
            let (life, command) = (agent.life, Command::Retire(dead));
            self.mark(Mark::Retired);
            self.tell(Duration::ZERO, life, AgentInput::Command { request: RETIREMENT_REQUEST, command });
        }
    }

    pub(super) fn destroyed(&self) -> Vec<Address> {
        self.machines.iter().filter(|it| it.is_destroyed).map(|it| it.address.clone()).collect()
    }

    /// Whether some command has been given up for the next since one was last acknowledged, and so may still be on its way.
    pub(super) fn has_rival_command(&self) -> bool {
        self.operator.has_given_one_up
    }

    pub(super) fn is_resuming(&self, run: RunId) -> bool {
        if run != RUN {
            return self.other_users.is_resuming(run);
        }
        matches!(self.operator.command, Some(Command::Resume { .. }))
            || self.has_rival_command()
            || self.checker.commands.has_open_resumption(run)
    }

    pub(super) fn is_running(&self) -> bool {
        self.register.entry().is_some_and(|entry| entry.outcome == Outcome::Running)
    }

    pub(super) fn is_settled(&self) -> bool {
        self.is_calm() && self.now >= self.injector.calm_at + SETTLING
    }

    pub(super) fn review(&mut self) {
        self.after(REVIEW_INTERVAL, Event::Review);
        self.mark_coordinator();
        self.note_speakers();
        self.send_command();
        self.review_other_users();
        self.review_deletions();
        self.review_deadly_run();
        let published = self.checker.published.clone();
        let saved_time = self.checker.saved.as_ref().map_or(0, |manifest| manifest.gvt);
        if saved_time != self.operator.progress.0 {
            self.operator.progress = (saved_time, self.now);
        }
        self.review_builds();
        self.review_copies();
        self.review_priorities();
        self.retire_the_awaited();
        self.check_liveness();
        if !self.is_calm()
            || (self.is_settled() && self.replace_machines())
            || self.operator.command.is_some()
        {
            return;
        }
        let outcome = self.register.entry().map(|entry| entry.outcome.clone());
        match (outcome, published) {
            (Some(Outcome::Running), _) => {}
            (Some(Outcome::Finished), Some(manifest)) => self.await_repair(&manifest),
            (Some(Outcome::Stopped { reason: StopReason::ModelFault(_) }), _) => {
                self.end_at_rest(Ending::ModelFault);
            }
            _ if !self.is_settled() => {}
            (None, _) if self.must_restore_by_itself() => {}
            (_, None) => {
                let mut command = submission(&self.plan, RUN);
                if let Command::Submit { after, .. } = &mut command {
                    *after = Some(NO_TICKET);
                }
                self.give(command);
            }
            _ => self.resume_by_steps(),
        }
    }

    fn check_liveness(&mut self) {
        let since = self.operator.progress.1.max(self.injector.struck_at);
        let waited = self.now.saturating_sub(since.max(self.injector.calm_at));
        // That allows for two refusals, as many as the operator takes. Those of others may put off the end, but not the run.
        let refusals = if self.is_running() { 0 } else { self.other_users.most_refusals_in_turn() };
        let further_refusals = refusals.saturating_sub(2);
        let longest = LONGEST_WAIT + self.further_patience() + further_refusals * self.plan.settings.patience;
        assert!(
            waited < longest * (1 + u32::from(self.checker.resting_since.is_some())),
            "the cluster is stuck"
        );
        if !self.is_running()
            || self.waits_its_turn()
            || (self.now > since + SETTLING && !self.can_go_on(RUN))
        {
            self.operator.excused_at = self.now;
        }
        let stall = self.now - since.max(self.operator.excused_at);
        assert!(stall < LONGEST_STALL, "the run waits for a fault to end, though it could go on without");
    }

    /// A run that some disk remembers from an earlier register must come back into the record unaided.
    fn must_restore_by_itself(&self) -> bool {
        let lineage = self.register.record.as_ref().map(|record| record.lineage());
        let mut earlier = self.checker.manifests.keys().filter(|id| Some(id.epoch.lineage) != lineage);
        earlier.any(|&id| self.machines.iter().any(|machine| machine.disk.holds(&manifest_name(RUN, id))))
    }

    pub(super) fn has_manifest(&self, run: RunId) -> bool {
        let mut names = self.checker.manifests_of(run).map(|manifest| manifest_name(run, manifest.id));
        names.any(|name| self.machines.iter().any(|machine| machine.disk.holds(&name)))
    }

    /// Says whether there were too few.
    fn replace_machines(&mut self) -> bool {
        // As the refusal of a new run or of a deletion advises, if every listed host is gone.
        let is_refused = |run| {
            self.story.marks.contains_key(&Mark::NoHostInReach)
                && self.register.entry_of(run).is_none()
                && !self.checker.acknowledged.contains(&run)
        };
        let needs_a_host = || {
            self.register.entry().is_none() && self.checker.published.is_none()
                || self.deletions.are_pending()
                || self.other_whole_runs().any(is_refused)
        };
        if self.survivors().first().is_none_or(|&first| first >= self.plan.cluster.machines) && needs_a_host()
        {
            (self.machines[0].is_destroyed, self.machines[0].disk_changed_at) = (false, self.now);
            self.injector.calm_at = self.now;
            self.boot(0);
            return true;
        }
        let copies = self.plan.other_copies.max(self.operator.copies_given.last().copied());
        let wanted = (copies.unwrap_or(0) as usize).saturating_sub(self.survivors().len());
        (0..wanted).for_each(|_| self.add_machine());
        if wanted > 0 {
            self.injector.calm_at = self.now;
        }
        wanted > 0
    }

    /// Resumes, then recomputes, and accepts defeat only if there is nothing to recompute from.
    fn resume_by_steps(&mut self) {
        let exists = |name: String| self.machines.iter().any(|machine| machine.disk.holds(&name));
        let is_undone = |writes: usize| {
            let is_later = |entry: &_| self.register.was_decided_since(entry, writes);
            self.machines.iter().any(|it| it.disk.catalog().entry(RUN).is_some_and(is_later))
                && !self.register.entry().is_some_and(is_later)
        };
        let is_resumed =
            self.operator.resumed_by.is_some_and(|it| is_undone(self.checker.commands.writes_before(it)));
        assert!(!is_resumed, "a stop from before the last resumption has come back");
        if self.operator.refusals < 2 {
            let Plan { settings, subject, .. } = &self.plan;
            let all_tiles = subject.tile_bytes * u64::from(subject.truth.spec.tiles());
            let settings = Some(Settings { memory: settings.memory + 2 * all_tiles, ..settings.clone() });
            return self.give(resumption(RUN, settings, self.operator.refusals > 0));
        }
        let lineage = self.register.record.as_ref().map(|record| record.lineage());
        let can_recompute = self
            .owed_manifests(RUN, lineage)
            .any(|it| exists(manifest_name(RUN, it.id)) && exists(it.scenario.id.to_string()));
        assert!(!can_recompute, "a run that could be recomputed was refused");
        self.end_at_rest(Ending::NothingLeft);
    }

    /// Reads every copy but those that a scrub must find, and waits until none is missing and the clients have all the rows.
    fn await_repair(&mut self, manifest: &Manifest) {
        let mut is_repaired = true;
        for piece in manifest.pieces() {
            let name = piece.id.to_string();
            for holder in piece.holders.iter().map(|holder| machine_at(holder)) {
                if !self.machines[holder].disk.has_unnoticed_rot(&name) {
                    self.read_piece(0, holder, piece);
                }
            }
            let holders = self.machines.iter().filter(|machine: &&Machine| machine.disk.holds(&name));
            is_repaired &= holders.count() >= manifest.settings.copies as usize;
        }
        if is_repaired
            && self.register.entry().is_some_and(|entry| entry.published_gvt().is_some())
            && self.are_all_runs_listed()
            && self.clients.iter().all(|client| client.gvt == manifest.gvt)
        {
            let was_undisturbed = self.plan.faults.is_empty() && !self.script.has_tampered();
            let epochs = self.story.marks[&Mark::Enrolment];
            let was_stopped = self.story.marks.keys().any(|mark| matches!(mark, Mark::Stopped(_)));
            // A run that is queued is saved by one epoch and started by another.
            let most = 1 + u64::from(self.plan.runs_ahead > 0);
            assert!(!was_undisturbed || was_stopped || epochs <= most, "{epochs} epochs with no fault");
            self.end_at_rest(Ending::Finished);
        }
    }
}
