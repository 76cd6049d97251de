//! The figures of a table, held under its own names until their roles are settled.

use std::path::Path;

use rayon::prelude::*;
use rustc_hash::FxHashMap;

use super::labels::Subject;
use crate::formats::table::Table;
use crate::problem::{Located, Place, Result};
use crate::reading::{Claim, Entry, Role, Roles, Statement, Sums};

/// A column whose labels tell the rows apart.
pub struct Axis {
    pub at: usize,
    pub subject: Subject,
    pub entries: Vec<Entry>,
    numbers: FxHashMap<String, u32>,
}

impl Axis {
    pub fn new(at: usize, subject: Subject) -> Self {
        Self { at, subject, entries: Vec::new(), numbers: FxHashMap::default() }
    }

    pub fn state(&mut self, roles: Option<&Roles>, statement: &Statement) -> Result<()> {
        roles.map_or(Ok(()), |roles| statement.apply(roles, &mut self.entries, &[]))
    }

    /// The position of the row's label among the entries.
    pub fn label(&mut self, row: &Table) -> u32 {
        let label = row.id(Some(self.at)).unwrap_or_default();
        self.numbers.get(label).copied().unwrap_or_else(|| {
            self.entries.push(Entry::new(label, Role::VEHICLES, row.place()));
            self.numbers.insert(label.into(), self.entries.len() as u32 - 1);
            self.entries.len() as u32 - 1
        })
    }
}

const MOST_TWINS: usize = 100;

/// For a row that gives no time.
pub const NO_LABEL: u32 = u32::MAX;

pub struct Figure {
    /// A position in [`Figures::kinds`].
    pub kind: u32,
    pub ends: [u32; 2],
    pub line: u32,
    pub volume: f64,
}

#[derive(Default)]
pub struct Figures {
    pub all: Vec<Figure>,
    /// For some figures: their label on each axis, and then their column.
    pub kinds: Vec<Vec<u32>>,
    numbers: FxHashMap<Vec<u32>, u32>,
}

impl Figures {
    pub fn add(&mut self, names: &[u32], ends: [u32; 2], volume: f64, line: u64) {
        let kind = self.numbers.get(names).copied().unwrap_or_else(|| {
            self.numbers.insert(names.into(), self.kinds.len() as u32);
            self.kinds.push(names.into());
            self.kinds.len() as u32 - 1
        });
        self.all.push(Figure { kind, ends, line: line as u32, volume });
    }

    /// For each kind.
    pub fn totals(&self) -> Vec<f64> {
        let mut totals = vec![0.0; self.kinds.len()];
        self.all.iter().for_each(|figure| totals[figure.kind as usize] += figure.volume);
        totals
    }

    pub fn retain_kinds(&mut self, is_kept: impl Fn(&[u32]) -> bool) {
        let are_kept = Vec::from_iter(self.kinds.iter().map(|names| is_kept(names)));
        self.all.retain(|figure| are_kept[figure.kind as usize]);
    }

    /// How many pairs of zones have more than one figure of these kinds.
    pub fn repeated_pairs(&self, is_meant: impl Fn(u32) -> bool) -> usize {
        let mut keys =
            Vec::from_iter(self.all.iter().filter(|it| is_meant(it.kind)).map(|it| (it.kind, it.ends)));
        keys.par_sort_unstable();
        keys.chunk_by(PartialEq::eq).filter(|alike| alike.len() > 1).count()
    }

    /// The lines of some sets of figures that nothing which was read tells apart.
    pub fn some_twins(&self) -> Vec<Vec<u32>> {
        let mut keys = Vec::from_iter(self.all.iter().map(|it| (it.kind, it.ends, it.line)));
        keys.par_sort_unstable();
        let sets = keys.chunk_by(|one, other| (one.0, one.1) == (other.0, other.1)).filter(|it| it.len() > 1);
        sets.take(MOST_TWINS).map(|set| set.iter().take(MOST_TWINS).map(|it| it.2).collect()).collect()
    }

    /// Takes out the figures that only add up others along one axis. Returns what was guessed.
    pub fn check_sums(&mut self, axis: usize, entries: &mut [Entry], claims: &[Claim]) -> Vec<String> {
        let counted = entries.iter().filter(|entry| entry.role != Role::Ignored).count();
        let may_be_a_sum = |claim: &Claim| match claim {
            Claim::Total(choices) | Claim::Spanning { choices, .. } => !choices.is_empty(),
            Claim::Overlaps(_) => true,
            Claim::Perhaps(choices) => counted > 2 || !choices.is_empty(),
            Claim::Unknown | Claim::Suspect => counted > 2,
            Claim::Settled => false,
        };
        if !claims.iter().any(may_be_a_sum) {
            return Vec::new();
        }
        let mut numbers = FxHashMap::default();
        let rests = Vec::from_iter(self.kinds.iter().map(|names| {
            let next = numbers.len() as u32;
            *numbers.entry((&names[..axis], &names[axis + 1..])).or_insert(next)
        }));
        let place = |figure: &Figure| {
            let name = self.kinds[figure.kind as usize][axis];
            (name != NO_LABEL).then_some((name as usize, (rests[figure.kind as usize], figure.ends)))
        };
        let mut series = vec![Vec::new(); entries.len()];
        for figure in &self.all {
            place(figure).into_iter().for_each(|(name, row)| series[name].push((row, figure.volume)));
        }
        let mut sums = Sums::new(series, false);
        let guesses = sums.check(entries, claims);
        self.all.retain(|figure| place(figure).is_none_or(|(name, row)| sums.counts(name, row)));
        guesses
    }
}

/// A row that has been read.
pub struct Line<'a>(pub &'a Path, pub u32);

impl Located for Line<'_> {
    fn place(&self) -> Place {
        Place::line(self.0, self.1.into())
    }
}
