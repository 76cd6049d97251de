//! The command line. Each subcommand has a file of its own.

mod cancel;
mod credentials;
mod follow;
mod import;
mod report;
mod resume;
mod run;
mod salvage;
mod status;
mod verify;

use clap::{Parser, Subcommand};

use crate::Models;

/// Runs a discrete-event simulation on many processes and machines, with the results of a sequential run.
#[derive(Parser)]
#[command(
    version,
    after_help = "Exit codes: 0 done; 2 bad input, nothing started; 3 stopped and said why; \
                  4 verify found a difference; 1 anything else."
)]
pub struct CommandLine {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Runs a scenario to its end, on this machine or on a cluster
    Run(run::Options),
    /// Carries on a stopped or killed run from its last saved GVT
    Resume(resume::Options),
    /// Makes the keys and the token of a new cluster
    Credentials(credentials::Options),
    /// Shows how far a run has come
    Status(status::Options),
    /// Prints a table's saved rows from any position, and waits for more
    Follow(follow::Options),
    /// Stops a run. What is saved stays, and `resume` can carry on from there
    Cancel(cancel::Options),
    /// Reads saved results straight from surviving disks, with no cluster, and lists what is missing
    Salvage(salvage::Options),
    /// Checks saved output against a sequential run, and names the first row that differs
    Verify(verify::Options),
    /// Turns a real network and its demand, in GMNS, MATSim or TNTP files, into a scenario
    Import(import::Options),
    /// Draws a run's maps and charts in one HTML file, or its differences from another run
    Report(report::Options),
    /// Makes this machine part of a cluster. The same line works on every machine
    Agent(tidewarp_node::AgentOptions),
    /// What an agent starts
    #[command(hide = true)]
    Worker,
}

impl CommandLine {
    pub fn carry_out(self, models: Models) -> anyhow::Result<()> {
        match self.command {
            Command::Run(options) => run::run(options, &models),
            Command::Resume(options) => resume::resume(options, &models),
            Command::Credentials(options) => credentials::credentials(&options),
            Command::Status(options) => status::status(&options, &models),
            Command::Follow(options) => follow::follow(&options, &models),
            Command::Cancel(options) => cancel::cancel(&options),
            Command::Salvage(options) => salvage::salvage(&options),
            Command::Verify(options) => verify::verify(options, &models),
            Command::Import(options) => import::import(&options),
            Command::Report(options) => report::report(&options, &models),
            Command::Agent(options) => tidewarp_node::run_agent(options, models.into_catalog()),
            Command::Worker => tidewarp_node::run_worker(models.into_catalog()),
        }
    }
}
