//! The study from whose routes another starts.

use std::path::{Path, PathBuf};

use anyhow::Result;
use serde::{Deserialize, Serialize};
use tidewarp::{Chain, Exit, Folder, Scenario};
use tidewarp_assign::{Equilibrium, FinishedRun, Rule};
use tidewarp_report::Roads;

use crate::Purpose;
use crate::names::roads_of;
use crate::runner::ChainRunner;
use crate::study::StudyRecord;

#[derive(Clone, Serialize, Deserialize)]
pub struct Lender {
    folder: PathBuf,
    routes: FinishedRun,
    has_other_trips: bool,
}

impl Lender {
    /// Refuses a study of other roads than the scenario's, since a route is a list of turns.
    pub fn open(path: &Path, scenario: &Scenario) -> Result<Self> {
        let folder = Folder::at(std::path::absolute(path)?);
        let (mut study, its) = (StudyRecord::of_finished(&folder)?, Chain::scenario_in(&folder)?);
        Chain::purpose_in::<Purpose>(&folder)?.check_scenario(&folder)?;
        let (own, other) = (roads_of(scenario)?, roads_of(&its)?);
        let Some(last) = study.history.pop().filter(|_| layout(&own).eq(layout(&other))) else {
            return Err(Exit::BadInput.because(format!(
                "the study in {} is of other roads, so its routes do not fit; leave out --from, or try the change with `tidewarp compare`",
                path.display()
            )));
        };
        let has_other_trips =
            (&its.text, &its.overrides, &its.files) != (&scenario.text, &scenario.overrides, &scenario.files);
        Ok(Self { folder: folder.path().into(), routes: last.plans, has_other_trips })
    }

    pub(crate) fn start(
        &self,
        runner: &mut ChainRunner,
        scenario: &Scenario,
        rule: Rule,
    ) -> Result<Equilibrium> {
        runner.chain.adopt(&Folder::at(&self.folder), &self.routes.id)?;
        Equilibrium::start_from(runner, scenario, rule, &self.routes, self.has_other_trips)
    }
}

/// All that the meaning of a route depends on.
fn layout(roads: &Roads) -> impl Iterator<Item: PartialEq> {
    roads.links().map(|link| (link.exit, [link.from, link.to].map(|end| (end, roads.location(end)))))
}
