//! A finished ranking or comparison, and what each of its projects saves.

use std::collections::BTreeSet;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use anyhow::{Context, Result, ensure};
use tidewarp_import::Provenance;
use tidewarp_model::{Scenario, Time};
use tidewarp_report::Roads;
use tidewarp_results::Folder;
use tidewarp_study::{Judged, Judgement};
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
    /// A hash of its roads, its trips and its hours.
    pub scenario: u64,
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
    pub judgement: Judgement,
    /// Or why nothing can be said of them.
    pub savings: Result<Savings, String>,
}

impl<'a> Run<'a> {
    pub fn read(row: &'a RunRow, inputs: &Inputs, warnings: &mut Warnings) -> Result<Self> {
        let (folder, path) = (Folder::at(&row.folder), row.folder.display());
        let mut read = || {
            let Judged { study, scenario, warnings: own_warnings, projects } = Judged::read(&folder)?;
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
            for judgement in projects {
                let savings = match &judgement.objection {
                    Some(reason) => Err(reason.clone()),
                    None => Savings::of(&judgement, &classes, &travel, inputs)?,
                };
                if savings.as_ref().is_ok_and(Savings::has_tolls) {
                    check_currency(&provenance, inputs, warnings)?;
                }
                findings.push(Finding { judgement, savings });
            }
            let classes = classes.iter().map(|class| class.name.to_lowercase()).collect();
            let (scenario, start, warnings) = (hash_of(&scenario), roads.span.start, own_warnings);
            anyhow::Ok(Self {
                row,
                study,
                scenario,
                start,
                classes,
                link_ids,
                link_types,
                warnings,
                findings,
            })
        };
        read().with_context(|| row.place.to_string())
    }

    pub fn finding(&self, project: &str) -> Option<&Finding> {
        self.findings.iter().find(|it| it.judgement.project == project)
    }
}

fn hash_of(Scenario { text, overrides, files, .. }: &Scenario) -> u64 {
    let files = Vec::from_iter(files.values().map(|file| &file[..]));
    BuildHasherDefault::<DefaultHasher>::default().hash_one((text.as_bytes(), overrides, files))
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
