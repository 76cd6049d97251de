//! `resume` of finished work makes again only what is missing or damaged. This build may not give the same figures.

use serde::Deserialize;
use tidewarp::Chain;

use crate::Purpose;
use crate::runner::{check_own, digest_of_runs};
use crate::study::State;

/// What every kind of record has.
#[derive(Deserialize)]
struct Outcome {
    state: State,
    digest: String,
}

impl Purpose {
    pub(crate) fn spare_finished_outputs(&self, chain: &Chain) {
        if chain.is_starting_again() {
            return;
        }
        let (folder, name) = (chain.folder(), self.record_name());
        let outcome = folder.read_json::<Outcome>(name).ok().flatten();
        let outcome =
            outcome.filter(|it| it.state == State::Finished && check_own(folder, name, &it.digest).is_ok());
        // Early releases noted the end only there.
        let tells_of_the_end = |it: &Outcome| digest_of_runs(folder).is_ok_and(|digest| digest == it.digest);
        if chain.had_finished() || outcome.as_ref().is_some_and(tells_of_the_end) {
            folder.spare(self.outputs().into_iter().filter(|it| it != name || outcome.is_some()).collect());
        }
    }
}
