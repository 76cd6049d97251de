//! A folder of input files, and what comes of importing and running it, under the user's ids.

use std::fs;
use std::io::Write;
use std::os::unix::fs::symlink;
use std::path::PathBuf;

use clap::Parser;
use flate2::write::GzEncoder;
use tempfile::TempDir;
use tidewarp_import::{
    ImportedTraffic, InputError, Labels, Options, OtherDemand, SavedTables, Summary, TripChanges, import,
};
use tidewarp_model::{Model, Scenario, ScenarioError, Time, parse_clock};
use tidewarp_traffic::rules::Rules;

pub struct Files {
    format: &'static str,
    files: Vec<(String, Vec<u8>)>,
    dead_links: Vec<&'static str>,
}

impl Files {
    pub fn new(format: &'static str) -> Self {
        Self { format, files: Vec::new(), dead_links: Vec::new() }
    }

    /// Adds or replaces a file.
    pub fn with(self, name: &str, contents: impl AsRef<[u8]>) -> Self {
        let mut files = self.without(name);
        files.files.push((name.into(), contents.as_ref().into()));
        files
    }

    pub fn with_dead_link(mut self, name: &'static str) -> Self {
        self.dead_links.push(name);
        self
    }

    pub fn without(mut self, name: &str) -> Self {
        self.files.retain(|(other, _)| other != name);
        self
    }

    pub fn contents(&self, name: &str) -> &[u8] {
        &self.files.iter().find(|(other, _)| other == name).expect("no such file").1
    }

    /// Replaces the first occurrence of some text in a file.
    pub fn edit(self, name: &str, old: &str, new: &str) -> Self {
        let text = String::from_utf8_lossy(self.contents(name)).into_owned();
        assert!(text.contains(old), "{name} does not hold {old}");
        self.with(name, text.replacen(old, new, 1))
    }

    pub fn gzipped(mut self) -> Self {
        for (name, contents) in &mut self.files {
            let mut encoder = GzEncoder::new(Vec::new(), flate2::Compression::fast());
            encoder.write_all(contents).unwrap();
            *contents = encoder.finish().unwrap();
            *name += ".gz";
        }
        self
    }

    pub fn try_import(&self, arguments: &[&str]) -> Result<Import, InputError> {
        let folder = TempDir::new().unwrap();
        for (name, contents) in &self.files {
            let file = folder.path().join(name);
            fs::create_dir_all(file.parent().unwrap()).and_then(|()| fs::write(file, contents)).unwrap();
        }
        for link in self.dead_links.iter().map(|name| folder.path().join(name)) {
            fs::create_dir_all(link.parent().unwrap()).and_then(|()| symlink("gone", link)).unwrap();
        }
        let (path, out) = (folder.path().to_str().unwrap(), folder.path().join("out"));
        let fixed = ["import", self.format, path, "--out", out.to_str().unwrap()];
        let summary = import(&Options::parse_from(fixed.iter().chain(arguments)));
        assert_eq!(summary.is_ok(), out.exists(), "only an import that succeeds may leave files");
        Ok(Import { summary: summary?, folder })
    }

    /// All that an import says as it refuses them.
    #[track_caller]
    pub fn refusal(&self, arguments: &[&str]) -> String {
        self.try_import(arguments).err().expect("this should be refused").to_string()
    }

    pub fn import(&self, arguments: &[&str]) -> Import {
        self.try_import(arguments).unwrap_or_else(|error| panic!("{error}"))
    }
}

pub struct Import {
    pub summary: Summary,
    folder: TempDir,
}

#[derive(Debug, PartialEq)]
pub struct Trip {
    pub person: String,
    pub origin: String,
    pub destination: String,
    pub depart: Time,
    pub arrive: Time,
    pub distance_m: u64,
    pub finished: bool,
    /// The ids of its links, with spaces between.
    pub route: String,
}

impl Import {
    /// In the folder of the input files.
    pub fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    /// What one of the input files would change, as a project's table.
    pub fn other_demand(&self, name: &str, base: Option<&str>) -> Result<TripChanges, String> {
        let (scenario, base) = (self.scenario(""), base.map(|name| self.path(name)));
        let saved = SavedTables::beside(&scenario).unwrap();
        let read = OtherDemand::read(&self.path(name), base.as_deref(), saved.as_deref(), &scenario);
        read.map(|it| it.changes).map_err(|error| error.to_string())
    }

    pub fn text(&self, name: &str) -> String {
        fs::read_to_string(self.folder.path().join("out").join(name)).unwrap()
    }

    pub fn compiled(&self) -> Vec<u8> {
        fs::read(self.folder.path().join("out/network.bin")).unwrap()
    }

    pub fn rules(&self) -> Rules {
        self.model("").unwrap().network.rules().clone()
    }

    /// What each class pays at a time, on all links together.
    pub fn tolls(&self, clock: &str) -> Vec<f64> {
        let rules = self.rules();
        let due = rules.tolls.iter().filter(|toll| toll.hours.contains(at(clock)));
        let of = |class| due.clone().filter(|toll| toll.classes.has(class)).map(|toll| toll.price).sum();
        (0..rules.classes.len().max(1) as u8).map(of).collect()
    }

    /// The rows of `skipped_trips.csv`.
    pub fn skipped(&self) -> Vec<String> {
        self.text("skipped_trips.csv").lines().skip(1).map(String::from).collect()
    }

    pub fn has_note(&self, text: &str) -> bool {
        self.summary.to_string().contains(text)
    }

    /// The scenario, with more text at its end.
    pub fn scenario(&self, more: &str) -> Scenario {
        let mut scenario = Scenario::load(&self.summary.scenario, &["output.tables=[trips,events]"]).unwrap();
        scenario.text = format!("{}{more}", scenario.text).into();
        scenario
    }

    pub fn labels(&self) -> Labels {
        Labels::of(&self.scenario("")).unwrap().unwrap()
    }

    pub fn model(&self, more: &str) -> Result<ImportedTraffic, ScenarioError> {
        ImportedTraffic::from_scenario(&self.scenario(more))
    }

    /// Every trip of a run, in order of departure.
    pub fn run(&self, more: &str) -> Vec<Trip> {
        self.run_with("seed=1", more)
    }

    /// The same, with a setting as `run --set` takes it.
    pub fn run_with(&self, setting: &str, more: &str) -> Vec<Trip> {
        let mut scenario = self.scenario(more);
        scenario.overrides.push(setting.into());
        let model = ImportedTraffic::from_scenario(&scenario).unwrap();
        let (labels, (_, tables)) = (self.labels(), tidewarp_sequential::run(&model).unwrap());
        let mut routes = vec![Vec::new(); self.summary.trips];
        for &[_, _, link, trip] in tables[1].as_chunks().0 {
            routes[trip as usize].push(labels.links[link as usize].id.as_str());
        }
        let node = |lp: u64| labels.intersections[lp as usize].id.clone();
        let trip = |&[arrive, _, trip, origin, destination, depart, _, distance_m, _, finished]: &[u64;
                         10]| Trip {
            person: labels
                .legs
                .get(trip as usize)
                .map(|leg| format!("{}/{}", leg.person, leg.number))
                .unwrap_or_default(),
            origin: node(origin),
            destination: node(destination),
            depart,
            arrive,
            distance_m,
            finished: finished == 1,
            route: routes[trip as usize].join(" "),
        };
        let mut trips: Vec<Trip> = tables[0]
            .chunks(model.spec().tables[0].width())
            .map(|row| trip(row.first_chunk().unwrap()))
            .collect();
        assert_eq!(trips.len(), self.summary.trips);
        trips.sort_by_key(|trip| (trip.depart, trip.arrive));
        trips
    }

    /// The routes of a run that has no incidents, sorted.
    pub fn routes(&self) -> Vec<String> {
        let mut routes: Vec<String> = self.run("").into_iter().map(|trip| trip.route).collect();
        routes.sort();
        routes
    }
}

pub fn at(clock: &str) -> Time {
    parse_clock(clock).unwrap()
}
