use std::fs;
use std::path::PathBuf;

use anyhow::Context;
use clap::Parser;
use tidewarp::{Exit, Folder, say};

/// Where each file goes, and what is in it.
const FILES: [(&str, &str); 14] = [
    ("network/config.csv", include_str!("../../example/config.csv")),
    ("network/node.csv", include_str!("../../example/node.csv")),
    ("network/link.csv", include_str!("../../example/link.csv")),
    ("network/trips.csv", include_str!("../../example/trips.csv")),
    ("network/demand.toml", include_str!("../../example/demand.toml")),
    ("counts.csv", include_str!("../../example/counts.csv")),
    ("journeys.csv", include_str!("../../example/journeys.csv")),
    ("project.toml", include_str!("../../example/project.toml")),
    ("appraisal.toml", include_str!("../../example/appraisal.toml")),
    ("runs.csv", include_str!("../../example/runs.csv")),
    ("values.csv", include_str!("../../example/values.csv")),
    ("costs.csv", include_str!("../../example/costs.csv")),
    ("crashes.csv", include_str!("../../example/crashes.csv")),
    ("rates.csv", include_str!("../../example/rates.csv")),
];

#[derive(clap::Args)]
#[group(skip)]
pub struct Options {
    /// A folder that is new or empty
    dir: PathBuf,
}

pub fn example(Options { dir }: &Options) -> anyhow::Result<()> {
    let (name, network) = (dir.display(), dir.join("network"));
    if !Folder::at(dir).list("").map_err(Exit::BadInput.mark())?.is_empty() {
        return Err(Exit::BadInput.because(format!("{name} is not empty; give another folder")));
    }
    fs::create_dir_all(&network)
        .and_then(|()| FILES.into_iter().try_for_each(|(file, text)| fs::write(dir.join(file), text)))
        .with_context(|| format!("{name}: cannot write the example"))
        .map_err(Exit::BadInput.mark())?;
    let arguments = ["import".into(), "gmns".into(), format!("--out={name}").into(), "--".into(), network];
    let summary = tidewarp_import::import(&tidewarp_import::Options::parse_from::<_, PathBuf>(arguments))?;
    say(format_args!(
        "Wrote Brackwater, a made-up town of {} links and {} trips, whose two bridges jam. Next:\n  \
         tidewarp assign {name}/scenario.toml --counts {name}/counts.csv --out {name}/study --sequential\n  \
         tidewarp compare {name}/study --project {name}/project.toml --out {name}/bridge --sequential\n  \
         tidewarp rank {name}/study {name}/project.toml --out {name}/board --sequential\n  \
         tidewarp appraise {name}/appraisal.toml --out {name}/appraised",
        summary.links, summary.trips
    ))
}
