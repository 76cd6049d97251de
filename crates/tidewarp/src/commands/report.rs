use std::io::{Write, stdout};
use std::path::{Path, PathBuf};
use std::time::Instant;

use tidewarp_report::{Follower, Incomparable, Run};
use tidewarp_results::Folder;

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
    /// Writes links.fgb for a GIS. An imported network of up to 100,000 links gets it anyway
    #[arg(long)]
    geometry: bool,
}

pub fn report(options: &Options, models: &Models) -> anyhow::Result<()> {
    let run = load(&options.dir, models)?;
    let baseline = options.against.as_deref().map(|dir| load(dir, models)).transpose()?;
    let written =
        tidewarp_report::write(&run, &tidewarp_report::Options { baseline, geometry: options.geometry });
    let written = written
        .map_err(|error| if error.is::<Incomparable>() { Exit::BadInput.mark()(error) } else { error })?;
    Ok(written.iter().try_for_each(|path| writeln!(stdout(), "{}", path.display()))?)
}

fn load(dir: &Path, models: &Models) -> anyhow::Result<Run> {
    let folder = Folder::at(dir);
    let scenario = Request::load(&folder)?.scenario;
    Ok(Run { spec: models.build(&scenario)?.spec(), folder, scenario })
}

/// The report that `run` and `resume` leave behind.
#[derive(clap::Args)]
pub struct AfterRun {
    /// Writes no report.html. `tidewarp report` can make it later
    #[arg(long)]
    no_report: bool,
}

impl AfterRun {
    /// Sums the parts while `simulate` writes them.
    pub fn follow(&self, run: Run, simulate: impl FnOnce() -> anyhow::Result<()>) -> anyhow::Result<()> {
        if self.no_report {
            return simulate();
        }
        let (folder, follower) = (run.folder.clone(), Follower::start(run));
        let outcome = simulate();
        write_if_ended(&folder, || follower.finish());
        outcome
    }

    /// Reads nothing until `simulate` has ended, since a resumed run may replace damaged parts.
    pub fn wait_for(&self, run: &Run, simulate: impl FnOnce() -> anyhow::Result<()>) -> anyhow::Result<()> {
        let outcome = simulate();
        if !self.no_report {
            write_if_ended(&run.folder, || tidewarp_report::write(run, &Default::default()));
        }
        outcome
    }
}

/// The results are safe by now, so nothing here can fail the run.
fn write_if_ended(folder: &Folder, write: impl FnOnce() -> anyhow::Result<Vec<PathBuf>>) {
    if !matches!(folder.summary(), Ok(Some(_))) {
        return;
    }
    let began = Instant::now();
    match write() {
        Ok(written) => {
            let (page, seconds) = (written[0].display(), began.elapsed().as_secs_f64());
            writeln!(stdout(), "  report   {page}, {seconds:.2} s later").ok();
        }
        Err(error) => note(format_args!("warning: there is no report: {error:#}")),
    }
}
