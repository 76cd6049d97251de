//! The local streets inside a square of arterials. Every district is built to one of a few plans, so the
//! best ways through each plan can be worked out in advance.

use super::lattice::{Heading, Point};
use super::{KeyedRng, fraction};

/// The blocks along a district's side, which is the spacing of the arterials.
pub const SIDE: u32 = 4;
/// A district's intersections, with those on all four arterials.
const PLACES: usize = ((SIDE + 1) * (SIDE + 1)) as usize;

const ONE_WAY_STREETS: f64 = 0.25;
const MISSING_BLOCKS: f64 = 0.15;
/// In proportion to the times to drive a block.
const ARTERIAL_COST: u16 = 2;
const LOCAL_COST: u16 = 3;
const NO_WAY: u16 = 1000;

/// Up to 15 headings of two bits each, the first lowest, under a leading one.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Path(pub u32);

impl Path {
    pub const EMPTY: Self = Self(1);
    const MOST_STEPS: u32 = 15;

    pub fn steps(self) -> u32 {
        self.0.ilog2() / 2
    }

    pub fn preceded_by(self, heading: Heading) -> Self {
        Self(self.0 << 2 | u32::from(heading.0))
    }

    pub fn split_first(self) -> (Heading, Self) {
        (Heading(self.0 as u8 % 4), Self(self.0 >> 2))
    }
}

/// Points are counted from the district's south-west corner.
pub struct Plan {
    /// For each place, a bit for each heading that has a link.
    exits: [u8; PLACES],
    /// By destination, two bits for the heading to take at each place. Whole paths would not stay in the cache.
    headings: [u64; PLACES],
}

impl Plan {
    /// Draws streets until every place can reach every other.
    pub fn draw(rng: KeyedRng) -> Self {
        let attempt = |attempt| Self::with_paths(draw_streets(KeyedRng(rng.roll(attempt))));
        (0..).find_map(attempt).expect("the attempts never end")
    }

    pub fn has_link(&self, from: Point, heading: Heading) -> bool {
        self.exits[place(from)] >> heading.0 & 1 == 1
    }

    pub fn path(&self, from: Point, to: Point) -> Path {
        const STEPS: [isize; 4] = [1, SIDE as isize + 1, -1, -(SIDE as isize) - 1];
        let (mut here, mut path, mut bits) = (place(from), 0, 0);
        while here != place(to) {
            let heading = (self.headings[place(to)] >> (2 * here)) as u32 % 4;
            (here, path, bits) =
                (here.wrapping_add_signed(STEPS[heading as usize]), path | heading << bits, bits + 2);
        }
        Path(path | 1 << bits)
    }

    /// Bellman-Ford, backwards from each destination.
    fn with_paths(exits: [u8; PLACES]) -> Option<Self> {
        let mut plan = Self { exits, headings: [0; PLACES] };
        let link = |(from, heading): (Point, Heading)| {
            let cost = if is_arterial(from, heading) { ARTERIAL_COST } else { LOCAL_COST };
            (place(from), place(heading.step(from)), heading, cost)
        };
        let links: Vec<_> =
            segments().filter(|&(from, heading)| plan.has_link(from, heading)).map(link).collect();
        for (destination, headings) in plan.headings.iter_mut().enumerate() {
            let mut paths = [Path::EMPTY; PLACES];
            let (mut costs, mut improved) = ([NO_WAY; PLACES], true);
            costs[destination] = 0;
            while std::mem::take(&mut improved) {
                for &(from, to, heading, cost) in &links {
                    if costs[to] + cost < costs[from] && paths[to].steps() < Path::MOST_STEPS {
                        (costs[from], paths[from], improved) =
                            (costs[to] + cost, paths[to].preceded_by(heading), true);
                    }
                }
            }
            if costs.contains(&NO_WAY) {
                return None;
            }
            *headings = paths.iter().rfold(0, |all, path| all << 2 | u64::from(path.split_first().0.0));
        }
        Some(plan)
    }
}

fn draw_streets(rng: KeyedRng) -> [u8; PLACES] {
    let mut exits = [0; PLACES];
    for (from, heading) in segments() {
        let (axis, to) = (heading.axis(), heading.step(from));
        let street = rng.roll_at([axis as u32, from[1 - axis]]);
        let is_wrong_way =
            fraction(street, 0) < ONE_WAY_STREETS && (fraction(street, 1) < 0.5) == (from < to);
        let is_missing = fraction(KeyedRng(street).roll_at(from.min(to)), 0) < MISSING_BLOCKS;
        if is_arterial(from, heading) || !(is_wrong_way || is_missing) {
            exits[place(from)] |= 1 << heading.0;
        }
    }
    exits
}

/// Every step that stays inside a district.
fn segments() -> impl Iterator<Item = (Point, Heading)> {
    let points = (0..=SIDE).flat_map(|y| (0..=SIDE).map(move |x| [x, y]));
    let steps = points.flat_map(|point| Heading::ALL.map(|heading| (point, heading)));
    steps.filter(|(point, heading)| heading.step(*point).iter().all(|&coordinate| coordinate <= SIDE))
}

pub fn is_arterial(from: Point, heading: Heading) -> bool {
    from[1 - heading.axis()].is_multiple_of(SIDE)
}

fn place([x, y]: Point) -> usize {
    (y * (SIDE + 1) + x) as usize
}
