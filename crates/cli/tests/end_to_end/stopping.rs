//! What commands say of a run as it stops is true.

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::process::{Command, Stdio};
use std::sync::mpsc::{Receiver, channel};
use std::thread;
use std::time::Duration;

use rustix::process::Signal;
use serde_json::json;

use crate::cluster::Machines;
use crate::rig::{PHOLD, Rig, Running, SLOWLY, poll};
use crate::users_files::STUDY;

const ENDLESS: &str = "--set phold.end=1000000000000";

#[test]
fn ctrl_c_says_so_if_the_cluster_could_not_be_told() {
    let rig = Rig::new();
    let machines = Machines::start(&rig);
    let mut run =
        rig.start(&format!("run {PHOLD} {SLOWLY} {ENDLESS} --trace {} --out out", machines.through(0)));
    rig.wait_for_parts(&mut run, "out", 1);
    machines.agents.iter().for_each(|agent| agent.process().signal(Signal::STOP));
    run.process().signal(Signal::INT);
    run.exits_with(3).says("may still be going on");
}

/// Hands the local run or study in `out` over to a cluster that takes connections and never answers.
fn with_a_silent_cluster(rig: &Rig, request: &str) -> TcpListener {
    let silent = TcpListener::bind("127.0.0.1:0").unwrap();
    let (urls, keys) = ([format!("https://{}", silent.local_addr().unwrap())], rig.path("keys"));
    rig.ok("credentials keys");
    rig.edit(&format!("out/{request}"), |it| {
        it["engine"] =
            json!({"cluster": {"urls": urls, "credentials": keys, "job": it["engine"]["local"]["job"]}});
    });
    silent.set_nonblocking(true).unwrap();
    silent
}

#[test]
fn ctrl_c_ends_an_errand_to_a_silent_cluster() {
    for (work, request) in [(&*format!("run {PHOLD}"), "run.json"), (STUDY, "chain.json")] {
        let rig = Rig::new();
        rig.ok("example town");
        rig.ok(&format!("{work} --workers 2 --out out"));
        let silent = with_a_silent_cluster(&rig, request);
        let mut resume = rig.start("resume out --dead alpha");
        let _asked = resume.wait_until("the cluster is asked", || silent.accept().ok());
        resume.process().signal(Signal::INT);
        resume.exits_with(3).says("may still be going on");
    }
}

#[test]
fn ctrl_c_as_a_study_is_resumed_does_not_pass_over_its_run_on_the_cluster() {
    let rig = Rig::new();
    rig.ok("example town");
    rig.ok(&format!("{STUDY} --workers 2 --out out"));
    rig.edit("out/chain-record.json", |record| {
        let first = record["runs"][0]["name"].as_str().unwrap().to_owned();
        (record["runs"], record["begun"]) = (json!([]), json!({ first: tidewarp_checkpoint::RunId(7) }));
    });
    let _silent = with_a_silent_cluster(&rig, "chain.json");
    // The first two files are its request, and by the third it watches for signals.
    let mut strace = Command::new("strace");
    strace.args(["-o", "calls", "-e", "inject=/^rename:signal=INT:when=3", env!("CARGO_BIN_EXE_tidewarp")]);
    rig.start_as(strace, "resume out").exits_with(3).says("may still be going on");
}

#[test]
fn after_ctrl_c_a_run_is_not_driven_again_for_its_report() {
    let rig = Rig::new();
    rig.write("city.toml", include_str!("../../../../scenarios/small.toml"));
    let has_waits = |rule: &str, out: &str| {
        let mut strace = Command::new("strace");
        strace.args(["-o", "calls", "-e", rule, env!("CARGO_BIN_EXE_tidewarp")]);
        let run = format!(
            "run city.toml --set city.intersections=400 --set demand.trips=300 --sequential --out {out}"
        );
        rig.start_as(strace, &run).exits_with(0);
        let morning = &rig.page(out)["traffic"]["mornings"][0];
        let is_ranked = morning["bottlenecks"] != serde_json::json!([]);
        assert_eq!(morning["has_origin_waits"], is_ranked);
        is_ranked
    };
    assert!(has_waits("trace=/^rename", "whole"));
    let calls = std::fs::read_to_string(rig.path("calls")).unwrap();
    let mut renames = calls.lines().filter(|call| call.starts_with("rename"));
    let summary = 1 + renames.position(|call| call.contains("/summary.json")).unwrap();
    assert!(!has_waits(&format!("inject=/^rename:signal=INT:when={summary}"), "interrupted"));
}

/// Passes connections on to an agent, but holds back the end of any long request for a moment, and says when it does.
fn slow_way_to(agent: String) -> (String, Receiver<()>) {
    let (listener, (holding, held)) = (TcpListener::bind("127.0.0.1:0").unwrap(), channel());
    let address = listener.local_addr().unwrap().to_string();
    thread::spawn(move || {
        for mut client in listener.incoming().flatten() {
            let (Ok(mut agent), holding) = (TcpStream::connect(&agent), holding.clone()) else { continue };
            let (mut answers, mut to_client) = (agent.try_clone().unwrap(), client.try_clone().unwrap());
            thread::spawn(move || io::copy(&mut answers, &mut to_client));
            thread::spawn(move || {
                if io::copy(&mut (&client).take(10_000), &mut agent)? == 10_000 {
                    thread::sleep(Duration::from_millis(100));
                    let mut end = [0; 10_000];
                    let length = client.read(&mut end)?;
                    holding.send(()).ok();
                    thread::sleep(Duration::from_secs(1));
                    agent.write_all(&end[..length])?;
                    // Nor does the agent learn at once if the client has hung up.
                    thread::sleep(Duration::from_secs(1));
                }
                io::copy(&mut client, &mut agent)
            });
        }
    });
    (address, held)
}

#[test]
fn ctrl_c_stops_a_run_whose_submission_is_on_its_way() {
    let rig = Rig::new();
    let machines = Machines::start(&rig);
    rig.ok(&format!("run phold.toml --workers 2 {} --out first", machines.through(0)));
    let scenario = fs::read_to_string(rig.path("phold.toml")).unwrap();
    rig.write("long.toml", &format!("{scenario}\n# {}\n", "x".repeat(12_000)));
    let (address, held) = slow_way_to(format!("{}:7400", machines.hosts[0]));
    let mut run = rig
        .start(&format!("run long.toml {SLOWLY} {ENDLESS} --cluster {address} --credentials keys --out out"));
    // On a busy machine the command may have turned to another agent, and then nothing is held back.
    held.recv_timeout(Duration::from_secs(60)).ok();
    run.process().signal(Signal::INT);
    if !run.exits_with(3).stderr.contains("may still be going on") {
        assert_eq!(poll(|| rig.status("out")["state"].as_str().map(String::from)).unwrap(), "stopped");
    }
}

#[test]
fn status_and_cancel_turn_to_the_folder_when_its_agents_end() {
    let rig = Rig::new();
    rig.ok(&format!("run {PHOLD} --workers 2 --out out"));
    for (command, code) in [("status", 0), ("cancel", 0), ("runs", 2)] {
        // A command whose agents have just fallen silent.
        let (lock, agent) = (File::open(rig.path("out")).unwrap(), TcpListener::bind("127.0.0.1:0").unwrap());
        fs::create_dir_all(rig.path("out/local/credentials")).unwrap();
        rig.write("out/local/credentials/token", &"0".repeat(64));
        let locks = [lock, File::open(rig.path("out/local/credentials/token")).unwrap()];
        locks.iter().for_each(|lock| lock.lock().unwrap());
        let run_url = format!("http://{}/runs/0000000000000001", agent.local_addr().unwrap());
        let machine = json!({"name": "", "data": "", "agent_pid": 0, "worker_pids": [], "run_url": run_url});
        let file = json!({"format": 1, "token": "0".repeat(64), "machines": [machine]});
        rig.write("out/cluster.json", &file.to_string());
        let mut asking = rig.start(&format!("{command} out --wait 20s"));
        agent.set_nonblocking(true).unwrap();
        asking.wait_until("the agent is asked", || agent.accept().ok());
        fs::remove_file(rig.path("out/cluster.json")).unwrap();
        drop(locks);
        asking.exits_with(code);
    }
}

#[test]
fn verify_is_not_misled_by_a_run_that_is_resumed_meanwhile() {
    let rig = Rig::new();
    let line = format!("run {PHOLD} --set phold.work_ns=100000 {ENDLESS} --sequential --out out");
    crate::unfinished_folders::stop(&rig, &line, 20);
    let mut verify = rig.start("verify out");
    // By then it has listed the files, and has far to go.
    let process = verify.process();
    poll(|| (process.cpu_time().as_millis() > 200).then_some(())).unwrap();
    fs::remove_file(rig.path("out/summary.json")).unwrap();
    fs::remove_file(rig.path("out/events/tail.parquet")).unwrap();
    verify.exits_with(0);
}

/// Has a run cancelled and resumed by others while its own command is paused.
fn resumed_behind_its_commands_back(rig: &Rig, machines: &Machines) -> (Running, Running) {
    let mut run = rig.start(&format!("run {PHOLD} {SLOWLY} {ENDLESS} {} --out out", machines.through(0)));
    rig.wait_for_parts(&mut run, "out", 1);
    run.process().signal(Signal::STOP);
    rig.ok("cancel out");
    rig.copy("out", "copy");
    let mut other = rig.start("resume copy");
    other.wait_until("it goes again", || (rig.status("copy")["state"] == "running").then_some(()));
    (run, other)
}

#[test]
fn a_command_that_was_paused_and_is_interrupted_stops_a_run_that_was_resumed_meanwhile() {
    let rig = Rig::new();
    let machines = Machines::start(&rig);
    let (mut run, mut other) = resumed_behind_its_commands_back(&rig, &machines);
    run.process().signal(Signal::INT);
    run.process().signal(Signal::CONT);
    run.exits_with(3).says("interrupted; `tidewarp resume` carries on");
    other.exits_with(3).says("interrupted");
}

#[test]
fn an_interrupted_command_does_not_say_that_a_deleted_run_may_be_going_on() {
    let rig = Rig::new();
    let machines = Machines::start(&rig);
    let mut run = rig.start(&format!("run {PHOLD} {SLOWLY} {ENDLESS} {} --out out", machines.through(0)));
    rig.wait_for_parts(&mut run, "out", 1);
    run.process().signal(Signal::STOP);
    rig.ok("cancel out");
    rig.ok(&format!("delete {} {}", crate::deleting::id_of(&rig, "out"), machines.through(0)));
    run.process().signal(Signal::INT);
    run.process().signal(Signal::CONT);
    let said = run.exits_with(3).stderr;
    assert!(!said.contains("may still be going on"), "{said}");
}

#[test]
fn a_follower_of_a_run_that_is_deleted_says_so() {
    let rig = Rig::new();
    let machines = Machines::start(&rig);
    rig.ok(&format!("run {PHOLD} --workers 2 {} --out out", machines.through(0)));
    // It stands still once the pipe is full, long before it asks for the last part.
    let mut follow = Command::new(env!("CARGO_BIN_EXE_tidewarp"));
    follow.current_dir(rig.path(".")).arg("follow").args(machines.through(0).split(' '));
    let mut follow =
        follow.args(["--wait", "8s"]).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    follow.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
    rig.ok("delete out");
    let copies = |host| fs::read_dir(rig.path(host).join("saved")).unwrap().flatten().map(|it| it.path());
    let has_parts =
        || machines.hosts.iter().flat_map(copies).any(|it| it.extension() == Some("parquet".as_ref()));
    poll(|| (!has_parts()).then_some(())).unwrap();
    let ended = follow.wait_with_output().unwrap();
    let said = String::from_utf8_lossy(&ended.stderr);
    assert!(ended.status.code() == Some(3) && said.ends_with("has been deleted\n"), "{said}");
}
