//! What planners run and take away: a [`Study`] of route choice, its [`Calibration`], a [`Comparison`] of a project
//! with it, and a [`Ranking`] of many.
//!
//! Each is a [`Chain`] of runs. None keeps a state of its own to resume from: it is gone through again from
//! its start, and the chain answers at once for the runs that have finished.

mod agenda;
mod appraisal;
mod beyond;
mod branch;
mod by_seed;
mod calibration;
mod capacities;
mod cases;
mod changed_links;
mod changed_rules;
mod comparison;
mod counts;
mod day;
mod demand;
mod earlier_work;
mod extension;
mod feedback;
mod guessed_units;
mod judged;
mod last_loadings;
mod lender;
mod margins;
mod mending;
mod names;
mod outputs;
mod own_scenario;
mod pace;
mod page;
mod project;
mod ranking;
mod recount;
mod regions;
mod rounds;
mod runner;
mod sample_doubt;
mod sampled_queues;
mod sampled_signals;
mod standing;
mod status;
mod study;
mod study_words;
mod terms;
mod time_left;
mod validation;
mod verdict;
mod verdict_words;
mod winding_up;

use anyhow::Result;
pub use calibration::Calibration;
pub use capacities::scale_capacities;
use cases::BASE;
pub use comparison::{Comparison, ComparisonRecord};
pub use counts::{Counts, CountsFile};
pub use day::{Day, UsualDay};
pub use demand::surplus::Worth;
pub use demand::{Demand, OwnTrips};
pub use feedback::{Feedback, FeedbackWishes};
pub use judged::{Judged, Judgement};
pub use lender::Lender;
pub use names::roads_of;
pub use project::Project;
pub use ranking::{Measure, Ranking};
use serde::{Deserialize, Serialize};
pub use study::{Study, StudyRecord};
pub use terms::Terms;
use tidewarp::{Chain, Exit, Folder, ModelSet};
use tidewarp_assign::seed_draws_only_departures;
use tidewarp_report::interval;
use tidewarp_report::measures::{SPEED_SUMS, TRIP_SUMS};
pub use validation::{JourneysFile, Surveys, Validation};
use verdict::PROJECT;

/// See [`Chain::stop_check`].
type StopCheck<'a> = &'a (dyn Fn() -> Result<()> + Sync);

/// The results folders that a study or a comparison holds.
const LOADINGS: [&str; 3] = [study::FINAL, BASE, PROJECT];

/// What a chain of runs is for.
#[derive(Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Purpose {
    Study(Study),
    Comparison(Box<Comparison>),
    Calibration(Box<Calibration>),
    Ranking(Box<Ranking>),
}

impl Purpose {
    /// The output that has its state and its figures.
    fn record_name(&self) -> &'static str {
        match self {
            Self::Study(_) => StudyRecord::NAME,
            Self::Comparison(_) => ComparisonRecord::NAME,
            Self::Calibration(_) => calibration::CalibrationRecord::NAME,
            Self::Ranking(_) => ranking::RankingRecord::NAME,
        }
    }

    /// Every file and folder that it writes at the top of its own, so that none of the user's is in the way.
    pub fn outputs(&self) -> Vec<String> {
        let names = match self {
            Self::Study(study) => {
                let skims = if study.skim_period_ms.is_some() { &outputs::OF_SKIMS[..] } else { &[] };
                [&[StudyRecord::NAME, study::FINAL], &outputs::OF_A_STUDY[..], skims].concat()
            }
            Self::Comparison(comparison) if comparison.has_no_maps => {
                vec![ComparisonRecord::NAME, outputs::OF_A_COMPARISON[0]]
            }
            Self::Comparison(comparison) => {
                let sums = [
                    comparison.sums_trips.then_some(TRIP_SUMS),
                    comparison.sums_speeds.then_some(SPEED_SUMS),
                    (!comparison.terms.demand.is_fixed()).then_some(demand::zones::TABLE),
                ];
                let sums = Vec::from_iter(sums.into_iter().flatten());
                [&[ComparisonRecord::NAME, BASE, PROJECT], &outputs::OF_A_COMPARISON[..], sums.as_slice()]
                    .concat()
            }
            Self::Calibration(_) => calibration::OUTPUTS.into(),
            Self::Ranking(asked) => {
                let of_travel = outputs::OF_RANKED_TRAVEL.into_iter().filter(|_| asked.sums_travel);
                ranking::OUTPUTS.into_iter().chain(of_travel).collect()
            }
        };
        names.into_iter().map(String::from).collect()
    }

    /// The same in this folder, with what its report has made of them since. They all go if the work is done again.
    pub fn outputs_in(&self, folder: &Folder) -> Result<Vec<String>> {
        let mut names = self.outputs();
        if matches!(self, Self::Study(_)) {
            names.extend(Validation::files_in(folder)?);
        }
        Ok(names)
    }

    /// Refuses a folder whose scenario is not that of its finished loadings. An earlier build's has no other proof of it.
    pub fn check_scenario(&self, folder: &Folder) -> Result<()> {
        let keys: &[_] = match self {
            Self::Study(Study { project: Some(_), .. }) => &["project", "loading"],
            Self::Study(_) => &["loading"],
            Self::Comparison(_) if seed_draws_only_departures(&Chain::scenario_in(folder)?) => {
                &["seed", "project"]
            }
            Self::Comparison(_) => &["project"],
            Self::Calibration(_) | Self::Ranking(_) => return Ok(()),
        };
        LOADINGS.iter().try_for_each(|name| Chain::check_scenario_of(folder, name, keys))
    }

    /// Starts the chain, or carries it on.
    pub fn carry_out(&self, mut chain: Chain) -> Result<()> {
        if let Self::Study(study) = self
            && chain.is_starting_again()
            && study.was_ever_cut_short()
        {
            let asked = Self::Study(study.as_asked());
            return chain.amend_purpose(&asked).and_then(|()| asked.carry_out(chain));
        }
        self.spare_finished_outputs(&chain);
        if LOADINGS.iter().any(|name| chain.has_finished(name)) {
            self.check_scenario(chain.folder())?;
        } else {
            let study = match self {
                Self::Study(_) => &StudyRecord::history_in(&chain),
                Self::Comparison(comparison) => &comparison.terms.study.history,
                Self::Calibration(calibration) => &calibration.study.history,
                Self::Ranking(ranking) => &ranking.terms.study.history,
            };
            own_scenario::check_against_runs(&mut chain, study)?;
        }
        let outcome = match self {
            Self::Study(study) => study.carry_out(chain),
            Self::Comparison(comparison) => comparison.carry_out(chain),
            Self::Calibration(calibration) => calibration.carry_out(chain),
            Self::Ranking(ranking) => ranking.carry_out(chain),
        };
        outcome.map_err(Exit::stop_if_full)
    }

    /// Writes `report.html` again, from as much as is known.
    pub fn report(&self, folder: &Folder, models: &ModelSet) -> Result<std::path::PathBuf> {
        self.check_scenario(folder)?;
        match self {
            Self::Study(_) => page::write_study(folder, models),
            Self::Comparison(comparison) => page::write_comparison(folder, models, !comparison.has_no_maps),
            Self::Calibration(_) => calibration::write_page(folder),
            Self::Ranking(_) => ranking::write_page(folder),
        }
    }
}
