use tidewarp_checkpoint::Cancels;
use tidewarp_checkpoint::{Lineage, Manifest};
use tidewarp_fixtures::{HISTORY, HOSTS, cancelled, config, epoch, heartbeat, manifest};
use tidewarp_messages::{HeldManifest, HoldingsUpdate, RunHoldings};

use super::*;
use crate::Record;
use crate::fixtures::Recorder;
use crate::fixtures::entry;

/// It has just taken over a record that was written for other builds, and so shows no cancels.
fn coordinator(outcome: Outcome) -> Coordinator {
    let runs = vec![Entry { outcome, ..entry(&manifest(2, 50), Standing::Current) }];
    let record = Record { census: Census::Complete, epoch: epoch(2), revision: 9, runs, ..Record::default() };
    Coordinator::new(Duration::ZERO, &config(), record, None, &mut Recorder::new("a".into()))
}

fn hear_disks(coordinator: &mut Coordinator, cancels: Cancels) {
    hear_some_disks(coordinator, &HOSTS, cancels);
}

fn hear_some_disks(coordinator: &mut Coordinator, hosts: &[&str], cancels: Cancels) {
    let summary = Manifest { cancels, ..manifest(2, 50) }.summary();
    let manifests = vec![HeldManifest { summary, copysets: 1, own_copysets: Default::default() }];
    let runs = vec![(HISTORY.run, RunHoldings { manifests, losses: 0, is_unreadable: false })];
    let (writing, members, tombstones) = Default::default();
    let update = HoldingsUpdate { since: 0, version: 1, runs, writing, members, tombstones };
    for &host in hosts {
        coordinator.roster.hear(Duration::ZERO, &host.into(), heartbeat(), Some(update.clone()));
    }
}

fn seen_at(revision: u64) -> CancelsSeen {
    Cancels::default().seen_at(epoch(2).lineage, revision)
}

fn cancel(run: RunId, revision: u64) -> Command {
    Command::Cancel { run, reason: "lunch".into(), after: seen_at(revision) }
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
fn a_late_resumption_waits_for_the_disks_that_may_show_a_cancel() {
    let (mut coordinator, mut cancels, run) = (coordinator(cancelled()), Cancels::default(), HISTORY.run);
    let resume =
        || Command::Resume { run, settings: None, recompute: false, dead: Vec::new(), after: seen_at(4) };
    assert_eq!(refusal(&mut coordinator, resume()), Some((9, disks_unheard())));
    cancels.add(epoch(2).lineage, 5);
    hear_disks(&mut coordinator, cancels);
    assert_eq!(refusal(&mut coordinator, resume()), Some((10, Refusal::Overtaken(run))));
}

#[test]
fn a_cancel_is_no_repeat_of_one_that_may_have_come_before_it() {
    let stays_cancelled = |dated_under| {
        let (mut coordinator, earlier) = (coordinator(cancelled()), Lineage(5));
        coordinator.record.runs[0].cancels.add(earlier, 24);
        let mut resumed = coordinator.record.runs[0].cancels.clone();
        resumed.lift(earlier, earlier);
        let after = Cancels::default().seen_at(dated_under, 0);
        refusal(&mut coordinator, Command::Cancel { run: HISTORY.run, reason: "lunch".into(), after });
        resumed.merge(&coordinator.record.runs[0].cancels, epoch(2).lineage);
        resumed.is_in_force()
    };
    assert_eq!([Lineage(5), Lineage(6)].map(stays_cancelled), [false, true]);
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
    assert_eq!(coordinator.answers, [(10, 1, Err(Refusal::Deleted(HISTORY.run)))]);
}

#[test]
fn submissions_get_their_epochs_in_the_order_of_their_coming() {
    let (mut coordinator, mut outbox) = (coordinator(Outcome::Finished), Recorder::new("a".into()));
    hear_disks(&mut coordinator, Cancels::default());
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

    let mut second = Coordinator::new(Duration::ZERO, &config(), first.record.clone(), None, &mut outbox);
    let mut has_begun = |it: &mut Coordinator| {
        it.advance(Duration::ZERO, &first.record, false, &mut outbox);
        it.jobs[&HISTORY.run].stage.epoch().is_some()
    };
    hear_disks(&mut second, Cancels::default());
    assert!(!has_begun(&mut second));
    hear_guest(&mut second);
    assert!(has_begun(&mut second));
}
