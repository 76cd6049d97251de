//! One day on a study's routes, with a change that nobody expected. Some drivers hear of it, and may divert.

mod adviser;
mod desks;
mod route;

use std::ops::Range;
use std::sync::{Arc, OnceLock};

use adviser::Adviser;
use desks::Desks;
use route::DayRoute;
use tidewarp_model::hash::mix;
use tidewarp_model::{EarlierRun, LpId, LpSet, Prefetcher, Scenario, ScenarioError, Setting, Tiling, Time};
use tidewarp_traffic::rules::{ClassId, Hours, Rulebook};
use tidewarp_traffic::{
    Bulletin, Bulletins, Call, Departure, Guidance, Incident, Link, LinkPlace, Network, Sample, Settings,
    Spot, Traffic,
};

use crate::loading::{Guide, Routed, as_routed, is_study_run};
use crate::roads::BaseNetwork;

/// An informed driver looks at the news on the first link that is long enough, and then this often.
const LOOK_EVERY_MS: Time = 120_000;
/// A desk is asked this long before the link's end. With less, it would often be behind its askers and undo their work.
const LEAD_MS: Range<u32> = 2000..15_000;

/// The model for a traffic scenario that has `day` beside `loading`.
pub type DayLoading<N> = Traffic<Day<N>>;

pub struct Day<N> {
    pub routed: Routed<N>,
    /// The study's last loading, which has the times that drivers are used to.
    usual: EarlierRun,
    /// A trip is informed if its draw is under this many 2^32nds.
    informed: u64,
    seed: u64,
    least_delay_ms: Time,
    aids: OnceLock<(Adviser, Desks)>,
}

impl<N: BaseNetwork> Day<N> {
    #[inline]
    fn aids(&self) -> &(Adviser, Desks) {
        self.aids.get().expect("the first guide makes them")
    }

    /// It is the same whatever the share, so those who are informed in a smaller one are in a larger too.
    #[inline]
    fn draw(&self, trip: u32) -> u64 {
        mix(self.seed ^ u64::from(trip))
    }
}

impl<N: BaseNetwork> Guidance<DayRoute> for Day<N> {
    #[inline]
    fn informs_anyone(&self) -> bool {
        self.informed > 0
    }

    #[inline]
    fn is_informed(&self, trip: u32) -> bool {
        self.draw(trip) >> u32::BITS < self.informed
    }

    #[inline]
    fn is_desk(&self, intersection: LpId) -> bool {
        Desks::of(intersection) == intersection
    }

    fn bulletin(&self, (from, exit): LinkPlace, travel_ms: u32, now: Time) -> Option<Bulletin<'_>> {
        let (adviser, desks) = self.aids();
        let link = adviser.graph().arc_id(from, exit);
        adviser.is_news(link, travel_ms, now).then(|| Bulletin { link, desks: desks.near(from) })
    }

    #[inline]
    fn call(
        &self,
        route: DayRoute,
        (from, exit): LinkPlace,
        to: LpId,
        free_flow_ms: u32,
        arrival: Time,
    ) -> Option<Call<DayRoute>> {
        let lead_ms =
            (free_flow_ms / 2).min(LEAD_MS.end.max(self.least_delay_ms as u32)).min(u16::MAX.into());
        let is_long_enough = lead_ms >= LEAD_MS.start.max(self.least_delay_ms as u32);
        (route.wants_news_at(arrival) && is_long_enough && to != route.destination()).then(|| {
            let route = route.calling(self.aids().0.graph().arc_id(from, exit), lead_ms as u16);
            Call { to: Desks::of(to), lead_ms, route, has_diverted: false }
        })
    }

    fn answer(
        &self,
        route: DayRoute,
        trip: u32,
        now: Time,
        news: Option<Bulletins>,
    ) -> Option<Call<DayRoute>> {
        let ((link, lead_ms), adviser) = (route.calling_from()?, &self.aids().0);
        let (to, arrival) = (adviser.graph().arc(link).to, now + Time::from(lead_ms));
        let start = adviser.start(to, Some(link), self.class_of(trip), arrival);
        let (route, has_diverted) =
            adviser.look_ahead(start, route, self.draw(trip) as u16, news, self.routed.long_routes());
        Some(Call { to, lead_ms, route: route.looking_again_at(arrival + LOOK_EVERY_MS), has_diverted })
    }

    #[inline]
    fn turn_off(
        &self,
        Spot { at, came_by, trip, time }: Spot,
        exit: Option<u16>,
        route: DayRoute,
    ) -> Option<(u16, DayRoute)> {
        let adviser = &self.aids().0;
        if !exit.map_or(route.is_cut_short(), |_| adviser.is_near_a_change(at)) {
            return None;
        }
        let start = match came_by {
            Some((from, exit)) => {
                adviser.start(at, Some(adviser.graph().arc_id(from, exit)), self.class_of(trip), time)
            }
            None => self.routed.roads.start(adviser.graph(), at, trip, time),
        };
        adviser.way_round(start, exit, route, self.is_informed(trip), self.routed.long_routes())
    }
}

impl<N: BaseNetwork> Network for Day<N> {
    type Guide = Guide;
    type Route = DayRoute;

    const PARKS_ON_LAST_LINK: bool = N::PARKS_ON_LAST_LINK;

    as_routed!();

    fn accepts(scenario: &Scenario) -> bool {
        is_study_run::<N>(scenario, "day")
    }

    fn read(root: &Setting, settings: &Settings) -> Result<Self, ScenarioError> {
        let (routed, keys) = (Routed::read(root, settings)?, root.get("day"));
        Ok(Self {
            usual: keys.get("usual").earlier_run()?,
            informed: (keys.get("informed").number(0.0..=1.0)? * (1_u64 << u32::BITS) as f64) as u64,
            seed: mix(!settings.seed),
            least_delay_ms: routed.least_delay_ms(),
            aids: OnceLock::new(),
            routed,
        })
    }

    #[inline(always)]
    fn guidance(&self) -> Option<&dyn Guidance<DayRoute>> {
        Some(self)
    }

    fn guide(&self, lps: &LpSet) -> Guide {
        self.aids
            .get_or_init(|| (Adviser::new(&self.routed.roads, &self.usual), Desks::new(&self.routed.roads)));
        self.routed.guide(lps)
    }

    /// A study's routes merely avoid a link that is closed for good. These do not, so it has to stop them.
    fn rulebook_before_project(&self) -> Option<&Arc<Rulebook>> {
        self.routed.rulebook_before_project()
    }

    fn incidents(&self, link: &Link) -> Vec<Incident> {
        let is_closed = self.routed.roads.changes.get(&link.id).is_some_and(|change| change.closed);
        let closure = is_closed.then_some(Incident { from: 0, to: Hours::ALWAYS.to.into(), capacity: 0.0 });
        self.routed.incidents(link).into_iter().chain(closure).collect()
    }

    fn departure(&self, guide: &Guide, origin: LpId, index: u32) -> Option<Departure<DayRoute>> {
        let Departure { time, trip, route } = self.routed.departure(guide, origin, index)?;
        Some(Departure { time, trip, route: DayRoute::new(route, self.is_informed(trip)) })
    }

    #[inline(always)]
    fn next_exit(&self, guide: &Guide, at: LpId, approach: Option<u16>, route: &mut DayRoute) -> Option<u16> {
        route.next_exit(guide.straight_on(at, approach), self.routed.long_routes())
    }

    fn destination(&self, route: DayRoute) -> LpId {
        route.destination()
    }

    fn trip_count(&self) -> Option<u32> {
        self.routed.roads.base.trip_count()
    }

    fn least_delay_ms(&self) -> Time {
        self.least_delay_ms
    }
}
