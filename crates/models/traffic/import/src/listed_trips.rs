//! `listed_trips.csv`: what became of each row of a list of trips that have ids. `tidewarp feedback` reads it back.

use std::ops::Range;
use std::path::Path;

use tidewarp_model::{Time, format_clock};
use xxhash_rust::xxh3::xxh3_64;

use crate::formats::table::Table;
use crate::labels::as_id;
use crate::problem::{Place, Result};

pub struct ListedTrip<'a> {
    /// Those of the trip, and perhaps of its person and its household.
    pub ids: [&'a str; 3],
    /// The id of a zone, or `node` and that of a node.
    pub ends: [&'a str; 2],
    /// `None` if it is not driven.
    pub class: Option<&'a str>,
    /// When it leaves.
    pub period: Range<Time>,
    /// Those that it stands for, before any scale or sample.
    pub vehicles: f64,
}

/// The table, as far as it has been written.
#[derive(Debug, Default)]
pub struct ListedTrips(Option<csv::Writer<Vec<u8>>>);

const HEADINGS: [&str; 9] =
    ["trip_id", "person_id", "household_id", "origin", "destination", "class", "from", "to", "vehicles"];

impl ListedTrips {
    pub fn add(&mut self, ListedTrip { ids, ends, class, period, vehicles }: ListedTrip) {
        let writer = self.0.get_or_insert_with(|| {
            csv::WriterBuilder::new().has_headers(false).from_writer((HEADINGS.join(",") + "\n").into_bytes())
        });
        let times = [period.start, period.end].map(|time| class.map(|_| format_clock(time)));
        let row = (ids.map(as_id), ends.map(as_id), class.map(as_id), times, class.map(|_| vehicles as f32));
        writer.serialize(row).expect("the rows are flat, and all of one length");
    }

    /// `None` if no trips have ids.
    pub fn into_table(self) -> Option<Vec<u8>> {
        Some(self.0?.into_inner().expect("writing to memory cannot fail"))
    }
}

impl ListedTrip<'_> {
    pub const FILE: &'static str = "listed_trips.csv";

    pub(crate) fn digest(table: &[u8]) -> String {
        format!("{:016x}", xxh3_64(table))
    }

    /// Refuses any list but the one with this digest.
    pub fn read_each(
        path: &Path,
        digest: Option<&str>,
        mut visit: impl FnMut(ListedTrip, &Table) -> Result<()>,
    ) -> Result<()> {
        let fix = format!("give the folder of that import, with its {} as it was written", Self::FILE);
        let bytes = std::fs::read(path).map_err(|error| Place::whole(path).error(error, &fix))?;
        if Some(Self::digest(&bytes).as_str()) != digest {
            return Err(
                Place::whole(path).error("this is not the list of the import that the study is of", fix)
            );
        }
        drop(bytes);
        let mut table = Table::open(path, &["trip_id"], None)?;
        (0..HEADINGS.len()).for_each(|column| _ = table.take(column));
        table.each_row(|row| {
            let text = |column| row.text(Some(column)).map(|text| text.strip_prefix('\'').unwrap_or(text));
            let (class, mut period, mut vehicles) = (text(5), 0..0, 0.0);
            if class.is_some() {
                let time = |column| row.time_in(Some(column))?.ok_or_else(|| row.empty(Some(column)));
                period = time(6)?..time(7)?;
                let number = text(8).and_then(|text| text.parse().ok());
                vehicles = number
                    .filter(|number: &f64| number.is_finite() && *number > 0.0)
                    .ok_or_else(|| row.wrong(Some(8), "write a number above 0"))?;
            }
            let [trip, person, household, origin, destination] =
                [0, 1, 2, 3, 4].map(|column| text(column).unwrap_or_default());
            let (ids, ends) = ([trip, person, household], [origin, destination]);
            visit(ListedTrip { ids, ends, class, period, vehicles }, row)
        })
    }
}
