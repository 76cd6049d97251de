use std::path::PathBuf;

use tidewarp_results::Folder;
use tidewarp_run::progress::say;
use tidewarp_run::request::{Request, open_folder};
use tidewarp_run::{audit, vetting};

use crate::Models;

#[derive(clap::Args)]
pub struct Options {
    dir: PathBuf,
    table: Option<String>,
    /// Only prints its index, which is made in memory if it has none
    #[arg(long)]
    index: bool,
    /// Only prints the saved files that a killed command had yet to put at the end of the table
    #[arg(long, requires = "table")]
    uncopied: bool,
    /// Only prints this file of labels as the run's scenario gives it, for a folder that has no checksum of it
    #[arg(long, value_name = "NAME")]
    label: Option<String>,
}

/// Fails if the table has a file that cannot be proved to be the run's. With no table, fails if the scenario is another's.
pub fn vet(options: &Options, models: &Models) -> anyhow::Result<()> {
    let folder = open_folder(&options.dir)?;
    if options.index {
        return say(serde_json::to_string(&folder.index()?)?);
    }
    if let Some(name) = &options.label {
        return say(String::from_utf8_lossy(&true_label(&folder, name, models)?).trim_end_matches('\n'));
    }
    let Some(name) = &options.table else { return vetting::check_scenario(&folder, models) };
    if options.uncopied {
        return say(serde_json::to_string(&audit::uncopied(&folder, name)?)?);
    }
    let Ok(model) = Request::load_for(&folder, models).and_then(|request| models.build(&request.scenario))
    else {
        return vetting::vet_without_model(&folder, &[name])?.refuse_stray();
    };
    let spec = model.spec();
    let tables = Vec::from_iter(spec.tables.iter().filter(|table| table.name == *name).cloned());
    vetting::vet(&folder, &spec, &tables, models)?.refuse_stray()
}

fn true_label(folder: &Folder, name: &str, models: &Models) -> anyhow::Result<Vec<u8>> {
    let (scenario, saved) = (Request::load(folder)?.scenario, folder.read(name)?.unwrap_or_default());
    match models.hooks(&scenario).label_files(&scenario)?.into_iter().find(|label| label.0 == name) {
        // The rows show which of the two has changed.
        Some((_, label)) if label != saved => vetting::check_scenario(folder, models).map(|()| label),
        _ => Ok(saved),
    }
}
