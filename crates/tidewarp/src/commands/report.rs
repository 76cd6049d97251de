use std::io::{Write, stdout};
use std::path::PathBuf;
use std::time::Instant;

use anyhow::ensure;
use tidewarp_results::{Error, Folder, State, Summary, Writer};
use tidewarp_web::report::{self, Follower, Incomparable, ModelReport, Run};

use crate::exit::Exit;
use crate::finish::tell_of_set_aside;
use crate::progress::{note, say};
use crate::request::{is_noted_in, open_folder};
use crate::vetting::{has_proof, vet_with_scenario};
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
    let folder = open_folder(&options.dir)?;
    folder.check_own_places().and(folder.check_free(Folder::REPORT)).map_err(Exit::BadInput.mark())?;
    let outcome = report_on::<C>(&folder, options, models);
    tell_of_set_aside(&folder);
    outcome
}

fn report_on<C: Commands>(folder: &Folder, options: &Options, models: &Models) -> anyhow::Result<()> {
    let open_run = |folder: &Folder| {
        let run = models.open_run(folder)?;
        folder.check_digest(&run.spec)?;
        lack_of(&run)?.inspect(|lack| note(format_args!("warning: {lack}")));
        vet_with_scenario(folder, &run.spec, models)?.refuse_stray()?;
        anyhow::Ok(run)
    };
    if options.against.is_none() && Chain::is_in(folder) {
        if options.geometry {
            return Err(Exit::BadInput.because("--geometry: name one of the results folders in this one"));
        }
        for name in C::chain_outputs(folder)? {
            if folder.within(&name).place(Folder::REQUEST).exists() {
                open_run(&folder.within(&name))?;
                Chain::check_results_in(folder, &name)?;
            }
        }
        return say(C::report_chain(folder, models)?.display());
    }
    loop {
        let folder = &folder.as_it_stands().map_err(Exit::BadInput.mark())?;
        let run = open_run(folder)?;
        let beside = models.hooks(&run.scenario).report_files();
        beside.iter().try_for_each(|name| folder.check_free(name)).map_err(Exit::BadInput.mark())?;
        let baseline = options.against.as_deref().map(|dir| open_run(&open_folder(dir)?)).transpose()?;
        let geometry = options.geometry || has_geometry(&run, models);
        let options = report::Options { baseline, geometry, may_take_long: true };
        let written = plan(&run, &options, models)
            .and_then(|own| report::write(&run, &options, own, &warnings(&run, models)?))
            .map_err(|error| if error.is::<Incomparable>() { Exit::BadInput.mark()(error) } else { error });
        if !folder.has_moved_on()? {
            return written?.iter().try_for_each(|path| say(path.display()));
        }
    }
}

/// A resumed run that stops again may not have come to a stray file, or may have stopped for having another's scenario.
/// Nobody would wait here for rows to be computed again.
fn check_if_stopped(Run { folder, spec, scenario }: &Run) -> anyhow::Result<()> {
    if folder.summary()?.is_some_and(|summary| summary.state == State::Stopped) {
        folder.check_digest(spec)?;
        ensure!(
            has_proof(folder, spec, &spec.tables)?,
            "some parts have no checksums; `tidewarp report` checks them, and makes one"
        );
        ensure!(
            is_noted_in(folder, scenario)?,
            "the scenario has no fingerprint; `tidewarp report` checks it, and makes one"
        );
    }
    Ok(())
}

/// If so it is made again with the page, so that the two agree.
fn has_geometry(run: &Run, models: &Models) -> bool {
    models.hooks(&run.scenario).report_files().iter().any(|name| run.folder.place(name).exists())
}

/// Sets aside a page, or a file beside it, that is not as it was written. Returns whether they need making again, as they
/// also do if one is missing or has no checksum.
pub fn set_aside_stale_report(folder: &Writer, beside: &[&str]) -> Result<bool, Error> {
    let mut is_stale = false;
    for name in beside.iter().chain([&Folder::REPORT]) {
        is_stale |= match folder.read(name)?.map(|bytes| folder.check_as_written(name.as_ref(), &bytes)) {
            Some(Err(Error::Flawed { .. })) => folder.remove(name).map(|()| true)?,
            Some(is_proved) => !is_proved?,
            // Not every report has files beside it.
            None => *name == Folder::REPORT || folder.owns(name)?,
        };
    }
    Ok(is_stale)
}

fn lacking(folder: &Folder, name: &str) -> String {
    format!("{} lacks {name}, so the report leaves out rows that were saved.", folder.path().display())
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

fn warnings(run: &Run, models: &Models) -> anyhow::Result<Vec<String>> {
    let summary = run.folder.summary()?.unwrap_or_default();
    let mut warnings = match summary.state {
        State::Finished => summary.warnings,
        State::Stopped => models.hooks(&run.scenario).caveats(&run.scenario),
    };
    warnings.extend(lack_of(run)?);
    Ok(warnings)
}

/// A damaged file has been refused by now.
fn lack_of(run: &Run) -> anyhow::Result<Option<String>> {
    let mut missing = run.folder.summary()?.map_or(Vec::new(), |summary| summary.missing);
    for table in &run.spec.tables {
        missing.extend(crate::audit::uncopied(&run.folder, &table.name)?);
    }
    Ok(missing.first().map(|name| lacking(&run.folder, name)))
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
        self.conclude(run, models, || follower.map_or(Ok(None), Follower::finish));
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
        let options = report::Options { geometry: has_geometry(run, models), ..Default::default() };
        self.conclude(run, models, || check_if_stopped(run).and_then(|()| plan(run, &options, models)));
        outcome
    }

    /// For a run within a chain, which has a report and warnings of its own.
    pub fn write_quietly(&self, run: &Run, models: &Models) {
        let options = report::Options { geometry: has_geometry(run, models), ..Default::default() };
        let write = || report::write(run, &options, plan(run, &options, models)?, &warnings(run, models)?);
        if let Some(Err(error)) = (!self.no_report).then(write) {
            note(format_args!("warning: {} has no report: {error:#}", run.folder.path().display()));
        }
    }

    /// The results are safe by now, so nothing here can fail the run.
    fn conclude(
        &self,
        run: &Run,
        models: &Models,
        own: impl FnOnce() -> anyhow::Result<Option<Box<dyn ModelReport>>>,
    ) {
        let Ok(Some(Summary { warnings: said, reason, events_committed, .. })) = run.folder.summary() else {
            return;
        };
        let never_began = reason.is_some() && events_committed == 0;
        let began = Instant::now();
        if !self.no_report && !never_began {
            let write = |own| report::write(run, &report::Options::default(), own, &warnings(run, models)?);
            match own().and_then(write) {
                Ok(written) => {
                    let (page, seconds) = (written[0].display(), began.elapsed().as_secs_f64());
                    writeln!(stdout(), "  report   {page}, {seconds:.2} s later").ok();
                }
                Err(error) => note(format_args!("warning: there is no report: {error:#}")),
            }
        }
        tell_of_set_aside(&run.folder);
        said.iter().for_each(|warning| note(format_args!("warning: {warning}")));
    }
}
