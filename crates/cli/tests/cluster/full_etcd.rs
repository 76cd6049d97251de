//! An operator's etcd that has filled its quota.

use reqwest::Method;

use crate::job::{settings, submission};
use crate::rig::{Cluster, eventually};

#[test]
fn a_full_quota_is_named_as_the_reason_for_not_answering() {
    let cluster = Cluster::only_operators_etcd_with(2, &["--quota-backend-bytes", "2000000"]).booted();
    let put = format!(r#"{{"key": "eA==", "value": "{}"}}"#, "A".repeat(400_000));
    eventually("the quota to fill", || {
        let answer = cluster
            .api
            .http
            .post(format!("{}/v3/kv/put", cluster.operators_etcd()))
            .body(put.clone())
            .send()
            .ok()?;
        answer.text().ok()?.contains("space exceeded").then_some(())
    });
    for machine in 0..2 {
        eventually("the cause to be named", || {
            let request = cluster.api.request(Method::PUT, machine, "/runs/1");
            let request = request.timeout(std::time::Duration::from_secs(60));
            let answer = request.body(submission(&[], &settings())).send().ok()?;
            answer.text().ok()?.contains("etcd has filled its quota").then_some(())
        });
    }
}
