//! How long the units of a network's flat map are, for its scale bar.

use serde::Serialize;
use tidewarp_model::LpId;

use crate::roads::Roads;

/// Metres, feet, kilometres and miles.
const USUAL_UNITS_M: [f64; 4] = [1.0, 0.3048, 1000.0, 1609.344];
/// Links bend, so they are longer than the straight line between their ends, but seldom by more than this.
const TOLERANCE: f64 = 1.3;
const LINKS_MEASURED: usize = 10_000;

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
#[serde(rename_all = "lowercase", tag = "kind", content = "metres")]
pub enum Scale {
    /// The metres in a unit.
    Known(f64),
    /// The same, but only as the links' lengths suggest.
    Estimated(f64),
    /// The user gave no coordinates, and the map is drawn from the links alone.
    Diagram,
}

impl Scale {
    /// Files seldom say what unit their coordinates are in, so it is found from the lengths of the links.
    pub fn of(roads: &Roads) -> Self {
        if !roads.is_imported() {
            return Self::Known(1.0);
        }
        let placed: Vec<LpId> = (0..roads.intersections).filter(|&lp| roads.position(lp).is_some()).collect();
        if 2 * placed.len() <= roads.intersections as usize {
            return Self::Diagram;
        }
        let distance = |one: [f64; 2], other: [f64; 2]| (one[0] - other[0]).hypot(one[1] - other[1]);
        let on_map = |ends: [LpId; 2]| distance(roads.location(ends[0]), roads.location(ends[1]));
        // The import turns degrees into metres, and leaves all other coordinates as they are.
        let ends = [placed[0], placed[placed.len() - 1]];
        let as_given =
            roads.position(ends[0]).zip(roads.position(ends[1])).map(|(one, other)| distance(one, other));
        if as_given.is_some_and(|given| on_map(ends) > 1000.0 * given) {
            return Self::Known(1.0);
        }
        let ratios = roads.links().map(|link| f64::from(link.length_m) / on_map([link.from, link.to]));
        let mut ratios: Vec<f64> = ratios.filter(|ratio| ratio.is_normal()).take(LINKS_MEASURED).collect();
        ratios.sort_by(f64::total_cmp);
        let Some(&median) = ratios.get(ratios.len() / 2) else { return Self::Diagram };
        let usual = USUAL_UNITS_M.into_iter().find(|unit| (unit / median).max(median / unit) < TOLERANCE);
        usual.map_or(Self::Estimated(median), Self::Known)
    }
}
