//! What keeping the law costs a driver who meets a ban, on empty roads.

use std::sync::{Mutex, PoisonError};

use tidewarp_model::{LpId, Time};
use tidewarp_traffic::rules::ClassId;
use tidewarp_traffic::{Remedy, Spot};

use super::{Graph, Journey, Landmarks, NEVER, Search, Start};
use crate::roads::{BaseNetwork, Roads};

pub struct Remedies {
    graph: Graph,
    landmarks: Landmarks,
    search: Mutex<Search>,
}

impl Remedies {
    pub fn new<N: BaseNetwork>(roads: &Roads<N>) -> Self {
        let graph = Graph::new(roads);
        Self { landmarks: graph.landmarks(), graph, search: Mutex::default() }
    }

    /// See [`tidewarp_traffic::Network::remedy`].
    pub fn of(&self, spot: Spot, class: ClassId, exit: u16, goal: LpId) -> Option<Remedy> {
        // Each search starts afresh, so one that a panic cut short does no harm.
        let (graph, mut search) = (&self.graph, self.search.lock().unwrap_or_else(PoisonError::into_inner));
        let mut cheapest = |origin, came_by, depart| {
            let start = Start { came_by, caution_ms: 0, waits: true, ..Start::new(origin, class, depart) };
            let journey = Journey { start, goal, last: None };
            graph.cheapest(&mut search, &self.landmarks, journey, NEVER, graph.empty_clock(depart))?;
            Some((search.elapsed_ms(goal)?, journey.route(&search).first().copied()))
        };
        let (banned, came_by) =
            (graph.arc_id(spot.at, exit), spot.came_by.map(|(from, exit)| graph.arc_id(from, exit)));
        let (rulebook, link) = graph.rules_for(banned)?;
        let lifted =
            rulebook.end_of_ban(came_by.map(|arc| graph.link(arc)).as_slice(), link, class, spot.time, 0);
        let on_it_ms = graph.alone_ms(banned, spot.time);
        let beyond = cheapest(graph.arc(banned).to, Some(banned), spot.time + Time::from(on_it_ms));
        let round_ms = match (cheapest(spot.at, came_by, spot.time), beyond) {
            (Some((lawful_ms, Some(first))), Some((beyond_ms, _))) if first != banned => {
                Some(lawful_ms.saturating_sub(beyond_ms.saturating_add(on_it_ms)))
            }
            _ => None,
        };
        let is_quicker = |&ms: &u32| lifted.is_none_or(|lifted| spot.time + Time::from(ms) < lifted);
        round_ms.filter(is_quicker).map(Remedy::GoesRound).or(lifted.map(Remedy::Waits))
    }
}
