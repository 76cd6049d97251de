//! Whether a point is inside a polygon.

use crate::roads::{Point, bounds};

/// The rings of one polygon or several. A ring within another is a hole.
pub struct Outline {
    rings: Vec<Vec<Point>>,
    /// Its south-west and north-east corners.
    pub bounds: [Point; 2],
}

impl Outline {
    pub fn new(rings: Vec<Vec<Point>>) -> Self {
        Self { bounds: bounds(rings.iter().flatten().copied()), rings }
    }

    /// A ray from a point inside crosses an odd number of sides.
    pub fn encloses(&self, [x, y]: Point) -> bool {
        let crosses = |&(&[ax, ay], &[bx, by]): &(&Point, &Point)| {
            (ay > y) != (by > y) && x < ax + (y - ay) * (bx - ax) / (by - ay)
        };
        let (sides, [low, high]) =
            (self.rings.iter().flat_map(|ring| ring.iter().zip(ring.iter().cycle().skip(1))), self.bounds);
        (low[0]..=high[0]).contains(&x)
            && (low[1]..=high[1]).contains(&y)
            && sides.filter(crosses).count() % 2 == 1
    }
}
