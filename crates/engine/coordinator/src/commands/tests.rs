use tidewarp_fixtures::{HISTORY, HOSTS, cancelled, entry, epoch, heartbeat, manifest};

use super::*;
use crate::fixtures::{Recorder, holdings, in_office, record_with};

fn coordinator(outcome: Outcome) -> Coordinator {
    in_office(record_with(&[Entry { outcome, ..entry(&manifest(2, 50), Standing::Current) }]))
}

fn hear_disks(coordinator: &mut Coordinator) {
    HOSTS.into_iter().for_each(|host| coordinator.hear_disk(host, &[], holdings(&[manifest(2, 50)])));
}

fn cancel(run: RunId, after: Stamp) -> Command {
    Command::Cancel { run, reason: "lunch".into(), after }
}

/// With the revision that the register must hold before it is told.
fn refusal(coordinator: &mut Coordinator, command: Command) -> Option<(u64, Refusal)> {
    coordinator.command(Duration::ZERO, 1, command, &mut Recorder::new("a".into()));
    coordinator.answers.pop().and_then(|(revision, _, result)| Some((revision, result.err()?)))
}

#[test]
fn a_run_is_denied_only_once_a_write_has_shown_that_no_successor_has_taken_it() {
    for command in [cancel(RunId(8), 9), Command::Delete { run: RunId(8) }] {
        let refused = refusal(&mut coordinator(Outcome::Running), command);
        assert_eq!(refused, Some((10, Refusal::UnknownRun(RunId(8)))));
    }
}

#[test]
fn a_resumption_is_refused_if_a_cancel_has_come_since_its_client_looked() {
    let (mut coordinator, run) = (coordinator(Outcome::Running), HISTORY.run);
    let resume = |after| Command::Resume { run, settings: None, recompute: false, dead: Vec::new(), after };
    assert_eq!(refusal(&mut coordinator, cancel(run, 20)), None);
    assert_eq!(refusal(&mut coordinator, resume(20)).unwrap().1, Refusal::Overtaken(run));
    let seen = coordinator.record.clock;
    assert_eq!(refusal(&mut coordinator, resume(seen)), None);
    assert_eq!(refusal(&mut coordinator, cancel(run, 20)).unwrap().1, Refusal::Overtaken(run));
}

#[test]
fn a_cancel_is_no_repeat_of_one_that_came_before_it() {
    let is_new = |is_dated_again| {
        let mut coordinator = coordinator(Outcome::Running);
        refusal(&mut coordinator, cancel(HISTORY.run, 20));
        let seen = coordinator.record.clock;
        refusal(&mut coordinator, cancel(HISTORY.run, if is_dated_again { seen } else { 20 }));
        coordinator.record.entry(HISTORY.run).unwrap().cancels.are_newer_than(seen)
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
