//! The placements and planners, judged by a cost model.

mod cost_model;

use cost_model::{CostModel, LoadPattern, neighbours, square_map};
use tidewarp_balance::{Balancer, Metric, Placement, Planner, WorkerLoad, inherit, place};
use tidewarp_model::hash::mix;
use tidewarp_model::{TileGeometry, TileLoad, WorkerId};

const PLACEMENTS: [Placement; 3] = [Placement::Auto, Placement::Compact, Placement::Scatter];
const PLANNERS: [Planner; 2] = [Planner::Shift, Planner::Auto];

fn counts(owners: &[WorkerId], topology: &[u32]) -> Vec<usize> {
    let mut counts = vec![0; topology.iter().sum::<u32>() as usize];
    owners.iter().for_each(|&owner| counts[owner as usize] += 1);
    counts
}

fn fullest_over_mean(owners: &[WorkerId], topology: &[u32]) -> f64 {
    let counts = counts(owners, topology);
    (counts.iter().max().unwrap() * counts.len()) as f64 / owners.len() as f64
}

/// Nine tenths of the tiles in a hundredth of the area.
fn uneven_map(tiles: u32) -> TileGeometry {
    let position = |tile: u64| {
        [tile, !tile].map(|name| (mix(name) % 1000) as f32 * if tile % 10 < 9 { 0.1 } else { 1.0 })
    };
    TileGeometry {
        sizes: vec![64; tiles as usize],
        borders: Vec::new(),
        positions: Some((0..tiles.into()).map(position).collect()),
    }
}

#[test]
fn any_number_of_workers_gets_a_torus_that_shares_out_hot_spots() {
    let topologies = [
        vec![4, 3],
        vec![12; 2],
        vec![15; 2],
        vec![16, 15],
        vec![16; 2],
        vec![2; 100],
        vec![6; 97],
        vec![6; 99],
    ];
    let load = LoadPattern::Morning.load(177, 0.5);
    for topology in topologies {
        let owners = place(&square_map(177), &topology, Placement::Scatter);
        let workers = topology.iter().sum::<u32>() as usize;
        assert!(neighbours(177, &owners).len() * 10 <= 41 * workers, "{topology:?}");
        assert!(fullest_over_mean(&owners, &topology) < 1.13, "{topology:?}");

        let machine_of: Vec<usize> =
            (0..topology.len()).flat_map(|machine| vec![machine; topology[machine] as usize]).collect();
        let mut per_worker = vec![0.0; topology.len()];
        for (&owner, load) in owners.iter().zip(&load) {
            let machine = machine_of[owner as usize];
            per_worker[machine] += load / f64::from(topology[machine]);
        }
        assert!(per_worker.iter().all(|load| load * (workers as f64) < 1.2), "{topology:?}");
    }
}

#[test]
fn every_map_and_topology_is_placed_evenly() {
    let in_one_spot = TileGeometry {
        sizes: vec![64; 500],
        borders: Vec::new(),
        positions: Some(vec![[f32::NAN, 0.0]; 500]),
    };
    let maps = [
        square_map(1),
        square_map(3),
        square_map(20),
        uneven_map(3000),
        in_one_spot,
        TileGeometry { sizes: vec![64; 1000], borders: Vec::new(), positions: None },
    ];
    for map in &maps {
        for topology in [&[1][..], &[0, 2, 0], &[4, 3], &[32, 0, 32], &[300, 300]] {
            for placement in PLACEMENTS {
                let counts = counts(&place(map, topology, placement), topology);
                let limit = 1.25 * f64::from(map.tiles() as u32) / counts.len() as f64 + 2.0;
                assert!(
                    counts.iter().all(|&count| count as f64 <= limit),
                    "{} {topology:?} {placement}",
                    (map.tiles() as u32)
                );
            }
        }
    }
}

#[test]
fn a_model_without_a_map_starts_in_ranges() {
    assert!(
        place(
            &TileGeometry { sizes: vec![64; 1000], borders: Vec::new(), positions: None },
            &[4, 3],
            Placement::Auto
        )
        .is_sorted()
    );
}

#[test]
fn survivors_keep_their_tiles_and_share_the_orphans() {
    let map = square_map(177);
    for (before, after) in [(vec![6; 100], vec![6; 99]), (vec![4; 3], vec![4; 2])] {
        let owners = place(&map, &before, Placement::Auto);
        let previous: Vec<_> = owners.iter().map(|owner| owner.checked_sub(before[0])).collect();
        let heirs = inherit(&map, &after, Placement::Auto, &previous);

        let kept = previous.iter().zip(&heirs).filter(|&(&old, &new)| old == Some(new)).count();
        assert!(kept * 10 >= previous.iter().flatten().count() * 9);
        assert!(fullest_over_mean(&heirs, &after) < 1.2, "{}", fullest_over_mean(&heirs, &after));
        assert!(neighbours(177, &heirs).len() * 10 < neighbours(177, &owners).len() * 13);
    }
}

#[test]
fn newcomers_get_their_share() {
    let map = square_map(60);
    let previous: Vec<_> = place(&map, &[4; 3], Placement::Auto).into_iter().map(Some).collect();
    let heirs = inherit(&map, &[4; 4], Placement::Auto, &previous);
    assert!(
        counts(&heirs, &[4; 4]).iter().all(|count| (150..260).contains(count)),
        "{:?}",
        counts(&heirs, &[4; 4])
    );
    assert!(previous.iter().zip(&heirs).filter(|&(&old, &new)| old == Some(new)).count() > 2400);

    let previous: Vec<_> = place(&map, &[4; 12], Placement::Auto).into_iter().map(Some).collect();
    let heirs = inherit(&map, &[4; 13], Placement::Auto, &previous);
    assert!(counts(&heirs, &[4; 13]).iter().all(|&count| count > 35), "{:?}", counts(&heirs, &[4; 13]));
}

/// Four workers with 100 tiles each, of this size on the first worker and that on the others.
fn plan_for_memory(metric: Metric, first: u64, others: u64) -> Result<[u64; 4], tidewarp_balance::NoRoom> {
    let map = TileGeometry { sizes: vec![64; 400], borders: Vec::new(), positions: None };
    let mut owners = place(&map, &[2, 2], Placement::Compact);
    let bytes = |tile: u32| if tile < 100 { first } else { others };
    let report = |worker: WorkerId| {
        let tiles = (100 * worker..100 * worker + 100).map(|tile| TileLoad {
            tile,
            bytes: bytes(tile),
            ..TileLoad::default()
        });
        WorkerLoad { worker, tiles: tiles.collect(), ..WorkerLoad::default() }
    };
    let mut balancer = Balancer::new(map, &[2, 2], metric, Planner::Shift, 10_000);
    for order in balancer.plan(&owners, &[0, 1, 2, 3].map(report))? {
        owners[order.tile as usize] = order.to;
    }
    assert_eq!(balancer.plan(&owners, &[]), Ok(Vec::new()), "a second look changes nothing");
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

fn small_host() -> CostModel {
    CostModel { side: 90, work_s: 400.0, ..CostModel::one_host() }
}

fn seconds(model: &CostModel, placement: Placement, metric: Metric) -> f64 {
    model.run(placement, metric, Planner::default()).seconds
}

#[test]
fn even_load_moves_almost_nothing() {
    for model in [small_host(), CostModel::cluster()] {
        for planner in PLANNERS {
            let outcome = CostModel { load_pattern: LoadPattern::Even, ..model }.run(
                Placement::Auto,
                Metric::Committed,
                planner,
            );
            assert!(outcome.moves < model.side * model.side / 100, "{planner}: {outcome:?}");
        }
    }
}

#[test]
fn both_planners_recover_from_a_compact_start() {
    for load_pattern in [LoadPattern::Morning, LoadPattern::Jumpy] {
        let model = CostModel { load_pattern, ..small_host() };
        let fixed = seconds(&model, Placement::Compact, Metric::None);
        for planner in PLANNERS {
            assert!(model.run(Placement::Compact, Metric::Committed, planner).seconds < fixed / 2.0);
        }
    }
}

#[test]
fn slowed_workers_and_machines_are_relieved() {
    for model in [small_host(), CostModel::cluster()] {
        let model = CostModel { slowed: true, ..model };
        let fixed = seconds(&model, Placement::Scatter, Metric::None);
        assert!(seconds(&model, Placement::Auto, Metric::Committed) < fixed / 1.25);
    }
}

#[test]
fn a_cluster_of_unequal_machines_keeps_few_neighbours() {
    let model = CostModel { least_speed: 0.5, ..CostModel::cluster() };
    let outcome = model.run(Placement::Auto, Metric::Committed, Planner::Shift);
    assert!(outcome.seconds < seconds(&model, Placement::Scatter, Metric::None) / 1.15);
    assert!(outcome.remote_neighbours < 3.0);
}

#[test]
fn undone_work_blinds_the_cpu_time_metric_only() {
    let honest = small_host();
    let wasteful = CostModel { wasteful: true, ..honest };
    let committed = seconds(&wasteful, Placement::Compact, Metric::Committed);
    assert!(seconds(&honest, Placement::Compact, Metric::CpuTime) < committed * 1.05);
    assert!(seconds(&wasteful, Placement::Compact, Metric::CpuTime) > committed * 2.0);
}

#[test]
fn the_same_reports_give_the_same_moves() {
    let run = || {
        CostModel { load_pattern: LoadPattern::Jumpy, ..small_host() }.run(
            Placement::Compact,
            Metric::Committed,
            Planner::Shift,
        )
    };
    let (first, second) = (run(), run());
    assert!(first.moves > 0);
    assert_eq!((first.moves, first.seconds), (second.moves, second.seconds));
}
