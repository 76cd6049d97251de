//! Finds the rows that a run could have recorded aside, and did not, by driving it again.

use std::sync::atomic::Ordering;

use tidewarp_assign::{BaseNetwork, DayLoading, Loading};
use tidewarp_import::{Imported, TripCounts, earlier_rules};
use tidewarp_model::{LpId, Model, ModelSpec, Scenario, Setting, Table, Time};
use tidewarp_results::{Folder, Summary, hex};
use tidewarp_rows::{RowDigest, read_words};
use tidewarp_sequential::{Oracle, Outcome, Sequential};
use tidewarp_traffic::{City, LedgerEntry, Traffic, aside_waits_table, link_stats_table};
use tidewarp_web::report::{INTERRUPTED, Run};

use crate::origin_waits::OriginWaits;

const RECORDS_WAITS: &str = "output.aside_waits=true";
/// A new run with more links to drive than this records its waits, so that it never takes over seconds to drive again.
const MOST_UNRECORDED_TRAVERSALS: f64 = 10e6;
/// Half a minute's work at most.
const MOST_QUICK_EVENTS: u64 = 50_000_000;
const MOST_QUICK_LPS: u32 = 1_000_000;
/// However few the events are.
const BYTES_OF_AN_LP: u64 = 500;
const EVENTS_AT_A_TIME: u64 = 100_000;

/// Has a large run record the waits that its bottlenecks need, unless its scenario says otherwise.
pub fn asides(scenario: &Scenario) -> Vec<String> {
    let needs_them = |root: Setting| {
        let (output, demand) = (root.get("output"), root.get("demand"));
        let tables = output.get("tables").or("[link_stats]").list().ok()?;
        if !tables.iter().any(|name| name.choice(&[("link_stats", ())]).is_ok())
            || output.get("delays").or(false).flag().ok()?
            || output.get("aside_waits").optional().is_some()
        {
            return None;
        }
        let number = |setting: Setting| setting.number(0.0..=f64::MAX).unwrap_or(0.0);
        let trips =
            TripCounts::of(scenario).map_or_else(|| number(demand.get("trips")), |it| it.within as f64);
        let is_vast = number(root.get("city").get("intersections")) > MOST_QUICK_LPS.into();
        Some(is_vast || trips * number(demand.get("mean_links").or(50)) > MOST_UNRECORDED_TRAVERSALS)
    };
    Vec::from_iter((scenario.root().ok().and_then(needs_them) == Some(true)).then(|| RECORDS_WAITS.into()))
}

pub fn waits_of(run: &Run, may_take_long: bool) -> Option<OriginWaits> {
    let aside = Aside {
        name: "waits at origins",
        setting: RECORDS_WAITS,
        table: aside_waits_table(),
        empty: &OriginWaits::default,
        add: |waits, row| {
            let &[_, origin, exit, wait_ms] = row else { unreachable!() };
            waits.add_one(origin as LpId, exit as u32, wait_ms);
        },
    };
    aside.replay(run, may_take_long)
}

/// A table that changes no event, and how its rows are summed.
pub struct Aside<'a, Sums> {
    pub name: &'a str,
    /// The override that has it written.
    pub setting: &'a str,
    pub table: Table,
    pub empty: &'a dyn Fn() -> Sums,
    pub add: fn(&mut Sums, &[u64]),
}

impl<'a, Sums> Aside<'a, Sums> {
    pub fn ledger(empty: &'a dyn Fn() -> Sums, add: fn(&mut Sums, &[u64])) -> Self {
        Self { name: "ledger", setting: "output.aside_ledger=true", table: LedgerEntry::table(), empty, add }
    }

    /// As far as the run is saved. `None` after Ctrl-C, or if it has no `link_stats`, is too large, or does not come out the same.
    pub fn replay(&self, Run { folder, scenario, spec }: &Run, may_take_long: bool) -> Option<Sums> {
        let saved = Saved::in_folder(folder, spec)?;
        if saved.events() > MOST_QUICK_EVENTS || spec.lps > MOST_QUICK_LPS {
            let fits = u64::from(spec.lps) * BYTES_OF_AN_LP < tidewarp_process::machine_bytes() / 4;
            if !may_take_long || !fits {
                return None;
            }
            let (path, name) = (folder.path().display(), self.name);
            eprintln!("{path} did not record its {name}, so it is driven again, as by `tidewarp verify`.");
        }
        let replay = |rules: Option<String>| {
            let mut scenario = scenario.clone();
            scenario.overrides.extend(rules.into_iter().chain([self.setting.into()]));
            saved
                .replay_on::<City, _>(&scenario, self)
                .or_else(|| saved.replay_on::<Imported, _>(&scenario, self))
        };
        [None].into_iter().chain(earlier_rules(scenario).into_iter().map(Some)).find_map(replay)
    }
}

/// How far a replay is to go, and what shows that it is the folder's run.
struct Saved {
    before: Time,
    proof: Proof,
}

enum Proof {
    Events {
        count: u64,
        digest: String,
    },
    /// For a run that goes on or was killed, and so has no summary.
    LinkRows {
        table: usize,
        digest: RowDigest,
    },
}

impl Saved {
    fn in_folder(folder: &Folder, spec: &ModelSpec) -> Option<Self> {
        let link_stats = link_stats_table();
        let table = spec.tables.iter().position(|table| *table == link_stats)?;
        // A run that stopped while it was catching up may have more rows than its events gave.
        let has_all_events =
            |it: &Summary| it.events_committed > 0 && (it.gvt().is_some() || it.is_complete(spec));
        if let Some(summary) = folder.summary().ok()?.filter(has_all_events) {
            let before = if summary.is_complete(spec) {
                Time::MAX
            } else {
                summary.gvt().unwrap_or(spec.end).min(spec.end)
            };
            let proof = Proof::Events { count: summary.events_committed, digest: summary.event_digest };
            return Some(Self { before, proof });
        }
        let (mut digest, mut before) = (RowDigest::default(), 0);
        for name in folder.unbroken_files(&link_stats.name).ok()? {
            let words = read_words(&link_stats, folder.read(name).ok()??.into()).ok()?;
            digest = digest.then(RowDigest::of_rows(link_stats.width(), &words));
            before = words.chunks(link_stats.width()).last().map_or(before, |row| row[0].saturating_add(1));
        }
        Some(Self { before, proof: Proof::LinkRows { table, digest } })
    }

    fn events(&self) -> u64 {
        match self.proof {
            Proof::Events { count, .. } => count,
            // A link's row stands for about ten events.
            Proof::LinkRows { digest, .. } => 10 * digest.rows,
        }
    }

    fn replay_on<N: BaseNetwork, Sums>(&self, scenario: &Scenario, aside: &Aside<Sums>) -> Option<Sums> {
        if DayLoading::<N>::accepts(scenario) {
            self.replay_by::<DayLoading<N>, _>(scenario, aside)
        } else if Loading::<N>::accepts(scenario) {
            self.replay_by::<Loading<N>, _>(scenario, aside)
        } else {
            self.replay_by::<Traffic<N>, _>(scenario, aside)
        }
    }

    fn replay_by<M: Model, Sums>(&self, scenario: &Scenario, aside: &Aside<Sums>) -> Option<Sums> {
        let model = M::accepts(scenario).then(|| M::from_scenario(scenario))?.ok()?;
        let position = model.spec().tables.iter().position(|table| *table == aside.table)?;
        let (mut run, mut goes_on, width) = (Oracle::new(&model).ok()?, true, link_stats_table().width());
        let (mut sums, mut link_rows) = ((aside.empty)(), RowDigest::default());
        while goes_on && let Some(events) = self.next_step(run.outcome()) {
            if INTERRUPTED.load(Ordering::Relaxed) {
                return None;
            }
            goes_on = run.advance(events).ok()?;
            let rows = run.rows()[position].chunks(aside.table.width());
            rows.filter(|row| row[0] < self.before).for_each(|row| (aside.add)(&mut sums, row));
            if let Proof::LinkRows { table, digest } = self.proof {
                let words = &run.rows()[table];
                let saved = words.len().min((digest.rows - link_rows.rows) as usize * width);
                link_rows = link_rows.then(RowDigest::of_rows(width, &words[..saved]));
            }
            run.rows().iter_mut().for_each(Vec::clear);
        }
        match &self.proof {
            Proof::Events { digest, .. } => hex(run.outcome().event_digest) == *digest,
            Proof::LinkRows { digest, .. } => link_rows == *digest,
        }
        .then_some(sums)
    }

    /// How many events to handle next, if any. A stopped run's digest comes out only after just as many as it had.
    fn next_step(&self, so_far: &Outcome) -> Option<u64> {
        match self.proof {
            Proof::Events { count, .. } if self.before < Time::MAX => {
                (so_far.events < count).then(|| EVENTS_AT_A_TIME.min(count - so_far.events))
            }
            _ => (so_far.gvt < self.before).then_some(EVENTS_AT_A_TIME),
        }
    }
}
