//! What the queue model and a network tell each other when drivers may leave their routes at forks.

use tidewarp_model::{LpId, Time};

use crate::Link;

/// A link of a **way**: an exit of a fork, and the links after it, as far as where it meets another way.
#[derive(Clone, Copy, Debug)]
pub struct WayLink {
    pub fork: LpId,
    /// Its place among all of that fork's, where each way's links follow each other.
    pub position: u16,
    /// The exit with which its way begins.
    pub way: u16,
    /// The network's own number for it, for [`crate::Network::links_along`].
    pub number: u32,
    /// Whether its way ends with it.
    pub is_last: bool,
    pub link: Link,
    /// The id of the link before it, if there is a junction between them, where vehicles can join the way and leave it.
    pub junction_after: Option<u32>,
    /// Whether its fork's drivers choose only if their exit has no room.
    pub only_overflows: bool,
}

/// What the driver at the head of a fork's approach knows.
pub struct Sight<'a> {
    pub fork: LpId,
    /// The approach, by the intersection and the exit that it comes from.
    pub came_by: (LpId, u16),
    pub trip: u32,
    pub origin: LpId,
    /// The exit that the route takes.
    pub exit: u16,
    /// Whether an exit has any now.
    pub has_room: &'a dyn Fn(u16) -> bool,
    /// When the vehicle could cross the stop line.
    pub ready: Time,
    /// For how long it has stood in the approach's queue by then.
    pub waited_ms: u32,
    /// When it would leave each link of the fork's ways, by [`WayLink::position`].
    pub leaves: &'a [Time],
}

/// A driver's leaving of a route.
pub struct Turn<Route> {
    pub exit: u16,
    /// As [`crate::Network::next_exit`] would have left it after giving that exit.
    pub route: Route,
    /// How many links of the old route are not driven, and the network's code for those that replace them.
    pub skipped: u16,
    pub detour: u64,
}
