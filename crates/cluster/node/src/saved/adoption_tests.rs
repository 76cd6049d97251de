use std::collections::BTreeMap;
use std::fs;

use tidewarp_catalog::{Decisions, Item, Ticket};
use tidewarp_checkpoint::{Manifest, PieceStore, RunId, Storage};
use tidewarp_fixtures::{FINAL, HISTORY, epoch, manifest};

use super::tests::{HERE, THERE, home};
use super::{Home, Kinship, Order};

fn keep(disk: &Home, manifest: &Manifest) {
    manifest.pieces().for_each(|piece| PieceStore(disk).keep_piece(piece.id, b"").unwrap());
    PieceStore(disk).keep_manifest(manifest).unwrap();
}

fn runs() -> BTreeMap<RunId, u64> {
    [(HISTORY.run, HISTORY.scenario)].into()
}

fn adopt(own: &Home) {
    own.obey(&Order { from: Some(THERE), runs: runs(), entries: Some(Vec::new()) }, &"a".into(), drop)
        .unwrap();
}

fn kinship(own: &Home, published: &Manifest) -> Kinship {
    own.foreign_copies(&runs()).unwrap()[0].kinship_with(published)
}

#[test]
fn a_folder_is_needed_while_the_home_lacks_a_piece_or_has_it_damaged() {
    for published in [manifest(1, 50), manifest(1, FINAL)] {
        let data = tempfile::tempdir().unwrap();
        keep(&home(data.path(), THERE), &published);
        let own = home(data.path(), HERE);
        for (piece, is_damaged) in published.pieces().flat_map(|it| [(it.id, false), (it.id, true)]) {
            own.delete(&piece.to_string()).ok();
            if is_damaged {
                fs::write(data.path().join(format!("saved-{HERE}/{piece}")), "decay").unwrap();
                assert!(PieceStore(&own).piece(piece).is_err());
            }
            assert_eq!(kinship(&own, &published), Kinship::Needed, "{piece}");
            adopt(&own);
            assert_eq!(kinship(&own, &published), Kinship::Redundant, "{piece}");
            PieceStore(&own).piece(piece).unwrap();
        }
    }
}

#[test]
fn large_entries_are_spread_over_orders_that_an_agent_takes() {
    let mut decisions = Decisions::default();
    (0..1000).for_each(|it| _ = decisions.enter_reminder(Ticket(it).id_for(&())));
    let item = |run| Item::CalledOff(run, decisions.clone().into());
    let orders =
        Order::to_enter(Some(THERE), (0..400).map(RunId).map(|it| (it, 1, Some(item(it)))).collect());
    assert!(orders.iter().all(|it| postcard::to_stdvec(it).unwrap().len() < 1 << 20));
    let entered = |it: &Order| Vec::from_iter(it.entries.iter().flatten().map(Item::run));
    assert!(orders.iter().all(|it| it.runs.keys().copied().eq(entered(it))));
    assert!(orders.iter().flat_map(entered).eq((0..400).map(RunId)));
}

#[test]
fn a_namesake_is_taken_in_only_if_its_rows_cannot_differ() {
    let data = tempfile::tempdir().unwrap();
    keep(&home(data.path(), THERE), &manifest(9, FINAL));
    let own = home(data.path(), HERE);
    let anew = |gvt| Manifest { submitted_in: epoch(2), model_version: Some(7).into(), ..manifest(2, gvt) };
    assert_eq!(kinship(&own, &Manifest { event_digest: 1, ..anew(FINAL) }), Kinship::Rival);
    assert_eq!(kinship(&own, &anew(50)), Kinship::Rival);
    keep(&own, &manifest(1, 50));
    assert_eq!(kinship(&own, &manifest(1, 50)), Kinship::Needed);
    keep(&own, &anew(FINAL));
    assert_eq!(kinship(&own, &anew(FINAL)), Kinship::Redundant);
}

#[test]
fn a_repeated_adoption_replaces_no_good_piece() {
    let (data, part) = (tempfile::tempdir().unwrap(), manifest(1, FINAL).parts[0][0].piece.id);
    let (old, own) = (home(data.path(), THERE), home(data.path(), HERE));
    for bytes in ["", "decay"] {
        old.put(&format!("{}-1-1-{:032x}.parquet", HISTORY.run, part.hash), bytes.as_bytes()).unwrap();
        adopt(&own);
        PieceStore(&own).piece(part).unwrap();
    }
}

#[test]
fn a_checkpoint_is_needed_until_the_home_has_it_or_the_cluster_is_as_far() {
    let foreign = manifest(1, 50);
    for (published, expected) in [
        (foreign.clone(), Kinship::Needed),
        (manifest(2, 30), Kinship::Needed),
        (manifest(2, 50), Kinship::Redundant),
        (manifest(2, 70), Kinship::Redundant),
    ] {
        let data = tempfile::tempdir().unwrap();
        keep(&home(data.path(), THERE), &foreign);
        let own = home(data.path(), HERE);
        PieceStore(&own).keep_piece(foreign.scenario.id, b"").unwrap();
        PieceStore(&own).keep_manifest(&foreign).unwrap();
        assert_eq!(kinship(&own, &published), expected);
        adopt(&own);
        assert_eq!(kinship(&own, &published), Kinship::Redundant);
    }
}

#[test]
fn so_is_a_part_that_no_manifest_in_reach_lists() {
    let (data, part) = (tempfile::tempdir().unwrap(), manifest(1, FINAL).parts[0][0].piece.id);
    PieceStore(&home(data.path(), THERE)).keep_piece(part, b"").unwrap();
    assert_eq!(kinship(&home(data.path(), HERE), &manifest(2, 70)), Kinship::Needed);
}
