//! An id that stands for two things is noticed, and never picks one of them, or both, in silence.

use crate::gmns::town;
use crate::rig::{Files, at};
use crate::tntp::corridor;

/// Both the bridge and the first half of the ring road are called `bridge`.
fn two_bridges() -> Files {
    town().edit("link.csv", "ring1,", "bridge,")
}

#[test]
fn an_id_of_different_roads_is_noted_and_needs_its_nodes() {
    let import = two_bridges().import(&["--period", "07:00-07:01"]);
    assert!(import.has_note("`bridge`, which 2 links have"), "{}", import.summary);
    let closing =
        |name| format!("[[incident]]\nlinks = ['{name}']\nfrom = '07:00'\nto = '07:30'\ncapacity = 0\n");
    let error = import.model(&closing("bridge")).err().unwrap().0;
    assert!(error.contains("ambiguous") && error.contains("\"bridge from "), "{error}");
    assert!(import.run(&closing("bridge from B to D"))[0].arrive > at("07:30"));
    assert!(import.run(&closing("bridge from A to C"))[0].arrive < at("07:30"));
    assert!(
        two_bridges()
            .try_import(&["--without-link", "bridge"])
            .err()
            .unwrap()
            .problem
            .contains("different roads")
    );
}

#[test]
fn the_two_directions_of_a_road_may_share_an_id() {
    let import = town().edit("link.csv", "bridge,", "west,B,A,true,1,36,1800,1,,\nbridge,").import(&[]);
    assert!(!import.has_note("different roads"));
}

#[test]
fn parallel_links_without_ids_are_all_kept() {
    let import = town().with("link.csv", "from_node_id,to_node_id,length\nA,D,2\nA,D,3\n").import(&[]);
    assert_eq!(Vec::from_iter(import.labels().links.into_iter().map(|link| link.id)), ["A-D", "A-D-2"]);
}

#[test]
fn a_node_that_is_given_twice_and_differently_is_refused() {
    for files in [
        town().with("node.csv", "node_id,zone_id\nA,1\nB,\nC,\nD,\nA,2\n"),
        corridor().edit("Corridor_node.tntp", "5 300 0", "4 300 0"),
    ] {
        assert!(files.try_import(&[]).err().unwrap().problem.contains("twice"));
    }
}
