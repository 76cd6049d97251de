//! A study with a deadline ends its iterations early enough for its last loading and its outputs.

use anyhow::Result;
use tidewarp::{Chain, Folder};
use tidewarp_assign::Iteration;
use tidewarp_traffic::Edition;

use crate::Purpose;
use crate::study::{Study, StudyRecord};
use crate::time_left::Pace;

impl Study {
    /// As a new study with the user's options would be, with no trace of the limits that this one has met.
    #[must_use]
    pub fn as_asked(&self) -> Self {
        Self { earlier_limits: Vec::new(), ..self.without_deadline() }
    }

    /// Whether `assign` with the user's options would now make the study in this folder again.
    pub fn would_recur(&self, folder: &Folder, record: &StudyRecord) -> Result<bool> {
        let [own, latest] = [Chain::scenario_in(folder)?, StudyRecord::scenario_for_sequel(folder)?];
        Ok(Edition::number_for(&own)? == Edition::number_for(&latest)?
            && !Chain::is_inherited_in(folder)?
            && self.earlier_limits.is_empty()
            && (self.asked_iterations.is_none() || record.ending.is_some())
            && self.from.is_none())
    }

    pub(crate) fn was_ever_cut_short(&self) -> bool {
        self.asked_iterations.is_some() || !self.earlier_limits.is_empty()
    }

    /// With the user's own limit of iterations.
    pub(crate) fn without_deadline(&self) -> Self {
        let most_iterations = self.asked_iterations.unwrap_or(self.most_iterations);
        Self { most_iterations, asked_iterations: None, deadline_limit: None, ..self.clone() }
    }

    /// Lowers the limit once at most one more iteration fits. The chain's purpose has it from then on, so that `resume`
    /// and `verify` make the same runs.
    pub(crate) fn limit_for_deadline(
        &self,
        chain: &mut Chain,
        history: &[Iteration],
        pace: &Pace,
        limit: usize,
    ) -> Result<usize> {
        let Some(fitting @ ..=1) = chain.time_left().and_then(|left| pace.iterations_within(left)) else {
            return Ok(limit);
        };
        // The last iteration has the true storage, and all trips.
        let needed = usize::from(history.last().is_none_or(|last| !last.is_of_the_real_network()));
        let lower = history.len() + fitting.max(needed);
        if lower < limit {
            let asked_iterations = self.asked_iterations.or(Some(self.most_iterations));
            let study = Self {
                most_iterations: lower,
                deadline_limit: Some(lower),
                asked_iterations,
                ..self.clone()
            };
            chain.amend_purpose(&Purpose::Study(study))?;
        }
        Ok(lower.min(limit))
    }

    pub(crate) fn deadline_warnings(&self, chain: &Chain, history: &[Iteration]) -> Vec<String> {
        let was_cut =
            matches!(chain.purpose(), Ok(Purpose::Study(now)) if now.deadline_limit == Some(history.len()));
        Vec::from_iter(
            (was_cut && self.ending(history).is_none())
                .then(|| "The study ended early, to meet its deadline.".into()),
        )
    }
}
