//! Which links exist, where they lie and what they carry.

use std::ops::Range;

use tidewarp_model::{LpSet, ScenarioError, Setting, Time};

use super::district::{Plan, SIDE, is_arterial};
use super::lattice::{Heading, Lattice, MAX_SIDE, Point};
use super::{KeyedRng, fraction};
use crate::{Link, RoadClass, Signal};

/// Columns and rows from one freeway to the next. The first lies half as far from the edge.
pub const FREEWAY_SPACING: u32 = 64;
/// Rows from one bridge to the next, from row 0. Every freeway has one.
pub const BRIDGE_SPACING: u32 = 16;
/// Main roads are wider for this many blocks on each side of a river, where traffic makes for the bridges.
const RIVERSIDE_BLOCKS: u32 = 48;
/// Parking and pedestrians slow the arterials within this part of the width and height of the city's middle.
const INNER_CITY_RADIUS: f64 = 0.13;
const PLANS: usize = 32;

const MEAN_BLOCK_M: f64 = 210.0;
const BLOCK_M: Range<f64> = 130.0..290.0;
const SHORT_BLOCK_M: Range<f64> = 8.0..29.0;
const JITTER_M: Range<f64> = -15.0..15.0;

#[derive(Clone, Copy)]
struct Road {
    class: RoadClass,
    lanes: u32,
    km_an_hour: f32,
    /// Vehicles an hour in one lane, while the light is green.
    lane_capacity: u32,
}

const LOCAL: Road = Road { class: RoadClass::Local, lanes: 1, km_an_hour: 40.0, lane_capacity: 1200 };
const ARTERIAL: Road = Road { class: RoadClass::Arterial, lanes: 2, km_an_hour: 60.0, lane_capacity: 1900 };
const FREEWAY: Road = Road { class: RoadClass::Freeway, lanes: 5, km_an_hour: 90.0, lane_capacity: 2100 };
const INNER_ARTERIAL: Road = Road { lane_capacity: 1050, ..ARTERIAL };
const RIVERSIDE_ARTERIAL: Road = Road { lanes: 3, ..ARTERIAL };
const BRIDGE_ARTERIAL: Road = Road { lanes: 6, ..ARTERIAL };
const BRIDGE_FREEWAY: Road = Road { lanes: 7, ..FREEWAY };

impl Road {
    fn free_flow_ms(&self, length_m: f32) -> u32 {
        (length_m * 3600.0 / self.km_an_hour) as u32
    }
}

pub struct Streets {
    pub lattice: Lattice,
    /// The column on each river's east bank, which is an arterial. In order.
    rivers: Vec<u32>,
    plans: Vec<Plan>,
    short_links: f64,
    plan_rng: KeyedRng,
    gap_rng: KeyedRng,
    quad_rng: KeyedRng,
    signal_rng: KeyedRng,
    pub route_rng: KeyedRng,
}

impl Streets {
    pub fn read(city: &Setting, seed: u64) -> Result<Self, ScenarioError> {
        let count = city.get("intersections").integer(4..=1_000_000_000)?;
        let aspect = city.get("aspect").or(1.0);
        let lattice = Lattice::new(count, aspect.number(0.001..=1000.0)?);
        if lattice.columns.max(lattice.full_rows) > MAX_SIDE {
            return Err(aspect.error(format!("expected a city of at most {MAX_SIDE} blocks on each side")));
        }
        let plan_rng = KeyedRng::new(seed, "plans");
        Ok(Self {
            lattice,
            short_links: city.get("short_links").or(0.05).number(0.0..=0.5)?,
            rivers: rivers(city.get("rivers").or(0).integer(0..=1000)?, lattice.columns),
            plans: (0..PLANS).map(|plan| Plan::draw(KeyedRng(plan_rng.roll(!plan as u64)))).collect(),
            plan_rng,
            gap_rng: KeyedRng::new(seed, "gaps"),
            quad_rng: KeyedRng::new(seed, "quads"),
            signal_rng: KeyedRng::new(seed, "signals"),
            route_rng: KeyedRng::new(seed, "routes"),
        })
    }

    pub fn size_m(&self) -> [f64; 2] {
        self.lattice.size().map(|blocks| blocks * MEAN_BLOCK_M)
    }

    pub fn least_delay_ms(&self) -> Time {
        match self.short_links > 0.0 {
            true => FREEWAY.free_flow_ms(SHORT_BLOCK_M.start as f32).into(),
            false => least_delay_between_quads_ms(),
        }
    }

    /// Intersections stand in quads of two by two. A quad's width depends on its column and its height on
    /// its row, unless it is squeezed, which makes two of the eight streets for each quad short.
    pub fn location(&self, point: Point) -> [f64; 2] {
        // Quads start at odd coordinates.
        let quad = point.map(|coordinate| coordinate.div_ceil(2));
        let roll = self.quad_rng.roll_at(quad);
        [0, 1].map(|axis| {
            let squeeze = fraction(roll, axis) / (2.0 * self.short_links);
            let gap = if squeeze < 1.0 {
                between(SHORT_BLOCK_M, squeeze)
            } else {
                between(BLOCK_M, fraction(self.gap_rng.roll(quad[axis].into()), axis))
            };
            let middle =
                f64::from(2 * quad[axis]) * MEAN_BLOCK_M + between(JITTER_M, fraction(roll, 2 + axis));
            if point[axis] % 2 == 1 { middle - gap / 2.0 } else { middle + gap / 2.0 }
        })
    }

    /// The east banks of the rivers between two columns.
    pub fn rivers_between(&self, one: u32, other: u32) -> &[u32] {
        let west_of = |column: u32| self.rivers.partition_point(|&bank| bank <= column);
        &self.rivers[west_of(one.min(other))..west_of(one.max(other))]
    }

    /// The last arterial row that spans the city. The rows north of it have no districts.
    pub fn last_arterial_row(&self) -> u32 {
        (self.lattice.full_rows - 1) / SIDE * SIDE
    }

    /// Whether an arterial follows the one at `line` on an axis, with no river or edge of the city between.
    pub fn has_next_arterial(&self, axis: usize, line: u32) -> bool {
        let next = line + SIDE;
        match axis {
            0 => next < self.lattice.columns && self.rivers.binary_search(&next).is_err(),
            _ => next < self.lattice.full_rows,
        }
    }

    /// The plan of the district with this south-west corner. Where one of the four arterials is lacking
    /// there is no district, and all streets are there and two-way.
    pub fn plan(&self, corner: Point) -> Option<&Plan> {
        let is_enclosed = self.has_next_arterial(0, corner[0]) && self.has_next_arterial(1, corner[1]);
        is_enclosed.then(|| &self.plans[self.plan_rng.roll_at(corner) as usize % PLANS])
    }

    pub fn links(&self, lps: &LpSet) -> Vec<Link> {
        let mut links = Vec::with_capacity(5 * lps.len());
        for lp in lps.iter() {
            let here = self.lattice.point(lp);
            let location = self.location(here);
            for heading in Heading::ALL {
                let there = heading.step(here);
                // A street with both ends in the set is seen from its west or south end only.
                if !self.lattice.contains(there) || (there < here && lps.contains(self.lattice.number(there)))
                {
                    continue;
                }
                let other = self.location(there);
                let (east, north) = (other[0] - location[0], other[1] - location[1]);
                let length_m = (east * east + north * north).sqrt() as f32;
                links.extend(self.link(here, heading, length_m));
                links.extend(self.link(there, heading.reversed(), length_m));
            }
        }
        links
    }

    fn link(&self, from: Point, heading: Heading, length_m: f32) -> Option<Link> {
        let (road, end) = (self.road(from, heading)?, heading.step(from));
        let to = self.lattice.number(end);
        Some(Link {
            id: 4 * to + u32::from(heading.0),
            from: self.lattice.number(from),
            to,
            exit: heading.0.into(),
            approach: heading.0.into(),
            class: road.class,
            length_m,
            lanes: road.lanes as f32,
            free_flow_ms: road.free_flow_ms(length_m),
            wave_ms: Link::wave_ms_for(length_m),
            headway_ms: 3_600_000 / (road.lanes * road.lane_capacity),
            storage: Link::storage_for(length_m, road.lanes as f32),
            signal: self.signal(end, heading),
        })
    }

    fn road(&self, from: Point, heading: Heading) -> Option<Road> {
        let to = heading.step(from);
        let is_bridge_row = heading.axis() == 0 && from[1].is_multiple_of(BRIDGE_SPACING);
        if !is_bridge_row && !self.rivers_between(from[0], to[0]).is_empty() {
            return None;
        }
        if is_arterial(from, heading) {
            return Some(self.main_road(from.min(to), is_freeway(from[1 - heading.axis()]), is_bridge_row));
        }
        let corner = from.min(to).map(|coordinate| coordinate / SIDE * SIDE);
        let inside = [from[0] - corner[0], from[1] - corner[1]];
        self.plan(corner).is_none_or(|plan| plan.has_link(inside, heading)).then_some(LOCAL)
    }

    fn main_road(&self, [x, y]: Point, is_freeway: bool, is_bridge_row: bool) -> Road {
        let is_riverside =
            !self.rivers_between(x.saturating_sub(RIVERSIDE_BLOCKS), x + RIVERSIDE_BLOCKS).is_empty();
        let [width, height] = self.lattice.size();
        let (east, north) = (f64::from(x) / width - 0.5, f64::from(y) / height - 0.5);
        let is_inner = east * east + north * north < INNER_CITY_RADIUS * INNER_CITY_RADIUS;
        match is_freeway {
            true if is_riverside && is_bridge_row => BRIDGE_FREEWAY,
            true => FREEWAY,
            false if is_riverside && is_bridge_row => BRIDGE_ARTERIAL,
            false if is_inner => INNER_ARTERIAL,
            false if is_riverside => RIVERSIDE_ARTERIAL,
            false => ARTERIAL,
        }
    }

    /// Where two arterials cross, each has half of the cycle, less the time lost in changing over.
    fn signal(&self, at: Point, heading: Heading) -> Option<Signal> {
        const LOST_S: u8 = 3;
        at.iter().all(|&line| line.is_multiple_of(SIDE) && !is_freeway(line)).then(|| {
            let roll = self.signal_rng.roll_at(at);
            let half_s = 30 + (roll % 16) as u8;
            let offset_s = ((roll >> 8) % u64::from(2 * half_s)) as u8 + half_s * heading.axis() as u8;
            Signal { cycle_s: 2 * half_s, offset_s, green_s: half_s - LOST_S }
        })
    }
}

pub fn least_delay_between_quads_ms() -> Time {
    let shortest_m = 2.0 * MEAN_BLOCK_M - BLOCK_M.end - (JITTER_M.end - JITTER_M.start);
    FREEWAY.free_flow_ms(shortest_m as f32).into()
}

pub fn is_freeway(line: u32) -> bool {
    line % FREEWAY_SPACING == FREEWAY_SPACING / 2
}

/// Evenly spaced. A narrow city gets as many as it has room for.
fn rivers(count: u32, columns: u32) -> Vec<u32> {
    let bank = |river: u32| (columns * river / (count + 1) + SIDE / 2) / SIDE * SIDE;
    let mut banks: Vec<u32> = (1..=count).map(bank).filter(|bank| (1..columns).contains(bank)).collect();
    banks.dedup();
    banks
}

fn between(range: Range<f64>, fraction: f64) -> f64 {
    range.start + (range.end - range.start) * fraction
}
