//! Figures in the unit that their column's heading states, such as `Penalty (min)` or `Trips (000s)`.
//!
//! A unit is taken apart into terms, and each term remembers whether a reader has heeded it.

use std::cell::Cell;

use clap::ValueEnum;

use super::{Column, Table};
use crate::options::CapacityPer;
use crate::problem::{Located, Result};
use crate::reading::{Name, lists, words_of};
use crate::units::{LengthUnit, SpeedUnit};

pub const CAR_UNITS: [&str; 5] = ["pcu", "pcus", "pce", "pces", "pcph"];
const DAY_S: f64 = 86_400.0;
/// These words change no figure.
const PLAIN: &str = "in of x # no number count total veh vehs vehicle vehicles trip trips pcu pcus pce pc car cars lanes \
                     dir direction deg degree degrees ° od";
/// What follows one of these is a name, as in `option D`.
const LABELS: &str =
    "option scenario case alt alternative variant plan type class zone route site los service";

#[derive(Clone, Copy, PartialEq)]
pub struct Price {
    pub amount: f64,
    /// `None` if it is in the currency of the settings.
    pub is_in_cents: Option<bool>,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Term {
    /// What a 1 stands for.
    Multiple(f64),
    Seconds(f64),
    Length(LengthUnit),
    Speed(SpeedUnit),
    Money {
        is_cents: bool,
    },
    Percent,
    PerSeconds(f64),
    PerLength,
    Per(CapacityPer),
    PerUnknown,
    Unknown,
}

impl Term {
    /// Those of a unit in lower case.
    pub fn all_in(unit: &str) -> Vec<Self> {
        let unit = format!(" {unit}").replace(" per ", "/").replace(" an ", "/").replace(" a ", "/");
        let unit = unit.replace("o/d", "od").replace("o-d", "od").replace("-min", " min").replace("-h", " h");
        let unit = unit.replace(" p/h", "/h");
        let mut terms = Vec::new();
        for (place, part) in unit.split('/').enumerate() {
            // After a time, as in `veh/h/d`, it is the direction.
            if part.trim() == "d" && terms.iter().any(|term| matches!(term, Self::PerSeconds(_))) {
                continue;
            }
            let words = part.split(|c: char| c.is_whitespace() || "'’()[]_;".contains(c));
            let words = words.map(|word| word.trim_matches([',', '.'])).filter(|word| !word.is_empty());
            terms.extend(Self::of_words(&Vec::from_iter(words), place > 0));
        }
        if let [Self::Length(length), Self::PerSeconds(seconds)] = terms[..] {
            let is_it = |unit: &&SpeedUnit| unit.metres_a_second() == length.metres() / seconds;
            return SpeedUnit::value_variants().iter().find(is_it).map_or(terms, |&it| vec![Self::Speed(it)]);
        }
        terms
    }

    /// Among unknown words, as in `average day` or `over 12 m`, a unit's name may be part of a remark.
    fn of_words(words: &[&str], divides: bool) -> Vec<Self> {
        let (mut terms, mut occasions, mut before) = (Vec::new(), Vec::new(), "");
        let mut rest = words.iter().copied().peekable();
        while let Some(word) = rest.next() {
            let (count, name) = word.split_at(word.find(char::is_alphabetic).unwrap_or(word.len()));
            let count =
                count.parse::<f64>().ok().filter(|&count| count > 0.0 && word != "1000s" && word != "100s");
            let is_its_name = |next: &&str| count.is_some() && name.is_empty() && seconds(next).is_some();
            let name = rest.next_if(is_its_name).unwrap_or(name);
            let own = match count.zip(seconds(name)) {
                Some((count, each)) => vec![Self::PerSeconds(count * each)],
                None => Self::of_word(word, divides),
            };
            let is_a_size = matches!(own[..], [Self::Length(_)])
                && terms.last() == Some(&Self::Unknown)
                && before.ends_with(|c: char| c.is_ascii_digit() || c == '+');
            let is_a_name = word.len() == 1 && LABELS.split(' ').any(|label| label == before);
            if !divides && matches!((count, name), (_, "day") | (Some(_), "days") | (None, "hour" | "hr")) {
                occasions.push(terms.len());
            }
            terms.extend(if is_a_size || is_a_name { vec![Self::Unknown] } else { own });
            before = word;
        }
        if terms.contains(&Self::Unknown) {
            occasions.into_iter().for_each(|at| terms[at] = Self::Unknown);
        }
        if divides && words.len() == 1 && terms == [Self::Unknown] { vec![Self::PerUnknown] } else { terms }
    }

    pub fn is_known(self) -> bool {
        !matches!(self, Self::Unknown | Self::PerUnknown)
    }

    fn of_word(word: &str, divides: bool) -> Vec<Self> {
        vec![match word {
            "vphpl" | "pcphpl" => return vec![Self::PerSeconds(3600.0), Self::Per(CapacityPer::Lane)],
            "vph" | "pcph" | "hourly" | "hour" => Self::PerSeconds(3600.0),
            "vpd" | "daily" | "adt" | "aadt" => Self::PerSeconds(DAY_S),
            "weekday" | "workday" if divides => Self::PerSeconds(DAY_S),
            "lane" | "ln" if divides => Self::Per(CapacityPer::Lane),
            "link" if divides => Self::Per(CapacityPer::Link),
            "%" | "percent" | "pct" => Self::Percent,
            "c" | "¢" | "ct" | "cent" | "cents" | "p" | "pence" => Self::Money { is_cents: true },
            "$" | "€" | "£" | "usd" | "eur" | "gbp" | "dollars" | "euros" | "pounds" => {
                Self::Money { is_cents: false }
            }
            _ if PLAIN.split(' ').any(|plain| plain == word) => return Vec::new(),
            _ if let Some(each) = seconds(word) => {
                if divides {
                    Self::PerSeconds(each)
                } else {
                    Self::Seconds(each)
                }
            }
            _ if let Ok(unit) = LengthUnit::from_str(word, true) => {
                if divides {
                    Self::PerLength
                } else {
                    Self::Length(unit)
                }
            }
            _ if let Ok(unit) = SpeedUnit::from_str(word, true) => Self::Speed(unit),
            _ if divides => Self::Unknown,
            _ => match word.trim_start_matches(['x', '×']).trim_end_matches('s') {
                "ten" => Self::Multiple(10.0),
                "hundred" | "100" => Self::Multiple(100.0),
                "00" if word == "00s" => Self::Multiple(100.0),
                "thousand" | "000" | "1000" | "1,000" | "k" => Self::Multiple(1e3),
                "million" => Self::Multiple(1e6),
                _ => Self::Unknown,
            },
        }]
    }
}

fn seconds(name: &str) -> Option<f64> {
    match name {
        "ms" => Some(0.001),
        "s" | "sec" | "secs" | "second" | "seconds" => Some(1.0),
        "min" | "mins" | "minute" | "minutes" => Some(60.0),
        "h" | "hr" | "hrs" | "hour" | "hours" => Some(3600.0),
        "d" | "day" | "days" => Some(DAY_S),
        "week" => Some(7.0 * DAY_S),
        "yr" | "annum" => Some(365.0 * DAY_S),
        _ => None,
    }
}

/// Whether a heading in lower case is such as `car(s)`, where `penalty(s)` is in seconds.
pub fn is_a_plural(heading: &str) -> bool {
    let noun = heading.strip_suffix("(s)").and_then(|name| words_of(name).pop());
    noun.is_some_and(|noun| {
        PLAIN.split(' ').chain(["lane", "volume", "flow"]).any(|it| it == noun)
            || (noun.len() > 1 && Name::new(&noun).meaning().is_some())
    })
}

/// What stands in brackets after a heading, or in a row below it.
pub struct StatedUnit {
    pub text: String,
    terms: Vec<(Term, Cell<bool>)>,
}

impl StatedUnit {
    pub fn new(text: &str) -> Option<Self> {
        let text = text.trim_matches(['(', ')', '[', ']', ' ', '-']);
        let text = (!text.is_empty()).then(|| text.to_lowercase())?;
        Some(Self { terms: Term::all_in(&text).into_iter().map(|term| (term, false.into())).collect(), text })
    }

    pub fn has(&self, is_meant: impl Fn(Term) -> bool) -> bool {
        self.terms.iter().any(|&(term, _)| is_meant(term))
    }

    pub fn unheeded(&self) -> impl Iterator<Item = Term> {
        self.terms.iter().filter(|(_, is_heeded)| !is_heeded.get()).map(|&(term, _)| term)
    }
}

impl Table {
    /// What `read` makes of the first term of a column's unit that it knows. The caller answers for that term.
    pub(crate) fn heed<T>(&self, column: Column, read: impl Fn(Term) -> Option<T>) -> Option<T> {
        let terms = &self.rows.headings[column?].unit.as_ref()?.terms;
        terms.iter().find_map(|(term, is_heeded)| read(*term).inspect(|_| is_heeded.set(true)))
    }

    /// A column's unit, in lower case. The caller answers for all of it.
    pub fn unit(&self, column: Column) -> Option<&str> {
        let unit = self.rows.headings[column?].unit.as_ref()?;
        unit.terms.iter().for_each(|(_, is_heeded)| is_heeded.set(true));
        Some(&unit.text)
    }

    /// Its heading is an id, whatever that has in brackets.
    pub(crate) fn take_without_unit(&mut self, column: usize) {
        self.rows.headings[column].unit = None;
        self.take(column);
    }

    /// What its heading has in brackets, if that is single letters, as in `Truck (M)` or `Truck (M/H)`.
    pub(crate) fn letters(&self, column: usize) -> Option<&str> {
        let (_, rest) = self.label(column).split_once(['(', '['])?;
        let letters = rest.split([')', ']']).next()?.trim();
        let is_a_letter = |text: &str| text.parse().is_ok_and(|it: char| it.is_ascii_alphabetic());
        Some(letters)
            .filter(|_| (letters != "s" || self.is_a_measure(column)) && letters.split('/').all(is_a_letter))
    }

    /// What stands in its brackets, or in a row below it.
    pub(crate) fn remark(&self, column: usize) -> &str {
        self.rows.headings[column].unit.as_ref().map_or("", |unit| &unit.text)
    }

    /// Whether its figures are in passenger car units, of which a truck is several.
    pub fn is_in_car_units(&self, column: usize) -> bool {
        let unit = self.remark(column);
        // `PCE 2.0` gives the size of the vehicles that are counted.
        let gives_a_size =
            unit.starts_with("pc") && !unit.contains('/') && unit.ends_with(|c: char| c.is_ascii_digit());
        words_of(unit).iter().any(|word| CAR_UNITS.contains(&word.as_str())) && !gives_a_size
    }

    /// Such as `Weight (tonnes)`, which says nothing of how many trips a row stands for.
    pub fn is_a_mass(&self, column: usize) -> bool {
        let words = [words_of(self.label(column)), words_of(self.remark(column))].concat();
        (self.remark(column) == "t" || words.iter().any(|word| lists("masses", word)))
            && !words.iter().any(|word| ["factor", "expansion"].contains(&word.as_str()))
    }

    /// Whether its heading has words in brackets that are no unit.
    pub(crate) fn has_a_remark(&self, column: usize) -> bool {
        self.rows.headings[column].unit.iter().flat_map(|unit| &unit.terms).any(|(term, _)| !term.is_known())
    }

    /// What its heading has in brackets is no unit.
    pub(crate) fn take_unit_for_a_remark(&mut self, column: usize) {
        if let Some(unit) = &mut self.rows.headings[column].unit {
            unit.terms.clear();
        }
    }

    /// Whether its unit shows that a column counts nothing.
    pub(crate) fn is_a_measure(&self, column: usize) -> bool {
        let mut terms = self.rows.headings[column].unit.iter().flat_map(StatedUnit::unheeded);
        self.label(column).contains('%')
            || terms.any(|it| {
                matches!(
                    it,
                    Term::Seconds(_) | Term::Length(_) | Term::Speed(_) | Term::Money { .. } | Term::Percent
                )
            })
    }

    pub(crate) fn multiple(&self, column: Column) -> f64 {
        self.heed(column, |term| if let Term::Multiple(times) = term { Some(times) } else { None })
            .unwrap_or(1.0)
    }

    pub(crate) fn length_unit(&self, column: Column) -> Option<LengthUnit> {
        self.heed(column, |term| if let Term::Length(unit) = term { Some(unit) } else { None })
    }

    pub(crate) fn speed_unit(&self, column: Column) -> Option<SpeedUnit> {
        self.heed(column, |term| if let Term::Speed(unit) = term { Some(unit) } else { None })
    }

    fn seconds_under(&self, limit_s: f64, column: Column) -> Option<f64> {
        self.heed(column, |term| match term {
            Term::Seconds(seconds) | Term::PerSeconds(seconds) if seconds < limit_s => Some(seconds),
            _ => None,
        })
    }

    /// The hours that each of a column's figures is for, if it is a rate.
    pub fn hours_of_rate(&self, column: Column) -> Option<f64> {
        self.heed(column, |term| match term {
            Term::Seconds(seconds @ 3600.0..) | Term::PerSeconds(seconds) => Some(seconds / 3600.0),
            _ => None,
        })
    }

    /// A day's figure does not tell an hour's.
    pub fn hourly_in(&self, column: Column) -> Result<Option<f64>> {
        let hours = self.seconds_under(DAY_S, column).map_or(1.0, |seconds| seconds / 3600.0);
        Ok(self.amount_in(column)?.map(|amount| amount / hours))
    }

    /// Whether its figures are for a day, or may be for all that its unit tells.
    pub(crate) fn is_daily(&self, column: Column) -> bool {
        self.states(column, Term::PerSeconds(DAY_S))
            || (self.seconds_under(DAY_S, column).is_none() && self.states(column, Term::PerUnknown))
    }

    pub(crate) fn states(&self, column: Column, term: Term) -> bool {
        self.heed(column, |own| (own == term).then_some(())).is_some()
    }

    /// What a column's durations must be multiplied by, to be in units of so many seconds.
    pub fn factor_to(&self, unit_s: f64, column: Column) -> f64 {
        self.seconds_under(f64::MAX, column).map_or(1.0, |seconds| seconds / unit_s)
    }

    /// The unit of a map is settled by the lengths of its links.
    pub(crate) fn coordinate_in(&self, column: Column) -> Result<Option<f64>> {
        self.length_unit(column);
        self.number_in(column)
    }

    /// Its speeds stand in for those of another table, which has this unit.
    pub fn with_speeds_in(self, unit: SpeedUnit) -> Self {
        Self { speed_unit: Some(unit), ..self }
    }

    /// A speed of 0 is none.
    pub fn speed_in(&self, column: Column) -> Result<Option<f64>> {
        let ratio = |(own, wanted): (SpeedUnit, SpeedUnit)| own.metres_a_second() / wanted.metres_a_second();
        let factor = self.speed_unit(column).zip(self.speed_unit).map_or(1.0, ratio);
        Ok(self.amount_in(column)?.filter(|&speed| speed > 0.0).map(|speed| speed * factor))
    }

    /// Whether the column is in cents, if it says.
    pub(crate) fn is_in_cents(&self, column: Column) -> Option<bool> {
        self.states(column, Term::Money { is_cents: true })
            .then_some(true)
            .or(self.states(column, Term::Money { is_cents: false }).then_some(false))
    }

    /// An amount, perhaps with the sign of a currency.
    pub fn price_in(&self, column: Column) -> Result<Option<Price>> {
        let plain =
            |text| if super::says_something(text) { text.trim_matches(['$', '€', '£', ' ']) } else { "0" };
        let Some(amount) = self.not_negative(column, self.parse(column, self.text(column).map(plain))?)?
        else {
            return Ok(None);
        };
        if self.states(column, Term::PerLength) && amount > 0.0 {
            let problem = format!("{} is a price by distance", self.heading(column));
            return Err(
                self.error(problem, "multiply it by the length, and take the unit out of the heading")
            );
        }
        Ok(Some(Price { amount, is_in_cents: self.is_in_cents(column) }))
    }
}
