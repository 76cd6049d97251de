//! Releases before 0.7 made a study's runs by another method, with other tables. No edition brings that back.

use tidewarp_model::Scenario;
use tidewarp_traffic::Edition;

pub const EARLIER_METHOD: &str = "a release before 0.7 asked for this run of a study, and this one cannot make it as that did; \
                                  upgrade the program that runs the study, and `tidewarp resume` carries on";

/// Whether a study's run has an edition that such a release could have given it.
pub fn may_be_by_an_earlier_method(scenario: &Scenario) -> bool {
    Edition::number_for(scenario).is_ok_and(|edition| edition < Edition::Refinements as u32)
}
