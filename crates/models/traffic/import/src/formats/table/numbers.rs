//! Numbers with either decimal mark, and with or without marks between their thousands.

use clap::ValueEnum;

use crate::problem::LARGEST_NUMBER;

/// These can only stand between thousands.
const GAPS: [char; 6] = [' ', '\u{a0}', '\u{202f}', '\u{2009}', '\'', '’'];

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum DecimalMark {
    /// 1,200.5
    Point,
    /// 1.200,5
    Comma,
}

/// What some text means under each decimal mark.
pub struct Number {
    pub with_point: Option<f64>,
    pub with_comma: Option<f64>,
}

impl Number {
    pub fn read(text: &str) -> Self {
        match plain(text) {
            Some(number) if text.len() < 5 || text.as_bytes()[text.len() - 4] != b'.' => {
                Self { with_point: Some(number), with_comma: Some(number).filter(|_| !text.contains('.')) }
            }
            _ => Self { with_point: with_marks(text, '.', ','), with_comma: with_marks(text, ',', '.') },
        }
    }
}

fn plain(text: &str) -> Option<f64> {
    text.parse().ok().filter(|number: &f64| number.abs() <= LARGEST_NUMBER)
}

fn with_marks(text: &str, decimal: char, thousands: char) -> Option<f64> {
    let (whole, fraction) = text.split_once(decimal).unwrap_or((text, ""));
    let is_gap = |c: char| c == thousands || GAPS.contains(&c);
    if let Some((first, rest)) = whole.trim_start_matches(['-', '+']).split_once(is_gap) {
        let begins_well = (1..=3).contains(&first.len()) && !first.starts_with('0');
        if !begins_well || rest.split(is_gap).any(|group| group.len() != 3) {
            return None;
        }
    }
    let mut bare = String::with_capacity(text.len() + 1);
    bare.extend(whole.split(is_gap).chain([".", fraction]));
    plain(&bare)
}

/// What a column's numbers show of its decimal mark.
#[derive(Clone, Default)]
pub struct Evidence {
    /// A number such as `0,25` or `1,200.5` makes sense under one mark only.
    proof: Option<DecimalMark>,
    /// No program writes both `300` and `1.200` if the latter has decimals: it gives all of them three, or drops the
    /// zeros. These are the mark that such a pair implies, and whether its first half was seen.
    beside_round_thousands: Option<DecimalMark>,
    has_bare_hundreds: bool,
    /// Such as `1200`, which shows that thousands are not marked.
    has_bare_thousands: bool,
}

impl Evidence {
    pub fn add(&mut self, text: &str) {
        use DecimalMark::{Comma, Point};
        if self.is_proof() {
            return;
        }
        let Number { with_point, with_comma } = Number::read(text);
        match (with_point, with_comma) {
            (Some(_), None) => self.proof = Some(Point),
            (None, Some(_)) => self.proof = Some(Comma),
            (Some(one), Some(other)) if one == other && one.abs() < 1000.0 => {
                self.has_bare_hundreds |= one != 0.0
            }
            (Some(one), Some(other)) if one == other => self.has_bare_thousands = true,
            (Some(_), Some(_)) if text.ends_with('0') => {
                self.beside_round_thousands = Some(if text.contains('.') { Comma } else { Point });
            }
            _ => {}
        }
    }

    pub fn is_proof(&self) -> bool {
        self.proof.is_some()
    }

    fn mark(&self) -> Option<DecimalMark> {
        self.proof
            .or(self.beside_round_thousands.filter(|_| self.has_bare_hundreds && !self.has_bare_thousands))
    }

    /// One column's mark, unless that is in doubt. Commas between the fields speak for a point.
    pub fn weigh(columns: &[Self], column: usize, separator: u8) -> Option<DecimalMark> {
        let shown = |column: &Self| if separator == b',' { column.proof } else { column.mark() };
        let shows = |mark| columns.iter().any(|column| shown(column) == Some(mark));
        let of_the_file = match (shows(DecimalMark::Point), shows(DecimalMark::Comma), separator == b',') {
            (true, false, _) | (true, _, true) | (_, false, true) => Some(DecimalMark::Point),
            (false, true, false) => Some(DecimalMark::Comma),
            _ => None,
        };
        columns[column].proof.or(of_the_file)
    }
}
