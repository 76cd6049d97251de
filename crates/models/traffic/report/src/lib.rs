//! `report.html`, a run's results on one self-contained page, and `links.fgb`, its links for a GIS.
//!
//! The page holds sums, not rows, so its size does not grow with the city. Every row is counted, in whole
//! numbers, and so the sums do not depend on how the parts were cut or in what order they were read.

mod bottlenecks;
mod engine;
mod follower;
mod geometry;
mod link_tally;
mod map;
mod page;
mod parts;
mod periods;
mod roads;
mod tallies;
mod trip_tally;

use std::fs::Permissions;
use std::io::{BufWriter, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;

use anyhow::{Context, Result};
use serde_json::Value;
use tidewarp_model::{ModelSpec, Scenario};
use tidewarp_results::Folder;

pub use follower::Follower;
pub use roads::Incomparable;
use tallies::Tallies;

/// A results folder, and what was run into it.
#[derive(Clone)]
pub struct Run {
    pub folder: Folder,
    pub scenario: Scenario,
    pub spec: ModelSpec,
}

#[derive(Default)]
pub struct Options {
    /// A run to show the differences from.
    pub baseline: Option<Run>,
    /// Writes `links.fgb` for any network. Otherwise only an imported one of modest size gets it.
    pub geometry: bool,
}

/// Reports on the parts that the folder holds now. Returns the files written, the page first.
pub fn write(run: &Run, options: &Options) -> Result<Vec<PathBuf>> {
    complete(run, options, Tallies::plan(run, options.baseline.as_ref())?)
}

fn complete(run: &Run, options: &Options, tallies: Option<Tallies>) -> Result<Vec<PathBuf>> {
    tallies.iter().try_for_each(Tallies::read_the_rest)?;
    let traffic = tallies.as_ref().map_or(Value::Null, Tallies::to_json);
    let is_mapped = |tallies: &Tallies| {
        options.geometry || (tallies.subject.roads.is_imported() && tallies.map.has_lines())
    };
    std::thread::scope(|scope| {
        // This thread also frees the tallies, which takes longer than writing the page.
        let geometry = scope.spawn(|| {
            let write = |tallies: Tallies| {
                replace(&run.folder, "links.fgb", |out| geometry::write(&tallies.subject, out))
            };
            tallies.filter(is_mapped).map(write).transpose()
        });
        let html = page::html(run, options.baseline.as_ref(), traffic)?;
        let page = replace(&run.folder, "report.html", |out| Ok(out.write_all(html.as_bytes())?))?;
        Ok(std::iter::once(page).chain(follower::outcome(geometry)?).collect())
    })
}

/// The file appears all at once. It is not synced, since it can be made again, and the folder is not locked,
/// since a run may still be writing to it.
fn replace(folder: &Folder, name: &str, fill: impl FnOnce(&mut dyn Write) -> Result<()>) -> Result<PathBuf> {
    let path = folder.path().join(name);
    let write = || {
        let mut draft = tempfile::Builder::new();
        let draft = draft.prefix(Folder::DRAFT_PREFIX).permissions(Permissions::from_mode(0o666));
        let mut out = BufWriter::new(draft.tempfile_in(folder.path())?);
        fill(&mut out)?;
        anyhow::Ok(out.into_inner()?.persist(&path)?)
    };
    write().with_context(|| path.display().to_string())?;
    Ok(path)
}
