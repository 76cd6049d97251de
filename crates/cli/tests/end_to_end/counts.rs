//! Counts are set against the links and the times that their file means.

use crate::rig::Rig;

/// A study in which 900 trips drive east on `main`, from node 1 to node 2, and 100 drive west.
fn study() -> Rig {
    let rig = Rig::new();
    std::fs::create_dir(rig.path("files")).unwrap();
    rig.write("files/node.csv", "node_id,x_coord,y_coord\n1,0,0\n2,1000,0\n");
    rig.write("files/link.csv", "link_id,from_node_id,to_node_id,directed,length\nmain,1,2,false,1000\n");
    rig.write("files/demand.csv", "origin,destination,trips\n1,2,900\n2,1,100\n");
    rig.import("--period 07:00-07:40");
    rig.assign("", "study");
    rig
}

#[test]
fn a_count_is_set_against_its_own_direction() {
    let rig = study();
    for (counts, expected) in [
        ("link_id,count\nmain,1\n", &[1000.0][..]),
        ("link_id,from_node_id,to_node_id,count\nmain,1,2,1\nmain,2,1,1\n", &[900.0, 100.0]),
        ("link_id,approach,lane,count\nmain,EB,1,1\nmain,EB,2,1\nmain,WB,1,1\n", &[900.0, 100.0]),
        ("A,B,Volume\n2,1,1\n", &[100.0]),
        ("A,B,dir,count\n1,2,AB,1\n1,2,BA,1\n1,2,Two-way,1\n", &[900.0, 100.0, 1000.0]),
        ("link_id,direction,count\nmain,WB,1\nmain,Eastbound,1\nmain,both,1\n", &[100.0, 900.0, 1000.0]),
        (
            "Counts, May\n\nLink ID;From;To;Count\nmain;7:00 AM;8:00 AM;990\nmain;7am;8am;NA\n;;;\nTotal;;;990\n",
            &[1000.0],
        ),
        ("link_id\tperiod\tcount\nmain\t0700_0800\t990\n", &[1000.0]),
    ] {
        rig.write("study/counts.csv", counts);
        rig.ok("report study");
        let page = rig.page("study");
        let modelled =
            page["counts"]["counts"].as_array().unwrap().iter().map(|it| it["modelled"].as_f64().unwrap());
        assert_eq!(Vec::from_iter(modelled), expected, "{counts}");
    }
}

#[test]
fn lanes_are_added_up_and_a_rate_is_for_its_period() {
    let rig = study();
    rig.write(
        "study/counts.csv",
        "link_id,lane,from,to,flow (veh/h)\nmain,1,07:00,07:15,400\nmain,2,07:00,07:15,800\n",
    );
    rig.ok("report study");
    assert_eq!(rig.page("study")["counts"]["counts"][0]["counted"], 300.0);
}

#[test]
fn all_the_counts_that_cannot_be_placed_are_named_at_once() {
    let rig = study();
    rig.write(
        "study/counts.csv",
        "link_id,to_node_id,direction,class,count\nside,,,,1\nmain,3,,,1\nmain,,NB,,1\nmain,2,WB,,1\nmain,,,truck,1\n",
    );
    rig.start("report study")
        .exits_with(2)
        .says("counts.csv:2: no link has the id")
        .says("counts.csv:3: no link `main` runs from ? to 3")
        .says("counts.csv:4: cannot tell which way")
        .says("counts.csv:5: the direction `wb` is against")
        .says("counts.csv:6: class is `truck`");
}
