//! An agent's part in one epoch.

use std::sync::Arc;
use std::time::Duration;

use tidewarp_checkpoint::{Address, CheckpointId, Manifest, RunId};
use tidewarp_model::WorkerId;

use super::chore::{Task, TaskOutput};
use super::local_workers::LocalWorkers;
use super::parts::Parts;
use crate::outbox::Outbox;
use crate::round::Tally;
use crate::tree::Tree;
use crate::{AgentOutput, Broadcast, Message, Notice, Order, Poll, ToAgent, ToCoordinator};

pub struct Member {
    pub epoch: u64,
    trouble: Option<String>,
    /// The agent's own, not yet reported.
    pub cpu_ns: u64,
    is_new_trouble: bool,
    run: RunId,
    coordinator: Address,
    /// Its place in the tree. Until it has one, it only hands over what is on its disk.
    place: Option<(Tree, usize)>,
    local_workers: Option<LocalWorkers>,
    tally: Option<Tally>,
    /// The checkpoint being made.
    parts: Option<Parts>,
    manifest: Option<Arc<Manifest>>,
}

impl Member {
    pub fn new(epoch: u64, run: RunId, coordinator: Address, outbox: &mut Outbox) -> Self {
        outbox.push(AgentOutput::StopWorkers);
        outbox.push(Task::Gather { run }.for_epoch(epoch));
        Self {
            epoch,
            trouble: None,
            cpu_ns: 0,
            is_new_trouble: false,
            run,
            coordinator,
            place: None,
            local_workers: None,
            tally: None,
            parts: None,
            manifest: None,
        }
    }

    /// After etcd is formed afresh, two coordinators may use one epoch's number, and only the first has this member.
    pub fn trouble_for(&self, coordinator: &Address) -> Option<String> {
        let is_anothers = *coordinator != self.coordinator;
        self.trouble
            .clone()
            .or_else(|| is_anothers.then(|| format!("the epoch is that of {}", self.coordinator)))
    }

    pub fn take_new_trouble(&mut self) -> bool {
        std::mem::take(&mut self.is_new_trouble)
    }

    pub fn tick(&mut self, now: Duration) {
        if let Some(worker) = self.local_workers.as_ref().and_then(|local_workers| local_workers.overdue(now))
        {
            self.complain(format!("worker {worker} does not answer"));
        }
    }

    pub fn link_broke(&mut self, peer: &Address) {
        if *peer == self.coordinator || self.place.as_ref().is_some_and(|(tree, _)| tree.rank(peer).is_some())
        {
            self.complain(format!("its link to {peer} broke"));
        }
    }

    pub fn receive(&mut self, now: Duration, from: &Address, body: ToAgent, outbox: &mut Outbox) {
        let task = match body {
            ToAgent::SendManifest(id) => Task::ReadManifest { run: self.run, id },
            ToAgent::SendScenario(piece) => Task::ReadScenario(piece),
            ToAgent::Copy { piece, to } => Task::ReadPiece { piece, to },
            ToAgent::SendTiles { piece, tiles } => Task::ReadTiles { piece, tiles, to: from.clone() },
            ToAgent::Keep { piece, bytes } => Task::Keep { piece, bytes },
            ToAgent::Broadcast(broadcast) => return self.follow(now, broadcast, outbox),
            ToAgent::Report(report) => {
                if let Some(tally) = &mut self.tally {
                    tally.add(report);
                }
                return self.pass_up(outbox);
            }
            ToAgent::Tiles(tiles) => {
                if let Some(local_workers) = &mut self.local_workers {
                    local_workers.load(now, &tiles, outbox);
                }
                return;
            }
            ToAgent::Rows { slices } => {
                if let Some(parts) = &mut self.parts {
                    parts.take_rows(slices, outbox);
                }
                return;
            }
        };
        outbox.push(task.for_epoch(self.epoch));
    }

    pub fn hear_worker(&mut self, worker: WorkerId, notice: Notice, outbox: &mut Outbox) {
        let Some(local_workers) = &mut self.local_workers else { return };
        match notice {
            Notice::Ready { port } => local_workers.take_port(worker, port),
            Notice::Report(report) => {
                local_workers.take_answer(worker);
                if let Some(tally) = &mut self.tally {
                    tally.add(report);
                }
            }
            Notice::Cut(cut) => local_workers.take_cut(worker, cut),
            Notice::Trouble(reason) => self.complain(format!("worker {worker} failed: {reason}")),
        }
        self.pass_up(outbox);
    }

    pub fn take_output(&mut self, outcome: TaskOutput, outbox: &mut Outbox) {
        match outcome {
            TaskOutput::Nothing | TaskOutput::SpaceFound | TaskOutput::Surveyed(_) => {}
            TaskOutput::Gathered { inventory, .. } => {
                self.tell_coordinator(ToCoordinator::Gathered(inventory), outbox)
            }
            TaskOutput::ForCoordinator(news) => self.tell_coordinator(news, outbox),
            TaskOutput::ForAgent(to, body) => outbox.tell(&to, self.epoch, body),
            TaskOutput::Made { piece, bytes, news } => {
                for holder in self.place.iter().flat_map(|(tree, rank)| tree.copyset(*rank)) {
                    outbox.tell(holder, self.epoch, ToAgent::Keep { piece, bytes: bytes.clone() });
                }
                self.tell_coordinator(news, outbox);
            }
            TaskOutput::ManifestKept { id, .. } => {
                self.tell_coordinator(ToCoordinator::ManifestKept(id), outbox)
            }
            TaskOutput::DiskFault { reason, .. } => {
                self.complain(format!("its disk refused a write: {reason}"))
            }
            TaskOutput::Trouble(reason) => self.complain(reason),
        }
    }

    fn follow(&mut self, now: Duration, broadcast: Broadcast, outbox: &mut Outbox) {
        if let Broadcast::Begin { members, copies, .. } = &broadcast {
            let tree = Tree { members: members.clone(), copies: (*copies).max(1) as usize };
            self.place = tree.rank(&outbox.address).map(|rank| (tree, rank));
        }
        let Some((tree, rank)) = self.place.clone() else { return };
        outbox.broadcast(tree.children(Some(rank)), self.epoch, &broadcast);
        match broadcast {
            Broadcast::Begin { work, .. } => {
                self.local_workers =
                    work.map(|work| LocalWorkers::new(now, self.epoch, &tree, rank, work, outbox));
            }
            Broadcast::Go { ports } => outbox.push(AgentOutput::Order(Order::Go { ports })),
            Broadcast::Poll(poll) => self.poll(now, poll, tree.children(Some(rank)).len(), outbox),
            Broadcast::Assemble { tables, orders } => {
                if let Some(parts) = &mut self.parts {
                    parts.assemble(&tree, rank, &tables, &orders, outbox);
                }
            }
            Broadcast::Manifest(manifest) => {
                outbox.push(Task::KeepManifest(manifest.clone()).for_epoch(self.epoch));
                self.manifest = Some(manifest);
            }
            Broadcast::Published(id) => {
                if let Some(manifest) = self.manifest.take_if(|manifest| manifest.id == id) {
                    outbox.push(AgentOutput::Published(manifest.clone()));
                    outbox.push(Task::Tidy(manifest).for_epoch(self.epoch));
                }
            }
            Broadcast::Dismiss => {
                self.local_workers = None;
                outbox.push(AgentOutput::StopWorkers);
            }
        }
        self.pass_up(outbox);
    }

    fn poll(&mut self, now: Duration, poll: Arc<Poll>, children: usize, outbox: &mut Outbox) {
        let Some(local_workers) = &mut self.local_workers else { return };
        self.tally = Some(Tally::new(poll.round, children + local_workers.workers()));
        if let Some(sequence) = poll.cut {
            self.parts = Some(Parts::new(self.run, CheckpointId { epoch: self.epoch, sequence }));
        }
        local_workers.poll(now, poll, outbox);
    }

    /// Sends on whatever the machine's workers and the subtree have completed.
    fn pass_up(&mut self, outbox: &mut Outbox) {
        let (Some(local_workers), Some((tree, rank))) = (&mut self.local_workers, &self.place) else {
            return;
        };
        let ready = local_workers.take_ports().map(|ports| ToCoordinator::Ready { ports });
        let cuts = local_workers.take_cuts().zip(self.parts.as_mut());
        let cut = cuts.map(|(cuts, parts)| ToCoordinator::Cut(parts.take_cuts(cuts, outbox)));
        let mut report = Tally::take_if_complete(&mut self.tally);
        if let Some(report) = &mut report {
            report.counters.agent_cpu_ns += std::mem::take(&mut self.cpu_ns);
        }
        if let Some(parent) = tree.parent(*rank)
            && let Some(report) = report.take()
        {
            outbox.tell(parent, self.epoch, ToAgent::Report(report));
        }
        for news in [ready, cut, report.map(ToCoordinator::Report)].into_iter().flatten() {
            self.tell_coordinator(news, outbox);
        }
    }

    fn tell_coordinator(&self, body: ToCoordinator, outbox: &mut Outbox) {
        outbox.send(&self.coordinator, Message::ToCoordinator { epoch: self.epoch, body });
    }

    fn complain(&mut self, reason: String) {
        self.is_new_trouble |= self.trouble.is_none();
        self.trouble.get_or_insert(reason);
    }
}
