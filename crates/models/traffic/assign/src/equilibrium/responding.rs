//! A search whose [demand responds](crate::response).

use anyhow::{Context, Result};
use tidewarp_import::TripChanges;
use tidewarp_model::Scenario;

use super::{Equilibrium, Runner, project_key, with};
use crate::changes::Changes;
use crate::iteration::FinishedRun;
use crate::response::{CHANGES_FILE, Task};

impl Equilibrium {
    /// With a project's own trips. Only a branch with its changes can drive them.
    pub fn with_trips(
        &self,
        runner: &mut dyn Runner,
        name: &str,
        changes: &Changes,
        trips: &TripChanges,
    ) -> Result<Self> {
        let scenario = with(&self.response(Task::Swap, &[trips])?, [project_key(changes)?]);
        let loading = &self.iterations.last().context("there is no loading to find routes by")?.loading;
        let plans = runner.run(&format!("{}{name}-trips", self.prefix), scenario, &[&self.plans, loading])?;
        self.clone().going_on_from(plans)
    }

    /// A [response](Self::respond) to any later iteration then knows the time and the tolls of each origin's trips.
    pub fn tell_costs(&mut self) {
        self.tells_costs = true;
    }

    /// Makes the response to its last iteration. `before` is the one before that, and whether its sums go on.
    pub fn respond(
        &self,
        runner: &mut dyn Runner,
        task: Task,
        trips: &[&TripChanges],
        before: Option<(&FinishedRun, bool)>,
    ) -> Result<FinishedRun> {
        let last = self.own_iterations().last().context("there is no iteration to respond to")?;
        let of_before = before.into_iter().flat_map(|(run, sums_on)| {
            [format!("response.before='{}'", run.id), format!("response.sums_on={sums_on}")]
        });
        let keys = of_before.chain([format!("response.driven='{}'", last.plans.id)]);
        let inputs = [&last.plans, &last.loading, &self.plans].into_iter().chain(before.map(|(run, _)| run));
        let name = format!("{}{:03}-response", self.prefix, self.iterations.len());
        runner.run(&name, with(&self.response(task, trips)?, keys), &Vec::from_iter(inputs))
    }

    /// Its next loading will drive the plans of this run, whose trips may be others.
    pub fn going_on_from(self, plans: FinishedRun) -> Result<Self> {
        Ok(Self { trips: plans.total("trips")?, plans, ..self })
    }

    fn response(&self, task: Task, trips: &[&TripChanges]) -> Result<Scenario> {
        let keys = [
            format!("task={}", serde_json::to_string(&serde_json::to_string(&task)?)?),
            format!("loading='{}'", self.iterations.last().context("there is no loading")?.loading.id),
            format!("next='{}'", self.plans.id),
            format!("until={}", self.scenario.root()?.get("end").clock()?),
            format!("draw={}", self.seed),
        ];
        let mut scenario = self.in_overtime(with(&self.scenario, keys.map(|key| format!("response.{key}"))));
        if !trips.is_empty() {
            scenario.overrides.push(format!("files.{CHANGES_FILE}='{CHANGES_FILE}.bin'"));
            scenario.files.insert(CHANGES_FILE.into(), postcard::to_stdvec(trips)?.into());
        }
        Ok(scenario)
    }
}
