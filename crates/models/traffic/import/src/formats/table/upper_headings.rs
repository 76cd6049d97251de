//! A heading of two rows, as a spreadsheet has one: `AM` above `Car` and `HGV`, and then `PM` above the same.

use std::collections::HashSet;

use super::Table;
use super::layout::Heading;

impl Table {
    /// If headings are repeated, and the row above tells them all apart, each gets its part of that row.
    /// A merged cell is saved as its first, with empty ones after it.
    pub(crate) fn join_upper_headings(&mut self) {
        let are_unique = |labels: &[String]| {
            let mut seen = HashSet::new();
            labels.iter().all(|label| label.is_empty() || seen.insert(label))
        };
        let own = Vec::from_iter(self.rows.headings.iter().map(|heading| heading.label.clone()));
        if are_unique(&own) {
            return;
        }
        let is_repeated =
            |label: &String| !label.is_empty() && own.iter().filter(|other| *other == label).count() > 1;
        let first = own.iter().position(is_repeated).unwrap_or(0);
        let (mut upper, mut joined) = ("", own.clone());
        for (at, label) in joined.iter_mut().enumerate().skip(first) {
            let above = self.rows.upper_labels.get(at).filter(|above| !above.is_empty());
            upper = above.map_or(if is_repeated(label) { upper } else { "" }, String::as_str);
            // Times are looked for at the end of a heading, and a unit too.
            let (name, unit) = label.split_at(label.find(['(', '[']).unwrap_or(label.len()));
            let [one, other] = if name.contains(':') { [upper, name.trim()] } else { [name.trim(), upper] };
            if !upper.is_empty() && !label.is_empty() {
                *label = format!("{one} {other} {unit}").trim().into();
            }
        }
        if are_unique(&joined) {
            let changed = self.rows.headings.iter_mut().zip(joined).filter(|(it, label)| it.label != *label);
            for (heading, label) in changed {
                let new = Heading::new(&label);
                *heading = Heading { unit: new.unit.or(heading.unit.take()), ..new };
            }
        }
    }
}
