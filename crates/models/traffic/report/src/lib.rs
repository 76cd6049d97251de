//! Road traffic's section of `report.html`, and `links.fgb`, a run's links for a GIS.
//!
//! The page holds sums, not rows, so its size does not grow with the city. Every row is counted, in whole
//! numbers, and so the sums do not depend on how the parts were cut or in what order they were read.

mod bottlenecks;
mod class_tally;
mod geometry;
pub mod interval;
mod label_files;
mod link_tally;
mod map;
pub mod measures;
mod origin_waits;
mod parts;
mod periods;
mod replay;
mod roads;
mod sample_margin;
mod scale;
mod street_names;
mod tallies;
mod trip_tally;

use std::collections::HashMap;
use std::path::PathBuf;

use anyhow::{Context, Result};
pub use label_files::label_files;
use origin_waits::OriginWaits;
pub use parts::{batches, numbers};
pub use replay::asides;
pub use roads::{LinkName, Roads};
pub use sample_margin::hours as sample_margin_hours;
pub use street_names::street_names;
use tallies::{Tallies, cores};
use tidewarp_results::Folder;
use tidewarp_traffic::Link;
use tidewarp_web::report::{ModelReport, Options, Run, Section, replace};

pub const LAYER: &str = "links.fgb";
/// For a page that draws its own figures on the links.
pub const PLAIN_MAP: &str = include_str!("../assets/plain-map.js");
pub const SCRIPTS: [&str; 6] = [
    include_str!("../assets/units.js"),
    include_str!("../assets/names.js"),
    include_str!("../assets/marks.js"),
    include_str!("../assets/map.js"),
    include_str!("../assets/classes.js"),
    include_str!("../assets/traffic.js"),
];

/// The traffic section of another page, with every row of the run summed.
pub struct Summed(Tallies);

impl Summed {
    pub fn read(run: &Run, baseline: Option<&Run>) -> Result<Self> {
        let tallies = Tallies::plan(run, baseline, true)?.context("it is not a run of road traffic")?;
        Ok(Self(tallies.read_the_rest()?.unwrap_or(tallies)))
    }

    /// For a run whose waits at origins are known from elsewhere: the milliseconds for each link.
    pub fn with_origin_waits(mut self, waits: &HashMap<u32, u64>) -> Self {
        let subject = &mut self.0.subject;
        subject.waits = Some(OriginWaits::of_links(waits, &subject.roads)).into();
        self
    }

    pub fn roads(&self) -> &Roads {
        &self.0.subject.roads
    }

    /// How many lines or cells the map has.
    pub fn marks(&self) -> usize {
        self.0.map.marks()
    }

    /// The line or cell that shows a link of [`Self::roads`].
    pub fn mark(&self, link: &Link) -> usize {
        self.0.map.mark(self.roads(), link) as usize
    }

    /// Where the middle of a link is, in the map's own coordinates.
    pub fn middle(&self, link: &Link) -> [u32; 2] {
        self.0.map.on_page(self.roads().middle(link))
    }

    pub fn section(&self) -> Section {
        section(&self.0)
    }
}

fn section(tallies: &Tallies) -> Section {
    Section {
        html: include_str!("../assets/traffic.html"),
        scripts: &SCRIPTS,
        data: tallies.to_json(),
        lp_noun: "intersections",
    }
}

/// Lays out the map, and reads no rows yet. `None` for a model other than traffic.
pub fn plan(run: &Run, options: &Options) -> Result<Option<Box<dyn ModelReport>>> {
    let Some(tallies) = Tallies::plan(run, options.baseline.as_ref(), options.may_take_long)? else {
        return Ok(None);
    };
    // Unless it is asked for, only an imported network of modest size gets `links.fgb`.
    let writes_geometry =
        options.geometry || (tallies.subject.roads.is_imported() && tallies.map.has_lines());
    Ok(Some(Box::new(TrafficReport { tallies, writes_geometry })))
}

struct TrafficReport {
    tallies: Tallies,
    writes_geometry: bool,
}

impl ModelReport for TrafficReport {
    fn read_while(&self, goes_on: &(dyn Fn() -> bool + Sync)) -> Result<()> {
        self.tallies.subject.read_while(cores().div_ceil(2), goes_on)
    }

    fn section(&self) -> Result<Section> {
        Ok(section(self.tallies.read_the_rest()?.as_ref().unwrap_or(&self.tallies)))
    }

    fn write_files(self: Box<Self>, folder: &Folder) -> Result<Vec<PathBuf>> {
        let write = || replace(folder, LAYER, |out| geometry::write(&self.tallies.subject, out));
        self.writes_geometry.then(write).into_iter().collect()
    }
}
