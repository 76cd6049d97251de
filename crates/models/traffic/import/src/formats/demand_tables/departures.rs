//! When the rows of a table leave, if they say so themselves.
//!
//! What `7` means depends on the other rows, so each text gets a number at once, and its times at the end.

use std::cell::Cell;
use std::collections::BTreeSet;

use rustc_hash::FxHashMap;
use tidewarp_model::Time;

use super::DemandFile;
use crate::demand::Period;
use crate::formats::table::{Column, Table, parse_span, same_name};
use crate::notes::{Notes, file_name};
use crate::od_table::OdTable;
use crate::options::{DepartUnit, Options};
use crate::problem::{Errors, Located, Place, Result};
use crate::profile::Profile;
use crate::reading::{Hours, lists, names};
use crate::units::{HOUR, LATEST};

const MINUTE: Time = HOUR / 60;
/// More are not minutes, of a day and its night.
const MOST_MINUTES: f64 = 2880.0;
/// A day has so many quarters of an hour.
const MOST_PERIODS: f64 = 96.0;

/// Those of a day and its night.
const MOST_HOURS: f64 = 28.0;
const EVENING_HOUR: f64 = 17.0;

const DAYS_OR_HOURS: &str = "write times such as 07:30, or give --depart-unit hours or days";

/// The vehicles of a row that gives a moment leave so far apart, at about half of what a lane passes, within a limit.
const HEADWAY_MS: f64 = 4000.0;
const LONGEST_SPREAD: Time = 15 * MINUTE;

/// The number of the period that a column has, if any, and the hours that its heading says each volume is for.
type Rate = (Option<u32>, f64);

enum When {
    Span(Period),
    Named(String),
    Moment(Time),
    Number(f64),
}

/// What the rows' own times show, which tells whether another column may be needed to read them.
#[derive(Clone, Copy)]
pub struct Clock {
    pub may_have_twelve_hours: bool,
    pub has_whole_hours: bool,
    /// They are as few and as round as the starts of periods, if there are any.
    pub is_coarse: bool,
}

pub struct Departures<'a> {
    file: &'a DemandFile,
    options: &'a Options,
    heading: String,
    pub column: Column,
    pub end: Column,
    /// `period`, `depart` or `start`.
    pub key: &'static str,
    /// Beside a volume, plain numbers headed `time` are how long the trips take.
    may_be_durations: bool,
    unit: Option<DepartUnit>,
    numbers: FxHashMap<String, u32>,
    /// Each with its number, and the first row that has it.
    times: Vec<(u32, When, Place)>,
    largest_volume: f64,
    /// The largest end that is a plain number, in no stated unit.
    largest_end: Cell<Option<f64>>,
    /// For a model that numbers its periods: the last that it is known to have, apart from these rows.
    last_period: Option<f64>,
}

impl<'a> Departures<'a> {
    /// `taken` are the columns that hold the zones.
    pub fn find(table: &mut Table, taken: &[Column], file: &'a DemandFile, options: &'a Options) -> Self {
        let mut first = |key: &str| {
            let is_taken = |name: &&str| taken.iter().any(|&at| same_name(table.heading(at), name));
            let free = Vec::from_iter(names(key).iter().copied().filter(|name| !is_taken(name)));
            table.column(&free)
        };
        let moment = first("depart");
        let start = moment.or_else(|| first("start"));
        let end = start.filter(|_| moment.is_none()).and_then(|_| first("end"));
        let (span, time) = (
            start.is_none().then(|| first("period")).flatten(),
            table.headings().position(|it| it == "time"),
        );
        let like = |parts: &[&str]| {
            table.headings().position(|heading| parts.iter().any(|part| heading.ends_with(part)))
        };
        let span = span.or(like(&["period", "slice", "period_id", "period_name"]));
        let start = start.or(like(&["depart", "departure", "departure_time", "dep_time"])
            .or(time)
            .filter(|_| span.is_none()));
        let column = start.or(span).and_then(|at| table.take(at));
        let heading = if column.is_some() { table.heading(column) } else { "the period" }.to_owned();
        let stated = table.unit(column).or(table.unit(end)).or(heading.rsplit('_').next());
        let unit = options.depart_unit.or(stated.and_then(|unit| clap::ValueEnum::from_str(unit, true).ok()));
        let may_be_durations = heading == "time" && options.depart_unit.is_none();
        let (numbers, times, largest_volume) = Default::default();
        Self {
            file,
            options,
            column,
            end,
            key: match (start, end) {
                (None, _) => "period",
                (Some(_), None) if !lists("start", &heading) => "depart",
                _ => "start",
            },
            heading,
            may_be_durations,
            unit,
            numbers,
            times,
            largest_volume,
            largest_end: Cell::default(),
            last_period: None,
        }
    }

    pub fn are_given(&self) -> bool {
        !self.times.is_empty()
    }

    pub fn are_moments(&self) -> bool {
        self.key != "period"
    }

    pub fn expect_single_trips(&mut self) {
        self.may_be_durations = false;
    }

    pub fn lack_a_unit(&self) -> bool {
        self.unit.is_none() && self.options.depart_periods.is_none()
    }

    pub fn expect_numbered_periods(&mut self, last: Option<f64>) {
        self.last_period = Some(last.unwrap_or(0.0));
    }

    /// A whole day ends with the evening's hours, or else with a half-hour of over 28. A part of one may be either.
    /// One or two numbers are taken for the hours of a peak, as a guess.
    fn may_be_half_hours(&self, largest: f64) -> bool {
        let Some(last) = self.last_period.map(|last| last.max(largest)) else { return false };
        let is_part_of_a_day = last < EVENING_HOUR && self.numbers().count() > 2;
        (last > MOST_HOURS || is_part_of_a_day) && self.numbers().all(|(it, _)| it.fract() == 0.0)
    }

    pub fn clock(&self) -> Clock {
        let is_in_hours = self.unit.is_none_or(|unit| unit == DepartUnit::Hours);
        let starts = self.times.iter().map(|(_, when, _)| match *when {
            When::Span(period) => Some(period.start.into()),
            When::Moment(time) => Some(time),
            When::Number(hours) if is_in_hours => Some((hours * HOUR as f64) as Time),
            _ => None,
        });
        let all =
            |test: &dyn Fn(Time) -> bool| self.are_given() && starts.clone().all(|it| it.is_some_and(test));
        Clock {
            may_have_twelve_hours: all(&|time| time < 13 * HOUR),
            has_whole_hours: all(&|time| time.is_multiple_of(HOUR)),
            is_coarse: starts.clone().flatten().all(|time| time.is_multiple_of(5 * MINUTE))
                && self.times.len() <= 288,
        }
    }

    /// The number of a period that a heading or a statement names.
    pub fn of_period(&mut self, name: &str, place: &Place) -> Result<u32> {
        let span = parse_span(name).and_then(Period::checked);
        self.number(name, |_| Ok((span.map_or(When::Named(name.to_lowercase()), When::Span), place.clone())))
    }

    /// The number of the row's own time, if it has one.
    pub fn of(&mut self, row: &Table, volume: f64) -> Result<Option<u32>> {
        if self.column.is_none() || (self.may_be_durations && row.number_in(self.column).is_ok()) {
            return Ok(None);
        }
        self.largest_volume = self.largest_volume.max(volume);
        let text = row.text(self.column).unwrap_or_default();
        let both = row.text(self.end).map(|end| format!("{text}-{end}"));
        self.number(both.as_deref().unwrap_or(text), |this| Ok((this.read(row)?, row.place()))).map(Some)
    }

    fn number(&mut self, text: &str, read: impl Fn(&Self) -> Result<(When, Place)>) -> Result<u32> {
        if let Some(&number) = self.numbers.get(text) {
            return Ok(number);
        }
        let ((when, place), number) = (read(self)?, self.times.len() as u32);
        if let When::Span(period) = when
            && self.unit.is_none_or(|unit| unit == DepartUnit::Hours)
            && may_end_after_noon(text, period)
        {
            let problem = format!("`{text}` may end in the afternoon, or in the night after it");
            return Err(
                place.error(problem, "write 1:00 as 13:00 or 1:00 PM, or as 25:00 if it is the next day's")
            );
        }
        self.numbers.insert(text.into(), number);
        self.times.push((number, when, place));
        Ok(number)
    }

    /// The text, the hours and the first row of each time, in the order of their numbers.
    pub fn labels(&self) -> Vec<(&str, Hours, &Place)> {
        let mut texts = Vec::from_iter(&self.numbers);
        texts.sort_by_key(|(_, number)| **number);
        let hours = |when: &When| match when {
            When::Span(period) => Hours::Span(*period),
            When::Named(name) if let Some(&period) = self.file.periods.get(name) => Hours::Span(period),
            When::Named(name) if lists("whole day", name) || lists("totals", name) => Hours::All,
            _ => Hours::Other,
        };
        texts
            .iter()
            .zip(&self.times)
            .map(|((text, _), (_, when, place))| (text.as_str(), hours(when), place))
            .collect()
    }

    fn read(&self, row: &Table) -> Result<When> {
        let text = row.id(self.column).unwrap_or_default();
        if let Some(period) = parse_span(text).and_then(Period::checked) {
            return Ok(When::Span(period));
        }
        if let Some(first) = self.options.depart_periods.filter(|_| !text.is_empty()) {
            let number = text.parse::<Time>().ok().filter(|number| (1..=LATEST).contains(number));
            let offset = number.map(|number| (number - 1) * Time::from(first.length));
            let start =
                offset.filter(|&offset| offset < 24 * HOUR).map(|offset| offset + Time::from(first.start));
            let period = start.and_then(|start| Period::checked(start..start + Time::from(first.length)));
            let fix = format!("number the periods of one day from 1, which is {first} (--depart-periods)");
            return period.map(When::Span).ok_or_else(|| row.wrong(self.column, fix));
        }
        if (!self.are_moments() && !text.contains(':'))
            || !text.starts_with(|c: char| c.is_ascii_digit() || c == '-')
        {
            return Ok(When::Named(text.to_lowercase()));
        }
        let time = |column| -> Result<When> {
            let text = row.text(column).unwrap_or_default();
            let is_number = text.chars().all(|c| c.is_ascii_digit() || ".,".contains(c));
            let looks_like_clock = text.len() == 4 && text.starts_with('0') && !text.contains(['.', ',']);
            if is_number && !looks_like_clock {
                return Ok(When::Number(row.amount_in(column)?.ok_or_else(|| row.empty(column))?));
            }
            Ok(When::Moment(row.time_in(column)?.unwrap_or_default()))
        };
        let start = time(self.column)?;
        if self.end.is_none() {
            return Ok(start);
        }
        let [start, end] =
            [start, time(self.end)?].map(|when| match (when, self.unit) {
                (When::Moment(time), _) => Ok(time),
                (When::Number(number), Some(unit)) => self.in_unit(number, unit, row),
                (When::Number(hours @ ..=24.0), None) => {
                    self.largest_end.update(|largest| Some(hours.max(largest.unwrap_or(0.0))));
                    self.in_unit(hours, DepartUnit::Hours, row)
                }
                (When::Number(clock @ 1000.0..=2400.0), None) if clock % 100.0 % 15.0 == 0.0 => {
                    self.in_unit(clock, DepartUnit::Clock, row)
                }
                _ => Err(row
                    .wrong(self.column, "write times such as 07:30, or give their unit with --depart-unit")),
            });
        let (start, end) = (start?, end?);
        let period = Period::checked(start..if end < start { end + 24 * HOUR } else { end });
        period.map(When::Span).ok_or_else(|| row.wrong(self.end, "write a time after the start"))
    }

    fn in_unit(&self, number: f64, unit: DepartUnit, at: &impl Located) -> Result<Time> {
        let time = match unit {
            DepartUnit::Days => number * 24.0 * HOUR as f64,
            DepartUnit::Hours => number * HOUR as f64,
            DepartUnit::Minutes => number * MINUTE as f64,
            DepartUnit::Seconds => number * 1000.0,
            DepartUnit::Clock if number % 100.0 >= 60.0 => f64::MAX,
            DepartUnit::Clock => (number / 100.0).floor() * HOUR as f64 + number % 100.0 * MINUTE as f64,
        };
        let wrong =
            || at.error(format!("{} is {number}", self.heading), "correct it, or its unit (--depart-unit)");
        Some(time.round() as Time).filter(|&time| time < LATEST - HOUR).ok_or_else(wrong)
    }

    /// The profile for each number that is `used`, once every row has been read.
    pub fn settle(
        mut self,
        used: &BTreeSet<u32>,
        rates: &[Rate],
        trips: &mut OdTable,
        notes: &mut Notes,
    ) -> Result<Vec<u32>> {
        let mut profiles = vec![trips.group().profile; self.times.len()];
        if self.may_be_durations && !self.are_given() {
            notes.unused(format!(
                "the numbers headed `time` in {} (--depart-unit)",
                file_name(&self.file.path)
            ));
        }
        let texts = self.numbers.iter().filter(|_| self.options.are_inherited);
        let mut texts = FxHashMap::from_iter(texts.map(|(text, &number)| (number, text.clone())));
        self.numbers.retain(|_, number| used.contains(number));
        let with_zeros = Vec::from_iter(self.times.extract_if(.., |(number, ..)| !used.contains(number)));
        if let Some(largest) = self.largest_end.get() {
            let (heading, file) = (&self.heading, file_name(&self.file.path));
            if largest < 2.0 {
                let problem = format!(
                    "`{heading}` and its ends are at most {largest}, so they may be hours or fractions of a day"
                );
                return Err(Place::whole(&self.file.path).error(problem, DAYS_OR_HOURS));
            }
            notes.guess(format!("`{heading}` of {file} is read as hours after midnight, since its largest end is {largest} (--depart-unit)"));
        }
        let (unit, mut errors) = (self.settle_unit(notes)?, Errors::default());
        let period = |(_, when, place): &(u32, When, Place)| match *when {
            When::Span(period) => Ok(period),
            When::Named(ref name) => self.period_named(name, place),
            When::Moment(time) => Ok(Period::new(time..time)),
            When::Number(number) => self.in_unit(number, unit, place).map(|time| Period::new(time..time)),
        };
        let periods = Vec::from_iter(self.times.iter().filter_map(|time| errors.keep(period(time))));
        errors.finish()?;
        let slice = self.slice(&periods, unit, notes);
        self.check_rates(rates, &periods, slice)?;
        if self.options.are_inherited {
            let hours_of = |time: &(u32, When, Place)| {
                let own = period(time).ok()?;
                let length = if own.length == 0 { slice as u32 } else { own.length };
                Some((texts.remove(&time.0)?, Period { length, ..own }))
            };
            notes.reading.zeros.hours = self.times.iter().chain(&with_zeros).filter_map(hours_of).collect();
        }
        for ((number, ..), period) in self.times.iter().zip(periods) {
            let departures = match period.length {
                0 => Profile::even(Period { length: slice as u32, ..period }),
                _ => self.file.profile_over(period, self.options)?,
            };
            notes
                .reading
                .zeros
                .periods
                .extend(self.file.empties_a_part(self.options).then_some((None, Some(period))));
            profiles[*number as usize] = trips.add_profile(departures);
        }
        Ok(profiles)
    }

    /// An hour's flow over two hours may be meant to go on for both, or to be spread over them.
    fn check_rates(&self, rates: &[Rate], of_rows: &[Period], slice: Time) -> Result<()> {
        let of_table = self.file.period.or(self.options.period).map_or(HOUR, |it| it.length.into());
        let mut factors = Vec::new();
        for &(heading, hours) in rates {
            let own = of_rows
                .iter()
                .zip(&self.times)
                .filter(|(_, (number, ..))| heading.is_none_or(|own| own == *number));
            let lengths = own.map(|(it, _)| if it.length == 0 { slice } else { it.length.into() });
            let lengths = lengths.chain(of_rows.is_empty().then_some(of_table)).filter(|&it| it > 0);
            factors.extend(
                BTreeSet::from_iter(lengths).iter().map(|&it| (hours, it as f64 / HOUR as f64 / hours)),
            );
        }
        let differ = |one: f64, other: f64| (one / other - 1.0).abs() > 0.02;
        for &(hours, factor) in &factors {
            if let Some((other, _)) = factors.iter().find(|it| it.0 != hours && differ(it.1, factor)) {
                return Err(Place::whole(&self.file.path).error(
                    format!("its headings give trips for {hours} h and for {other} h, so no one scale fits their periods"),
                    "list each `column` in demand.toml with its own `scale`; or take the units out of the headings, if \
                     they are all the trips",
                ));
            }
        }
        let is_scaled = self.file.scale.or(self.options.demand_scale).is_some();
        match factors.into_iter().find(|&(_, factor)| differ(factor, 1.0) && !is_scaled) {
            None => Ok(()),
            Some((hours, factor)) => Err(Place::whole(&self.file.path).error(
                format!("its heading gives trips for {hours} h, and they leave over {:.2} h", hours * factor),
                format!(
                    "keep that rate with --demand-scale {factor:.3}; or take the unit out of the heading, if they \
                     are all the trips"
                ),
            )),
        }
    }

    fn numbers(&self) -> impl Iterator<Item = (f64, &Place)> {
        self.times.iter().filter_map(|(_, when, place)| match *when {
            When::Number(number) => Some((number, place)),
            _ => None,
        })
    }

    fn settle_unit(&self, notes: &mut Notes) -> Result<DepartUnit> {
        let (None, Some((largest, place))) = (self.unit, self.numbers().max_by(|a, b| a.0.total_cmp(&b.0)))
        else {
            return Ok(self.unit.unwrap_or(DepartUnit::Clock));
        };
        let (unit, name) = match largest {
            _ if self.numbers.keys().all(|text| text.len() == 4)
                && self.numbers().count() < self.times.len() =>
            {
                return Ok(DepartUnit::Clock);
            }
            ..2.0 if self.numbers().any(|(it, _)| it.fract() != 0.0) => {
                let problem = format!(
                    "`{}` is at most {largest}, so it may be hours or fractions of a day",
                    self.heading
                );
                return Err(place.error(problem, DAYS_OR_HOURS));
            }
            ..=MOST_HOURS if self.may_be_half_hours(largest) => {
                return Err(place.error(
                    format!("`{}` is at most {largest}, and may number hours or shorter periods", self.heading),
                    "give the first period's times, as in --depart-periods 03:00-03:30; or else --depart-unit hours",
                ));
            }
            ..=MOST_HOURS => (DepartUnit::Hours, "hours"),
            MOST_MINUTES.. => (DepartUnit::Seconds, "seconds"),
            _ => {
                let problem =
                    format!("{} is {largest}, in a unit that the file does not state", self.heading);
                let may_be_periods =
                    largest <= MOST_PERIODS && self.numbers().all(|(it, _)| it.fract() == 0.0);
                let periods = "if these are numbered periods, give the first one's times, as in --depart-periods 03:00-03:30. Otherwise ";
                let units = "give --depart-unit minutes, seconds or clock, or write times such as 07:30";
                return Err(
                    place.error(problem, format!("{}{units}", if may_be_periods { periods } else { "" }))
                );
            }
        };
        let (heading, file) = (&self.heading, file_name(&self.file.path));
        notes.guess(format!(
            "`{heading}` of {file} is read as {name} after midnight, since its largest is {largest} (--depart-unit)"
        ));
        Ok(unit)
    }

    fn period_named(&self, name: &str, place: &Place) -> Result<Period> {
        let own =
            self.file.period.or(self.options.period).filter(|_| self.times.len() == 1 || name.is_empty());
        let defined = self.file.periods.get(name).copied();
        let period = if self.options.period.is_some() { own.or(defined) } else { defined.or(own) };
        period.ok_or_else(|| match name {
            "" => place.error(format!("{} is empty", self.heading), "fill it in, or give --period"),
            _ => place.error(
                format!("{} is `{name}`, and nothing says when that is", self.heading),
                "write times such as 0700_0900, or name them under [periods] in demand.toml, as in AM = \"07:00-09:00\"",
            ),
        })
    }

    /// How long after a moment its trips may leave. A whole hour, or the time of many trips, begins a slice of the day.
    fn slice(&self, periods: &[Period], unit: DepartUnit, notes: &mut Notes) -> Time {
        let moments =
            || periods.iter().filter(|period| period.length == 0).map(|period| Time::from(period.start));
        let fits = |step: &Time| moments().all(|time| time.is_multiple_of(*step));
        // Two hours may be those of the peaks, but three or more at short, even steps divide the day.
        let starts = Vec::from_iter(BTreeSet::from_iter(moments()));
        let divides_the_day = |step: &Time| {
            starts.len() > 2
                && self.largest_volume > 1.0
                && starts.windows(2).all(|pair| pair[1] - pair[0] == *step)
        };
        let long =
            [2 * HOUR, 3 * HOUR].into_iter().find(divides_the_day).filter(|_| !self.heading.contains("hour"));
        match long.or([60, 30, 20, 15, 10, 5].map(|minutes| minutes * MINUTE).into_iter().find(fits)) {
            Some(HOUR) if unit == DepartUnit::Hours => HOUR,
            Some(step) if self.largest_volume > 1.0 && moments().next().is_some() => {
                notes.guess(format!(
                    "the trips of each row of {} leave within {} minutes of its `{}`, since it gives no end",
                    file_name(&self.file.path),
                    step / MINUTE,
                    self.heading
                ));
                step
            }
            _ if self.largest_volume >= 2.0 && moments().next().is_some() => {
                let spread = ((self.largest_volume * HEADWAY_MS) as Time).min(LONGEST_SPREAD);
                notes.guess(format!(
"the trips of each row of {} leave within {} s of its `{}`, since a row has up to {:.0} and gives no end",
file_name(&self.file.path), spread / 1000, self.heading, self.largest_volume
));
                spread
            }
            _ => 0,
        }
    }
}

/// Such as `12:00-1:00`, which would be a few hours on a clock of twelve.
fn may_end_after_noon(text: &str, period: Period) -> bool {
    let (start, length) = (Time::from(period.start), Time::from(period.length));
    let end = start + length;
    let is_spelt_out = text.contains(['a', 'A', 'p', 'P']) || text.contains(&(end / HOUR).to_string());
    start < 13 * HOUR && end >= 25 * HOUR && length <= 18 * HOUR && !is_spelt_out
}
