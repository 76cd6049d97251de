//! How far the hours of all the trips may be from those of a sample's run.

use tidewarp_traffic::Sample;
use tidewarp_web::report::Run;

use crate::roads::Roads;

/// `None` unless it is a sample's run, and has ended.
pub fn hours(run: &Run, roads: &Roads) -> Option<f64> {
    let sample = Sample::of(1.0 / roads.expansion())?;
    Some(sample.margin_hours(run.folder.summary().ok()??.model.get(Sample::DOUBT)?.as_f64()?))
}
