//! Whether a submission may be a repeat of one that an earlier record took.

use std::fs;

use reqwest::Method;
use tidewarp_checkpoint::RunId;

use crate::job::{ENDLESS, SCENARIO, command, settings, submission};
use crate::rig::{Cluster, eventually};

fn names_a_gvt(cluster: &Cluster, run: u64, query: &str) -> bool {
    let path = format!("/runs/{}", RunId(run));
    command(cluster, Method::PUT, &format!("{path}{query}"), submission(&[ENDLESS], &settings()));
    let status = eventually("the run's status", || cluster.api.json(0, &path));
    assert_eq!(status["catching_up"], status["published_gvt"].is_null());
    !status["published_gvt"].is_null()
}

#[test]
fn a_submission_without_a_lineage_is_taken_for_new_only_once_every_host_has_been_heard() {
    let mut cluster = Cluster::only_operators_etcd(3);
    (0..2).for_each(|machine| cluster.boot(machine));
    let lineage = String::from_utf8(eventually("the lineage", || cluster.api.get(0, "/lineage"))).unwrap();
    assert!(!names_a_gvt(&cluster, 1, ""));
    assert!(names_a_gvt(&cluster, 2, &format!("?lineage={lineage}")));

    cluster.boot(2);
    eventually("every host to be heard", || {
        let answer = cluster.api.request(Method::GET, 0, "/runs/77").send().ok()?;
        (answer.status() == 404).then_some(())
    });
    assert!(names_a_gvt(&cluster, 3, ""));
    assert!(!names_a_gvt(&cluster, 4, "?lineage=00000000"));
}

#[test]
fn a_command_that_was_killed_before_it_submitted_names_a_gvt_once_it_is_resumed() {
    for first_tried in ["never", "0badc0de"] {
        let cluster = Cluster::only_operators_etcd(2);
        let (scenario, out, request) =
            (cluster.path("it.toml"), cluster.path("out"), cluster.path("out/run.json"));
        fs::write(&scenario, SCENARIO).unwrap();
        let mut run = cluster.command("run");
        run.arg(scenario).args(["--set", ENDLESS, "--cluster", &cluster.api.addresses[0], "--out"]).arg(&out);
        let mut run = run.spawn().unwrap();
        let saved = eventually("the request", || fs::read_to_string(&request).ok());
        run.kill().and_then(|()| run.wait()).unwrap();
        fs::write(&request, saved.replace("never", first_tried)).unwrap();

        let cluster = cluster.booted();
        let mut resume = cluster.command("resume").arg(out).spawn().unwrap();
        let id = saved.parse::<serde_json::Value>().unwrap()["engine"]["cluster"]["job"]["run"].take();
        let path = format!("/runs/{}", serde_json::from_value::<RunId>(id).unwrap());
        let status = eventually("the run's status", || cluster.api.json(0, &path));
        resume.kill().and_then(|()| resume.wait()).unwrap();
        assert_eq!(status["published_gvt"].is_null(), first_tried != "never", "{status}");
        assert!(!fs::read_to_string(request).unwrap().contains("never"));
    }
}
