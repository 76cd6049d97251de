//! Carries out the coordinator's orders for runs that are not at work: gets pieces, restates manifests, and frees surplus copies.

mod freeing;
mod serving;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

pub use freeing::Handful;
use freeing::{Freeing, Removal};
use serving::Serving;
use tidewarp_checkpoint::{Address, EpochId, FileId, Manifest, PieceId, RunId};
use tidewarp_messages::repair::{Gift, Order, Repair, Step, Want};
use tidewarp_messages::{Message, Post, ToCoordinator, timing, validation};

use crate::Agent;
use crate::task::{Task, TaskOutput};

/// So many of an errand's pieces are on their way, or being written.
const MOST_PIECES_AT_ONCE: usize = 4;

#[derive(Default)]
pub struct Mender {
    /// By number.
    errands: BTreeMap<u64, Errand>,
    begun: u64,
    /// The highest that it knows the disk to have.
    epoch_kept: EpochId,
    /// The runs that another cluster's folder on this disk has too. To free their links would gain no room, and undo their adoption.
    pub linked: BTreeSet<RunId>,
    removals: BTreeMap<RunId, Removal>,
    serving: Serving,
}

/// Whom a task is for.
#[derive(Clone)]
pub enum Purpose {
    Errand(u64),
    /// By its number here.
    Request(u64),
    Removal(RunId),
}

struct Errand {
    order: Order,
    coordinator: Address,
    number: u64,
    stage: Stage,
    /// The machines that have yet to answer, once for each question, and when one was last heard.
    awaited: Vec<Address>,
    heard_at: Duration,
    /// What other machines may now count on.
    vouched_for: BTreeSet<PieceId>,
}

enum Stage {
    /// From this disk, or else from the order's source.
    Reading,
    /// With the new manifest, and where each piece of its share is to be had. Those that are intact here are struck off.
    Filling {
        manifest: Arc<Manifest>,
        lacking: BTreeMap<PieceId, Address>,
        under_way: usize,
    },
    Writing(Arc<Manifest>),
    Listing(Arc<Manifest>),
    Freeing(Freeing),
}

/// What an errand does next, unless it has failed.
type Next = Option<Progress>;

enum Progress {
    GoesOn,
    Done,
}

impl Mender {
    /// An epoch's inventory vouches for all of the run's files.
    pub fn abandon(&mut self, run: RunId) {
        self.errands.retain(|_, it| it.order.run != run);
    }

    pub fn note_time(&mut self, now: Duration) {
        for errand in self.errands.values_mut() {
            if let Stage::Freeing(freeing) = &mut errand.stage {
                freeing.note_time(now);
            }
        }
    }

    /// `None` stands for any machine.
    pub fn hear(&mut self, now: Duration, from: Option<&Address>) {
        let is_awaited = |it: &&mut Errand| from.is_none_or(|from| it.awaited.contains(from));
        self.errands.values_mut().filter(is_awaited).for_each(|errand| errand.heard_at = now);
    }
}

impl Errand {
    fn ask(&mut self, now: Duration, machine: &Address, want: Want, outbox: &mut impl Post) {
        self.awaited.push(machine.clone());
        self.heard_at = now;
        outbox.send(machine, Message::Repair(Repair::Ask { run: self.order.run, number: self.number, want }));
    }
}

impl Agent {
    pub(super) fn take_repair(&mut self, now: Duration, from: &Address, repair: Repair) {
        match repair {
            Repair::Order(order) => self.take_order(now, from, order),
            Repair::Done { number, has_succeeded } => {
                if let Some(coordinator) = self.election.coordinator_mut() {
                    coordinator.take_answer(now, number, has_succeeded, &mut self.outbox);
                }
            }
            Repair::Ask { run, number, want } => self.serve(from, run, number, want),
            Repair::Give { number, gift, .. } => {
                self.mender.hear(now, Some(from));
                self.advance_errand(number, |agent, errand| {
                    errand.awaited.swap_remove(errand.awaited.iter().position(|it| it == from)?);
                    agent.take_gift(now, errand, from, gift)
                });
            }
            Repair::Wait => self.mender.hear(now, Some(from)),
        }
    }

    pub(super) fn give_up_errands(&mut self, now: Duration, broken_link: Option<&Address>) {
        let is_late = |it: &Errand| !it.awaited.is_empty() && now > it.heard_at + timing::ERRAND_SILENCE;
        let mut errands = Vec::from_iter(self.mender.errands.values());
        errands.retain(|it| broken_link.map_or_else(|| is_late(it), |peer| it.awaited.contains(peer)));
        for number in Vec::from_iter(errands.iter().map(|it| it.number)) {
            self.advance_errand(number, |_, _| None);
        }
    }

    pub(super) fn take_mended(&mut self, now: Duration, purpose: Purpose, output: TaskOutput) {
        match purpose {
            Purpose::Errand(number) => {
                self.advance_errand(number, |agent, errand| agent.take_output(now, errand, output))
            }
            Purpose::Request(request) => self.answer(request, output),
            Purpose::Removal(run) => self.take_removal(now, run, output),
        }
    }

    /// It counts as having failed, so that another holder is tried.
    pub(super) fn give_up_read(&mut self, now: Duration, purpose: Purpose) {
        tracing::warn!("a read for a repair has stood still, and is given up");
        self.take_mended(now, purpose, TaskOutput::Trouble("the read has stood still".into()));
    }

    /// One that must wait is dropped, since it will be repeated.
    fn take_order(&mut self, now: Duration, from: &Address, order: Order) {
        let (run, is_free) = (order.run, matches!(order.step, Step::Free { .. }));
        if self.coordinator() != Some(from) || self.catalog.is_deleted(run) {
            return;
        }
        // This one may vouch for any piece.
        let frees = |it: &Errand| it.order.run == run && matches!(it.order.step, Step::Free { .. });
        self.mender.errands.retain(|_, it| is_free || !frees(it));
        // A new plan replaces the old, which would only have the same pieces sent twice.
        let plan =
            |it: &Order| if let Step::Fill(it) | Step::Write(it) = &it.step { Some(it.id) } else { None };
        let is_replaced = |it: &Order| {
            let is_earlier = plan(it).zip(plan(&order)).is_some_and(|(old, new)| old < new);
            it.run == run && is_earlier && matches!(it.step, Step::Fill(_))
        };
        self.mender.errands.retain(|_, it| !is_replaced(&it.order));
        let mut errands = self.mender.errands.values();
        if errands.any(|it| it.order.run == run && (is_free || it.order.number == order.number))
            || self.members.get(&run).is_some_and(|it| !it.has_left())
            || self.tidying.contains(&run)
        {
            return;
        }
        if let Step::Write(restatement) = &order.step {
            self.epoch = self.epoch.max(restatement.id.epoch);
        }
        self.mender.begun += 1;
        let errand = Errand {
            coordinator: from.clone(),
            number: self.config.incarnation.wrapping_add(self.mender.begun << u32::BITS),
            stage: Stage::Reading,
            awaited: Vec::new(),
            heard_at: now,
            vouched_for: BTreeSet::new(),
            order,
        };
        self.start(&errand, Task::ReadManifest { run, id: errand.order.manifest });
        self.mender.errands.insert(errand.number, errand);
    }

    fn advance_errand(&mut self, number: u64, step: impl FnOnce(&mut Self, &mut Errand) -> Next) {
        let Some(mut errand) = self.mender.errands.remove(&number) else { return };
        match step(self, &mut errand) {
            Some(Progress::GoesOn) => _ = self.mender.errands.insert(number, errand),
            end => {
                let done = Repair::Done { number: errand.order.number, has_succeeded: end.is_some() };
                self.outbox.send(&errand.coordinator, Message::Repair(done));
            }
        }
    }

    fn start(&mut self, errand: &Errand, task: Task) {
        let epoch = if let Stage::Writing(manifest) = &errand.stage { manifest.id.epoch } else { self.epoch };
        self.outbox.push(task.for_repair(epoch, Purpose::Errand(errand.number)));
    }

    fn take_gift(&mut self, now: Duration, errand: &mut Errand, from: &Address, gift: Gift) -> Next {
        match (gift, &mut errand.stage) {
            (Gift::Manifest(manifest), Stage::Reading) => self.take_manifest(errand, manifest),
            (Gift::Piece(piece, bytes), Stage::Filling { .. }) if piece.history.run == errand.order.run => {
                self.holdings.set_surplus(errand.order.run, true);
                self.start(errand, Task::Keep { piece, bytes });
                Some(Progress::GoesOn)
            }
            (Gift::Proof { zone, chassis }, Stage::Freeing(freeing)) => {
                freeing.note_proof(now, from, zone, chassis);
                self.take_proof(now, errand)
            }
            _ => None,
        }
    }

    fn take_output(&mut self, now: Duration, errand: &mut Errand, output: TaskOutput) -> Next {
        match (output, &mut errand.stage) {
            (TaskOutput::ForCoordinator(ToCoordinator::Manifest(manifest)), Stage::Reading)
                if errand.awaited.is_empty() =>
            {
                return self.take_manifest(errand, manifest);
            }
            // Its read had been given up.
            (TaskOutput::ForCoordinator(ToCoordinator::Manifest(_)), _) => {}
            (_, Stage::Reading) => {
                let Order { manifest, source, .. } = errand.order.clone();
                errand.ask(now, &source, Want::Manifest(manifest), &mut self.outbox);
            }
            (TaskOutput::Vouched { intact, .. }, Stage::Filling { lacking, .. }) => {
                intact.iter().for_each(|piece| _ = lacking.remove(piece));
                return self.fill(now, errand);
            }
            (TaskOutput::ForCoordinator(ToCoordinator::Kept(_)), Stage::Filling { under_way, .. }) => {
                *under_way -= 1;
                return self.fill(now, errand);
            }
            (TaskOutput::EpochKept(Ok(())), Stage::Writing(manifest)) => {
                self.mender.epoch_kept = self.mender.epoch_kept.max(manifest.id.epoch);
                let task = Task::KeepManifest(manifest.clone());
                self.start(errand, task);
            }
            (TaskOutput::ManifestKept(_), _) => return Some(Progress::Done),
            (TaskOutput::Listed(contents), Stage::Listing(manifest)) => {
                let manifest = manifest.clone();
                return self.begin_freeing(errand, manifest, &contents);
            }
            (output, Stage::Freeing(_)) => return self.go_on_freeing(now, errand, output),
            _ => return None,
        }
        Some(Progress::GoesOn)
    }

    fn take_manifest(&mut self, errand: &mut Errand, old: Arc<Manifest>) -> Next {
        let Order { run, manifest: id, source, step, .. } = &errand.order;
        ((old.run(), old.id) == (*run, *id)).then_some(())?;
        let (task, stage) = match step {
            Step::Fill(restatement) | Step::Write(restatement) => {
                let manifest = Arc::new(restatement.of(&old));
                validation::check_manifest(&manifest).ok()?;
                let pieces = old.kept_pieces().zip(manifest.kept_pieces());
                let own = pieces.filter(|(_, new)| new.holders.contains(&self.config.address));
                let lacking = BTreeMap::from_iter(own.filter_map(|(old, _)| {
                    let moved = old.group().and_then(|group| restatement.move_of(&group));
                    let from = moved.map_or(source, |it| &it.source);
                    let is_gained = moved.is_some_and(|it| it.from == it.to)
                        || !old.holders.contains(&self.config.address);
                    let is_due = matches!(step, Step::Write(_)) || (is_gained && from == source);
                    is_due.then(|| (old.id, from.clone()))
                }));
                let task = Task::Vouch { pieces: lacking.keys().copied().collect(), is_thorough: false };
                (task, Stage::Filling { manifest, lacking, under_way: 0 })
            }
            Step::Free { .. } => (Task::List(*run), Stage::Listing(old)),
        };
        errand.stage = stage;
        self.start(errand, task);
        Some(Progress::GoesOn)
    }

    fn fill(&mut self, now: Duration, errand: &mut Errand) -> Next {
        let Stage::Filling { manifest, lacking, under_way } = &mut errand.stage else { return None };
        let next =
            Vec::from_iter(std::iter::from_fn(|| lacking.pop_first()).take(MOST_PIECES_AT_ONCE - *under_way));
        *under_way += next.len();
        if *under_way == 0 {
            if matches!(errand.order.step, Step::Fill(_)) {
                return Some(Progress::Done);
            }
            // A later record must claim a higher epoch than any that a manifest bears.
            let is_kept = self.mender.epoch_kept >= manifest.id.epoch;
            let task = if is_kept { Task::KeepManifest(manifest.clone()) } else { Task::KeepEpoch };
            errand.stage = Stage::Writing(manifest.clone());
            self.start(errand, task);
        }
        next.into_iter()
            .for_each(|(piece, source)| errand.ask(now, &source, Want::Piece(piece), &mut self.outbox));
        Some(Progress::GoesOn)
    }

    pub(super) fn note_vouched(&mut self, intact: &[PieceId], flawed: &[PieceId]) {
        let kept = intact.iter().filter(|it| !self.catalog.is_deleted(it.history.run));
        kept.for_each(|&piece| self.holdings.add_piece(piece));
        flawed.iter().for_each(|&piece| self.holdings.note_doubt(FileId::Piece(piece)));
    }
}
