//! Projects on a road that has a lane for car pools.

use crate::fork::fork;
use crate::rig::Rig;

/// In an hour 2,700 lone drivers come for one general lane of 1,800. The queue grows to 900, and costs 675 hours.
fn studied() -> Rig {
    let rig = fork(2000, 0);
    let heading = "link_id,from_node_id,to_node_id,length,lanes,free_speed,capacity";
    let links = "in,1,2,2000,4\nmain,2,3,2000,2\nout,3,4,1000,4\n".replace('\n', ",60,1800\n");
    rig.write("files/link.csv", &format!("{heading}\n{links}"));
    rig.write("files/lane.csv", "link_id,lane_num,allowed_uses\nmain,1,hov2\nmain,2,all\n");
    rig.write("files/demand.csv", "o_node_id,d_node_id,volume,class\n1,4,2700,sov\n1,4,10,hov2\n");
    rig.import("");
    rig.assign("", "study");
    rig
}

#[test]
fn widening_a_road_adds_a_general_lane_unless_the_reserved_ones_are_named() {
    for (name, hours) in [("main", 675.0), ("main general", 675.0), ("main reserved", 0.0)] {
        let saved = studied().saving(&format!("cost = 2e6\n[[widen]]\nlinks = ['{name}']"), 2);
        assert!((saved - hours).abs() < 20.0, "{name}: {saved}");
    }
}

#[test]
fn a_signal_that_states_the_roads_lanes_leaves_the_reserved_one_reserved() {
    let saving = |lanes| {
        let greens = format!("[{{ from = ['main'], start = 0, length = 60{lanes} }}]");
        studied().saving(&format!("[[signal]]\nnode = 3\ncycle = 90\ngreens = {greens}"), 2)
    };
    assert_eq!(saving(", lanes = 2"), saving(""));
}

#[test]
fn a_count_of_lanes_must_say_which_it_is_for() {
    let rig = studied();
    rig.write("project.toml", "[[change]]\nlinks = ['main']\nlanes = 3");
    rig.start("compare study --project project.toml --sequential --out out")
        .exits_with(2)
        .says("\"main general\" or \"main reserved\"");
}
