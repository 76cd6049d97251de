//! What a ranking leaves in its folder, and tells its user.

use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use serde_json::json;
use tidewarp::{Chain, Folder};
use tidewarp_import::csv_table;
use tidewarp_results::Writer;

use super::Ranking;
use super::order::{Measure, Order, per_cost};
use crate::cases::{BASE, Cases, Stage};
use crate::changed_links::ChangedLink;
use crate::interval::Interval;
use crate::judged::Judgement;
use crate::outputs::write_iterations;
use crate::page;
use crate::rounds::Figure;
use crate::runner::{Overseer, check_own};
use crate::standing::Cause;
use crate::study::State;
use crate::terms::Effort;
use crate::verdict::{Effect, Verdict};
use crate::verdict_words::{CLONES, demands_in_words};

const TABLE: &str = "ranking.csv";
const HEADINGS: &str = "project,vehicle_hours_saved,low,high,effect,rank,best_rank,worst_rank,settled,iterations,\
                        cost,hours_per_cost,hours_per_cost_low,hours_per_cost_high,net_benefit,\
                        benefit_hours,benefit_low,benefit_high,surplus_hours,surplus_low,surplus_high,trips_base,trips_project";
pub const OUTPUTS: [&str; 3] = [RankingRecord::NAME, TABLE, "iterations.parquet"];

/// `ranking.json`.
#[derive(Serialize, Deserialize)]
pub struct RankingRecord {
    pub state: State,
    pub settled: bool,
    pub study: String,
    pub by: Measure,
    /// Best first.
    pub projects: Vec<Ranked>,
    /// Of the rows of all its runs, in order.
    pub digest: String,
    pub warnings: Vec<String>,
    pub wall_s: f64,
    #[serde(default)]
    pub cpu_s: f64,
    /// The part of that which each project's own runs took, by its name.
    #[serde(default)]
    pub core_hours: BTreeMap<String, f64>,
}

#[derive(Serialize, Deserialize)]
pub struct Ranked {
    pub(super) project: String,
    rank: usize,
    best_rank: usize,
    worst_rank: usize,
    /// Whether it has a verdict, and needs no more iterations for its place.
    settled: bool,
    cost: Option<f64>,
    hours_per_cost: Option<Interval>,
    changes: Vec<ChangedLink>,
    warnings: Vec<String>,
    /// What it has had, one after another.
    #[serde(default)]
    pub(super) rounds: Vec<Effort>,
    /// `None` until it has had an iteration.
    #[serde(flatten)]
    verdict: Option<Verdict>,
}

impl Ranked {
    pub(crate) fn judgement(self) -> Result<Judgement> {
        let Self { project, verdict, settled, changes, warnings, .. } = self;
        let verdict = verdict.with_context(|| format!("the ranking has no verdict of `{project}`"))?;
        let settled = Some(settled);
        Ok(Judgement {
            project,
            verdict,
            settled,
            changes,
            warnings,
            objection: None,
            has_drifted_base: false,
        })
    }
}

pub(super) fn save(
    asked: &Ranking,
    runner: &mut Overseer,
    cases: &Cases,
    state: State,
) -> Result<RankingRecord> {
    let mut verdicts = Vec::from_iter((0..asked.projects.len()).map(|project| Verdict::of(cases, project)));
    let order = Order::of(asked, &Vec::from_iter(verdicts.iter().map(|it| it.as_ref().map(Figure::of))));
    let ranked = |(rank, index): (usize, usize)| {
        let (project, verdict) = (&asked.projects[index], verdicts[index].take());
        let [best_rank, worst_rank] = order.places(index);
        let is_settled = |it: &Verdict| {
            it.effect != Effect::Unknown && !it.is_early && (it.has_settled || order.is_clear(index))
        };
        let rests = matches!(cases.trials[index].stage, Stage::Resting(_));
        let settled = rests && verdict.as_ref().is_some_and(is_settled);
        // Work that is under way may yet show that the figure is wrong.
        let verdict = verdict.map(|it| if rests { it } else { it.cut_short() });
        Ranked {
            project: project.name.clone(),
            rank,
            best_rank,
            worst_rank,
            settled,
            cost: project.cost,
            hours_per_cost: verdict.as_ref().and_then(|it| per_cost(it.benefit(), project.cost)),
            rounds: cases.trials[index].rounds.iter().map(|it| it.effort).collect(),
            changes: project.changed_links.clone(),
            warnings: verdict.iter().flat_map(Verdict::warnings).collect(),
            verdict,
        }
    };
    let projects = Vec::from_iter((1..).zip(order.best_first()).map(ranked));
    let mut warnings = Vec::new();
    for warning in asked.projects.iter().flat_map(|project| project.warnings(runner.chain.scenario())) {
        warnings.extend((!warnings.contains(&warning)).then_some(warning));
    }
    warnings
        .extend(asked.terms.has_clones.then(|| CLONES.into()).into_iter().chain(unsettled(&projects, state)));
    let record = RankingRecord {
        state,
        settled: state == State::Finished && projects.iter().all(|it| it.settled),
        study: asked.terms.study.digest.clone(),
        by: asked.by,
        projects,
        digest: runner.digest(),
        warnings,
        wall_s: runner.chain.seconds(),
        cpu_s: runner.chain.cpu_seconds(),
        core_hours: cases.trials.iter().map(|it| (it.project.name.clone(), it.cpu_s / 3600.0)).collect(),
    };
    runner.chain.save_runs_for(&record.digest)?;
    let mut named = vec![(BASE.to_owned(), &cases.base[..])];
    for (index, project) in asked.projects.iter().enumerate() {
        let Some(Effort { area, .. }) = cases.effort(index) else { continue };
        let [base, own] = cases.pair(index, area);
        let has_own_base = cases.trials[index].areas[area].region.is_some();
        named.extend(has_own_base.then(|| (format!("{BASE} of {}", project.name), base)));
        named.push((project.name.clone(), own));
    }
    let series = named.iter().flat_map(|(name, case)| {
        (1..).zip(*case).map(move |(seed, branch)| (Some((&**name, seed)), branch.iterations()))
    });
    let folder = runner.chain.folder();
    write_iterations(folder, &Vec::from_iter(series))?;
    record.write_table(folder)?;
    folder.write_json(RankingRecord::NAME, &record)?;
    Ok(record)
}

fn unsettled(projects: &[Ranked], state: State) -> Option<String> {
    if state != State::Finished {
        return Some(
            "The ranking is not finished. Its intervals may narrow, and its order may change.".into(),
        );
    }
    let names =
        Vec::from_iter(projects.iter().filter(|it| !it.settled).map(|it| format!("`{}`", it.project)));
    let text = format!(
        "These have not settled, so their places are unsure: {}. Each one's own warnings say why.",
        names.join(", ")
    );
    (!names.is_empty()).then_some(text)
}

impl RankingRecord {
    pub const NAME: &str = "ranking.json";

    pub fn of(folder: &Folder) -> Result<Option<Self>> {
        let record = folder.read_json::<Self>(Self::NAME)?;
        record.map(|record| check_own(folder, Self::NAME, &record.digest).map(|()| record)).transpose()
    }

    pub fn write_table(&self, folder: &Writer) -> Result<()> {
        let cells = |figure: Option<Interval>| {
            figure.map_or([None; 3], |Interval { mean, low, high }| [mean, low, high].map(Some))
        };
        let rows = self.projects.iter().map(|it| {
            let verdict = it.verdict.as_ref();
            let benefit = verdict.and_then(|it| it.appraisal.as_ref()?.net_benefit);
            let gain = verdict.and_then(|it| it.gain.as_ref());
            (
                (tidewarp_import::as_text(&it.project), cells(verdict.map(|it| it.vehicle_hours_saved))),
                verdict.map_or(Effect::Unknown, |it| it.effect),
                (it.rank, it.best_rank, it.worst_rank, it.settled, verdict.map_or(0, |it| it.iterations)),
                (it.cost, cells(it.hours_per_cost)),
                benefit.map(|it| it.mean),
                [verdict.map(Verdict::benefit), gain.map(|it| it.surplus_hours)].map(cells),
                (gain.map(|it| it.trips_base), gain.map(|it| it.trips_project)),
            )
        });
        Ok(folder.write(TABLE, &csv_table(HEADINGS, rows))?)
    }

    pub fn finish(&self, chain: Chain) -> Result<()> {
        let folder = Folder::clone(chain.folder());
        chain.finish(|_| write_page(&folder), &self.closing_report(&folder), &self.warnings)
    }

    /// For the terminal. Its later lines are indented.
    pub fn table(&self) -> String {
        let line = |Ranked { project, rank, settled, hours_per_cost, verdict, .. }: &Ranked| {
            let Some(verdict @ Verdict { effect, iterations, .. }) = verdict else {
                return format!("\n  {rank:4} {:67}  {project} (no figure yet)", "");
            };
            let Interval { mean, low, high } = verdict.benefit();
            let remark = match effect {
                _ if verdict.doubts.iter().any(|it| it.cause == Cause::CutShort) => " (no verdict yet)",
                Effect::Unknown => " (no verdict)",
                _ if !settled => " (not settled)",
                Effect::None => " (no clear effect)",
                _ => "",
            };
            let per_cost = hours_per_cost.map(|it| match it.mean.abs() {
                0.0 | 0.01.. => format!("{:.3}", it.mean),
                _ => format!("{:.2e}", it.mean),
            });
            let per_cost = per_cost.unwrap_or_default();
            let spent = self.core_hours.get(project).map(|hours| format!("{hours:.2}")).unwrap_or_default();
            format!(
                "\n  {rank:4} {mean:12.1} {low:10.1} {high:10.1} {per_cost:>10} {iterations:10} {spent:>10}  {project}{remark}"
            )
        };
        let lines = String::from_iter(self.projects.iter().map(line));
        format!("rank  hours saved        low       high hours/cost iterations core-hours  project{lines}")
    }

    fn closing_report(&self, folder: &Folder) -> String {
        format!(
            "Ranked {} projects in {:.1} s\n  {}\n  demand   {}\n  digest   {}\n  table    {}",
            self.projects.len(),
            self.wall_s,
            self.table(),
            demands_in_words(self.projects.iter().filter_map(|it| it.verdict.as_ref())),
            self.digest,
            folder.path().join(TABLE).display()
        )
    }
}

pub fn write_page(folder: &Folder) -> Result<PathBuf> {
    let Some(record) = RankingRecord::of(folder)? else { return page::write_empty(folder) };
    let (body, script) = (include_str!("../../assets/ranking.html"), include_str!("../../assets/ranking.js"));
    page::write(folder, body, &[script], json!({ "ranking": record }))
}
