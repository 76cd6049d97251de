//! A total that a table gives must be that of its figures. Otherwise some are missing, or have been changed.

use std::collections::HashMap;

use csv::StringRecord;

use super::layout::Rows;
use super::numbers::Number;
use super::{Table, is_blank, is_total};
use crate::problem::{Located, Place, Result};

const FIX: &str = "look for figures that are missing or were changed. If they are right, delete the total";

#[derive(Clone, Copy, Default)]
pub struct Sum {
    value: f64,
    figures: f64,
}

impl Sum {
    pub fn add(&mut self, figure: f64) {
        *self = Self { value: self.value + figure, figures: self.figures + 1.0 };
    }

    fn since(self, earlier: Self) -> Self {
        Self { value: self.value - earlier.value, figures: self.figures - earlier.figures }
    }

    /// Each figure may have been rounded to a whole `unit`. The errors of many cancel.
    fn explains(self, total: f64, unit: f64) -> bool {
        (self.value - total).abs()
            <= unit * (0.5 + (0.5 * self.figures).min(self.figures.sqrt())) + 0.001 * total
    }

    fn shown(self) -> f64 {
        (self.value * 100.0).round() / 100.0
    }
}

/// For each set of columns that some total has labels in, the sums under those labels.
type SumsByLabels = HashMap<Vec<usize>, HashMap<Vec<String>, Vec<Sum>>>;

impl Table {
    /// Once every row has been read. A total may be of the rows that have its labels, or of those between it and
    /// another total or an end of the table.
    pub fn check_total_rows(&self, columns: &[usize]) -> Result<()> {
        let totals = &self.rows.totals;
        if totals.is_empty() || columns.is_empty() {
            return Ok(());
        } else if !self.source.can_be_read_again() {
            let place = Place::line(self.source.path(), totals[0].0);
            return Err(
                place.error("a total cannot be checked in a pipe", "save the table, or delete the total")
            );
        }
        let labels = Vec::from_iter(totals.iter().map(|(_, row)| self.labels_of(row, columns)));
        let mut labelled = SumsByLabels::new();
        for (places, texts) in labels.iter().filter(|(places, _)| !places.is_empty()) {
            labelled
                .entry(places.clone())
                .or_default()
                .insert(texts.clone(), vec![Sum::default(); columns.len()]);
        }
        let running = self.running_sums(columns, &mut labelled)?;
        for (number, ((line, row), (places, texts))) in (1..).zip(totals.iter().zip(&labels)) {
            for (which, &at) in columns.iter().enumerate() {
                let text = row.get(at).unwrap_or_default().trim();
                let own = labelled.get(places).map(|sums| sums[texts][which]).filter(|sum| sum.figures > 0.0);
                let here = running[number][which];
                let above = running[..number].iter().rev().map(|sums| here.since(sums[which]));
                let below = running[number + 1..].iter().map(|sums| sums[which].since(here));
                let all = running[totals.len() + 1][which];
                let mut sums = own.into_iter().chain(above).chain(below).chain([all]);
                let likeliest = sums.clone().find(|sum| sum.figures > 0.0).unwrap_or_default();
                if !sums.any(|sum| self.agrees(at, text, sum)) {
                    let problem = format!(
                        "the total of `{}` is {text}, but its rows add up to {}",
                        self.label(at),
                        likeliest.shown()
                    );
                    return Err(Place::line(self.source.path(), *line).error(problem, FIX));
                }
            }
        }
        Ok(())
    }

    /// The same for the present row's own total.
    pub fn check_total_column(&self, at: usize, sum: Sum) -> Result<()> {
        let text = self.rows.field(at);
        if self.agrees(at, text, sum) {
            return Ok(());
        }
        Err(self.error(format!("the total of this row is {text}, but it adds up to {}", sum.shown()), FIX))
    }

    /// Text that is no number claims nothing.
    fn agrees(&self, at: usize, text: &str, sum: Sum) -> bool {
        let (Number { with_point, with_comma }, unit) = (Number::read(text), self.multiple(Some(at)));
        with_point.or(with_comma).is_none()
            || [with_point, with_comma].into_iter().flatten().any(|total| sum.explains(total * unit, unit))
    }

    /// The columns in which a total says which rows it is for, and what it says there.
    fn labels_of(&self, row: &StringRecord, figures: &[usize]) -> (Vec<usize>, Vec<String>) {
        let is_a_label = |&(at, text): &(usize, &str)| {
            let Number { with_point, with_comma } = Number::read(text);
            let is_another_sum = self.unread.contains_key(&at) && with_point.or(with_comma).is_some();
            !(is_blank(text) || is_total(text) || is_another_sum || figures.contains(&at))
        };
        row.iter()
            .map(str::trim)
            .enumerate()
            .filter(is_a_label)
            .map(|(at, text)| (at, text.to_owned()))
            .unzip()
    }

    /// Reads the table again. Gives the sums at its start, at each total, and at its end.
    fn running_sums(&self, columns: &[usize], labelled: &mut SumsByLabels) -> Result<Vec<Vec<Sum>>> {
        let mut rows = Rows::open(&self.source, self.keys)?;
        let (mut sums, mut running) = (vec![Sum::default(); columns.len()], Vec::new());
        while rows.advance()? {
            running.resize_with(rows.totals.len() + 1, || sums.clone());
            let figure =
                |&at: &usize| self.parse(Some(at), Some(rows.field(at))).ok().flatten().unwrap_or(0.0);
            let figures = Vec::from_iter(columns.iter().map(figure));
            let own = labelled.iter_mut().filter_map(|(places, sums)| {
                sums.get_mut(&Vec::from_iter(places.iter().map(|&at| rows.field(at).to_owned())))
            });
            for sums in own.chain([&mut sums]) {
                sums.iter_mut().zip(&figures).for_each(|(sum, &figure)| sum.add(figure));
            }
        }
        running.resize(self.rows.totals.len() + 2, sums);
        Ok(running)
    }
}
