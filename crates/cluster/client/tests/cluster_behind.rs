//! A cluster that has lost its record may offer less than a client has seen.

mod fake;

use fake::{END, manifest};
use tidewarp_checkpoint::Manifest;
use tidewarp_client::Watch;
use tidewarp_format::MANIFEST;

/// Watches an agent that offers each manifest to whoever has seen the one before, and then falls silent.
async fn watch(manifests: Vec<Manifest>) -> Watch {
    fake::watch(move |request| {
        let seen = manifests.iter().position(|seen| request.contains(&format!("after={}&", seen.id)));
        manifests.get(seen.map_or(0, |seen| seen + 1)).map(|next| MANIFEST.encode(next))
    })
    .await
}

#[tokio::test]
async fn the_client_waits_for_the_cluster_to_catch_up() {
    let offers = [
        manifest(9, 50, &[1, 2]),
        manifest(1, 10, &[]),
        manifest(2, 30, &[1]),
        manifest(3, END + 1, &[1, 2, 3]),
    ];
    let watch = watch(offers.to_vec()).await;
    assert_eq!(watch.end().await, Ok(()));
    assert_eq!(*watch.manifest(), offers[3]);
}

#[tokio::test]
async fn the_client_keeps_its_gvt_and_its_parts_meanwhile() {
    let watch = watch(vec![manifest(9, 50, &[1, 2]), manifest(2, 30, &[1])]).await;
    watch.end().await.unwrap_err();
    assert_eq!(*watch.manifest(), manifest(2, 50, &[1, 2]));
}

#[tokio::test]
async fn a_part_that_differs_or_has_gone_is_refused() {
    for contradiction in [manifest(2, 30, &[7]), manifest(10, 60, &[1, 7, 3]), manifest(10, 60, &[1])] {
        let watch = watch(vec![manifest(9, 50, &[1, 2]), contradiction]).await;
        assert!(watch.end().await.unwrap_err().to_string().contains("contradicted"));
    }
}
