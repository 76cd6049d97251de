//! Agents on disks that other builds wrote.

use std::fs;
use std::path::Path;

use reqwest::Method;
use tidewarp_format::MANIFEST;

use crate::job::{Job, settings, submission};
use crate::rig::{Cluster, eventually};
use crate::samples::{copy, copy_as_format_77, files, manifest_in, sample};

fn cluster_on(cluster: Cluster, fill_disk: impl Fn(&Path)) -> (Cluster, String) {
    (0..2).for_each(|machine| fill_disk(&cluster.data(machine)));
    let run = manifest_in(&cluster.data(0).join("saved")).file_name().unwrap().to_str().unwrap()[..16].into();
    (cluster.booted(), run)
}

#[test]
fn the_parts_of_every_version_are_served() {
    for version in 0..=MANIFEST.version {
        let (cluster, run) = cluster_on(Cluster::new(2), |data| copy(&sample(version).join("data"), data));
        crate::moved_disks::adopt(&cluster, "unlabelled");
        let listing =
            eventually("the parts", || cluster.api.json(0, &format!("/runs/{run}/tables/trips/parts")));
        assert_eq!(listing["state"], "finished");
        let served = listing["parts"].as_array().unwrap().iter().map(|part| {
            let path = part["url"].as_str().unwrap().split_once(":7400").unwrap().1;
            (part["name"].as_str().unwrap().into(), eventually("a part", || cluster.api.get(1, path)))
        });
        assert!(files(&sample(version).join("results/trips")) == served.collect());
    }
}

#[test]
fn files_of_version_0_in_a_clusters_own_folder_are_converted() {
    let mut cluster = Cluster::start(2);
    cluster.kill_together(0..2);
    let (cluster, run) = cluster_on(cluster, |data| copy(&sample(0).join("data"), data));
    let digest = crate::moved_disks::digest_of(&cluster, &run);
    assert!(
        fs::read_to_string(sample(0).join("results/summary.json")).unwrap().contains(&digest.to_string())
    );
    crate::salvaging::assert_salvages(cluster, &run);
}

#[test]
fn files_of_a_later_version_are_named_once_and_left_untouched() {
    assert_left_untouched(copy_as_format_77, ".manifest is format 77, and this build reads up to ");
}

fn assert_left_untouched(fill_disk: impl Fn(&Path), refusal: &str) {
    let original = tempfile::tempdir().unwrap();
    fill_disk(original.path());
    let mut cluster = Cluster::start(2);
    cluster.kill_together(0..2);
    let (cluster, run) = cluster_on(cluster, fill_disk);
    Job::submit(&cluster, &[], &settings()).finish(&cluster);
    for machine in 0..2 {
        let reuse = cluster.api.request(Method::PUT, machine, &format!("/runs/{run}"));
        assert_eq!(reuse.body(submission(&[], &settings())).send().unwrap().status(), 409);
        let answer = cluster.api.request(Method::GET, machine, &format!("/runs/{run}")).send().unwrap();
        assert_eq!(answer.status(), 503);
        assert!(answer.text().unwrap().contains(refusal));
        let log = cluster.log(machine);
        assert!(log.matches(refusal).count() == 1 && !log.contains("damaged"));
        let of_run =
            files(original.path()).into_iter().filter(|(name, _)| name.to_str().unwrap().contains(&run));
        for (name, bytes) in of_run {
            assert_eq!(fs::read(cluster.data(machine).join(name)).unwrap(), bytes);
        }
    }
}
