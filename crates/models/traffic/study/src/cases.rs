//! A base and any number of projects, each iterated on from a study under several seeds.
//!
//! A study that has met its goal still drifts, by more than many projects save. So the base is iterated further too, on the
//! same draws, and only the difference is reported. No case depends on another, so one base serves every project on the
//! whole network. In a large network each project has regions instead, with bases of their own.

use anyhow::Result;
use tidewarp::{Folder, Time, note};
use tidewarp_assign::Equilibrium;
use tidewarp_import::Provenance;
use tidewarp_traffic::rules::Class;

use crate::branch::{Branch, FIRST_STEP, STEP, for_each_search, last_runs};
use crate::margins::Lever;
use crate::names::roads_of;
use crate::project::Project;
use crate::regions::{Area, Region};
use crate::runner::ChainRunner;
use crate::study::State;
use crate::terms::{Effort, Terms};
use crate::time_left::Countdown;
use crate::verdict::Verdict;

pub const BASE: &str = "base";
/// How long loadings go on after the scenario's `end`. A trip that was counted only so far would hide a project's cost.
const OVERTIME_MS: Time = 24 * 3_600_000;

pub struct Cases<'a> {
    pub terms: &'a Terms,
    /// The real vehicles that each simulated one stands for.
    pub expansion: f64,
    pub classes: Vec<Class>,
    /// That of the whole network, by seed.
    pub base: Vec<Branch>,
    pub trials: Vec<Trial<'a>>,
    /// All trips under each seed, before any iteration.
    pub starts: Vec<Equilibrium>,
}

/// One project, and the work on it.
pub struct Trial<'a> {
    /// For its runs.
    name: String,
    pub project: &'a Project,
    pub areas: Vec<Area>,
    /// What it has had in full, and what it is being brought to.
    pub reached: Option<Effort>,
    wanted: Effort,
    /// Whether a region of twice the reach has proved to be over the budget.
    is_at_full_reach: bool,
    /// In iterations of the whole network. A base that is shared counts for each project.
    pub work: f64,
}

impl<'a> Cases<'a> {
    /// Each project comes after the name for its runs. One that strands trips gives the error [`tidewarp_assign::CutOff`].
    pub fn start(
        runner: &mut ChainRunner,
        terms: &'a Terms,
        projects: &[(String, &'a Project)],
    ) -> Result<Self> {
        let scenario = runner.chain.scenario().clone();
        for run in terms.study.history.last().iter().flat_map(|last| [&last.plans, &last.loading]) {
            runner.chain.adopt(&Folder::at(&terms.study_folder), &run.id)?;
        }
        let mut cases = Self {
            terms,
            expansion: Provenance::of(&scenario)?.expansion(),
            classes: roads_of(&scenario)?.rules.classes,
            base: Vec::new(),
            trials: Vec::new(),
            starts: Vec::new(),
        };
        let wanted = terms.first_effort();
        cases.reseed(runner, wanted.seeds)?;
        let (mut trials, mut regions) = (Vec::new(), Vec::new());
        for &(ref name, project) in projects {
            // A region is drawn round the trips that the study has.
            let reach_minutes = terms.first_reach_minutes().filter(|_| project.connected_trips == 0);
            regions.push(reach_minutes.map(|minutes| Region::first(name, minutes)));
            let (name, areas) = (name.clone(), Vec::new());
            trials.push(Trial {
                name,
                project,
                areas,
                reached: None,
                wanted,
                is_at_full_reach: false,
                work: 0.0,
            });
        }
        let areas = cases.open(runner, trials.iter().zip(regions).collect())?;
        for (mut trial, area) in trials.into_iter().zip(areas) {
            trial.areas.push(area);
            trial.work = cases.work_of(&trial.areas, wanted);
            cases.announce(&trial);
            cases.trials.push(trial);
        }
        cases.branch(runner)?;
        Ok(cases)
    }

    /// The base's branches in one of a project's areas, and its own.
    pub fn pair(&self, project: usize, area: usize) -> [&[Branch]; 2] {
        let Area { region, project } = &self.trials[project].areas[area];
        [region.as_ref().map_or(&self.base, |region| &region.base), project]
    }

    /// What a project's figures rest on so far. `None` until it has had an iteration.
    pub fn effort(&self, project: usize) -> Option<Effort> {
        let Trial { reached, wanted, .. } = self.trials[project];
        reached.or_else(|| {
            let branches = self.pair(project, 0).into_iter().flat_map(|case| &case[..wanted.seeds]);
            let iterations = branches.map(|branch| branch.iterations().len()).min()?;
            (iterations > 0).then_some(Effort { iterations, ..wanted })
        })
    }

    /// Doubles whatever moves a project's verdict most, of what the budget allows. Gives whether there was anything.
    pub fn double(&mut self, runner: &mut ChainRunner, project: usize, verdict: &Verdict) -> Result<bool> {
        let Effort { area, seeds, iterations } = self.trials[project].wanted;
        let title = &self.trials[project].project.name;
        for &lever in &verdict.levers {
            let trial = &self.trials[project];
            let (effort, work) = match (lever, &trial.areas[area].region) {
                (Lever::Reach, Some(region)) if !trial.is_at_full_reach => {
                    let next = region.next(&verdict.beyond, verdict.benefit().mean);
                    let effort = Effort { area: area + 1, seeds, iterations };
                    let next = self.open(runner, vec![(trial, Some(next))])?;
                    let work = self.work_of(&next, effort);
                    // The first region is only there to check the second.
                    if area > 0 && !self.terms.affords(effort, trial.work + work) {
                        next[0].discard(runner)?;
                        self.trials[project].is_at_full_reach = true;
                        continue;
                    }
                    self.trials[project].areas.extend(next);
                    (effort, work)
                }
                (Lever::Reach, _) => continue,
                (Lever::Seeds | Lever::Iterations, _) => {
                    let effort = match lever {
                        Lever::Seeds => Effort { area, seeds: 2 * seeds, iterations },
                        _ => Effort { area, seeds, iterations: 2 * iterations },
                    };
                    let work = self.work_of(&trial.areas[trial.first_in_use()..], trial.wanted);
                    if !self.terms.affords(effort, trial.work + work) {
                        continue;
                    }
                    (effort, work)
                }
            };
            let trial = &mut self.trials[project];
            let was_in_use = trial.first_in_use();
            (trial.wanted, trial.work) = (effort, trial.work + work);
            trial.areas[was_in_use..trial.first_in_use()].iter().try_for_each(|area| area.discard(runner))?;
            match lever {
                Lever::Reach => self.announce(&self.trials[project]),
                Lever::Iterations => note(format_args!(
                    "`{title}` has not settled after {iterations} iterations, so as many again follow"
                )),
                Lever::Seeds => {
                    note(format_args!("`{title}` is still noisy with {seeds} seeds, so as many again follow"))
                }
            }
            return Ok(true);
        }
        Ok(false)
    }

    /// Brings each project to the effort that is wanted of it. All go a few iterations at a time, and `save` is called after each
    /// such step and at a stop, so that there are figures whenever the work ends.
    pub fn advance(
        &mut self,
        runner: &mut ChainRunner,
        save: impl Fn(&mut ChainRunner, &Self, State) -> Result<()>,
    ) -> Result<()> {
        let mut outcome = self.branch(runner).map(|()| true);
        loop {
            outcome = outcome.and_then(|_| self.iterate(runner));
            if let Ok(false) = outcome {
                break;
            }
            // A resumed command leaves the record alone until it has caught up with it.
            let saved = match runner.chain.has_worked() {
                true => save(runner, self, if outcome.is_ok() { State::Running } else { State::Stopped }),
                false => Ok(()),
            };
            outcome = Ok(outcome.and_then(|goes_on| saved.map(|()| goes_on))?);
        }
        self.trials.iter_mut().for_each(|trial| trial.reached = Some(trial.wanted));
        Ok(())
    }

    /// Lets go of all runs, but for the routes that these searches last drove, and their times.
    pub fn discard(&self, runner: &mut ChainRunner, spared: &[&Equilibrium]) -> Result<()> {
        let areas = || self.trials.iter().flat_map(|trial| &trial.areas[trial.first_in_use()..]);
        for Branch { equilibrium, .. } in self.base.iter().chain(areas().flat_map(Area::branches)) {
            runner.discard(last_runs(equilibrium, spared.iter().any(|&it| std::ptr::eq(it, equilibrium))))?;
        }
        areas()
            .filter_map(|area| area.region.as_ref())
            .try_for_each(|region| region.discard_starts(runner))?;
        runner.discard(self.starts.iter().map(Equilibrium::plans))
    }

    fn reseed(&mut self, runner: &mut ChainRunner, seeds: usize) -> Result<()> {
        let (scenario, Terms { study, skipped_seeds, .. }) = (runner.chain.scenario().clone(), self.terms);
        let is_of_a_sample = self.expansion < study.expansion;
        let terms = self.terms;
        let more =
            runner.side_by_side(&mut Vec::from_iter(self.starts.len()..seeds), |runner, &mut seed| {
                let seed = skipped_seeds + seed as u32;
                Equilibrium::reseed(runner, &scenario, study.rule, &study.history, seed, is_of_a_sample)?
                    .with_overtime(OVERTIME_MS)
                    .and_then(|start| terms.find_usual_costs(runner, start))
            })?;
        self.starts.extend(more);
        Ok(())
    }

    /// The next area of each of some projects. Its region is drawn under the first seed, to see how large it is.
    fn open(&self, runner: &mut ChainRunner, mut wanted: Vec<(&Trial, Option<Region>)>) -> Result<Vec<Area>> {
        runner.side_by_side(&mut wanted, |runner, (trial, region)| {
            let Some(region) = region else { return Ok(()) };
            region.starts = vec![region.draw(runner, trial.areas.len(), trial.project, (&self.starts, 0))?];
            Ok(())
        })?;
        let area = |(_, region): (_, Option<Region>)| match region {
            Some(region) if region.is_most_of(self.terms.links() as f64 / self.expansion) => {
                region.discard_starts(runner).map(|()| Area::default())
            }
            region => Ok(Area { region, project: Vec::new() }),
        };
        wanted.into_iter().map(area).collect()
    }

    fn announce(&self, trial: &Trial) {
        let (title, all_trips) = (&trial.project.name, self.starts[0].trips());
        match trial.areas.last().and_then(|area| area.region.as_ref()) {
            Some(Region { reach_ms, starts, .. }) => note(format_args!(
                "`{title}` is tried in a region of {} minutes, with {} of the {all_trips} trips",
                f64::from(*reach_ms) / 60_000.0,
                starts[0].trips()
            )),
            None if self.terms.first_reach_minutes().is_some() => {
                note(format_args!(
                    "`{title}` reaches most of the traffic, so it is judged on the whole network"
                ));
            }
            None => {}
        }
    }

    /// That of an effort in these areas, from its start.
    fn work_of(&self, areas: &[Area], Effort { seeds, iterations, .. }: Effort) -> f64 {
        let of_region = |region: &Region| self.terms.work_of((self.expansion * region.links() as f64) as u64);
        let of_iteration = areas.iter().map(|area| area.region.as_ref().map_or(1.0, of_region));
        (2 * seeds * iterations) as f64 * of_iteration.sum::<f64>()
    }

    /// Gives each case a branch for every seed that is wanted.
    fn branch(&mut self, runner: &mut ChainRunner) -> Result<()> {
        self.reseed(runner, self.trials.iter().map(|trial| trial.wanted.seeds).max().unwrap_or(0))?;
        let (starts, of_base) = (&self.starts, self.wanted_of_base().len());
        let mut cases = vec![(&mut self.base, &starts[..of_base], (BASE, None))];
        for trial in &mut self.trials {
            let (seeds, first) = (trial.wanted.seeds, trial.first_in_use());
            let named = (&*trial.name, Some(trial.project));
            for (place, Area { region, project }) in trial.areas.iter_mut().enumerate().skip(first) {
                let Some(region) = region else {
                    cases.push((project, &starts[..seeds], named));
                    continue;
                };
                let mut undrawn = Vec::from_iter(region.starts.len()..seeds);
                let drawn = runner.side_by_side(&mut undrawn, |runner, &mut seed| {
                    region.draw(runner, place, trial.project, (starts, seed))
                })?;
                region.starts.extend(drawn);
                cases.extend([
                    (&mut region.base, &region.starts[..], (BASE, None)),
                    (project, &region.starts, named),
                ]);
            }
        }
        let lacking = cases.iter().enumerate().flat_map(|(case, (branches, starts, named))| {
            (branches.len()..starts.len()).map(move |seed| (case, &starts[seed], *named, seed))
        });
        let started = for_each_search(
            runner,
            lacking.collect(),
            |it| (it.1, 1),
            |runner, &mut (case, start, named, seed)| {
                Ok((case, Branch::start(runner, start, named, seed, self.terms)?))
            },
        )?;
        started.into_iter().for_each(|(case, branch)| cases[case].0.push(branch));
        Ok(())
    }

    /// By seed, the most iterations that any project on the whole network is to have.
    fn wanted_of_base(&self) -> Vec<usize> {
        let whole = self.trials.iter().filter(|trial| trial.areas[trial.wanted.area].region.is_none());
        let under =
            |seed| whole.clone().filter(|it| seed < it.wanted.seeds).map(|it| it.wanted.iterations).max();
        (0..).map_while(under).collect()
    }

    /// Takes the branches that are furthest behind one step on. Gives whether there were any.
    fn iterate(&mut self, runner: &mut ChainRunner) -> Result<bool> {
        let (terms, expansion, of_base) = (self.terms, self.expansion, self.wanted_of_base());
        let mut all = Vec::from_iter(self.base.iter_mut().zip(of_base));
        for trial in &mut self.trials {
            let (first, goal) = (trial.first_in_use(), trial.wanted.iterations);
            for Area { region, project } in &mut trial.areas[first..] {
                let branches = region.iter_mut().flat_map(|region| &mut region.base).chain(project);
                all.extend(branches.map(|branch| (branch, goal)));
            }
        }
        all.retain(|(branch, goal)| branch.iterations().len() < *goal);
        let Some(least) = all.iter().map(|(branch, _)| branch.iterations().len()).min() else {
            return Ok(false);
        };
        let limit = if least < FIRST_STEP { FIRST_STEP } else { (least + 1).next_multiple_of(STEP) };
        let done = all.iter().map(|(branch, _)| branch.iterations().len()).sum();
        let countdown = Countdown::new("iterations", done, all.iter().map(|(_, goal)| goal).sum());
        all.retain(|(branch, _)| branch.iterations().len() < limit);
        let strides = all.iter_mut().map(|(branch, goal)| (branch.stride(terms, limit, *goal), branch));
        for_each_search(
            runner,
            strides.collect(),
            |(stride, branch)| (&branch.equilibrium, stride.iterations),
            |runner, (stride, branch)| branch.go_on(runner, *stride, expansion, &countdown),
        )?;
        let is_by_chance = terms.clones_by_chance().is_some();
        all.into_iter().try_for_each(|(branch, _)| branch.note_findings(runner, expansion, is_by_chance))?;
        Ok(true)
    }
}

impl Trial<'_> {
    /// The place of the first area that is still iterated. A region is checked against the one before it, and the whole network needs no check.
    fn first_in_use(&self) -> usize {
        let area = self.wanted.area;
        area.saturating_sub(self.areas[area].region.is_some().into())
    }
}
