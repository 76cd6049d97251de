//! A folder may come from anyone, and nothing in it may lead a command to the user's other files.

use std::fs;
use std::net::TcpListener;
use std::os::unix::fs::symlink;

use serde_json::json;

use crate::rig::{PHOLD, Rig};
use crate::users_files::{COMPARISON, town_with_study};

#[test]
fn a_study_that_names_a_place_outside_is_refused() {
    let rig = town_with_study();
    fs::create_dir(rig.path("documents")).unwrap();
    rig.write("documents/thesis.txt", "the only copy");
    let (record, documents) =
        (rig.json("study/chain-record.json"), rig.path("documents").display().to_string());
    let kept =
        record["runs"].as_array().unwrap().iter().position(|run| run["tables"][0].is_object()).unwrap();
    let changes = [
        ("/runs/0/name".into(), "../../documents"),
        ("/runs/0/name".into(), &documents),
        ("/runs/0/name".into(), ".."),
        (format!("/runs/{kept}/tables/0/name"), "../../../documents"),
    ];
    for (key, name) in changes {
        rig.write("study/chain-record.json", &record.to_string());
        rig.edit("study/chain-record.json", |record| *record.pointer_mut(&key).unwrap() = name.into());
        rig.refuses("resume study", name);
        rig.refuses(&format!("{COMPARISON} --sequential --out bridge"), name);
    }
}

#[test]
fn a_link_in_place_of_what_resume_writes_to_is_refused() {
    let rig = town_with_study();
    rig.ok(&format!("run {PHOLD} --workers 2 --out out"));
    fs::remove_file(rig.path("out/summary.json")).unwrap();
    let in_study = ["runs", "final", "final/trips", "routes", "index.json"].map(|name| ("study", name));
    let in_run = ["events", "local", "local/logs/0.log", "machines/0/saved"].map(|name| ("out", name));
    for (folder, name) in in_study.into_iter().chain(in_run) {
        let (link, elsewhere) = (rig.path(folder).join(name), rig.path("elsewhere"));
        fs::rename(&link, &elsewhere).unwrap();
        symlink(&elsewhere, &link).unwrap();
        rig.refuses(&format!("resume {folder}"), &format!("{name} is a symbolic link"));
        fs::remove_file(&link).unwrap();
        fs::rename(elsewhere, link).unwrap();
    }
}

#[test]
fn a_folder_cannot_have_the_users_token_sent_to_its_own_server() {
    let rig = Rig::new();
    ["own", "received/keys"].iter().for_each(|keys| _ = rig.ok(&format!("credentials {keys}")));
    rig.ok(&format!("run {PHOLD} --workers 2 --out received"));
    ["received/keys/token", "received/summary.json"]
        .iter()
        .for_each(|it| fs::remove_file(rig.path(it)).unwrap());
    symlink("../../own/token", rig.path("received/keys/token")).unwrap();
    let server = TcpListener::bind("127.0.0.1:0").unwrap();
    let (url, job) =
        (server.local_addr().unwrap(), rig.json("received/run.json")["engine"]["local"]["job"].clone());
    for keys in ["received/keys", "/proc/self/cwd/received/keys"] {
        let engine =
            json!({"cluster": {"urls": [format!("https://{url}")], "credentials": keys, "job": job}});
        rig.edit("received/run.json", |request| request["engine"] = engine);
        for command in ["status", "follow", "cancel", "resume", "runs", "delete"] {
            rig.refuses(&format!("{command} received --wait 1s"), keys);
        }
    }
    server.set_nonblocking(true).unwrap();
    assert!(server.accept().is_err());
}
