//! What the queue model and a network tell each other when drivers may change their routes on the way.
//!
//! News of queues is kept at a few intersections, the **desks**. A vehicle whose driver wants it is sent down its link by way
//! of a desk, which takes it no longer. One that waits, or has yet to set out, sends a question there. So all that a driver
//! knows is in events and cells, and is undone like anything else.

use tidewarp_model::ColumnKind::U32;
use tidewarp_model::{LpId, Table, Time};

use crate::rules::Classes;

/// A link, by the intersection that it leaves and its exit there.
pub type LinkPlace = (LpId, u16);

/// The greatest figure that any of the wanted queues of a link has in the news, by [`Bulletin::link`].
pub type Bulletins<'a> = &'a dyn Fn(u32, &dyn Fn(Queue) -> bool) -> Option<u32>;

/// Which of a link's queues a survey is of. Before [`crate::Edition::Refinements`] each counts as the whole link's.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Queue {
    WholeLink,
    /// That of a lane group, for one of its turns.
    Turn(Queuers),
    /// The trips that wait to get on it.
    AtOrigin,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Queuers {
    /// `None` for those whose trips end with the link.
    pub exit: Option<u16>,
    pub classes: Classes,
}

impl Queue {
    /// Whether anybody could stand in both.
    pub fn overlaps(self, other: Self) -> bool {
        match (self, other) {
            (Self::Turn(one), Self::Turn(other)) => {
                one.exit == other.exit && one.classes.among(other.classes) != Classes::NONE
            }
            _ => (self == Self::AtOrigin) == (other == Self::AtOrigin),
        }
    }

    /// The first fits 16 bits.
    pub(crate) fn words(self) -> [u32; 3] {
        match self {
            Self::WholeLink => [0; 3],
            Self::AtOrigin => [1, 0, 0],
            Self::Turn(Queuers { exit, classes }) => {
                [exit.map_or(2, |exit| 3 + u32::from(exit)), (classes.0 >> 32) as u32, classes.0 as u32]
            }
        }
    }

    pub fn of_words([turn, high, low]: [u32; 3]) -> Self {
        match turn {
            0 => Self::WholeLink,
            1 => Self::AtOrigin,
            _ => Self::Turn(Queuers {
                exit: turn.checked_sub(3).map(|exit| exit as u16),
                classes: Classes(u64::from(high) << 32 | u64::from(low)),
            }),
        }
    }
}

/// A row for each survey of a usual day that found a delay. The three columns after the link are [`Queue::of_words`].
pub fn surveys_table() -> Table {
    let columns = ["from", "exit", "turn", "classes_high", "classes_low", "delay_ms"];
    Table::new("aside_surveys", &columns.map(|name| (name, U32)))
}

/// Every method must be a pure function of its arguments and the scenario.
pub trait Guidance<Route> {
    fn informs_anyone(&self) -> bool;

    fn is_informed(&self, trip: u32) -> bool;

    fn desk_of(&self, intersection: LpId) -> LpId;

    /// Whether this is a usual day, whose bulletins are only written to the [`surveys_table`].
    fn keeps_surveys(&self) -> bool;

    /// For a queue that now delays a vehicle so long, unless that is about as usual. Before [`crate::Edition::Corrections`]
    /// the figure is the link's whole time.
    fn bulletin(&self, link: LinkPlace, queue: Queue, ms: u32, now: Time) -> Option<Bulletin<'_>>;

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

    /// A desk's answer to a driver who wants news, and is not moving. `behind` is the part of the driver's own queue that
    /// stands further back, in 256ths.
    fn advise(&self, spot: Spot, intent: Intent<Route>, behind: u8, news: Option<Bulletins>)
    -> Intent<Route>;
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
    /// How much longer the delay is than usual. In earlier editions it is the figure that was surveyed.
    pub ms: u32,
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
