//! Finding the way without a search.
//!
//! A vehicle carries its destination and the rest of its present leg. It takes local streets to a corner of
//! its district, then arterials and freeways to the nearest corner of its destination's district, and then
//! local streets again. Only a detour to a bridge leads away from the destination.

use tidewarp_model::LpId;

use super::district::{Path, SIDE};
use super::fraction;
use super::lattice::{Heading, Point, on_both_axes};
use super::streets::{BRIDGE_SPACING, FREEWAY_SPACING, Streets, is_freeway};

/// The destination's column and row, and the rest of the present leg.
pub type Route = [u32; 2];

/// A freeway is worth making for if the trip has this many blocks to go in its direction.
const FREEWAY_WORTH_BLOCKS: u32 = 40;

/// A leg is a [`Path`], or has this bit set above a number of steps and their heading.
const STRAIGHT: u32 = 1 << 31;

pub fn route_to([x, y]: Point) -> Route {
    [y << 16 | x, Path::EMPTY.0]
}

pub fn destination([point, _]: Route) -> Point {
    [point & 0xffff, point >> 16]
}

/// There is none at the end of a leg.
#[inline(always)]
pub fn planned_heading([_, leg]: Route) -> Option<Heading> {
    (leg != Path::EMPTY.0).then_some(Path(leg).split_first().0)
}

#[inline(always)]
pub fn next_heading(streets: &Streets, at: LpId, route: &mut Route) -> Option<Heading> {
    let mut leg = route[1];
    if leg == Path::EMPTY.0 {
        leg = next_leg(streets, streets.lattice.point(at), destination(*route))?;
    }
    let (heading, rest) = Path(leg).split_first();
    route[1] = match leg.checked_sub(STRAIGHT) {
        None => rest.0,
        Some(..8) => Path::EMPTY.0,
        Some(_) => leg - 4,
    };
    Some(heading)
}

/// The arterials on each side of a coordinate.
#[derive(Clone, Copy)]
struct Between {
    low: u32,
    /// The same as `low` on an arterial, and where there is none on the high side.
    high: u32,
    /// The last coordinate that local streets reach.
    reach: u32,
}

impl Between {
    #[inline(always)]
    fn around(streets: &Streets, point: Point) -> [Self; 2] {
        on_both_axes(|axis| {
            let line = point[axis] / SIDE * SIDE;
            let low = if axis == 0 { line } else { line.min(streets.last_arterial_row()) };
            let (high, reach) = if point[axis] == low {
                (low, low)
            } else if streets.has_next_arterial(axis, low) {
                (low + SIDE, low + SIDE)
            } else {
                (low, if axis == 0 { low + SIDE - 1 } else { u32::MAX })
            };
            Self { low, high, reach }
        })
    }

    fn all_reach(sides: [Self; 2], point: Point) -> bool {
        (0..2).all(|axis| (sides[axis].low..=sides[axis].reach).contains(&point[axis]))
    }
}

#[cold]
fn next_leg(streets: &Streets, here: Point, goal: Point) -> Option<u32> {
    if here == goal {
        return None;
    }
    let (around_here, around_goal) = (Between::around(streets, here), Between::around(streets, goal));
    if Between::all_reach(around_goal, here) || Between::all_reach(around_here, goal) {
        return Some(local_path(streets, here, goal).0);
    }
    let corner = on_both_axes(|axis| {
        let Between { low, high, .. } = around_here[axis];
        if here[axis] + goal[axis].clamp(low, high) > low + high || goal[axis] >= high { high } else { low }
    });
    if corner != here {
        return Some(local_path(streets, here, corner).0);
    }
    let target = on_both_axes(|axis| here[axis].clamp(around_goal[axis].low, around_goal[axis].high));
    let (axis, stop) = main_road_leg(
        streets,
        here,
        target,
        streets.route_rng.roll_at([here[0] << 16 | here[1], goal[0] << 16 | goal[1]]),
    );
    Some(STRAIGHT | here[axis].abs_diff(stop) << 2 | u32::from(Heading::along(axis, here[axis], stop).0))
}

/// The way between two points of one district, or of one stretch of plain grid at the edge of the city.
fn local_path(streets: &Streets, from: Point, to: Point) -> Path {
    let corner = on_both_axes(|axis| from[axis].min(to[axis]) / SIDE * SIDE);
    if let Some(plan) = streets.plan(corner) {
        let inside = |point: Point| [point[0] - corner[0], point[1] - corner[1]];
        return plan.path(inside(from), inside(to));
    }
    // The way east or west is along the more southern row, because the other may stop short.
    let last_axis_first = if to[1] < from[1] { [0, 1] } else { [1, 0] };
    last_axis_first.into_iter().fold(Path::EMPTY, |path, axis| {
        let heading = Heading::along(axis, from[axis], to[axis]);
        (0..from[axis].abs_diff(to[axis])).fold(path, |path, _| path.preceded_by(heading))
    })
}

/// From one crossing of main roads towards another: the axis to drive along, and where on it to stop.
fn main_road_leg(streets: &Streets, here: Point, target: Point, roll: u64) -> (usize, u32) {
    let distance = on_both_axes(|axis| here[axis].abs_diff(target[axis]));
    // The freeways on the way that run along an axis are named by their coordinate on the other.
    let freeways = |axis: usize| {
        let lines = Lines::between(here[1 - axis], target[1 - axis], FREEWAY_SPACING, FREEWAY_SPACING / 2);
        lines.filter(|_| distance[axis] >= FREEWAY_WORTH_BLOCKS)
    };

    let rivers = streets.rivers_between(here[0], target[0]);
    if !rivers.is_empty() {
        if !here[1].is_multiple_of(BRIDGE_SPACING) {
            return (
                1,
                freeways(0).map_or_else(|| bridge(streets, here[1], target[1], roll), |lines| lines.first),
            );
        }
        let is_past_rivers = |&column: &u32| streets.rivers_between(column, target[0]).is_empty();
        return (0, freeways(1).map(|lines| lines.last).filter(is_past_rivers).unwrap_or(target[0]));
    }

    let riding = |axis: usize| distance[axis] > 0 && is_freeway(here[1 - axis]);
    if let Some(axis) = (0..2).find(|&axis| riding(axis)) {
        let change = freeways(1 - axis).map(|lines| lines.last).filter(|&line| line != here[axis]);
        return (axis, change.unwrap_or(target[axis]));
    }
    let longer = usize::from(distance[1] > distance[0]);
    for axis in [longer, 1 - longer] {
        if let Some(lines) = freeways(axis) {
            return (1 - axis, lines.first);
        }
    }
    let axis = if distance.contains(&0) { longer } else { (roll % 2) as usize };
    (axis, target[axis])
}

/// The row of any bridge on the way, or else of the one that makes the least detour.
fn bridge(streets: &Streets, from: u32, to: u32, roll: u64) -> u32 {
    if let Some(Lines { first, last }) = Lines::between(from, to, BRIDGE_SPACING, 0) {
        let choices = first.abs_diff(last) / BRIDGE_SPACING + 1;
        return first.min(last) + (fraction(roll, 1) * f64::from(choices)) as u32 * BRIDGE_SPACING;
    }
    let nearest = ((from + to) / 2 + BRIDGE_SPACING / 2) / BRIDGE_SPACING;
    nearest.min(streets.last_arterial_row() / BRIDGE_SPACING) * BRIDGE_SPACING
}

/// The first and last of some evenly spaced lines that are met on the way between two coordinates.
struct Lines {
    first: u32,
    last: u32,
}

impl Lines {
    fn between(from: u32, to: u32, spacing: u32, offset: u32) -> Option<Self> {
        let lowest = from.min(to).saturating_sub(offset).next_multiple_of(spacing) + offset;
        let highest = lowest + from.max(to).checked_sub(lowest)? / spacing * spacing;
        let (first, last) = if from <= to { (lowest, highest) } else { (highest, lowest) };
        Some(Self { first, last })
    }
}
