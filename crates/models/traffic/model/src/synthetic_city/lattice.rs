//! The numbering of intersections, which stand in columns and rows.
//!
//! Numbers run through bands of eight rows, a column at a time, so that 64 in a row make a square. The last
//! band stops short where the numbers run out. A small city has bands of one row.

use tidewarp_model::LpId;

/// A column and a row.
pub type Point = [u32; 2];

/// The compiler does not inline `[0, 1].map`, which made it half the cost of choosing a leg.
#[inline(always)]
pub fn on_both_axes<T>(of_axis: impl Fn(usize) -> T) -> [T; 2] {
    [of_axis(0), of_axis(1)]
}

/// The most columns, and the most rows, so that a point fits in 32 bits.
pub const MAX_SIDE: u32 = 65_000;

/// East, north, west or south, from 0. It also numbers a link among the exits and approaches at its ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Heading(pub u8);

impl Heading {
    pub const ALL: [Self; 4] = [Self(0), Self(1), Self(2), Self(3)];

    /// The way along an axis from one coordinate to another.
    pub fn along(axis: usize, from: u32, to: u32) -> Self {
        Self(axis as u8 + 2 * u8::from(to < from))
    }

    pub fn axis(self) -> usize {
        usize::from(self.0 % 2)
    }

    pub fn reversed(self) -> Self {
        Self(self.0 ^ 2)
    }

    /// The next point this way, which may be far off the map.
    pub fn step(self, mut point: Point) -> Point {
        point[self.axis()] = point[self.axis()].wrapping_add_signed(if self.0 < 2 { 1 } else { -1 });
        point
    }
}

#[derive(Clone, Copy)]
pub struct Lattice {
    pub count: u32,
    pub columns: u32,
    /// The rows that span the whole width. There is one at least.
    pub full_rows: u32,
    band_bits: u32,
    /// Just under `2^64` over the length of a band. Multiplying by it is quicker than dividing.
    band_reciprocal: u64,
}

impl Lattice {
    pub fn new(count: u32, aspect: f64) -> Self {
        let width = (f64::from(count) * aspect).sqrt();
        let band_bits = if width >= 32.0 && f64::from(count) / width >= 32.0 { 3 } else { 0 };
        let columns = (((width / f64::from(1 << band_bits) + 0.5) as u32) << band_bits).clamp(1, count);
        let band_length = columns << band_bits;
        let band_reciprocal = u64::MAX / u64::from(band_length);
        Self { count, columns, full_rows: (count / band_length) << band_bits, band_bits, band_reciprocal }
    }

    /// The width and the mean height, in blocks.
    pub fn size(&self) -> [f64; 2] {
        [self.columns.into(), f64::from(self.count) / f64::from(self.columns)]
    }

    pub fn band_rows(&self) -> u32 {
        1 << self.band_bits
    }

    #[inline]
    pub fn point(&self, number: LpId) -> Point {
        let band = ((u128::from(self.band_reciprocal) * u128::from(u64::from(number) + 1)) >> 64) as u32;
        let place = number - band * (self.columns << self.band_bits);
        [place >> self.band_bits, band << self.band_bits | place & (self.band_rows() - 1)]
    }

    #[inline]
    pub fn number(&self, [x, y]: Point) -> LpId {
        ((y >> self.band_bits) * self.columns + x) << self.band_bits | y & (self.band_rows() - 1)
    }

    #[inline]
    pub fn contains(&self, [x, y]: Point) -> bool {
        x < self.columns && y < self.full_rows + self.band_rows() && self.number([x, y]) < self.count
    }
}
