//! What keeping the law costs a driver who meets a ban, on empty roads.

use std::sync::{Mutex, PoisonError};

use tidewarp_model::{LpId, Time};
use tidewarp_traffic::rules::ClassId;
use tidewarp_traffic::{Remedy, Spot};

use super::lawfulness::WORTH_LEAVING_A_WAIT_MS;
use super::{Graph, Journey, Landmarks, NEVER, Search, Start};
use crate::roads::{BaseNetwork, Roads};

/// A way from the origin counts as banned if it will be within this time, since it may have a queue for that very reason.
const SOON_MS: u32 = 3_600_000;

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

    /// See [`tidewarp_traffic::Network::remedy`]. Nobody loses more than by setting out again, or one who had misjudged by a
    /// minute could be trapped for hours on a one-way street.
    pub fn of(&self, spot: Spot, class: ClassId, exit: u16, [origin, goal]: [LpId; 2]) -> Option<Remedy> {
        // Each search starts afresh, so one that a panic cut short does no harm.
        let (graph, mut search) = (&self.graph, self.search.lock().unwrap_or_else(PoisonError::into_inner));
        let mut arrival = |at, came_by, depart, caution_ms| {
            let start = Start { came_by, caution_ms, waits: true, ..Start::new(at, class, depart) };
            let journey = Journey { start, goal, last: None };
            graph.cheapest(&mut search, &self.landmarks, journey, NEVER, graph.empty_clock(depart))?;
            Some(depart + Time::from(search.elapsed_ms(goal)?))
        };
        let (banned, came_by) =
            (graph.arc_id(spot.at, exit), spot.came_by.map(|(from, exit)| graph.arc_id(from, exit)));
        let (rulebook, link) = graph.rules_for(banned)?;
        let lifted =
            rulebook.end_of_ban(came_by.map(|arc| graph.link(arc)).as_slice(), link, class, spot.time, 0);
        let leaves = spot.time + Time::from(graph.alone_ms(banned, spot.time));
        let unlawfully = arrival(graph.arc(banned).to, Some(banned), leaves, 0);
        let again = (origin != goal).then(|| arrival(origin, None, spot.time, SOON_MS)).flatten();
        let lawfully = arrival(spot.at, came_by, spot.time, 0).into_iter().chain(again).min();
        let round_ms =
            lawfully.zip(unlawfully).map(|(lawfully, unlawfully)| lawfully.saturating_sub(unlawfully) as u32);
        let is_quicker = |&ms: &u32| {
            lifted.is_none_or(|lifted| {
                spot.time + Time::from(ms) + Time::from(WORTH_LEAVING_A_WAIT_MS) < lifted
            })
        };
        round_ms.filter(is_quicker).map(Remedy::GoesRound).or(lifted.map(Remedy::Waits))
    }
}
