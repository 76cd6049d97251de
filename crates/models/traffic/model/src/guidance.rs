//! What the queue model and a network tell each other when drivers may change their routes on the way.
//!
//! News of queues is kept at a few intersections, the **desks**. A vehicle whose driver wants it is sent down its link by way
//! of a desk, which takes it no longer. So all that a driver knows is in events and cells, and is undone like anything else.

use tidewarp_model::{LpId, Time};

/// A link, by the intersection that it leaves and its exit there.
pub type LinkPlace = (LpId, u16);

/// The time that a link now takes, by [`Bulletin::link`], if that is news.
pub type Bulletins<'a> = &'a dyn Fn(u32) -> Option<u32>;

/// Every method must be a pure function of its arguments and the scenario.
pub trait Guidance<Route> {
    fn informs_anyone(&self) -> bool;

    fn is_informed(&self, trip: u32) -> bool;

    fn is_desk(&self, intersection: LpId) -> bool;

    /// For a link that would now take this long, unless that is about as usual.
    fn bulletin(&self, link: LinkPlace, travel_ms: u32, now: Time) -> Option<Bulletin<'_>>;

    /// For a vehicle that enters a link to `to`, and is due there at `arrival`. It gives the desk to go by, if the driver
    /// wants news, and how long before the arrival the vehicle is to be there.
    fn call(
        &self,
        route: Route,
        link: LinkPlace,
        to: LpId,
        free_flow_ms: u32,
        arrival: Time,
    ) -> Option<Call<Route>>;

    /// For a vehicle that has come to a desk: where it goes on to, and how long that takes. `None` for any other.
    fn answer(&self, route: Route, trip: u32, now: Time, news: Option<Bulletins>) -> Option<Call<Route>>;

    /// Another exit and route for a driver who cannot or will not take this exit, which the route has just given.
    fn turn_off(&self, spot: Spot, exit: Option<u16>, route: Route) -> Option<(u16, Route)>;
}

pub struct Bulletin<'a> {
    pub link: u32,
    pub desks: &'a [LpId],
}

pub struct Call<Route> {
    pub to: LpId,
    /// Between the desk and the link's end.
    pub lead_ms: u32,
    pub route: Route,
    /// Where the driver has taken a new route.
    pub has_diverted: bool,
}

/// A driver at an intersection.
#[derive(Clone, Copy)]
pub struct Spot {
    pub at: LpId,
    /// `None` at the origin.
    pub came_by: Option<LinkPlace>,
    pub trip: u32,
    pub time: Time,
}
