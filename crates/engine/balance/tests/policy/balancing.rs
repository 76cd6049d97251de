//! Moves for the sake of speed.

use tidewarp_settings::{Metric, Placement, Settings};

use crate::cost_model::{CostModel, LoadPattern};
use crate::{fixed, starting};

fn small_host() -> CostModel {
    CostModel { side: 90, work_s: 400.0, ..CostModel::one_host() }
}

fn unequal_cluster() -> CostModel {
    CostModel { least_speed: 0.43, ..CostModel::cluster() }
}

#[test]
fn even_load_moves_almost_nothing() {
    for model in [small_host(), CostModel::cluster()] {
        for (noise, percent) in [(0.05, 1), (0.25, 2)] {
            let outcome =
                CostModel { load_pattern: LoadPattern::Even, noise, ..model }.run(&Settings::default());
            assert!(
                outcome.moves < model.side * model.side * percent / 100,
                "{noise}: {}",
                outcome.summary()
            );
        }
    }
}

#[test]
fn diffusion_recovers_from_a_compact_start() {
    for load_pattern in [LoadPattern::Morning, LoadPattern::Jumpy] {
        let model = CostModel { load_pattern, ..small_host() };
        let unbalanced = model.run(&fixed(Placement::Compact)).seconds;
        assert!(model.run(&starting(Placement::Compact)).seconds < unbalanced / 2.0);
    }
}

#[test]
fn a_cluster_leaves_a_compact_start() {
    let model = unequal_cluster();
    let outcome = model.run(&starting(Placement::Compact));
    assert!(outcome.seconds < 1.25 * model.run(&Settings::default()).seconds);
}

#[test]
fn slowed_workers_and_machines_are_relieved() {
    for (model, gain) in [(small_host(), 1.5), (CostModel::cluster(), 1.25), (unequal_cluster(), 1.5)] {
        let model = CostModel { slowed: true, ..model };
        let [balanced, unbalanced] =
            [Settings::default(), fixed(Placement::Scatter)].map(|settings| model.run(&settings).seconds);
        assert!(balanced < unbalanced / gain, "{balanced} {unbalanced}");
    }
}

#[test]
fn unequal_machines_get_their_shares_and_few_new_neighbours() {
    let outcome = unequal_cluster().run(&Settings::default());
    assert!(outcome.seconds < unequal_cluster().run(&fixed(Placement::Scatter)).seconds / 1.2);
    assert!(outcome.neighbours < 5.5 && outcome.moves < 178 * 178 / 5, "{}", outcome.summary());
}

#[test]
fn any_number_of_unequal_machines_gains_with_few_new_neighbours() {
    for machines in [12, 25, 50, 97, 98, 99] {
        let model = CostModel { machines, ..unequal_cluster() };
        let outcome = model.run(&Settings::default());
        assert!(
            outcome.seconds < model.run(&fixed(Placement::Scatter)).seconds / 1.15,
            "{machines}: {}",
            outcome.summary()
        );
        assert!(
            outcome.neighbours < 7.0 && outcome.moves < 178 * 178 / 5,
            "{machines}: {}",
            outcome.summary()
        );
    }
}

#[test]
fn a_narrow_spot_is_followed() {
    let model = CostModel { load_pattern: LoadPattern::Jumpy, ..CostModel::cluster() };
    let outcome = model.run(&Settings::default());
    assert!(outcome.seconds < model.run(&fixed(Placement::Scatter)).seconds / 1.2, "{}", outcome.summary());
    assert!(outcome.neighbours < 5.0, "{}", outcome.summary());
}

#[test]
fn undone_work_blinds_the_cpu_time_metric_only() {
    let honest = small_host();
    let wasteful = CostModel { wasteful: true, ..honest };
    let seconds = |model: CostModel, balancer| {
        model.run(&Settings { balancer, ..starting(Placement::Compact) }).seconds
    };
    let committed = seconds(wasteful, Metric::Committed);
    assert!(seconds(honest, Metric::CpuTime) < committed * 1.05);
    assert!(seconds(wasteful, Metric::CpuTime) > committed * 2.0);
}

#[test]
fn the_same_reports_give_the_same_moves() {
    let run =
        || CostModel { load_pattern: LoadPattern::Jumpy, ..small_host() }.run(&starting(Placement::Compact));
    let (first, second) = (run(), run());
    assert!(first.moves > 0);
    assert_eq!((first.moves, first.seconds), (second.moves, second.seconds));
}
