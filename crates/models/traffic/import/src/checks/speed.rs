//! Speeds against those of real roads.

use std::ops::Range;

use super::{Check, Sample};
use crate::notes::Notes;
use crate::options::Format;
use crate::problem::{Place, Result};
use crate::roads::{Link, Roads};

/// Where the median speed of any network lies, from an old town to a motorway.
pub const USUAL_KPH: Range<f64> = 8.0..145.0;
const POSSIBLE_KPH: Range<f64> = 1.0..250.0;

/// The speed to expect where the median link is this long: about 35 km/h at 150 m, and 80 km/h at 10 km.
pub fn expected_kph(length_m: f64) -> f64 {
    50.0 * libm::pow(length_m / 1000.0, 0.2)
}

/// Real networks come within this factor of the expected speed.
const LARGEST_MISFIT: f64 = 3.0;

pub fn check(roads: &Roads, format: Format, place: Place, notes: &mut Notes) -> Result<()> {
    let kph = |link: &Link| link.length_m / link.free_flow_s * 3.6;
    let lengths = Sample::of(roads.without_connectors().map(|link| link.length_m));
    let Some((speeds, lengths)) = Sample::of(roads.without_connectors().map(kph)).zip(lengths) else {
        return Ok(());
    };
    let (speed, length_m) = (speeds.median(), lengths.median());
    let problem = format!("the median road is {length_m:.0} m long, and has a speed of {speed:.1} km/h");
    if !USUAL_KPH.contains(&speed) {
        let fix = match format {
            Format::Tntp => {
                "find out the units of the times and lengths, and give --time-unit and --length-unit"
            }
            Format::Gmns | Format::Matsim => "find out the unit of the speeds, and give it as --speed-unit",
            Format::Osm => "correct the map's speed limits",
        };
        return notes.doubt(Check::Speeds, place.error(problem, fix));
    }
    // Only where speeds are worked out from two units can a wrong one hide in the usual range.
    if format == Format::Tntp && speed > LARGEST_MISFIT * expected_kph(length_m) {
        notes.guess(format!(
            "the units are taken to be right, although {problem} (--time-unit, --length-unit)"
        ));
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
