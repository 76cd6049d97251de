//! Titles between the rows of a file of counts, such as `Trucks` or `PM peak` above a further block.

use std::collections::{HashMap, HashSet};

use tidewarp_import::{InputError, Located, Place, Table};

use super::file::{Model, Row};
use super::other_columns::is_a_date;

const DAYS: [&str; 7] = ["monday", "tuesday", "wednesday", "thursday", "friday", "saturday", "sunday"];

/// A row with just one cell that is filled. It may also be that of a link whose count is missing.
pub struct Title {
    text: String,
    place: Place,
    rows_before: usize,
}

impl Title {
    pub fn of(row: &Table, columns: usize, rows_before: usize) -> Option<Self> {
        let mut cells = (0..columns).filter_map(|at| row.id(Some(at)));
        let text = cells.next().filter(|_| cells.next().is_none())?;
        Some(Self { text: text.into(), place: row.place(), rows_before })
    }

    fn names_a_day(&self) -> bool {
        let is_a_day = |word: &str| word == "day" || DAYS.contains(&word) || is_a_date(word);
        self.text.to_lowercase().split([' ', ',']).any(is_a_day)
    }
}

/// Rows that repeat others are taken for further days. That is in doubt if a title stands between them, and names no day.
pub fn check<'a>(
    titles: Vec<Title>,
    rows: impl Iterator<Item = &'a Row> + Clone,
    model: &Model,
) -> Result<(), InputError> {
    let ids = HashSet::<_>::from_iter(
        rows.clone().filter(|row| row.vehicles.is_some()).flat_map(|row| &row.link_id),
    );
    let mut titles =
        Vec::from_iter(titles.into_iter().filter(|it| !it.names_a_day() && !ids.contains(&it.text)));
    if !titles.is_empty() {
        let links = (model.links_among)(titles.iter().map(|title| title.text.clone()).collect());
        titles.retain(|title| !links.contains(&title.text));
    }
    let mut last_seen = HashMap::new();
    for (at, row) in rows.enumerate().filter(|(_, row)| !titles.is_empty() && row.vehicles.is_some()) {
        let above = titles[..titles.partition_point(|title| title.rows_before <= at)].last();
        if let Some(before) = last_seen.insert((row.subject(), &row.lane, &row.others), at)
            && let Some(title) = above.filter(|title| title.rows_before > before)
        {
            let problem = format!(
                "the rows under the title `{}` are for the same roads and times as others above it",
                title.text
            );
            let fix = "delete the titles, and give what they say in a column, such as class, period or date";
            return Err(title.place.clone().error(problem, fix));
        }
    }
    Ok(())
}
