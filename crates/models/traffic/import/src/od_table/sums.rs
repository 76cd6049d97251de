//! Whether one class of the table being added only adds up others.

use std::collections::{BTreeMap, HashMap};

use tidewarp_traffic::rules::ClassId;

use super::{Cell, OdTable, PARTS};

/// For how many pairs of zones and periods a class is the sum of the others, is not, or stands alone.
#[derive(Default)]
pub struct Agreement {
    pub equal: usize,
    pub unequal: usize,
    pub alone: usize,
}

/// The table being added, with a column for each class or for each period.
pub struct Columns {
    rows: Vec<Vec<f64>>,
    /// What one of the file's trips has become.
    trip: f64,
}

pub fn is_slight(miss: f64, total: f64) -> bool {
    miss <= 0.02 * total
}

/// A subtotal may be missing from some rows, so it is judged by those that have it.
impl Columns {
    pub fn add_up(&self, whole: usize, parts: &[usize]) -> bool {
        self.has_several(whole, parts) && self.agree(whole, parts)
    }

    pub fn has_several(&self, whole: usize, parts: &[usize]) -> bool {
        parts.iter().filter(|&&part| self.rows_with(whole).any(|row| row[part] > 0.0)).count() > 1
    }

    /// In each such row, but for rounding. That must be slight in all, since any small figures agree to within a trip.
    pub fn agree(&self, whole: usize, parts: &[usize]) -> bool {
        self.rounding(whole, parts).is_some_and(|miss| is_slight(miss, self.total_beside(whole, whole)))
    }

    /// By how much the rows miss in all, if rounding explains each.
    pub fn rounding(&self, whole: usize, parts: &[usize]) -> Option<f64> {
        let miss = |row: &Vec<f64>| (row[whole] - parts.iter().map(|&part| row[part]).sum::<f64>()).abs();
        let slack = 0.5 * (parts.len() + 1) as f64 * self.trip;
        self.rows_with(whole).map(|row| Some(miss(row)).filter(|&miss| miss <= slack)).sum()
    }

    /// A table that was split by fixed shares, such as 50, 30 and 20%, adds up without having a subtotal.
    pub fn shares_vary(&self, whole: usize, parts: &[usize]) -> bool {
        let varies = |&part: &usize| {
            let share = self.total_beside(whole, part) / self.total_beside(whole, whole);
            self.rows_with(whole).any(|row| (row[part] - share * row[whole]).abs() > self.trip)
        };
        parts.iter().any(varies)
    }

    /// So few may add up by chance.
    pub fn has_few_rows(&self, whole: usize) -> bool {
        self.rows_with(whole).count() < 8
    }

    /// Whether it has under half of its parts' rows.
    pub fn is_rare(&self, whole: usize, parts: &[usize]) -> bool {
        let of_parts = self.rows.iter().filter(|row| parts.iter().any(|&part| row[part] > 0.0));
        self.rows_with(whole).count() < of_parts.count().div_ceil(2)
    }

    /// Keeps only the rows that have some of these parts.
    pub fn with_any_of(mut self, parts: &[usize]) -> Self {
        self.rows.retain(|row| parts.iter().any(|&part| row[part] > 0.0));
        self
    }

    pub fn may_hold(&self, whole: usize, part: usize) -> bool {
        whole != part && self.rows_with(whole).all(|row| row[part] <= row[whole] + self.trip)
    }

    pub fn total_beside(&self, whole: usize, column: usize) -> f64 {
        self.rows_with(whole).map(|row| row[column]).sum()
    }

    fn rows_with(&self, whole: usize) -> impl Iterator<Item = &Vec<f64>> {
        self.rows.iter().filter(move |row| row[whole] > 0.0)
    }
}

impl OdTable {
    pub(super) fn columns<Row: Ord>(
        &self,
        count: usize,
        place: impl Fn(&Cell) -> Option<(Row, usize)>,
    ) -> Columns {
        let mut rows = BTreeMap::new();
        for cell in &self.cells[self.first_cell..] {
            if let Some((row, column)) = place(cell) {
                rows.entry(row).or_insert_with(|| vec![0.0; count])[column] +=
                    cell.parts as f64 / PARTS as f64;
            }
        }
        Columns { rows: rows.into_values().collect(), trip: self.scale }
    }

    pub fn by_class(&self, classes: &[Option<ClassId>]) -> Columns {
        self.columns(classes.len(), |cell| {
            Some(((cell.group.profile, cell.ends), classes.iter().position(|&it| it == cell.group.class)?))
        })
    }

    /// In the rows that have both the class and some of these parts.
    pub fn adds_up_beside(&self, class: ClassId, parts: &[Option<ClassId>]) -> bool {
        let others = Vec::from_iter(0..parts.len());
        self.by_class(&[parts, &[Some(class)]].concat()).with_any_of(&others).add_up(parts.len(), &others)
    }

    /// The name and the trips of each class, where `None` is for those that are not driven.
    pub fn totals(&self) -> Vec<(Option<ClassId>, String, f64)> {
        let mut totals = BTreeMap::<_, u64>::new();
        self.cells[self.first_cell..]
            .iter()
            .for_each(|cell| *totals.entry(cell.group.class).or_default() += cell.parts);
        let name = |class: Option<ClassId>| {
            class.map(|id| self.classes[usize::from(id)].name.clone()).unwrap_or_default()
        };
        totals.into_iter().map(|(class, parts)| (class, name(class), parts as f64 / PARTS as f64)).collect()
    }

    fn by_pair(&self, classes: &[Option<ClassId>]) -> HashMap<(u32, [u32; 2]), f64> {
        let mut sums = HashMap::new();
        for cell in self.cells[self.first_cell..].iter().filter(|cell| classes.contains(&cell.group.class)) {
            *sums.entry((cell.group.profile, cell.ends)).or_default() += cell.parts as f64 / PARTS as f64;
        }
        sums
    }

    /// Each figure may have been rounded to a whole trip.
    pub fn compare(&self, class: ClassId, others: &[Option<ClassId>]) -> Agreement {
        let (sums, mut agreement) = (self.by_pair(others), Agreement::default());
        let slack = 0.5 * (others.len() + 1) as f64 * self.scale;
        for (pair, trips) in self.by_pair(&[Some(class)]) {
            match sums.get(&pair) {
                None => agreement.alone += 1,
                Some(sum) if (sum - trips).abs() <= slack => agreement.equal += 1,
                Some(_) => agreement.unequal += 1,
            }
        }
        agreement
    }

    /// Takes a class's trips out wherever the others have some.
    pub fn drop_sum(&mut self, class: ClassId, others: &[Option<ClassId>]) {
        let sums = self.by_pair(others);
        let is_sum = |cell: &mut Cell| {
            cell.group.class == Some(class) && sums.contains_key(&(cell.group.profile, cell.ends))
        };
        self.cells.extract_if(self.first_cell.., is_sum).for_each(drop);
    }
}
