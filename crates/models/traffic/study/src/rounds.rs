//! What each project is given next, once it has had all that was wanted of it. `journal/own-pace.md` has the reasons.
//!
//! Whether a project goes on depends on the others' figures, and it must not depend on which of those happen to be ready. So each
//! project has a clock, which counts the links that one of its lines of runs has driven. It sees the figures that others had by
//! the same count. So it waits only for those that have had less to do, and takes up its work again if a later figure meets its own.

use anyhow::{Context, Result};
use tidewarp::note;

use crate::beyond::Beyond;
use crate::by_seed::BySeed;
use crate::cases::{Cases, Stage};
use crate::interval::Interval;
use crate::margins::Lever;
use crate::regions::{Area, Opening, Region};
use crate::runner::Overseer;
use crate::terms::{AUDIT_WORK, Effort};
use crate::verdict::Verdict;

/// What a project saves, as other projects see it.
#[derive(Clone, Copy)]
pub struct Figure {
    pub saved: Interval,
    /// Whether it can be relied on. One from gridlock may be of any size.
    pub is_sound: bool,
}

impl Figure {
    pub fn of(verdict: &Verdict) -> Self {
        Self { saved: verdict.benefit(), is_sound: verdict.has_sound_figures() }
    }
}

#[derive(Clone, Copy)]
pub struct Round {
    /// When it ended, by its project's clock.
    ended: u64,
    pub effort: Effort,
    pub figure: Figure,
}

/// Given every project's last round so far, whether a narrower interval for one of them would tell its user nothing.
pub type IsClear<'c> = &'c dyn Fn(&[Option<Round>], usize) -> bool;

impl<'a> Cases<'a> {
    /// Takes every decision for which all is known.
    pub fn decide(&mut self, overseer: &mut Overseer, is_clear: IsClear) -> Result<()> {
        for project in 0..self.trials.len() {
            if matches!(self.trials[project].stage, Stage::Iterating) && self.has_had_its_round(project) {
                let trial = &mut self.trials[project];
                (trial.reached, trial.beyond) =
                    (Some(trial.wanted), Beyond::of(&trial.audits, self.expansion));
                let verdict = self.verdict_of(project)?;
                let trial = &mut self.trials[project];
                trial.rounds.push(Round {
                    ended: trial.clock,
                    effort: trial.wanted,
                    figure: Figure::of(&verdict),
                });
                self.go_on_alone(overseer, project, verdict)?;
            }
        }
        while let Some(&now) = self.unweighed.first().filter(|&&moment| moment < self.horizon()) {
            self.unweighed.remove(&now);
            let latest =
                self.trials.iter().map(|trial| trial.rounds.iter().rfind(|it| it.ended <= now).copied());
            let latest = Vec::from_iter(latest);
            for project in 0..self.trials.len() {
                let trial = &self.trials[project];
                let Stage::Resting(verdict) = &trial.stage else { continue };
                // A region that is too small may be wrong, and not only unsure.
                let is_worthwhile = |&lever: &Lever| lever == Lever::Reach || !is_clear(&latest, project);
                let levers = verdict.levers.iter().copied().filter(is_worthwhile);
                if let Some(lever) = self.first_possible(project, levers).filter(|_| trial.clock <= now) {
                    self.trials[project].clock = now;
                    self.double(overseer, project, lever)?;
                }
            }
        }
        Ok(())
    }

    /// For a project whose next region has been drawn under the first seed, which shows how large it is.
    pub fn open(&mut self, overseer: &mut Overseer, project: usize, region: Region<'a>) -> Result<()> {
        let is_most = region.is_most_of(self.terms.links() as f64 / self.expansion);
        let trial = &mut self.trials[project];
        let areas = match std::mem::replace(&mut trial.stage, Stage::Iterating) {
            Stage::Opening(Opening::Check(_, checked)) => vec![Area::of(region), Area::of(*checked)],
            _ if is_most => Area::of(region).discard(overseer).map(|()| vec![Area::default()])?,
            Stage::Opening(Opening::Checked(extent)) => {
                trial.stage = Stage::Opening(Opening::Check(extent.halved(), region.into()));
                return Ok(());
            }
            _ => vec![Area::of(region)],
        };
        let (effort, work) = self.round_in(project, &areas);
        // The first region is only there to check the second.
        if effort.area > 1 && !self.terms.affords(effort, self.trials[project].work + work) {
            areas.iter().try_for_each(|area| area.discard(overseer))?;
            self.trials[project].is_at_full_reach = true;
            return self.go_on_alone(overseer, project, self.verdict_of(project)?);
        }
        self.enter(overseer, project, areas)
    }

    /// The effort and the work of a project's round in further areas.
    fn round_in(&self, project: usize, areas: &[Area]) -> (Effort, f64) {
        let trial = &self.trials[project];
        let effort = Effort { area: trial.areas.len() + areas.len() - 1, ..trial.wanted };
        (effort, self.work_of(areas, effort))
    }

    /// Begins that round. Its verdict will be of the last of them.
    pub fn enter(&mut self, overseer: &mut Overseer, project: usize, areas: Vec<Area<'a>>) -> Result<()> {
        let (effort, work) = self.round_in(project, &areas);
        let (title, all_trips) = (&self.trials[project].project.name, self.starts.first());
        match areas.last().and_then(|area| area.region.as_ref()).zip(all_trips) {
            Some((region, all)) => note(format_args!(
                "`{title}` is tried in a region of {} minutes, with {} of the {} trips",
                f64::from(region.extent.reach_ms) / 60_000.0,
                region.starts[0].trips(),
                all.trips()
            )),
            None if self.terms.first_reach_minutes().is_some() => {
                note(format_args!(
                    "`{title}` reaches most of the traffic, so it is judged on the whole network"
                ));
            }
            None => {}
        }
        self.trials[project].areas.extend(areas);
        self.begin_round(overseer, project, effort, work)
    }

    fn verdict_of(&self, project: usize) -> Result<Verdict> {
        Verdict::of(self, project).context("a project needs one iteration at least")
    }

    fn has_had_its_round(&self, project: usize) -> bool {
        let trial = &self.trials[project];
        let Effort { seeds, iterations, .. } = trial.wanted;
        let is_iterated =
            (trial.first_in_use()..trial.areas.len()).flat_map(|area| self.pair(project, area)).all(|case| {
                case.len() >= seeds
                    && case[..seeds].iter().all(|branch| branch.iterations().len() >= iterations)
            });
        is_iterated && (!trial.is_audited() || trial.audits.len() >= seeds)
    }

    /// No figure that is still to come belongs before this.
    fn horizon(&self) -> u64 {
        let working = self.trials.iter().filter(|trial| !matches!(trial.stage, Stage::Resting(_)));
        working.map(|trial| trial.clock).min().unwrap_or(u64::MAX)
    }

    /// Doubles at once whatever a project would be given in any case. Otherwise it rests until it has been weighed against the others.
    fn go_on_alone(&mut self, overseer: &mut Overseer, project: usize, verdict: Verdict) -> Result<()> {
        let lever = self.first_possible(project, verdict.levers.iter().copied());
        let lever = lever.filter(|&lever| lever == Lever::Reach || !verdict.has_sound_figures());
        self.unweighed.insert(self.trials[project].clock);
        self.trials[project].stage = Stage::Resting(verdict.into());
        lever.map_or(Ok(()), |lever| self.double(overseer, project, lever))
    }

    /// Of those that the budget allows, for all that is known.
    fn first_possible(&self, project: usize, mut levers: impl Iterator<Item = Lever>) -> Option<Lever> {
        let trial = &self.trials[project];
        levers.find(|&lever| match lever {
            Lever::Reach => trial.areas[trial.wanted.area].region.is_some() && !trial.is_at_full_reach,
            _ => self.terms.affords(trial.wanted.doubled(lever), trial.work + self.work_again(project)),
        })
    }

    /// That of as many seeds or iterations again.
    fn work_again(&self, project: usize) -> f64 {
        let trial = &self.trials[project];
        self.work_of(&trial.areas[trial.first_in_use()..], trial.wanted)
    }

    /// For a project that rests.
    fn double(&mut self, overseer: &mut Overseer, project: usize, lever: Lever) -> Result<()> {
        let trial = &mut self.trials[project];
        let (title, Effort { area, seeds, iterations }) = (&trial.project.name, trial.wanted);
        match (lever, &trial.stage, &trial.areas[area].region) {
            (Lever::Reach, Stage::Resting(verdict), Some(Region { extent, .. })) => {
                let has_failed = verdict.is_strained;
                if has_failed {
                    note(format_args!(
                        "`{title}` has another effect among all the trips, so its region is drawn again"
                    ));
                }
                trial.stage = Stage::Opening(extent.next(&trial.beyond, verdict.benefit().mean, has_failed));
                return Ok(());
            }
            (Lever::Reach, ..) => unreachable!("only a region's reach is doubled"),
            (Lever::Iterations, ..) => note(format_args!(
                "`{title}` has not settled after {iterations} iterations, so as many again follow"
            )),
            (Lever::Seeds, ..) => {
                note(format_args!("`{title}` is still noisy with {seeds} seeds, so as many again follow"))
            }
        }
        let effort = trial.wanted.doubled(lever);
        self.begin_round(overseer, project, effort, self.work_again(project))
    }

    fn begin_round(
        &mut self,
        overseer: &mut Overseer,
        project: usize,
        effort: Effort,
        work: f64,
    ) -> Result<()> {
        let trial = &mut self.trials[project];
        let links = trial.areas[effort.area].region.as_ref().map_or(self.terms.links(), Region::links);
        // Whatever was doubled, its longest line of new runs has as many iterations as it had before.
        trial.clock += trial.wanted.iterations as u64 * links.max(1);
        if (effort.area, effort.iterations) != (trial.wanted.area, trial.wanted.iterations) {
            trial.audits = BySeed::none();
        }
        let was_in_use = trial.first_in_use();
        (trial.wanted, trial.work, trial.stage) = (effort, trial.work + work, Stage::Iterating);
        trial.areas[was_in_use..trial.first_in_use()].iter().try_for_each(|area| area.discard(overseer))
    }

    /// That of an effort in these areas, from its start.
    fn work_of(&self, areas: &[Area], Effort { area, seeds, iterations }: Effort) -> f64 {
        let of_region = |region: &Region| self.terms.work_of((self.expansion * region.links() as f64) as u64);
        let of_iteration = areas.iter().map(|area| area.region.as_ref().map_or(1.0, of_region));
        let is_audited = area > 0 && areas.last().is_some_and(|it| it.region.is_some());
        let of_audit = if is_audited { AUDIT_WORK } else { 0.0 };
        (2 * seeds) as f64 * (iterations as f64 * of_iteration.sum::<f64>() + of_audit)
    }
}
