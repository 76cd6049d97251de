//! The whole network in the form that searches want.

use std::collections::HashMap;
use std::ops::Range;

use tidewarp_model::{LpId, Time};
use tidewarp_traffic::{Incident, Sample, capacity_at};

use crate::plans::{Plan, Plans};
use crate::roads::{BaseNetwork, Roads};
use crate::route::Encoded;

/// A link's place in the graph: its exit, counted on from those of the intersections before.
pub type ArcId = u32;

/// The time of a closed link, and of a route that uses one.
pub const NEVER: u32 = u32::MAX;

pub struct Graph {
    /// Where each intersection's arcs begin, and then where the last one's end.
    starts: Vec<ArcId>,
    arcs: Vec<Arc>,
    /// By arc. Searches have no use for them.
    places: Vec<Places>,
    sample: Option<Sample>,
    /// When incidents shut a link. Most have no entry.
    pub(super) closures: HashMap<ArcId, Vec<Range<Time>>>,
    /// The incidents that leave a link some of its capacity.
    narrowings: HashMap<ArcId, Vec<Incident>>,
}

#[derive(Clone, Copy)]
pub struct Arc {
    pub to: LpId,
    /// [`NEVER`] if it is closed, or only fills a gap in the numbering of exits.
    pub empty_ms: u32,
    straight_on: u16,
    pub enters_centroid: bool,
}

/// Each of a link's places is away for the drive down it and for the wave back up.
#[derive(Clone, Copy, Default)]
struct Places {
    count: u32,
    wave_ms: u32,
    headway_ms: u32,
}

impl Graph {
    pub fn new<N: BaseNetwork>(roads: &Roads<N>) -> Self {
        let mut starts = vec![0; roads.base.intersections() as usize + 1];
        let (mut links, mut closures, mut narrowings) = (Vec::new(), Vec::new(), Vec::new());
        for (link, straight_on) in roads.all_entering() {
            let exits = &mut starts[link.from as usize + 1];
            *exits = (*exits).max(u32::from(link.exit) + 1);
            let empty_ms = if roads.is_closed(&link) { NEVER } else { link.empty_ms().min(NEVER - 1) };
            let enters_centroid = roads.base.is_centroid(link.to);
            closures.extend(roads.closures(&link).map(|closure| (link.from, link.exit, closure)));
            let incidents =
                roads.base.incidents(&link).into_iter().filter(|incident| incident.capacity > 0.0);
            narrowings.extend(incidents.map(|incident| (link.from, link.exit, incident)));
            let places =
                Places { count: link.places(), wave_ms: link.wave_ms, headway_ms: link.mean_headway_ms() };
            links.push((
                link.from,
                link.exit,
                Arc { to: link.to, empty_ms, straight_on, enters_centroid },
                places,
            ));
        }
        (1..starts.len()).for_each(|index| starts[index] += starts[index - 1]);
        let gap = Arc { to: 0, empty_ms: NEVER, straight_on: 0, enters_centroid: false };
        let (count, sample) = (starts[starts.len() - 1] as usize, roads.base.sample());
        let (arcs, places) = (vec![gap; count], vec![Places::default(); count]);
        let mut graph =
            Self { starts, arcs, places, sample, closures: HashMap::new(), narrowings: HashMap::new() };
        for (from, exit, arc, places) in links {
            let id = graph.arc_id(from, exit) as usize;
            (graph.arcs[id], graph.places[id]) = (arc, places);
        }
        for (from, exit, closure) in closures {
            graph.closures.entry(graph.arc_id(from, exit)).or_default().push(closure);
        }
        for (from, exit, incident) in narrowings {
            graph.narrowings.entry(graph.arc_id(from, exit)).or_default().push(incident);
        }
        graph
    }

    pub fn intersections(&self) -> u32 {
        self.starts.len() as u32 - 1
    }

    /// The intersection that an arc leaves.
    pub(crate) fn tail(&self, id: ArcId) -> LpId {
        self.starts.partition_point(|&start| start <= id) as LpId - 1
    }

    pub fn arcs(&self) -> usize {
        self.arcs.len()
    }

    #[inline]
    pub fn arc(&self, id: ArcId) -> &Arc {
        &self.arcs[id as usize]
    }

    /// The least time that a link takes if it is full when it is entered: until all who have a place on it have left. Means
    /// over a bin blur the beginning and the end of an incident, and this does not.
    pub(crate) fn full_ms(&self, id: ArcId, entered: Time) -> u32 {
        let Places { count, wave_ms, headway_ms } = self.places[id as usize];
        let incidents = self.narrowings.get(&id).map_or(&[][..], Vec::as_slice);
        let (mut time, mut work_ms) =
            (entered as f64 - f64::from(wave_ms), f64::from(count) * f64::from(headway_ms));
        loop {
            let (capacity, until) = capacity_at(incidents, time as Time);
            let left = time + work_ms / capacity;
            if left <= until as f64 || until == Time::MAX {
                return (left - entered as f64) as u32;
            }
            (time, work_ms) = (until as f64, work_ms - capacity * (until as f64 - time));
        }
    }

    /// Of the real trips that are simulated.
    pub(crate) fn share(&self) -> f64 {
        self.sample.map_or(1.0, Sample::share)
    }

    /// Between two simulated vehicles.
    pub(crate) fn headway_ms(&self, id: ArcId) -> u32 {
        self.places[id as usize].headway_ms
    }

    /// How often a full link that takes so long frees a place for a real vehicle.
    pub(crate) fn turn_ms(&self, id: ArcId, travel_ms: u32) -> u32 {
        let Places { count, wave_ms, .. } = self.places[id as usize];
        let headway_ms = travel_ms.saturating_add(wave_ms) / count;
        self.sample.map_or(headway_ms, |sample| sample.real_headway_ms(headway_ms))
    }

    #[inline]
    pub fn arc_id(&self, from: LpId, exit: u16) -> ArcId {
        self.starts[from as usize] + u32::from(exit)
    }

    #[inline]
    pub fn leaving(&self, from: LpId) -> Range<ArcId> {
        self.starts[from as usize]..self.starts[from as usize + 1]
    }

    /// The arcs of a plan's route.
    pub fn follow(&self, origin: LpId, plan: &Plan, plans: &Plans) -> impl Iterator<Item = ArcId> {
        let mut route = plan.route;
        self.walk(origin, move |_, straight| route.next_exit(straight, &plans.long_routes.words))
    }

    /// Goes wherever `next_exit` says, which is told each intersection and the exit straight on there.
    pub(crate) fn walk(
        &self,
        origin: LpId,
        mut next_exit: impl FnMut(LpId, u16) -> Option<u16>,
    ) -> impl Iterator<Item = ArcId> {
        let (mut at, mut straight) = (origin, 0);
        std::iter::from_fn(move || {
            let id = self.arc_id(at, next_exit(at, straight)?);
            Arc { to: at, straight_on: straight, .. } = *self.arc(id);
            Some(id)
        })
    }

    pub(crate) fn encode(&self, origin: LpId, arcs: impl IntoIterator<Item = ArcId>) -> Encoded {
        let (mut at, mut straight) = (origin, 0);
        Encoded::new(arcs.into_iter().map(|id| {
            let step = ((id - self.arc_id(at, 0)) as u16, straight);
            Arc { to: at, straight_on: straight, .. } = *self.arc(id);
            step
        }))
    }
}
