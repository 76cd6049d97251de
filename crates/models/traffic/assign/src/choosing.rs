//! The loading of an iteration: every trip sets out on its planned route, and may leave it at a fork that has been blocked.

use std::ops::Range;
use std::sync::{Arc, OnceLock};

use tidewarp_model::{EarlierRun, LpId, LpSet, Prefetcher, Scenario, ScenarioError, Setting, Tiling, Time};
use tidewarp_traffic::rules::{ClassId, Rulebook};
use tidewarp_traffic::{
    City, Departure, Incident, Link, Network, Sample, Settings, Sight, Traffic, Turn, WayLink,
};

use crate::forks::{Forks, Habits};
use crate::loading::{Guide, Routed, as_routed, is_study_run};
use crate::roads::BaseNetwork;
use crate::route::OpenRoute;

/// The model for a traffic scenario that has `choice` beside `loading`.
pub type ChoosingLoading<N> = Traffic<Choosing<N>>;

/// The same for the synthetic city with neither a project nor a region. It gives the same rows sooner, since the compiler leaves
/// out all rules: see `journal/cheap-loadings.md`.
pub type BareLoading = Traffic<Choosing<City, true>>;

pub struct Choosing<N, const IS_BARE: bool = false> {
    pub routed: Routed<N>,
    /// The loading before, which names the forks and has the times that drivers remember.
    yesterday: Option<EarlierRun>,
    /// The run that found the [jams](crate::jams), while only the trips near those are driven.
    jams: Option<EarlierRun>,
    habits: Habits,
    forks: OnceLock<Option<Forks>>,
}

impl<N: BaseNetwork, const IS_BARE: bool> Choosing<N, IS_BARE> {
    fn forks(&self) -> Option<&Forks> {
        self.forks
            .get_or_init(|| {
                Forks::read(&self.routed.roads, self.yesterday.as_ref()?, self.jams.as_ref(), self.habits)
            })
            .as_ref()
    }
}

impl<N: BaseNetwork, const IS_BARE: bool> Network for Choosing<N, IS_BARE> {
    type Guide = Guide;
    type Route = OpenRoute;

    const PARKS_ON_LAST_LINK: bool = N::PARKS_ON_LAST_LINK;
    const CHOOSES: bool = true;
    const IS_GRID: bool = IS_BARE && N::IS_GRID;

    as_routed!(IS_BARE);

    #[inline(always)]
    fn is_in_totals(trip: u32) -> bool {
        !N::was_skipped(trip)
    }

    fn accepts(scenario: &Scenario) -> bool {
        let has = |table| is_study_run::<N>(scenario, table);
        has("choice") && !(IS_BARE && (has("project") || has("region")))
    }

    fn read(root: &Setting, settings: &Settings) -> Result<Self, ScenarioError> {
        let keys = root.get("choice");
        let yesterday = keys.get("yesterday").optional().map(|name| name.earlier_run());
        Ok(Self {
            routed: Routed::read(root, settings)?,
            yesterday: yesterday.transpose()?,
            jams: keys.get("jams").optional().map(|name| name.earlier_run()).transpose()?,
            habits: Habits {
                perceived_percent: keys.get("perceived_percent").or(100).integer(0..=1000)?,
                forgets: keys.get("forgets").or(false).flag()?,
                is_sparing: keys.get("sparing").or(false).flag()?,
            },
            forks: OnceLock::new(),
        })
    }

    fn ways(&self, lps: &LpSet) -> Vec<WayLink> {
        self.routed.ask_ahead(lps);
        self.forks().map_or_else(Vec::new, |forks| forks.ways_of_tile(&self.routed.roads, lps))
    }

    fn links_along(&self, entered: &WayLink, route: OpenRoute) -> u16 {
        self.forks().map_or(0, |forks| forks.ways.links_along(entered, route, self.routed.long_routes()))
    }

    fn turn(&self, sight: &Sight, route: OpenRoute) -> Option<Turn<OpenRoute>> {
        self.forks()?.turn(&self.routed.roads, sight, route, self.routed.long_routes())
    }

    fn departure(&self, guide: &Guide, origin: LpId, index: u32) -> Option<Departure<OpenRoute>> {
        let Departure { time, trip, route } = self.routed.departure(guide, origin, index)?;
        Some(Departure { time, trip, route: route.into() })
    }

    #[inline(always)]
    fn next_exit(
        &self,
        guide: &Guide,
        at: LpId,
        approach: Option<u16>,
        route: &mut OpenRoute,
    ) -> Option<u16> {
        route.next_exit(guide.straight_on(at, approach), self.routed.long_routes())
    }

    fn destination(&self, route: OpenRoute) -> LpId {
        self.routed.destination(route.plan)
    }

    fn least_delay_ms(&self) -> Time {
        self.routed.least_delay_ms()
    }

    #[inline(always)]
    fn replayed_delay_ms(&self, from: LpId, exit: u16, entered: Time, sets_out: bool) -> u32 {
        if IS_BARE { 0 } else { self.routed.replayed_delay_ms(from, exit, entered, sets_out) }
    }

    fn incidents(&self, link: &Link) -> Vec<Incident> {
        self.routed.incidents(link)
    }

    fn guide(&self, lps: &LpSet) -> Guide {
        self.routed.guide(lps)
    }
}
