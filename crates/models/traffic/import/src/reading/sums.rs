//! Whether a column or a label only adds up others. This one check serves classes, periods and lanes.

use std::cell::Cell;
use std::collections::BTreeSet;

use super::{Entry, Name, Role};

/// Every choice among so many names is tried as the parts of another, on so many of its rows at first.
const MOST_PARTS: usize = 12;
const SAMPLE_ROWS: usize = 256;
/// By this share a sum may miss, through rounding or through vehicles that a counter gave to no lane.
const SLIGHT: f64 = 0.02;
/// Figures prove a sum if unrelated ones would agree as well less often than this.
const CHANCE: f64 = 0.01;
/// To speak against their names, they need this many rows too.
const MANY_ROWS: usize = 8;

/// What a name says of the others. Each choice of parts is tried in turn.
#[derive(Clone)]
pub enum Claim {
    /// It is their sum, as `Total` is.
    Total(Vec<Vec<usize>>),
    /// The same, though only because its hours hold theirs. They may not fill those.
    Spanning { choices: Vec<Vec<usize>>, is_filled: bool },
    /// It has some of the hours of these, and so perhaps some of their trips.
    Overlaps(Vec<usize>),
    /// It may be their sum, as `auto` may be of `sov` and `hov2`. With no choices, it is no sum by its name.
    Perhaps(Vec<Vec<usize>>),
    /// The name means nothing.
    Unknown,
    /// The name is unlike its neighbours', so any sum that it equals is asked about.
    Suspect,
    /// The user or the clock says that it is none.
    Settled,
}

/// One name's figures that are over zero, in the order of their rows, and where the last was looked for.
#[derive(Clone)]
struct Series<Row>(Vec<(Row, f64)>, Cell<usize>);

impl<Row: Ord + Copy> Series<Row> {
    fn new(mut figures: Vec<(Row, f64)>) -> Self {
        figures.retain(|&(_, figure)| figure > 0.0);
        figures.sort_by_key(|&(row, _)| row);
        figures.dedup_by(|later, first| (later.0 == first.0).then(|| first.1 += later.1).is_some());
        Self(figures, Cell::new(0))
    }

    fn at(&self, row: Row) -> f64 {
        // Rows are mostly asked for in their order.
        let is_before = |at: usize| self.0.get(at).is_some_and(|it| it.0 < row);
        let near =
            (self.1.get()..self.1.get() + 3).find(|&at| !is_before(at) && (at == 0 || is_before(at - 1)));
        self.1.set(near.unwrap_or_else(|| self.0.partition_point(|it| it.0 < row)));
        self.0.get(self.1.get()).filter(|it| it.0 == row).map_or(0.0, |it| it.1)
    }
}

/// By how much a sum of so many parts may miss, if each figure was rounded to a whole vehicle.
fn rounding(parts: usize) -> f64 {
    0.5 * (parts + 1) as f64
}

/// How a name's figures compare with the sum of some others, in the rows that have both.
#[derive(Default)]
struct Comparison {
    rows: usize,
    /// Those that miss by more than rounding.
    misses: usize,
    is_close_in_all: bool,
    parts_with_figures: usize,
    /// A table that was split by fixed shares, such as 50, 30 and 20%, adds up without having a total.
    shares_vary: bool,
    chance: f64,
}

pub struct Sums<Row> {
    /// For each entry. A total loses the rows in which it is passed over.
    series: Vec<Series<Row>>,
    /// For each entry that has been passed over, those that stand for it.
    parts: Vec<Vec<usize>>,
    /// Such figures come from counters, which sometimes fail, and not from a calculation.
    are_measured: bool,
}

impl<Row: Ord + Copy> Sums<Row> {
    pub fn new(figures: Vec<Vec<(Row, f64)>>, are_measured: bool) -> Self {
        let parts = vec![Vec::new(); figures.len()];
        Self { series: figures.into_iter().map(Series::new).collect(), parts, are_measured }
    }

    /// Gives each total its parts, and a doubt to each entry whose name and figures disagree. Returns what it guessed.
    pub fn check(&mut self, entries: &mut [Entry], claims: &[Claim]) -> Vec<String> {
        // A subtotal is taken out before the total that includes it is tried.
        let rank = |&at: &usize| match &claims[at] {
            Claim::Total(choices) | Claim::Spanning { choices, .. } => {
                (1, choices.first().map_or(0, Vec::len))
            }
            // A peak hour overlaps two of the clock's.
            Claim::Overlaps(others) => (2, usize::MAX - others.len() * entries.len() - at),
            _ => (0, entries[at].total.unwrap_or(0.0) as usize),
        };
        let (mut order, mut guesses) = (Vec::from_iter(0..entries.len()), Vec::new());
        order.sort_by_key(rank);
        for whole in order {
            if entries[whole].role.vehicles().is_some() && !self.series[whole].0.is_empty() {
                guesses.extend(self.judge(whole, &claims[whole], entries));
            }
        }
        guesses
    }

    /// Whether an entry's figure in this row is left, now that the totals have been passed over.
    pub fn counts(&self, entry: usize, row: Row) -> bool {
        let series = &self.series[entry];
        !series.0.is_empty() && (self.parts[entry].is_empty() || series.at(row) > 0.0)
    }

    fn judge(&mut self, whole: usize, claim: &Claim, entries: &mut [Entry]) -> Option<String> {
        let (name, mut warning) = (entries[whole].name.clone(), None);
        let names =
            |parts: &[usize]| Vec::from_iter(parts.iter().map(|&at| &*entries[at].name)).join("` + `");
        match claim {
            Claim::Settled => return None,
            Claim::Overlaps(others) => {
                let shares_rows =
                    |other: &&usize| !self.are_measured && self.compare(whole, &[**other]).rows > 0;
                let other = others.iter().find(shares_rows)?;
                let doubt = format!(
                    "the hours of `{name}` and `{}` overlap, so both may count the same trips",
                    entries[*other].name
                );
                (entries[whole].doubt, entries[whole].role) = (Some(doubt), Role::Ignored);
                self.series[whole].0.clear();
                return None;
            }
            Claim::Total(choices) | Claim::Spanning { choices, .. } => {
                let choices = Vec::from_iter(choices.iter().map(|parts| self.spelt_out(whole, parts)));
                let compared =
                    Vec::from_iter(choices.iter().map(|parts| (parts, self.compare(whole, parts))));
                let agrees = |it: &Comparison| it.misses <= if self.are_measured { it.rows / 2 } else { 0 };
                let sum = compared.iter().find(|(_, it)| it.rows > 0 && agrees(it) && it.is_close_in_all);
                if let Some((parts, found)) = sum {
                    if let Claim::Spanning { is_filled, .. } = *claim
                        && !(self.are_measured
                            || found.chance < CHANCE
                            || is_filled && found.parts_with_figures > 1)
                    {
                        entries[whole].doubt = Some(format!(
                            "`{name}` equals `{}`, but has other hours too, so it may be no total",
                            names(parts)
                        ));
                    }
                    self.pass_over(whole, parts, entries);
                } else if let Some((parts, _)) = compared.iter().find(|(_, it)| it.rows > 0) {
                    let verb = if parts.len() > 1 { "include" } else { "include or repeat" };
                    let doubt = format!("`{name}` seems to {verb} `{}`, but is not their sum", names(parts));
                    // A period has all the trips of its peak hour, and more.
                    let has_more = matches!(claim, Claim::Spanning { is_filled: false, .. })
                        && parts.len() == 1
                        && self.may_hold(whole, parts)
                        && parts.iter().all(|&part| !entries[part].is_stated);
                    for &spare in if has_more { parts } else { std::slice::from_ref(&whole) } {
                        (entries[spare].doubt, entries[spare].role) = (Some(doubt.clone()), Role::Ignored);
                        self.series[spare].0.clear();
                    }
                }
                return None;
            }
            Claim::Perhaps(choices) => {
                let choices = Vec::from_iter(choices.iter().map(|parts| self.spelt_out(whole, parts)));
                // Two kinds of trips may well have been given the same figures.
                let is_its_sum = |parts: &&Vec<usize>| {
                    (parts.len() > 1 || self.are_measured) && self.exact(whole, parts).is_some()
                };
                if let Some(parts) = choices.iter().find(is_its_sum) {
                    self.pass_over(whole, parts, entries);
                    return None;
                }
                let parts = choices.first().filter(|parts| !self.are_measured && self.may_hold(whole, parts));
                warning = parts.map(|parts| {
                    format!("`{name}` may include `{}`, but is loaded as further trips", names(parts))
                });
            }
            Claim::Unknown | Claim::Suspect => {}
        }
        let Some((parts, found)) = self.search(whole) else { return warning };
        let (sum, is_proven) = (names(&parts), found.shares_vary && found.chance < CHANCE);
        let text = format!("`{name}` equals `{sum}` in every row that has both");
        match claim {
            // Neighbouring lanes rise and fall together, so they agree by chance more often.
            Claim::Unknown if is_proven && !self.are_measured => {
                self.pass_over(whole, &parts, entries);
                return Some(format!("{text}, so it is taken for their subtotal"));
            }
            Claim::Unknown if found.shares_vary || entries[whole].doubt.is_some() => {}
            Claim::Unknown
                if !self.are_measured && name.len() > 1 && Name::new(&name).has_only_unknown_words() => {}
            Claim::Suspect => {}
            _ if is_proven && found.rows >= MANY_ROWS => {}
            _ => {
                return Some(format!(
                    "{text}, but that may be chance, so it is not taken for their subtotal"
                ));
            }
        }
        self.pass_over(whole, &parts, entries);
        entries[whole].doubt = Some(format!("cannot tell whether {text} because it is their subtotal"));
        None
    }

    /// With the parts of each subtotal among them, in place of what has been passed over.
    fn spelt_out(&self, whole: usize, parts: &[usize]) -> Vec<usize> {
        let all = BTreeSet::from_iter(
            parts.iter().flat_map(|part| self.parts[*part].iter().chain([part])).copied(),
        );
        let is_left = |&part: &usize| self.parts[part].is_empty() || !self.series[part].0.is_empty();
        all.into_iter().filter(|&part| part != whole).filter(is_left).collect()
    }

    fn pass_over(&mut self, whole: usize, parts: &[usize], entries: &mut [Entry]) {
        self.parts[whole] = parts.into();
        let names = Vec::from_iter(parts.iter().map(|&at| entries[at].name.clone()));
        if let Role::Vehicles(vehicles) = &mut entries[whole].role {
            vehicles.total_of = names;
        }
        let mut own = std::mem::take(&mut self.series[whole].0);
        own.retain(|&(row, _)| parts.iter().all(|&part| self.series[part].at(row) == 0.0));
        let has_others = parts.iter().any(|&part| entries[part].role == Role::NotDriven);
        let entry = &mut entries[whole];
        entry.rest = own.iter().fold(0.0, |rest, (_, figure)| rest + figure);
        if has_others && entry.rest > 0.0 && !entry.is_stated {
            entry.doubt =
                Some(format!("cannot tell whether the trips that only `{}` has are driven", entry.name));
        }
        self.series[whole].0 = own;
    }

    fn compare(&self, whole: usize, parts: &[usize]) -> Comparison {
        let rows = || {
            let sum = |row| parts.iter().map(|&part| self.series[part].at(row)).sum::<f64>();
            self.series[whole].0.iter().map(move |&(row, own)| (row, own, sum(row))).filter(|it| it.2 > 0.0)
        };
        let (mut found, mut total, mut excess, mut worst) = (Comparison::default(), 0.0, 0.0, 0.0_f64);
        let (mut totals, noise) = (vec![0.0; parts.len()], if self.are_measured { SLIGHT } else { 0.0 });
        for (row, own, sum) in rows() {
            let is_a_miss = (own - sum).abs() > rounding(parts.len()).max(noise * own);
            (found.rows, found.misses) = (found.rows + 1, found.misses + usize::from(is_a_miss));
            if !is_a_miss {
                (total, excess, worst) = (total + own, excess + own - sum, worst.max((own - sum).abs()));
            }
            totals.iter_mut().zip(parts).for_each(|(total, &part)| *total += self.series[part].at(row));
        }
        // Any small figures agree to within rounding, but errors of rounding cancel out.
        found.is_close_in_all = excess.abs() <= (SLIGHT * total).max((found.rows as f64).sqrt());
        found.parts_with_figures = totals.iter().filter(|&&total| total > 0.0).count();
        if found.misses == 0 {
            let varies = |(&part, of_part): (&usize, &f64)| {
                rows().any(|(row, own, _)| (self.series[part].at(row) - own * of_part / total).abs() > 1.0)
            };
            found.shares_vary = parts.iter().zip(&totals).any(varies);
            found.chance = rows().take(SAMPLE_ROWS).map(|it| ((2.0 * worst + 1.0) / it.1).min(1.0)).product();
        }
        found
    }

    /// Whether it has rows in common with these parts, and is never less than their sum.
    fn may_hold(&self, whole: usize, parts: &[usize]) -> bool {
        let sum = |row| parts.iter().map(|&part| self.series[part].at(row)).sum::<f64>();
        let mut rows = self.series[whole].0.iter();
        rows.clone().any(|&(row, _)| sum(row) > 0.0) && rows.all(|&(row, own)| sum(row) <= own)
    }

    /// `None` unless every row agrees, and closely.
    fn exact(&self, whole: usize, parts: &[usize]) -> Option<Comparison> {
        let (mut total, mut missed) = (0.0, 0.0);
        for &(row, own) in &self.series[whole].0 {
            let sum: f64 = parts.iter().map(|&part| self.series[part].at(row)).sum();
            if sum > 0.0 {
                (total, missed) = (total + own, missed + (own - sum).abs());
                ((own - sum).abs() <= rounding(parts.len())).then_some(())?;
            }
        }
        (total > 0.0 && missed <= SLIGHT * total).then(|| self.compare(whole, parts))
    }

    /// The most names that add up to this one, if several do.
    fn search(&self, whole: usize) -> Option<(Vec<usize>, Comparison)> {
        let own = &self.series[whole].0;
        let sample = Vec::from_iter(own.iter().step_by(own.len().div_ceil(SAMPLE_ROWS)).copied());
        let beside = |part: usize| Vec::from_iter(sample.iter().map(|&(row, _)| self.series[part].at(row)));
        let mut smaller = Vec::from_iter((0..self.series.len()).map(|part| (part, beside(part))));
        smaller.retain(|(part, figures)| {
            *part != whole
                && sample.iter().zip(figures).all(|(&(_, own), figure)| *figure <= own + rounding(1))
        });
        let all =
            Vec::from_iter(smaller.iter().map(|it| it.0).filter(|&part| !self.series[part].0.is_empty()));
        smaller.retain(|(_, figures)| figures.iter().any(|&figure| figure > 0.0));
        smaller.sort_by(|one, other| other.1.iter().sum::<f64>().total_cmp(&one.1.iter().sum()));
        smaller.truncate(MOST_PARTS);
        smaller.sort_by_key(|it| it.0);

        let chosen =
            |bits: u32| smaller.iter().enumerate().filter(move |(at, _)| bits >> at & 1 == 1).map(|it| it.1);
        let fits = |&bits: &u32| {
            sample.iter().enumerate().all(|(row, &(_, own))| {
                let sum: f64 = chosen(bits).map(|(_, figures)| figures[row]).sum();
                sum == 0.0 || (own - sum).abs() <= rounding(bits.count_ones() as usize)
            })
        };
        let mut choices =
            Vec::from_iter((0..1_u32 << smaller.len()).filter(|bits| bits.count_ones() > 1).filter(fits));
        choices.sort_by_key(|bits| bits.count_zeros());
        let tries = ((1 << smaller.len()) - smaller.len() - 1).max(1) as f64;
        let choices =
            choices.into_iter().take(MOST_PARTS).map(|bits| Vec::from_iter(chosen(bits).map(|it| it.0)));
        // A rare part may be missing from the sample.
        choices.chain([all]).find_map(|parts| {
            let found = self.exact(whole, &parts).filter(|found| found.parts_with_figures > 1)?;
            Some((parts, Comparison { chance: found.chance * tries, ..found }))
        })
    }
}
