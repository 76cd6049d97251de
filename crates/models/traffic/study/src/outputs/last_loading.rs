//! The last iteration's links, travel times and routes. They are enough to compute its gap again.

use anyhow::Result;
use rayon::prelude::*;
use tidewarp::{Chain, EarlierRun, Model, Needs, Scenario, Time};
use tidewarp_assign::{BaseNetwork, Graph, Iteration, Loading, Reach, Router, TravelTimes, gap_sample_table};
use tidewarp_import::Imported;
use tidewarp_report::Roads;
use tidewarp_results::Writer;
use tidewarp_traffic::rules::ClassId;
use tidewarp_traffic::{City, Link};

use super::parquet_file::{column, write, write_batches};
use super::routes::{Census, write_routes};
use super::skims::write_skims;
use crate::StopCheck;
use crate::names::roads_of;

pub const GAP_SAMPLE: &str = "gap_sample.parquet";
const LINKS_AT_A_TIME: usize = 1 << 16;

pub struct LastLoading {
    pub roads: Roads,
    pub router: Router,
    mean_times: TravelTimes,
    /// In the order of their numbers.
    pub links: Vec<Link>,
    /// By arc, a position among the links.
    positions: Vec<u32>,
}

/// Fetches what it takes, and gives the work of writing them.
pub fn prepare_last_iteration(
    chain: &mut Chain,
    loading: Scenario,
    last: &Iteration,
    skim_period_ms: Option<Time>,
) -> Result<impl FnOnce(&Writer) -> Result<()> + Send + use<>> {
    let plans = chain.fetch(&last.plans.id)?;
    let replanning =
        if last.replanning == last.plans { plans.clone() } else { chain.fetch(&last.replanning.id)? };
    let (delays, check_stop) = (chain.fetch(&last.loading.id)?, chain.stop_check());
    let digest = last.loading.digest.clone();
    Ok(move |folder: &Writer| {
        let last_loading = LastLoading::read(&loading, &delays)?;
        write_gap_sample(folder, &replanning)?;
        last_loading.write(folder, (&plans, &digest), skim_period_ms, &*check_stop)
    })
}

/// Writes them for a comparison's base or project, into the results folder of that name.
pub fn write_case(
    chain: &mut Chain,
    name: &str,
    loading: &Scenario,
    last: &Iteration,
    skim_period_ms: Option<Time>,
) -> Result<()> {
    // A release that wrote none of this let go of the runs.
    if chain.had_finished() && chain.has_discarded(&last.loading.id) {
        return Ok(());
    }
    let plans = chain.fetch(&last.plans.id)?;
    let last_loading = LastLoading::read(loading, &chain.fetch(&last.loading.id)?)?;
    [&last.plans, &last.loading].into_iter().try_for_each(|run| chain.keep_only_here(&run.id))?;
    let mut folder = chain.folder().reopen_within(name)?;
    folder.reserve(&[], &Needs::default())?;
    // The empty name stands for the whole folder.
    folder.spare(Vec::from_iter(chain.had_finished().then(String::new)));
    last_loading.write(&folder, (&plans, &last.loading.digest), skim_period_ms, &*chain.stop_check())
}

impl LastLoading {
    pub fn read(scenario: &Scenario, loading: &EarlierRun) -> Result<Self> {
        fn graph<N: BaseNetwork>(scenario: &Scenario) -> Result<Graph> {
            Ok(Graph::new(&Loading::<N>::from_scenario(scenario)?.network.roads))
        }
        let roads = roads_of(scenario)?;
        let read_router = || {
            let graph =
                if roads.is_imported() { graph::<Imported>(scenario) } else { graph::<City>(scenario) }?;
            anyhow::Ok((TravelTimes::means(loading, &graph), Router::read(loading, graph)))
        };
        let read_links = || {
            let mut links: Vec<Link> = roads.links().collect();
            links.par_sort_unstable_by_key(|link| link.id);
            links
        };
        let (router, links) = rayon::join(read_router, read_links);
        let (mean_times, router) = router?;
        let graph = &router.graph;
        let mut positions = vec![0; graph.arcs()];
        (0..)
            .zip(&links)
            .for_each(|(position, link)| positions[graph.arc_id(link.from, link.exit) as usize] = position);
        Ok(Self { roads, router, mean_times, links, positions })
    }

    pub fn link(&self, arc: u32) -> &Link {
        &self.links[self.positions[arc as usize] as usize]
    }

    pub fn has_tolls(&self) -> bool {
        self.router.graph.rules_for(0).is_some_and(|(rulebook, _)| !rulebook.rules().tolls.is_empty())
    }

    /// What a way costs beyond its time, as money.
    pub fn toll(&self, Reach { cost_ms, elapsed_ms }: Reach, class: ClassId) -> f64 {
        f64::from(cost_ms - elapsed_ms) / 3_600_000.0
            * self.roads.rules.classes[usize::from(class)].money_an_hour()
    }

    pub fn arc(&self, link: &Link) -> u32 {
        self.router.graph.arc_id(link.from, link.exit)
    }

    fn write(
        &self,
        folder: &Writer,
        (plans, digest): (&EarlierRun, &str),
        skim_period_ms: Option<Time>,
        check_stop: StopCheck,
    ) -> Result<()> {
        let of_trips = || {
            let census = Census::of(plans, self.roads.intersections, self.roads.span.start);
            let skims = || {
                skim_period_ms
                    .map_or(Ok(()), |ms| write_skims(folder, (self, digest), ms, &census.minutes, check_stop))
            };
            let (skims, routes) =
                rayon::join(skims, || write_routes(folder, &self.router.graph, plans, &census));
            routes.and(skims)
        };
        let of_links = || rayon::join(|| self.write_links(folder), || self.write_times(folder));
        let ((links, times), trips) = rayon::join(of_links, of_trips);
        links.and(times).and(trips)
    }

    fn write_links(&self, folder: &Writer) -> Result<()> {
        let Self { roads, links, router, .. } = self;
        let columns = |links: &[Link]| {
            vec![
                column("link", links, |link| link.id),
                column("link_id", links, |link| roads.link_id(link.id)),
                column("from_lp", links, |link| link.from),
                column("to_lp", links, |link| link.to),
                column("from_node_id", links, |link| roads.intersection_name(link.from)),
                column("to_node_id", links, |link| roads.intersection_name(link.to)),
                column("length_m", links, |link| Some(link.length_m)),
                column("empty_ms", links, |link| router.graph.arc(self.arc(link)).empty_ms),
                column("enters_centroid", links, |link| router.graph.arc(self.arc(link)).enters_centroid),
            ]
        };
        write_batches(folder, "links.parquet", links.chunks(LINKS_AT_A_TIME).chain([&[][..]]).map(columns))
    }

    fn write_times(&self, folder: &Writer) -> Result<()> {
        let times = &self.mean_times;
        let marks =
            self.links.iter().flat_map(|link| times.marks(self.arc(link)).map(|mark| (link.id, mark)));
        let marks: Vec<_> = marks.collect();
        let columns = vec![
            column("link", &marks, |&(link, _)| link),
            column("entered", &marks, |&(_, (entered, _))| entered as i64),
            column("travel_ms", &marks, |&(_, (_, travel_ms))| travel_ms),
        ];
        write(folder, "link_times.parquet", columns)?;

        let waits = self
            .links
            .iter()
            .flat_map(|link| times.origin_waits(self.arc(link)).iter().map(|&wait| (link.id, wait)));
        let waits: Vec<_> = waits.collect();
        let columns = vec![
            column("link", &waits, |&(link, _)| link),
            column("depart", &waits, |&(_, [depart, _])| depart as i64),
            column("entered", &waits, |&(_, [_, entered])| entered as i64),
        ];
        write(folder, super::ORIGIN_WAITS, columns)
    }
}

fn write_gap_sample(folder: &Writer, replanning: &EarlierRun) -> Result<()> {
    let mut rows = Vec::new();
    replanning
        .read(&gap_sample_table(), EarlierRun::ALL_ROWS, |row| rows.push([row[2], row[3], row[4], row[5]]));
    let columns = vec![
        column("trip", &rows, |&[trip, ..]| trip as u32),
        column("depart", &rows, |&[_, depart, ..]| depart as i64),
        column("own_ms", &rows, |&[.., own_ms, _]| own_ms as u32),
        column("best_ms", &rows, |&[.., best_ms]| best_ms as u32),
    ];
    write(folder, GAP_SAMPLE, columns)
}
