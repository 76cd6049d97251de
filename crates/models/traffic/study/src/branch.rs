//! The base or a project, under one seed.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use anyhow::Result;
use tidewarp::{Share, note};
use tidewarp_assign::{Changes, CutOff, Equilibrium, Examination, FinishedRun, Iteration, Runner, Stride};

use crate::demand::Responder;
use crate::project::Project;
use crate::regions::Strains;
use crate::runner::{ChainRunner, SideRunner};
use crate::sampled_queues::Queues;
use crate::sampled_signals::hidden_hours;
use crate::study::{describe, percent};
use crate::terms::Terms;
use crate::time_left::Countdown;

/// All cases are brought to so many iterations, and then to each multiple of the next, so that there are figures all along.
pub const FIRST_STEP: usize = 2;
pub const STEP: usize = 5;
/// A stretch reads the whole network, so a small region takes several steps in one. This many links are a few minutes' work to lose.
const LINKS_IN_A_STRETCH: u64 = 250_000_000;

pub struct Branch {
    /// What the terminal calls it.
    label: String,
    is_first: bool,
    pub equilibrium: Equilibrium,
    pub responder: Responder,
    /// By the iterations that it had then.
    pub findings: BTreeMap<usize, Findings>,
    /// That of its last loading, until the findings are made.
    examination: Option<Examination>,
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
        terms: &Terms,
    ) -> Result<Self> {
        let nothing = Changes::new();
        let (title, changes) = project.map_or((name, &nothing), |it| (&it.name, &it.changes));
        let connects = project.is_some_and(|it| it.connected_trips > 0);
        let responder = Responder::new(terms, start, project);
        let connected = match connects {
            true => Some(start.connect(runner, name, changes)?),
            false => responder.with_own_trips(runner, start, name, changes)?,
        };
        let naming = |error: anyhow::Error| {
            if error.is::<CutOff>() { error.context(format!("`{title}`")) } else { error }
        };
        let equilibrium = match start.cordon() {
            Some(_) => start.branch_within(runner, name, changes),
            None => connected.as_ref().unwrap_or(start).branch(runner, name, changes),
        };
        let equilibrium = equilibrium.map_err(naming)?;
        runner.discard(connected.iter().map(Equilibrium::plans))?;
        let label = format!("{title}, seed {}", seed + 1);
        Ok(Self {
            label,
            is_first: seed == 0,
            equilibrium,
            responder,
            findings: BTreeMap::new(),
            examination: None,
        })
    }

    pub fn iterations(&self) -> &[Iteration] {
        self.equilibrium.own_iterations()
    }

    /// How far it goes when all are to reach `limit`, and it is to have `goal` iterations in the end.
    pub fn stride(&self, terms: &Terms, limit: usize, goal: usize) -> Stride {
        let (done, mut end) = (self.iterations().len(), limit.min(goal));
        if let Some(links) =
            self.equilibrium.cordon().and_then(|run| run.total("links").ok()).filter(|_| done > 0)
        {
            while end + STEP <= goal
                && !terms.is_stage(end)
                && links * (end + STEP - done) as u64 <= LINKS_IN_A_STRETCH
            {
                end += STEP;
            }
        }
        let left = terms.iterations.map_or(usize::MAX, |last| last - end);
        Stride { iterations: end - done, left, examines: terms.is_stage(end) }
    }

    /// In a region all of it is one run.
    pub fn go_on(
        &mut self,
        runner: &mut SideRunner,
        stride: Stride,
        expansion: f64,
        countdown: &Countdown,
    ) -> Result<()> {
        let (label, search) = (&self.label, &mut self.equilibrium);
        let tell = |number: usize, iteration: &Iteration, is_own| {
            countdown.count(is_own, percent(iteration.gap));
            if is_own {
                note(format_args!("{label}, iteration {number:3}  {}", describe(iteration, expansion)));
            }
        };
        let done = search.own_iterations().len();
        if let Some(before) = search.stretch().cloned() {
            let is_own = !runner.has_finished(&search.stretch_name(stride));
            self.examination = search.stride(runner, stride)?;
            (1..).zip(search.own_iterations()).skip(done).for_each(|(number, it)| tell(number, it, is_own));
            return runner.discard([&before]);
        }
        for (number, later) in (done + 1..).zip((0..stride.iterations).rev()) {
            let is_own = !runner.has_finished(&search.next_names()[0]);
            tell(number, search.iterate(runner, search.damping(stride.left.saturating_add(later)))?, is_own);
            self.responder.respond(runner, search)?;
            if let [.., previous, last] = search.own_iterations() {
                runner.discard_iteration(previous, last)?;
            }
        }
        if stride.examines {
            let mut spent = Vec::new();
            self.examination = Some(search.examine(runner, |run| spent.push(run))?);
            runner.discard(&spent)?;
        }
        Ok(())
    }

    /// Makes its [`Findings`], if its last stride ended with an examination.
    pub fn note_findings(
        &mut self,
        runner: &mut ChainRunner,
        expansion: f64,
        is_by_chance: bool,
    ) -> Result<()> {
        let Some(Examination { tipped_ms, strains }) = self.examination.take() else { return Ok(()) };
        let [shorter, longer] = tipped_ms.unwrap_or_default().map(|ms| ms as f64 / 3.6e6);
        let hides = expansion > 1.0 && self.is_first;
        let hidden = if hides { expansion * hidden_hours(runner, &self.equilibrium)? } else { 0.0 };
        let queues = (is_by_chance && self.is_first).then(|| Queues::of(runner, &self.equilibrium));
        let (queues, strains) = (queues.transpose()?.unwrap_or_default(), Strains::of(&strains, expansion));
        let tipping = expansion * (longer - shorter);
        self.findings.insert(self.iterations().len(), Findings { tipping, hidden, queues, strains });
        Ok(())
    }
}

/// Does some work for each of several searches, which comes with its number of iterations. Those in regions get a core each, and the largest begin first, so that
/// the last to end are short. The answers are in the items' order.
pub fn for_each_search<T: Send, R: Send>(
    runner: &mut ChainRunner,
    items: Vec<T>,
    search_of: impl Fn(&T) -> (&Equilibrium, usize),
    work: impl Fn(&mut SideRunner, &mut T) -> Result<R> + Sync,
) -> Result<Vec<R>> {
    let (mut within, mut whole): (Vec<_>, Vec<_>) =
        items.into_iter().enumerate().partition(|(_, item)| search_of(item).0.cordon().is_some());
    within.sort_by_key(|(_, item)| Reverse(search_of(item).0.trips() * search_of(item).1 as u64));
    let bytes = within.iter().map(|(_, item)| search_of(item).0.stretch_bytes()).max().unwrap_or(0);
    let work = |runner: &mut SideRunner, (place, item): &mut (usize, T)| Ok((*place, work(runner, item)?));
    let mut answers = runner.side_by_side_with(Share::OneCore { bytes }, &mut within, work)?;
    answers.extend(runner.side_by_side(&mut whole, work)?);
    answers.sort_by_key(|&(place, _)| place);
    Ok(answers.into_iter().map(|(_, answer)| answer).collect())
}

/// The runs of a search's last iteration, but perhaps not the routes that were driven and their times.
pub fn last_runs(search: &Equilibrium, but_driven: bool) -> impl Iterator<Item = &FinishedRun> {
    let last = search.own_iterations().last().filter(|_| search.stretch().is_none());
    let of_whole = last.into_iter().flat_map(move |last| {
        let driven = [&last.plans, &last.loading].into_iter().filter(move |_| !but_driven);
        driven.chain(&last.planned).chain([last.next_plans()])
    });
    of_whole.chain(search.stretch().filter(|_| !but_driven))
}
