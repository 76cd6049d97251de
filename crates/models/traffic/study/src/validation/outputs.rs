//! A validation's tables. `docs/reference/validation.md` describes them.

use std::ops::Range;

use anyhow::Result;
use serde_json::{Value, json};
use tidewarp::report::replace;
use tidewarp::{Exit, Folder, Time};
use tidewarp_import::{as_text, csv_table};
use tidewarp_model::format_clock;
use tidewarp_report::Roads;

use super::flows::Sum;
use super::journeys::JourneyTime;
use super::{Criterion, Validation, error};
use crate::counts::Flow;

const RECORD: &str = "validation.json";

pub struct Sheet {
    /// In the record.
    key: &'static str,
    headings: &'static str,
    rows: Vec<Vec<Value>>,
}

impl Sheet {
    fn new(key: &'static str, headings: &'static str, rows: impl Iterator<Item = Value>) -> Self {
        let rounded = |cell: &Value| match cell.as_f64().filter(|_| cell.is_f64()) {
            Some(figure) => Value::from((figure * 1e6).round() / 1e6 + 0.0),
            None => cell.clone(),
        };
        let cells = |row: Value| row.as_array().into_iter().flatten().map(rounded).collect();
        Self { key, headings, rows: rows.map(cells).collect() }
    }

    fn csv(&self) -> Vec<u8> {
        let cell = |cell: &Value| cell.as_str().map_or_else(|| cell.clone(), |text| as_text(text).into());
        csv_table(self.headings, self.rows.iter().map(|row| Vec::from_iter(row.iter().map(cell))))
    }

    pub fn records(&self) -> Vec<Value> {
        self.rows.iter().map(|row| self.headings.split(',').zip(row.iter().cloned()).collect()).collect()
    }
}

impl Validation {
    pub const FILES: [&str; 5] =
        ["validation.csv", "summary.csv", "journey_times.csv", "criteria.csv", RECORD];

    pub fn files(&self) -> impl Iterator<Item = (&'static str, Vec<u8>)> {
        let sheets = self.sheets();
        let mut record = Value::from_iter(sheets.iter().map(|sheet| (sheet.key, sheet.records())));
        record["warnings"] = json!(self.warnings);
        let contents =
            sheets.map(|sheet| sheet.csv()).into_iter().chain([format!("{record}\n").into_bytes()]);
        Self::FILES.into_iter().zip(contents)
    }

    /// Whether a study's report has left its tables in this folder.
    pub(crate) fn is_in(folder: &Folder) -> Result<bool> {
        Ok(folder.has(RECORD)? && folder.owns(RECORD)?)
    }

    pub(crate) fn write_into(&self, study: &Folder) -> Result<()> {
        Self::FILES.iter().try_for_each(|name| study.check_free(name)).map_err(Exit::BadInput.mark())?;
        self.files()
            .try_for_each(|(name, bytes)| replace(study, name, |out| Ok(out.write_all(&bytes)?)).map(drop))
    }

    /// The names of those tables, if it has.
    pub(crate) fn files_in(study: &Folder) -> Result<Vec<String>> {
        // Without an index, every name passes for the program's own.
        let may_have_any = !study.index()?.inherited || Self::is_in(study)?;
        let mut own = Vec::new();
        for name in Self::FILES {
            own.extend((may_have_any && study.has(name)? && study.owns(name)?).then(|| name.into()));
        }
        Ok(own)
    }

    /// A line for each criterion that could be judged.
    pub fn closing_report(&self) -> String {
        let line = |it: &Criterion| {
            let (value, target) = (it.value_in_words(), it.target_in_words());
            format!("\n  {:9}{:22}{:36}{value:>8}, {target}", it.outcome(), it.source, it.what)
        };
        let judged = Vec::from_iter(self.criteria.iter().filter(|it| it.value.is_some()));
        let met = judged.iter().filter(|it| it.is_met() == Some(true)).count();
        let lines = String::from_iter(judged.iter().copied().map(line));
        format!("Validation: {met} of the {} criteria that could be judged are met.{lines}", judged.len())
    }

    pub(super) fn sheets(&self) -> [Sheet; 4] {
        [
            Sheet::new(
                "counts",
                "link_id,street,group,from,to,count,modelled,percent,geh,passes,screenline,held_out",
                self.flows.all.iter().map(|flow| flow_row(flow, &self.roads)),
            ),
            Sheet::new(
                "summary",
                "by,name,from,to,n,counted,modelled,ratio,rmse_percent,share_passing,passes",
                self.flows.sums.iter().map(sum_row),
            ),
            Sheet::new(
                "journey_times",
                "route,from,to,observed,modelled,percent,passes,length_m",
                self.journeys.iter().map(journey_row),
            ),
            Sheet::new(
                "criteria",
                "key,source,criterion,target,value,met",
                self.criteria.iter().map(|it| {
                    json!([it.key, it.source, it.what, it.target_in_words(), it.value, it.is_met()])
                }),
            ),
        ]
    }
}

fn clocks(period: Option<&Range<Time>>) -> (Option<String>, Option<String>) {
    let clock = |time| {
        let whole = format_clock(time);
        whole.strip_suffix(":00").unwrap_or(&whole).to_owned()
    };
    period.map(|it| (clock(it.start), clock(it.end))).unzip()
}

fn percent(modelled: f64, observed: f64) -> Option<f64> {
    error(modelled, observed).map(|error| 100.0 * error)
}

fn flow_row(flow @ Flow { count, modelled }: &Flow, roads: &Roads) -> Value {
    let ((from, to), percent) = (clocks(count.period.as_ref()), percent(*modelled, count.vehicles));
    let (geh, passes, screenline) =
        (flow.geh(), flow.passes(), count.screenline.as_deref().unwrap_or_default());
    json!([
        count.link_id,
        flow.street(roads),
        flow.group(),
        from,
        to,
        count.vehicles,
        modelled,
        percent,
        geh,
        passes,
        screenline,
        count.is_held_out
    ])
}

fn sum_row(sum @ Sum { by, name, counted, modelled, fit, share_passing, .. }: &Sum) -> Value {
    let ((from, to), ratio) = (clocks(sum.period.as_ref()), (*counted > 0.0).then(|| modelled / counted));
    let (rmse, passes) =
        (fit.rmse.map(|it| 100.0 * it), (*by == "screenline").then(|| sum.is_a_good_screenline()));
    json!([by, name, from, to, fit.counts, counted, modelled, ratio, rmse, share_passing, passes])
}

fn journey_row(time @ JourneyTime { journey, .. }: &JourneyTime) -> Value {
    let ((from, to), observed, modelled) = (clocks(Some(&journey.period)), time.observed(), time.modelled());
    let length_m: f64 = journey.links().map(|link| f64::from(link.length_m)).sum();
    json!([
        journey.route,
        from,
        to,
        observed,
        modelled,
        percent(modelled, observed),
        time.passes(),
        length_m.round()
    ])
}
