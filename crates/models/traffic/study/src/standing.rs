//! Whether a case of a comparison has come to an equilibrium that a verdict can rest on.

use serde::{Deserialize, Serialize};
use tidewarp_assign::Iteration;

use crate::interval::mean;
use crate::study::{expanded, percent, unfinished_warning};

/// A case's mean gap may be this many times the study's goal, but within these bounds.
const TOLERATED_GOALS: f64 = 2.0;
const TOLERATED_GAPS: [f64; 2] = [0.02, 0.05];
/// A project may bring this share of the trips into bans that they cannot avoid, and still have a verdict.
const TOLERATED_LATE: f64 = 0.01;
/// A rise of the base's own late trips by this share is taken for noise.
const NOISE_OF_LATE: f64 = 0.1;

/// Why a comparison gives no verdict.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Cause {
    LockedUp,
    UnfinishedTrips,
    NotSettled,
    BrokenBans,
    SampleOnly,
    CutShort,
    FarBottleneck,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Doubt {
    pub cause: Cause,
    /// `base` or `project`, if it is of one alone.
    pub case: Option<String>,
    pub text: String,
}

/// The worst thing that can be said of a case, given its averaged iterations under each seed.
pub fn doubt_of(case: &str, goal: f64, expansion: f64, seeds: &[&[Iteration]]) -> Option<Doubt> {
    let all = Vec::from_iter(seeds.iter().copied().flatten());
    let any = |is: fn(&Iteration) -> bool| all.iter().any(|it| is(it));
    let gap = mean(all.iter().map(|iteration| iteration.gap));
    let unfinished = all.iter().map(|iteration| expanded(iteration.unfinished, expansion)).max().unwrap_or(0);
    let [least, most] = TOLERATED_GAPS;
    let is_tolerated = gap * bearing_of_routes(seeds) <= (TOLERATED_GOALS * goal).clamp(least, most);
    // A large network blocks some new fork now and then, however long it goes on.
    let is_blocked =
        4 * all.iter().filter(|it| it.has_unchosen_queues() || it.breaks_bans()).count() > all.len();
    let (cause, text) = if let Some(locked_up) = all.iter().find(|iteration| iteration.is_locked_up()) {
        (Cause::LockedUp, unfinished_warning(locked_up, expansion)?)
    } else if any(Iteration::has_extra_storage) {
        (Cause::LockedUp, "The network locked up, and had extra storage in iterations that were averaged. Give more --iterations.".into())
    } else if unfinished > 0 {
        let text = format!(
            "{unfinished} trips had not arrived a day after the scenario's end. They are counted only until then, \
             so the true time is longer. Look for a link that lets hardly anyone through."
        );
        (Cause::UnfinishedTrips, text)
    } else if is_blocked {
        let text = "In iterations that were averaged, drivers queued for links that they might go round, or met bans. \
                    Give more --iterations.";
        (Cause::NotSettled, text.into())
    } else if !is_tolerated {
        (
            Cause::NotSettled,
            format!("The gap is still {}, so routes have not settled. Give more --iterations.", percent(gap)),
        )
    } else {
        return None;
    };
    Some(Doubt { cause, case: Some(case.into()), text: format!("In the {case} case: {text}") })
}

/// The trips that a project adds to those which meet a ban and have no other way. They drive on, at no cost.
pub struct AddedLate {
    trips: u64,
    is_tolerated: bool,
}

impl AddedLate {
    /// Given the averaged iterations of both cases.
    pub fn of([base, project]: [Vec<&Iteration>; 2], expansion: f64) -> Option<Self> {
        let [before, after] =
            [&base, &project].map(|case| mean(case.iter().map(|it| it.late_trips() as f64)));
        let added = after - before;
        (added >= (NOISE_OF_LATE * before).max(1.0)).then(|| Self {
            trips: expanded(added.round() as u64, expansion),
            is_tolerated: added <= TOLERATED_LATE * mean(project.iter().map(|it| it.trips as f64)),
        })
    }

    pub fn doubt(&self) -> Option<Doubt> {
        (!self.is_tolerated).then(|| Doubt { cause: Cause::BrokenBans, case: None, text: self.text() })
    }

    pub fn remark(&self) -> Option<String> {
        self.is_tolerated.then(|| self.text())
    }

    fn text(&self) -> String {
        format!(
            "With the project, {} more trips come too late to keep clear of a ban's hours, have no other way, and drive on. \
             The figures leave out what the ban would cost them. Check those hours, or give the trips another way.",
            self.trips
        )
    }
}

/// The most that the hours change for each that drivers could still save. It is taken for 1, unless those differ so widely among one
/// seed's iterations as to show it. Before a town's only bridge it is nearly 0, since routes decide only who is first in the queue.
/// Steady hours alone show nothing: routes that are stuck have them too.
fn bearing_of_routes(seeds: &[&[Iteration]]) -> f64 {
    let ends = |seeds: &[&[Iteration]], hours: fn(&Iteration) -> f64| {
        [f64::min, f64::max].map(|end| seeds.iter().copied().flatten().map(hours).reduce(end).unwrap_or(0.0))
    };
    let [fewest, most] = ends(seeds, Iteration::vehicle_hours);
    let swings = seeds
        .chunks(1)
        .map(|seed| ends(seed, Iteration::excess_hours))
        .filter(|&[low, high]| high > 2.0 * low);
    swings.map(|[low, high]| (most - fewest) / (high - low)).fold(1.0, f64::min)
}

#[cfg(test)]
mod tests {
    use tidewarp_assign::FinishedRun;

    use super::*;
    use crate::margins::later_half;

    /// Every trip finishes, as it does even in gridlock when the end is late enough.
    fn iteration(forced_releases: u64) -> Iteration {
        let run = || FinishedRun { id: String::new(), digest: String::new(), totals: Default::default() };
        Iteration {
            plans: run(),
            loading: run(),
            replanning: run(),
            planned: None,
            admission: None,
            patient: None,
            is_forced_harmlessly: false,
            tipped_ms: None,
            trips: 1000,
            unfinished: 0,
            traversals: 5000,
            forced_releases,
            travel_ms: 0,
            travel_before_ms: None,
            follows_avoidable_queues: false,
            at_stake_before_ms: None,
            expected_ms: 0,
            gap: 0.0,
            storage_percent: 100,
            step: 0,
            switched: 0,
        }
    }

    #[test]
    fn a_large_gap_is_tolerated_only_if_the_hours_are_seen_not_to_follow_it() {
        let is_doubted = |loadings: [(f64, u64); 2]| {
            let case =
                loadings.map(|(gap, hours)| Iteration { gap, travel_ms: hours * 3_600_000, ..iteration(0) });
            doubt_of("base", 0.01, 1.0, &[&case]).is_some()
        };
        assert!(!is_doubted([(0.12, 1329), (0.33, 1337)]));
        assert!(is_doubted([(0.12, 1329), (0.33, 1500)]));
        assert!(is_doubted([(0.29, 1329), (0.30, 1329)]));
    }

    #[test]
    fn seeds_that_are_stuck_at_different_gaps_excuse_nothing() {
        let seeds = [0.12, 0.33].map(|gap| vec![Iteration { gap, travel_ms: 3_600_000, ..iteration(0) }; 5]);
        assert!(doubt_of("base", 0.01, 1.0, &[&seeds[0], &seeds[1]]).is_some());
    }

    #[test]
    fn what_drivers_could_save_counts_their_tolls() {
        let mut tolled = Iteration { gap: 0.25, travel_ms: 100 * 3_600_000, ..iteration(0) };
        tolled.replanning.totals.insert("tolls_ms".into(), 400 * 3_600_000);
        assert_eq!(tolled.excess_hours(), 100.0);
    }

    #[test]
    fn gridlock_in_any_averaged_iteration_of_any_seed_leaves_no_verdict() {
        for (seed, number) in (0..2).flat_map(|seed| (0..6).map(move |number| (seed, number))) {
            let mut seeds = [(); 2].map(|()| vec![iteration(0); 6]);
            seeds[seed][number] = iteration(500);
            let doubt = doubt_of("base", 0.01, 1.0, &seeds.each_ref().map(|seed| later_half(seed)));
            let is_averaged = number >= 3;
            assert_eq!(
                doubt.is_some_and(|it| it.cause == Cause::LockedUp && it.text.contains("gridlock")),
                is_averaged,
                "{seed} {number}"
            );
        }
    }
}
