use Completeness::*;

use super::*;
use crate::fixtures::{FINAL, Files, epoch, manifest};

#[test]
fn tidying_deletes_only_what_the_saved_checkpoint_replaces() {
    let saved = manifest(5, 50);
    let restated = Manifest { id: manifest(4, 50).id, decided_in: epoch(4), ..saved.clone() };
    let mut of_another_scenario = manifest(2, 30);
    of_another_scenario.pieces_mut().for_each(|piece| piece.id.history.scenario += 1);
    // Whether the other manifest stays, and whether its pieces do.
    let cases = [
        ("earlier", manifest(5, 30), Complete, (false, false)),
        ("as far, from an older epoch", manifest(2, 50), Complete, (false, false)),
        ("further, from an older epoch", manifest(2, 70), Complete, (true, true)),
        ("final, from an older epoch", manifest(2, FINAL), Complete, (true, true)),
        ("earlier, from a later epoch", manifest(6, 30), Complete, (true, true)),
        (
            "earlier, with a later decision",
            Manifest { decided_in: epoch(9), ..manifest(2, 30) },
            Complete,
            (true, false),
        ),
        ("of another scenario", of_another_scenario, Complete, (true, true)),
        ("restated", restated.clone(), Complete, (false, true)),
        ("restated", restated, Incomplete, (false, true)),
        ("earlier", manifest(5, 30), Incomplete, (true, true)),
        ("as far, with other pieces", manifest(2, 50), Incomplete, (true, true)),
    ];
    for (case, other, completeness, expected) in cases {
        let files = Files::default();
        let store = PieceStore(&files);
        for manifest in [&saved, &other] {
            store.keep_manifest(manifest).unwrap();
            manifest.pieces().for_each(|piece| store.keep_piece(piece.id, b"").unwrap());
        }
        store.tidy(&saved, completeness).unwrap();
        let what_stays = |it: &Manifest| {
            (store.manifest(it.run(), it.id).is_ok(), it.pieces().all(|piece| store.piece(piece.id).is_ok()))
        };
        assert_eq!([&saved, &other].map(what_stays), [(true, true), expected], "{case}, {completeness:?}");
    }
}
