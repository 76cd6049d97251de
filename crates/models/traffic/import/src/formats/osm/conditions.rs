//! Tags that hold only at certain times, such as `oneway:conditional=yes @ (Mo-Fr 07:00-09:00)`.

use std::collections::{BTreeSet, HashMap};

use opening_hours_syntax::rules::day::{DaySelector, HolidayKind, WeekDayRange};
use opening_hours_syntax::rules::time::{Time, TimeSpan};
use opening_hours_syntax::rules::{RuleKind, RuleOperator};
use tidewarp_traffic::rules::Hours;

use super::access;
use crate::options::Day;

const MINUTES_A_DAY: usize = 24 * 60;
/// Hours are worked out for so many days of a run.
const DAYS: usize = 2;

pub type Tags<'a> = HashMap<&'a str, &'a str>;

/// An element's tags, as they stand through the days of a run.
pub struct Timetable<'a> {
    /// In order, and without gaps.
    pub periods: Vec<(Hours, Tags<'a>)>,
    /// Whether a condition was passed over, since it is of seasons, weather, weights or the like.
    pub has_other_conditions: bool,
}

impl<'a> Timetable<'a> {
    /// The run begins on `weekday`, a [`Day`]. Only the keys that are `wanted` change.
    pub fn of(tags: &Tags<'a>, weekday: u32, wanted: impl Fn(&str) -> bool) -> Self {
        let (mut rules, mut has_other_conditions) = (Vec::new(), false);
        for (key, list) in tags {
            let Some(key) = key.strip_suffix(":conditional").filter(|key| wanted(key)) else { continue };
            for clause in clauses(list) {
                // A value for only some vehicles, such as `delivery`, leaves the plain one in force for the rest.
                let clause = clause.filter(|(value, _)| access::speaks_for_all(key, value));
                match clause.and_then(|(value, condition)| Some((key, value, hours(condition, weekday)?))) {
                    Some(rule) => rules.push(rule),
                    None => has_other_conditions = true,
                }
            }
        }
        let changes = rules.iter().flat_map(|(.., hours)| hours).chain([&Hours::ALWAYS]);
        let changes = Vec::from_iter(BTreeSet::from_iter(changes.flat_map(|hours| [hours.from, hours.to])));
        let period = |ends: &[u32]| {
            let holding =
                rules.iter().filter(|(.., all)| all.iter().any(|hours| hours.contains(ends[0].into())));
            // Of a key's clauses, the last that holds counts.
            let tags = tags.clone().into_iter().chain(holding.map(|&(key, value, _)| (key, value)));
            (Hours { from: ends[0], to: ends[1] }, tags.collect())
        };
        Self { periods: changes.windows(2).map(period).collect(), has_other_conditions }
    }
}

/// Joins neighbouring periods that have the same value.
pub fn joined<T: PartialEq>(periods: impl Iterator<Item = (Hours, T)>) -> Vec<(Hours, T)> {
    let mut all = Vec::<(Hours, T)>::new();
    for (hours, value) in periods {
        match all.last_mut() {
            Some((last, same)) if *same == value && last.to == hours.from => last.to = hours.to,
            _ => all.push((hours, value)),
        }
    }
    all
}

/// Each value with its condition. Semicolons part them, unless they are within brackets.
fn clauses(list: &str) -> impl Iterator<Item = Option<(&str, &str)>> {
    let mut depth = 0;
    let parts = list.split(move |letter| {
        depth += i32::from(letter == '(') - i32::from(letter == ')');
        letter == ';' && depth == 0
    });
    parts.filter(|part| !part.trim().is_empty()).map(|part| {
        let (value, condition) = part.split_once('@')?;
        Some((value.trim(), condition.trim().trim_matches(['(', ')']).trim()))
    })
}

/// When opening hours hold. `None` unless they go by days of the week and the clock alone.
pub fn hours(text: &str, weekday: u32) -> Option<Vec<Hours>> {
    let rules = opening_hours_syntax::parse(text).ok()?.rules;
    if text.contains('"') || has_days_within_holidays(text) {
        return None;
    }
    rules
        .iter()
        .all(|rule| rule.kind != RuleKind::Unknown && rule.operator != RuleOperator::Fallback)
        .then_some(())?;
    // From the day before, whose hours may run on past midnight.
    let mut minutes = vec![false; (DAYS + 2) * MINUTES_A_DAY];
    for day in 0..=DAYS {
        let mut own = [false; 2 * MINUTES_A_DAY];
        for rule in &rules {
            // A holiday is a Sunday too.
            let is_holiday = weekday == Day::Holiday as u32 && day == 1;
            if !includes(&rule.day_selector, (weekday + 6 + day as u32) % 7, is_holiday)? {
                continue;
            }
            // Mappers write `07:00-09:00; 16:00-18:00` and mean both.
            if rule.operator == RuleOperator::Normal
                && rule.kind == RuleKind::Open
                && !rule.day_selector.weekday.is_empty()
                && rule.day_selector != rules[0].day_selector
            {
                own.fill(false);
            }
            for TimeSpan { range, open_end, repeats } in &rule.time_selector.spans {
                let (Time::Fixed(from), Time::Fixed(to), false, None) =
                    (&range.start, &range.end, open_end, repeats)
                else {
                    return None;
                };
                let [from, to] = [from, to].map(|time| usize::from(time.mins_from_midnight()));
                own.get_mut(from..if to > from { to } else { to + MINUTES_A_DAY })?
                    .fill(rule.kind == RuleKind::Open);
            }
        }
        minutes[day * MINUTES_A_DAY..].iter_mut().zip(own).for_each(|(minute, holds)| *minute |= holds);
    }
    let of_run = (0..).zip(&minutes[MINUTES_A_DAY..][..DAYS * MINUTES_A_DAY]);
    let periods = joined(
        of_run.map(|(minute, &holds)| (Hours { from: minute * 60_000, to: (minute + 1) * 60_000 }, holds)),
    );
    Some(match periods[..] {
        [(_, true)] => vec![Hours::ALWAYS],
        _ => periods.into_iter().filter(|&(_, holds)| holds).map(|(hours, _)| hours).collect(),
    })
}

/// `SH Mo-Fr` means the weekdays of school holidays. The parser reads it as `SH,Mo-Fr`, which means either.
fn has_days_within_holidays(text: &str) -> bool {
    let text = text.to_lowercase();
    text.split([',', ';']).any(|selector| {
        let mut words = selector.split_whitespace().skip_while(|word| !["ph", "sh"].contains(word));
        words.any(|word| ["mo", "tu", "we", "th", "fr", "sa", "su"].iter().any(|day| word.starts_with(day)))
    })
}

/// `None` if it takes a date to tell.
fn includes(
    DaySelector { year, monthday, week, weekday: ranges }: &DaySelector,
    weekday: u32,
    is_holiday: bool,
) -> Option<bool> {
    let has = |range: &WeekDayRange| match range {
        WeekDayRange::Fixed { range, nth_from_start: [true, true, true, true, true], .. } => {
            let [first, last] = [range.start(), range.end()].map(|day| day.num_days_from_sunday());
            Some((weekday + 7 - first) % 7 <= (last + 7 - first) % 7)
        }
        WeekDayRange::Fixed { .. } => None,
        WeekDayRange::Holiday { kind, offset } => {
            Some(is_holiday && *kind == HolidayKind::Public && *offset == 0)
        }
    };
    (year.is_empty() && monthday.is_empty() && week.is_empty()).then_some(())?;
    ranges.iter().try_fold(ranges.is_empty(), |any, range| Some(any | has(range)?))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hours_are_those_of_a_friday_and_a_saturday() {
        let on_friday = |text| {
            Some(Vec::from_iter(
                hours(text, 5)?.iter().flat_map(|it| [it.from, it.to].map(|ms| ms / 3_600_000)),
            ))
        };
        for (text, expected) in [
            ("Mo-Fr 07:00-09:00,15:00-18:00", &[7, 9, 15, 18][..]),
            ("Mo-Fr 07:00-09:00; Mo-Fr 15:00-18:00", &[7, 9, 15, 18]),
            ("7:00-9:00;15:00-18:00", &[7, 9, 15, 18, 31, 33, 39, 42]),
            ("Su-Th 22:00-06:00", &[0, 6]),
            ("Mo-Sa 06:00-20:00; Sa 08:00-12:00; PH off", &[6, 20, 32, 36]),
            ("Sa,Su", &[24, 48]),
            ("PH", &[]),
        ] {
            assert_eq!(on_friday(text).as_deref(), Some(expected), "{text}");
        }
        for text in [
            "wet",
            "weight>7.5",
            "Nov-Apr",
            "sunset-sunrise",
            "Fr[1]",
            "\"floods\"",
            "Sa || \"fairs\"",
            "SH Mo-Fr",
            "PH +1 day Fr",
            "Fr unknown",
            "18:00+",
        ] {
            assert_eq!(on_friday(text), None, "{text}");
        }
    }
}
