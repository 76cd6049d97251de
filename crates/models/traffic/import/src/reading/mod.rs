//! How a table is read: one role for each column, and for each label of a mode, class, period or lane.
//!
//! A role is what the user states, or else what the files' own definitions say, or else what the dictionary says.
//! If none of them settles a name that would change the trips or counts, the table is refused with a draft of the
//! statement. `journal/stated-readings.md` has the reasons.

mod dictionary;
mod headings;
mod scope;
mod statement;
mod sums;

pub use dictionary::{Meaning, Name, is_told_from_cars, lists, names, words_of};
pub use headings::{Headings, Sense, Title};
pub use scope::{Hours, Scope, claims};
use statement::ROLES;
pub use statement::{Role, Roles, Statement, Vehicles, position_of, quoted};
pub use sums::{Claim, Sums};

use crate::formats::table::Table;
use crate::problem::{Errors, Place, Result};

/// Of more labels than this, such as times or the ids of lanes, only those are listed that are not simply loaded.
const MOST_PLAIN_LABELS: usize = 24;

/// A column or a label.
#[derive(Clone, Debug)]
pub struct Entry {
    /// As the file spells it.
    pub name: String,
    pub role: Role,
    pub is_stated: bool,
    /// Of its figures, as the file has them.
    pub total: Option<f64>,
    /// What a total has in the rows where its parts have nothing.
    pub rest: f64,
    /// Why its role is only a suggestion, and where the file first has it.
    pub doubt: Option<String>,
    pub place: Place,
}

impl Entry {
    pub fn new(name: &str, role: Role, place: Place) -> Self {
        Self { name: name.into(), role, is_stated: false, total: None, rest: 0.0, doubt: None, place }
    }

    /// Its line in a statement.
    fn line(&self) -> String {
        let total = self.total.map(|total| format!("{} in all", (total * 100.0).round() / 100.0));
        let remarks =
            Vec::from_iter(total.into_iter().chain(self.doubt.as_ref().map(|_| "CHECK THIS".into())));
        let comment = if remarks.is_empty() { String::new() } else { format!("  # {}", remarks.join(". ")) };
        format!("{} = {}{comment}", quoted(&self.name), self.role)
    }

    fn in_words(&self) -> String {
        let what = match &self.role {
            Role::Key(key) => key.clone(),
            Role::NotDriven => "not driven".into(),
            Role::Ignored => "ignored".into(),
            Role::Vehicles(Vehicles { total_of, .. }) if !total_of.is_empty() => {
                let rest =
                    format!(", but for {} that count as vehicles since those have none", self.rest.round());
                format!(
                    "the total of `{}`, which is passed over{}",
                    total_of.join("` + `"),
                    if self.rest > 0.0 { &rest } else { "" }
                )
            }
            Role::Vehicles(Vehicles { class, period, persons_per_vehicle, .. }) => String::from_iter([
                persons_per_vehicle
                    .map_or("vehicles".into(), |persons| format!("persons, {persons} to a vehicle")),
                class.as_ref().map(|class| format!(" of the class {class}")).unwrap_or_default(),
                period.as_ref().map(|period| format!(" in {period}")).unwrap_or_default(),
            ]),
        };
        let total = self.total.map(|total| format!(" ({})", (total * 100.0).round() / 100.0));
        format!("`{}`{} as {what}", self.name, total.unwrap_or_default())
    }
}

#[derive(Clone, Debug, Default)]
pub struct Reading {
    pub columns: Vec<Entry>,
    /// Each with the heading of its column.
    pub labels: Vec<(String, Vec<Entry>)>,
}

impl Reading {
    /// An entry for each column, which is ignored unless the user states otherwise. Columns that are stated to be one
    /// of `keys` will be found under that name, and other stated ones under none. The dictionary's list for a key has
    /// `prefix` before it.
    pub fn of_columns(table: &mut Table, statement: &Statement, keys: &[&str], prefix: &str) -> Result<Self> {
        let (headings, mut columns) = (table.unique_labels(), Vec::<Entry>::new());
        for (at, stated) in statement.place_among(&statement.columns, &headings)?.into_iter().enumerate() {
            match &stated {
                Some(Role::Key(key)) if !keys.contains(&key.as_str()) => {
                    let fix = format!("{ROLES}, and a column's may be one of {keys:?}");
                    return Err(statement.error(format!("`{}` has the role `{key}`", headings[at]), fix));
                }
                Some(role @ Role::Key(key)) if columns.iter().any(|other| other.role == *role) => {
                    return Err(
                        statement.error(format!("two columns are stated as {key}"), "ignore one of them")
                    );
                }
                Some(Role::Key(key)) => table.state(at, Some((key, names(&format!("{prefix}{key}"))))),
                Some(_) => table.state(at, None),
                None => {}
            }
            let entry =
                Entry::new(&headings[at], stated.clone().unwrap_or(Role::Ignored), table.heading_place());
            columns.push(Entry { is_stated: stated.is_some(), ..entry });
        }
        Ok(Self { columns, labels: Vec::new() })
    }

    /// Those that are ignored and have no figures say nothing that a reader needs.
    fn telling_columns(&self) -> impl Iterator<Item = &Entry> {
        self.columns
            .iter()
            .filter(|it| it.role != Role::Ignored || it.is_stated || it.total.is_some() || it.doubt.is_some())
    }

    fn telling_labels(labels: &[Entry]) -> impl Iterator<Item = &Entry> {
        let is_listed = |it: &Entry| it.total.is_some() && labels.len() <= MOST_PLAIN_LABELS;
        labels.iter().filter(move |it| {
            it.role != Role::VEHICLES || it.is_stated || it.doubt.is_some() || is_listed(it)
        })
    }

    /// A line for the keys, and one for each other column and label.
    pub fn in_words(&self, file: &str) -> Vec<String> {
        let (keys, others): (Vec<_>, Vec<_>) =
            self.telling_columns().partition(|it| matches!(it.role, Role::Key(_)));
        let keys = (!keys.is_empty()).then(|| Vec::from_iter(keys.iter().map(|it| it.in_words())).join(", "));
        let labels = self.labels.iter().flat_map(|(column, labels)| {
            Self::telling_labels(labels).map(move |label| format!("under `{column}`, {}", label.in_words()))
        });
        let lines = keys.into_iter().chain(others.iter().map(|it| it.in_words())).chain(labels);
        lines.map(|line| format!("in {file}, {line}")).collect()
    }

    /// As it would be stated below a `[[table]]`.
    pub fn statement(&self) -> String {
        let section = |title: String, lines: Vec<String>| {
            if lines.is_empty() { String::new() } else { format!("[table.{title}]\n{}\n", lines.join("\n")) }
        };
        let labels = self.labels.iter().map(|(column, labels)| {
            section(
                format!("labels.{}", quoted(column)),
                Self::telling_labels(labels).map(Entry::line).collect(),
            )
        });
        section("columns".into(), self.telling_columns().map(Entry::line).collect())
            + &String::from_iter(labels)
    }

    /// Refuses the table if any role is in doubt. `draft` says where the statement goes, and completes it.
    pub fn settle(&self, draft: impl Fn(String) -> (String, String)) -> Result<()> {
        let entries = self.columns.iter().chain(self.labels.iter().flat_map(|(_, labels)| labels));
        let doubts = Vec::from_iter(entries.filter_map(|it| Some((&it.place, it.doubt.as_ref()?))));
        if doubts.is_empty() {
            return Ok(());
        }
        let ((advice, draft), mut errors) = (draft(self.statement()), Errors::default());
        let fix = format!("{advice}. Check its marked lines first: {ROLES}\n\n{draft}");
        doubts.into_iter().for_each(|(place, doubt)| errors.push(place.clone().error(doubt, &fix)));
        errors.finish()
    }
}
