//! How the rules of the road change when each vehicle stands for many.
//!
//! Scaling capacity and storage by the share is right on average. But chance bunches a few vehicles far more than it
//! does many, so a sample would queue, fill links and be forced into them where the real traffic flows.
//! `journal/samples.md` has the trials behind each figure.

use crate::{Edition, Link};

/// How many headways of unused capacity a link saves up in a very small sample.
const SAVED_HEADWAYS: f64 = 2.0;
/// How many vehicles in a row may wait a whole headway by chance, and the headways that each further one repays.
const CHANCE_WAITS: u32 = 4;
const REPAID_AT_A_TIME: f64 = 0.5;
/// Besides those that were saved, since a vehicle that leaves at once stands for many that would leave one by one.
const REPAID_HEADWAYS: f64 = SAVED_HEADWAYS + 0.5;
/// How many vehicles a link may refuse by chance, and the share of its places that it may give back after those.
const CHANCE_REFUSALS: u8 = 4;
const MOST_GIVEN_BACK: f64 = 0.4;
/// It waits so many more, until it has repaid. Both at once would hold a vehicle long enough to pass for gridlock.
const REFUSALS_WHILE_REPAYING: u8 = 7;
/// The margin of its hours, in roots of their summed doubts.
const DEVIATIONS: f64 = 1.5;
/// Times in cells have 32 bits, so none may be very long.
const LONGEST_MS: f64 = 10.0 * 24.0 * 3_600_000.0;

/// The trips are a sample, and the links' capacities and storage have been multiplied by its share.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Sample {
    share: f64,
}

impl Sample {
    /// The total that has the squares of each link's doubtful seconds.
    pub const DOUBT: &str = "sample_doubt_s2";

    /// `None` for all of the trips.
    pub fn of(share: f64) -> Option<Self> {
        (share < 1.0).then_some(Self { share })
    }

    pub fn share(self) -> f64 {
        self.share
    }

    /// The unused capacity that a link may save up, so that a few vehicles that meet by chance need not wait.
    pub(crate) fn most_saved_up_ms(self, headway_ms: u32) -> u32 {
        (SAVED_HEADWAYS * (1.0 - self.share) * f64::from(headway_ms)).min(LONGEST_MS) as u32
    }

    /// How much a link has been held back in all after so many long waits. They show a real queue, which the saved-up
    /// capacity has let out early.
    pub(crate) fn repaid_ms(self, long_waits: u32, headway_ms: u32) -> i32 {
        let headways = f64::from(long_waits.saturating_sub(CHANCE_WAITS)) * REPAID_AT_A_TIME;
        (headways.min(REPAID_HEADWAYS * (1.0 - self.share)) * f64::from(headway_ms)).min(LONGEST_MS) as i32
    }

    /// How much of a vehicle's wait it cannot vouch for.
    pub(crate) fn doubtful_ms(self, headway_ms: u32) -> u64 {
        (REPAID_HEADWAYS * (1.0 - self.share) * f64::from(headway_ms)) as u64
    }

    /// How far the hours of all the trips may be from a sample's, given its total [`Self::DOUBT`].
    pub fn margin_hours(self, doubt: f64) -> f64 {
        DEVIATIONS * doubt.sqrt() / 3600.0 / self.share
    }

    /// Adds one standard deviation of how many of the real vehicles on a full link are in the sample.
    pub(crate) fn places(self, places: u32) -> u32 {
        places + (f64::from(places) * (1.0 - self.share)).sqrt().round() as u32
    }

    /// The places that a link can give back to a real queue: those that [`Self::places`] added. It keeps what it needs to
    /// flow at capacity.
    pub(crate) fn spare_places(self, link: &Link, edition: Edition) -> u8 {
        // One more for each vehicle that was let out early, where that is not repaid.
        let early = match edition {
            Edition::Original | Edition::First | Edition::IncidentWaits => return 0,
            Edition::PlacesGivenBack => (SAVED_HEADWAYS * (1.0 - self.share)).round() as u32,
            Edition::HeadwaysRepaid | Edition::Corrections | Edition::Refinements => 0,
        };
        let places = self.places(link.places());
        let kept = link.places().saturating_sub(early).max(link.fewest_places());
        f64::from(places.saturating_sub(kept)).min(MOST_GIVEN_BACK * f64::from(places)) as u8
    }

    /// Chance fills a link for a moment, and a real queue keeps it full. So each refusal after the first few costs it a place.
    pub(crate) fn places_given_back(spare_places: u8, refusals: u8, edition: Edition) -> i32 {
        let repaying = if edition >= Edition::HeadwaysRepaid { REFUSALS_WHILE_REPAYING } else { 0 };
        spare_places.min(refusals.saturating_sub(CHANCE_REFUSALS + repaying)).into()
    }

    /// The time between two of its vehicles, given that between two real ones.
    pub(crate) fn headway_ms(self, real_ms: u32) -> u32 {
        (f64::from(real_ms) / self.share) as u32
    }

    /// A queue that moves frees a place only once in a long headway, which must not be taken for gridlock.
    pub(crate) fn stuck_ms(self, real_ms: u32) -> u32 {
        (f64::from(real_ms) / self.share.sqrt()).min(LONGEST_MS) as u32
    }
}
