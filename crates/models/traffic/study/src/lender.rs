//! The study from whose routes another starts.

use std::path::{Path, PathBuf};

use anyhow::Result;
use serde::{Deserialize, Serialize};
use tidewarp::{Chain, Exit, Folder, Scenario};
use tidewarp_assign::{Changes, Equilibrium, FinishedRun, Rule};
use tidewarp_report::Roads;

use crate::Purpose;
use crate::names::roads_of;
use crate::project::Project;
use crate::runner::ChainRunner;
use crate::study::{Study, StudyRecord};

#[derive(Clone, Serialize, Deserialize)]
pub struct Lender {
    folder: PathBuf,
    routes: FinishedRun,
    has_other_trips: bool,
}

impl Lender {
    /// Refuses a study of other roads than the scenario's, since a route is a list of turns.
    pub fn open(path: &Path, scenario: &Scenario, project: Option<&Project>) -> Result<Self> {
        let folder = Folder::at(std::path::absolute(path)?);
        let (mut study, its) = (StudyRecord::of_finished(&folder)?, Chain::scenario_in(&folder)?);
        let purpose = Chain::intact_purpose_in::<Purpose>(&folder)?;
        purpose.check_scenario(&folder)?;
        if let Purpose::Study(Study { project: Some(its), .. }) = &purpose
            && added_links(its).any(|link| !project.into_iter().flat_map(added_links).any(|own| own == link))
        {
            return Err(Exit::BadInput.because(format!(
                "the routes in {} use links that the project `{}` adds; expected a --project that adds them too, before any others",
                path.display(),
                its.name
            )));
        }
        let (own, other) = (roads_of(scenario)?, roads_of(&its)?);
        let Some(last) = study.history.pop().filter(|_| layout(&own).eq(layout(&other))) else {
            return Err(Exit::BadInput.because(format!(
                "the study in {} is of other roads, so its routes do not fit; leave out --from, or give the change as a --project",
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
        project: Option<&Project>,
    ) -> Result<Equilibrium> {
        runner.chain.adopt(&Folder::at(&self.folder), &self.routes.id)?;
        let changes = project.map_or_else(Changes::new, |project| project.changes.clone());
        Equilibrium::start_from(runner, scenario, rule, &self.routes, self.has_other_trips, &changes)
    }
}

fn added_links(project: &Project) -> impl Iterator<Item = [u32; 3]> {
    let added = project.changes.values().filter(|link| link.added_as.is_some());
    added.map(|link| [link.from, link.exit.into(), link.to])
}

/// All that the meaning of a route depends on.
fn layout(roads: &Roads) -> impl Iterator<Item: PartialEq> {
    roads.links().map(|link| (link.exit, [link.from, link.to].map(|end| (end, roads.location(end)))))
}
