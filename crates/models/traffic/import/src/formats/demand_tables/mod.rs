//! Origin-destination tables, in any of their formats, for a network of any format.

mod columns;
mod list;
mod omx;

use std::path::PathBuf;

use super::input::{Folder, plain_name};
use super::tntp;
use crate::demand::Period;
use crate::notes::{Notes, file_name};
use crate::od_table::OdTable;
use crate::options::{Format, Options};
use crate::problem::{Place, Result};
use crate::profile::Profile;

/// A table, and when its trips leave. What is left open is taken from the options.
#[derive(Clone, Default)]
pub struct DemandFile {
    pub path: PathBuf,
    /// Of an OMX file: the matrix, and the lookup that names its zones.
    pub matrix: Option<String>,
    pub lookup: Option<String>,
    pub period: Option<Period>,
    pub profile: Vec<f64>,
    pub scale: Option<f64>,
}

impl DemandFile {
    fn is_omx(&self) -> bool {
        matches!(plain_name(&self.path).rsplit('.').next(), Some("omx" | "h5" | "hdf5"))
    }
}

/// Whether the user has said where the demand comes from, which overrules other programs' settings.
pub fn are_chosen(folder: &Folder, options: &Options) -> bool {
    options.demand.is_some()
        || options.gravity.is_some()
        || !folder.named(|name| name == list::NAME).is_empty()
}

/// The user's table or list of tables; or else the folder's list, the first of the usual files, or an OMX file.
pub fn choose(
    folder: &Folder,
    usual: Vec<PathBuf>,
    usual_name: &str,
    options: &Options,
    notes: &mut Notes,
) -> Result<Vec<DemandFile>> {
    if options.gravity.is_some() {
        return Ok(Vec::new());
    }
    let mut candidates = folder.named(|name| name == list::NAME);
    if candidates.is_empty() {
        candidates = [usual, folder.named(|name| name.ends_with(".omx"))].concat();
    }
    if candidates.is_empty() && options.demand.is_none() {
        let fix = "add the file, or name it with --demand; or make some trips up, as with --gravity 5000";
        return Err(Place::whole(&folder.path).error(format!("found no {usual_name}"), fix));
    }
    let path = folder.choose(options.demand.as_deref(), candidates, usual_name, "--demand", notes)?;
    if plain_name(&path).ends_with(".toml") {
        return list::read(&path, notes);
    }
    Ok(vec![DemandFile { path, ..DemandFile::default() }])
}

pub fn read(files: &[DemandFile], options: &Options, notes: &mut Notes) -> Result<OdTable> {
    refuse_idle_options(files, options)?;
    let mut trips = OdTable::default();
    for file in files {
        let (name, period) =
            (file_name(&file.path), file.period.or(options.period).unwrap_or(Period::MORNING));
        match (file.period, options.period) {
            (None, None) => notes
                .guess(format!("the trips of {name} leave in {period}, since nothing says when (--period)")),
            (Some(_), Some(_)) => {
                notes.remark(format!("{name} keeps its own period, {period}, in spite of --period"))
            }
            _ => {}
        }
        notes.mark_read(&file.path);
        let weights = if file.profile.is_empty() { &options.profile } else { &file.profile };
        let profile = Profile::new(period, weights)
            .map_err(|problem| Place::whole(&file.path).error(problem, "correct the profile"))?;
        trips.begin(profile, file.scale.unwrap_or(1.0), options);
        match plain_name(&file.path).rsplit('.').next() {
            _ if file.is_omx() => omx::read(file, options, &mut trips, notes)?,
            Some("tntp") => tntp::read_trips(&file.path, &mut trips, notes)?,
            Some("csv") => columns::read(&file.path, options, &mut trips, notes)?,
            _ if options.format == Format::Tntp => tntp::read_trips(&file.path, &mut trips, notes)?,
            _ => columns::read(&file.path, options, &mut trips, notes)?,
        }
        let repeated = trips.repeated_pairs();
        if repeated > 0 {
            notes.guess(format!(
                "pairs of zones that {name} gives more than once, whose trips are added up: {repeated}"
            ));
        }
    }
    omx::note_unused(files, options, notes);
    Ok(trips)
}

fn refuse_idle_options(files: &[DemandFile], options: &Options) -> Result<()> {
    let matrices = || files.iter().filter(|file| file.is_omx());
    let cases = [
        ("--matrix", options.matrix.is_some() && matrices().all(|file| file.matrix.is_some())),
        ("--lookup", options.lookup.is_some() && matrices().all(|file| file.lookup.is_some())),
    ];
    if !options.profile.is_empty() && !files.is_empty() && files.iter().all(|file| !file.profile.is_empty()) {
        let problem = "--profile would have no effect, since every table has its own";
        return Err(Place::whole(&options.path).error(problem, "leave it out"));
    }
    cases.into_iter().find(|&(_, is_idle)| is_idle).map_or(Ok(()), |(option, _)| {
        let problem = format!("{option} would have no effect, since no OMX file is left for it to choose in");
        Err(Place::whole(&options.path).error(problem, "leave it out"))
    })
}
