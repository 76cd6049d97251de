//! What commands are owed, by the true order in which their clients read their tickets and got their answers.
//!
//! 1. An acknowledged cancel holds, unless a resumption's client may have seen it.
//! 2. An acknowledged resumption is undone by no cancel that came before it.
//! 3. An acknowledged setting holds, unless a command with a later ticket has named it, and is in force.
//! 4. A command is called overtaken only if another has had the chance.
//! 5. A deletion undoes no acknowledged command whose ticket is later than its own.
//!
//! They hold under the record that acknowledged the command, and under any later one whose list is complete.

use std::collections::BTreeMap;

use tidewarp_catalog::{Decisions, Entry, Item, Ticket};
use tidewarp_checkpoint::{EpochId, Lineage, Outcome, RunId, SettingsPatch, StopReason};
use tidewarp_coordinator::{Census, Record};
use tidewarp_messages::{Command, Refusal};

use super::World;

pub const NO_TICKET: Ticket = Ticket(0);

/// Counts the readings, arrivals and answers of all commands.
pub type Moment = u64;

#[derive(Default)]
pub struct Commands {
    now: Moment,
    given: BTreeMap<Ticket, Given>,
    /// By request, until that is answered.
    arrived: BTreeMap<u64, Ticket>,
}

struct Given {
    run: RunId,
    wish: Wish,
    read: Moment,
    /// The register, when the ticket was read.
    writes: usize,
    lineage: Lineage,
    /// The commands that its ticket quotes.
    seen: Decisions,
    was_listed: bool,
    was_stopped: bool,
    /// Whether a later record's list was incomplete when it was read or a try of it came, or another record acknowledged it.
    met_doubt: bool,
    /// Whether it is a resumption of an unfinished run, read while the list was incomplete.
    has_precedence: bool,
    first_arrival: Option<Moment>,
    /// When its last try had a final answer. `None` while one may yet take effect.
    at_rest: Option<Moment>,
    acknowledged: Option<(Moment, Lineage)>,
    /// The tries that have arrived, less those that were refused as overtaken.
    unrefused: usize,
    /// How many disks had been harmed when the ticket was read.
    harms: Vec<u64>,
}

#[derive(PartialEq)]
enum Wish {
    Cancel,
    /// A resumption, or a submission with a ticket.
    Go(SettingsPatch),
}

fn ticket_of(command: &Command) -> Option<Ticket> {
    match *command {
        Command::Cancel { after, .. } | Command::Resume { after, .. } => Some(after),
        Command::Submit { after, .. } => after,
        Command::Remind { .. } | Command::Delete { .. } | Command::AdoptDeletion(_) | Command::Retire(_) => {
            None
        }
    }
}

impl Given {
    fn patch(&self) -> Option<&SettingsPatch> {
        if let Wish::Go(patch) = &self.wish { Some(patch) } else { None }
    }

    fn may_have_seen(&self, other: &Self) -> bool {
        self.first_arrival.is_some() && other.first_arrival.is_some_and(|then| then < self.read)
    }

    fn was_about_after(&self, moment: Moment) -> bool {
        self.first_arrival.is_some() && self.at_rest.is_none_or(|then| then > moment)
    }
}

impl Commands {
    pub fn now(&self) -> Moment {
        self.now
    }

    /// Whether this record has acknowledged a command whose ticket was read after that moment.
    pub fn has_acknowledged_since(&self, run: RunId, moment: Moment, lineage: Lineage) -> bool {
        self.of(run).any(|it| it.read > moment && it.acknowledged.is_some_and(|(_, by)| by == lineage))
    }

    pub fn writes_before(&self, ticket: Ticket) -> usize {
        self.given[&ticket].writes
    }

    pub fn has_arrived(&self, command: &Command) -> bool {
        ticket_of(command).is_some_and(|it| self.given[&it].first_arrival.is_some())
    }

    /// Whether it names settings, and had been acknowledged before.
    pub fn has_changed_settings(&self, command: &Command) -> bool {
        let given = ticket_of(command).map(|it| &self.given[&it]);
        given.is_some_and(|it| it.acknowledged.is_some() && it.patch().is_some_and(|it| !it.is_empty()))
    }

    pub fn has_open_resumption(&self, run: RunId) -> bool {
        self.of(run).any(|it| it.wish != Wish::Cancel && it.was_about_after(self.now))
    }

    fn of(&self, run: RunId) -> impl Iterator<Item = &Given> + Clone {
        self.given.values().filter(move |it| it.run == run)
    }

    fn tick(&mut self) -> Moment {
        self.now += 1;
        self.now
    }

    /// The acknowledged cancels that no resumption can have lifted.
    fn unlifted(&self, run: RunId) -> impl Iterator<Item = &Given> {
        let is_lifted =
            move |cancel| self.of(run).any(|it| it.wish != Wish::Cancel && it.may_have_seen(cancel));
        self.of(run).filter(move |it| it.wish == Wish::Cancel && it.acknowledged.is_some() && !is_lifted(it))
    }

    /// Whether every cancel is known to come before this resumption. One that had no answer yet does if the run was stopped when
    /// the resumption's client looked, and no other resumption was under way.
    fn follows_every_cancel(&self, resumption: &Given) -> bool {
        let (cancels, others): (Vec<_>, Vec<_>) =
            self.of(resumption.run).partition(|it| it.wish == Wish::Cancel);
        let mut cancels = cancels.into_iter().filter(|it| it.first_arrival.is_some());
        cancels.all(|cancel| {
            let is_rival = |it: &&Given| cancel.may_have_seen(it) && it.was_about_after(cancel.read);
            let is_restart = resumption.was_stopped && !others.iter().any(is_rival);
            cancel.acknowledged.is_some_and(|(then, _)| then < resumption.read)
                || (cancel.read < resumption.read && is_restart)
        })
    }
}

impl World<'_> {
    /// As a client asks for it before its first try. `None` while no agent would answer.
    pub(super) fn with_ticket(&mut self, mut command: Command) -> Option<Command> {
        let is_resumption = matches!(command, Command::Resume { .. });
        let (run, wish, after) = match &mut command {
            Command::Cancel { run, after: after @ NO_TICKET, .. } => (*run, Wish::Cancel, after),
            Command::Resume { run, settings, after: after @ NO_TICKET, .. } => {
                (*run, Wish::Go(settings.clone()), after)
            }
            Command::Submit { history, after: Some(after @ NO_TICKET), .. } => {
                (history.run, Wish::Go(SettingsPatch::default()), after)
            }
            _ => return Some(command),
        };
        let record = self.register.record.as_ref().filter(|it| it.census != Census::NotTaken)?;
        let seen = self.decisions_by_the_agents(record, run)?;
        let heads = seen.heads();
        let given = Given {
            run,
            wish,
            read: self.checker.commands.tick(),
            writes: self.register.writes,
            lineage: record.lineage(),
            seen,
            was_listed: record.entry(run).is_some(),
            was_stopped: record.entry(run).is_some_and(|it| matches!(it.outcome, Outcome::Stopped { .. })),
            met_doubt: self.register.has_forgotten && record.census != Census::Complete,
            has_precedence: is_resumption
                && record.census != Census::Complete
                && record.entry(run).is_some_and(|it| it.outcome != Outcome::Finished),
            first_arrival: None,
            at_rest: None,
            acknowledged: None,
            unrefused: 0,
            harms: self.machines.iter().map(|it| it.disk.harms()).collect(),
        };
        *after = Ticket::new(heads, given.read as u32).under(given.lineage);
        self.checker.commands.given.insert(*after, given);
        Some(command)
    }

    pub(super) fn decisions_by_the_agents(&self, record: &Record, run: RunId) -> Option<Decisions> {
        self.machines.iter().find_map(|it| it.agent.as_ref()?.state.decisions(record, run).ok())
    }

    /// Called as a command reaches an agent, which may be long after it was sent.
    pub(super) fn note_arrival(&mut self, request: u64, command: &Command) {
        let Some(ticket) = ticket_of(command) else { return };
        let (commands, record) = (&mut self.checker.commands, self.register.record.as_ref());
        let (now, given) = (commands.tick(), commands.given.get_mut(&ticket).expect("it was read"));
        given.first_arrival.get_or_insert(now);
        given.at_rest = None;
        given.unrefused += 1;
        given.met_doubt |=
            self.register.has_forgotten && record.is_none_or(|it| it.census != Census::Complete);
        self.checker.may_be_resumed.extend((given.wish != Wish::Cancel).then_some(given.run));
        commands.arrived.insert(request, ticket);
    }

    pub(super) fn note_answer(&mut self, request: u64, result: &Result<(), Refusal>) {
        let commands = &mut self.checker.commands;
        let Some(ticket) = commands.arrived.remove(&request) else { return };
        if matches!(result, Err(Refusal::Overtaken(_))) {
            commands.given.entry(ticket).and_modify(|it| it.unrefused -= 1);
        }
        let is_final = !matches!(result, Err(Refusal::NotCoordinator | Refusal::NotYet(_)));
        if is_final && !commands.arrived.values().any(|it| *it == ticket) {
            let now = commands.tick();
            commands.given.entry(ticket).and_modify(|it| it.at_rest = Some(now));
        }
    }

    pub(super) fn note_acknowledged(&mut self, command: &Command) {
        let (now, record) = (self.checker.commands.tick(), self.register.record.as_ref());
        let Some(given) = ticket_of(command).and_then(|it| self.checker.commands.given.get_mut(&it)) else {
            return;
        };
        // The answer may come from the coordinator of a record that is gone.
        let lineage = record.map(Record::lineage).filter(|it| *it == given.lineage);
        given.met_doubt |= lineage.is_none();
        given.acknowledged.get_or_insert((now, lineage.unwrap_or(Lineage::UNKNOWN)));
    }

    /// Whether a disk with this item has the command's effect, or that of a later one.
    pub(super) fn shows_command(&self, item: &Item, command: &Command) -> bool {
        match command {
            Command::Cancel { reason, after, .. } => {
                item.decisions().is_some_and(|it| it.has(after.id_for(reason)))
            }
            Command::Resume { after, .. } => item.entry().is_some_and(|entry| {
                let given = &self.checker.commands.given[after];
                given.met_doubt || self.register.was_changed_since(entry, given.writes)
            }),
            Command::Submit { .. }
            | Command::Delete { .. }
            | Command::Remind { .. }
            | Command::AdoptDeletion(_)
            | Command::Retire(_) => item.entry().is_some(),
        }
    }

    pub(super) fn check_overtaken(&self, command: &Command) {
        let commands = &self.checker.commands;
        let own = &commands.given[&ticket_of(command).expect("only those are overtaken")];
        let is_same_record = self.register.record.as_ref().is_some_and(|it| it.lineage() == own.lineage);
        let may_precede_submission = !own.was_listed && own.wish != Wish::Cancel;
        // A cancel gives way only to a resumption.
        let is_rival = |it: &Given| {
            it.read != own.read
                && it.was_about_after(own.read)
                && (own.wish != Wish::Cancel || it.wish != Wish::Cancel)
        };
        // A guest that no disk names may bring an earlier record's cancel to a list that had seemed complete.
        let entered = self.register.record.as_ref().map(|it| it.runs.decisions(own.run)).unwrap_or_default();
        let has_come_to_light = |(ticket, it): (&Ticket, &Given)| {
            let id = ticket.id_for(&super::stops::CANCELLED);
            it.lineage != own.lineage && own.wish != Wish::Cancel && entered.has(id) && !own.seen.has(id)
        };
        let has_rival = commands.of(own.run).any(is_rival) || commands.given.iter().any(has_come_to_light);
        assert!(
            own.met_doubt || !is_same_record || may_precede_submission || has_rival,
            "the latest command was refused as overtaken"
        );
    }

    /// How many disks have been lost, damaged or put back since the command got its ticket.
    fn disks_harmed_since(&self, given: &Given) -> usize {
        let has_changed = |(at, machine): &(usize, &super::machine::Machine)| {
            machine.is_destroyed || machine.disk.harms() != given.harms.get(*at).copied().unwrap_or(0)
        };
        self.machines.iter().enumerate().filter(has_changed).count()
    }

    /// Called as a swap takes effect.
    pub(super) fn check_commands_hold(&self, record: &Record) {
        let commands = &self.checker.commands;
        let is_own = |it: &Given| it.acknowledged.is_some_and(|(_, lineage)| lineage == record.lineage());
        // It was on two disks at least, and on a listed host's if that could be.
        let is_owed = |it: &Given| {
            let is_complete = record.census == Census::Complete && self.has_heard_all(record);
            is_own(it) || (it.acknowledged.is_some() && is_complete && self.disks_harmed_since(it) <= 1)
        };
        for entry in record.runs.entries() {
            let run = entry.run();
            self.check_none_is_dropped(entry, record);
            let is_cancelled = commands.unlifted(run).any(is_owed);
            assert!(!is_cancelled || entry.outcome != Outcome::Running, "a cancelled run goes again");

            let is_ordered = |it: &Given| {
                is_owed(it)
                    && commands.of(run).all(|it| !it.met_doubt)
                    && (is_own(it) || self.disks_harmed_since(it) == 0)
            };
            let is_resumed = |it: &Given| {
                it.wish != Wish::Cancel
                    && (is_ordered(it) || is_own(it) && it.has_precedence)
                    && commands.follows_every_cancel(it)
            };
            if matches!(entry.outcome, Outcome::Stopped { reason: StopReason::Cancelled(_) }) {
                assert!(
                    !commands.of(run).any(is_resumed),
                    "a cancel from before the last resumption has come back"
                );
            }

            let patches_since = |moment| {
                let arrived = commands.of(run).filter(|it| it.unrefused > 0 && it.read > moment);
                Vec::from_iter(arrived.filter_map(Given::patch))
            };
            self.check_only_named_settings_change(entry, &patches_since(0));
            for (given, patch) in
                commands.of(run).filter(|it| is_owed(it)).filter_map(|it| Some((it, it.patch()?)))
            {
                // One that asked for what the run had already may be answered after a later one was read.
                let later = patches_since(given.read);
                assert!(
                    Some(entry.demand.copies) >= patch.copies
                        || later.iter().any(|it| it.copies.is_some_and(|it| entry.demand.copies >= it)),
                    "a run has lost the copies that it was given"
                );
                assert!(
                    entry.is_held()
                        || patch.held != Some(true)
                        || later.iter().any(|it| it.held == Some(false)),
                    "a run has lost its hold"
                );
                assert!(
                    !is_ordered(given) || self.is_in_force(entry, patch, &later),
                    "earlier settings have come back"
                );
            }
        }
    }

    /// A list is complete without a machine that is declared dead, or that no disk names.
    fn has_heard_all(&self, record: &Record) -> bool {
        self.owed_a_hearing(record).count() + self.destroyed().len() >= self.machines.len()
    }

    /// A command may be superseded but never dropped, not even by a finish, which may yet be lost.
    fn check_none_is_dropped(&self, entry: &Entry, record: &Record) {
        let before = self.register.record.iter().filter(|old| old.lineage() == record.lineage());
        let is_dropped =
            before.into_iter().any(|old| entry.decisions.lack_some_of(&old.runs.decisions(entry.run())));
        assert!(!is_dropped, "the record has dropped a command of run {}", entry.run());
    }

    /// Called as an epoch begins. If a member had the cancel when it enrolled, the epoch may only repair the run.
    pub(super) fn check_cancel_holds(&mut self, epoch: EpochId, has_work: bool) {
        let (run, since) = (self.checker.run_of_epoch[&epoch], self.checker.epochs_up_to(epoch));
        let commands = &self.checker.commands;
        for cancel in commands.unlifted(run).filter(|_| has_work) {
            let (ticket, _) =
                commands.given.iter().find(|(_, it)| it.read == cancel.read).expect("it is there");
            let id = ticket.id_for(&super::stops::CANCELLED);
            let has_it = |&it: &usize| self.machines[it].disk.catalog_before(since).decisions(run).has(id);
            assert!(
                !self.checker.members[&epoch].iter().any(has_it),
                "a cancelled run goes again, though a member's disk shows the cancel"
            );
        }
    }
}
