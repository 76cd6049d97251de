//! Tiles are neighbourhoods, whatever the order of the input and whether or not it has coordinates.

use std::fmt::Write;

use tidewarp_model::Model;
use tidewarp_model::hash::mix;
use tidewarp_traffic::{Link, Network};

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

/// The share of links that join two different runs of 64 intersections.
fn share_cut(files: Files) -> f64 {
    let links = files.import(&["--rounds", "1", "--accept", "demand"]).labels().links;
    links.iter().filter(|link| link.from / 64 != link.to / 64).count() as f64 / links.len() as f64
}

#[test]
fn close_intersections_have_close_numbers() {
    // Perfect 8 by 8 squares cut 11% of the links, rows of the grid 50%, and the order of the file 98%.
    let [all, most, none] = [0, 1, 5].map(|missing| share_cut(grid(64, |node| mix(!node) % 5 >= missing)));
    assert!(all < 0.12 && most < 0.15 && none < 0.2, "{all} {most} {none}");
}

#[test]
fn no_short_link_and_few_others_leave_their_tile() {
    let files = grid(64, |_| true);
    let text = String::from_utf8(files.contents("link.csv").into()).unwrap();
    let shorten = |(line, row): (&str, u64)| {
        if mix(row).is_multiple_of(10) { line.replace(",0.1", ",0.01") } else { line.into() }
    };
    let links: Vec<String> = text.lines().zip(0..).map(shorten).collect();
    let import =
        files.with("link.csv", links.join("\n")).import(&["--rounds", "1", "--accept", "demand,lengths"]);
    let model = import.model("").unwrap();
    let spec = model.spec();
    let crosses = |link: &Link| spec.tile_of(&model, link.from) != spec.tile_of(&model, link.to);
    let (short, long): (Vec<Link>, Vec<Link>) =
        model.network.all_links().partition(|link| link.free_flow_ms < 4000);
    assert!(short.len() > 1000 && !short.iter().any(crosses));
    // Perfect squares of 16 would cut a quarter of all links.
    let cut = long.into_iter().filter(crosses).count();
    assert!(cut * 3 < model.network.all_links().count(), "{cut}");

    let geometry = spec.geometry(&model);
    assert!(
        (200..400).contains(&geometry.tiles())
            && geometry.borders.iter().all(|border| border.least_delay >= 4000)
    );
    for (tile, &size) in (0..).zip(&geometry.sizes) {
        let lps = spec.lps_of(&model, tile);
        assert!(lps.len() == size as usize && lps.iter().all(|lp| spec.tile_of(&model, lp) == tile));
    }
}
