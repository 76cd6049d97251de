//! Runs in which a few tiles have much of the work, as a study's loadings do.

use std::time::Duration;

use tidewarp_balance::{Balancer, Host, HostSample, Speed, WorkerLoad, deal};
use tidewarp_model::hash::mix;
use tidewarp_model::{TileLoad, WorkerId};
use tidewarp_settings::{Placement, Settings};

use crate::cost_model::{CostModel, square_map};
use crate::starting;

fn dealt(side: usize, foretold: Option<&[f32]>, hosts: &[Host]) -> Vec<WorkerId> {
    deal(&square_map(side), foretold, hosts, &Settings::default(), &vec![None; side * side], Duration::ZERO)
}

#[test]
fn foretold_work_is_shared_evenly_unless_it_is_senseless() {
    let (hosts, work) =
        ([Host::with(16); 2], Vec::from_iter((0..400).map(|it| (mix(it) % 10).pow(3) as f32)));
    let busiest = |foretold| {
        let mut loads = [0.0; 32];
        dealt(20, foretold, &hosts)
            .iter()
            .zip(&work)
            .for_each(|(&owner, work)| loads[owner as usize] += work);
        32.0 * loads.into_iter().fold(0.0, f32::max) / work.iter().sum::<f32>()
    };
    assert!(busiest(None) > 1.5 && busiest(Some(&work)) < 1.1, "{} {}", busiest(None), busiest(Some(&work)));
    for senseless in [&[f32::NAN; 400][..], &[0.0; 400], &[1.0; 7]] {
        assert_eq!(dealt(20, Some(senseless), &hosts), dealt(20, None, &hosts));
    }
}

#[test]
fn the_heaviest_tiles_go_to_the_fastest_machines() {
    let speed = |machine| Speed { of_a_core: 1.0 + machine as f32 / 100.0, seconds: 10.0 };
    let hosts = Vec::from_iter((0..100).map(|it| Host { speed: speed(it), ..Host::with(6) }));
    let (mut work, heavy) = (vec![1.0; 89 * 89], [40 * 89 + 40, 41 * 89 + 43, 44 * 89 + 41, 43 * 89 + 45]);
    heavy.iter().for_each(|&tile| work[tile] = 80.0);
    let owners = dealt(89, Some(&work), &hosts);
    let machines = heavy.map(|tile| owners[tile] / 6);
    assert!(machines.iter().all(|&it| it >= 96), "{machines:?}");
}

#[test]
fn a_machine_is_not_thought_slow_for_one_tile_of_dear_events() {
    let hosts = [Host { cores: 2, ..Host::with(6) }; 16];
    let owners = dealt(40, None, &hosts);
    let load = |worker: WorkerId| {
        let tiles = Vec::from_iter((0..1600).filter(|&tile| owners[tile as usize] == worker).map(|tile| {
            let (events, ns) = (10_000, if tile == 0 { 100_000_000 } else { 2_000_000 });
            TileLoad {
                tile,
                committed_ns: ns,
                executed_ns: ns,
                committed_events: events,
                executed_events: events,
                bytes: 1,
            }
        }));
        let ns = tiles.iter().map(|tile| tile.executed_ns).sum::<u64>() + 14_000_000;
        let host =
            HostSample { wall_ns: 200_000_000, cpu_ns: ns, busy_ns: ns, cores: 2, ..HostSample::default() };
        WorkerLoad { worker, virtual_span: 1000, host, tiles }
    };
    let mut balancer = Balancer::new(&square_map(40), &hosts, &owners, &Settings::default());
    balancer.plan(&owners, &Vec::from_iter((0..96).map(load)), 1_000_000).unwrap();
    let speed = balancer.speeds().nth(owners[0] as usize / 6).unwrap();
    assert!(speed.is_known() && (0.95..1.05).contains(&speed.of_a_core), "{speed:?}");
}

#[test]
fn tiles_that_must_fetch_inputs_are_all_moved_only_in_a_longer_run() {
    let is_sorted_again = |work_s, has_inputs| {
        let model = CostModel { side: 89, least_speed: 0.4, work_s, has_inputs, ..CostModel::cluster() };
        // Loans cannot mend such a start.
        model.run(&starting(Placement::Compact)).most_moves > 89 * 89 / 2
    };
    assert!(
        is_sorted_again(1000.0, false) && !is_sorted_again(1000.0, true) && is_sorted_again(4000.0, true)
    );
}
