//! Columns that are not read, but whose values show that the rows must not be added up.

use std::collections::BTreeMap;

use super::columns::Says;
use crate::formats::modes::Modes;
use crate::formats::table::{Table, is_total, parse_span, parse_time_of_day};
use crate::reading::{Entry, Meaning, Name, Reading, Role, Vehicles, lists, names, words_of};

/// So many different values are enough to tell what a column holds.
const MOST_VALUES: usize = 40;

/// The trips that have each value.
pub struct OtherColumns(Vec<(usize, BTreeMap<String, f64>)>);

impl OtherColumns {
    pub fn of(table: &Table) -> Self {
        Self(table.unread_columns().map(|at| (at, BTreeMap::new())).collect())
    }

    pub fn look_at(&mut self, row: &Table, volume: f64) {
        for (at, values) in &mut self.0 {
            let Some(text) = row.id(Some(*at)).filter(|text| values.len() < MOST_VALUES || is_total(text))
            else {
                continue;
            };
            match values.get_mut(text) {
                Some(trips) => *trips += volume,
                None => _ = values.insert(text.into(), volume),
            }
        }
    }

    /// For a list whose rows would each be one trip.
    pub fn doubt_weights(&self, reading: &mut Reading, table: &Table) {
        for (at, values) in &self.0 {
            let figures =
                Vec::from_iter(values.keys().filter_map(|it| it.replace(',', ".").parse::<f64>().ok()));
            let words = words_of(table.label(*at));
            if words.iter().any(|word| may_weigh(word)) && figures.iter().any(|&it| it != 1.0) {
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
        let has_parties = |(at, values): &(usize, BTreeMap<String, f64>)| {
            lists("party", table.heading(Some(*at))) && values.keys().any(|value| is_many(value))
        };
        let shares_cars = roles.any(|it| it.persons_per_vehicle > Some(1.0));
        let Some(place) = self.0.iter().position(has_parties).filter(|_| shares_cars) else { return };
        let (at, values) = self.0.remove(place);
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

    /// `has_twins` says whether some rows are told apart by nothing that was read.
    pub fn doubt(self, reading: &mut Reading, table: &Table, says: &Says, has_twins: bool, modes: &Modes) {
        use Meaning::{Buses, Cars, LoneDrivers, MotorTraffic, NoTraffic, Trucks};
        let is_a_span = |text: &String| {
            ["am", "pm"].contains(&text.to_lowercase().as_str())
                || (text.len() > 5 && parse_span(text).is_some())
        };
        let is_a_moment = |text: &String| text.contains(':') && parse_time_of_day(text).is_some();
        for (at, values) in self.0.into_iter().filter(|(_, values)| values.len() > 1) {
            let (heading, entry) = (table.heading(Some(at)), &mut reading.columns[at]);
            let may_be_times =
                !says.when && !["travel", "duration"].iter().any(|part| heading.contains(part));
            let names =
                Vec::from_iter(values.keys().filter(|value| value.len() > 1).map(|value| modes.name(value)));
            let has = |meanings: &[Meaning]| {
                names.iter().any(|name| name.meaning().is_some_and(|it| meanings.contains(&it)))
            };
            let has_riders = names.iter().any(|name| name.has("riders or cars") || name.has("persons"));
            let has_modes = names.iter().any(|name| name.has("shared by persons"))
                || has(&[Cars, LoneDrivers, MotorTraffic])
                    && (has(&[NoTraffic, Buses, Trucks]) || has_riders);
            let is_a_year = |value: &String| value.parse().is_ok_and(|year| (1950..2200).contains(&year));
            let names_cases = |word: &str| match has_twins {
                true => {
                    lists("cases", word) || lists("cases of one pair", word) || values.keys().all(is_a_year)
                }
                false => lists("cases", word) && word != "year",
            };
            // Known purposes and incomes may well be split 50, 30 and 20%.
            let all: f64 = values.values().sum();
            let is_a_total = |value: &str| {
                let (name, is_half) = (Name::new(value), (2.0 * values[value] - all).abs() <= 0.002 * all);
                let is_odd = name.has_unknown_words() && values.len() > 2 && value.parse::<f64>().is_err();
                name.is_a_total() || lists("whole day", value) || (is_half && is_odd)
            };
            let mut leave_out = |is_left_out: &dyn Fn(&str) -> bool| {
                let label = |(value, &trips): (&String, &f64)| Entry {
                    total: Some(trips),
                    ..Entry::new(
                        value,
                        if is_left_out(value) { Role::Ignored } else { Role::VEHICLES },
                        table.heading_place(),
                    )
                };
                reading.labels.push((entry.name.clone(), values.iter().map(label).collect()));
                Role::Ignored
            };
            let (what, role) = if may_be_times && values.keys().any(is_a_span) {
                ("times", Role::Key("period".into()))
            } else if may_be_times && values.keys().any(is_a_moment) {
                ("times", Role::Key("depart".into()))
            } else if !says.class && has_modes {
                ("modes", Role::Key("mode".into()))
            } else if lists("cases", heading) || heading.split('_').any(names_cases) {
                ("cases", leave_out(&|value| values.keys().next().is_some_and(|first| first != value)))
            } else if has_twins && values.keys().any(|value| is_a_total(value)) {
                ("parts, and for their total", leave_out(&is_a_total))
            } else {
                continue;
            };
            entry.doubt = Some(format!("by the column `{}`, the rows are for different {what}", entry.name));
            (entry.role, entry.total) = (role, None);
        }
    }
}

fn may_weigh(word: &str) -> bool {
    lists("may weigh", word)
        || names("may weigh in part").iter().any(|part| word.starts_with(part) || word.ends_with(part))
}
