//! A project's effect on each class, and in money. Tolls are a transfer: what drivers pay, the collector gains.

use serde::{Deserialize, Serialize};
use tidewarp_assign::Iteration;
use tidewarp_traffic::rules::{Class, ClassTotals};

use crate::demand::surplus::{Account, totals};
use crate::interval::{Interval, mean};
use crate::margins::{Margins, Steps, later_half};
use crate::verdict::Seed;

const HOUR_MS: f64 = 3_600_000.0;

/// Sums of money are in the tolls' unit, for the simulated period.
#[derive(Serialize, Deserialize)]
pub struct Appraisal {
    /// What the time saved and any further trips are worth, if every class that drives has a stated value of time. It is the drivers' benefit
    /// plus the gain in revenue, and so is net of tolls, but not of what the project costs.
    pub net_benefit: Option<Interval>,
    pub drivers_benefit: Option<f64>,
    pub base_revenue: f64,
    pub project_revenue: f64,
    pub classes: Vec<ClassEffect>,
}

#[derive(Serialize, Deserialize)]
pub struct ClassEffect {
    pub name: String,
    pub vot: Option<f64>,
    pub base: ClassFigures,
    pub project: ClassFigures,
}

#[derive(Serialize, Deserialize)]
pub struct ClassFigures {
    pub trips: f64,
    pub vehicle_hours: f64,
    pub person_hours: f64,
    pub tolls: f64,
}

impl Appraisal {
    /// `None` if there is one class and nobody pays, so that vehicle-hours say it all. The margins and the steps are the verdict's.
    pub fn of(
        seeds: &[Seed],
        classes: &[Class],
        expansion: f64,
        margins: Margins,
        steps: Steps,
    ) -> Option<Self> {
        let effect = |class: &Class| {
            let figures = |iterations: fn(&Seed) -> &[Iteration]| {
                let averaged = || seeds.iter().flat_map(|seed| later_half(iterations(seed)));
                let mean_of = |field: fn(ClassTotals) -> u64| {
                    expansion
                        * mean(
                            averaged()
                                .map(|it| field(totals(class, it)) as f64)
                                .collect::<Vec<_>>()
                                .into_iter(),
                        )
                };
                let vehicle_hours = mean_of(|it| it.travel_ms) / HOUR_MS;
                let (trips, tolls) = (mean_of(|it| it.trips_finished), mean_of(|it| it.toll_cents) / 100.0);
                ClassFigures { trips, vehicle_hours, person_hours: class.occupancy * vehicle_hours, tolls }
            };
            let (base, project) =
                (figures(|seed| &seed.base.iterations), figures(|seed| &seed.project.iterations));
            ClassEffect { name: class.name.clone(), vot: class.value_of_time, base, project }
        };
        let effects = Vec::from_iter(classes.iter().map(effect));
        let sum = |figure: fn(&ClassEffect) -> f64| effects.iter().map(figure).sum::<f64>();
        let (base_revenue, project_revenue) = (sum(|it| it.base.tolls), sum(|it| it.project.tolls));
        if classes.len() < 2 && base_revenue + project_revenue == 0.0 {
            return None;
        }

        if effects.iter().any(|it| it.vot.is_none() && it.base.vehicle_hours + it.project.vehicle_hours > 0.0)
        {
            return Some(Self {
                net_benefit: None,
                drivers_benefit: None,
                base_revenue,
                project_revenue,
                classes: effects,
            });
        }

        // The interval is that of vehicle-hours, with each class's weighed by its value of time.
        let hours = sum(|it| it.base.vehicle_hours).max(f64::MIN_POSITIVE);
        let mean_vot = sum(|it| it.vot.unwrap_or(0.0) * it.base.vehicle_hours) / hours;
        let weighed = |class: usize, it: Account| {
            let vot = classes.get(class).and_then(|class| class.value_of_time).unwrap_or(0.0);
            it.hours + (it.worth - it.hours) * vot / mean_vot
        };
        let estimate = Seed::estimate(seeds, expansion, weighed).in_region(steps.reach, steps.beyond);
        let own = estimate.margins(expansion, hours / sum(|it| it.base.trips).max(1.0));
        // A sample errs in the hours that are saved, and those may be a dear class's.
        let dearest = effects.iter().filter_map(|it| it.vot).fold(mean_vot, f64::max);
        let unweighed = Seed::estimate(seeds, expansion, |_, it| it.worth).mean().abs();
        let weight =
            (estimate.mean().abs() / unweighed.max(f64::MIN_POSITIVE)).min(dearest / mean_vot).max(1.0);
        let margins =
            Margins { seeds: own.seeds, rounding: own.rounding, sample: weight * margins.sample, ..margins };
        let Interval { mean, low, high } = margins.around(estimate.mean(), estimate.steps());
        let net_benefit = Interval { mean: mean_vot * mean, low: mean_vot * low, high: mean_vot * high };
        let drivers_benefit = Some(net_benefit.mean - (project_revenue - base_revenue));
        Some(Self {
            net_benefit: Some(net_benefit),
            drivers_benefit,
            base_revenue,
            project_revenue,
            classes: effects,
        })
    }

    /// For a comparison's closing report. Each begins with a line break.
    pub fn lines(&self) -> String {
        let revenue = self.project_revenue - self.base_revenue;
        let classes = self.classes.iter().map(|ClassEffect { name, vot, base, project }| {
            let worth = vot.map(|vot| format!(", at {vot} an hour")).unwrap_or_default();
            format!(
                "\n    {name}{worth}: {:.1} → {:.1} vehicle-hours, {:.0} → {:.0} in tolls",
                base.vehicle_hours, project.vehicle_hours, base.tolls, project.tolls
            )
        });
        let money = match self.net_benefit.zip(self.drivers_benefit) {
            Some((Interval { mean, low, high }, drivers)) => {
                format!("{mean:+.0} in money ({low:+.0} to {high:+.0}): {drivers:+.0} to drivers,")
            }
            None => "not in money, since a class has no value of time (import with --vot);".into(),
        };
        format!("\n  benefit  {money} {revenue:+.0} in revenue{}", String::from_iter(classes))
    }
}
