//! All the trips that a sample stands for: the whole table that it was thinned from, or else clones of its own.

use std::path::Path;

use bytes::Bytes;
use tidewarp_model::{Scenario, ScenarioError};

use crate::checks::routes::Routing;
use crate::compiled::{Compiled, compile};
use crate::formats::{self, Dataset, Factors};
use crate::network::{FILE_KEY, open};
use crate::notes::Notes;
use crate::options::Options;
use crate::other_demand::SavedTables;
use crate::progress::Progress;
use crate::provenance::Provenance;
use crate::routing::assign;
use crate::rules;

/// A larger table is not kept, since whoever thinned it may have no room for it.
const MOST_KEPT_TRIPS: f64 = 50e6;

/// The scenario of all the trips.
pub struct AllTrips {
    pub scenario: Scenario,
    pub are_clones: bool,
    /// Whether the import is known to have thinned a table, which leaves nothing to chance.
    pub is_thinned: bool,
}

impl AllTrips {
    /// The compiled network with the whole table. It lies beside a sample's scenario, and in its study, but travels with no run.
    pub const FILE: &str = "all-trips.bin";

    /// That file, for an import that thins a table to this sample, how its trips were routed, and its saved tables.
    /// `None` if the whole cannot be imported.
    pub(crate) fn compile(
        options: &Options,
        sample: &Bytes,
        progress: &Progress,
    ) -> Option<(Bytes, Routing, Option<Vec<u8>>)> {
        let sample = Compiled::open(sample.clone()).ok()?;
        let trips = sample.trips() as usize;
        options.sample.filter(|&share| share < 1.0 && !Self::are_too_many(trips, share))?;
        progress.begin("Reading all the trips, for verdicts");
        let (options, mut notes) = (Options { sample: None, ..options.clone() }, Notes::new(&options.accept));
        let Dataset { mut roads, mut demand, factors } = formats::read(&options, &mut notes).ok()?;
        if factors.flow != 1.0 || demand.trips.len() <= trips {
            return None;
        }
        rules::settle(&mut roads, &options, &mut notes).ok()?;
        // The sample's study will give better routes than more rounds would.
        assign(&roads, &mut demand, 1, factors.flow, progress, &mut notes);
        roads.restore_unwanted();
        let whole = Bytes::from(sample.named_in(compile(&roads, &demand).ok()?));
        let saved = SavedTables::pack(&whole, &demand, &notes.reading, &options);
        Some((whole, Routing::of(&demand, " of the whole table"), saved))
    }

    pub(crate) fn are_too_many(sampled: usize, share: f64) -> bool {
        share < 1.0 && sampled as f64 / share > MOST_KEPT_TRIPS
    }

    /// The contents of that file, if the scenario names one.
    pub fn load(scenario: &Scenario) -> Result<Option<Vec<u8>>, ScenarioError> {
        let root = scenario.root()?;
        let Some(setting) = root.get("network").get("all_trips").optional() else { return Ok(None) };
        let path = Path::new(&scenario.file).with_file_name("").join(setting.text()?);
        std::fs::read(&path)
            .map(Some)
            .map_err(|error| setting.error(format!("cannot read {}: {error}", path.display())))
    }

    /// `None` unless the scenario is a sample. `whole` is used if the sample was thinned from it.
    pub fn of(sample: &Scenario, whole: Option<Bytes>) -> Result<Option<Self>, ScenarioError> {
        let (root, share, mut scenario) = (sample.root()?, Provenance::of(sample)?.sample, sample.clone());
        if share == 1.0 {
            return Ok(None);
        }
        let own = open(&root)?;
        let whole = whole.filter(|bytes| {
            Compiled::open(bytes.clone()).is_ok_and(|whole| is_whole_of(&whole, &own, share))
        });
        let [flow, storage] = ["flow_factor", "storage_factor"]
            .map(|key| root.get("network").get(key).or(1.0).number(Factors::RANGE));
        // Other tools give a sample more than its share of storage, to make up for its being one.
        let (flow, storage) = (flow? / share, storage? / share);
        let keys = [("sample", 1.0), ("flow_factor", flow), ("storage_factor", storage.min(flow.max(1.0)))];
        let keys = keys.into_iter().chain(whole.is_none().then_some(("clones", 1.0 / share)));
        scenario.overrides.extend(keys.map(|(key, value)| format!("network.{key}={value:?}")));
        let (are_clones, is_thinned) =
            (whole.is_none(), root.get("network").get("all_trips").optional().is_some());
        scenario.files.extend(whole.map(|bytes| (FILE_KEY.into(), bytes)));
        Ok(Some(Self { scenario, are_clones, is_thinned }))
    }
}

fn is_whole_of(whole: &Compiled, sample: &Compiled, share: f64) -> bool {
    // Chance decides how many of a sample's trips are skipped.
    let expected = share * f64::from(whole.trips());
    let has_its_share = (f64::from(sample.trips()) - expected).abs() <= 2.0 + 3.0 * expected.sqrt();
    whole
        .names(sample)
        .unwrap_or_else(|| has_its_share && has_roads_of(whole, sample) && whole.rules() == sample.rules())
}

/// If so, their routes' codes mean the same.
fn has_roads_of(one: &Compiled, other: &Compiled) -> bool {
    let place = |file: &Compiled, at| (file.location(at), file.is_centroid(at));
    (one.intersections(), one.links()) == (other.intersections(), other.links())
        && (0..one.intersections()).all(|at| place(one, at) == place(other, at))
        && (0..one.links()).all(|id| bytemuck::bytes_of(&one.link(id)) == bytemuck::bytes_of(&other.link(id)))
}
