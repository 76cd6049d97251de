//! The base and the project under one seed. They are iterated side by side, on the same draws and by the same steps.

use anyhow::Result;
use tidewarp::{EarlierRun, Scenario, Time, note};
use tidewarp_assign::{Changes, Equilibrium, FinishedRun, Iteration, Runner};
use tidewarp_traffic::link_stats_table;

use crate::comparison::{BASE, Case, Comparison, PROJECT, Seed, expansion};
use crate::interval::mean;
use crate::margins::later_half;
use crate::outputs::write_case;
use crate::runner::{ChainRunner, SideRunner};
use crate::study::{describe, percent};
use crate::time_left::Countdown;

/// How long loadings go on after the scenario's `end`. A trip that was counted only so far would hide a project's cost.
const OVERTIME_MS: Time = 24 * 3_600_000;

pub struct Pair<'a> {
    comparison: &'a Comparison,
    /// From 0.
    seed: u32,
    expansion: f64,
    cases: [(&'static str, Equilibrium); 2],
}

impl<'a> Pair<'a> {
    pub fn start(runner: &mut ChainRunner, comparison: &'a Comparison, seed: u32) -> Result<Self> {
        let (scenario, study) = (runner.chain.scenario().clone(), &comparison.study);
        let expansion = expansion(runner)?;
        let start = Equilibrium::reseed(
            runner,
            &scenario,
            study.rule,
            &study.history,
            seed,
            expansion < study.expansion,
        )?;
        let start = start.with_overtime(OVERTIME_MS)?;
        runner.chain.hold_together(&[PROJECT, BASE].map(|name| start.diversions_name(name)))?;
        let cases = [
            (PROJECT, start.branch(runner, PROJECT, &comparison.project.changes)?),
            (BASE, start.branch(runner, BASE, &Changes::new())?),
        ];
        runner.discard([start.plans()])?;
        Ok(Self { comparison, seed, expansion, cases })
    }

    /// Goes on until each case of each pair has had this many iterations of its own.
    pub fn iterate_all(runner: &mut ChainRunner, pairs: &mut [Self], iterations: usize) -> Result<()> {
        let done = pairs.iter().flat_map(Self::iterations).map(<[_]>::len).sum();
        let countdown = Countdown::new("iterations", done, 2 * pairs.len() * iterations);
        runner.side_by_side(pairs, |runner, pair| pair.iterate(runner, iterations, &countdown))
    }

    fn iterate(&mut self, runner: &mut SideRunner, iterations: usize, countdown: &Countdown) -> Result<()> {
        let (comparison, seed) = (self.comparison, self.seed + 1);
        for number in self.cases[0].1.own_iterations().len() + 1..=iterations {
            let [(_, project), (_, base)] = &self.cases;
            let damping = project.damping_beside(base, comparison.most_iterations() - number);
            runner.side.chain().hold_together(&[project.next_names(), base.next_names()].concat())?;
            for (name, branch) in &mut self.cases {
                let is_own = !runner.has_finished(&branch.next_names()[0]);
                let iteration = branch.iterate(runner, damping)?;
                countdown.count(is_own, percent(iteration.gap));
                let iteration = describe(iteration, self.expansion);
                note(format_args!(
                    "seed {seed} of {}, iteration {number:3}, {name:7}  {iteration}",
                    comparison.seeds
                ));
                if let [.., previous, last] = branch.own_iterations() {
                    runner.discard_iteration(previous, last)?;
                }
            }
        }
        Ok(())
    }

    /// Of the base, and of the project.
    pub fn iterations(&self) -> [&[Iteration]; 2] {
        let [(_, project), (_, base)] = &self.cases;
        [base.own_iterations(), project.own_iterations()]
    }

    pub fn conclude(&self, runner: &mut ChainRunner) -> Result<Seed> {
        let [project, base] = &self.cases;
        let tipping = self.tipping(runner, &base.1)? - self.tipping(runner, &project.1)?;
        let (project, base) = (self.conclude_case(runner, project)?, self.conclude_case(runner, base)?);
        Ok(Seed { vehicle_hours_saved: base.vehicle_hours - project.vehicle_hours, tipping, base, project })
    }

    /// How many more vehicle-hours a case takes when it is tipped one way than the other.
    fn tipping(&self, runner: &mut ChainRunner, branch: &Equilibrium) -> Result<f64> {
        if !branch.iterations.iter().any(Iteration::has_blocked_a_fork) {
            return Ok(0.0);
        }
        let [shorter, longer] = &branch.tip_both_ways(runner)?;
        runner.discard([shorter, longer])?;
        Ok(self.expansion * (longer.total("travel_ms")? as f64 - shorter.total("travel_ms")? as f64) / 3.6e6)
    }

    fn conclude_case(&self, runner: &mut ChainRunner, (name, branch): &(&str, Equilibrium)) -> Result<Case> {
        let iterations = branch.own_iterations().to_vec();
        let last = &iterations[iterations.len() - 1];
        let last_run = format!("seed-{}-{name}-volumes", self.seed + 1);
        let loading = runner.as_driven(branch, last, &last_run)?;
        if self.seed == 0 {
            runner.run_into(name, loading.clone(), &last.plans)?;
            write_case(&mut runner.chain, name, &loading, last, self.comparison.skim_period_ms)?;
        }
        let volumes = volumes(runner, &last_run, branch.in_overtime(loading), &last.plans)?;
        // `resume` writes the first seed's routes and skims again.
        let driven = [&last.plans, &last.loading].into_iter().filter(|_| self.seed > 0);
        runner.discard(driven.chain(last.planned.iter().chain([last.next_plans()])))?;
        let hours =
            Vec::from_iter(iterations.iter().map(|iteration| self.expansion * iteration.vehicle_hours()));
        let expanded = |volume| (self.expansion * f64::from(volume)).round() as u32;
        Ok(Case {
            vehicle_hours: mean(later_half(&hours).iter().copied()),
            gap: mean(later_half(&iterations).iter().map(|iteration| iteration.gap)),
            vehicle_hours_by_iteration: hours,
            iterations,
            volumes: volumes.into_iter().map(expanded).collect(),
        })
    }
}

/// Drives a loading again with one bin for the whole run.
fn volumes(
    runner: &mut ChainRunner,
    name: &str,
    mut loading: Scenario,
    plans: &FinishedRun,
) -> Result<Vec<u32>> {
    loading.overrides.extend(["output.tables=[link_stats]", "output.bin=24000h"].map(String::from));
    let (run, mut volumes) = (runner.run(name, loading, &[plans])?, Vec::new());
    runner.chain.fetch(&run.id)?.read(&link_stats_table(), EarlierRun::ALL_ROWS, |row| {
        let &[_, _, link, volume, ..] = row else { unreachable!() };
        volumes.resize(volumes.len().max(link as usize + 1), 0);
        volumes[link as usize] += volume as u32;
    });
    Ok(volumes)
}
