use std::io::{Write, stdout};
use std::path::{Path, PathBuf};
use std::time::Instant;

use tidewarp_results::{Folder, Summary};
use tidewarp_web::report::{self, Follower, Incomparable, ModelReport, Run};

use crate::Models;
use crate::exit::Exit;
use crate::progress::note;
use crate::request::Request;

#[derive(clap::Args)]
pub struct Options {
    /// A results folder, of a run that has finished, has stopped or still goes on
    dir: PathBuf,
    /// Shows the differences from this other run, the baseline
    #[arg(long, value_name = "DIR")]
    against: Option<PathBuf>,
    /// Writes the model's geometry for a GIS, if it has any. An imported road network of up to 100,000 links gets it anyway
    #[arg(long)]
    geometry: bool,
}

pub fn report(options: &Options, models: &Models) -> anyhow::Result<()> {
    let run = load(&options.dir, models)?;
    let baseline = options.against.as_deref().map(|dir| load(dir, models)).transpose()?;
    let options = report::Options { baseline, geometry: options.geometry };
    let written = plan(&run, &options, models)
        .and_then(|own| report::write(&run, &options, own, &warnings(&run)))
        .map_err(|error| if error.is::<Incomparable>() { Exit::BadInput.mark()(error) } else { error })?;
    Ok(written.iter().try_for_each(|path| writeln!(stdout(), "{}", path.display()))?)
}

fn load(dir: &Path, models: &Models) -> anyhow::Result<Run> {
    let folder = Folder::at(dir);
    let scenario = Request::load(&folder)?.scenario;
    Ok(Run { spec: models.build(&scenario)?.spec(), folder, scenario })
}

fn plan(
    run: &Run,
    options: &report::Options,
    models: &Models,
) -> anyhow::Result<Option<Box<dyn ModelReport>>> {
    if options.baseline.as_ref().is_some_and(|baseline| baseline.scenario.model != run.scenario.model) {
        return Err(Incomparable("they must be of the same model").into());
    }
    models.hooks(&run.scenario).report(run, options)
}

fn warnings(run: &Run) -> Vec<String> {
    run.folder.summary().ok().flatten().map_or(Vec::new(), |summary| summary.warnings)
}

/// The report and the warnings that follow `run` and `resume`.
#[derive(Clone, clap::Args)]
pub struct AfterRun {
    /// Writes no report.html. `tidewarp report` can make it later
    #[arg(long)]
    pub no_report: bool,
}

impl AfterRun {
    /// Sums the parts while `simulate` writes them.
    pub fn follow(
        &self,
        run: &Run,
        models: &Models,
        simulate: impl FnOnce() -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        let follower = (!self.no_report).then(|| {
            let (run, hooks) = (run.clone(), models.hooks(&run.scenario));
            Follower::start(move || hooks.report(&run, &report::Options::default()))
        });
        let outcome = simulate();
        self.conclude(run, || follower.map_or(Ok(None), Follower::finish));
        outcome
    }

    /// Reads nothing until `simulate` has ended, since a resumed run may replace damaged parts.
    pub fn wait_for(
        &self,
        run: &Run,
        models: &Models,
        simulate: impl FnOnce() -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        let outcome = simulate();
        self.conclude(run, || plan(run, &report::Options::default(), models));
        outcome
    }

    /// The results are safe by now, so nothing here can fail the run.
    fn conclude(&self, run: &Run, own: impl FnOnce() -> anyhow::Result<Option<Box<dyn ModelReport>>>) {
        let Ok(Some(Summary { warnings, .. })) = run.folder.summary() else { return };
        let began = Instant::now();
        if !self.no_report {
            match own().and_then(|own| report::write(run, &report::Options::default(), own, &warnings)) {
                Ok(written) => {
                    let (page, seconds) = (written[0].display(), began.elapsed().as_secs_f64());
                    writeln!(stdout(), "  report   {page}, {seconds:.2} s later").ok();
                }
                Err(error) => note(format_args!("warning: there is no report: {error:#}")),
            }
        }
        warnings.iter().for_each(|warning| note(format_args!("warning: {warning}")));
    }
}
