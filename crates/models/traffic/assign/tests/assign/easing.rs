//! When a first loading is driven again.

use tidewarp_assign::{Damping, Equilibrium, FinishedRun, Rule, Runner};
use tidewarp_model::Scenario;

use crate::rig::{Memory, town};

/// Reports so many forced releases for the first loading.
struct Locking(Memory, u64);

impl Runner for Locking {
    fn run(
        &mut self,
        name: &str,
        scenario: Scenario,
        inputs: &[&FinishedRun],
    ) -> anyhow::Result<FinishedRun> {
        let mut run = self.0.run(name, scenario, inputs)?;
        run.totals.extend((name == "001-loading").then(|| ("forced_releases".into(), self.1)));
        Ok(run)
    }

    fn has_finished(&self, name: &str) -> bool {
        self.0.has_finished(name)
    }
}

#[test]
fn ten_thousand_forced_releases_have_a_first_loading_driven_again_with_eightfold_storage() {
    let first_iteration = |forced_releases, eases_if_locked| {
        let mut runner = Locking(Memory::default(), forced_releases);
        let mut study = Equilibrium::start(&mut runner, &town(&["demand.trips=500"]), Rule::Saving).unwrap();
        let damping = Damping { eases_if_locked, ..study.damping(10) };
        let iteration = study.iterate(&mut runner, damping).unwrap().clone();
        (iteration.loading.id, iteration.locked.map(|run| run.id), iteration.storage_percent)
    };
    assert_eq!(first_iteration(10_000, true), ("001-loading-eased".into(), Some("001-loading".into()), 800));
    assert_eq!(first_iteration(9_999, true), ("001-loading".into(), None, 100));
    assert_eq!(first_iteration(10_000, false), ("001-loading".into(), None, 100));
}
