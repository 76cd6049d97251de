//! How to reach running agents.

use std::path::{Path, PathBuf};
use std::time::Duration;

use tidewarp_client::{Agents, KnownCluster, Trust};
use tidewarp_credentials::{AUTHORITY_FILE, ClientCredentials, TOKEN_FILE, Token};

use crate::exit::{Exit, from_client};
use crate::progress::note;

#[derive(Clone, Default, clap::Args)]
#[command(next_help_heading = "Reaching a cluster")]
pub struct Access {
    /// Running agents, as https://HOST:PORT. One is enough, since the client learns of the others
    #[arg(long, value_name = "URL,...", value_delimiter = ',')]
    pub cluster: Vec<String>,
    /// The folder made by `tidewarp credentials`; a client needs only its ca.crt and token
    #[arg(long, value_name = "DIR", env = "TIDEWARP_CREDENTIALS")]
    pub credentials: Option<PathBuf>,
    /// How long to wait while no agent answers, before stopping with exit code 3
    #[arg(long, value_name = "DURATION", default_value = "60s", value_parser = duration)]
    pub wait: Duration,
}

impl Access {
    /// The credentials named now, or else those that the run was started with.
    pub fn credentials(&self, recorded: Option<&Path>) -> anyhow::Result<PathBuf> {
        if let (None, Some(recorded)) = (&self.credentials, recorded) {
            check_recorded(recorded)?;
        }
        let folder = self.credentials.as_deref().or(recorded).ok_or_else(|| {
            Exit::BadInput.because(
                "a cluster needs its credentials: give --credentials DIR, or set TIDEWARP_CREDENTIALS",
            )
        })?;
        std::path::absolute(folder).map_err(Exit::BadInput.mark())
    }

    /// Why the credentials cannot be read, if they cannot.
    pub fn lack_of_credentials(&self, recorded: &Path) -> Option<String> {
        let lack = ClientCredentials::load(self.credentials.as_deref().unwrap_or(recorded)).err()?;
        Some(format!("{:#}", Exit::BadInput.mark()(lack)))
    }

    pub fn cluster_agents(&self, urls: &[String], credentials: &Path) -> anyhow::Result<Agents> {
        let credentials = ClientCredentials::load(credentials).map_err(Exit::BadInput.mark())?;
        Agents::new(urls, Trust::Cluster(credentials), self.wait, tell_of_delay).map_err(from_client)
    }

    /// The same for URLs that a folder has recorded. `--cluster` overrules what it knows of their cluster.
    pub fn recorded_agents(
        &self,
        urls: &[String],
        known: Option<&KnownCluster>,
        credentials: &Path,
    ) -> anyhow::Result<Agents> {
        let agents = self.cluster_agents(urls, credentials)?;
        Ok(known.filter(|_| self.cluster.is_empty()).into_iter().fold(agents, Agents::once_of))
    }

    pub fn local_agents(&self, urls: &[String], token: &str) -> anyhow::Result<Agents> {
        let token = Token::parse(token).map_err(Exit::BadInput.mark())?;
        Agents::new(urls, Trust::Loopback(token), self.wait, tell_of_delay).map_err(from_client)
    }
}

/// A results folder may come from anyone. If it could pair its own authority with a link to the user's token, the token
/// would go to whatever server that authority vouches for.
fn check_recorded(folder: &Path) -> anyhow::Result<()> {
    let real = |name| {
        let path = folder.join(name);
        path.canonicalize().map_err(|cause| Exit::BadInput.because(format!("{}: {cause}", path.display())))
    };
    if folder.is_absolute() && real(AUTHORITY_FILE)?.with_file_name(TOKEN_FILE) == real(TOKEN_FILE)? {
        return Ok(());
    }
    Err(Exit::BadInput.because(format!(
        "the folder names {} for its credentials, which is a relative path or has links to different places; if you \
         trust them, name them with --credentials",
        folder.display()
    )))
}

fn tell_of_delay(failures: &str) {
    note(format_args!("still trying: {failures}"));
}

/// Reads an option such as `30s`.
pub fn duration(text: &str) -> Result<Duration, &'static str> {
    tidewarp_model::parse_duration(text)
        .map(Duration::from_millis)
        .ok_or("expected a duration such as 500ms, 30s or 2m")
}
