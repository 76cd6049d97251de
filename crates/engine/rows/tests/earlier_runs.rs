//! Reading the tables of earlier runs, and what is shelved of them.

use std::collections::BTreeMap;
use std::sync::Arc;

use tidewarp_model::hash::mix;
use tidewarp_model::{Array, ColumnKind, EarlierRun, EarlierRuns, LpId, LpSet, Scenario, Table};
use tidewarp_rows::{AttachedRuns, Sheaf, Wanted, attachment_key, encode_part};

fn table() -> Table {
    Table::new("t", &[("n", ColumnKind::U64), ("odd", ColumnKind::Bool)])
}

fn run_of(rows: &[[u64; 4]], rows_in_a_part: usize) -> EarlierRun {
    let part = |(number, rows): (usize, &[[u64; 4]])| {
        (attachment_key("run", "t", number), encode_part(&table(), rows.as_flattened()).unwrap().parquet)
    };
    let files = rows.chunks(rows_in_a_part).enumerate().map(part).collect();
    EarlierRuns(Some(Arc::new(AttachedRuns::new(files)))).named("run")
}

/// Rows of one key span parts, and some keys have none.
fn few_rows() -> Vec<[u64; 4]> {
    (0..320).map(|n| [n / 160, n % 160 / 7 * 2, n, n % 2]).collect()
}

#[test]
fn a_range_gives_exactly_its_rows() {
    let rows = few_rows();
    let run = run_of(&rows, 5);
    for (time, lp) in (0..3).flat_map(|time| (0..48).map(move |lp| (time, lp))) {
        for end in [(time, lp + 2), (time, LpId::MAX), (time + 1, 0), (time + 1, 7), (time, 0)] {
            let (keys, mut found) = ((time, lp)..end, Vec::new());
            run.read(&table(), keys.clone(), |row| found.push(row.to_vec()));
            let expected = rows.iter().filter(|row| keys.contains(&(row[0], row[1] as LpId)));
            assert_eq!(found, Vec::from_iter(expected.map(Vec::from)), "{keys:?}");
        }
    }
}

#[test]
fn ranges_of_large_parts_are_exact_in_any_order() {
    let rows: Vec<[u64; 4]> = (0..400_000).map(|n| [0, n / 1000, mix(n), mix(n) % 2]).collect();
    let run = run_of(&rows, 163_840);
    for lp in (0..400).chain((0..400).rev()).chain((0..100).map(|draw| (mix(draw) % 400) as LpId)) {
        let mut found = Vec::new();
        run.read(&table(), (0, lp)..(0, lp + 1), |row| found.extend_from_slice(row));
        assert!(found == rows[lp as usize * 1000..][..1000].as_flattened(), "at {lp}");
    }
}

#[test]
fn selections_that_were_fetched_apart_give_their_rows_in_the_tables_order() {
    let (rows, table) = (few_rows(), table());
    let select = |lps: &[LpId], rows: &[[u64; 4]]| {
        let whole = Sheaf::pack(&table, encode_part(&table, rows.as_flattened()).unwrap().parquet).unwrap();
        let own = Sheaf::open(&table, whole).unwrap().select(&Wanted::Of(lps.iter().collect())).unwrap();
        Sheaf::open(&table, own).unwrap()
    };
    let batches =
        [[40, 4, 6], [2, 20, 21]].map(|lps| Vec::from_iter(rows.chunks(9).map(|it| select(&lps, it))));
    let (lps, mut found, mut direct) = ([2, 4, 20, 21, 40], Vec::new(), Vec::new());
    let wanted = Wanted::Of(lps.iter().collect());
    Sheaf::read(batches.iter().flatten(), &table, &wanted, &mut |row| found.push(row.to_vec())).unwrap();
    run_of(&rows, 9).read_of(&table, &LpSet::new(lps.into()), |row| direct.push(row.to_vec()));
    let expected = Vec::from_iter(rows.iter().filter(|row| lps.contains(&(row[1] as LpId))).map(Vec::from));
    assert!(expected.len() == 56 && found == expected && direct == expected);
}

#[test]
fn a_shelf_gives_what_was_made_before_only_if_nothing_else_can_have_changed_it() {
    let made_by = |maker: u32, overrides: &[&str], map: &'static str| {
        let mut scenario = Scenario::new("s.toml", "model = 'shelf'\nfiles.map = 'map'", overrides).unwrap();
        scenario.files = [("map".into(), map.into()), (format!("run/t/{maker}"), "rows".into())].into();
        scenario.earlier_runs = EarlierRuns(Some(Arc::new(AttachedRuns::new(BTreeMap::new()))));
        scenario.root().unwrap().shelf(&["day"]).get("maker", &[], || Array::from(vec![maker]))[0]
    };
    assert_eq!(made_by(1, &["day=1"], "town"), 1);
    assert_eq!(made_by(2, &["day.number=2"], "town"), 1);
    assert_eq!(made_by(3, &["days=2"], "town"), 3);
    assert_eq!(made_by(4, &[], "city"), 4);
}
