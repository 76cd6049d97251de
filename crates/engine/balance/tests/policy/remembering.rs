//! What remembered speeds gain, with tiles of both sizes.

use std::time::Duration;

use tidewarp_balance::{Host, Speed, deal, place};
use tidewarp_model::{Border, WorkerId};
use tidewarp_settings::{Placement, Settings};

use crate::cost_model::{CostModel, links, sides, square_map};
use crate::fixed;

fn unequal_cluster(side: usize) -> CostModel {
    CostModel { side, least_speed: 0.6, ..CostModel::cluster() }
}

fn known(speeds: impl Iterator<Item = f32>) -> Vec<Host> {
    speeds.map(|of_a_core| Host { speed: Speed { of_a_core, seconds: 10.0 }, ..Host::with(6) }).collect()
}

fn first_deal(side: usize, hosts: &[Host], settings: &Settings) -> Vec<WorkerId> {
    deal(&square_map(side), None, hosts, settings, &vec![None; side * side], Duration::ZERO)
}

fn tiles_of_machines(owners: &[WorkerId], machines: usize) -> Vec<usize> {
    (0..machines).map(|machine| owners.iter().filter(|&&it| it as usize / 6 == machine).count()).collect()
}

#[test]
fn a_second_run_is_dealt_rightly_and_moves_little() {
    for model in [178, 89].map(unequal_cluster) {
        let second = model.run_on(model.run(&Settings::default()).hosts, &Settings::default());
        assert!(
            second.seconds < model.run(&fixed(Placement::Scatter)).seconds / 1.12,
            "{}",
            second.summary()
        );
        assert!(second.most_moves < model.side * model.side / 10, "{}", second.summary());
        assert!(second.neighbours < 4.01, "{}", second.summary());
    }
}

/// A spare does no work by which to show that it is still slow.
#[test]
fn slow_spares_are_not_taken_back_for_being_idle() {
    let model = CostModel { least_speed: 0.15, work_s: 1000.0, ..unequal_cluster(89) };
    let mut hosts = model.run(&Settings::default()).hosts;
    for _ in 0..3 {
        let outcome = model.run_on(hosts, &Settings::default());
        assert!(outcome.most_moves < 89 * 89 / 10, "{}", outcome.summary());
        hosts = outcome.hosts;
    }
}

#[test]
fn spares_that_other_programs_had_slowed_are_taken_back() {
    let calm = CostModel { side: 89, work_s: 1000.0, ..CostModel::cluster() };
    let mut hosts = calm.new_hosts();
    for slowed in [true, true, false, false] {
        hosts = CostModel { slowed, ..calm }.run_on(hosts, &Settings::default()).hosts;
        let spares = tiles_of_machines(&first_deal(89, &hosts, &Settings::default()), 100);
        assert!(!slowed || spares[3] == 0, "{spares:?}");
    }
    assert!(tiles_of_machines(&first_deal(89, &hosts, &Settings::default()), 100)[3] > 60);
}

#[test]
fn wrong_speeds_are_unlearnt() {
    let model = CostModel::cluster();
    let mut hosts = known((0..100).map(|machine| if machine < 30 { 0.4 } else { 1.0 }));
    hosts.iter_mut().for_each(|host| host.cores = 2);
    for _ in 0..3 {
        hosts = model.run_on(hosts, &Settings::default()).hosts;
    }
    let [fourth, right] = [model.run_on(hosts, &Settings::default()), model.run(&Settings::default())];
    assert!(fourth.seconds < 1.08 * right.seconds, "{} against {}", fourth.summary(), right.summary());
}

#[test]
fn speeds_change_nothing_if_they_are_equal_or_senseless_or_there_is_no_balancer() {
    let torus = place(&square_map(89), &[6; 100], &Settings::default());
    let senseless = [f32::NAN, 0.0, -1.0, f32::INFINITY].into_iter().cycle().take(100);
    for hosts in [known((0..100).map(|_| 3.0)), known(senseless)] {
        assert!(first_deal(89, &hosts, &Settings::default()) == torus);
    }
    assert!(first_deal(89, &known((1..=100).map(|it| it as f32)), &fixed(Placement::Auto)) == torus);
}

#[test]
fn a_few_machines_get_their_shares_too() {
    let held =
        tiles_of_machines(&first_deal(60, &known([1.0, 1.0, 0.5].into_iter()), &Settings::default()), 3);
    assert!((650..850).contains(&held[2]), "{held:?}");
}

#[test]
fn most_neighbours_share_a_zone() {
    for spread in [0.0, 0.005] {
        let mut hosts = known((0..100).map(|machine| 1.0 + spread * machine as f32));
        (0..100).for_each(|machine| hosts[machine].zone = machine % 2);
        let owners = first_deal(178, &hosts, &Settings::default());
        let links = links(178, |tile| owners[tile] as usize / 6);
        let crossing = links.iter().filter(|[one, other]| one % 2 != other % 2).count();
        assert!(crossing * 5 < links.len(), "{crossing} of {}", links.len());
    }
}

#[test]
fn after_a_loss_all_share_its_tiles_if_enough_of_the_run_is_left() {
    let (map, settings) = (square_map(178), Settings::default());
    let previous = Vec::from_iter(place(&map, &[6; 100], &settings).iter().map(|it| it.checked_sub(6)));
    let fullest = |seconds| {
        let owners =
            deal(&map, None, &[Host::with(6); 99], &settings, &previous, Duration::from_secs(seconds));
        tiles_of_machines(&owners, 99).into_iter().max().unwrap() * 99 * 100 / owners.len()
    };
    assert!(fullest(1) > 110 && fullest(60) < 105, "{} {}", fullest(1), fullest(60));
}

#[test]
fn a_grid_outlasts_an_epoch_with_its_spares() {
    let hosts = known((0..100).map(|machine| if machine == 7 { 0.3 } else { 1.0 + machine as f32 / 200.0 }));
    let owners = first_deal(89, &hosts, &Settings::default());
    let previous = Vec::from_iter(owners.iter().copied().map(Some));
    assert_eq!(tiles_of_machines(&owners, 100)[7], 0);
    assert!(
        deal(&square_map(89), None, &hosts, &Settings::default(), &previous, Duration::from_secs(1))
            == owners
    );
}

#[test]
fn busy_roads_that_recur_in_step_with_the_grid_overload_nobody() {
    let (mut map, mut work) = (square_map(90), vec![0.0; 90 * 90]);
    for tiles @ [one, other] in sides(90) {
        let line = if other == one + 1 { one / 90 } else { one % 90 };
        let traffic = if line % 5 == 2 { 3.0 } else { 1.0 };
        tiles.iter().for_each(|&tile| work[tile] += traffic);
        map.borders.push(Border { tiles: tiles.map(|it| it as u32), least_delay: 1, traffic });
    }
    let speed = |machine: usize| 0.7 + 0.006 * machine as f32;
    let owners =
        deal(&map, None, &known((0..100).map(speed)), &Settings::default(), &[None; 90 * 90], Duration::ZERO);
    let (mut loads, mean) = ([0.0; 100], work.iter().sum::<f32>() / 100.0);
    owners.iter().zip(work).for_each(|(&owner, work)| loads[owner as usize / 6] += work / mean);
    let slowest = (0..100).map(|it| (0.4 + loads[it]) / 1.4 / speed(it)).fold(0.0, f32::max);
    assert!(slowest < 1.15, "{slowest}");
}

#[test]
fn spares_stand_in_for_machines_that_turn_slow() {
    let model = CostModel { side: 89, work_s: 1000.0, slowed: true, ..CostModel::cluster() };
    let dealt_by = known((0..100).map(|machine| if machine % 10 == 0 { 0.2 } else { 1.0 }));
    let outcome = model.run_from(first_deal(89, &dealt_by, &Settings::default()), &Settings::default());
    assert_eq!(tiles_of_machines(&outcome.owners, 100)[3], 0);
    assert!(outcome.most_moves < 89 * 89 / 7, "{}", outcome.summary());
}

#[test]
fn a_prime_number_of_machines_leaves_only_one_over() {
    let hosts = known((0..11).map(|machine| 1.0 + machine as f32 / 20.0));
    let held = tiles_of_machines(&first_deal(89, &hosts, &Settings::default()), 11);
    assert!(held.iter().filter(|&&tiles| tiles == 0).count() <= 1, "{held:?}");
}

#[test]
fn ten_good_machines_of_eleven_all_get_work() {
    let hosts = known((0..11).map(|machine| if machine == 0 { 0.4 } else { 1.0 }));
    let held = tiles_of_machines(&first_deal(89, &hosts, &Settings::default()), 11);
    assert!(held.iter().filter(|&&tiles| tiles == 0).count() <= 1, "{held:?}");
}
