use tidewarp_catalog::Entry;
use tidewarp_catalog::Standing::*;
use tidewarp_checkpoint::Completeness::*;
use tidewarp_checkpoint::{Lineage, Manifest, Outcome};
use tidewarp_fixtures::{FINAL, cancelled, entry, manifest};

#[test]
fn a_named_gvt_never_falls_and_rises_only_with_all_its_copies() {
    let stopped = |gvt| Manifest { outcome: cancelled(), ..manifest(3, gvt) };
    // The entry is at 50.
    let cases = [
        (Current, manifest(3, 70), Complete, (70, Current)),
        (Current, stopped(50), Incomplete, (50, Current)),
        (Current, stopped(70), Incomplete, (50, Current)),
        (Recomputing, manifest(3, 30), Complete, (50, Recomputing)),
        (Recomputing, stopped(50), Incomplete, (50, Recomputing)),
        (Recomputing, manifest(3, 50), Complete, (50, Current)),
        (CatchingUp, manifest(3, 30), Complete, (50, CatchingUp)),
        (CatchingUp, stopped(30), Complete, (50, CatchingUp)),
        (CatchingUp, manifest(3, 70), Complete, (70, CatchingUp)),
        (CatchingUp, manifest(3, FINAL), Complete, (FINAL, Current)),
        (CatchingUp, manifest(3, FINAL), Incomplete, (50, CatchingUp)),
        (CatchingUp, stopped(FINAL), Incomplete, (50, CatchingUp)),
    ];
    for (standing, saved, completeness, expected) in cases {
        let old = entry(&manifest(2, 50), standing);
        let new = Entry::after_saving(Some(&old), standing, &saved, completeness, None);
        assert_eq!((new.gvt, new.standing), expected, "{standing:?} {} {completeness:?}", saved.gvt);
        assert_eq!(new.manifest, if new.gvt == saved.gvt { saved.id } else { old.manifest });
        assert_eq!((new.settled, new.outcome), (saved.id, saved.outcome));
    }
}

#[test]
fn a_run_that_catches_up_offers_the_rows_that_it_has_offered_while_their_manifest_is_in_reach() {
    let offered = |(gvt, is_in_reach): (_, bool)| {
        let mut found = manifest(2, gvt);
        found.id.epoch.lineage = Lineage(2);
        let (old, ahead) = (entry(&found, CatchingUp), is_in_reach.then_some(&found));
        Entry::after_saving(Some(&old), CatchingUp, &manifest(3, 30), Complete, ahead).gvt
    };
    assert_eq!([(50, true), (50, false), (FINAL, true)].map(offered), [50, 30, 30]);
}

#[test]
fn a_stop_takes_back_only_rows_that_the_record_had_merely_found() {
    let offered = |(lineage, saved, completeness)| {
        let mut old = manifest(2, 50);
        old.id.epoch.lineage = Lineage(lineage);
        let stopped = Manifest { outcome: cancelled(), ..manifest(3, saved) };
        Entry::after_saving(Some(&entry(&old, CatchingUp)), CatchingUp, &stopped, completeness, None).gvt
    };
    let cases = [(1, 30, Complete), (2, 30, Complete), (1, FINAL, Incomplete), (2, FINAL, Incomplete)];
    assert_eq!(cases.map(offered), [50, 30, 50, FINAL]);
}

#[test]
fn an_incomplete_finish_takes_the_place_of_a_checkpoint_that_was_merely_found() {
    let mut old = manifest(2, 50);
    old.id.epoch.lineage = Lineage(2);
    let new = Entry::after_saving(
        Some(&entry(&old, CatchingUp)),
        CatchingUp,
        &manifest(3, FINAL),
        Incomplete,
        None,
    );
    assert_eq!((new.gvt, new.standing), (FINAL, CatchingUp));
}

#[test]
fn a_finished_run_that_is_being_recomputed_can_be_read() {
    let last = manifest(2, FINAL);
    for outcome in [Outcome::Running, cancelled()] {
        let awaits_proof =
            |standing| Entry { outcome: outcome.clone(), ..entry(&last, standing) }.awaits_proof_of(&last);
        assert_eq!([CatchingUp, Recomputing].map(awaits_proof), [true, false]);
    }
}
