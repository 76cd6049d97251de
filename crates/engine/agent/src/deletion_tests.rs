//! Three agents on a perfect network, which is cheap enough for a lifetime's deletions.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tidewarp_catalog::files::{self, Stored};
use tidewarp_catalog::{Entry, Item, Standing};
use tidewarp_checkpoint::{HistoryId, Manifest, PieceStore, RunId, Storage, TOMBSTONES_FILE, Tombstone};
use tidewarp_coordinator::{Census, NoAnswer, Record, Swapped};
use tidewarp_fixtures::{FINAL, Files, HISTORY, HOSTS, config, entry, manifest};
use tidewarp_kernel::Catalog;
use tidewarp_messages::{AgentConfig, Command, Refusal, timing};
use tidewarp_model::hash::mix;

use crate::{Agent, AgentInput, AgentOutput, Saved};

#[derive(Default)]
struct Cluster {
    now: Duration,
    register: Option<Bytes>,
    disks: [Files; 3],
    /// The first few hosts.
    agents: Vec<Agent>,
    answers: Vec<Result<(), Refusal>>,
    keep: Option<Duration>,
    /// What the wall clocks show at time 0, as the agents read them when they start.
    clock_origin: Duration,
}

impl Cluster {
    /// The first host's disk gains finished runs.
    fn add_runs(&mut self, runs: impl Iterator<Item = RunId>) {
        let finished = Entry {
            decided: self.now.as_millis() as u64 + 1,
            ..entry(&manifest(1, FINAL), Standing::Current)
        };
        let items =
            runs.map(|run| Item::from(Entry { history: HistoryId { run, ..HISTORY }, ..finished.clone() }));
        let gained =
            Saved { catalog: Stored { catalog: items.collect(), ..Stored::default() }, ..Saved::default() };
        self.agents[0].handle(self.now, AgentInput::Gained(gained.into()));
        self.wait(2 * timing::HEARTBEAT);
    }

    fn of(hosts: usize) -> Self {
        let mut cluster = Self::default();
        cluster.restart(hosts);
        cluster
    }

    fn listed(&self) -> Vec<u64> {
        Vec::from_iter(
            self.agents[1].all_published(&self.record()).unwrap().entries.iter().map(|it| it.run().0),
        )
    }

    fn restart(&mut self, hosts: usize) {
        let agent = |(host, disk): (&str, &Files)| {
            let config = AgentConfig {
                address: host.into(),
                incarnation: self.now.as_millis() as u64,
                keep: self.keep,
                clock_origin: self.clock_origin,
                ..config()
            };
            Agent::new(config, Saved::recover(disk, &host.into()).unwrap(), self.now)
        };
        self.agents = HOSTS.into_iter().zip(&self.disks).take(hosts).map(agent).collect();
        self.wait(timing::ABDICATION + timing::CHALLENGE);
    }

    fn delete(&mut self, runs: impl Iterator<Item = RunId>) {
        let coordinator = HOSTS.iter().position(|&host| *host == *self.record().coordinator).unwrap();
        let after = tidewarp_catalog::Decisions::default().ticket(0);
        let command =
            |run: RunId| AgentInput::Command { request: run.0, command: Command::Delete { run, after } };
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
            AgentOutput::BlockingTask(task) => {
                AgentInput::TaskDone(task.run(self.now, &self.disks[at], &catalog))
            }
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
        files::read(&self.disks[at]).unwrap().catalog.tombstones().count()
    }
}

#[test]
fn a_hundred_thousand_deletions_leave_a_small_record_and_overrule_an_old_disk() {
    let mut cluster = Cluster::of(3);
    cluster.add_runs((0..100_000).map(RunId));
    cluster.wait(timing::LONG_GRACE);
    for batch in 0..100 {
        let runs = || (0..1000).map(|number| RunId(number * 100 + batch));
        // One host is away for half of the time.
        if batch == 50 {
            cluster.restart(2);
        }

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
    assert_eq!((cluster.listed(), cluster.record().census), (Vec::new(), Census::Complete));
}

#[test]
fn a_record_that_outlives_every_tombstone_in_reach_names_the_hosts_that_may_have_them() {
    let mut cluster = Cluster::of(3);
    cluster.add_runs((0..1000).map(RunId));
    cluster.delete((0..1000).map(RunId));
    cluster.wait(timing::LONG_GRACE);
    assert!(cluster.record().held(HISTORY.run).is_none());
    (0..2).for_each(|at| cluster.put_back_old_disk(at, &manifest(1, FINAL)));
    cluster.restart(2);
    cluster.wait(2 * timing::LONG_GRACE);
    assert_eq!(cluster.record().census, Census::Incomplete { unheard: vec!["c".into()] });
    cluster.restart(3);
    cluster.wait(timing::LONG_GRACE);
    assert_eq!((cluster.listed(), cluster.record().census), (Vec::new(), Census::Complete));
}

#[test]
fn the_deletions_of_earlier_releases_are_taken_up_and_a_lost_file_is_written_again() {
    let mut cluster = Cluster::of(3);
    cluster.disks[1].put(&format!("{}-2.deleted", HISTORY.run), b"").unwrap();
    let filed = [Tombstone { run: RunId(9), copies: 2 }].into_iter().collect();
    PieceStore(&cluster.disks[1]).keep_tombstones_in(TOMBSTONES_FILE, &filed).unwrap();
    cluster.add_runs([HISTORY.run, RunId(8), RunId(9)].into_iter());
    cluster.restart(3);
    cluster.delete([RunId(8)].into_iter());
    assert_eq!(cluster.listed(), [0; 0]);
    assert!(
        !cluster.disks[1]
            .list()
            .unwrap()
            .iter()
            .any(|name| name.ends_with(".deleted") || name == TOMBSTONES_FILE)
    );
    cluster.disks[2] = Files::default();
    cluster.wait(timing::SCRUB);
    assert_eq!([0, 1, 2].map(|at| cluster.tombstones(at)), [3; 3]);
}

#[test]
fn finished_runs_are_deleted_once_they_are_older_than_the_operator_keeps_them() {
    let mut cluster = Cluster { keep: Some(Duration::from_secs(20)), ..Cluster::default() };
    cluster.restart(3);
    cluster.add_runs([RunId(1)].into_iter());
    cluster.wait(Duration::from_secs(10));
    cluster.add_runs([RunId(2)].into_iter());
    let later = [8, 4, 10].map(|seconds| {
        cluster.wait(Duration::from_secs(seconds));
        cluster.listed()
    });
    assert_eq!(later, [vec![1, 2], vec![2], vec![]]);
}

/// The ledger has each run's true time of finish. No coordinator lasts as long as a run is kept.
#[test]
fn no_clock_deletes_a_run_early_or_keeps_it_for_ever() {
    const KEEP: Duration = Duration::from_secs(100);
    for seed in 0..20 {
        let (mut cluster, mut ledger) = (Cluster { keep: Some(KEEP), ..Cluster::default() }, Vec::new());
        for life in 0..30 {
            let draw = |what: u64, choices: u64| mix(seed << 16 | life << 8 | what) % choices;
            cluster.clock_origin = Duration::from_secs(86_400 * [0, 1, 90, 20_000][draw(0, 4) as usize]);
            cluster.register.take_if(|_| draw(1, 3) == 0);
            cluster.restart(3);
            if life < 5 {
                ledger.push((life, cluster.now));
                cluster.add_runs([RunId(life)].into_iter());
            }
            // The runs have no pieces, so a coordinator that outlived their patience would stop them.
            for _ in 0..8 + draw(2, 15) {
                cluster.wait(Duration::from_secs(1));
                let catalog = files::read(&cluster.disks[0]).unwrap().catalog;
                for &(run, finished) in ledger.iter().filter(|it| catalog.is_deleted(RunId(it.0))) {
                    assert!(cluster.now >= finished + KEEP, "seed {seed}: run {run} is deleted early");
                }
            }
        }
        assert_eq!(cluster.listed(), [0; 0], "seed {seed}");
    }
}

#[test]
fn a_finish_that_only_the_manifests_show_is_kept_from_then_on_and_for_ever_if_it_is_held() {
    for held in [false, true] {
        let mut cluster = Cluster { keep: Some(Duration::from_secs(60)), ..Cluster::default() };
        let [mut first, mut last] = [manifest(1, 0), manifest(2, FINAL)];
        (first.settings.held, last.settings.held) = (held, held);
        let running = Entry { decided: 1, changed: 1, ..entry(&first, Standing::Current) };
        for at in 0..3 {
            cluster.put_back_old_disk(at, &last);
            last.pieces().for_each(|piece| cluster.disks[at].put(&piece.id.to_string(), b"").unwrap());
            let stored =
                Stored { catalog: [running.clone().into()].into_iter().collect(), ..Stored::default() };
            files::write(&cluster.disks[at], stored, [HISTORY.run].into()).unwrap();
        }
        cluster.now = Duration::from_secs(1000);
        cluster.restart(3);
        let deleted = [30, 40].map(|seconds| {
            cluster.wait(Duration::from_secs(seconds));
            cluster.tombstones(0)
        });
        assert_eq!(deleted, [0, usize::from(!held)]);
    }
}

#[test]
fn a_coordinator_whose_own_disk_gains_runs_lists_them() {
    let mut cluster = Cluster::of(1);
    cluster.wait(timing::LONG_GRACE);
    cluster.add_runs([RunId(1)].into_iter());
    assert_eq!(cluster.agents[0].all_published(&cluster.record()).unwrap().entries.len(), 1);
}
