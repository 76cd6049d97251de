//! `costs.csv`: what each project costs to build and to keep.

use std::collections::BTreeMap;
use std::path::Path;

use tidewarp_import::{InputError, Located, Place, Table};

use super::{each_row, name_in, year_in};
use crate::Warnings;
use crate::series::Year;

/// By the project's name.
pub struct Costs(pub BTreeMap<String, Vec<Cost>>);

pub struct Cost {
    pub place: Place,
    pub year: Year,
    pub capital: f64,
    /// A yearly sum, which holds until a later row gives another. It is negative if the project saves upkeep.
    pub maintenance: Option<f64>,
    pub life_years: Option<f64>,
}

impl Costs {
    pub fn read(file: &Path, warnings: &mut Warnings) -> Result<Self, InputError> {
        let (mut table, mut projects) =
            (Table::open(file, &["project"], None)?, BTreeMap::<_, Vec<_>>::new());
        let [project, year, capital, maintenance, life] = table.required_columns([
            &["project"],
            &["year"],
            &["capital"],
            &["maintenance"],
            &["life_years"],
        ])?;
        each_row(&mut table, warnings, |row| {
            let cost = Cost {
                place: row.place(),
                year: year_in(row, year)?,
                capital: row.amount_in(capital)?.unwrap_or(0.0),
                maintenance: row.number_in(maintenance)?,
                life_years: row.amount_in(life)?.filter(|&years| years > 0.0),
            };
            projects.entry(name_in(row, project)?.to_owned()).or_default().push(cost);
            Ok(())
        })?;
        Ok(Self(projects))
    }
}
