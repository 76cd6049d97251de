//! `tidewarp appraise`: benefits and costs over the years, from finished rankings and comparisons.
//!
//! Nothing is simulated, and no value is built in. `docs/reference/appraisal.md` has the rules, and
//! `journal/appraisal.md` the reasons.

mod coverage;
mod inputs;
mod ledger;
mod outputs;
mod page;
mod run;
mod savings;
mod series;
mod service;
mod travel;
mod worth;

use std::path::Path;

use anyhow::Result;
use inputs::Inputs;
use run::Run;
use worth::Project;

pub struct Appraisal {
    /// Each one's name and contents.
    pub files: Vec<(String, Vec<u8>)>,
    pub closing_report: String,
    pub warnings: Vec<String>,
}

/// What the user should hear, each thing once.
#[derive(Default)]
struct Warnings(Vec<String>);

impl Warnings {
    fn add(&mut self, warning: String) {
        if !self.0.contains(&warning) {
            self.0.push(warning);
        }
    }
}

pub fn appraise(file: &Path) -> Result<Appraisal> {
    let mut warnings = Warnings::default();
    let inputs = Inputs::read(file, &mut warnings)?;
    let runs = inputs.runs.iter().map(|row| Run::read(row, &inputs, &mut warnings));
    let runs = runs.collect::<Result<Vec<_>>>()?;
    let names = coverage::check(&inputs, &runs, &mut warnings)?;
    let left_out = coverage::left_out(&inputs, &runs, &mut warnings);
    let mut projects =
        Vec::from_iter(names.into_iter().map(|name| Project::of(name, &inputs, &runs, &left_out)));
    projects.sort_by(Project::best_first);

    let mut of_runs = Warnings::default();
    for run in &runs {
        let appraised = run.findings.iter().filter(|it| it.savings.is_ok());
        for warning in run.warnings.iter().chain(appraised.flat_map(|it| &it.judgement.warnings)) {
            of_runs.add(format!("`{}` warned: {warning}", run.row.name));
        }
    }
    let mut files = outputs::tables(&inputs.settings, &projects);
    files.extend(page::files(&inputs, &projects, &warnings.0, &of_runs.0));
    for Project { name, remarks, .. } in &projects {
        remarks.iter().for_each(|remark| warnings.add(format!("`{name}`: {remark}")));
    }
    warnings.0.extend(of_runs.0);
    let closing_report = outputs::closing_report(&inputs.settings, &projects);
    files.push(outputs::record(&inputs, &projects, &left_out, &warnings.0));
    Ok(Appraisal { files, closing_report, warnings: warnings.0 })
}
