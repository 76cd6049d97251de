use tidewarp_fixtures::{HISTORY, HOSTS, cancelled, entry, epoch, heartbeat, manifest};

use super::*;
use crate::fixtures::{Recorder, holdings, in_office, record_with};

fn coordinator(outcome: Outcome) -> Coordinator {
    in_office(record_with(&[Entry { outcome, ..entry(&manifest(2, 50), Standing::Current) }]))
}

fn hear_disks(coordinator: &mut Coordinator) {
    HOSTS.into_iter().for_each(|host| coordinator.hear_disk(host, &[], holdings(&[manifest(2, 50)])));
}

fn cancel(run: RunId, after: Date) -> Command {
    Command::Cancel { run, reason: "lunch".into(), after }
}

fn resumption(copies: Option<u32>, settings_as_of: Option<Stamp>, after: Date) -> Command {
    let settings = copies.map(|copies| Settings { copies, ..Settings::default() });
    Command::Resume { run: HISTORY.run, settings, settings_as_of, recompute: false, dead: Vec::new(), after }
}

fn at_first() -> Date {
    record_with(&[]).date()
}

/// With the revision that the register must hold before it is told.
fn refusal(coordinator: &mut Coordinator, command: Command) -> Option<(u64, Refusal)> {
    coordinator.command(Duration::ZERO, 1, command, &mut Recorder::new("a".into()));
    coordinator.answers.pop().and_then(|(revision, _, result)| Some((revision, result.err()?)))
}

#[test]
fn a_run_is_denied_only_once_a_write_has_shown_that_no_successor_has_taken_it() {
    for command in [cancel(RunId(8), at_first()), Command::Delete { run: RunId(8) }] {
        let refused = refusal(&mut coordinator(Outcome::Running), command);
        assert_eq!(refused, Some((10, Refusal::UnknownRun(RunId(8)))));
    }
}

#[test]
fn a_resumption_is_refused_if_a_cancel_has_come_since_its_client_looked() {
    let (mut coordinator, run) = (coordinator(Outcome::Running), HISTORY.run);
    let resume = |after| resumption(None, None, after);
    assert_eq!(refusal(&mut coordinator, cancel(run, at_first())), None);
    assert_eq!(refusal(&mut coordinator, resume(at_first())).unwrap().1, Refusal::Overtaken(run));
    let seen = coordinator.record.date();
    assert_eq!(refusal(&mut coordinator, resume(seen)), None);
    assert!(matches!(refusal(&mut coordinator, cancel(run, at_first())), Some((_, Refusal::NotYet(_)))));
    assert!(coordinator.jobs.contains_key(&run));
    let mut resumed = coordinator.record.entry(run).unwrap().clone();
    resumed.cancels.lift(seen, false, coordinator.record.lineage());
    coordinator.record.decide(resumed);
    assert_eq!(refusal(&mut coordinator, cancel(run, at_first())).unwrap().1, Refusal::Overtaken(run));
}

#[test]
fn a_cancel_is_no_repeat_of_one_that_came_before_it() {
    let is_new = |is_dated_again| {
        let mut coordinator = coordinator(Outcome::Running);
        refusal(&mut coordinator, cancel(HISTORY.run, at_first()));
        let seen = coordinator.record.date();
        refusal(&mut coordinator, cancel(HISTORY.run, if is_dated_again { seen } else { at_first() }));
        coordinator.record.entry(HISTORY.run).unwrap().cancels.are_newer_than(seen, epoch(2).lineage)
    };
    assert_eq!([false, true].map(is_new), [false, true]);
}

#[test]
fn a_submission_that_waits_for_the_disks_is_not_confirmed_by_its_runs_deletion() {
    let mut coordinator = coordinator(cancelled());
    let (scenario, settings) = Default::default();
    let repeat = Command::Submit { history: HISTORY, scenario, settings, first_tried_under: None };
    for command in [repeat, Command::Delete { run: HISTORY.run }] {
        assert_eq!(refusal(&mut coordinator, command), None);
    }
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
            first_tried_under: None,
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
    let refused = refusal(&mut coordinator(Outcome::Running), Command::Delete { run: HISTORY.run });
    assert_eq!(refused, Some((10, Refusal::Unfinished(HISTORY.run))));
}

#[test]
fn a_date_from_the_future_or_from_a_lost_record_lifts_no_cancel() {
    let mut coordinator = coordinator(Outcome::Running);
    refusal(&mut coordinator, cancel(HISTORY.run, at_first()));
    for date in [Date(at_first().0 + 1000), Date::new(tidewarp_checkpoint::Lineage(9), 1000), Date(u64::MAX)]
    {
        let (_, refused) = refusal(&mut coordinator, resumption(None, None, date)).unwrap();
        assert_eq!(refused, Refusal::Overtaken(HISTORY.run));
    }
}

#[test]
fn a_second_resumption_waits_for_the_first() {
    let (mut coordinator, mut outbox) = (coordinator(cancelled()), Recorder::new("a".into()));
    for (request, copies) in [(1, None), (2, Some(3))] {
        coordinator.command(Duration::ZERO, request, resumption(copies, None, at_first()), &mut outbox);
    }
    assert!(matches!(coordinator.answers[..], [(_, 2, Err(Refusal::NotYet(_)))]));
    assert_eq!(coordinator.requests, [(HISTORY.run, 1)]);
}

#[test]
fn a_patch_is_laid_again_over_settings_that_have_changed_since_they_were_read() {
    let is_put_off = |as_of| {
        let answer = refusal(&mut coordinator(cancelled()), resumption(Some(3), Some(as_of), at_first()));
        matches!(answer, Some((_, Refusal::NotYet(_))))
    };
    assert_eq!([1, 2].map(is_put_off), [true, false]);
}

#[test]
fn a_submission_that_has_its_entry_is_not_refused_for_a_cancel() {
    let (mut coordinator, (scenario, settings)) = (in_office(record_with(&[])), Default::default());
    refusal(
        &mut coordinator,
        Command::Submit { history: HISTORY, scenario, settings, first_tried_under: None },
    );
    coordinator.record.decide(entry(&manifest(2, 0), Standing::Current));
    assert_eq!(refusal(&mut coordinator, cancel(HISTORY.run, at_first())), None);
    assert_eq!(coordinator.confirmations.len(), 2);
}

#[test]
fn a_finished_run_ages_however_often_it_is_cancelled() {
    let mut coordinator = coordinator(Outcome::Finished);
    coordinator.expiry = crate::expiry::Expiry::new(Some(Duration::from_secs(10)));
    for second in 0..=10 {
        let now = coordinator.record.date();
        refusal(&mut coordinator, cancel(HISTORY.run, now));
        coordinator.expire(Duration::from_secs(second));
    }
    assert!(coordinator.record.runs.is_deleted(HISTORY.run));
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
fn a_guest_is_drained_only_once_most_hosts_have_saved_that_it_leaves() {
    use tidewarp_catalog::{Position, Report};
    use tidewarp_messages::{AgentHeartbeat, DrainVerdict, DrainWait, timing};

    let (mut coordinator, guest, now) = (coordinator(cancelled()), "guest".into(), timing::BRIEF_GRACE);
    hear_disks(&mut coordinator);
    coordinator.hear_disk("guest", &[], holdings(&[]));
    coordinator.review(now);
    assert!(coordinator.record.runs.guest(&guest).belongs());
    let leaving = AgentHeartbeat { draining: Some(Default::default()), ..heartbeat() };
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
