//! A run that contracts a study's empty roads once, and writes the hierarchy down for the runs that search in it.
//!
//! It has a few stages. In each the map is divided into districts, fewer than before, and an LP contracts each. It sends what it
//! leaves to the districts of the next stage. The last is the whole map.

use std::iter::{from_fn, successors};
use std::sync::OnceLock;

use tidewarp_model::ColumnKind::U32;
use tidewarp_model::{
    Context, EarlierRun, LpId, LpSet, Model, ModelSpec, Scenario, ScenarioError, Setting, Table, Time,
    Zeroable,
};
use tidewarp_router::{Atlas, Entrances, Hierarchy, Hop, Leg, Outcome, PART_LEFT, contract};
use tidewarp_traffic::Settings;

use crate::districts::Districts;
use crate::loading::is_study_run;
use crate::roads::{BaseNetwork, Roads};
use crate::router::Graph;

/// So many intersections are contracted in a twentieth of a second, and few of them lie on the border.
const FIRST_DISTRICT: u32 = 8192;
/// Stages are so far apart that no worker contracts a district on a guess, before all its legs have come.
const STAGE: Time = 1 << 32;
/// The event that has an LP contract its district begins here, and so follows all legs.
const NOWHERE: LpId = LpId::MAX;

fn hops_table() -> Table {
    Table::new("hops", &[("list", U32), ("far", U32), ("units", U32)])
}

/// The model for a traffic scenario that has `hierarchy`. Where rules bear on routes it writes nothing, since fans ignore them.
pub struct Contraction<N> {
    roads: Roads<N>,
    /// How many districts each stage has. They are odd numbers, so that its borders are not those of the stage before.
    counts: Vec<u32>,
    map: OnceLock<Option<(Graph, Entrances, Vec<Districts>)>>,
}

impl<N> Contraction<N> {
    /// The LP that contracts a district.
    fn seat(&self, stage: usize, district: u32) -> LpId {
        district * (self.counts[0] / self.counts[stage])
    }
}

impl<N: BaseNetwork> Model for Contraction<N> {
    const NAME: &'static str = "traffic";

    type State = ();
    type Event = Leg;
    type Cell = ();
    type Item = Leg;
    type TileConstants = ();

    fn accepts(scenario: &Scenario) -> bool {
        is_study_run::<N>(scenario, "hierarchy")
    }

    fn version(scenario: &Scenario) -> Result<u32, ScenarioError> {
        tidewarp_traffic::Edition::number_for(scenario)
    }

    fn from_scenario(scenario: &Scenario) -> Result<Self, ScenarioError> {
        scenario.read(|root| {
            let size = root.get("hierarchy").get("district").or(FIRST_DISTRICT).integer(1..=u32::MAX)?;
            let roads = Roads::read(root, &Settings::read(root)?)?;
            let fewer = |&count: &u32| (count > 1).then_some((count / PART_LEFT) | 1);
            let counts = successors(Some((roads.intersections() / size) | 1), fewer).collect();
            Ok(Self { roads, counts, map: OnceLock::new() })
        })
    }

    fn spec(&self) -> ModelSpec {
        let end = STAGE * (self.counts.len() as Time - 1) + 1;
        ModelSpec { tables: vec![hops_table()], tile_bits: 0, ..ModelSpec::new(self.counts[0], 0..end, 1) }
    }

    fn constants(&self, _: &LpSet) {
        tidewarp_model::declare_long_work();
        self.map.get_or_init(|| {
            let graph = Some(Graph::new(&self.roads)).filter(|graph| !graph.has_rules())?;
            let stages = self.counts.iter().map(|&count| Districts::of_equal_size(&self.roads, count));
            let entrances = entrances(&graph);
            Some((graph, entrances, stages.collect()))
        });
    }

    fn start(&self, lp: &mut Context<Self>) {
        let mut order = Leg::zeroed();
        order.from = NOWHERE;
        for (stage, &count) in self.counts.iter().enumerate() {
            if let Some(district) = (0..count).find(|&district| self.seat(stage, district) == lp.id()) {
                order.to = district;
                lp.send(lp.id(), STAGE * stage as Time, order);
            }
        }
    }

    fn handle(&self, lp: &mut Context<Self>, leg: &Leg) {
        if leg.from != NOWHERE {
            return lp.push_back(0, *leg);
        }
        let Some(Some((graph, entrances, stages))) = self.map.get() else { return };
        let (stage, district) = ((lp.now() / STAGE) as usize, leg.to);
        let is_inside = |at| stages[stage].of(at) == district;
        let Outcome { mut hops, legs } = match stage {
            0 => graph.first_legs(entrances, stages[0].origins_of(district).iter(), is_inside),
            _ => Outcome { hops: Vec::new(), legs: from_fn(|| lp.pop_front(0)).collect() },
        };
        let contracted = contract(legs, is_inside);
        hops.extend(contracted.hops);
        // A fan reads the hops down far more than those up, and they lie in memory as they are written here.
        hops.sort_by_key(|&(list, _)| (list % 2, list));
        for (list, Hop { far, units }) in hops {
            lp.emit(0, &[list, far, units].map(Time::from));
        }
        for leg in contracted.legs {
            let [from, to] = [leg.from, leg.to].map(|end| self.seat(stage + 1, stages[stage + 1].of(end)));
            lp.send(from, STAGE, leg);
            if to != from {
                lp.send(to, STAGE, leg);
            }
        }
    }
}

fn entrances(graph: &Graph) -> Entrances {
    graph.shelf.get("entrances", &[], || Entrances::new(graph))
}

/// The hierarchy that a later run's key names, if it has that key.
pub struct Contracted {
    named: Option<(String, EarlierRun)>,
    atlas: OnceLock<Atlas>,
}

impl Contracted {
    pub fn read(keys: &Setting) -> Result<Self, ScenarioError> {
        let named = keys.get("hierarchy").optional().map(|key| Ok((key.text()?, key.earlier_run()?)));
        Ok(Self { named: named.transpose()?, atlas: OnceLock::new() })
    }

    /// Call it where earlier runs may be read.
    pub fn load(&self, graph: &Graph) {
        let Some((name, run)) = self.named.as_ref().filter(|_| !graph.has_rules()) else { return };
        let read = |add: &mut dyn FnMut(u32, Hop)| {
            run.read(&hops_table(), EarlierRun::ALL_ROWS, |row| {
                add(row[2] as u32, Hop { far: row[3] as LpId, units: row[4] as u32 });
            });
        };
        // It follows from the roads alone, so a machine keeps it for the whole study.
        self.atlas.get_or_init(|| Atlas {
            entrances: entrances(graph),
            hierarchy: graph.shelf.get(name, &[], || Hierarchy::of_hops(graph.intersections(), read)),
        });
    }

    /// Once it has been loaded, if there is one.
    pub fn atlas(&self) -> Option<&Atlas> {
        self.atlas.get()
    }
}
