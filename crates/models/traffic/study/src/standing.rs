//! Whether a case of a comparison has come to an equilibrium that a verdict can rest on.

use serde::{Deserialize, Serialize};
use tidewarp_assign::{Iteration, Trend};

use crate::interval::mean;
use crate::margins::later_half;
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
    DemandNotSettled,
    BrokenBans,
    SampleOnly,
    CutShort,
    FarBottleneck,
    FewSampled,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Doubt {
    pub cause: Cause,
    /// `base` or `project`, if it is of one alone.
    pub case: Option<String>,
    pub text: String,
}

/// What a case's gap is held to: the goal of the study that it starts from, and that study's own course.
#[derive(Clone, Copy)]
pub struct Standard<'a> {
    pub goal: f64,
    pub study: &'a [Iteration],
}

impl Standard<'_> {
    /// For a case whose gap is large. Only a study that has settled shows where such a gap stalls.
    fn advice(self) -> &'static str {
        match Trend::of(self.study).ending(self.goal) {
            None if !self.study.is_empty() && self.goal > 0.0 => {
                "Nor had the study's, so take that further with `tidewarp resume --iterations N`, or give more --iterations here."
            }
            _ => "Give more --iterations.",
        }
    }
}

/// The worst thing that can be said of a case, given all its iterations under each seed.
pub fn doubt_of(case: &str, standard: Standard, expansion: f64, seeds: &[&[Iteration]]) -> Option<Doubt> {
    let all = averaged(seeds);
    let any = |is: fn(&Iteration) -> bool| all.iter().any(|it| is(it));
    let unfinished = all.iter().map(|iteration| expanded(iteration.unfinished, expansion)).max().unwrap_or(0);
    let is_blocked =
        is_usual(&all, Iteration::breaks_bans) || (has_avoidable_queues(seeds) && !is_level(standard, seeds));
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
    } else if let Some(gap) = large_gap(standard.goal, seeds).filter(|_| !is_level(standard, seeds)) {
        (
            Cause::NotSettled,
            format!("The gap is still {}, so routes have not settled. {}", percent(gap), standard.advice()),
        )
    } else {
        return None;
    };
    Some(Doubt { cause, case: Some(case.into()), text: format!("In the {case} case: {text}") })
}

/// A few long waits can be much of an effect, and a planner may not expect drivers to make them.
pub fn waiting_remark(cases: [Vec<&Iteration>; 2], expansion: f64) -> Option<String> {
    let [before, after] = cases.map(|case| {
        expanded(mean(case.iter().map(|it| it.waiting_trips() as f64)).round() as u64, expansion)
    });
    (before != after).then(|| {
        format!(
            "About {before} trips without the project, and {after} with it, come too late to keep clear of a ban, have no \
             other way, and wait for it to end. Those waits are in the figures. Check the ban's hours."
        )
    })
}

/// States the gap of a case that has a verdict in spite of it, and the queues that the gap cannot see.
pub fn gap_remark(case: &str, standard: Standard, seeds: &[&[Iteration]]) -> Option<String> {
    let of_gap =
        large_gap(standard.goal, seeds).map(|gap| format!("the gap has stopped falling at {}", percent(gap)));
    let of_queues = has_avoidable_queues(seeds).then(|| {
        let share = percent(mean(averaged(seeds).iter().map(|it| it.avoidable_share())));
        format!("{share} of them go in queues for a full link whose way round is nearly as fast")
    });
    let flaws = Vec::from_iter(of_gap.into_iter().chain(of_queues)).join(", and ");
    (!flaws.is_empty() && is_level(standard, seeds)).then(|| {
        format!(
            "In the {case} case the vehicle-hours are level, but {flaws}. \
             So single drivers could still gain, and the changes on single links are less sure than the hours."
        )
    })
}

fn averaged<'a>(seeds: &[&'a [Iteration]]) -> Vec<&'a Iteration> {
    seeds.iter().flat_map(|seed| later_half(seed)).collect()
}

/// A large network has some flaw now and then, however long it goes on.
fn is_usual(iterations: &[&Iteration], has_flaw: fn(&Iteration) -> bool) -> bool {
    4 * iterations.iter().filter(|it| has_flaw(it)).count() > iterations.len()
}

fn has_avoidable_queues(seeds: &[&[Iteration]]) -> bool {
    is_usual(&averaged(seeds), Iteration::has_avoidable_queues)
}

fn large_gap(goal: f64, seeds: &[&[Iteration]]) -> Option<f64> {
    let ([least, most], gap) = (TOLERATED_GAPS, mean(averaged(seeds).iter().map(|it| it.gap)));
    (gap > (TOLERATED_GOALS * goal).clamp(least, most)).then_some(gap)
}

fn is_level(standard: Standard, seeds: &[&[Iteration]]) -> bool {
    let trend = Trend::mean(seeds);
    trend.hours_are_level()
        && (trend.gap_has_stalled() || trend.gap_is_where_it_stalled_in(&Trend::of(standard.study)))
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
        // One who waits in the one case and drives on in the other would make a saving or a cost out of nothing.
        let has_waits = base.iter().chain(&project).any(|it| it.waiting_trips() > 0);
        let added = if has_waits { (after - before).abs() } else { after - before };
        (added >= (NOISE_OF_LATE * before).max(1.0)).then(|| Self {
            trips: expanded(added.round() as u64, expansion),
            is_tolerated: !has_waits
                && added <= TOLERATED_LATE * mean(project.iter().map(|it| it.trips as f64)),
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
            "In one case, {} more trips come too late to keep clear of a ban that they cannot wait out, have no other way, and drive on. \
             The figures leave out what the ban would cost them. Check those hours, or give the trips another way.",
            self.trips
        )
    }
}

#[cfg(test)]
mod tests {
    use tidewarp_assign::FinishedRun;

    use super::*;

    const CONVERGED: Standard = Standard { goal: 0.01, study: &[] };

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
            locked: None,
            jams: None,
            trips_near_jams: None,
            is_forced_harmlessly: false,
            tipped_ms: None,
            trips: 1000,
            unfinished: 0,
            traversals: 5000,
            forced_releases,
            travel_ms: 0,
            expected_ms: 0,
            gap: 0.0,
            storage_percent: 100,
            step: 0,
            switched: 0,
        }
    }

    #[test]
    fn a_large_gap_is_stated_if_it_has_stalled_on_level_hours_and_otherwise_leaves_no_verdict() {
        let judge = |figures: fn(f64) -> (f64, f64)| {
            let case = Vec::from_iter((1..=10).map(|number| {
                let (gap, hours) = figures(f64::from(number));
                Iteration { gap, travel_ms: (hours * 3.6e6) as u64, ..iteration(0) }
            }));
            (
                doubt_of("base", CONVERGED, 1.0, &[&case]).map(|it| it.cause),
                gap_remark("base", CONVERGED, &[&case]),
            )
        };
        let (doubt, remark) = judge(|number| (0.2, 1330.0 + number % 2.0));
        assert!(doubt.is_none() && remark.unwrap().contains("20.00%"));
        assert_eq!(judge(|number| (0.2, 1330.0 + 10.0 * number)), (Some(Cause::NotSettled), None));
        assert_eq!(judge(|number| (0.5 / number, 1330.0)), (Some(Cause::NotSettled), None));
        assert_eq!(judge(|_| (0.015, 1330.0)), (None, None));
    }

    #[test]
    fn a_gap_that_is_back_where_the_studys_stalled_is_stated_though_it_has_just_fallen() {
        let course = |gaps: &[f64]| {
            let each =
                gaps.iter().flat_map(|&gap| vec![Iteration { gap, travel_ms: 1 << 30, ..iteration(0) }; 5]);
            Vec::from_iter(each)
        };
        let has_verdict = |study: &[f64], case: &[f64]| {
            let standard = Standard { goal: 0.01, study: &course(study) };
            doubt_of("base", standard, 1.0, &[&course(case)]).is_none()
        };
        assert!(has_verdict(&[0.053, 0.053], &[0.2, 0.087, 0.059, 0.059]));
        assert!(!has_verdict(&[0.053, 0.053], &[0.2, 0.2, 0.087, 0.087]));
        assert!(!has_verdict(&[0.053, 0.053], &[0.2, 0.087, 0.03, 0.03]));
        assert!(!has_verdict(&[0.2, 0.053], &[0.2, 0.087, 0.059, 0.059]));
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
            let doubt = doubt_of("base", CONVERGED, 1.0, &seeds.each_ref().map(|seed| &seed[..]));
            let is_averaged = number >= 3;
            assert_eq!(
                doubt.is_some_and(|it| it.cause == Cause::LockedUp && it.text.contains("gridlock")),
                is_averaged,
                "{seed} {number}"
            );
        }
    }
}
