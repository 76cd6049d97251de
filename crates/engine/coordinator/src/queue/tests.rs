use tidewarp_catalog::{Detail, SavedSettings};
use tidewarp_checkpoint::{HistoryId, StatePiece};
use tidewarp_fixtures::{entry, manifest};

use super::*;
use crate::{Entry, Standing};

const NIGHT: Demand = Demand { lps: 2_000_000, runs_at_once: None, copies: 2 };
const TOWN: Demand = Demand { lps: 2000, ..NIGHT };

const fn at_once(limit: u32) -> Demand {
    Demand { runs_at_once: Some(limit), ..NIGHT }
}

/// Machines of two cores and 8 GiB, and runs that are numbered from 0 in the order of their submission.
struct Rig {
    queue: Queue,
    record: Record,
    pool: Pool,
    now: Duration,
}

impl Rig {
    fn new(machines: u32, demands: &[Demand]) -> Self {
        let queued = |(run, &demand)| Entry {
            history: HistoryId { run: RunId(run), scenario: 0 },
            demand,
            submitted: run,
            ..entry(&manifest(1, 0), Standing::Current)
        };
        let record = Record {
            runs: (0..).zip(demands).map(|it| queued(it).into()).collect(),
            epoch: tidewarp_fixtures::epoch(1),
            ..Record::default()
        };
        Self {
            queue: Queue::default(),
            record,
            now: Duration::ZERO,
            pool: Pool(
                (0..machines)
                    .map(|it| {
                        (
                            it.to_string().into(),
                            Means {
                                cores: 2,
                                memory_bytes: 8 << 30,
                                fullness: (it == 0).into(),
                                turn: (0, 0),
                            },
                        )
                    })
                    .collect(),
            ),
        }
    }

    /// Starts every run that may start, and gives their allotments.
    fn serve(&mut self) -> Vec<u32> {
        let started = self.queue.serve(self.now, |_| false, &mut self.record, &self.pool);
        started.iter().filter_map(|it| self.queue.started[&it.run()].allotment).collect()
    }

    fn offer(&self, run: u64, demand: Demand) -> Offer {
        self.queue.offer(RunId(run), demand, &Settings::default(), &self.record, &self.pool)
    }

    fn alter(&mut self, run: u64, change: impl FnOnce(&mut Entry)) {
        let mut entry = self.record.entry(RunId(run)).unwrap().clone();
        change(&mut entry);
        self.record.enter(entry);
    }

    fn crowd_out(&mut self, run: u64) {
        self.queue.end(RunId(run));
        self.queue.keep_apart(RunId(run));
        self.alter(run, |it| it.turn = Turn::Queued);
    }

    fn kept_waiting_by(&self, run: u64) -> Vec<u64> {
        self.queue.kept_waiting_by(RunId(run), &self.record).map(|entry| entry.run().0).collect()
    }

    fn serve_after(&mut self, ended: u64) -> Vec<u32> {
        self.queue.end(RunId(ended));
        self.serve()
    }
}

#[test]
fn runs_of_one_core_start_as_long_as_there_is_a_core() {
    let mut rig = Rig::new(2, &[at_once(Settings::ONE_FOR_EACH_CORE); 6]);
    rig.pool.0.values_mut().for_each(|it| it.memory_bytes = 64 << 30);
    assert_eq!((rig.serve().len(), rig.serve_after(1).len(), rig.serve().len()), (4, 1, 0));
}

#[test]
fn a_run_waits_only_for_earlier_ones_of_its_size() {
    let mut rig = Rig::new(100, &[at_once(1), at_once(1), TOWN, at_once(1), at_once(1)]);
    assert_eq!(rig.serve(), [ALL_MACHINES; 2]);
    assert_eq!(rig.queue.turn(RunId(2)), Turn::Started);
    assert_eq!(rig.serve_after(0).len(), 1);
    assert_eq!(rig.queue.turn(RunId(1)), Turn::Started);
    rig.queue.end(RunId(1));
    let may_start = |rig: &Rig, run| rig.offer(run, at_once(1)) != Offer::NotItsTurn;
    assert!(may_start(&rig, 3) && !may_start(&rig, 4) && !may_start(&rig, 5));
    rig.queue.at_end.insert(RunId(3));
    assert!(may_start(&rig, 4));
}

#[test]
fn a_limit_holds_against_earlier_runs_and_later_ones() {
    let started = |demands: &[Demand]| Rig::new(100, demands).serve().len();
    assert_eq!(started(&[at_once(1), at_once(5)]), 1);
    assert_eq!(started(&[at_once(5), at_once(1)]), 1);
    assert_eq!(started(&[at_once(2), at_once(5), at_once(5)]), 2);
    assert_eq!(started(&[NIGHT, at_once(2), at_once(2)]), 2);
}

#[test]
fn a_lone_run_has_every_machine_and_keeps_the_next_waiting() {
    let mut rig = Rig::new(100, &[NIGHT]);
    assert_eq!(rig.serve(), [ALL_MACHINES]);
    assert_eq!(rig.offer(1, NIGHT), Offer::NotItsTurn);
}

#[test]
fn waves_are_about_equal_and_no_run_of_the_last_is_left_without_machines() {
    assert_eq!(Rig::new(100, &[NIGHT; 11]).serve(), [16, 16, 16, 16, 16, 20]);
    let mut rig = Rig::new(100, &[NIGHT; 19]);
    assert_eq!(rig.serve(), [10; 10]);
    rig.queue.end(RunId(0));
    let second: Vec<_> = (1..9).flat_map(|run| rig.serve_after(run)).collect();
    assert_eq!(second, [10; 9]);
}

#[test]
fn free_machines_do_not_wait_for_a_run_that_has_far_to_go() {
    let mut rig = Rig::new(100, &[NIGHT; 11]);
    rig.serve();
    assert_eq!(rig.serve_after(0), [16]);
}

#[test]
fn an_allotment_is_never_one_machine_nor_too_small_for_the_state() {
    assert_eq!(Rig::new(3, &[TOWN; 5]).serve(), [ALL_MACHINES]);
    assert_eq!(Rig::new(5, &[TOWN; 4]).serve(), [2, 3]);
    assert_eq!(Rig::new(20, &[NIGHT; 10]).serve(), [10, 10]);
    assert_eq!(Rig::new(0, &[NIGHT; 2]).serve(), [ALL_MACHINES]);
}

#[test]
fn no_newcomer_starts_before_a_run_that_was_crowded_out() {
    let town = Demand { runs_at_once: Some(1), ..TOWN };
    let mut rig = Rig::new(4, &[NIGHT, town, town]);
    assert_eq!(rig.serve().len(), 2);
    rig.crowd_out(0);
    assert_eq!([rig.serve().len(), rig.serve_after(1).len()], [0, 1]);
    assert_eq!(rig.queue.turn(RunId(0)), Turn::Started);
    assert_eq!([rig.serve().len(), rig.serve_after(0).len()], [0, 1]);
}

#[test]
fn runs_share_machines_only_as_far_as_their_budgets_fit() {
    let started = |gibibytes: &[u64]| {
        let mut rig = Rig::new(4, &vec![at_once(9); gibibytes.len()]);
        for (run, each) in (0..).zip(gibibytes) {
            let settings = SavedSettings::of(&Settings { memory: each << 30, ..Settings::default() });
            rig.alter(run, |it| it.detail = Detail::Settings(settings));
        }
        rig.serve().len()
    };
    assert_eq!([&[1; 5][..], &[64, 1], &[2, 3, 1], &[3, 1]].map(started), [4, 1, 1, 2]);
}

#[test]
fn a_run_that_stands_aside_holds_back_none_that_it_had_crowded_out() {
    let mut rig = Rig::new(4, &[NIGHT, TOWN]);
    rig.serve();
    rig.crowd_out(0);
    assert_eq!((rig.serve().len(), rig.kept_waiting_by(1)), (0, vec![0]));
    rig.queue.stand_aside(RunId(1));
    assert_eq!(rig.serve().len(), 1);
}

#[test]
fn every_size_waits_behind_a_run_that_needs_all_the_memory() {
    let mut rig = Rig::new(4, &[NIGHT, TOWN]);
    rig.serve();
    rig.queue.end(RunId(1));
    rig.alter(1, |it| it.turn = Turn::Queued);
    assert_eq!(rig.kept_waiting_by(0), []);
    rig.crowd_out(0);
    assert_eq!((rig.serve().len(), rig.kept_waiting_by(0)), (1, vec![1]));
    rig.queue.stand_aside(RunId(0));
    assert_eq!(rig.serve().len(), 1);
}

#[test]
fn a_new_coordinator_starts_nothing_until_it_knows_the_allotments() {
    let mut rig = Rig::new(100, &[NIGHT]);
    rig.queue.start(RunId(7), NIGHT, &Settings::default(), None, Vec::new());
    assert!(rig.serve().is_empty());
    assert_eq!(rig.queue.allotment_of(RunId(7), 30, &rig.pool), Some(30));
    rig.queue.start(RunId(7), NIGHT, &Settings::default(), Some(30), Vec::new());
    assert_eq!(rig.serve(), [70]);
}

#[test]
fn a_lone_run_that_gives_up_its_own_choice_of_machines_has_them_all() {
    let mut rig = Rig::new(100, &[]);
    rig.queue.start(RunId(7), at_once(2), &Settings::default(), Some(2), Vec::new());
    assert_eq!(rig.queue.allotment_of(RunId(7), 2, &rig.pool), Some(ALL_MACHINES));
}

#[test]
fn a_run_avoids_its_own_class_above_all_and_stays_with_its_state() {
    let [a, b, c, d]: [Address; 4] = ["a", "b", "c", "d"].map(Into::into);
    let (mut town, mut queue) = (manifest(1, 0), Queue::default());
    town.state =
        vec![StatePiece { piece: town.scenario.clone(), machine: d.clone(), tiles_by_worker: vec![] }];
    queue.start(RunId(101), TOWN, &Settings::default(), Some(1), vec![a.clone()]);
    queue.start(RunId(102), NIGHT, &Settings::default(), Some(1), vec![b.clone()]);
    queue.start(RunId(103), NIGHT, &Settings::default(), Some(1), vec![b.clone()]);
    assert_eq!(
        queue.choose_machines(&town, &[&a, &b, &c, &d], 1, &Pool::default()),
        [false, false, false, true]
    );
    assert_eq!(
        queue.choose_machines(&town, &[&a, &b, &c, &d], 3, &Pool::default()),
        [false, true, true, true]
    );
}

#[test]
fn a_run_takes_the_emptier_disks() {
    let rig = Rig::new(3, &[]);
    let machines = Vec::from_iter(rig.pool.0.keys());
    assert_eq!(rig.queue.choose_machines(&manifest(1, 0), &machines, 2, &rig.pool), [false, true, true]);
}

impl Rig {
    fn ask(&mut self, run: u64, settings: Settings) {
        self.alter(run, |it| it.detail = Detail::Settings(SavedSettings::of(&settings)));
    }

    /// As an epoch does for a run that has started.
    fn place(&mut self, run: u64, machines: std::ops::Range<u32>) {
        let entry = self.record.entry(RunId(run)).unwrap();
        let (count, machines) = (machines.len() as u32, machines.map(|it| it.to_string().into()).collect());
        self.queue.start(RunId(run), entry.demand, &settings_of(entry), Some(count), machines);
    }

    fn giving_way(&self) -> Vec<(u64, bool)> {
        self.queue.precedence.giving_way.iter().map(|(run, why)| (run.0, why.needs_memory)).collect()
    }
}

#[test]
fn only_the_runs_on_an_urgent_runs_machines_give_way_and_they_wait_a_little_after_its_end() {
    let mut rig = Rig::new(4, &[TOWN, TOWN, at_once(2)]);
    rig.queue.at_end.insert(RunId(2));
    assert_eq!(rig.serve(), [2, 2]);
    [(0, 0..2), (1, 2..4)].into_iter().for_each(|(run, machines)| rig.place(run, machines));
    rig.queue.at_end.clear();
    rig.ask(2, Settings { priority: Priority::Urgent, machines: Some(1), ..Settings::default() });
    assert_eq!(rig.serve().len(), 1);
    rig.place(2, 3..4);
    assert_eq!((rig.serve(), rig.giving_way()), (vec![], vec![(1, false)]));

    rig.queue.end(RunId(1));
    rig.alter(1, |it| it.turn = Turn::Queued);
    assert_eq!((rig.serve(), rig.serve_after(2)), (vec![], vec![]));
    rig.now += Duration::from_secs(2);
    assert_eq!(rig.serve(), [2]);
}

#[test]
fn runs_of_one_worker_are_ended_for_an_urgent_runs_memory_only_as_far_as_that_is_needed() {
    let stretch = at_once(Settings::ONE_FOR_EACH_CORE);
    let mut rig = Rig::new(2, &[stretch, stretch, stretch, stretch, TOWN]);
    rig.queue.at_end.insert(RunId(4));
    for (run, machine) in [(0, 0), (1, 0), (2, 1), (3, 1)] {
        rig.ask(run, Settings::default().for_one_core(if machine == 0 { 3 << 30 } else { 1 << 30 }));
        rig.alter(run, |it| it.turn = Turn::Started);
        rig.place(run, machine..machine + 1);
    }
    rig.queue.at_end.clear();
    rig.ask(4, Settings { priority: Priority::Urgent, memory: 2 << 30, ..Settings::default() });
    assert_eq!((rig.serve(), rig.giving_way()), (vec![], vec![(0, true)]));
    assert_eq!(rig.serve_after(0), [ALL_MACHINES]);
    rig.place(4, 0..2);
    assert_eq!((rig.serve(), rig.giving_way()), (vec![], vec![(1, false), (2, false), (3, false)]));
}

#[test]
fn a_coordinator_that_has_heard_no_machine_starts_nothing_beside_an_urgent_run() {
    let mut rig = Rig::new(0, &[TOWN, TOWN, at_once(2)]);
    rig.ask(0, Settings { priority: Priority::Urgent, ..Settings::default() });
    assert_eq!(rig.serve().len(), 1);
}

#[test]
fn the_runs_that_a_review_looks_at_do_not_grow_with_the_queue() {
    let looks = |each: u64| {
        let mut rig = Rig::new(4, &vec![TOWN; 2 * each as usize]);
        for run in 0..2 * each {
            let priority = if run < each { Priority::Low } else { Priority::Normal };
            rig.ask(run, Settings { priority, ..Settings::default() });
        }
        let looks = std::cell::Cell::new(0);
        let look = || looks.replace(looks.get() + 1) == u32::MAX;
        rig.queue.find_ends(&rig.record, |_| look());
        let served = rig.queue.serve(rig.now, |_| look(), &mut rig.record, &rig.pool);
        assert_eq!(Vec::from_iter(served.iter().map(|it| it.run().0)), [each, each + 1]);
        looks.get()
    };
    assert_eq!(looks(200), looks(2000));
}

#[test]
fn runs_behind_the_front_would_change_no_allotment() {
    for machines in 1..130 {
        let (rig, wish) = (Rig::new(machines, &[]), Wish::of(TOWN, Priority::Normal));
        let allotment = |waiting| rig.queue.even_allotment(wish, waiting, &rig.pool);
        assert!((FRONT as u32..400).all(|waiting| allotment(waiting) == allotment(u32::MAX)), "{machines}");
    }
}

#[test]
fn any_number_of_runs_that_need_no_workers_are_passed() {
    let last = 3 * FRONT as u64;
    let mut rig = Rig::new(4, &vec![TOWN; last as usize + 1]);
    rig.queue.find_ends(&rig.record, |entry| entry.run().0 < last);
    assert_eq!((rig.serve(), rig.queue.turn(RunId(last))), (vec![ALL_MACHINES], Turn::Started));
}

#[test]
fn the_runs_at_work_do_not_outgrow_the_record_nor_keep_out_an_urgent_one() {
    const RUNS: u64 = 6000;
    let mut rig = Rig::new(2, &vec![at_once(u32::MAX - 1); RUNS as usize]);
    rig.pool.0.values_mut().for_each(|it| it.memory_bytes = u64::MAX);
    (0..RUNS).for_each(|run| rig.ask(run, Settings::default()));
    while !rig.serve().is_empty() {}
    rig.record.trim(0, rig.record.revision);
    let at_work = rig.record.working.len();
    assert!(rig.record.encode().len() < 600 << 10 && at_work > 600, "{at_work}");
    assert_eq!(rig.offer(at_work as u64, at_once(u32::MAX - 1)), Offer::NotItsTurn);
    assert!(rig.record.has_room_to_note(RunId(0)));

    rig.alter(0, |it| it.outcome = Outcome::Finished);
    assert_eq!(rig.serve_after(0).len(), 1);
    rig.ask(RUNS - 1, Settings { priority: Priority::Urgent, ..Settings::default() });
    assert_eq!(rig.serve().len(), 1);
}
