//! The earlier rules of the road that matter to a scenario, whose network may be an imported one.

use tidewarp_model::Scenario;
use tidewarp_traffic::Edition;

use crate::TripCounts;

/// See [`Edition::earlier_ones`].
pub fn earlier_rules(scenario: &Scenario) -> Vec<String> {
    let has_circle = || {
        let Ok(root) = scenario.root() else { return false };
        let incidents = root.get("incident").list().unwrap_or_default();
        incidents.iter().any(|incident| incident.get("radius").optional().is_some())
    };
    Edition::earlier_ones(
        scenario,
        TripCounts::of(scenario).is_some_and(|trips| trips.before > 0 || has_circle()),
    )
}
