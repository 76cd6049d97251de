//! Finds the rules of a run that did not note them.

use tidewarp_checkpoint::Manifest;
use tidewarp_model::{ModelSpec, ModelVersion};
use tidewarp_sequential::Sequential;

/// A few seconds' work, so that all the trials fit in the time that an agent allows for building a model.
const MOST_EVENTS: u64 = 30_000_000;
const EVENTS_IN_A_STEP: u64 = 10_000;

/// The first version that has made the run, or else the usual one. Nothing is tried unless there is a choice.
pub fn by_trial(
    usual: ModelVersion,
    earlier: impl Iterator<Item = ModelVersion>,
    has_made_it: impl Fn(ModelVersion) -> bool,
) -> ModelVersion {
    let mut earlier = earlier.filter(|&version| version != usual).peekable();
    if earlier.peek().is_none() || has_made_it(usual) {
        return usual;
    }
    earlier.find(|&version| has_made_it(version)).unwrap_or(usual)
}

/// Whether a run that has just started can be shown to come to this checkpoint, event for event.
pub fn leads_to(saved: &Manifest, spec: &ModelSpec, run: &mut dyn Sequential) -> bool {
    let wanted = saved.events_committed;
    if wanted > MOST_EVENTS || !spec.has_output_of(&saved.spec) {
        return false;
    }
    while let left @ 1.. = wanted.saturating_sub(run.outcome().events)
        && run.advance(left.min(EVENTS_IN_A_STEP)).unwrap_or(false)
    {
        run.rows().iter_mut().for_each(Vec::clear);
    }
    (run.outcome().events, run.outcome().event_digest) == (wanted, saved.event_digest)
}
