//! Columns of a file of counts that are not read, but which show that a row counts less than it would be set against.

use std::collections::{BTreeSet, HashMap, HashSet};

use tidewarp::Time;
use tidewarp_import::reading::{Reading, Role, lists, names, words_of};
use tidewarp_import::{Table, parse_span, parse_time_of_day, split_date};

use super::columns::Columns;
use super::file::Row;
use super::lanes::Occasion;
use super::source::Times;

/// A heading may hold one of these anywhere.
const PARTS_OF_TIME: [&str; 5] = ["time", "period", "hour", "minute", "interval"];

/// Whether any word of a heading is in this list of the dictionary.
pub fn has_word(heading: &str, list: &str) -> bool {
    heading.split('_').any(|word| names(list).contains(&word))
}

fn names_an_occasion(heading: &str) -> bool {
    has_word(heading, "occasions")
        || (has_word(heading, "stations") && !has_word(heading, "parts of a count"))
}

pub fn occasions(
    table: &Table,
    Columns { others: columns, dated, .. }: &Columns,
    rows: &[Row],
) -> Vec<Occasion> {
    let occasion = |(other, &at): (usize, &usize)| {
        let (heading, has_dates) = (
            table.heading(Some(at)),
            Some(at) == *dated || rows.iter().any(|row| is_a_date(&row.others[other])),
        );
        // One lane of a count may be imputed, and the others measured.
        let is_named = names_an_occasion(heading) && !heading.contains("source");
        (is_named || has_dates)
            .then_some(Occasion { other, is_a_station: !has_dates && !has_word(heading, "occasions") })
    };
    columns.iter().enumerate().filter_map(occasion).collect()
}

/// A `Total` among a road's days or stations is none of them. Gives a warning.
pub fn leave_out_totals(table: &Table, columns: &Columns, rows: &mut Vec<Row>) -> Option<String> {
    let before = rows.len();
    for Occasion { other, .. } in occasions(table, columns, rows) {
        let subject = |row: &Row| (row.subject(), row.lane.clone());
        let mut sums = HashMap::<_, (f64, usize)>::new();
        for row in rows.iter() {
            let (sum, count) = sums.entry(subject(row)).or_default();
            (*sum, *count) = (*sum + row.vehicles.unwrap_or(0.0), *count + 1);
        }
        let is_a_total = |row: &Row| {
            let (words, (sum, count)) = (words_of(&row.others[other]), sums[&subject(row)]);
            // These may as well be a mean, or a day that nobody noted.
            let may_be = words
                .first()
                .is_none_or(|word| ["all", "overall", "combined", "both"].contains(&word.as_str()));
            words.iter().any(|word| lists("whole road", word) || word == "subtotal")
                || may_be && count > 2 && row.vehicles.is_some_and(|own| (2.0 * own - sum).abs() <= 1.0)
        };
        let with_parts = HashSet::<_>::from_iter(rows.iter().filter(|row| !is_a_total(row)).map(subject));
        rows.retain(|row| !is_a_total(row) || !with_parts.contains(&subject(row)));
    }
    (rows.len() < before)
        .then(|| format!("not used: counts that only add up days or stations: {}", before - rows.len()))
}

/// Suggests a role for the first such column.
pub fn doubt(table: &Table, all: &Columns, rows: &[Row], reading: &mut Reading, times: &mut Times) {
    let (columns, is_dated) = (&all.others, |other: usize| Some(all.others[other]) == all.dated);
    let heading = |other: usize| table.heading(Some(columns[other]));
    let unstated = Vec::from_iter(
        (0..columns.len()).filter(|&other| !reading.columns[columns[other]].is_stated && !is_dated(other)),
    );
    let mut doubt = |other: usize, problem: &str, role: Role| {
        let entry = &mut reading.columns[columns[other]];
        (entry.role, entry.doubt) = (role, Some(format!("the column `{}` {problem}", entry.name)));
    };
    let is_a_remark =
        |other: usize| heading(other).split('_').all(|word| word.is_empty() || has_word(word, "remarks"));

    // A count whose period was passed over would be set against the whole run.
    let says_when = |&&other: &&usize| {
        let is_known = heading(other).is_empty()
            || table.label(columns[other]).contains('%')
            || ["occasions", "stations", "remarks", "places", "attributes"]
                .iter()
                .any(|list| has_word(heading(other), list));
        names_time(heading(other))
            || rows.iter().any(|row| is_time_of_day(&row.others[other]))
            || (numbers_a_series(rows, other) && !has_word(heading(other), "occasions"))
            || (!is_known && may_be_hours(rows, other))
    };
    let lacks_times = rows.iter().any(|row| row.period.is_none() && row.vehicles.is_some());
    if let Some(&other) = unstated.iter().filter(|_| lacks_times).find(says_when) {
        let cells = BTreeSet::from_iter(rows.iter().map(|row| row.others[other].as_str()));
        times.minutes = step_minutes(&cells).or(times.minutes);
        let role = match () {
            () if cells.iter().all(|cell| parse_span(cell).is_some()) => Role::Key("period".into()),
            () if step_minutes(&cells).is_some() => {
                let ends =
                    heading(other).split('_').any(|word| ["end", "ending", "ended", "until"].contains(&word));
                Role::Key(if ends { "to" } else { "from" }.into())
            }
            () => Role::Ignored,
        };
        return doubt(other, "seems to say when the counts were made", role);
    }

    // Stations such as `12_EB` and `12_WB` each count a part of their road.
    let mut bounds = HashMap::new();
    for (row, &other) in rows.iter().flat_map(|row| unstated.iter().map(move |other| (row, other))) {
        let own = words_of(&row.others[other]).into_iter().find(|word| lists("bounds", word));
        let Some(own) = own.filter(|_| row.direction.is_none() && names_an_occasion(heading(other))) else {
            continue;
        };
        if *bounds.entry((row.subject(), &row.lane, other)).or_insert(own.clone()) != own {
            let problem = "names different directions of one road. As a `lane` they are added up, and as a `station` each counts all of it";
            return doubt(other, problem, Role::Key("lane".into()));
        }
    }

    let mut firsts = HashMap::new();
    for row in rows.iter().filter(|row| row.vehicles.is_some()) {
        let is_an_occasion = |&other: &usize| {
            is_dated(other) || names_an_occasion(heading(other)) || is_a_date(&row.others[other])
        };
        let occasion =
            Vec::from_iter((0..columns.len()).filter(is_an_occasion).map(|other| &row.others[other]));
        let first = *firsts.entry((row.subject(), &row.lane, occasion)).or_insert(row);
        if let Some(&other) =
            unstated.iter().find(|&&it| first.others[it] != row.others[it] && !is_a_remark(it))
        {
            let has_lanes = rows.iter().any(|row| row.lane.is_some());
            let problem = "tells apart rows that are for the same road and time. As a `lane` they are added up, and as a \
                           `date` or `station` each is a count of its own";
            return doubt(other, problem, Role::Key(if has_lanes { "date" } else { "lane" }.into()));
        }
    }
}

/// A time of day, or a whole hour such as `7`.
pub fn start_of(cell: &str) -> Option<Time> {
    let hour = cell.parse::<Time>().ok().filter(|&hour| hour <= 24 && cell.len() < 3);
    hour.map(|hour| hour * 3_600_000).or_else(|| parse_time_of_day(split_date(cell).1))
}

/// The least time between these starts, or an hour if they are further apart.
pub fn step_minutes(cells: &BTreeSet<&str>) -> Option<u16> {
    let starts = Vec::from_iter(cells.iter().map(|cell| start_of(cell)).collect::<Option<BTreeSet<_>>>()?);
    Some(starts.windows(2).map(|pair| (pair[1] - pair[0]) / 60_000).fold(60, Time::min).max(1) as u16)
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

pub fn names_time(heading: &str) -> bool {
    if PARTS_OF_TIME.iter().any(|part| heading.contains(part)) {
        return !["travel", "factor"].iter().any(|word| heading.contains(word));
    }
    has_word(heading, "times") || (has_word(heading, "counts: from") && !has_word(heading, "places"))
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
