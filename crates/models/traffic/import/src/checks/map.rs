//! Lengths against coordinates.

use std::ops::Range;

use clap::ValueEnum;

use super::readings::Readings;
use super::{Check, Sample};
use crate::crs::is_a_drawing;
use crate::notes::Notes;
use crate::problem::{Place, Result};
use crate::roads::{Coordinates, Roads, distance_along};
use crate::units::LengthUnit;

/// A typical link's length over the straight line between its ends. This is narrow enough to tell miles from
/// kilometres.
const WINDING: Range<f64> = 0.85..1.35;
/// If that ratio varies more among the middle half of the links, the map is a diagram and says nothing.
const WIDEST_SPREAD: f64 = 1.5;
/// Fewer links than this can agree by chance.
const ENOUGH_LINKS: usize = 8;

/// What the coordinates say of the unit of length.
pub struct MapScale {
    /// The units in which the lengths match the map.
    fitting: Vec<LengthUnit>,
    /// The median length for each metre of a map in degrees, or for each unit of a flat one.
    ratio: f64,
    weight: Weight,
    /// Whether a coordinate system says that the map is one of real places.
    has_system: bool,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Weight {
    /// Only a few links could be measured, or a flat map is stretched or fits no unit.
    Hint,
    /// The map is flat, and may be a drawing to some scale of its own.
    Likely,
    /// The coordinates are those of real places.
    Proof,
}

impl MapScale {
    /// Compares links, as their ends and their lengths in the file's unit, with the map. This also finds out
    /// whether small coordinates are really degrees.
    pub fn measure(roads: &mut Roads, links: &[([usize; 2], f64)]) -> Option<Self> {
        let scale = Self::as_drawn(roads, links)?;
        if scale.fitting.is_empty() && roads.crs.is_none() && roads.in_degrees() {
            roads.coordinates = Coordinates::Flat;
            match Self::as_drawn(roads, links) {
                Some(flat) => return Some(flat),
                None => roads.coordinates = Coordinates::Unknown,
            }
        }
        Some(scale)
    }

    fn as_drawn(roads: &Roads, links: &[([usize; 2], f64)]) -> Option<Self> {
        use LengthUnit::{Feet, Metres};
        let (degrees, units) = (roads.in_degrees(), LengthUnit::value_variants());
        let ratio = |&(ends, length): &([usize; 2], f64)| {
            let [tail, head] = ends.map(|node| roads.nodes[node].position);
            Some(length / distance_along(&[tail?, head?], degrees))
        };
        let ratios = Sample::of(links.iter().filter_map(ratio))?;
        let far_out =
            roads.nodes.iter().filter_map(|node| node.position).any(|[x, y]| x.abs() + y.abs() > 1e5);
        let has_system = roads.crs.as_deref().is_some_and(|crs| !is_a_drawing(crs));
        let known_m = roads.map_unit_m();
        let in_metres = |units: &[LengthUnit]| Vec::from_iter(units.iter().map(|unit| unit.metres()));
        let map_units_m = match known_m {
            _ if degrees => vec![1.0],
            // Lengths may have been taken from a stretched map as it is.
            Some(metres) => vec![metres, 1.0],
            None if has_system || far_out => in_metres(&[Metres, Feet]),
            None => in_metres(units),
        };
        let fits = |unit: &LengthUnit| {
            map_units_m.iter().any(|map_m| WINDING.contains(&(ratios.median() * unit.metres() / map_m)))
        };
        let fitting: Vec<LengthUnit> = units.iter().copied().filter(fits).collect();
        let is_stretched = known_m.is_some_and(|metres| metres != 1.0);
        let weight = match () {
            _ if ratios.len() < ENOUGH_LINKS || is_stretched || (fitting.is_empty() && !degrees) => {
                Weight::Hint
            }
            _ if degrees || has_system => Weight::Proof,
            _ => Weight::Likely,
        };
        let telling =
            ratios.spread(0.25) < WIDEST_SPREAD && (degrees || known_m.is_some() || !fitting.is_empty());
        telling.then_some(Self { fitting, ratio: ratios.median(), weight, has_system })
    }

    /// Rules out the units that do not fit, if the map's evidence has one of these weights.
    pub fn narrow(&self, weights: &[Weight], readings: &mut Readings<impl Copy + PartialEq>) {
        if weights.contains(&self.weight) {
            readings
                .keep("that fits the distances between the nodes", |unit, _| self.fitting.contains(&unit));
        }
    }

    /// Doubts a unit that does not fit.
    pub fn confirm(&self, unit: LengthUnit, place: Place, notes: &mut Notes) -> Result<()> {
        if self.fitting.contains(&unit) {
            return Ok(());
        }
        if self.weight == Weight::Hint {
            if self.has_system {
                let name = unit.name();
                notes.guess(format!("lengths are taken to be {name}, although they do not then match the coordinates (--length-unit)"));
            }
            return Ok(());
        }
        let (problem, fix) = match self.fitting.first().map(|other| other.name()) {
            Some(other) => (
                format!("lengths are taken to be {}, but match the coordinates as {other}", unit.name()),
                format!("if they are {other}, give --length-unit {other}"),
            ),
            None => (
                format!(
                    "by the coordinates one unit of length is {:.3} m, which is no known unit",
                    1.0 / self.ratio
                ),
                "correct the lengths, the coordinates, or their system (--crs)".into(),
            ),
        };
        notes.doubt(Check::Lengths, place.error(problem, fix))
    }
}
