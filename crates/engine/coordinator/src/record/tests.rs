use tidewarp_catalog::Standing::Current;
use tidewarp_checkpoint::{Absent, HistoryId, Outcome, StopReason};
use tidewarp_fixtures::{entry, epoch, manifest};

use super::*;

#[test]
fn a_record_keeps_all_but_its_view_of_the_catalog() {
    let (cluster, guests) = (Some(ClusterId(9)), ["guest".into()].into());
    let mut record = Record { cluster, guests, ..Record::default() };
    record.enter(Entry { turn: tidewarp_catalog::Turn::Started, ..entry(&manifest(2, 50), Current) });
    let mut decoded = Record::decode(&record.encode()).unwrap();
    decoded.attach(&Catalog::default());
    assert_eq!(decoded, record);
}

#[test]
fn it_fits_etcd_however_many_runs_stop_with_a_long_reason() {
    let absent = Absent((0..20).map(|_| "x".repeat(253).into()).collect());
    let reason = StopReason::RepeatedFailures { last: "é".repeat(1000), absent };
    let stopped = Entry { outcome: Outcome::Stopped { reason }, ..entry(&manifest(2000, 50), Current) };
    let named = |run| Entry { history: HistoryId { run: RunId(run), scenario: u64::MAX }, ..stopped.clone() };
    let mut record = Record { epoch: epoch(1), ..Record::default() };
    (0..10_000).for_each(|run| record.take_from_disks(named(run).into()));
    assert!(record.encode().len() < 600 << 10 && record.floor > 0);
    for run in 10_000..11_000 {
        record.enter(named(run));
        record.trim(128, record.revision);
    }
    assert!(record.encode().len() < 300 << 10);
    assert_eq!(record.runs.entries().filter(|it| it.outcome == stopped.outcome).count(), 11_000);
}

#[test]
fn a_change_stays_until_the_register_has_had_it() {
    let mut record = Record::default();
    record.enter(entry(&manifest(2, 50), Current));
    record.trim(0, record.revision - 1);
    assert_eq!((record.recent.len(), record.floor), (1, 0));
    record.trim(0, record.revision);
    assert_eq!((record.recent.len(), record.floor), (0, record.revision));
}
