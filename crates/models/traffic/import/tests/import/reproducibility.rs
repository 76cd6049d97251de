//! What a result may depend on: the seed, but not the order of rows.

use std::fmt::Write;

use tidewarp_model::hash::mix;

use crate::gmns::town_with_demand;
use crate::numbering::grid;
use crate::rig::{Files, at};
use crate::tntp::corridor;

/// The same files, with the rows of one in another order. Its first lines stay where they are.
fn shuffled(files: Files, name: &str, kept_lines: usize) -> Files {
    let text = String::from_utf8(files.contents(name).into()).unwrap();
    let mut lines: Vec<(u64, &str)> = (0..).zip(text.lines()).collect();
    lines[kept_lines..].sort_by_key(|&(number, _)| mix(number));
    files.with(name, lines.iter().map(|(_, line)| format!("{line}\n")).collect::<String>())
}

fn compiled(files: &Files) -> Vec<u8> {
    files.import(&[]).scenario("").files["network"].to_vec()
}

#[test]
fn the_order_of_rows_in_gmns_tables_changes_nothing() {
    // Fractions, pairs that are repeated, and many routes of equal time.
    let mut demand = String::from("o_zone_id,d_zone_id,volume\n");
    for row in 0..900 {
        writeln!(demand, "{},{},{}.{}", mix(row) % 36, mix(!row) % 36, row % 7, row % 10).unwrap();
    }
    let files = || grid(6, |node| node % 5 > 0).with("demand.csv", &demand);
    for name in ["demand.csv", "link.csv", "node.csv"] {
        assert!(compiled(&shuffled(files(), name, 1)) == compiled(&files()), "{name}");
    }
}

#[test]
fn the_order_of_rows_in_tntp_files_changes_nothing() {
    let files = |trips| corridor().with("Corridor_trips.tntp", trips);
    let forwards = || files("Origin 1\n2 : 40.4; 3 : 1500.3;\nOrigin 2\n3 : 7.5;\n");
    let backwards = files("Origin 2\n3 : 7.5;\nOrigin 1\n3 : 1500.3; 2 : 40.4;\n");
    let swapped = forwards().edit("Corridor_net.tntp", "4 6 0.15", "4 5 0.15");
    let swapped = swapped.edit("Corridor_net.tntp", "4 5 0.15", "4 6 0.15");
    for other in [backwards, swapped, shuffled(forwards(), "Corridor_net.tntp", 6)] {
        assert!(compiled(&other) == compiled(&forwards()));
    }
}

#[test]
fn the_seed_draws_the_departures() {
    let import = town_with_demand("A,D,60\n").import(&[]);
    let departures = |seed| Vec::from_iter(import.run_with(seed, "").iter().map(|trip| trip.depart));
    let [first, second] = ["seed=1", "seed=2"].map(departures);
    assert_eq!(first, departures("seed=1"));
    assert!(first.iter().zip(&second).all(|(a, b)| a != b));
    for times in [first, second] {
        assert!(times.iter().map(|time| (time - at("07:00")) / 60_000).eq(0..60), "one in each minute");
    }
}
