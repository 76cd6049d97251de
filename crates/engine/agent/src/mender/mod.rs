//! Carries out the coordinator's orders for runs that are not at work: gets pieces, restates manifests, and frees surplus copies.
//!
//! **A piece is freed only if enough other machines have read it since the errand began, and this machine has vouched for it to
//! nobody meanwhile.** So of all the machines that free a piece, the one that began last has witnesses that keep theirs.
//! That holds whatever the orders say, and however late they come.
//!
//! **A proof expires** [`timing::PROOF_LIFE`] after it was asked for, by this machine's clock, since a holder may lose its disk while
//! this one is paused. The holders are then asked again for what is left.

mod serving;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use serving::Serving;
use tidewarp_checkpoint::{Address, Contents, EpochId, FileId, Manifest, PieceId, RunId};
use tidewarp_coordinator::SPARE_COPIES;
use tidewarp_messages::copysets::{Site, Spread};
use tidewarp_messages::repair::{Gift, Order, Repair, Step, Want};
use tidewarp_messages::{Message, Post, ToCoordinator, timing, validation};

use crate::task::{Task, TaskOutput};
use crate::{Agent, AgentOutput};

/// So many of an errand's pieces are on their way, or being written.
const MOST_PIECES_AT_ONCE: usize = 4;
/// An errand fails once so many proofs in a row have expired unused. The first often does, since it reads every piece.
const MOST_EXPIRIES: u32 = 3;

#[derive(Default)]
pub struct Mender {
    /// By number.
    errands: BTreeMap<u64, Errand>,
    begun: u64,
    /// The highest that it knows the disk to have.
    epoch_kept: EpochId,
    /// The runs that another cluster's folder on this disk has too. To free their links would gain no room, and undo their adoption.
    pub linked: BTreeSet<RunId>,
    serving: Serving,
}

/// Whom a task is for.
#[derive(Clone)]
pub enum Purpose {
    Errand(u64),
    Request { asker: Address, run: RunId, number: u64, piece: Option<PieceId> },
    Removal(RunId, u64),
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
    Proving(Freeing),
    Removing(Freeing),
}

#[derive(Clone)]
struct Freeing {
    manifest: Arc<Manifest>,
    /// Each piece that is to go, with the machines that must prove that they have it.
    surplus: BTreeMap<PieceId, BTreeSet<Address>>,
    /// The zone and the chassis of each that has.
    sites: BTreeMap<Address, (Option<Arc<str>>, u128)>,
    expires: Duration,
    expiries: u32,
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

    /// `None` stands for any machine.
    pub fn hear(&mut self, now: Duration, from: Option<&Address>) {
        let is_awaited = |it: &&mut Errand| from.is_none_or(|from| it.awaited.contains(from));
        self.errands.values_mut().filter(is_awaited).for_each(|errand| errand.heard_at = now);
    }
}

impl Freeing {
    /// Spares the pieces that would lie less far apart without this machine, and says whether there are any. The manifest
    /// passes over a machine that is sick, but its copy may be the only one in its zone.
    fn keep_what_widens(&mut self, here: Site) -> bool {
        let (copies, before) = (self.manifest.settings.copies as usize, self.surplus.len());
        self.surplus.retain(|_, others| {
            let sites = others.iter().map(|it| &self.sites[it]);
            let sites = sites.map(|(zone, chassis)| Site { zone: zone.as_deref(), chassis: *chassis });
            Spread::of(copies, sites.clone()) >= Spread::of(copies, sites.chain([here]))
        });
        self.surplus.len() < before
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
                    agent.take_gift(errand, from, gift)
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
            Purpose::Request { asker, run, number, piece } => self.answer(&asker, run, number, piece, output),
            Purpose::Removal(run, number) => {
                self.mender.serving.note_removed(run);
                let left = if let TaskOutput::Tidied { left, .. } = output { left } else { Vec::new() };
                if !left.is_empty() && !self.catalog.is_deleted(run) {
                    self.holdings.set_surplus(run, true);
                }
                self.advance_errand(number, |agent, errand| agent.renew_proofs(now, errand, left));
            }
        }
    }

    /// One that must wait is dropped, since it will be repeated.
    fn take_order(&mut self, now: Duration, from: &Address, order: Order) {
        let (run, is_free) = (order.run, matches!(order.step, Step::Free { .. }));
        let is_busy = self
            .mender
            .errands
            .values()
            .any(|it| it.order.run == run && (is_free || it.order.number == order.number))
            || self.members.get(&run).is_some_and(|it| !it.has_left())
            || self.tidying.contains(&run);
        if is_busy || self.coordinator() != Some(from) || self.catalog.is_deleted(run) {
            return;
        }
        if let Step::Write(restatement) = &order.step {
            self.epoch = self.epoch.max(restatement.id.epoch);
        }
        // This one may vouch for any piece.
        self.mender
            .errands
            .retain(|_, it| it.order.run != run || !matches!(it.order.step, Step::Free { .. }));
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

    fn take_gift(&mut self, errand: &mut Errand, from: &Address, gift: Gift) -> Next {
        match (gift, &mut errand.stage) {
            (Gift::Manifest(manifest), Stage::Reading) => self.take_manifest(errand, manifest),
            (Gift::Piece(piece, bytes), Stage::Filling { .. }) if piece.history.run == errand.order.run => {
                self.holdings.set_surplus(errand.order.run, true);
                self.start(errand, Task::Keep { piece, bytes });
                Some(Progress::GoesOn)
            }
            (Gift::Proof { zone, chassis }, Stage::Proving(freeing)) => {
                freeing.sites.insert(from.clone(), (zone, chassis));
                self.remove_if_proved(errand)
            }
            _ => None,
        }
    }

    fn take_output(&mut self, now: Duration, errand: &mut Errand, output: TaskOutput) -> Next {
        match (output, &mut errand.stage) {
            (TaskOutput::ForCoordinator(ToCoordinator::Manifest(manifest)), _) => {
                return self.take_manifest(errand, manifest);
            }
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
                return self.begin_freeing(now, errand, manifest, &contents);
            }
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

    fn begin_freeing(
        &mut self,
        now: Duration,
        errand: &mut Errand,
        manifest: Arc<Manifest>,
        disk: &Contents,
    ) -> Next {
        let (here, Step::Free { keepers }) = (&self.config.address, &errand.order.step) else { return None };
        // A later manifest may name this machine for anything.
        (disk.unreadable.is_empty() && disk.manifests.iter().all(|&(_, id)| id <= manifest.id))
            .then_some(())?;
        let is_witness = disk.manifests.contains(&(manifest.run(), manifest.id));
        let mut surplus = BTreeMap::new();
        for piece in
            manifest.kept_pieces().filter(|it| disk.pieces.contains(&it.id) && !it.holders.contains(here))
        {
            let is_scenario = piece.id == manifest.scenario.id;
            let others =
                BTreeSet::from_iter(if is_scenario { keepers } else { &piece.holders }.iter().cloned());
            let stays = (is_scenario && is_witness)
                || others.contains(here)
                || self.mender.linked.contains(&manifest.run());
            let spares = if is_scenario { SPARE_COPIES } else { 0 };
            if !stays && others.len() >= manifest.settings.copies as usize + spares {
                surplus.insert(piece.id, others);
            }
        }
        self.ask_for_proofs(
            now,
            errand,
            Freeing { manifest, surplus, sites: BTreeMap::new(), expires: now, expiries: 0 },
            Want::Proof,
        )
    }

    fn renew_proofs(&mut self, now: Duration, errand: &mut Errand, left: Vec<PieceId>) -> Next {
        let Stage::Removing(old) = &errand.stage else { return None };
        if left.is_empty() {
            return Some(Progress::Done);
        }
        let expiries = if left.len() < old.surplus.len() { 0 } else { old.expiries + 1 };
        (expiries < MOST_EXPIRIES).then_some(())?;
        let surplus = left.into_iter().map(|piece| (piece, old.surplus[&piece].clone())).collect();
        let freeing =
            Freeing { manifest: old.manifest.clone(), surplus, sites: BTreeMap::new(), expiries, ..*old };
        self.ask_for_proofs(now, errand, freeing, Want::Renewal)
    }

    fn ask_for_proofs(
        &mut self,
        now: Duration,
        errand: &mut Errand,
        freeing: Freeing,
        want: fn(Vec<PieceId>) -> Want,
    ) -> Next {
        let mut questions = BTreeMap::<_, Vec<PieceId>>::new();
        for (&piece, others) in &freeing.surplus {
            others.iter().for_each(|other| questions.entry(other).or_default().push(piece));
        }
        questions
            .into_iter()
            .for_each(|(other, pieces)| errand.ask(now, other, want(pieces), &mut self.outbox));
        errand.stage = Stage::Proving(Freeing { expires: now + timing::PROOF_LIFE, ..freeing });
        self.remove_if_proved(errand)
    }

    fn remove_if_proved(&mut self, errand: &mut Errand) -> Next {
        if !errand.awaited.is_empty() {
            return Some(Progress::GoesOn);
        }
        let Stage::Proving(freeing) = &mut errand.stage else { return None };
        let is_wanted_here = freeing
            .keep_what_widens(Site { zone: self.config.zone.as_deref(), chassis: self.config.chassis });
        let (manifest, expires) = (freeing.manifest.clone(), freeing.expires);
        let surplus = Vec::from_iter(freeing.surplus.keys().copied());
        errand.stage = Stage::Removing(freeing.clone());
        surplus.iter().all(|piece| !errand.vouched_for.contains(piece)).then_some(())?;
        let run = manifest.run();
        self.tidying.push(run);
        self.mender.serving.note_removal(run, &surplus);
        self.holdings.note_freed(run, &surplus);
        self.holdings.set_surplus(run, is_wanted_here);
        self.outbox.push(AgentOutput::Published(manifest.clone()));
        self.outbox.push(
            Task::Free { manifest, surplus, expires }
                .for_repair(self.epoch, Purpose::Removal(run, errand.number)),
        );
        Some(Progress::GoesOn)
    }

    pub(super) fn note_vouched(&mut self, intact: &[PieceId], flawed: &[PieceId]) {
        let kept = intact.iter().filter(|it| !self.catalog.is_deleted(it.history.run));
        kept.for_each(|&piece| self.holdings.add_piece(piece));
        flawed.iter().for_each(|&piece| self.holdings.note_doubt(FileId::Piece(piece)));
    }
}
