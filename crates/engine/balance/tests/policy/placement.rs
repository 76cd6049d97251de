//! Where tiles start, and where they go when machines leave or join.

use tidewarp_balance::{inherit, place};
use tidewarp_model::hash::mix;
use tidewarp_model::{Border, TileGeometry, WorkerId};
use tidewarp_settings::{Placement, Settings};

use crate::cost_model::{CostModel, LoadPattern, links, sides, square_map};
use crate::{starting, without_map};

const SIDE: usize = 178;

fn counts(owners: &[WorkerId], topology: &[u32]) -> Vec<usize> {
    let mut counts = vec![0; topology.iter().sum::<u32>() as usize];
    owners.iter().for_each(|&owner| counts[owner as usize] += 1);
    counts
}

fn fullest_over_mean(owners: &[WorkerId], topology: &[u32]) -> f64 {
    let counts = counts(owners, topology);
    (counts.iter().max().unwrap() * counts.len()) as f64 / owners.len() as f64
}

fn machines_of(owners: &[WorkerId], topology: &[u32]) -> Vec<usize> {
    let of_worker: Vec<usize> =
        topology.iter().enumerate().flat_map(|(machine, &workers)| vec![machine; workers as usize]).collect();
    owners.iter().map(|&owner| of_worker[owner as usize]).collect()
}

fn count_links(owners: &[WorkerId], topology: &[u32]) -> usize {
    let machines = machines_of(owners, topology);
    links(SIDE, |tile| machines[tile]).len()
}

/// Nine tenths of the tiles in a hundredth of the area.
fn uneven_map(tiles: usize) -> TileGeometry {
    let position = |tile: u64| {
        [tile, !tile].map(|name| (mix(name) % 1000) as f32 * if tile % 10 < 9 { 0.1 } else { 1.0 })
    };
    TileGeometry { positions: Some((0..tiles as u64).map(position).collect()), ..without_map(tiles) }
}

/// A square of tiles whose numbers say nothing of where they lie.
fn shuffled_graph(side: usize) -> TileGeometry {
    let mut numbers: Vec<u32> = (0..(side * side) as u32).collect();
    numbers.sort_by_key(|&number| mix(number.into()));
    let border =
        |pair: [usize; 2]| Border { tiles: pair.map(|at| numbers[at]), least_delay: 10, traffic: 1.0 };
    TileGeometry { borders: sides(side).map(border).collect(), ..without_map(side * side) }
}

#[test]
fn any_number_of_machines_gets_a_torus_that_shares_out_hot_spots() {
    let topologies = [
        vec![4, 3],
        vec![15; 2],
        vec![16, 15],
        vec![8; 12],
        vec![12; 50],
        vec![2; 100],
        vec![6; 97],
        vec![6; 99],
        vec![6; 100],
        vec![24; 100],
        vec![100; 100],
    ];
    let load = LoadPattern::Morning.load(SIDE, 0.5);
    for topology in topologies {
        for (placement, neighbours) in [(Placement::Scatter, 4), (Placement::Auto, 4)] {
            let owners = place(&square_map(SIDE), &topology, &starting(placement));
            let workers = topology.iter().sum::<u32>() as usize;
            assert!(count_links(&owners, &topology) <= neighbours * topology.len(), "{topology:?}");
            let fullest = fullest_over_mean(&owners, &topology);
            assert!(fullest <= 1.13 + workers as f64 / owners.len() as f64, "{topology:?} {fullest}");

            let mut per_worker = vec![0.0; topology.len()];
            for (machine, load) in machines_of(&owners, &topology).into_iter().zip(&load) {
                per_worker[machine] += load / f64::from(topology[machine]);
            }
            let busiest = per_worker.into_iter().fold(0.0, f64::max) * workers as f64;
            assert!(busiest < 1.2, "{topology:?} {placement} {busiest}");
        }
    }
}

#[test]
fn every_map_and_topology_is_placed_evenly_and_leaves_no_worker_idle() {
    let in_one_spot = TileGeometry { positions: Some(vec![[f32::NAN, 0.0]; 500]), ..without_map(500) };
    let squares = [1, 3, 20, 26].map(square_map);
    let others = [uneven_map(3000), in_one_spot, without_map(1000), shuffled_graph(30)];
    for map in squares.iter().chain(&others) {
        for topology in [&[1][..], &[0, 2, 0], &[4, 3], &[32, 0, 32], &[30, 1, 2], &[300, 300], &[2; 20]] {
            for placement in [Placement::Auto, Placement::Compact, Placement::Scatter] {
                let counts = counts(&place(map, topology, &starting(placement)), topology);
                let most = 1.25 * map.tiles() as f64 / counts.len() as f64 + 2.0;
                let fair = usize::from(map.tiles() >= counts.len())..=most as usize;
                assert!(
                    counts.iter().all(|count| fair.contains(count)),
                    "{} {topology:?} {placement} {counts:?}",
                    map.tiles()
                );
            }
        }
    }
}

#[test]
fn a_model_without_a_map_starts_in_ranges() {
    assert!(place(&without_map(1000), &[4, 3], &Settings::default()).is_sorted());
}

#[test]
fn a_graph_without_positions_is_cut_along_few_borders() {
    let map = shuffled_graph(64);
    let owners = place(&map, &[4; 4], &Settings::default());
    let is_cut = |border: &&Border| owners[border.tiles[0] as usize] != owners[border.tiles[1] as usize];
    // Sixteen squares would cut 384 borders, and ranges of tiles over 7,000.
    let cut = map.borders.iter().filter(is_cut).count();
    assert!(cut < 700, "{cut}");
}

#[test]
fn survivors_keep_their_tiles_and_share_the_orphans() {
    let (map, settings) = (square_map(SIDE), Settings::default());
    // In a grid, a lost machine's four neighbours can pass nothing on without new links.
    for (before, after, fullest) in
        [(vec![6; 100], vec![6; 99], 1.26), (vec![6; 25], vec![6; 24], 1.2), (vec![4; 3], vec![4; 2], 1.2)]
    {
        let owners = place(&map, &before, &settings);
        let previous: Vec<_> = owners.iter().map(|owner| owner.checked_sub(before[0])).collect();
        let heirs = inherit(&map, &after, &settings, &previous);

        let kept = previous.iter().zip(&heirs).filter(|&(&old, &new)| old == Some(new)).count();
        assert!(kept * 10 >= previous.iter().flatten().count() * 9);
        assert!(fullest_over_mean(&heirs, &after) < fullest, "{}", fullest_over_mean(&heirs, &after));
        assert!(count_links(&heirs, &after) * 10 < count_links(&owners, &before) * 11);
    }
}

#[test]
fn the_balancer_evens_out_what_a_join_has_left() {
    let (map, settings) = (square_map(SIDE), Settings::default());
    for (before, machines) in [(11, 12), (24, 25)] {
        let previous: Vec<_> = place(&map, &vec![6; before], &settings).into_iter().map(Some).collect();
        let topology = vec![6; machines];
        let model =
            CostModel { machines, load_pattern: LoadPattern::Even, work_s: 3000.0, ..CostModel::cluster() };
        let owners = model.run_from(inherit(&map, &topology, &settings, &previous), &settings).owners;
        let mut held = vec![0; machines];
        machines_of(&owners, &topology).into_iter().for_each(|machine| held[machine] += 1);
        assert!(held.iter().all(|&tiles| tiles * machines * 10 < owners.len() * 11), "{held:?}");
        assert_eq!(count_links(&owners, &topology), 4 * machines);
    }
}

#[test]
fn newcomers_get_their_share() {
    let (map, settings) = (square_map(60), Settings::default());
    let previous: Vec<_> = place(&map, &[4; 3], &settings).into_iter().map(Some).collect();
    let heirs = inherit(&map, &[4; 4], &settings, &previous);
    let held = counts(&heirs, &[4; 4]);
    assert!(held.iter().all(|count| (150..260).contains(count)), "{held:?}");
    assert!(previous.iter().zip(&heirs).filter(|&(&old, &new)| old == Some(new)).count() > 2400);

    let previous: Vec<_> = place(&map, &[4; 12], &settings).into_iter().map(Some).collect();
    let held = counts(&inherit(&map, &[4; 13], &settings, &previous), &[4; 13]);
    assert!(held.iter().all(|&count| count >= 35), "{held:?}");
}

#[test]
fn workers_that_hold_whole_cells_have_few_neighbours_too() {
    for topology in
        [vec![6; 100], vec![6; 97], vec![2; 100], vec![6; 50], [vec![7; 12], vec![6; 86]].concat()]
    {
        for (placement, neighbours) in [(Placement::Scatter, 4.0), (Placement::Auto, 4.0)] {
            let owners = place(&square_map(SIDE), &topology, &starting(placement));
            let each = links(SIDE, |tile| owners[tile] as usize).len() as f64
                / f64::from(topology.iter().sum::<u32>());
            assert!(each < 1.1 * neighbours, "{} {placement}: {each}", topology.len());
        }
    }
}

#[test]
fn the_workers_of_two_large_machines_have_four_neighbours() {
    let owners = place(&square_map(89), &[16; 2], &Settings::default());
    let pairs = links(89, |tile| owners[tile] as usize).len();
    assert!(pairs <= 4 * 32, "{pairs}");
}

/// The coordinator does nothing else meanwhile. It has a few tries, since the core may be shared.
#[test]
fn mending_a_placement_does_not_take_time_by_the_square_of_the_tiles() {
    let time_in_maps_of = |tiles: usize| {
        let survivor = |tile| Some((3 * tile / tiles) as WorkerId).filter(|&owner| owner < 2);
        let (map, previous) = (without_map(tiles), Vec::from_iter((0..tiles).map(survivor)));
        let began = std::time::Instant::now();
        for _ in 0..400_000 / tiles {
            let owners = inherit(&map, &[1, 1], &Settings::default(), &previous);
            assert!(fullest_over_mean(&owners, &[1, 1]) < 1.1);
        }
        began.elapsed()
    };
    assert!((0..3).any(|_| time_in_maps_of(400_000) < 10 * time_in_maps_of(2000)));
}
