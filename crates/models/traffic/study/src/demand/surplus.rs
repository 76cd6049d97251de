//! Travellers' surplus: what a project's trips are worth to those who make them, less what they cost, against the base's.

use serde::{Deserialize, Serialize};
use tidewarp_assign::{Iteration, Tally};
use tidewarp_traffic::rules::{Class, ClassTotals};

use crate::branch::Branch;
use crate::cases::Cases;
use crate::interval::mean;
use crate::margins::later_half;
use crate::project::Project;
use crate::standing::{Cause, Doubt};
use crate::verdict::{Case, Seed};
use crate::verdict_words::unsettled_demand_warning;

const HOUR_MS: f64 = 3_600_000.0;
/// Elastic demand has not settled while its costs call for so large a share of more or fewer trips.
const MOST_LACKING: f64 = 0.02;

/// A class's figures in one iteration of one case, for all real trips. All are in hours but `trips`, `lacking` and `worth_m`.
#[derive(Clone, Copy, Default)]
pub struct Account {
    pub trips: f64,
    pub hours: f64,
    /// At the class's value of time.
    pub tolls: f64,
    /// These are a [`Tally`]'s.
    pub worth: f64,
    pub worth_tolls: f64,
    pub worth_m: f64,
    pub new: f64,
    pub half: f64,
    pub lacking: f64,
}

impl Account {
    /// By iteration and then by class, for a branch as one of a project's cases.
    pub fn all(
        cases: &Cases,
        project: &Project,
        branch: &Branch,
        is_base: bool,
        count: usize,
    ) -> Vec<Vec<Self>> {
        let (demand, classes) = (&cases.terms.demand, classes_of(cases));
        let place = demand.own_trips(project).map(|(place, _)| if is_base { place } else { 0 });
        let is_weighed = place.is_some() || matches!(demand, super::Demand::Elastic(_));
        let of_iteration = |(number, iteration): (usize, &Iteration)| {
            // A stop may have come between an iteration and its response.
            let runs = &branch.responder.runs;
            let run = runs.get(number).or(runs.last()).filter(|_| is_weighed);
            let tallies =
                run.map(|run| Tally::of_run(run, place.unwrap_or(0), classes.len())).unwrap_or_default();
            let tallies = tallies.into_iter().chain(std::iter::repeat(Tally::default()));
            let of_class = |(class, tally)| Self::of(class, totals(class, iteration), tally, cases.expansion);
            classes.iter().zip(tallies).map(of_class).collect()
        };
        branch.iterations()[..count].iter().enumerate().map(of_iteration).collect()
    }

    pub fn of(class: &Class, totals: ClassTotals, tally: Tally, expansion: f64) -> Self {
        let hours = |ms: i64| expansion * ms as f64 / HOUR_MS;
        Self {
            trips: expansion * totals.trips_finished as f64,
            hours: hours(totals.travel_ms as i64),
            tolls: expansion * totals.toll_cents as f64 / 100.0 / class.money_an_hour(),
            worth: hours(tally.worth_ms),
            worth_tolls: hours(tally.worth_tolls_ms),
            worth_m: expansion * tally.worth_m as f64,
            new: hours(tally.new_ms),
            half: hours(tally.half_ms),
            lacking: expansion * tally.lacking as f64 / 1000.0,
        }
    }

    pub fn surplus(self) -> f64 {
        self.worth - self.hours - self.tolls
    }
}

/// A network that names none has one.
pub fn classes_of(cases: &Cases) -> Vec<Class> {
    if cases.classes.is_empty() { vec![Class::named("car")] } else { cases.classes.clone() }
}

/// A loading without rules has one class, and no totals but its own.
pub fn totals(class: &Class, iteration: &Iteration) -> ClassTotals {
    let &Iteration { trips, unfinished, travel_ms, .. } = iteration;
    let of_all = ClassTotals { trips_finished: trips - unfinished, travel_ms, ..ClassTotals::default() };
    ClassTotals::read(class, |name| iteration.loading.totals.get(name).copied()).unwrap_or(of_all)
}

impl Seed {
    /// In each iteration, how much more the project has of a figure than the base, over all classes. It is told the class's place.
    pub fn gains(&self, figure: impl Fn(usize, Account) -> f64) -> Vec<f64> {
        let sum =
            |classes: &Vec<Account>| classes.iter().enumerate().map(|(at, &it)| figure(at, it)).sum::<f64>();
        self.base
            .accounts
            .iter()
            .zip(&self.project.accounts)
            .map(|(base, own)| sum(own) - sum(base))
            .collect()
    }
}

/// A figure of one class in the base and with the project, over the seeds and the averaged iterations.
fn means(seeds: &[Seed], class: usize, figure: fn(Account) -> f64) -> [f64; 2] {
    let of_case = |case: &Case| mean(later_half(&case.accounts).iter().map(|classes| figure(classes[class])));
    [mean(seeds.iter().map(|it| of_case(&it.base))), mean(seeds.iter().map(|it| of_case(&it.project)))]
}

/// What makes up a verdict's surplus.
#[derive(Serialize, Deserialize)]
pub struct Surplus {
    /// That of the study's trips, whether or not they are still made.
    pub existing_hours: f64,
    pub new_hours: f64,
    /// The rise in tolls, at the values of time of those who pay them.
    pub revenue_hours: f64,
    /// A check on elastic demand's.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub rule_of_half_hours: Option<f64>,
    pub classes: Vec<ClassSurplus>,
    /// In a comparison whose demand responds, those whose trips gain or lose most.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub zones: Vec<Part>,
}

/// A class's or a zone's.
#[derive(Serialize, Deserialize)]
pub struct Part {
    pub name: String,
    pub trips_base: f64,
    pub trips_project: f64,
    pub existing_hours: f64,
    pub new_hours: f64,
}

#[derive(Serialize, Deserialize)]
pub struct ClassSurplus {
    #[serde(flatten)]
    pub part: Part,
    /// What the project's further trips are worth to their travellers, less those that it ends.
    pub worth: Worth,
}

/// An appraisal sets these against the time, the tolls and the distance that the project adds.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Worth {
    pub vehicle_hours: f64,
    pub tolls: f64,
    pub distance_m: f64,
}

impl Surplus {
    pub fn of(seeds: &[Seed], classes: &[Class], is_elastic: bool) -> Self {
        let gain = |class, figure| {
            let [base, project] = means(seeds, class, figure);
            project - base
        };
        let of_class = |(at, class): (usize, &Class)| {
            let ([trips_base, trips_project], new_hours) =
                (means(seeds, at, |it| it.trips), gain(at, |it| it.new));
            let worth = Worth {
                vehicle_hours: gain(at, |it| it.worth - it.worth_tolls),
                tolls: class.money_an_hour() * gain(at, |it| it.worth_tolls),
                distance_m: gain(at, |it| it.worth_m),
            };
            let (name, existing_hours) = (class.name.clone(), gain(at, Account::surplus) - new_hours);
            ClassSurplus { part: Part { name, trips_base, trips_project, existing_hours, new_hours }, worth }
        };
        let of_all = |figure| (0..classes.len()).map(|class| gain(class, figure)).sum::<f64>();
        let classes = Vec::from_iter(classes.iter().enumerate().map(of_class));
        Self {
            existing_hours: classes.iter().map(|it| it.part.existing_hours).sum(),
            new_hours: classes.iter().map(|it| it.part.new_hours).sum(),
            revenue_hours: of_all(|it| it.tolls),
            rule_of_half_hours: is_elastic.then(|| of_all(|it| it.half)),
            classes,
            zones: Vec::new(),
        }
    }
}

/// If elastic demand still swings or drifts, in the averaged iterations of a case under all seeds.
pub fn doubt_of<'a>(name: &str, cases: impl Iterator<Item = &'a Case>) -> Option<Doubt> {
    let (mut lacking, mut trips) = (0.0, 0.0);
    for classes in cases.flat_map(|case| later_half(&case.accounts)) {
        lacking += classes.iter().map(|it| it.lacking).sum::<f64>().abs();
        trips += classes.iter().map(|it| it.trips).sum::<f64>();
    }
    (lacking > MOST_LACKING * trips).then(|| Doubt {
        cause: Cause::DemandNotSettled,
        case: Some(name.into()),
        text: unsettled_demand_warning(name, lacking / trips),
    })
}
