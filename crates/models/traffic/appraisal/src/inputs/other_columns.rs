//! Columns that are not read, but which show that a table's rows must not be added up.

use std::collections::HashMap;

use tidewarp_import::reading::{lists, words_of};
use tidewarp_import::{InputError, Located, Table};

fn says_total(word: &str) -> bool {
    ["total", "totals", "subtotal"].contains(&word)
}

/// As in `Total project capital cost`, but also in `Total rebuilding of the deck`.
pub fn may_be_a_total(row: &Table) -> bool {
    row.unread_columns()
        .flat_map(|at| words_of(row.text(Some(at)).unwrap_or_default()))
        .any(|word| says_total(&word))
}

pub fn refuse_a_total(row: &Table) -> Result<(), InputError> {
    let is_a_total = |&at: &usize| {
        let words = words_of(row.text(Some(at)).unwrap_or_default());
        words.len() < 4
            && (words.first().is_some_and(|word| word == "sum")
                || words.first().into_iter().chain(words.last()).any(|word| says_total(word)))
    };
    row.unread_columns().find(is_a_total).map_or(Ok(()), |at| {
        Err(row.wrong(
            Some(at),
            "delete this total, since rows are added up; or if it is none, call it otherwise",
        ))
    })
}

/// Such as `High` or `Best case`, and not `High Street`.
fn names_a_level(words: &[String]) -> bool {
    let is_plain = |word: &String| {
        lists("estimates", word) || ["cost", "costs", "forecast", "bound", "most"].contains(&word.as_str())
    };
    let mut telling = words.iter().filter(|word| !is_plain(word)).peekable();
    telling.peek().is_some() && telling.all(|word| lists("levels of an estimate", word))
}

/// The rows so far: by a column and all that the others say, what that one said.
#[derive(Default)]
pub struct Estimates(HashMap<(usize, Vec<String>), String>);

impl Estimates {
    /// Refuses a row that differs from another only in being the high estimate, or for another scenario.
    pub fn add(&mut self, row: &Table, subject: [&str; 2]) -> Result<(), InputError> {
        let text = |at| row.text(Some(at)).unwrap_or_default().to_owned();
        for at in row.unread_columns() {
            let is_a_case = words_of(row.label(at)).iter().any(|word| lists("estimates", word))
                || names_a_level(&words_of(&text(at)));
            let others =
                row.unread_columns().filter(|&other| other != at && row.glimpse(other).is_none()).map(text);
            let key = (at, subject.into_iter().map(String::from).chain(others).collect());
            if let Some(other) =
                is_a_case.then(|| self.0.insert(key, text(at))).flatten().filter(|it| *it != text(at))
            {
                let problem = format!(
                    "by `{}`, this row is `{}` and another for the same year is `{other}`",
                    row.label(at),
                    text(at)
                );
                return Err(row.error(
                    problem,
                    "keep the rows of one estimate; or if they are parts of the cost, delete that column",
                ));
            }
        }
        Ok(())
    }
}
