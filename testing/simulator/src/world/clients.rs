//! Readers. Each asks a random agent what is published, and copies what is new into its folder.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewarp_agent::AgentInput;
use tidewarp_checkpoint::{Address, Manifest, PieceRef, PieceStore, RunId};
use tidewarp_coordinator::Record;
use tidewarp_model::{ModelSpec, Time};

use super::checker::is_whole;
use super::folder::Folder;
use super::machine::{Life, MachineId, machine_at};
use super::{Event, RUN, World};
use crate::Mark;

/// An agent reports damage in one run no more often than this.
const REPAIR_TIME: Duration = Duration::from_secs(15);

pub struct Client {
    folder: Folder,
    /// It has every row before this.
    pub gvt: Time,
    reported_at: BTreeMap<MachineId, Duration>,
}

pub struct Question {
    client: usize,
    pub agent: Life,
    /// What was published when the question was asked.
    least_gvt: Option<Time>,
    /// How many runs had been acknowledged by then.
    owed: usize,
    /// And the disks that showed a deletion.
    deleted: Vec<(RunId, MachineId)>,
    record: Option<Box<Record>>,
    /// Who had the runs that the record lacks, when it was read.
    holders: Vec<(RunId, Address)>,
}

impl Client {
    pub fn new(spec: &ModelSpec) -> Self {
        Self { folder: Folder::new(spec), gvt: 0, reported_at: BTreeMap::new() }
    }
}

impl World<'_> {
    pub(super) fn ask(&mut self, client: usize) {
        let pause = self.rng.millis(0..[100, 1000][client]);
        self.after(pause, Event::Ask(client));
        let Some(agent) = self.rng.pick_any(self.living_agents()) else { return };
        let (least_gvt, owed) = (self.checker.named_gvts.get(&RUN).copied(), self.checker.acknowledged.len());
        let delay = self.register_latency();
        self.after(
            delay,
            Event::Read(Question {
                client,
                agent,
                least_gvt,
                owed,
                deleted: self.tombstones(),
                record: None,
                holders: Vec::new(),
            }),
        );
    }

    pub(super) fn read_for(&mut self, mut question: Question) {
        if self.reaches_register(question.agent.machine) {
            let (delay, record) = (self.register_latency(), self.register.record.clone().map(Box::new));
            let holders = record.as_ref().map_or(Vec::new(), |record| self.unentered_holders(record));
            // A paused agent answers long after, and owes nothing to a machine that no record could know of by now.
            if let Some(record) = record.as_ref().filter(|_| !question.deleted.is_empty()) {
                let owed = Vec::from_iter(self.owed_a_hearing(record).map(|it| machine_at(&it.address)));
                question.deleted.retain(|(_, holder)| owed.contains(holder));
            }
            self.after(delay, Event::Answer(Question { record, holders, ..question }));
        }
    }

    pub(super) fn answer(&mut self, question: Question) {
        let Question { client, agent, least_gvt, owed, deleted, record, holders } = question;
        let Some((agent, record)) = self.agent(agent).zip(record) else { return };
        let (answer, list) = (agent.state.published(&record, RUN), agent.state.all_published(&record));
        let owed = self.checker.acknowledged[..owed].to_vec();
        list.iter().for_each(|list| self.check_list(list, &record, &owed, &holders));
        list.iter().for_each(|list| self.check_deleted_stay_away(list, &record, &deleted));
        let is_owed = least_gvt.is_some() || owed.contains(&RUN);
        match answer {
            Err(why) => {
                if is_owed {
                    self.check_denial(&why, RUN, &record, &holders);
                }
                self.mark(Mark::AgentUnsure);
            }
            Ok(entry) => {
                let told = entry.published_gvt();
                // The checker has judged whether the record may name none.
                let is_nameless =
                    record.entry(RUN).is_some_and(|it| it.published_gvt().is_none() && *it == entry);
                assert!(
                    told.is_some() || entry.outcome != tidewarp_checkpoint::Outcome::Finished || is_nameless,
                    "a finished run names no GVT"
                );
                assert!(
                    told.is_none() || told >= least_gvt,
                    "a client was told {told:?} after {least_gvt:?} was published"
                );
                let manifest = self.checker.manifests[&entry.manifest].clone();
                self.follow(client, &Manifest { outcome: entry.outcome, ..Manifest::clone(&manifest) });
            }
        }
    }

    /// Whether every agent lists every run that some disk still has, even one whose submission was never confirmed.
    pub(super) fn are_all_runs_listed(&self) -> bool {
        let Some(record) = &self.register.record else { return false };
        let kept = self.checker.acknowledged.iter().filter(|&&run| self.has_manifest(run));
        let mut agents = self.machines.iter().flat_map(|machine| &machine.agent);
        kept.copied().chain(self.other_whole_runs()).all(|run| record.entry(run).is_some())
            && agents.all(|agent| agent.state.all_published(record).is_ok())
    }

    /// Those that have a whole checkpoint on the disks, and have not been deleted.
    pub(super) fn other_whole_runs(&self) -> impl Iterator<Item = RunId> {
        let is_held = |name: String| self.machines.iter().any(|machine| machine.disk.holds(&name));
        let whole = self.checker.other_manifests.values().filter(move |manifest| is_whole(manifest, is_held));
        whole.map(|manifest| manifest.run()).filter(|run| !self.deletions.recorded.contains(run))
    }

    fn follow(&mut self, client: usize, offered: &Manifest) {
        if !self.clients[client].folder.learn(offered) && self.clients[client].gvt >= offered.gvt {
            return;
        }
        while let Some((table, part)) = self.clients[client].folder.wanted() {
            let Some(bytes) = self.fetch(client, &part.piece) else { return };
            self.clients[client].folder.take(table, &part, bytes, &self.plan.subject.truth);
        }
        self.clients[client].folder.check_if_finished(&self.plan.subject.truth);
        self.clients[client].gvt = offered.gvt.max(self.clients[client].gvt);
    }

    fn fetch(&mut self, client: usize, piece: &PieceRef) -> Option<bytes::Bytes> {
        let holder = machine_at(&piece.holders[self.rng.below(piece.holders.len())]);
        self.read_piece(client, holder, piece)
    }

    /// Reads from one holder, which reports what it finds missing or corrupt.
    pub(super) fn read_piece(
        &mut self,
        client: usize,
        holder: MachineId,
        piece: &PieceRef,
    ) -> Option<bytes::Bytes> {
        let life = self.machines[holder].life()?;
        self.machines[holder].disk.set_epoch(self.checker.epochs());
        let bytes = PieceStore(&self.machines[holder].disk).piece(piece.id).ok();
        let reported_at = &mut self.clients[client].reported_at;
        // A tail may have been replaced since the client heard of it.
        let is_listed =
            || self.checker.published.iter().flat_map(|it| it.pieces()).any(|it| it.id == piece.id);
        if bytes.is_none()
            && is_listed()
            && reported_at.get(&holder).is_none_or(|&then| self.now >= then + REPAIR_TIME)
        {
            reported_at.insert(holder, self.now);
            self.mark(Mark::DamageFoundByReader);
            self.tell(Duration::ZERO, life, AgentInput::DamageFound { piece: piece.id });
        }
        bytes
    }
}
