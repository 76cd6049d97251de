//! What the name of a coordinate system says of its unit.

use crate::roads::Point;

/// Whether these positions are longitudes and latitudes. There are hundreds of such systems, under any name, so the
/// positions decide wherever the code does not: on a projected map, they would all lie within a stone's throw.
pub fn is_in_degrees(crs: &str, mut positions: impl Iterator<Item = Point> + Clone) -> bool {
    let in_range = || positions.clone().all(|[x, y]| (-180.0..=360.0).contains(&x) && y.abs() <= 90.0);
    match epsg_code(crs) {
        Some(4326 | 4269 | 4258) => true,
        None if crs == "OGC:CRS84" => true,
        Some(2000..3800 | 20_000..33_000) => false,
        Some(4000..5000) => in_range(),
        _ => in_range() && positions.any(|[x, y]| x.fract() != 0.0 || y.fract() != 0.0),
    }
}

/// Whether it is one of the common systems of UTM zones.
pub fn is_in_metres(crs: &str) -> bool {
    matches!(epsg_code(crs), Some(25_828..=25_838 | 26_901..=26_923 | 32_601..=32_660 | 32_701..=32_760))
}

fn epsg_code(crs: &str) -> Option<u32> {
    crs.strip_prefix("EPSG:")?.parse().ok()
}
