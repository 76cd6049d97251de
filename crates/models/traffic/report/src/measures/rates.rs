//! The user's table of what vehicles emit at each speed.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use tidewarp_import::reading::{Meaning, Name, lists, names};
use tidewarp_import::{Located, Table};
use tidewarp_traffic::rules::Class;

use super::{Units, rated_classes};

const UNITS_FIX: &str =
    "put the units in the headings, as in speed_kph, speed_mph, co2_g_per_km and nox_g_per_mile";

const MIXED_FIX: &str = "give each class one row for each speed, with the mean rate of its fleet. Head the column `class` if it \
                         names the classes, or `note` if it is only a remark";

#[derive(Default)]
pub struct Rates {
    file: PathBuf,
    pub pollutants: Vec<String>,
    /// By the name of a class, in lower case.
    curves: BTreeMap<String, Curve>,
    /// What else the file has, in words.
    pub unused: Vec<String>,
}

/// Metres a second, rising, each with the grams of every pollutant for a metre.
#[derive(Default)]
pub struct Curve(Vec<(f64, Vec<f64>)>);

/// What comes before a heading's unit, and that unit's size.
fn split(table: &Table, column: usize, units: &[(&str, f64)]) -> Option<(String, f64)> {
    let unit = table.unit(Some(column)).map(|unit| format!("_{}", unit.replace(['/', ' ', '-'], "_")));
    let unit = unit.map(|unit| unit.replace("_vehicle_", "_").replace("_veh_", "_"));
    let whole = format!("{}{}", table.heading(Some(column)), unit.unwrap_or_default()).replace("_per_", "_");
    units.iter().find_map(|&(ending, size)| Some((whole.strip_suffix(ending)?.to_owned(), size)))
}

impl Rates {
    pub fn read(file: &Path) -> Result<Self> {
        let mut table = Table::open(file, names("rates: speed"), None)?;
        let [speed] = table.required_columns([names("rates: speed")])?;
        let class = table.column(names("class")).or_else(|| table.column(names("mode")));
        let unclear = |table: &Table, at: usize| {
            table.heading_place().error(format!("`{}` has no known unit", table.label(at)), UNITS_FIX)
        };
        let (kph, mph, mile) = (1.0 / 3.6, Units::MILE_M / 3600.0, 1.0 / Units::MILE_M);
        let at = speed.context("it has no speeds")?;
        let speeds = [("_kph", kph), ("_kmh", kph), ("_km_h", kph), ("_mph", mph)];
        let (_, metres_a_second) = split(&table, at, &speeds).ok_or_else(|| unclear(&table, at))?;
        let rates = [("_g_km", 1e-3), ("_g_mile", mile), ("_g_mi", mile), ("_mg_km", 1e-6), ("_kg_km", 1.0)];
        let is_other = |&at: &usize| {
            ![speed, class].contains(&Some(at))
                && !table.label(at).is_empty()
                && !lists("rates: remarks", table.label(at))
        };
        let others = Vec::from_iter((0..table.headings().count()).filter(is_other));
        let (mut pollutants, mut columns, mut remarks) = (Vec::new(), Vec::new(), Vec::new());
        for at in others {
            match split(&table, at, &rates) {
                Some((name, _))
                    if Name::new(&name).likely_meaning().is_some_and(|it| it != Meaning::MotorTraffic) =>
                {
                    let problem = format!("`{}` is a rate for only some vehicles", table.label(at));
                    let fix = "give each class rows of its own, under a column `class`, and each pollutant one column";
                    return Err(table.heading_place().error(problem, fix).into());
                }
                Some((name, _)) if pollutants.contains(&name) => {
                    let problem = format!("`{name}` has two columns, so it would count twice");
                    let fix = "keep one. If they are for different classes, give each class rows of its own, under a column `class`";
                    return Err(table.heading_place().error(problem, fix).into());
                }
                Some((name, size)) => {
                    pollutants.push(name);
                    columns.push((table.take(at), size));
                }
                None => remarks.push(at),
            }
        }
        let (mut curves, mut kinds) = (BTreeMap::<_, Curve>::new(), BTreeMap::new());
        table.each_row(|row| {
            if let Some(&at) = remarks.iter().find(|&&at| row.number_in(Some(at)).is_ok_and(|it| it.is_some())) {
                return Err(unclear(row, at));
            }
            let amount = |column| row.amount_in(column)?.ok_or_else(|| row.empty(column));
            // A spreadsheet's merged cells leave a class's later rows blank.
            let unnamed = || row.error("this row has no class", "name one in every row, or `all`");
            let name = class.map_or(Ok("all"), |_| row.text(class).ok_or_else(unnamed))?.to_lowercase();
            // Rows make one curve only if nothing but their speeds tells them apart.
            for &at in &remarks {
                let Some(text) = row.text(Some(at)).map(str::to_lowercase) else { continue };
                let first = kinds.entry((name.clone(), at)).or_insert_with(|| text.clone());
                if *first != text {
                    let problem = format!(
                        "`{}` is `{text}` here and `{first}` above, so these rates may be for unlike vehicles or roads",
                        row.label(at)
                    );
                    return Err(row.error(problem, MIXED_FIX));
                }
            }
            let Curve(curve) = curves.entry(name).or_default();
            let speed = amount(speed)? * metres_a_second;
            let place = curve.partition_point(|point| point.0 < speed);
            if curve.get(place).is_some_and(|point| point.0 == speed) {
                return Err(row.error("another row has this class and speed", "keep one of them"));
            }
            let grams = columns.iter().map(|&(at, size)| Ok(amount(at)? * size));
            curve.insert(place, (speed, grams.collect::<Result<_, _>>()?));
            Ok(())
        })?;
        anyhow::ensure!(
            !pollutants.is_empty() && !curves.is_empty(),
            "{}: there are no rates in it; {UNITS_FIX}",
            file.display()
        );
        Ok(Self { file: file.into(), pollutants, curves, unused: table.remainder() })
    }

    /// A curve for each class, or none if no rates were given.
    pub fn of(&self, classes: &[Class]) -> Result<Vec<&Curve>> {
        if self.curves.is_empty() {
            return Ok(Vec::new());
        }
        let labels = Vec::from_iter(self.curves.keys().map(String::as_str));
        let chosen =
            rated_classes::choose(&labels, classes).with_context(|| self.file.display().to_string())?;
        Ok(chosen.into_iter().map(|label| &self.curves[label]).collect())
    }
}

impl Curve {
    /// Adds the grams of a drive at one speed. The rate runs straight between two speeds, and level beyond the first and the last.
    pub fn add(&self, metres: f64, seconds: f64, sums: &mut Vec<f64>) {
        let speed = metres / seconds.max(1e-3);
        let next = self.0.partition_point(|point| point.0 < speed);
        let ((low, slow), (high, fast)) =
            (&self.0[next.saturating_sub(1)], &self.0[next.min(self.0.len() - 1)]);
        let along = if high > low { (speed - low) / (high - low) } else { 0.0 };
        sums.resize(slow.len(), 0.0);
        for (sum, (slow, fast)) in sums.iter_mut().zip(slow.iter().zip(fast)) {
            *sum += metres * (slow + along * (fast - slow));
        }
    }
}
