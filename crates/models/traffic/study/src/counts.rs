//! Traffic counts, and how well a loading matches them.

use std::collections::{HashMap, HashSet};
use std::ops::Range;

use anyhow::{Context, Result, anyhow, ensure};
use serde::{Deserialize, Serialize};
use tidewarp::{Folder, Scenario, Time};
use tidewarp_model::{format_clock, parse_clock};
use tidewarp_report::Roads;
use tidewarp_traffic::link_stats_table;

use crate::names::{links_named, roads_of};

const HOUR_MS: f64 = 3_600_000.0;
/// The usual standard is that 85% of counts have a GEH under this.
const GOOD_GEH: f64 = 5.0;
/// A heading may hold one of the first anywhere, and one of the second only as a word of its own.
const PARTS_OF_TIME: [&str; 5] = ["time", "period", "hour", "minute", "interval"];
const WORDS_OF_TIME: [&str; 9] = ["hr", "hh", "hhmm", "tod", "bin", "slot", "peak", "t", "t0"];
/// These say when a count begins, or beside one of the places, where a link does.
const BEGINNINGS: [&str; 3] = ["from", "start", "begin"];
const PLACES: [&str; 9] = ["node", "id", "name", "street", "road", "x", "y", "lon", "lat"];

pub struct Counts {
    counts: Vec<Count>,
    /// The real vehicles that each simulated one stands for.
    expansion: f64,
}

#[derive(Deserialize)]
struct Row {
    link_id: String,
    count: f64,
    from: Option<String>,
    to: Option<String>,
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
        let mut reader = csv::ReaderBuilder::new().trim(csv::Trim::All).from_reader(text);
        let headings = standard_headings(text).with_context(|| format!("{file}:1"))?;
        reader.set_headers(headings);
        // The reader takes the file's own headings for a row now.
        reader.records().next();
        let rows = reader.deserialize().collect::<Result<Vec<Row>, _>>();
        let rows = rows.with_context(|| {
            format!("{file}: expected the columns link_id and count, and perhaps from and to")
        })?;
        ensure!(!rows.is_empty(), "{file}: there are no counts in it");
        let tables = scenario.root()?.get("output").get("tables").or("[link_stats]").list()?;
        ensure!(
            tables.iter().any(|table| table.text().is_ok_and(|name| name == "link_stats")),
            "{file}: counts need `link_stats` among output.tables"
        );
        let roads = roads_of(scenario)?;
        let named = links_named(&roads, rows.iter().map(|row| row.link_id.clone()));
        let count = |row: Row| {
            let links = named[&row.link_id].as_ref().map_err(|bad| anyhow!("{bad}"))?;
            let links = links.iter().map(|link| link.id).collect();
            ensure!(row.count.is_finite() && row.count >= 0.0, "expected a count of 0 or more");
            Ok(Count { period: period(&row, &roads)?, links, vehicles: row.count, link_id: row.link_id })
        };
        let counts = (2..).zip(rows).map(|(line, row)| count(row).with_context(|| format!("{file}:{line}")));
        Ok(Self { counts: counts.collect::<Result<_>>()?, expansion: roads.expansion() })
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

/// The file's headings, in lower case and with `from` and `to` under those names. A count whose period was passed over
/// would be set against the whole run, so whatever else looks like a time is refused.
fn standard_headings(text: &[u8]) -> Result<csv::StringRecord> {
    let mut reader = csv::ReaderBuilder::new().trim(csv::Trim::All).from_reader(text);
    let given = reader.headers()?.clone();
    let standard = |heading: &str| {
        let heading = heading.to_lowercase().replace([' ', '-'], "_");
        match heading.replace("time", "").replace("period", "").trim_matches('_') {
            "from" | "start" | "begin" => "from".into(),
            "to" | "end" | "until" => "to".into(),
            _ => heading,
        }
    };
    let headings = csv::StringRecord::from_iter(given.iter().map(standard));
    if headings.iter().any(|heading| heading == "from") {
        return Ok(headings);
    }
    let rows = Vec::from_iter(reader.records().flatten());
    let link = headings.iter().position(|heading| heading == "link_id");
    for (column, heading) in headings.iter().enumerate().filter(|(_, heading)| *heading != "link_id") {
        let is_time = names_time(heading)
            || rows.iter().any(|row| is_time_of_day(&row[column]))
            || (heading != "count" && link.is_some_and(|link| numbers_a_series(&rows, link, column)));
        ensure!(
            !is_time,
            "the column `{}` seems to say when the counts were made; expected that as the columns from and to",
            &given[column]
        );
    }
    Ok(headings)
}

fn names_time(heading: &str) -> bool {
    let has = |words: &[&str]| heading.split('_').any(|word| words.contains(&word));
    if PARTS_OF_TIME.iter().any(|part| heading.contains(part)) {
        return !has(&["travel", "factor"]);
    }
    has(&WORDS_OF_TIME) || (has(&BEGINNINGS) && !has(&PLACES))
}

/// Whether most links have several rows, which numbers in this column tell apart.
fn numbers_a_series(rows: &[csv::StringRecord], link: usize, column: usize) -> bool {
    let links = HashSet::<&str>::from_iter(rows.iter().map(|row| &row[link]));
    let pairs = HashSet::<_>::from_iter(rows.iter().map(|row| (&row[link], &row[column])));
    2 * pairs.len() > 3 * links.len() && rows.iter().all(|row| row[column].parse::<f64>().is_ok())
}

/// Such as `07:15`, `0700_0715`, `7am` or `PM`.
fn is_time_of_day(cell: &str) -> bool {
    let shape = cell.to_lowercase().replace(|c: char| c.is_ascii_digit(), "0");
    let word = shape.trim_matches(['0', ' ']);
    shape.contains("0:0") || shape == "0000_0000" || shape == "00h00" || word == "am" || word == "pm"
}

/// It must be made of whole bins.
fn period(row: &Row, roads: &Roads) -> Result<Option<Range<Time>>> {
    let (Range { start, end }, bin_ms) = (roads.span.clone(), roads.bin_ms);
    let time = |text: &Option<String>| {
        let is_edge = |time: &Time| {
            (start..end).contains(time) && (time - start).is_multiple_of(bin_ms) || *time == end
        };
        text.as_deref().and_then(parse_clock).filter(is_edge).ok_or_else(|| {
            let [start, end] = [start, end].map(format_clock);
            anyhow!(
                "expected from and to between {start} and {end}, at multiples of output.bin ({} s)",
                bin_ms / 1000
            )
        })
    };
    if row.from.is_none() && row.to.is_none() {
        return Ok(None);
    }
    let period = time(&row.from)?..time(&row.to)?;
    ensure!(!period.is_empty(), "expected to after from");
    Ok(Some(period))
}

/// Of two flows in vehicles an hour.
fn geh(modelled: f64, counted: f64) -> f64 {
    (2.0 * (modelled - counted).powi(2) / (modelled + counted).max(f64::MIN_POSITIVE)).sqrt()
}
