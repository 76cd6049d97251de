//! The demand model's periods, from a table with `period`, `from` and `to`.

use std::ops::Range;
use std::path::Path;

use tidewarp::Time;
use tidewarp_import::{InputError, Table};

const DAY: Time = 86_400_000;

pub struct Period {
    pub name: String,
    /// One for each of its rows. A night runs on into the next day.
    pub spans: Vec<Range<Time>>,
}

impl Period {
    /// On whichever day.
    pub fn has(&self, time: Time) -> bool {
        self.spans.iter().any(|span| (time + DAY - span.start % DAY) % DAY < span.end - span.start)
    }
}

/// Two underscores set a matrix's period apart, and a slash would make a folder in its file.
pub fn is_a_name(text: &str) -> bool {
    !text.is_empty()
        && !text.contains("__")
        && text.chars().all(|it| it.is_alphanumeric() || "_-+".contains(it))
}

pub fn read(path: &Path) -> Result<Vec<Period>, InputError> {
    let (mut table, mut periods) = (Table::open(path, &["period"], None)?, Vec::<Period>::new());
    let [name, from, to] = table.required_columns([&["period"], &["from", "start"], &["to", "end"]])?;
    table.each_row(|row| {
        let own = Some(row.required_id(name)?).filter(|own| is_a_name(own));
        let own = own.ok_or_else(|| row.wrong(name, "write letters and digits, such as AM"))?;
        let time = |column| match row.text(column) {
            Some(text) if text.len() < 3 => Err(row.wrong(column, "write a time of day, such as 06:00")),
            _ => row.time_in(column)?.ok_or_else(|| row.empty(column)),
        };
        let (start, end) = (time(from)?, time(to)?);
        let span = start..if end < start { end + DAY } else { end };
        if span.is_empty() || span.end - span.start > DAY {
            return Err(row.wrong(to, "write a time after the start, and within a day of it"));
        }
        match periods.iter_mut().find(|period| period.name == own) {
            Some(period) => period.spans.push(span),
            None => periods.push(Period { name: own.into(), spans: vec![span] }),
        }
        Ok(())
    })?;
    if periods.is_empty() {
        return Err(table.heading_place().error("it has no periods", "add a row such as AM,06:00,09:00"));
    }
    Ok(periods)
}
