use std::path::PathBuf;

use tidewarp_results::Writer;

use crate::exit::Exit;
use crate::request::Request;
use crate::wrap_up::Stopwatch;
use crate::{Models, sequential};

#[derive(clap::Args)]
pub struct Options {
    /// The run's results folder
    dir: PathBuf,
}

pub fn resume(options: Options, models: &Models) -> anyhow::Result<()> {
    let folder = Writer::reopen(&options.dir).map_err(Exit::BadInput.mark())?;
    let model = models.build(&Request::load(&folder)?.scenario)?;
    sequential::run(&*model, &folder, &Stopwatch::take_over(&folder)?)
}
