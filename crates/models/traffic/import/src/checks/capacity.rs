//! Capacities against lanes, and against the curves that go with them.

use std::collections::HashSet;

use super::{Check, Sample};
use crate::caveats::Unit;
use crate::notes::Notes;
use crate::options::{CapacityPer, Format, Options};
use crate::problem::{Place, Result};
use crate::roads::{Curve, LANE_CAPACITY, Roads};

/// No lane carries more vehicles an hour.
const MOST_FOR_A_LANE: f64 = 2700.0;
/// For a link that is never to hold anything up.
pub const UNLIMITED: f64 = 100_000.0;
const LEAST_MEDIAN: f64 = 100.0;
/// Five lanes.
const LARGEST_MEDIAN: f64 = 9000.0;
/// Sixteen lanes. A few links that have more may be mistakes, but one in fifty is a freeway with the capacity of a day.
const WIDEST_ROAD: f64 = 29_000.0;
/// A sketch of fewer links may well give them capacities that are meant never to bind.
const FEW_LINKS: usize = 30;
const SCALE_FIX: &str = "find out what unit the capacities are in, and give the --capacity-scale that makes them \
                         vehicles an hour";

/// Makes the capacities of a static model fit for queues, which cannot take them as mere constants of a curve.
pub fn repair(roads: &mut Roads, scale: Option<f64>, notes: &mut Notes) {
    let has_curves = roads.links.iter().any(|link| link.curve.rises());
    let [mut unfolded, mut unlimited, mut flat, mut widened] = [0; 4];
    let no_limit = UNLIMITED / scale.unwrap_or(1.0);
    for link in &mut roads.links {
        let Curve { b, power } = link.curve;
        let is_connector = roads.nodes[link.from].centroid || roads.nodes[link.to].centroid;
        let is_nominal = link.capacity == 1.0;
        if link.curve.rises() && is_nominal && b < 0.1 {
            // The same curve, written for the volume at which the time doubles.
            link.capacity = libm::pow(b, -1.0 / power).min(no_limit);
            link.curve.b = b * libm::pow(link.capacity, power);
            unfolded += 1;
        } else if !link.curve.rises() {
            if has_curves && (is_nominal || is_connector) {
                unlimited += usize::from(link.capacity < no_limit);
                link.capacity = link.capacity.max(no_limit);
                link.free_flow_s *= 1.0 + b;
            } else {
                flat += 1;
            }
            link.curve = Curve::USUAL;
        }
        link.capacity *= scale.unwrap_or(1.0);
        if link.capacity > link.lanes * MOST_FOR_A_LANE {
            link.lanes = (link.capacity / LANE_CAPACITY).round();
            widened += usize::from(!is_nominal && !is_connector);
        }
    }
    if unfolded > 0 {
        let text = format!(
            "{unfolded} links have a capacity of 1, so each gets the volume at which its B and power double its time"
        );
        match scale {
            Some(_) => notes.guess(text),
            None => notes.guess_unit(Unit::CapacityScale, "1", text),
        }
    }
    let repairs = [
        (unlimited, "links whose B or power is 0, given no limit of capacity"),
        (flat, "roads whose B or power is 0, which keep their capacity and are routed by the usual curve"),
        (widened, "roads with more capacity than their lanes can have, given a lane for each 1800 an hour"),
    ];
    for (count, repair) in repairs.into_iter().filter(|(count, _)| *count > 0) {
        notes.guess(format!("{repair}: {count}"));
    }
}

/// Whether links of several lanes, given as their capacities and lanes, have capacities that are for one lane or
/// for all. `None` if there are no such links, so that it makes no difference.
pub fn likely_per(
    links: impl Iterator<Item = (f64, f64)>,
    scale: Option<f64>,
    place: &Place,
    notes: &mut Notes,
) -> Result<Option<CapacityPer>> {
    let wide = Vec::from_iter(links.filter(|&(_, lanes)| lanes > 1.0));
    let most = MOST_FOR_A_LANE / scale.unwrap_or(1.0);
    let too_large = wide.iter().filter(|&&(capacity, _)| capacity > most).count();
    let even_when_shared = wide.iter().filter(|&&(capacity, lanes)| capacity > most * lanes).count();
    if 2 * even_when_shared > wide.len() {
        let problem = "most capacities are more than all of a link's lanes can carry in an hour";
        notes.doubt(Check::Capacities, place.clone().error(problem, SCALE_FIX))?;
    }
    let per =
        if 5 * (too_large - even_when_shared) > wide.len() { CapacityPer::Link } else { CapacityPer::Lane };
    Ok((!wide.is_empty()).then_some(per))
}

/// Whether nearly every link of several lanes has that many times the capacity of some link of one.
pub fn grow_with_lanes(links: impl Iterator<Item = (f64, f64)>) -> bool {
    let (wide, narrow): (Vec<_>, Vec<_>) = links.partition(|&(_, lanes)| lanes > 1.0);
    let of_a_lane = |&(capacity, lanes): &(f64, f64)| (capacity / lanes).round() as u64;
    let known: HashSet<u64> = narrow.iter().map(of_a_lane).collect();
    let in_step = wide.iter().filter(|link| known.contains(&of_a_lane(link))).count();
    10 * in_step > 9 * wide.len()
}

pub fn note_guess(per: CapacityPer, notes: &mut Notes) {
    let (name, text) = match per {
        CapacityPer::Lane => {
            ("lane", "capacities are read as one lane's, since few are too large for a lane")
        }
        CapacityPer::Link => {
            ("link", "capacities are read as the whole link's, since many are too large for a lane")
        }
    };
    notes.guess_unit(Unit::CapacityPer, name, text);
}

/// Dead ends are connectors by another name, and a figure such as 99999 stands for no limit.
fn vast_roads(roads: &Roads) -> usize {
    let (mut neighbour, mut leads_on) = (vec![None; roads.nodes.len()], vec![false; roads.nodes.len()]);
    for [node, other] in roads.links.iter().flat_map(|link| [[link.from, link.to], [link.to, link.from]]) {
        leads_on[node] |= *neighbour[node].get_or_insert(other) != other;
    }
    let is_vast = |capacity: f64| {
        (WIDEST_ROAD..UNLIMITED - 1.0).contains(&capacity)
            || (UNLIMITED + 1.0..1.9 * UNLIMITED).contains(&capacity)
    };
    roads
        .without_connectors()
        .filter(|link| leads_on[link.from] && leads_on[link.to] && is_vast(link.capacity))
        .count()
}

pub fn check(roads: &Roads, options: &Options, place: Place, notes: &mut Notes) -> Result<()> {
    let Some(capacities) = Sample::of(roads.without_connectors().map(|link| link.capacity)) else {
        return Ok(());
    };
    let median = capacities.median();
    let problem = format!("the median road carries {median:.0} vehicles an hour");
    if median < LEAST_MEDIAN {
        return notes.doubt(Check::Capacities, place.error(problem, SCALE_FIX));
    }
    // The other formats state the time that a capacity is for.
    if !matches!(options.format, Format::Gmns | Format::Tntp) {
        return Ok(());
    }
    let vast = vast_roads(roads);
    if median > LARGEST_MEDIAN || (median > MOST_FOR_A_LANE && 50 * vast >= capacities.len()) {
        let problem = format!("{problem}, and {vast} carry over {WIDEST_ROAD}");
        if capacities.len() >= FEW_LINKS {
            let fix =
                format!("{SCALE_FIX}: for those of a day, that is the peak hour's share, often 0.08 to 0.1");
            return notes.doubt(Check::Capacities, place.error(problem, fix));
        } else if options.capacity_scale.is_none() {
            notes.guess_unit(
                Unit::CapacityScale,
                "1",
                format!("capacities are read as vehicles an hour, although {problem}"),
            );
        }
    }
    Ok(())
}
