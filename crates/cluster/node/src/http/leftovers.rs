//! Finds the scenarios of refused submissions, which stay on a machine that was down or cut off when it was told to remove them.

use std::collections::BTreeSet;
use std::io;
use std::time::Duration;

use tidewarp_agent::AgentInput;
use tidewarp_checkpoint::{HistoryId, PieceId, PieceKind, RunId, Storage};
use tokio::time::sleep;

use super::Api;

const INTERVAL: Duration = Duration::from_secs(10);

impl Api {
    pub(super) async fn look_for_leftovers(&self) {
        loop {
            let disk = self.context.disk.clone();
            let search =
                tokio::task::spawn_blocking(move || scenarios_without_manifests(&*disk).unwrap_or_default());
            let scenarios = search.await.unwrap_or_default();
            if !scenarios.is_empty()
                && let Ok(record) = self.record().await
            {
                self.context.agent.tell(AgentInput::Leftovers { scenarios, record }).await;
            }
            sleep(INTERVAL).await;
        }
    }
}

fn scenarios_without_manifests(disk: &dyn Storage) -> io::Result<Vec<HistoryId>> {
    let names = disk.list()?;
    let manifests = names.iter().filter(|name| name.ends_with(".manifest"));
    let saved =
        BTreeSet::<RunId>::from_iter(manifests.filter_map(|name| name.split_once('-')?.0.parse().ok()));
    let scenarios =
        names.iter().filter_map(|name| PieceId::parse(name)).filter(|it| it.kind == PieceKind::Scenario);
    Ok(scenarios.map(|it| it.history).filter(|history| !saved.contains(&history.run)).collect())
}
