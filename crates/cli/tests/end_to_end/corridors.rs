//! A project names its links by a street and two ends.

use std::collections::BTreeSet;

use crate::rig::Rig;

/// A divided road runs east through `e0` to `e5`, and west through `w5` to `w0`, 30 m to its north. Its last links have
/// another name. Cross Street joins the two at 1, and Far Lane at 0 and 5. Low Road is two-way, from `e2` to `s0` and `s1`.
fn avenue() -> Rig {
    let rig = Rig::new();
    std::fs::create_dir(rig.path("files")).unwrap();
    let nodes = (0..6).map(|at| format!("e{at},{0},0\nw{at},{0},30\n", 1000 * at));
    rig.write(
        "files/node.csv",
        &format!("node_id,x_coord,y_coord\ns0,2000,-900\ns1,2000,-1800\n{}", String::from_iter(nodes)),
    );
    let carriageways = (0..5).map(|at| {
        let (next, name) = (at + 1, if at < 4 { "Main Avenue" } else { "Route 9" });
        format!("east{at},{name},e{at},e{next},true,1000\nwest{at},{name},w{next},w{at},true,1000\n")
    });
    let others = "x0,Far Lane,e0,w0,false,30\nx1,Cross Street,e1,w1,false,30\nx5,Far Lane,e5,w5,false,30\n\
                  low0,Low Road,e2,s0,false,900\nlow1,Low Road,s0,s1,true,900\n";
    let heading = "link_id,name,from_node_id,to_node_id,directed,length\n";
    rig.write("files/link.csv", &format!("{heading}{}{others}", String::from_iter(carriageways)));
    rig.write("files/demand.csv", "origin,destination,trips\ne0,e5,10\n");
    rig.import("--period 07:00-08:00 --length-unit metres");
    rig
}

const ASSIGN: &str =
    "assign roads/scenario.toml --project project.toml --iterations 1 --sequential --no-report --out";

#[test]
fn a_corridor_has_the_links_of_both_directions_between_its_ends() {
    let rig = avenue();
    for (out, (keys, expected)) in [
        ("street = 'main avenue'\nends = ['e1', 'e3']", "east1 east2 west1 west2"),
        ("street = 'Main Avenue'\nends = ['w3', 'Cross Street']", "east1 east2 west1 west2"),
        ("street = 'Main Avenue'\nends = ['e3', 'e1']\none_way = true", "west1 west2"),
        ("street = ['Main Avenue', 'Route 9']\nends = ['e3', 'w5']", "east3 east4 west3 west4"),
        ("street = 'Low Road'\nends = ['Main Avenue', 's0']", "low0 low0"),
    ]
    .into_iter()
    .enumerate()
    {
        rig.write("project.toml", &format!("[[widen]]\n{keys}\n"));
        rig.ok(&format!("{ASSIGN} {out}"));
        let before = BTreeSet::from_iter(
            rig.rows("roads/links.csv").into_iter().map(|row| [row[0].clone(), row[7].clone()]),
        );
        let widened = rig.rows(&format!("{out}/final/links.csv")).into_iter();
        let widened = widened.filter(|row| !before.contains(&[row[0].clone(), row[7].clone()]));
        let mut ids = Vec::from_iter(widened.map(|row| row[1].clone()));
        ids.sort();
        assert_eq!(ids.join(" "), expected, "{keys}");
    }
}

#[test]
fn a_corridor_that_is_in_doubt_is_refused() {
    let rig = avenue();
    for (keys, says) in [
        ("street = 'Main Av'\nends = ['e1', 'e3']", "there are \"Main Avenue\""),
        ("street = 'Main Avenue'\nends = ['e1']", "expected two ends"),
        ("street = 'Main Avenue'\nends = ['e1', 'e9']", "no node or street is called \"e9\""),
        ("street = 'Main Avenue'\nends = ['e1', 'e5']", "the node \"e5\" is not on"),
        ("street = 'Main Avenue'\nends = ['e1', 'Cross Street']", "both ends are the same place"),
        ("street = ['Main Avenue', 'Route 9']\nends = ['e1', 'Far Lane']", "in several places"),
        ("street = 'Low Road'\nends = ['e2', 's1']", "set one_way = true"),
        ("street = 'Low Road'\nends = ['s1', 'e2']\none_way = true", "there is no way along"),
        ("street = 'Low Road'\nlinks = ['low0']", "expected only one of links and street"),
        ("links = ['low0']\nends = ['e2', 's0']", "expected a `street` beside it"),
    ] {
        rig.write("project.toml", &format!("[[widen]]\n{keys}\n"));
        rig.refuses(&format!("{ASSIGN} out"), says);
    }
}

/// Main Street runs from `A` to `F`, but its 400 m before `E` have another name. Pass Road ends in 1.5 km of bends, whose ends
/// are 300 m apart. High Road is divided, and its way back leaves `Q` by 300 m with another name.
#[test]
fn a_corridor_never_stops_short_in_silence() {
    let rig = Rig::new();
    std::fs::create_dir(rig.path("files")).unwrap();
    let nodes = "A,0,0\nD,3000,0\nE,3400,0\nF,4400,0\nI,0,3000\nJ,2000,3000\nK,2000,3300\nP,0,-900\nQ,3000,-900\nR,2700,-880\n";
    rig.write("files/node.csv", &format!("node_id,x_coord,y_coord\n{nodes}"));
    let links = "ad,A,D,false,3000,Main Street\nde,D,E,false,400,Bridge\nef,E,F,false,1000,Main Street\n\
                 ij,I,J,false,2000,Pass Road\njk,J,K,false,1500,Pass Road\n\
                 pq,P,Q,true,3000,High Road\nqr,Q,R,true,300,Bridge\nrp,R,P,true,2700,High Road\n";
    rig.write("files/link.csv", &format!("link_id,from_node_id,to_node_id,directed,length,name\n{links}"));
    rig.write("files/demand.csv", "origin,destination,trips\nI,K,100\nK,J,70\n");
    rig.import("--period 07:00-08:00 --length-unit metres --vot 20");

    rig.write("project.toml", "[[widen]]\nstreet = 'Main Street'\nends = ['A', 'E']\n");
    rig.refuses(&format!("{ASSIGN} bridge"), "give `street` a list of its names");
    rig.write("project.toml", "[[widen]]\nstreet = 'High Road'\nends = ['P', 'Q']\n");
    rig.start(&format!("{ASSIGN} high"))
        .exits_with(0)
        .says("has the node \"R\" for an end, 301 m from \"Q\"");
    // The price is from end to end, and the bends are three sevenths of the way.
    rig.write("project.toml", "[[toll]]\nstreet = 'Pass Road'\nends = ['I', 'K']\nprice = 2\n");
    rig.ok(&format!("{ASSIGN} pass"));
    let cents =
        rig.json("pass/study.json")["history"][0]["loading"]["totals"]["toll_cents"].as_f64().unwrap();
    assert!((cents - 200.0 * (100.0 + 70.0 * 3.0 / 7.0)).abs() < 100.0, "{cents}");
}

fn cents_paid(rig: &Rig, project: &str, out: &str) -> u64 {
    rig.write("project.toml", project);
    rig.ok(&format!("{ASSIGN} {out}"));
    rig.json(&format!("{out}/final/summary.json"))["model"]["toll_cents"].as_u64().unwrap()
}

#[test]
fn a_corridor_has_the_reserved_lanes_of_its_roads() {
    let rig = Rig::new();
    std::fs::create_dir(rig.path("files")).unwrap();
    rig.write("files/node.csv", "node_id,x_coord,y_coord\n1,0,0\n2,1000,0\n");
    rig.write(
        "files/link.csv",
        "link_id,name,from_node_id,to_node_id,directed,length,lanes\nmain,Bay Freeway,1,2,true,1000,2\n",
    );
    rig.write("files/lane.csv", "lane_id,link_id,lane_num,allowed_uses\n1,main,1,hov2\n2,main,2,all\n");
    rig.write("files/demand.csv", "origin,destination,sov,hov2\n1,2,5,5\n");
    rig.import("--period 07:00-08:00 --length-unit metres");
    let corridor = "[[toll]]\nstreet = 'Bay Freeway'\nends = [1, 2]\none_way = true\nprice = 2";
    assert_eq!(cents_paid(&rig, corridor, "street"), 10 * 200);
}

#[test]
fn a_node_with_no_coordinates_is_on_its_neighbours_side_of_a_cordon() {
    let rig = Rig::new();
    std::fs::create_dir(rig.path("files")).unwrap();
    rig.write("files/node.csv", "node_id,x_coord,y_coord\nhome,,\na,0,0\nb,1000,0\nc,3000,0\nfar,,\n");
    let links =
        "h,home,a,false,100\nab,a,b,false,1000\nbc,b,c,false,2000\nf,far,c,false,100\nfb,far,b,false,2000\n";
    rig.write("files/link.csv", &format!("link_id,from_node_id,to_node_id,directed,length\n{links}"));
    rig.write("files/demand.csv", "origin,destination,depart\nhome,b,07:00\nc,home,07:10\n");
    rig.import("--length-unit metres");
    let cordon = |east, more| {
        format!("[[toll]]\ncordon = [[-9, -9], [{east}, -9], [{east}, 9], [-9, 9]{more}]\nprice = 2")
    };
    assert_eq!(cents_paid(&rig, &cordon(500, ""), "west"), 200);
    rig.write("project.toml", &cordon(2000, ""));
    rig.refuses(&format!("{ASSIGN} both"), "\"far\" has no coordinates");
    assert_eq!(cents_paid(&rig, &cordon(2000, ", 'far'"), "named"), 200);
}
