//! The errors that stop an import, each with its place and its fix.

use std::fmt;
use std::path::{Path, PathBuf};

/// No real coordinate, length or capacity comes near this, and single precision holds it with room to spare.
const LARGEST_NUMBER: f64 = 1e15;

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
        InputError { place: self, problem: problem.to_string(), fix: fix.to_string() }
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
}

impl fmt::Display for InputError {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "{}: {}\n  fix: {}", self.place, self.problem, self.fix)
    }
}

impl std::error::Error for InputError {}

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
