//! Moves that keep workers within their budgets.

use tidewarp_balance::{Balancer, Host, WorkerLoad, place};
use tidewarp_model::{TileLoad, WorkerId};
use tidewarp_settings::{Metric, Placement, Settings};

use crate::{starting, without_map};

/// Four workers with 100 tiles each, of this size on the first worker and that on the others.
fn plan_for_memory(metric: Metric, first: u64, others: u64) -> Result<[u64; 4], tidewarp_balance::NoRoom> {
    let map = without_map(400);
    let settings = Settings { balancer: metric, memory: 10_000, ..starting(Placement::Compact) };
    let mut owners = place(&map, &[2, 2], &settings);
    let bytes = |tile: u32| if tile < 100 { first } else { others };
    let report = |worker: WorkerId| {
        let tiles = (100 * worker..100 * worker + 100).map(|tile| TileLoad {
            tile,
            bytes: bytes(tile),
            ..TileLoad::default()
        });
        WorkerLoad { worker, tiles: tiles.collect(), ..WorkerLoad::default() }
    };
    let mut balancer = Balancer::new(&map, &[Host::with(2); 2], &owners, &settings);
    for order in balancer.plan(&owners, &[0, 1, 2, 3].map(report), 0)? {
        owners[order.tile as usize] = order.to;
    }
    assert_eq!(balancer.plan(&owners, &[], 0), Ok(Vec::new()), "a second look changes nothing");
    let mut held = [0; 4];
    (0..400).for_each(|tile| held[owners[tile as usize] as usize] += bytes(tile));
    Ok(held)
}

#[test]
fn a_full_worker_sheds_tiles_whatever_the_metric() {
    for metric in [Metric::Committed, Metric::CpuTime, Metric::None] {
        assert!(plan_for_memory(metric, 120, 20).unwrap().iter().all(|&held| held <= 6000));
        assert_eq!(plan_for_memory(metric, 50, 10), Ok([5000, 1000, 1000, 1000]));
        assert_eq!(plan_for_memory(metric, 70, 70), Ok([7000; 4]));
        assert_eq!(plan_for_memory(metric, 120, 80).unwrap_err().total_bytes, 36_000);
    }
}

#[test]
fn a_run_stops_only_if_no_worker_has_room_for_a_tile() {
    for first in 81..=120 {
        for others in 60..=80 {
            let (excess, room) = ((100 * first - 8000_u64).div_ceil(first), (8000 - 100 * others) / first);
            let plan = plan_for_memory(Metric::None, first, others);
            assert_eq!(plan.is_ok(), excess <= 3 * room, "{first} and {others}: {plan:?}");
        }
    }
}
