//! What the name of a coordinate system says of its unit.

use crate::roads::Point;

/// Parts of the names that people give to a drawing, and of those of projected maps.
const DRAWING_NAMES: [&str; 5] = ["local", "cartesian", "planar", "flat", "euclid"];
const PROJECTED_NAMES: [&str; 4] = ["projcs", "projcrs", "utm", "plane"];

/// Whether these positions are longitudes and latitudes. There are hundreds of such systems, under any name, so the
/// positions decide wherever the code does not: on a projected map, they would all lie within a stone's throw.
pub fn is_in_degrees(crs: &str, positions: impl Iterator<Item = Point> + Clone) -> bool {
    let in_range = positions.clone().filter(|[x, y]| (-180.0..=360.0).contains(x) && y.abs() <= 90.0);
    // A node whose place is not known may be at -9999.
    let most_in_range = || 4 * in_range.clone().count() >= 3 * positions.clone().count();
    match epsg_code(crs) {
        Some(4326 | 4269 | 4258) => true,
        None if crs == "OGC:CRS84" => true,
        Some(..3800 | 20_000..33_000) => false,
        Some(4000..5000) => most_in_range(),
        None if is_a_drawing(crs) || holds_any(crs, &PROJECTED_NAMES) => false,
        _ => most_in_range() && in_range.clone().any(|[x, y]| x.fract() != 0.0 || y.fract() != 0.0),
    }
}

/// Whether positions of no stated system are in range, span no more than a country, and are not all round numbers.
/// Those of a town may come with a few strays, as nodes whose place is not known are put at 0 or -9999.
pub fn look_like_degrees(positions: impl Iterator<Item = Point>) -> bool {
    let positions = Vec::from_iter(positions);
    let Some((&first, median)) = positions.first().zip(median(&positions)) else { return false };
    let near = |centre: Point, degrees: f64| {
        positions.iter().filter(move |&&[x, y]| {
            let is_near = (x - centre[0]).abs() < degrees && (y - centre[1]).abs() < degrees;
            is_near && x.abs() <= 180.0 && y.abs() <= 90.0
        })
    };
    [(near(first, 20.0), 4), (near(median, 1.0), 3)].into_iter().any(|(mut near, quarters)| {
        4 * near.clone().count() >= quarters * positions.len() && near.any(|[x, _]| (x * 10.0).fract() != 0.0)
    })
}

pub fn median(positions: &[Point]) -> Option<Point> {
    let along = |axis: usize| {
        let mut values = Vec::from_iter(positions.iter().map(|position| position[axis]));
        *values.select_nth_unstable_by(positions.len() / 2, f64::total_cmp).1
    };
    (!positions.is_empty()).then(|| [0, 1].map(along))
}

/// Whether it only says that the map is flat, so that its unit may be any.
pub fn is_a_drawing(crs: &str) -> bool {
    // The full definition of a real system may hold any word.
    !crs.contains(['[', '+']) && holds_any(crs, &DRAWING_NAMES)
}

fn holds_any(crs: &str, parts: &[&str]) -> bool {
    parts.iter().any(|part| crs.to_lowercase().contains(part))
}

/// Near a place, for the common systems of UTM zones, and for Web Mercator, whose metres the latitude stretches.
pub fn metres_in_a_unit(crs: &str, [east, north]: Point) -> Option<f64> {
    const EARTH_RADIUS_M: f64 = 6_378_137.0;
    match epsg_code(crs)? {
        // A zone has no such large numbers unless they are feet.
        25_828..=25_838 | 26_901..=26_923 | 32_601..=32_660 | 32_701..=32_760 => {
            (east < 1e6 && north < 1e7).then_some(1.0)
        }
        3857 | 900_913 => Some(1.0 / libm::cosh(north / EARTH_RADIUS_M)),
        _ => None,
    }
}

fn epsg_code(crs: &str) -> Option<u32> {
    crs.strip_prefix("EPSG:")?.parse().ok()
}
