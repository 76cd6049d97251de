//! What holds workers back: it bounds their memory, and costs nothing while they wait.

use std::thread::sleep;
use std::time::Duration;

use rustix::process::Signal;

use crate::rig::{Process, Rig, Running, TOWN};

const BUDGET: u64 = 32 << 20;

/// The first of four workers has all the slow LPs, and nothing is allowed to relieve it. Few events cross
/// between workers, so no straggler pulls the other three back.
const LOPSIDED: &str = "run phold.toml --set phold.lps=4096 --set phold.heavy_lps=1024 --set phold.heavy_work_ns=50000 \
    --set phold.remote_ppm=100 --set phold.reach=8 --set phold.end=1000000000000 \
    --workers 4 --placement compact --balancer none --memory 32MiB --worker-timeout 5m --out out";

fn live_gvt(rig: &Rig) -> Option<u64> {
    rig.status("out")["overview"]["gvt"].as_u64()
}

fn wait_for_gvt(rig: &Rig, run: &mut Running, time: u64) {
    run.wait_until("GVT advances", || live_gvt(rig).filter(|&gvt| gvt > time));
}

fn peak_memory(workers: &[Process]) -> u64 {
    workers.iter().map(|worker| worker.peak_resident_bytes()).max().unwrap()
}

/// The share of one core that these processes use between them, over a while.
fn cores_used(processes: &[Process], over: Duration) -> f64 {
    let used = || processes.iter().map(|process| process.cpu_time()).sum::<Duration>();
    let before = used();
    sleep(over);
    (used() - before).div_duration_f64(over)
}

#[test]
fn without_pacing_light_workers_race_ahead_and_their_history_grows_without_bound() {
    let rig = Rig::new();
    // Only this nearer end keeps them from taking all of the machine's memory.
    let mut run = rig.start_debugged(&format!("{LOPSIDED} --pacing off --set phold.end=2000000000"));
    let workers = rig.wait_for_workers(&mut run, "out", 4).workers();
    run.wait_until("a worker has five times its budget", || {
        (peak_memory(&workers) > 5 * BUDGET).then_some(())
    });
}

#[test]
fn with_pacing_memory_is_bounded_even_while_a_worker_is_stopped_for_30_seconds() {
    let rig = Rig::new();
    let mut run = rig.start_debugged(LOPSIDED);
    let workers = rig.wait_for_workers(&mut run, "out", 4).workers();
    wait_for_gvt(&rig, &mut run, 20_000_000);

    workers[0].signal(Signal::STOP);
    sleep(Duration::from_secs(10));
    let cores = cores_used(&workers, Duration::from_secs(20));
    let stalled_at = run.wait_until("it tells its GVT", || live_gvt(&rig));
    workers[0].signal(Signal::CONT);
    wait_for_gvt(&rig, &mut run, stalled_at + 10_000_000);

    assert!(peak_memory(&workers) <= BUDGET * 5 / 4, "a worker reached {} bytes", peak_memory(&workers));
    assert!(cores < 0.05, "waiting workers used {cores} of a core");
    run.interrupt();
    assert_eq!(rig.summary("out").recoveries, 0);
}

#[test]
fn the_budget_alone_bounds_memory_when_the_other_limits_are_far_away() {
    let rig = Rig::new();
    let mut run = rig.start_debugged(&format!("{LOPSIDED} --step 10000000 --lead 1000"));
    let workers = rig.wait_for_workers(&mut run, "out", 4).workers();
    run.wait_until("a worker nears its budget", || (peak_memory(&workers) > BUDGET / 2).then_some(()));
    wait_for_gvt(&rig, &mut run, 40_000_000);
    assert!(peak_memory(&workers) <= BUDGET * 5 / 4, "a worker reached {} bytes", peak_memory(&workers));
    run.interrupt();
    assert!(rig.counter("out", "waiting_for_memory_ns") > 0);
}

#[test]
fn idle_hours_are_skipped() {
    // The same two bursts of traffic, one hour apart and ten thousand.
    let frames = [1, 10_000].map(|hours| {
        let (rig, later) = (Rig::new(), 7 + hours);
        let profile = format!("[['07:00',1],['07:10',0],['{later}:00',0],['{later}:10',1]]");
        let scenario =
            format!("{TOWN} --set demand.profile={profile} --set end={later}:59 --set demand.hotspot=[]");
        let expected = rig.sequential(&scenario);
        rig.ok(&format!("run {scenario} --workers 4 --step 2000 --out out"));
        rig.assert_results("out", &expected);
        rig.counter("out", "frames") + rig.summary("out").statistics["gvt_rounds"].as_u64().unwrap()
    });
    // Stepping through them would take thousands of times as many.
    assert!(frames[1] < 10 * frames[0], "frames and GVT rounds: {frames:?}");
}

#[test]
fn six_hundred_workers_finish_a_city_and_use_no_processor_while_they_wait() {
    let rig = Rig::new();
    let city = "small.toml --set city.intersections=40000 --set demand.trips=20000 --set end=07:06 \
                --set demand.profile=[['07:00',1],['07:03',1]]";
    let expected = rig.sequential(city);
    let mut run = rig.start_debugged(&format!("run {city} --workers 600 --worker-timeout 5m --out out"));
    let workers = rig.wait_for_workers(&mut run, "out", 600).workers();
    wait_for_gvt(&rig, &mut run, 7 * 3_600_000);

    workers[300].signal(Signal::STOP);
    // They may first run as far ahead as they are allowed.
    run.wait_until("599 waiting workers use under a tenth of a core", || {
        (cores_used(&workers, Duration::from_secs(1)) < 0.1).then_some(())
    });
    workers[300].signal(Signal::CONT);
    run.exits_with(0);
    rig.assert_results("out", &expected);
    assert_eq!(rig.summary("out").workers, 600);
}
