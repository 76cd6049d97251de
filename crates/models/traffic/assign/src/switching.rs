//! Which trips move to their fastest routes. If all did, the jams would only move with them.

use serde::{Deserialize, Serialize};

/// Steps are in these parts of one, so that every machine computes the same.
pub const WHOLE_STEP: u32 = 1024;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Rule {
    /// A trip's chance is the step times the share of its time that it would save.
    Saving,
    /// The method of successive averages: every trip's chance is the step, which is `1 / (iteration + 1)`.
    Msa,
}

impl Rule {
    pub const NAMES: [(&str, Self); 2] = [("saving", Self::Saving), ("msa", Self::Msa)];

    pub fn name(self) -> &'static str {
        Self::NAMES[self as usize].0
    }

    /// The share of its time, in 2^32nds, that a trip with this roll must save to switch. `None` if no saving
    /// would do. Knowing it before the search is what makes most searches end at the origin.
    pub(crate) fn least_saving(self, step: u32, roll: u32) -> Option<u32> {
        let share = (u64::from(roll) * u64::from(WHOLE_STEP)).checked_div(step.into())?;
        u32::try_from(share).ok().map(|share| if self == Self::Saving { share } else { 0 })
    }
}
