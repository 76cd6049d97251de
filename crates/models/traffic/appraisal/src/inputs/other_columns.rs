//! Columns that are not read, but which show that a table's rows must not be added up.

use std::collections::HashMap;

use tidewarp_import::reading::{lists, words_of};
use tidewarp_import::{InputError, Located, Table};

pub fn refuse_a_total(row: &Table) -> Result<(), InputError> {
    let is_a_total = |&at: &usize| {
        let words = words_of(row.text(Some(at)).unwrap_or_default());
        let says_total = |word: &String| ["total", "totals", "subtotal", "sum"].contains(&word.as_str());
        words.len() < 4
            && words.first().into_iter().chain(words.last()).any(says_total)
            && words != ["lump", "sum"]
    };
    row.unread_columns().find(is_a_total).map_or(Ok(()), |at| {
        Err(row.wrong(
            Some(at),
            "delete this total, since rows are added up; or if it is none, call it otherwise",
        ))
    })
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
                || words_of(&text(at)).first().is_some_and(|word| lists("levels of an estimate", word));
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
