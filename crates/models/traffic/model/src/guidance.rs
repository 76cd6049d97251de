//! What the queue model and a network tell each other when drivers may change their routes on the way.
//!
//! News of queues is kept at a few intersections, the **desks**. A vehicle whose driver wants it is sent down its link by way
//! of a desk, which takes it no longer. One that waits, or has yet to set out, sends a question there. So all that a driver
//! knows is in events and cells, and is undone like anything else.

use tidewarp_model::{LpId, Time};

/// A link, by the intersection that it leaves and its exit there.
pub type LinkPlace = (LpId, u16);

/// The figure that a link has in the news, by [`Bulletin::link`].
pub type Bulletins<'a> = &'a dyn Fn(u32) -> Option<u32>;

/// Every method must be a pure function of its arguments and the scenario.
pub trait Guidance<Route> {
    fn informs_anyone(&self) -> bool;

    fn is_informed(&self, trip: u32) -> bool;

    fn desk_of(&self, intersection: LpId) -> LpId;

    /// For a link whose queue now delays a vehicle so long, unless that is about as usual. In earlier editions the figure
    /// is the link's whole time.
    fn bulletin(&self, link: LinkPlace, ms: u32, now: Time) -> Option<Bulletin<'_>>;

    /// The mean time between the vehicles that a link can now let out, while it is open.
    fn headway_ms(&self, link: LinkPlace, now: Time) -> u32;

    /// Whether a link is shut at this time on a usual day too. In earlier editions none counts as that.
    fn is_usually_shut(&self, link: LinkPlace, time: Time) -> bool;

    /// The route of a vehicle that takes an exit, with what it must remember of the way that it came.
    fn enter(&self, spot: Spot, exit: u16, route: Route) -> Route;

    /// For a vehicle that enters a link, at whose end it is due. It gives the desk to go by, if the driver wants news, and
    /// how long before the arrival the vehicle is to be there.
    fn call(&self, arrival: Spot, route: Route, free_flow_ms: u32) -> Option<Call<Route>>;

    /// For a vehicle that has come to a desk: where it goes on to, and how long that takes. `None` for any other.
    fn answer(&self, route: Route, trip: u32, now: Time, news: Option<Bulletins>) -> Option<Call<Route>>;

    /// Another exit and route for a driver who cannot or will not take this exit, which the route has just given.
    fn turn_off(&self, spot: Spot, exit: Option<u16>, route: Route) -> Option<(u16, Route)>;

    /// The first moment from the spot's on at which a driver may take this exit, or end the trip.
    fn admission(&self, spot: Spot, exit: Option<u16>, route: Route) -> Time;

    /// `exit` is the next, if the route has already given it.
    fn wants_news(&self, spot: Spot, exit: Option<u16>, route: Route) -> bool;

    /// A desk's answer to a driver who wants news, and is not moving.
    fn advise(&self, spot: Spot, exit: u16, route: Route, news: Option<Bulletins>) -> Intent<Route>;
}

/// The exit that a trip means to take, and the rest of its route.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Intent<Route> {
    pub trip: u32,
    pub exit: u16,
    pub route: Route,
    /// Whether the driver has just diverted.
    pub is_new: bool,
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
