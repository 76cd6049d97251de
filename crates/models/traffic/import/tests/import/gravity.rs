//! Made-up demand.

use tidewarp_import::Provenance;

use crate::rig::Files;

/// Three zones along a road: B is 10 minutes from A, and C is 20.
fn villages() -> Files {
    Files::new("gmns")
        .with("node.csv", "node_id,x_coord,y_coord,node_type\nA,0,0,centroid\nB,6000,0,centroid\nC,12000,0,centroid\nb,6000,1,\n")
        .with(
            "link.csv",
            "from_node_id,to_node_id,directed,length,free_speed,capacity\n\
             A,b,false,6,36,1800\nb,B,false,0.001,36,1800\nb,C,false,6,36,1800\n",
        )
}

#[test]
fn a_network_without_demand_is_offered_a_gravity_model() {
    assert!(villages().try_import(&[]).err().unwrap().fix.contains("--gravity"));
}

#[test]
fn made_up_trips_thin_out_with_distance_and_are_labelled() {
    let import = villages().import(&["--gravity", "1000"]);
    let trips = import.run("");
    let from_a_to = |zone| trips.iter().filter(|trip| trip.origin == "A" && trip.destination == zone).count();
    // Four pairs have a weight of e, and two of 1.
    assert!(trips.len() == 1000 && from_a_to("B").abs_diff(211) <= 1 && from_a_to("C").abs_diff(78) <= 1);
    assert!(import.has_note("MADE UP") && Provenance::of(&import.scenario("")).unwrap().made_up);
}
