use std::path::PathBuf;

use tidewarp_model::Scenario;
use tidewarp_results::Writer;

use crate::exit::Exit;
use crate::request::{Engine, Request};
use crate::wrap_up::Stopwatch;
use crate::{Models, sequential};

#[derive(clap::Args)]
pub struct Options {
    /// The scenario's TOML file
    scenario: PathBuf,
    /// The folder for the results
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    /// Overrides a key of the scenario, such as city.intersections=20000. Repeatable
    #[arg(long, value_name = "KEY=VALUE")]
    set: Vec<String>,
    /// Uses the reference engine, in one process
    #[arg(long, required = true)]
    sequential: bool,
}

pub fn run(options: Options, models: &Models) -> anyhow::Result<()> {
    let stopwatch = Stopwatch::start();
    let scenario = Scenario::load(&options.scenario, &options.set).map_err(Exit::BadInput.mark())?;
    let model = models.build(&scenario)?;
    let folder = Writer::create(&options.out, &model.outline().tables).map_err(Exit::BadInput.mark())?;
    Request { engine: Engine::Sequential, scenario }.save(&folder)?;
    sequential::run(&*model, &folder, &stopwatch)
}
