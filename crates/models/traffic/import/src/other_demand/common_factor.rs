//! A table whose cells all differ from the base's by one factor is at another scale. A project moves some pairs and not others.

use std::collections::BTreeMap;

use tidewarp_traffic::rules::ClassId;

use crate::od_table::Volume;

/// Fewer pairs of zones may all change alike because of the project.
const LEAST_PAIRS: usize = 10;
/// A pair follows the factor if it changes by what that gives, within this share.
const NEAR_SHARE: f64 = 0.1;
/// So much of the trips must.
const NEARLY_ALL: f64 = 0.9;
/// The figures may be exact, or have been rounded to whole trips.
const ROUNDINGS: [f64; 2] = [1e-3, 0.6];

/// The first class that has one, with its factor.
pub fn find(tables: [&[Volume]; 2]) -> Option<(ClassId, f64)> {
    let mut classes = BTreeMap::<_, BTreeMap<_, [f64; 2]>>::new();
    for (case, table) in tables.into_iter().enumerate() {
        table.iter().for_each(|it| {
            classes.entry(it.class).or_default().entry(it.zones).or_default()[case] += it.trips
        });
    }
    classes
        .into_iter()
        .find_map(|(class, pairs)| Some((class, of_pairs(&Vec::from_iter(pairs.into_values()))?)))
}

fn of_pairs(pairs: &[[f64; 2]]) -> Option<f64> {
    let [all, after] = [0, 1].map(|case| pairs.iter().map(|it| it[case]).sum::<f64>());
    let growth = after / all - 1.0;
    let fits = |rounding: f64| {
        let slack = |before: f64| rounding + NEAR_SHARE * growth.abs() * before;
        // A small pair would seem to follow the factor even if it had not changed.
        let telling = Vec::from_iter(pairs.iter().filter(|it| growth.abs() * it[0] > slack(it[0])));
        let following = telling
            .iter()
            .filter(|[before, after]| (after - before - growth * before).abs() <= slack(*before));
        let trips = telling.iter().map(|it| it[0]).sum::<f64>();
        telling.len() >= LEAST_PAIRS
            && 2.0 * trips >= all
            && following.map(|it| it[0]).sum::<f64>() >= NEARLY_ALL * trips
    };
    (after > 0.0 && ROUNDINGS.into_iter().any(fits)).then_some(1.0 + growth)
}
