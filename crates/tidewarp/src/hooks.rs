//! What a model may add to the command line and to a results folder. None of it can change a new run's `digest`.

use std::path::PathBuf;

use tidewarp_model::Scenario;
use tidewarp_results::{Folder, State, Summary};
use tidewarp_web::report::{ModelReport, Options, Run};

use crate::{Chain, ChainStatus, Exit, Models, RunOptions};

const FOREIGN_CHAIN: &str = "the folder holds a chain of runs that another program began";

/// Additions to the results of one model. Register them with [`Models::with_hooks`].
pub trait Hooks: Sync {
    /// The names and contents of files that explain the numbers in the tables, such as the user's own ids.
    /// They are written into the results folder before the run starts.
    fn label_files(&self, _scenario: &Scenario) -> anyhow::Result<Vec<(&'static str, Vec<u8>)>> {
        Ok(Vec::new())
    }

    /// Overrides that a new results folder's scenario is given, for tables that its report needs. Those must be
    /// [aside](crate::Table::is_aside). The folder notes the overrides, so one that was made without them stays as it is.
    fn asides(&self, _scenario: &Scenario) -> Vec<String> {
        Vec::new()
    }

    /// Prepares the model's own section of `report.html`, without reading any rows yet.
    fn report(&self, _run: &Run, _options: &Options) -> anyhow::Result<Option<Box<dyn ModelReport>>> {
        Ok(None)
    }

    /// The files that its report may write beside the page. They are removed when the tables change.
    fn report_files(&self) -> &'static [&'static str] {
        &[]
    }

    /// Reasons to doubt any run of a scenario, finished or not. They come before its [`Hooks::warnings`].
    fn caveats(&self, _scenario: &Scenario) -> Vec<String> {
        Vec::new()
    }

    /// Reasons to doubt a finished run, as full sentences. They are printed after it, kept in its summary, and
    /// head its report.
    fn warnings(&self, _scenario: &Scenario, _summary: &Summary) -> Vec<String> {
        Vec::new()
    }

    /// If the model's rules have changed, the overrides that each bring back those of some earlier builds. Where a saved
    /// run does not come out the same again, they are tried in turn.
    fn earlier_rules(&self, _scenario: &Scenario) -> Vec<String> {
        Vec::new()
    }
}

/// A program's own subcommands, beside those that every program has. Pass them to [`Models::main_with`].
///
/// One that starts runs can flatten [`crate::RunOptions`] or [`crate::Launcher`] into its own options.
pub trait Commands: clap::Subcommand {
    /// An error exits with 1, unless it is marked with an [`crate::Exit`].
    fn carry_out(self, models: &Models) -> anyhow::Result<()>;

    /// More options for `run`.
    fn run_arguments() -> Vec<clap::Arg> {
        Vec::new()
    }

    /// Takes the place of `run`, unless it gives `None`. `own` has the values of those options.
    fn run(_options: &RunOptions, _own: &clap::ArgMatches, _models: &Models) -> Option<anyhow::Result<()>> {
        None
    }

    /// More options for `resume`, which only a chain takes. None may have a default.
    fn resume_arguments() -> Vec<clap::Arg> {
        Vec::new()
    }

    /// Applies those, if any is given, before the chain is carried on.
    fn amend_chain(_chain: &mut Chain, _own: &clap::ArgMatches) -> anyhow::Result<()> {
        Ok(())
    }

    /// Carries on a [`Chain`] that one of these commands started. `resume` calls it.
    fn resume_chain(_chain: Chain) -> anyhow::Result<()> {
        Err(Exit::BadInput.because(FOREIGN_CHAIN))
    }

    /// The files and folders that such a chain's command writes, as it named them when it started the chain.
    fn chain_outputs(_folder: &Folder) -> anyhow::Result<Vec<String>> {
        Ok(Vec::new())
    }

    /// What can be told of such a chain, finished or not. `status` calls it.
    fn chain_status(_folder: &Folder) -> anyhow::Result<ChainStatus> {
        Ok(ChainStatus { noun: "chain of runs", ..ChainStatus::default() })
    }

    /// Writes the report of such a chain again, and returns its path. `report` calls it.
    fn report_chain(_folder: &Folder, _models: &Models) -> anyhow::Result<PathBuf> {
        Err(Exit::BadInput.because(FOREIGN_CHAIN))
    }
}

#[derive(clap::Subcommand)]
pub(crate) enum NoCommands {}

impl Commands for NoCommands {
    fn carry_out(self, _models: &Models) -> anyhow::Result<()> {
        match self {}
    }
}

pub(crate) struct NoHooks;

impl Hooks for NoHooks {}

/// Asks a scenario's model what it has to say of a run.
#[derive(Clone, Copy)]
pub(crate) struct Reviewer<'a> {
    pub models: &'a Models,
    pub scenario: &'a Scenario,
}

impl Reviewer<'_> {
    pub fn add_warnings(self, mut summary: Summary) -> Summary {
        let hooks = self.models.hooks(self.scenario);
        summary.warnings = hooks.caveats(self.scenario);
        if summary.state == State::Finished {
            summary.warnings.extend(hooks.warnings(self.scenario, &summary));
        }
        summary
    }
}
