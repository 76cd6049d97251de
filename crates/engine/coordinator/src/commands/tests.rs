use tidewarp_fixtures::{HISTORY, HOSTS, cancelled, entry, epoch, heartbeat, manifest};

use tidewarp_catalog::{Heads, Witness};
use tidewarp_messages::{AgentHeartbeat, DrainVerdict, DrainWait, Draining, timing};

use super::*;
use crate::fixtures::{Recorder, holdings, in_office, record_with};

fn coordinator(outcome: Outcome) -> Coordinator {
    in_office(record_with(&[Entry { outcome, ..entry(&manifest(2, 50), Standing::Current) }]))
}

fn hear_disks(coordinator: &mut Coordinator) {
    HOSTS.into_iter().for_each(|host| coordinator.hear_disk(host, &[], holdings(&[manifest(2, 50)])));
}

fn cancel(run: RunId, after: Ticket) -> Command {
    Command::Cancel { run, reason: "lunch".into(), after }
}

fn resumption(copies: Option<u32>, after: Ticket) -> Command {
    let settings = SettingsPatch { copies, ..SettingsPatch::default() };
    Command::Resume { run: HISTORY.run, settings, recompute: false, dead: Vec::new(), after }
}

fn deletion(coordinator: &Coordinator) -> Command {
    Command::Delete { run: HISTORY.run, after: coordinator.record.runs.decisions(HISTORY.run).ticket(1) }
}

fn at_first() -> Ticket {
    Ticket::new(Decisions::default().heads(), 0)
}

fn ticket(coordinator: &Coordinator, random: u32) -> Ticket {
    Ticket::new(coordinator.record.runs.decisions(HISTORY.run).heads(), random)
}

fn submission(after: Option<Ticket>) -> Command {
    let (scenario, settings) = Default::default();
    Command::Submit {
        history: HISTORY,
        scenario,
        settings,
        leaves_copies: false,
        first_tried_under: None,
        after,
    }
}

/// As the saving of its job's first manifest would.
fn carry_out(coordinator: &mut Coordinator) {
    let (run, mut entry) = (HISTORY.run, coordinator.record.entry(HISTORY.run).unwrap().clone());
    entry.outcome = Outcome::Running;
    let settings = Settings { copies: 3, ..Settings::default() };
    assert!(coordinator.end_job(run).unwrap().carry_out_command(&mut entry.decisions, &settings));
    coordinator.record.decide(entry);
}

/// With the revision that the register must hold before it is told.
fn refusal(coordinator: &mut Coordinator, command: Command) -> Option<(u64, Refusal)> {
    coordinator.command(Duration::ZERO, 1, command, &mut Recorder::new("a".into()));
    coordinator.answers.pop().and_then(|(revision, _, result)| Some((revision, result.err()?)))
}

#[test]
fn a_run_is_denied_only_once_a_write_has_shown_that_no_successor_has_taken_it() {
    for command in [cancel(RunId(8), at_first()), Command::Delete { run: RunId(8), after: at_first() }] {
        let refused = refusal(&mut coordinator(Outcome::Running), command);
        assert_eq!(refused, Some((10, Refusal::UnknownRun(RunId(8)))));
    }
}

#[test]
fn a_deletion_is_adopted_only_if_it_had_seen_the_submission_and_every_command() {
    let deletes = |change: &dyn Fn(&mut Coordinator)| {
        let mut here = coordinator(cancelled());
        let witness = Witness::of(here.record.entry(HISTORY.run).unwrap());
        change(&mut here);
        let is_refused = refusal(&mut here, Command::AdoptDeletion(witness)).is_some();
        assert_ne!(is_refused, here.record.runs.is_deleted(HISTORY.run));
        !is_refused
    };
    let rewrite = |here: &mut Coordinator, change: fn(&mut Entry)| {
        let mut entry = here.record.entry(HISTORY.run).unwrap().clone();
        change(&mut entry);
        here.record.decide(entry);
    };
    assert!(deletes(&|_| {}));
    assert!(deletes(&|here| rewrite(here, |it| it.outcome = Outcome::Running)));
    assert!(!deletes(&|here| rewrite(here, |it| it.submitted += 1)));
    assert!(!deletes(&|here| rewrite(here, |it| it.history.scenario += 1)));
    assert!(!deletes(&|here| rewrite(here, |it| {
        it.detail =
            tidewarp_catalog::Detail::Kept { retention: tidewarp_catalog::Retention::Held, patience: None };
    })));
    assert!(!deletes(&|here| _ = refusal(here, resumption(Some(3), at_first()))));
    assert!(!deletes(&|here| here.record.census = Census::Incomplete { unheard: ["c".into()].into() }));
}

#[test]
fn a_command_that_changes_nothing_keeps_a_run_from_a_deletion_that_had_not_seen_it_and_overtakes_nothing() {
    let commands: [fn(u32) -> Command; 4] = [
        |_| submission(None),
        |random| submission(Some(Ticket::new(at_first().heads(), random))),
        |random| resumption(None, Ticket::new(at_first().heads(), random)),
        |random| resumption(None, Ticket::new(Heads::UNKNOWN, random)),
    ];
    let witness = |here: &Coordinator| Witness::of(here.record.entry(HISTORY.run).unwrap());
    for (command, outcome) in
        commands.into_iter().flat_map(|it| [(it, Outcome::Finished), (it, Outcome::Running)])
    {
        let mut here = coordinator(outcome);
        for random in 0..1100 {
            let unaware = Command::AdoptDeletion(witness(&here));
            assert_eq!(refusal(&mut here, command(random)), None);
            assert_eq!(refusal(&mut here, unaware).unwrap().1, Refusal::Overtaken(HISTORY.run));
            // As its confirmation would.
            here.repeats.clear();
            assert!(random > 900 || witness(&here).covers(here.record.entry(HISTORY.run).unwrap()));
        }
        assert!(here.record.encode().len() < 20 << 10);
        assert_eq!(
            refusal(&mut here, cancel(HISTORY.run, Ticket::new(Heads::UNKNOWN, 1))).unwrap().1,
            Refusal::Overtaken(HISTORY.run)
        );
        refusal(&mut here, cancel(HISTORY.run, at_first()));
        assert!(here.record.runs.decisions(HISTORY.run).cancel().is_some());
    }
}

#[test]
fn tries_of_a_submission_leave_one_reminder_until_one_of_them_succeeds() {
    let mut here = coordinator(Outcome::Finished);
    for reminders in 1..=2 {
        (0..3).for_each(|_| assert_eq!(refusal(&mut here, submission(None)), None));
        assert_eq!(here.record.runs.decisions(HISTORY.run).count(), reminders);
        let mut written = heartbeat();
        let position = tidewarp_catalog::Position { lineage: epoch(2).lineage, revision: 99, term: 0 };
        (written.catalog.position, written.catalog.unwritten) = (Some(position), Some(Vec::new()));
        for host in HOSTS {
            here.roster.hear(
                Duration::ZERO,
                &host.into(),
                written.clone(),
                Some(holdings(&[manifest(2, 50)])),
            );
        }
        here.answer_confirmations(Duration::from_secs(2));
        assert_eq!(Vec::from_iter(here.answers.drain(..).map(|it| it.2)), [Ok(()), Ok(()), Ok(())]);
    }
}

#[test]
fn a_large_cluster_keeps_a_third_copy_unless_it_is_told_how_many() {
    let has_three = |(machines, leaves_copies): (usize, bool)| {
        let (mut coordinator, (scenario, settings)) = (in_office(record_with(&[])), Default::default());
        coordinator.roster.expect(&(HOSTS.len()..machines).map(|it| it.to_string().into()).collect());
        refusal(
            &mut coordinator,
            Command::Submit {
                history: HISTORY,
                scenario,
                settings,
                leaves_copies,
                first_tried_under: None,
                after: None,
            },
        );
        let settings = Settings { copies: 3, ..Settings::default() };
        coordinator.jobs[&HISTORY.run].is_doing(&Intent::Submit {
            scenario: Default::default(),
            settings,
            standing: Standing::Current,
        })
    };
    assert_eq!([(200, true), (201, true), (201, false)].map(has_three), [false, true, false]);
}

#[test]
fn a_resumption_is_refused_if_a_cancel_has_come_since_its_client_looked() {
    let (mut coordinator, run) = (coordinator(Outcome::Running), HISTORY.run);
    let resume = |after| resumption(None, after);
    assert_eq!(refusal(&mut coordinator, cancel(run, at_first())), None);
    assert_eq!(refusal(&mut coordinator, resume(at_first())).unwrap().1, Refusal::Overtaken(run));
    let seen = ticket(&coordinator, 1);
    assert_eq!(refusal(&mut coordinator, resume(seen)), None);
    // The cancel holds until the resumption is carried out, and a repeat of it does not disturb that.
    assert_eq!(refusal(&mut coordinator, cancel(run, at_first())), None);
    carry_out(&mut coordinator);
    assert_eq!(refusal(&mut coordinator, cancel(run, at_first())).unwrap().1, Refusal::Overtaken(run));
}

#[test]
fn a_cancel_is_no_repeat_of_one_that_came_before_it() {
    let is_new = |has_new_ticket: bool| {
        let mut coordinator = coordinator(Outcome::Running);
        refusal(&mut coordinator, cancel(HISTORY.run, at_first()));
        let seen = ticket(&coordinator, 1);
        refusal(&mut coordinator, cancel(HISTORY.run, if has_new_ticket { seen } else { at_first() }));
        refusal(&mut coordinator, resumption(None, seen)).is_some()
    };
    assert_eq!([false, true].map(is_new), [false, true]);
}

#[test]
fn a_submission_that_waits_for_the_disks_is_not_confirmed_by_its_runs_deletion() {
    let mut coordinator = coordinator(cancelled());
    assert_eq!(refusal(&mut coordinator, submission(None)), None);
    let deletion = deletion(&coordinator);
    assert_eq!(refusal(&mut coordinator, deletion), None);
    coordinator.answer_confirmations(Duration::ZERO);
    assert_eq!(coordinator.answers, [(coordinator.record.revision, 1, Err(Refusal::Deleted(HISTORY.run)))]);
}

#[test]
fn submissions_get_their_epochs_in_the_order_of_their_coming() {
    let (mut coordinator, mut outbox) = (coordinator(Outcome::Finished), Recorder::new("a".into()));
    hear_disks(&mut coordinator);
    let (runs, ms) = ([200, 100, 300].map(RunId), Duration::from_millis);
    for (at, run) in (0..).zip(runs) {
        let (scenario, settings) = Default::default();
        let submit = Command::Submit {
            history: HistoryId { run, ..HISTORY },
            scenario,
            settings,
            leaves_copies: false,
            first_tried_under: None,
            after: None,
        };
        coordinator.command(ms(at), at, submit, &mut outbox);
    }
    for _ in runs {
        coordinator.advance(ms(5), &coordinator.record.clone(), false, &mut outbox);
    }
    assert_eq!(runs.map(|run| coordinator.jobs[&run].stage.epoch()), [3, 4, 5].map(|it| Some(epoch(it))));
}

#[test]
fn a_successor_waits_for_the_unlisted_machines_that_its_predecessor_heard() {
    let (mut first, mut outbox) = (coordinator(Outcome::Running), Recorder::new("a".into()));
    let hear_guest =
        |it: &mut Coordinator| it.roster.hear(Duration::ZERO, &"guest".into(), heartbeat(), None);
    hear_guest(&mut first);
    first.review(Duration::ZERO);

    let mut second = in_office(first.record.clone());
    let mut has_begun = |it: &mut Coordinator| {
        it.advance(Duration::ZERO, &first.record, false, &mut outbox);
        it.jobs[&HISTORY.run].stage.epoch().is_some()
    };
    hear_disks(&mut second);
    assert!(!has_begun(&mut second));
    hear_guest(&mut second);
    assert!(has_begun(&mut second));
}

#[test]
fn a_run_is_called_unfinished_only_once_a_write_has_shown_that_no_successor_has_stopped_it() {
    let refused =
        refusal(&mut coordinator(Outcome::Running), Command::Delete { run: HISTORY.run, after: at_first() });
    assert_eq!(refused, Some((10, Refusal::Unfinished(HISTORY.run))));
}

#[test]
fn a_ticket_that_no_agent_gave_lifts_no_cancel() {
    let mut coordinator = coordinator(Outcome::Running);
    refusal(&mut coordinator, cancel(HISTORY.run, at_first()));
    for ticket in [0, u64::MAX, ticket(&coordinator, 1).0 ^ 1 << 32].map(Ticket) {
        let (_, refused) = refusal(&mut coordinator, resumption(None, ticket)).unwrap();
        assert_eq!(refused, Refusal::Overtaken(HISTORY.run));
    }
}

#[test]
fn a_second_resumption_waits_for_the_first() {
    let (mut coordinator, mut outbox) = (coordinator(cancelled()), Recorder::new("a".into()));
    for (request, copies) in [(1, None), (2, Some(3))] {
        let command = resumption(copies, ticket(&coordinator, 1));
        coordinator.command(Duration::ZERO, request, command, &mut outbox);
    }
    assert!(matches!(coordinator.answers[..], [(_, 2, Err(Refusal::NotYet(_)))]));
    assert_eq!(coordinator.requests, [(HISTORY.run, 1)]);
}

#[test]
fn a_submission_that_has_its_entry_is_not_refused_for_a_cancel() {
    let mut coordinator = in_office(record_with(&[]));
    refusal(&mut coordinator, submission(None));
    coordinator.record.decide(entry(&manifest(2, 0), Standing::Current));
    assert_eq!(refusal(&mut coordinator, cancel(HISTORY.run, at_first())), None);
    assert_eq!(coordinator.confirmations.len(), 2);
}

#[test]
fn of_two_resumptions_with_one_ticket_the_second_is_refused_unless_it_asks_for_the_same() {
    let mut coordinator = coordinator(cancelled());
    let resume = |copies, random| resumption(Some(copies), Ticket::new(at_first().heads(), random));
    for is_carried_out in [false, true] {
        for (copies, random) in [(3, 1), (3, 1), (3, 2)] {
            assert_eq!(refusal(&mut coordinator, resume(copies, random)), None);
        }
        assert_eq!(refusal(&mut coordinator, resume(2, 3)).unwrap().1, Refusal::Overtaken(HISTORY.run));
        if !is_carried_out {
            carry_out(&mut coordinator);
        }
    }
    let patch = &SettingsPatch { copies: Some(3), ..SettingsPatch::default() };
    let first = Ticket::new(at_first().heads(), 1).id_for(&Resumption { patch, recompute: false });
    assert!(coordinator.record.runs.decisions(HISTORY.run).has_done(first));
}

#[test]
fn a_resumption_that_asks_for_what_is_under_way_still_overtakes_an_earlier_one() {
    let mut coordinator = coordinator(cancelled());
    refusal(&mut coordinator, resumption(Some(3), at_first()));
    let [held_up, later] = [1, 2].map(|it| ticket(&coordinator, it));
    assert_eq!(refusal(&mut coordinator, resumption(Some(3), later)), None);
    carry_out(&mut coordinator);
    let (_, refused) = refusal(&mut coordinator, resumption(Some(2), held_up)).unwrap();
    assert_eq!(refused, Refusal::Overtaken(HISTORY.run));
}

#[test]
fn a_successor_counts_the_runs_that_are_going_before_any_job_advances() {
    let going = Entry { turn: tidewarp_catalog::Turn::Started, ..entry(&manifest(2, 50), Standing::Current) };
    let mut record = record_with(&[going]);
    record.floor = record.revision;
    let (mut coordinator, mut outbox) = (in_office(record.clone()), Recorder::new("a".into()));
    coordinator.advance(Duration::ZERO, &record, false, &mut outbox);
    assert!(!coordinator.replication.is_whole);
    coordinator.take_whole_copy();
    refusal(&mut coordinator, resumption(None, at_first()));
    coordinator.advance(Duration::ZERO, &record, false, &mut outbox);
    assert_eq!(coordinator.queue.turn(HISTORY.run), tidewarp_catalog::Turn::Started);
}

#[test]
fn a_submission_that_was_called_off_begins_only_for_a_client_that_has_seen_the_cancel() {
    let lifts: [fn(Ticket) -> Command; 2] = [|it| submission(Some(it)), |it| resumption(None, it)];
    for lift in lifts {
        let mut coordinator = in_office(record_with(&[]));
        refusal(&mut coordinator, submission(None));
        refusal(&mut coordinator, cancel(HISTORY.run, at_first()));
        refusal(&mut coordinator, lift(at_first()));
        let (_, refused) = refusal(&mut coordinator, submission(None)).unwrap();
        assert_eq!(refused, Refusal::Stopped(StopReason::Cancelled("lunch".into())));
        let seen = ticket(&coordinator, 1);
        refusal(&mut coordinator, lift(seen));
        coordinator.answers.clear();
        assert_eq!(refusal(&mut coordinator, submission(None)), None);
        assert!(coordinator.jobs[&HISTORY.run].is_submission());
    }
}

#[test]
fn a_run_that_has_had_too_many_commands_can_still_be_cancelled_and_grows_no_more() {
    let mut worn = entry(&manifest(2, 50), Standing::Current);
    for random in 0..MOST_COMMANDS as u32 {
        let id = Ticket(random.into()).id_for(&());
        worn.decisions.enter_resumption(id, false, Default::default());
        worn.decisions.carry_out(id, None);
    }
    let mut coordinator = in_office(record_with(&[worn]));
    for random in 0..3 {
        let now = ticket(&coordinator, random);
        assert_eq!(refusal(&mut coordinator, cancel(HISTORY.run, now)), None);
    }
    let now = ticket(&coordinator, 9);
    assert!(matches!(refusal(&mut coordinator, resumption(None, now)), Some((_, Refusal::BadInput(_)))));
    assert_eq!(coordinator.record.runs.decisions(HISTORY.run).count(), MOST_COMMANDS + 1);
    assert!(coordinator.record.encode().len() < 100 << 10);
}

#[test]
fn a_finished_run_ages_however_often_it_is_cancelled() {
    let mut coordinator = coordinator(Outcome::Finished);
    coordinator.expiry = crate::expiry::Expiry::new(Some(Duration::from_secs(10)));
    for second in 0..=10 {
        let now = ticket(&coordinator, 1);
        refusal(&mut coordinator, cancel(HISTORY.run, now));
        coordinator.expire(Duration::from_secs(second));
    }
    assert!(coordinator.record.runs.is_deleted(HISTORY.run));
}

fn patching(coordinator: &Coordinator, settings: SettingsPatch) -> Command {
    let after = ticket(coordinator, 1);
    Command::Resume { run: HISTORY.run, settings, recompute: false, dead: Vec::new(), after }
}

fn holding(coordinator: &Coordinator, is_held: bool) -> Command {
    patching(coordinator, SettingsPatch { held: Some(is_held), ..SettingsPatch::default() })
}

#[test]
fn a_deletion_is_refused_if_any_command_has_come_since_its_client_looked() {
    let commands: [fn(&Coordinator) -> Command; 4] = [
        |it| holding(it, true),
        |it| resumption(None, ticket(it, 1)),
        |it| cancel(HISTORY.run, ticket(it, 1)),
        |_| submission(None),
    ];
    for command in commands {
        let mut coordinator = coordinator(Outcome::Finished);
        let (held_up, later) = (deletion(&coordinator), command(&coordinator));
        assert_eq!(refusal(&mut coordinator, later), None);
        coordinator.end_job(HISTORY.run);
        coordinator.requests.clear();
        assert_eq!(refusal(&mut coordinator, held_up.clone()).unwrap().1, Refusal::Overtaken(HISTORY.run));
        for deletion in [deletion(&coordinator), held_up] {
            assert_eq!(refusal(&mut coordinator, deletion), None);
            assert!(coordinator.record.runs.is_deleted(HISTORY.run));
        }
    }
}

#[test]
fn a_hold_that_has_failed_spares_its_run_until_it_is_withdrawn() {
    type Give = fn(&Coordinator) -> Command;
    let expires_after = |failures: &[Give]| {
        let mut coordinator = coordinator(Outcome::Finished);
        coordinator.expiry = crate::expiry::Expiry::new(Some(Duration::from_secs(10)));
        for command in failures {
            let command = command(&coordinator);
            refusal(&mut coordinator, command);
            coordinator.end_job(HISTORY.run);
        }
        (0..=20).for_each(|second| coordinator.expire(Duration::from_secs(second)));
        coordinator.record.runs.is_deleted(HISTORY.run)
    };
    let [hold, release, copy, stop]: [Give; 4] = [
        |it| holding(it, true),
        |it| holding(it, false),
        |it| resumption(Some(9), ticket(it, 1)),
        |it| cancel(HISTORY.run, ticket(it, 1)),
    ];
    assert!(
        expires_after(&[copy]) && expires_after(&[hold, release]) && expires_after(&[hold, release, stop])
    );
    assert!(
        !expires_after(&[hold]) && !expires_after(&[hold, copy, stop]) && !expires_after(&[release, hold])
    );
}

#[test]
fn a_resumption_that_has_taken_effect_is_not_refused_for_a_cancel() {
    let mut coordinator = coordinator(cancelled());
    let resumption = resumption(Some(3), at_first());
    refusal(&mut coordinator, resumption.clone());
    let saved = Entry { outcome: Outcome::Running, ..coordinator.record.entry(HISTORY.run).unwrap().clone() };
    let event = crate::context::JobEvent::Saved(saved, Settings { copies: 3, ..Settings::default() }.into());
    coordinator.apply(Duration::ZERO, HISTORY.run, event, &mut Recorder::new("a".into()));
    let seen = ticket(&coordinator, 1);
    assert_eq!(refusal(&mut coordinator, cancel(HISTORY.run, seen)), None);
    assert_eq!(refusal(&mut coordinator, resumption), None);
    assert_eq!(coordinator.confirmations.len(), 3);
    assert!(coordinator.record.runs.decisions(HISTORY.run).cancel().is_some());
}

#[test]
fn a_run_that_only_its_manifests_tell_of_has_an_epoch_though_it_is_not_its_turn() {
    let mut going = entry(&manifest(2, 50), Standing::Current);
    (going.history.run, going.turn) = (RunId(8), tidewarp_catalog::Turn::Started);
    let mut coordinator = in_office(record_with(&[going, Entry::found(&manifest(2, 0).summary())]));
    coordinator.serve_queue(Duration::ZERO);
    assert_eq!(coordinator.queue.turn(HISTORY.run), tidewarp_catalog::Turn::Queued);
    assert!(coordinator.jobs.contains_key(&HISTORY.run));
}

#[test]
fn a_hold_that_comes_with_too_many_copies_is_entered_all_the_same() {
    for held in [None, Some(true)] {
        let mut coordinator = coordinator(Outcome::Running);
        let command =
            patching(&coordinator, SettingsPatch { held, copies: Some(9), ..SettingsPatch::default() });
        assert_eq!(refusal(&mut coordinator, command).is_some(), held.is_none());
        assert_eq!(coordinator.record.runs.decisions(HISTORY.run).awaits_hold(), held.is_some());
    }
}

#[test]
fn a_command_needs_most_of_etcds_hosts_even_if_the_coordinator_reaches_fewer() {
    let is_confirmed = |machines: [&str; 2]| {
        let (mut coordinator, later) = (coordinator(Outcome::Running), Duration::from_secs(2));
        coordinator.note_voters(HOSTS.map(Into::into).into());
        refusal(&mut coordinator, cancel(HISTORY.run, at_first()));
        let mut written = heartbeat();
        written.catalog.position =
            Some(tidewarp_catalog::Position { lineage: epoch(2).lineage, revision: 99, term: 0 });
        written.catalog.unwritten = Some(Vec::new());
        machines
            .into_iter()
            .for_each(|it| coordinator.roster.hear(Duration::ZERO, &it.into(), written.clone(), None));
        coordinator.answer_confirmations(later);
        coordinator.answers == [(0, 1, Ok(()))]
    };
    assert_eq!([["a", "guest"], ["a", "b"]].map(is_confirmed), [false, true]);
}

#[test]
fn a_guest_that_is_only_being_stopped_still_belongs() {
    let (mut coordinator, guest, now) = (coordinator(cancelled()), "guest".into(), timing::BRIEF_GRACE);
    hear_disks(&mut coordinator);
    coordinator.hear_disk("guest", &[], holdings(&[]));
    coordinator.review(now);
    let leaving = AgentHeartbeat { draining: Some(Draining::default()), ..heartbeat() };
    coordinator.roster.hear(now, &guest, leaving, None);
    assert_eq!(coordinator.judge_drain(now, &guest), Some(DrainVerdict::Drained));
    assert!(coordinator.record.runs.guest(&guest).belongs());
}

#[test]
fn a_guest_is_drained_only_once_most_hosts_have_saved_that_it_leaves() {
    use tidewarp_catalog::{Position, Report};

    let (mut coordinator, guest, now) = (coordinator(cancelled()), "guest".into(), timing::BRIEF_GRACE);
    hear_disks(&mut coordinator);
    coordinator.hear_disk("guest", &[], holdings(&[]));
    coordinator.review(now);
    assert!(coordinator.record.runs.guest(&guest).belongs());
    let leaving = AgentHeartbeat {
        draining: Some(Draining { is_for_good: true, ..Draining::default() }),
        ..heartbeat()
    };
    coordinator.roster.hear(now, &guest, leaving, None);
    for host in &HOSTS[..2] {
        assert_eq!(coordinator.judge_drain(now, &guest), Some(DrainVerdict::Waiting(DrainWait::Departure)));
        let record = coordinator.record.clone();
        coordinator.take_recorded(&record, &mut Recorder::new("a".into()));
        let position = Some(Position { lineage: record.lineage(), revision: record.revision, term: 0 });
        let catalog = Report { position, unwritten: Some(Vec::new()), ..Report::default() };
        coordinator.roster.hear(now, &(*host).into(), AgentHeartbeat { catalog, ..heartbeat() }, None);
    }
    assert_eq!(coordinator.judge_drain(now, &guest), Some(DrainVerdict::Drained));
}

#[test]
fn every_final_answer_waits_for_a_write_that_was_made_after_its_request() {
    let HistoryId { run, scenario } = HISTORY;
    let mut rival = submission(None);
    if let Command::Submit { history, .. } = &mut rival {
        history.scenario = scenario + 1;
    }
    let requests = [
        (true, resumption(None, at_first())),
        (true, cancel(run, at_first())),
        (true, submission(None)),
        (true, Command::Remind { run, after: at_first() }),
        (false, rival),
        (false, resumption(Some(0), at_first())),
        (false, Command::Retire(vec!["stranger".into()])),
    ];
    for (is_deleted, command) in requests {
        let mut here = coordinator(cancelled());
        if is_deleted {
            let deletion = deletion(&here);
            refusal(&mut here, deletion);
        }
        let written = here.record.revision;
        let (awaited, refused) = refusal(&mut here, command).unwrap();
        assert!(awaited > written && !matches!(refused, Refusal::NotYet(_)), "{refused}");
    }
}

#[test]
fn a_reminder_keeps_a_cancelled_run_from_a_deletion_and_leaves_it_cancelled() {
    let (mut here, run) = (coordinator(Outcome::Running), HISTORY.run);
    refusal(&mut here, cancel(run, at_first()));
    let (before, seen) = (here.record.entry(run).unwrap().clone(), ticket(&here, 1));
    assert_eq!(refusal(&mut here, Command::Remind { run, after: seen }), None);
    let after = here.record.entry(run).unwrap();
    assert!(!Witness::of(&before).covers(after));
    assert_eq!((&after.outcome, after.decisions.heads()), (&before.outcome, seen.heads()));
}

#[test]
fn a_plain_resumption_overtakes_nothing_though_the_last_one_has_failed() {
    let mut here = coordinator(Outcome::Running);
    hear_disks(&mut here);
    assert_eq!(refusal(&mut here, resumption(Some(3), at_first())), None);
    here.end_job(HISTORY.run).unwrap();
    here.requests.clear();
    let (seen, plain) = (ticket(&here, 1), resumption(None, ticket(&here, 2)));
    assert_eq!(refusal(&mut here, plain), None);
    assert_eq!(ticket(&here, 1), seen);
}
