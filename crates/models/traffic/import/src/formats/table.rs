//! A CSV file whose columns are found by name.

use std::io::BufRead;
use std::path::{Path, PathBuf};

use csv::{ErrorKind, Reader, ReaderBuilder, StringRecord, Trim};

use crate::formats::input::Input;
use crate::problem::{InputError, Located, Place, Result};

pub struct Table {
    path: PathBuf,
    reader: Reader<Input>,
    headings: Vec<String>,
    row: StringRecord,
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
        let mut table = Self { path: path.into(), reader, headings: Vec::new(), row: StringRecord::new() };
        table.advance()?;
        table.headings = table.row.iter().map(str::to_lowercase).collect();
        Ok(table)
    }

    /// The first of these columns that the table has.
    pub fn column(&self, names: &[&str]) -> Column {
        names.iter().find_map(|name| self.headings.iter().position(|heading| heading == name))
    }

    pub fn required_column(&self, names: &[&str]) -> Result<Column> {
        let fix = || format!("add a column headed {}", names.join(" or "));
        let missing = || Place::line(&self.path, 1).error(format!("there is no column {}", names[0]), fix());
        self.column(names).map(Some).ok_or_else(missing)
    }

    /// Moves to the next row that is not blank, and says whether there was one.
    pub fn advance(&mut self) -> Result<bool> {
        while self.reader.read_record(&mut self.row).map_err(|error| self.malformed(error))? {
            if self.row.iter().any(|field| !field.is_empty()) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    pub fn text(&self, column: Column) -> Option<&str> {
        let blank = |text: &str| ["", "null", "na"].iter().any(|blank| text.eq_ignore_ascii_case(blank));
        self.row.get(column?).filter(|text| !blank(text))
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

    fn heading(&self, column: Column) -> &str {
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
