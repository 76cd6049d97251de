use std::path::PathBuf;

use crate::progress::say;
use crate::request::{Request, open_folder};
use crate::{Models, vetting};

#[derive(clap::Args)]
pub struct Options {
    dir: PathBuf,
    table: Option<String>,
}

/// Fails if the table has a stray file, and prints any doubt that is left. With no table, fails if the scenario is another's.
pub fn vet(options: &Options, models: &Models) -> anyhow::Result<()> {
    let folder = open_folder(&options.dir)?;
    let Some(name) = &options.table else { return vetting::check_scenario(&folder, models) };
    let spec = models.build(&Request::load_for(&folder, models)?.scenario)?.spec();
    let tables = Vec::from_iter(spec.tables.iter().filter(|table| table.name == *name).cloned());
    vetting::vet(&folder, &spec, &tables, models)?.doubt()?.map_or(Ok(()), say)
}
