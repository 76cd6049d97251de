//! A run that contracts a study's empty roads once, and writes the hierarchy down for the runs that search in it.
//!
//! It has one LP, whose worker uses all the cores of its machine.

use std::sync::OnceLock;
use std::thread::available_parallelism;

use tidewarp_model::ColumnKind::U32;
use tidewarp_model::{
    Context, EarlierRun, LpId, LpSet, Model, ModelSpec, Scenario, ScenarioError, Setting, Table, Time,
};
use tidewarp_router::{Atlas, Entrances, Hierarchy, Hop};
use tidewarp_traffic::Settings;

use crate::loading::is_study_run;
use crate::roads::{BaseNetwork, Roads};
use crate::router::Graph;

/// Rows leave a worker's memory only between ticks.
const LISTS_IN_A_TICK: u32 = 1 << 14;

fn hops_table() -> Table {
    Table::new("hops", &[("list", U32), ("far", U32), ("units", U32)])
}

/// The model for a traffic scenario that has `hierarchy`. Where rules bear on routes it writes nothing, since fans ignore them.
pub struct Contraction<N> {
    roads: Roads<N>,
    hierarchy: OnceLock<Hierarchy>,
}

impl<N: BaseNetwork> Model for Contraction<N> {
    const NAME: &'static str = "traffic";

    type State = ();
    type Event = u8;
    type Cell = ();
    type Item = ();
    type TileConstants = ();

    fn accepts(scenario: &Scenario) -> bool {
        is_study_run::<N>(scenario, "hierarchy")
    }

    fn version(scenario: &Scenario) -> Result<u32, ScenarioError> {
        tidewarp_traffic::Edition::number_for(scenario)
    }

    fn from_scenario(scenario: &Scenario) -> Result<Self, ScenarioError> {
        scenario.read(|root| {
            root.get("hierarchy").entries()?;
            Ok(Self { roads: Roads::read(root, &Settings::read(root)?)?, hierarchy: OnceLock::new() })
        })
    }

    fn spec(&self) -> ModelSpec {
        let ticks = (2 * self.roads.intersections()).div_ceil(LISTS_IN_A_TICK);
        ModelSpec { tables: vec![hops_table()], ..ModelSpec::new(1, 0..ticks.into(), 1) }
    }

    fn constants(&self, _: &LpSet) {
        self.hierarchy.get_or_init(|| match Graph::new(&self.roads) {
            graph if graph.has_rules() => Hierarchy::default(),
            graph => graph.contract(available_parallelism().map_or(1, usize::from)),
        });
    }

    fn start(&self, lp: &mut Context<Self>) {
        lp.send(0, 0, 0);
    }

    fn handle(&self, lp: &mut Context<Self>, _: &u8) {
        let (hierarchy, first) =
            (self.hierarchy.get().expect("its tile builds it"), lp.now() as u32 * LISTS_IN_A_TICK);
        for list in first..hierarchy.lists().min(first + LISTS_IN_A_TICK) {
            for &Hop { far, units } in hierarchy.list(list) {
                lp.emit(0, &[list, far, units].map(Time::from));
            }
        }
        if first + LISTS_IN_A_TICK < hierarchy.lists() {
            lp.send(0, 1, 0);
        }
    }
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
            entrances: graph.shelf.get("entrances", &[], || Entrances::new(graph)),
            hierarchy: graph.shelf.get(name, &[], || Hierarchy::of_hops(graph.intersections(), read)),
        });
    }

    /// Once it has been loaded, if there is one.
    pub fn atlas(&self) -> Option<&Atlas> {
        self.atlas.get()
    }
}
