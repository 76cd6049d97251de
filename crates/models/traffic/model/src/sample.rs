//! What changes in the rules of the road when each vehicle stands for many. `journal/samples.md` has the trials.

/// The trips are a sample, and the links' capacities and storage have been scaled down to match.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Sample {
    /// Of the real vehicles; under 1.
    pub share: f64,
    /// How many headways of unused capacity a link saves up. A sample's headways are long, so without this two
    /// vehicles that meet by chance would wait as none of the real ones do.
    pub burst: f64,
    /// A link's extra places, in standard deviations of the number of sampled vehicles among those that fill it.
    /// Without them it would fill by chance, and block others, when the real one has room.
    pub spare_storage: f64,
}

impl Sample {
    pub(crate) fn places(self, places: u32) -> u32 {
        let deviation = (f64::from(places) * (1.0 - self.share)).sqrt();
        places + (self.spare_storage * deviation).round() as u32
    }

    /// A time between two real vehicles, as a time between two of the sample.
    pub(crate) fn stretch_ms(self, ms: u32) -> u32 {
        (f64::from(ms) / self.share) as u32
    }
}
