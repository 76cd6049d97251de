//! The ids of a list's trips, kept until it is known what their rows stand for.

use std::fmt::Write;

use crate::formats::table::{Column, Table};

/// No cell of text has it.
const BETWEEN: char = '\0';

pub struct Listing {
    /// Those of the trip, the person and the household.
    ids: [Column; 3],
    /// Whether each of its ends is a node.
    name_nodes: [bool; 2],
    text: String,
    /// Each one's line, the persons that it stands for, and where its text ends.
    rows: Vec<(u32, f32, usize)>,
}

pub struct Listed<'a> {
    pub ids: [&'a str; 3],
    pub ends: [&'a str; 2],
    pub party: f64,
}

impl Listing {
    pub fn new(table: &Table, trip: usize, ends: [Column; 2]) -> Self {
        let headed = |name| table.headings().position(|heading| heading == name);
        Self {
            ids: [Some(trip), headed("person_id"), headed("household_id")],
            name_nodes: ends.map(|end| table.heading(end).contains("node")),
            text: String::new(),
            rows: Vec::new(),
        }
    }

    pub fn add(&mut self, row: &Table, ends: [&str; 2], party: f64) {
        let ids = self.ids.map(|column| (row.id(column).unwrap_or_default(), false));
        for (id, names_nodes) in ids.into_iter().chain(ends.into_iter().zip(self.name_nodes)) {
            let kind = if names_nodes { "node " } else { "" };
            write!(self.text, "{kind}{id}{BETWEEN}").expect("writing to memory cannot fail");
        }
        self.rows.push((row.line() as u32, party as f32, self.text.len()));
    }

    pub fn at(&self, line: u32) -> Listed<'_> {
        let place = self.rows.partition_point(|row| row.0 < line);
        let (start, (_, party, end)) =
            (place.checked_sub(1).map_or(0, |at| self.rows[at].2), self.rows[place]);
        let mut cells = self.text[start..end].split(BETWEEN);
        let [trip, person, household, origin, destination] =
            [(); 5].map(|()| cells.next().unwrap_or_default());
        Listed { ids: [trip, person, household], ends: [origin, destination], party: party.into() }
    }
}
