//! Counts the runs that are short of copies, for `tidewarp cluster` and for the metric. [`Breach`] says whether one is.
//!
//! Heartbeats tell of a disk late. So a count is complete only if every machine has told of its disk since it was asked for, and a run
//! that has been saved since some machine last did is taken at the word of those that saved it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidewarp_checkpoint::RunId;
use tidewarp_telemetry::{CopiesStatus, ShortRun};

use crate::breach::Breach;
use crate::repairs::step;
use crate::{Census, Coordinator};

impl Coordinator {
    /// The runs that may be short of copies, if every machine that has been silent since `asked` is lost. It also says
    /// whether there is such a machine.
    pub fn runs_in_breach(&self, asked: Duration) -> (usize, bool) {
        let in_doubt = self.roster.runs_of_the_silent(asked);
        let is_settled = self.record.census != Census::NotTaken
            && self.replication.is_whole
            && self.roster.has_settled(asked);
        let known = self.repairs.runs_in_breach(&self.roster)
            + self.jobs.values().filter(|job| job.may_lack_copies()).count();
        (known.max(in_doubt).max((!is_settled && !self.replication.copy.is_empty()).into()), in_doubt > 0)
    }

    /// Whether a count that was asked for then would not be held back by the machines.
    pub fn can_count_copies(&self, asked: Duration) -> bool {
        self.roster.disks_told_by() >= Some(asked) && !self.repairs.is_unsure(&self.roster)
    }

    pub(super) fn describe_copies(&self, asked: Duration) -> CopiesStatus {
        let Self { record, roster, repairs, jobs, .. } = self;
        let is_at_rest = |run: &RunId| {
            let is_waiting = jobs.get(run).is_some_and(|job| job.short_since().is_some());
            record.entry(*run).is_some_and(|entry| !entry.is_at_work() || is_waiting)
        };
        let mut short = BTreeMap::from_iter(repairs.short_runs().filter(|(run, _)| is_at_rest(run)));
        // The repairs pass over a run that has a job, and their last look at the others may be out of date.
        let changed = jobs.keys().chain(repairs.changed_runs()).chain(roster.changed_runs());
        let changed = BTreeSet::from_iter(changed.copied().filter(is_at_rest));
        let lost = short.iter().filter(|&(run, &copies)| copies == 0 && !changed.contains(run));
        let again = Vec::from_iter(changed.iter().chain(lost.map(|(run, _)| run)).copied());
        changed.iter().for_each(|run| _ = short.remove(run));
        for &run in again.iter().take(step(roster).max(CopiesStatus::MOST_NAMED)) {
            let breach = record.entry(run).and_then(|entry| Breach::find(entry, record.lineage(), roster));
            match breach.filter(|it| !it.is_slight) {
                Some(breach) => short.insert(run, breach.copies),
                None => short.remove(&run),
            };
        }
        let told_by = roster.disks_told_by();
        short.retain(|&run, _| repairs.saved_whole_at(run).is_none_or(|then| Some(then) < told_by));

        let mut worst = Vec::from_iter(short);
        worst.sort_by_key(|&(_, copies)| copies);
        let name = |&(run, copies): &(RunId, usize)| {
            Some(ShortRun { run: run.to_string(), copies, wanted: record.entry(run)?.demand.copies })
        };
        CopiesStatus {
            is_counted: self.can_count_copies(asked)
                && changed.len() <= step(roster).max(CopiesStatus::MOST_NAMED),
            short_runs: worst.len(),
            worst: worst.iter().take(CopiesStatus::MOST_NAMED).filter_map(name).collect(),
            in_one_place: roster.in_one_place(),
        }
    }
}

#[cfg(test)]
mod tests {
    use tidewarp_catalog::{Entry, Standing};
    use tidewarp_checkpoint::{CheckpointId, Lineage, Manifest, Outcome, Share, StopReason};
    use tidewarp_fixtures::{FINAL, HISTORY, HOSTS, entry, heartbeat, manifest};
    use tidewarp_messages::{AgentHeartbeat, HoldingsUpdate};

    use super::*;
    use crate::fixtures::{holdings, in_office, record_with};
    use crate::job::{Intent, Job};

    const LATER: Duration = Duration::from_secs(60);

    fn on_all_hosts(mut manifest: Manifest) -> Manifest {
        manifest.pieces_mut().for_each(|piece| piece.holders = HOSTS.map(Into::into).into());
        manifest
    }

    /// Every host says that it has these. They are all on one computer unless they `lie_apart`.
    fn tell(coordinator: &mut Coordinator, now: Duration, manifests: &[Manifest], lie_apart: bool) {
        tell_from(&HOSTS, coordinator, now, manifests, lie_apart)
    }

    fn tell_from(
        hosts: &[&str],
        coordinator: &mut Coordinator,
        now: Duration,
        manifests: &[Manifest],
        lie_apart: bool,
    ) {
        for (&host, chassis) in hosts.iter().zip(0..) {
            let mut update: HoldingsUpdate = holdings(&manifests[..manifests.len().min(1)]);
            for (_, held) in &mut update.runs {
                let describe = |manifest| {
                    let Share { copysets, own_copysets, groups, layout, .. } =
                        Share::of(manifest, &host.into());
                    let mut held =
                        holdings(std::slice::from_ref(manifest)).runs.remove(0).1.manifests.remove(0);
                    (held.copysets, held.own_copysets, held.groups) = (copysets, own_copysets, groups);
                    held.layout = layout;
                    held
                };
                held.manifests = manifests.iter().map(describe).collect();
            }
            let heartbeat = AgentHeartbeat { chassis: if lie_apart { chassis } else { 0 }, ..heartbeat() };
            coordinator.roster.hear(now, &host.into(), heartbeat, Some(update));
        }
    }

    fn with_a_finished_run() -> (Coordinator, Manifest) {
        let last = on_all_hosts(manifest(1, FINAL));
        let mut coordinator = in_office(record_with(&[entry(&last, Standing::Current)]));
        tell(&mut coordinator, Duration::ZERO, &[], true);
        coordinator.repairs.look(Duration::ZERO, &coordinator.record, &coordinator.roster, |_| false);
        (coordinator, last)
    }

    fn count(coordinator: &Coordinator, asked: Duration) -> (usize, bool) {
        let copies = coordinator.describe_copies(asked);
        (copies.short_runs, copies.is_counted)
    }

    #[test]
    fn a_run_is_counted_while_its_resumption_waits() {
        let (mut coordinator, _) = with_a_finished_run();
        let resumption = Intent::Resume { patch: Default::default(), recompute: false };
        coordinator.start_run(Duration::ZERO, Job::new(Duration::ZERO, HISTORY, resumption));
        assert_eq!(count(&coordinator, Duration::ZERO), (1, true));
    }

    #[test]
    fn a_run_that_has_just_been_saved_is_judged_only_by_what_the_disks_say_afterwards() {
        for is_kept in [false, true] {
            let (mut coordinator, last) = with_a_finished_run();
            coordinator.repairs.note_saved_whole(LATER / 2, HISTORY.run);
            tell(&mut coordinator, LATER / 4, &[], true);
            assert_eq!(count(&coordinator, LATER), (0, false));
            tell(&mut coordinator, LATER, &Vec::from_iter(is_kept.then_some(last)), true);
            assert_eq!(count(&coordinator, LATER), (usize::from(!is_kept), true));
        }
    }

    /// A version has the scenario on one pair and the rest on another. In the second case two pairs have their own versions, and the rest is lost.
    #[test]
    fn two_manifests_with_one_id_do_not_pass_for_a_whole_one() {
        let version = |scenario: [&str; 2], rest: [&str; 2]| {
            let mut manifest = manifest(1, FINAL);
            manifest.pieces_mut().for_each(|piece| piece.holders = rest.map(Into::into).into());
            manifest.scenario.holders = scenario.map(Into::into).into();
            [manifest]
        };
        for (second, short) in [(version(["a", "b"], ["c", "d"]), 0), (version(["c", "d"], ["x", "y"]), 1)] {
            let (mut coordinator, _) = with_a_finished_run();
            let first = if short == 0 { second.clone() } else { version(["a", "b"], ["x", "y"]) };
            tell_from(&["a", "b"], &mut coordinator, LATER, &first, true);
            tell_from(&["c", "d"], &mut coordinator, LATER, &second, true);
            assert_eq!(count(&coordinator, LATER).0, short);
        }
    }

    #[test]
    fn agents_that_keep_copies_in_one_place_are_named() {
        for (lie_apart, named) in [(true, 0), (false, HOSTS.len())] {
            let (mut coordinator, last) = with_a_finished_run();
            tell(&mut coordinator, LATER, &[last], lie_apart);
            assert_eq!(coordinator.describe_copies(LATER).in_one_place.len(), named);
        }
    }

    /// The further checkpoint was cut before the stop, or after it, and its state is gone. A new record then restates the stop.
    #[test]
    fn a_broken_checkpoint_that_a_stop_has_left_unpublished_is_no_news_to_a_later_record() {
        for (epoch, is_news) in [(1, false), (3, true)] {
            let (own, mut further) = (on_all_hosts(manifest(1, 50)), on_all_hosts(manifest(epoch, 60)));
            further.id.sequence = own.id.sequence + 1;
            further.state[0].piece.holders = vec!["drained".into(), "erased".into()];
            let outcome = Outcome::Stopped { reason: StopReason::Cancelled(String::new()) };
            let settled = CheckpointId { sequence: u32::MAX, ..own.id };
            let present = Lineage(own.id.epoch.lineage.0 ^ 1);
            let stopped = Entry { outcome: outcome.clone(), settled, ..entry(&own, Standing::CatchingUp) };
            let mut restated = Manifest { outcome, ..on_all_hosts(manifest(4, 50)) };
            restated.id.epoch.lineage = present;
            let whole = tidewarp_checkpoint::Completeness::Complete;
            let entry = Entry::after_saving(Some(&stopped), Standing::CatchingUp, &restated, whole, None);

            let mut coordinator = in_office(record_with(&[]));
            tell(&mut coordinator, LATER, &[restated, further], true);
            assert_eq!(Breach::find(&entry, present, &coordinator.roster).is_some(), is_news);
        }
    }
}
