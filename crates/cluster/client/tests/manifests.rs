//! What a client makes of the tables and parts that a manifest names.

mod fake;

use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use fake::{END, manifest};
use tidewarp_checkpoint::{Outcome, StopReason};
use tidewarp_client::{Error, collect};
use tidewarp_format::MANIFEST;
use tidewarp_results::Writer;

#[tokio::test]
async fn a_table_that_is_not_the_runs_own_is_written_nowhere() {
    for name in ["../old", "machines"] {
        let mut offered = manifest(1, END + 1, &[1]);
        let (own, around) = (offered.spec.tables.clone(), tempfile::tempdir().unwrap());
        offered.spec.tables[0].name = name.into();
        let folder = Arc::new(Writer::create(&around.path().join("out"), &own).unwrap());
        let watch = fake::try_to_watch(move |request| {
            Some(if request.contains("manifest") {
                MANIFEST.encode(&offered)
            } else {
                1_u64.to_le_bytes().into()
            })
        });
        let collected = async { collect(&watch.await?, &folder).await }.await;
        assert!(matches!(collected, Err(Error::Refused(why)) if why.contains(name)));
        assert!(!folder.path().join(name).exists());
    }
}

/// The fake's patience is 3 s, and the first search takes 2.
#[tokio::test]
async fn a_stopped_runs_part_is_sought_with_full_patience_and_then_named() {
    let mut stopped = manifest(1, 50, &[1]);
    stopped.outcome = Outcome::Stopped { reason: StopReason::Cancelled("enough".into()) };
    let watch =
        fake::watch(move |request| request.contains("manifest").then(|| MANIFEST.encode(&stopped))).await;
    let began = Instant::now();
    let failure = watch.fetch(0, 0).await.err().unwrap().to_string();
    assert!(failure.contains("enough") && failure.contains("events/part-000000.parquet"), "{failure}");
    assert!(began.elapsed() >= Duration::from_secs(3));
}

#[tokio::test]
async fn a_part_is_sought_only_once_if_the_cluster_has_forgotten_its_run() {
    let answers = Arc::new(Mutex::new(vec![fake::UNKNOWN.to_vec(); 9]));
    answers.lock().unwrap().push(MANIFEST.encode(&manifest(1, END + 1, &[1])));
    let unsent = answers.clone();
    let watch =
        fake::watch(move |request| request.contains("manifest").then(|| answers.lock().unwrap().pop())?)
            .await;
    let failure = watch.fetch(0, 0).await.err().unwrap().to_string();
    assert!(failure.contains("events/part-000000.parquet"), "{failure}");
    assert_eq!(unsent.lock().unwrap().len(), 8);
}

/// The answer to a long poll can be old, if the client was paused before it read it.
#[tokio::test]
async fn a_stop_that_has_been_lifted_is_not_taken_for_the_end() {
    let mut stopped = manifest(2, 50, &[1]);
    stopped.outcome = Outcome::Stopped { reason: StopReason::Cancelled("long ago".into()) };
    let answers =
        Mutex::new(vec![manifest(4, END + 1, &[1]), manifest(3, 60, &[1]), stopped, manifest(1, 40, &[])]);
    let watch = fake::watch(move |_| Some(MANIFEST.encode(&answers.lock().unwrap().pop()?))).await;
    assert_eq!(watch.end().await, Ok(()));
}

#[tokio::test]
async fn a_stopped_runs_tail_is_found_in_the_part_that_has_replaced_it() {
    let (mut stopped, resumed) = (manifest(1, 50, &[1]), manifest(2, END + 1, &[1]));
    stopped.outcome = Outcome::Stopped { reason: StopReason::Cancelled("for now".into()) };
    stopped.tails[0] = stopped.parts[0].pop();
    stopped.tails[0].as_mut().unwrap().piece.id.hash ^= 1;
    let first = Mutex::new(Some(stopped));
    let watch = fake::watch(move |request| match request.contains("manifest") {
        true => Some(MANIFEST.encode(first.lock().unwrap().take().as_ref().unwrap_or(&resumed))),
        false => Some(1_u64.to_le_bytes().into()),
    });
    assert_eq!(watch.await.fetch(0, 0).await.unwrap().bytes[..], 1_u64.to_le_bytes());
}
