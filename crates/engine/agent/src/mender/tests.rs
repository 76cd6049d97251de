//! Machine "a" has a part that the manifest gives to "b" and "c", and is told to free it.

use tidewarp_checkpoint::{PieceStore, Storage};
use tidewarp_fixtures::{FINAL, Files, HISTORY, config, epoch, manifest};
use tidewarp_kernel::Catalog;
use tidewarp_messages::LeaderHeartbeat;

use super::*;
use crate::{AgentInput, AgentOutput, Saved};

struct Machine {
    now: Duration,
    /// How long it is paused before each task.
    pause: Duration,
    agent: Agent,
    disk: Files,
    part: PieceId,
    /// That of its request for proof.
    number: u64,
    /// What it has told the coordinator.
    has_succeeded: Option<bool>,
}

impl Machine {
    fn told_to_free() -> Self {
        Self::told_to_free_after(None)
    }

    fn told_to_free_after(input: Option<AgentInput>) -> Self {
        Self::with(&given_away(1), &given_away(1), input)
    }

    /// Its disk has the first manifest, and the order names the second.
    fn with(own: &Manifest, manifest: &Manifest, input: Option<AgentInput>) -> Self {
        let disk = Files::default();
        own.pieces().for_each(|piece| PieceStore(&disk).keep_piece(piece.id, b"").unwrap());
        PieceStore(&disk).keep_manifest(own).unwrap();
        let (now, pause) = Default::default();
        let agent = Agent::new(config(), Saved::read(&disk, &"a".into()).unwrap(), now);
        let mut machine = Self {
            now,
            pause,
            agent,
            disk,
            part: manifest.parts[0][0].piece.id,
            number: 0,
            has_succeeded: None,
        };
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
            may_await_machines: false,
            catalog: Default::default(),
        };
        machine.hear("b", Message::LeaderHeartbeat(heartbeat));
        let step = Step::Free { keepers: KEEPERS.map(Into::into).into() };
        let order = Order { number: 1, run: HISTORY.run, manifest: manifest.id, source: "b".into(), step };
        machine.hear("b", Message::Repair(Repair::Order(order)));
        if own.id != manifest.id {
            let gift = Gift::Manifest(manifest.clone().into());
            machine.agent.take_repair(
                now,
                &"b".into(),
                Repair::Give { run: HISTORY.run, number: machine.number, gift },
            );
            machine.do_tasks();
        }
        machine
    }

    fn hear(&mut self, from: &str, message: Message) {
        self.agent.handle(self.now, AgentInput::Message { from: from.into(), message });
        self.do_tasks();
    }

    /// Its holders say all the while that they are still reading.
    fn wait(&mut self, time: Duration) {
        for _ in 0..time.div_duration_f32(timing::TICK) as u32 {
            self.now += timing::TICK;
            self.agent.tick(self.now);
            self.hear("b", Message::Repair(Repair::Wait));
        }
    }

    fn do_tasks(&mut self) {
        let catalog: Catalog = Arc::new(|_| unreachable!("no run has work"));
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
                AgentOutput::Send {
                    message: Message::Repair(Repair::Done { has_succeeded, .. }), ..
                } => self.has_succeeded = Some(has_succeeded),
                _ => {}
            }
        }
    }

    fn files(&self) -> usize {
        self.disk.list().unwrap().iter().filter(|it| it.starts_with(&HISTORY.run.to_string())).count()
    }

    fn keeps_it_after(&mut self, answers: &[(&str, Gift)]) -> bool {
        for (from, gift) in answers.iter().cloned() {
            self.hear(from, Message::Repair(Repair::Give { run: HISTORY.run, number: self.number, gift }));
        }
        self.disk.get(&self.part.to_string()).is_ok()
    }
}

fn given_away(epoch: u32) -> Manifest {
    let mut manifest = manifest(epoch, FINAL);
    manifest.pieces_mut().for_each(|it| it.holders = vec!["b".into(), "c".into()]);
    manifest
}

/// Those that have the scenario.
const KEEPERS: [&str; 5] = ["b", "c", "d", "e", "f"];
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
fn a_proof_that_has_outlasted_a_pause_frees_nothing_until_it_is_given_again() {
    for (again, stays) in [(PROOF, false), (Gift::Refusal, true)] {
        let mut machine = Machine { pause: timing::LONGEST_PAUSE_IN_FREEING, ..Machine::told_to_free() };
        assert!(machine.keeps_it_after(&BOTH));
        machine.pause = Duration::ZERO;
        assert!(machine.keeps_it_after(&BOTH));
        assert_eq!(machine.keeps_it_after(&[("b", PROOF), ("c", again)]), stays);
    }
}

#[test]
fn a_holder_may_take_long_over_its_proofs() {
    let mut machine = Machine::told_to_free();
    for _ in 0..2 {
        machine.wait(10 * timing::LONGEST_PAUSE_IN_FREEING);
        assert!(!machine.keeps_it_after(&BOTH));
    }
    assert_eq!(machine.has_succeeded, Some(true));
}

/// The clock shows no pause in any of these.
#[test]
fn a_piece_is_put_back_unless_each_holder_proves_it_after_its_removal_too() {
    let mishaps: [fn(&mut Machine); 5] = [
        |it| _ = it.keeps_it_after(&[("c", Gift::Refusal)]),
        |it| it.agent.handle(it.now, AgentInput::LinkBroken { peer: "c".into() }),
        |it| it.wait(2 * timing::ERRAND_SILENCE),
        |it| it.hear("b", Message::Enrol { epoch: epoch(2), history: HISTORY }),
        |it| _ = it.keeps_it_after(&[("b", PROOF)]),
    ];
    for (case, mishap) in mishaps.into_iter().enumerate() {
        let mut machine = Machine::told_to_free();
        assert!(!machine.keeps_it_after(&BOTH) && !machine.keeps_it_after(&BOTH[..1]));
        mishap(&mut machine);
        machine.do_tasks();
        assert!(machine.keeps_it_after(&[]) && machine.agent.tidying.is_empty(), "case {case}");
    }
}

#[test]
fn a_removal_that_fails_is_not_called_done() {
    let mut machine = Machine::told_to_free();
    machine.disk.is_read_only.set(true);
    (0..6).for_each(|_| assert!(machine.keeps_it_after(&BOTH)));
    assert_eq!(machine.has_succeeded, Some(false));
    assert!(machine.agent.holdings.since(0, Vec::new()).runs[0].1.has_surplus);
}

#[test]
fn the_last_manifest_and_the_scenario_stay_for_as_long_as_a_part_does() {
    // The scenario has a keeper in another zone, but the part has none.
    for (zone_of_c, files) in [("east", 3), ("west", 0)] {
        let mut machine = Machine::with(&given_away(1), &given_away(2), None);
        let zones = ["east", zone_of_c, "north", "north", "north"];
        let proofs =
            KEEPERS.into_iter().zip(zones.map(|it| Gift::Proof { zone: Some(it.into()), chassis: 0 }));
        let proofs = Vec::from_iter(proofs);
        (0..2).for_each(|_| _ = machine.keeps_it_after(&proofs));
        assert_eq!((machine.files(), machine.has_succeeded), (files, Some(true)));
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

/// "c" answers at once, and "b" after ten seconds.
#[test]
fn a_proof_that_has_waited_for_a_slower_holders_frees_nothing_until_it_is_given_again() {
    for (again, stays) in [(PROOF, false), (Gift::Refusal, true)] {
        let mut machine = Machine::told_to_free();
        assert!(machine.keeps_it_after(&BOTH[1..]));
        machine.wait(10 * timing::LONGEST_PAUSE_IN_FREEING);
        assert!(machine.keeps_it_after(&BOTH[..1]));
        assert_eq!(machine.keeps_it_after(&[("c", again)]), stays);
    }
}

/// "b" asks for the part five times, which is once more than the copier reads at once. Gives the whole seconds until each answer.
fn seconds_to_answers(seconds_of_headway: u64) -> Vec<u64> {
    let Machine { mut agent, part, mut now, .. } = Machine::told_to_free();
    for number in 0..5 {
        let message = Message::Repair(Repair::Ask { run: HISTORY.run, number, want: Want::Piece(part) });
        agent.handle(now, AgentInput::Message { from: "b".into(), message });
    }
    let (mut reads, mut answers) = (Vec::new(), Vec::new());
    while now.as_secs() < 100 {
        while let Some(output) = agent.poll_output() {
            match output {
                AgentOutput::BlockingTask(task) if task.watcher().read_for.is_some() => reads.push(task),
                AgentOutput::Send {
                    message: Message::Repair(Repair::Give { gift: Gift::Refusal, .. }),
                    ..
                } => answers.push(now.as_secs()),
                _ => {}
            }
        }
        let moving = reads.iter().filter(|_| now.as_secs() < seconds_of_headway);
        moving.for_each(|task| task.watcher().headway.watch(tidewarp_checkpoint::Headway::note_step));
        now += timing::TICK;
        agent.tick(now);
    }
    answers
}

#[test]
fn a_read_is_waited_for_while_it_gets_on_and_then_holds_up_neither_its_asker_nor_the_next() {
    assert_eq!([0, 60].map(seconds_to_answers), [[12, 12, 12, 12, 24], [72, 72, 72, 72, 84]]);
}

#[test]
fn a_witness_tidies_only_once_it_has_written_the_manifest_that_is_saved() {
    use tidewarp_messages::{Broadcast, ToAgent};
    let mut machine = Machine::told_to_free();
    machine.hear("b", Message::Enrol { epoch: epoch(2), history: HISTORY });
    let saved = Broadcast::Saved(given_away(2).id, tidewarp_checkpoint::Completeness::Complete);
    for broadcast in [Broadcast::Manifest(given_away(2).into()), saved] {
        let message = Message::ToAgent { epoch: epoch(2), body: ToAgent::Broadcast(broadcast) };
        machine.agent.receive(machine.now, &"b".into(), message);
        machine.agent.settle(machine.now);
    }
    // Tasks may end in any order.
    machine.agent.outbox.outputs.make_contiguous().reverse();
    machine.do_tasks();
    let manifests = PieceStore(&machine.disk).contents_of(HISTORY.run).unwrap().manifests;
    assert_eq!(Vec::from_iter(manifests), [(HISTORY.run, given_away(2).id)]);
}
