//! Times of day and durations, as milliseconds.

use crate::Time;

/// Reads `HH:MM` or `HH:MM:SS`. Hours may pass 24.
pub fn parse_clock(text: &str) -> Option<Time> {
    let mut fields = text.split(':');
    let hours = digits(fields.next()?)?;
    let sixtieths = |field: &str| digits(field).filter(|&value| field.len() == 2 && value < 60);
    let minutes = sixtieths(fields.next()?)?;
    let seconds = fields.next().map_or(Some(0), sixtieths)?;
    fields.next().is_none().then_some(((hours * 60 + minutes) * 60 + seconds) * 1000)
}

/// Writes `HH:MM:SS`, rounding down.
pub fn format_clock(time: Time) -> String {
    let seconds = time / 1000;
    format!("{:02}:{:02}:{:02}", seconds / 3600, seconds / 60 % 60, seconds % 60)
}

/// Reads whole numbers with the units `h`, `m`, `s` and `ms`, such as `1h30m`, or a span written as a clock.
pub fn parse_duration(text: &str) -> Option<Time> {
    if text.is_empty() || text.contains(':') {
        return parse_clock(text);
    }
    let (mut rest, mut total) = (text, 0_u64);
    while !rest.is_empty() {
        let (number, after) = rest.split_at(rest.find(|letter: char| !letter.is_ascii_digit())?);
        let (unit, after) =
            after.split_at(after.find(|letter: char| letter.is_ascii_digit()).unwrap_or(after.len()));
        let unit_ms = match unit.trim() {
            "h" => 3_600_000,
            "m" | "min" => 60_000,
            "s" => 1000,
            "ms" => 1,
            _ => return None,
        };
        total = total.checked_add(digits(number)? * unit_ms)?;
        rest = after;
    }
    Some(total)
}

/// Small enough that no unit makes it overflow.
fn digits(text: &str) -> Option<u64> {
    text.bytes().all(|byte| byte.is_ascii_digit()).then(|| text.parse::<u32>().ok())?.map(u64::from)
}
