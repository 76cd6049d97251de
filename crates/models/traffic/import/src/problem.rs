//! The errors that stop an import, each with its place and its fix.

use std::fmt;
use std::path::{Path, PathBuf};

/// No real coordinate, length or capacity comes near this, and single precision holds it with room to spare.
pub const LARGEST_NUMBER: f64 = 1e15;

/// Beyond so many errors, the rest are only counted.
const MOST_LISTED: usize = 40;

pub type Result<T> = std::result::Result<T, InputError>;

/// A file or folder, and a line of it if one is to blame.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Place {
    pub path: PathBuf,
    pub line: Option<u64>,
}

impl Place {
    pub fn whole(path: &Path) -> Self {
        Self { path: path.into(), line: None }
    }

    pub fn line(path: &Path, line: u64) -> Self {
        Self { path: path.into(), line: Some(line) }
    }

    pub fn error(self, problem: impl ToString, fix: impl ToString) -> InputError {
        InputError {
            place: self,
            problem: problem.to_string(),
            fix: fix.to_string(),
            others: Errors::default(),
        }
    }
}

impl fmt::Display for Place {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "{}", self.path.display())?;
        self.line.map_or(Ok(()), |line| write!(out, ":{line}"))
    }
}

/// Input that cannot be imported.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct InputError {
    pub place: Place,
    pub problem: String,
    pub fix: String,
    /// What else is wrong with the same file.
    pub others: Errors,
}

impl fmt::Display for InputError {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let all = Vec::from_iter(std::iter::once(self).chain(&self.others.listed));
        let mut lines = Vec::new();
        for alike in all.chunk_by(|one, other| one.fix == other.fix) {
            lines.extend(alike.iter().map(|error| format!("{}: {}", error.place, error.problem)));
            lines.push(format!("  fix: {}", alike[0].fix));
        }
        lines.extend((self.others.unlisted > 0).then(|| format!("and {} more", self.others.unlisted)));
        write!(out, "{}", lines.join("\n"))
    }
}

impl std::error::Error for InputError {}

/// Errors that are gathered, so that a file can be mended in one go.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Errors {
    listed: Vec<InputError>,
    unlisted: u32,
}

impl Errors {
    pub fn push(&mut self, mut error: InputError) {
        let others = std::mem::take(&mut error.others);
        self.unlisted = self.unlisted.saturating_add(others.unlisted);
        for error in std::iter::once(error).chain(others.listed) {
            if self.listed.len() < MOST_LISTED {
                self.listed.push(error);
            } else {
                self.unlisted = self.unlisted.saturating_add(1);
            }
        }
    }

    pub fn keep<T>(&mut self, result: Result<T>) -> Option<T> {
        result.map_err(|error| self.push(error)).ok()
    }

    pub fn finish(mut self) -> Result<()> {
        if self.listed.is_empty() {
            return Ok(());
        }
        // A fix of several lines is a draft to paste, so it comes last.
        self.listed
            .sort_by_key(|error| (error.fix.contains('\n'), error.place.path.clone(), error.place.line));
        let first = self.listed.remove(0);
        Err(InputError { others: self, ..first })
    }
}

/// Something that is being read, and knows how far it has come.
pub trait Located {
    fn place(&self) -> Place;

    fn error(&self, problem: impl ToString, fix: impl ToString) -> InputError {
        self.place().error(problem, fix)
    }

    fn number(&self, name: &str, text: &str) -> Result<f64> {
        let number = text.trim().parse().ok().filter(|number: &f64| number.abs() <= LARGEST_NUMBER);
        number.ok_or_else(|| {
            self.error(format!("{name} is `{text}`"), "write a number such as 12.5, under 1e15")
        })
    }

    /// A number that is not negative.
    fn amount(&self, name: &str, text: &str) -> Result<f64> {
        match self.number(name, text)? {
            number if number < 0.0 => Err(self.error(format!("{name} is {text}"), "write 0 or more")),
            number => Ok(number),
        }
    }
}

impl Located for Place {
    fn place(&self) -> Place {
        self.clone()
    }
}
