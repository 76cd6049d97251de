//! Nothing that must be small may grow with the list of hosts.

use reqwest::Method;

use crate::job::{Job, on_every_machine};
use crate::rig::{Cluster, eventually};

#[test]
fn a_run_finishes_however_many_hosts_are_listed() {
    let mut cluster = Cluster::new(3);
    // In a certificate these take as much room as 600 short names, and they need no name server.
    cluster.absent_hosts =
        (0..1600).map(|host| format!("127.254.{}.{}:1", host / 200, host % 200 + 1)).collect();
    let cluster = cluster.booted();
    assert_eq!(Job::submit(&cluster, &[], &on_every_machine()).finish(&cluster).statistics.machines, 3);

    let list = || cluster.api.request(Method::GET, 0, "/runs").send().ok()?.error_for_status().ok();
    let unheard = eventually("the list of runs", list).headers()[tidewarp_api::INCOMPLETE_HEADER].clone();
    assert!(unheard.len() < 8000 && unheard.to_str().unwrap().ends_with(" more"));
}
