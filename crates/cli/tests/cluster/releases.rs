//! A cluster is upgraded on the disks that each release left.

use std::fs::{self, File};

use reqwest::Method;
use serde_json::Value;
use tidewarp_checkpoint::RunId;

use crate::for_each_release;
use crate::moved_disks::adopt;
use crate::rig::{Cluster, eventually};
use crate::samples::{files, unpack};

for_each_release!(
    [of_49da2ab, of_d2a2f1a, of_bd93a2d, of_ca1633c, of_9ef12375, of_211d5a8e, of_5bfc0b4b],
    [runs_cancels_and_deletions_outlive_an_upgrade]
);

fn json(cluster: &Cluster, name: &str) -> Value {
    serde_json::from_slice(&fs::read(cluster.path(name)).unwrap()).unwrap()
}

#[track_caller]
fn ok(cluster: &Cluster, verb: &str, rest: &str) {
    let done = cluster.command(verb).args(rest.split(' ')).current_dir(cluster.path(".")).output().unwrap();
    assert!(done.status.success(), "`{verb} {rest}` said:\n{}", String::from_utf8_lossy(&done.stderr));
}

fn runs_cancels_and_deletions_outlive_an_upgrade(release: &str) {
    let turn = File::create(std::env::temp_dir().join("tidewarp-samples-hosts")).unwrap();
    let (mut cluster, has_labels) =
        (Cluster::new(3), matches!(release, "ca1633c" | "9ef12375" | "211d5a8e" | "5bfc0b4b"));
    if has_labels {
        // Disks belong to their hosts, so only one such test can run on a machine at a time.
        turn.lock().unwrap();
        cluster.api.addresses = (1..=4).map(|host| format!("127.77.0.{host}:7400")).collect();
    }
    unpack(release, &cluster.path("."));
    (0..3).for_each(|it| fs::rename(cluster.path(&format!("cluster/data-{it}")), cluster.data(it)).unwrap());
    let cluster = cluster.booted();
    let there = format!("--cluster https://{}", cluster.api.addresses[0]);
    if !has_labels {
        ok(&cluster, "adopt", &format!("{there} --from unlabelled"));
    }
    let id = |name: &str| {
        let run =
            json(&cluster, &format!("cluster/{name}/run.json"))["engine"]["cluster"]["job"]["run"].take();
        serde_json::from_value::<RunId>(run).unwrap().to_string()
    };
    let wait_until = |name: &str, state: &str| {
        let status = || cluster.api.json(1, &format!("/runs/{}", id(name)));
        eventually(&format!("{name} to be {state}"), || status().filter(|it| it["state"] == state))
    };
    let digest_of = |model: &str| json(&cluster, &format!("{model}-finished/summary.json"))["digest"].take();

    let is_format_0 = release == "49da2ab";
    let mut runs = vec!["roads-finished", "city-cancelled", "phold-running"];
    assert_eq!(wait_until("roads-finished", "finished")["digest"], digest_of("roads"));
    let goes_on = matches!(release, "9ef12375" | "211d5a8e" | "5bfc0b4b");
    wait_until("phold-running", if goes_on { "finished" } else { "stopped" });
    let reason = wait_until("city-cancelled", "stopped")["reason"].to_string();
    assert!(reason.contains(if is_format_0 { "format 0" } else { "cancelled" }), "{reason}");
    if !is_format_0 {
        let queued = wait_until("city-queued", if goes_on { "finished" } else { "stopped" });
        assert!(goes_on || queued["reason"].to_string().contains("`resume` goes on"));
        runs.push("city-queued");
        let deleted = id("city-deleted");
        let answer = cluster.api.request(Method::GET, 2, &format!("/runs/{deleted}")).send().unwrap();
        // An adoption only leaves it out, since a deletion holds in its own cluster alone.
        assert_eq!(answer.status(), 404);
        assert_eq!(answer.text().unwrap().contains("has been deleted"), has_labels);
        let names = || fs::read_dir(cluster.data(2).join("saved")).unwrap().map(|it| it.unwrap().file_name());
        let is_gone = || !has_labels || !names().any(|name| name.to_string_lossy().starts_with(&deleted));
        eventually("the disk that missed the deletion to free the run", || is_gone().then_some(()));
    }
    let path = format!("/runs/{}/tables/trips/parts", id("roads-finished"));
    let listing = eventually("the parts", || cluster.api.json(0, &path));
    let served = listing["parts"].as_array().unwrap().iter().map(|part| {
        let (host, path) = part["url"].as_str().unwrap()["https://".len()..].split_once('/').unwrap();
        let bytes =
            eventually("a part", || cluster.api.get(cluster.api.machine_at(host), &format!("/{path}")));
        (part["name"].as_str().unwrap().into(), bytes)
    });
    assert!(files(&cluster.path("cluster/roads-finished/trips")) == served.collect());

    fs::remove_dir_all(cluster.path("cluster/roads-finished/trips")).unwrap();
    for name in runs {
        ok(
            &cluster,
            "resume",
            &format!("cluster/{name}{}", if has_labels { String::new() } else { format!(" {there}") }),
        );
        let summary = json(&cluster, &format!("cluster/{name}/summary.json"));
        assert_eq!(summary["digest"], digest_of(name.split_once('-').unwrap().0));
        ok(&cluster, "verify", &format!("cluster/{name}"));
        if !is_format_0 {
            assert_eq!(wait_until(name, "finished")["digest"], summary["digest"]);
        }
    }
}

#[test]
fn disks_of_format_0_give_their_parts_though_their_manifests_or_scenarios_are_damaged() {
    let cluster = Cluster::new(3);
    unpack("49da2ab", &cluster.path("."));
    (0..3).for_each(|it| fs::rename(cluster.path(&format!("cluster/data-{it}")), cluster.data(it)).unwrap());
    let run = json(&cluster, "cluster/roads-finished/run.json")["engine"]["cluster"]["job"]["run"].take();
    let run = serde_json::from_value::<RunId>(run).unwrap();
    let wanted = Vec::from_iter(files(&cluster.path("cluster/roads-finished/trips")).into_values());
    // Only the third disk can describe the run, and only the others have its parts.
    for (machine, kind) in ["manifest", "scenario", "parquet"].into_iter().enumerate() {
        let saved = cluster.data(machine).join("saved");
        let names = files(&saved).into_keys().filter(|name| name.extension() == Some(kind.as_ref()));
        names.for_each(|name| fs::write(saved.join(name), "decay").unwrap());
    }
    let disks = [0, 1, 2].map(|it| cluster.data(it).display().to_string()).join(" ");
    ok(&cluster, "salvage", &format!("{disks} --run {run} --out salvaged"));

    let cluster = cluster.booted();
    adopt(&cluster, "unlabelled");
    (0..3).for_each(|machine| fs::remove_dir_all(cluster.data(machine).join("saved")).unwrap());
    let listing = eventually("the parts", || cluster.api.json(0, &format!("/runs/{run}/tables/trips/parts")));
    let fetch = |part: &Value| {
        eventually("a part", || {
            cluster.api.get(0, part["url"].as_str().unwrap().split_once(":7400").unwrap().1)
        })
    };
    assert!(listing["parts"].as_array().unwrap().iter().map(fetch).eq(wanted));
}
