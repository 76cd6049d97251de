//! What is kept about rows outside a worker's kernel, weighed on the heap.

use std::time::Duration;

use tidewarp_model::hash::mix;
use tidewarp_model::{ColumnKind, LpId, Table};
use tidewarp_rows::{Sheaf, Wanted, encode_part};
use tidewarp_simulator::{Plan, Script, Stress, Subject, record_with};

use crate::heap::Account;

/// The rows are as wide as a study's plans, and the parts as large as any: 32 MiB each when they are decoded.
#[test]
fn an_earlier_runs_rows_are_read_without_holding_its_parts_decoded() {
    const ROWS_IN_A_PART: u64 = 1 << 19;
    const ROWS_OF_AN_LP: u64 = 1024;
    let table = Table::new("plans", &["a", "b", "c", "d", "e", "f"].map(|name| (name, ColumnKind::U64)));
    let part = |part| {
        let row = |n| [0, n / ROWS_OF_AN_LP, n, mix(n) >> 40, mix(!n) >> 48, 0, mix(n) as u32 as u64, 0];
        let rows = (part * ROWS_IN_A_PART..(part + 1) * ROWS_IN_A_PART).flat_map(row);
        encode_part(&table, &Vec::from_iter(rows)).unwrap().parquet
    };
    // One process of a machine packs a part, and leaves the sheaf in memory that they all share.
    let pack = |part: bytes::Bytes| {
        let (part_bytes, mut heap) = (part.len(), Account::default());
        let sheaf = heap.charge(|| Sheaf::pack(&table, part)).unwrap();
        assert!(heap.peak as usize <= part_bytes + (5 << 20), "{} bytes, for {part_bytes}", heap.peak);
        Sheaf::open(&table, sheaf).unwrap()
    };
    let (sheaves, mut heap, mut next) = (Vec::from_iter((0..2).map(part).map(pack)), Account::default(), 0);
    for lp in 0..(2 * ROWS_IN_A_PART / ROWS_OF_AN_LP) as LpId {
        let visit = &mut |row: &[u64]| next += u64::from(row[2] == next);
        heap.charge(|| Sheaf::read(&sheaves, &table, &Wanted::Of([lp].into()), visit)).unwrap();
    }
    assert_eq!(next, 2 * ROWS_IN_A_PART);
    assert!(heap.peak <= 1 << 20, "{} bytes", heap.peak);
}

/// Real agents are given again all that they were given in a run. The rows themselves stay with the recording, as they would
/// in a spool, so all that rows add to an agent's heap is their index. With a million and a half for each MiB of the budget,
/// that once took three quarters of it.
#[test]
fn the_index_of_rows_takes_no_more_than_an_eighth_of_any_agents_budget() {
    const BUDGET: u64 = 2 << 20;
    struct Budget(u64);
    impl Script for Budget {
        fn agent_budget(&self) -> u64 {
            self.0
        }
    }
    let peak = |closing_rows: u64, budget| {
        let subject = Subject::of::<Stress<1>>(&format!(
            "seed = 1\nlps = 6\ntile_bits = 0\nstart = 0\nend = 1000\nlongest_delay = 100\necho_rows = 1\n\
             closing_rows = {closing_rows}\ndoom = 1000\ntile_bytes = 0"
        ));
        let mut plan = Plan { subject, faults: Vec::new(), ..Plan::draw_plain(1) };
        (plan.cluster.machines, plan.cluster.cores, plan.settings.workers) = (3, 1, None);
        plan.settings.checkpoint_interval = Some(Duration::from_secs(600));
        let peaks = record_with(plan, &mut Budget(budget)).into_iter().map(|recording| {
            let mut heap = Account::default();
            heap.charge(|| recording.replay());
            heap.peak as u64
        });
        peaks.max().unwrap()
    };
    let (idle, full) = (peak(0, BUDGET), peak(500_000, BUDGET));
    assert!((1..=BUDGET / 8).contains(&(full - idle)), "an agent's heap grew from {idle} bytes to {full}");
    assert!(peak(500_000, 1 << 30) - idle > BUDGET / 2, "an index that may be long goes unseen");
}
