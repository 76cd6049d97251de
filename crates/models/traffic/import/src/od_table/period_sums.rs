//! Whether a period of the table being added only adds up shorter ones.

use std::collections::{BTreeSet, HashSet};

use tidewarp_traffic::rules::ClassId;

use super::sums::is_slight;
use super::{Cell, OdTable};
use crate::demand::Period;

const DAY_MS: u32 = 86_400_000;

/// The periods that hold several others.
#[derive(Default)]
pub struct LongPeriods {
    pub dropped: BTreeSet<Period>,
    pub kept: BTreeSet<Period>,
}

/// A day holds its night, on whichever side of midnight that lies.
fn holds(whole: Period, part: Period) -> bool {
    let fits = |start: u32| whole.start <= start && start + part.length <= whole.start + whole.length;
    part.length < whole.length
        && (fits(part.start)
            || fits(part.start + DAY_MS)
            || (whole.length == DAY_MS && part.start.max(whole.start) < DAY_MS))
}

impl OdTable {
    /// Takes out a class's trips in a period, wherever they are the sum of its trips in the shortest periods within it.
    pub fn drop_sums_of_periods(&mut self) -> LongPeriods {
        let spans = Vec::from_iter(self.profiles.iter().map(|profile| {
            profile
                .parts()
                .reduce(|first, last| Period { length: last.start + last.length - first.start, ..first })
        }));
        let span = |cell: &Cell| spans[cell.group.profile as usize].filter(|it| it.length > 0);
        let cells = self.cells[self.first_cell..].iter();
        let used = BTreeSet::from_iter(cells.filter_map(|cell| Some((span(cell)?, cell.group.class))));
        let mut found = LongPeriods::default();
        for whole in BTreeSet::from_iter(used.iter().map(|it| it.0)) {
            let (mut agreeing, mut is_proven) = (Vec::new(), false);
            let (mut misses, mut total, mut all_parts) = (0.0, 0.0, BTreeSet::new());
            for &(_, class) in used.iter().filter(|it| it.0 == whole) {
                let parts = shortest_within(whole, class, &used);
                if parts.is_empty() {
                    continue;
                }
                let columns = self.columns(parts.len() + 1, |cell| {
                    let own = span(cell).filter(|_| cell.group.class == class)?;
                    Some((cell.ends, parts.iter().chain([&whole]).position(|&it| it == own)?))
                });
                let (last, others) = (parts.len(), Vec::from_iter(0..parts.len()));
                let columns = columns.with_any_of(&others);
                if let Some(miss) = columns.rounding(last, &others) {
                    is_proven |= columns.add_up(last, &others);
                    (misses, total) = (misses + miss, total + columns.total_beside(last, last));
                    all_parts.extend(
                        others
                            .iter()
                            .filter(|&&at| columns.total_beside(last, at) > 0.0)
                            .map(|&at| parts[at]),
                    );
                    agreeing.push((class, parts));
                } else if columns.has_several(last, &others) {
                    found.kept.insert(whole);
                }
            }
            is_proven |= all_parts.len() > 1 && is_slight(misses, total);
            found.kept.extend((!is_proven && all_parts.len() > 1).then_some(whole));
            for (class, parts) in agreeing.into_iter().filter(|_| is_proven) {
                let is_in = |cell: &Cell, periods: &[Period]| {
                    cell.group.class == class && span(cell).is_some_and(|it| periods.contains(&it))
                };
                let of_parts = self.cells[self.first_cell..].iter().filter(|cell| is_in(cell, &parts));
                let pairs = HashSet::<_>::from_iter(of_parts.map(|cell| cell.ends));
                let is_a_sum = |cell: &mut Cell| is_in(cell, &[whole]) && pairs.contains(&cell.ends);
                self.cells.extract_if(self.first_cell.., is_a_sum).for_each(drop);
                found.dropped.insert(whole);
            }
        }
        found
    }
}

fn shortest_within(
    whole: Period,
    class: Option<ClassId>,
    used: &BTreeSet<(Period, Option<ClassId>)>,
) -> Vec<Period> {
    let within = Vec::from_iter(used.iter().filter(|it| it.1 == class && holds(whole, it.0)).map(|it| it.0));
    Vec::from_iter(within.iter().copied().filter(|&one| !within.iter().any(|&other| holds(one, other))))
}
