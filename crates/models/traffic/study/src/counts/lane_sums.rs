//! Whether a row counts a lane or adds up others. Its name suggests which, and the figures beside it must agree.

use std::collections::{BTreeMap, HashMap};

use tidewarp_import::InputError;

use super::file::{EVERY_CLASS, Row};
use super::other_columns::has_word;

/// A name of only these is the whole road's, whatever its lanes add up to.
const TOTALS: &str = "grand total totals sum";
const OF_LANES: &str = "purpose traffic through thru left right turn other gp general";
/// Every choice among so many lanes is tried as the parts of another.
const MOST_PARTS: usize = 10;

fn words_of(name: &str) -> impl Iterator<Item = String> {
    name.split(|c: char| !c.is_alphanumeric()).filter(|word| !word.is_empty()).map(str::to_lowercase)
}

fn suggests_a_sum(word: &str) -> bool {
    EVERY_CLASS.contains(&word) || has_word(word, TOTALS) || has_word(word, "combined both")
}

/// `all purpose 1` and `combined through/right` are lanes.
pub fn reads_as_a_lane(name: &str) -> bool {
    let name = name.to_lowercase();
    let mut words = name.split([' ', '_', '/']);
    let first_word = words.next().unwrap_or_default();
    !suggests_a_sum(first_word)
        || (!first_word.starts_with("total") && words.any(|word| has_word(word, OF_LANES)))
}

/// Such as `All vehicles`, but also `EB total`, which is a lane if it has only `WB total` beside it.
fn may_be_the_road(name: &str) -> bool {
    !reads_as_a_lane(name)
        || (words_of(name).any(|word| suggests_a_sum(&word))
            && !words_of(name).any(|word| has_word(&word, OF_LANES)))
}

fn names_no_part(name: &str) -> bool {
    words_of(name).all(|word| suggests_a_sum(&word) || has_word(&word, "of lane lanes channels directions"))
}

/// `EB total` leaves out `WB 1`, and `3-4 combined` leaves out `1`.
fn may_include(sum: &str, lane: &str) -> bool {
    let directions = [sum, lane].map(|name| {
        let stems = words_of(name).map(|word| word.trim_end_matches(char::is_numeric).to_owned());
        Vec::from_iter(
            stems.filter(|it| has_word(it, "nb sb eb wb north south east west") || it.ends_with("bound")),
        )
    });
    let numbers =
        [sum, lane].map(|name| Vec::from_iter(words_of(name).filter(|it| it.parse::<u32>().is_ok())));
    let spans =
        |it: &String| numbers[0].first().zip(numbers[0].last()).is_none_or(|(a, b)| (a..=b).contains(&it));
    (directions[0].is_empty() || directions[1].iter().all(|it| directions[0].contains(it)))
        && numbers[1].iter().all(spans)
}

/// But for rounding, and for a few vehicles that were given to no lane.
fn agree(count: f64, sum: f64) -> bool {
    (count - sum).abs() <= (0.02 * count).max(1.0)
}

/// Gives the name `total` to the rows that prove to be sums, and refuses those whose names and figures disagree.
pub fn settle(rows: &mut [Row], occasions: &[usize]) -> Result<(), InputError> {
    let (mut alike, mut named) = (HashMap::<_, Vec<&Row>>::new(), HashMap::<_, Vec<usize>>::new());
    for (at, row) in rows.iter().enumerate() {
        let Some(name) = row.lane.as_deref() else { continue };
        alike.entry(row.subject()).or_default().push(row);
        if words_of(name).any(|word| suggests_a_sum(&word))
            && (reads_as_a_lane(name) || !words_of(name).all(|word| has_word(&word, TOTALS)))
        {
            named.entry((Row { period: None, ..row.clone() }.subject(), name)).or_default().push(at);
        }
    }
    let mut named = Vec::from_iter(named.into_iter().map(|((_, name), own)| (own, name)));
    named.sort();
    let mut sums = Vec::new();
    for (own, name) in named {
        let figures = |occasions: &[usize]| {
            let of = |row: &Row| Figures::of(row, &alike[&row.subject()], occasions);
            Vec::from_iter(own.iter().filter_map(|&at| of(&rows[at])))
        };
        let mut all = figures(occasions);
        // Each lane may have a counter of its own.
        if all.iter().all(|it| it.beside.is_empty()) && (reads_as_a_lane(name) || !names_no_part(name)) {
            all = figures(&[]);
        }
        let doubt = || {
            let problem = format!("cannot tell whether `{name}` is a lane, or the sum of the lanes");
            let fix = "call it general if it is a lane, or total if it is the whole road; delete it if it adds up only some";
            rows[own[0]].place.clone().error(problem, fix)
        };
        if is_a_sum(name, &all).ok_or_else(doubt)? {
            sums.extend(own);
        }
    }
    sums.into_iter().for_each(|at| rows[at].lane = Some("total".into()));
    Ok(())
}

/// `None` if it is in doubt.
fn is_a_sum(name: &str, all: &[Figures]) -> Option<bool> {
    // A period that lacks a lane shows nothing.
    let lanes = all.iter().map(|it| it.lanes().count()).max().unwrap_or(0);
    let full = Vec::from_iter(all.iter().filter(|it| !it.beside.is_empty() && it.lanes().count() == lanes));
    let mostly = |test: fn(&Figures) -> bool| 2 * full.iter().filter(|it| test(it)).count() > full.len();
    if may_be_the_road(name) && lanes > 0 {
        let adds_up = mostly(|it| agree(it.count, it.lanes().sum()))
            && full.iter().flat_map(|it| &it.beside).all(|(lane, _)| may_include(name, lane));
        (adds_up && (lanes > 1 || !reads_as_a_lane(name))).then_some(true)
    } else if reads_as_a_lane(name) {
        (!mostly(|it| it.adds_up_some())).then_some(false)
    } else {
        // `Total EB` and `Total WB` are not both the whole road.
        let has_a_rival = |it: &&Figures| {
            it.beside.iter().any(|&(other, count)| !names_no_part(other) || !agree(it.count, count))
        };
        (names_no_part(name) || !full.iter().any(has_a_rival)).then_some(true)
    }
}

/// A row's count, and those under other names for the same road, period and occasion.
struct Figures<'a> {
    count: f64,
    beside: Vec<(&'a str, f64)>,
}

impl<'a> Figures<'a> {
    /// A name that comes again has its mean. `None` if a count is missing, or the row's own is 0.
    fn of(row: &Row, alike: &[&'a Row], occasions: &[usize]) -> Option<Self> {
        let mut counts = BTreeMap::<_, Vec<f64>>::new();
        for &other in alike.iter().filter(|it| occasions.iter().all(|&at| it.others[at] == row.others[at])) {
            let Some(name) = other.lane.as_deref() else { continue };
            counts.entry(name).or_default().extend(other.vehicles);
        }
        let mean = |all: Vec<f64>| (!all.is_empty()).then(|| all.iter().sum::<f64>() / all.len() as f64);
        let count = mean(counts.remove(row.lane.as_deref()?)?).filter(|&count| count > 0.0)?;
        let beside = counts.into_iter().map(|(name, all)| Some((name, mean(all)?))).collect::<Option<_>>()?;
        Some(Self { count, beside })
    }

    fn lanes(&self) -> impl Iterator<Item = f64> {
        self.beside.iter().filter(|it| !may_be_the_road(it.0)).map(|it| it.1)
    }

    /// Whether it equals several of the others together, or the only one, unless that is named as it is.
    fn adds_up_some(&self) -> bool {
        if let [(only, count)] = self.beside[..] {
            return count == self.count && !words_of(only).any(|word| suggests_a_sum(&word));
        }
        let parts = Vec::from_iter(self.beside.iter().filter(|it| reads_as_a_lane(it.0)).map(|it| it.1));
        let tried = parts.len().min(MOST_PARTS);
        let sum = |bits: u32| (0..tried).filter(|at| bits >> at & 1 == 1).map(|at| parts[at]).sum::<f64>();
        // Among so many choices, one would come near by chance.
        (parts.len() > 1 && agree(self.count, parts.iter().sum()))
            || (0..1_u32 << tried).any(|bits| bits.count_ones() > 1 && (self.count - sum(bits)).abs() <= 1.0)
    }
}
