use crate::rig::Files;

/// Zones 1 to 3 hang on connectors that take no time. The way through zone 2 would be the fastest.
pub fn corridor() -> Files {
    Files::new("tntp")
        .with(
            "Corridor_net.tntp",
            "<NUMBER OF ZONES> 3\n<FIRST THRU NODE> 4\t\t\n<NUMBER OF LINKS> 6\n<END OF METADATA>\n\n\
             ~ tail head capacity length (miles) time b power speed toll type ;\n\
             \t1\t4\t49500\t0.5\t0\t0.15\t4\t0\t0\t3\t;\n\
             4 2 49500 0.5 0 0.15 4 0 0 3;\n\
             2 5 49500 0.5 0 0.15 4 0 0 3;\n\
             5 3 49500 0.5 0 0.15 4 0 0 3;\n\
             4  5 1000 4 5 0.15 4 0 0 1 ;\n\
             4  5 1000 4 6 0.15 4 0 0 1 ;\n",
        )
        .with(
            "Corridor_trips.tntp",
            "<NUMBER OF ZONES> 3\n<TOTAL OD FLOW> 1\n<END OF METADATA>\n~ a comment\n\nOrigin \t1 \n 1 : 0.0;  3 :  1.0;\n",
        )
        .with("Corridor_node.tntp", "node X Y ;\n1 0 0 ;\n2 200 100 ;\n3 400 0 ;\n4 100 0 ;\n5 300 0 ;\n")
}

#[test]
fn routes_avoid_zones_and_connectors_take_the_least_time() {
    let trip = &corridor().gzipped().import(&[]).run("")[0];
    assert_eq!((&*trip.route, trip.arrive - trip.depart, trip.distance_m), ("1-4 4-5 5-3", 300_200, 8047));
}

#[test]
fn routes_may_pass_through_zones_from_the_first_through_node_on() {
    let files = corridor().edit("Corridor_net.tntp", "NODE> 4", "NODE> 1");
    assert_eq!(files.import(&[]).routes(), ["1-4 4-2 2-5 5-3"]);
}

#[test]
fn an_unstated_unit_of_length_follows_from_the_speeds() {
    let files = corridor().edit("Corridor_net.tntp", " (miles)", "");
    assert_eq!(files.import(&[]).run("")[0].distance_m, 8047);
    assert_eq!(files.import(&["--time-unit", "40"]).run("")[0].distance_m, 5000);
}

#[test]
fn later_rounds_share_the_trips_as_an_equilibrium_would() {
    let files = corridor().edit("Corridor_trips.tntp", "1.0;", "2000;");
    let on_slower = |rounds| {
        files.import(&["--rounds", rounds]).routes().iter().filter(|route| route.contains("4-5-2")).count()
    };
    assert_eq!(on_slower("1"), 0);
    // 5 (1 + 0.15 (x / 1000)^4) = 6 (1 + 0.15 ((2000 - x) / 1000)^4) at x = 1173.
    assert!(on_slower("50").abs_diff(2000 - 1173) < 50, "{}", on_slower("50"));
    assert!(files.import(&[]).has_note("declares 1 trips"));
}

#[test]
fn coordinates_may_come_from_geojson() {
    let point =
        r#"{"properties": {"id": 4}, "geometry": {"type": "Point", "coordinates": [-117.875, 33.75]}}"#;
    let files = corridor()
        .without("Corridor_node.tntp")
        .with("nodes.geojson", format!(r#"{{"features": [{point}]}}"#));
    let import = files.import(&[]);
    assert!(import.text("intersections.csv").contains(",4,-117.875,33.75\n"));
    assert!(import.text("intersections.csv").contains(",5,,\n"));
}

/// One link of five lanes, with a column of its own before that of the lanes.
fn motorway(capacity_heading: &str, capacity: u32) -> Files {
    let heading = format!(
        "from\tto\t{capacity_heading}\tlength (km)\ttime (min)\tb\tpower\tfree speed\tjam speed\tlanes"
    );
    Files::new("tntp")
        .with("coast_network_2020.tntp", format!("~ {heading}\n1 2 {capacity} 2 1 0.15 4 120 80 5 ;\n"))
        .with("coast_trips.tntp", "Origin 1\n2 : 1;\n")
}

fn with_usual_heading(files: Files) -> Files {
    files.edit(
        "coast_network_2020.tntp",
        "\n1 2",
        "\n~ tail head capacity length time b power speed toll type\n1 2",
    )
}

#[test]
fn a_column_of_lanes_is_read_and_multiplies_a_lanes_capacity() {
    for (files, arguments, expected, is_guess) in [
        (motorway("capacity (per lane)", 1800), &[][..], ",9000.0,5.0,", false),
        (motorway("capacity", 1800), &[], ",9000.0,5.0,", true),
        (motorway("capacity (per lane)", 8000), &[], ",8000.0,5.0,", true),
        (with_usual_heading(motorway("capacity (per lane)", 1800)), &[], ",9000.0,5.0,", false),
        (motorway("capacity", 8000), &[], ",8000.0,5.0,", true),
        (motorway("capacity (per lane)", 1800), &["--capacity-per", "link"], ",1800.0,5.0,", false),
    ] {
        let import = files.import(arguments);
        assert!(import.text("links.csv").contains(expected), "{}", import.text("links.csv"));
        assert_eq!(import.has_note("--capacity-per"), is_guess);
        assert!(import.has_note("`jam speed`") && !import.has_note("toll"), "{}", import.summary);
    }
}

#[test]
fn columns_in_another_order_are_refused() {
    let files = corridor().edit("Corridor_net.tntp", "capacity length (miles)", "length (miles) capacity");
    assert!(files.try_import(&[]).err().unwrap().problem.contains("`capacity` as column 4"));
    let files = corridor().edit("Corridor_net.tntp", "b power", "lanes power");
    assert!(files.try_import(&[]).err().unwrap().problem.contains("column of lanes"));
}

#[test]
fn capacities_in_another_unit_give_the_same_roads_once_they_are_scaled() {
    let links = |times: f64| {
        let row = |(tail, capacity): (u32, f64)| {
            format!("{tail} {} {} 2.5 2 0.15 4 0 0 1 ;\n", tail + 1, times * capacity)
        };
        let rows = String::from_iter([(1, 5400.0), (2, 1800.0), (3, 2700.0)].map(row));
        let files = Files::new("tntp").with("a_net.tntp", rows).with("a_trips.tntp", "Origin 1\n4 : 3;\n");
        files.import(&["--capacity-scale", &(1.0 / times).to_string()]).text("links.csv")
    };
    assert_eq!([links(10.0), links(0.25)], [links(1.0), links(1.0)]);
}

#[test]
fn a_network_among_others_gets_its_own_nodes_and_trips() {
    let net = corridor().contents("Corridor_net.tntp").to_vec();
    let files = corridor()
        .with("Avenue_net.tntp", net)
        .with("Avenue_node.tntp", "1 7 7\n")
        .with("Avenue_trips.tntp", "Origin 1\n3 : 9;\n");
    let import = files.import(&["--network", "Corridor_net.tntp"]);
    assert!(import.summary.trips == 1 && import.text("intersections.csv").contains(",2,200"));
    assert!(import.has_note("Avenue_node.tntp"));
    let import = files.without("Corridor_node.tntp").import(&["--network", "Corridor_net.tntp"]);
    assert!(import.has_note("guess: the nodes are taken to lie where Avenue_node.tntp says"));
}

#[test]
fn a_toll_is_in_the_unit_of_its_heading() {
    let files = |unit: &str, toll: u32| {
        let heading = format!("~\ttail\thead\tcapacity\tlength\ttime\tb\tpower\tspeed\ttoll ({unit})\t;");
        Files::new("tntp")
            .with(
                "a_net.tntp",
                format!(
                    "<NUMBER OF ZONES> 2\n<END OF METADATA>\n{heading}\n1 2 1800 1 1 0.15 4 0 {toll} ;\n"
                ),
            )
            .with("a_trips.tntp", "<END OF METADATA>\nOrigin 1\n2 : 1;\n")
    };
    assert_eq!(files("cents", 5).import(&[]).tolls("07:00"), [0.05]);
    assert_eq!(files("$", 12).import(&[]).tolls("07:00"), [12.0]);
    assert!(files("cents/mile", 5).refusal(&[]).contains("by distance"));
}

#[test]
fn a_column_of_tolls_is_not_taken_for_speeds() {
    let net = "<NUMBER OF ZONES> 2\n<NUMBER OF NODES> 2\n<FIRST THRU NODE> 1\n<NUMBER OF LINKS> 1\n<END OF METADATA>\n\
               ~ init_node term_node capacity length free_flow_time b power toll link_type ;\n1 2 1800 1 1 0.15 4 250 1 ;\n";
    let trips = "<NUMBER OF ZONES> 2\n<END OF METADATA>\nOrigin 1\n2 : 5;\n";
    let said = Files::new("tntp").with("a_net.tntp", net).with("a_trips.tntp", trips).refusal(&[]);
    assert!(said.contains("the column of tolls is among the first eight"), "{said}");
}
