//! Which route a driver takes. Drivers act on a route's cost today less its usual cost, so that only what is unusual
//! moves anybody, and never the study's own gap.

use std::cell::Cell;
use std::sync::{Mutex, PoisonError};

use tidewarp_model::Time;
use tidewarp_router::Clock;
use tidewarp_traffic::{LinkPlace, Queue};

use super::outlook::{News, Outlook, View};
use super::route::{DayRoute, LOOK_EVERY_MS, Prospect, Step};
use crate::router::{ArcId, BIN_MS, Graph, Journey, Landmarks, NEVER, Search, Start, Turn};

/// A link's delay is news if it is over its usual one by this much, or by one part in so many of the link's usual time. So a
/// queue is news however short the links are that it stands on.
const NEWS_MS: u32 = 60_000;
const NEWS_ONE_IN: u32 = 4;
/// Each driver diverts for a saving of their own, between these. If all had the same, they would all turn at once.
const SAVINGS_MS: [u32; 2] = [30_000, 180_000];
/// A delay's level is the square root of its number of these.
const LEVEL_MS: u32 = 15_000;
/// A driver who has a way gives up after so many. A long delay that no route avoids would otherwise have the whole city tried.
const MOST_LINKS_TRIED: u32 = 100_000;

pub fn least_saving_ms(draw: u16) -> u32 {
    let [least, most] = SAVINGS_MS;
    least + ((u64::from(most - least) * u64::from(draw)) >> u16::BITS) as u32
}

pub fn level_of(delay_ms: u32) -> u8 {
    u8::try_from((delay_ms / LEVEL_MS).isqrt()).unwrap_or(u8::MAX)
}

/// A clock that stops after [`MOST_LINKS_TRIED`].
struct Budget<C> {
    clock: C,
    tried: Cell<u32>,
    is_limited: bool,
}

impl<C: Clock> Clock for Budget<C> {
    fn after(&self, arc: ArcId, elapsed_ms: u32) -> u32 {
        match self.tried.replace(self.tried.get() + 1) {
            MOST_LINKS_TRIED.. if self.is_limited => NEVER,
            _ => self.clock.after(arc, elapsed_ms),
        }
    }

    fn at_turn_ms(&self, turn: Turn, elapsed_ms: u32) -> u32 {
        self.clock.at_turn_ms(turn, elapsed_ms)
    }
}

pub struct Finder {
    landmarks: Landmarks,
    search: Mutex<Search>,
}

impl Finder {
    pub fn new(graph: &Graph) -> Self {
        Self { landmarks: graph.landmarks(), search: Mutex::default() }
    }

    pub fn cheapest(
        &self,
        graph: &Graph,
        journey: Journey,
        limit_ms: u32,
        clock: impl Clock,
    ) -> Option<Vec<ArcId>> {
        // Each search starts afresh, so one that a panic cut short does no harm.
        let mut search = self.search.lock().unwrap_or_else(PoisonError::into_inner);
        let budget = Budget { clock, tried: Cell::new(0), is_limited: limit_ms != NEVER };
        graph.cheapest_by(&mut search, &self.landmarks, journey, limit_ms, &budget)?;
        Some(journey.route(&search)).filter(|arcs| !arcs.is_empty())
    }
}

/// A driver at an intersection, or about to reach it.
#[derive(Clone, Copy)]
pub struct Driver<'a> {
    pub start: Start,
    /// The next link, if the route has already given it.
    pub next: Option<ArcId>,
    pub route: DayRoute,
    pub long_routes: &'a [u64],
}

impl Driver<'_> {
    fn steps(self, graph: &Graph) -> impl Iterator<Item = Step> {
        let later =
            self.next.or(self.start.came_by).map(|arc| self.route.steps_after(arc, graph, self.long_routes));
        self.next.map(|arc| (arc, self.route)).into_iter().chain(later.into_iter().flatten())
    }

    fn arcs(self, graph: &Graph) -> impl Iterator<Item = ArcId> {
        self.steps(graph).map(|(arc, _)| arc)
    }

    /// It has yet to give its first exit.
    fn by_way_of(self, other: &[ArcId], graph: &Graph) -> DayRoute {
        self.route.by_way_of(other, &Vec::from_iter(self.steps(graph)), self.start, graph)
    }
}

pub enum Decision {
    Keeps(Prospect),
    /// The route has yet to give its first exit.
    Takes(DayRoute),
}

pub struct Adviser {
    pub outlook: Outlook,
    finder: Finder,
}

impl Adviser {
    pub fn new(outlook: Outlook) -> Self {
        Self { finder: Finder::new(&outlook.today), outlook }
    }

    /// How much longer a queue's delay is than usual, if that is news.
    pub fn news_ms(
        &self,
        link @ (from, exit): LinkPlace,
        queue: Queue,
        delay_ms: u32,
        now: Time,
    ) -> Option<u32> {
        let arc = self.outlook.today.arc_id(from, exit);
        let alone_ms = self.outlook.today.alone_ms(arc, now);
        let by_the_study = || {
            let entered = now.saturating_sub(Time::from(alone_ms) + Time::from(delay_ms));
            // Its bins blur when its queues came and went.
            let marks = (entered / BIN_MS..=now / BIN_MS + 1).map(|mark| mark * BIN_MS);
            marks.map(|mark| self.outlook.usual_delay_ms(arc, mark)).max().unwrap_or(0)
        };
        let usual_ms =
            self.outlook.surveys.as_ref().map_or_else(by_the_study, |it| it.delay_ms(link, queue, now));
        Some(delay_ms.saturating_sub(usual_ms))
            .filter(|&ms| ms > NEWS_MS.min(alone_ms.saturating_add(usual_ms) / NEWS_ONE_IN))
    }

    /// Whether an informed driver has a choice here, and either is due for a look or has had a link shut since the last.
    #[inline]
    pub fn wants_news(&self, driver @ Driver { start, route, .. }: Driver) -> bool {
        let (outlook, looked, now) = (&self.outlook, route.last_look(), start.depart);
        let has_shut = |arc| {
            outlook.is_doubtful(arc)
                && outlook.new_closures(arc).any(|it| looked < it.start && it.start <= now)
        };
        (route.wants_news_at(now)
            || outlook.has_surprise(looked, now) && driver.arcs(&outlook.today).any(has_shut))
            && outlook.today.leaving(start.origin).len() > 1
    }

    /// For an informed driver, whether moving, waiting or setting out.
    pub fn look(
        &self,
        driver @ Driver { start, route, .. }: Driver,
        draw: u16,
        news: Option<News>,
    ) -> Decision {
        let (outlook, graph, today) = (&self.outlook, &self.outlook.today, View::Today(news));
        let (prospect, saving_ms) = (route.prospect(), least_saving_ms(draw));
        let may_gain = outlook.may_be_cheaper && prospect == Prospect::Unknown;
        let is_unusual = |arc| {
            outlook.is_doubtful(arc) || news.is_some_and(|news| (news.bulletins)(arc, &|_| true).is_some())
        };
        let is_a_turn = |queue| matches!(queue, Queue::Turn(_));
        let has_news_here =
            news.zip(start.came_by).is_some_and(|(news, arc)| (news.bulletins)(arc, &is_a_turn).is_some());
        if prospect == Prospect::Unchanged && news.is_none()
            || !may_gain && !has_news_here && !driver.arcs(graph).any(is_unusual)
        {
            return Decision::Keeps(Prospect::Unchanged);
        }
        let own = Vec::from_iter(driver.arcs(graph));
        // Whoever comes near the hours of a ban every day is not put off by that.
        let is_used_to_risk = outlook.cost_ms(start, &own, View::Usual).is_none();
        let start = if is_used_to_risk { Start { caution_ms: 0, ..start } } else { start };
        let costs_ms =
            |route| [today, View::Usual, View::Calm].map(|view| outlook.cost_ms(start, route, view));
        let [own_ms, own_before_ms @ ..] = costs_ms(&own);
        let expected_ms = own_before_ms.into_iter().flatten().min().unwrap_or(NEVER);
        let delay_ms = own_ms.map_or(NEVER, |own_ms| own_ms.saturating_sub(expected_ms));
        let (level, bearable) =
            (level_of(delay_ms), if let Prospect::Bearable(it) = prospect { it } else { 0 });
        let is_worse = delay_ms >= saving_ms && level > bearable;
        // It falls, so a way round that has cleared is found in a few looks.
        let borne = if is_worse { level.saturating_add(1) } else { bearable.saturating_sub(1).min(level) };
        let keeps = Decision::Keeps(Prospect::Bearable(borne));
        if !is_worse && !may_gain {
            return keeps;
        }
        // Only the beginning of a route that was cut short is known.
        let own_ms = own_ms.filter(|_| !route.is_cut_short());
        let limit_ms = own_ms.map_or(NEVER, |own_ms| own_ms.saturating_sub(saving_ms));
        let Some(other) = self.cheapest(Driver { start, ..driver }, &own, limit_ms, today) else {
            return keeps;
        };
        let [other_ms, other_before_ms @ ..] = costs_ms(&other);
        let saves_more_than = |(own_before_ms, other_before_ms)| {
            let saved_ms = |own: Option<u32>, other: Option<u32>| {
                i64::from(own.unwrap_or(NEVER)) - i64::from(other.unwrap_or(NEVER))
            };
            saved_ms(own_ms, other_ms) - saved_ms(own_before_ms, other_before_ms) >= saving_ms.into()
        };
        if other.starts_with(&own)
            || own_ms.is_some() && !own_before_ms.into_iter().zip(other_before_ms).any(saves_more_than)
        {
            return keeps;
        }
        let shared = own.iter().zip(&other).take_while(|(one, other)| one == other);
        let shared_ms: Time = shared.map(|(&arc, _)| Time::from(graph.arc(arc).empty_ms)).sum();
        // A queue may clear, so the choice is left to the last look before the two routes part.
        let is_a_queue = || is_worse && outlook.cost_ms(start, &own, View::Today(None)) == Some(expected_ms);
        if shared_ms > LOOK_EVERY_MS && is_a_queue() || shared_ms > 0 && !outlook.is_usual_fork(start.origin)
        {
            return Decision::Keeps(prospect);
        }
        Decision::Takes(driver.by_way_of(&other, graph))
    }

    fn cheapest(&self, driver: Driver, own: &[ArcId], limit_ms: u32, view: View) -> Option<Vec<ArcId>> {
        let (start, graph, destination) = (driver.start, &self.outlook.today, driver.route.destination());
        // A trip that comes back to its destination is bound for a place along its last link.
        let last = own.last().copied().filter(|_| start.origin == destination);
        let journey = Journey { start, goal: last.map_or(destination, |arc| graph.tail(arc)), last };
        self.finder.cheapest(graph, journey, limit_ms, self.outlook.clock(start.depart, view))
    }

    /// For any driver whose next link is shut for good or leads only into a new ban, or whose route has run out. It has yet
    /// to give its first exit.
    pub fn way_round(&self, driver @ Driver { start, next, .. }: Driver) -> Option<DayRoute> {
        let (outlook, graph, today) = (&self.outlook, &self.outlook.today, View::Today(None));
        if next.is_some_and(|arc| !outlook.is_shut_for_good(arc, start.depart) && !self.sees_a_ban(driver)) {
            return None;
        }
        let own = Vec::from_iter(driver.arcs(graph));
        let other = [start, Start { caution_ms: 0, ..start }].into_iter().find_map(|start| {
            let own_ms = outlook.cost_ms(start, &own, today).filter(|_| !driver.route.is_cut_short());
            self.cheapest(Driver { start, ..driver }, &own, own_ms.unwrap_or(NEVER), today)
        });
        // With no route at all, they drive on towards whatever is in the way.
        let onwards = || next.is_none().then(|| self.cheapest(driver, &own, NEVER, View::Calm))?;
        Some(driver.by_way_of(
            &other.or_else(onwards).filter(|other| next.is_none() || !other.starts_with(&own))?,
            graph,
        ))
    }

    /// A ban of several links is posted at the end of its first.
    fn sees_a_ban(&self, driver: Driver) -> bool {
        let (graph, mut start) = (&self.outlook.today, driver.start);
        for arc in driver.arcs(graph) {
            if self.outlook.admission(start, arc) > start.depart {
                return true;
            }
            if !graph.is_inside_ban(arc) {
                break;
            }
            let depart = start.depart + Time::from(graph.alone_ms(arc, start.depart));
            let (origin, trail) = (graph.arc(arc).to, graph.trail_after(start, arc));
            start = Start { origin, came_by: Some(arc), trail, depart, ..start };
        }
        false
    }
}
