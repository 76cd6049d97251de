use std::fs;
use std::sync::Arc;

use tidewarp_checkpoint::{FileId, PieceStore, Storage};
use tidewarp_fixtures::{FINAL, manifest};

use super::tests::{HERE, deleted, home, keep_piece, runs_on, seat, tombstones};
use super::{AgentInBucket, Home};
use crate::{Bucket, RealDisk};

fn labelled(path: std::path::PathBuf) -> RealDisk {
    let folder = RealDisk::at(path);
    folder.put(&format!("cluster-{HERE}"), b"").unwrap();
    folder
}

#[test]
fn two_folders_of_one_cluster_keep_every_run_every_deletion_and_the_intact_copy_of_each_file() {
    let saved = manifest(1, FINAL);
    let files = [FileId::Piece(saved.parts[0][0].piece.id), FileId::Manifest(saved.run(), saved.id)];
    for (file, spoilt) in files.into_iter().flat_map(|it| [(it, 0), (it, 1)]) {
        let data = tempfile::tempdir().unwrap();
        let folders = ["saved".into(), format!("saved-{HERE}")].map(|it| labelled(data.path().join(it)));
        for (number, folder) in (0..).zip(&folders) {
            PieceStore(folder).keep_piece(saved.parts[0][0].piece.id, b"").unwrap();
            PieceStore(folder).keep_manifest(&saved).unwrap();
            keep_piece(folder, 100 + number);
            PieceStore(folder).keep_tombstones_in("tombstones", &tombstones(&[200 + number])).unwrap();
        }
        folders[spoilt].put(&file.to_string(), b"decay").unwrap();
        let own = home(data.path(), HERE);
        PieceStore(&own).verify(file).unwrap();
        assert_eq!((&runs_on(&own)[1..], deleted(&own)), (&[100, 101][..], vec![200, 201]));
    }
}

#[test]
fn a_folder_under_two_names_is_not_emptied() {
    let data = tempfile::tempdir().unwrap();
    keep_piece(&home(data.path(), HERE), 1);
    std::os::unix::fs::symlink("saved", data.path().join(format!("saved-{HERE}"))).unwrap();
    assert_eq!(runs_on(&home(data.path(), HERE)), [1]);
}

#[test]
fn an_ipv6_agent_finds_its_folders_in_a_store_under_either_spelling() {
    let names = ["[::1]:7400", "%5B::1%5D:7400"];
    for names in [&names[..1], &names[1..], &names] {
        let store = tempfile::tempdir().unwrap();
        (0..).zip(names).for_each(|(run, name)| keep_piece(&labelled(store.path().join(name)), run));
        let bucket = Bucket::open(&format!("file://{}", store.path().display())).unwrap();
        let own = Home::open(Arc::new(AgentInBucket(bucket, "[::1]:7400".into())), seat(HERE), &[]).unwrap();
        assert_eq!([runs_on(&own).len(), fs::read_dir(&store).unwrap().count()], [names.len(); 2]);
    }
}
