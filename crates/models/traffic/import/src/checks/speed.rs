//! Speeds against those of real roads.

use std::ops::Range;

use super::{Check, Sample};
use crate::problem::{Notes, Place, Result};
use crate::roads::{Link, Roads};

/// Where the median speed of any network lies, from an old town to a motorway.
pub const USUAL_KPH: Range<f64> = 8.0..145.0;
const POSSIBLE_KPH: Range<f64> = 1.0..250.0;

/// The speed to expect where the median link is this long: about 35 km/h at 150 m, and 80 km/h at 10 km.
pub fn expected_kph(length_m: f64) -> f64 {
    50.0 * libm::pow(length_m / 1000.0, 0.2)
}

/// `option` is the one that sets the speeds of this format.
pub fn check(roads: &Roads, option: &str, place: Place, notes: &mut Notes) -> Result<()> {
    let kph = |link: &Link| link.length_m / link.free_flow_s * 3.6;
    let Some(speeds) = Sample::of(roads.without_connectors().map(kph)) else { return Ok(()) };
    if !USUAL_KPH.contains(&speeds.median()) {
        let problem = format!("the median road has a speed of {:.1} km/h", speeds.median());
        return notes.doubt(Check::Speeds, place.error(problem, format!("give {option}")));
    }
    let odd: Vec<&Link> = roads
        .without_connectors()
        .filter(|link| kph(link).is_normal() && !POSSIBLE_KPH.contains(&kph(link)))
        .collect();
    if let Some(first) = odd.first() {
        let (count, Range { start, end }, id) = (odd.len(), POSSIBLE_KPH, &first.id);
        notes.remark(format!(
            "links under {start} or over {end} km/h, kept as they are: {count} (such as `{id}`)"
        ));
    }
    Ok(())
}
