use std::path::PathBuf;

use anyhow::bail;
use indicatif::HumanCount;
use tidewarp_results::{Error, Folder, Unverified, Verifier};
use tidewarp_run::exit::Exit;
use tidewarp_run::models::AnyModel;
use tidewarp_run::progress::{Progress, Sample, say};
use tidewarp_run::request::{Request, open_folder};

use crate::Models;

const UNREPEATABLE: &str = "it is NOT verified: an earlier release made it, by a method that this one cannot repeat. \
                            That release's `verify` can check it";

#[derive(clap::Args)]
pub struct Options {
    /// The folder of a run, a study or a comparison that has finished, has stopped or still goes on
    pub dir: PathBuf,
}

pub fn verify(options: Options, models: &Models) -> anyhow::Result<()> {
    let folder = open_folder(&options.dir)?;
    let scenario = Request::load(&folder)?.scenario;
    let may_be_unrepeatable = models.hooks(&scenario).may_be_unrepeatable(&scenario);
    let model = match models.build(&scenario) {
        Err(_) if may_be_unrepeatable => bail!(UNREPEATABLE),
        model => model?,
    };
    models.check_inputs(&folder, &scenario)?;
    let mut furthest = match compare(&folder, &*model)? {
        Ok(verdict) => return say(verdict),
        Err(difference) => difference,
    };
    // The rules that give the most of its rows are those that made it.
    for (rules, model) in models.earlier_models_for(&folder, &model.spec(), &scenario)? {
        match compare(&folder, &*model)? {
            Ok(verdict) => {
                return say(format!("{verdict} It follows the rules of an earlier build, {rules}."));
            }
            Err(difference) if difference.equal_rows > furthest.equal_rows => furthest = difference,
            Err(_) => {}
        }
    }
    if may_be_unrepeatable && is_as_written(&folder) {
        bail!(UNREPEATABLE);
    }
    Err(Exit::Different.because(furthest.description))
}

fn is_as_written(folder: &Folder) -> bool {
    let tables = folder.summary().ok().flatten().map(|summary| summary.rows.into_keys());
    tables.is_some_and(|mut names| names.all(|name| folder.check_files(name.as_ref(), &[]).is_ok()))
}

struct Difference {
    equal_rows: u64,
    description: String,
}

fn compare(folder: &Folder, model: &dyn AnyModel) -> anyhow::Result<Result<String, Difference>> {
    let spec = model.spec();
    let mut verifier = Verifier::new(folder, &spec)?;
    let mut oracle = model.start_sequential()?;
    let mut progress = Progress::new(&spec);
    loop {
        match verifier.step(&mut *oracle) {
            Ok(true) => {}
            Ok(false) => break,
            Err(Unverified::Difference(description)) => {
                return Ok(Err(Difference { equal_rows: verifier.rows(), description }));
            }
            Err(Unverified::Unread(error @ Error::UnknownVersion { .. })) => {
                return Err(Exit::BadInput.mark()(error));
            }
            Err(Unverified::Unread(error)) => return Err(error.into()),
        }
        let outcome = oracle.outcome();
        progress.show(Sample { gvt: outcome.gvt, committed: outcome.events, efficiency: 1.0 });
    }
    drop(progress);
    let rows = HumanCount(verifier.rows());
    Ok(Ok(if verifier.is_finished_run() {
        format!("All {rows} rows, both digests and the model's totals equal those of a sequential run.")
    } else {
        format!("The run is not finished. Its {rows} rows equal the first rows of a sequential run.")
    }))
}
