//! Times of day as tables and settings write them.

use std::ops::Range;

use tidewarp_model::{Time, parse_clock};

use crate::units::{HOUR, LATEST};

/// Reads `7:30`, `07:30:15`, `0730`, `0730:15`, `7h30`, `7:30 AM` and `7pm`.
pub fn parse_time_of_day(text: &str) -> Option<Time> {
    let text = text.trim();
    let (clock, letters) = text.split_at(text.find(['a', 'A', 'p', 'P']).unwrap_or(text.len()));
    if letters.is_empty() {
        return on_24_hours(clock).filter(|&time| time <= LATEST);
    }
    let noon = match letters.replace(['.', ' '], "").to_lowercase().as_str() {
        "am" | "a" => 0,
        "pm" | "p" => 12 * HOUR,
        _ => return None,
    };
    let time = on_24_hours(clock.trim()).or_else(|| parse_clock(&format!("{}:00", clock.trim())))?;
    (time < 13 * HOUR).then_some(time % (12 * HOUR) + noon)
}

fn on_24_hours(text: &str) -> Option<Time> {
    if let Some((seconds, fraction)) =
        text.split_once('.').filter(|(clock, _)| clock.matches(':').count() == 2)
    {
        return Some(
            on_24_hours(seconds)?
                + (format!("0.{fraction}").parse::<f64>().ok()? * 1000.0).min(999.0) as Time,
        );
    }
    if text.contains('h') {
        return parse_clock(&text.replace('h', ":"));
    }
    // In `630`, `0630` and `0630:15`, no colon follows the hours.
    match text.find(':').unwrap_or(text.len()) {
        digits @ 3..=4 => parse_clock(&format!("{}:{}", text.get(..digits - 2)?, text.get(digits - 2..)?)),
        _ => parse_clock(text),
    }
}

/// Reads `0700_0800`, `7-8`, `7:00 AM - 8:00 AM` and the like. A night runs on into the next day.
pub fn parse_span(text: &str) -> Option<Range<Time>> {
    let (from, to) = text.split_once(['_', '-', '–']).or_else(|| text.split_once(" to "))?;
    if let [Ok(start), Ok(end @ ..=30)] = [from, to].map(|hour| hour.trim().parse::<Time>())
        && to.trim().len() < 3
    {
        return (start < end).then(|| start * HOUR..end * HOUR);
    }
    // In `4:00 PM - 6:00`, the end is the next time that the clock shows that.
    let next = parse_time_of_day(from).filter(|_| from.contains(['a', 'A', 'p', 'P'])).and_then(|start| {
        let ends = ["am", "pm"].into_iter().filter_map(|half| parse_time_of_day(&format!("{to}{half}")));
        ends.min_by_key(|end| (end + 24 * HOUR - 1 - start) % (24 * HOUR))
    });
    let end = next.or_else(|| parse_time_of_day(to))?;
    // In `5:00 - 6:00 PM` and `11 - 1 PM`, the start is the last time that the clock showed that.
    let halves = ["am", "pm"].into_iter().filter(|_| to.contains(['a', 'A', 'p', 'P']));
    let starts = halves.filter_map(|half| parse_time_of_day(&format!("{from}{half}")));
    let start = starts.min_by_key(|start| (end + 24 * HOUR - 1 - start) % (24 * HOUR));
    let start = start.or_else(|| parse_time_of_day(from))?;
    Some(start..if end < start { end + 24 * HOUR } else { end })
}

/// Takes the date off `2024-05-01T07:30` or `5/1/2024 7:30 AM`.
pub fn split_date(text: &str) -> (Option<&str>, &str) {
    match text.split_once([' ', 'T']) {
        Some((date, time)) if date.matches(['-', '/', '.']).count() == 2 => (Some(date), time),
        _ => (None, text),
    }
}
