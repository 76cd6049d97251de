//! A base and any number of projects, each iterated on from a study under several seeds.
//!
//! A study that has met its goal still drifts, by more than many projects save. So the base is iterated further too, on the
//! same draws, and only the difference is reported. No case depends on another, so one base serves every project,
//! unless the study is so large that each is judged in a region of its own.

use std::collections::BTreeMap;
use std::mem::take;
use std::path::PathBuf;

use anyhow::Result;
use serde::{Deserialize, Serialize};
use tidewarp::{Folder, Time, note};
use tidewarp_assign::{Changes, CutOff, Equilibrium, FinishedRun, Iteration, Runner};
use tidewarp_import::Provenance;
use tidewarp_traffic::rules::Class;

use crate::names::roads_of;
use crate::project::Project;
use crate::regions;
use crate::runner::{ChainRunner, SideRunner};
use crate::sampled_signals::hidden_hours;
use crate::study::{State, StudyRecord, describe, expanded, percent};
use crate::time_left::Countdown;
use crate::verdict::Verdict;

pub const BASE: &str = "base";
/// Unless the user gives their number, a project has as many iterations as one of these.
const STAGES: [usize; 4] = [10, 20, 40, 80];
const MOST_TRIPS_OF_A_CHEAP_STUDY: u64 = 500_000;
/// `journal/regions.md` sets regions against a whole network of about this size.
const MOST_TRAVERSALS_JUDGED_WHOLE: u64 = 20_000_000;
const USUAL_REACH_MINUTES: u32 = 4;
/// In a region's test, all trips may change their routes so many times. A slight gain to each can cost others far more.
const ONWARD_ITERATIONS: usize = 4;
const FIRST_STEP: usize = 2;
const STEP: usize = 5;
/// How long loadings go on after the scenario's `end`. A trip that was counted only so far would hide a project's cost.
const OVERTIME_MS: Time = 24 * 3_600_000;

/// How projects are to be judged, and what the study had come to.
#[derive(Serialize, Deserialize)]
pub struct Terms {
    pub seeds: u32,
    /// Of each case and seed, or `None` for as many as it needs. The later half are averaged.
    pub iterations: Option<usize>,
    /// How far a project's region reaches, or 0 for the whole network. `None` leaves that to the study's size.
    #[serde(default)]
    pub region_minutes: Option<u32>,
    pub keeps_iterations: bool,
    /// Whether the study is of a sample, whose trips have been cloned for want of the whole table.
    #[serde(default)]
    pub has_clones: bool,
    pub study_folder: PathBuf,
    pub study: StudyRecord,
}

impl Terms {
    /// The iterations that a project is brought to if it goes on after so many. `None` if it may not.
    pub(crate) fn stage_after(&self, done: usize) -> Option<usize> {
        let stages = self.iterations.as_ref().map_or(&STAGES[..], std::slice::from_ref);
        stages.iter().copied().find(|&stage| stage > done)
    }

    /// `None` if projects are judged on the whole network.
    pub(crate) fn reach_minutes(&self) -> Option<u32> {
        let traversals =
            self.study.history.last().map_or(0, |last| expanded(last.traversals, self.study.expansion));
        let usual = (traversals > MOST_TRAVERSALS_JUDGED_WHOLE).then_some(USUAL_REACH_MINUTES);
        self.region_minutes.or(usual).filter(|&it| it > 0)
    }

    fn most_iterations(&self) -> usize {
        self.iterations.unwrap_or(STAGES[STAGES.len() - 1])
    }
}

/// The base or a project, under one seed.
pub struct Branch {
    /// What the terminal calls it.
    label: String,
    pub equilibrium: Equilibrium,
    /// By the iterations that it had then: how many more vehicle-hours it took when it was tipped one way than the other.
    tippings: BTreeMap<usize, f64>,
    /// Likewise, for a sample's first seed: the real vehicle-hours at signals that it does not show.
    hidden: BTreeMap<usize, f64>,
    /// For a region's first seed: all trips with its last routes among them, if they have been driven.
    pub whole: Option<Box<Branch>>,
    /// For such a whole: the iterations that followed, in which any trip could switch. Their runs are gone.
    pub onward: Vec<Iteration>,
}

pub struct Cases<'a> {
    pub terms: &'a Terms,
    /// The real vehicles that each simulated one stands for.
    pub expansion: f64,
    pub classes: Vec<Class>,
    /// Each case has a branch for each seed. Projects on the whole network share the first base, and one in a region has its own.
    pub bases: Vec<Vec<Branch>>,
    pub projects: Vec<Vec<Branch>>,
    /// By project, the place of its base.
    base_of: Vec<usize>,
    named: Vec<(String, &'a Project)>,
    /// All trips under each seed, before any iteration.
    starts: Vec<Equilibrium>,
}

impl<'a> Cases<'a> {
    /// Each project comes after the name for its runs. One that strands trips gives the error [`CutOff`].
    pub fn start(
        runner: &mut ChainRunner,
        terms: &'a Terms,
        projects: &[(String, &'a Project)],
    ) -> Result<Self> {
        let (scenario, study) = (runner.chain.scenario().clone(), &terms.study);
        for run in study.history.last().iter().flat_map(|last| [&last.plans, &last.loading]) {
            runner.chain.adopt(&Folder::at(&terms.study_folder), &run.id)?;
        }
        let expansion = Provenance::of(&scenario)?.expansion();
        let starts = runner.side_by_side(&mut Vec::from_iter(0..terms.seeds), |runner, &mut seed| {
            let is_of_a_sample = expansion < study.expansion;
            Equilibrium::reseed(runner, &scenario, study.rule, &study.history, seed, is_of_a_sample)?
                .with_overtime(OVERTIME_MS)
        })?;
        // A region is drawn round the trips that the study has.
        let is_local = |it: &(String, &Project)| it.1.connected_trips == 0;
        let local = Vec::from_iter(projects.iter().filter(|it| is_local(it)).cloned());
        let mut drawn = regions::starts(runner, terms, &starts, &local)?.into_iter();
        let regions = Vec::from_iter(
            projects.iter().map(|it| is_local(it).then(|| drawn.next()).flatten().unwrap_or_default()),
        );
        let shared = if regions.iter().any(Vec::is_empty) { &starts[..] } else { &[] };
        let (mut bases, mut others, mut base_of) = (vec![(BASE, BASE, None, shared)], Vec::new(), Vec::new());
        for ((name, project), region) in projects.iter().zip(&regions) {
            base_of.push(if region.is_empty() { 0 } else { bases.len() });
            bases.extend((!region.is_empty()).then_some((BASE, BASE, None, &region[..])));
            others.push((
                &**name,
                &*project.name,
                Some(*project),
                if region.is_empty() { shared } else { region },
            ));
        }
        let mut cases = branches(runner, &[&bases[..], &others].concat())?.into_iter();
        if terms.reach_minutes().is_none() {
            runner.discard(starts.iter().map(Equilibrium::plans))?;
        }
        Ok(Self {
            terms,
            expansion,
            classes: roads_of(&scenario)?.rules.classes,
            bases: cases.by_ref().take(bases.len()).collect(),
            projects: cases.collect(),
            named: projects.into(),
            base_of,
            starts,
        })
    }

    pub fn are_dear(&self) -> bool {
        self.starts[0].trips() > MOST_TRIPS_OF_A_CHEAP_STUDY
    }

    pub fn project(&self, project: usize) -> &Project {
        self.named[project].1
    }

    pub fn base(&self, project: usize) -> &[Branch] {
        &self.bases[self.base_of[project]]
    }

    /// Lets go of what the regions' runs have read.
    pub fn discard_regions(&self, runner: &mut ChainRunner) -> Result<()> {
        let cordons = self.bases.iter().flatten().filter_map(|it| it.equilibrium.cordon());
        let starts = self.starts.iter().filter(|_| self.terms.reach_minutes().is_some());
        runner.discard(cordons.chain(starts.map(Equilibrium::plans)))
    }

    /// How many iterations both this project and the base have had under every seed.
    pub fn iterations(&self, project: usize) -> usize {
        self.base(project)
            .iter()
            .chain(&self.projects[project])
            .map(|it| it.iterations().len())
            .min()
            .unwrap_or(0)
    }

    /// Brings each project to as many iterations as are wanted of it, and the base to the most of those. All go a few at a
    /// time, and `save` is called after each such step and at a stop, so that there are figures whenever the work ends.
    pub fn advance(
        &mut self,
        runner: &mut ChainRunner,
        wanted: &[usize],
        save: impl Fn(&mut ChainRunner, &Self, State) -> Result<()>,
    ) -> Result<()> {
        let behind = |cases: &Self| {
            let done = (0..).map(|project| cases.iterations(project));
            wanted.iter().zip(done).filter(|&(&goal, done)| done < goal).map(|(_, done)| done).min()
        };
        while let Some(done) = behind(self) {
            let limit = if done < FIRST_STEP { FIRST_STEP } else { (done + 1).next_multiple_of(STEP) };
            let outcome = self.iterate(runner, &Vec::from_iter(wanted.iter().map(|&goal| goal.min(limit))));
            // A resumed command leaves the record alone until it has caught up with it.
            let saved = match runner.chain.has_worked() {
                true => save(runner, self, if outcome.is_ok() { State::Running } else { State::Stopped }),
                false => Ok(()),
            };
            outcome.and(saved)?;
        }
        Ok(())
    }

    fn iterate(&mut self, runner: &mut ChainRunner, wanted: &[usize]) -> Result<()> {
        let mut of_bases = vec![0; self.bases.len()];
        self.base_of.iter().zip(wanted).for_each(|(&base, &goal)| of_bases[base] = of_bases[base].max(goal));
        let cases = self.bases.iter_mut().zip(&of_bases).chain(self.projects.iter_mut().zip(wanted));
        let branches = cases.flat_map(|(case, &goal)| case.iter_mut().map(move |branch| (branch, goal)));
        let mut behind = Vec::from_iter(branches.filter(|(branch, goal)| branch.iterations().len() < *goal));
        let done = behind.iter().map(|(branch, _)| branch.iterations().len()).sum();
        let countdown = Countdown::new("iterations", done, behind.iter().map(|(_, goal)| goal).sum());
        let (most, expansion) = (self.terms.most_iterations(), self.expansion);
        runner.side_by_side(&mut behind, |runner, (branch, goal)| {
            (branch.iterations().len()..*goal)
                .try_for_each(|_| branch.iterate(runner, most, expansion, &countdown))
        })?;
        Ok(())
    }

    /// Makes the tests without which there is no verdict. A project whose region fails its test is left with no iterations.
    pub fn test(&mut self, runner: &mut ChainRunner) -> Result<()> {
        self.tip(runner)?;
        self.count_at_signals(runner)?;
        self.put_back(runner)?;
        for project in 0..self.projects.len() {
            if Verdict::of(self, project).is_some_and(|verdict| verdict.outgrows_region) {
                self.leave_region(runner, project)?;
            }
        }
        Ok(())
    }

    /// Finds whether each case, where it stands, is on a knife's edge. A verdict allows for that only if both its cases were
    /// tipped after its last iteration.
    fn tip(&mut self, runner: &mut ChainRunner) -> Result<()> {
        let branches = self.bases.iter_mut().chain(&mut self.projects).flatten();
        let branches =
            Vec::from_iter(branches.filter(|it| it.tipping_after(it.iterations().len()).is_none()));
        let mut ways =
            Vec::from_iter(branches.iter().flat_map(|branch| [(&**branch, false), (branch, true)]));
        let hours = runner.side_by_side(&mut ways, |runner, &mut (branch, seem_longer)| {
            if !branch.iterations().last().is_some_and(Iteration::has_forks) {
                return Ok(0.0);
            }
            let tipped = branch.equilibrium.tip(runner, seem_longer)?;
            runner.discard([&tipped])?;
            Ok(tipped.total("travel_ms")? as f64 / 3.6e6)
        })?;
        for (branch, both) in branches.into_iter().zip(hours.chunks(2)) {
            branch.tippings.insert(branch.iterations().len(), self.expansion * (both[1] - both[0]));
        }
        Ok(())
    }

    fn count_at_signals(&mut self, runner: &mut ChainRunner) -> Result<()> {
        for branch in self.bases.iter_mut().chain(&mut self.projects).filter_map(|case| case.first_mut()) {
            let done = branch.iterations().len();
            if self.expansion > 1.0 && done > 0 && branch.hidden_after(done).is_none() {
                branch.hidden.insert(done, self.expansion * hidden_hours(runner, &branch.equilibrium)?);
            }
        }
        Ok(())
    }

    /// Drives each region's routes under the first seed among all other trips, and then lets all of them answer.
    fn put_back(&mut self, runner: &mut ChainRunner) -> Result<()> {
        let firsts = self.bases.iter_mut().chain(&mut self.projects).filter_map(|case| case.first_mut());
        let mut due =
            Vec::from_iter(firsts.filter(|it| it.equilibrium.cordon().is_some() && it.whole.is_none()));
        runner.side_by_side(&mut due, |runner, branch| {
            let whole = branch.equilibrium.put_back(runner, &self.starts[0])?;
            let mut later = Branch::new(branch.label.clone(), whole.clone());
            for _ in 0..ONWARD_ITERATIONS {
                later.equilibrium.iterate(runner, later.equilibrium.damping(0))?;
                if let [_, .., previous, last] = later.iterations() {
                    runner.discard_iteration(previous, last)?;
                }
            }
            runner.discard(later.last_runs(false))?;
            let onward = later.iterations()[1..].into();
            branch.whole = Some(Branch { onward, ..Branch::new(later.label, whole) }.into());
            Ok(())
        })?;
        Ok(())
    }

    /// Starts a project again, on the whole network.
    fn leave_region(&mut self, runner: &mut ChainRunner, project: usize) -> Result<()> {
        let (name, asked @ Project { name: title, .. }) = &self.named[project];
        note(format_args!("`{title}` has effects beyond its region, so it is judged on the whole network"));
        let base = take(&mut self.bases[take(&mut self.base_of[project])]);
        base.iter()
            .chain(&self.projects[project])
            .try_for_each(|branch| branch.discard_with_whole(runner))?;
        runner.discard(base.iter().filter_map(|branch| branch.equilibrium.cordon()))?;
        if self.bases[0].is_empty() {
            self.bases[0] = branches(runner, &[(BASE, BASE, None, &self.starts)])?.remove(0);
        }
        self.projects[project] = branches(runner, &[(name, title, Some(*asked), &self.starts)])?.remove(0);
        Ok(())
    }
}

/// Each case is a name for its runs, a title, any project and its starts. It gets a branch from each start.
fn branches(
    runner: &mut ChainRunner,
    cases: &[(&str, &str, Option<&Project>, &[Equilibrium])],
) -> Result<Vec<Vec<Branch>>> {
    let nothing = Changes::new();
    let mut wanted =
        Vec::from_iter(cases.iter().flat_map(|&case| (0..case.3.len()).map(move |seed| (case, seed))));
    let branches =
        runner.side_by_side(&mut wanted, |runner, &mut ((name, title, project, starts), seed)| {
            let (start, changes) = (&starts[seed], project.map_or(&nothing, |it| &it.changes));
            let connects = project.is_some_and(|it| it.connected_trips > 0);
            let connected = connects.then(|| start.connect(runner, name, changes)).transpose()?;
            let equilibrium =
                connected.as_ref().unwrap_or(start).branch(runner, name, changes).map_err(naming(title))?;
            runner.discard(connected.iter().map(Equilibrium::plans))?;
            Ok(Branch::new(format!("{title}, seed {} of {}", seed + 1, starts.len()), equilibrium))
        })?;
    let mut branches = branches.into_iter();
    Ok(cases.iter().map(|case| branches.by_ref().take(case.3.len()).collect()).collect())
}

/// Says which project it is that strands trips.
pub fn naming(title: &str) -> impl FnOnce(anyhow::Error) -> anyhow::Error {
    move |error| if error.is::<CutOff>() { error.context(format!("`{title}`")) } else { error }
}

impl Branch {
    fn new(label: String, equilibrium: Equilibrium) -> Self {
        Self {
            label,
            equilibrium,
            tippings: BTreeMap::new(),
            hidden: BTreeMap::new(),
            whole: None,
            onward: Vec::new(),
        }
    }

    pub fn iterations(&self) -> &[Iteration] {
        self.equilibrium.own_iterations()
    }

    pub fn hidden_after(&self, iterations: usize) -> Option<f64> {
        self.hidden.get(&iterations).copied()
    }

    pub fn tipping_after(&self, iterations: usize) -> Option<f64> {
        self.tippings.get(&iterations).copied()
    }

    /// Lets go of its last iteration, but perhaps not of the routes that were driven and their times.
    pub fn discard(&self, runner: &mut ChainRunner, keeps_driven: bool) -> Result<()> {
        runner.discard(self.last_runs(keeps_driven))
    }

    pub fn discard_with_whole(&self, runner: &mut ChainRunner) -> Result<()> {
        [self].into_iter().chain(self.whole.as_deref()).try_for_each(|it| it.discard(runner, false))
    }

    fn last_runs(&self, but_driven: bool) -> impl Iterator<Item = &FinishedRun> {
        self.iterations().last().into_iter().flat_map(move |last| {
            let driven = [&last.plans, &last.loading].into_iter().filter(move |_| !but_driven);
            driven.chain(&last.planned).chain([last.next_plans()])
        })
    }

    fn iterate(
        &mut self,
        runner: &mut SideRunner,
        most: usize,
        expansion: f64,
        countdown: &Countdown,
    ) -> Result<()> {
        if let Some(outdated) = self.whole.take() {
            runner.discard(outdated.last_runs(false))?;
        }
        let (number, equilibrium) = (self.iterations().len() + 1, &mut self.equilibrium);
        let is_own = !runner.has_finished(&equilibrium.next_names()[0]);
        let iteration = equilibrium.iterate(runner, equilibrium.damping(most - number))?;
        countdown.count(is_own, percent(iteration.gap));
        if is_own {
            note(format_args!("{}, iteration {number:3}  {}", self.label, describe(iteration, expansion)));
        }
        match equilibrium.own_iterations() {
            [.., previous, last] => runner.discard_iteration(previous, last),
            _ => Ok(()),
        }
    }
}
