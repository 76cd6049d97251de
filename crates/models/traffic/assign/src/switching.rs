//! Which trips move to their fastest routes. If all did, the jams would only move with them.

use serde::{Deserialize, Serialize};
use tidewarp_model::hash::mix;
use tidewarp_model::{ScenarioError, Setting};

/// Steps are in these parts of one, so that every machine computes the same.
pub const WHOLE_STEP: u32 = 1024;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Rule {
    /// A trip's chance is the step times the share of its time that it would save, if the forecast then admits it.
    Saving,
    /// The method of successive averages: every trip's chance is the step, which is `1 / (iteration + 1)`.
    Msa,
}

impl Rule {
    pub const NAMES: [(&str, Self); 2] = [("saving", Self::Saving), ("msa", Self::Msa)];

    pub fn name(self) -> &'static str {
        Self::NAMES[self as usize].0
    }
}

/// What a replanning and its admission share.
pub struct Switching {
    pub rule: Rule,
    pub step: u32,
    /// Decides, with a trip's number, its roll.
    draw: u64,
    /// How many the admission has.
    pub desks: u32,
    /// They learn of each other from one trip in this many.
    pub witness_one_in: u32,
    /// Whether they also hear the trips that meet a queue but propose nothing, and search for routes themselves.
    pub hears_all: bool,
    /// Whether a vehicle of a sample allows for what it would itself add to a queue.
    pub settles: bool,
    /// The share of the trips, in the parts of a step, that search without a reason to expect a faster route.
    exploring: u32,
}

impl Switching {
    pub fn read(keys: &Setting, seed: u64) -> Result<Self, ScenarioError> {
        Ok(Self {
            rule: keys.get("rule").choice(&Rule::NAMES)?,
            step: keys.get("step").integer(0..=u32::MAX)?,
            draw: mix(mix(seed) ^ keys.get("draw").integer(0..=u64::MAX)?),
            desks: keys.get("desks").integer(1..=1024)?,
            witness_one_in: keys.get("witness_one_in").or(1).integer(1..=u32::MAX)?,
            settles: keys.get("settles").flag()?,
            exploring: keys.get("exploring").or(WHOLE_STEP).integer(0..=WHOLE_STEP)?,
            hears_all: keys.get("hears_all").flag()?,
        })
    }

    pub fn roll(&self, trip: u32) -> u32 {
        mix(self.draw ^ u64::from(trip)) as u32
    }

    pub fn explores(&self, trip: u32) -> bool {
        (mix(self.draw ^ u64::from(trip)) >> u32::BITS) as u32 % WHOLE_STEP < self.exploring
    }

    /// A trip switches to a route that takes less than this. Knowing it before the search is what ends many searches early.
    /// The wait in a [hidden queue](crate::hidden_queues) raises its chance as a saving would, so long as it saves anything.
    pub fn to_beat_ms(&self, trip: u32, own_ms: u32, hidden_ms: u32) -> u32 {
        let share = (u64::from(self.roll(trip)) * u64::from(WHOLE_STEP)).checked_div(self.step.into());
        match share.filter(|share| share >> u32::BITS == 0) {
            None => 0,
            Some(_) if self.rule == Rule::Msa => own_ms,
            Some(share) => {
                own_ms - (((u64::from(own_ms) * share) >> u32::BITS) as u32).saturating_sub(hidden_ms)
            }
        }
    }
}
