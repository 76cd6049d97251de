//! Frees a machine's surplus copies, a handful at a time.
//!
//! **A removal stands only if all the piece's holders read it intact afterwards.** The machine keeps the bytes in hand until they have,
//! and otherwise puts the piece back. So there is a moment after every removal at which the piece has all its copies, however long
//! the machine was paused or the removal took, and whatever the orders say. No clock has a part in that.
//!
//! What is in hand is lost with the process, so a piece is removed only when that is likely to stand. The holders have read it beforehand too,
//! this machine has vouched for it to nobody since the errand began, and its clock shows no pause since it asked, and no proof has
//! had to wait long for another.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use tidewarp_checkpoint::{
    Address, Completeness, Contents, Manifest, Outcome, Parcel, PieceId, PieceKind, RunId,
};
use tidewarp_coordinator::SPARE_COPIES;
use tidewarp_messages::copysets::{Site, Spread};
use tidewarp_messages::repair::{Step, Want};
use tidewarp_messages::timing;

use super::{Errand, Next, Progress, Purpose, Stage};
use crate::task::{Task, TaskOutput};
use crate::{Agent, AgentOutput};

/// An errand fails once so many handfuls in a row have had nothing removed.
const MOST_TRIES: u32 = 3;

/// Each piece with its bytes, unless it is damaged.
pub type Handful = Vec<(PieceId, Option<Parcel>)>;

pub struct Freeing {
    manifest: Arc<Manifest>,
    /// Each piece that is to go, with the machines that must prove that they have it.
    surplus: BTreeMap<PieceId, BTreeSet<Address>>,
    /// The zone and the chassis of each that has.
    sites: BTreeMap<Address, (Option<Arc<str>>, u128)>,
    /// Whether some piece is to stay after all.
    has_spared: bool,
    vain_tries: u32,
    /// When each holder was last asked, and when it answered.
    proofs: BTreeMap<Address, Range<Duration>>,
    phase: Phase,
}

enum Phase {
    Taking,
    Proving {
        handful: Handful,
        expires: Duration,
    },
    Removing,
    /// With the pieces that the disk has given up.
    Confirming(Vec<PieceId>),
    Tidying,
}

/// It outlives its errand if that fails. The run counts as being tidied meanwhile, so no inventory misses these pieces.
pub struct Removal {
    errand: u64,
    handful: Handful,
    /// Whether a task is removing them, or putting them back.
    has_task: bool,
}

impl Removal {
    pub fn has(&self, piece: &PieceId) -> bool {
        self.handful.iter().any(|(it, _)| it == piece)
    }
}

impl Freeing {
    /// A holder may take as long as it needs over its proof, as long as this machine is seen not to stand still.
    pub fn note_time(&mut self, now: Duration) {
        if let Phase::Proving { expires, .. } = &mut self.phase
            && now < *expires
        {
            *expires = now + timing::LONGEST_PAUSE_IN_FREEING;
        }
    }

    pub fn note_proof(&mut self, now: Duration, holder: &Address, zone: Option<Arc<str>>, chassis: u128) {
        self.proofs.entry(holder.clone()).and_modify(|it| it.end = now);
        self.sites.insert(holder.clone(), (zone, chassis));
    }

    /// Whether the piece would lie less far apart without this machine. The manifest passes over a machine that is sick, but its
    /// copy may be the only one in its zone.
    fn is_widened_by(&self, here: Site, piece: &PieceId) -> bool {
        let copies = self.manifest.settings.copies as usize;
        let sites = self.surplus[piece].iter().map(|it| &self.sites[it]);
        let sites = sites.map(|(zone, chassis)| Site { zone: zone.as_deref(), chassis: *chassis });
        Spread::of(copies, sites.clone()) < Spread::of(copies, sites.chain([here]))
    }

    /// The scenario stays with any other piece, since the results are of little use without it.
    fn spare(&mut self, piece: &PieceId) {
        self.surplus.remove(piece);
        self.surplus.remove(&self.manifest.scenario.id);
        self.has_spared = true;
    }

    /// Those for the holders whose proofs have had to wait for a slower one's. A new one must be able to come sooner.
    fn questions_again(&self, now: Duration) -> BTreeMap<Address, Vec<PieceId>> {
        let Phase::Proving { handful, .. } = &self.phase else { return BTreeMap::new() };
        let is_stale =
            |it: &Range<Duration>| now - it.end > timing::LONGEST_PAUSE_IN_FREEING.max(it.end - it.start);
        self.questions(handful).into_iter().filter(|(holder, _)| is_stale(&self.proofs[holder])).collect()
    }

    fn questions(&self, handful: &Handful) -> BTreeMap<Address, Vec<PieceId>> {
        let mut questions = BTreeMap::<_, Vec<_>>::new();
        for (piece, _) in handful {
            self.surplus[piece].iter().for_each(|it| questions.entry(it.clone()).or_default().push(*piece));
        }
        questions
    }
}

impl Agent {
    pub(super) fn begin_freeing(
        &mut self,
        errand: &mut Errand,
        manifest: Arc<Manifest>,
        disk: &Contents,
    ) -> Next {
        let (here, Step::Free { keepers }) = (&self.config.address, &errand.order.step) else { return None };
        // A later manifest may name this machine for anything.
        (disk.unreadable.is_empty() && disk.manifests.iter().all(|&(_, id)| id <= manifest.id))
            .then_some(())?;
        let mut needs_scenario = disk.manifests.contains(&(manifest.run(), manifest.id));
        let mut surplus = BTreeMap::new();
        for piece in manifest.kept_pieces().filter(|it| disk.pieces.contains(&it.id)) {
            let is_scenario = piece.id == manifest.scenario.id;
            let others =
                BTreeSet::from_iter(if is_scenario { keepers } else { &piece.holders }.iter().cloned());
            let stays = piece.holders.contains(here)
                || others.contains(here)
                || self.mender.linked.contains(&manifest.run());
            let spares = if is_scenario { SPARE_COPIES } else { 0 };
            if !stays && others.len() >= manifest.settings.copies as usize + spares {
                surplus.insert(piece.id, others);
            } else {
                needs_scenario = true;
            }
        }
        surplus.retain(|piece, _| piece.kind != PieceKind::Scenario || !needs_scenario);
        self.outbox.push(AgentOutput::Published(manifest.clone()));
        let ((sites, proofs), phase) = (Default::default(), Phase::Taking);
        errand.stage = Stage::Freeing(Freeing {
            manifest,
            surplus,
            sites,
            has_spared: false,
            vain_tries: 0,
            proofs,
            phase,
        });
        self.take_next_handful(errand)
    }

    /// The scenario goes last, and after it the manifests.
    fn take_next_handful(&mut self, errand: &mut Errand) -> Next {
        let Stage::Freeing(freeing) = &mut errand.stage else { return None };
        let task = if freeing.surplus.is_empty() {
            // A stopped run may list pieces that are lost, and another disk may have a further checkpoint of a queued one.
            let completeness = match freeing.manifest.outcome {
                Outcome::Finished => Completeness::Complete,
                Outcome::Running => Completeness::Behind,
                Outcome::Stopped { .. } => Completeness::Incomplete,
            };
            self.tidying.push(errand.order.run);
            self.holdings.set_surplus(errand.order.run, freeing.has_spared);
            freeing.phase = Phase::Tidying;
            Task::Tidy { manifest: freeing.manifest.clone(), completeness }
        } else {
            freeing.phase = Phase::Taking;
            Task::TakeInHand(freeing.surplus.keys().rev().copied().collect())
        };
        self.start(errand, task);
        Some(Progress::GoesOn)
    }

    pub(super) fn go_on_freeing(&mut self, now: Duration, errand: &mut Errand, output: TaskOutput) -> Next {
        let Stage::Freeing(freeing) = &mut errand.stage else { return None };
        let questions = match (output, &freeing.phase) {
            (TaskOutput::InHand { mut handful, unread }, Phase::Taking) => {
                unread.iter().for_each(|piece| freeing.spare(piece));
                handful.retain(|(piece, _)| freeing.surplus.contains_key(piece));
                let questions = freeing.questions(&handful);
                freeing.phase = Phase::Proving { handful, expires: now + timing::LONGEST_PAUSE_IN_FREEING };
                questions
            }
            (TaskOutput::Removed(removed), Phase::Removing) => {
                freeing.phase = Phase::Confirming(removed);
                freeing.questions(&self.mender.removals.get(&errand.order.run)?.handful)
            }
            (TaskOutput::Tidied { tidied, .. }, Phase::Tidying) => {
                return (!tidied.has_failed).then_some(Progress::Done);
            }
            _ => return None,
        };
        self.ask_for_proofs(now, errand, questions)
    }

    pub(super) fn take_proof(&mut self, now: Duration, errand: &mut Errand) -> Next {
        let Stage::Freeing(freeing) = &mut errand.stage else { return None };
        let questions =
            if errand.awaited.is_empty() { freeing.questions_again(now) } else { BTreeMap::new() };
        freeing.vain_tries += u32::from(!questions.is_empty());
        (freeing.vain_tries <= MOST_TRIES).then_some(())?;
        self.ask_for_proofs(now, errand, questions)
    }

    fn ask_for_proofs(
        &mut self,
        now: Duration,
        errand: &mut Errand,
        questions: BTreeMap<Address, Vec<PieceId>>,
    ) -> Next {
        for (holder, pieces) in questions {
            errand.ask(now, &holder, Want::Proof(pieces), &mut self.outbox);
            let Stage::Freeing(freeing) = &mut errand.stage else { return None };
            freeing.proofs.insert(holder, now..now);
        }
        self.act_on_proofs(errand)
    }

    fn act_on_proofs(&mut self, errand: &mut Errand) -> Next {
        if !errand.awaited.is_empty() {
            return Some(Progress::GoesOn);
        }
        let (run, Stage::Freeing(freeing)) = (errand.order.run, &mut errand.stage) else { return None };
        let here = Site { zone: self.config.zone.as_deref(), chassis: self.config.chassis };
        match std::mem::replace(&mut freeing.phase, Phase::Removing) {
            Phase::Proving { mut handful, expires } => {
                let wanted = handful.iter().map(|it| it.0).filter(|it| freeing.is_widened_by(here, it));
                Vec::from_iter(wanted).iter().for_each(|piece| freeing.spare(piece));
                handful.retain(|(piece, _)| freeing.surplus.contains_key(piece));
                if handful.is_empty() {
                    return self.take_next_handful(errand);
                }
                let pieces = Vec::from_iter(handful.iter().map(|it| it.0));
                pieces.iter().all(|piece| !errand.vouched_for.contains(piece)).then_some(())?;
                self.tidying.push(run);
                self.holdings.note_freed(run, &pieces);
                self.mender.removals.insert(run, Removal { errand: errand.number, handful, has_task: true });
                self.outbox
                    .push(Task::Remove { pieces, expires }.for_repair(self.epoch, Purpose::Removal(run)));
                Some(Progress::GoesOn)
            }
            Phase::Confirming(removed) => {
                removed.iter().for_each(|piece| _ = freeing.surplus.remove(piece));
                freeing.vain_tries = if removed.is_empty() { freeing.vain_tries + 1 } else { 0 };
                let may_go_on = freeing.vain_tries < MOST_TRIES;
                self.mender.removals.remove(&run);
                self.end_tidying(run);
                may_go_on.then(|| self.take_next_handful(errand))?
            }
            Phase::Taking | Phase::Removing | Phase::Tidying => None,
        }
    }

    pub(super) fn take_removal(&mut self, now: Duration, run: RunId, output: TaskOutput) {
        let Some(removal) = self.mender.removals.get_mut(&run) else { return };
        if let TaskOutput::Removed(_) = output {
            removal.has_task = false;
            let errand = removal.errand;
            return self.advance_errand(errand, |agent, errand| agent.go_on_freeing(now, errand, output));
        }
        self.mender.removals.remove(&run);
        self.end_tidying(run);
        // The writes may have outlasted the run's deletion.
        if self.catalog.is_deleted(run) {
            self.catalog.remove_again(run);
        }
    }

    /// Whatever has ended an errand, its removal has not been confirmed.
    pub(crate) fn undo_unconfirmed_removals(&mut self) {
        for (&run, removal) in &mut self.mender.removals {
            if !removal.has_task && !self.mender.errands.contains_key(&removal.errand) {
                removal.has_task = true;
                let wanted = removal.handful.iter().filter(|_| !self.catalog.is_deleted(run));
                let pieces = wanted.filter_map(|(piece, bytes)| Some((*piece, bytes.clone()?))).collect();
                self.outbox.push(Task::PutBack(pieces).for_repair(self.epoch, Purpose::Removal(run)));
            }
        }
    }
}
