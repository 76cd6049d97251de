//! The API as strangers, careless clients and other tools meet it.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::process::Command;

use reqwest::{Method, StatusCode};
use serde_json::{Value, json};
use tidewarp_checkpoint::Manifest;
use tidewarp_format::MANIFEST;
use tidewarp_model::hash::mix;

use crate::job::{ENDLESS, Job, SCENARIO, command, on_every_machine, settings, submission};
use crate::rig::{Cluster, eventually};

fn read_with_pyarrow(cluster: &Cluster, job: &Job, from: usize) -> (Vec<u64>, Value) {
    let url = format!("https://{}{}/tables/events?from={from}", cluster.api.addresses[1], job.path);
    let mut python = Command::new("python3");
    let output = python
        .args(["-c", include_str!("read_stream.py"), &url])
        .arg(cluster.path("credentials"))
        .output()
        .unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    let mut seen: Value = serde_json::from_slice(&output.stdout).unwrap();
    (serde_json::from_value(seen["words"].take()).unwrap(), seen)
}

#[test]
fn pyarrow_tells_a_stopped_run_from_a_finished_one() {
    let cluster = Cluster::start_debugged(3);
    let (mut job, _hold) = Job::held(&cluster, &settings());
    job.order(&cluster, "cancel", json!({ "reason": "lunch" }));
    let (words, seen) = read_with_pyarrow(&cluster, &job, 0);
    let saved = job.manifest(&cluster).digests()[0].rows as usize;
    assert!(words == job.oracle_rows[..3 * saved]);
    assert_eq!((&seen["stopped"], &seen["end"]), (&json!("lunch"), &json!("cut")));
    assert_eq!(seen["missing_rows"], 0);
    let again = cluster.api.request(Method::GET, 2, &format!("{}/tables/events?from={saved}", job.path));
    assert_eq!(again.send().unwrap().status(), StatusCode::GONE);

    job.order(&cluster, "resume", json!({}));
    job.finish(&cluster);
    let (words, seen) = read_with_pyarrow(&cluster, &job, 100_001);
    assert!(words == job.oracle_rows[300_003..]);
    assert_eq!((&seen["stopped"], &seen["end"]), (&Value::Null, &json!("clean")));
}

#[test]
fn a_stream_does_not_say_cancelled_while_saved_rows_are_out_of_reach() {
    let (cluster, path) = (Cluster::start(3), "/runs/0000000000000001");
    command(&cluster, Method::PUT, path, submission(&[ENDLESS], &settings()));
    eventually("a saved row", || {
        cluster.api.json(0, path)?["tables"][0]["rows"].as_u64().filter(|&rows| rows > 0)
    });
    command(&cluster, Method::POST, &format!("{path}/cancel"), b"{}".into());
    let manifest = eventually("the manifest", || cluster.api.get(0, &format!("{path}/manifest")));
    let manifest: Manifest = MANIFEST.decode(&manifest).unwrap();
    let name = manifest.locate_row(0, 0).unwrap().1.piece.id.to_string();
    (0..3).for_each(|machine| _ = std::fs::remove_file(cluster.data(machine).join("saved").join(&name)));
    let stream = cluster.api.request(Method::GET, 2, &format!("{path}/tables/events"));
    assert_eq!(stream.send().unwrap().status(), StatusCode::SERVICE_UNAVAILABLE);
}

#[test]
fn a_stream_that_stops_at_a_lost_part_says_how_many_saved_rows_it_leaves_out() {
    let cluster = Cluster::start(3);
    let brief = tidewarp_checkpoint::Settings { patience: std::time::Duration::from_secs(2), ..settings() };
    let job = Job::submit(&cluster, &[ENDLESS], &brief);
    let lost = eventually("two parts", || Some(job.manifest(&cluster).parts[0].get(1)?.piece.id.to_string()));
    job.order(&cluster, "cancel", json!({}));
    (0..3).for_each(|machine| _ = std::fs::remove_file(cluster.data(machine).join("saved").join(&lost)));
    let resume = || cluster.api.request(Method::POST, 0, &format!("{}/resume", job.path)).send().ok();
    eventually("the loss to be found", || resume().filter(|answer| answer.status() == StatusCode::GONE));
    let saved = job.wait_for_end(&cluster).digests()[0].rows;
    let (words, seen) = read_with_pyarrow(&cluster, &job, 0);
    assert!(seen["stopped"].as_str().unwrap().contains(&lost) && job.oracle_rows.starts_with(&words));
    let (sent, reason) = (words.len() as u64 / 3, seen["stopped"].as_str().unwrap());
    assert_eq!(seen["missing_rows"], saved - sent);
    assert!(reason.starts_with(&format!("{} saved rows are out of reach", saved - sent)), "{reason}");
    for (from, missing) in [(sent, saved - sent), (saved, 0)] {
        let again = cluster.api.request(Method::GET, 2, &format!("{}/tables/events?from={from}", job.path));
        let again = again.send().unwrap();
        assert_eq!(again.status(), StatusCode::GONE);
        assert_eq!(serde_json::from_str::<Value>(&again.text().unwrap()).unwrap()["missing_rows"], missing);
    }
}

#[test]
fn a_resumption_with_a_ticket_that_no_agent_gave_is_refused_and_shuts_out_no_later_command() {
    let (cluster, path) = (Cluster::start(3), "/runs/0000000000000001");
    command(&cluster, Method::PUT, path, submission(&[ENDLESS], &settings()));
    let seen = eventually("the cancels", || cluster.api.get(0, &format!("{path}/cancels")));
    let garbled = format!("{}9", String::from_utf8(seen).unwrap());
    let resumption = json!({ "settings": on_every_machine() }).to_string();
    let request = || cluster.api.request(Method::POST, 0, &format!("{path}/resume?after={garbled}"));
    let answer = || request().body(resumption.clone()).send().ok().filter(|it| it.status() != 503);
    assert_eq!(eventually("an answer", answer).status(), StatusCode::CONFLICT);
    command(&cluster, Method::POST, &format!("{path}/resume"), resumption.into());
    command(&cluster, Method::POST, &format!("{path}/cancel"), b"{}".into());
}

#[test]
fn every_agent_answers_every_question_and_only_with_the_token() {
    let cluster = Cluster::start_debugged(3);
    let (mut job, hold) = Job::held(&cluster, &settings());
    let (api, run) = (&cluster.api, job.path.clone());
    let piece = format!("/pieces/{}", hold.manifest.parts[0][0].piece.id);
    let paths = ["", "/manifest", "/overview", "/timeline", "/tables/events/parts"]
        .map(|path| format!("{run}{path}"));
    for (machine, path) in
        (0..3).flat_map(|machine| paths.iter().chain([&piece]).map(move |path| (machine, path)))
    {
        eventually(path, || api.get(machine, path));
        for request in [
            api.without_token(Method::GET, machine, path),
            api.without_token(Method::GET, machine, path).bearer_auth("0"),
        ] {
            assert_eq!(request.send().unwrap().status(), StatusCode::UNAUTHORIZED);
        }
    }
    let metrics = String::from_utf8(api.get(cluster.coordinator(), "/metrics").unwrap()).unwrap();
    assert!(
        metrics.contains("tidewarp_coordinator 1") && metrics.contains("tidewarp_run_published_gvt{run="),
        "{metrics}"
    );

    let follower = cluster.follower();
    let submit = |path: &str, text: &str| {
        let scenario = json!({ "model": "phold", "file": "f", "text": text, "overrides": [], "files": {} });
        let request = api.request(Method::PUT, follower, path).header("Content-Type", "application/json");
        request.body(json!({ "scenario": scenario }).to_string()).send().unwrap().status()
    };
    let status = |method, path: &str| api.request(method, follower, path).send().unwrap().status();
    assert_eq!(submit(&run, SCENARIO), StatusCode::CONFLICT);
    assert_eq!(status(Method::PUT, "/runs/1"), StatusCode::BAD_REQUEST);
    assert_eq!(status(Method::GET, &format!("{run}/tables/events?from=-1")), StatusCode::BAD_REQUEST);
    for path in
        ["/runs/2", "/runs/x", "/pieces/..%2f..%2fcredentials%2ftoken", &format!("{run}/tables/trips")]
    {
        assert_eq!(status(Method::GET, path), StatusCode::NOT_FOUND, "{path}");
    }

    hold.release();
    job.finish(&cluster);
    assert_eq!(submit("/runs/1", "model = 'phold'\nseed = 'one'"), StatusCode::BAD_REQUEST);
    let listing = api.json(follower, &format!("{run}/tables/events/parts")).unwrap();
    let rows = listing["parts"].as_array().unwrap().iter().fold(0, |rows, part| {
        assert_eq!(part["first_row"], json!(rows));
        assert_eq!(part["urls"].as_array().unwrap().len(), 2, "{part}");
        rows + part["rows"].as_u64().unwrap()
    });
    assert_eq!(3 * rows, job.oracle_rows.len() as u64);
}

#[test]
fn garbage_and_silence_on_every_port_cost_the_run_nothing() {
    let cluster = Cluster::start_debugged(3);
    let (mut job, hold) = Job::held(&cluster, &settings());
    let addresses = cluster.listening_addresses();
    assert!(addresses.len() >= 3 * 3, "{addresses:?}");
    hold.release();
    let noise: Vec<u8> = (0..1 << 17).flat_map(|word| mix(word).to_le_bytes()).collect();
    let to_the_relay = crate::intruders::opening_for_relay(&cluster);
    let openings: [&[u8]; 8] = [
        b"\xf2",
        to_the_relay,
        b"",
        b"\xf0",
        b"\xf1\x16\x03\x01\xff\xff",
        b"\x16\x03\x01\x3f\xff",
        b"GET / HTTP/1.1\r\n",
        &[0xff; 8],
    ];
    let mut silent = Vec::new();
    for (address, opening) in addresses.iter().flat_map(|address| openings.map(|opening| (address, opening)))
    {
        let open =
            || TcpStream::connect(address).and_then(|mut socket| socket.write_all(opening).map(|()| socket));
        silent.extend(open());
        // The far end may hang up at any point, and must in the end.
        if let Ok(mut socket) = open() {
            socket.set_read_timeout(Some(std::time::Duration::from_secs(60))).unwrap();
            socket.write_all(&noise).ok();
            let end = socket.read_to_end(&mut Vec::new());
            assert!(
                !end.is_err_and(|error| error.kind() == std::io::ErrorKind::WouldBlock),
                "{address} kept listening"
            );
        }
    }
    job.finish_undisturbed(&cluster, &hold);
}

#[test]
fn every_failure_has_a_json_body() {
    let cluster = Cluster::with_operators_etcd(1);
    let paths =
        ["/runs/1/tables/events?from=-1", "/runs/1/manifest?wait_ms=x", "/runs/1/cancel", "/pieces/%ff"];
    let requests = paths.map(|path| cluster.api.request(Method::GET, 0, path));
    for request in requests.into_iter().chain([cluster.api.without_token(Method::POST, 0, "/health")]) {
        let response = request.send().unwrap();
        assert!(response.status().is_client_error());
        assert_eq!(response.headers()["content-type"], "application/json");
        let body: Value = serde_json::from_slice(&response.bytes().unwrap()).unwrap();
        assert!(body["error"].as_str().is_some_and(|error| !error.is_empty()), "{body}");
    }
}
