//! Parts that are fetched before they are published.

mod fake;

use std::fs;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::SeqCst};

use fake::{END, manifest};
use tidewarp_api::PartsKept;
use tidewarp_client::collect;
use tidewarp_format::MANIFEST;
use tidewarp_results::Writer;

/// The agent names two parts and serves each once. Only after that does it publish, and then only the second.
#[tokio::test]
async fn a_part_is_fetched_early_but_enters_the_folder_only_if_it_is_published() {
    let lps = [7_u64, 1];
    let pieces: Vec<_> = manifest(0, 0, &lps).parts[0].iter().map(|part| part.piece.id.to_string()).collect();
    let served = AtomicU32::new(0);
    let watch = fake::watch(move |request| {
        if let Some(index) = pieces.iter().position(|piece| request.contains(piece)) {
            (served.fetch_add(1, SeqCst) < 2).then(|| lps[index].to_le_bytes().into())
        } else if request.contains("parts-kept?from=0") {
            serde_json::to_vec(&PartsKept { pieces: pieces.clone(), next: 2 }).ok()
        } else if request.contains("manifest?after") {
            (served.load(SeqCst) >= 2).then(|| MANIFEST.encode(&manifest(1, END + 1, &[1])))
        } else {
            request.contains("manifest").then(|| MANIFEST.encode(&manifest(0, 0, &[])))
        }
    })
    .await;
    let out = tempfile::tempdir().unwrap();
    let folder = Arc::new(Writer::create(out.path(), &watch.manifest().spec.tables).unwrap());
    collect(&watch, &folder).await.unwrap();
    let files = folder.files("events").unwrap();
    assert_eq!(files.iter().map(|file| fs::read(file).unwrap()).collect::<Vec<_>>(), [1_u64.to_le_bytes()]);
}
