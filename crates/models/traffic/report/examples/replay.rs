//! Times what the report adds to the end of a run, without running it again.
//!
//!     cargo run --release -p tidewarp-report --example replay -- DIR SHARE
//!
//! The parts of a finished generated city appear in a new folder. All but the last SHARE of each table come while the
//! run "goes on"; the rest come at once, as from a last checkpoint, and then the clock starts.

use std::os::unix::fs::symlink;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use serde_json::Value;
use tidewarp_model::{Model, Scenario};
use tidewarp_results::{Folder, part_name};
use tidewarp_traffic::SyntheticTraffic;
use tidewarp_web::report::{self, Follower, Options, Run};

const RUN_LASTS: Duration = Duration::from_secs(10);

fn main() -> Result<()> {
    let argument = |index| std::env::args().nth(index).context("usage: replay DIR SHARE");
    let (source, late_share) =
        (Folder::at(std::fs::canonicalize(argument(1)?)?), argument(2)?.parse::<f64>()?);
    let mut request: Value = source.read_json(Folder::REQUEST)?.context("the folder holds no run")?;
    let scenario: Scenario = serde_json::from_value(request["scenario"].take())?;
    let spec = SyntheticTraffic::from_scenario(&scenario)?.spec();

    let target = tempfile::tempdir()?;
    let (mut early, mut late) = (Vec::new(), Vec::new());
    for table in &spec.tables {
        let (parts, folder) = (source.files(&table.name)?, target.path().join(&table.name));
        std::fs::create_dir(&folder)?;
        let early_count = (parts.len() as f64 * (1.0 - late_share)) as usize;
        for (index, part) in parts.into_iter().enumerate() {
            if index < early_count { &mut early } else { &mut late }
                .push((part, folder.join(part_name(index))));
        }
    }
    late.extend(
        [Folder::SUMMARY, "timeline.parquet"]
            .map(|name| (source.path().join(name), target.path().join(name))),
    );

    let run = Run { folder: Folder::at(target.path()), scenario, spec };
    let follower = Follower::start({
        let run = run.clone();
        move || tidewarp_report::plan(&run, &Options::default())
    });
    early.iter().try_for_each(|(from, to)| symlink(from, to))?;
    std::thread::sleep(RUN_LASTS);
    late.iter().try_for_each(|(from, to)| symlink(from, to))?;
    let ended = Instant::now();
    report::write(&run, &Options::default(), follower.finish()?, &[])?;
    println!("{:.3} s after the run", ended.elapsed().as_secs_f64());
    Ok(())
}
