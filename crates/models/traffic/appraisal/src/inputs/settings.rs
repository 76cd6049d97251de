//! `appraisal.toml`.

use std::collections::BTreeMap;
use std::fs;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};
use tidewarp_import::Place;
use toml::Value;

use super::too_late;
use crate::series::{Series, YEARS, Year};

/// A larger rate was surely meant as a percentage.
const MOST_RATE: f64 = 0.25;
const MOST_YEARS: Year = 150;
/// TAG's period for a road that is kept up for good, which has no residual value.
const TAG_YEARS: Year = 60;
/// Its discount rate falls after so many.
const TAG_FIRST_RATE_YEARS: Year = 30;

const CARBON: [&str; 4] = ["co2", "co2e", "carbon", "carbon_dioxide"];

/// Whose definition of the ratio is used.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Rules {
    Usdot,
    Tag,
}

/// Who gets the tolls.
#[derive(Clone, Copy, PartialEq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Collector {
    Public,
    Private,
}

pub struct Settings {
    pub currency: String,
    pub price_year: Year,
    pub opening_year: Year,
    pub last_year: Year,
    /// `None` if the file does not say.
    pub stated_rules: Option<Rules>,
    pub toll_collector: Option<Collector>,
    /// Each holds from its year on.
    pub discount_rates: BTreeMap<Year, f64>,
    /// Of a tonne, by the pollutant's name in lower case.
    pub prices: BTreeMap<String, Series>,
    pub files: Files,
}

pub struct Files {
    pub runs: PathBuf,
    pub values: PathBuf,
    pub costs: PathBuf,
    pub crashes: Option<PathBuf>,
    pub link_types: Option<PathBuf>,
    pub rates: Option<PathBuf>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Written {
    currency: String,
    price_year: Year,
    discount_rate: Value,
    opening_year: Year,
    years: Year,
    rules: Option<Rules>,
    toll_collector: Option<Collector>,
    carbon_discount_rate: Option<Value>,
    #[serde(default)]
    later_discount_rates: toml::Table,
    #[serde(default)]
    price_per_tonne: toml::Table,
    runs: Option<PathBuf>,
    values: Option<PathBuf>,
    costs: Option<PathBuf>,
    crashes: Option<PathBuf>,
    link_types: Option<PathBuf>,
    rates: Option<PathBuf>,
}

impl Rules {
    pub fn name(self) -> &'static str {
        match self {
            Self::Usdot => "US DOT",
            Self::Tag => "TAG",
        }
    }

    pub fn other(self) -> Self {
        match self {
            Self::Usdot => Self::Tag,
            Self::Tag => Self::Usdot,
        }
    }
}

impl Settings {
    pub fn read(file: &Path) -> Result<Self> {
        let bytes =
            fs::read(file).with_context(|| format!("{}: cannot read the appraisal", file.display()))?;
        let (text, _, is_malformed) = encoding_rs::UTF_8.decode(&bytes);
        ensure!(!is_malformed, "{}: its letters cannot be made out; save it as UTF-8", file.display());
        let written = toml::from_str(&text).with_context(|| file.display().to_string())?;
        let settings = Self::of(written, file).with_context(|| file.display().to_string())?;
        for (name, price) in &settings.prices {
            if let Some(first) = price.begins_after(settings.opening_year) {
                bail!(too_late(
                    &Place::whole(file),
                    &format!("the prices of `{name}`"),
                    first,
                    settings.opening_year
                ));
            }
        }
        Ok(settings)
    }

    fn of(written: Written, file: &Path) -> Result<Self> {
        let Written { price_year, opening_year, years, .. } = written;
        for (key, year) in [("price_year", price_year), ("opening_year", opening_year)] {
            ensure!(YEARS.contains(&year), "{key} is {year}; write a year such as 2030");
        }
        ensure!(
            (1..=MOST_YEARS).contains(&years),
            "years is {years}; write how many years of benefits are counted, from 1 to {MOST_YEARS}"
        );
        ensure!(!written.currency.trim().is_empty(), "currency is empty; write one such as \"USD\"");
        let mut discount_rates =
            by_year(&written.later_discount_rates, rate).context("later_discount_rates")?;
        discount_rates.insert(Year::MIN, rate(&written.discount_rate).context("discount_rate")?);
        let mut prices = BTreeMap::new();
        for (name, stated) in &written.price_per_tonne {
            let series = match stated {
                Value::Table(years) if !years.is_empty() => by_year(years, price).map(Series),
                _ => price(stated).map(Series::constant),
            };
            let series = series.with_context(|| format!("the price of a tonne of `{name}`"))?;
            // As the heading of its rates is read.
            let name = name.to_lowercase().replace(|letter: char| !letter.is_alphanumeric(), "_");
            ensure!(prices.insert(name.clone(), series).is_none(), "`{name}` has two prices; keep one");
        }

        let beside = |stated: &Option<PathBuf>, usual: &str| {
            let path = file.parent().unwrap_or(file).join(stated.as_deref().unwrap_or(usual.as_ref()));
            if stated.is_some() { path } else { in_any_case(path) }
        };
        let if_there = |stated: &Option<PathBuf>, usual: &str| {
            Some(beside(stated, usual)).filter(|path| stated.is_some() || path.symlink_metadata().is_ok())
        };
        let files = Files {
            runs: beside(&written.runs, "runs.csv"),
            values: beside(&written.values, "values.csv"),
            costs: beside(&written.costs, "costs.csv"),
            crashes: if_there(&written.crashes, "crashes.csv"),
            link_types: if_there(&written.link_types, "link_types.csv"),
            rates: if_there(&written.rates, "rates.csv"),
        };
        ensure!(
            prices.is_empty() || files.rates.is_some(),
            "pollutants have prices, but there is no rates.csv beside this file to say what vehicles emit; \
             add one, or take the prices out"
        );
        let mut settings = Self {
            currency: written.currency.trim().into(),
            price_year,
            opening_year,
            last_year: opening_year + years - 1,
            stated_rules: written.rules,
            toll_collector: written.toll_collector,
            discount_rates,
            prices,
            files,
        };
        if let Some(stated) = &written.carbon_discount_rate {
            rate(stated)
                .and_then(|rate| settings.discount_carbon_at(rate))
                .context("carbon_discount_rate")?;
        }
        Ok(settings)
    }

    /// Each year's price becomes that which has the same present value at the usual rates.
    fn discount_carbon_at(&mut self, rate: f64) -> Result<()> {
        let factors = BTreeMap::from_iter(self.years().map(|year| {
            (
                year,
                (1.0 + rate).powf(f64::from(self.price_year) - f64::from(year)) / self.discount_factor(year),
            )
        }));
        ensure!(
            CARBON.iter().any(|name| self.prices.contains_key(*name)),
            "it would have no effect, since `co2` has no price"
        );
        let own = self.prices.iter_mut().filter(|(name, _)| CARBON.contains(&name.as_str()));
        // Prices that begin too late are left to be refused.
        for (_, price) in own.filter(|(_, price)| price.begins_after(self.opening_year).is_none()) {
            *price =
                Series(factors.iter().map(|(&year, factor)| (year, price.in_year(year) * factor)).collect());
        }
        Ok(())
    }

    pub fn rules(&self) -> Rules {
        self.stated_rules.unwrap_or(Rules::Usdot)
    }

    pub fn counts_residual(&self, rules: Rules) -> bool {
        rules == Rules::Usdot || self.last_year + 1 - self.opening_year < TAG_YEARS
    }

    /// Whether one discount rate is given for a period in which the rules have several.
    pub fn lacks_later_rates(&self) -> bool {
        self.rules() == Rules::Tag
            && self.discount_rates.len() == 1
            && self.last_year - self.opening_year >= TAG_FIRST_RATE_YEARS
    }

    /// Those in which the project is open.
    pub fn years(&self) -> RangeInclusive<Year> {
        self.opening_year..=self.last_year
    }

    /// What a sum in this year is worth in the price year.
    pub fn discount_factor(&self, year: Year) -> f64 {
        let step = |year| 1.0 + self.discount_rates.range(..=year).next_back().map_or(0.0, |(_, &rate)| rate);
        let growth = |from: Year, to: Year| (from + 1..=to).map(step).product::<f64>();
        growth(year, self.price_year) / growth(self.price_year, year)
    }
}

fn number(value: &Value) -> Option<f64> {
    value.as_float().or(value.as_integer().map(|whole| whole as f64))
}

fn rate(value: &Value) -> Result<f64> {
    let percent = || Some(value.as_str()?.strip_suffix('%')?.trim().parse::<f64>().ok()? / 100.0);
    let rate = number(value).or_else(percent).filter(|rate| (0.0..=MOST_RATE).contains(rate));
    rate.with_context(|| format!("it is {value}; write a rate of up to {MOST_RATE}, such as 0.07 or \"7%\""))
}

fn price(value: &Value) -> Result<f64> {
    number(value).filter(|price| (0.0..1e15).contains(price)).with_context(|| {
        format!("it is {value}; write a number such as 200, or one for each year, as in {{ 2030 = 200, 2050 = 300 }}")
    })
}

fn by_year(table: &toml::Table, figure: fn(&Value) -> Result<f64>) -> Result<BTreeMap<Year, f64>> {
    let entry = |(key, value): (&String, &Value)| {
        let year = key.parse().ok().filter(|year| YEARS.contains(year));
        let year =
            year.with_context(|| format!("`{key}` is not a year; other keys go above the first [heading]"))?;
        Ok((year, figure(value).with_context(|| key.clone())?))
    };
    table.iter().map(entry).collect()
}

/// Where letters' case matters, `Crashes.csv` would be taken for no table.
fn in_any_case(path: PathBuf) -> PathBuf {
    let name = path.file_name().unwrap_or_default();
    let entries = fs::read_dir(path.with_file_name(".")).into_iter().flatten().flatten();
    let alike = entries.map(|entry| entry.file_name()).filter(|own| own.eq_ignore_ascii_case(name));
    let found = alike.min_by_key(|own| (own != name, own.clone()));
    found.map_or(path.clone(), |own| path.with_file_name(own))
}
