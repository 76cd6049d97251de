//! An idle agent, and what it finds out about its disk.

use std::sync::Arc;
use std::time::Duration;

use tidewarp_checkpoint::{Headway, Manifest, PieceStore, RunId};
use tidewarp_fixtures::{FINAL, Files, HISTORY, config, epoch, manifest};
use tidewarp_kernel::Catalog;
use tidewarp_messages::timing::{DISK_DEATH, DISK_RETRY, SCRUB, SCRUB_PASS, TICK};
use tidewarp_messages::{Message, ToAgent, ToCoordinator};

use crate::{Agent, AgentInput, AgentOutput, BlockingTask, Saved};

struct Machine {
    agent: Agent,
    disk: Files,
    now: Duration,
    hangs: bool,
    /// Any task that reads more than a trial's one file never ends.
    hangs_on_old_files: bool,
    /// As if one file hung that no test samples.
    hangs_in_scrubs: bool,
    tasks: Vec<BlockingTask>,
}

fn held_here(run: RunId) -> Manifest {
    let mut manifest = manifest(1, FINAL);
    manifest.pieces_mut().for_each(|it| (it.id.history.run, it.holders) = (run, vec!["a".into()]));
    manifest
}

impl Machine {
    fn new() -> Self {
        let (disk, manifest) = (Files::default(), held_here(HISTORY.run));
        manifest.pieces().for_each(|piece| PieceStore(&disk).keep_piece(piece.id, b"").unwrap());
        PieceStore(&disk).keep_manifest(&manifest).unwrap();
        let agent = Agent::new(config(), Saved::read(&disk, &"a".into()).unwrap(), Duration::ZERO);
        Self {
            agent,
            disk,
            now: Duration::ZERO,
            hangs: false,
            hangs_on_old_files: false,
            hangs_in_scrubs: false,
            tasks: Vec::new(),
        }
    }

    /// Whether it then claims its copies, and whether it would take more.
    fn claims_after(&mut self, time: Duration) -> (bool, bool) {
        let (end, catalog): (_, Catalog) = (self.now + time, Arc::new(|_| unreachable!("no run has work")));
        while self.now < end {
            self.now += TICK;
            self.agent.tick(self.now);
            while let Some(output) = self.agent.poll_output() {
                self.tasks.extend(if let AgentOutput::BlockingTask(task) = output {
                    Some(task)
                } else {
                    None
                });
            }
            for task in self.tasks.extract_if(.., |_| !self.hangs) {
                self.disk.reads.set(0);
                let is_stuck = self.hangs_in_scrubs && task.watcher().is_scrub;
                let done = task.run(self.now, &self.disk, &catalog);
                if !is_stuck && (!self.hangs_on_old_files || self.disk.reads.get() <= 1) {
                    self.agent.handle(self.now, AgentInput::TaskDone(done));
                }
            }
        }
        let runs = self.agent.holdings.since(0, Vec::new()).runs;
        (runs[0].1.manifests.iter().any(|it| !it.own_copysets.is_empty()), self.agent.disk.fault().is_none())
    }
}

#[test]
fn a_disk_holds_no_copies_while_it_hangs() {
    let mut machine = Machine::new();
    assert_eq!(machine.claims_after(SCRUB), (true, true));
    machine.hangs = true;
    assert_eq!(machine.claims_after(3 * SCRUB + DISK_DEATH), (false, false));
    machine.hangs = false;
    assert_eq!(machine.claims_after(2 * DISK_RETRY), (true, true));
}

#[test]
fn a_disk_that_takes_writes_gets_no_copies_while_it_fails_its_reads() {
    let mut machine = Machine::new();
    assert_eq!(machine.claims_after(SCRUB), (true, true));
    machine.disk.failing.set(Some(""));
    (0..3).for_each(|_| assert_eq!(machine.claims_after(SCRUB_PASS), (false, false)));
    machine.disk.failing.set(None);
    assert_eq!(machine.claims_after(2 * SCRUB), (true, true));
}

#[test]
fn a_disk_holds_no_copies_if_only_its_old_files_hang() {
    let mut machine = Machine::new();
    assert_eq!(machine.claims_after(SCRUB), (true, true));
    machine.hangs_on_old_files = true;
    assert_eq!(machine.claims_after(SCRUB_PASS + 3 * SCRUB + DISK_DEATH), (false, false));
}

#[test]
fn a_disk_holds_no_copies_while_one_file_stops_its_scrub() {
    let mut machine = Machine::new();
    assert_eq!(machine.claims_after(SCRUB_PASS), (true, true));
    machine.hangs_in_scrubs = true;
    (0..2).for_each(|_| assert_eq!(machine.claims_after(6 * SCRUB), (false, true)));
}

#[test]
fn a_write_is_waited_for_as_long_as_it_gets_on() {
    let (mut machine, catalog): (_, Catalog) = (Machine::new(), Arc::new(|_| unreachable!()));
    let keep = ToAgent::Keep { piece: manifest(1, 0).scenario.id, bytes: vec![0; 1000].into() };
    for message in [
        Message::Enrol { epoch: epoch(2), history: HISTORY },
        Message::ToAgent { epoch: epoch(2), body: keep },
    ] {
        machine.agent.handle(Duration::ZERO, AgentInput::Message { from: "b".into(), message });
    }
    let (mut slow_write, mut last_news) = (None, Duration::ZERO);
    while machine.agent.health.ailment().is_none() {
        machine.now += TICK;
        machine.agent.tick(machine.now);
        while let Some(output) = machine.agent.poll_output() {
            match output {
                AgentOutput::BlockingTask(task) if task.bytes_to_write() == Some(1000) => {
                    slow_write = Some(task)
                }
                AgentOutput::BlockingTask(task) => machine.agent.handle(
                    machine.now,
                    AgentInput::TaskDone(task.run(machine.now, &machine.disk, &catalog)),
                ),
                AgentOutput::Send {
                    message: Message::ToCoordinator { body: ToCoordinator::Headway, .. },
                    ..
                } => last_news = machine.now,
                _ => {}
            }
        }
        if machine.now.as_secs() <= 300 && machine.now.subsec_nanos() == 0 {
            slow_write.as_ref().unwrap().watcher().headway.watch(Headway::note_step);
        }
    }
    assert_eq!([last_news, machine.now].map(|it| it.as_secs()), [300, 303]);
}

#[test]
fn a_disk_that_takes_no_writes_holds_copies_only_while_they_can_be_read() {
    let mut machine = Machine::new();
    machine.disk.is_read_only.set(true);
    assert_eq!(machine.claims_after(SCRUB_PASS + SCRUB), (true, false));
    machine.disk.failing.set(Some(""));
    assert_eq!(machine.claims_after(2 * DISK_RETRY), (false, false));
    machine.disk.failing.set(None);
    assert_eq!(machine.claims_after(2 * SCRUB), (true, false));
}

#[test]
fn a_piece_that_is_still_coming_in_counts_as_headway() {
    let mut agent = Machine::new().agent;
    let message = Message::Enrol { epoch: epoch(2), history: HISTORY };
    agent.handle(Duration::ZERO, AgentInput::Message { from: "b".into(), message });
    agent.handle(Duration::ZERO, AgentInput::Arriving(epoch(2)));
    let is_headway = |it| matches!(it, Message::ToCoordinator { body: ToCoordinator::Headway, .. });
    let mut outputs = std::iter::from_fn(|| agent.poll_output());
    assert!(outputs.any(|it| if let AgentOutput::Send { message, .. } = it {
        is_headway(message)
    } else {
        false
    }));
}
