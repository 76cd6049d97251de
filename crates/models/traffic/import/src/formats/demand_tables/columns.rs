//! A table with a row for each pair of zones, or for each trip. GMNS leaves it unspecified, so it goes under many
//! headings.

use super::other_columns::OtherColumns;
use super::survey::Survey;
use super::{DemandFile, square};
use crate::formats::input::Input;
use crate::formats::table::Table;
use crate::notes::{Notes, file_name};
use crate::od_table::OdTable;
use crate::options::Options;
use crate::problem::{Located, Result};
use crate::reading::{Reading, names};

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
    pub when: bool,
    pub class: bool,
    /// The names that `--modes` may have.
    pub modes: Vec<String>,
    /// Those of `--occupancies` that were used.
    pub occupied: Vec<String>,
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
    let reading = Reading::of_columns(&mut table, &file.statement, &KEYS, "")?;
    let has_a_volume = table.headings().any(|it| it != "total" && names("volume").contains(&it));
    if !has_a_volume && file.statement.columns.is_empty() && square::fits(&table) {
        if file.column.is_some() || !file.statement.labels.is_empty() {
            return Err(table
                .heading_place()
                .error("`column` or `labels` would have no effect on a matrix", "leave it out"));
        }
        return square::read(table, trips).map(|()| Says::default());
    }
    let mut survey = Survey::new(&mut table, reading, file, options, notes)?;
    let mut others = OtherColumns::of(&table);
    survey.gather(&mut table, &mut others, trips, notes)?;
    let mut says = survey.settle_labels(&table)?;
    let has_twins = !survey.lists_trips && survey.figures.repeated_pairs(|_| true) > 0;
    let guesses = survey.check_sums(&mut says)?;
    let mut reading = survey.reading();
    if survey.lists_trips && survey.has_single_trips() {
        others.doubt_weights(&mut reading, &table);
    }
    others.doubt_parties(&mut reading, &table);
    others.doubt(&mut reading, &table, &says, has_twins, &file.modes);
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
    survey.load(&table, has_twins, &mut says, trips, notes)?;
    Ok(Says { reading: Some(reading), ..says })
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
