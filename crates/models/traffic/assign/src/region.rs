//! The part of a large network in which a project is judged. `journal/regions.md` has the trials.
//!
//! Only the trips that the project can reach are driven, over their whole routes. Beyond the region each link adds the delay
//! that it had in the study, and the wait of those who set out on it, in place of the traffic that is left out.

use std::sync::{Arc, OnceLock};

use fixedbitset::FixedBitSet;
use tidewarp_model::{EarlierRun, LpId, ScenarioError, Setting, Time};

use crate::cordon::region_table;
use crate::roads::{BaseNetwork, Roads};
use crate::router::{ArcId, Graph, Router, TravelTimes};

pub struct Region {
    /// It has the routes that its trips had in the study.
    pub cordon: EarlierRun,
    /// The study's last loading.
    pub background: EarlierRun,
    /// Without those that a project adds, which are all inside.
    intersections: u32,
    beyond: OnceLock<FixedBitSet>,
}

impl Region {
    pub fn read(root: &Setting, intersections: u32) -> Result<Option<Arc<Self>>, ScenarioError> {
        let Some(keys) = root.get("region").optional() else { return Ok(None) };
        let (cordon, background) = (keys.get("cordon").earlier_run()?, keys.get("background").earlier_run()?);
        Ok(Some(Arc::new(Self { cordon, background, intersections, beyond: OnceLock::new() })))
    }

    /// Whether an intersection lies beyond it, and with that the links that enter there.
    #[inline]
    pub fn excludes(&self, intersection: LpId) -> bool {
        let read = || {
            let mut beyond = FixedBitSet::with_capacity(self.intersections as usize);
            beyond.insert_range(..);
            self.cordon.read(&region_table(), EarlierRun::ALL_ROWS, |row| {
                beyond.grow(row[1] as usize + 1);
                beyond.remove(row[1] as usize);
            });
            beyond
        };
        self.beyond.get_or_init(read).contains(intersection as usize)
    }

    /// The runs from which anything follows that is made of a loading, within a region or not.
    pub fn sources<'a>(region: Option<&'a Self>, loading: &'a EarlierRun) -> Vec<&'a EarlierRun> {
        [loading].into_iter().chain(region.into_iter().flat_map(|it| [&it.cordon, &it.background])).collect()
    }
}

/// The delays that links add beyond a region.
pub struct Replay {
    graph: Graph,
    times: TravelTimes,
}

impl Replay {
    pub fn read<N: BaseNetwork>(roads: &Roads<N>) -> Option<Self> {
        let (region, graph) = (roads.region.as_ref()?, Graph::new(roads));
        Some(Self { times: TravelTimes::read(&region.background, &graph), graph })
    }

    pub fn on_exit_ms(&self, from: LpId, exit: u16, entered: Time, sets_out: bool) -> u32 {
        let arc = self.graph.arc_id(from, exit);
        let waits = sets_out && self.graph.excludes(self.graph.arc(arc).to);
        let wait_ms = if waits { self.times.origin_wait_ms(arc, entered) } else { 0 };
        wait_ms.saturating_add(self.on_arc_ms(arc, entered + Time::from(wait_ms)))
    }

    /// The sum along a route, which is driven by the router's times.
    pub fn on_route_ms(&self, router: &Router, depart: Time, route: &[ArcId]) -> u64 {
        let step = |(elapsed_ms, sum_ms): (u32, u64), &arc: &ArcId| {
            let delay_ms = self.on_arc_ms(arc, depart + Time::from(elapsed_ms));
            (router.after(arc, depart, elapsed_ms), sum_ms + u64::from(delay_ms))
        };
        route.iter().fold((0, 0), step).1
    }

    fn on_arc_ms(&self, arc: ArcId, entered: Time) -> u32 {
        let delayed_ms = self.times.delayed_while_open_ms(arc, entered);
        let delayed_ms = delayed_ms.filter(|_| self.graph.excludes(self.graph.arc(arc).to));
        delayed_ms.map_or(0, |ms| ms.saturating_sub(self.graph.arc(arc).empty_ms))
    }
}
