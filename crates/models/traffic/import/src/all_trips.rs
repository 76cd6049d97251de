//! All the trips that a sample stands for: the whole table that it was thinned from, or else clones of its own.

use std::path::Path;
use std::sync::OnceLock;

use bytes::Bytes;
use tidewarp_model::hash::mix;
use tidewarp_model::{LpId, Scenario, ScenarioError, Setting, Time};
use tidewarp_traffic::Departure;

use crate::compiled::{Compiled, Route, compile};
use crate::formats::{self, Dataset, Factors};
use crate::network::{FILE_KEY, open};
use crate::notes::Notes;
use crate::options::Options;
use crate::problem::Place;
use crate::progress::Progress;
use crate::provenance::Provenance;
use crate::routing::assign;
use crate::rules;

/// A trip's clones leave over this long around it. Less would keep the lumps of a small sample.
const SPREAD_MS: Time = 1_800_000;
/// The period of the demand is taken to begin and end on a multiple of this.
const EDGE_MS: Time = 300_000;
/// A larger table is not kept, since whoever thinned it may have no room for it.
const MOST_KEPT_TRIPS: f64 = 50e6;

/// The scenario of all the trips.
pub struct AllTrips {
    pub scenario: Scenario,
    pub are_clones: bool,
}

impl AllTrips {
    /// The compiled network with the whole table. It lies beside a sample's scenario, and in its study, but travels with no run.
    pub const FILE: &str = "all-trips.bin";

    /// That file, for an import that thins a table to so many trips. `None` if the whole cannot be imported.
    pub(crate) fn compile(options: &Options, trips: usize, progress: &Progress) -> Option<Vec<u8>> {
        options.sample.filter(|&share| share < 1.0 && trips as f64 / share <= MOST_KEPT_TRIPS)?;
        progress.begin("Reading all the trips, for verdicts");
        let (options, mut notes) = (Options { sample: None, ..options.clone() }, Notes::new(&options.accept));
        let Dataset { mut roads, mut demand, factors } = formats::read(&options, &mut notes).ok()?;
        if factors.flow != 1.0 || demand.trips.len() <= trips {
            return None;
        }
        rules::settle(&mut roads, &Place::whole(&options.path), &mut notes).ok()?;
        // The sample's study will give better routes than more rounds would.
        assign(&roads, &mut demand, 1, factors.flow, progress, &mut notes);
        roads.restore_unwanted();
        compile(&roads, &demand).ok()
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

    /// `None` unless the scenario is a sample. `whole` is used if it has the sample's roads.
    pub fn of(sample: &Scenario, whole: Option<Bytes>) -> Result<Option<Self>, ScenarioError> {
        let (root, share, mut scenario) = (sample.root()?, Provenance::of(sample)?.sample, sample.clone());
        if share == 1.0 {
            return Ok(None);
        }
        let own = open(&root)?;
        let whole =
            whole.filter(|bytes| Compiled::open(bytes.clone()).is_ok_and(|whole| has_roads_of(&whole, &own)));
        let [flow, storage] = ["flow_factor", "storage_factor"]
            .map(|key| root.get("network").get(key).or(1.0).number(Factors::RANGE));
        // Other tools give a sample more than its share of storage, to make up for its being one.
        let (flow, storage) = (flow? / share, storage? / share);
        let keys = [("sample", 1.0), ("flow_factor", flow), ("storage_factor", storage.min(flow.max(1.0)))];
        let keys = keys.into_iter().chain(whole.is_none().then_some(("clones", 1.0 / share)));
        scenario.overrides.extend(keys.map(|(key, value)| format!("network.{key}={value:?}")));
        let are_clones = whole.is_none();
        scenario.files.extend(whole.map(|bytes| (FILE_KEY.into(), bytes)));
        Ok(Some(Self { scenario, are_clones }))
    }
}

/// If so, their routes' codes mean the same.
fn has_roads_of(one: &Compiled, other: &Compiled) -> bool {
    let place = |file: &Compiled, at| (file.location(at), file.is_centroid(at));
    (one.intersections(), one.links()) == (other.intersections(), other.links())
        && (0..one.intersections()).all(|at| place(one, at) == place(other, at))
        && (0..one.links()).all(|id| bytemuck::bytes_of(&one.link(id)) == bytemuck::bytes_of(&other.link(id)))
}

/// `network.clones`: how many trips each imported one becomes. Clone `n` of a trip has its number, plus `n` times the count of all.
pub(crate) struct Clones {
    each: f64,
    /// When the imported trips leave.
    period: OnceLock<[Time; 2]>,
}

impl Clones {
    pub fn read(root: &Setting, file: &Compiled) -> Result<Self, ScenarioError> {
        // Only `assign` opens that file.
        root.get("network").get("all_trips").optional().map(|it| it.text()).transpose()?;
        let most = f64::from(u32::MAX / file.trips().max(1));
        Ok(Self {
            each: root.get("network").get("clones").or(1.0).number(1.0..=most)?,
            period: OnceLock::new(),
        })
    }

    /// What so many imported trips become.
    pub fn count(&self, trips: u32) -> u32 {
        (self.each * f64::from(trips)).round() as u32
    }

    #[inline(always)]
    pub fn original(&self, file: &Compiled, trip: u32) -> u32 {
        if self.each == 1.0 { trip } else { trip % file.trips().max(1) }
    }

    /// As [`Compiled::departures`].
    pub fn departures(&self, file: &Compiled, origin: LpId, seed: u64) -> Vec<Departure<Route>> {
        let originals = file.departures(origin, seed);
        if self.each == 1.0 {
            return originals;
        }
        let &[first, last] = self.period.get_or_init(|| {
            let times =
                (0..file.intersections()).flat_map(|origin| file.departures(origin, seed)).map(|it| it.time);
            let [first, last] =
                times.fold([Time::MAX, 0], |[first, last], time| [first.min(time), last.max(time)]);
            [first / EDGE_MS * EDGE_MS, (last + 1).next_multiple_of(EDGE_MS) - 1]
        });
        let (spread_ms, mut clones) = (SPREAD_MS.min(last.saturating_sub(first)), Vec::new());
        for Departure { time, trip, route } in originals {
            let count = self.count(trip + 1) - self.count(trip);
            clones.extend((0..count).map(|clone| {
                let trip = trip + clone * file.trips();
                let offset_ms = (Time::from(clone) * spread_ms
                    + mix(mix(seed) ^ u64::from(trip)) % spread_ms)
                    / Time::from(count);
                // Those that would fall outside the period are mirrored back into it.
                let time = first + (time + offset_ms).abs_diff(first + spread_ms / 2);
                Departure { time: last - time.abs_diff(last), trip, route }
            }));
        }
        clones.sort_unstable_by_key(|departure| (departure.time, departure.trip));
        clones.shrink_to_fit();
        clones
    }
}
