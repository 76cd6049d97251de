//! What a project saves in one simulated period, in hours, distance, crashes and tonnes, and the price of each.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result};
use tidewarp_report::interval::{CONFIDENCE, Confidence, Interval, mean};
use tidewarp_report::measures::Rates;
use tidewarp_traffic::rules::Class;

use crate::inputs::{Crashes, Inputs};
use crate::ledger::Item;
use crate::run::Verdict;
use crate::series::{Series, Year};
use crate::travel::{LinkSaving, Row, Travel};

/// The classes' savings add up to the verdict's but for rounding, which is far below this share of all hours.
const ROUNDING_SHARE: f64 = 1e-9;
const NEW_TRIPS: &str = "The project gives a way to trips that had none. What those trips gain is not known, and their \
                         time and distance would count against it.";
const NO_CLASSES: &str = "The run does not say which classes save the time. Judge the project again.";

pub struct Savings {
    pub all: Vec<Saving>,
    /// The items that the run kept no figures for.
    pub lacking: BTreeSet<Item>,
    /// How much more is paid in tolls.
    pub revenue: f64,
    hours: Interval,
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
    fn new(verdict: &Verdict) -> Self {
        Self { seeds: verdict.seeds.len(), sums: BTreeMap::new() }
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
        verdict: &Verdict,
        classes: &[Class],
        travel: &Travel,
        inputs: &Inputs,
    ) -> Result<Result<Self, String>> {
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
        let trips = travel.trips.of(verdict);
        let lost_trips = trips.into_iter().flatten().map(|row| row.sign * row.figures[1] as f64).sum::<f64>();
        let are_connected = match &verdict.demand {
            Some(demand) if !verdict.has_fixed_demand() => demand.connected > 0,
            _ => lost_trips != 0.0,
        };
        if are_connected || (all_saved - hours.mean).abs() > ROUNDING_SHARE * all_hours {
            return Ok(Err(NEW_TRIPS.into()));
        }

        let revenue = effects.into_iter().flatten().map(|it| it.project.tolls - it.base.tolls).sum();
        let hours = verdict.benefit();
        let mut savings = Self { all: Vec::new(), lacking: BTreeSet::new(), revenue, hours, mix: Vec::new() };
        // A class that never drives needs no values.
        for (class, (name, base, saved)) in by_class.into_iter().enumerate().filter(|(_, it)| it.1 > 0.0) {
            let saved = saved + verdict.worth(class).vehicle_hours;
            let values = inputs.values.of(name)?;
            let price = Price(vec![values.person_hour.clone(), values.occupancy.clone()]);
            savings.mix.push((base / all_hours, price.clone()));
            let (of, unit) = (name.to_lowercase(), "vehicle-hours".into());
            savings.all.push(Saving { item: Item::Time, of, unit, by_seed: vec![saved], price });
        }
        // A part of what further trips are worth shows in the tolls that they are willing to pay.
        let worth_tolls = (0..classes.len()).map(|class| verdict.worth(class).tolls).sum::<f64>();
        savings.all.extend((worth_tolls != 0.0).then(|| Saving {
            item: Item::Time,
            of: "changed trips' tolls".into(),
            unit: inputs.settings.currency.clone(),
            by_seed: vec![worth_tolls],
            price: Price(vec![Series::constant(1.0)]),
        }));
        let by_link = travel.by_link(verdict);
        if inputs.values.has_running_costs() {
            savings.add(Item::Running, running(verdict, classes, trips, by_link.as_deref(), inputs)?);
        }
        if let Some(rates) = &inputs.crashes {
            savings.add(Item::Crashes, by_link.map(|links| crashes(verdict, &links, rates)).transpose()?);
        }
        if let Some(rates) = inputs.rates.as_ref().filter(|_| !inputs.settings.prices.is_empty()) {
            let saved =
                travel.speeds.of(verdict).map(|rows| emissions(verdict, classes, rows, rates, inputs));
            savings.add(Item::Emissions, saved.transpose()?);
        }
        Ok(Ok(savings))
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
            seeds => Confidence::new(CONFIDENCE, seeds).interval(by_seed.into_iter()).margin(),
        };
        let an_hour = self.mix.iter().map(|(share, price)| share * price.in_year(year)).sum::<f64>();
        let Interval { mean, low, high } = self.hours;
        [mean - low, high - mean].map(|hours| noise + an_hour * hours)
    }
}

/// Without sums of the trips, the links' volumes give the distance of a single class.
fn running(
    verdict: &Verdict,
    classes: &[Class],
    trips: Option<&[Row<3>]>,
    links: Option<&[LinkSaving]>,
    inputs: &Inputs,
) -> Result<Option<Vec<Saving>>> {
    let (mut metres, distance) = (Tally::new(verdict), inputs.values.distance);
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
                .map(|it| (it + verdict.worth(class).distance_m) / distance.metres)
                .collect(),
            price: Price(vec![inputs.values.of(name)?.running.clone()]),
        })
    };
    metres.sums.into_iter().map(saving).collect::<Result<_>>().map(Some)
}

fn crashes(verdict: &Verdict, links: &[LinkSaving], rates: &Crashes) -> Result<Vec<Saving>> {
    let mut metres = Tally::new(verdict);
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
    verdict: &Verdict,
    classes: &[Class],
    rows: &[Row<3>],
    rates: &Rates,
    inputs: &Inputs,
) -> Result<Vec<Saving>> {
    let (curves, mut tonnes) = (rates.of(classes)?, Tally::new(verdict));
    for &Row { seed, sign, figures: [class, distance_dm, travel_ms] } in rows {
        let (curve, mut grams) =
            (curves.get(class as usize).context("its trips are of an unknown class")?, Vec::new());
        curve.add(distance_dm as f64 / 10.0, travel_ms as f64 / 1000.0, &mut grams);
        rates
            .pollutants
            .iter()
            .zip(grams)
            .try_for_each(|(name, grams)| tonnes.add(name, seed, sign * grams / 1e6))?;
    }
    let saving = |(name, by_seed): (&String, Vec<f64>)| {
        let price = Price(vec![inputs.settings.prices.get(name)?.clone()]);
        Some(Saving { item: Item::Emissions, of: name.clone(), unit: "tonnes".into(), by_seed, price })
    };
    Ok(tonnes.sums.into_iter().filter_map(saving).collect())
}
