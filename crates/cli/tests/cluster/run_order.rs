//! The order of the list of runs.

use std::fs;

use crate::moved_disks::{finish, switch_off};
use crate::rig::{Cluster, eventually};

/// A second record takes a run while the only disk with the first one's is away, and so uses lower epochs.
#[test]
fn runs_of_records_that_never_met_are_listed_as_they_were_submitted() {
    let mut cluster = Cluster::start(3);
    let runs = [9, 7, 8, 6, 1].map(|number| format!("{number:016x}"));
    runs[..4].iter().for_each(|run| finish(&cluster, run));
    switch_off(&mut cluster);
    for machine in 1..3 {
        fs::remove_dir_all(cluster.data(machine)).unwrap();
        cluster.boot(machine);
    }
    finish(&cluster, &runs[4]);
    switch_off(&mut cluster);

    let cluster = cluster.booted();
    let list = || cluster.api.json(0, "/runs")?.as_array().filter(|it| it.len() == runs.len()).cloned();
    assert_eq!(Vec::from_iter(eventually("every run", list).iter().map(|it| it["run"].clone())), runs);
}
