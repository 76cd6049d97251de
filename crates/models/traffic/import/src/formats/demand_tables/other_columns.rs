//! Columns that are not read, but whose values show that the rows must not be added up.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::BuildHasher;

use rustc_hash::FxBuildHasher;

use super::columns::Says;
use super::departures::Clock;
use super::hour_series;
use crate::formats::modes::Modes;
use crate::formats::table::{Table, is_total, parse_span, parse_time_of_day, split_date};
use crate::problem::Result;
use crate::reading::{Entry, Meaning, Name, Reading, Role, Vehicles, lists, names, words_of};

/// So many different values are enough to tell what a column holds.
const MOST_VALUES: usize = 40;
/// As many as a day has minutes.
const MOST_LABELS: usize = 1440;

/// What is known of the rows from the columns that were read.
pub struct Rows {
    /// The lines of some sets of rows that those do not tell apart. Single trips have no twins.
    pub twins: Vec<Vec<u32>>,
    /// They are single trips, and have no weights that would make one day of several.
    pub may_span_days: bool,
    pub clock: Clock,
}

struct Other {
    at: usize,
    /// The trips that have each value.
    values: BTreeMap<String, f64>,
    /// The trips of the rows that leave it blank, and of the others.
    blank_and_filled: [f64; 2],
    /// By row, a hash of its value. In a list of trips they end once the values are too many.
    marks: Vec<u16>,
}

pub struct OtherColumns {
    columns: Vec<Other>,
    lines: Vec<u32>,
    is_a_list: bool,
}

impl OtherColumns {
    pub fn of(table: &Table, is_a_list: bool) -> Self {
        let other = |at| Other { at, values: BTreeMap::new(), blank_and_filled: [0.0; 2], marks: Vec::new() };
        Self { columns: table.unread_columns().map(other).collect(), lines: Vec::new(), is_a_list }
    }

    pub fn look_at(&mut self, row: &Table, volume: f64) {
        self.lines.extend((!self.columns.is_empty()).then(|| row.line() as u32));
        for Other { at, values, blank_and_filled, marks } in &mut self.columns {
            let (text, has_room) = (row.id(Some(*at)), values.len() < MOST_VALUES);
            blank_and_filled[usize::from(text.is_some())] += volume;
            marks.extend((has_room || !self.is_a_list).then(|| FxBuildHasher.hash_one(text) as u16));
            let Some(text) = text.filter(|text| has_room || is_total(text)) else { continue };
            match values.get_mut(text) {
                Some(trips) => *trips += volume,
                None => _ = values.insert(text.into(), volume),
            }
        }
    }

    /// The columns that hold only numbers, and are no mere flags.
    pub fn with_figures(&self) -> impl Iterator<Item = usize> {
        let has_figures =
            |other: &&Other| other.figures().is_some_and(|all| all.iter().any(|&it| it > 0.0 && it != 1.0));
        self.columns.iter().filter(has_figures).map(|other| other.at)
    }

    /// Beside a volume, only the usual headings of a weight are asked about.
    pub fn doubt_weights(&self, reading: &mut Reading, table: &Table, has_single_trips: bool) {
        for Other { at, values, .. } in &self.columns {
            let figures =
                Vec::from_iter(values.keys().filter_map(|it| it.replace(',', ".").parse::<f64>().ok()));
            let words = words_of(table.label(*at));
            let is_headed_so = lists("weight", table.label(*at))
                || has_single_trips && words.iter().any(|word| may_weigh(word));
            if is_headed_so && !table.is_a_mass(*at) && figures.iter().any(|&it| it != 1.0) {
                let entry = &mut reading.columns[*at];
                let is_a_rate =
                    words.iter().any(|word| word.starts_with("sampl")) && figures.iter().all(|&it| it <= 1.0);
                entry.role = Role::Key(if is_a_rate { "sample_rate" } else { "weight" }.into());
                entry.doubt = Some(format!(
                    "cannot tell whether `{}` says how many trips a row stands for",
                    entry.name
                ));
                // A table has one column of each key.
                return;
            }
        }
    }

    /// Where persons share cars, a row of a joint trip may be one of them, or the whole party.
    pub fn doubt_parties(&mut self, reading: &mut Reading, table: &Table) {
        let mut roles =
            reading.labels.iter().flat_map(|(_, labels)| labels).filter_map(|it| it.role.vehicles());
        let is_many = |value: &str| value.parse::<f64>().is_ok_and(|persons| persons > 1.0);
        let has_parties = |Other { at, values, .. }: &Other| {
            lists("party", table.heading(Some(*at))) && values.keys().any(|value| is_many(value))
        };
        let shares_cars = roles.any(|it| it.persons_per_vehicle > Some(1.0));
        let Some(place) = self.columns.iter().position(has_parties).filter(|_| shares_cars) else { return };
        let Other { at, values, .. } = self.columns.remove(place);
        let label = |(value, &trips): (&String, &f64)| {
            let role = Vehicles { persons_per_vehicle: is_many(value).then_some(1.0), ..Vehicles::default() };
            Entry { total: Some(trips), ..Entry::new(value, Role::Vehicles(role), table.heading_place()) }
        };
        let entry = &mut reading.columns[at];
        entry.doubt = Some(format!(
            "cannot tell whether a row whose `{}` is over 1 is a whole party with its car, or one of its persons. For \
             persons, state the column as \"ignored\", with no labels",
            entry.name
        ));
        (entry.role, entry.total) = (Role::Ignored, None);
        reading.labels.push((entry.name.clone(), values.iter().map(label).collect()));
    }

    pub fn doubt(
        mut self,
        reading: &mut Reading,
        table: &Table,
        says: &Says,
        rows: &Rows,
        modes: &Modes,
    ) -> Result<()> {
        let mut labels = reading.labels.iter().flat_map(|(_, labels)| labels);
        let has_riders = labels.any(|it| it.role == Role::NotDriven && names_riders(&modes.name(&it.name)));
        let unexplained = self.unexplained_twins(table, &rows.twins);
        // A database's subtotals leave the column blank.
        for Other { values, blank_and_filled: [blank, filled], .. } in &mut self.columns {
            let is_their_sum =
                !rows.twins.is_empty() && *blank > 0.0 && (*blank - *filled).abs() <= 0.002 * *blank;
            values.extend(is_their_sum.then(|| (String::new(), *blank)));
        }
        let heading_of = |other: &Other| table.heading(Some(other.at));
        let may_depart = |other: &Other| {
            other.gives_times(heading_of(other)).is_some_and(|it| it.role == Role::Key("depart".into()))
        };
        let departure = self
            .columns
            .iter()
            .filter(|it| may_depart(it))
            .min_by_key(|it| has_word(heading_of(it), "other dates"));
        for other in &self.columns {
            let heading = heading_of(other);
            if !says.when && may_depart(other) && departure.is_some_and(|it| it.at != other.at) {
                continue;
            }
            let refuse = |what: &str, fix: &str| {
                let problem = format!("by the column `{}`, the rows {what}", table.label(other.at));
                Err(table
                    .heading_place()
                    .error(problem, format!("{fix}; or state it as \"ignored\" in demand.toml")))
            };
            if other.completes_times(heading, rows.clock) {
                return refuse(
                    "leave at other times than their departures say",
                    "write each whole time in one cell, as in 5:30 PM",
                );
            }
            let finding = (other.gives_times(heading).filter(|_| !says.when))
                .or_else(|| other.gives_modes(modes).filter(|_| !says.class))
                .or_else(|| other.marks_riders(heading, modes).filter(|_| !has_riders))
                .or_else(|| other.gives_cases(heading, rows))
                .or_else(|| other.has_a_total().filter(|_| !rows.twins.is_empty()))
                .or_else(|| other.tells_apart(heading, &unexplained));
            let entry = &mut reading.columns[other.at];
            let Some(Finding { what, role, left_out }) = finding.filter(|_| entry.doubt.is_none()) else {
                continue;
            };
            if !left_out.is_empty() && other.values.len() >= MOST_VALUES {
                return refuse(
                    what,
                    "it has too many values for a draft, so keep only the rows that are to be driven",
                );
            }
            entry.doubt = Some(format!("by the column `{}`, the rows {what}", entry.name));
            (entry.role, entry.total) = (role, None);
            let label = |(value, &trips): (&String, &f64)| {
                let role =
                    left_out.iter().find(|it| it.0 == *value).map_or(Role::VEHICLES, |it| it.1.clone());
                Entry { total: Some(trips), ..Entry::new(value, role, table.heading_place()) }
            };
            if !left_out.is_empty() {
                reading.labels.push((entry.name.clone(), other.values.iter().map(label).collect()));
            }
        }
        Ok(())
    }

    /// The pairs of twins, as rows, that no column of known parts tells apart either.
    pub fn unexplained_twins(&self, table: &Table, twins: &[Vec<u32>]) -> Vec<[usize; 2]> {
        let parts =
            Vec::from_iter(self.columns.iter().filter(|it| it.names_parts(table.heading(Some(it.at)))));
        let row = |line: &u32| self.lines.partition_point(|it| it < line);
        let pairs = twins.iter().flat_map(|set| {
            (1..set.len())
                .flat_map(move |at| set[..at].iter().map(move |earlier| [earlier, &set[at]].map(row)))
        });
        pairs.filter(|&pair| parts.iter().all(|part| part.differs_in(pair) == Some(false))).collect()
    }
}

/// Why a column must be read, and what the draft makes of it and of some of its values.
struct Finding {
    what: &'static str,
    role: Role,
    left_out: Vec<(String, Role)>,
}

impl Finding {
    fn of_key(what: &'static str, key: &str) -> Self {
        Self { what, role: Role::Key(key.into()), left_out: Vec::new() }
    }

    fn leaving_out<'a>(
        what: &'static str,
        role: Role,
        values: impl Iterator<Item = &'a String>,
    ) -> Option<Self> {
        let left_out = Vec::from_iter(values.map(|value| (value.clone(), role.clone())));
        (!left_out.is_empty()).then_some(Self { what, role: Role::Ignored, left_out })
    }
}

impl Other {
    fn figures(&self) -> Option<Vec<f64>> {
        self.values.keys().map(|it| it.replace(',', ".").parse().ok()).collect()
    }

    fn differs_in(&self, [one, other]: [usize; 2]) -> Option<bool> {
        Some(self.marks.get(one)? != self.marks.get(other)?)
    }

    fn names_parts(&self, heading: &str) -> bool {
        let is_known =
            |value: &String| value.contains(char::is_alphabetic) && !Name::new(value).has_unknown_words();
        has_word(heading, "parts of the trips") || self.values.keys().all(is_known)
    }

    /// The half of the day, or the minutes, beside the column of departures.
    fn completes_times(&self, heading: &str, clock: Clock) -> bool {
        let halves = Vec::from_iter(self.values.keys().map(|it| it.to_lowercase().replace('.', "")));
        let is_half = |text: &String, half: &str| text == half || *text == half[..1];
        let has_halves = halves.iter().any(|it| is_half(it, "pm"))
            && halves.iter().all(|it| is_half(it, "am") || is_half(it, "pm"))
            && (halves.len() > 1 || halves[0].len() > 1);
        let is_of_departures = |word: &str| {
            lists("minutes", word) || ["depart", "departure", "dep", "start", "time"].contains(&word)
        };
        let has_minutes = has_word(heading, "minutes")
            && heading.split('_').all(is_of_departures)
            && !["min", "mins", "minutes", "time_min", "time_minutes"].contains(&heading)
            && self
                .figures()
                .is_some_and(|all| all.iter().all(|&it| it < 60.0) && all.iter().any(|&it| it > 0.0));
        has_halves && clock.may_have_twelve_hours || has_minutes && clock.has_whole_hours
    }

    fn gives_times(&self, heading: &str) -> Option<Finding> {
        let is_a_span = |text: &String| {
            ["am", "pm"].contains(&text.to_lowercase().as_str())
                || (text.len() > 5 && parse_span(text).is_some())
        };
        let is_a_moment = |text: &String| text.contains(':') && parse_time_of_day(text).is_some();
        let is_an_hour = |figure: &f64| figure.fract() == 0.0 && (0.0..=28.0).contains(figure);
        let has_hours = heading.split('_').any(|word| names("hours").contains(&word))
            && !has_word(heading, "parts of the trips")
            && self.figures().is_some_and(|all| all.iter().all(is_an_hour));
        let with_periods = |what, periods: Vec<String>| {
            let role = |period| Role::Vehicles(Vehicles { period: Some(period), ..Vehicles::default() });
            let left_out = self.values.keys().cloned().zip(periods.into_iter().map(role)).collect();
            Some(Finding { what, role: Role::Ignored, left_out })
        };
        let is_of_hours =
            has_word(heading, "hours") || heading.starts_with("time") || heading.starts_with("dep");
        let key = match () {
            () if self.values.len() < 2
                || ["travel", "duration"].iter().any(|part| heading.contains(part)) =>
            {
                return None;
            }
            () if is_of_hours && let Some(periods) = self.values.keys().map(|it| hours_cut(it)).collect() => {
                return with_periods("are for different times", periods);
            }
            () if self.values.keys().any(is_a_span) => "period",
            () if has_hours || self.values.keys().any(is_a_moment) => "depart",
            () => return None,
        };
        if key == "depart" && heading.split('_').any(|word| ["ending", "end", "ended"].contains(&word)) {
            let periods =
                hour_series::periods(&Vec::from_iter(self.values.keys().map(String::as_str)), true)?;
            return with_periods("are for the times that end then", periods);
        }
        Some(Finding::of_key("are for different times", key))
    }

    fn gives_modes(&self, modes: &Modes) -> Option<Finding> {
        use Meaning::{Buses, Cars, LoneDrivers, MotorTraffic, NoTraffic, Trucks};
        let names =
            Vec::from_iter(self.values.keys().filter(|value| value.len() > 1).map(|value| modes.name(value)));
        let has = |meanings: &[Meaning]| {
            names.iter().any(|name| name.meaning().is_some_and(|it| meanings.contains(&it)))
        };
        let has_riders = names.iter().any(|name| name.has("riders or cars") || name.has("persons"));
        let has_modes = names.iter().any(|name| name.has("shared by persons"))
            || has(&[Cars, LoneDrivers, MotorTraffic]) && (has(&[NoTraffic, Buses, Trucks]) || has_riders);
        (has_modes && self.values.len() > 1).then(|| Finding::of_key("are for different modes", "mode"))
    }

    /// By their labels, or by a flag such as `is_driver`.
    fn marks_riders(&self, heading: &str, modes: &Modes) -> Option<Finding> {
        let has_drivers = self.values.keys().any(|value| modes.name(value).has("drivers"));
        let is_flagged = self.values.len() == 2 && self.values.keys().all(|value| lists("flags", value));
        let subject = heading.trim_start_matches("is_").trim_end_matches("_flag");
        let is_a_rider = |value: &&String| {
            let denies = ["0", "n", "no", "f", "false"].contains(&value.to_lowercase().as_str());
            match subject {
                "driver" if is_flagged => denies,
                "passenger" if is_flagged => !denies,
                _ => has_drivers && names_riders(&modes.name(value)),
            }
        };
        Finding::leaving_out(
            "are of drivers and of their passengers",
            Role::NotDriven,
            self.values.keys().filter(is_a_rider),
        )
    }

    fn gives_cases(&self, heading: &str, rows: &Rows) -> Option<Finding> {
        let is_a_year = |value: &String| value.parse().is_ok_and(|year| (1950..2200).contains(&year));
        let is_a_day = |value: &String| {
            let is_packed = value.len() == 8
                && value.parse().is_ok_and(|it: u32| {
                    (1950_0101..2200_0000).contains(&it) && it % 100 <= 31 && it / 100 % 100 <= 12
                });
            let is_a_date = value.len() >= 6 && split_date(&format!("{value} ")) == (Some(value), "");
            is_packed || is_a_date || lists("names of days", value)
        };
        let has_dates = self.values.keys().all(is_a_day) && !has_word(heading, "other dates");
        let has_days = has_dates || lists("days", heading);
        let has_cases = match rows.twins.is_empty() {
            true => {
                heading.split('_').any(|word| lists("cases", word) && word != "year")
                    || rows.may_span_days && has_days
            }
            false => {
                has_word(heading, "cases")
                    || has_word(heading, "cases of one pair")
                    || has_dates
                    || self.values.keys().all(is_a_year)
            }
        };
        let others = self.values.keys().skip(1).filter(|_| has_cases || lists("cases", heading));
        Finding::leaving_out("are for different cases", Role::Ignored, others)
    }

    fn has_a_total(&self) -> Option<Finding> {
        // Known purposes and incomes may well be split 50, 30 and 20%.
        let all: f64 = self.values.values().sum();
        let is_a_total = |&(value, trips): &(&String, &f64)| {
            let (name, is_half) = (Name::new(value), (2.0 * trips - all).abs() <= 0.002 * all);
            let is_odd = name.has_unknown_words() && self.values.len() > 2 && value.parse::<f64>().is_err();
            self.values.len() > 1
                && (name.is_a_total() || value.is_empty() || lists("whole day", value) || (is_half && is_odd))
        };
        let totals = self.values.iter().filter(is_a_total).map(|it| it.0);
        Finding::leaving_out("are for different parts, and for their total", Role::Ignored, totals)
    }

    fn tells_apart(&self, heading: &str, twins: &[[usize; 2]]) -> Option<Finding> {
        let ends_with = |list| heading.rsplit('_').next().is_some_and(|word| lists(list, word));
        let has_codes = ends_with("codes") && 2 * self.values.len() <= self.marks.len();
        let is_a_measure = self.figures().is_some() && ends_with("measures") && !has_codes;
        // Many values are labels if they come again for each pair, as weeks do, and ids and lengths do not.
        let recur = || {
            let different = BTreeSet::from_iter(&self.marks).len();
            let are_whole = self.figures().is_none_or(|all| all.iter().all(|it| it.fract() == 0.0));
            are_whole && different <= MOST_LABELS && 2 * different <= self.marks.len()
        };
        let has_labels = !is_a_measure && !twins.is_empty() && (self.values.len() < MOST_VALUES || recur());
        let tells_apart = has_labels && twins.iter().any(|&pair| self.differs_in(pair) == Some(true));
        let what = "of one pair of zones differ, and nothing says which of them to add up";
        Finding::leaving_out(what, Role::Ignored, self.values.keys().skip(1).filter(|_| tells_apart))
    }
}

/// The period of `[7, 8)` or `(7.0, 8.0]`, as pandas and R cut a column of hours.
fn hours_cut(text: &str) -> Option<String> {
    let (from, to) = text.strip_prefix(['[', '('])?.strip_suffix([']', ')'])?.split_once(',')?;
    let [from, to] = [from, to].map(|hour| hour.trim().trim_end_matches(".0").parse::<u8>().ok());
    from.zip(to)
        .filter(|&(from, to)| from < to && to <= 28)
        .map(|(from, to)| format!("{from:02}:00-{to:02}:00"))
}

fn has_word(heading: &str, list: &str) -> bool {
    heading.split('_').any(|word| lists(list, word))
}

fn names_riders(name: &Name) -> bool {
    name.has("riders") || name.has("riders or cars")
}

fn may_weigh(word: &str) -> bool {
    lists("may weigh", word)
        || names("may weigh in part").iter().any(|part| word.starts_with(part) || word.ends_with(part))
}
