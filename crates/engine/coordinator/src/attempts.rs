//! Finds a run that ends every coordinator which takes it up, as a model that exhausts the memory would.
//!
//! An attempt at a run with no entry is also the only sign that its submission may have reached a disk.

use std::collections::BTreeSet;

use tidewarp_checkpoint::{RunId, StopReason};

use super::roster::Roster;
use crate::{Attempt, Record};

const LOSSES_OF_A_SUSPECT: usize = 2;
const MOST_LOSSES: usize = 4;
/// Attempts at a submission that is never repeated are not cleared, so the oldest make way.
const MOST_KEPT: usize = 256;

pub fn note(record: &mut Record, run: RunId) {
    let attempt = Attempt { run, coordinator: record.coordinator.clone(), incarnation: record.incarnation };
    if !record.attempts.contains(&attempt) {
        let attempts = &mut record.change().attempts;
        attempts.drain(..attempts.len().saturating_sub(MOST_KEPT - 1));
        attempts.push(attempt);
    }
}

pub fn forget(record: &mut Record, run: RunId) {
    if record.attempts.iter().any(|attempt| attempt.run == run) {
        record.change().attempts.retain(|attempt| attempt.run != run);
    }
}

/// A run that waits for machines or pieces does this coordinator no harm meanwhile, and must not keep other suspects waiting.
pub fn yield_turn(record: &mut Record, run: RunId) {
    let incarnation = record.incarnation;
    let is_own = |it: &Attempt| it.run == run && it.incarnation == incarnation;
    let has_losses = record.attempts.iter().any(|it| it.run == run && !is_own(it));
    if has_losses && record.attempts.iter().any(is_own) {
        record.change().attempts.retain(|it| !is_own(it));
    }
}

/// The runs whose submissions were never confirmed, and may be on some disk.
pub fn unconfirmed(record: &Record) -> BTreeSet<RunId> {
    record.attempts.iter().map(|attempt| attempt.run).filter(|&run| record.entry(run).is_none()).collect()
}

/// For a process that takes office again. Its jobs ended with its last term, and nothing must wait for them.
pub fn forget_own(record: &mut Record) {
    let incarnation = record.incarnation;
    if record.attempts.iter().any(|attempt| attempt.incarnation == incarnation) {
        let before = unconfirmed(record);
        record.change().attempts.retain(|attempt| attempt.incarnation != incarnation);
        let forgotten: Vec<_> = before.difference(&unconfirmed(record)).copied().collect();
        forgotten.into_iter().for_each(|run| note(record, run));
    }
}

pub fn check(record: &Record, run: RunId, roster: &Roster) -> Result<(), StopReason> {
    let losses = losses(record, run, roster);
    if losses < MOST_LOSSES { Ok(()) } else { Err(StopReason::CoordinatorsLost(losses as u32)) }
}

/// Suspects are taken up one at a time, so that a harmless run can clear itself by saving a checkpoint.
pub fn must_wait(record: &Record, run: RunId, roster: &Roster) -> bool {
    let mut under_way = record.attempts.iter().filter(|it| it.incarnation == record.incarnation);
    begins_a_turn(record, run, roster)
        && under_way.any(|other| losses(record, other.run, roster) >= LOSSES_OF_A_SUSPECT)
}

/// Whether the run is a suspect that this coordinator has yet to take up.
pub fn begins_a_turn(record: &Record, run: RunId, roster: &Roster) -> bool {
    let is_under_way = record.attempts.iter().any(|it| it.incarnation == record.incarnation && it.run == run);
    !is_under_way && losses(record, run, roster) >= LOSSES_OF_A_SUSPECT
}

/// For when the next suspect's turn begins. One that has outlasted its own may be too slow to clear itself, and must not be stopped
/// for what the next one does.
pub fn spare_those_at_stake(record: &mut Record, roster: &Roster) {
    for run in BTreeSet::from_iter(record.attempts.iter().map(|it| it.run)) {
        if losses(record, run, roster) + 1 == MOST_LOSSES {
            yield_turn(record, run);
        }
    }
}

/// A coordinator whose process is still heard from only lost its office, and does not count.
fn losses(record: &Record, run: RunId, roster: &Roster) -> usize {
    let is_lost = |attempt: &&Attempt| {
        attempt.incarnation != record.incarnation
            && !roster.is_alive_as(&attempt.coordinator, attempt.incarnation)
    };
    record.attempts.iter().filter(|attempt| attempt.run == run).filter(is_lost).count()
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tidewarp_fixtures::config;

    use super::*;

    const BROKEN: RunId = RunId(1);
    const HEALTHY: RunId = RunId(2);

    /// Each of these has taken up both runs, and the last is in office.
    fn after(coordinators: &[&str]) -> (Record, Roster) {
        let mut record = Record::default();
        for (incarnation, &coordinator) in (1..).zip(coordinators) {
            (record.coordinator, record.incarnation) = (coordinator.into(), incarnation);
            [BROKEN, HEALTHY].into_iter().for_each(|run| note(&mut record, run));
        }
        (record, Roster::new(Duration::ZERO, &config(), None))
    }

    #[test]
    fn a_suspect_that_waits_for_pieces_keeps_no_other_waiting() {
        let (mut record, roster) = after(&["b", "c", "a"]);
        record.attempts.pop();
        assert!(must_wait(&record, HEALTHY, &roster));
        yield_turn(&mut record, BROKEN);
        assert!(!must_wait(&record, HEALTHY, &roster));
    }

    /// The fourth coordinator is lost in the second run's turn.
    fn verdicts_after_turns(order: [RunId; 2]) -> [bool; 2] {
        let (mut record, roster) = after(&["b", "c", "d"]);
        (record.coordinator, record.incarnation) = ("e".into(), 4);
        for run in order {
            spare_those_at_stake(&mut record, &roster);
            note(&mut record, run);
        }
        (record.coordinator, record.incarnation) = ("a".into(), 5);
        [HEALTHY, BROKEN].map(|run| check(&record, run, &roster).is_ok())
    }

    #[test]
    fn a_run_that_outlasts_its_last_turn_is_not_blamed_for_the_next_one() {
        assert_eq!(verdicts_after_turns([HEALTHY, BROKEN]), [true, false]);
    }

    #[test]
    #[should_panic(expected = "the wrong run is stopped")]
    fn a_run_is_not_blamed_for_one_that_is_slow_to_end_its_coordinator() {
        assert_eq!(verdicts_after_turns([BROKEN, HEALTHY]), [true, false], "the wrong run is stopped");
    }
}
