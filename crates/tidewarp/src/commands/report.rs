use std::path::PathBuf;

use tidewarp_results::Folder;
use tidewarp_run::exit::Exit;
use tidewarp_run::finish::tell_of_set_aside;
use tidewarp_run::progress::{note, say};
use tidewarp_run::report::{has_geometry, lack_of, plan, warnings};
use tidewarp_run::request::open_folder;
use tidewarp_run::vetting::vet_with_scenario;
use tidewarp_web::report::{self, Incomparable};

use crate::{Chain, Commands, Models};

#[derive(clap::Args)]
pub struct Options {
    /// A results folder, of a run that has finished, has stopped or still goes on
    dir: PathBuf,
    /// Shows the differences from this other run, the baseline
    #[arg(long, value_name = "DIR")]
    against: Option<PathBuf>,
    /// Writes the model's geometry for a GIS, if it has any. An imported road network of up to 100,000 links gets it anyway
    #[arg(long)]
    geometry: bool,
}

pub fn report<C: Commands>(options: &Options, models: &Models) -> anyhow::Result<()> {
    let folder = open_folder(&options.dir)?;
    folder.check_own_places().and(folder.check_free(Folder::REPORT)).map_err(Exit::BadInput.mark())?;
    let outcome = report_on::<C>(&folder, options, models);
    tell_of_set_aside(&folder);
    outcome
}

fn report_on<C: Commands>(folder: &Folder, options: &Options, models: &Models) -> anyhow::Result<()> {
    let open_run = |folder: &Folder| {
        let run = models.open_run(folder)?;
        folder.check_digest(&run.spec)?;
        lack_of(&run)?.inspect(|lack| note(format_args!("warning: {lack}")));
        vet_with_scenario(folder, &run.spec, models)?.refuse_stray()?;
        anyhow::Ok(run)
    };
    if options.against.is_none() && Chain::is_in(folder) {
        if options.geometry {
            return Err(Exit::BadInput.because("--geometry: name one of the results folders in this one"));
        }
        for name in C::chain_outputs(folder)? {
            if folder.within(&name).place(Folder::REQUEST).exists() {
                open_run(&folder.within(&name))?;
                Chain::check_results_in(folder, &name)?;
            }
        }
        return say(C::report_chain(folder, models)?.display());
    }
    loop {
        let folder = &folder.as_it_stands().map_err(Exit::BadInput.mark())?;
        let run = open_run(folder)?;
        let beside = models.hooks(&run.scenario).report_files();
        beside.iter().try_for_each(|name| folder.check_free(name)).map_err(Exit::BadInput.mark())?;
        let baseline = options.against.as_deref().map(|dir| open_run(&open_folder(dir)?)).transpose()?;
        let geometry = options.geometry || has_geometry(&run, models);
        let options = report::Options { baseline, geometry, may_take_long: true };
        let written = plan(&run, &options, models)
            .and_then(|own| report::write(&run, &options, own, &warnings(&run, models)?))
            .map_err(|error| if error.is::<Incomparable>() { Exit::BadInput.mark()(error) } else { error });
        if !folder.has_moved_on()? {
            return written?.iter().try_for_each(|path| say(path.display()));
        }
    }
}
