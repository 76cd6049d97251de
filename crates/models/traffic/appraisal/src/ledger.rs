//! A project's gains and losses in each year. A gain is positive, so a cost is negative.

use std::collections::{BTreeMap, BTreeSet};

use serde::Serialize;

use crate::inputs::{RunRow, Settings};
use crate::savings::Savings;
use crate::series::{Series, Year};
use crate::service::Service;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Item {
    Time,
    Running,
    Crashes,
    Emissions,
    /// What drivers pay, which cancels the revenue.
    Tolls,
    Revenue,
    Residual,
    Maintenance,
    Capital,
}

#[derive(Default)]
pub struct Ledger {
    pub amounts: BTreeMap<(Year, Item), f64>,
    /// What the savings' amounts are made of, by the class, the kind of crash or the pollutant.
    pub quantities: BTreeMap<(Year, Item, String), Quantity>,
    /// The present value of how far the benefits may lie below and above their sum.
    pub margins: [f64; 2],
    /// The present value of the capital whose life outlasts the appraisal, whether or not the rules count it.
    pub residual: f64,
}

pub struct Quantity {
    pub saved: f64,
    pub unit: String,
    pub price: f64,
}

impl Item {
    pub const ALL: [Self; 9] = [
        Self::Time,
        Self::Running,
        Self::Crashes,
        Self::Emissions,
        Self::Tolls,
        Self::Revenue,
        Self::Residual,
        Self::Maintenance,
        Self::Capital,
    ];

    pub fn title(self) -> &'static str {
        match self {
            Self::Time => "Travel time",
            Self::Running => "Running costs",
            Self::Crashes => "Crashes",
            Self::Emissions => "Emissions",
            Self::Tolls => "Tolls paid",
            Self::Revenue => "Toll revenue",
            Self::Residual => "Residual value",
            Self::Maintenance => "Maintenance",
            Self::Capital => "Capital",
        }
    }
}

impl Ledger {
    fn add(&mut self, year: Year, item: Item, amount: f64) {
        if amount != 0.0 {
            *self.amounts.entry((year, item)).or_default() += amount;
        }
    }

    pub fn present_value(&self, item: Item, settings: &Settings) -> f64 {
        let own = self.amounts.iter().filter(|(key, _)| key.1 == item);
        own.fold(0.0, |sum, (&(year, _), amount)| sum + amount * settings.discount_factor(year))
    }

    /// `periods` has every period of every modelled year.
    pub fn add_savings(
        &mut self,
        periods: &[(&RunRow, &Savings)],
        service: &Service,
        settings: &Settings,
        left_out: &BTreeSet<Item>,
    ) {
        for &(row, savings) in periods {
            // What this modelled year counts for in each year, as it gives way to those beside it.
            let weight =
                Series(periods.iter().map(|it| (it.0.year, f64::from(it.0.year == row.year))).collect());
            for year in settings.years() {
                let times = row.times_a_year * weight.in_year(year) * service.in_year(year);
                for saving in savings.all.iter().filter(|it| !left_out.contains(&it.item)) {
                    let (saved, price) = (times * saving.quantity(), saving.price.in_year(year));
                    self.add(year, saving.item, saved * price);
                    let entry = self.quantities.entry((year, saving.item, saving.of.clone()));
                    entry
                        .or_insert_with(|| Quantity { saved: 0.0, unit: saving.unit.clone(), price })
                        .saved += saved;
                }
                self.add(year, Item::Tolls, -times * savings.revenue);
                self.add(year, Item::Revenue, times * savings.revenue);
                // Added in full, since the runs of one network may all err the same way.
                for (sum, margin) in self.margins.iter_mut().zip(savings.margins(year, left_out)) {
                    *sum += times * margin * settings.discount_factor(year);
                }
            }
        }
    }

    /// Gives what the user should hear of these costs.
    pub fn add_costs(&mut self, service: &Service, settings: &Settings) -> Vec<String> {
        let (&Settings { opening_year, last_year, .. }, costs) = (settings, service.costs);
        let (mut upkeep, mut remarks, mut residual) = (BTreeMap::<Year, f64>::new(), Vec::new(), 0.0);
        for cost in costs.iter().filter(|it| it.year <= last_year) {
            self.add(cost.year, Item::Capital, -cost.capital);
            if let Some((left, life)) = cost.years_left(last_year + 1, opening_year).zip(cost.life_years) {
                residual += cost.capital * left / life;
            }
            if let Some(yearly) = cost.maintenance {
                *upkeep.entry(cost.year).or_default() += yearly;
            }
        }
        self.residual = residual * settings.discount_factor(last_year);
        if settings.counts_residual(settings.rules()) {
            self.add(last_year, Item::Residual, residual);
        } else if residual > 0.0 {
            remarks.push("TAG counts no residual value after so long a period, so it has none.".into());
        }
        for year in settings.years() {
            let yearly = upkeep.range(..=year).next_back().map_or(0.0, |(_, &yearly)| yearly);
            self.add(year, Item::Maintenance, -yearly * service.in_year(year));
        }

        if costs.iter().any(|it| it.year > last_year) {
            remarks.push(format!(
                "Its costs after {last_year}, the last year of the appraisal, are not counted."
            ));
        }
        if let Some(year) = settings.years().find(|&year| service.in_year(year) < 1.0) {
            remarks.push(format!(
                "Its life is over by the end of {}, so it has no benefits or maintenance after that until it is renewed.",
                if service.in_year(year) > 0.0 { year } else { year - 1 }
            ));
        } else if let Some(year) = settings.years().find(|&year| service.is_worn_in(year)) {
            remarks.push(format!(
                "In {year} most of its capital with a life has outlived that. The rest is taken to keep it open, with no renewal."
            ));
        }
        let builds = |year: Year| costs.iter().any(|it| it.year == year && it.capital > 0.0);
        let mut changes = upkeep.iter().zip(upkeep.iter().skip(1));
        if let Some(((earlier, _), (year, _))) =
            changes.find(|&((_, &old), (&year, &new))| builds(year) && old != new && old != 0.0 && new != 0.0)
        {
            remarks.push(format!(
                "The maintenance that is given for {year} takes the place of that for {earlier}. If it is only for what is \
                 built then, write their sum."
            ));
        }
        let is_lone =
            |year: Year| year > opening_year && year < last_year && !upkeep.contains_key(&(year + 1));
        if let Some((year, _)) = upkeep.iter().find(|&(&year, &yearly)| yearly != 0.0 && is_lone(year)) {
            remarks.push(format!(
                "The maintenance that is given for {year} is paid every year from then, until a later row gives another. \
                 A sum that is paid once belongs under capital."
            ));
        }
        remarks
    }
}
