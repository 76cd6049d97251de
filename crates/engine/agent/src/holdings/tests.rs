use tidewarp_checkpoint::PieceStore;
use tidewarp_fixtures::{FINAL, Files, HISTORY, manifest};

use super::*;

fn held_by(holder: &str) -> Manifest {
    let mut manifest = manifest(1, FINAL);
    manifest.pieces_mut().for_each(|it| it.holders = vec![holder.into()]);
    manifest
}

fn scrub_without(holdings: &mut Holdings, lost: FileId) {
    let bad = holdings.expected_files().concat().into_iter().filter(|&it| it == lost).collect();
    holdings.take_scrub(&Flaws { bad, in_doubt: Vec::new() }, &[], &[]);
}

fn told(holdings: &Holdings) -> RunHoldings {
    holdings.since(0, Vec::new()).runs.remove(0).1
}

#[test]
fn a_lost_file_is_forgotten_once_only_a_replaced_manifest_asks_for_it() {
    let old = held_by("a");
    for lost in [FileId::Piece(old.parts[0][0].piece.id), FileId::Manifest(HISTORY.run, old.id)] {
        let mut holdings = Holdings::new("a".into(), DiskSummary::default());
        holdings.add_manifest(&old);
        scrub_without(&mut holdings, lost);
        let left = [old.id, manifest(2, FINAL).id].map(|saved| {
            holdings.forget_replaced(|_| Some(saved));
            holdings.bad_files()
        });
        assert_eq!(left, [1, 0], "{lost}");
    }
}

/// As a rescue leaves it, whether or not the agent has restarted since.
#[test]
fn a_piece_that_no_manifest_asks_for_is_scrubbed_and_reported_as_surplus() {
    let (manifest, disk) = (held_by("b"), Files::default());
    let (part, store) = (manifest.parts[0][0].piece.id, PieceStore(&disk));
    let start = || Holdings::new("a".into(), store.summary(&"a".into(), &Default::default()).unwrap());
    store.keep_manifest(&manifest).unwrap();
    let mut running = start();
    store.keep_piece(part, b"").unwrap();
    running.add_new_piece(part);
    for mut holdings in [running, start()] {
        let before = told(&holdings);
        scrub_without(&mut holdings, FileId::Piece(part));
        assert!(before.has_surplus && told(&holdings).losses > before.losses && holdings.bad_files() == 1);
    }
}

#[test]
fn a_checkpoints_pieces_are_no_surplus_once_its_manifest_has_come() {
    let (manifest, mut holdings) = (held_by("a"), Holdings::new("a".into(), DiskSummary::default()));
    manifest.pieces().for_each(|piece| holdings.add_new_piece(piece.id));
    holdings.add_manifest(&manifest);
    assert!(!told(&holdings).has_surplus);
}
