//! The unit of a map, as links without a length and the circles of incidents need it.

use crate::rig::{Files, Import};

/// Twenty links from west to east. The last has no length, and the trips use only the first.
fn row(config: &str, [x, y]: [f64; 2], step: f64, length: f64) -> Import {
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
        .import(&[])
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
