//! How to reach running agents.

use std::path::{Path, PathBuf};
use std::time::Duration;

use tidewarp_client::{Agents, Trust};
use tidewarp_credentials::{ClientCredentials, Token};

use crate::exit::{Exit, from_client};
use crate::progress::note;

#[derive(Clone, clap::Args)]
#[command(next_help_heading = "Reaching a cluster")]
pub struct Access {
    /// Running agents, as https://HOST:PORT. One is enough, since the client learns of the others
    #[arg(long, value_name = "URL,...", value_delimiter = ',')]
    pub cluster: Vec<String>,
    /// The folder made by `tidewarp credentials`; a client needs only its ca.crt and token
    #[arg(long, value_name = "DIR", env = "TIDEWARP_CREDENTIALS")]
    pub credentials: Option<PathBuf>,
    /// How long to wait while no agent answers, before stopping with exit code 3
    #[arg(long, value_name = "DURATION", default_value = "60s", value_parser = super::duration)]
    pub wait: Duration,
}

impl Access {
    /// The credentials named now, or else those that the run was started with.
    pub fn credentials(&self, recorded: Option<&Path>) -> anyhow::Result<PathBuf> {
        let folder = self.credentials.as_deref().or(recorded).ok_or_else(|| {
            Exit::BadInput.because(
                "a cluster needs its credentials: give --credentials DIR, or set TIDEWARP_CREDENTIALS",
            )
        })?;
        std::path::absolute(folder).map_err(Exit::BadInput.mark())
    }

    pub fn cluster_agents(&self, urls: &[String], credentials: &Path) -> anyhow::Result<Agents> {
        let credentials = ClientCredentials::load(credentials).map_err(Exit::BadInput.mark())?;
        Agents::new(urls, Trust::Cluster(credentials), self.wait, tell_of_delay).map_err(from_client)
    }

    pub fn local_agents(&self, urls: &[String], token: &str) -> anyhow::Result<Agents> {
        let token = Token::parse(token).map_err(Exit::BadInput.mark())?;
        Agents::new(urls, Trust::Loopback(token), self.wait, tell_of_delay).map_err(from_client)
    }
}

fn tell_of_delay(failures: &str) {
    note(format_args!("still trying: {failures}"));
}
