//! A project's numbers and times, in the units that it may give them in.

use std::ops::RangeInclusive;

use tidewarp::{ScenarioError, Setting};
use tidewarp_model::format_clock;
use tidewarp_traffic::rules::Hours;

pub const HOUR_MS: f64 = 3_600_000.0;
pub const CAPACITIES: RangeInclusive<f64> = 1.0..=1_000_000.0;
const MILE_KM: f64 = 1.609344;
pub const SPEEDS: [(&str, f64); 2] = [("speed_kph", 1.0), ("speed_mph", MILE_KM)];
const LENGTHS: [(&str, f64); 4] =
    [("length_m", 1.0), ("length_km", 1000.0), ("length_ft", 0.3048), ("length_mi", 1000.0 * MILE_KM)];

/// The one of some keys that a table has, if any, with what goes with that key.
pub fn one_of<'a, T: Copy>(
    table: &Setting<'a>,
    keys: &[(&str, T)],
) -> Result<Option<(Setting<'a>, T)>, ScenarioError> {
    let mut given = keys.iter().filter_map(|&(key, with)| Some((key, (table.get(key).optional()?, with))));
    match (given.next(), given.next()) {
        (Some((one, _)), Some((other, _))) => {
            Err(table.error(format!("expected only one of {one} and {other}")))
        }
        (first, _) => Ok(first.map(|(_, found)| found)),
    }
}

/// In km/h, with the key that gives it.
pub fn speed<'a>(table: &Setting<'a>) -> Result<Option<(Setting<'a>, f64)>, ScenarioError> {
    measure(table, &SPEEDS, 1.0..=300.0)
}

/// In metres.
pub fn length<'a>(table: &Setting<'a>) -> Result<Option<(Setting<'a>, f64)>, ScenarioError> {
    measure(table, &LENGTHS, 1.0..=1_000_000.0)
}

fn measure<'a>(
    table: &Setting<'a>,
    units: &[(&str, f64)],
    range: RangeInclusive<f64>,
) -> Result<Option<(Setting<'a>, f64)>, ScenarioError> {
    let Some((setting, unit)) = one_of(table, units)? else { return Ok(None) };
    let [least, most] = [range.start(), range.end()].map(|end| (end / unit * 1000.0).ceil() / 1000.0);
    let number = setting.number(least..=most.floor())?;
    Ok(Some((setting, number * unit)))
}

/// A table's `from` and `to`. Either may be left out.
pub fn hours(table: &Setting) -> Result<Hours, ScenarioError> {
    let time = |key, unstated: u32| {
        let stated = table.get(key).optional().map(|setting| setting.clock()).transpose()?;
        Ok::<_, ScenarioError>(stated.map_or(unstated, |time| time.min(u32::MAX.into()) as u32))
    };
    let (from, to) = (time("from", Hours::ALWAYS.from)?, time("to", Hours::ALWAYS.to)?);
    if to <= from {
        let from = format_clock(from.into());
        return Err(table
            .get("to")
            .error(format!("expected a time after from, {from}; the next day's begin at \"24:00\"")));
    }
    Ok(Hours { from, to })
}

/// A number of seconds, or a duration such as `"20s"`, of up to an hour.
pub fn short_ms(setting: &Setting) -> Result<u32, ScenarioError> {
    match setting.text() {
        Ok(_) => Ok(setting.duration(0..=HOUR_MS as u64)? as u32),
        Err(_) => Ok((1000.0 * setting.number(0.0..=3600.0)?).round() as u32),
    }
}

pub fn free_flow_ms(length_m: f64, speed_kph: f64) -> u32 {
    whole_ms(length_m / 1000.0 / speed_kph * HOUR_MS)
}

pub fn whole_ms(ms: f64) -> u32 {
    ms.round().clamp(1.0, 24.0 * HOUR_MS) as u32
}
