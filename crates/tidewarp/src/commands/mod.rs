//! The command line. Each subcommand has a file of its own.

mod adopt;
mod cancel;
mod cluster;
mod completions;
mod credentials;
mod delete;
mod drain;
mod extended;
mod follow;
mod report;
mod resume;
mod retire;
pub mod run;
mod runs;
mod salvage;
mod status;
mod verify;
mod verify_chain;
mod vet;
mod watch;

use clap::{CommandFactory, Parser, Subcommand};
use extended::Extended;

use crate::{Chain, Commands, Folder, Models};

/// Runs a discrete-event simulation on many processes and machines, with the results of a sequential run.
#[derive(Parser)]
#[command(
    version,
    after_help = "Exit codes: 0 done; 2 bad input, nothing started; 3 stopped and said why; \
                  4 verify found a difference; 1 anything else."
)]
pub struct CommandLine<C: Commands> {
    #[command(subcommand)]
    command: Command<C>,
}

#[derive(Subcommand)]
enum Command<C: Commands> {
    #[command(flatten)]
    Own(C),
    /// Runs a scenario to its end, on this machine or on a cluster
    Run(Extended<run::Options, C>),
    /// Carries on a stopped or killed run from its last saved GVT
    Resume(Extended<resume::Options, C>),
    /// Draws a run's maps and charts in one HTML file, or its differences from another run
    Report(report::Options),
    /// Shows how far a run has come
    Status(status::Options),
    /// Prints a table's saved rows from any position, and waits for more
    Follow(follow::Options),
    /// Serves a cluster's live page to this machine's browser, until it is interrupted
    Watch(watch::Options),
    /// Stops a run. What is saved stays, and `resume` can carry on from there
    Cancel(cancel::Options),
    /// Lists a cluster's queued, running, finished and stopped runs
    Runs(runs::Options),
    /// Shows a cluster's machines, its queue, what is short of copies and who is awaited
    Cluster(cluster::Options),
    /// Frees a finished or stopped run's disk space on every machine of a cluster. This cannot be undone
    Delete(delete::Options),
    /// Takes in the runs on disks that came from another cluster, or that have no cluster's label
    Adopt(adopt::Options),
    /// Moves the work and the copies off machines, and returns once they can be switched off with nothing lost
    Drain(drain::Options),
    /// Declares that machines are gone for good, so that the cluster stops waiting for them
    Retire(retire::Options),
    /// Reads results straight from surviving disks, with no cluster, and lists what is missing
    Salvage(salvage::Options),
    /// Checks saved output against a sequential run, and names the first row that differs
    Verify(verify::Options),
    /// Makes the keys and the token of a new cluster
    Credentials(credentials::Options),
    /// Makes this machine part of a cluster. The same line works on every machine
    Agent(tidewarp_node::AgentOptions),
    /// Prints a script that lets a shell complete commands and options
    Completions(completions::Options),
    /// What an agent starts
    #[command(hide = true)]
    Worker,
    /// What a coordinator starts
    #[command(hide = true)]
    Builder,
    /// What the Python package asks of a scenario, or of a table that has no checksums
    #[command(hide = true)]
    Vet(vet::Options),
}

impl<C: Commands> CommandLine<C> {
    pub fn carry_out(self, models: Models) -> anyhow::Result<()> {
        match self.command {
            Command::Run(options) => options.run(&models),
            Command::Resume(options) => resume::resume::<C>(options, &models),
            Command::Credentials(options) => credentials::credentials(&options),
            Command::Status(options) => status::status::<C>(&options, &models),
            Command::Follow(options) => follow::follow(&options, &models),
            Command::Cancel(options) => cancel::cancel(&options),
            Command::Watch(options) => watch::watch(&options),
            Command::Runs(options) => runs::runs(&options),
            Command::Cluster(options) => cluster::cluster(&options),
            Command::Retire(options) => retire::retire(&options),
            Command::Delete(options) => delete::delete(&options),
            Command::Adopt(options) => adopt::adopt(&options),
            Command::Drain(options) => drain::drain(&options),
            Command::Salvage(options) => salvage::salvage(&options, &models),
            Command::Verify(options) => match Folder::at(&options.dir) {
                folder if Chain::is_in(&folder) => verify_chain::verify::<C>(&folder, &models),
                folder => verify_chain::check_with_its_chain(&folder)
                    .and_then(|()| verify::verify(options, &models)),
            },
            Command::Vet(options) => vet::vet(&options, &models),
            Command::Own(command) => command.carry_out(&models),
            Command::Report(options) => report::report::<C>(&options, &models),
            Command::Completions(options) => completions::completions(&options, Self::command()),
            Command::Agent(options) => {
                tidewarp_node::run_agent(options, models.0.into_catalog()).map_err(|error| {
                    if error.is::<tidewarp_node::WrongLine>() {
                        tidewarp_run::exit::Exit::BadInput.mark()(error)
                    } else {
                        error
                    }
                })
            }
            Command::Builder => {
                tidewarp_node::run_builder(models.0.clone().into_catalog(), |scenario, precedent| {
                    models.rules_of(scenario, precedent)
                })
            }
            Command::Worker => tidewarp_node::run_worker(&models.0.into_catalog()),
        }
    }
}
