//! A table whose columns depend on what was asked for.

use serde_json::{Map, Value};
use tidewarp_import::csv_table;

/// A row's figures, with their headings. One that is not known is NaN.
pub type Figures = Vec<(String, f64)>;

pub struct Sheet {
    headings: Vec<String>,
    /// How many of the columns say what a row is about.
    keys: usize,
    rows: Vec<Vec<Value>>,
}

impl Sheet {
    pub fn new(keys: &[&str]) -> Self {
        Self { headings: keys.iter().map(|&key| key.into()).collect(), keys: keys.len(), rows: Vec::new() }
    }

    /// Every row has the same figures. Each that the base has too is followed by its change from there.
    pub fn push(&mut self, mut row: Vec<Value>, own: Figures, base: Option<Figures>) {
        let rounded = |figure: f64| Value::from((figure * 1e4).round() / 1e4 + 0.0);
        for (heading, figure) in own {
            let change =
                base.iter().flatten().find(|(other, _)| *other == heading).map(|(_, before)| figure - before);
            row.extend([figure].into_iter().chain(change).map(rounded));
            if self.rows.is_empty() {
                let of_change = change.map(|_| format!("{heading}_change"));
                self.headings.extend([heading].into_iter().chain(of_change));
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
        csv_table(&self.headings.join(","), self.rows.iter())
    }

    /// A row's figures, a line for each.
    pub fn listing(&self, row: usize) -> String {
        let line = |heading: &String| {
            let change =
                self.number(row, &format!("{heading}_change")).map(|change| format!("  {change:+14.2}"));
            Some(format!("  {heading:24}{:16.2}{}", self.number(row, heading)?, change.unwrap_or_default()))
        };
        let own = self.headings[self.keys..].iter().filter(|heading| !heading.ends_with("_change"));
        Vec::from_iter(own.filter_map(line)).join("\n")
    }
}
