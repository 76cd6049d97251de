//! Bounds the submissions that are not yet saved, which the coordinator holds even after their clients have left.

use std::cmp::Reverse;
use std::time::Duration;

use tidewarp_checkpoint::RunId;
use tidewarp_messages::{Refusal, timing};

use super::Coordinator;

/// They share a quarter of the budget. Each also claims epochs, so however small it is, it takes this part of that quarter.
const MOST_UNSAVED: u64 = 64;
const MOST_WAITING_COMMANDS: usize = 10_000;

impl Coordinator {
    /// The coordinator is not told when a client leaves, so a command that is repeated for ever would pile up.
    pub(super) fn await_job(&mut self, run: RunId, request: u64) {
        if self.requests.len() >= MOST_WAITING_COMMANDS {
            let (_, oldest) = self.requests.remove(0);
            self.answers.push((0, oldest, Err(busy())));
        }
        self.requests.push((run, request));
    }

    /// Gives up those that are getting nowhere until there is room for `newcomer` bytes, and says whether there is. Nothing of
    /// them has been acknowledged, and a client that still waits will ask again.
    pub(super) fn make_room_for_submission(&mut self, now: Duration, newcomer: Option<u64>) -> bool {
        let room = self.budget_bytes / 4;
        let weigh = |bytes: u64| bytes.clamp(room / MOST_UNSAVED, room);
        loop {
            let unsaved = self.jobs.values().filter_map(|job| Some((job, weigh(job.unsaved_bytes()?))));
            if unsaved.clone().map(|(_, bytes)| bytes).chain(newcomer.map(weigh)).sum::<u64>() <= room {
                return true;
            }
            let stuck = unsaved.filter_map(|(job, bytes)| {
                let (since, is_short) = job.hold_up()?;
                let is_slow = newcomer.is_some() && now >= since + timing::SLOW_SUBMISSION;
                (is_short || is_slow).then_some((is_short, bytes, Reverse(since), job.run()))
            });
            let Some((.., run)) = stuck.max() else { return false };
            self.end_job(run);
            self.refuse_all(run, &busy());
        }
    }
}

pub(super) fn busy() -> Refusal {
    Refusal::NotYet("the coordinator is busy with other submissions".into())
}

#[cfg(test)]
mod tests {
    use tidewarp_checkpoint::{HistoryId, Settings};
    use tidewarp_fixtures::config;
    use tidewarp_messages::{AgentConfig, Command};
    use tidewarp_model::Scenario;

    use super::*;
    use crate::fixtures::Recorder;
    use crate::{Census, Record};

    fn coordinator() -> Coordinator {
        let record = Record { census: Census::Complete, ..Record::default() };
        let config = AgentConfig { budget_bytes: 64 << 20, ..config() };
        Coordinator::new(
            Duration::ZERO,
            &config,
            record,
            &Default::default(),
            None,
            &mut Recorder::new("a".into()),
        )
    }

    fn submit(coordinator: &mut Coordinator, now: Duration, run: u64) {
        let (scenario, settings) = (Scenario::default(), Settings::default());
        let history = HistoryId::of(RunId(run), &scenario);
        let command = Command::Submit {
            history,
            scenario,
            settings,
            leaves_copies: false,
            first_tried_under: None,
            after: None,
        };
        coordinator.command(now, run, command, &mut Recorder::new("a".into()));
    }

    #[test]
    fn a_newcomer_waits_for_fresh_submissions_and_replaces_a_stuck_one() {
        let mut coordinator = coordinator();
        (1..=MOST_UNSAVED).for_each(|run| submit(&mut coordinator, Duration::from_millis(run), run));
        submit(&mut coordinator, Duration::from_secs(1), 100);
        submit(&mut coordinator, 2 * timing::SLOW_SUBMISSION, 101);
        let refused: Vec<_> = coordinator.answers.iter().map(|&(_, request, _)| request).collect();
        assert_eq!(refused, [100, 1]);
        assert_eq!([coordinator.jobs.len(), coordinator.telemetry.len()], [MOST_UNSAVED as usize; 2]);
    }

    #[test]
    fn a_command_that_is_repeated_does_not_pile_up() {
        let mut coordinator = coordinator();
        (0..MOST_WAITING_COMMANDS + 5).for_each(|_| submit(&mut coordinator, Duration::ZERO, 1));
        assert_eq!((coordinator.requests.len(), coordinator.answers.len()), (MOST_WAITING_COMMANDS, 5));
    }
}
