//! `tidewarp compare`: one project's verdict, with the traffic of both cases.

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use tidewarp::{Chain, Folder, Time, note};

use crate::cases::{BASE, Cases};
use crate::changed_links::{ChangedLink, listing};
use crate::project::Project;
use crate::ranking::AsRanked;
use crate::rounds::Round;
use crate::runner::{ChainRunner, Overseer, check_own};
use crate::study::State;
use crate::terms::Terms;
use crate::verdict::{PROJECT, Seed, Verdict};
use crate::verdict_words::{CLONES, closing_report};
use crate::{earlier_work, last_loadings, outputs, page};

/// What the user asked for.
#[derive(Serialize, Deserialize)]
pub struct Comparison {
    pub project: Project,
    /// The length of the skims' periods, unless none are wanted.
    pub skim_period_ms: Option<Time>,
    /// Whether it keeps sums of each seed's trips. A generated city has no zones, and too many origins for that.
    #[serde(default)]
    pub sums_trips: bool,
    /// Whether it also keeps the distances that they drove at each speed.
    #[serde(default)]
    pub sums_speeds: bool,
    /// Whether it leaves out the results folders and the links' volumes, for which all trips must be driven.
    #[serde(default)]
    pub has_no_maps: bool,
    /// What its scenario's capacities are, over the study's.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub capacities: Option<f64>,
    /// If a ranking has judged the project.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub as_ranked: Option<AsRanked>,
    #[serde(flatten)]
    pub terms: Terms,
}

/// `comparison.json`.
#[derive(Serialize, Deserialize)]
pub struct ComparisonRecord {
    pub state: State,
    /// Earlier releases do not say.
    #[serde(default)]
    pub settled: Option<bool>,
    pub project: String,
    #[serde(default)]
    pub changes: Vec<ChangedLink>,
    pub study: String,
    #[serde(flatten)]
    pub verdict: Verdict,
    /// Of the rows of all its runs, in order.
    pub digest: String,
    pub warnings: Vec<String>,
    pub wall_s: f64,
    #[serde(default)]
    pub cpu_s: f64,
}

impl ComparisonRecord {
    pub const NAME: &str = "comparison.json";

    pub fn of_finished(folder: &Folder) -> Result<Self> {
        let (record, path) = (folder.read_json::<Self>(Self::NAME)?, folder.path().display());
        let record = record.filter(|record| record.state == State::Finished).with_context(|| {
            format!("the comparison in {path} has not finished; `tidewarp resume {path}` carries it on")
        })?;
        check_own(folder, Self::NAME, &record.digest).map(|()| record)
    }
}

impl Comparison {
    pub(crate) fn carry_out(&self, mut chain: Chain) -> Result<()> {
        if earlier_work::is_one(&chain)? {
            let has_its_loadings = self.has_no_maps || chain.has_finished(BASE);
            let had_finished = chain.had_finished() && has_its_loadings;
            match earlier_work::finished_record(&chain).filter(|_| has_its_loadings) {
                Some(record) if self.has_no_maps => {
                    return earlier_work::check_outputs(&chain).and_then(|()| finish(chain, &record));
                }
                Some(record) => {
                    return earlier_work::mend(&mut chain).and_then(|()| finish(chain, &record));
                }
                None => earlier_work::begin_again(&mut chain, had_finished)?,
            }
        }
        note(format_args!("The project changes {}", listing(&self.project.changed_links)));
        let mut runner = ChainRunner::new(chain, self.terms.keeps_iterations);
        let name = self.as_ranked.as_ref().map_or(PROJECT, |it| &it.name);
        let mut cases = Cases::new(&mut runner, &self.terms, &[(name.into(), &self.project)])?;
        let is_clear = |rounds: &[Option<Round>], _| {
            self.as_ranked.as_ref().zip(rounds[0]).is_some_and(|(ranked, last)| ranked.was_clear(last.effort))
        };
        let save = |overseer: &mut Overseer, cases: &Cases, state| {
            Verdict::of(cases, 0).map_or(Ok(()), |it| self.save(overseer, it.cut_short(), state).map(drop))
        };
        if let Err(error) = cases.judge(&mut runner, &is_clear, save) {
            return runner.fail_at_start(error);
        }
        let record = self.conclude(&mut runner, &cases)?;
        finish(runner.chain, &record)
    }

    fn conclude(&self, runner: &mut ChainRunner, cases: &Cases) -> Result<ComparisonRecord> {
        let mut verdict = Verdict::of(cases, 0).context("a comparison needs one iteration at least")?;
        crate::demand::zones::write(runner, cases, &mut verdict)?;
        match self.has_no_maps {
            true => cases.discard(runner, &[])?,
            false => last_loadings::drive(runner, cases, &mut verdict, self)?,
        }
        runner.chain.save_runs()?;
        let series = (1..).zip(&verdict.seeds).flat_map(|(seed, Seed { base, project, .. })| {
            [(BASE, base), (PROJECT, project)].map(|(name, case)| (Some((name, seed)), &case.iterations[..]))
        });
        outputs::write_iterations(runner.chain.folder(), &Vec::from_iter(series))?;
        if !self.has_no_maps {
            outputs::write_link_volumes(runner.chain.folder(), runner.chain.models(), &verdict.seeds)?;
        }
        if self.sums_trips {
            outputs::write_trip_sums(runner.chain.folder(), &verdict.seeds)?;
        }
        if self.sums_speeds {
            outputs::write_speed_sums(runner.chain.folder(), &verdict.seeds)?;
        }
        runner.oversee(|overseer| self.save(overseer, verdict, State::Finished))
    }

    fn save(&self, runner: &mut Overseer, verdict: Verdict, state: State) -> Result<ComparisonRecord> {
        let warnings = self.project.warnings(runner.chain.scenario()).into_iter().chain(verdict.warnings());
        let warnings = self.capacities.map(crate::capacities::warning).into_iter().chain(warnings);
        let record = ComparisonRecord {
            state,
            settled: Some(state == State::Finished && verdict.is_final()),
            project: self.project.name.clone(),
            changes: self.project.changed_links.clone(),
            study: self.terms.study.digest.clone(),
            digest: runner.digest(),
            warnings: warnings.chain(self.terms.has_clones.then(|| CLONES.into())).collect(),
            wall_s: runner.chain.seconds(),
            cpu_s: runner.chain.cpu_seconds(),
            verdict,
        };
        runner.chain.save_runs_for(&record.digest)?;
        runner.chain.folder().write_json(ComparisonRecord::NAME, &record)?;
        Ok(record)
    }
}

fn finish(chain: Chain, record: &ComparisonRecord) -> Result<()> {
    let (folder, has_maps) = (Folder::clone(chain.folder()), chain.has_finished(BASE));
    chain.finish(
        |models| page::write_comparison(&folder, models, has_maps),
        &closing_report(record, &folder),
        &record.warnings,
    )
}
