//! Holds the runs that are not at work to the rule on copies, and to no more copies than that.
//!
//! It works only from what the machines now say that they hold. So a new coordinator, or a machine that keeps coming
//! and going, sets nothing back. A run whose files are all known to be somewhere gets a `mending`, and any number of those go on
//! at once. Any other, or one whose mending has failed, gets a `survey`, and those go one at a time.

mod layout;
mod mending;
mod orders;
mod survey;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use layout::Layout;
use mending::{Ending, Mending};
use orders::{Orders, Urgency};
pub use survey::Survey;
use tidewarp_catalog::Place;
use tidewarp_checkpoint::{Address, EpochId, Group, RunId, StopReason};
use tidewarp_messages::timing::{REPAIR_GAP, REST_BEFORE_TIDYING, REST_WHILE_SHORT, TAKEOVER_GRACE};

use super::breach::{Breach, Facts};
use super::context::EpochEnd;
use super::roster::Roster;
use super::search::Search;
use super::stage::Stage;
use super::{attempts, census};
use crate::{Entry, Record};

/// A survey that keeps failing waits at most this many times as long as after its first failure.
const GREATEST_BACKOFF: u32 = 30;
/// A run that is untidy after so many mendings is left so, until some machine changes.
const MOST_TIDYINGS: u32 = 5;
const MOST_SURVEYS_IN_A_LOOK: usize = 128;
/// A sweep holds up the coordinator for no longer than it takes to look at a run on a machine this many times.
const LOOKS_IN_A_STEP: usize = 10_000;

#[derive(Default)]
pub struct Repairs {
    /// The runs that broke the rule at the last look.
    cases: BTreeMap<RunId, Case>,
    /// Those that kept it, but had surplus copies or stray groups.
    untidy: BTreeMap<RunId, Untidy>,
    /// The others that may be either since.
    changed: BTreeSet<RunId>,
    /// The changes among the machines that the sweeps and the mendings have taken in.
    changes_seen: u64,
    changes_borne: u64,
    /// After a change among the machines it looks at every run. This is the last so far, while that lasts.
    sweep: Option<Option<Place>>,
    sweeps_again: bool,
    next_look: Duration,
    /// The epoch that the register has yet to hold, and the runs that are to be restated under it.
    claim: Option<(EpochId, Vec<RunId>)>,
    next_claim: Duration,
    mendings: BTreeMap<RunId, Mending>,
    next_look_at_disks: Duration,
    /// As of the last such look.
    slow_disks: BTreeSet<Address>,
    orders: Orders,
    pub survey: Option<Survey>,
    next_survey: Duration,
    /// Those that were due for one at the last look, with the most urgent last.
    due: Vec<RunId>,
    /// When runs were saved with all their copies, until every machine has told of its disk since.
    saved_whole: BTreeMap<RunId, Duration>,
    /// What each finished run was last found to lack, while machines are [awaited](crate::awaited).
    pub awaiting: BTreeMap<RunId, StopReason>,
}

#[derive(Default)]
struct Case {
    /// The last change or repair is given a moment, since heartbeats tell of it late.
    rests_until: Duration,
    tries: u32,
    /// The facts at the last try. While they stand, another is made only if that one met with bad luck, and is a survey.
    tried_with: Option<Facts>,
    is_worth_retrying: bool,
    /// Whether a survey has run its course.
    has_asked_all: bool,
    /// As of the last look.
    priority: (bool, usize),
    needs_survey: bool,
    /// Since when some piece has had no holder that is known to be whole.
    unheld_since: Option<Duration>,
    /// That of the last survey which made all the copies that it could.
    search: Search,
    /// Since when surveys have found pieces missing.
    lost_since: Option<Duration>,
}

struct Untidy {
    rests_until: Duration,
    tries: u32,
    changes_of_machines: u64,
}

impl Case {
    /// Fewest copies first, but a run that has been tried goes behind those that have not.
    fn place(&self) -> (bool, u32, usize) {
        (self.priority.0, self.tries, self.priority.1)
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

    fn note_try(&mut self, breach: &Breach, is_worth_retrying: bool) {
        (self.tries, self.tried_with, self.is_worth_retrying) =
            (self.tries + 1, Some(breach.facts), is_worth_retrying);
    }
}

/// What a look at a run finds to do.
enum Finding {
    Breach(Breach, Option<Layout>),
    ToRestate(Layout),
    ToFree(Layout),
}

impl Repairs {
    /// At least as many as there are, or at least one.
    pub fn runs_in_breach(&self, roster: &Roster) -> usize {
        self.cases.len().max((self.is_unsure(roster) || !self.changed.is_empty()).into())
    }

    /// Whether some run has yet to be looked at since the machines last changed.
    pub fn is_unsure(&self, roster: &Roster) -> bool {
        self.sweep.is_some() || self.changes_seen != roster.detector.changes
    }

    /// Those that lack more than spare manifests, each with the copies of its worst piece.
    pub fn short_runs(&self) -> impl Iterator<Item = (RunId, usize)> {
        self.cases.iter().filter(|(_, case)| !case.priority.0).map(|(&run, case)| (run, case.priority.1))
    }

    /// Those that it has not looked at since they changed.
    pub fn changed_runs(&self) -> impl Iterator<Item = &RunId> {
        self.changed.iter().chain(self.survey.iter().map(|it| &it.history.run))
    }

    pub fn note_saved_whole(&mut self, now: Duration, run: RunId) {
        self.saved_whole.insert(run, now);
    }

    pub fn saved_whole_at(&self, run: RunId) -> Option<Duration> {
        self.saved_whole.get(&run).copied()
    }

    /// Those that pieces are on their way to.
    pub fn coming_groups(&self) -> impl Iterator<Item = &Group> {
        self.mendings.values().filter_map(Mending::restatement).flat_map(|it| &it.moves).map(|it| &it.to)
    }

    /// One that is under way goes on, or a machine that keeps coming and going would starve the later runs.
    pub fn look_at_every_run(&mut self) {
        self.sweeps_again = self.sweep.is_some();
        self.sweep.get_or_insert(None);
    }

    /// Takes a step in finding the runs that break the rule.
    pub fn look(&mut self, now: Duration, record: &Record, roster: &Roster, has_job: impl Fn(RunId) -> bool) {
        if std::mem::replace(&mut self.changes_seen, roster.detector.changes) != roster.detector.changes {
            self.look_at_every_run();
        }
        let step = step(roster);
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
        if is_due {
            let told_by = roster.disks_told_by();
            self.saved_whole.retain(|_, then| Some(*then) >= told_by);
        }
        runs.extend(attempts::unconfirmed(record).into_iter().filter(|_| is_due));
        for run in runs.into_iter().filter(|&run| !has_job(run)) {
            self.look_at(now, run, record, roster);
        }
        if is_due || (self.due.is_empty() && self.cases.len() < step) {
            self.next_look = if is_due { now + REPAIR_GAP } else { self.next_look };
            self.due = self.due_cases(now, true, MOST_SURVEYS_IN_A_LOOK);
            self.due.reverse();
        }
    }

    /// The most urgent first.
    fn due_cases(&self, now: Duration, needs_survey: bool, most: usize) -> Vec<RunId> {
        let mut due = Vec::from_iter(self.cases.iter().filter(|&(&run, case)| {
            case.needs_survey == needs_survey && case.is_due(now) && !self.is_under_way(run)
        }));
        due.sort_by_key(|(_, case)| case.place());
        due.into_iter().take(most).map(|(&run, _)| run).collect()
    }

    fn is_under_way(&self, run: RunId) -> bool {
        self.mendings.contains_key(&run) || self.survey.as_ref().is_some_and(|it| it.history.run == run)
    }

    fn look_at(
        &mut self,
        now: Duration,
        run: RunId,
        record: &Record,
        roster: &Roster,
    ) -> Option<(Entry, Finding)> {
        if self.survey.as_ref().is_some_and(|it| it.history.run == run) {
            return None;
        }
        let layout = record.entry(run).and_then(|entry| Layout::of(entry, record.lineage(), roster));
        let Some((entry, breach)) = breach_of(run, record, roster) else {
            self.cases.remove(&run);
            return self.look_for_surplus(now, run, record.entry(run).zip(layout), record, roster);
        };
        self.untidy.remove(&run);
        if self.mendings.get(&run).is_some_and(|it| it.restatement().is_none()) {
            self.withdraw(run);
        }
        let case =
            self.cases.entry(run).or_insert(Case { rests_until: now + REST_WHILE_SHORT, ..Case::default() });
        case.tried_with.take_if(|facts| *facts != breach.facts);
        let layout = layout.filter(|_| breach.is_plain && case.tried_with.is_none());
        case.needs_survey = layout.is_none();
        case.unheld_since = (breach.copies == 0).then(|| case.unheld_since.unwrap_or(now));
        case.priority = (breach.is_slight, breach.copies);
        Some((entry, Finding::Breach(breach, layout)))
    }

    fn look_for_surplus(
        &mut self,
        now: Duration,
        run: RunId,
        found: Option<(&Entry, Layout)>,
        record: &Record,
        roster: &Roster,
    ) -> Option<(Entry, Finding)> {
        let found = found.and_then(|(entry, layout)| {
            match layout.is_to_be_restated(entry, record.lineage(), roster) {
                true => Some((entry.clone(), Finding::ToRestate(layout))),
                false => (!layout.with_surplus.is_empty()).then(|| (entry.clone(), Finding::ToFree(layout))),
            }
        });
        let (old, changes_of_machines) = (self.untidy.remove(&run), roster.detector.changes);
        let untidy = found.as_ref().map(|_| Untidy {
            rests_until: old.as_ref().map_or(now + REST_BEFORE_TIDYING, |it| it.rests_until),
            tries: old.filter(|it| it.changes_of_machines == changes_of_machines).map_or(0, |it| it.tries),
            changes_of_machines,
        });
        self.untidy.extend(untidy.map(|it| (run, it)));
        found
    }

    /// The runs to restate, and those whose surplus is to be freed.
    fn take_due(
        &mut self,
        now: Duration,
        record: &Record,
        roster: &Roster,
    ) -> (Vec<RunId>, Vec<(Entry, Layout)>) {
        if now < self.next_claim {
            return Default::default();
        }
        self.next_claim = now + TAKEOVER_GRACE;
        let (mut to_restate, mut to_free) = (self.due_cases(now, false, step(roster)), Vec::new());
        let is_due = |&(&run, it): &(&RunId, &Untidy)| {
            now >= it.rests_until && it.tries < MOST_TIDYINGS && !self.is_under_way(run)
        };
        let untidy = self.untidy.iter().filter(is_due).take(step(roster) - to_restate.len());
        for run in Vec::from_iter(untidy.map(|(&run, _)| run)) {
            match self.look_at(now, run, record, roster) {
                Some((_, Finding::ToRestate(_))) => to_restate.push(run),
                Some((entry, Finding::ToFree(layout))) => to_free.push((entry, layout)),
                Some((_, Finding::Breach(..))) | None => {}
            }
        }
        (to_restate, to_free)
    }

    /// For a run whose claim the register now holds, if it is still to be restated.
    fn take_up(
        &mut self,
        now: Duration,
        run: RunId,
        record: &Record,
        roster: &Roster,
    ) -> Option<(Entry, Layout, Urgency)> {
        match self.look_at(now, run, record, roster)? {
            (entry, Finding::Breach(breach, Some(layout))) => {
                self.cases.get_mut(&run)?.note_try(&breach, true);
                Some((entry, layout, if breach.is_slight { Urgency::Slight } else { Urgency::Short }))
            }
            (entry, Finding::ToRestate(layout)) => Some((entry, layout, Urgency::Untidy)),
            _ => None,
        }
    }

    fn end_mending(&mut self, now: Duration, run: RunId, ending: Ending) {
        self.withdraw(run);
        self.changed.insert(run);
        if let Some(untidy) = self.untidy.get_mut(&run) {
            untidy.tries += 1;
            untidy.rests_until = now + REST_BEFORE_TIDYING * untidy.tries;
        }
        if let Some(case) = self.cases.get_mut(&run) {
            case.tried_with.take_if(|_| ending == Ending::Overtaken);
            case.lost_since.take_if(|_| ending == Ending::Done);
            case.rests_until = if ending == Ending::Overtaken { now } else { now + REST_WHILE_SHORT };
        }
    }

    fn withdraw(&mut self, run: RunId) {
        self.mendings.remove(&run).iter().flat_map(|it| &it.orders).for_each(|&it| self.orders.withdraw(it));
        self.claim.iter_mut().for_each(|(_, runs)| runs.retain(|&other| other != run));
    }

    /// It takes an epoch on every machine, so it must not trouble a run at work too often, unless a drain waits for it.
    pub fn begin_survey(&mut self, now: Duration, record: &Record, roster: &Roster) {
        let is_awaited = || roster.known().any(|it| roster.is_draining(it));
        while self.survey.is_none()
            && !self.due.is_empty()
            && (now >= self.next_survey || record.at_work().next().is_none() || is_awaited())
        {
            let Some(run) =
                self.due.pop().filter(|run| self.cases.contains_key(run) && !self.is_under_way(*run))
            else {
                continue;
            };
            let Some((entry, Finding::Breach(breach, None))) = self.look_at(now, run, record, roster) else {
                continue;
            };
            let Some(case) = self.cases.get_mut(&run).filter(|case| case.is_due(now)) else { continue };
            case.note_try(&breach, false);
            self.survey = Some(Survey {
                history: entry.history,
                stage: Stage::Waiting { until: now },
                lost_since: case.lost_since,
            });
            self.next_survey = now + REPAIR_GAP;
            self.withdraw(run);
        }
    }

    /// Ends whatever is under way for the run, and says whether that was a survey.
    pub fn interrupt(&mut self, run: RunId) -> bool {
        if self.mendings.contains_key(&run) {
            self.cases.entry(run).and_modify(|case| case.tried_with = None);
        }
        self.withdraw(run);
        self.changed.insert(run);
        self.survey.take_if(|it| it.history.run == run).is_some()
    }

    /// Those for which something is under way.
    pub fn runs(&self) -> Vec<RunId> {
        let claimed = self.claim.iter().flat_map(|(_, runs)| runs);
        self.mendings
            .keys()
            .chain(claimed)
            .chain(self.survey.iter().map(|it| &it.history.run))
            .copied()
            .collect()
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

    /// Whether a survey has copied all that the machine holds of a run that is still in breach, and those copies are still there.
    pub fn has_cleared(&self, machine: &Address, run: RunId, roster: &Roster) -> bool {
        let case = self.cases.get(&run).filter(|case| case.needs_survey);
        case.is_some_and(|case| {
            case.search.has_cleared(machine, run, roster) && case.search.stands(run, roster)
        })
    }

    /// Since when a run has lacked a piece that surveys have not found.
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
        case.has_asked_all |= matches!(failure, None | Some(EpochEnd::Shortage(_)));
        let is_loss = matches!(failure, Some(EpochEnd::Shortage(reason)) if reason.is_loss());
        case.lost_since = failure.and(case.lost_since.or(is_loss.then_some(now)));
        // After any other shortage only a change among the machines can help.
        case.is_worth_retrying |=
            is_loss || matches!(failure, Some(EpochEnd::Failure(_) | EpochEnd::Join(_)));
    }

    pub fn forget(&mut self, run: RunId) {
        self.withdraw(run);
        self.survey.take_if(|it| it.history.run == run);
        self.cases.remove(&run);
        self.untidy.remove(&run);
    }
}

/// So many runs are looked at in one go.
pub fn step(roster: &Roster) -> usize {
    LOOKS_IN_A_STEP / roster.known().count().max(1) + 1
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
            repairs.begin_survey(now, &record, &roster);
            if let Some(Survey { history, .. }) = repairs.survey.take() {
                repairs.note_end(now, history.run, None);
                tried.insert(history.run);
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
