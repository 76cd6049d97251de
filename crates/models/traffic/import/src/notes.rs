//! What an import tells its user besides errors, so that no guess, repair or omission is silent.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use tidewarp_traffic::rules::Class;

use crate::caveats::{Caveats, Guess, Unit};
use crate::checks::Check;
use crate::demand::Period;
use crate::formats::demand_tables::DemandFile;
use crate::formats::table::{DecimalMark, Remainders};
use crate::listed_trips::ListedTrips;
use crate::problem::{InputError, Located, Place, Result};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Kind {
    /// The files leave it open, and the results depend on it.
    Guess,
    /// The files give it, it bears on traffic, and the model does without it.
    Unused,
    /// It casts no doubt on the results, so only the import says it.
    Remark,
}

#[derive(Debug, Default)]
pub struct Notes {
    accepted: Vec<Check>,
    remarks: Vec<String>,
    caveats: Caveats,
    tallies: Vec<Tally>,
    reasons_to_leave_out: BTreeSet<&'static str>,
    files_read: BTreeSet<PathBuf>,
    /// These two are for every table of the import.
    pub decimal_mark: Option<DecimalMark>,
    pub remainders: Remainders,
    pub reading: Readings,
}

/// What tables name and give no trips, which is not the same as to leave it out.
#[derive(Debug, Default)]
pub struct Zeros {
    pub classes: Vec<Class>,
    /// The name of a class, and a time in all or part of which it has none. `None` stands for any.
    pub periods: Vec<(Option<String>, Option<Period>)>,
    /// What each of the times in the last table's rows stands for.
    pub hours: std::collections::BTreeMap<String, Period>,
    /// Whether its rows are trips or moments, so that a time with no row may simply have no trips.
    pub are_left_out: bool,
}

/// How the tables of demand were read.
#[derive(Debug, Default)]
pub struct Readings {
    pub lines: Vec<String>,
    /// The same as a list of tables would state it.
    pub statement: String,
    /// The tables, with all that was stated or defined for them.
    pub files: Vec<DemandFile>,
    /// Whether any trips leave in the morning only because nothing says when.
    pub assumes_morning: bool,
    pub zeros: Zeros,
    /// The most trips that any table made of each sampled one.
    pub copies: f64,
    pub listed: ListedTrips,
}

#[derive(Debug)]
struct Tally {
    kind: Kind,
    what: &'static str,
    count: u64,
    first: Place,
}

impl Tally {
    fn text(&self) -> String {
        let first = Place { path: file_name(&self.first.path).into(), ..self.first };
        format!("{}: {} (such as {first})", self.what, self.count)
    }
}

impl Notes {
    pub fn new(accepted: &[Check]) -> Self {
        Self { accepted: accepted.into(), ..Self::default() }
    }

    /// A check has failed. That stops the import unless the user accepts it by name. No other option excuses it,
    /// since an option that was meant to cure it has evidently not done so.
    pub fn doubt(&mut self, check: Check, mut error: InputError) -> Result<()> {
        let name = format!("{check:?}").to_lowercase();
        if self.accepted.contains(&check) {
            self.guess(format!(
                "the files fail a check, and may be nonsense: {} (--accept {name})",
                error.problem
            ));
            return Ok(());
        }
        error.fix += &format!(
            ". If you are sure that the files mean this, --accept {name} takes them as they are, and every result \
             will warn of it"
        );
        Err(error)
    }

    pub fn remark(&mut self, text: impl ToString) {
        self.remarks.push(text.to_string());
    }

    pub fn guess(&mut self, text: impl ToString) {
        self.caveats.guesses.push(Guess { text: text.to_string(), unit: None });
    }

    /// A project in absolute units is refused until the user confirms such a guess.
    pub fn guess_unit(&mut self, unit: Unit, name: &str, text: impl ToString) {
        let text = format!("{} ({})", text.to_string(), unit.option());
        self.caveats.guesses.push(Guess { text, unit: Some((unit, name.into())) });
    }

    pub fn unused(&mut self, text: impl ToString) {
        self.caveats.unused.push(text.to_string());
    }

    /// Counts one more case of a quirk, and remembers where one was.
    pub fn tally(&mut self, kind: Kind, what: &'static str, at: &impl Located) {
        match self.tallies.iter_mut().find(|tally| tally.what == what) {
            Some(tally) => tally.count += 1,
            None => self.tallies.push(Tally { kind, what, count: 1, first: at.place() }),
        }
    }

    /// The same for a link that is left out of the network.
    pub fn leave_out(&mut self, kind: Kind, what: &'static str, at: &impl Located) {
        self.reasons_to_leave_out.insert(what);
        self.tally(kind, what, at);
    }

    /// For the end of a problem that missing links may have caused. A refused import prints no notes.
    pub fn links_left_out(&self) -> String {
        let own = self.tallies.iter().filter(|tally| self.reasons_to_leave_out.contains(tally.what));
        own.map(|tally| format!("; {}", tally.text())).collect()
    }

    /// The files of the folder that are never named here are listed as unused.
    pub fn mark_read(&mut self, file: &Path) {
        self.files_read.extend(file.canonicalize());
    }

    pub fn has_read(&self, file: &Path) -> bool {
        file.canonicalize().is_ok_and(|file| self.files_read.contains(&file))
    }

    /// The remarks, and the rest.
    pub fn finish(mut self) -> (Vec<String>, Caveats) {
        self.caveats.unused.splice(..0, self.remainders.take());
        for tally in std::mem::take(&mut self.tallies) {
            let text = tally.text();
            match tally.kind {
                Kind::Guess => self.guess(text),
                Kind::Unused => self.unused(text),
                Kind::Remark => self.remark(text),
            }
        }
        // A wrong unit does the most harm, so those come first.
        self.caveats.guesses.sort_by_key(|guess| guess.unit.is_none());
        (self.remarks, self.caveats)
    }
}

/// Notes are read far from the folder that was imported, so they name files without it.
pub fn file_name(path: &Path) -> String {
    path.file_name().unwrap_or_default().to_string_lossy().into()
}
