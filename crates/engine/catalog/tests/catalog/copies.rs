use std::collections::BTreeSet;

use proptest::prelude::*;
use tidewarp_catalog::files::{self, Stored};
use tidewarp_catalog::{
    Catalog, Comparison, Decisions, Entry, Grounds, Item, News, Position, Replica, Standing,
};
use tidewarp_checkpoint::{HistoryId, Lineage, Outcome, RunId, Settings, Storage, Tombstone};
use tidewarp_fixtures::{FINAL, Files, cancelled, entry, manifest};

use crate::commands::{cancel, resume};

const POSITION: Position = Position { lineage: Lineage(1), revision: 5, term: 1 };

fn finished(run: u64) -> Entry {
    Entry {
        history: HistoryId { run: RunId(run), scenario: 1 },
        ..entry(&manifest(1, FINAL), Standing::Current)
    }
}

/// Of one run, from so few values that they often tie.
fn item() -> impl Strategy<Value = Item> {
    let outcome = prop_oneof![Just(Outcome::Running), Just(Outcome::Finished), Just(cancelled())];
    let run = ([0..3u64, 0..3, 0..3, 0..3, 0..3, 0..2], outcome).prop_map(|(numbers, outcome)| {
        let [decided, changed, gvt, first, second, scenario] = numbers;
        let history = HistoryId { run: RunId(1), scenario };
        let mut entry = Entry { history, decided, changed, gvt, outcome, ..finished(1) };
        for kind in [first, second] {
            match kind {
                0 => cancel(&mut entry.decisions, scenario as u32),
                1 => resume(
                    &mut entry.decisions,
                    0,
                    Some(Settings { copies: 2 + gvt as u32, ..Settings::default() }),
                ),
                _ => entry = entry.slimmed(),
            }
        }
        if (gvt, scenario) == (0, 0) {
            Item::CalledOff(RunId(1), entry.decisions.into())
        } else {
            entry.into()
        }
    });
    prop_oneof![9 => run, 1 => (1..3u32, prop_oneof![Just(Grounds::Unknown), Just(Grounds::Age)]).prop_map(|(copies, grounds)| Item::Deleted(Tombstone { run: RunId(1), copies }, grounds))]
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(5000))]

    #[test]
    fn the_order_of_merging_makes_no_difference(a in item(), b in item(), c in item()) {
        prop_assert_eq!(a.merge(&b), b.merge(&a));
        prop_assert_eq!(a.merge(&b).merge(&c), a.merge(&b.merge(&c)));
        prop_assert_eq!(a.merge(&b).merge(&b), a.merge(&b));
        prop_assert_eq!(a.merge(&b).tombstone().is_some(), a.tombstone().or(b.tombstone()).is_some());
    }
}

#[test]
fn a_later_resumption_loses_to_a_cancel_that_its_client_had_not_seen() {
    let outcome = |has_seen: bool, decided| {
        let mut stopped = Entry { decided: 10, outcome: cancelled(), ..finished(1) };
        cancel(&mut stopped.decisions, 1);
        let decisions = if has_seen { stopped.decisions.clone() } else { Decisions::default() };
        let mut resumed = Entry { decided, outcome: Outcome::Running, decisions, ..finished(1) };
        resume(&mut resumed.decisions, 2, None);
        Item::from(stopped).merge(&resumed.into()).entry().unwrap().clone().under(Lineage(2)).outcome
    };
    // Whatever the clocks say.
    for decided in [5, 20] {
        assert_eq!([false, true].map(|it| outcome(it, decided)), [cancelled(), Outcome::Running]);
    }
}

#[test]
fn two_large_copies_come_level_in_small_messages_and_only_then_earn_a_position() {
    let runs = |range: std::ops::Range<u64>| Catalog::from_iter(range.map(|run| finished(run).into()));
    let (mut coordinator, mut replica) = (runs(0..20_000), Replica::new(runs(15_000..40_000), None));
    for round in 0.. {
        let report = replica.report(None, false);
        report.offer.iter().for_each(|item| _ = coordinator.merge(item));
        let comparison = Comparison::of(&coordinator, &report.buckets, []);
        assert!(report.offer.len().max(comparison.items.len()) < 1300 && round < 100);
        replica.take(&News {
            digest: coordinator.digest(),
            position: Some(POSITION),
            comparison,
            ..News::default()
        });
        if replica.position.is_some() {
            break;
        }
    }
    assert_eq!([&coordinator, &replica.catalog].map(|it| it.entries().count()), [40_000; 2]);
}

fn disk_with(runs: u64) -> (Files, Stored) {
    let (disk, mut stored) = (Files::default(), Stored::default());
    for run in 0..runs {
        stored.catalog.merge(&finished(run).into());
        stored.position = Some(Position { revision: run + 1, ..POSITION });
        stored.segments = files::write(&disk, stored.clone(), BTreeSet::from([RunId(run)])).unwrap();
    }
    (disk, stored)
}

#[test]
fn thousands_of_writes_leave_a_few_files() {
    let (disk, stored) = disk_with(5000);
    let read = files::read(&disk).unwrap();
    assert!(read.catalog == stored.catalog && read.position == stored.position);
    assert!(disk.list().unwrap().len() <= 8);
}

#[test]
fn a_copy_that_has_lost_any_file_claims_no_more_than_it_has_and_one_that_cannot_be_read_is_no_copy() {
    let names = disk_with(300).0.list().unwrap();
    assert!(names.len() > 1);
    for name in &names {
        let (disk, _) = disk_with(300);
        disk.put(name, b"damaged").unwrap();
        let Stored { catalog, position, .. } = files::read(&disk).unwrap();
        assert!(catalog.entries().count() < 300);
        assert!((0..position.map_or(0, |it| it.revision)).all(|run| catalog.get(RunId(run)).is_some()));
        assert_eq!(files::find_bad(&disk, names.clone(), false), std::slice::from_ref(name));
        disk.failing.set(Some(""));
        assert!(files::read(&disk).is_err());
    }
}

#[test]
fn a_segment_that_is_replaced_while_it_is_read_hides_no_deletion() {
    let (disk, run) = (Files::default(), RunId(1));
    let catalog = [Item::from(Tombstone { run, copies: 2 })].into_iter().collect();
    files::write(&disk, Stored { catalog, ..Stored::default() }, [run].into()).unwrap();
    let move_once_listed = |name: &str| name == "moved" || disk.move_file(name, "moved").is_ok();
    assert!(files::read_where(&disk, move_once_listed).unwrap().catalog.is_deleted(run));
}
