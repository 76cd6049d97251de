//! `demand.toml`: a list of tables, each with its own period and profile.

use std::fs;
use std::path::{Path, PathBuf};

use serde::Deserialize;
use toml::Spanned;

use super::DemandFile;
use crate::demand::Period;
use crate::notes::Notes;
use crate::problem::{Place, Result};
use crate::profile::Profile;

pub const NAME: &str = "demand.toml";

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct List {
    table: Vec<Spanned<Entry>>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Entry {
    file: PathBuf,
    matrix: Option<String>,
    lookup: Option<String>,
    period: Option<String>,
    #[serde(default)]
    profile: Vec<f64>,
    scale: Option<f64>,
}

pub fn read(path: &Path, notes: &mut Notes) -> Result<Vec<DemandFile>> {
    let text =
        fs::read_to_string(path).map_err(|error| Place::whole(path).error(error, "check the file's name"))?;
    let at = |byte: usize| Place::line(path, text[..byte].matches('\n').count() as u64 + 1);
    let list: List = toml::from_str(&text).map_err(|error| {
        let fix = "write a [[table]] for each, with a file, and perhaps a matrix, lookup, period, profile and scale";
        at(error.span().unwrap_or_default().start).error(error.message(), fix)
    })?;
    notes.remark(format!("the demand is what {} lists (--demand)", path.display()));
    let file = |entry: Spanned<Entry>| {
        let place = at(entry.span().start);
        let wrong = |problem| place.clone().error(problem, "correct this table");
        let Entry { file, matrix, lookup, period, profile, scale } = entry.into_inner();
        let period = period.map(|text| text.parse()).transpose().map_err(wrong)?;
        Profile::new(Period::MORNING, &profile).map_err(wrong)?;
        if scale.is_some_and(|scale| !(scale.is_finite() && scale >= 0.0)) {
            return Err(wrong("the scale must be 0 or more"));
        }
        Ok(DemandFile { path: path.with_file_name("").join(file), matrix, lookup, period, profile, scale })
    };
    list.table.into_iter().map(file).collect()
}
