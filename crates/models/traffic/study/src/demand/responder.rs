//! The runs by which one case's demand responds.

use std::sync::Arc;

use anyhow::{Context, Result};
use tidewarp::note;
use tidewarp_assign::{Changes, Elasticity, Equilibrium, FinishedRun, Runner, Task};

use super::{Demand, OwnTrips};
use crate::branch::last_runs;
use crate::project::Project;
use crate::runner::SideRunner;
use crate::study::percent;
use crate::terms::Terms;

/// Elastic demand is measured against the mean costs in the later half of so many iterations with the study's own trips.
const USUAL_ITERATIONS: usize = 10;

/// For one case under one seed. With fixed demand it does nothing.
#[derive(Clone, Default)]
pub struct Responder {
    elasticity: Option<Elasticity>,
    /// A project's own, or for the base those of every project.
    trips: Vec<Arc<OwnTrips>>,
    is_base: bool,
    /// The iterations that a verdict first rests on.
    first_stage: usize,
    /// One for each iteration. Only the last still has its tables.
    pub runs: Vec<FinishedRun>,
    /// The run that has the usual costs, for elastic demand.
    usual: Option<FinishedRun>,
}

impl Terms {
    /// Those that each seed has before its cases do.
    pub(crate) fn usual_iterations(&self) -> usize {
        let is_elastic = matches!(self.demand, Demand::Elastic(_));
        if is_elastic { USUAL_ITERATIONS.min(self.first_effort().iterations) } else { 0 }
    }

    /// For elastic demand, gives a seed's start the costs that its trips usually have. The study's would not do, since they are
    /// of one loading, with other departures, and perhaps of a sample.
    pub(crate) fn find_usual_costs(
        &self,
        runner: &mut SideRunner,
        start: Equilibrium,
    ) -> Result<Equilibrium> {
        let count = self.usual_iterations();
        if count == 0 {
            return Ok(start);
        }
        let (mut search, mut observed) = (start.branch(runner, "usual", &Changes::new())?, None);
        for done in 0..count {
            let is_own = !runner.has_finished(&search.next_names()[0]);
            let gap = search.iterate(runner, search.damping(count - 1 - done))?.gap;
            if is_own {
                note(format_args!("usual costs, iteration {:3}  gap {}", done + 1, percent(gap)));
            }
            if let Some(earlier) = done.checked_sub(count / 2) {
                let task = Task::Observe { earlier: earlier as u32 };
                let run = search.respond(runner, task, &[], observed.as_ref().map(|run| (run, false)))?;
                runner.discard(&observed.replace(run))?;
            }
            if let [.., previous, last] = search.own_iterations() {
                runner.discard_iteration(previous, last)?;
            }
        }
        runner.discard(last_runs(&search, false).chain([start.plans()]))?;
        start.going_on_from(observed.context("no costs were observed")?)
    }
}

impl Responder {
    /// `project` is `None` for the base.
    pub fn new(terms: &Terms, start: &Equilibrium, project: Option<&Project>) -> Self {
        let idle = Self {
            is_base: project.is_none(),
            first_stage: terms.first_effort().iterations,
            ..Self::default()
        };
        match (&terms.demand, project) {
            (Demand::Fixed, _) => idle,
            (&Demand::Elastic(it), _) => {
                Self { elasticity: Some(it), usual: Some(start.plans().clone()), ..idle }
            }
            (Demand::Given(all), None) => Self { trips: all.clone(), ..idle },
            (given, Some(project)) => {
                Self { trips: given.own_trips(project).map(|it| it.1.clone()).into_iter().collect(), ..idle }
            }
        }
    }

    /// The start with the project's own trips, if it has any.
    pub fn with_own_trips(
        &self,
        runner: &mut SideRunner,
        start: &Equilibrium,
        name: &str,
        changes: &Changes,
    ) -> Result<Option<Equilibrium>> {
        let own = self.trips.first().filter(|_| !self.is_base);
        own.map(|own| start.with_trips(runner, name, changes, &own.changes)).transpose()
    }

    /// Comes before any iteration.
    pub fn prepare(&self, search: &mut Equilibrium) {
        if self.elasticity.is_some() || !self.trips.is_empty() {
            search.tell_costs();
        }
    }

    /// Follows each iteration.
    pub fn respond(&mut self, runner: &mut SideRunner, search: &mut Equilibrium) -> Result<()> {
        let done = self.runs.len();
        let task = match self.elasticity {
            Some(elasticity) => Task::Respond { elasticity, earlier: done as u32 },
            None if self.trips.is_empty() => return Ok(()),
            None => Task::Weigh { is_base: self.is_base },
        };
        // The sums begin again with each later half that a verdict may rest on.
        let is_stage = done.is_multiple_of(self.first_stage) && (done / self.first_stage).is_power_of_two();
        let sums_on = done != self.first_stage / 2 && !is_stage;
        let before = self.runs.last().or(self.usual.as_ref()).map(|run| (run, sums_on && done > 0));
        let run =
            search.respond(runner, task, &Vec::from_iter(self.trips.iter().map(|it| &it.changes)), before)?;
        if self.elasticity.is_some() {
            *search = search.clone().going_on_from(run.clone())?;
        } else {
            // Those that write plans go with the iterations that drive them.
            runner.discard(self.runs.last())?;
        }
        self.runs.push(run);
        Ok(())
    }
}
