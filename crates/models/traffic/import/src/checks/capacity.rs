//! Capacities against lanes, and against the curves that go with them.

use super::{Check, Sample};
use crate::problem::{Notes, Place, Result};
use crate::roads::{Curve, LANE_CAPACITY, Roads};

/// No lane carries more vehicles an hour.
pub const MOST_FOR_A_LANE: f64 = 2700.0;
/// For a link that is never to hold anything up.
const UNLIMITED: f64 = 100_000.0;
const LEAST_MEDIAN: f64 = 100.0;
const LARGEST_MEDIAN: f64 = 15_000.0;

/// Makes the capacities of a static model fit for queues, which cannot take them as mere constants of a curve.
pub fn repair(roads: &mut Roads, scale: f64, notes: &mut Notes) {
    let has_curves = roads.links.iter().any(|link| link.curve.rises());
    let [mut unfolded, mut unlimited, mut flat, mut widened] = [0; 4];
    for link in &mut roads.links {
        let Curve { b, power } = link.curve;
        let is_connector = roads.nodes[link.from].centroid || roads.nodes[link.to].centroid;
        let is_nominal = link.capacity == 1.0;
        if link.curve.rises() && is_nominal && b < 0.1 {
            // The same curve, written for the volume at which the time doubles.
            link.capacity = libm::pow(b, -1.0 / power).min(UNLIMITED);
            link.curve.b = b * libm::pow(link.capacity, power);
            unfolded += 1;
        } else if !link.curve.rises() {
            if has_curves && (is_nominal || is_connector) {
                unlimited += usize::from(link.capacity < UNLIMITED);
                link.capacity = link.capacity.max(UNLIMITED);
                link.free_flow_s *= 1.0 + b;
            } else {
                flat += 1;
            }
            link.curve = Curve::USUAL;
        }
        link.capacity *= scale;
        if link.capacity > link.lanes * MOST_FOR_A_LANE {
            link.lanes = (link.capacity / LANE_CAPACITY).round();
            widened += usize::from(!is_nominal && !is_connector);
        }
    }
    let repairs = [
        (unfolded, "links with a capacity of 1, given the volume at which B and the power double their time"),
        (unlimited, "links whose B or power is 0, given no limit of capacity"),
        (flat, "roads whose B or power is 0, which keep their capacity and are routed by the usual curve"),
        (widened, "roads with more capacity than their lanes can have, given a lane for each 1800 an hour"),
    ];
    for (count, repair) in repairs.into_iter().filter(|(count, _)| *count > 0) {
        notes.remark(format!("{repair}: {count}"));
    }
}

pub fn check(roads: &Roads, place: Place, notes: &mut Notes) -> Result<()> {
    let capacities = Sample::of(roads.without_connectors().map(|link| link.capacity));
    let Some(median) = capacities.map(|sample| sample.median()) else { return Ok(()) };
    let problem = format!("the median road carries {median:.0} vehicles an hour");
    if median < LEAST_MEDIAN {
        let fix = "give --capacity-scale, to turn the capacities into vehicles an hour";
        return notes.doubt(Check::Capacities, place.error(problem, fix));
    }
    if median > LARGEST_MEDIAN {
        notes.remark(format!(
            "{problem}, so capacities may be for a longer time (--capacity-scale, --period)"
        ));
    }
    Ok(())
}
