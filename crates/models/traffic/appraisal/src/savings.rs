//! What a project saves in one simulated period, in hours, distance, crashes and tonnes, and the price of each.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result};
use tidewarp_report::interval::{CONFIDENCE, Confidence, Interval, mean};
use tidewarp_report::measures::{Rates, SpeedGroup};
use tidewarp_study::{Judged, Judgement};
use tidewarp_traffic::rules::Class;

use crate::inputs::{Crashes, Inputs};
use crate::ledger::Item;
use crate::series::{Series, Year};
use crate::travel::{LinkSaving, Row, Travel};

/// The classes' savings add up to the verdict's but for rounding, which is far below this share of all hours.
const ROUNDING_SHARE: f64 = 1e-9;
const DRIFTED_BASE: &str = "Release 0.7 ranked it, and set its distances against those of a base that had had more iterations. \
                            Rank the projects again.";
const CHANGED_TOLLS: &str = "changed trips' tolls";
const NO_CLASSES: &str = "The run does not say which classes save the time. Judge the project again.";

pub struct Savings {
    pub all: Vec<Saving>,
    /// The items that the run kept no figures for.
    pub lacking: BTreeSet<Item>,
    /// How much more is paid in tolls.
    pub revenue: f64,
    hours: Interval,
    /// The share of its saving by which it may err because its trips are copies of a sample.
    sample_share: f64,
    /// Each class's share of the base's hours, with the price of one.
    mix: Vec<(f64, Price)>,
}

pub struct Saving {
    pub item: Item,
    /// A class, a kind of crash or a pollutant.
    pub of: String,
    pub unit: String,
    /// Time has only its mean, since the verdict has its interval.
    by_seed: Vec<f64>,
    pub price: Price,
}

/// The product of some figures.
#[derive(Clone)]
pub struct Price(Vec<Series>);

impl Price {
    pub fn in_year(&self, year: Year) -> f64 {
        self.0.iter().map(|factor| factor.in_year(year)).product()
    }
}

impl Saving {
    pub fn quantity(&self) -> f64 {
        mean(self.by_seed.iter().copied())
    }
}

/// Sums under each seed, by some key.
struct Tally<Key> {
    seeds: usize,
    sums: BTreeMap<Key, Vec<f64>>,
}

impl<Key: Ord> Tally<Key> {
    fn new(judgement: &Judgement) -> Self {
        Self { seeds: judgement.verdict.seeds.len(), sums: BTreeMap::new() }
    }

    fn add(&mut self, key: Key, seed: usize, amount: f64) -> Result<()> {
        let sums = self.sums.entry(key).or_insert_with(|| vec![0.0; self.seeds]);
        *sums.get_mut(seed).context("its tables have more seeds than its verdict")? += amount;
        Ok(())
    }
}

impl Savings {
    /// The inner error says why this project cannot be appraised.
    pub fn of(
        judgement: &Judgement,
        classes: &[Class],
        travel: &Travel,
        inputs: &Inputs,
    ) -> Result<Result<Self, String>> {
        let Judgement { verdict, .. } = judgement;
        let (hours, effects) =
            (verdict.vehicle_hours_saved, verdict.appraisal.as_ref().map(|it| &it.classes));
        let by_class = match (effects, classes) {
            (Some(effects), _) => Vec::from_iter(effects.iter().map(|it| {
                (&it.name, it.base.vehicle_hours, it.base.vehicle_hours - it.project.vehicle_hours)
            })),
            (None, [only]) => vec![(&only.name, 1.0, hours.mean)],
            (None, _) => return Ok(Err(NO_CLASSES.into())),
        };
        let [all_hours, all_saved] = by_class.iter().fold([0.0; 2], |sum, it| [sum[0] + it.1, sum[1] + it.2]);
        let trips = travel.trips.of(judgement);
        // An early release's record does not say whether the project connects trips, but its figures do.
        let lost_trips = trips.into_iter().flatten().map(|row| row.sign * row.figures[1] as f64).sum::<f64>();
        if judgement.has_fixed_demand() && lost_trips != 0.0
            || (all_saved - hours.mean).abs() > ROUNDING_SHARE * all_hours
        {
            return Ok(Err(Judged::NEW_TRIPS.into()));
        }

        let revenue = effects.into_iter().flatten().map(|it| it.project.tolls - it.base.tolls).sum();
        let hours = verdict.benefit();
        let sample_share = (verdict.margins.sample / hours.mean.abs().max(f64::MIN_POSITIVE)).min(1.0);
        let (all, lacking, mix) = Default::default();
        let mut savings = Self { all, lacking, revenue, hours, sample_share, mix };
        // A class that never drives needs no values.
        for (class, (name, base, saved)) in
            by_class.into_iter().enumerate().filter(|(_, it)| it.1 > 0.0 || it.2 != 0.0)
        {
            let saved = saved + judgement.worth(class).vehicle_hours;
            let values = inputs.values.of(name)?;
            let price = Price(vec![values.person_hour.clone(), values.occupancy.clone()]);
            savings.mix.push((base / all_hours, price.clone()));
            let (of, unit) = (name.to_lowercase(), "vehicle-hours".into());
            savings.all.push(Saving { item: Item::Time, of, unit, by_seed: vec![saved], price });
        }
        // A part of what further trips are worth shows in the tolls that they are willing to pay.
        let worth_tolls = (0..classes.len()).map(|class| judgement.worth(class).tolls).sum::<f64>();
        savings.all.extend((worth_tolls != 0.0).then(|| Saving {
            item: Item::Time,
            of: CHANGED_TOLLS.into(),
            unit: inputs.settings.currency.clone(),
            by_seed: vec![worth_tolls],
            price: Price(vec![Series::constant(1.0)]),
        }));
        let by_link = travel.by_link(judgement);
        if inputs.values.has_running_costs() {
            savings.add(Item::Running, running(judgement, classes, trips, by_link.as_deref(), inputs)?);
        }
        if let Some(rates) = &inputs.crashes {
            savings.add(Item::Crashes, by_link.map(|links| crashes(judgement, &links, rates)).transpose()?);
        }
        if let Some(rates) = inputs.rates.as_ref().filter(|_| !inputs.settings.prices.is_empty()) {
            let saved =
                travel.speeds.of(judgement).map(|rows| emissions(judgement, classes, rows, rates, inputs));
            savings.add(Item::Emissions, saved.transpose()?);
        }
        if judgement.has_drifted_base && savings.all.iter().any(|it| it.item != Item::Time) {
            return Ok(Err(DRIFTED_BASE.into()));
        }
        Ok(Ok(savings))
    }

    /// Whether any of its figures is in the tolls' currency.
    pub fn has_tolls(&self) -> bool {
        self.revenue != 0.0 || self.all.iter().any(|it| it.of == CHANGED_TOLLS)
    }

    fn add(&mut self, item: Item, savings: Option<Vec<Saving>>) {
        self.lacking.extend(savings.is_none().then_some(item));
        self.all.extend(savings.into_iter().flatten());
    }

    /// How far the true worth of the period may lie below and above the sum of its savings, at a year's prices.
    pub fn margins(&self, year: Year, left_out: &BTreeSet<Item>) -> [f64; 2] {
        let mut by_seed = Vec::<f64>::new();
        for saving in self.all.iter().filter(|it| it.item != Item::Time && !left_out.contains(&it.item)) {
            let price = saving.price.in_year(year);
            by_seed.resize(saving.by_seed.len(), 0.0);
            by_seed.iter_mut().zip(&saving.by_seed).for_each(|(sum, quantity)| *sum += price * quantity);
        }
        let noise = match by_seed.len() {
            0 | 1 => 0.0,
            seeds => {
                let worth = Confidence::new(CONFIDENCE, seeds).interval(by_seed.into_iter());
                worth.margin() + self.sample_share * worth.mean.abs()
            }
        };
        let an_hour = self.mix.iter().map(|(share, price)| share * price.in_year(year)).sum::<f64>();
        let Interval { mean, low, high } = self.hours;
        [mean - low, high - mean].map(|hours| noise + an_hour * hours)
    }
}

/// Without sums of the trips, the links' volumes give the distance of a single class.
fn running(
    judgement: &Judgement,
    classes: &[Class],
    trips: Option<&[Row<3>]>,
    links: Option<&[LinkSaving]>,
    inputs: &Inputs,
) -> Result<Option<Vec<Saving>>> {
    let (mut metres, distance) = (Tally::new(judgement), inputs.values.distance);
    match (trips, links.filter(|_| classes.len() == 1)) {
        (Some(trips), _) => {
            trips.iter().try_for_each(|&Row { seed, sign, figures: [class, _, distance_m] }| {
                metres.add(class as usize, seed, sign * distance_m as f64)
            })?
        }
        (None, Some(links)) => links.iter().try_for_each(|link| metres.add(0, link.seed, link.metres))?,
        (None, None) => return Ok(None),
    }
    let saving = |(class, metres): (usize, Vec<f64>)| {
        let name = &classes.get(class).context("its trips are of an unknown class")?.name;
        Ok(Saving {
            item: Item::Running,
            of: name.to_lowercase(),
            unit: format!("vehicle-{}", distance.name),
            by_seed: metres
                .iter()
                .map(|it| (it + judgement.worth(class).distance_m) / distance.metres)
                .collect(),
            price: Price(vec![inputs.values.of(name)?.running.clone()]),
        })
    };
    metres.sums.into_iter().map(saving).collect::<Result<_>>().map(Some)
}

fn crashes(judgement: &Judgement, links: &[LinkSaving], rates: &Crashes) -> Result<Vec<Saving>> {
    let mut metres = Tally::new(judgement);
    for link in links.iter().filter(|link| link.metres != 0.0) {
        metres.add(
            rates.rated_as(link.id, rates.type_of(link.id, link.facility_type))?,
            link.seed,
            link.metres,
        )?;
    }
    let savings = metres.sums.iter().flat_map(|(&road, metres)| {
        rates.types[road].iter().map(move |(severity, risk)| Saving {
            item: Item::Crashes,
            of: format!("{severity} on {road}"),
            unit: "crashes".into(),
            by_seed: metres.iter().map(|it| it * risk.per_vehicle_metre).collect(),
            price: Price(vec![Series::constant(risk.cost_each)]),
        })
    });
    Ok(savings.collect())
}

fn emissions(
    judgement: &Judgement,
    classes: &[Class],
    rows: &[Row<3>],
    rates: &Rates,
    inputs: &Inputs,
) -> Result<Vec<Saving>> {
    // A comparison keeps these by origin, and a ranking does not. Summed alike, the two give the same figure.
    let mut bands = BTreeMap::<_, [[u64; 2]; 2]>::new();
    for &Row { seed, sign, figures: [class, distance_dm, travel_ms] } in rows {
        let own = [distance_dm as u64, travel_ms as u64];
        let sums =
            &mut bands.entry((seed, class, SpeedGroup::whole_kph(own))).or_default()[usize::from(sign < 0.0)];
        *sums = [sums[0] + own[0], sums[1] + own[1]];
    }
    let (curves, mut tonnes) = (rates.of(classes)?, Tally::new(judgement));
    for ((seed, class, _), cases) in bands {
        let curve = curves.get(class as usize).context("its trips are of an unknown class")?;
        let [base, project] = cases.map(|[distance_dm, travel_ms]| {
            let mut grams = Vec::new();
            curve.add(distance_dm as f64 / 10.0, travel_ms as f64 / 1000.0, &mut grams);
            grams
        });
        for (name, (base, project)) in rates.pollutants.iter().zip(base.into_iter().zip(project)) {
            tonnes.add(name, seed, (base - project) / 1e6)?;
        }
    }
    let saving = |(name, by_seed): (&String, Vec<f64>)| {
        let price = Price(vec![inputs.settings.prices.get(name)?.clone()]);
        Some(Saving { item: Item::Emissions, of: name.clone(), unit: "tonnes".into(), by_seed, price })
    };
    Ok(tonnes.sums.into_iter().filter_map(saving).collect())
}
