//! How many workers each machine runs, and whether it has room for them.

use tidewarp_checkpoint::{Address, Manifest};
use tidewarp_messages::validation::MOST_WORKERS_ON_A_MACHINE;

use super::findings::Machine;
use super::plan::Launch;
use crate::queue::{Pool, Queue};

/// What a worker's process needs before it has a tile.
const WORKER_BYTES: u64 = 8 << 20;
/// Every worker knows where every tile is.
const BYTES_FOR_ANY_TILE: u64 = 8;

/// A machine runs as many workers as was planned, however many others have left. Those that join share the number that was
/// asked for, and add to it only if they would otherwise have none.
pub fn workers_per_machine(
    manifest: &Manifest,
    members: &[&Machine],
    working: usize,
    allotment: u32,
    favourites: &[Address],
    queue: &Queue,
    pool: &Pool,
) -> Vec<u32> {
    let wanted = manifest.settings.machines.unwrap_or(allotment).min(working as u32);
    let addresses: Vec<_> = members[..working].iter().map(|member| &member.address).collect();
    let mut is_chosen = Vec::from_iter(addresses.iter().map(|it| favourites.contains(it)));
    if is_chosen.iter().filter(|&&it| it).count() != wanted as usize {
        is_chosen = queue.choose_machines(manifest, &addresses, wanted as usize, pool);
    }
    // A queued run has no plan yet.
    let planned = if manifest.machines_planned == 0 { wanted } else { manifest.machines_planned };
    let planned = planned.max(wanted.min(manifest.settings.workers.unwrap_or(0)));
    let mut workers_per_machine = vec![0; members.len()];
    for (place, rank) in (0..).zip((0..working).filter(|&rank| is_chosen[rank])) {
        workers_per_machine[rank] = match manifest.settings.workers {
            None => members[rank].cores.clamp(1, MOST_WORKERS_ON_A_MACHINE),
            Some(workers) if place < planned => workers / planned + u32::from(place < workers % planned),
            Some(_) => 1,
        };
    }
    workers_per_machine
}

/// Refuses only what certainly cannot fit. What a model's LPs come to hold is found as they run, by each worker's budget.
pub fn check_fit(launch: &Launch, members: &[&Machine], workers_per_machine: &[u32]) -> Result<(), String> {
    let (spec, all_workers) =
        (&launch.info.spec, workers_per_machine.iter().copied().map(u64::from).sum::<u64>());
    let state = u64::from(spec.lps) * launch.info.least_bytes_of_an_lp;
    let each = WORKER_BYTES + u64::from(spec.tiles()) * BYTES_FOR_ANY_TILE + state / all_workers.max(1);
    for (Machine { address, memory_bytes, .. }, &workers) in members.iter().zip(workers_per_machine) {
        let needed = u64::from(workers) * each;
        if needed > *memory_bytes {
            return Err(format!(
                "no room: {address} has {} MiB of memory, and would need at least {} MiB for its {workers} of the \
                 {all_workers} workers and their share of {} LPs. Use more machines, fewer workers or a smaller model",
                memory_bytes >> 20,
                needed >> 20,
                spec.lps
            ));
        }
        if workers > MOST_WORKERS_ON_A_MACHINE {
            return Err(format!(
                "no room: {address} would run {workers} workers, and a machine can run at most {MOST_WORKERS_ON_A_MACHINE}"
            ));
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use tidewarp_fixtures::manifest;

    use super::*;
    use crate::placement::Role;
    use crate::queue::ALL_MACHINES;

    #[test]
    fn machines_that_join_share_the_workers_that_were_asked_for() {
        let mut planned_on_two = manifest(1, 10);
        planned_on_two.settings.workers = Some(8);
        let shares = |machines: usize| {
            let machine = |rank: usize| Machine {
                address: rank.to_string().as_str().into(),
                incarnation: 1,
                cores: 16,
                memory_bytes: 0,
                inventory: Default::default(),
                role: Role::Works,
            };
            let all: Vec<_> = (0..machines).map(machine).collect();
            workers_per_machine(
                &planned_on_two,
                &Vec::from_iter(&all),
                machines,
                ALL_MACHINES,
                &[],
                &Queue::default(),
                &Pool::default(),
            )
        };
        assert_eq!([1, 2, 6, 9].map(shares), [vec![4], vec![4, 4], vec![2, 2, 1, 1, 1, 1], vec![1; 9]]);
    }
}
