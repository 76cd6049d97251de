//! The files and options that an import is given and does not use.
//!
//! What is known to be harmless is left out, and all the rest is listed, so that a file of an unforeseen kind is
//! never passed over in silence.

use std::path::{Path, PathBuf};

use super::input::{Folder, plain_name};
use super::matsim;
use super::table::Table;
use crate::notes::{Notes, file_name};
use crate::options::{Format, Options};
use crate::problem::{Place, Result};

/// The endings of documents, pictures and programs, and of scenarios and projects.
const HARMLESS_ENDINGS: [&str; 13] =
    ["md", "pdf", "html", "docx", "png", "jpg", "gif", "svg", "py", "ipynb", "exe", "log", "toml"];
/// Parts of the names of other documents, of other programs' results, and of tables that only describe.
const HARMLESS: [&str; 11] = [
    "readme",
    "licen",
    "copying",
    "_flow.",
    "output_events",
    "performance",
    "summary",
    "geometry",
    "poi.",
    "location.",
    "counts",
];
/// Any of these marks a folder of this program's own results.
const OWN_FILES: [&str; 3] = ["network.bin", "run.json", "chain.json"];
/// Symbolic links may lead round in a circle.
const DEEPEST_SUBFOLDER: u32 = 3;
/// A part of a file's name, and what such a file holds.
const CONTENTS: [(&str, &str); 14] = [
    ("movement", "turn bans, and the delays and capacities of turns"),
    ("turn", "turn bans and delays"),
    ("signal", "signals"),
    ("timing", "signals"),
    ("_tod", "changes with the time of day"),
    ("change", "changes with the time of day"),
    ("lane", "the use of single lanes"),
    ("segment", "changes along a link"),
    ("toll", "tolls"),
    ("pricing", "tolls"),
    ("transit", "public transport"),
    ("vehicle", "the sizes and speeds of vehicles"),
    ("demand", "trips"),
    ("trips", "trips"),
];

pub fn note_files(folder: &Folder, notes: &mut Notes) {
    let describe = |file: PathBuf| {
        let contents = CONTENTS.iter().find(|(part, _)| plain_name(&file).contains(part));
        file_name(&file) + &contents.map(|(_, contents)| format!(" ({contents})")).unwrap_or_default()
    };
    let files = Vec::from_iter(unread_files(folder, notes).into_iter().map(describe));
    if !files.is_empty() {
        notes.unused(format!("files that were not read: {}", files.join(", ")));
    }
    let subfolders =
        folder.subfolders.iter().filter(|path| holds_unread_files(path, DEEPEST_SUBFOLDER, notes));
    let subfolders = Vec::from_iter(subfolders.map(|path| file_name(path)));
    if !subfolders.is_empty() {
        notes.unused(format!("folders with files that were not read: {}", subfolders.join(", ")));
    }
}

fn unread_files(folder: &Folder, notes: &Notes) -> Vec<PathBuf> {
    let mut files = folder.named(may_bear_on_traffic);
    files.retain(|file| {
        !(notes.has_read(file) || plain_name(file).ends_with(".csv") && Table::is_empty(file))
    });
    files
}

fn holds_unread_files(path: &Path, depth: u32, notes: &Notes) -> bool {
    let is_own = OWN_FILES.iter().any(|name| path.join(name).exists());
    let has_some = |folder: Folder| {
        !unread_files(&folder, notes).is_empty()
            || folder.subfolders.iter().any(|path| depth == 0 || holds_unread_files(path, depth - 1, notes))
    };
    !is_own && !file_name(path).starts_with('.') && Folder::open(path).ok().is_none_or(has_some)
}

fn may_bear_on_traffic(name: &str) -> bool {
    let ending = name.rsplit('.').next().unwrap_or_default();
    !(name.starts_with('.')
        || HARMLESS_ENDINGS.contains(&ending)
        || HARMLESS.iter().any(|part| name.contains(part)))
}

/// An option that has no effect would let its user believe that something had been put right.
pub fn refuse_options(folder: &Folder, options: &Options) -> Result<()> {
    use Format::{Gmns, Matsim, Osm, Tntp};
    let format = options.format;
    let has_table = format != Matsim || matsim::takes_tables(folder, options);
    let cases = [
        ("--length-unit", options.length_unit.is_some(), format != Osm),
        ("--speed-unit", options.speed_unit.is_some(), matches!(format, Gmns | Matsim)),
        ("--time-unit", options.time_unit.is_some(), format == Tntp),
        ("--capacity-per", options.capacity_per.is_some(), matches!(format, Gmns | Tntp)),
        ("--centroids", options.centroids.is_some(), matches!(format, Gmns | Tntp)),
        ("--zones", options.zones.is_some(), format == Gmns),
        ("--undirected", options.undirected.is_some(), format == Gmns),
        ("--day", options.day.is_some(), matches!(format, Gmns | Osm)),
        ("--modes", !options.modes.is_empty(), has_table),
        ("--depart-unit", options.depart_unit.is_some(), has_table),
        ("--depart-periods", options.depart_periods.is_some(), has_table),
        ("--occupancies", !options.occupancies.is_empty(), has_table),
        ("--crs", options.crs.is_some(), format != Osm),
        ("--network", options.network.is_some(), !options.path.is_file()),
        ("--matrix", options.matrix.is_some(), has_table),
        ("--lookup", options.lookup.is_some(), has_table),
        ("--period", options.period.is_some(), has_table),
        ("--profile", !options.profile.is_empty(), has_table),
        ("--demand-scale", options.demand_scale.is_some(), has_table),
    ];
    match cases.into_iter().find(|&(_, is_given, has_effect)| is_given && !has_effect) {
        Some((option, ..)) => {
            let problem = format!("{option} would have no effect on files of this format");
            Err(Place::whole(&options.path).error(problem, "leave it out"))
        }
        None => Ok(()),
    }
}
