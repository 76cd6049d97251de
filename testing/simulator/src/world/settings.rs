//! What a run's settings are owed: each changes only by a command that names it.

use tidewarp_catalog::Entry;
use tidewarp_checkpoint::{Settings, SettingsPatch};

use super::World;
use super::sharing::settings_of;

impl World<'_> {
    /// It names one or two of the settings that no other check goes by.
    pub(super) fn draw_patch(&mut self) -> SettingsPatch {
        let mut patch = SettingsPatch::default();
        for _ in 0..self.rng.within(1..=2) {
            match self.rng.below(4) {
                0 => patch.lead = Some(self.rng.pick(&[None, Some(1), Some(3)])),
                1 => patch.cell = Some(self.rng.pick(&[None, Some(1), Some(3)])),
                _ => patch.held = Some(!self.rng.one_in(4)),
            }
        }
        patch
    }

    /// `given` are the patches of all the commands for the run that have arrived.
    pub(super) fn check_only_named_settings_change(&self, entry: &Entry, given: &[&SettingsPatch]) {
        let submitted = SettingsPatch::of(&settings_of(&self.plan, entry.run()));
        assert!(self.shows(entry, &submitted, given), "a setting has changed that no command named");
    }

    /// Whether the run has the patch's values, but for the keys of those later patches which are themselves in force.
    pub(super) fn is_in_force(&self, entry: &Entry, patch: &SettingsPatch, later: &[&SettingsPatch]) -> bool {
        // A resumption that fails still spares the run that it would have held.
        let hold = SettingsPatch { held: Some(true), ..SettingsPatch::default() };
        let holds = later.iter().any(|it| it.held == hold.held).then_some(&hold);
        let (mut rest, mut in_force) = (Vec::from_iter(later.iter().copied().chain(holds)), Vec::new());
        while let Some(at) = rest.iter().position(|it| self.shows(entry, it, &in_force)) {
            in_force.push(rest.swap_remove(at));
        }
        self.shows(entry, patch, &in_force)
    }

    /// Whether the run has the patch's values, but for the keys that the others name.
    fn shows(&self, entry: &Entry, patch: &SettingsPatch, others: &[&SettingsPatch]) -> bool {
        // A finished run takes only the copies and the hold.
        let has_finished = self.checker.manifests_of(entry.run()).any(|it| it.is_final());
        let tuning = entry.settings().filter(|_| !has_finished);
        let patch = if tuning.is_some() { patch.clone() } else { patch.without_tuning() };
        let own =
            Settings { copies: entry.demand.copies, held: entry.is_held(), ..tuning.unwrap_or_default() };
        let owed =
            others.iter().fold(patch.laid_over(&own), |owed, it| it.with_values_of(&own).laid_over(&owed));
        owed == own
    }
}
