//! Notices folders that are put beside the agent's own while it runs, since they may hold the only copy of a run.

use std::collections::BTreeSet;
use std::time::Duration;

use tidewarp_agent::AgentInput;
use tokio::time::{sleep, timeout};

use super::{Api, Failure};
use crate::saved::{Home, Portion};

const INTERVAL: Duration = Duration::from_secs(10);
const LONGEST_LISTING: Duration = Duration::from_secs(5);

impl Api {
    pub(super) async fn watch_other_folders(&self) {
        let mut known = BTreeSet::new();
        loop {
            sleep(INTERVAL).await;
            // One that shows no run yet may be being filled.
            if let Ok(present) = self.at_home(Home::other_suffixes).await
                && !present.is_subset(&known)
                && self.tell_of_other_folders().await.is_ok_and(|has_runs| has_runs)
            {
                known = present;
            }
        }
    }

    /// For a drain that is about to begin. A machine whose disk is dead must still be drained, and that shows no folder.
    pub(super) async fn look_at_other_folders(&self) -> Result<(), Failure> {
        match timeout(LONGEST_LISTING, self.at_home(Home::other_suffixes)).await {
            Ok(Ok(present)) if !present.is_empty() => self.tell_of_other_folders().await.map(drop),
            _ => Ok(()),
        }
    }

    /// Says whether they show any run.
    async fn tell_of_other_folders(&self) -> Result<bool, Failure> {
        let provenance = Portion::provenance(&self.at_home(Home::portions).await?);
        let has_runs = provenance.knows_of_others;
        self.context.agent.tell(AgentInput::Provenance(provenance)).await;
        Ok(has_runs)
    }
}
