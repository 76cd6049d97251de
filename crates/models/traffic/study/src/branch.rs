//! The base or a project, under one seed.

use std::collections::BTreeMap;

use anyhow::Result;
use tidewarp::note;
use tidewarp_assign::{Changes, CutOff, Equilibrium, FinishedRun, Iteration, Runner};

use crate::project::Project;
use crate::regions::Strains;
use crate::runner::{ChainRunner, SideRunner};
use crate::sampled_queues::Queues;
use crate::sampled_signals::hidden_hours;
use crate::study::{describe, percent};
use crate::time_left::Countdown;

pub struct Branch {
    /// What the terminal calls it.
    label: String,
    is_first: bool,
    pub equilibrium: Equilibrium,
    /// By the iterations that it had then.
    pub findings: BTreeMap<usize, Findings>,
}

/// What further runs have shown of a branch's last loading, in real vehicle-hours.
pub struct Findings {
    /// How many more it took when it was tipped one way than the other.
    pub tipping: f64,
    /// For a sample's first seed: those at signals that it does not show.
    pub hidden: f64,
    /// For the first seed of clones whose sample chance chose.
    pub queues: Queues,
    pub strains: Strains,
}

impl Branch {
    /// `name` is for its runs, and `seed` counts from 0. A project that strands trips gives the error [`CutOff`].
    pub fn start(
        runner: &mut SideRunner,
        start: &Equilibrium,
        (name, project): (&str, Option<&Project>),
        seed: usize,
    ) -> Result<Self> {
        let nothing = Changes::new();
        let (title, changes) = project.map_or((name, &nothing), |it| (&it.name, &it.changes));
        let connects = project.is_some_and(|it| it.connected_trips > 0);
        let connected = connects.then(|| start.connect(runner, name, changes)).transpose()?;
        let naming = |error: anyhow::Error| {
            if error.is::<CutOff>() { error.context(format!("`{title}`")) } else { error }
        };
        let equilibrium =
            connected.as_ref().unwrap_or(start).branch(runner, name, changes).map_err(naming)?;
        runner.discard(connected.iter().map(Equilibrium::plans))?;
        let label = format!("{title}, seed {}", seed + 1);
        Ok(Self { label, is_first: seed == 0, equilibrium, findings: BTreeMap::new() })
    }

    pub fn iterations(&self) -> &[Iteration] {
        self.equilibrium.own_iterations()
    }

    /// `last` is the number of its last iteration, if that is known.
    pub fn iterate(
        &mut self,
        runner: &mut SideRunner,
        last: Option<usize>,
        expansion: f64,
        countdown: &Countdown,
    ) -> Result<()> {
        let (number, equilibrium) = (self.iterations().len() + 1, &mut self.equilibrium);
        let is_own = !runner.has_finished(&equilibrium.next_names()[0]);
        let iteration =
            equilibrium.iterate(runner, equilibrium.damping(last.unwrap_or(usize::MAX) - number))?;
        countdown.count(is_own, percent(iteration.gap));
        if is_own {
            note(format_args!("{}, iteration {number:3}  {}", self.label, describe(iteration, expansion)));
        }
        match equilibrium.own_iterations() {
            [.., previous, last] => runner.discard_iteration(previous, last),
            _ => Ok(()),
        }
    }

    /// Makes the [`Findings`] of each, where it stands.
    pub fn examine(
        runner: &mut ChainRunner,
        branches: &mut [&mut Self],
        expansion: f64,
        is_by_chance: bool,
    ) -> Result<()> {
        let found = runner.side_by_side(branches, |runner, branch| {
            let tipping = branch.tipped_hours(runner, true)? - branch.tipped_hours(runner, false)?;
            Ok((expansion * tipping, Strains::of(runner, &branch.equilibrium, expansion)?))
        })?;
        for (branch, (tipping, strains)) in branches.iter_mut().zip(found) {
            let hides = expansion > 1.0 && branch.is_first;
            let hidden = if hides { expansion * hidden_hours(runner, &branch.equilibrium)? } else { 0.0 };
            let queues = (is_by_chance && branch.is_first).then(|| Queues::of(runner, &branch.equilibrium));
            let queues = queues.transpose()?.unwrap_or_default();
            branch.findings.insert(branch.iterations().len(), Findings { tipping, hidden, queues, strains });
        }
        Ok(())
    }

    fn tipped_hours(&self, runner: &mut SideRunner, seem_longer: bool) -> Result<f64> {
        if !self.iterations().last().is_some_and(Iteration::has_forks) {
            return Ok(0.0);
        }
        let tipped = self.equilibrium.tip(runner, seem_longer)?;
        runner.discard([&tipped])?;
        Ok(tipped.total("travel_ms")? as f64 / 3.6e6)
    }
}

/// The runs of a search's last iteration, but perhaps not the routes that were driven and their times.
pub fn last_runs(search: &Equilibrium, but_driven: bool) -> impl Iterator<Item = &FinishedRun> {
    search.own_iterations().last().into_iter().flat_map(move |last| {
        let driven = [&last.plans, &last.loading].into_iter().filter(move |_| !but_driven);
        driven.chain(&last.planned).chain([last.next_plans()])
    })
}
