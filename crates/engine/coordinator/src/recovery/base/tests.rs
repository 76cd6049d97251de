use Goal::*;
use Standing::*;
use tidewarp_fixtures::{BUILD, FINAL, cancelled, manifest};

use super::*;
use tidewarp_fixtures::entry;

const SAME: Loader = Loader { build: BUILD, model: None };
const OTHER: Loader = Loader { build: BUILD + 1, model: None };

/// The GVT of the base and of what is ahead, and the standing; or what is lacking.
type Choice = Result<(Option<Time>, Option<Time>, Standing), &'static str>;

/// The further a checkpoint is, the older its epoch, which must not matter.
fn at(gvt: Time) -> Manifest {
    manifest(200 - gvt as u32, gvt)
}

fn choose_among(
    goal: Goal,
    entry: &Entry,
    whole: &[Time],
    broken: &[Time],
    loader: Loader,
) -> Result<Base, NoBase> {
    let manifests: Vec<_> = whole.iter().chain(broken).map(|&gvt| Arc::new(at(gvt))).collect();
    let is_listed = |id: &PieceId| whole.iter().any(|&gvt| at(gvt).pieces().any(|piece| piece.id == *id));
    choose(goal, Some(entry), &manifests, |id| id.kind == PieceKind::Scenario || is_listed(id), loader)
}

fn summarise(choice: Result<Base, NoBase>) -> Choice {
    match choice {
        Ok(base) => Ok((base.manifest.map(|it| it.gvt), base.ahead.map(|it| it.gvt), base.standing)),
        Err(NoBase::MissingManifest) => Err("manifest"),
        Err(NoBase::MissingPieces(_)) => Err("pieces"),
        Err(NoBase::OtherBuild) => Err("build"),
    }
}

#[test]
fn a_run_goes_on_from_the_furthest_whole_checkpoint_unless_more_was_published() {
    // The entry is at 50. Then come the checkpoints that are whole, and those that are not.
    let cases: [(_, _, &[Time], &[Time], _); 15] = [
        (GoOn, Current, &[30, 50], &[], Ok((Some(50), None, Current))),
        (GoOn, Current, &[50, 70], &[], Ok((Some(70), None, Current))),
        (GoOn, Current, &[50], &[70], Ok((Some(50), Some(70), Current))),
        (GoOn, Current, &[30], &[50], Err("pieces")),
        (GoOn, Current, &[30], &[], Err("manifest")),
        (GoOn, Current, &[FINAL], &[50], Ok((Some(FINAL), None, Current))),
        (GoOn, CatchingUp, &[30], &[50], Ok((Some(30), Some(50), CatchingUp))),
        (GoOn, CatchingUp, &[30], &[FINAL], Ok((Some(30), Some(FINAL), CatchingUp))),
        (GoOn, CatchingUp, &[], &[50], Err("pieces")),
        (GoOn, Recomputing, &[30], &[50], Ok((Some(30), Some(50), Recomputing))),
        (Recompute, Current, &[50], &[], Ok((Some(50), None, Current))),
        (Recompute, Current, &[30], &[50], Ok((Some(30), Some(50), Recomputing))),
        (Recompute, Current, &[], &[50], Ok((None, Some(50), Recomputing))),
        (Recompute, CatchingUp, &[], &[50], Ok((None, Some(50), CatchingUp))),
        (Recompute, Current, &[], &[], Err("manifest")),
    ];
    for (goal, standing, whole, broken, expected) in cases {
        let choice = choose_among(goal, &entry(&at(50), standing), whole, broken, SAME);
        assert_eq!(summarise(choice), expected, "{goal:?} {standing:?} {whole:?} {broken:?}");
    }
}

#[test]
fn a_repair_never_goes_back_and_calls_nothing_finished_that_is_not() {
    let stopped = Entry { outcome: cancelled(), ..entry(&at(50), Current) };
    let lost = Entry { outcome: cancelled(), ..entry(&at(FINAL), Current) };
    let finished = entry(&at(FINAL), Current);
    let went_back = Entry { outcome: cancelled(), ..entry(&at(30), CatchingUp) };
    let cases: [(&Entry, &[Time], &[Time], _); 9] = [
        (&went_back, &[30], &[50], Some((30, cancelled()))),
        (&went_back, &[20], &[30, 50], Some((50, cancelled()))),
        (&stopped, &[30], &[50], Some((50, cancelled()))),
        (&stopped, &[70], &[50], Some((70, cancelled()))),
        (&stopped, &[30], &[], None),
        (&lost, &[], &[FINAL], Some((FINAL, cancelled()))),
        (&lost, &[FINAL], &[], Some((FINAL, Outcome::Finished))),
        (&finished, &[50], &[FINAL], None),
        (&finished, &[50], &[], None),
    ];
    for (entry, whole, broken, expected) in cases {
        let base = choose_among(Repair, entry, whole, broken, SAME).ok();
        let choice = base.map(|base| (base.manifest.unwrap().gvt, base.outcome));
        assert_eq!(choice, expected, "{entry:?} {whole:?} {broken:?}");
    }
}

#[test]
fn a_new_record_does_not_leave_a_stopped_runs_checkpoint_for_a_broken_one_that_the_stop_overtook() {
    let found = Entry { outcome: cancelled(), ..entry(&manifest(2, 70), CatchingUp) };
    let choice = |stopped_in| {
        let stop = Manifest { outcome: cancelled(), ..manifest(stopped_in, 50) };
        let is_held = |id: &PieceId| stop.pieces().any(|piece| piece.id == *id);
        summarise(choose(Repair, Some(&found), &[stop.clone().into(), manifest(2, 70).into()], is_held, SAME))
    };
    assert_eq!(choice(3), Ok((Some(50), Some(70), CatchingUp)));
    assert_eq!(
        choice(1),
        Ok((Some(70), None, CatchingUp)),
        "it was resumed since, and may have published more"
    );
}

#[test]
fn nor_while_a_host_is_late_or_after_it_has_restated_the_broken_one() {
    let found = Entry { outcome: cancelled(), ..entry(&manifest(2, 70), CatchingUp) };
    let stop = Manifest { outcome: cancelled(), ..manifest(3, 50) };
    let restated = Manifest { outcome: cancelled(), id: manifest(4, 70).id, ..manifest(2, 70) };
    for (further, is_whole) in [(manifest(2, 70), false), (restated, true)] {
        let is_held = |id: &PieceId| is_whole && stop.pieces().any(|piece| piece.id == *id);
        let choice = choose(Repair, Some(&found), &[stop.clone().into(), further.into()], is_held, SAME);
        assert_eq!(summarise(choice), Ok((Some(50), Some(70), CatchingUp)));
    }
}

#[test]
fn another_build_may_repair_or_recompute_but_not_load() {
    let stopped = Entry { outcome: cancelled(), ..entry(&at(50), Current) };
    let choice = |goal| summarise(choose_among(goal, &stopped, &[50], &[], OTHER));
    assert_eq!(choice(GoOn), Err("build"));
    assert_eq!(choice(Repair), Ok((Some(50), None, Current)));
    assert_eq!(choice(Recompute), Ok((None, Some(50), Recomputing)));
    assert_eq!(choice(Resume), choice(Recompute));
    assert_eq!(summarise(choose_among(Resume, &stopped, &[], &[50], OTHER)), Err("pieces"));
}

#[test]
fn another_build_keeps_the_checkpoint_that_a_queued_run_offers() {
    for standing in [Current, CatchingUp] {
        let choice = choose_among(Hold, &entry(&at(50), standing), &[50], &[], OTHER);
        assert_eq!(summarise(choice), Ok((Some(50), None, standing)));
    }
}

#[test]
fn a_stopped_run_takes_up_a_restated_checkpoint_only_if_an_earlier_record_made_it() {
    let present = at(50).id.epoch.lineage;
    let stopped = Entry { outcome: cancelled(), ..entry(&at(50), CatchingUp) };
    let choices = |cut_under| {
        let mut restated = Manifest { restated_from: Some(cut_under), ..at(70) };
        restated.id.sequence = 0;
        open_to_repair(Some(&stopped), &[at(50).into(), restated.into()], |_| true, present).len()
    };
    assert_eq!([present, Lineage(2)].map(choices), [1, 2]);
}

#[test]
fn a_submission_begins_at_the_start_with_the_standing_that_it_was_given() {
    for standing in [Current, CatchingUp] {
        assert_eq!(
            summarise(choose(Begin(standing), None, &[], |_| false, SAME)),
            Ok((None, None, standing))
        );
    }
}

#[test]
fn no_checkpoint_is_taken_that_contradicts_the_published_one() {
    let (published, rival) = (manifest(1, FINAL), Manifest { event_digest: 1, ..manifest(9, FINAL) });
    let (entry, manifests) = (entry(&published, Current), [published, rival].map(Arc::new));
    for goal in [Repair, Resume, Recompute, GoOn, Hold] {
        let base = choose(goal, Some(&entry), &manifests, |_| true, SAME).unwrap();
        assert_eq!(base.manifest.as_ref(), Some(&manifests[0]));
    }
}
