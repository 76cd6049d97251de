//! Work that goes on from a finished ranking, and takes over its runs: one project's maps, or a ranking of more projects.

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};
use tidewarp::{Chain, Folder};
use tidewarp_assign::FinishedRun;

use super::{Ranking, RankingRecord, name_for_runs};
use crate::Purpose;
use crate::cases::Cases;
use crate::demand::Demand;
use crate::project::Project;
use crate::runner::ChainRunner;
use crate::study::State;
use crate::terms::Effort;

/// How a ranking judged a project.
#[derive(Serialize, Deserialize)]
pub struct AsRanked {
    /// For its runs.
    pub name: String,
    rounds: Vec<Effort>,
}

impl AsRanked {
    /// Whether the ranking gave it no more seeds or iterations straight after this.
    pub(crate) fn was_clear(&self, effort: Effort) -> bool {
        !self.rounds.windows(2).any(|both| both[0] == effort && both[1].area == effort.area)
    }
}

impl Ranking {
    /// What the finished ranking in this folder was asked, with terms for work that goes on from it. `None` if it holds no ranking.
    pub fn to_follow(folder: &Folder) -> Result<Option<Self>> {
        let Ok(Purpose::Ranking(_)) = Chain::purpose_in(folder) else { return Ok(None) };
        let Purpose::Ranking(mut asked) = Chain::intact_purpose_in(folder)? else { return Ok(None) };
        if RankingRecord::of(folder)?.is_none_or(|record| record.state != State::Finished) {
            let path = folder.path().display();
            bail!("the ranking in {path} has not finished; `tidewarp resume {path}` carries it on");
        }
        ensure!(
            !Chain::was_begun_earlier_in(folder)?,
            "an earlier release made the ranking in {}, by rules of its own; give its study instead, with the projects' files",
            folder.path().display()
        );
        ensure!(
            !matches!(asked.terms.demand, Demand::Given(_)),
            "the base of the ranking in {} was weighed against its projects' own demands; give its study instead",
            folder.path().display()
        );
        (asked.terms.study_folder, asked.terms.follows_a_ranking) = (folder.path().into(), true);
        Ok(Some(*asked))
    }

    /// For a ranking that is [followed](Self::to_follow). The project may have been given another name or cost since.
    pub fn how_it_judged(&self, project: &Project) -> Result<AsRanked> {
        let (path, changes) = (&self.terms.study_folder, serde_json::to_value(&project.changes)?);
        let is_alike = |it: &Project| serde_json::to_value(&it.changes).is_ok_and(|its| its == changes);
        let place = self.projects.iter().position(is_alike).with_context(|| {
            format!(
                "the ranking in {} has no project with the changes of `{}`; give its study instead",
                path.display(),
                project.name
            )
        })?;
        let mut ranked = RankingRecord::of(&Folder::at(path))?.into_iter().flat_map(|record| record.projects);
        let rounds = ranked.find(|it| it.project == self.projects[place].name).map(|it| it.rounds);
        Ok(AsRanked { name: name_for_runs(place), rounds: rounds.unwrap_or_default() })
    }
}

/// Lets go of a ranking's runs, but keeps in its folder what a project's maps are made of: the routes that each case last
/// drove, and the base's at each stage.
pub fn keep_last_routes(runner: &mut ChainRunner, cases: &Cases) -> Result<()> {
    let areas = || cases.trials.iter().filter_map(|trial| trial.areas.last());
    let branches = || cases.base.iter().chain(areas().flat_map(|area| area.branches()));
    let (searches, responses) =
        (branches().map(|it| &it.equilibrium), branches().filter_map(|it| it.responder.runs.last()));
    let routes = searches.flat_map(|search| {
        let last = search.own_iterations().last().into_iter();
        // A region's map has the times of a loading of its own.
        last.flat_map(|last| {
            [&last.plans].into_iter().chain(search.cordon().is_none().then_some(&last.loading))
        })
    });
    let of_stages = cases.base.iter().flat_map(|it| &it.passed_stages);
    let kept: Vec<&FinishedRun> =
        routes.chain(responses).chain(of_stages).chain(areas().flat_map(|area| area.cordons())).collect();
    for run in &kept {
        // One that was taken over may have been let go of already.
        if !runner.chain.has_discarded(&run.id) {
            runner.chain.keep(&run.id).and_then(|()| runner.chain.keep_only_here(&run.id))?;
        }
    }
    runner.discard(cases.last_runs(&[]).into_iter().filter(|run| kept.iter().all(|it| it.id != run.id)))
}
