//! A bell curve whose integral is exact in integers: that of the sum of four uniform numbers. It is within
//! 4% of the normal curve's peak everywhere, and ends 3.5 standard deviations out.

use crate::synthetic_city::fraction;

/// The whole of a distribution, as a fixed-point fraction.
pub const WHOLE_BITS: u32 = 30;
/// The mean distance of a draw from the centre, in standard deviations.
pub const MEAN_DEVIATION: f64 = 0.808;
const SQRT_3: f64 = 1.732_050_807_568_877_2;
/// Positions are kept in sixteenths of a block.
const STEPS: i64 = 16;

/// A draw with mean 0 and standard deviation 1.
pub fn draw(roll: u64) -> f64 {
    ((0..4).map(|which| fraction(roll, which)).sum::<f64>() - 2.0) * SQRT_3
}

/// Brings a position back onto `0..=length`, as if between two mirrors.
pub fn reflect(position: f64, length: f64) -> f64 {
    if (0.0..length).contains(&position) {
        return position;
    }
    let folded = libm::fmod(position.abs(), 2.0 * length);
    folded.min(2.0 * length - folded)
}

/// The curve on one axis of the city, with its tails reflected at both edges.
#[derive(Clone, Copy)]
pub struct Bell {
    centre: i64,
    /// The range of each of the four uniform numbers.
    width: i64,
    length: i64,
}

impl Bell {
    /// In blocks. A curve wider than the city is as good as flat, so it is cut to that.
    pub fn new(centre: f64, deviation: f64, length: u32) -> Self {
        let steps = |blocks: f64| (blocks * STEPS as f64 + 0.5) as i64;
        Self {
            centre: steps(reflect(centre, length.into())),
            width: steps(deviation.min(length.into()) * SQRT_3).max(1),
            length: STEPS * i64::from(length),
        }
    }

    /// Whether the curve is above zero anywhere from one coordinate up to another.
    pub fn touches(&self, from: u32, to: u32) -> bool {
        STEPS * i64::from(from) < self.centre + 2 * self.width
            && STEPS * i64::from(to) > self.centre - 2 * self.width
    }

    /// The part of the distribution below a coordinate. It never falls as that rises, and reaches the whole.
    pub fn below(&self, coordinate: u32) -> u64 {
        let position = (STEPS * i64::from(coordinate)).min(self.length);
        let mirrors = if 2 * self.width <= self.length { 0..=1 } else { -2..=3 };
        let folded: i128 = mirrors
            .map(|mirror| 2 * mirror * self.length - self.centre)
            .map(|shift| self.integral(shift + position) - self.integral(shift - position))
            .sum();
        (folded as f64 / self.integral(2 * self.width) as f64 * f64::from(1 << WHOLE_BITS)) as u64
    }

    /// Up to this far from the centre, without reflection, and scaled to keep it whole.
    fn integral(&self, offset: i64) -> i128 {
        let fourth_power = |base: i64| i128::from(base.max(0) * base.max(0)).pow(2);
        let from_end = 2 * self.width - offset.abs();
        let tail = fourth_power(from_end) - 4 * fourth_power(from_end - self.width);
        if offset <= 0 { tail } else { 24 * fourth_power(self.width) - tail }
    }
}
