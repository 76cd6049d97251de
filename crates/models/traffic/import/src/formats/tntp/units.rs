//! The units of a TNTP file, which the format leaves open.

use clap::ValueEnum;

use super::net::{Net, NetRow};
use crate::caveats::Unit;
use crate::checks::map::{MapScale, Weight};
use crate::checks::readings::{MOST_USUAL, Readings};
use crate::checks::speed::{USUAL_KPH, expected_kph};
use crate::checks::{Check, Sample};
use crate::notes::Notes;
use crate::options::Options;
use crate::problem::{Place, Result};
use crate::roads::{Roads, roads_among};
use crate::units::{LengthUnit, TimeUnit};

/// Times are taken for hours or seconds only if the median speed is then this close to the expected one.
const CLOSE_FACTOR: f64 = 2.2;
const LIKELY_SPEEDS: &str = "that gives the likeliest speeds";
const LONG_LINK_FEET: f64 = 700.0;
/// Real speeds do not differ so much, among the middle four fifths of the links.
const ERRATIC_SPREAD: f64 = 10.0;

/// The unit of length, and the seconds in one of time.
pub fn settle(
    net: &mut Net,
    place: &Place,
    options: &Options,
    roads: &mut Roads,
    notes: &mut Notes,
) -> Result<(LengthUnit, f64)> {
    let time_unit = options.time_unit.or_else(|| take_times_from_speeds(net, notes));
    let rows = roads_among(&net.rows, |row| row.nodes(roads), &roads.nodes);
    let mut readings = Readings::new(options.length_unit, time_unit, &TimeUnit::USUAL);
    let stated = (
        bracketed(&net.file.headers, &["length"], |name| LengthUnit::from_str(name, true).ok()),
        bracketed(&net.file.headers, &["time", "fftt"], TimeUnit::named),
    );
    // Several published networks merely repeat their times as lengths.
    let has_lengths = rows.iter().any(|row| row.length != row.time);
    if !has_lengths {
        notes.guess("every length equals its link's time, so distances and speeds are not real ones");
    }
    let measured: Vec<_> = rows.iter().map(|row| (row.nodes(roads), row.length)).collect();
    let map = MapScale::measure(roads, &measured).filter(|_| has_lengths);
    let lengths = Sample::of(rows.iter().map(|row| row.length));

    map.iter().for_each(|map| map.narrow(&[Weight::Proof], &mut readings));
    lengths.iter().for_each(|lengths| readings.keep_usual_lengths(lengths));
    readings.keep("the header says so", |length, _| Some(length) == stated.0);
    map.iter().for_each(|map| map.narrow(&[Weight::Likely], &mut readings));
    if let Some((lengths, speeds)) = lengths.zip(Sample::of(rows.iter().map(|row| row.length / row.time))) {
        let medians = Medians { length: lengths.median(), speed: speeds.median() };
        medians.narrow(&mut readings, stated.1, place, notes)?;
    }
    readings.keep(MOST_USUAL, |_, time| time == TimeUnit::MINUTES);
    readings.keep_best(MOST_USUAL, |_, _| 0.0);

    readings.explain(stated, ("times", Unit::Time), TimeUnit::name, [true; 2], notes);
    let (length, time) = readings.first();
    map.map_or(Ok(()), |map| map.confirm(length, place.clone(), notes))?;
    Ok((length, time.seconds))
}

/// Of the roads, in the file's units.
struct Medians {
    length: f64,
    speed: f64,
}

impl Medians {
    fn kph(&self, length: LengthUnit, time: TimeUnit) -> f64 {
        self.speed * length.metres() / time.seconds * 3.6
    }

    /// By what factor the speed misses the one that such links usually have.
    fn misfit(&self, length: LengthUnit, time: TimeUnit) -> f64 {
        let ratio = self.kph(length, time) / expected_kph(self.length * length.metres());
        ratio.max(1.0 / ratio)
    }

    fn narrow(
        &self,
        readings: &mut Readings<TimeUnit>,
        stated: Option<TimeUnit>,
        place: &Place,
        notes: &mut Notes,
    ) -> Result<()> {
        let [length_settled, time_given] = readings.settled();
        let usual = |length, time| USUAL_KPH.contains(&self.kph(length, time));
        // Short links in metres would nearly always pass for feet, in some unit of time.
        let close = |length, time| {
            usual(length, time)
                && self.misfit(length, time) < CLOSE_FACTOR
                && (length_settled || length != LengthUnit::Feet || self.length > LONG_LINK_FEET)
        };
        let found = time_given
            || readings.keep(LIKELY_SPEEDS, |length, time| Some(time) == stated && usual(length, time))
            || readings.keep(LIKELY_SPEEDS, |length, time| time == TimeUnit::MINUTES && usual(length, time))
            || (readings.keep(LIKELY_SPEEDS, close) && readings.settled()[1]);
        if !found {
            let (length, _) = readings.first();
            let [minutes, seconds, hours] =
                [TimeUnit::MINUTES, TimeUnit::SECONDS, TimeUnit::HOURS].map(|time| self.kph(length, time));
            let problem = format!(
                "the unit of the free-flow times is unclear: with lengths in {}, the median road has \
                 {minutes:.1} km/h if they are minutes, {seconds:.0} if seconds and {hours:.2} if hours",
                length.name()
            );
            let fix = "ask the files' source what the unit is, and give it as --time-unit, by name or as a number of seconds";
            notes.doubt(Check::Speeds, place.clone().error(problem, fix))?;
            readings.keep(MOST_USUAL, |_, time| time == TimeUnit::MINUTES);
        }
        readings.keep_best(LIKELY_SPEEDS, |length, time| self.misfit(length, time));
        Ok(())
    }
}

/// If the times have nothing to do with the lengths, and the column of speeds is sane, makes new ones from it.
fn take_times_from_speeds(net: &mut Net, notes: &mut Notes) -> Option<TimeUnit> {
    let sample = |value: fn(&NetRow) -> f64| Sample::of(net.rows.iter().map(value));
    let (given, implied) = (sample(|row| row.speed)?, sample(|row| row.length / row.time)?);
    let all_alike =
        sample(|row| row.time)?.spread(0.1) == 1.0 && implied.spread(0.1) > 2.0 * given.spread(0.1);
    let erratic = all_alike || implied.spread(0.1) > ERRATIC_SPREAD * given.spread(0.1).sqrt();
    if !erratic || !USUAL_KPH.contains(&given.median()) || 10 * given.len() < 9 * implied.len() {
        return None;
    }
    for row in &mut net.rows {
        row.time = row.length / if row.speed > 0.0 { row.speed } else { given.median() };
    }
    notes.guess(
        "the times do not go with the lengths, so they are made from the column of speeds (--time-unit)",
    );
    Some(TimeUnit::HOURS)
}

/// A unit that the header gives in brackets after one of these words.
fn bracketed<Unit>(header: &str, words: &[&str], unit: impl Fn(&str) -> Option<Unit>) -> Option<Unit> {
    let mut tails = words.iter().flat_map(|word| header.split(word).skip(1));
    tails.find_map(|tail| unit(tail.trim_start().strip_prefix('(')?.split_once(')')?.0))
}
