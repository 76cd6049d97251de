use tidewarp_model::{Model, Scenario, ScenarioError};
use tidewarp_phold::Phold;

fn phold(overrides: &[&str]) -> Result<Phold, ScenarioError> {
    Phold::from_scenario(&Scenario::new(
        "phold.toml",
        include_str!("../../../../scenarios/phold.toml"),
        overrides,
    )?)
}

#[test]
fn the_published_example_comes_out_to_the_bit() {
    let (outcome, tables) = tidewarp_sequential::run(&phold(&["output.tables=[events]"]).unwrap()).unwrap();
    assert_eq!((outcome.events, outcome.totals), (79_814, vec![0xfdf4_6eeb_9af3_b42b]));
    assert_eq!(tables[0].len(), 3 * 79_814);
}

#[test]
fn a_mean_delay_under_the_lookahead_is_refused() {
    let error = phold(&["phold.mean_delay=5"]).err().unwrap();
    assert!(error.0.contains("phold.mean_delay: found 5; expected a whole number from 100000"), "{error}");
}
