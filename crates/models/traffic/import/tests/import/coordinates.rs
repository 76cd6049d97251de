//! The unit of a map, as links without a length and the circles of incidents need it.

use crate::rig::{Files, Import};

/// Twenty links from west to east. The last has no length, and the trips use only the first.
fn row(config: &str, [x, y]: [f64; 2], step: f64, length: f64) -> Import {
    files(config, [x, y], step, length).import(&[])
}

fn files(config: &str, [x, y]: [f64; 2], step: f64, length: f64) -> Files {
    let nodes =
        String::from_iter((0..=20).map(|node| format!("{node},{},{y}\n", x + step * f64::from(node))));
    let links = String::from_iter((0..19).map(|node| format!("{node},{node},{},{length},25\n", node + 1)));
    Files::new("gmns")
        .with("config.csv", format!("long_length,short_length,speed,crs\n{config}\n"))
        .with("node.csv", format!("node_id,x_coord,y_coord\n{nodes}"))
        .with(
            "link.csv",
            format!("link_id,from_node_id,to_node_id,length,free_speed\n{links}last,19,20,,25\n"),
        )
        .with("demand.csv", "o_node_id,d_node_id,volume\n0,1,10\n")
}

fn measured_m(import: &Import) -> f64 {
    let links = import.text("links.csv");
    let last = links.lines().find(|line| line.contains(",last,")).unwrap();
    last.split(',').nth(4).unwrap().parse::<f64>().unwrap().round()
}

#[test]
fn degrees_are_known_under_any_geographic_system() {
    for crs in ["4326", "4283", "7844", "6318", "NAD83"] {
        let import = row(&format!("meter,meter,kph,{crs}"), [151.2, -33.87], 0.005, 462.0);
        assert_eq!(measured_m(&import), 462.0, "{crs}");
        let far_away =
            "[[incident]]\nx = 151.29\ny = -33.87\nradius = 50\nfrom = '07:00'\nto = '07:30'\ncapacity = 0";
        assert_eq!(import.run(far_away), import.run(""), "{crs}");
    }
}

#[test]
fn a_link_is_measured_in_the_unit_that_the_others_show() {
    let miles = 400.0 / 1609.344;
    for (config, step, length) in [
        ("mile,foot,mph,32619", 400.0, miles),
        ("kilometer,meter,kph,3735", 400.0 / 0.3048, 0.4),
        ("kilometer,meter,kph,3857", 800.0, 0.4),
    ] {
        assert_eq!(measured_m(&row(config, [322_000.0, 4_698_000.0], step, length)), 400.0, "{config}");
    }
}

#[test]
fn a_node_with_no_real_place_does_not_turn_degrees_into_metres() {
    for (crs, stray) in [("4283", "-9999,-9999"), ("7844", "-9999,-9999"), ("", "0,0")] {
        let files = files(&format!("meter,meter,kph,{crs}"), [151.2, -33.87], 0.005, 462.0);
        let import = files.edit("node.csv", "y_coord\n", &format!("y_coord\n99,{stray}\n")).import(&[]);
        let far_away =
            "[[incident]]\nx = 151.29\ny = -33.87\nradius = 50\nfrom = '07:00'\nto = '07:30'\ncapacity = 0";
        assert_eq!(import.run(far_away), import.run(""), "{crs}");
    }
}

#[test]
fn a_small_map_that_is_called_flat_is_not_in_degrees() {
    for crs in ["local", "Cartesian", "none"] {
        let import = row(&format!("kilometer,kilometer,kph,{crs}"), [0.0, 0.0], 0.25, 0.25);
        assert_eq!(measured_m(&import), 250.0, "{crs}");
    }
}

/// With a look at every node for every link, this would take many minutes.
#[test]
fn many_links_are_measured_in_degrees_in_good_time() {
    const NODES: u32 = 200_000;
    let nodes =
        String::from_iter((0..NODES).map(|node| format!("{node},13.25,{}\n", 40.0 + f64::from(node) / 2e4)));
    let links = String::from_iter((1..NODES).map(|node| format!("{node},{},{node}\n", node - 1)));
    let files = Files::new("gmns")
        .with("node.csv", format!("node_id,x_coord,y_coord\n{nodes}"))
        .with("link.csv", format!("link_id,from_node_id,to_node_id\n{links}"))
        .with("demand.csv", "o_node_id,d_node_id,volume\n0,nowhere,1\n");
    let (sender, read) = std::sync::mpsc::channel();
    // The trips are placed last, so their refusal shows that the links were read.
    std::thread::spawn(move || sender.send(files.try_import(&[]).err().unwrap().problem));
    assert!(read.recv_timeout(std::time::Duration::from_secs(90)).unwrap().contains("nowhere"));
}

#[test]
fn web_mercator_is_measured_at_its_latitude() {
    // At 60 degrees north its unit is half a metre.
    let files = files("mile,foot,mph,3857", [1e6, 8_399_738.0], 800.0, 1.0);
    let links = String::from_utf8_lossy(files.contents("link.csv")).replace(",1,25", ",,25");
    assert_eq!(measured_m(&files.with("link.csv", links).import(&[])), 400.0);
}

#[test]
fn feet_are_believed_on_a_map_in_utm_whose_numbers_are_too_large_for_metres() {
    let import = row("foot,foot,mph,26917", [1_600_000.0, 14_800_000.0], 400.0, 400.0);
    assert!(!import.has_note("lengths are"), "{}", import.summary);
}

#[test]
fn a_stated_unit_that_a_real_map_contradicts_is_not_believed_in_silence() {
    let utm = [322_000.0, 4_698_000.0];
    assert!(row("foot,foot,mph,32618", utm, 400.0, 400.0).has_note("guess: lengths are read as metres"));
    for import in [
        row("meter,meter,kph,32618", utm, 400.0, 40.0),
        row("kilometer,meter,kph,3857", [1e6, 8_399_738.0], 800.0, 0.25),
        crate::gmns::town().edit("config.csv", "kilometer", "mile").import(&[]),
    ] {
        assert!(import.has_note("do not then match the coordinates"), "{}", import.summary);
    }
}
