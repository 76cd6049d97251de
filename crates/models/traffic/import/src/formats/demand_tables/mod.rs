//! Origin-destination tables, in any of their formats, for a network of any format.

mod arrivals;
mod columns;
mod departures;
mod figures;
mod hour_series;
mod inheriting;
mod labels;
mod list;
mod omx;
mod other_columns;
mod square;
mod survey;
mod volumes;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use tidewarp_traffic::rules::{Class, ClassId, Rules, VehicleKind};

use super::input::{Folder, plain_name};
use super::modes::Modes;
use super::table::parse_span;
use super::tntp;
use crate::demand::Period;
use crate::notes::{Notes, file_name};
use crate::od_table::OdTable;
use crate::options::{Format, Options};
use crate::problem::{Located, Place, Result};
use crate::profile::Profile;
use crate::reading::{Headings, Meaning, Statement, Vehicles, quoted};
use columns::Says;
pub use inheriting::in_place_of;

/// A table, and when its trips leave. What is left open is taken from the options.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct DemandFile {
    pub path: PathBuf,
    /// Of an OMX file: the matrix, and the lookup that names its zones.
    pub matrix: Option<String>,
    pub lookup: Option<String>,
    /// Of a table with several columns of trips.
    pub column: Option<String>,
    pub period: Option<Period>,
    /// How the period was chosen, if that was a guess.
    #[serde(skip)]
    pub doubt: Option<&'static str>,
    /// Its rows must give their classes, or their times, since it may stand for tables that differ in those.
    #[serde(skip)]
    pub needs_own: [bool; 2],
    /// Once ActivitySim's list has been read: whether it had the households' rates, and the persons on each tour.
    pub multipliers: Option<[bool; 2]>,
    /// And whether its places were micro-zones. An earlier release, which read such a list otherwise, does not say.
    pub has_micro_zones: Option<bool>,
    pub profile: Vec<f64>,
    pub scale: Option<f64>,
    pub class: Option<String>,
    /// For the trips whose class nothing else names.
    pub implied_class: Option<String>,
    /// The size, occupancy and value of time of its vehicles, whatever class its rows give them.
    pub figures: [Option<f64>; 3],
    /// It is for a tool that passes over a row with no volume.
    pub may_have_gaps: bool,
    /// The settings list it under a mode that `--modes` names.
    pub has_mode: bool,
    /// What the names in its rows stand for. Those of the periods are in lower case.
    pub modes: Modes,
    pub periods: BTreeMap<String, Period>,
    pub statement: Statement,
}

impl DemandFile {
    fn profile_over(&self, period: Period, options: &Options) -> Result<Profile> {
        let weights = if self.profile.is_empty() { &options.profile } else { &self.profile };
        Profile::new(period, weights)
            .map_err(|problem| Place::whole(&self.path).error(problem, "correct the profile"))
    }

    fn class_named(&self, name: &str, trips: &mut OdTable, at: &impl Located) -> Result<ClassId> {
        let mut class = self
            .modes
            .class(name)
            .map_err(|problem| at.error(problem, "correct that where it is defined"))?;
        let is_for_cars =
            self.class.as_ref().is_some_and(|own| self.modes.meaning(own) == Some(Meaning::Cars));
        if class.kind == VehicleKind::Car || !is_for_cars {
            let [size, occupancy, value_of_time] = self.figures;
            class.size = size.unwrap_or(class.size);
            class.occupancy = occupancy.unwrap_or(class.occupancy);
            class.value_of_time = value_of_time.or(class.value_of_time);
        }
        // Tables may give namesakes different figures.
        let (plain, mut number) = (class.name.clone(), 1);
        while trips.has_another(&class) {
            number += 1;
            class.name = format!("{plain}_v{number}");
        }
        trips
            .class(class)
            .ok_or_else(|| at.error(format!("`{name}` is one class too many"), "merge some classes"))
    }

    /// Whether its profile gives some part of each period no trips.
    fn empties_a_part(&self, options: &Options) -> bool {
        (if self.profile.is_empty() { &options.profile } else { &self.profile }).contains(&0.0)
    }

    /// A matrix's name may add a period or a word such as `trips` to that of a class, as a heading may.
    fn class_of_matrix(&self, name: &str) -> Option<String> {
        let (modes, periods) = (&self.modes, &self.periods);
        let short = Headings { modes, periods }.of_words(name, true).mode;
        let is_whole = modes.defines(name) || !short.as_ref().is_some_and(|it| modes.gives_figures_to(it));
        let name = if is_whole { name } else { short.as_ref()? };
        let is_unlike_cars = matches!(modes.meaning(name), Some(Meaning::Trucks | Meaning::Pools(_)))
            || (modes.defines(name) && modes.meaning(name) == Some(Meaning::SomeCars));
        is_unlike_cars.then(|| name.into())
    }

    /// Of a period that is written out, or that it has a name for.
    fn hours_of(&self, period: &str) -> Option<Period> {
        parse_span(period).and_then(Period::checked).or(self.periods.get(&period.to_lowercase()).copied())
    }

    /// Its `[[table]]`, as a list beside the file would have it.
    fn listing(&self) -> String {
        let texts = [
            ("file", Some(file_name(&self.path))),
            ("matrix", self.matrix.clone()),
            ("lookup", self.lookup.clone()),
            ("column", self.column.clone()),
            ("period", self.period.map(|period| period.to_string())),
            ("class", self.class.clone()),
        ];
        let [pce, occupancy, vot] = self.figures;
        let figures = [("scale", self.scale), ("pce", pce), ("occupancy", occupancy), ("vot", vot)];
        let texts = texts.into_iter().filter_map(|(key, text)| Some(format!("{key} = {}\n", quoted(&text?))));
        let figures =
            figures.into_iter().filter_map(|(key, figure)| Some(format!("{key} = {:?}\n", figure?)));
        let profile = (!self.profile.is_empty()).then(|| format!("profile = {:?}\n", self.profile));
        "[[table]]\n".to_owned() + &String::from_iter(texts.chain(figures).chain(profile))
    }

    /// Where a statement about this one of `files` goes, and all that must be written there.
    fn draft(&self, files: &[Self], statement: &str) -> (String, String) {
        if let Some(place) = &self.statement.place {
            return (
                format!(
                    "put this below the keys of the [[table]] at {place}, in place of its columns and labels"
                ),
                statement.into(),
            );
        }
        let listing = |file: &Self| file.listing() + if std::ptr::eq(file, self) { statement } else { "" };
        let advice = format!("save this as {} beside the table, and give that as --demand", list::NAME);
        (advice, Vec::from_iter(files.iter().map(listing)).join("\n"))
    }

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
    named(path, notes)
}

fn is_a_list(path: &Path) -> bool {
    plain_name(path).ends_with(".toml")
}

/// The table at this path, or those that it lists.
fn named(path: PathBuf, notes: &mut Notes) -> Result<Vec<DemandFile>> {
    if is_a_list(&path) {
        return list::read(&path, notes);
    }
    Ok(vec![DemandFile { path, ..DemandFile::default() }])
}

/// The classes of the trips are added to the rules.
pub fn read(
    files: &[DemandFile],
    options: &Options,
    rules: &mut Rules,
    notes: &mut Notes,
) -> Result<OdTable> {
    if !options.are_inherited {
        refuse_idle_options(files, options)?;
    }
    let (mut trips, mut any) = (OdTable::default(), Says::default());
    for file in files {
        let says = add(file, files, options, &mut trips, notes)?;
        let doubles = |other: &DemandFile| {
            (&other.path, &other.column) == (&file.path, &file.column)
                && (&other.statement.columns, &other.statement.labels)
                    == (&file.statement.columns, &file.statement.labels)
                && (says.when && other.period != file.period || says.class && other.class != file.class)
        };
        if files.iter().any(doubles) {
            let problem = "it is listed for several periods or classes, although its rows give their own";
            return Err(Place::whole(&file.path).error(problem, "list it once, or name it with --demand"));
        }
        any.when |= says.when;
        any.occupied.extend(says.occupied);
        any.occupancies.extend(says.occupancies);
        any.modes.extend(says.modes.into_iter().chain(file.class.clone().filter(|_| file.has_mode)));
    }
    let is_met = |name: &&String| {
        any.modes.iter().any(|mode| files.iter().any(|file| labels::is_listed_as(name, mode, &file.modes)))
    };
    if let Some(name) = options.modes.iter().find(|name| !is_met(name) && !options.are_inherited) {
        let problem =
            format!("`{name}` in --modes would have no effect, since no table has such a mode or column");
        return Err(Place::whole(&options.path).error(problem, "correct it, or leave it out"));
    }
    if let Some((name, _)) =
        options.occupancies.iter().find(|(name, _)| !any.occupied.contains(name) && !options.are_inherited)
    {
        let problem =
            format!("`{name}` in --occupancies would have no effect, since no mode that is driven begins so");
        return Err(Place::whole(&options.path).error(problem, "correct it, or leave it out"));
    }
    let of_times =
        [options.depart_unit.map(|_| "--depart-unit"), options.depart_periods.map(|_| "--depart-periods")];
    if let Some(option) =
        of_times.into_iter().flatten().next().filter(|_| !any.when && !options.are_inherited)
    {
        let problem = format!("{option} would have no effect, since no table has such a column");
        return Err(Place::whole(&options.path).error(problem, "leave it out"));
    }
    if let Some(first) = files.first() {
        let periods = first.periods.iter().map(|(name, period)| format!("{} = \"{period}\"\n", quoted(name)));
        notes.reading.statement += &String::from_iter(
            periods.enumerate().map(|(at, line)| if at == 0 { format!("[periods]\n{line}") } else { line }),
        );
    }
    if let Some(file) = files.first().filter(|_| !trips.has_vehicles()) {
        let fix = "export it again, or name another with --demand, or the modes that are driven with --modes";
        return Err(Place::whole(&file.path).error("the demand has no trips by road", fix));
    }
    omx::note_unused(files, options, notes);

    let mut classes = trips.settle_classes();
    for class in &mut classes {
        let own = any.occupancies.iter().find(|(mode, _)| mode.eq_ignore_ascii_case(&class.name));
        class.occupancy =
            options.occupancy_of(&class.name).or(own).map_or(class.occupancy, |&(_, persons)| persons);
    }
    let is_plain = |class: &Class| {
        *class == Class::named(&class.name) && files[0].modes.meaning(&class.name) == Some(Meaning::Cars)
    };
    if !matches!(&classes[..], [only] if is_plain(only)) {
        rules.classes = classes;
    }
    Ok(trips)
}

fn add(
    file: &DemandFile,
    files: &[DemandFile],
    options: &Options,
    trips: &mut OdTable,
    notes: &mut Notes,
) -> Result<Says> {
    let (name, given) = (file_name(&file.path), file.period.or(options.period).or(options.inherited_period));
    let period = given.unwrap_or(Period::MORNING);
    notes.mark_read(&file.path);
    trips.begin(file.profile_over(period, options)?, file.scale.unwrap_or(1.0), options);
    let matrix = file.matrix.as_ref().or(options.matrix.as_ref()).filter(|_| file.is_omx());
    let matrix = matrix.and_then(|name| file.class_of_matrix(name));
    let class_name = file
        .class
        .as_ref()
        .or(file.implied_class.as_ref())
        .or(matrix.as_ref())
        .map_or(file.modes.name_for_cars(), String::as_str);
    let class = file.class_named(class_name, trips, &Place::whole(&file.path))?;
    trips.set_class(class);
    let (mut says, earlier_zeros) = (Says::default(), notes.reading.zeros.periods.len());
    match plain_name(&file.path).rsplit('.').next() {
        _ if file.is_omx() => omx::read(file, options, trips, notes)?,
        Some("tntp") => tntp::read_trips(&file.path, trips, notes)?,
        Some("csv" | "tsv" | "parquet") => says = columns::read(file, files, options, trips, notes)?,
        _ if options.format == Format::Tntp => tntp::read_trips(&file.path, trips, notes)?,
        _ => says = columns::read(file, files, options, trips, notes)?,
    }
    inheriting::check_rows(file, &says)?;
    notes.reading.assumes_morning |= given.is_none() && trips.has_untimed_cells();
    let profile = if file.profile.is_empty() { &options.profile } else { &file.profile };
    // Settings may know a class by a letter, which a list of tables would not.
    let class =
        file.class.as_ref().map(|name| file.modes.class(name).map_or(name.clone(), |class| class.name));
    notes.reading.files.push(DemandFile {
        profile: profile.clone(),
        class,
        multipliers: says.multipliers,
        has_micro_zones: says.multipliers.map(|_| says.has_micro_zones),
        ..file.clone()
    });
    let entries =
        says.reading.iter().flat_map(|it| it.columns.iter().chain(it.labels.iter().flat_map(|it| &it.1)));
    let empty = entries.filter(|it| it.total.unwrap_or(0.0) == 0.0).filter_map(|it| it.role.vehicles());
    let zeros = &mut notes.reading.zeros;
    for Vehicles { class, .. } in empty.filter(|it| it.total_of.is_empty()) {
        zeros.classes.extend(class.as_ref().and_then(|name| file.modes.class(name).ok()));
    }
    zeros
        .periods
        .extend((file.empties_a_part(options) && trips.has_untimed_cells()).then_some((None, Some(period))));
    if trips.tables_total() * file.scale.unwrap_or(1.0) == 0.0 {
        zeros.classes.extend(file.modes.class(class_name).ok().filter(|_| !says.class));
        let is_untold = says.zeros.is_empty() || file.scale == Some(0.0);
        zeros.periods.extend(is_untold.then_some((None, (!says.when).then_some(period))));
    }
    let full_name = |name: &str| file.modes.class(name).map_or(name.into(), |class| class.name);
    for (class, _) in zeros.periods[earlier_zeros..].iter_mut().filter(|_| !says.class) {
        *class = Some(full_name(class_name));
    }
    let of_rows = std::mem::take(&mut zeros.hours);
    zeros.periods.extend(says.zeros.iter().map(|[class, time]| {
        let hours =
            time.as_ref().map_or(Some(period), |time| of_rows.get(time).copied().or(file.hours_of(time)));
        (Some(full_name(class.as_deref().unwrap_or(class_name))), hours)
    }));
    let total = (trips.tables_total() * 100.0).round() / 100.0;
    notes.reading.lines.extend(match &says.reading {
        Some(reading) => reading.in_words(&name),
        None => {
            let matrix = file.matrix.as_ref().or(options.matrix.as_ref()).filter(|_| file.is_omx());
            let of = matrix.map(|matrix| format!(" of `{matrix}`")).unwrap_or_default();
            vec![format!("in {name}, every cell{of} ({total}) as vehicles of the class {class_name}")]
        }
    });
    let statement =
        says.reading.as_ref().map_or(format!("# {total} in all\n"), |reading| reading.statement());
    notes.reading.statement += &format!("{}{statement}\n", file.listing());
    match (file.period, options.period) {
        _ if says.when => notes.remark(format!("the rows of {name} say when their trips leave")),
        _ if let Some(doubt) = file.doubt => {
            notes.guess(format!("the trips of {name} leave in {period}, {doubt} (--period)"))
        }
        _ if given.is_none() => {
            notes.guess(format!("the trips of {name} leave in {period}, since nothing says when (--period)"))
        }
        (Some(_), Some(_)) => {
            notes.remark(format!("{name} keeps its own period, {period}, in spite of --period"))
        }
        _ => {}
    }
    let repeated = says.repeated_pairs.unwrap_or_else(|| trips.repeated_pairs());
    if repeated > 0 {
        notes.guess(format!(
            "pairs of zones that {name} gives more than once, whose trips are added up: {repeated}"
        ));
    }
    Ok(says)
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
