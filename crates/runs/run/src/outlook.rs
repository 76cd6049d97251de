//! How far a command of many runs has come, for its terminal and its live page.

use std::fmt;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use serde::Serialize;

/// A command has one terminal, on which all its runs show this.
static SHOWN: Mutex<Shown> = Mutex::new(Shown { outlook: None, run: None });

/// What a command can tell of its progress.
#[derive(Clone, Default, Serialize)]
pub struct Outlook {
    /// Such as `iteration 3`.
    pub stage: String,
    /// What it is judged by, each after its name.
    pub figures: Vec<(&'static str, String)>,
    /// When it is likely to end.
    #[serde(rename = "seconds_left", serialize_with = "seconds_left")]
    pub end: Option<Instant>,
}

#[derive(Clone, Serialize)]
pub struct Shown {
    pub outlook: Option<Outlook>,
    /// The name and the id of the run that began last.
    pub run: Option<[String; 2]>,
}

impl Outlook {
    /// Shows it with every run from now on.
    pub fn show(self) {
        shown().outlook = Some(self);
    }

    /// No more exactly than a forecast deserves. Nothing, if that has been overrun.
    pub fn time_left(&self) -> Option<String> {
        Some(match left(self.end)?.as_secs() {
            seconds @ ..55 => format!("about {} s left", (seconds + 1).next_multiple_of(5)),
            seconds @ ..5400 => format!("about {} min left", (seconds + 30) / 60),
            seconds => format!("about {:.1} h left", seconds as f64 / 3600.0),
        })
    }
}

impl fmt::Display for Outlook {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let figures = self.figures.iter().map(|(name, value)| format!("{name} {value}"));
        out.write_str(&self.stage)?;
        figures.chain(self.time_left()).try_for_each(|text| write!(out, ", {text}"))
    }
}

pub fn shown() -> MutexGuard<'static, Shown> {
    SHOWN.lock().unwrap_or_else(PoisonError::into_inner)
}

fn left(end: Option<Instant>) -> Option<Duration> {
    end?.checked_duration_since(Instant::now())
}

fn seconds_left<S: serde::Serializer>(end: &Option<Instant>, out: S) -> Result<S::Ok, S::Error> {
    left(*end).map(|time| time.as_secs()).serialize(out)
}
