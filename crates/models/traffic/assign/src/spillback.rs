//! Queues that reach back from a full link over a fork.
//!
//! Whoever waits at the fork for the full link holds up both its ways alike. So the loading's times show only what the
//! other way would save after the fork, which may be seconds, while the queue that turning off would end costs hours. Here
//! that queue is charged to the turn that causes it, provided that the driver at its head would gain by turning off. If
//! the full link is still the faster, the queue belongs to the equilibrium.
//! `journal/bugs/study-converges-behind-a-short-bottleneck.md` has the trials.

use tidewarp_model::Time;

use crate::blockages::Driver;
use crate::router::{ArcId, BIN_MS, Landmarks, Router, Search};

/// A link with a queue before it counts as full if its mean delay is this much of a full link's. It drains a little in
/// every gap of its traffic, but those who hold up the queue are the ones who find it full.
const NEARLY_FULL: f64 = 0.5;
/// The time over which a queue's growth is measured.
const MOMENT_MS: Time = 60_000;

/// A route that turns off before a full link, and is faster for the driver at the head of its queue.
pub struct WayRound {
    pub route: Vec<ArcId>,
    pub saving_ms: u32,
    /// The time in that queue, the driver's own or others', that the driver's keeping to the full link stands for.
    pub held_ms: u32,
}

/// A full link of a route, with a queue before it.
struct FullLink {
    position: usize,
    travel_ms: u32,
    delay_ms: u32,
    queued_ms: u32,
    /// What it takes beyond that from the head of the queue: the wait for a place, and the rest of a full link's time.
    extra_ms: u32,
}

/// The driver's route must be open.
pub fn way_round(
    driver: &Driver,
    router: &Router,
    landmarks: &Landmarks,
    search: &mut Search,
) -> Option<WayRound> {
    let (&Driver { ends, depart, route: own, .. }, full_links) = (driver, full_links(driver, router));
    if full_links.is_empty() {
        return None;
    }
    let at_the_head = |arc, elapsed_ms| {
        let extra_ms =
            full_links.iter().find(|link| own[link.position] == arc).map_or(0, |link| link.extra_ms);
        router.after(arc, depart, elapsed_ms).saturating_add(extra_ms)
    };
    let own_ms = own.iter().fold(0, |elapsed_ms, &arc| at_the_head(arc, elapsed_ms));
    let journey = router.journey(search, ends, depart, own.iter().copied());
    let saving_ms = own_ms - router.fastest_for(search, landmarks, journey, own_ms, at_the_head)?;
    let route = journey.route(search);

    let turns_off =
        |link: &&FullLink| route.contains(&own[link.position - 1]) && !route.contains(&own[link.position]);
    let link = full_links.iter().filter(turns_off).max_by_key(|link| link.queued_ms)?;
    // A way round that is as congested, and hardly faster, could take little of the queue.
    let other_links = passages(router, depart, &route).filter(|(arc, ..)| !own.contains(arc));
    let delay_ms: u32 = other_links.map(|(.., delay_ms)| delay_ms).sum();
    let room = (1.0 - f64::from(delay_ms) / f64::from(link.delay_ms)).max(0.0);
    let share = (room + f64::from(saving_ms) / f64::from(link.travel_ms)).min(1.0);
    let held_ms = Time::from(link.queued_ms).max(left_behind_ms(router, depart, &own[..link.position]));
    Some(WayRound { route, saving_ms, held_ms: (share * held_ms as f64) as u32 })
}

/// Each arc of an open route, with its time and its delay.
fn passages(router: &Router, depart: Time, route: &[ArcId]) -> impl Iterator<Item = (ArcId, u32, u32)> {
    route.iter().scan(0, move |elapsed_ms, &arc| {
        let travel_ms = router.after(arc, depart, *elapsed_ms) - *elapsed_ms;
        *elapsed_ms += travel_ms;
        Some((arc, travel_ms, travel_ms.saturating_sub(router.graph.arc(arc).empty_ms)))
    })
}

fn full_links(&Driver { depart, route, .. }: &Driver, router: &Router) -> Vec<FullLink> {
    let (mut links, mut queued_ms) = (Vec::new(), 0);
    for (position, (arc, travel_ms, delay_ms)) in passages(router, depart, route).enumerate() {
        let full_ms = router.graph.full_ms(arc).max(travel_ms);
        let full_delay_ms = delay_ms + (full_ms - travel_ms);
        if queued_ms == 0 || delay_ms == 0 || f64::from(delay_ms) < NEARLY_FULL * f64::from(full_delay_ms) {
            queued_ms = 0;
        } else {
            let extra_ms = router.graph.turn_ms(arc, full_ms).saturating_add(full_ms - travel_ms);
            links.push(FullLink { position, travel_ms, delay_ms, queued_ms, extra_ms });
        }
        queued_ms += delay_ms;
    }
    links
}

/// What a driver adds to a growing queue stays in it until it is as short again. On a busy road that can be long after
/// the last of those who caused it has gone, and far more than they waited themselves.
fn left_behind_ms(router: &Router, depart: Time, approach: &[ArcId]) -> Time {
    let time_ms =
        |later_ms| router.route_ms(depart + later_ms, approach.iter().copied()).map_or(0, Time::from);
    let own_ms = time_ms(0);
    let bins = (1..).take_while(|bins| time_ms(bins * BIN_MS) > own_ms).count() as Time;
    time_ms(MOMENT_MS).saturating_sub(own_ms) * bins * (BIN_MS / MOMENT_MS)
}
