//! The report that follows a run.

use std::io::{Write, stdout};
use std::time::Instant;

use anyhow::ensure;
use tidewarp_results::{Error, Folder, State, Summary, Writer};
use tidewarp_web::report::{self, Follower, Incomparable, ModelReport, Run};

use crate::ModelSet;
use crate::finish::tell_of_set_aside;
use crate::progress::note;
use crate::request::is_noted_in;
use crate::vetting::has_proof;

/// Planning a report takes memory in proportion to the model, so for one that the cluster may refuse it waits for the end.
const MOST_LPS_PLANNED_EARLY: u32 = 50_000_000;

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
pub fn has_geometry(run: &Run, models: &ModelSet) -> bool {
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

pub fn plan(
    run: &Run,
    options: &report::Options,
    models: &ModelSet,
) -> anyhow::Result<Option<Box<dyn ModelReport>>> {
    if options.baseline.as_ref().is_some_and(|baseline| baseline.scenario.model != run.scenario.model) {
        return Err(Incomparable("they must be of the same model").into());
    }
    models.hooks(&run.scenario).report(run, options)
}

pub fn warnings(run: &Run, models: &ModelSet) -> anyhow::Result<Vec<String>> {
    let summary = run.folder.summary()?.unwrap_or_default();
    let mut warnings = match summary.state {
        State::Finished => summary.warnings,
        State::Stopped => models.hooks(&run.scenario).caveats(&run.scenario),
    };
    warnings.extend(lack_of(run)?);
    Ok(warnings)
}

/// A damaged file has been refused by now.
pub fn lack_of(run: &Run) -> anyhow::Result<Option<String>> {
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
        models: &ModelSet,
        simulate: impl FnOnce() -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        if run.spec.lps > MOST_LPS_PLANNED_EARLY {
            return self.wait_for(run, models, simulate);
        }
        let follower = self.start_following(run, models);
        let outcome = simulate();
        self.conclude(run, models, || follower.map_or(Ok(None), Follower::finish));
        outcome
    }

    /// For a folder that has no parts yet.
    pub fn start_following(&self, run: &Run, models: &ModelSet) -> Option<Follower> {
        (!self.no_report && run.spec.lps <= MOST_LPS_PLANNED_EARLY).then(|| {
            let (run, hooks) = (run.clone(), models.hooks(&run.scenario));
            Follower::start(move || hooks.report(&run, &report::Options::default()))
        })
    }

    /// Reads nothing until `simulate` has ended, since a resumed run may replace damaged parts.
    pub fn wait_for(
        &self,
        run: &Run,
        models: &ModelSet,
        simulate: impl FnOnce() -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        let outcome = simulate();
        let options = report::Options { geometry: has_geometry(run, models), ..Default::default() };
        self.conclude(run, models, || check_if_stopped(run).and_then(|()| plan(run, &options, models)));
        outcome
    }

    /// For a run within a chain, which has a report and warnings of its own. `begun` is what a follower has summed.
    pub fn write_quietly(&self, run: &Run, models: &ModelSet, begun: Option<Box<dyn ModelReport>>) {
        let options = report::Options { geometry: has_geometry(run, models), ..Default::default() };
        let own = || begun.map_or_else(|| plan(run, &options, models), |begun| Ok(Some(begun)));
        let write = || report::write(run, &options, own()?, &warnings(run, models)?);
        if let Some(Err(error)) = (!self.no_report).then(write) {
            note(format_args!("warning: {} has no report: {error:#}", run.folder.path().display()));
        }
    }

    /// The results are safe by now, so nothing here can fail the run.
    fn conclude(
        &self,
        run: &Run,
        models: &ModelSet,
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
