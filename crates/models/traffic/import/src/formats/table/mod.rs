//! A table as people and spreadsheets save it, whose columns are found by name.

mod layout;
mod numbers;
mod parquet_text;
mod remainder;
mod stated_units;
mod times;
mod titles;
mod totals;
mod upper_headings;

use std::cell::{OnceCell, RefCell};
use std::collections::{BTreeMap, HashSet};
use std::path::Path;

use bytes::Bytes;
use tidewarp_model::Time;

use crate::formats::input::{Input, Source};
use crate::notes::Notes;
use crate::problem::{Errors, InputError, Located, Place, Result};
use crate::units::SpeedUnit;
use layout::Rows;
pub use layout::{Heading, is_total, same_name};
pub use numbers::DecimalMark;
use numbers::{Evidence, Number};
pub use parquet_text::ParquetText;
pub use remainder::{Remainders, unused_columns};
pub use stated_units::{Price, Term};
pub use times::{parse_span, parse_time_of_day, split_date};
pub use totals::Sum;

pub struct Table {
    source: Source,
    keys: &'static [&'static str],
    rows: Rows,
    /// For the numbers that the file leaves in doubt.
    stated_mark: Option<DecimalMark>,
    /// What the file shows of each column's decimal mark, once a number has needed it.
    marks: Vec<OnceCell<Option<DecimalMark>>>,
    /// A second reading of the file, and what it has shown so far.
    survey: RefCell<(Option<Rows>, Vec<Evidence>)>,
    speed_unit: Option<SpeedUnit>,
    /// The first date that stood before a time.
    date: OnceCell<String>,
    /// For each column that no reader has asked for, the rows so far in which it is neither blank nor zero.
    unread: BTreeMap<usize, u64>,
    remainders: Remainders,
    /// The columns whose role the user has stated.
    stated: Vec<usize>,
    /// Whether `rows` is at a row that has not been given out yet.
    has_row: bool,
}

/// A column's position, if the table has it.
pub type Column = Option<usize>;

impl Table {
    /// `keys` are the names of one column that the table must have. They tell its heading from any title above.
    pub fn open(path: &Path, keys: &'static [&'static str], mark: Option<DecimalMark>) -> Result<Self> {
        Self::new(Source::File(path.into()), keys, mark)
    }

    /// The same for a table of an import, which has its decimal mark, and is told of all that is not used.
    pub(crate) fn of_import(path: &Path, keys: &'static [&'static str], notes: &mut Notes) -> Result<Self> {
        notes.mark_read(path);
        Ok(Self { remainders: notes.remainders.clone(), ..Self::open(path, keys, notes.decimal_mark)? })
    }

    /// The same for a file that has been read already.
    pub fn of_bytes(name: &Path, bytes: &[u8], keys: &'static [&'static str]) -> Result<Self> {
        Self::new(Source::Memory(name.into(), Bytes::copy_from_slice(bytes)), keys, None)
    }

    fn new(source: Source, keys: &'static [&'static str], stated_mark: Option<DecimalMark>) -> Result<Self> {
        let mut rows = Rows::open(&source, keys)?;
        // A row of units comes before the first row of data.
        let (has_row, columns) = (rows.advance()?, 0..rows.headings.len());
        let may_matter = |&at: &usize| !remainder::only_describes(at, &rows.headings[at].name);
        let unread = columns.clone().filter(may_matter).map(|at| (at, 0));
        let (unread, marks) = (unread.collect(), columns.map(|_| OnceCell::new()).collect());
        Ok(Self {
            source,
            keys,
            rows,
            stated_mark,
            marks,
            survey: RefCell::default(),
            speed_unit: None,
            date: OnceCell::new(),
            unread,
            remainders: Remainders::default(),
            stated: Vec::new(),
            has_row,
        })
    }

    /// In lower case, with underscores between their words.
    pub fn headings(&self) -> impl Iterator<Item = &str> {
        self.rows.headings.iter().map(|heading| heading.name.as_str())
    }

    pub fn heading(&self, column: Column) -> &str {
        column.map_or("a field", |column| &self.rows.headings[column].name)
    }

    /// A heading as the file spells it.
    pub fn label(&self, column: usize) -> &str {
        &self.rows.headings[column].label
    }

    /// The same for all of them, but for blank and repeated ones, which go by their place, as in `column 4`.
    pub fn unique_labels(&self) -> Vec<String> {
        let mut seen = HashSet::from([""]);
        let labels = self.rows.headings.iter().map(|heading| heading.label.as_str()).zip(1..);
        labels
            .map(|(label, number)| if seen.insert(label) { label.into() } else { format!("column {number}") })
            .collect()
    }

    /// The user has stated a column's role. As a key it is found by that key's names, before any other column.
    /// Otherwise it is found by none.
    pub(crate) fn state(&mut self, column: usize, key: Option<(&str, &[&str])>) {
        let heading = &mut self.rows.headings[column];
        match key {
            Some((_, names)) if names.iter().any(|name| same_name(name, &heading.name)) => {}
            Some((key, _)) => heading.name = key.into(),
            None => heading.name = format!("`{}`", heading.label),
        }
        self.stated.push(column);
        self.take(column);
    }

    pub(crate) fn separator(&self) -> u8 {
        self.rows.separator
    }

    /// Whether the heading begins above the second column.
    pub fn lacks_corner(&self) -> bool {
        self.rows.lacks_corner
    }

    /// What stands above the heading.
    pub(crate) fn title(&self) -> &str {
        &self.rows.title
    }

    pub fn heading_place(&self) -> Place {
        Place::line(self.source.path(), self.rows.heading_line)
    }

    /// The first of these columns that the table has.
    pub fn column(&mut self, names: &[&str]) -> Column {
        let is_meant = |&at: &usize| names.iter().any(|name| same_name(self.heading(Some(at)), name));
        let stated = self.stated.iter().copied().find(is_meant);
        let named = || names.iter().find_map(|name| self.headings().position(|own| same_name(own, name)));
        self.take(stated.or_else(named)?)
    }

    /// A column that was found by other means than its name.
    pub fn take(&mut self, column: usize) -> Column {
        self.unread.remove(&column);
        Some(column)
    }

    /// A column for each list of names.
    pub fn required_columns<const N: usize>(&mut self, names: [&[&str]; N]) -> Result<[Column; N]> {
        self.required_columns_or(names, "")
    }

    /// The same for columns that may be stated to have these roles, in a file of this name.
    pub fn required_keys<const N: usize>(
        &mut self,
        keys: [(&str, &[&str]); N],
        file: &str,
    ) -> Result<[Column; N]> {
        let lines = keys.iter().zip(1..).map(|((role, _), at)| format!("\"heading {at}\" = \"{role}\""));
        let lines = Vec::from_iter(lines).join(", ");
        self.required_columns_or(
            keys.map(|(_, names)| names),
            &format!("; or name it in a {file}, as in columns = {{ {lines} }}"),
        )
    }

    fn required_columns_or<const N: usize>(
        &mut self,
        names: [&[&str]; N],
        other_fix: &str,
    ) -> Result<[Column; N]> {
        let (columns, mut errors) = (names.map(|names| self.column(names)), Errors::default());
        for (names, _) in names.iter().zip(columns).filter(|(_, column)| column.is_none()) {
            let fix = format!("add a column headed {}{other_fix}", names[..names.len().min(4)].join(" or "));
            errors.push(self.heading_place().error(format!("there is no column {}", names[0]), fix));
        }
        errors.finish().and(Ok(columns))
    }

    /// Many tools write every table of a specification, and leave most with nothing but a heading.
    pub fn is_empty(path: &Path) -> bool {
        let has_rows = |mut input: Input| {
            let lines = std::iter::from_fn(|| {
                input.advance().map_or(Some(true), |more| more.then(|| !input.text().is_empty()))
            });
            lines.filter(|&is_filled| is_filled).nth(1).is_some()
        };
        Input::open(path).is_ok_and(|input| !has_rows(input))
    }

    /// Calls `read` at each row of data, and gathers the errors of them all. Then it accounts for what was not read.
    pub fn each_row(&mut self, mut read: impl FnMut(&Self) -> Result<()>) -> Result<()> {
        let mut errors = Errors::default();
        while self.has_row {
            for (&column, rows) in &mut self.unread {
                *rows += u64::from(says_something(self.rows.field(column)));
            }
            errors.keep(self.rows.check_width().and_then(|()| read(self)));
            self.has_row = self.rows.advance()?;
        }
        errors.finish()?;
        self.account_for_the_rest()
    }

    /// Some cells of the first rows, from a second reading. A pipe has none.
    pub fn first_rows<const N: usize>(&self, columns: [Column; N], most: usize) -> Vec<[String; N]> {
        let rows = self.source.can_be_read_again().then(|| Rows::open(&self.source, self.keys).ok());
        let Some(mut rows) = rows.flatten() else { return Vec::new() };
        let next = || {
            let cells = |rows: &Rows| columns.map(|at| at.map_or("", |at| rows.field(at)).to_owned());
            rows.advance().ok()?.then(|| cells(&rows))
        };
        std::iter::from_fn(next).take(most).collect()
    }

    /// Those that may matter, and that no reader has asked for.
    pub fn unread_columns(&self) -> impl Iterator<Item = usize> {
        self.unread.keys().copied()
    }

    pub fn text(&self, column: Column) -> Option<&str> {
        Some(self.rows.field(column?)).filter(|text| !is_blank(text))
    }

    /// A word such as `NA`, which [`Self::text`] takes for an empty cell.
    pub fn word_for_blank(&self, column: Column) -> Option<&str> {
        Some(self.rows.field(column?)).filter(|text| !text.is_empty() && is_blank(text))
    }

    pub fn id(&self, column: Column) -> Option<&str> {
        self.text(column).map(plain_id)
    }

    /// An id that names the row. Bytes that could not be decoded would make different ids alike.
    pub fn required_id(&self, column: Column) -> Result<&str> {
        let id = self.id(column).ok_or_else(|| self.empty(column))?;
        if !id.is_ascii() && id.contains(char::REPLACEMENT_CHARACTER) {
            return Err(self.wrong(column, "save the file as UTF-8, which a spreadsheet calls CSV UTF-8"));
        }
        Ok(id)
    }

    pub fn number_in(&self, column: Column) -> Result<Option<f64>> {
        self.parse(column, self.text(column))
    }

    /// A number for the totals of a draft, from a column that nobody has taken, and which may hold anything.
    pub fn glimpse(&self, column: usize) -> Option<f64> {
        let Number { with_point, with_comma } = Number::read(self.text(Some(column))?);
        if self.rows.separator == b';' { with_comma.or(with_point) } else { with_point.or(with_comma) }
    }

    pub fn line(&self) -> u64 {
        self.rows.line()
    }

    fn parse(&self, column: Column, text: Option<&str>) -> Result<Option<f64>> {
        let (Some(at), Some(text)) = (column, text) else { return Ok(None) };
        let number = match Number::read(text) {
            Number { with_point: Some(one), with_comma: Some(other) } if one != other => {
                match self.marks[at].get_or_init(|| self.find_mark(at)).or(self.stated_mark) {
                    Some(DecimalMark::Point) => Some(one),
                    Some(DecimalMark::Comma) => Some(other),
                    None => {
                        let problem = format!(
                            "{} is `{text}`, which may be {one} or {other}, and no other number shows the \
                             decimal mark",
                            self.heading(column)
                        );
                        let fix = "save it with no mark between thousands, and with more or fewer than three \
                                   decimals. An import also takes --decimal-mark point or comma";
                        return Err(self.error(problem, fix));
                    }
                }
            }
            Number { with_point, with_comma } => with_point.or(with_comma),
        };
        let number = number.ok_or_else(|| self.wrong(column, "write a number such as 12.5, under 1e15"))?;
        self.rows.headings[at].has_figures.update(|has| has || number != 0.0);
        Ok(Some(number * self.multiple(column)))
    }

    /// A number that is not negative.
    pub fn amount_in(&self, column: Column) -> Result<Option<f64>> {
        self.not_negative(column, self.number_in(column)?)
    }

    fn not_negative(&self, column: Column, number: Option<f64>) -> Result<Option<f64>> {
        match number {
            Some(number) if number < 0.0 => Err(self.wrong(column, "write 0 or more")),
            number => Ok(number),
        }
    }

    pub fn flag_in(&self, column: Column) -> Result<Option<bool>> {
        match self.id(column).unwrap_or_default().to_lowercase().as_str() {
            "" | "nan" | "none" | "n/a" => Ok(None),
            "0" | "false" | "f" | "no" | "n" => Ok(Some(false)),
            "1" | "-1" | "true" | "t" | "yes" | "y" => Ok(Some(true)),
            _ => Err(self.wrong(column, "write true or false")),
        }
    }

    /// A time of day. A date may stand before it, if the whole table is of one date.
    pub fn time_in(&self, column: Column) -> Result<Option<Time>> {
        let Some((date, text)) = self.text(column).map(times::split_date) else { return Ok(None) };
        if date.is_some_and(|date| self.date.get_or_init(|| date.into()) != date) {
            return Err(self.wrong(column, "give the times of one day; write 25:30 for 01:30 on the next"));
        }
        let wrong = || self.wrong(column, "write a time such as 07:30 or 7:30 AM");
        parse_time_of_day(text).map(Some).ok_or_else(wrong)
    }

    pub fn empty(&self, column: Column) -> InputError {
        self.error(format!("{} is empty", self.heading(column)), "fill it in, or delete the row")
    }

    pub fn wrong(&self, column: Column, fix: impl ToString) -> InputError {
        self.error(format!("{} is `{}`", self.heading(column), self.text(column).unwrap_or_default()), fix)
    }

    /// Reads on in the survey, for as long as it takes to learn whether `1.200` is a thousand times `1,200`.
    fn find_mark(&self, column: usize) -> Option<DecimalMark> {
        let (rows, evidence) = &mut *self.survey.borrow_mut();
        if evidence.is_empty() {
            evidence.resize(self.marks.len(), Evidence::default());
            *rows =
                self.source.can_be_read_again().then(|| Rows::open(&self.source, self.keys).ok()).flatten();
        }
        let asked_for = Vec::from_iter((0..evidence.len()).filter(|at| !self.unread.contains_key(at)));
        while let Some(rows) = rows.as_mut().filter(|_| !evidence[column].is_proof())
            && rows.advance().unwrap_or(false)
        {
            asked_for.iter().for_each(|&at| evidence[at].add(rows.field(at)));
        }
        Evidence::weigh(evidence, column, self.rows.separator)
    }
}

impl Located for Table {
    fn place(&self) -> Place {
        self.rows.place()
    }
}

/// Data frames write whole numbers as `7.0` in any column with gaps, so that is the id `7`.
pub fn plain_id(text: &str) -> &str {
    let whole = text.strip_suffix('0').and_then(|text| text.trim_end_matches('0').strip_suffix(['.', ',']));
    whole.filter(|whole| text.len() - whole.len() != 4 && whole.parse::<i64>().is_ok()).unwrap_or(text)
}

fn is_blank(text: &str) -> bool {
    ["", "null", "(null)", "na", "<na>"].iter().any(|blank| text.eq_ignore_ascii_case(blank))
}

/// Whether a field says more than that there is no such thing, as a toll of 0 does.
pub fn says_something(text: &str) -> bool {
    let denies = ["none", "no", "false", "nan", "unknown"].iter().any(|word| text.eq_ignore_ascii_case(word));
    !(is_blank(text) || denies || text.parse() == Ok(0.0))
}
