//! Tells the user where to watch a run.

use std::io::{IsTerminal, stderr};
use std::path::Path;

use tidewarp_checkpoint::RunId;
use tidewarp_client::Agents;

use crate::progress::note;

/// `passing_token` is one that dies with the run. Even that is shown only on a terminal, never in a log.
pub fn announce(agents: &Agents, run: RunId, token_file: &Path, passing_token: Option<&str>) {
    let Some(url) = agents.url("/live") else { return };
    match passing_token.filter(|_| stderr().is_terminal()) {
        Some(token) => note(format_args!("live page: {url}#run={run}&token={token}")),
        None => note(format_args!("live page: {url}#run={run} (its token is in {})", token_file.display())),
    }
}
