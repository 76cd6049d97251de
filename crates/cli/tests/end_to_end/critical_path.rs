//! A run says what held it back.

use serde_json::Value;

use crate::rig::Rig;

/// The first of four workers has all the slow LPs, and nothing is allowed to relieve it.
const LOPSIDED: &str = "run phold.toml --set phold.lps=4096 --set phold.heavy_lps=1024 --set phold.heavy_work_ns=200000 \
    --set phold.reach=8 --set phold.end=10000000 --workers 4 --placement compact --balancer none --out out";

fn total_us(causes: &Value) -> u64 {
    causes.as_object().unwrap().values().map(|time| time.as_u64().unwrap()).sum()
}

#[test]
fn the_path_runs_through_the_slow_worker_and_covers_the_simulation() {
    let rig = Rig::new();
    let mut run = rig.start(&format!("{LOPSIDED} --trace"));
    let slow_machine = rig.wait_for_workers(&mut run, "out", 4).0["machines"][0]["name"].clone();
    let printed = run.exits_with(0).stdout;
    assert!(printed.contains(&format!("mostly on {}", slow_machine.as_str().unwrap())), "{printed}");

    let statistics = &rig.summary("out").statistics;
    let (path, first) = (&statistics["critical_path"], &statistics["critical_path"]["machines"][0]);
    let [began_us, ended_us, saved_us] =
        ["startup_ns", "last_event_ns", "elapsed_ns"].map(|it| statistics[it].as_u64().unwrap() / 1000);
    let length_us = total_us(&path["causes_us"]);
    assert!((9 * (ended_us - began_us) / 10..saved_us).contains(&length_us), "{statistics}");
    assert!(first["machine"] == slow_machine && 2 * total_us(&first["causes_us"]) > length_us, "{path}");

    let trace = rig.json("out/trace.json");
    let slices = || trace.as_array().unwrap().iter().filter(|event| event["ph"] == "X");
    let on_path = slices().filter(|slice| slice["pid"] == 1 && slice["name"] == "work");
    let time_us = |slice: &Value| slice["dur"].as_u64().unwrap();
    let (slow, others): (Vec<_>, Vec<_>) = on_path.partition(|slice| slice["args"]["worker"] == 0);
    assert!(slow.into_iter().map(time_us).sum::<u64>() > 5 * others.into_iter().map(time_us).sum::<u64>());
    for (worker, name) in [(0, "step"), (1, "wait for a neighbour"), (3, "cut")] {
        assert!(slices().any(|slice| slice["tid"] == worker + 1 && slice["name"] == name), "{name}");
    }
}
