//! When a study has a [hierarchy](crate::hierarchy) of its roads.

use anyhow::Result;
use tidewarp_model::Scenario;
use tidewarp_traffic::{City, Network};

use super::{Equilibrium, LARGE, Runner, first_plans, project_key, with};
use crate::changes::Changes;
use crate::iteration::FinishedRun;

/// Contracts the roads for the run of this name to read, unless an earlier release has made that without.
fn contract_for(runner: &mut dyn Runner, scenario: &Scenario, reader: &str) -> Result<Option<FinishedRun>> {
    let name = format!("{reader}-hierarchy");
    let is_wanted = !runner.went_without(&name, reader);
    is_wanted.then(|| runner.run(&name, with(scenario, ["hierarchy={}".into()]), &[])).transpose()
}

/// Makes a study's first plans, and gives the hierarchy too if they needed one. A large synthetic city starts on the fastest routes
/// on empty roads, since its own are a seventh slower. An import has found those already, or has kept its user's.
pub(super) fn plan_first(
    runner: &mut dyn Runner,
    scenario: &Scenario,
) -> Result<(FinishedRun, Option<FinishedRun>)> {
    const NAME: &str = "first-plans";
    let trips = || scenario.root()?.get("demand").get("trips").integer(0..=u64::MAX);
    let is_large_city = City::accepts(scenario) && trips().is_ok_and(|trips| trips > LARGE);
    let hierarchy = if is_large_city { contract_for(runner, scenario, NAME)? } else { None };
    let key = hierarchy.as_ref().map(|run| format!("first_plans.hierarchy='{}'", run.id));
    let plans = runner.run(NAME, with(&first_plans(scenario), key), &Vec::from_iter(&hierarchy))?;
    Ok((plans, hierarchy))
}

impl Equilibrium {
    /// The run that its replannings read the hierarchy from, and so which must be kept while it may go on.
    pub fn hierarchy(&self) -> Option<&FinishedRun> {
        self.hierarchy.as_ref()
    }

    /// Contracts the roads as these changes leave them, for all the branches that have those.
    pub fn contract(&self, runner: &mut dyn Runner, name: &str, changes: &Changes) -> Result<FinishedRun> {
        runner.run(name, with(&self.scenario, [project_key(changes)?, "hierarchy={}".into()]), &[])
    }

    /// For a branch, with what [`Self::contract`] has made of its roads.
    pub fn with_hierarchy(self, hierarchy: Option<FinishedRun>) -> Self {
        Self { hierarchy, ..self }
    }

    /// Gives a large study one before the replanning of this name.
    pub(super) fn contract_if_worthwhile(&mut self, runner: &mut dyn Runner, replanning: &str) -> Result<()> {
        if self.hierarchy.is_none() && self.trips > LARGE && self.inherited == 0 {
            self.hierarchy = contract_for(runner, &self.scenario, replanning)?;
        }
        Ok(())
    }
}
