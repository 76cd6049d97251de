//! `report.html`: how a run went, which can be said of any model, under a section of the model's own.

mod engine;
mod follower;
mod page;

use std::io::Write;
use std::path::PathBuf;
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, LazyLock};
use std::thread::{self, ScopedJoinHandle};

use anyhow::{Context, Result};
pub use follower::Follower;
use serde_json::Value;
use tidewarp_model::{ModelSpec, Scenario};
use tidewarp_results::Folder;

/// Raised by Ctrl-C. A report then leaves out what would take long to find.
pub static INTERRUPTED: LazyLock<Arc<AtomicBool>> = LazyLock::new(Arc::default);

/// A results folder, and what was run into it.
#[derive(Clone)]
pub struct Run {
    pub folder: Folder,
    pub scenario: Scenario,
    pub spec: ModelSpec,
}

/// What the user asked of `tidewarp report`.
#[derive(Default)]
pub struct Options {
    /// A run of the same model to show the differences from.
    pub baseline: Option<Run>,
    /// Asks for the model's geometry, in a file for a GIS.
    pub geometry: bool,
    /// Whether the report is all that the user asked for, so that it may take as long as the run to find something.
    pub may_take_long: bool,
}

/// Why two runs cannot be set against each other.
#[derive(Debug, thiserror::Error)]
#[error("these runs cannot be compared: {0}")]
pub struct Incomparable(pub &'static str);

/// A model's own part of a report, while it is being summed from the run's tables.
pub trait ModelReport: Send {
    /// Sums parts that have arrived, while the run goes on, until none is left or `goes_on` says to stop.
    fn read_while(&self, _goes_on: &(dyn Fn() -> bool + Sync)) -> Result<()> {
        Ok(())
    }

    /// Sums the remaining parts.
    fn section(&self) -> Result<Section>;

    /// Writes any files that go beside the page, after [`ModelReport::section`], and returns their paths.
    fn write_files(self: Box<Self>, _folder: &Folder) -> Result<Vec<PathBuf>> {
        Ok(Vec::new())
    }
}

/// What a model puts at the top of the page.
pub struct Section {
    pub html: &'static str,
    /// One of them defines `showSection(report)`, and finds `data` there under the model's name.
    pub scripts: &'static [&'static str],
    pub data: Value,
    /// What the model calls its LPs, in the plural.
    pub lp_noun: &'static str,
}

/// Reports on the parts that the folder holds now. Returns the files written, the page first.
pub fn write(
    run: &Run,
    options: &Options,
    own: Option<Box<dyn ModelReport>>,
    warnings: &[String],
) -> Result<Vec<PathBuf>> {
    let section = own.as_ref().map(|own| own.section()).transpose()?;
    thread::scope(|scope| {
        // This thread also frees the model's sums, which takes longer than writing the page.
        let others = scope.spawn(|| own.map_or(Ok(Vec::new()), |own| own.write_files(&run.folder)));
        let html = page::html(run, options.baseline.as_ref(), section, warnings)?;
        let page = replace(&run.folder, Folder::REPORT, |out| Ok(out.write_all(html.as_bytes())?))?;
        Ok(std::iter::once(page).chain(join(others)?).collect())
    })
}

/// A thread's result. The Parquet library panics on some damaged files, which is an error like any other here.
pub fn join<T>(thread: ScopedJoinHandle<Result<T>>) -> Result<T> {
    thread.join().map_err(|_| anyhow::anyhow!("a file is damaged"))?
}

/// Writes a file of the report, which appears all at once. Its name should be among the model's `report_files`.
pub fn replace(
    folder: &Folder,
    name: &str,
    fill: impl FnOnce(&mut dyn Write) -> Result<()>,
) -> Result<PathBuf> {
    let path = folder.path().join(name);
    folder.replace(name, |out| fill(out).with_context(|| path.display().to_string()))?;
    Ok(path)
}
