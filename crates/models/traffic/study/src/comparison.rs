//! `tidewarp compare`: one project's verdict, with the traffic of both cases.

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use tidewarp::{Chain, Folder, Time, note};

use crate::cases::{BASE, Cases, Terms};
use crate::changed_links::{ChangedLink, listing};
use crate::project::Project;
use crate::runner::{ChainRunner, check_own};
use crate::study::State;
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
    #[serde(flatten)]
    pub terms: Terms,
}

/// `comparison.json`.
#[derive(Serialize, Deserialize)]
pub struct ComparisonRecord {
    pub state: State,
    #[serde(default)]
    pub settled: bool,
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
            let had_finished = chain.had_finished() && chain.has_finished(BASE);
            match earlier_work::finished_record(&chain) {
                Some(record) => {
                    return earlier_work::mend(&mut chain).and_then(|()| finish(chain, &record));
                }
                None => earlier_work::begin_again(&mut chain, had_finished)?,
            }
        }
        note(format_args!("The project changes {}", listing(&self.project.changed_links)));
        let mut runner = ChainRunner::new(chain, self.terms.keeps_iterations);
        let mut cases = match Cases::start(&mut runner, &self.terms, &[(PROJECT.into(), &self.project)]) {
            Ok(cases) => cases,
            Err(error) => return runner.fail_at_start(error),
        };
        let record = self.judge(&mut runner, &mut cases)?;
        finish(runner.chain, &record)
    }

    fn iterate(&self, runner: &mut ChainRunner, cases: &mut Cases) -> Result<()> {
        while let Some(stage) = self.terms.stage_after(cases.iterations(0)) {
            match Verdict::of(cases, 0) {
                Some(verdict) if verdict.has_settled => break,
                Some(Verdict { doubts, iterations, .. }) => note(format_args!(
                    "The {} has not settled after {iterations} iterations, so as many again follow",
                    doubts.first().and_then(|doubt| doubt.case.as_deref()).unwrap_or("effect")
                )),
                None => {}
            }
            cases.advance(runner, &[stage], |runner, cases, state| {
                Verdict::of(cases, 0).map_or(Ok(()), |it| self.save(runner, it.cut_short(), state).map(drop))
            })?;
        }
        cases.test(runner)
    }

    fn judge(&self, runner: &mut ChainRunner, cases: &mut Cases) -> Result<ComparisonRecord> {
        self.iterate(runner, cases)?;
        let has_left_region = cases.iterations(0) == 0;
        if has_left_region {
            self.iterate(runner, cases)?;
        }
        let mut verdict = Verdict::of(cases, 0).context("a comparison needs one iteration at least")?;
        last_loadings::drive(runner, cases, &mut verdict, self)?;
        runner.chain.save_runs()?;
        let series = (1..).zip(&verdict.seeds).flat_map(|(seed, Seed { base, project, .. })| {
            [(BASE, base), (PROJECT, project)].map(|(name, case)| (Some((name, seed)), &case.iterations[..]))
        });
        outputs::write_iterations(runner.chain.folder(), &Vec::from_iter(series))?;
        outputs::write_link_volumes(runner.chain.folder(), runner.chain.models(), &verdict.seeds)?;
        if self.sums_trips {
            outputs::write_trip_sums(runner.chain.folder(), &verdict.seeds)?;
        }
        if self.sums_speeds {
            outputs::write_speed_sums(runner.chain.folder(), &verdict.seeds)?;
        }
        self.save(runner, verdict, State::Finished)
    }

    fn save(&self, runner: &mut ChainRunner, verdict: Verdict, state: State) -> Result<ComparisonRecord> {
        let warnings = self.project.warnings(runner.chain.scenario()).into_iter().chain(verdict.warnings());
        let record = ComparisonRecord {
            state,
            settled: state == State::Finished && verdict.is_final(),
            project: self.project.name.clone(),
            changes: self.project.changed_links.clone(),
            study: self.terms.study.digest.clone(),
            digest: runner.digest(),
            warnings: warnings.chain(self.terms.has_clones.then(|| CLONES.into())).collect(),
            wall_s: runner.chain.seconds(),
            cpu_s: runner.chain.cpu_seconds(),
            verdict,
        };
        runner.chain.save_runs()?;
        runner.chain.folder().write_json(ComparisonRecord::NAME, &record)?;
        Ok(record)
    }
}

fn finish(chain: Chain, record: &ComparisonRecord) -> Result<()> {
    let folder = Folder::clone(chain.folder());
    chain.finish(
        |models| page::write_comparison(&folder, models),
        &closing_report(record, &folder),
        &record.warnings,
    )
}
