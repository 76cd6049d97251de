//! Machine "a" has a part that the manifest gives to "b" and "c", and is told to free it.

use tidewarp_checkpoint::{PieceStore, Storage};
use tidewarp_fixtures::{FINAL, Files, HISTORY, config, epoch, manifest};
use tidewarp_kernel::Catalog;
use tidewarp_messages::LeaderHeartbeat;

use super::*;
use crate::{AgentInput, Saved};

struct Machine {
    now: Duration,
    /// How long it is paused before each task.
    pause: Duration,
    agent: Agent,
    disk: Files,
    part: PieceId,
    /// That of its request for proof.
    number: u64,
}

impl Machine {
    fn told_to_free() -> Self {
        Self::told_to_free_after(None)
    }

    fn told_to_free_after(input: Option<AgentInput>) -> Self {
        let (disk, mut manifest) = (Files::default(), manifest(1, FINAL));
        manifest.pieces_mut().for_each(|it| it.holders = vec!["b".into(), "c".into()]);
        manifest.pieces().for_each(|piece| PieceStore(&disk).keep_piece(piece.id, b"").unwrap());
        PieceStore(&disk).keep_manifest(&manifest).unwrap();
        let (now, pause) = Default::default();
        let agent = Agent::new(config(), Saved::read(&disk, &"a".into()).unwrap(), now);
        let mut machine = Self { now, pause, agent, disk, part: manifest.parts[0][0].piece.id, number: 0 };
        input.into_iter().for_each(|input| machine.agent.handle(now, input));
        let heartbeat = LeaderHeartbeat {
            moved_away: Vec::new(),
            term: 1,
            incarnation: 1,
            latest_epoch: epoch(1),
            live_epochs: Vec::new(),
            holdings: None,
            patience: None,
            interval: Default::default(),
            drain: None,
            catalog: Default::default(),
        };
        machine.hear("b", Message::LeaderHeartbeat(heartbeat));
        let step = Step::Free { keepers: Vec::new() };
        let order = Order { number: 1, run: HISTORY.run, manifest: manifest.id, source: "b".into(), step };
        machine.hear("b", Message::Repair(Repair::Order(order)));
        machine
    }

    fn hear(&mut self, from: &str, message: Message) {
        let catalog: Catalog = Arc::new(|_| unreachable!("no run has work"));
        self.agent.handle(self.now, AgentInput::Message { from: from.into(), message });
        while let Some(output) = self.agent.poll_output() {
            match output {
                AgentOutput::BlockingTask(task) => {
                    self.now += self.pause;
                    self.agent
                        .handle(self.now, AgentInput::TaskDone(task.run(self.now, &self.disk, &catalog)))
                }
                AgentOutput::Send { message: Message::Repair(Repair::Ask { number, .. }), .. } => {
                    self.number = number
                }
                _ => {}
            }
        }
    }

    fn keeps_it_after(&mut self, answers: &[(&str, Gift)]) -> bool {
        for (from, gift) in answers.iter().cloned() {
            self.hear(from, Message::Repair(Repair::Give { run: HISTORY.run, number: self.number, gift }));
        }
        self.disk.get(&self.part.to_string()).is_ok()
    }
}

const PROOF: Gift = Gift::Proof { zone: None, chassis: 0 };
const BOTH: [(&str, Gift); 2] = [("b", PROOF), ("c", PROOF)];

#[test]
fn a_piece_goes_only_once_each_of_its_holders_has_proved_it_for_this_errand() {
    assert!(!Machine::told_to_free().keeps_it_after(&BOTH));
    assert!(Machine::told_to_free().keeps_it_after(&[("b", PROOF), ("b", PROOF)]));
    assert!(Machine::told_to_free().keeps_it_after(&[("b", Gift::Refusal), ("c", PROOF)]));
    assert!(Machine { number: 7, ..Machine::told_to_free() }.keeps_it_after(&BOTH));
}

#[test]
fn a_proof_that_has_outlasted_a_pause_frees_nothing_until_it_is_renewed() {
    for (renewal, stays) in [(PROOF, false), (Gift::Refusal, true)] {
        let mut machine = Machine { pause: timing::PROOF_LIFE, ..Machine::told_to_free() };
        assert!(machine.keeps_it_after(&BOTH));
        machine.pause = Duration::ZERO;
        assert_eq!(machine.keeps_it_after(&[("b", PROOF), ("c", renewal)]), stays);
    }
}

#[test]
fn a_piece_stays_if_its_other_copies_share_a_zone_that_this_one_may_be_outside() {
    let proof = |zone: &str| Gift::Proof { zone: Some(zone.into()), chassis: 0 };
    assert!(Machine::told_to_free().keeps_it_after(&[("b", proof("east")), ("c", proof("east"))]));
    assert!(!Machine::told_to_free().keeps_it_after(&[("b", proof("east")), ("c", proof("west"))]));
}

#[test]
fn a_piece_stays_while_another_clusters_folder_here_has_its_run() {
    let provenance = tidewarp_messages::Provenance { unadopted: vec![HISTORY.run], ..Default::default() };
    assert!(Machine::told_to_free_after(Some(AgentInput::Provenance(provenance))).keeps_it_after(&BOTH));
}

#[test]
fn a_piece_stays_if_another_machine_or_an_epoch_has_come_to_count_on_it() {
    let part = Machine::told_to_free().part;
    let ask = Message::Repair(Repair::Ask { run: HISTORY.run, number: 9, want: Want::Proof(vec![part]) });
    for message in [ask, Message::Enrol { epoch: epoch(2), history: HISTORY }] {
        let mut machine = Machine::told_to_free();
        machine.hear("b", message);
        assert!(machine.keeps_it_after(&BOTH));
    }
}
