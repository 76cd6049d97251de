//! A resumption changes the settings that it names, and no others.

use serde_json::json;
use tidewarp_checkpoint::Settings;

use crate::job::{ENDLESS, Job, on_every_machine};
use crate::rig::{Cluster, eventually};

#[test]
fn a_resumption_keeps_the_settings_that_it_leaves_out() {
    let cluster = Cluster::new(3).booted();
    let first = Settings { workers: Some(2), memory: 64 << 20, ..on_every_machine() };
    let finished = Job::submit(&cluster, &[], &first);
    finished.wait_for_end(&cluster);
    let stopped = Job::submit(&cluster, &[ENDLESS], &first);
    stopped.order(&cluster, "cancel", json!({}));
    for (job, patch, expected) in [
        (&finished, json!({"held": true}), Settings { held: true, ..first.clone() }),
        (&finished, json!({"copies": 2}), Settings { held: true, copies: 2, ..first.clone() }),
        (&stopped, json!({"workers": 3}), Settings { workers: Some(3), ..first.clone() }),
        (&stopped, json!({"lead": 4}), Settings { workers: Some(3), lead: Some(4), ..first.clone() }),
        (&stopped, json!({"lead": null}), Settings { workers: Some(3), ..first.clone() }),
    ] {
        let before = job.manifest(&cluster).settings;
        job.order(&cluster, "resume", json!({"settings": patch}));
        let changed = || Some(job.manifest(&cluster).settings).filter(|it| *it != before);
        assert_eq!(eventually("new settings", changed), expected);
    }
}
