//! Whether one class of the table being added only adds up others.

use std::collections::{BTreeMap, HashMap};

use tidewarp_traffic::rules::ClassId;

use super::{OdTable, PARTS};

/// For how many pairs of zones and periods a class is the sum of the others, is not, or stands alone.
#[derive(Default)]
pub struct Agreement {
    pub equal: usize,
    pub unequal: usize,
    pub alone: usize,
}

impl OdTable {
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
        let is_sum = |cell: &mut super::Cell| {
            cell.group.class == Some(class) && sums.contains_key(&(cell.group.profile, cell.ends))
        };
        self.cells.extract_if(self.first_cell.., is_sum).for_each(drop);
    }
}
