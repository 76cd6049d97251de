//! One day on a study's routes, with a change that nobody expected. Some drivers hear of it, and may divert.

mod adviser;
mod desks;
mod earlier;
mod guiding;
mod outlook;
mod route;
mod surveys;

use std::ops::Range;
use std::sync::{Arc, OnceLock};

use adviser::Adviser;
use desks::Desks;
use outlook::Outlook;
use route::DayRoute;
use surveys::UsualSurveys;
use tidewarp_model::hash::mix;
use tidewarp_model::{EarlierRun, LpId, LpSet, Prefetcher, Scenario, ScenarioError, Setting, Tiling, Time};
use tidewarp_traffic::rules::{ClassId, Hours, Rulebook};
use tidewarp_traffic::{Departure, Edition, Guidance, Incident, Link, Network, Sample, Settings, Traffic};

use crate::loading::{Guide, Routed, as_routed, is_study_run};
use crate::roads::{BaseNetwork, Roads};

/// A day goes on this long after the study's end and the last hours of its changes, so that its queues can clear.
pub const DAYS_OVERTIME_MS: Time = 2 * 3_600_000;

/// The model for a traffic scenario that has `day` beside `loading`.
pub type DayLoading<N> = Traffic<Day<N>>;

pub struct Day<N> {
    pub routed: Routed<N>,
    /// The study's last loading, which has the times that drivers are used to.
    usual: EarlierRun,
    /// The same day without its surprise. If it is `None`, this is that day, or else it has an earlier edition.
    usual_day: Option<EarlierRun>,
    /// `None` in earlier editions.
    usual_roads: Option<Roads<N>>,
    /// A trip is informed if its draw is under this many 2^32nds.
    informed: u64,
    seed: u64,
    least_delay_ms: Time,
    aids: OnceLock<(Advisers, Desks)>,
}

enum Advisers {
    Present(Box<Adviser>),
    Earlier(Box<earlier::Adviser>),
}

impl<N: BaseNetwork> Day<N> {
    #[inline]
    fn aids(&self) -> &(Advisers, Desks) {
        self.aids.get().expect("the first guide makes them")
    }

    /// It is the same whatever the share, so those who are informed in a smaller one are in a larger too.
    #[inline]
    fn draw(&self, trip: u32) -> u64 {
        mix(self.seed ^ u64::from(trip))
    }
}

impl<N: BaseNetwork> Network for Day<N> {
    type Guide = Guide;
    type Route = DayRoute;

    const PARKS_ON_LAST_LINK: bool = N::PARKS_ON_LAST_LINK;

    as_routed!(false);

    fn accepts(scenario: &Scenario) -> bool {
        is_study_run::<N>(scenario, "day")
    }

    fn read(root: &Setting, settings: &Settings) -> Result<Self, ScenarioError> {
        let (routed, keys) = (Routed::<N>::read(root, settings)?, root.get("day"));
        let (study, is_corrected) = (keys.scenario_before(), settings.edition >= Edition::Corrections);
        Ok(Self {
            usual_roads: is_corrected.then(|| routed.roads.as_in(&study)).transpose()?,
            usual: keys.get("usual").earlier_run()?,
            usual_day: keys.get("surveys").optional().map(|it| it.earlier_run()).transpose()?,
            informed: (keys.get("informed").number(0.0..=1.0)? * (1_u64 << u32::BITS) as f64) as u64,
            seed: mix(!settings.seed),
            // The shortest link too may be driven by way of a desk.
            least_delay_ms: if is_corrected {
                (routed.least_delay_ms() / 4).clamp(1, 2000)
            } else {
                routed.least_delay_ms()
            },
            aids: OnceLock::new(),
            routed,
        })
    }

    #[inline(always)]
    fn guidance(&self) -> Option<&dyn Guidance<DayRoute>> {
        Some(self)
    }

    fn guide(&self, lps: &LpSet) -> Guide {
        let roads = &self.routed.roads;
        let surveys = || {
            (roads.edition >= Edition::Refinements)
                .then(|| self.usual_day.as_ref().map(UsualSurveys::read).unwrap_or_default())
        };
        let advisers = || match &self.usual_roads {
            Some(usual) => {
                Advisers::Present(Adviser::new(Outlook::new([roads, usual], &self.usual, surveys())).into())
            }
            None => Advisers::Earlier(earlier::Adviser::new(roads, &self.usual).into()),
        };
        self.aids.get_or_init(|| (advisers(), Desks::new(roads)));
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
