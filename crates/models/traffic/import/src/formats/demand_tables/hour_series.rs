//! Headings or labels that number the hours, such as `h7` and `h8`. They only fill a draft, since they may be anything.

use std::collections::BTreeSet;

use tidewarp_model::Time;

use crate::demand::Period;
use crate::formats::table::{parse_span, parse_time_of_day};
use crate::units::HOUR;

/// For each of these times, the period that it begins or else ends. Each is as long as the least step, or an hour.
pub fn periods(times: &[&str], are_ends: bool) -> Option<Vec<String>> {
    let moment = |text: &&str| {
        let hour = text.parse::<Time>().ok().filter(|&hour| hour <= 28 && text.len() < 3);
        hour.map(|hour| hour * HOUR).or_else(|| parse_time_of_day(text))
    };
    let spans = times.iter().map(|text| parse_span(text)).collect::<Option<Vec<_>>>().or_else(|| {
        let moments = times.iter().map(moment).collect::<Option<Vec<_>>>()?;
        let rising = Vec::from_iter(BTreeSet::from_iter(&moments));
        let step = rising.windows(2).map(|pair| pair[1] - pair[0]).fold(HOUR, Time::min);
        let start =
            |time: Time| if are_ends { time.checked_sub(step).unwrap_or(24 * HOUR - step) } else { time };
        Some(moments.into_iter().map(start).map(|start| start..start + step).collect())
    })?;
    spans.into_iter().map(|span| Some(Period::checked(span)?.to_string())).collect()
}

/// If several headings each end with a time, what stands before each and its period. `UC1` and `UC2` are no hours.
pub fn in_headings<'a>(labels: &[&'a str]) -> Option<Vec<(&'a str, String)>> {
    let split = |label: &&'a str| Some(label.split_at(label.find(|letter: char| letter.is_ascii_digit())?));
    let (stems, times): (Vec<_>, Vec<_>) =
        labels.iter().map(split).collect::<Option<Vec<_>>>()?.into_iter().unzip();
    let stems = Vec::from_iter(stems.into_iter().map(|stem| stem.trim_matches([' ', '_'])));
    let names_hours = |stem: &&str| ["h", "hr", "hour"].contains(&stem.to_lowercase().as_str());
    let is_a_year = |text: &&str| text.parse().is_ok_and(|year| (1950..2200).contains(&year));
    let is_a_clock = |text: &&str| {
        text.parse::<u32>().is_err() || text.starts_with('0') && text.parse().is_ok_and(|hour: u32| hour > 3)
    };
    let are_times =
        (stems.iter().all(names_hours) || times.iter().any(is_a_clock)) && !times.iter().all(is_a_year);
    let periods = periods(&times, false).filter(|_| are_times && labels.len() > 1)?;
    Some(stems.into_iter().map(|stem| if names_hours(&stem) { "" } else { stem }).zip(periods).collect())
}
