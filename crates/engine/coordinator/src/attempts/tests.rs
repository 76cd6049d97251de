use tidewarp_fixtures::{HOSTS, config, entry, heartbeat, manifest};
use tidewarp_messages::timing::TICK;
use tidewarp_messages::{AgentHeartbeat, Draining, Message};

use super::*;
use crate::Standing;
use crate::fixtures::{Recorder, holdings, in_office, record_with};

/// A new coordinator whose runs never get as far as a checkpoint.
struct Term {
    coordinator: Coordinator,
    now: Duration,
    /// That of the last host.
    heartbeat: AgentHeartbeat,
}

impl Term {
    /// Each run has lost so many.
    fn after(losses: &[u64]) -> Self {
        let mut entries = vec![entry(&manifest(2, 50), Standing::Current); losses.len()];
        (0..)
            .zip(&mut entries)
            .for_each(|(run, it)| (it.history.run, it.turn) = (RunId(run), crate::Turn::Started));
        let mut record = record_with(&entries);
        for (run, &losses) in (0..).zip(losses) {
            let attempt =
                |it| Attempt { run: RunId(run), coordinator: HOSTS[2].into(), incarnation: 100 + it };
            record.attempts.extend((0..losses).map(attempt));
        }
        (record.coordinator, record.incarnation) = (config().address, config().incarnation);
        Self { coordinator: in_office(record), now: Duration::ZERO, heartbeat: heartbeat() }
    }

    /// The runs that would be blamed if the coordinator were lost so many seconds from now.
    fn at_stake_after(&mut self, seconds: u64) -> Vec<u64> {
        let (end, outbox) = (self.now + Duration::from_secs(seconds), &mut Recorder::new("a".into()));
        let Self { coordinator, now, .. } = self;
        while *now < end {
            *now += TICK;
            for (host, beat) in HOSTS.into_iter().zip([heartbeat(), heartbeat(), self.heartbeat.clone()]) {
                let epochs = coordinator.jobs.values().filter_map(|job| Some((job.stage.epoch()?, None)));
                let beat = AgentHeartbeat { epochs: epochs.collect(), ..beat };
                for &(epoch, _) in &beat.epochs {
                    let probe = crate::recovery::probe_number(epoch, 0);
                    coordinator.receive(
                        *now,
                        &host.into(),
                        Message::Probed { probe, unreachable: Vec::new() },
                        outbox,
                    );
                }
                coordinator.receive(*now, &host.into(), Message::AgentHeartbeat(beat, holdings(&[])), outbox);
            }
            coordinator.tick(*now);
            coordinator.advance(*now, &coordinator.record.clone(), false, outbox);
        }
        let own = coordinator.record.attempts.iter().filter(|it| it.incarnation == config().incarnation);
        own.map(|it| it.run.0).collect()
    }
}

#[test]
fn runs_that_have_lost_few_coordinators_go_on_at_once() {
    assert_eq!(Term::after(&[0, 1, 2]).at_stake_after(1), [0, 1, 2]);
}

#[test]
fn a_last_try_lasts_until_the_run_saves_and_no_other_suspect_is_blamed_for_it() {
    let mut term = Term::after(&[3, 3]);
    assert_eq!([5, 5, 60].map(|seconds| term.at_stake_after(seconds)), [vec![], vec![0], vec![0]]);
    forget(&mut term.coordinator.record, RunId(0));
    assert_eq!(term.at_stake_after(1), [1]);
}

#[test]
fn a_last_try_waits_for_a_lesser_suspect_but_not_for_other_runs() {
    assert_eq!(Term::after(&[3, 1]).at_stake_after(60), [1]);
    assert_eq!(Term::after(&[3, 0]).at_stake_after(60), [1, 0]);
}

#[test]
fn a_suspect_that_waits_for_pieces_keeps_no_other_waiting() {
    let mut term = Term::after(&[3, 3]);
    assert_eq!(term.at_stake_after(10), [0]);
    term.coordinator.jobs.get_mut(&RunId(0)).unwrap().stage =
        crate::stage::Stage::Waiting { until: term.now };
    assert_eq!(term.at_stake_after(1), [1]);
}

#[test]
fn a_restart_puts_off_a_last_try_once_for_each_machine() {
    let mut term = Term::after(&[3]);
    let at_stake = [4, 6, 3].map(|seconds| {
        term.heartbeat.incarnation += 1;
        term.at_stake_after(seconds).len()
    });
    assert_eq!(at_stake, [0, 0, 1]);
}

#[test]
fn a_coordinator_that_is_drained_and_switched_off_is_not_lost() {
    let mut term = Term::after(&[1]);
    let draining = Draining { is_released: true, ..Default::default() };
    term.heartbeat = AgentHeartbeat { incarnation: 100, draining: Some(draining), ..heartbeat() };
    term.at_stake_after(1);
    term.heartbeat = heartbeat();
    term.at_stake_after(1);
    assert_eq!(losses(&term.coordinator.record, RunId(0), &term.coordinator.roster), 0);
}
