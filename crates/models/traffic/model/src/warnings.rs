//! Reasons not to take a finished run's figures at face value.

/// The synthetic cities are built to leave under 3% of their trips on the road at the end.
const MOST_UNFINISHED: f64 = 0.05;
/// A jam that clears by itself forces well under one traversal in a thousand.
const MOST_FORCED: f64 = 0.01;

/// `total` gives a run's total by its name.
pub fn warnings(total: impl Fn(&str) -> u64) -> Vec<String> {
    let (unfinished, forced) = (total("trips_unfinished"), total("forced_releases"));
    let begun = unfinished + total("trips_finished");
    let share = |part: u64, whole: u64| part as f64 / whole.max(1) as f64;
    let mut warnings = Vec::new();
    if share(unfinished, begun) > MOST_UNFINISHED {
        warnings.push(format!(
            "{unfinished} of {begun} trips ({:.0}%) were unfinished at the end, so mean times and delays are too \
             low. Set a later `end`.",
            100.0 * share(unfinished, begun)
        ));
    }
    if share(forced, total("traversals")) > MOST_FORCED {
        warnings.push(format!(
            "The roads were in gridlock: {forced} times a vehicle had to be forced into a full link, so the delays \
             are not realistic. Lower the demand, or spread it over a longer period."
        ));
    }
    warnings
}
