//! The subcommands that only road traffic has. Each has a file of its own.

mod import;

use tidewarp::{Commands, Models};

#[derive(clap::Subcommand)]
pub enum TrafficCommand {
    /// Turns a real network and its demand, in GMNS, MATSim or TNTP files, into a scenario
    Import(import::Options),
}

impl Commands for TrafficCommand {
    fn carry_out(self, _models: &Models) -> anyhow::Result<()> {
        match self {
            Self::Import(options) => import::import(&options),
        }
    }
}
