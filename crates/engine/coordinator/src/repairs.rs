//! Holds the runs that are not at work to the rule on copies, and chooses which to repair next.
//!
//! It works only from what the machines now say that they hold. So a new coordinator, or a machine that keeps coming
//! and going, sets nothing back. A repair is an epoch with no workers, whose opening manifest names the new holders.
//! Only the few machines that it concerns take part, unless that has failed, so several go on at once and only the
//! agents' limit on bytes paces them. It also completes a submission that was left half saved.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidewarp_catalog::Place;
use tidewarp_checkpoint::{Address, RunId};
use tidewarp_messages::timing::{REPAIR_GAP, REST_WHILE_SHORT};

use super::breach::{Breach, Facts};
use super::context::EpochEnd;
use super::job::{Intent, Job};
use super::roster::Roster;
use super::search::Search;
use super::{attempts, census};
use crate::{Entry, Record};

/// A repair that keeps failing waits at most this many times as long as after its first failure.
const GREATEST_BACKOFF: u32 = 30;
const MOST_AT_ONCE: usize = 8;
/// Every machine in a repair syncs its disk twice, and a run at work waits for each. So the next then begins this much later.
const GAP_FOR_EACH_MACHINE: Duration = Duration::from_millis(5);
/// Each repair writes to the register, which others need too.
const MOST_IN_A_LOOK: usize = 128;
/// A sweep holds up the coordinator for no longer than it takes to look at a run on a machine this many times.
const LOOKS_IN_A_STEP: usize = 10_000;

#[derive(Default)]
pub struct Repairs {
    /// The runs that broke the rule at the last look.
    cases: BTreeMap<RunId, Case>,
    /// The others that may break it since.
    changed: BTreeSet<RunId>,
    next_look: Duration,
    changes_seen: u64,
    /// After a change among the machines it looks at every run. This is the last so far, while that lasts.
    sweep: Option<Option<Place>>,
    sweeps_again: bool,
    next_wide: Duration,
    next_beside_work: Duration,
    /// What was due at the last look, with the most urgent last. Those that must ask every machine go one at a time, so they
    /// have a line of their own.
    due: Vec<RunId>,
    due_wide: Vec<RunId>,
}

#[derive(Default)]
struct Case {
    /// The last change or repair is given a moment, since heartbeats tell of it late.
    rests_until: Duration,
    tries: u32,
    /// The facts at the last try. While they stand, another is made only if that one met with bad luck.
    tried_with: Option<Facts>,
    is_worth_retrying: bool,
    /// Whether the last try was among a few machines, and did not succeed.
    needs_all: bool,
    /// Whether a try among all the machines has run its course.
    has_asked_all: bool,
    /// As of the last look.
    priority: (bool, usize),
    is_wide: bool,
    /// Since when some piece has had no holder that is known to be whole.
    unheld_since: Option<Duration>,
    /// That of the last try which made all the copies that it could, while its facts stand.
    search: Search,
    /// Since when tries have found pieces missing.
    lost_since: Option<Duration>,
}

impl Case {
    /// Fewest copies first, but a run that has been tried goes behind those that have not.
    fn urgency(&self) -> Reverse<(bool, u32, usize)> {
        Reverse((self.priority.0, self.tries, self.priority.1))
    }

    fn is_due(&self, now: Duration) -> bool {
        match self.tried_with {
            None => now >= self.rests_until,
            Some(_) => {
                self.is_worth_retrying
                    && now >= self.rests_until + REST_WHILE_SHORT * (self.tries.min(GREATEST_BACKOFF) - 1)
            }
        }
    }
}

impl Repairs {
    /// At least as many as there are, or at least one.
    pub fn runs_in_breach(&self, roster: &Roster) -> usize {
        let is_unsure =
            self.sweep.is_some() || self.changes_seen != roster.detector.changes || !self.changed.is_empty();
        self.cases.len().max(is_unsure.into())
    }

    /// Takes a step in finding the runs that break the rule.
    pub fn look(&mut self, now: Duration, record: &Record, roster: &Roster, has_job: impl Fn(RunId) -> bool) {
        if std::mem::replace(&mut self.changes_seen, roster.detector.changes) != roster.detector.changes {
            // One that is under way goes on, or a machine that keeps coming and going would starve the later runs.
            self.sweeps_again = self.sweep.is_some();
            self.sweep.get_or_insert(None);
        }
        let step = LOOKS_IN_A_STEP / roster.known().count().max(1) + 1;
        let mut runs = Vec::from_iter(std::iter::from_fn(|| self.changed.pop_first()).take(step));
        if let Some(after) = self.sweep.take() {
            let places = Vec::from_iter(
                record.runs.entries_after(after).take(step).map(|it| (it.submitted, it.run())),
            );
            self.sweep = if places.len() == step {
                Some(places.last().copied())
            } else {
                std::mem::take(&mut self.sweeps_again).then_some(None)
            };
            runs.extend(places.into_iter().map(|(_, run)| run));
        }
        let is_due = now >= self.next_look;
        runs.extend(attempts::unconfirmed(record).into_iter().filter(|_| is_due));
        for run in runs.into_iter().filter(|&run| !has_job(run)) {
            self.look_at(now, run, record, roster);
        }
        if is_due || (self.due.is_empty() && self.cases.len() < step) {
            self.next_look = if is_due { now + REPAIR_GAP } else { self.next_look };
            let mut due = Vec::from_iter(self.cases.iter().filter(|(_, case)| case.is_due(now)));
            due.sort_by_key(|(_, case)| case.urgency());
            [self.due, self.due_wide] = [false, true].map(|is_wide| {
                let mut line =
                    Vec::from_iter(due.iter().filter(|it| it.1.is_wide == is_wide).map(|it| *it.0));
                line.split_off(line.len().saturating_sub(MOST_IN_A_LOOK))
            });
        }
    }

    fn look_at(
        &mut self,
        now: Duration,
        run: RunId,
        record: &Record,
        roster: &Roster,
    ) -> Option<(Entry, Breach)> {
        let Some((entry, breach)) = breach_of(run, record, roster) else {
            self.cases.remove(&run);
            return None;
        };
        let case =
            self.cases.entry(run).or_insert(Case { rests_until: now + REST_WHILE_SHORT, ..Case::default() });
        if case.tried_with.take_if(|facts| *facts != breach.facts).is_some() {
            case.search = Search::default();
        }
        case.is_wide = breach.needs_all() || case.needs_all || case.tried_with.is_some();
        case.unheld_since = (breach.copies == 0).then(|| case.unheld_since.unwrap_or(now));
        case.priority = (breach.is_slight, breach.copies);
        Some((entry, breach))
    }

    pub fn next(
        &mut self,
        now: Duration,
        record: &Record,
        roster: &Roster,
        jobs: &BTreeMap<RunId, Job>,
    ) -> Option<Job> {
        let repairs = || jobs.values().filter(|job| job.is_repair());
        // One that takes an epoch on every machine must not trouble a run at work too often.
        let may_be_wide = repairs().all(|job| job.invited().is_some())
            && (now >= self.next_wide || record.at_work().next().is_none());
        let may_begin = now >= self.next_beside_work || record.at_work().next().is_none();
        while may_begin && repairs().count() < MOST_AT_ONCE {
            let urgency = |line: &[RunId]| line.last().map(|run| self.cases.get(run).map(Case::urgency));
            let is_wide_next = may_be_wide && urgency(&self.due_wide) > urgency(&self.due);
            let run = if is_wide_next { self.due_wide.pop() } else { self.due.pop() }?;
            let found = (!jobs.contains_key(&run)).then(|| self.look_at(now, run, record, roster)).flatten();
            let Some(((entry, breach), case)) =
                found.zip(self.cases.get_mut(&run).filter(|case| case.is_due(now)))
            else {
                continue;
            };
            let invited = breach.repairers(&entry, roster).filter(|_| !case.is_wide);
            if invited.is_none() {
                if !may_be_wide {
                    self.due_wide.push(run);
                    continue;
                }
                self.next_wide = now + REPAIR_GAP;
            }
            self.next_beside_work =
                now + GAP_FOR_EACH_MACHINE * invited.as_ref().map_or(0, BTreeSet::len) as u32;
            case.needs_all = invited.is_some();
            (case.tries, case.tried_with, case.is_worth_retrying) =
                (case.tries + 1, Some(breach.facts), invited.is_some());
            return Some(Job::new(
                now,
                entry.history,
                Intent::Repair { lost_since: case.lost_since, invited },
            ));
        }
        None
    }

    pub fn note_change(&mut self, run: RunId) {
        self.changed.insert(run);
    }

    /// What goes missing after this is waited for afresh.
    pub fn note_pieces_found(&mut self, run: RunId) {
        self.cases.entry(run).and_modify(|case| case.lost_since = None);
    }

    pub fn note_search(&mut self, run: RunId, search: Search) {
        self.cases.entry(run).and_modify(|case| case.search = search);
    }

    /// Whether a repair has copied all that the machine holds of a run that is still in breach, and nothing has changed since.
    pub fn has_cleared(&self, machine: &Address, run: RunId, breach: &Breach, roster: &Roster) -> bool {
        let case = self.cases.get(&run).filter(|case| case.tried_with == Some(breach.facts));
        case.is_some_and(|case| case.search.has_cleared(machine, run, roster))
    }

    /// Since when a run has lacked a piece that repairs have not found.
    pub fn sought_in_vain_since(&self, run: RunId) -> Option<Duration> {
        self.cases.get(&run).filter(|case| case.has_asked_all)?.unheld_since
    }

    /// No heartbeat will show when its cause has gone.
    pub fn note_shortfall(&mut self, run: RunId) {
        self.cases.entry(run).and_modify(|case| case.is_worth_retrying = true);
    }

    pub fn note_end(&mut self, now: Duration, run: RunId, failure: Option<&EpochEnd>) {
        let Some(case) = self.cases.get_mut(&run) else { return };
        case.rests_until = now + REST_WHILE_SHORT;
        case.has_asked_all |= !case.needs_all && matches!(failure, None | Some(EpochEnd::Shortage(_)));
        case.needs_all &= failure.is_some();
        let is_loss = matches!(failure, Some(EpochEnd::Shortage(reason)) if reason.is_loss());
        case.lost_since = failure.and(case.lost_since.or(is_loss.then_some(now)));
        // After any other shortage only a change among the machines can help.
        case.is_worth_retrying |=
            is_loss || matches!(failure, Some(EpochEnd::Failure(_) | EpochEnd::Join(_)));
    }

    pub fn forget(&mut self, run: RunId) {
        self.cases.remove(&run);
    }
}

/// With the run's entry, or the one that it would have if its submission was never confirmed.
pub fn breach_of(run: RunId, record: &Record, roster: &Roster) -> Option<(Entry, Breach)> {
    let unconfirmed =
        || attempts::unconfirmed(record).contains(&run).then(|| census::unsaved_entry(run, roster))?;
    let entry = record.entry(run).cloned().or_else(unconfirmed)?;
    Breach::find(&entry, record.lineage(), roster).map(|breach| (entry, breach))
}

#[cfg(test)]
mod tests {
    use tidewarp_catalog::{Standing, Turn};
    use tidewarp_checkpoint::HistoryId;
    use tidewarp_fixtures::{FINAL, HISTORY, config, entry, manifest};

    use super::*;
    use crate::fixtures::record_with;

    /// The whole seconds until each of 34 runs has been tried, if a try takes 10 ms and must ask every machine. One of the
    /// runs is unfinished, and has this turn.
    fn seconds_to_try_all(turn: Turn) -> u64 {
        let finished = entry(&manifest(1, FINAL), Standing::Current);
        let numbered = |run| Entry { history: HistoryId { run: RunId(run), ..HISTORY }, ..finished.clone() };
        let mut entries = Vec::from_iter((100..133).map(numbered));
        entries.push(Entry { turn, ..entry(&manifest(1, 5), Standing::Current) });
        let mut record = record_with(&entries);
        let (mut repairs, roster) = (Repairs::default(), Roster::new(Duration::ZERO, &config(), None));
        for entry in entries {
            repairs.note_change(entry.run());
            record.runs.put(entry.into());
        }
        let mut tried = BTreeSet::new();
        let have_all_been_tried = |&now: &Duration| {
            repairs.look(now, &record, &roster, |_| false);
            if let Some(job) = repairs.next(now, &record, &roster, &BTreeMap::new()) {
                repairs.note_end(now, job.run(), None);
                tried.insert(job.run());
            }
            tried.len() == 34
        };
        (0..10_000).map(|step| Duration::from_millis(10 * step)).find(have_all_been_tried).unwrap().as_secs()
    }

    /// A queued run may itself be waiting for its repair.
    #[test]
    fn repairs_spare_a_run_at_work_but_do_not_slow_down_for_a_queued_one() {
        assert_eq!([Turn::Queued, Turn::Started].map(seconds_to_try_all), [1, 34]);
    }
}
