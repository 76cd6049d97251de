//! Readers. Each asks a random agent what is published, and follows every table from where it left off.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewarp_checkpoint::{Manifest, PieceRef, PieceStore};
use tidewarp_model::Time;
use tidewarp_protocol::{AgentInput, NoAnswer, Record};

use super::machine::{Life, MachineId, machine_at};
use super::{Event, RUN, World};
use crate::Mark;

/// An agent reports damage in one run no more often than this.
const REPAIR_TIME: Duration = Duration::from_secs(15);

pub struct Client {
    /// For each table, the rows that it has read.
    positions: Vec<u64>,
    /// It has every row before this.
    pub gvt: Time,
    reported_at: BTreeMap<MachineId, Duration>,
}

pub struct Question {
    client: usize,
    pub agent: Life,
    /// What was published when the question was asked.
    least_gvt: Option<Time>,
    record: Option<Box<Record>>,
}

impl Client {
    pub fn new(tables: usize) -> Self {
        Self { positions: vec![0; tables], gvt: 0, reported_at: BTreeMap::new() }
    }
}

impl World<'_> {
    pub(super) fn ask(&mut self, client: usize) {
        let pause = self.rng.millis(0..[100, 1000][client]);
        self.after(pause, Event::Ask(client));
        let Some(agent) = self.rng.pick_any(self.living_agents()) else { return };
        let least_gvt = self.checker.named_gvt;
        let delay = self.register_latency();
        self.after(delay, Event::Read(Question { client, agent, least_gvt, record: None }));
    }

    pub(super) fn read_for(&mut self, question: Question) {
        if self.reaches_register(question.agent.machine) {
            let (delay, record) = (self.register_latency(), self.register.record.clone().map(Box::new));
            self.after(delay, Event::Answer(Question { record, ..question }));
        }
    }

    pub(super) fn answer(&mut self, Question { client, agent, least_gvt, record }: Question) {
        let Some((agent, record)) = self.agent(agent).zip(record) else { return };
        match agent.state.published(&record, RUN) {
            Err(NoAnswer::UnknownRun) => {
                let is_known = self.sound_machines().any(|machine| self.has_manifest(machine));
                assert!(least_gvt.is_none() || !is_known, "an agent denied a published run");
            }
            Err(_) => self.mark(Mark::AgentUnsure),
            Ok(entry) => {
                let told = entry.published_gvt();
                assert!(
                    told.is_none() || told >= least_gvt,
                    "a client was told {told:?} after {least_gvt:?} was published"
                );
                if entry.gvt > self.clients[client].gvt {
                    self.follow(client, &self.checker.manifests[&entry.manifest].clone());
                }
            }
        }
    }

    fn follow(&mut self, client: usize, manifest: &Manifest) {
        for (table, parts) in manifest.parts.iter().enumerate() {
            let (columns, mut end) = (&manifest.spec.tables[table], 0);
            for part in parts {
                let start = end;
                end += part.digest.rows;
                if end <= self.clients[client].positions[table] {
                    continue;
                }
                let Some(bytes) = self.fetch(client, &part.piece) else { return };
                // One client decodes. For the other it is enough that the bytes have the same hash.
                if client == 0 {
                    let rows = tidewarp_rows::read_words(columns, bytes).expect("a part is Parquet");
                    let words = start as usize * columns.width()..end as usize * columns.width();
                    let expected = self.plan.subject.truth.rows_before(table, manifest.gvt).get(words);
                    assert!(Some(&rows[..]) == expected, "a client read wrong rows from {}", part.piece.id);
                }
                self.clients[client].positions[table] = end;
            }
        }
        self.clients[client].gvt = manifest.gvt;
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
        let bytes = PieceStore(&self.machines[holder].disk).piece(piece.id).ok();
        let reported_at = &mut self.clients[client].reported_at;
        if bytes.is_none() && reported_at.get(&holder).is_none_or(|&then| self.now >= then + REPAIR_TIME) {
            reported_at.insert(holder, self.now);
            self.mark(Mark::DamageFoundByReader);
            self.tell(Duration::ZERO, life, AgentInput::DamageFound { piece: piece.id });
        }
        bytes
    }
}
