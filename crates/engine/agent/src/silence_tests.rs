//! What an agent makes of a worker that says nothing, and of a message that it cannot take.

use std::sync::Arc;
use std::time::Duration;

use tidewarp_catalog::Standing;
use tidewarp_checkpoint::{DiskSummary, HistoryId, RunId, Settings, Storage};
use tidewarp_coordinator::{Attempt, Census, Record};
use tidewarp_fixtures::{FINAL, Files, HISTORY, config, entry, epoch, manifest};
use tidewarp_messages::timing::TICK;
use tidewarp_messages::{Broadcast, Message, Pace, Poll, ToAgent, Tree, Work};
use tidewarp_model::{Call, LpId};

use super::local_workers::LocalWorkers;
use super::vigil::Finding;
use super::{Agent, Usage};
use crate::outbox::Outbox;
use crate::{AgentInput, AgentOutput, Saved};

/// Polls a worker that never answers and uses no core, and gives the complaint and its time.
fn complaint(
    worker_timeout: Duration,
    is_asleep: bool,
    lp: impl Fn(Duration) -> Option<LpId>,
) -> (String, Duration) {
    let call = |lp: Option<LpId>| Call { number: lp.unwrap_or(0), lp, is_long: false };
    complaint_of(worker_timeout, |now| Usage { is_asleep, call: call(lp(now)), ..Usage::default() })
}

fn complaint_of(worker_timeout: Duration, usage: impl Fn(Duration) -> Usage) -> (String, Duration) {
    complaint_beside(None, worker_timeout, usage)
}

fn complaint_beside(
    trials_share: Option<f32>,
    worker_timeout: Duration,
    usage: impl Fn(Duration) -> Usage,
) -> (String, Duration) {
    let (tree, outbox) = (Tree::new(["a".into()].into(), [vec![0]].into()), &mut Outbox::new("a".into()));
    let work = Work {
        model_version: Default::default(),
        scenario: manifest(1, 0).scenario.id,
        settings: Settings { worker_timeout, ..Settings::default() },
        gvt: 0,
        workers_per_machine: vec![1],
        owners: vec![0],
        sources: Vec::new(),
        workers_beside: Vec::new(),
        is_wary: true,
        most_bundles: 1,
    };
    let (mut now, pace) = (Duration::ZERO, Pace { step: 1, window: 1, slack: 0 });
    let mut workers = LocalWorkers::new(now, epoch(1), (&tree, 0), &[1], Arc::new(work), outbox);
    let poll = Poll {
        round: 1,
        gvt: 0,
        cut: None,
        moves: Vec::new(),
        measure: false,
        was_tick_clear: false,
        stop: None,
        pace,
        sent_us: 0,
    };
    workers.poll(now, Arc::new(poll), outbox);
    loop {
        now += TICK;
        assert!(now < Duration::from_secs(10_000), "it is waited for for ever");
        workers.keep_vigil(now, false, outbox);
        let usages = [(0, usage(now))].into();
        let looks = matches!(outbox.outputs.pop_back(), Some(AgentOutput::LookAtWorkers(_)));
        if looks {
            workers.note_headway(now, &usages);
            workers.excuse_waits(now, &usages);
            trials_share.into_iter().for_each(|share| workers.note_trial(share));
            if workers.look(now, usages, 1.0) == Some(Finding::Idle(0)) {
                return ("hardly running".into(), now);
            }
        }
        if let Some(reason) = workers.overdue(now) {
            return (reason, now);
        }
    }
}

#[test]
fn a_stopped_worker_is_found_within_a_second_however_long_the_timeout() {
    assert!(complaint(Duration::from_secs(3600), false, |_| None).1 < Duration::from_secs(1));
}

#[test]
fn a_worker_is_waited_for_while_it_prepares_its_input() {
    let usage =
        |now: Duration| Usage { is_asleep: true, is_preparing: now.as_secs() < 50, ..Usage::default() };
    assert!((51..=52).contains(&complaint_of(Duration::from_secs(2), usage).1.as_secs()));
}

#[test]
fn a_worker_whose_core_the_host_withholds_has_a_few_seconds() {
    let on_a_core = |had: fn(Duration) -> Duration| {
        complaint_of(Duration::from_secs(60), |now| Usage { core: Some((1, had(now))), ..Usage::default() }).1
    };
    assert_eq!([on_a_core(|now| now / 10), on_a_core(|now| now)].map(|time| time.as_secs()), [3, 0]);
}

fn in_line(cpu: Duration) -> Usage {
    Usage { cpu, is_runnable: true, ..Usage::default() }
}

#[test]
fn the_worker_timeout_does_not_count_waits_for_a_core() {
    for slowness in [1, 10, 100] {
        let ticks = |now: Duration| Duration::from_millis((now / slowness).as_millis() as u64 / 10 * 10);
        let share = 1.0 / slowness as f32;
        let (reason, time) = complaint_beside(Some(share), Duration::from_secs(2), |now| in_line(ticks(now)));
        assert_eq!(reason, "worker 0 does not answer");
        assert!((0.5..2.1).contains(&(time / slowness).as_secs_f32()), "{time:?} at a share of {share}");
    }
}

#[test]
fn a_worker_in_long_work_is_waited_for_while_it_computes_however_little_of_a_core_it_gets() {
    let (timeout, work) = (Duration::from_secs(2), Duration::from_secs(100));
    for slowness in [1, 100] {
        let usage = |now: Duration| Usage {
            call: Call { is_long: true, ..Call::default() },
            is_asleep: now > work,
            ..in_line(now.min(work) / slowness)
        };
        let (reason, time) = complaint_beside(Some(0.9), timeout, usage);
        assert_eq!(reason, "worker 0 does not answer");
        assert!((102..=103).contains(&time.as_secs()), "{time:?}");
    }
}

#[test]
fn a_worker_that_gets_no_core_is_replaced_at_once_only_if_a_trial_gets_one() {
    let complaint =
        |share| complaint_beside(Some(share), Duration::from_secs(10), |_| in_line(Duration::ZERO));
    assert_eq!([0.9, 0.02].map(|share| complaint(share).1.as_secs()), [0, 10]);
}

#[test]
fn a_handler_that_never_returns_is_named_by_its_lp() {
    let (reason, _) = complaint(Duration::from_secs(2), true, |_| Some(17));
    assert_eq!(reason, "worker 0 does not answer from the handler of LP 17");
}

#[test]
fn a_worker_is_waited_for_while_it_goes_on_from_one_lp_to_another() {
    let (reason, time) = complaint(Duration::from_secs(2), true, |now| Some(now.as_secs().min(100) as LpId));
    assert_eq!((&reason[..], time.as_secs()), ("worker 0 does not answer from the handler of LP 100", 102));
}

#[test]
fn so_it_is_while_it_goes_on_from_one_event_to_another_of_the_same_lp() {
    let usage = |now: Duration| Usage {
        call: Call { number: now.as_secs().min(100) as u32, lp: Some(7), is_long: false },
        ..in_line(now)
    };
    let (reason, time) = complaint_of(Duration::from_secs(2), usage);
    assert_eq!((&reason[..], time.as_secs()), ("worker 0 does not answer from the handler of LP 7", 102));
}

#[test]
fn so_it_is_if_the_timeout_is_shorter_than_a_vigil() {
    let lp = |now: Duration| Some(now.as_millis().min(5000) as LpId / 100);
    assert_eq!(complaint(Duration::from_millis(400), true, lp).1.as_secs(), 5);
}

#[test]
fn an_invalid_message_troubles_only_its_own_epoch() {
    let mut agent = Agent::new(config(), Saved::default(), Duration::ZERO);
    let mut tell = |message| agent.handle(Duration::ZERO, AgentInput::Message { from: "b".into(), message });
    tell(Message::Enrol { epoch: epoch(1), history: HISTORY });
    tell(Message::Enrol { epoch: epoch(2), history: HistoryId { run: RunId(8), ..HISTORY } });
    let outside_its_run = Broadcast::Manifest(manifest(2, FINAL + 1).into());
    tell(Message::ToAgent { epoch: epoch(2), body: ToAgent::Broadcast(outside_its_run) });
    let troubles = agent.members.values_mut().map(|member| member.report().map(|(_, it)| it.is_some()));
    assert_eq!(troubles.collect::<Vec<_>>(), [Some(false), Some(true)]);
}

#[test]
fn a_scenario_whose_write_outlasts_its_refusal_is_removed_all_the_same() {
    let (mut agent, disk) = (Agent::new(config(), Saved::default(), Duration::ZERO), Files::default());
    let keep = ToAgent::Keep { piece: manifest(1, 0).scenario.id, bytes: Vec::new().into() };
    let orders = [keep, ToAgent::Discard].map(|body| Message::ToAgent { epoch: epoch(1), body });
    for message in [Message::Enrol { epoch: epoch(1), history: HISTORY }].into_iter().chain(orders) {
        agent.handle(Duration::ZERO, AgentInput::Message { from: "b".into(), message });
    }
    // The latest task is done first.
    let (mut tasks, catalog): (_, tidewarp_kernel::Catalog) = (Vec::new(), Arc::new(|_| unreachable!()));
    loop {
        while let Some(output) = agent.poll_output() {
            tasks.extend(if let AgentOutput::BlockingTask(task) = output { Some(task) } else { None });
        }
        let Some(task) = tasks.pop() else { break };
        agent.handle(Duration::ZERO, AgentInput::TaskDone(task.run(Duration::ZERO, &disk, &catalog)));
    }
    assert!(!disk.list().unwrap().iter().any(|name| name.ends_with(".scenario")));
}

#[test]
fn a_leftover_scenario_is_removed_only_if_no_run_can_need_it() {
    let whole = Record { census: Census::Complete, epoch: epoch(3), ..Record::default() };
    let attempt = Attempt { run: HISTORY.run, coordinator: "b".into(), incarnation: 1 };
    let cases = [
        (
            Record { recent: vec![(1, entry(&manifest(1, 0), Standing::Current).into())], ..whole.clone() },
            false,
        ),
        (Record { attempts: vec![attempt], ..whole.clone() }, false),
        (Record { census: Census::Incomplete { unheard: vec!["c".into()] }, ..whole.clone() }, false),
        // The submission may have been repeated since this was read.
        (Record { epoch: epoch(2), ..whole.clone() }, false),
        (whole, true),
    ];
    for (record, is_removed) in cases {
        let mut agent = Agent::new(
            config(),
            Saved { runs: DiskSummary { epoch: epoch(3), ..DiskSummary::default() }, ..Saved::default() },
            Duration::ZERO,
        );
        agent.handle(
            Duration::ZERO,
            AgentInput::Leftovers { scenarios: vec![HISTORY], record: record.into() },
        );
        let mut outputs = std::iter::from_fn(|| agent.poll_output());
        assert_eq!(
            outputs.any(|it| matches!(it, AgentOutput::BlockingTask(task) if task.changes_disk() && !task.changes_catalog())),
            is_removed
        );
    }
}
