//! A verdict repeated with other capacities, on which the queues behind most savings hang.

use anyhow::{Result, ensure};
use tidewarp::Scenario;

use crate::names::{roads_of, sample_factors};
use crate::terms::Terms;

/// Multiplies the capacity of every link, in the base and in the project alike.
pub fn scale_capacities(scenario: &mut Scenario, factor: f64, terms: &Terms) -> Result<()> {
    ensure!(roads_of(scenario)?.is_imported(), "--capacities is only for an imported network");
    let flow_factor = factor * sample_factors(scenario)?[0];
    // The trips beyond a region would keep routes that were chosen for the study's capacities.
    ensure!(
        terms.first_reach_minutes().is_none(),
        "--capacities needs the whole network, so give --region 0; or first make a study of those capacities, by \
         `assign --from` this one with a `network.flow_factor` that is {factor} times its own, and compare on that"
    );
    scenario.overrides.push(format!("network.flow_factor={flow_factor:?}"));
    Ok(())
}

pub fn warning(factor: f64) -> String {
    format!(
        "This is a test of sensitivity: in both cases every link has {}% of its capacity. Set it beside the verdict with the \
         study's own capacities.",
        (factor * 1000.0).round() / 10.0
    )
}
