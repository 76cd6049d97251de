//! What a program may add to the command line.

use std::path::PathBuf;

use tidewarp_results::Folder;

use crate::{Chain, ChainStatus, Exit, Models, RunOptions};

const FOREIGN_CHAIN: &str = "the folder holds a chain of runs that another program began";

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
