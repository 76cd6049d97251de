//! Queues that reach back from a full link over a fork.
//!
//! Whoever waits at the fork for the full link holds up both its ways alike. So the loading's times show only what the
//! other way would save after the fork, which may be seconds, while the queue that turning off would end costs hours. Here
//! that queue is charged to the turn that causes it, provided that the driver at its head would gain by turning off. If
//! the full link is still the faster, the queue belongs to the equilibrium.
//! `journal/bugs/study-converges-behind-a-short-bottleneck.md` has the trials.

use std::ops::Range;

use tidewarp_model::Time;

use crate::blockages::Driver;
use crate::router::{ArcId, BIN_MS, Landmarks, Router, Search};

/// A link with a queue before it counts as full if its mean delay is this much of a full link's. It drains a little in
/// every gap of its traffic, but those who hold up the queue are the ones who find it full.
const NEARLY_FULL: f64 = 0.5;
/// Two ways of one fork that fill by turns starve each other, so they have that much between them, and each this much.
const FULL_BY_TURNS: f64 = 0.25;
/// The time over which a queue's growth is measured.
const MOMENT_MS: Time = 60_000;

/// A route that turns off before a full link, and is faster for the driver at the head of its queue.
pub struct WayRound {
    pub route: Vec<ArcId>,
    pub saving_ms: u32,
    /// The time in that queue, the driver's own or others', that the driver's keeping to the full link stands for.
    pub held_ms: u32,
    /// Whether it has a full link too, and so frees nobody.
    pub is_full: bool,
}

/// A drive down a link, by the loading's times.
#[derive(Clone, Copy)]
struct Passage {
    arc: ArcId,
    travel_ms: u32,
    delay_ms: u32,
    /// If the link counts as full, what it takes beyond that from the head of the queue: the wait for a place, and the
    /// rest of a full link's time.
    extra_ms: Option<u32>,
}

/// Which links count as full.
#[derive(Clone, Copy, PartialEq)]
enum Full {
    Alone,
    OrByTurns,
}

/// A full link of a route, with a queue before it.
struct FullLink {
    position: usize,
    passage: Passage,
    queued_ms: u32,
    /// How often it frees a place, and all the ways out of its fork.
    turn_ms: u32,
    beside: Range<ArcId>,
}

/// The driver's route must be open.
pub fn way_round(
    driver: &Driver,
    router: &Router,
    landmarks: &Landmarks,
    search: &mut Search,
) -> Option<WayRound> {
    let full_links = full_links(driver, router);
    if full_links.is_empty() {
        return None;
    }
    // A way that never fills is best. Failing that, one that fills by turns may still have more room than the driver's own.
    let mut way = |full| way_past(&full_links, full, driver, router, landmarks, search);
    match way(Full::OrByTurns) {
        Some(first) if !first.is_full => Some(first),
        first => way(Full::Alone).or(first),
    }
}

/// `full` is for the links off the driver's route.
fn way_past(
    full_links: &[FullLink],
    full: Full,
    &Driver { start, ends, depart, route: own, .. }: &Driver,
    router: &Router,
    landmarks: &Landmarks,
    search: &mut Search,
) -> Option<WayRound> {
    let at_the_head = |arc, elapsed_ms: u32| {
        let Passage { travel_ms, delay_ms, extra_ms, .. } =
            Passage::new(router, arc, depart, elapsed_ms, full);
        let after_ms = elapsed_ms + travel_ms;
        if own.contains(&arc) {
            let link = full_links.iter().find(|link| link.passage.arc == arc);
            return after_ms.saturating_add(link.and_then(|link| link.passage.extra_ms).unwrap_or(0));
        }
        let beside = || full_links.iter().find(|link| link.beside.contains(&arc));
        match extra_ms {
            Some(extra_ms) => after_ms.saturating_add(extra_ms),
            // While the driver before this one blocked the fork, its other ways drained.
            None => after_ms - beside().map_or(0, |link| delay_ms.min(link.turn_ms)),
        }
    };
    let own_ms = router.graph.cost_of(start, own.iter().copied(), at_the_head)?.cost_ms;
    let journey = router.journey(search, start, ends[1], own.iter().copied());
    let saving_ms = own_ms - router.graph.cheapest(search, landmarks, journey, own_ms, at_the_head)?;
    let route = journey.route(search);

    let turns_off =
        |link: &&FullLink| route.contains(&own[link.position - 1]) && !route.contains(&own[link.position]);
    let link = full_links.iter().filter(turns_off).max_by_key(|link| link.queued_ms)?;
    // A way round that is as congested, and hardly faster, could take little of the queue. One that is full has no room at all.
    let other_links = passages(router, depart, &route, full).filter(|passage| !own.contains(&passage.arc));
    let delay_ms: Option<u32> =
        other_links.map(|passage| passage.extra_ms.is_none().then_some(passage.delay_ms)).sum();
    let room = delay_ms
        .map_or(0.0, |delay_ms| (1.0 - f64::from(delay_ms) / f64::from(link.passage.delay_ms)).max(0.0));
    let share = (room + f64::from(saving_ms) / f64::from(link.passage.travel_ms)).min(1.0);
    let held_ms = Time::from(link.queued_ms).max(left_behind_ms(router, depart, &own[..link.position]));
    Some(WayRound { route, saving_ms, held_ms: (share * held_ms as f64) as u32, is_full: delay_ms.is_none() })
}

impl Passage {
    fn new(router: &Router, arc: ArcId, depart: Time, elapsed_ms: u32, full: Full) -> Self {
        let graph = &router.graph;
        // A link's time, the delay in that, and how much more it would have if it were full.
        let times_ms = |arc| {
            let travel_ms = router.after(arc, depart, elapsed_ms) - elapsed_ms;
            let delay_ms = travel_ms.saturating_sub(graph.arc(arc).empty_ms);
            let full_ms = if delay_ms > 0 { graph.full_ms(arc, depart + Time::from(elapsed_ms)) } else { 0 };
            [travel_ms, delay_ms, full_ms.saturating_sub(travel_ms)]
        };
        let fill =
            |[_, delay_ms, rest_ms]: [u32; 3]| f64::from(delay_ms) / f64::from((delay_ms + rest_ms).max(1));
        let own @ [travel_ms, delay_ms, rest_ms] = times_ms(arc);
        let is_full = match fill(own) {
            NEARLY_FULL.. => true,
            FULL_BY_TURNS.. if full == Full::OrByTurns => {
                graph.leaving(graph.tail(arc)).map(times_ms).map(fill).sum::<f64>() >= NEARLY_FULL
            }
            _ => false,
        };
        let extra_ms = is_full.then(|| graph.turn_ms(arc, travel_ms + rest_ms).saturating_add(rest_ms));
        Self { arc, travel_ms, delay_ms, extra_ms }
    }
}

/// Of an open route.
fn passages(router: &Router, depart: Time, route: &[ArcId], full: Full) -> impl Iterator<Item = Passage> {
    route.iter().scan(0, move |elapsed_ms, &arc| {
        let passage = Passage::new(router, arc, depart, *elapsed_ms, full);
        *elapsed_ms += passage.travel_ms;
        Some(passage)
    })
}

fn full_links(&Driver { depart, route, .. }: &Driver, router: &Router) -> Vec<FullLink> {
    let (mut links, mut queued_ms) = (Vec::new(), 0);
    for (position, passage) in passages(router, depart, route, Full::OrByTurns).enumerate() {
        if queued_ms > 0 && passage.extra_ms.is_some() {
            let turn_ms = router.graph.turn_ms(passage.arc, passage.travel_ms);
            let beside = router.graph.leaving(router.graph.tail(passage.arc));
            links.push(FullLink { position, passage, queued_ms, turn_ms, beside });
        } else {
            queued_ms = 0;
        }
        queued_ms += passage.delay_ms;
    }
    links
}

/// What a driver adds to a growing queue stays in it until it is as short again. On a busy road that can be long after
/// the last of those who caused it has gone, and far more than they waited themselves.
fn left_behind_ms(router: &Router, depart: Time, approach: &[ArcId]) -> Time {
    let time_ms =
        |later_ms| Time::from(approach.iter().fold(0, |ms, &arc| router.after(arc, depart + later_ms, ms)));
    let own_ms = time_ms(0);
    let bins = (1..).take_while(|bins| time_ms(bins * BIN_MS) > own_ms).count() as Time;
    time_ms(MOMENT_MS).saturating_sub(own_ms) * bins * (BIN_MS / MOMENT_MS)
}
