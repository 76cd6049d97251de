//! Reads what was saved before formats had versions, as far as `salvage` needs it.
//!
//! That was postcard, which has no names, so the order and types of these fields can never change. They use none of
//! the present types for that reason.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::Deserialize;
use tidewarp_model::{Column, ColumnKind, ModelSpec, Scenario, Table, Total, TotalFormat};
use tidewarp_rows::RowDigest;

use crate::store::{MANIFEST_SUFFIX, unseal};
use crate::{
    CheckpointId, Counters, EpochId, HistoryId, Manifest, Outcome, Part, PieceId, PieceKind, PieceRef, RunId,
    Settings, Statistics, StopReason, Storage,
};

/// Every intact manifest of version 0, without its state and its settings.
pub fn manifests(disk: &dyn Storage) -> Vec<Manifest> {
    let read = |name: &String| {
        let bytes = disk.get(name).ok()?;
        let old: OldManifest = postcard::from_bytes(unseal(&bytes)?).ok()?;
        name.starts_with(&RunId(old.run).to_string()).then(|| old.into())
    };
    let names = disk.list().unwrap_or_default();
    names.iter().filter(|name| name.ends_with(MANIFEST_SUFFIX)).filter_map(read).collect()
}

pub fn piece(disk: &dyn Storage, id: PieceId) -> Option<Bytes> {
    let hash = format!("{:032x}", id.hash);
    let names = disk.list().ok()?.into_iter().filter(|name| name.contains(&hash));
    names.filter_map(|name| disk.get(&name).ok()).find(|bytes| id.matches(bytes))
}

pub fn scenario(bytes: &[u8]) -> Option<Scenario> {
    let (model, file, text, overrides, files): (_, _, _, _, BTreeMap<_, _>) =
        postcard::from_bytes(bytes).ok()?;
    Some(Scenario { model, file, text, overrides, files, ..Scenario::default() })
}

/// Whether these bytes are a cluster's record. Nothing in one is of use, since agents do not serve its runs.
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
struct OldManifest {
    run: u64,
    id: OldId,
    _parent: Option<OldId>,
    build: u64,
    scenario: OldPiece,
    spec: OldSpec,
    _settings: OldSettings,
    machines_planned: u32,
    outcome: OldOutcome,
    gvt: u64,
    _cuts: Vec<u64>,
    _snapshot: (u64, Vec<OldStatePiece>),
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
    Stopped(String),
}

#[derive(Deserialize)]
struct OldPiece {
    run: u64,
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

impl From<OldManifest> for Manifest {
    fn from(old: OldManifest) -> Self {
        Self {
            id: checkpoint_id(old.id),
            submitted_in: checkpoint_id(old.id).epoch,
            decided_in: checkpoint_id(old.id).epoch,
            build: old.build,
            scenario: old.scenario.of_kind(PieceKind::Scenario),
            spec: old.spec.into(),
            settings: Settings::default(),
            machines_planned: old.machines_planned,
            outcome: match old.outcome {
                OldOutcome::Running => Outcome::Running,
                OldOutcome::Finished => Outcome::Finished,
                OldOutcome::Stopped(reason) => Outcome::Stopped { reason: StopReason::Cancelled(reason) },
            },
            gvt: old.gvt,
            is_catching_up: false,
            state: Vec::new(),
            tails: vec![None; old.parts.len()],
            parts: old.parts.into_iter().map(|parts| parts.into_iter().map(Part::from).collect()).collect(),
            events_committed: old.events_committed,
            event_digest: old.event_digest,
            totals: old.totals,
            statistics: old.statistics.into(),
        }
    }
}

fn checkpoint_id((epoch, sequence): OldId) -> CheckpointId {
    CheckpointId { epoch: EpochId { number: epoch as u32, ..EpochId::default() }, sequence }
}

impl OldPiece {
    fn of_kind(self, kind: PieceKind) -> PieceRef {
        let id = PieceId { history: HistoryId { run: RunId(self.run), scenario: 0 }, kind, hash: self.hash };
        PieceRef { id, holders: self.holders.into_iter().map(Into::into).collect() }
    }
}

impl From<OldPart> for Part {
    fn from(OldPart { piece, bytes, rows, hash, .. }: OldPart) -> Self {
        Self { piece: piece.of_kind(PieceKind::Part), bytes, digest: RowDigest { rows, hash } }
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
