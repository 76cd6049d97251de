//! What a project saves against the base, as far as the two have been iterated.

use serde::{Deserialize, Serialize};
use tidewarp_assign::Iteration;
use tidewarp_report::measures::{SpeedGroup, TripGroup};

use crate::appraisal::Appraisal;
use crate::cases::{BASE, Branch, Cases};
use crate::interval::{CONFIDENCE, Interval, mean};
use crate::margins::{Difference, Estimate, Margins, later_half};
use crate::standing::{AddedLate, Cause, Doubt, doubt_of, gap_remark};
use crate::study::expanded;
use crate::verdict_words::{border_warning, drift_warning, edge_warning, new_trips_warning, sample_warning};

pub const PROJECT: &str = "project";
/// An effect is on a knife's edge if the margin for that is over this share of it, and over the noise.
const EDGE_SHARE: f64 = 0.1;
/// Where iterations are dear, they end once the whole margin is under this share of the effect.
const CLOSE_ENOUGH: f64 = 0.2;
/// Whoever meets more delay beyond a region, or less, may change that of others by so many times as much.
const BORDER_FACTOR: f64 = 2.0;
/// A region has missed the whole network's figure by about this share of its hours. See `journal/regions.md`.
const REGION_SHARE: f64 = 0.0005;

#[derive(Serialize, Deserialize)]
pub struct Verdict {
    pub effect: Effect,
    /// Why the effect is [`Effect::Unknown`].
    #[serde(default)]
    pub doubts: Vec<Doubt>,
    /// Positive if the project saves time.
    pub vehicle_hours_saved: Interval,
    pub confidence: f64,
    /// What makes up that interval.
    #[serde(default)]
    pub margins: Margins,
    pub base_vehicle_hours: f64,
    pub project_vehicle_hours: f64,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub appraisal: Option<Appraisal>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub region: Option<Region>,
    pub iterations: usize,
    pub seeds: Vec<Seed>,
    /// Whether more iterations would do little for it.
    #[serde(skip)]
    pub has_settled: bool,
    /// Whether its region's routes did something else among all trips, by more than the interval allows.
    #[serde(skip)]
    pub outgrows_region: bool,
    /// What the user should hear besides the doubts.
    #[serde(skip)]
    pub remarks: Vec<String>,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Effect {
    Saves,
    Costs,
    /// The interval includes zero.
    None,
    /// There is no verdict, and the figures are not to be relied on.
    Unknown,
}

#[derive(Serialize, Deserialize)]
pub struct Seed {
    pub vehicle_hours_saved: f64,
    /// How much more is saved if drivers at forks think the queues there a little longer, than if they think them shorter.
    #[serde(default)]
    pub tipping: f64,
    pub base: Case,
    pub project: Case,
}

impl Seed {
    /// [`Margins::edge`].
    pub fn edge(seeds: &[Self]) -> f64 {
        mean(seeds.iter().map(|seed| seed.tipping)).abs()
    }

    /// [`Margins::border`].
    fn border(seeds: &[Self], expansion: f64, has_region: bool) -> f64 {
        let share = if has_region { REGION_SHARE } else { 0.0 };
        Self::strain(seeds, expansion) + share * mean(seeds.iter().map(|seed| seed.base.vehicle_hours))
    }

    /// The part of that which a larger region would end.
    fn strain(seeds: &[Self], expansion: f64) -> f64 {
        let hours = |case: &Case| mean(later_half(&case.iterations).iter().map(Iteration::replayed_hours));
        BORDER_FACTOR
            * expansion
            * mean(seeds.iter().map(|seed| hours(&seed.base) - hours(&seed.project))).abs()
    }
}

/// What was iterated of a large network.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Region {
    pub minutes: u32,
    pub trips: u64,
    /// Those of all other trips, which both totals include and the seeds do not.
    pub other_vehicle_hours: f64,
}

/// The base or the project under one seed. If the trips are a sample, its hours and volumes are scaled up.
#[derive(Serialize, Deserialize)]
pub struct Case {
    /// The means over the later half of its iterations.
    pub vehicle_hours: f64,
    pub gap: f64,
    pub vehicle_hours_by_iteration: Vec<f64>,
    #[serde(skip)]
    pub iterations: Vec<Iteration>,
    /// The vehicles that left each link in the last loading, by the link's number. Only a finished comparison has them.
    #[serde(skip)]
    pub volumes: Vec<u32>,
    /// Its trips likewise, if the network is imported.
    #[serde(skip)]
    pub trips: Vec<TripGroup>,
    #[serde(skip)]
    pub speeds: Vec<SpeedGroup>,
}

impl Case {
    fn of(iterations: &[Iteration], expansion: f64) -> Self {
        let hours = Vec::from_iter(iterations.iter().map(|iteration| expansion * iteration.vehicle_hours()));
        Self {
            vehicle_hours: mean(later_half(&hours).iter().copied()),
            gap: mean(later_half(iterations).iter().map(|iteration| iteration.gap)),
            vehicle_hours_by_iteration: hours,
            iterations: iterations.into(),
            volumes: Vec::new(),
            trips: Vec::new(),
            speeds: Vec::new(),
        }
    }
}

/// The hours by which a region's last iteration misses what its routes do among all trips: in the time that they save, and in
/// what drivers could still gain, at once or when the others have answered. `None` until they have been driven there. Gridlock there leaves no figure to go by.
fn miss_of_region(base: &Branch, project: &Branch, expansion: f64) -> Option<f64> {
    let between = |[base, project]: [&Branch; 2]| {
        Difference::by_iteration(base.iterations(), project.iterations(), expansion).pop()
    };
    let wholes = [base.whole.as_deref()?, project.whole.as_deref()?];
    if wholes.iter().flat_map(|whole| whole.iterations()).any(|it| it.is_locked_up() || it.unfinished > 0) {
        return Some(f64::INFINITY);
    }
    let own = between([base, project])?;
    let onward = Difference::by_iteration(&wholes[0].onward, &wholes[1].onward, expansion);
    // What lasts is no swing of one iteration.
    let lasting = later_half(&onward).iter().map(|it| it.distance_to(own)).reduce(f64::min)?;
    Some(between(wholes)?.distance_to(own).max(lasting))
}

impl Verdict {
    /// `None` until the project has had an iteration.
    pub fn of(cases: &Cases, project: usize) -> Option<Self> {
        let (iterations, expansion, study) = (cases.iterations(project), cases.expansion, &cases.terms.study);
        if iterations == 0 {
            return None;
        }
        let seed = |(base, project): (&Branch, &Branch)| {
            let tippings = base.tipping_after(iterations).zip(project.tipping_after(iterations));
            let tipping = tippings.map_or(0.0, |(base, project)| base - project);
            let [base, project] =
                [base, project].map(|it| Case::of(&it.iterations()[..iterations], expansion));
            Seed { vehicle_hours_saved: base.vehicle_hours - project.vehicle_hours, tipping, base, project }
        };
        let seeds = Vec::from_iter(cases.base(project).iter().zip(&cases.projects[project]).map(seed));
        let differences = |seed: &Seed| {
            Difference::by_iteration(&seed.base.iterations, &seed.project.iterations, expansion)
        };
        let estimate = Estimate::of(&Vec::from_iter(seeds.iter().map(differences)));
        let searches =
            |case: fn(&Seed) -> &Case| Vec::from_iter(seeds.iter().map(|seed| &case(seed).iterations[..]));
        let courses = [(BASE, &searches(|seed| &seed.base)), (PROJECT, &searches(|seed| &seed.project))];
        let doubts = courses.map(|(name, seeds)| doubt_of(name, study.goal, expansion, seeds));
        let [bases_gap, projects_gap] = courses.map(|(name, seeds)| gap_remark(name, study.goal, seeds));
        let mut doubts = Vec::from_iter(doubts.into_iter().flatten());
        let (first, strain) = (&cases.base(project)[0].equilibrium, Seed::strain(&seeds, expansion));
        let mut margins = Margins {
            edge: Seed::edge(&seeds),
            border: Seed::border(&seeds, expansion, first.cordon().is_some()),
            ..estimate.margins(expansion, study.vehicle_hours / study.trips.max(1) as f64)
        };
        let is_close_enough = cases.are_dear() && margins.sum() <= CLOSE_ENOUGH * estimate.mean().abs();
        let has_settled = doubts.is_empty() && (estimate.has_settled() || is_close_enough);
        let hidden =
            [&cases.base(project)[0], &cases.projects[project][0]].map(|it| it.hidden_after(iterations));
        margins.sample += hidden[0].zip(hidden[1]).map_or(0.0, |(base, project)| (base - project).abs());
        let new_trips = cases.project(project).connected_trips;
        let averaged = |case: fn(&Seed) -> &Case| {
            Vec::from_iter(seeds.iter().flat_map(|seed| later_half(&case(seed).iterations)))
        };
        let late = AddedLate::of([averaged(|seed| &seed.base), averaged(|seed| &seed.project)], expansion);
        doubts.extend(late.as_ref().and_then(AddedLate::doubt));
        doubts.extend((expansion > 1.0).then(|| Doubt {
            cause: Cause::SampleOnly,
            case: None,
            text: sample_warning(margins),
        }));
        let miss = miss_of_region(&cases.base(project)[0], &cases.projects[project][0], expansion);
        let outgrows_region = miss.is_some_and(|miss| miss > margins.sum());
        margins.border += miss.filter(|_| !outgrows_region).unwrap_or(0.0);
        let is_unproved = first.cordon().is_some() && (miss.is_none() || outgrows_region);
        let saved = margins.around(estimate.mean());
        let remarks = [
            (new_trips > 0).then(|| new_trips_warning(new_trips)),
            late.as_ref().and_then(AddedLate::remark),
            bases_gap,
            projects_gap,
            estimate.is_moving().then(|| drift_warning(margins, iterations)),
            (margins.edge > margins.seeds.max(EDGE_SHARE * saved.mean.abs())).then(|| edge_warning(margins)),
            (strain > margins.seeds.max(EDGE_SHARE * saved.mean.abs())).then(|| border_warning(margins)),
        ];
        let region = first.cordon().and(cases.terms.reach_minutes()).map(|minutes| {
            let own_hours = mean(seeds.iter().map(|seed| seed.base.vehicle_hours_by_iteration[0]));
            let other_vehicle_hours = (study.vehicle_hours - own_hours).max(0.0);
            Region { minutes, trips: expanded(first.trips(), expansion), other_vehicle_hours }
        });
        let elsewhere = region.map_or(0.0, |region| region.other_vehicle_hours);
        Some(Self {
            effect: match saved {
                _ if is_unproved || !doubts.is_empty() => Effect::Unknown,
                Interval { low, .. } if low > 0.0 => Effect::Saves,
                Interval { high, .. } if high < 0.0 => Effect::Costs,
                _ => Effect::None,
            },
            doubts,
            vehicle_hours_saved: saved,
            confidence: CONFIDENCE,
            margins,
            region,
            base_vehicle_hours: elsewhere + mean(seeds.iter().map(|seed| seed.base.vehicle_hours)),
            project_vehicle_hours: elsewhere + mean(seeds.iter().map(|seed| seed.project.vehicle_hours)),
            appraisal: Appraisal::of(&seeds, &cases.classes, expansion, margins.border),
            iterations,
            seeds,
            has_settled,
            outgrows_region,
            remarks: remarks.into_iter().flatten().collect(),
        })
    }

    /// For one whose iterations were to go on.
    pub fn cut_short(mut self) -> Self {
        let text = format!(
            "The work was not finished, and these are the figures after {} iterations.",
            self.iterations
        );
        self.doubts.insert(0, Doubt { cause: Cause::CutShort, case: None, text });
        Self { effect: Effect::Unknown, has_settled: false, ..self }
    }

    /// Whether there is a verdict, which more iterations would hardly move.
    pub fn is_final(&self) -> bool {
        self.has_settled && self.effect != Effect::Unknown
    }

    /// Whether its figures are a verdict, or would be one if the trips were no sample.
    pub fn has_sound_figures(&self) -> bool {
        self.effect != Effect::Unknown || matches!(self.doubts[..], [Doubt { cause: Cause::SampleOnly, .. }])
    }

    pub fn warnings(&self) -> impl Iterator<Item = String> {
        self.doubts.iter().map(|doubt| &doubt.text).chain(&self.remarks).cloned()
    }
}
