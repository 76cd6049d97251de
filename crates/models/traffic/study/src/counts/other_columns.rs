//! Columns of a file of counts that are not read, but which show that a row counts less than it would be set against.

use std::collections::{HashMap, HashSet};

use tidewarp_import::{InputError, Table};

use super::file::{BEGINNINGS, Row};

/// A heading may hold one of the first anywhere, and one of the second only as a word of its own.
const PARTS_OF_TIME: [&str; 5] = ["time", "period", "hour", "minute", "interval"];
const WORDS_OF_TIME: &str = "hr hh hhmm tod bin slot peak t t0";
/// Beside one of these, `from` says where a link begins.
const PLACES: &str = "node id name street road x y lon lat";
/// Rows that these tell apart count the same traffic again.
const OCCASIONS: &str = "date day dow weekday week month year season survey source";
/// So do these, unless they come with one of the next, as in `station_turn`.
pub const STATIONS: &str = "station site counter";
const PARTS: &str = "lane ln channel chan ch turn movement direction dir bound heading approach leg arm side carriageway \
    position class vehicle detector loop sensor tube";
pub const LABELS: &str = "id no nr num number index name code ref reference key label description desc location address \
    count counting traffic atc atr";
/// These say nothing of which vehicles were counted.
const REMARKS: &str = "id no number index row record count unnamed 0 name note notes comment comments description speed \
    mean avg occupancy quality status lanes volume flow model modelled modeled capacity length";
/// Small numbers under these are no hours.
const ATTRIBUTES: &str = "type class zone district route ward region location area county borough sector corridor cordon \
    group category code pct percent percentage share ratio factor geh cap limit width truck trucks hgv heavy bus buses";

pub fn has_word(heading: &str, words: &str) -> bool {
    heading.split('_').any(|word| words.split(' ').any(|it| it == word))
}

fn names_an_occasion(heading: &str) -> bool {
    has_word(heading, OCCASIONS) || (has_word(heading, STATIONS) && !has_word(heading, PARTS))
}

/// Which of the rows' `others` say on what day, or at what station, they were counted.
pub fn occasions(table: &Table, columns: &[usize], rows: &[Row]) -> Vec<usize> {
    Vec::from_iter((0..columns.len()).filter(|&other| {
        // One lane of a count may be imputed, and the others measured.
        let heading = table.heading(Some(columns[other]));
        (names_an_occasion(heading) && !has_word(heading, "source"))
            || rows.iter().any(|row| is_a_date(&row.others[other]))
    }))
}

/// `columns` are those of the rows' `others`.
pub fn check(table: &Table, columns: &[usize], rows: &[Row]) -> Result<(), InputError> {
    let heading = |other: usize| table.heading(Some(columns[other]));
    let refuse = |other: usize, problem: &str, fix: &str| {
        Err(table
            .heading_place()
            .error(format!("the column `{}` {problem}", table.label(columns[other])), fix))
    };
    let is_a_remark =
        |other: usize| heading(other).split('_').all(|word| word.is_empty() || has_word(word, REMARKS));

    // A count whose period was passed over would be set against the whole run.
    let says_when = |&other: &usize| {
        let is_known = heading(other).is_empty()
            || table.label(columns[other]).contains('%')
            || [OCCASIONS, STATIONS, REMARKS, PLACES, ATTRIBUTES]
                .iter()
                .any(|words| has_word(heading(other), words));
        names_time(heading(other))
            || rows.iter().any(|row| is_time_of_day(&row.others[other]))
            || numbers_a_series(rows, other)
            || (!is_known && may_be_hours(rows, other))
    };
    if let Some(other) = (0..columns.len())
        .find(says_when)
        .filter(|_| rows.iter().any(|row| row.period.is_none() && row.vehicles.is_some()))
    {
        return refuse(
            other,
            "seems to say when the counts were made",
            "give that as the columns from and to, or delete it",
        );
    }

    let mut firsts = HashMap::new();
    for row in rows.iter().filter(|row| row.vehicles.is_some()) {
        let is_an_occasion =
            |&other: &usize| names_an_occasion(heading(other)) || is_a_date(&row.others[other]);
        let occasion =
            Vec::from_iter((0..columns.len()).filter(is_an_occasion).map(|other| &row.others[other]));
        let first = *firsts.entry((row.subject(), &row.lane, occasion)).or_insert(row);
        if let Some(other) =
            (0..columns.len()).find(|&it| first.others[it] != row.others[it] && !is_a_remark(it))
        {
            let fix =
                "add them up if they are parts of the traffic; or head it lane, class, direction or date";
            return refuse(other, "tells apart rows that are for the same road and time", fix);
        }
    }
    Ok(())
}

/// Whether every row has an hour such as `7` or `730`, and they are not just numbered.
fn may_be_hours(rows: &[Row], other: usize) -> bool {
    let numbers =
        || rows.iter().filter(|row| row.vehicles.is_some()).map(|row| row.others[other].parse::<u32>().ok());
    let is_an_hour = |number: u32| {
        number <= 24 || ((100..=2400).contains(&number) && [0, 15, 30, 45].contains(&(number % 100)))
    };
    numbers().all(|it| it.is_some_and(is_an_hour))
        && numbers().flatten().max() > Some(4)
        && !numbers().zip(1..).all(|(number, place)| number == Some(place))
}

pub fn is_a_date(cell: &str) -> bool {
    let parts = Vec::from_iter(cell.split(['-', '/', '.']));
    parts.len() == 3
        && parts.iter().all(|part| part.parse::<u16>().is_ok())
        && parts.iter().any(|part| part.len() == 4)
}

fn names_time(heading: &str) -> bool {
    if PARTS_OF_TIME.iter().any(|part| heading.contains(part)) {
        return !has_word(heading, "travel factor");
    }
    has_word(heading, WORDS_OF_TIME)
        || (BEGINNINGS.iter().any(|word| has_word(heading, word)) && !has_word(heading, PLACES))
}

/// Whether most links have several rows, which numbers in this column tell apart.
fn numbers_a_series(rows: &[Row], other: usize) -> bool {
    let sites = || rows.iter().map(|row| (row.subject(), &row.lane));
    let pairs = HashSet::<_>::from_iter(sites().zip(rows.iter().map(|row| &row.others[other])));
    2 * pairs.len() > 3 * HashSet::<_>::from_iter(sites()).len()
        && rows.iter().all(|row| row.others[other].parse::<f64>().is_ok())
}

/// Such as `07:15`, `0700_0715`, `7am` or `PM`.
fn is_time_of_day(cell: &str) -> bool {
    let shape = cell.to_lowercase().replace(|c: char| c.is_ascii_digit(), "0");
    let word = shape.trim_matches(['0', ' ']);
    shape.contains("0:0") || shape == "0000_0000" || shape == "00h00" || word == "am" || word == "pm"
}
