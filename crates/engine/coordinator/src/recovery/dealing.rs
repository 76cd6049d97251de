//! Who owns each tile when an epoch begins.

use std::time::Duration;

use tidewarp_balance::Host;
use tidewarp_checkpoint::{Manifest, Settings};
use tidewarp_model::{TileGeometry, WorkerId};

use super::findings::Machine;

pub fn owners(
    map: &TileGeometry,
    foretold: Option<&[f32]>,
    manifest: &Manifest,
    members: &[&Machine],
    hosts: &[Host],
    settings: &Settings,
) -> Vec<WorkerId> {
    let holds = |rank: usize| manifest.state.iter().any(|state| state.machine == members[rank].address);
    let mut spares = Vec::from_iter((0..hosts.len()).filter(|&rank| !holds(rank)));
    spares.sort_by(|&one, &other| hosts[other].speed.of_a_core.total_cmp(&hosts[one].speed.of_a_core));
    let mut previous = vec![None; map.tiles()];
    for state in &manifest.state {
        let (all, used) =
            (state.tiles_by_worker.len(), state.tiles_by_worker.iter().rposition(|it| !it.is_empty()));
        // A machine may gain or lose a worker that is left over from an uneven division, and has no tiles.
        let fits =
            |&rank: &usize| (used.map_or(0, |last| last + 1)..=all).contains(&(hosts[rank].workers as usize));
        let own = members.iter().position(|member| member.address == state.machine).filter(fits);
        // A spare that takes all of a lost machine's place gives nobody more work or more neighbours.
        let Some(rank) = own.or_else(|| Some(spares.remove(spares.iter().position(fits)?))) else { continue };
        let first: WorkerId = hosts[..rank].iter().map(|host| host.workers).sum();
        for (worker, tiles) in (first..).zip(&state.tiles_by_worker) {
            tiles.iter().for_each(|&tile| previous[tile as usize] = Some(worker));
        }
    }
    tidewarp_balance::deal(
        map,
        foretold,
        &Host::machines(hosts),
        settings,
        &previous,
        likely_length(manifest),
    )
}

/// Until the run ends or fails again, if it goes on as it has. Its first failure does not show that there will be more.
fn likely_length(Manifest { spec, gvt, statistics, .. }: &Manifest) -> Duration {
    let left = spec.end.saturating_sub(*gvt) as f64 / (gvt - spec.start).max(1) as f64;
    let share = left.min(1.0 / statistics.recoveries as f64);
    Duration::from_nanos((statistics.elapsed_ns as f64 * share) as u64)
}

#[cfg(test)]
mod tests {
    use tidewarp_checkpoint::StatePiece;
    use tidewarp_fixtures::manifest;

    use super::*;
    use crate::placement::Role;

    #[test]
    fn a_machine_with_no_tiles_takes_all_of_a_lost_ones_place() {
        let mut saved = manifest(1, 10);
        let state = |(machine, first): (&str, u32)| StatePiece {
            machine: machine.into(),
            tiles_by_worker: vec![(first..first + 10).collect()],
            ..saved.state[0].clone()
        };
        saved.state = [("a", 0), ("lost", 10), ("c", 20)].map(state).into();
        let members = ["a", "c", "spare"].map(|address| Machine {
            address: address.into(),
            incarnation: 1,
            cores: 1,
            memory_bytes: 0,
            inventory: Default::default(),
            role: Role::Works,
        });
        let map = TileGeometry { sizes: vec![1; 30], positions: None, borders: Vec::new() };
        let owners = owners(&map, None, &saved, &members.each_ref(), &[Host::with(1); 3], &saved.settings);
        assert_eq!(owners, [[0; 10], [2; 10], [1; 10]].concat());
    }
}
