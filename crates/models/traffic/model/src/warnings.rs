//! Reasons not to take a finished run's figures at face value.

use crate::Sample;
use crate::rules::ClassTotals;

/// Forced releases for each finished trip. `journal/import-checks.md` has the runs on either side of this.
const MOST_FORCED: f64 = 0.025;

/// A sample whose margin is under this share of its hours gives them without it.
const NARROW_MARGIN: f64 = 0.1;

pub fn shows_gridlock(forced_releases: u64, trips_finished: u64) -> bool {
    forced_releases as f64 > MOST_FORCED * trips_finished as f64
}

/// `trips` is how many the run had, if that is known, and `total` gives one of its totals by name.
pub fn warnings(trips: Option<u64>, total: impl Fn(&str) -> u64) -> Vec<String> {
    let (finished, forced) = (total("trips_finished"), total("forced_releases"));
    let trips = trips.unwrap_or(0).max(finished);
    let unfinished = trips - finished;
    let share = unfinished as f64 / trips.max(1) as f64;
    let mut warnings = Vec::new();
    if unfinished > 0 {
        warnings.push(format!(
            "{unfinished} of {trips} trips ({:.1}%) were unfinished at the end. Mean times and delays \
             leave them out, and totals count them only so far. Set a later `end`.",
            100.0 * share
        ));
    }
    if shows_gridlock(forced, finished) {
        warnings.push(format!(
            "The roads were in gridlock: {forced} times a vehicle had to be forced into a full link, so the \
             delays are not realistic. Routes that no study has chosen often do this, and `tidewarp assign` \
             lets drivers avoid the queues. If it has, check the period and the capacities."
        ));
    }
    if let broken @ 1.. = total(ClassTotals::BANS_BROKEN) {
        warnings.push(format!(
            "{broken} vehicles were delayed into the hours of a ban, and drove on. `tidewarp assign` lets them plan for it."
        ));
    }
    warnings
}

/// What stands in the place of some real vehicle-hours, of travel or of delay, that a sample cannot tell to within a tenth.
/// `margin` is its run's [`Sample::margin_hours`].
pub fn sample_range(margin: f64, hours: f64) -> Option<[f64; 2]> {
    (margin > NARROW_MARGIN * hours).then(|| [(hours - margin).max(0.0), hours + margin])
}

/// That of a run's hours of travel.
pub fn travel_range(share: f64, total: impl Fn(&str) -> u64) -> Option<[f64; 2]> {
    let hours = total("travel_ms") as f64 / 3.6e6 / share;
    sample_range(Sample::of(share)?.margin_hours(total(Sample::DOUBT) as f64), hours).filter(|_| hours > 0.0)
}

/// Says why there is such a range.
pub fn sample_interval(share: f64, total: impl Fn(&str) -> u64) -> Option<String> {
    travel_range(share, total).map(|[low, high]| {
        format!(
            "This sample is too small to tell its queues from chance. All the trips would take from {low:.0} to {high:.0} \
             vehicle-hours, and the delays are as far in doubt. Import with a larger --sample for a closer figure."
        )
    })
}
