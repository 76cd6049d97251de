//! From what was gathered to what an epoch starts with: a manifest restated for its members, and their work.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use tidewarp_checkpoint::{
    Address, CheckpointId, Manifest, Outcome, PieceId, PieceKind, PieceRef, RunId, Settings, Snapshot,
    Statistics,
};
use tidewarp_format::SCENARIO;
use tidewarp_model::{ModelSpec, Scenario, TileGeometry, WorkerId};

use super::Desk;
use super::gathering::{Candidate, Gathered};
use super::job::Setback;
use crate::tree::Tree;
use crate::{Source, Work};

/// A reason names at most this many pieces.
const NAMED_PIECES: usize = 12;

pub struct EpochPlan {
    pub manifest: Manifest,
    pub tree: Tree,
    pub map: TileGeometry,
    /// The members that hold each piece, or failing that one other machine.
    pub holders: BTreeMap<PieceId, Vec<Address>>,
    /// A new run's scenario, which nobody holds yet.
    pub scenario_piece: Option<Bytes>,
    /// `None` if the run is over or stopped, and its pieces are only to be repaired.
    pub work: Option<Work>,
}

pub(super) fn restate(
    gathered: Gathered,
    outcome: Outcome,
    settings: Settings,
    recompute: bool,
    desk: &Desk,
) -> Result<EpochPlan, Setback> {
    let (scenario, survey) = gathered.model.clone()?;
    let id = CheckpointId { epoch: gathered.epoch, sequence: 0 };
    let members: Vec<&Candidate> = gathered.machines.iter().filter(|machine| machine.is_writable()).collect();
    let holders = holders(&gathered.machines);
    let (mut manifest, scenario_piece) = match &gathered.manifest {
        Some(base) => (Manifest { id, parent: Some(base.id), ..(**base).clone() }, None),
        None => first_manifest(gathered.run, &scenario, &survey.spec, id, desk.roster.build),
    };
    if desk.record.entry(manifest.run).is_some_and(|entry| entry.gvt > manifest.gvt) {
        return Err(Setback::Fatal("the disks and etcd disagree about the last checkpoint".into()));
    }
    if manifest.settings.workers != settings.workers || manifest.machines_planned == 0 {
        manifest.machines_planned = members.len() as u32;
    }
    (manifest.settings, manifest.outcome) = (settings, outcome);
    if scenario_piece.is_none() {
        check_pieces(&mut manifest, &holders, recompute, desk.roster.build)?;
    }
    let copies = manifest.settings.copies as usize;
    if members.len() < copies {
        let count = members.len();
        return Err(Setback::Lacking(format!(
            "too few machines: {count} can take part, and {copies} copies are needed"
        )));
    }
    let work = (manifest.outcome == Outcome::Running)
        .then(|| share_out(scenario, &survey.map, &manifest, &members, &holders));
    let tree = Tree { members: members.iter().map(|member| member.address.clone()).collect(), copies };
    Ok(EpochPlan { manifest, tree, map: survey.map, holders, scenario_piece, work })
}

/// Nobody watches a machine that is not a member, so it is asked only for pieces that no member has.
fn holders(machines: &[Candidate]) -> BTreeMap<PieceId, Vec<Address>> {
    let mut holders = BTreeMap::<_, Vec<_>>::new();
    let (members, others): (Vec<_>, Vec<_>) = machines.iter().partition(|machine| machine.is_writable());
    for machine in members.into_iter().chain(others) {
        for &piece in machine.inventory.iter().flat_map(|inventory| &inventory.pieces) {
            let known = holders.entry(piece).or_default();
            if machine.is_writable() || known.is_empty() {
                known.push(machine.address.clone());
            }
        }
    }
    holders
}

fn first_manifest(
    run: RunId,
    scenario: &Scenario,
    spec: &ModelSpec,
    id: CheckpointId,
    build: u64,
) -> (Manifest, Option<Bytes>) {
    let scenario = Bytes::from(SCENARIO.encode(scenario));
    let manifest = Manifest {
        run,
        id,
        parent: None,
        build,
        scenario: PieceId::of(run, id, PieceKind::Scenario, &scenario).into(),
        spec: spec.clone(),
        settings: Settings::default(),
        machines_planned: 0,
        outcome: Outcome::Running,
        gvt: spec.start,
        cuts: Vec::new(),
        snapshot: Snapshot { time: spec.start, pieces: Vec::new() },
        parts: vec![Vec::new(); spec.tables.len()],
        events_committed: 0,
        event_digest: 0,
        totals: Vec::new(),
        statistics: Statistics::default(),
    };
    (manifest, Some(scenario))
}

/// Makes sure that the run never goes on, or counts as finished, with part of itself missing.
fn check_pieces(
    manifest: &mut Manifest,
    holders: &BTreeMap<PieceId, Vec<Address>>,
    recompute: bool,
    build: u64,
) -> Result<(), Setback> {
    // Parts past the snapshot are there only while recomputing, which will make them again if need be.
    let parts = manifest.parts.iter().flatten().filter(|part| part.keys.start.time < manifest.snapshot.time);
    let state = manifest.snapshot.pieces.iter().map(|state| &state.piece);
    let needed = state.chain(parts.map(|part| &part.piece)).chain([&manifest.scenario]);
    let missing: Vec<&PieceRef> = needed.filter(|piece| !holders.contains_key(&piece.id)).collect();
    let is_complete = manifest.snapshot.time > manifest.spec.end;
    let is_foreign = manifest.build != build && !is_complete;
    let is_stopped = matches!(manifest.outcome, Outcome::Stopped { .. });

    if missing.is_empty() && is_complete {
        manifest.outcome = Outcome::Finished;
    } else if is_stopped || (missing.is_empty() && !is_foreign) {
        // It stays as it is.
    } else if recompute && holders.contains_key(&manifest.scenario.id) {
        manifest.snapshot = Snapshot { time: manifest.spec.start, pieces: Vec::new() };
        manifest.build = build;
    } else if missing.is_empty() {
        return Err(Setback::Fatal(
            "a different build saved this run; resume it with that, or with --recompute".into(),
        ));
    } else {
        return Err(Setback::Missing(describe(&missing)));
    }
    Ok(())
}

fn describe(missing: &[&PieceRef]) -> String {
    let machines: BTreeSet<&str> =
        missing.iter().flat_map(|piece| &piece.holders).map(|holder| &**holder).collect();
    let mut names: Vec<_> = missing.iter().take(NAMED_PIECES).map(|piece| piece.id.to_string()).collect();
    names
        .extend((missing.len() > NAMED_PIECES).then(|| format!("and {} more", missing.len() - NAMED_PIECES)));
    format!(
        "no copy is left of these pieces, which were on {}: {} (resume --recompute can make them again)",
        Vec::from_iter(machines).join(", "),
        names.join(", "),
    )
}

fn share_out(
    scenario: Scenario,
    map: &TileGeometry,
    manifest: &Manifest,
    members: &[&Candidate],
    holders: &BTreeMap<PieceId, Vec<Address>>,
) -> Work {
    // A machine runs as many workers as was planned, however many others have left or joined.
    let planned = manifest.machines_planned;
    let workers_on = |(rank, member): (u32, &&Candidate)| match manifest.settings.workers {
        None => member.cores.max(1),
        Some(workers) if rank < planned => workers / planned + u32::from(rank < workers % planned),
        Some(workers) => (workers / planned).max(1),
    };
    let workers_per_machine: Vec<u32> = (0..).zip(members).map(workers_on).collect();

    let placement = manifest.settings.placement;
    let mut previous: Vec<Option<WorkerId>> = vec![None; map.tiles as usize];
    let mut sources = Vec::new();
    for state in &manifest.snapshot.pieces {
        let rank = members.iter().position(|member| member.address == state.machine);
        if let Some(rank) =
            rank.filter(|&rank| workers_per_machine[rank] as usize == state.tiles_by_worker.len())
        {
            let first: WorkerId = workers_per_machine[..rank].iter().sum();
            for (worker, tiles) in (first..).zip(&state.tiles_by_worker) {
                tiles.iter().for_each(|&tile| previous[tile as usize] = Some(worker));
            }
        }
        let piece = state.piece.id;
        sources.push(Source {
            piece,
            holders: holders[&piece].clone(),
            tiles: state.tiles_by_worker.concat(),
        });
    }
    let owners = if previous.iter().any(Option::is_some) {
        tidewarp_balance::inherit(map, &workers_per_machine, placement, &previous)
    } else {
        tidewarp_balance::place(map, &workers_per_machine, placement)
    };
    let settings = manifest.settings.clone();
    Work { scenario, settings, gvt: manifest.snapshot.time, workers_per_machine, owners, sources }
}
