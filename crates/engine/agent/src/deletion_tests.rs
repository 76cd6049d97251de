//! Three agents on a perfect network, which is cheap enough for a lifetime's deletions.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tidewarp_checkpoint::{Completeness, HistoryId, Manifest, PieceStore, RunId, Storage, TOMBSTONES_FILE};
use tidewarp_coordinator::{Census, Entry, NoAnswer, Record, Standing, Swapped};
use tidewarp_fixtures::{FINAL, Files, HISTORY, HOSTS, config, manifest};
use tidewarp_kernel::Catalog;
use tidewarp_messages::{AgentConfig, Command, Refusal, timing};

use crate::{Agent, AgentInput, AgentOutput};

pub fn entry(manifest: &Manifest, standing: Standing) -> Entry {
    Entry::after_saving(None, standing, manifest, Completeness::Complete, None)
}

#[derive(Default)]
struct Cluster {
    now: Duration,
    register: Option<Bytes>,
    disks: [Files; 3],
    /// The first few hosts.
    agents: Vec<Agent>,
    answers: Vec<Result<(), Refusal>>,
}

impl Cluster {
    /// Enters finished runs in the record, and starts so many hosts afresh.
    fn add_runs(&mut self, runs: impl Iterator<Item = RunId>, hosts: usize) {
        let mut record = self.register.as_ref().map_or_else(Record::default, |_| self.record());
        let finished = entry(&manifest(1, FINAL), Standing::Current);
        record
            .runs
            .extend(runs.map(|run| Entry { history: HistoryId { run, ..HISTORY }, ..finished.clone() }));
        self.register = Some(record.encode());
        self.restart(hosts);
    }

    fn restart(&mut self, hosts: usize) {
        let agent = |(host, disk): (&str, &Files)| {
            let config =
                AgentConfig { address: host.into(), incarnation: self.now.as_millis() as u64, ..config() };
            Agent::new(config, PieceStore(disk).summary(&host.into()).unwrap(), self.now)
        };
        self.agents = HOSTS.into_iter().zip(&self.disks).take(hosts).map(agent).collect();
        self.wait(timing::ABDICATION + timing::CHALLENGE);
    }

    fn delete(&mut self, runs: impl Iterator<Item = RunId>) {
        let coordinator = HOSTS.iter().position(|&host| *host == *self.record().coordinator).unwrap();
        let command = |run: RunId| AgentInput::Command { request: run.0, command: Command::Delete { run } };
        let asked = runs.map(|run| self.agents[coordinator].handle(self.now, command(run))).count();
        self.wait(2 * timing::HEARTBEAT);
        assert_eq!(std::mem::take(&mut self.answers), vec![Ok(()); asked]);
    }

    fn wait(&mut self, time: Duration) {
        for _ in 0..time.div_duration_f32(timing::TICK) as u32 {
            self.now += timing::TICK;
            self.agents.iter_mut().for_each(|agent| agent.tick(self.now));
            while let Some((at, output)) =
                self.agents.iter_mut().enumerate().find_map(|(at, agent)| Some((at, agent.poll_output()?)))
            {
                if let Some((to, input)) = self.carry_out(at, output) {
                    self.agents[to].handle(self.now, input);
                }
            }
        }
    }

    fn carry_out(&mut self, at: usize, output: AgentOutput) -> Option<(usize, AgentInput)> {
        let catalog: Catalog = Arc::new(|_| unreachable!("no run has work"));
        let input = match output {
            AgentOutput::Send { to, message } => {
                let to = HOSTS[..self.agents.len()].iter().position(|&host| *host == *to)?;
                return Some((to, AgentInput::Message { from: HOSTS[at].into(), message }));
            }
            AgentOutput::BlockingTask(task) => AgentInput::TaskDone(task.run(&self.disks[at], &catalog)),
            AgentOutput::ReadRegister => AgentInput::RegisterRead(Ok(self.register.clone())),
            AgentOutput::SwapRegister { expected, .. } if expected != self.register => {
                AgentInput::RegisterSwapped(Ok(Swapped::Conflict(self.register.clone())))
            }
            AgentOutput::SwapRegister { new, .. } => {
                self.register = Some(new);
                AgentInput::RegisterSwapped(Ok(Swapped::Done))
            }
            AgentOutput::Answer { result, .. } => {
                self.answers.push(result);
                return None;
            }
            _ => return None,
        };
        Some((at, input))
    }

    fn record(&self) -> Record {
        Record::decode(self.register.as_ref().unwrap()).unwrap()
    }

    fn put_back_old_disk(&mut self, at: usize, old: &Manifest) {
        self.disks[at] = Files::default();
        PieceStore(&self.disks[at]).keep_manifest(old).unwrap();
    }

    fn tombstones(&self, at: usize) -> usize {
        PieceStore(&self.disks[at]).tombstones().unwrap().count()
    }
}

#[test]
fn a_hundred_thousand_deletions_leave_a_small_record_and_overrule_an_old_disk() {
    let mut cluster = Cluster::default();
    for batch in 0..100 {
        let runs = || (0..1000).map(|number| RunId(number * 100 + batch));
        // One host is away for half of the time.
        cluster.add_runs(runs(), if batch < 50 { 3 } else { 2 });
        cluster.delete(runs());
        assert!(cluster.record().encode().len() < 4000, "the record has grown");
    }
    cluster.put_back_old_disk(0, &manifest(1, FINAL));
    cluster.register = None;
    cluster.restart(3);
    cluster.wait(timing::LONG_GRACE);
    assert_eq!([0, 1, 2].map(|at| cluster.tombstones(at)), [100_000; 3]);
    assert_eq!(PieceStore(&cluster.disks[0]).contents().unwrap().manifests.len(), 0);
    assert_eq!(cluster.agents[0].published(&cluster.record(), HISTORY.run), Err(NoAnswer::Deleted));
    assert_eq!((cluster.record().runs, cluster.record().census), (Vec::new(), Census::Complete));
}

#[test]
fn a_record_that_outlives_every_tombstone_in_reach_names_the_hosts_that_may_have_them() {
    let mut cluster = Cluster::default();
    cluster.add_runs((0..1000).map(RunId), 3);
    cluster.delete((0..1000).map(RunId));
    cluster.wait(timing::LONG_GRACE);
    assert!(!cluster.record().deleted.contains_key(&HISTORY.run));
    (0..2).for_each(|at| cluster.put_back_old_disk(at, &manifest(1, FINAL)));
    cluster.restart(2);
    cluster.wait(2 * timing::LONG_GRACE);
    assert_eq!(cluster.record().census, Census::Incomplete { unheard: vec!["c".into()] });
    cluster.restart(3);
    cluster.wait(timing::LONG_GRACE);
    assert_eq!((cluster.record().runs, cluster.record().census), (Vec::new(), Census::Complete));
}

#[test]
fn the_empty_files_of_earlier_builds_are_taken_up_and_a_lost_file_is_written_again() {
    let mut cluster = Cluster::default();
    cluster.disks[1].put(&format!("{}-2.deleted", HISTORY.run), b"").unwrap();
    cluster.add_runs([HISTORY.run, RunId(8)].into_iter(), 3);
    cluster.delete([RunId(8)].into_iter());
    assert_eq!(cluster.record().runs, []);
    assert!(!cluster.disks[1].list().unwrap().iter().any(|name| name.ends_with(".deleted")));
    cluster.disks[2].delete(TOMBSTONES_FILE).unwrap();
    cluster.wait(timing::SCRUB);
    assert_eq!([0, 1, 2].map(|at| cluster.tombstones(at)), [2; 3]);
}
