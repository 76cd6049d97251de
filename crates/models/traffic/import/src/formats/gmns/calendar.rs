//! When a row of a table holds: by its `time_day`, or by an entry of `time_set_definitions.csv`.

use std::collections::{BTreeSet, HashMap};
use std::ops::Range;

use tidewarp_model::Time;
use tidewarp_traffic::rules::Hours;

use super::open_table;
use crate::formats::input::Folder;
use crate::formats::table::{Column, Table, parse_span};
use crate::notes::{Kind, Notes};
use crate::options::{Day, Options};
use crate::problem::{Located, Place, Result};
use crate::units::HOUR;

/// In the order of the digits of a `time_day`.
const DAYS: [&str; 8] =
    ["sunday", "monday", "tuesday", "wednesday", "thursday", "friday", "saturday", "holiday"];
const SET_IDS: [&str; 2] = ["timeday_id", "time_set_id"];
const TIMES: [&str; 2] = ["start_time", "end_time"];
const DAY: Time = 24 * HOUR;
const LAST_MINUTE: Range<Time> = 24 * HOUR - 60_000..24 * HOUR;

type TimeSet = ([bool; 8], Range<Time>);

pub struct Calendar {
    day: Option<Day>,
    sets: HashMap<String, Vec<TimeSet>>,
}

impl Calendar {
    pub fn read(folder: &Folder, options: &Options, notes: &mut Notes) -> Result<Self> {
        let mut sets = HashMap::<_, Vec<_>>::new();
        if let Some(mut table) = open_table(folder, "time_set_definition", &SET_IDS, notes)? {
            let [id, times @ ..] = table.required_columns([&SET_IDS, &["start_time"], &["end_time"]])?;
            let columns = DAYS.map(|day| {
                table.column(&[day, &day[..3], &day[..4], &day[..5], &day[..2], &format!("{day}s")])
            });
            // A table that says nothing of days is for all of them.
            let is_daily =
                columns == [None; 8] && table.unread_columns().all(|at| table.label(at).is_empty());
            let today = options.day.unwrap_or(Day::Wednesday) as usize;
            if !is_daily && columns[today].is_none() {
                let fix = "give a column for each day from monday to sunday, and for holiday";
                return Err(table.heading_place().error(format!("there is no column {}", DAYS[today]), fix));
            }
            table.each_row(|row| {
                let mut days = [false; 8];
                for (day, column) in days.iter_mut().zip(columns) {
                    *day = row.flag_in(column.or(columns[today]))?.unwrap_or(is_daily);
                }
                let [start, end] = times.map(|column| row.time_in(column)?.ok_or_else(|| row.empty(column)));
                sets.entry(row.required_id(id)?.into()).or_default().push((days, start?..end?));
                Ok(())
            })?;
        }
        Ok(Self { day: options.day, sets })
    }

    pub fn columns(table: &mut Table) -> [Column; 4] {
        let [own, set] = [table.column(&["time_day"]), table.column(&SET_IDS)];
        let has_times =
            own.or(set).is_none() && TIMES.iter().all(|name| table.headings().any(|it| it == *name));
        let [start, end] = TIMES.map(|name| has_times.then(|| table.column(&[name])).flatten());
        [own, set, start, end]
    }

    /// `None` if the row does not say, and no hours if it is for other days.
    pub fn hours(
        &self,
        row: &Table,
        [own, set, start, end]: [Column; 4],
        notes: &mut Notes,
    ) -> Result<Option<Vec<Hours>>> {
        let fix = "write a digit for each day from Sunday, one for holidays, and two times, as in 01111100_0700_0900";
        let sets = match (row.text(own), row.id(set)) {
            (None, None) => match (row.time_in(start)?, row.time_in(end)?) {
                (None, None) => return Ok(None),
                (from, to) => vec![(
                    [true; 8],
                    from.ok_or_else(|| row.empty(start))?..to.ok_or_else(|| row.empty(end))?,
                )],
            },
            (Some(text), _) => time_day(text)
                .map(|it| vec![it])
                .or(self.sets.get(text).cloned())
                .ok_or_else(|| row.wrong(own, fix))?,
            (None, Some(id)) => self
                .sets
                .get(id)
                .cloned()
                .ok_or_else(|| row.wrong(set, "define it in time_set_definitions.csv"))?,
        };
        if self.day.is_none() && sets.iter().any(|(days, _)| days[1..6] != [days[1]; 5]) {
            notes.tally(
                Kind::Guess,
                "rules that differ among weekdays, taken as on a Wednesday (--day)",
                row,
            );
        }
        Ok(Some(sets.into_iter().flat_map(|set| self.in_the_run(set)).collect()))
    }

    /// On a run's first two days. A night belongs to the day on which it begins.
    fn in_the_run(&self, (days, Range { start, end }): TimeSet) -> Vec<Hours> {
        let today = self.day.unwrap_or(Day::Wednesday);
        let (start, end) = (start % DAY, if LAST_MINUTE.contains(&end) { 0 } else { end % DAY });
        // These count from the day before.
        let holds = |&day: &Time| {
            days[if today == Day::Holiday { today as usize } else { (today as usize + 6 + day as usize) % 7 }]
        };
        if start == end && (Time::from(start == 0)..3).all(|day| holds(&day)) {
            return vec![Hours::ALWAYS];
        }
        let on = |day: Time| {
            let [from, to] = [start, if end <= start { end + DAY } else { end }]
                .map(|time| (time + day * DAY).saturating_sub(DAY) as u32);
            Hours { from, to }
        };
        (0..3).filter(holds).map(on).filter(|hours| hours.from < hours.to).collect()
    }

    pub fn required_hours(&self, row: &Table, columns: [Column; 4], notes: &mut Notes) -> Result<Vec<Hours>> {
        let missing = || row.error("the row does not say when it holds", "give a time_day or a timeday_id");
        self.hours(row, columns, notes)?.ok_or_else(missing)
    }
}

fn time_day(text: &str) -> Option<TimeSet> {
    match text.split_once('_') {
        Some((days, span)) if days.len() >= 7 && days.bytes().all(|digit| b"01".contains(&digit)) => {
            Some((std::array::from_fn(|day| days.as_bytes().get(day) == Some(&b'1')), parse_span(span)?))
        }
        _ => Some(([true; 8], parse_span(text)?)),
    }
}

/// What a row of a `_tod` table says, and when.
#[derive(Clone)]
pub struct Timed<Value> {
    pub place: Place,
    pub hours: Vec<Hours>,
    pub value: Value,
}

/// What the changes put in place of the usual value at a time, if anything. `field` gives what one does. A change
/// for all times gives way to one for a whole day, and that to the others. Equals must not contradict each other. With no time, none holds.
pub fn holding<'a, Change, Value: Copy + PartialEq>(
    changes: &'a [Timed<Change>],
    time: Option<u32>,
    field: impl Fn(&'a Change) -> Option<Value>,
) -> Result<Option<Value>> {
    let holds =
        |it: &&Timed<Change>| time.is_some_and(|time| it.hours.iter().any(|it| it.contains(time.into())));
    let mut holding =
        Vec::from_iter(changes.iter().filter(holds).filter_map(|it| Some((it, field(&it.value)?))));
    let breadth = |change: &Timed<Change>| {
        (change.hours == [Hours::ALWAYS], change.hours.iter().any(|it| Time::from(it.to - it.from) >= DAY))
    };
    let narrowest = holding.iter().map(|(change, _)| breadth(change)).min();
    holding.retain(|(change, _)| Some(breadth(change)) == narrowest);
    let Some(&(first, value)) = holding.first() else { return Ok(None) };
    if let Some((change, _)) = holding.iter().find(|(_, other)| *other != value) {
        let problem = format!("this row contradicts line {} at some times", first.place.line.unwrap_or(0));
        return Err(change.place.clone().error(problem, "give them times that do not overlap"));
    }
    Ok(Some(value))
}

/// Cuts all time at the beginnings and ends of these hours.
pub fn spells<'a>(hours: impl Iterator<Item = &'a Hours>) -> impl Iterator<Item = Hours> {
    let edges = BTreeSet::from_iter(hours.chain([&Hours::ALWAYS]).flat_map(|hours| [hours.from, hours.to]));
    Vec::from_iter(edges.iter().zip(edges.iter().skip(1)).map(|(&from, &to)| Hours { from, to })).into_iter()
}

/// Makes one of the spells that follow each other and have the same value.
pub fn joined<Value: PartialEq>(spells: impl IntoIterator<Item = (Hours, Value)>) -> Vec<(Hours, Value)> {
    let mut line = Vec::<(Hours, Value)>::new();
    for (hours, value) in spells {
        match line.last_mut() {
            Some((last, same)) if *same == value => last.to = hours.to,
            _ => line.push((hours, value)),
        }
    }
    line
}

/// Cuts all time into the hours in which one value holds.
pub fn timeline<'a, Change, Value: Copy + PartialEq>(
    usual: Value,
    changes: &'a [Timed<Change>],
    field: impl Fn(&'a Change) -> Option<Value>,
) -> Result<Vec<(Hours, Value)>> {
    let spell = |hours: Hours| Ok((hours, holding(changes, Some(hours.from), &field)?.unwrap_or(usual)));
    Ok(joined(
        spells(changes.iter().flat_map(|change| &change.hours)).map(spell).collect::<Result<Vec<_>>>()?,
    ))
}
