//! A CSV file whose columns are found by name.

use std::collections::BTreeMap;
use std::io::BufRead;
use std::path::{Path, PathBuf};

use csv::{ErrorKind, Reader, ReaderBuilder, StringRecord, Trim};

use crate::formats::input::Input;
use crate::notes::{Notes, file_name};
use crate::problem::{InputError, Located, Place, Result};

/// Parts of the headings of columns that name, draw or describe, or that hold another program's results.
const HARMLESS: [&str; 22] = [
    "name",
    "geometry",
    "wkt",
    "_coord",
    "osm_",
    "parent_",
    "note",
    "comment",
    "jurisdiction",
    "row_width",
    "bike_",
    "ped_",
    "ref_volume",
    "obs_",
    "cell_type",
    "poi_",
    "is_boundary",
    "is_link",
    "from_biway",
    "intersection_id",
    "activity_type",
    "unnamed",
];

pub struct Table {
    path: PathBuf,
    reader: Reader<Input>,
    headings: Vec<String>,
    row: StringRecord,
    /// For each column that no reader has asked for, the rows so far in which it is neither blank nor zero.
    unread: BTreeMap<usize, u64>,
}

/// A column's position, if the table has it.
pub type Column = Option<usize>;

impl Table {
    pub fn open(path: &Path) -> Result<Self> {
        let mut input = Input::open(path)?;
        // Spreadsheets in much of Europe separate fields with semicolons.
        let first_line =
            input.fill_buf().map_err(|error| Place::whole(path).error(error, "copy it again"))?;
        let delimiter =
            [b',', b';', b'\t'].into_iter().find(|byte| first_line.contains(byte)).unwrap_or(b',');
        let reader =
            ReaderBuilder::new().has_headers(false).delimiter(delimiter).trim(Trim::All).from_reader(input);
        let (headings, row, unread) = Default::default();
        let mut table = Self { path: path.into(), reader, headings, row, unread };
        table.advance()?;
        table.headings = table.row.iter().map(str::to_lowercase).collect();
        let may_matter =
            |heading: &String| !heading.is_empty() && !HARMLESS.iter().any(|part| heading.contains(part));
        table.unread = (0..table.headings.len())
            .filter(|&at| may_matter(&table.headings[at]))
            .map(|at| (at, 0))
            .collect();
        Ok(table)
    }

    /// The first of these columns that the table has.
    pub fn column(&mut self, names: &[&str]) -> Column {
        let column =
            names.iter().find_map(|name| self.headings.iter().position(|heading| heading == name))?;
        self.unread.remove(&column);
        Some(column)
    }

    pub fn required_column(&mut self, names: &[&str]) -> Result<Column> {
        let column = self.column(names);
        let fix = || format!("add a column headed {}", names.join(" or "));
        let missing = || Place::line(&self.path, 1).error(format!("there is no column {}", names[0]), fix());
        column.map(Some).ok_or_else(missing)
    }

    /// Moves to the next row that is not blank, and says whether there was one.
    pub fn advance(&mut self) -> Result<bool> {
        while self.reader.read_record(&mut self.row).map_err(|error| self.malformed(error))? {
            self.reader.get_mut().release();
            if self.row.iter().any(|field| !field.is_empty()) {
                for (&column, rows) in &mut self.unread {
                    *rows += u64::from(self.row.get(column).is_some_and(says_something));
                }
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Lists the columns that hold something and were never asked for, once every row has been read.
    pub fn note_unused(&self, notes: &mut Notes) {
        let columns = self.unread.iter().map(|(&column, &rows)| (self.headings[column].as_str(), rows));
        note_unused_columns(&self.path, columns, notes);
    }

    pub fn text(&self, column: Column) -> Option<&str> {
        self.row.get(column?).filter(|text| !is_blank(text))
    }

    /// An id. Data frames write whole numbers as `7.0` in any column with gaps, so that is read as `7`.
    pub fn id(&self, column: Column) -> Option<&str> {
        let text = self.text(column)?;
        Some(text.strip_suffix(".0").filter(|whole| whole.parse::<i64>().is_ok()).unwrap_or(text))
    }

    pub fn required_id(&self, column: Column) -> Result<&str> {
        self.id(column).ok_or_else(|| self.empty(column))
    }

    pub fn number_in(&self, column: Column) -> Result<Option<f64>> {
        self.text(column).map(|text| self.number(self.heading(column), text)).transpose()
    }

    pub fn amount_in(&self, column: Column) -> Result<Option<f64>> {
        self.text(column).map(|text| self.amount(self.heading(column), text)).transpose()
    }

    pub fn empty(&self, column: Column) -> InputError {
        self.error(format!("{} is empty", self.heading(column)), "fill it in, or delete the row")
    }

    pub fn heading(&self, column: Column) -> &str {
        column.map_or("a field", |column| &self.headings[column])
    }

    fn malformed(&self, error: csv::Error) -> InputError {
        match error.kind() {
            ErrorKind::UnequalLengths { expected_len, len, .. } => self.error(
                format!("this row has {len} fields, and the heading has {expected_len}"),
                "give every row one field for each column, and put text with commas in double quotes",
            ),
            _ => self.reader.get_ref().unreadable(error),
        }
    }
}

impl Located for Table {
    fn place(&self) -> Place {
        self.reader.get_ref().place()
    }
}

fn is_blank(text: &str) -> bool {
    ["", "null", "na"].iter().any(|blank| text.eq_ignore_ascii_case(blank))
}

/// Whether a field says more than that there is no such thing, as a toll of 0 does.
pub fn says_something(text: &str) -> bool {
    let denies = ["none", "no", "false", "nan", "unknown"].iter().any(|word| text.eq_ignore_ascii_case(word));
    !(is_blank(text) || denies || text.parse() == Ok(0.0))
}

/// Each column comes with the number of rows in which it says something.
pub fn note_unused_columns<'a>(
    file: &Path,
    columns: impl Iterator<Item = (&'a str, u64)>,
    notes: &mut Notes,
) {
    let describe =
        |(name, rows): (&str, u64)| format!("`{name}` ({rows} {})", if rows == 1 { "row" } else { "rows" });
    let columns = Vec::from_iter(columns.filter(|&(_, rows)| rows > 0).map(describe));
    if !columns.is_empty() {
        notes.unused(format!("columns of {}: {}", file_name(file), columns.join(", ")));
    }
}
