//! The coordinator's notes on one run: statistics, the timeline, and what the live page shows.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidewarp_checkpoint::{Address, CheckpointId, Counters, EpochId, Manifest, RunId, SaveTimes};
use tidewarp_messages::{Measurement, Tree, Work, nanoseconds};
use tidewarp_model::{TileGeometry, Time, WorkerId};
use tidewarp_telemetry::{Incident, MachineOverview, Overview, TileMap, TimelineRow, Trace};

use super::holdups::HoldupMeter;

/// Past these, a very long run's notes stop growing.
const MOST_TIMELINE_ROWS: usize = 2_000_000;
const MOST_INCIDENTS: usize = 1000;
/// For a client to fetch the trace of a run that has ended.
const TIME_TO_COLLECT: Duration = Duration::from_secs(10);
/// Its position, owner, load, work and size.
const BYTES_FOR_A_TILE: usize = 24;
/// These go into every manifest.
const MOST_SAVES: usize = 16;

/// The steps of a checkpoint, in order.
#[derive(Clone, Copy)]
pub enum SaveStep {
    Ordered(Time),
    Cut,
    Exchanged,
    Merged,
    PiecesKept,
    ManifestKept,
    Published,
}

#[derive(Default)]
pub struct Telemetry {
    notes: Option<Notes>,
    /// When the coordinator took up the run.
    taken_up_at: Duration,
    /// Why the run's epochs have ended since it last got anywhere, so that a lasting fault is reported once.
    pub last_endings: BTreeSet<String>,
    ended_at: Option<Duration>,
    crowding: Crowding,
}

/// How full the room is that the notes on all runs share.
#[derive(Clone, Copy, Default, PartialEq)]
enum Crowding {
    #[default]
    Roomy,
    /// Traces stop growing first, since every run has a timeline and few ask for a trace.
    Tight,
    Full,
}

/// Keeps the notes on all runs within `room` bytes. Those on runs that have ended give way, from the oldest.
pub fn share_room(now: Duration, all: &mut BTreeMap<RunId, Telemetry>, room: usize) {
    let (mut held, tight) = (all.values().map(Telemetry::bytes).sum::<usize>(), room / 4 * 3);
    let is_stale = |it: &Telemetry| it.ended_at.is_some_and(|then| now >= then + TIME_TO_COLLECT);
    let is_wanted = all.values().any(|it| it.ended_at.is_none() && it.notes.is_some());
    while is_wanted && held > tight {
        let stale = all.values_mut().filter(|it| it.notes.is_some() && is_stale(it));
        let Some(oldest) = stale.min_by_key(|it| it.ended_at) else { break };
        held -= oldest.bytes();
        oldest.drop_notes();
    }
    let crowding = match () {
        () if held > room => Crowding::Full,
        () if held > tight => Crowding::Tight,
        () => Crowding::Roomy,
    };
    all.values_mut().for_each(|it| it.crowding = crowding);
}

struct Notes {
    overview: Overview,
    lps_of_tile: Vec<u32>,
    tiles: TileMap,
    /// What each tile has committed, in nanoseconds of a usual core.
    work: Vec<f32>,
    timeline: Vec<TimelineRow>,
    holdups: HoldupMeter,
    is_traced: bool,
    /// Whether the trace has lacked room in this epoch.
    is_cut: bool,
    machine_of_worker: Vec<u32>,
    /// A moment, and how long the run had then been going.
    clock: (Duration, Duration),
}

impl Telemetry {
    pub fn overview(&self) -> Option<Overview> {
        Some(self.notes.as_ref()?.overview.clone())
    }

    pub fn tile_map(&self) -> Option<TileMap> {
        Some(self.notes.as_ref()?.tiles.clone())
    }

    pub fn work(&self) -> &[f32] {
        self.notes.as_ref().map_or(&[], |notes| &notes.work)
    }

    /// `speeds` are by worker.
    pub fn note_work(&mut self, measurements: &[Measurement], speeds: impl Iterator<Item = f32>) {
        let Some(Notes { work, .. }) = &mut self.notes else { return };
        for (Measurement { load, .. }, speed) in measurements.iter().zip(speeds) {
            load.tiles.iter().for_each(|it| work[it.tile as usize] += it.committed_ns as f32 * speed);
        }
    }

    pub fn timeline(&self, from_row: usize) -> &[TimelineRow] {
        self.notes.as_ref().and_then(|notes| notes.timeline.get(from_row..)).unwrap_or_default()
    }

    pub fn trace(&self) -> Option<Trace> {
        Some(self.notes.as_ref().filter(|notes| notes.is_traced)?.holdups.trace.clone())
    }

    pub fn elapsed_us(&self, now: Duration) -> u64 {
        self.notes.as_ref().map_or(0, |notes| notes.elapsed(now).as_micros() as u64)
    }

    /// The share of this epoch's critical path that waited long for what a machine had sent.
    pub fn share_of_delays(&self, machine: &Address) -> f64 {
        self.notes.as_ref().map_or(0.0, |notes| notes.holdups.share_of_delays(machine))
    }

    /// When the run was taken up, if it has had workers since.
    pub fn noted_since(&self) -> Option<Duration> {
        self.notes.as_ref().map(|_| self.taken_up_at)
    }

    fn bytes(&self) -> usize {
        let Some(Notes { timeline, holdups, tiles, .. }) = &self.notes else { return 0 };
        size_of_val(&timeline[..]) + holdups.trace_bytes() + BYTES_FOR_A_TILE * tiles.owners.len()
    }

    pub fn drop_notes(&mut self) {
        self.notes = None;
    }

    pub fn take_up(&mut self, now: Duration) {
        (self.taken_up_at, self.ended_at) = (now, None);
    }

    pub fn note_end(&mut self, now: Duration) {
        self.ended_at.get_or_insert(now);
    }

    pub fn note_ending(&mut self, now: Duration, run: RunId, epoch: Option<EpochId>, why: String) {
        let text = format!("epoch {} ended: {why}", epoch.unwrap_or_default());
        let endings = &mut self.last_endings;
        if endings.len() >= MOST_INCIDENTS || !endings.insert(why) {
            return;
        }
        tracing::warn!(%run, "{text}");
        if let Some(notes) = &mut self.notes {
            notes.add_incident(now, text);
        }
    }

    /// A run has saved a new checkpoint or been repaired, so any fault after this is a new one.
    pub fn forget_endings(&mut self) {
        self.last_endings.clear();
    }

    pub fn begin_epoch(
        &mut self,
        now: Duration,
        manifest: &Manifest,
        tree: &Tree,
        work: &Work,
        map: &TileGeometry,
        is_recovery: bool,
    ) {
        // This coordinator's own notes go further than the manifest's: they include work that was lost.
        let mut tile_work = self.work().to_vec();
        tile_work.resize(map.tiles(), 0.0);
        let earlier = self.notes.take();
        let (mut statistics, incidents, timeline, mut holdups, clock) = match earlier {
            Some(Notes { overview, timeline, holdups, clock, .. }) => {
                (overview.statistics, overview.incidents, timeline, holdups, clock)
            }
            None => {
                let clock = (self.taken_up_at, Duration::from_nanos(manifest.statistics.elapsed_ns));
                let holdups = HoldupMeter::resuming(manifest.statistics.critical_path.clone());
                (manifest.statistics.clone(), Vec::new(), Vec::new(), holdups, clock)
            }
        };
        holdups.begin_epoch();
        statistics.recoveries = statistics.recoveries.saturating_add(is_recovery.into());
        (statistics.workers, statistics.machines) = (
            work.workers_per_machine.iter().sum(),
            work.workers_per_machine.iter().filter(|&&workers| workers > 0).count() as u32,
        );
        let text = format!(
            "epoch {} began at {} with {} workers on {} machines",
            manifest.id.epoch,
            manifest.spec.format_time(work.gvt),
            statistics.workers,
            statistics.machines
        );
        tracing::info!(run = %manifest.run(), "{text}");
        let machines = tree.members.iter().zip(&work.workers_per_machine);
        let machine = |(address, &workers): (&_, &u32)| MachineOverview {
            address: Clone::clone(address),
            workers,
            ..Default::default()
        };
        let overview = Overview {
            run: manifest.run(),
            epoch: manifest.id.epoch.number.into(),
            gvt: work.gvt,
            events_committed: manifest.events_committed,
            step: 0,
            statistics,
            machines: machines.map(machine).collect(),
            incidents,
            holder: None,
        };
        let tiles = TileMap {
            positions: map.positions.clone(),
            owners: work.owners.clone(),
            loads: vec![0; map.tiles()],
        };
        let machine_of_worker = (0..)
            .zip(&work.workers_per_machine)
            .flat_map(|(rank, &count)| vec![rank; count as usize])
            .collect();
        let (lps_of_tile, is_traced) = (map.sizes.clone(), work.settings.trace);
        let notes = self.notes.insert(Notes {
            overview,
            lps_of_tile,
            tiles,
            work: tile_work,
            timeline,
            holdups,
            is_traced,
            is_cut: false,
            machine_of_worker,
            clock,
        });
        notes.add_incident(now, text);
        if notes.overview.statistics.planned_ns == 0 {
            notes.overview.statistics.planned_ns = nanoseconds(notes.elapsed(now));
        }
    }

    pub fn note_load(&mut self, cpu_ns: u64, messages: u64) {
        let Some(Notes { overview: Overview { statistics, .. }, .. }) = &mut self.notes else { return };
        statistics.coordinator_cpu_ns = statistics.coordinator_cpu_ns.saturating_add(cpu_ns);
        statistics.coordinator_messages = statistics.coordinator_messages.saturating_add(messages);
    }

    pub fn note_ready(&mut self, now: Duration) {
        if let Some(notes) = self.notes.as_mut().filter(|notes| notes.overview.statistics.startup_ns == 0) {
            notes.overview.statistics.startup_ns = nanoseconds(notes.elapsed(now));
        }
    }

    pub fn note_last_event(&mut self, now: Duration) {
        if let Some(notes) = self.notes.as_mut().filter(|notes| notes.overview.statistics.last_event_ns == 0)
        {
            notes.overview.statistics.last_event_ns = nanoseconds(notes.elapsed(now));
        }
    }

    /// Only the first news of a step counts. An epoch's opening manifest has no cut, and is left out.
    pub fn note_saving(&mut self, now: Duration, id: CheckpointId, step: SaveStep) {
        let Some(notes) = self.notes_of(id.epoch).filter(|_| id.sequence > 0) else { return };
        let (elapsed, saves) = (nanoseconds(notes.elapsed(now)), &mut notes.overview.statistics.saves);
        if let SaveStep::Ordered(gvt) = step {
            saves.drain(..saves.len().saturating_sub(MOST_SAVES - 1));
            saves.push(SaveTimes { gvt, ..SaveTimes::default() });
        }
        let Some(times) = saves.last_mut() else { return };
        let time = match step {
            SaveStep::Ordered(_) => &mut times.ordered_ns,
            SaveStep::Cut => &mut times.cut_ns,
            SaveStep::Exchanged => &mut times.exchanged_ns,
            SaveStep::Merged => &mut times.merged_ns,
            SaveStep::PiecesKept => &mut times.pieces_kept_ns,
            SaveStep::ManifestKept => &mut times.manifest_kept_ns,
            SaveStep::Published => &mut times.published_ns,
        };
        if *time == 0 {
            *time = elapsed;
        }
    }

    pub fn note_round(&mut self, took: Duration, gvt: Time, step: Time, counters: Counters) {
        let Some(Notes { overview, .. }) = &mut self.notes else { return };
        (overview.gvt, overview.step, overview.statistics.step) = (gvt, step, step);
        overview.statistics.counters += counters;
        overview.statistics.gvt_rounds += 1;
        overview.statistics.gvt_round_ns += nanoseconds(took);
    }

    pub fn note_measurements(&mut self, now: Duration, measurements: &[Measurement], owners: &[WorkerId]) {
        let Some(notes) = &mut self.notes else { return };
        let wall_ms = notes.elapsed(now).as_millis() as u64;
        if notes.is_traced && self.crowding != Crowding::Roomy && !std::mem::replace(&mut notes.is_cut, true)
        {
            notes.add_incident(
                now,
                "the trace lacks what follows, until the coordinator's --memory has room".into(),
            );
        }
        let Notes { overview, lps_of_tile, tiles, timeline, holdups, is_traced, machine_of_worker, .. } =
            notes;
        let machine_of =
            |worker: WorkerId| &overview.machines[machine_of_worker[worker as usize] as usize].address;
        let round_us = overview.statistics.gvt_round_ns / overview.statistics.gvt_rounds.max(1) / 1000;
        let is_traced = *is_traced && self.crowding == Crowding::Roomy;
        overview.holder = holdups.follow(measurements, machine_of, round_us, is_traced);
        overview.statistics.critical_path = holdups.holdups();
        tiles.owners.copy_from_slice(owners);
        overview.machines.iter_mut().for_each(|machine| machine.tiles = 0);
        for Measurement { load, events_undone, clock, memory_bytes, rss_bytes, .. } in measurements {
            let row = TimelineRow {
                wall_ms,
                epoch: overview.epoch,
                gvt: overview.gvt,
                worker: load.worker.into(),
                machine: machine_of_worker[load.worker as usize].into(),
                lps: load.tiles.iter().map(|tile| u64::from(lps_of_tile[tile.tile as usize])).sum(),
                events_committed: load.tiles.iter().map(|tile| tile.committed_events).sum(),
                events_undone: *events_undone,
                committed_ns: load.tiles.iter().map(|tile| tile.committed_ns).sum(),
                busy_ns: load.host.busy_ns,
                clock: *clock,
                memory_bytes: *memory_bytes,
                rss_bytes: *rss_bytes,
            };
            load.tiles.iter().for_each(|tile| tiles.loads[tile.tile as usize] = tile.committed_events as u32);
            let machine = &mut overview.machines[row.machine as usize];
            machine.tiles += load.tiles.len() as u32;
            machine.events_committed += row.events_committed;
            machine.events_undone += row.events_undone;
            overview.events_committed += row.events_committed;
            let has_room = timeline.len() < MOST_TIMELINE_ROWS && self.crowding != Crowding::Full;
            timeline.extend(has_room.then_some(row));
        }
    }

    /// Puts the statistics so far in a manifest that is about to be written.
    pub fn sign(&mut self, now: Duration, manifest: &mut Manifest) {
        if let Some(notes) = self.notes_of(manifest.id.epoch) {
            notes.overview.statistics.checkpoints += u64::from(manifest.id.sequence > 0);
            notes.overview.statistics.elapsed_ns = nanoseconds(notes.elapsed(now));
            manifest.statistics = notes.overview.statistics.clone();
        }
    }

    fn notes_of(&mut self, epoch: EpochId) -> Option<&mut Notes> {
        self.notes.as_mut().filter(|notes| notes.overview.epoch == u64::from(epoch.number))
    }
}

impl Notes {
    fn elapsed(&self, now: Duration) -> Duration {
        self.clock.1 + now.saturating_sub(self.clock.0)
    }

    fn add_incident(&mut self, now: Duration, text: String) {
        let incident = Incident { wall_ms: self.elapsed(now).as_millis() as u64, text };
        self.overview.incidents.extend((self.overview.incidents.len() < MOST_INCIDENTS).then_some(incident));
    }
}

#[cfg(test)]
mod tests {
    use tidewarp_checkpoint::Settings;
    use tidewarp_fixtures::{config, manifest};
    use tidewarp_messages::AgentConfig;
    use tidewarp_telemetry::{Activity, Span, SpanLog};

    use super::*;
    use crate::fixtures::Recorder;
    use crate::{Coordinator, Record};

    const ROOM: usize = 100_000;

    fn traced_run() -> Telemetry {
        let (mut telemetry, manifest) = (Telemetry::default(), manifest(1, 0));
        let work = Work {
            model_version: Default::default(),
            scenario: manifest.scenario.id,
            settings: Settings { trace: true, ..Settings::default() },
            gvt: 0,
            workers_per_machine: vec![1],
            owners: Vec::new(),
            sources: Vec::new(),
            workers_beside: Vec::new(),
            is_wary: false,
            most_bundles: 1,
        };
        let tree = Tree::new(["a".into()].into(), [vec![0]].into());
        let map = TileGeometry { sizes: Vec::new(), positions: None, borders: Vec::new() };
        telemetry.begin_epoch(Duration::ZERO, &manifest, &tree, &work, &map, false);
        telemetry
    }

    fn measure(telemetry: &mut Telemetry, round: u64) {
        let span = Span { length_us: 10, activity: Activity::Working { cpu_us: 10, clock: round } };
        let spans = SpanLog { start_us: 200 * round, spans: vec![span; 20] };
        let load = Default::default();
        let measurement =
            Measurement { load, events_undone: 0, clock: round, memory_bytes: 0, rss_bytes: 0, spans };
        telemetry.note_measurements(Duration::ZERO, &[measurement], &[]);
    }

    #[test]
    fn the_notes_on_all_runs_share_a_quarter_of_the_budget() {
        let config = AgentConfig { budget_bytes: 4 * ROOM as u64, ..config() };
        let mut coordinator = Coordinator::new(
            Duration::ZERO,
            &config,
            Record::default(),
            &Default::default(),
            None,
            &mut Recorder::new("a".into()),
        );
        coordinator.telemetry.extend((1..=3).map(|run| (RunId(run), traced_run())));
        for round in 0..1000 {
            coordinator.telemetry.values_mut().for_each(|it| measure(it, round));
            coordinator.tick(Duration::ZERO);
        }
        let all = &mut coordinator.telemetry;
        assert!(all.values().map(Telemetry::bytes).sum::<usize>() < ROOM + 1000);
        assert!(
            all[&RunId(1)].overview().unwrap().incidents.iter().any(|it| it.text.contains("the trace lacks"))
        );

        all.insert(RunId(4), traced_run());
        let traces = |all: &BTreeMap<_, Telemetry>| all.values().filter_map(Telemetry::trace).count();
        share_room(Duration::ZERO, all, ROOM);
        assert_eq!(traces(all), 4, "their clients may be about to fetch them");
        share_room(TIME_TO_COLLECT, all, ROOM);
        assert!(traces(all) < 4 && all[&RunId(4)].crowding == Crowding::Roomy);
    }
}
