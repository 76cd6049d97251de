//! Tiles are neighbourhoods, whatever the order of the input and whether or not it has coordinates.

use std::fmt::Write;

use tidewarp_model::hash::mix;

use crate::rig::Files;

/// A square grid of two-way streets, listed in a random order, with trips between opposite sides.
pub fn grid(side: u64, has_coordinates: impl Fn(u64) -> bool) -> Files {
    let mut order: Vec<u64> = (0..side * side).collect();
    order.sort_by_key(|&node| mix(node));
    let mut nodes = String::from("node_id,x_coord,y_coord\n");
    let mut links = String::from("link_id,from_node_id,to_node_id,directed,length\n");
    for node in order {
        let (x, y) = (node % side, node / side);
        let position = if has_coordinates(node) { format!("{x}00,{y}00") } else { ",".into() };
        writeln!(nodes, "{node},{position}").unwrap();
        for (exists, next) in [(x + 1 < side, node + 1), (y + 1 < side, node + side)] {
            if exists {
                writeln!(links, "{node}+{next},{node},{next},false,0.1").unwrap();
            }
        }
    }
    let demand: String = (0..side).map(|node| format!("{node},{},500\n", side * side - 1 - node)).collect();
    let demand = format!("o_zone_id,d_zone_id,volume\n{demand}");
    Files::new("gmns").with("node.csv", nodes).with("link.csv", links).with("demand.csv", demand)
}

/// The share of links that join two different tiles of 64 intersections.
fn share_cut(files: Files) -> f64 {
    let links = files.import(&["--rounds", "1", "--accept", "demand"]).labels().links;
    links.iter().filter(|link| link.from / 64 != link.to / 64).count() as f64 / links.len() as f64
}

#[test]
fn few_links_leave_their_tile() {
    // Perfect 8 by 8 tiles cut 11% of the links, rows of the grid 50%, and the order of the file 98%.
    let [all, most, none] = [0, 1, 5].map(|missing| share_cut(grid(64, |node| mix(!node) % 5 >= missing)));
    assert!(all < 0.12 && most < 0.15 && none < 0.2, "{all} {most} {none}");
}
