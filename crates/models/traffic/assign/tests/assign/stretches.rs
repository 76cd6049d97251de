//! A region's stretches, against the same iterations as ordinary runs that lay out the whole network and read Parquet.

use std::collections::BTreeSet;

use tidewarp_assign::{Changes, Equilibrium, Iteration, LinkChange, Plans, Rule, Stride};
use tidewarp_model::hash::mix;
use tidewarp_model::{EarlierRun, Model};
use tidewarp_traffic::{Network, SyntheticTraffic};

use crate::rig::{Memory, town};

/// Only the ids of their runs may differ.
fn without_ids(iterations: &[Iteration]) -> Vec<Iteration> {
    let mut iterations = iterations.to_vec();
    for it in &mut iterations {
        let optional = [&mut it.planned, &mut it.admission, &mut it.patient].into_iter().flatten();
        optional.chain([&mut it.plans, &mut it.loading, &mut it.replanning]).for_each(|run| run.id.clear());
    }
    iterations
}

fn last_plans(memory: &Memory, search: &Equilibrium) -> Vec<Vec<u64>> {
    let (run, mut rows) = (memory.runs().named(&search.iterations.last().unwrap().plans.id), Vec::new());
    for table in Plans::tables() {
        let first = rows.len();
        run.read(&table, EarlierRun::ALL_ROWS, |row| rows.push(row[1..].to_vec()));
        rows[first..].sort_by_key(|row| row[0]);
    }
    rows
}

#[test]
fn stretches_give_the_rows_of_ordinary_runs() {
    let (mut forks, mut strains, mut switches) = (0, 0, 0);
    for draw in 0..std::env::var("DRAWS").map_or(3, |draws| draws.parse().unwrap()) {
        // Short trips leave most of the town to lie dormant.
        let keys = [format!("seed={draw}"), format!("demand.mean_links={}", [4, 12, 30][draw as usize % 3])];
        let (scenario, mut memory) =
            (town(&[&keys[0], &keys[1], "city.intersections=4096", "demand.trips=24000"]), Memory::default());
        let mut study = Equilibrium::start(&mut memory, &scenario, Rule::Saving).unwrap();
        study.iterate(&mut memory, study.damping(0)).unwrap();
        let city = SyntheticTraffic::from_scenario(&scenario).unwrap().network;
        let busy = Vec::from_iter(city.all_links().filter(|link| {
            link.lanes > 1.0
                && (0..2).all(|axis| (city.location(link.to)[axis] / city.size_m()[axis] - 0.5).abs() < 0.1)
        }));
        let link = busy[mix(draw) as usize % busy.len()];
        let change =
            LinkChange { closed: draw % 2 == 0, headway_ms: 8 * link.headway_ms, ..LinkChange::of(&link) };
        let changes = Changes::from([(link.id, change)]);
        let whole =
            Equilibrium::reseed(&mut memory, &scenario, Rule::Saving, &study.iterations, 1, false).unwrap();
        let region = whole.within(&mut memory, "region", &changes, 60_000, &BTreeSet::new()).unwrap();
        assert!((1..whole.trips()).contains(&region.trips()), "draw {draw}");

        let mut plainly = memory.clone();
        let mut plain = region.branch(&mut plainly, "project", &changes).unwrap();
        (0..4).rev().for_each(|left| _ = plain.iterate(&mut plainly, plain.damping(left)).unwrap());
        let expected = plain.examine(&mut plainly, drop).unwrap();

        let right = without_ids(plain.own_iterations());
        for mut memory in [memory.without_shortcuts(), memory] {
            let mut search = region.branch_within("project", &changes).unwrap();
            assert_eq!(
                search.stride(&mut memory, Stride { iterations: 1, left: 3, examines: false }).unwrap(),
                None
            );
            let found =
                search.stride(&mut memory, Stride { iterations: 3, left: 0, examines: true }).unwrap();
            let own = without_ids(search.own_iterations());
            assert_eq!(own, right, "draw {draw}");
            assert_eq!((own.len(), found.as_ref()), (4, Some(&expected)), "draw {draw}");
            assert!(last_plans(&memory, &search) == last_plans(&plainly, &plain), "draw {draw}");
        }
        forks += u64::from(expected.tipped_ms.is_some());
        (strains, switches) = (strains + expected.strains.len(), switches + right[3].switched);
    }
    assert!(forks > 0 && strains > 0 && switches > 0, "{forks} {strains} {switches}");
}
