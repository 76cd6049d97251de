//! Marks the situations that have led to bugs, so that a kept case can show that it still brings its own about.

use tidewarp_catalog::Entry;
use tidewarp_checkpoint::{Manifest, Outcome, manifest_name};
use tidewarp_coordinator::{Census, Record};

use super::machine::machine_at;
use super::{RUN, World};
use crate::Mark;

impl World<'_> {
    /// Called as a swap takes effect.
    pub(super) fn mark_record(&mut self, record: &Record) {
        let (old, new) = (self.register.entry(), record.entry(RUN));
        let is_final = new.is_some_and(|entry| self.checker.manifests[&entry.manifest].is_final());
        let is_found = new.is_some_and(|entry| entry.manifest.epoch.lineage != record.lineage());
        let has_finished =
            |entry: Option<&_>| matches!(entry, Some(Entry { outcome: Outcome::Finished, .. }));
        let unheard = match &record.census {
            Census::Incomplete { unheard } => Vec::from_iter(unheard.iter().filter(|it| it.starts_with('m'))),
            _ => Vec::new(),
        };
        let mut earlier = self.checker.run_of_epoch.keys().filter(|epoch| epoch.lineage != record.lineage());
        let marks = [
            (Mark::Finish, has_finished(new) && !has_finished(old)),
            (
                Mark::FoundFinished,
                is_final && is_found && old.is_none_or(|old| new.is_some_and(|new| new.gvt > old.gvt)),
            ),
            (Mark::HostUnheard, unheard.iter().any(|it| machine_at(it) < self.plan.cluster.machines)),
            (Mark::GuestUnheard, unheard.iter().any(|it| machine_at(it) >= self.plan.cluster.machines)),
            (Mark::EpochNumberReused, earlier.any(|epoch| epoch.number == record.epoch.number)),
        ];
        marks.into_iter().for_each(|(mark, is_so)| self.mark_times(mark, is_so.into()));
    }

    /// Called when the checker has found nothing further to be whole.
    pub(super) fn mark_further_manifests(&mut self, saved: &Manifest) {
        let members = &self.checker.members[&saved.id.epoch];
        let is_held = |name: String| members.iter().any(|&it| self.machines[it].disk.holds(&name));
        let mut further = self.checker.manifests.values().filter(|other| other.gvt > saved.gvt);
        let is_passed_over = saved.id.sequence == 0 && further.any(|it| is_held(manifest_name(RUN, it.id)));
        self.mark_times(Mark::BrokenCheckpointPassedOver, is_passed_over.into());
    }

    /// Called when a fault has struck.
    pub(super) fn mark_losses(&mut self) {
        let Some(manifest) = self.checker.published.clone() else { return };
        let copies = |name: String| self.machines.iter().filter(|it| it.disk.holds(&name)).count();
        let fewest = manifest.pieces().map(|piece| copies(piece.id.to_string())).min();
        self.mark_times(Mark::CopyLost, (fewest < Some(manifest.settings.copies as usize)).into());
        self.mark_times(Mark::LastCopyLost, (fewest == Some(0)).into());
    }

    /// Called at each review.
    pub(super) fn mark_coordinator(&mut self) {
        let Some(coordinator) = self.register.record.as_ref().map(|it| machine_at(&it.coordinator)) else {
            return;
        };
        let living = self.living_agents();
        let is_cut = |other| self.is_cut(coordinator, other) || self.is_cut(other, coordinator);
        let is_cut_off = living.iter().any(|life| life.machine == coordinator)
            && living.iter().any(|life| is_cut(life.machine));
        self.mark_times(Mark::CoordinatorCutOff, is_cut_off.into());
    }
}
