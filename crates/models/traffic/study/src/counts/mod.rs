//! Traffic counts, and how well a loading matches them.

mod file;
mod sites;

use std::collections::HashMap;
use std::ops::Range;

use anyhow::{Result, ensure};
use serde::Serialize;
use tidewarp::{Folder, Scenario, Time};
use tidewarp_import::{Errors, InputError};
use tidewarp_model::format_clock;
use tidewarp_report::Roads;
use tidewarp_traffic::link_stats_table;

use crate::names::roads_of;
use file::Row;
use sites::Sites;

const HOUR_MS: f64 = 3_600_000.0;
/// The usual standard is that 85% of counts have a GEH under this.
const GOOD_GEH: f64 = 5.0;

pub struct Counts {
    counts: Vec<Count>,
    /// The real vehicles that each simulated one stands for.
    expansion: f64,
}

struct Count {
    link_id: String,
    links: Vec<u32>,
    /// `None` for the whole run.
    period: Option<Range<Time>>,
    vehicles: f64,
}

#[derive(Serialize)]
pub struct Fit {
    pub share_of_good_geh: f64,
    /// The root of the mean squared error, over the mean count. `None` if every count is zero.
    pub rmse: Option<f64>,
    pub expansion: f64,
    pub counts: Vec<Compared>,
}

#[derive(Serialize)]
pub struct Compared {
    pub link_id: String,
    pub period: Option<Range<Time>>,
    pub counted: f64,
    pub modelled: f64,
    pub geh: f64,
}

impl Counts {
    /// A study's report uses the file of this name in its folder.
    pub const NAME: &str = "counts.csv";

    pub fn read(file: &str, text: &[u8], scenario: &Scenario) -> Result<Self> {
        let tables = scenario.root()?.get("output").get("tables").or("[link_stats]").list()?;
        ensure!(
            tables.iter().any(|table| table.text().is_ok_and(|name| name == "link_stats")),
            "{file}: counts need `link_stats` among output.tables"
        );
        let roads = roads_of(scenario)?;
        let mut errors = Errors::default();
        let rows = file::read(file.as_ref(), text, &mut errors)?;
        let sites = Sites::of(&rows, &roads);
        let count = |row: Row| {
            let (link_id, links) = sites.find(&row)?;
            check_period(&row, &roads)?;
            Ok(Count { link_id, links, period: row.period, vehicles: row.vehicles })
        };
        let counts = Vec::from_iter(rows.into_iter().filter_map(|row| errors.keep(count(row))));
        errors.finish()?;
        ensure!(!counts.is_empty(), "{file}: there are no counts in it");
        Ok(Self { counts, expansion: roads.expansion() })
    }

    /// Against the `link_stats` of a results folder.
    pub(crate) fn fit(self, loading: &Folder) -> Result<Fit> {
        let links = self.counts.iter().flat_map(|count| &count.links);
        let mut bins: HashMap<u32, Vec<(Time, u64)>> = links.map(|&link| (link, Vec::new())).collect();
        let table = link_stats_table();
        for part in loading.file_names(&table.name)? {
            for row in tidewarp_rows::read_words(&table, std::fs::read(loading.place(part))?.into())?
                .chunks(table.width())
            {
                let &[end, _, link, volume, ..] = row else { unreachable!() };
                bins.entry(link as u32).and_modify(|bins| bins.push((end, volume)));
            }
        }
        let compare = |Count { link_id, links, period, vehicles: counted }| {
            let is_counted = |end: Time| period.as_ref().is_none_or(|period| period.contains(&(end - 1)));
            let volumes = links.iter().flat_map(|link| &bins[link]).filter(|(end, _)| is_counted(*end));
            let modelled = self.expansion * volumes.map(|(_, volume)| volume).sum::<u64>() as f64;
            let hours = period.as_ref().map_or(1.0, |period| (period.end - period.start) as f64 / HOUR_MS);
            Compared { link_id, period, counted, modelled, geh: geh(modelled / hours, counted / hours) }
        };
        let counts: Vec<Compared> = self.counts.into_iter().map(compare).collect();
        let mean = |figure: fn(&Compared) -> f64| crate::interval::mean(counts.iter().map(figure));
        let rmse =
            mean(|count| (count.modelled - count.counted).powi(2)).sqrt() / mean(|count| count.counted);
        Ok(Fit {
            share_of_good_geh: mean(|count| f64::from(count.geh < GOOD_GEH)),
            rmse: Some(rmse).filter(|rmse| rmse.is_finite()),
            expansion: self.expansion,
            counts,
        })
    }
}

/// It must be made of whole bins.
fn check_period(row: &Row, roads: &Roads) -> Result<(), InputError> {
    let (Range { start, end }, bin_ms) = (roads.span.clone(), roads.bin_ms);
    let is_edge =
        |time: Time| (start..end).contains(&time) && (time - start).is_multiple_of(bin_ms) || time == end;
    match &row.period {
        Some(period) if period.is_empty() || !is_edge(period.start) || !is_edge(period.end) => {
            let [from, to, start, end] = [period.start, period.end, start, end].map(format_clock);
            let fix = format!(
                "give to after from, both between {start} and {end}, at multiples of output.bin ({} s)",
                bin_ms / 1000
            );
            Err(row.place.clone().error(format!("the count is for {from}-{to}"), fix))
        }
        _ => Ok(()),
    }
}

/// Of two flows in vehicles an hour.
fn geh(modelled: f64, counted: f64) -> f64 {
    (2.0 * (modelled - counted).powi(2) / (modelled + counted).max(f64::MIN_POSITIVE)).sqrt()
}
