//! Whether a submission may be a repeat of one that an earlier record took.

use reqwest::Method;
use tidewarp_checkpoint::RunId;

use crate::job::{ENDLESS, command, settings, submission};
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
