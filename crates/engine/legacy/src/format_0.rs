//! Reads what was saved before formats had versions.
//!
//! That was postcard, which has no names, so the order and types of these fields can never change. They use none of
//! the present types for that reason.

use std::collections::BTreeMap;

use serde::Deserialize;
use tidewarp_checkpoint::{
    CheckpointId, Counters, CutId, EpochId, HistoryId, Manifest, Outcome, Part, PieceId, PieceKind, PieceRef,
    RunId, Settings, StatePiece, Statistics, StopReason,
};
use tidewarp_model::{Column, ColumnKind, ModelSpec, ModelVersion, Scenario, Table, Total, TotalFormat};
use tidewarp_rows::RowDigest;

pub(crate) fn scenario(bytes: &[u8]) -> Option<Scenario> {
    let (model, file, text, overrides, files): (_, _, _, _, BTreeMap<_, _>) =
        postcard::from_bytes(bytes).ok()?;
    Some(Scenario {
        model,
        model_version: ModelVersion::Unnoted,
        file,
        text,
        overrides,
        files,
        ..Scenario::default()
    })
}

const UNFINISHED: &str = "it was left unfinished in format 0; `tidewarp resume` finishes its results folder";

/// Whether these bytes are a cluster's record.
pub fn is_record(bytes: &[u8]) -> bool {
    matches!(postcard::take_from_bytes::<OldRecord>(bytes), Ok((_, [])))
}

type OldId = (u64, u32);
type OldKey = (u64, u32);
type OldDuration = (u64, u32);
/// A variant with no fields is its position.
type Variant = u32;
type OldSettings =
    ((Option<u32>, [Variant; 3], u64, u32, Variant, Option<u64>, u32), ([OldDuration; 3], f64, OldDuration));
type OldRecord = (u64, String, [u64; 3], OldId, Option<OldDoubt>, bool, Vec<OldEntry>);
/// Its two variants had the shapes of these.
type OldDoubt = Option<(u64, Vec<String>)>;
type OldEntry = (u64, OldOutcome, u64, OldId, OldId);
type OldStatePiece = (OldPiece, String, Vec<Vec<u32>>);

#[derive(Deserialize)]
pub(crate) struct OldManifest {
    run: u64,
    id: OldId,
    _parent: Option<OldId>,
    build: u64,
    scenario: OldPiece,
    spec: OldSpec,
    settings: OldSettings,
    machines_planned: u32,
    _outcome: OldOutcome,
    gvt: u64,
    _cuts: Vec<u64>,
    snapshot: (u64, Vec<OldStatePiece>),
    parts: Vec<Vec<OldPart>>,
    events_committed: u64,
    event_digest: u64,
    totals: Vec<u64>,
    statistics: OldStatistics,
}

#[derive(Deserialize)]
enum OldOutcome {
    Running,
    Finished,
    Stopped { _reason: String },
}

#[derive(Deserialize)]
struct OldPiece {
    _run: u64,
    _born: OldId,
    _kind: Variant,
    hash: u128,
    holders: Vec<String>,
}

#[derive(Deserialize)]
struct OldPart {
    piece: OldPiece,
    bytes: u64,
    _keys: [OldKey; 2],
    rows: u64,
    hash: u64,
}

#[derive(Deserialize)]
struct OldSpec {
    lps: u32,
    _tile_bits: u32,
    start: u64,
    end: u64,
    _lookahead: u64,
    typical_delay: u64,
    time_of_day: bool,
    tables: Vec<(String, Vec<(String, OldColumnKind)>)>,
    /// Each name, and whether it is shown in hexadecimal.
    totals: Vec<(String, bool)>,
}

#[derive(Deserialize)]
enum OldColumnKind {
    Bool,
    U32,
    U64,
    I64,
    F64,
}

#[derive(Deserialize)]
struct OldStatistics {
    counters: [u64; 19],
    workers: u32,
    machines: u32,
    checkpoints: u64,
    recoveries: u64,
    _rounds_and_startup: [u64; 3],
    elapsed_ns: u64,
}

impl OldManifest {
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        postcard::from_bytes(bytes).ok().filter(|old: &Self| old.parts.len() == old.spec.tables.len())
    }

    pub fn scenario_hash(&self) -> u128 {
        self.scenario.hash
    }

    /// `piece` is the scenario as it is saved now.
    pub fn upgrade(self, scenario: &Scenario, piece: &[u8]) -> Manifest {
        let (id, history) = (checkpoint_id(self.id), HistoryId::of(RunId(self.run), scenario));
        let (is_final, cut) = (self.gvt > self.spec.end, CutId { epoch: id.epoch.number, time: self.gvt });
        let part = |OldPart { piece, bytes, rows, hash, .. }| Part {
            piece: piece.upgrade(history, PieceKind::Part),
            bytes,
            digest: RowDigest { rows, hash },
        };
        let state = |(piece, machine, tiles_by_worker): OldStatePiece| StatePiece {
            piece: piece.upgrade(history, PieceKind::State(cut)),
            machine: machine.into(),
            tiles_by_worker,
        };
        let (((_, _, _, copies, ..), _), hash) =
            (self.settings, PieceId::of(history, PieceKind::Scenario, piece).hash);
        Manifest {
            id,
            submitted_in: id.epoch,
            submitted_at: 0,
            could_be_held: false,
            restated_from: None,
            owed: Default::default(),
            model_version: ModelVersion::Unnoted,
            state_version: None,
            build: self.build,
            scenario: OldPiece { hash, ..self.scenario }.upgrade(history, PieceKind::Scenario),
            spec: self.spec.into(),
            settings: Settings { copies, ..Settings::default() },
            machines_planned: self.machines_planned,
            outcome: if is_final {
                Outcome::Finished
            } else {
                Outcome::Stopped { reason: StopReason::Cancelled(UNFINISHED.into()) }
            },

            gvt: self.gvt,
            is_catching_up: false,
            state: self.snapshot.1.into_iter().filter(|_| !is_final).map(state).collect(),
            tails: vec![None; self.parts.len()],
            parts: self.parts.into_iter().map(|parts| parts.into_iter().map(part).collect()).collect(),
            events_committed: self.events_committed,
            event_digest: self.event_digest,
            totals: self.totals,
            statistics: self.statistics.into(),
        }
    }
}

fn checkpoint_id((epoch, sequence): OldId) -> CheckpointId {
    CheckpointId { epoch: EpochId { number: epoch as u32, ..EpochId::default() }, sequence }
}

impl OldPiece {
    fn upgrade(self, history: HistoryId, kind: PieceKind) -> PieceRef {
        PieceRef {
            id: PieceId { history, kind, hash: self.hash },
            holders: self.holders.into_iter().map(Into::into).collect(),
        }
    }
}

impl From<OldSpec> for ModelSpec {
    fn from(old: OldSpec) -> Self {
        let column = |(name, kind)| {
            let kind = match kind {
                OldColumnKind::Bool => ColumnKind::Bool,
                OldColumnKind::U32 => ColumnKind::U32,
                OldColumnKind::U64 => ColumnKind::U64,
                OldColumnKind::I64 => ColumnKind::I64,
                OldColumnKind::F64 => ColumnKind::F64,
            };
            Column { name, kind }
        };
        let table =
            |(name, columns): (_, Vec<_>)| Table { name, columns: columns.into_iter().map(column).collect() };
        let total = |(name, is_hex)| Total {
            name,
            format: if is_hex { TotalFormat::Hex } else { TotalFormat::Count },
        };
        Self {
            time_of_day: old.time_of_day,
            tables: old.tables.into_iter().map(table).collect(),
            totals: old.totals.into_iter().map(total).collect(),
            ..Self::new(old.lps, old.start..old.end, old.typical_delay)
        }
    }
}

/// Keeps the figures that a summary shows.
impl From<OldStatistics> for Statistics {
    fn from(old: OldStatistics) -> Self {
        let OldStatistics { counters, workers, machines, checkpoints, recoveries, elapsed_ns, .. } = old;
        let counters = Counters {
            events_executed: counters[0],
            events_undone: counters[1],
            lps_migrated: counters[8],
            worker_cpu_ns: counters[10],
            agent_cpu_ns: counters[11],
            peak_worker_rss_bytes: counters[18],
            ..Counters::default()
        };
        Self { counters, workers, machines, checkpoints, recoveries, elapsed_ns, ..Self::default() }
    }
}
