//! The table of trips. One core unpacks its lines while the others parse those before.

use std::ops::Range;
use std::path::Path;

use rayon::prelude::*;
use rustc_hash::FxHashMap;

use super::rows::{Rows, node_number};
use crate::notes::{Notes, file_name};
use crate::od_table::OdTable;
use crate::problem::{Located, Place, Result};

const BATCH_BYTES: usize = 1 << 20;
const PAIRS_FIX: &str = "write a line `Origin 1`, and then pairs such as `2 : 100.0;`";

pub fn read_trips(path: &Path, trips: &mut OdTable, notes: &mut Notes) -> Result<()> {
    let (mut file, mut zones) = (Rows::open(path)?, FxHashMap::default());
    let mut zone = |trips: &mut OdTable, number: u32| {
        *zones.entry(number).or_insert_with(|| trips.zone(&number.to_string()))
    };
    let (mut origin, mut total) = (None, 0.0);
    let mut batch = Batch::read(&mut file)?;
    while !batch.lines.is_empty() {
        let mut parsed = Vec::new();
        let next = rayon::in_place_scope(|scope| {
            scope.spawn(|_| parsed = batch.parse(path));
            Batch::read(&mut file)
        });
        for ((line, _), entries) in batch.lines.iter().zip(parsed) {
            let at = Line(path, *line);
            match (entries?, origin) {
                (Entries::Origin(number), _) => origin = Some(zone(trips, number)),
                (Entries::Trips(_), None) => return Err(at.error("these trips have no origin", PAIRS_FIX)),
                (Entries::Trips(pairs), Some(origin)) => {
                    for (destination, volume) in pairs {
                        let destination = zone(trips, destination);
                        trips.add([origin, destination], volume, &at)?;
                        total += volume;
                    }
                }
            }
        }
        batch = next?;
    }
    if let Some(declared) = file.declared("TOTAL OD FLOW").filter(|declared| (declared - total).abs() > 1.0) {
        let name = file_name(path);
        notes.guess(format!(
            "{name} is taken to be whole, although it declares {declared} trips and holds {total:.1}"
        ));
    }
    Ok(())
}

#[derive(Default)]
struct Batch {
    text: String,
    /// The number of each, and where it is in the text.
    lines: Vec<(u64, Range<usize>)>,
}

enum Entries {
    Origin(u32),
    Trips(Vec<(u32, f64)>),
}

impl Batch {
    fn read(file: &mut Rows) -> Result<Self> {
        let mut batch = Self::default();
        while batch.text.len() < BATCH_BYTES && file.advance()? {
            let start = batch.text.len();
            batch.text += file.text();
            batch.lines.push((file.line(), start..batch.text.len()));
        }
        Ok(batch)
    }

    fn parse(&self, path: &Path) -> Vec<Result<Entries>> {
        self.lines.par_iter().map(|(line, span)| Line(path, *line).parse(&self.text[span.clone()])).collect()
    }
}

struct Line<'a>(&'a Path, u64);

impl Line<'_> {
    fn parse(&self, text: &str) -> Result<Entries> {
        if let Some(number) = text.strip_prefix("Origin") {
            return node_number(number, self).map(Entries::Origin);
        }
        let pair = |pair: &str| {
            let unreadable = || self.error(format!("cannot read `{pair}`"), PAIRS_FIX);
            let (destination, volume) = pair.split_once(':').ok_or_else(unreadable)?;
            Ok((node_number(destination, self)?, self.amount("the number of trips", volume)?))
        };
        let pairs = text.split(';').map(str::trim).filter(|pair| !pair.is_empty());
        pairs.map(pair).collect::<Result<_>>().map(Entries::Trips)
    }
}

impl Located for Line<'_> {
    fn place(&self) -> Place {
        Place::line(self.0, self.1)
    }
}
