use std::io::{Write, stdout};
use std::path::PathBuf;
use std::time::Instant;

use tidewarp_results::{Folder, Summary};
use tidewarp_web::report::{self, Follower, Incomparable, ModelReport, Run};

use crate::exit::Exit;
use crate::progress::note;
use crate::{Chain, Commands, Models};

/// Planning a report takes memory in proportion to the model, so for one that the cluster may refuse it waits for the end.
const MOST_LPS_PLANNED_EARLY: u32 = 50_000_000;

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

pub fn report<C: Commands>(options: &Options, models: &Models) -> anyhow::Result<()> {
    let folder = Folder::at(&options.dir);
    if options.against.is_none() && Chain::is_in(&folder) {
        return Ok(writeln!(stdout(), "{}", C::report_chain(&folder, models)?.display())?);
    }
    let run = models.open_run(&options.dir)?;
    let baseline = options.against.as_deref().map(|dir| models.open_run(dir)).transpose()?;
    let options = report::Options { baseline, geometry: options.geometry };
    let written = plan(&run, &options, models)
        .and_then(|own| report::write(&run, &options, own, &warnings(&run)))
        .map_err(|error| if error.is::<Incomparable>() { Exit::BadInput.mark()(error) } else { error })?;
    Ok(written.iter().try_for_each(|path| writeln!(stdout(), "{}", path.display()))?)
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
        if run.spec.lps > MOST_LPS_PLANNED_EARLY {
            return self.wait_for(run, models, simulate);
        }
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

    /// For a run within a chain, which has a report and warnings of its own.
    pub fn write_quietly(&self, run: &Run, models: &Models) {
        let options = report::Options::default();
        let write = || report::write(run, &options, plan(run, &options, models)?, &warnings(run));
        if let Some(Err(error)) = (!self.no_report).then(write) {
            note(format_args!("warning: {} has no report: {error:#}", run.folder.path().display()));
        }
    }

    /// The results are safe by now, so nothing here can fail the run.
    fn conclude(&self, run: &Run, own: impl FnOnce() -> anyhow::Result<Option<Box<dyn ModelReport>>>) {
        let Ok(Some(Summary { warnings, reason, events_committed, .. })) = run.folder.summary() else {
            return;
        };
        let never_began = reason.is_some() && events_committed == 0;
        let began = Instant::now();
        if !self.no_report && !never_began {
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
