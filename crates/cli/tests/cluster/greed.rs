//! Clients that have the token, and would make an agent hold more than its budget.

use std::io::{Read, Write};
use std::time::Duration;

use reqwest::{Method, StatusCode};
use serde_json::json;
use tidewarp_checkpoint::Settings;

use crate::intruders::{Tls, dial_api, is_open, memory_mib, peak_memory_mib};
use crate::job::{Job, SCENARIO, command, settings};
use crate::rig::{Cluster, eventually};
use crate::scenarios::{peak_mib, put, submission, submit};

const MIB: usize = 1 << 20;

fn small_cluster() -> Cluster {
    Cluster::pair(&["--memory", "64MiB"])
}

fn padded(bytes: usize) -> String {
    format!("{SCENARIO}\n#{}", "x".repeat(bytes))
}

/// Sends a request's head, and reads nothing.
fn begin(cluster: &Cluster, line: &str, length: usize) -> Tls {
    let (mut stream, token) = (dial_api(cluster, cluster.coordinator()), &cluster.api.token);
    let head =
        format!("{line} HTTP/1.1\r\nAuthorization: Bearer {token}\r\nContent-Length: {length}\r\n\r\n");
    stream.write_all(head.as_bytes()).unwrap();
    stream
}

/// Each agent's, in MiB, since the coordinator may change.
struct Peaks(Vec<u64>);

impl Peaks {
    fn of(cluster: &Cluster) -> Self {
        let peak = |machine| peak_memory_mib(cluster.agent_pid(machine).as_raw_nonzero().get() as u64);
        Self(cluster.running().into_iter().map(peak).collect())
    }

    /// The most that any has grown. The kernel counts in batches, so a peak can seem to fall a little.
    fn growth(&self, cluster: &Cluster) -> u64 {
        Self::of(cluster)
            .0
            .iter()
            .zip(&self.0)
            .map(|(now, &before)| now.saturating_sub(before))
            .max()
            .unwrap()
    }
}

/// Its threads share locks, and one that is set aside with a lock would silence the agent.
#[test]
fn no_reader_is_served_by_a_thread_that_a_busy_machine_starves() {
    let cluster = Cluster::pair(&[]);
    Job::submit(&cluster, &[], &settings()).finish(&cluster);
    let threads = std::fs::read_dir(format!("/proc/{}/task", cluster.agent_pid(0).as_raw_nonzero())).unwrap();
    let nice = |stat: String| stat.rsplit_once(')')?.1.split_whitespace().nth(16)?.parse::<i32>().ok();
    let values = threads.filter_map(|it| nice(std::fs::read_to_string(it.ok()?.path().join("stat")).ok()?));
    let values: Vec<_> = values.collect();
    assert!(values.iter().max().unwrap() - values.iter().min().unwrap() <= 2, "{values:?}");
}

#[test]
fn idle_connections_give_way_to_new_ones() {
    const PLACES: usize = 512;
    let cluster = small_cluster();
    let ask = |_| {
        let mut stream = begin(&cluster, "GET /agent", 0);
        stream.read_exact(&mut [0; 12]).unwrap();
        stream.sock
    };
    let mut idle: Vec<_> = (0..PLACES + 100).map(ask).collect();
    eventually("the idlest to be closed", || {
        idle.retain(is_open);
        (idle.len() <= PLACES).then_some(())
    });
}

#[test]
fn an_upload_that_is_only_announced_takes_no_room() {
    let cluster = small_cluster();
    let mut upload = begin(&cluster, "PUT /runs/1", 16 * MIB);
    std::thread::scope(|scope| {
        let other =
            scope.spawn(|| command(&cluster, Method::PUT, "/runs/2", submission(&padded(MIB), &settings())));
        while !other.is_finished() && upload.write_all(b" ").is_ok() {
            std::thread::sleep(Duration::from_millis(100));
        }
    });
}

#[test]
fn stalled_readers_of_any_answer_stay_within_the_budget() {
    let cluster = small_cluster();
    let mut job = Job::submit(&cluster, &[], &settings());
    job.finish(&cluster);
    command(&cluster, Method::PUT, "/runs/1", submission(&padded(12 * MIB), &settings()));
    job.path = "/runs/1".into();
    let piece = format!("/pieces/{}?local=true", job.wait_for_end(&cluster).scenario.id);
    let before = Peaks::of(&cluster);
    let mut readers: Vec<_> = (0..30).map(|_| begin(&cluster, &format!("GET {piece}"), 0)).collect();
    // Each is answered, refused or cut in the end.
    readers.iter_mut().for_each(|reader| _ = reader.read(&mut [0; 12]));
    let growth = before.growth(&cluster);
    assert!(growth < 128, "{growth} MiB");
    assert!(
        eventually("a reader that reads to be served", || cluster.api.get(cluster.coordinator(), &piece))
            .len()
            > 12 * MIB
    );
}

#[test]
fn a_stalled_reader_of_a_view_is_cut_when_its_room_is_needed() {
    let cluster = small_cluster();
    let text = SCENARIO.replace("lps = 1000", "lps = 4_000_000").replace("50_000_000", "1");
    command(&cluster, Method::PUT, "/runs/1", submission(&text, &settings()));
    let view = eventually("a map of the tiles", || cluster.api.get(cluster.coordinator(), "/runs/1/tiles"));
    let ask = |_| {
        let stream = begin(&cluster, "GET /runs/1/tiles", 0);
        rustix::net::sockopt::set_socket_recv_buffer_size(&stream.sock, 1).unwrap();
        stream
    };
    let readers: Vec<_> = (0..128 * MIB / view.len()).map(ask).collect();
    eventually("a reader to be cut", || readers.iter().find_map(|reader| reader.sock.take_error().unwrap()));
}

#[test]
fn submissions_that_wait_for_machines_give_way_to_others() {
    let cluster = small_cluster();
    let hopeless = Settings { copies: 9, patience: Duration::from_secs(86_400), ..settings() };
    let body = submission(&padded(6 * MIB), &hopeless);
    for run in 1..=30 {
        let request = cluster.api.request(Method::PUT, cluster.coordinator(), &format!("/runs/{run:x}"));
        request.timeout(Duration::from_millis(300)).body(body.clone()).send().ok();
    }
    command(&cluster, Method::PUT, "/runs/ff", submission(&padded(6 * MIB), &settings()));
    let peak = peak_mib(&cluster);
    assert!(peak < 300, "{peak} MiB");
}

#[test]
fn long_lists_are_refused_before_they_are_decoded() {
    let cluster = small_cluster();
    let send = |method, path, body: serde_json::Value| {
        let request = cluster
            .api
            .request(method, cluster.coordinator(), path)
            .header("Content-Type", "application/json");
        request.timeout(Duration::from_secs(60)).body(body.to_string()).send().unwrap().status()
    };
    let before = Peaks::of(&cluster);
    let many = vec![""; 4 * MIB];
    assert_eq!(send(Method::POST, "/runs/1/resume", json!({ "dead": many })), StatusCode::PAYLOAD_TOO_LARGE);
    assert_eq!(
        send(Method::POST, "/runs/1/resume", json!({ "dead": many[..9999] })),
        StatusCode::BAD_REQUEST
    );
    let scenario = json!({ "model": "phold", "file": "f", "text": SCENARIO, "overrides": many, "files": {} });
    assert_eq!(send(Method::PUT, "/runs/1", json!({ "scenario": scenario })), StatusCode::BAD_REQUEST);
    let growth = before.growth(&cluster);
    assert!(growth < 64, "{growth} MiB");
}

/// Every path that the agent serves, with the names of a finished run's things.
fn all_paths(cluster: &Cluster) -> Vec<String> {
    let manifest = Job::submit(cluster, &[], &settings()).finish(cluster);
    let routes = include_str!("../../../cluster/node/src/http/mod.rs").split(".route(\"").skip(1);
    let paths = Vec::from_iter(routes.map(|route| {
        (route.split_once('"').unwrap().0)
            .replace("{run}", &manifest.run().to_string())
            .replace("{id}", &manifest.id.to_string())
            .replace("{table}", &manifest.spec.tables[0].name)
            .replace("{name}", &manifest.parts[0][0].piece.id.to_string())
    }));
    assert!(paths.len() > 25, "{paths:?}");
    paths
}

#[test]
fn no_question_takes_a_thread_for_each_client() {
    let cluster = small_cluster();
    let (paths, machine) = (all_paths(&cluster), cluster.coordinator());
    for number in 0..3000 {
        std::fs::write(cluster.data(machine).join(format!("saved/note-{number}")), "").unwrap();
    }
    let tasks = format!("/proc/{}/task", cluster.agent_pid(machine).as_raw_nonzero());
    let threads = || std::fs::read_dir(&tasks).unwrap().count();
    for path in paths {
        let head = format!("GET {path} HTTP/1.1\r\nAuthorization: Bearer {}\r\n", cluster.api.token);
        let (before, mut clients) =
            (threads(), Vec::from_iter((0..100).map(|_| dial_api(&cluster, machine))));
        for part in [&head, "\r\n"] {
            clients.iter_mut().for_each(|client| client.write_all(part.as_bytes()).unwrap());
        }
        clients.into_iter().for_each(|mut client| _ = client.read(&mut [0; 12]));
        assert!(threads() < before + 40, "{path} took it from {before} threads to {}", threads());
    }
}

#[test]
fn no_body_grows_past_the_budget_as_it_is_decoded() {
    let cluster = small_cluster();
    let (paths, before) = (all_paths(&cluster), Peaks::of(&cluster));
    // A name, and a list of 2^21 items that are as short as can be.
    let body = [&b"\x01t\x80\x80\x80\x01"[..], &vec![0; 4 * MIB], b"\x01\x00\x01"].concat();
    for path in paths.iter().filter(|path| *path != "/drain") {
        let request = cluster.api.request(Method::POST, cluster.coordinator(), path);
        let answer = request.timeout(Duration::from_secs(60)).body(body.clone()).send();
        assert!(!path.ends_with("/rows") || answer.unwrap().status() == StatusCode::BAD_REQUEST);
        let growth = before.growth(&cluster);
        assert!(growth < 64, "{path} took {growth} MiB");
    }
}

#[test]
fn a_refusal_quotes_little() {
    let cluster = small_cluster();
    let long = "x".repeat(MIB);
    for text in [SCENARIO.replace("5\n", &format!("'{long}'\n")), format!("{SCENARIO}\n{long} = 1")] {
        let (status, words) = submit(&cluster, "/runs/1", &text);
        assert!(status == StatusCode::BAD_REQUEST && words.len() < 2000, "{status}: {words:.2000}");
        assert!(words.contains("expected") || words.contains("unknown key"), "{words}");
    }
    assert!(cluster.log(cluster.coordinator()).len() < MIB / 8);
}

#[test]
fn a_long_string_in_the_wrong_place_is_not_quoted() {
    let cluster = small_cluster();
    let before = Peaks::of(&cluster);
    let request = cluster.api.request(Method::PUT, cluster.coordinator(), "/runs/1");
    let body = format!(r#"{{"settings": {{"copies": "\"{}"}}}}"#, "\x7f".repeat(15 * MIB));
    let answer =
        request.header("Content-Type", "application/json").timeout(Duration::from_secs(60)).body(body);
    assert_eq!(answer.send().unwrap().status(), StatusCode::BAD_REQUEST);
    let growth = before.growth(&cluster);
    assert!(growth < 64, "{growth} MiB");
}

#[test]
fn long_names_and_overrides_are_refused() {
    let cluster = small_cluster();
    let body = crate::job::submission(&[&format!("seed=1{}", " ".repeat(2 * MIB))], &settings());
    let request = cluster.api.request(Method::PUT, cluster.coordinator(), "/runs/1");
    let answer = request.timeout(Duration::from_secs(60)).body(body).send().unwrap();
    assert_eq!(answer.status(), StatusCode::PAYLOAD_TOO_LARGE);
}

#[test]
fn the_coordinator_does_not_hold_the_scenarios_of_runs_at_work() {
    const RUNS: u32 = 6;
    let cluster = Cluster::pair(&[]);
    let text = "model = 'phold'\nseed = 1\n[phold]\nlps = 64\nend = 99_000_000_000\nwork_ns = 10_000_000\n#";
    let settings = Settings { runs_at_once: Some(RUNS), workers: Some(1), ..settings() };
    let body = submission(&format!("{text}{}", "x".repeat(50 * MIB)), &settings);
    for run in 1..=RUNS {
        assert_eq!(put(&cluster, &format!("/runs/{run}"), body.clone()).0, StatusCode::NO_CONTENT);
    }
    let coordinator = cluster.agent_pid(cluster.coordinator()).as_raw_nonzero().get() as u64;
    eventually("it to let go of them", || (memory_mib(coordinator, "VmRSS:") < 250).then_some(()));
}

#[test]
fn a_stopped_runs_last_rows_reach_readers_that_pause() {
    let cluster = Cluster::start(3);
    let (path, endless) = ("/runs/0000000000000001", ["phold.work_ns=1000", "phold.end=4_000_000_000_000"]);
    command(&cluster, Method::PUT, path, crate::job::submission(&endless, &settings()));
    let saved = || eventually("the run", || cluster.api.json(0, path)?["tables"][0]["rows"].as_u64());
    eventually("many rows", || (saved() > 200_000).then_some(()));
    command(&cluster, Method::POST, &format!("{path}/cancel"), br#"{"reason": "lunch"}"#.into());
    // What matters is how much is left when the socket is full.
    let open = |row| begin(&cluster, &format!("GET {path}/tables/events?from={row}"), 0);
    let readers = Vec::from_iter((saved() - 200_000..saved()).step_by(1000).map(open));
    std::thread::sleep(Duration::from_secs(2));
    for mut reader in readers {
        let mut bytes = Vec::new();
        reader.read_to_end(&mut bytes).ok();
        assert!(bytes.windows(5).rev().any(|it| it == b"lunch"), "cut after {} bytes", bytes.len());
    }
}
