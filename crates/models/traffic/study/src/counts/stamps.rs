//! Times that have their dates with them, as counters export them.

use tidewarp::Time;
use tidewarp_import::{Column, InputError, Table, parse_time_of_day, split_date};

use super::DAY;

pub fn date_in(row: &Table, column: Column) -> Option<&str> {
    split_date(row.text(column)?).0
}

/// On whatever date.
pub fn time_in(row: &Table, column: Column) -> Result<Option<Time>, InputError> {
    let time = |text| parse_time_of_day(split_date(text).1);
    let wrong = || row.wrong(column, "write a time such as 07:30 or 7:30 AM");
    row.text(column).map(|text| time(text).ok_or_else(wrong)).transpose()
}

/// When a count ends, from the midnight before its start. A night runs on into the next day.
pub fn end_of(row: &Table, columns: [Column; 2], [start, end]: [Time; 2]) -> Result<Time, InputError> {
    match columns.map(|column| date_in(row, column)) {
        [Some(first), Some(last)] if first != last => (end <= start && is_the_next_day(first, last))
            .then_some(end + DAY)
            .ok_or_else(|| row.wrong(columns[1], "give each count for one day at most")),
        _ => Ok(if end < start || end == 0 { end + DAY } else { end }),
    }
}

/// In any order of day, month and year.
fn is_the_next_day(first: &str, last: &str) -> bool {
    let [first, last] = [first, last].map(|date| Vec::from_iter(date.split(['-', '/', '.'])));
    let places = if first[0].len() == 4 { 2..3 } else { 0..3 };
    places.into_iter().any(|day| match [&first, &last].map(|parts| parts[day].parse::<u32>().ok()) {
        [Some(28..=31), Some(1)] => true,
        [Some(one @ ..31), Some(next)] => {
            next == one + 1 && (0..3).all(|at| at == day || first[at] == last[at])
        }
        _ => false,
    })
}
