//! A finished ranking or comparison, read from the files that `docs/reference/studies.md` describes.

use std::collections::BTreeSet;

use anyhow::{Context, Result, bail, ensure};
use serde::Deserialize;
use serde::de::{DeserializeOwned, IgnoredAny};
use tidewarp_import::Provenance;
use tidewarp_model::{Scenario, Time};
use tidewarp_report::Roads;
use tidewarp_report::interval::Interval;
use tidewarp_results::Folder;
use tidewarp_traffic::rules::Class;

use crate::Warnings;
use crate::inputs::{Inputs, RunRow};
use crate::savings::Savings;
use crate::travel::Travel;

/// Each line has the ways in which a network's files may name one currency.
const SAME_CURRENCY: [&str; 5] = [
    "usd us$ $ dollar dollars",
    "cad c$ $ dollar dollars",
    "aud a$ $ dollar dollars",
    "eur € euro euros",
    "gbp £ pound pounds",
];

/// One row of `runs.csv`.
pub struct Run<'a> {
    pub row: &'a RunRow,
    /// The digest of the study that it rests on.
    pub study: String,
    /// When its clock starts.
    pub start: Time,
    /// The names of its classes, in lower case.
    pub classes: BTreeSet<String>,
    /// Its links' ids and types, if crashes are counted.
    pub link_ids: BTreeSet<String>,
    pub link_types: BTreeSet<String>,
    pub warnings: Vec<String>,
    pub findings: Vec<Finding>,
}

/// What a run found of one project.
pub struct Finding {
    pub verdict: Verdict,
    /// Or why nothing can be said of them.
    pub savings: Result<Savings, String>,
}

#[derive(Deserialize)]
pub struct Verdict {
    pub project: String,
    effect: String,
    /// Earlier releases do not say.
    pub settled: Option<bool>,
    pub vehicle_hours_saved: Interval,
    /// Earlier releases, whose demand was fixed, have none of these three.
    benefit_hours: Option<Interval>,
    pub demand: Option<Demand>,
    pub surplus: Option<Surplus>,
    pub seeds: Vec<IgnoredAny>,
    #[serde(default)]
    doubts: Vec<Doubt>,
    #[serde(default)]
    pub changes: Vec<ChangedLink>,
    /// There is none if there is one class, and nobody pays.
    pub appraisal: Option<ByClass>,
    pub warnings: Vec<String>,
}

#[derive(Deserialize)]
pub struct Demand {
    kind: String,
    /// A project's own trips that have no way in the base.
    #[serde(default)]
    pub connected: u64,
}

#[derive(Deserialize)]
pub struct Surplus {
    pub classes: Vec<ClassSurplus>,
}

#[derive(Deserialize)]
pub struct ClassSurplus {
    pub worth: Worth,
}

/// What a class's further trips are worth to their travellers, less those that the project ends.
#[derive(Clone, Copy, Default, Deserialize)]
pub struct Worth {
    pub vehicle_hours: f64,
    pub tolls: f64,
    pub distance_m: f64,
}

#[derive(Deserialize)]
struct Doubt {
    text: String,
}

#[derive(Deserialize)]
pub struct ChangedLink {
    pub link: usize,
    pub link_id: String,
    pub length_m: f64,
}

#[derive(Deserialize)]
pub struct ByClass {
    pub classes: Vec<ClassEffect>,
}

#[derive(Deserialize)]
pub struct ClassEffect {
    pub name: String,
    pub base: ClassFigures,
    pub project: ClassFigures,
}

#[derive(Deserialize)]
pub struct ClassFigures {
    pub vehicle_hours: f64,
    pub tolls: f64,
}

#[derive(Deserialize)]
struct Progress {
    state: String,
    study: String,
}

#[derive(Deserialize)]
struct Ranking {
    projects: Vec<Verdict>,
    warnings: Vec<String>,
}

impl<'a> Run<'a> {
    pub fn read(
        row: &'a RunRow,
        inputs: &Inputs,
        scenario_in: &dyn Fn(&Folder) -> Result<Scenario>,
        warnings: &mut Warnings,
    ) -> Result<Self> {
        let (folder, path) = (Folder::at(&row.folder), row.folder.display());
        let mut read = || {
            let (study, Ranking { projects, warnings: own_warnings }) = records_in(&folder)?;
            let scenario = scenario_in(&folder)?;
            let roads = Roads::of(&scenario)?.with_context(|| format!("{path} is not of road traffic"))?;
            let provenance = Provenance::of(&scenario)?;
            let classes = if roads.rules.classes.is_empty() {
                vec![Class::named("car")]
            } else {
                roads.rules.classes.clone()
            };
            let travel = Travel::read(&folder, &roads, inputs)?;
            let (link_ids, link_types) = travel.names(inputs, &projects);
            let mut findings = Vec::new();
            for verdict in projects {
                let savings = match verdict.why_withheld(&provenance) {
                    Some(reason) => Err(reason),
                    None => Savings::of(&verdict, &classes, &travel, inputs)?,
                };
                if savings.as_ref().is_ok_and(|it| it.revenue != 0.0) {
                    check_currency(&provenance, inputs, warnings)?;
                }
                findings.push(Finding { verdict, savings });
            }
            let classes = classes.iter().map(|class| class.name.to_lowercase()).collect();
            let (start, warnings) = (roads.span.start, own_warnings);
            anyhow::Ok(Self { row, study, start, classes, link_ids, link_types, warnings, findings })
        };
        read().with_context(|| row.place.to_string())
    }

    pub fn finding(&self, project: &str) -> Option<&Finding> {
        self.findings.iter().find(|it| it.verdict.project == project)
    }
}

/// The study's digest, and the verdicts. A comparison is given as a ranking of one.
fn records_in(folder: &Folder) -> Result<(String, Ranking)> {
    let path = folder.path().display();
    ensure!(
        folder.path().is_dir(),
        "there is no folder {path}; make it with `tidewarp rank` or `tidewarp compare`"
    );
    let is_ranking = folder.has("ranking.json")?;
    let name = if is_ranking { "ranking.json" } else { "comparison.json" };
    let Some(bytes) = folder.read(name)? else {
        bail!(
            "{path} holds no finished ranking or comparison; name the --out of `tidewarp rank` or `tidewarp compare`"
        );
    };
    folder.version_of(name)?;
    folder.check_as_written(name.as_ref(), &bytes)?;
    fn parse<T: DeserializeOwned>(bytes: &[u8], folder: &Folder, name: &str) -> Result<T> {
        serde_json::from_slice(bytes).with_context(|| folder.path().join(name).display().to_string())
    }
    let Progress { state, study } = parse(&bytes, folder, name)?;
    ensure!(state == "finished", "{path} has not finished; `tidewarp resume {path}` carries it on");
    let ranking = match is_ranking {
        true => parse(&bytes, folder, name)?,
        false => Ranking { projects: vec![parse(&bytes, folder, name)?], warnings: Vec::new() },
    };
    Ok((study, ranking))
}

impl Verdict {
    pub fn benefit(&self) -> Interval {
        self.benefit_hours.unwrap_or(self.vehicle_hours_saved)
    }

    pub fn has_fixed_demand(&self) -> bool {
        self.demand.as_ref().is_none_or(|demand| demand.kind == "fixed")
    }

    pub fn worth(&self, class: usize) -> Worth {
        self.surplus.as_ref().and_then(|it| it.classes.get(class)).map(|it| it.worth).unwrap_or_default()
    }

    /// Of the links that the project changes.
    pub fn link_ids(&self) -> BTreeSet<&str> {
        self.changes.iter().map(|it| it.link_id.as_str()).collect()
    }

    fn why_withheld(&self, provenance: &Provenance) -> Option<String> {
        // Early releases gave a verdict on a sample. Withholding it also means that no figure here needs scaling up.
        if provenance.sample < 1.0 {
            return Some(
                "Only a sample of the trips was driven. Judge the project again, without --sample-only."
                    .into(),
            );
        }
        let reasons = Vec::from_iter(self.doubts.iter().map(|doubt| doubt.text.as_str()));
        (self.effect == "unknown")
            .then(|| format!("The verdict was withheld. {}", reasons.join(" ")).trim_end().into())
    }
}

fn check_currency(provenance: &Provenance, inputs: &Inputs, warnings: &mut Warnings) -> Result<()> {
    let (own, price_year) = (&inputs.settings.currency, inputs.settings.price_year);
    let Some(of_tolls) = &provenance.currency else {
        warnings.add(format!(
            "The network names no currency, so its tolls are taken to be in {own} at {price_year} prices."
        ));
        return Ok(());
    };
    let both = [own, of_tolls].map(|name| name.trim().to_lowercase());
    let has_both = |names: &&str| both.iter().all(|one| names.split(' ').any(|name| name == one));
    ensure!(
        both[0] == both[1] || SAME_CURRENCY.iter().any(has_both),
        "its tolls are in `{of_tolls}`, and the appraisal is in `{own}`; give your values and costs in the tolls' currency, \
         and name it as the network does"
    );
    Ok(())
}
