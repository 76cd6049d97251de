//! Queues behind a driver who waits for a link that an incident has shut or narrowed.
//!
//! Everyone in such a queue is held alike, so by the loading's times no way round the incident is any faster. But the
//! driver at its head could have turned off, and then so could the next. So these trips are judged as if each had been
//! at the head. `journal/bugs/study-keeps-drivers-at-closed-road.md` has the reasons.
//!
//! [`crate::spillback`] finds such queues by the loading's times alone, and moves their drivers a few at a time.

use std::collections::{BTreeMap, HashSet};

use tidewarp_model::{EarlierRun, LpId, Time};
use tidewarp_traffic::incident_waits_table;

use crate::plans::Plans;
use crate::router::{ArcId, BIN_MS, Landmarks, Router, Search, Start};

/// A smaller saving, or one under this part of the wait, is left to the usual rule. All who are diverted switch at
/// once, which would never settle if the way round were only just faster.
const LEAST_SAVING_MS: u32 = 60_000;
const LEAST_PART_OF_WAIT: u32 = 10;
/// The wait on a narrowed link shrinks as drivers leave it, so it takes more.
const LEAST_PART_OF_DELAY: u32 = 2;
/// After so long in the queue, a slight saving is too small a share of the trip for the usual rule or the gap to see,
/// though it is what keeps the queue alive. It counts if the way round has no more than that delay of its own.
const LONG_HOLD_MS: u32 = 120_000;
const SLIGHT_MS: u32 = 3000;

/// The blockages whose first driver had a faster way, by the approach and the link of the incident. Behind one who had none,
/// turning off gains nothing.
#[derive(Default)]
pub struct Blockages(BTreeMap<[ArcId; 2], Vec<Blockage>>);

#[derive(Clone, Copy)]
struct Blockage {
    since: Time,
    until: Time,
    is_shut: bool,
    first_trip: u32,
}

pub struct Driver<'a> {
    pub trip: u32,
    pub start: Start,
    pub ends: [LpId; 2],
    pub depart: Time,
    pub route: &'a [ArcId],
}

impl Blockages {
    pub fn read(
        loading: &EarlierRun,
        plans: &EarlierRun,
        router: &Router,
        landmarks: &Landmarks,
        class_of: impl Fn(u32) -> u8,
    ) -> Self {
        let (mut seen, mut bins) = (Vec::new(), HashSet::new());
        loading.read(&incident_waits_table(), EarlierRun::ALL_ROWS, |row| {
            let &[since, at, from, from_exit, exit, trip, origin, is_shut, until] = row else {
                unreachable!()
            };
            let turn = [(from, from_exit), (at, exit)]
                .map(|(lp, exit)| router.graph.arc_id(lp as LpId, exit as u16));
            // Every driver waits in turn for a narrowed link, and one in each bin stands for the others.
            if bins.insert((turn, until, since / BIN_MS)) {
                seen.push((
                    origin as LpId,
                    turn,
                    Blockage { since, until, is_shut: is_shut != 0, first_trip: trip as u32 },
                ));
            }
        });
        seen.sort_by_key(|&(origin, ..)| origin);
        let (mut blockages, mut search) = (Self::default(), Search::default());
        for seen in seen.chunk_by(|one, other| one.0 == other.0) {
            let plans = Plans::read(plans, seen[0].0..seen[0].0 + 1);
            for &(origin, turn, blockage) in seen {
                let Some(plan) = plans.from(origin).iter().find(|plan| plan.trip == blockage.first_trip)
                else {
                    continue;
                };
                let route = Vec::from_iter(router.graph.follow(origin, plan, &plans));
                let driver = Driver {
                    trip: plan.trip,
                    start: Start::new(origin, class_of(plan.trip), plan.time),
                    ends: [origin, plan.route.destination],
                    depart: plan.time,
                    route: &route,
                };
                let alone = Self([(turn, vec![blockage])].into());
                if alone.way_round(&driver, router, landmarks, &mut search).is_some() {
                    blockages.0.entry(turn).or_default().push(blockage);
                }
            }
        }
        blockages
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// A route that is clearly faster than waiting, for a driver who was in one of the queues and bound for its link.
    pub fn way_round(
        &self,
        driver: &Driver,
        router: &Router,
        landmarks: &Landmarks,
        search: &mut Search,
    ) -> Option<Vec<ArcId>> {
        let &Driver { start, ends, depart, route, .. } = driver;
        let (position, Blockage { since, until, is_shut, .. }) = self.first_met(driver, router)?;
        let (before, link) = (&route[..position], route[position]);
        let wait_ms = |elapsed_ms: u32| {
            let reached = since.max(depart + Time::from(elapsed_ms));
            if is_shut {
                return until.saturating_sub(reached).try_into().unwrap_or(u32::MAX);
            }
            router.times.delayed_ms(link, reached).map_or(0, |ms| ms - router.graph.arc(link).empty_ms)
        };
        let at_the_head = |arc: ArcId, elapsed_ms: u32| {
            let unhindered_ms = elapsed_ms.saturating_add(router.graph.arc(arc).empty_ms);
            match arc {
                _ if arc == link => unhindered_ms.saturating_add(wait_ms(elapsed_ms)),
                _ if before.contains(&arc) => unhindered_ms,
                _ => router.after(arc, depart, elapsed_ms),
            }
        };
        let time_of = |arcs: &[ArcId]| arcs.iter().fold(0, |elapsed_ms, &arc| at_the_head(arc, elapsed_ms));
        let part = if is_shut { LEAST_PART_OF_WAIT } else { LEAST_PART_OF_DELAY };
        let clear_saving_ms = LEAST_SAVING_MS.max(wait_ms(time_of(before)) / part);
        let held_ms = router.reach(start, before.iter().copied())?.elapsed_ms.saturating_sub(time_of(before));
        let least_saving_ms = if held_ms > LONG_HOLD_MS { SLIGHT_MS } else { clear_saving_ms };
        let (own_ms, journey) = (
            router.graph.cost_of(start, route.iter().copied(), at_the_head)?.cost_ms,
            router.journey(search, start, ends[1], route.iter().copied()),
        );
        let best_ms = router.graph.cheapest(
            search,
            landmarks,
            journey,
            own_ms.checked_sub(least_saving_ms)?,
            at_the_head,
        )?;

        let other = journey.route(search);
        let if_it_were_empty = |elapsed_ms: u32, arc: &ArcId| match route.contains(arc) {
            true => at_the_head(*arc, elapsed_ms),
            false => elapsed_ms.saturating_add(router.graph.arc(*arc).empty_ms),
        };
        let flows_freely = best_ms.saturating_sub(other.iter().fold(0, if_it_were_empty)) <= SLIGHT_MS;
        (!other.contains(&link) && (own_ms - best_ms > clear_saving_ms || flows_freely)).then_some(other)
    }

    /// With the position of its link in the route. A driver came to it no sooner than on empty roads, and no
    /// later than by the loading's times.
    fn first_met(&self, driver: &Driver, router: &Router) -> Option<(usize, Blockage)> {
        let (mut soonest, mut elapsed_ms) = (driver.depart, 0);
        driver.route.windows(2).zip(1..).find_map(|(turn, position)| {
            soonest += Time::from(router.graph.arc(turn[0]).empty_ms);
            elapsed_ms = router.after(turn[0], driver.depart, elapsed_ms);
            let latest = driver.depart + Time::from(elapsed_ms);
            let was_met = |blockage: &&Blockage| {
                blockage.first_trip == driver.trip || (soonest < blockage.until && blockage.since <= latest)
            };
            Some((position, *self.0.get(turn)?.iter().find(was_met)?))
        })
    }
}
