//! Holds the runs that are not at work to the rule on copies, and chooses which to repair next.
//!
//! It works only from what the machines now say that they hold. So a new coordinator, or a machine that keeps coming
//! and going, sets nothing back. A repair is an epoch with no workers, whose opening manifest names the new holders.
//! It also completes a submission that was left half saved.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidewarp_checkpoint::{ManifestSummary, Outcome, RunId};
use tidewarp_messages::HeldManifest;
use tidewarp_messages::copysets::Rule;
use tidewarp_messages::timing::{REPAIR_GAP, REST_WHILE_SHORT};

use super::context::EpochEnd;
use super::job::{Intent, Job};
use super::roster::Roster;
use super::{attempts, census};
use crate::{Entry, Record};

/// A repair that keeps failing waits at most this many times as long as after its first failure.
const GREATEST_BACKOFF: u32 = 30;

#[derive(Default)]
pub struct Repairs {
    /// The runs that broke the rule at the last look.
    cases: BTreeMap<RunId, Case>,
    /// The others that may break it since.
    changed: BTreeSet<RunId>,
    next_look: Duration,
    changes_seen: u64,
}

#[derive(Default)]
struct Case {
    /// The last change or repair is given a moment, since heartbeats tell of it late.
    rests_until: Duration,
    tries: u32,
    /// The facts at the last try. While they stand, another is made only if that one met with bad luck.
    tried_with: Option<Facts>,
    is_worth_retrying: bool,
    /// Since when tries have found pieces missing.
    lost_since: Option<Duration>,
}

struct Breach {
    /// Whether the rule itself holds, and there is only a checkpoint to look into.
    is_slight: bool,
    /// Of the piece that has the fewest.
    copies: usize,
    facts: Facts,
}

/// Unless one of these changes, a repair can do no more than the last one did.
#[derive(Clone, Copy, PartialEq)]
struct Facts {
    changes_of_machines: u64,
    files_lost: u64,
    is_stopped: bool,
}

impl Repairs {
    pub fn runs_in_breach(&self) -> usize {
        self.cases.len()
    }

    /// Fewest copies first, but a run that has been tried goes behind those that have not.
    pub fn next(
        &mut self,
        now: Duration,
        record: &Record,
        roster: &Roster,
        has_job: impl Fn(RunId) -> bool,
    ) -> Option<Job> {
        if now < self.next_look {
            return None;
        }
        self.next_look = now + REPAIR_GAP;
        if std::mem::replace(&mut self.changes_seen, roster.changes) != roster.changes {
            self.changed.extend(record.runs.entries().map(Entry::run));
        }
        let (mut old, mut due) = (std::mem::take(&mut self.cases), Vec::new());
        let unconfirmed = attempts::unconfirmed(record).into_iter();
        let unconfirmed: Vec<_> = unconfirmed.filter_map(|run| census::unsaved_entry(run, roster)).collect();
        let mut runs = std::mem::take(&mut self.changed);
        runs.extend(old.keys());
        for entry in runs
            .iter()
            .filter_map(|&run| record.entry(run))
            .chain(&unconfirmed)
            .filter(|entry| !has_job(entry.run()))
        {
            let Some(Breach { is_slight, copies, facts }) = find_breach(entry, roster) else {
                continue;
            };
            let new = Case { rests_until: now + REST_WHILE_SHORT, ..Case::default() };
            let case = old.remove(&entry.run()).unwrap_or(new);
            let is_unchanged = case.tried_with == Some(facts);
            let backoff = if is_unchanged { case.tries.min(GREATEST_BACKOFF) - 1 } else { 0 };
            if !is_unchanged || case.is_worth_retrying {
                let is_rested = now >= case.rests_until + REST_WHILE_SHORT * backoff;
                due.extend(is_rested.then_some((
                    (is_slight, case.tries, copies, entry.submitted),
                    entry,
                    facts,
                )));
            }
            self.cases.insert(entry.run(), case);
        }
        let (_, entry, facts) = due.into_iter().min_by_key(|&(priority, ..)| priority)?;
        // A repair takes an epoch on every machine, which a run at work must not suffer too often.
        if record.unfinished().all(Entry::is_queued) {
            self.next_look = now;
        }
        let case = self.cases.entry(entry.run()).or_default();
        (case.tries, case.tried_with, case.is_worth_retrying) = (case.tries + 1, Some(facts), false);
        Some(Job::new(now, entry.history, Intent::Repair { lost_since: case.lost_since }))
    }

    pub fn note_change(&mut self, run: RunId) {
        self.changed.insert(run);
    }

    /// A machine that is alive was left out of the run's epoch. No heartbeat will show when the cause has gone.
    pub fn note_exclusion(&mut self, run: RunId) {
        self.cases.entry(run).and_modify(|case| case.is_worth_retrying = true);
    }

    pub fn note_end(&mut self, now: Duration, run: RunId, failure: Option<&EpochEnd>) {
        let Some(case) = self.cases.get_mut(&run) else { return };
        case.rests_until = now + REST_WHILE_SHORT;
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

/// Besides the rule, some disk may show a checkpoint that the run should take up, or an end that is yet to be proved.
fn find_breach(entry: &Entry, roster: &Roster) -> Option<Breach> {
    let is_whole = |it: &&HeldManifest| it.summary.id == entry.saved && !it.own_copysets.is_empty();

    let is_news = |it: &ManifestSummary| {
        let is_further = it.gvt > entry.gvt && it.id.epoch.lineage != entry.saved.epoch.lineage;
        it.history == entry.history && (it.outcome == Outcome::Finished || is_further)
    };
    let is_saved = entry.outcome == Outcome::Finished || !roster.manifests(entry.run()).any(is_news);
    let is_stopped = matches!(entry.outcome, Outcome::Stopped { .. });
    let mut facts = Facts { changes_of_machines: roster.changes, files_lost: 0, is_stopped };
    let (mut zones, mut usable, mut copysets) = (BTreeMap::<_, Vec<_>>::new(), Vec::new(), 1);
    for (heartbeat, holdings) in roster.holdings(entry.run()) {
        let (held, zone) =
            (holdings.and_then(|it| it.manifests.iter().find(is_whole)), heartbeat.zone.as_deref());
        held.iter()
            .flat_map(|held| &held.own_copysets)
            .for_each(|it| zones.entry(it).or_default().push(zone));
        usable.extend(heartbeat.can_keep_copies().then_some(zone));
        copysets = held.map_or(copysets, |held| held.copysets);
        facts.files_lost += holdings.map_or(0, |holdings| holdings.losses.into());
    }
    let rule = Rule::new(entry.demand.copies as usize, usable);
    let fewest = zones.values().map(Vec::len).min().filter(|_| zones.len() == copysets);
    let is_slight = fewest.is_some() && zones.values().all(|zones| rule.is_met_by(zones));
    (!is_slight || !is_saved).then_some(Breach { is_slight, copies: fewest.unwrap_or(0), facts })
}
