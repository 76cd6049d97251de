//! An epoch at work: start the workers, poll for GVT, cut checkpoints and publish them, and watch for stalls.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tidewarp_checkpoint::{Address, Manifest, Outcome};
use tidewarp_model::Time;

use super::Desk;
use super::checkpoint::Checkpoint;
use super::job::Setback;
use super::publication::{Copies, Publication};
use super::restatement::EpochPlan;
use super::rounds::Rounds;
use crate::tree::Tree;
use crate::{Broadcast, Message, ToAgent, ToCoordinator};

/// After a stall this long, the members check that they can reach each other.
const SUSPICIOUS_STALL: Duration = Duration::from_secs(2);
/// A stall of this many worker timeouts ends the epoch even if no cause is found.
const ENDLESS_STALL: u32 = 4;
/// From the end of one probe to the start of the next, which makes its answers worthless.
const PROBE_GAP: Duration = Duration::from_millis(500);
/// After a failure the first cut comes this soon, so that a run under repeated failures still advances.
const FIRST_CUT_AFTER_FAILURE: Duration = Duration::from_secs(1);

pub struct Epoch {
    number: u64,
    began: Duration,
    tree: Tree,
    /// The last manifest, published or about to be.
    manifest: Arc<Manifest>,
    copies: Copies,
    /// The ports of each machine's workers, until they are all ready.
    ports: Option<BTreeMap<usize, Vec<u16>>>,
    rounds: Option<Rounds>,
    checkpoint: Option<Checkpoint>,
    publication: Option<Publication>,
    next_cut: Duration,
    /// When a member last brought loading or saving a step nearer.
    heard_at: Duration,
    worker_timeout: Duration,
    /// Whether it needs pieces from a machine that is not a member, whose failure nobody would report.
    borrows: bool,
    probe: u64,
    next_probe: Duration,
    cut_off: Option<String>,
    /// A machine that is to be let in once the next checkpoint is published, and one for which it has been.
    newcomer: Option<Address>,
    joining: Option<Address>,
}

impl Epoch {
    pub(super) fn begin(
        restatement: EpochPlan,
        is_recovery: bool,
        slow_failures: u32,
        desk: &mut Desk,
    ) -> Self {
        let EpochPlan { manifest, tree, map, holders, scenario_piece, mut work } = restatement;
        let (number, now) = (manifest.id.epoch, desk.now);
        // A silence may be that of a slow model, so each failure in a row that could have been one allows longer.
        let worker_timeout = manifest.settings.worker_timeout * (1 + slow_failures.min(8));
        let mut rounds = None;
        if let Some(work) = &mut work {
            work.settings.worker_timeout = worker_timeout;
            desk.telemetry.begin_epoch(now, &manifest, &tree, work, &map, is_recovery);
            rounds = Some(Rounds::new(now, &manifest.spec, work, map));
        }
        let begin = Broadcast::Begin {
            members: tree.members.clone(),
            copies: tree.copies as u32,
            work: work.map(Arc::new),
        };
        desk.outbox.broadcast(tree.children(None), number, &begin);

        let copies = Copies::new(&tree, &manifest, &holders, scenario_piece.is_some());
        copies.repair(&tree, &manifest, &holders, desk.outbox);
        for (member, bytes) in tree.members.iter().zip(scenario_piece.iter().cycle()) {
            desk.outbox.tell(
                member,
                number,
                ToAgent::Keep { piece: manifest.scenario.id, bytes: bytes.clone() },
            );
        }
        let interval = manifest.settings.checkpoint_interval;
        let borrows = manifest
            .pieces()
            .filter_map(|piece| holders.get(&piece.id)?.first())
            .any(|it| tree.rank(it).is_none());
        Self {
            number,
            began: now,
            publication: Some(Publication::new(manifest.clone())),
            manifest: Arc::new(manifest),
            tree,
            copies,
            ports: rounds.is_some().then(BTreeMap::new),
            rounds,
            checkpoint: None,
            next_cut: now + if is_recovery { interval.min(FIRST_CUT_AFTER_FAILURE) } else { interval },
            heard_at: now,
            worker_timeout,
            borrows,
            probe: 0,
            next_probe: now + desk.roster.timeout() + PROBE_GAP,
            cut_off: None,
            newcomer: None,
            joining: None,
        }
    }

    /// Whether it has lasted long enough for a worker to have timed out.
    pub fn may_have_timed_out(&self, now: Duration) -> bool {
        now >= self.began + self.worker_timeout
    }

    pub fn next_poll(&self) -> Option<Duration> {
        self.rounds.as_ref().filter(|_| self.ports.is_none())?.next_poll()
    }

    pub fn receive(&mut self, now: Duration, from: &Address, body: ToCoordinator) {
        let Some(rank) = self.tree.rank(from) else { return };
        if !matches!(body, ToCoordinator::Report(_)) {
            self.heard_at = now;
        }
        match body {
            ToCoordinator::Report(report) if let Some(rounds) = &mut self.rounds => {
                rounds.take_report(report)
            }
            ToCoordinator::Ready { ports } if let Some(all) = &mut self.ports => _ = all.insert(rank, ports),
            ToCoordinator::Kept(piece) => self.copies.add(piece, from),
            ToCoordinator::ManifestKept(id) if let Some(publication) = &mut self.publication => {
                publication.take_receipt(rank, id)
            }
            news if let Some(checkpoint) = &mut self.checkpoint => checkpoint.receive(rank, news),
            _ => {}
        }
    }

    pub fn take_probe(&mut self, from: &Address, probe: u64, unreachable: &[Address]) {
        match (self.tree.rank(from), unreachable.first()) {
            _ if probe != self.probe => {}
            (Some(_), Some(other)) => self.cut_off = Some(format!("{from} cannot reach {other}")),
            (None, None) => self.newcomer = Some(from.clone()),
            _ => {}
        }
    }

    /// Gives a manifest if one has just been published.
    pub(super) fn advance(
        &mut self,
        is_review_due: bool,
        desk: &mut Desk,
    ) -> Result<Option<Arc<Manifest>>, Setback> {
        if let Some(newcomer) = self.joining.take() {
            return Err(Setback::Regroup(format!("{newcomer} joins")));
        }
        if is_review_due {
            self.watch(desk)?;
        }
        if let Some(ports) = self.ports.take_if(|ports| ports.len() == self.tree.members.len()) {
            self.broadcast(&Broadcast::Go { ports: ports.into_values().flatten().collect() }, desk);
            desk.telemetry.note_ready(desk.now);
        }
        if let Some(checkpoint) = &mut self.checkpoint
            && let Some(manifest) =
                checkpoint.advance(&self.manifest, &self.tree, &self.copies, desk.outbox)?
        {
            (self.checkpoint, self.publication) = (None, Some(Publication::new(manifest)));
        }
        if let Some(publication) = &mut self.publication
            && let Some(manifest) = publication.advance(&self.tree, &mut self.copies, desk)
        {
            (self.publication, self.manifest) = (None, manifest.clone());
            self.broadcast(&Broadcast::Published(manifest.id), desk);
            if manifest.outcome != Outcome::Running {
                self.broadcast(&Broadcast::Dismiss, desk);
            } else if manifest.id.sequence > 0 {
                self.joining = self.newcomer.take();
            }
            return Ok(Some(manifest));
        }
        if self.ports.is_none() {
            self.poll(desk)?;
        }
        Ok(None)
    }

    fn poll(&mut self, desk: &mut Desk) -> Result<(), Setback> {
        let is_saving = self.is_saving();
        let Some(rounds) = &mut self.rounds else { return Ok(()) };
        rounds.conclude(desk)?;
        if rounds.next_poll().is_none_or(|due| desk.now < due) {
            return Ok(());
        }
        let manifest = &self.manifest;
        let closing_time = manifest.spec.end + 1;
        // The time of the next cut is fixed while recomputing, and at the end. GVT waits there for it.
        let fixed = manifest.cuts.iter().copied().find(|&cut| cut > manifest.snapshot.time);
        let gvt: Time = rounds.gvt().min(fixed.unwrap_or(closing_time));
        let is_wanted = match fixed {
            Some(fixed) => gvt == fixed,
            None => {
                gvt == closing_time
                    || desk.now >= self.next_cut
                    || rounds.wants_cut()
                    || self.newcomer.is_some()
            }
        };
        let is_due = is_wanted && !is_saving && gvt > manifest.snapshot.time;
        let cut = (is_due && rounds.is_everyone_home()).then_some(manifest.id.sequence + 1);
        if let Some(sequence) = cut {
            self.checkpoint = Some(Checkpoint::new(sequence, gvt));
            (self.next_cut, self.heard_at) = (desk.now + manifest.settings.checkpoint_interval, desk.now);
        }
        // Moves wait while a cut is waiting for tiles to land, or it might never come. Nor may they share its poll:
        // a tile could be cut, overtake the poll on its way to the new owner, and be cut again.
        let poll = rounds.poll(desk.now, gvt, cut, !is_due, self.tree.children(None).len());
        self.broadcast(&Broadcast::Poll(Arc::new(poll)), desk);
        Ok(())
    }

    fn is_saving(&self) -> bool {
        self.checkpoint.is_some() || self.publication.is_some()
    }

    /// Looks for machines that have been cut off from each other, and for machines that could join.
    fn watch(&mut self, desk: &mut Desk) -> Result<(), Setback> {
        if let Some(reason) = self.cut_off.take() {
            return Err(Setback::Trouble(reason));
        }
        let awaits_members = self.ports.is_some()
            || self.checkpoint.is_some()
            || self.publication.as_ref().is_some_and(Publication::awaits_members);
        let waits =
            [awaits_members.then_some(self.heard_at), self.rounds.as_ref().and_then(Rounds::waiting_since)];
        let stall = waits.into_iter().flatten().min().map_or(Duration::ZERO, |since| desk.now - since);
        let timeouts = if self.borrows && self.manifest.id.sequence == 0 { 1 } else { ENDLESS_STALL };
        if stall > timeouts * self.worker_timeout {
            return Err(Setback::Trouble(format!("nothing moved for {} s", stall.as_secs())));
        }
        if desk.now >= self.next_probe {
            let timeout = desk.roster.timeout();
            (self.probe, self.next_probe) = (desk.roster.new_probe(), desk.now + timeout + PROBE_GAP);
            for (machine, hello) in desk.roster.alive() {
                let is_member = self.tree.rank(machine).is_some();
                let is_suspect = is_member && stall > SUSPICIOUS_STALL;
                let could_join = !is_member && hello.disk_fault.is_none();
                if is_suspect || could_join {
                    desk.outbox.send(
                        machine,
                        Message::Probe { probe: self.probe, timeout, machines: self.tree.members.to_vec() },
                    );
                }
            }
        }
        Ok(())
    }

    fn broadcast(&self, broadcast: &Broadcast, desk: &mut Desk) {
        desk.outbox.broadcast(self.tree.children(None), self.number, broadcast);
    }
}
