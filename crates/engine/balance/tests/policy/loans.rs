//! A plan's cost follows what it corrects.

use tidewarp_balance::{Host, Speed, deal, place};
use tidewarp_model::WorkerId;
use tidewarp_settings::{Placement, Settings};

use crate::cost_model::{CostModel, LoadPattern, links, square_map};
use crate::fixed;

fn even_cluster() -> CostModel {
    CostModel { side: 89, load_pattern: LoadPattern::Even, work_s: 1000.0, ..CostModel::cluster() }
}

fn torus() -> Vec<WorkerId> {
    place(&square_map(89), &[6; 100], &Settings::default())
}

#[test]
fn one_slow_machine_is_relieved_by_moving_a_few_machines_tiles() {
    for victim in [0, 37, 99] {
        let model = CostModel { stolen: Some((victim, [0.0, 1.0])), ..even_cluster() };
        let outcome = model.run(&Settings::default());
        assert!(
            outcome.seconds < model.run(&fixed(Placement::Scatter)).seconds / 1.5,
            "{}",
            outcome.summary()
        );
        assert!(outcome.moves < 89 * 89 / 20, "{}", outcome.summary());
    }
}

#[test]
fn cells_go_home_when_their_machine_has_recovered() {
    let model = CostModel { stolen: Some((37, [0.0, 0.2])), work_s: 2000.0, ..even_cluster() };
    let outcome = model.run(&Settings::default());
    assert!(outcome.moves > 0 && outcome.owners == torus(), "{}", outcome.summary());
}

#[test]
fn restless_machines_are_followed_by_small_moves_and_keep_their_direct_links() {
    for (side, work_s, gain) in [(89, 500.0, 1.15), (178, 2000.0, 1.15)] {
        let model = CostModel { side, work_s, restless: true, least_speed: 0.8, ..CostModel::cluster() };
        let outcome = model.run(&Settings::default());
        assert!(
            outcome.seconds < model.run(&fixed(Placement::Scatter)).seconds / gain,
            "{}",
            outcome.summary()
        );
        assert!(outcome.plans > 1 && outcome.moves < side * side / 3, "{}", outcome.summary());
        let links = links(side, |tile| outcome.owners[tile] as usize / 6);
        assert!((0..100).all(|machine| links.range([machine, 0]..[machine + 1, 0]).count() <= 11));
    }
}

#[test]
fn no_worker_is_lent_more_than_its_memory_holds() {
    // The fullest of a torus is well under the 55% that a worker may be given, with room for two more tiles.
    let most =
        |owners: &[WorkerId]| (0..600).map(|it| owners.iter().filter(|&&owner| owner == it).count()).max();
    let limit = most(&torus()).unwrap() + 2;
    let settings = Settings { memory: (limit as u64 * 50_000 + 1000) * 100 / 55, ..Settings::default() };
    let outcome = CostModel { stolen: Some((37, [0.0, 1.0])), ..even_cluster() }.run(&settings);
    assert!(outcome.moves > 0 && most(&outcome.owners) <= Some(limit), "{}", outcome.summary());
}

#[test]
fn a_grid_with_loans_outlasts_an_epoch_with_its_spares() {
    let speed = |machine| Speed { of_a_core: if machine < 10 { 0.3 } else { 1.0 }, seconds: 10.0 };
    let hosts = Vec::from_iter((0..100).map(|it| Host { speed: speed(it), ..Host::with(6) }));
    let dealt = |previous: &[_]| {
        deal(&square_map(89), None, &hosts, &Settings::default(), previous, std::time::Duration::ZERO)
    };
    let mut owners = dealt(&[None; 89 * 89]);
    owners[40 * 89 + 40] = owners[41 * 89 + 41];
    assert!(owners.iter().all(|&owner| owner >= 60));
    assert!(dealt(&Vec::from_iter(owners.iter().copied().map(Some))) == owners);
}
