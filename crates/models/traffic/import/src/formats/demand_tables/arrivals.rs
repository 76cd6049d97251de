//! Whether a row's `end` is when its trip arrives, or when its trips have all left.

use std::collections::BTreeSet;

use tidewarp_model::Time;

use crate::formats::table::{Column, Table, parse_time_of_day, split_date};
use crate::units::HOUR;

const ROWS: usize = 1000;
/// Periods begin and end on multiples of this, or end in the minute before one.
const ROUND: Time = HOUR / 12;

/// What else the table says of its rows.
#[derive(Clone, Copy)]
pub struct Rows {
    /// They have ids, or nothing counts their trips.
    pub are_listed: bool,
    pub volume: Column,
    pub are_weighted: bool,
}

/// The first rows decide, since a large list has too many pairs of times to keep them all.
pub fn are_in(table: &Table, [start, end]: [usize; 2], rows: Rows) -> bool {
    let first = table.first_rows([Some(start), Some(end), rows.volume], ROWS);
    let has_many = first.iter().any(|[.., volume]| !volume.is_empty() && volume.parse() != Ok(1.0));
    let spans = Option::<BTreeSet<_>>::from_iter(first.iter().map(|[start, end, _]| round_span(start, end)));
    let Some(spans) = spans.filter(|_| !first.is_empty()) else {
        return rows.are_listed || (rows.volume.is_some() && !has_many && !first.is_empty());
    };
    let overlap = spans.iter().zip(spans.iter().skip(1)).any(|(earlier, later)| later.0 < earlier.1);
    let are_shared = rows.are_weighted || first.len() >= 2 * spans.len();
    rows.are_listed && !has_many && (overlap || !are_shared)
}

fn round_span(start: &str, end: &str) -> Option<(Time, Time)> {
    let time = |text: &str| {
        parse_time_of_day(split_date(text).1).or_else(|| {
            let number = text.replace(',', ".").parse::<f64>().ok()?;
            let unit = if number <= 48.0 {
                HOUR
            } else if number <= 2880.0 {
                HOUR / 60
            } else {
                1000
            };
            Some((number * unit as f64).round() as Time)
        })
    };
    let (start, end) = (time(start)?, time(end)?);
    let is_round = start.is_multiple_of(ROUND) && (end % ROUND == 0 || end % ROUND >= ROUND - HOUR / 60);
    (is_round && start != end).then_some((start, end))
}
