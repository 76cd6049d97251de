//! What a heading says of the figures below it. To a name it may add a period, a unit, or a word such as `trips`.

use std::collections::BTreeMap;

use super::scope::{Hours, Scope};
use super::{Meaning, Name, lists, names, words_of};
use crate::demand::Period;
use crate::formats::modes::Modes;
use crate::formats::table::{Table, parse_span};

#[derive(Clone, Copy, Default, PartialEq)]
pub enum Sense {
    /// Trips of a mode, of a period, or of all.
    Trips,
    /// Such as `car_km` or `distance`.
    Measure,
    /// It may be either. The text completes "cannot tell whether".
    Unclear(&'static str),
    #[default]
    Unknown,
}

#[derive(Clone, Default)]
pub struct Title {
    pub sense: Sense,
    /// The words that name its mode, which are its class's name too.
    pub mode: Option<String>,
    pub scope: Scope,
    pub counts_persons: bool,
    pub is_daily: bool,
}

pub struct Headings<'a> {
    pub modes: &'a Modes,
    /// By their names in lower case.
    pub periods: &'a BTreeMap<String, Period>,
}

impl Headings<'_> {
    pub fn title(&self, table: &mut Table, at: usize) -> Title {
        let label = table.label(at).to_owned();
        let outside = label.split(['(', '[']).next().unwrap_or_default();
        let twins = (0..table.headings().count())
            .filter(|&it| it != at && table.heading(Some(it)) == table.heading(Some(at)));
        let twins = Vec::from_iter(twins);
        let has_periods = table.headings().any(|it| it.split('_').any(|word| self.is_period(word)));
        let [plain, mut whole] = [outside, &label].map(|text| self.of_words(text, has_periods));
        whole.counts_persons |= words_of(table.remark(at)).iter().any(|word| lists("persons", word));
        if twins.is_empty() && whole.scope.period.as_deref() == Some("am") && !self.periods.contains_key("am")
        {
            // A lone `Trips (AM)` leaves when the table does, which is in the morning unless that says otherwise.
            (whole.scope.hours, whole.scope.period) = (plain.scope.hours, plain.scope.period.clone());
        }
        let is_a_capital =
            |at| table.letters(at).is_some_and(|it| it.chars().all(|letter| !letter.is_lowercase()));
        let in_brackets = |sense| Title { sense, scope: whole.scope.clone(), ..plain.clone() };
        let title = match (plain.sense, table.letters(at)) {
            (Sense::Trips, Some(_))
                if plain.mode.is_some() && (table.is_a_measure(at) || !twins.is_empty()) =>
            {
                let lettered = twins.iter().filter(|&&it| table.letters(it).is_some()).count();
                if is_a_capital(at) && twins.iter().any(|&it| is_a_capital(it)) {
                    in_brackets(Sense::Trips)
                } else if !is_a_capital(at) && lettered < twins.len() && table.is_a_measure(at) {
                    return in_brackets(Sense::Measure);
                } else {
                    in_brackets(Sense::Unclear("has a unit or a class in its brackets"))
                }
            }
            _ if table.is_a_measure(at) && whole.scope.hours == plain.scope.hours => {
                return in_brackets(Sense::Measure);
            }
            (Sense::Trips, _) if matches!(whole.sense, Sense::Trips | Sense::Unclear(_)) => {
                let is_alike = |mode: &String| {
                    Some(self.modes.meaning(mode)) == whole.mode.as_ref().map(|it| self.modes.meaning(it))
                };
                if outside.len() < label.len() {
                    table.unit(Some(at));
                }
                return Title { mode: plain.mode.filter(is_alike).or(whole.mode.clone()), ..whole };
            }
            (Sense::Trips, _)
                if plain.mode.is_some()
                    && words_of(&label[outside.len()..]).len() == 1
                    && whole.sense == Sense::Measure =>
            {
                in_brackets(Sense::Unclear("counts trips, or measures them"))
            }
            (Sense::Trips, _)
                if table.has_a_remark(at) && twins.iter().any(|&it| !table.is_a_measure(it)) =>
            {
                return Title {
                    counts_persons: whole.counts_persons,
                    ..in_brackets(Sense::Unclear("counts other trips than its namesake"))
                };
            }
            _ => return Title { counts_persons: whole.counts_persons, ..plain },
        };
        table.take_unit_for_a_remark(at);
        title
    }

    fn is_period(&self, word: &str) -> bool {
        names("periods").contains(&word) || self.periods.contains_key(word)
    }

    pub fn hours(&self, period: &str) -> Hours {
        let span = parse_span(period)
            .and_then(Period::checked)
            .or(self.periods.get(&period.to_lowercase()).copied());
        span.map_or(Hours::Other, Hours::Span)
    }

    pub fn of_words(&self, text: &str, has_periods: bool) -> Title {
        let (span, rest) = match text.trim() {
            text if self.periods.contains_key(&text.to_lowercase()) => {
                (Some(text.to_lowercase()), String::new())
            }
            text => split_span(text),
        };
        let mut words = words_of(&rest);
        let mut take =
            |test: &dyn Fn(&str) -> bool| Vec::from_iter(words.extract_if(.., |word| test(word))).join("_");
        let named = Some(take(&|word| self.is_period(word))).filter(|name| !name.is_empty());
        let period = span.or(named).or_else(|| {
            Some(take(&|word| has_periods && names("periods among others").contains(&word)))
                .filter(|it| !it.is_empty())
        });
        take(&|word| period.is_some() && ["peak", "period"].contains(&word));
        let [is_daily, counts_persons] =
            ["whole day", "persons"].map(|list| !take(&|word| lists(list, word)).is_empty());

        let all = words.join(" ");
        let name = self.modes.name(&all);
        let is_sure = all.len() > 1 && self.modes.sure_meaning(&all).is_some();
        let is_a_volume = lists("volume", &all)
            || (words.is_empty() && (period.is_some() || is_daily || counts_persons))
            || (is_sure
                && name.meaning() == Some(Meaning::MotorTraffic)
                && name.narrowing().next().is_none())
            || (name.is_a_total() && name.likely_meaning().is_none() && name.has_only(&["plain", "totals"]));
        let is_measure = |word: &String| names("measures").contains(&word.as_str());
        let others =
            Name::new(&Vec::from_iter(words.iter().filter(|word| !is_measure(word)).cloned()).join(" "));
        let sense = match words.last() {
            _ if is_sure && name.has("price or payers") => {
                Sense::Unclear("counts trips that pay, or gives their price")
            }
            _ if lists("other measures", &all) => Sense::Measure,
            _ if names("unclear").contains(&words.join("_").as_str()) => Sense::Unknown,
            Some(last) if is_measure(last) && name.has("measures") && !(is_sure && name.is_a_total()) => {
                Sense::Measure
            }
            _ if words
                .first()
                .is_some_and(|word| is_measure(word) && Name::new(word).has_unknown_words())
                && others.meaning().is_some() =>
            {
                Sense::Measure
            }
            _ if is_a_volume || is_sure => Sense::Trips,
            _ => Sense::Unknown,
        };
        // Without its last word, `passenger vehicles` would be riders.
        let short = Vec::from_iter(
            words.iter().filter(|word| !names("volume").contains(&word.as_str()) && *word != "-").cloned(),
        );
        let keeps_its_sense = !short.is_empty() && !lists("riders or cars", &short.concat());
        let mode = if keeps_its_sense { short } else { words }.join("_");
        let scope = Scope {
            vehicles: Some(name).filter(|_| !is_a_volume),
            hours: period.as_deref().map_or(Hours::All, |period| self.hours(period)),
            period,
            rank: names("volume").iter().position(|it| *it == all.replace(' ', "_")).unwrap_or(usize::MAX),
        };
        Title {
            sense,
            mode: Some(mode).filter(|mode| !is_a_volume && !mode.is_empty()),
            scope,
            counts_persons,
            is_daily,
        }
    }
}

/// Takes the times out of `07:00-08:00`, `Cars 7:00-8:00` or `trips_0700_0800`, but not out of `car_2025_2030`.
fn split_span(text: &str) -> (Option<String>, String) {
    let start = text.find(|letter: char| letter.is_ascii_digit()).unwrap_or(0);
    let (before, rest) = text.split_at(start);
    let span = rest.trim_end_matches([')', ']']);
    let hours = span.strip_suffix('h').filter(|it| !it.contains('h')).map(str::trim_end);
    let has_a_unit = hours.is_some() || ["am", "pm"].iter().any(|half| span.to_lowercase().ends_with(half));
    let span = hours.unwrap_or(span);
    let is_a_clock = has_a_unit || span.contains(':') || (span.len() == 9 && span < "1950");
    match parse_span(span) {
        Some(_) if before.is_empty() || is_a_clock => (Some(span.into()), before.into()),
        _ => (None, text.into()),
    }
}
