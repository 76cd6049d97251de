//! What a table's reader has left over. Every column and every term of a unit is used, refused or listed here.

use std::path::Path;
use std::sync::{Arc, Mutex};

use super::stated_units::Term;
use super::{Table, same_name};
use crate::notes::file_name;
use crate::problem::{Errors, Result};

/// The whole headings of columns that name, draw or describe, or that hold another program's results.
const DESCRIPTIVE: &str = "name street_name road_name link_name node_name zone_name origin_name destination_name \
    dataset_name description note notes comment comments geometry wkt x_coord y_coord z_coord osm_id osm_node_id \
    osm_way_id osm_highway from_osm_node_id to_osm_node_id parent_node_id parent_link_id jurisdiction row_width \
    bike_facility ped_facility ref_volume obs_volume cell_type poi_id is_boundary is_link from_biway intersection_id \
    activity_type index_level_0 unnamed_0 version_number id_type geometry_field_format coordination_id signal_phase_mvmt_id \
    opt_comment wkt_coord";

/// Where the tables of one import list what they leave over.
#[derive(Clone, Debug, Default)]
pub struct Remainders(Arc<Mutex<Vec<String>>>);

impl Remainders {
    pub fn take(&self) -> Vec<String> {
        std::mem::take(&mut self.0.lock().expect("no holder panics"))
    }

    fn add(&self, line: String) {
        let mut lines = self.0.lock().expect("no holder panics");
        if !lines.contains(&line) {
            lines.push(line);
        }
    }
}

/// A first column with no heading numbers the rows.
pub fn only_describes(column: usize, name: &str) -> bool {
    (column == 0 && name.is_empty()) || DESCRIPTIVE.split(' ').any(|known| same_name(known, name))
}

impl Table {
    /// The headings of the columns whose figures were read, with the terms of their units that were not heeded.
    fn unheeded(&self) -> impl Iterator<Item = (&str, &str, Vec<Term>)> {
        let read = self.rows.headings.iter().filter(|heading| heading.has_figures.get());
        read.filter_map(|heading| {
            heading.unit.as_ref().map(|unit| (&*heading.label, &*unit.text, Vec::from_iter(unit.unheeded())))
        })
    }

    /// What was not used, in words, once every row has been read. An import's tables give that to its notes.
    pub fn remainder(&self) -> Vec<String> {
        let name = |at: usize| match self.heading(Some(at)) {
            "" => format!("number {}", at + 1),
            name => name.into(),
        };
        let path = self.source.path();
        let words = self.unheeded().filter(|(.., terms)| !terms.is_empty());
        let words = words.map(|(label, unit, _)| {
            format!("in {}, the words `{unit}` of the column `{label}`", file_name(path))
        });
        unused_columns(path, self.unread.iter().map(|(&at, &rows)| (name(at), rows)))
            .into_iter()
            .chain(words)
            .collect()
    }

    /// A unit that is known, and that the reader of its figures did not heed, would make them wrong.
    pub(super) fn account_for_the_rest(&self) -> Result<()> {
        self.remainder().into_iter().for_each(|line| self.remainders.add(line));
        self.refuse_unheeded(Term::is_known)
    }

    /// For sums of money, which any word such as `$000` or `per month` may multiply.
    pub fn refuse_unheeded_words(&self) -> Result<()> {
        self.refuse_unheeded(|_| true)
    }

    fn refuse_unheeded(&self, matters: fn(Term) -> bool) -> Result<()> {
        let mut errors = Errors::default();
        for (label, unit, _) in self.unheeded().filter(|(.., terms)| terms.iter().copied().any(matters)) {
            let problem = format!("the column `{label}` cannot be read in `{unit}`");
            errors.push(self.heading_place().error(problem, "convert its figures, and take that unit out"));
        }
        errors.finish()
    }
}

/// Each column comes with the number of rows in which it says something.
pub fn unused_columns(file: &Path, columns: impl Iterator<Item = (String, u64)>) -> Option<String> {
    let describe = |(name, rows)| format!("`{name}` ({rows} {})", if rows == 1 { "row" } else { "rows" });
    let columns = Vec::from_iter(columns.filter(|&(_, rows)| rows > 0).map(describe));
    (!columns.is_empty()).then(|| format!("columns of {}: {}", file_name(file), columns.join(", ")))
}
