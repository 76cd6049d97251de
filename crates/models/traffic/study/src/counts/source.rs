//! A file of counts, and what its user states about it.

use std::collections::BTreeMap;
use std::num::NonZeroU16;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use serde::Deserialize;
use tidewarp::Folder;
use tidewarp_import::Place;
use tidewarp_import::reading::{Roles, Statement, quoted};

/// A study's report uses the files of these names in its folder.
const TABLE: &str = "counts.csv";
const STATEMENT: &str = "counts.toml";

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct List {
    table: [Entry; 1],
}

#[derive(Default, Deserialize)]
#[serde(deny_unknown_fields)]
struct Entry {
    file: PathBuf,
    period: Option<String>,
    minutes: Option<NonZeroU16>,
    per_minutes: Option<NonZeroU16>,
    #[serde(default)]
    columns: Roles,
    #[serde(default)]
    labels: BTreeMap<String, Roles>,
}

#[derive(Default)]
pub struct CountsFile {
    pub(super) path: PathBuf,
    pub(super) table: Vec<u8>,
    pub(super) statement: Statement,
    pub(super) times: Times,
    stated_text: Option<Vec<u8>>,
}

#[derive(Clone, Default)]
pub struct Times {
    /// That of the rows which give none, or [`Self::WHOLE_RUN`].
    pub period: Option<String>,
    /// How long the counts last, if the rows give only their starts.
    pub minutes: Option<u16>,
    /// The figures are rates, each for so long.
    pub per_minutes: Option<u16>,
}

impl Times {
    const WHOLE_RUN: &str = "run";

    /// Whether counts with no times are stated to be of all the trips, whenever those pass.
    pub fn are_whole_run(&self) -> bool {
        self.period.as_deref() == Some(Self::WHOLE_RUN)
    }
}

impl CountsFile {
    /// A table, or a TOML file that names one and states its meaning.
    pub fn open(path: &Path) -> Result<Self> {
        let read = |path: &Path| {
            std::fs::read(path).with_context(|| format!("{}: cannot read the counts", path.display()))
        };
        if path.extension().is_none_or(|ending| !ending.eq_ignore_ascii_case("toml")) {
            return Ok(Self { path: path.into(), table: read(path)?, ..Self::default() });
        }
        let file = Self::stated(path, read(path)?)?;
        Ok(Self { table: read(&file.path)?, ..file })
    }

    pub(crate) fn in_study(folder: &Folder) -> Result<Option<Self>> {
        let Some(table) = folder.read(TABLE)? else { return Ok(None) };
        let stated =
            folder.read(STATEMENT)?.map(|text| Self::stated(&folder.path().join(STATEMENT), text.to_vec()));
        Ok(Some(Self {
            path: folder.path().join(TABLE),
            table: table.to_vec(),
            ..stated.transpose()?.unwrap_or_default()
        }))
    }

    /// Earlier releases set counts with no times against the whole run. Says whether nothing else was stated for them.
    pub(crate) fn assume_whole_run(&mut self) -> bool {
        let is_unstated = self.times.period.is_none();
        self.times.period.get_or_insert_with(|| Times::WHOLE_RUN.into());
        is_unstated
    }

    /// What a study's folder must hold for its report.
    pub fn into_files(self) -> impl Iterator<Item = (&'static str, Option<Vec<u8>>)> {
        [(TABLE, Some(self.table)), (STATEMENT, self.stated_text)].into_iter()
    }

    fn stated(path: &Path, text: Vec<u8>) -> Result<Self> {
        let List { table: [Entry { file, period, minutes, per_minutes, columns, labels }] } = toml::from_slice(&text)
            .map_err(|error| {
                let line = text[..error.span().unwrap_or_default().start]
                    .iter()
                    .filter(|&&byte| byte == b'\n')
                    .count()
                    + 1;
                let fix =
                    "write one [[table]] with a file, and perhaps a period, minutes, per_minutes, columns and labels";
                Place::line(path, line as u64).error(error.message(), fix)
            })?;
        Ok(Self {
            path: path.with_file_name("").join(file),
            table: Vec::new(),
            statement: Statement { columns, labels, place: Some(Place::whole(path)), ..Statement::default() },
            times: Times { period, minutes: minutes.map(u16::from), per_minutes: per_minutes.map(u16::from) },
            stated_text: Some(text),
        })
    }

    pub(super) fn name(&self) -> String {
        self.path.file_name().unwrap_or_default().to_string_lossy().into()
    }

    /// Where a statement goes, and all of it.
    pub(super) fn draft(&self, times: &Times, roles: &str) -> (String, String) {
        let period = times.period.as_ref().map(|period| format!("period = {}\n", quoted(period)));
        let minutes = times.minutes.map(|minutes| format!("minutes = {minutes}\n"));
        let rate = times.per_minutes.map(|minutes| format!("per_minutes = {minutes}\n"));
        let keys = String::from_iter(period.into_iter().chain(minutes).chain(rate));
        let advice = format!("save this as {STATEMENT} beside the counts, and give that as --counts");
        (advice, format!("[[table]]\nfile = {}\n{keys}{roles}", quoted(&self.name())))
    }
}
