//! Where a table lies in its file: the separator, the heading, and the rows that hold no data.

use std::cell::Cell;
use std::io::{Chain, Cursor, Read};

use csv::{Reader, ReaderBuilder, StringRecord};

use super::stated_units::{StatedUnit, is_a_plural};
use crate::formats::input::{Input, Source};
use crate::problem::{Located, Place, Result};

/// The last of those that fit equally well is taken.
const SEPARATORS: [u8; 4] = *b"|\t;,";
/// Any number of these is one separator, in a file that has no other.
const SPACE: u8 = b' ';
/// The heading is sought among so many lines.
const MOST_TITLE_LINES: usize = 50;
/// A spreadsheet's heading may be wrapped onto so many lines, in all its cells together.
const MOST_HEADING_LINES: usize = 40;
/// More than any matrix has zones. Each column takes memory, however short it is in the file.
const MOST_COLUMNS: usize = 1 << 16;
/// Any more in brackets is a shape or a remark.
const LONGEST_UNIT: usize = 200;
const TOTALS: [&str; 6] = ["total", "totals", "grand total", "grand_total", "subtotal", "sum"];

pub struct Heading {
    pub label: String,
    pub name: String,
    pub unit: Option<StatedUnit>,
    /// Whether a number other than 0 has been read from its column.
    pub has_figures: Cell<bool>,
}

impl Heading {
    pub fn new(label: &str) -> Self {
        let label = on_one_line(label);
        let lower = label.to_lowercase();
        let (name, unit) =
            lower.split_once(['(', '[']).unwrap_or((&lower, if names_a_flow(&lower) { "/h" } else { "" }));
        let words = name.split(|c: char| !c.is_alphanumeric() && c != '+').filter(|word| !word.is_empty());
        let unit =
            StatedUnit::new(&unit[..unit.floor_char_boundary(LONGEST_UNIT)]).filter(|_| !is_a_plural(&lower));
        Self { label, name: Vec::from_iter(words).join("_"), unit, has_figures: false.into() }
    }
}

/// Such as `car_vph` or `trips_per_hour`.
fn names_a_flow(heading: &str) -> bool {
    matches!(
        Vec::from_iter(heading.split([' ', '_']))[..],
        [.., "vph"]
            | [
                ..,
                "trips" | "vehicles" | "veh" | "cars" | "trucks" | "flow" | "volume",
                "per",
                "hour" | "hr"
            ]
    )
}

fn on_one_line(text: &str) -> String {
    Vec::from_iter(text.trim().split(['\r', '\n']).map(str::trim).filter(|it| !it.is_empty())).join(" ")
}

/// `FromNodeID` is `from_node_id`.
pub fn same_name(one: &str, other: &str) -> bool {
    one.bytes().filter(|&byte| byte != b'_').eq(other.bytes().filter(|&byte| byte != b'_'))
}

pub fn is_total(text: &str) -> bool {
    let text = text.trim_end_matches(':');
    TOTALS.iter().any(|word| text.eq_ignore_ascii_case(word))
}

pub struct Rows {
    pub headings: Vec<Heading>,
    pub heading_line: u64,
    /// The text above the heading, on one line.
    pub title: String,
    /// The cells of the line just above the heading.
    pub upper_labels: Vec<String>,
    pub separator: u8,
    /// The first heading was added, since the file has none above the ids of a matrix's rows.
    pub lacks_corner: bool,
    /// The column that names the rows, or else the first.
    key: usize,
    has_key: bool,
    /// The lines that were looked at in search of the heading, and then the rest.
    reader: Reader<Chain<Cursor<String>, Input>>,
    /// Where each of the former ends.
    line_ends: Vec<u64>,
    row: StringRecord,
    /// The fields of every row, once the first has been read. Some programs end all but the heading with a separator.
    width: Option<usize>,
    /// The rows so far that add up others, each with its line.
    pub totals: Vec<(u64, StringRecord)>,
}

impl Rows {
    pub fn open(source: &Source, keys: &[&str]) -> Result<Self> {
        let (mut input, mut lines) = (source.open()?.with_fields(), Vec::new());
        let key_in = |headings: &[Heading]| {
            // A lettered zone's row of a matrix is no heading.
            let has_numbers = headings.iter().any(|heading| heading.label.parse::<f64>().is_ok());
            keys.iter()
                .filter(|key| key.len() > 1 || !has_numbers)
                .find_map(|key| headings.iter().position(|heading| same_name(&heading.name, key)))
        };
        while lines.len() < MOST_TITLE_LINES && input.advance()? {
            lines.push(input.take_line());
        }
        // A title may hold a key too, but has fewer fields. With no key, the heading is the first of the fullest
        // rows. The first field does not count, since a matrix leaves its corner empty.
        let fit = |&(line, separator): &(usize, u8)| {
            let (headings, _) = headings_of(&lines[line..], separator);
            (key_in(&headings).is_some(), headings.iter().skip(1).filter(|it| !it.label.is_empty()).count())
        };
        let layouts = (0..lines.len()).rev().flat_map(|line| SEPARATORS.map(|separator| (line, separator)));
        let best = layouts.max_by_key(fit);
        let spaced = || spaced_headings(&lines).rev().map(|line| (line, SPACE)).max_by_key(fit);
        let Some((line, separator)) = best.filter(|best| fit(best).0).or_else(spaced).or(best) else {
            return Err(input.error("the file is empty", "export or copy it again"));
        };
        let chosen = split(&lines[line], separator);
        let is_a_number = |field: &Heading| field.label.parse::<f64>().is_ok();
        let heads_rows = |&above: &usize| {
            let (fields, row) = (split(&lines[above], separator), next_row(&lines[above..line], separator));
            let is_repeated =
                |own: &&Heading| !own.name.is_empty() && chosen.iter().any(|it| it.name == own.name);
            key_in(&fields).is_some()
                && fields.iter().filter(is_repeated).count() > 1
                && row.iter().any(is_a_number)
        };
        if let Some(above) = (0..line).find(heads_rows) {
            let problem =
                format!("there is one heading here, and another with more columns on line {}", line + 1);
            return Err(Place::line(source.path(), above as u64 + 1)
                .error(problem, "give all the rows one heading, with the same columns"));
        }
        let end = line + lines_of_row(&lines[line..], separator);
        let ((headings, lacks_corner), below) = (headings_of(&lines[line..], separator), &lines[end..]);
        if headings.len() > MOST_COLUMNS {
            let problem = format!("the heading has more than {MOST_COLUMNS} columns");
            return Err(Place::line(source.path(), line as u64 + 1)
                .error(problem, "delete those that are not needed"));
        }
        let line_ends = below.iter().scan(0, |end, line| {
            *end += line.len() as u64;
            Some(*end)
        });
        let title = lines[..line].iter().flat_map(|line| split(line, separator)).map(|it| it.label);
        Ok(Self {
            title: Vec::from_iter(title.filter(|text| !text.is_empty())).join(" "),
            upper_labels: lines[..line]
                .last()
                .into_iter()
                .flat_map(|line| split(line, separator))
                .map(|it| it.label)
                .collect(),
            key: key_in(&headings).unwrap_or(0),
            has_key: key_in(&headings).is_some(),
            headings,
            heading_line: end as u64,
            separator,
            lacks_corner,
            line_ends: line_ends.collect(),
            reader: builder(separator).from_reader(Cursor::new(below.concat()).chain(input)),
            row: StringRecord::new(),
            width: None,
            totals: Vec::new(),
        })
    }

    /// Moves to the next row of data, and says whether there was one.
    pub fn advance(&mut self) -> Result<bool> {
        while self.reader.read_record(&mut self.row).map_err(|error| self.input().unreadable(error))? {
            self.reader.get_mut().get_mut().1.release();
            if self.separator == SPACE {
                self.row = self.row.iter().filter(|field| !field.is_empty()).collect();
            }
            if self.width.is_none() && self.gives_units() {
                for (heading, unit) in self.headings.iter_mut().zip(&self.row) {
                    heading.unit = Heading::new(&format!("({unit}")).unit.or(heading.unit.take());
                }
            } else if self.is_a_total() {
                self.totals.push((self.line(), self.row.clone()));
            } else if self.holds_data() {
                let named = self.headings.iter().rposition(|it| !it.label.is_empty()).map_or(0, |at| at + 1);
                let width = || {
                    let ends_blank =
                        (self.headings.len()..self.row.len()).all(|at| self.field(at).is_empty());
                    if self.row.len() >= named && ends_blank { self.row.len() } else { self.headings.len() }
                };
                self.width = Some(self.width.unwrap_or_else(width));
                return Ok(true);
            }
        }
        Ok(false)
    }

    pub fn field(&self, column: usize) -> &str {
        match self.row.get(column).unwrap_or_default() {
            // Nearly every field, and several times for each.
            text if [text.bytes().next(), text.bytes().next_back()]
                .iter()
                .flatten()
                .all(u8::is_ascii_graphic) =>
            {
                text
            }
            text => text.trim_matches(|c: char| c.is_whitespace() || c == '\0'),
        }
    }

    pub fn check_width(&self) -> Result<()> {
        let (fields, headings) = (self.row.len(), self.headings.len());
        let problem = match self.width {
            Some(width) if width == fields => return Ok(()),
            Some(width) if width != headings => {
                format!("this row has {fields} fields, and the first has {width}")
            }
            _ => format!("this row has {fields} fields, and the heading has {headings}"),
        };
        let fix = match fields {
            1 => "give every row one field for each column, or begin a remark with #",
            _ => "give every row one field for each column, and put text with commas in double quotes",
        };
        Err(self.error(problem, fix))
    }

    pub fn line(&self) -> u64 {
        let end = self.reader.position().byte();
        match self.line_ends.last() {
            Some(&last) if end <= last => {
                self.heading_line + 1 + self.line_ends.partition_point(|&it| it < end) as u64
            }
            _ => self.input().line(),
        }
    }

    fn input(&self) -> &Input {
        self.reader.get_ref().get_ref().1
    }

    /// Such a row has no numbers, and nothing for the first column or that which names the rows.
    fn gives_units(&self) -> bool {
        let is_no_name =
            |text: &str| text.trim_matches([')', ']', ' ', '-']).is_empty() || text.starts_with(['(', '[']);
        self.has_key
            && is_no_name(self.field(self.key))
            && (is_no_name(self.field(0)) || self.field(0).to_lowercase().contains("unit"))
            && !self.row.as_slice().contains(|c: char| c.is_ascii_digit())
    }

    fn is_a_total(&self) -> bool {
        let Some(first) = (0..self.row.len()).find(|&at| !self.field(at).is_empty()) else { return false };
        let key = self.field(self.key);
        let is_name = || !key.is_empty() && self.headings.get(first).is_some_and(|it| it.name == "name");
        is_total(key) || (is_total(self.field(first)) && !is_name())
    }

    fn holds_data(&self) -> bool {
        let mut filled = (0..self.row.len()).filter(|&at| !self.field(at).is_empty());
        let Some(first) = filled.next() else { return false };
        let start = self.field(first);
        let is_comment = (start.starts_with('#') || start.starts_with("```"))
            && (self.separator == SPACE || filled.next().is_none());
        let is_label =
            |label: &str, text: &str| label == text || text.contains('\n') && label == on_one_line(text);
        !(is_comment || self.headings.iter().enumerate().all(|(at, it)| is_label(&it.label, self.field(at))))
    }
}

impl Located for Rows {
    fn place(&self) -> Place {
        Place { line: Some(self.line()), ..self.input().place() }
    }
}

fn builder(separator: u8) -> ReaderBuilder {
    let mut builder = ReaderBuilder::new();
    builder.has_headers(false).flexible(true).delimiter(separator);
    builder
}

/// How many lines the first row has, since a quoted field may hold line breaks.
fn lines_of_row(lines: &[String], separator: u8) -> usize {
    let mut quotes = 0;
    let closes = |line: &String| {
        quotes += line.matches('"').count();
        quotes % 2 == 0
    };
    let count = lines.iter().take(MOST_HEADING_LINES).position(closes).map_or(1, |last| last + 1);
    let is_one_row =
        || builder(separator).from_reader(lines[..count].concat().as_bytes()).records().count() == 1;
    if count > 1 && is_one_row() { count } else { 1 }
}

/// The fields of the row below the first.
fn next_row(lines: &[String], separator: u8) -> Vec<Heading> {
    let next = lines[lines_of_row(lines, separator)..]
        .iter()
        .find(|line| !line.trim().is_empty() && !line.starts_with('#'));
    next.map(|line| split(line, separator)).unwrap_or_default()
}

/// Those of the first line, and whether a corner was added: R writes a matrix with only the columns' ids above it.
fn headings_of(lines: &[String], separator: u8) -> (Vec<Heading>, bool) {
    let first = lines[..lines_of_row(lines, separator)].concat();
    let (mut headings, row) = (split(&first, separator), next_row(lines, separator));
    let lacks_corner = headings.len() > 1
        && row.len() == headings.len() + 1
        && headings.iter().all(|heading| !heading.label.is_empty())
        && match headings.iter().position(|heading| heading.label == row[0].label) {
            Some(0) => true,
            // Otherwise it has a corner, and the row ends with a separator.
            Some(_) => !row[headings.len()].label.is_empty(),
            None => false,
        };
    if lacks_corner {
        headings.insert(0, Heading::new(""));
    }
    (headings, lacks_corner)
}

/// The lines that could head columns with spaces between them. Only a title and comments may have another separator.
fn spaced_headings(lines: &[String]) -> impl DoubleEndedIterator<Item = usize> {
    let has_another = |line: &&String| !line.starts_with('#') && line.contains(SEPARATORS.map(char::from));
    let is_spaced = lines.iter().filter(has_another).count() < 2;
    (0..lines.len()).filter(move |_| is_spaced).filter(|&line| {
        let row = next_row(&lines[line..], SPACE);
        row.len() > 1
            && row.len() == headings_of(&lines[line..], SPACE).0.len()
            && row.iter().any(|field| field.label.starts_with(|c: char| c.is_ascii_digit()))
    })
}

fn split(line: &str, separator: u8) -> Vec<Heading> {
    let is_field = |field: &&str| separator != SPACE || !field.trim().is_empty();
    if !line.contains('"') {
        return line
            .split(char::from(separator))
            .filter(is_field)
            .take(MOST_COLUMNS + 1)
            .map(Heading::new)
            .collect();
    }
    let row = builder(separator).from_reader(line.as_bytes()).records().flatten().next();
    row.iter().flatten().filter(is_field).take(MOST_COLUMNS + 1).map(Heading::new).collect()
}
