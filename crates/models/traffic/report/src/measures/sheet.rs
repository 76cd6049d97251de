//! A table whose columns depend on what was asked for.

use std::collections::BTreeMap;

use serde_json::{Map, Value};
use tidewarp_import::{as_id, as_text, csv_table};

use crate::interval::{Confidence, mean};

/// A row's figures, with their headings. Each has one value, or one for each seed. One that is not known is NaN.
pub type Figures = Vec<(String, Vec<f64>)>;

/// The least and the most that some figures may be, by their headings.
pub type Ranges = BTreeMap<String, [f64; 2]>;

pub struct Sheet {
    headings: Vec<String>,
    /// How many of the columns say what a row is about.
    keys: usize,
    rows: Vec<Vec<Value>>,
    confidence: Confidence,
}

impl Sheet {
    pub fn new(keys: &[&str], confidence: Confidence) -> Self {
        Self {
            headings: keys.iter().map(|&key| key.into()).collect(),
            keys: keys.len(),
            rows: Vec::new(),
            confidence,
        }
    }

    /// Every row has the same figures. Each that the base has too is followed by its change from there, and with seeds by the
    /// margin of that.
    pub fn push(&mut self, mut row: Vec<Value>, own: Figures, base: Option<Figures>) {
        let rounded = |figure: f64| Value::from((figure * 1e4).round() / 1e4 + 0.0);
        for (heading, values) in own {
            let before = base.iter().flatten().find(|(other, _)| *other == heading);
            let changes =
                before.map(|(_, before)| values.iter().zip(before).map(|(own, before)| own - before));
            let change = changes.map(|changes| self.confidence.interval(changes));
            let margin = change.filter(|_| values.len() > 1).map(|change| change.margin());
            let figures = [Some(mean(values.iter().copied())), change.map(|change| change.mean), margin];
            row.extend(figures.into_iter().flatten().map(rounded));
            if self.rows.is_empty() {
                let endings = ["", "_change", "_margin"].into_iter().zip(figures.into_iter().flatten());
                self.headings.extend(endings.map(|(ending, _)| format!("{heading}{ending}")));
            }
        }
        self.rows.push(row);
    }

    pub fn headings(&self) -> &[String] {
        &self.headings
    }

    pub fn rows(&self) -> &[Vec<Value>] {
        &self.rows
    }

    pub fn number(&self, row: usize, heading: &str) -> Option<f64> {
        self.rows[row][self.headings.iter().position(|own| own == heading)?].as_f64()
    }

    pub fn record(&self, row: usize) -> Map<String, Value> {
        self.headings.iter().cloned().zip(self.rows[row].iter().cloned()).collect()
    }

    pub fn csv(&self) -> Vec<u8> {
        let cell = |(cell, heading): (&Value, &String)| match cell.as_str() {
            Some(id) if heading.ends_with("_id") => as_id(id).into(),
            Some(text) => as_text(text).into(),
            None => cell.clone(),
        };
        let rows =
            self.rows.iter().map(|row| Vec::<Value>::from_iter(row.iter().zip(&self.headings).map(cell)));
        csv_table(&self.headings.join(","), rows)
    }

    /// A row's figures, a line for each. A range stands in the place of its figure.
    pub fn listing(&self, row: usize, ranges: &Ranges) -> String {
        let line = |heading: &String| {
            if let Some([low, high]) = ranges.get(heading) {
                return Some(format!("  {heading:24}{:>16}", format!("{low:.1} to {high:.1}")));
            }
            let change =
                self.number(row, &format!("{heading}_change")).map(|change| format!("  {change:+14.2}"));
            let margin =
                self.number(row, &format!("{heading}_margin")).map(|margin| format!(" ± {margin:.2}"));
            let after = String::from_iter(change.into_iter().chain(margin));
            Some(format!("  {heading:24}{:16.2}{after}", self.number(row, heading)?))
        };
        let own = self.headings[self.keys..]
            .iter()
            .filter(|heading| !heading.ends_with("_change") && !heading.ends_with("_margin"));
        Vec::from_iter(own.filter_map(line)).join("\n")
    }
}
