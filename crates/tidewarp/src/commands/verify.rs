use std::path::PathBuf;

use indicatif::HumanCount;
use tidewarp_results::{Error, Folder, Unverified, Verifier};

use crate::Models;
use crate::exit::Exit;
use crate::models::AnyModel;
use crate::progress::{Progress, Sample, say};
use crate::request::{Request, open_folder};

#[derive(clap::Args)]
pub struct Options {
    /// The folder of a run, a study or a comparison that has finished, has stopped or still goes on
    pub dir: PathBuf,
}

pub fn verify(options: Options, models: &Models) -> anyhow::Result<()> {
    let folder = open_folder(&options.dir)?;
    let scenario = Request::load(&folder)?.scenario;
    let model = models.build(&scenario)?;
    let difference = match compare(&folder, &*model) {
        Err(error) if Exit::of(&error) == Some(Exit::Different) => error,
        verdict => return say(verdict?),
    };
    for (rules, model) in models.earlier_models_for(&folder, &model.spec(), &scenario)? {
        match compare(&folder, &*model) {
            Err(error) if Exit::of(&error) == Some(Exit::Different) => {}
            verdict => {
                return say(format!("{} It follows the rules of an earlier build, {rules}.", verdict?));
            }
        }
    }
    Err(difference)
}

fn compare(folder: &Folder, model: &dyn AnyModel) -> anyhow::Result<String> {
    let spec = model.spec();
    let mut verifier = Verifier::new(folder, &spec)?;
    let mut oracle = model.start_sequential()?;
    let mut progress = Progress::new(&spec);
    let with_code = |why| match why {
        Unverified::Difference(difference) => Exit::Different.because(difference),
        Unverified::Unread(error @ Error::UnknownVersion { .. }) => Exit::BadInput.mark()(error),
        Unverified::Unread(error) => error.into(),
    };
    while verifier.step(&mut *oracle).map_err(with_code)? {
        let outcome = oracle.outcome();
        progress.show(Sample { gvt: outcome.gvt, committed: outcome.events, efficiency: 1.0 });
    }
    drop(progress);
    let rows = HumanCount(verifier.rows());
    Ok(if verifier.is_finished_run() {
        format!("All {rows} rows, both digests and the model's totals equal those of a sequential run.")
    } else {
        format!("The run is not finished. Its {rows} rows equal the first rows of a sequential run.")
    })
}
