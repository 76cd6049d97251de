//! Settling units by elimination.

use super::Sample;
use crate::caveats::Unit;
use crate::notes::Notes;
use crate::units::LengthUnit;

/// The reason for a unit that no evidence has settled.
pub const MOST_USUAL: &str = "that is the most usual unit, and nothing rules it out";

/// The pairs of a unit of length and another unit, of speed or of time, that no evidence has ruled out.
pub struct Readings<Other> {
    /// Never empty, and the most usual first.
    left: Vec<(LengthUnit, Other)>,
    /// Why only one unit of length is left, and only one of the other kind, in words that follow "because".
    settled_by: [Option<&'static str>; 2],
}

impl<Other: Copy + PartialEq> Readings<Other> {
    /// Every pair, but for what the user's options rule out.
    pub fn new(length: Option<LengthUnit>, other: Option<Other>, others: &[Other]) -> Self {
        use LengthUnit::{Feet, Kilometres, Metres, Miles};
        let lengths = length.map_or(vec![Kilometres, Miles, Metres, Feet], |unit| vec![unit]);
        let others = other.map_or(others.into(), |unit| vec![unit]);
        let left = lengths.into_iter().flat_map(|length| others.iter().map(move |&other| (length, other)));
        Self { left: left.collect(), settled_by: [None; 2] }
    }

    /// Keeps the readings that fit some evidence. If none does, then it contradicts the stronger evidence
    /// that came before, so it is ignored and this is false.
    pub fn keep(&mut self, evidence: &'static str, fits: impl Fn(LengthUnit, Other) -> bool) -> bool {
        if !self.left.iter().any(|&(length, other)| fits(length, other)) {
            return false;
        }
        let before = self.settled();
        self.left.retain(|&(length, other)| fits(length, other));
        for (unit, settled) in self.settled().into_iter().enumerate() {
            if settled && !before[unit] {
                self.settled_by[unit] = Some(evidence);
            }
        }
        true
    }

    /// Rules out the units in which most links would be shorter or longer than roads are.
    pub fn keep_usual_lengths(&mut self, lengths: &Sample) {
        // A sketch of a corridor may well be made of a few very long links.
        let longest_m = if lengths.len() < 50 { 100_000.0 } else { 30_000.0 };
        let usual = |unit: LengthUnit, _| (10.0..longest_m).contains(&(lengths.median() * unit.metres()));
        self.keep("in any other unit the median link would be too short or too long for a road", usual);
    }

    /// Whether only one unit of length is left, and whether only one of the other kind.
    pub fn settled(&self) -> [bool; 2] {
        let (length, other) = self.first();
        [self.left.iter().all(|left| left.0 == length), self.left.iter().all(|left| left.1 == other)]
    }

    pub fn first(&self) -> (LengthUnit, Other) {
        self.left[0]
    }

    /// Keeps the one reading that scores least.
    pub fn keep_best(&mut self, evidence: &'static str, misfit: impl Fn(LengthUnit, Other) -> f64) {
        let best = self.left.iter().copied().min_by(|a, b| misfit(a.0, a.1).total_cmp(&misfit(b.0, b.1)));
        self.keep(evidence, |length, other| Some((length, other)) == best);
    }

    /// Notes as a guess each unit that matters and that neither the user nor the files gave. `other` is what the
    /// other unit measures.
    pub fn explain(
        &self,
        stated: (Option<LengthUnit>, Option<Other>),
        other: (&str, Unit),
        name: impl Fn(Other) -> String,
        matters: [bool; 2],
        notes: &mut Notes,
    ) {
        let units = [
            (("lengths", Unit::Length), self.first().0.name(), stated.0.map(LengthUnit::name)),
            (other, name(self.first().1), stated.1.map(&name)),
        ];
        for (at, ((what, unit), chosen, stated)) in units.into_iter().enumerate() {
            if let Some(reason) =
                self.settled_by[at].filter(|_| matters[at] && stated.as_ref() != Some(&chosen))
            {
                let files = stated.unwrap_or_else(|| "no unit".into());
                let text = format!("{what} are read as {chosen}, because {reason}; the files state {files}");
                notes.guess_unit(unit, &chosen, text);
            }
        }
    }
}
