use Completeness::*;
use Standing::*;
use tidewarp_checkpoint::Absent;
use tidewarp_fixtures::{FINAL, cancelled, manifest};

use super::*;
use crate::fixtures::entry;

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

#[test]
fn a_record_keeps_all_that_later_versions_added() {
    let mut record = Record {
        runs: vec![entry(&manifest(2, 50), Current)],
        tombstones_on_disks: 3,
        cluster: Some(ClusterId(9)),
        guests: ["guest".into()].into(),
        ..Record::default()
    };
    record.runs[0].cancels.add(Lineage(1), 7);
    assert_eq!(Record::decode(&record.encode()), Ok(record));
}

#[test]
fn a_full_record_still_fits_etcd_when_every_run_stops_with_a_long_reason() {
    let (mut record, queued) = (Record::default(), entry(&manifest(2000, 50), Current));
    let named = |run| Entry {
        history: HistoryId { run: RunId(u64::MAX - run), scenario: u64::MAX },
        ..queued.clone()
    };
    while record.has_room_for_a_run() {
        record.runs.extend((record.runs.len() as u64..).take(100).map(named));
    }
    let absent = Absent((0..20).map(|_| "x".repeat(253).into()).collect());
    let reason = StopReason::RepeatedFailures { last: "é".repeat(1000), absent };
    for entry in &mut record.runs {
        entry.outcome = Outcome::Stopped { reason: reason.clone() };
        entry.cancels.add(Lineage(u32::MAX), 1 << 30);
        entry.cancels.lift(Lineage(u32::MAX), Lineage(u32::MAX));
    }
    let newest = record.runs.last().unwrap().clone();
    record.enter(newest.clone());
    assert!(record.runs.len() > 8000 && record.encode().len() < 1300 << 10, "{}", record.encode().len());
    assert_eq!(record.runs.last(), Some(&newest));
}
