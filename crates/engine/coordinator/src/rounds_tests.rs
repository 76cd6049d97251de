//! The rounds, against two workers that are only reports.

use std::time::Duration;

use tidewarp_balance::{Move, WorkerLoad};
use tidewarp_fixtures::{config, manifest};
use tidewarp_messages::{Measurement, Poll, Report, Work};
use tidewarp_model::{ModelSpec, TileGeometry, Time};

use crate::Record;
use crate::context::JobContext;
use crate::fixtures::Recorder;
use crate::planning::{Plan, Planner};
use crate::roster::Roster;
use crate::rounds::Rounds;

const END: Time = 1 << 40;
const SHIFT: Move = Move { tile: 0, to: 1 };

struct Rig {
    rounds: Rounds,
    now: Duration,
    ticks_in_a_round: Time,
    measuring_takes: Duration,
    tiles_at_home: u32,
    /// What the next plan is to be.
    moves: Vec<Move>,
}

fn geometry() -> TileGeometry {
    TileGeometry { sizes: vec![1; 2], positions: None, borders: Vec::new() }
}

impl Rig {
    fn new() -> Self {
        let (start, now) = (manifest(1, 0), Duration::ZERO);
        let work = Work {
            model_version: Default::default(),
            scenario: start.scenario.id,
            settings: start.settings,
            gvt: 0,
            workers_per_machine: vec![2],
            owners: vec![0, 1],
            sources: Vec::new(),
            workers_beside: Vec::new(),
            is_wary: false,
            most_bundles: 1,
        };
        let rounds = Rounds::new(now, &ModelSpec::new(2, 0..END, 100), &work, geometry(), 1);
        Self { rounds, now, ticks_in_a_round: 1, measuring_takes: now, tiles_at_home: 2, moves: Vec::new() }
    }

    fn round(&mut self) -> Poll {
        self.round_at(self.rounds.gvt())
    }

    /// One worker had little to do, and has run to the end.
    fn round_at(&mut self, gvt: Time) -> Poll {
        let poll = self.rounds.poll(self.now, gvt, None, true, 1);
        self.now += Duration::from_millis(10) + self.measuring_takes * poll.measure.into();
        let measurement = |worker| Measurement {
            load: WorkerLoad { worker, virtual_span: 0, host: Default::default(), tiles: Vec::new() },
            events_undone: 0,
            clock: 0,
            memory_bytes: 0,
            rss_bytes: 0,
            spans: Default::default(),
        };
        self.rounds.take_report(Report {
            earliest: poll.gvt + self.ticks_in_a_round,
            furthest: END,
            tiles_at_home: self.tiles_at_home,
            measurements: (0..2).filter(|_| poll.measure).map(measurement).collect(),
            ..Report::empty(poll.round)
        });
        let context = &mut JobContext {
            now: self.now,
            is_review_due: false,
            machines_polled: 0,
            may_claim: true,
            has_had_turn: false,
            budget_bytes: 0,
            record: &Record::default(),
            recorded: &Record::default(),
            roster: &Roster::new(Duration::ZERO, &config(), None),
            queue: &Default::default(),
            telemetry: &mut Default::default(),
            outbox: &mut Recorder::new("a".into()),
            shunned: Default::default(),
            outlook: Default::default(),
            events: Vec::new(),
        };
        assert!(self.rounds.conclude(Default::default(), context).is_ok());
        if poll.measure {
            let planner = Planner::Unbuilt {
                map: geometry(),
                hosts: Vec::new(),
                settings: Box::default(),
                has_inputs: false,
            };
            self.rounds.take_plan(Plan { planner, moves: Ok(std::mem::take(&mut self.moves)) });
        }
        poll
    }

    fn soon(mut self, has_happened: impl Fn(&mut Self) -> bool) -> bool {
        (0..300).any(|_| has_happened(&mut self))
    }
}

#[test]
fn gvt_does_not_pass_work_that_was_undone_while_it_was_held_back() {
    let mut rig = Rig { ticks_in_a_round: 90, ..Rig::new() };
    rig.round();
    assert_eq!(rig.rounds.gvt(), 90);
    // The worker is told that GVT is only 50, and retreats to 60.
    rig.ticks_in_a_round = 10;
    rig.round_at(50);
    assert_eq!(rig.rounds.gvt(), 60, "GVT is not the time of the earliest work");
}

#[test]
fn moves_wait_neither_for_a_distant_worker_nor_for_a_long_tick() {
    for ticks_in_a_round in [1, 0] {
        let rig = Rig { ticks_in_a_round, moves: vec![SHIFT], ..Rig::new() };
        assert!(rig.soon(|rig| rig.round().moves == [SHIFT]), "at {ticks_in_a_round} ticks a round");
    }
}

#[test]
fn moves_go_in_waves_and_hold_nobody() {
    let moves = vec![SHIFT, Move { tile: 1, to: 1 }];
    for (tiles_at_home, least_rounds) in [(2, 1), (1, 50)] {
        let mut rig = Rig { moves: moves.clone(), tiles_at_home, ..Rig::new() };
        let polls = Vec::from_iter((0..300).map(|_| rig.round()));
        let waves = Vec::from_iter(polls.iter().filter(|poll| !poll.moves.is_empty()));
        assert_eq!(Vec::from_iter(waves.iter().map(|poll| &poll.moves[..])), [&moves[..1], &moves[1..]]);
        assert!((least_rounds..3 * least_rounds).contains(&(waves[1].round - waves[0].round)));
        let mut calm = Rig { tiles_at_home, ..Rig::new() };
        assert!(polls.iter().all(|poll| poll.pace.window == calm.round().pace.window));
    }
}

#[test]
fn an_epoch_winds_down_though_a_worker_has_run_to_the_end() {
    assert!(Rig::new().soon(|rig| {
        rig.round();
        rig.rounds.wind_down(rig.now, false);
        rig.rounds.ends_at(rig.rounds.gvt())
    }));
}

#[test]
fn memory_is_measured_though_a_tile_is_slow_to_leave() {
    assert!(Rig { tiles_at_home: 1, ..Rig::new() }.soon(|rig| rig.round().measure));
}

#[test]
fn slow_measurements_leave_most_of_the_time_for_work() {
    let mut rig = Rig { measuring_takes: Duration::from_millis(300), ..Rig::new() };
    let measurements = (0..1000).filter(|_| rig.round().measure).count() as u32;
    assert!(measurements > 1 && rig.measuring_takes * measurements < rig.now / 4, "{measurements}");
}
