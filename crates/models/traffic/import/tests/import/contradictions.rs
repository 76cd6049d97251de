//! Files whose parts contradict each other.

use crate::gmns::town_with_demand;
use crate::rig::Files;

/// Four junctions stand 2 km apart, and each has a centroid. Every direction has a row.
fn road(directed: u8, connector: &str, street: &str) -> Files {
    let mut nodes = String::from("node_id,zone_id,node_type\n");
    let mut links = String::from(
        "link_id,from_node_id,to_node_id,directed,length,free_speed,capacity,lanes,facility_type\n",
    );
    for zone in 1..=4 {
        let here = 100 + zone;
        nodes += &format!("{zone},{zone},centroid\n{here},,\n");
        for [from, to] in [[zone, here], [here, zone]] {
            links += &format!("{from}-{to},{from},{to},{directed},0.5,60,{connector},centroid_connector\n");
        }
        for [from, to] in [[here - 1, here], [here, here - 1]].into_iter().filter(|_| zone > 1) {
            links += &format!("{from}-{to},{from},{to},{directed},2,60,{street},arterial\n");
        }
    }
    links += &format!("freeway,101,104,{directed},6,110,{street},freeway\n");
    Files::new("gmns")
        .with("config.csv", "long_length,speed\nkm,kph\n")
        .with("node.csv", nodes)
        .with("link.csv", links)
        .with("demand.csv", "origin,destination,trips\n4,1,100\n")
}

#[test]
fn a_row_without_a_partner_is_one_way_where_the_others_have_theirs() {
    let [marked, unmarked] = [1, 0].map(|directed| road(directed, "1800,2", "1800,2"));
    let guessed = unmarked.import(&[]);
    assert!(guessed.compiled() == marked.import(&[]).compiled() && guessed.has_note("taken to be one-way"));
    for (how, ways) in [("one-way", 1), ("both-ways", 2)] {
        let stated = unmarked.import(&["--undirected", how]);
        assert!(
            stated.text("links.csv").matches(",freeway,").count() == ways
                && !stated.has_note("(--undirected)")
        );
    }
}

#[test]
fn ways_back_of_another_length_are_not_taken_for_second_roads() {
    let links = "link_id,from_node_id,to_node_id,directed,length,free_speed\n\
                 a,101,102,0,2,60\nb,102,101,0,2.1,60\nc,102,103,0,2,60\nd,103,102,0,2.1,60\ne,101,103,0,5,60\n";
    let files = road(0, "1800,2", "1800,2")
        .with("node.csv", "node_id\n101\n102\n103\n")
        .with("link.csv", links)
        .with("demand.csv", "o_node_id,d_node_id,trips\n103,101,100\n");
    assert!(files.refusal(&[]).contains("--undirected one-way"));
    for (how, ways) in [("one-way", 5), ("both-ways", 10)] {
        assert_eq!(files.import(&["--undirected", how]).text("links.csv").lines().count(), 1 + ways);
    }
}

#[test]
fn connectors_without_lanes_or_capacity_have_no_limit_unless_others_have_them() {
    for connector in ["1800,0", "0,1", "0,0"] {
        let import = road(1, connector, "1800,4").edit("demand.csv", "100", "5000").import(&[]);
        let slowest = import.run("").iter().map(|trip| trip.arrive - trip.depart).max().unwrap();
        assert!(import.summary.trips == 5000 && slowest < 425_000, "{connector}: {slowest}");
    }
    let closed = "because they have no capacity or no lanes";
    assert!(
        road(1, "1800,2", "1800,2")
            .edit("link.csv", "4,104,1,0.5,60,1800,2", "4,104,1,0.5,60,1800,0")
            .refusal(&[])
            .contains(closed)
    );
    assert!(road(1, "0,0", "0,2").refusal(&[]).contains(closed));
}

#[test]
fn zones_that_are_junctions_beside_marked_centroids_are_in_doubt() {
    let files = |rows: &str| road(1, "1800,2", "1800,2").edit("demand.csv", "4,1,100", rows);
    assert!(files("102,103,50").refusal(&[]).contains("marks 4 centroids"));
    assert!(!files("102,103,50").import(&["--zones", "node-id"]).has_note("marks 4 centroids"));
    assert!(
        files("1,2,5\n3,103,5\n4,104,5\n101,1,5\n2,102,5")
            .import(&[])
            .has_note("guess: node.csv marks 4 centroids")
    );
}

#[test]
fn over_a_fiftieth_of_the_trips_are_dropped_only_if_that_is_accepted() {
    assert_eq!(town_with_demand("A,D,98\nA,E,2\n").import(&[]).summary.trips, 98);
    let files = town_with_demand("A,D,97\nA,E,3\n");
    assert!(files.refusal(&[]).contains("3 of the 100 trips have no route, such as those from `A` to `E`"));
    assert_eq!(files.import(&["--accept", "routes"]).summary.trips, 97);
}
