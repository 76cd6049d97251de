//! A table with a row for each pair of zones, or for each trip. GMNS leaves it unspecified, so it goes under many
//! headings.

use tidewarp_traffic::rules::VehicleKind;

use super::other_columns::{OtherColumns, Rows};
use super::survey::Survey;
use super::{DemandFile, square};
use crate::formats::input::Input;
use crate::formats::table::Table;
use crate::notes::{Notes, file_name};
use crate::od_table::OdTable;
use crate::options::Options;
use crate::problem::{Located, Result};
use crate::reading::{Reading, Role, lists, names};

/// In bytes, as it is shown.
const LONGEST_TITLE: usize = 120;
/// What a draft suggests for a truck whose size nothing gives.
const USUAL_CAR_UNITS: f64 = 2.0;
const KEYS: [&str; 11] = [
    "origin",
    "destination",
    "mode",
    "class",
    "period",
    "depart",
    "start",
    "end",
    "trip_id",
    "weight",
    "sample_rate",
];

/// What a table's own columns say of each row.
#[derive(Default)]
pub struct Says {
    /// In a project's table, each class and time that has only zeros. `None` stands for the table's own.
    pub zeros: Vec<[Option<String>; 2]>,
    pub when: bool,
    pub class: bool,
    /// The names that `--modes` may have.
    pub modes: Vec<String>,
    /// Those of `--occupancies` that were used.
    pub occupied: Vec<String>,
    /// Those of ActivitySim's modes; and as `--occupancies` would state them, those that nothing stated.
    pub occupancies: Vec<(String, f64)>,
    pub usual_occupancies: Vec<String>,
    pub has_micro_zones: bool,
    /// Whether a vehicle may join other places than the `origin` and `destination` of its row.
    pub moves_trips: bool,
    /// See [`Survey::multipliers`].
    pub multipliers: Option<[bool; 2]>,
    pub repeated_pairs: Option<usize>,
    pub reading: Option<Reading>,
}

pub fn read(
    file: &DemandFile,
    files: &[DemandFile],
    options: &Options,
    trips: &mut OdTable,
    notes: &mut Notes,
) -> Result<Says> {
    let mut table = Table::of_import(&file.path, names("origin"), notes)?;
    if file.path.is_file() && !table.headings().any(|it| names("destination").contains(&it)) {
        refuse_other_formats(file)?;
    }
    table.join_upper_headings();
    check_title(&table, file, options, notes)?;
    let reading = Reading::of_columns(&mut table, &file.statement, &KEYS, "")?;
    let has_a_volume = table.headings().any(|it| it != "total" && names("volume").contains(&it));
    if !has_a_volume && file.statement.columns.is_empty() && square::fits(&table) {
        if file.column.is_some() || !file.statement.binding(&file.statement.labels, &[]).is_empty() {
            return Err(table
                .heading_place()
                .error("`column` or `labels` would have no effect on a matrix", "leave it out"));
        }
        return square::read(table, trips).map(|()| Says::default());
    }
    let mut survey = Survey::new(&mut table, reading, file, options, notes)?;
    let mut others = OtherColumns::of(&table, survey.lists_trips);
    survey.gather(&mut table, &mut others, trips, notes)?;
    refuse_a_multiple_in_title(&table, file, options)?;
    let mut says = survey.settle_labels(&table)?;
    let is_a_list = survey.has_a_row_for_each_trip();
    let twins = if is_a_list { Vec::new() } else { survey.figures.some_twins() };
    let has_twins = !twins.is_empty();
    let guesses = survey.check_sums(&mut says)?;
    let mut reading = survey.reading();
    if survey.lists_trips && survey.has_single_trips() {
        others.doubt_weights(&mut reading, &table, true);
        survey.doubt_counts(&mut reading, &mut table, &others);
    } else if !survey.is_weighted() && file.column.is_none() {
        others.doubt_weights(&mut reading, &table, false);
    }
    doubt_persons_in_title(&mut reading, &table, &says, file);
    survey.refuse_repeated_ids(&table)?;
    doubt_car_units(&mut reading, &table, file, &says, notes);
    others.doubt_parties(&mut reading, &table);
    let rows = Rows { twins, may_span_days: is_a_list && !survey.is_weighted(), clock: survey.clock() };
    others.doubt(&mut reading, &table, &says, &rows, &file.modes)?;
    reading.settle(|statement| file.draft(files, &statement))?;
    if !survey.lists_trips && survey.volumes.iter().all(|volume| volume.is_tentative) {
        let fix = "add a column headed volume or trips, or name it as `column` in demand.toml";
        return Err(table.heading_place().error("there is no column volume", fix));
    }
    let name = file_name(&file.path);
    guesses
        .iter()
        .for_each(|guess| notes.guess(format!("in {name}, {guess} (state its role in demand.toml)")));
    let labels = || reading.labels.iter().flat_map(|(_, labels)| labels);
    if !survey.is_activitysims()
        && labels()
            .any(|it| !it.is_stated && it.role.vehicles().is_some_and(|it| it.persons_per_vehicle.is_some()))
    {
        notes.guess(format!(
            "the rows of {name} are taken for persons' trips, so those of a shared ride make one car together \
             (state their roles in demand.toml)"
        ));
    }
    if !says.usual_occupancies.is_empty() {
        says.usual_occupancies.sort();
        notes.guess(format!(
            "the vehicles of {name} hold as many persons as in ActivitySim's own examples (--occupancies {})",
            says.usual_occupancies.join(",")
        ));
    }
    says.multipliers = survey.multipliers();
    (says.has_micro_zones, says.moves_trips) = (survey.has_micro_zones(), survey.moves_trips());
    survey.load(&table, has_twins, &mut says, trips, notes)?;
    Ok(Says { reading: Some(reading), ..says })
}

fn refuse_a_multiple_in_title(table: &Table, file: &DemandFile, options: &Options) -> Result<()> {
    let fix = "give what a 1 stands for as the table's `scale` in demand.toml, or as --demand-scale";
    if file.scale.or(options.demand_scale).is_some() { Ok(()) } else { table.refuse_a_multiple_in_title(fix) }
}

/// A title is not read, so one that multiplies the figures needs a scale.
fn check_title(table: &Table, file: &DemandFile, options: &Options, notes: &mut Notes) -> Result<()> {
    refuse_a_multiple_in_title(table, file, options)?;
    if !table.title().is_empty() {
        let start = &table.title()[..table.title().floor_char_boundary(LONGEST_TITLE)];
        notes.remark(format!("the title of {} is passed over: {start}", file_name(&file.path)));
    }
    Ok(())
}

/// Where no modes say who drives, a title may be all that tells persons from vehicles.
fn doubt_persons_in_title(reading: &mut Reading, table: &Table, says: &Says, file: &DemandFile) {
    if !table.is_titled_in_persons() || says.class || file.scale.is_some() {
        return;
    }
    for (at, entry) in
        reading.columns.iter_mut().enumerate().filter(|(_, it)| !it.is_stated && it.doubt.is_none())
    {
        if let Role::Vehicles(vehicles) = &mut entry.role
            && !lists("count of vehicles", table.heading(Some(at)))
        {
            vehicles.persons_per_vehicle = Some(1.0);
            entry.doubt = Some(format!(
                "by the title, `{}` counts persons, and nothing says how many make a vehicle",
                entry.name
            ));
        }
    }
}

/// Passenger car units are vehicles only if they are of cars.
fn doubt_car_units(reading: &mut Reading, table: &Table, file: &DemandFile, says: &Says, notes: &mut Notes) {
    let unlike_cars = |name: &String| {
        let class = file.modes.class(name).ok()?;
        let size = file.figures[0].unwrap_or(class.size);
        (class.kind != VehicleKind::Car || size != 1.0).then_some(if size > 1.0 {
            size
        } else {
            USUAL_CAR_UNITS
        })
    };
    // Of `Trips (veh)` and `Trips (PCU)`, the draft takes the first.
    for at in (0..reading.columns.len()).filter(|&at| table.is_in_car_units(at)) {
        let is_a_twin = |&other: &usize| {
            table.heading(Some(other)) == table.heading(Some(at))
                && !table.is_in_car_units(other)
                && reading.columns[other].doubt.is_some()
                && reading.columns[other].role == Role::Ignored
        };
        if let Some(twin) = (0..reading.columns.len()).find(is_a_twin) {
            reading.columns[twin].role = std::mem::replace(&mut reading.columns[at].role, Role::Ignored);
        }
    }
    let of_rows = reading.labels.iter().flat_map(|(_, labels)| labels).filter_map(|it| it.role.vehicles());
    let has_other_rows = of_rows.filter_map(|it| unlike_cars(it.class.as_ref()?)).next().is_some();
    for (at, entry) in reading.columns.iter_mut().enumerate() {
        let Role::Vehicles(vehicles) = &mut entry.role else { continue };
        if entry.is_stated
            || !vehicles.total_of.is_empty()
            || !(table.is_in_car_units(at) || table.is_titled_in_car_units(at))
        {
            continue;
        }
        let class = vehicles.class.as_ref().or(file.implied_class.as_ref()).or(file.class.as_ref());
        let size = class.and_then(unlike_cars);
        if has_other_rows {
            for label in reading.labels.iter_mut().flat_map(|(_, labels)| labels).filter(|it| !it.is_stated) {
                if let Role::Vehicles(own) = &mut label.role {
                    own.persons_per_vehicle =
                        own.class.as_ref().and_then(unlike_cars).or(own.persons_per_vehicle);
                }
            }
        } else if size.is_some() {
            vehicles.persons_per_vehicle = size;
        } else {
            if class.is_none() && !says.class {
                notes.guess(format!(
                    "each passenger car unit of {} is taken for one car",
                    file_name(&file.path)
                ));
            }
            continue;
        }
        entry.doubt = Some(format!(
            "`{}` counts passenger car units. State how many make one vehicle as that class's persons_per_vehicle, and list its column as a table with that pce",
            entry.name
        ));
    }
}

/// Visum's matrices begin with a line such as `$O;D3` or `$VMR`.
fn refuse_other_formats(file: &DemandFile) -> Result<()> {
    let mut input = Input::open(&file.path)?;
    if input.advance()? && ["$O", "$V", "$S", "$E"].iter().any(|start| input.text().starts_with(start)) {
        return Err(input.error(
            "this is one of Visum's text formats, which are not read",
            "save the matrix as OMX or CSV",
        ));
    }
    Ok(())
}
