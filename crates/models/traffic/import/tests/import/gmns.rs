use tidewarp_import::Reason;

use crate::rig::{Files, at};

/// From A to D, the bridge takes 200 s and the ring road 300 s. Nothing leads to E.
pub fn town() -> Files {
    Files::new("gmns")
        .with("config.csv", "dataset_name,short_length,long_length,speed,crs\ntown,meter,kilometer,kph,25832\n")
        .with("node.csv", "node_id,x_coord,y_coord\nA,0,0\nB,1000,0\nC,1000,1000\nD,2000,0\nE,3000,0\n")
        .with(
            "link.csv",
            "link_id,from_node_id,to_node_id,directed,length,free_speed,capacity,lanes,allowed_uses,geometry\n\
             west,A,B,true,1,36,1800,1,,\n\
             bridge,B,D,true,1,36,1800,1,auto,\n\
             ring1,A,C,true,1.5,36,1800,1,\"bike, auto\",\"LINESTRING (0 0, 200 800, 1000 1000)\"\n\
             ring2,C,D,true,1.5,36,1800,1,,\n",
        )
        .with("demand.csv", "o_zone_id,d_zone_id,volume\nA,D,1\n")
}

pub fn town_with_demand(rows: &str) -> Files {
    town().edit("demand.csv", "A,D,1\n", rows)
}

#[test]
fn a_trip_takes_the_fastest_route_in_the_time_that_the_files_imply() {
    let trips = town().import(&[]).run("");
    let trip = &trips[0];
    assert_eq!((&*trip.origin, &*trip.destination, &*trip.route), ("A", "D", "west bridge"));
    assert_eq!((trip.arrive - trip.depart, trip.distance_m, trip.finished), (200_000, 2000, true));
}

#[test]
fn ids_coordinates_and_shapes_are_kept() {
    let import = town().import(&[]);
    let labels = import.labels();
    assert_eq!(labels.crs.as_deref(), Some("EPSG:25832"));
    let shape = |id| labels.links.iter().find(|link| link.id == id).unwrap().shape.clone();
    assert_eq!(shape("ring1"), [[0.0, 0.0], [200.0, 800.0], [1000.0, 1000.0]]);
    assert_eq!(shape("bridge"), [[1000.0, 0.0], [2000.0, 0.0]]);
    assert!(import.text("intersections.csv").contains(",C,1000.0,1000.0\n"));
    assert!(import.text("links.csv").contains(",ring2,C,D,1500.0,150000,1800.0,1.0,,false\n"));
}

#[test]
fn a_shape_from_the_geometry_table_is_turned_by_its_flag() {
    let files = town()
        .with("link.csv", "link_id,from_node_id,to_node_id,length,geometry_id,dir_flag\nx,A,D,2,7,-1\n")
        .with("geometry.csv", "geometry_id,geometry\n7,\"LINESTRING Z (2000 0 5,900 -50 5,0 0 5)\"\n");
    assert_eq!(files.import(&[]).labels().links[0].shape, [[0.0, 0.0], [900.0, -50.0], [2000.0, 0.0]]);
}

#[test]
fn lengths_that_are_absurd_in_the_declared_unit_are_read_in_the_short_one() {
    let files = town()
        .edit("config.csv", "meter,kilometer,kph", "foot,mile,mph")
        .with("link.csv", "link_id,from_node_id,to_node_id,length,free_speed\nx,A,D,5280,60\n");
    let import = files.import(&[]);
    let trip = &import.run("")[0];
    assert_eq!((trip.arrive - trip.depart, trip.distance_m), (60_000, 1609));
    assert!(import.has_note("read as feet"));
    assert_eq!(files.import(&["--length-unit", "m"]).run("")[0].distance_m, 5280);
}

#[test]
fn missing_values_get_defaults_and_notes() {
    let files = town()
        .without("config.csv")
        .with("node.csv", "node_id,x_coord,y_coord\nA,10.005,60\nD,10.025,60\n")
        .with("link.csv", "link_id,from_node_id,to_node_id\nx,A,D\n");
    let import = files.import(&[]);
    let trip = &import.run("")[0];
    // At 60 degrees north, 0.02 degrees of longitude are 1112 m.
    assert_eq!((trip.distance_m, (trip.arrive - trip.depart) / 1000), (1112, 80));
    assert_eq!(import.labels().crs.as_deref(), Some("EPSG:4326"));
    assert!(
        ["a length", "a speed", "a capacity", "a count of lanes"].iter().all(|what| import.has_note(what))
    );
}

#[test]
fn capacity_is_for_each_lane() {
    let files = town_with_demand("A,D,101\n").edit("link.csv", "A,B,true,1,36,1800,1", "A,B,true,1,36,180,2");
    let trips = files.import(&["--period", "07:00-07:01", "--rounds", "1"]).run("");
    assert_eq!(trips[100].arrive - trips[0].arrive, 100 * 10_000);
}

#[test]
fn an_undirected_link_runs_both_ways() {
    let files = town_with_demand("B,A,1\nA,B,1\n").edit("link.csv", "A,B,true", "A,B,false");
    assert_eq!(files.import(&[]).routes(), ["west", "west"]);
}

#[test]
fn links_that_cars_cannot_use_are_left_out() {
    for (old, new) in
        [("1800,1,auto", "1800,1,walk"), ("1800,1,auto", "0,1,auto"), ("1800,1,auto", "1800,0,auto")]
    {
        let import = town().edit("link.csv", old, new).import(&[]);
        assert_eq!(import.routes(), ["ring1 ring2"]);
        assert!(import.has_note("link.csv:3"));
    }
}

#[test]
fn repeated_rows_count_once_and_the_faster_of_parallel_links_is_used() {
    let more =
        "west,A,B,true,1,36,1800,1,,\nfast,A,B,true,1,72,1800,1,,\nloop,B,B,true,1,36,1800,1,,\nbridge,";
    let import = town().edit("link.csv", "bridge,", more).import(&[]);
    assert_eq!((import.summary.links, import.routes()), (6, vec!["fast bridge".to_owned()]));
    assert!(import.has_note("repeat the id"));
}

#[test]
fn trips_that_cannot_be_simulated_are_counted_and_listed() {
    let import = town_with_demand("A,E,3\nA,D,2\nD,A,4\nB,B,5\n").import(&["--accept", "routes"]);
    assert_eq!(import.summary.trips, 2);
    assert_eq!(import.summary.skipped, [(Reason::NoRoute, 7), (Reason::SamePlace, 5)].into());
    assert_eq!(import.skipped(), ["same_place,B,B,5,,", "no_route,A,E,3,,", "no_route,D,A,4,,"]);
}

#[test]
fn fractional_trips_add_up() {
    let files = town_with_demand(&"A,D,0.3\n".repeat(100));
    assert_eq!(files.import(&[]).summary.trips, 30);
    assert_eq!(files.import(&["--demand-scale", "2.5"]).summary.trips, 75);
}

#[test]
fn departures_spread_evenly_over_the_period() {
    let trips = town_with_demand("A,D,120\n").import(&["--period", "16:00-18:00"]).run("");
    let minutes: Vec<u64> = trips.iter().map(|trip| (trip.depart - at("16:00")) / 60_000).collect();
    assert_eq!(minutes, Vec::from_iter(0..120));
}

#[test]
fn routes_do_not_cut_through_a_centroid() {
    let typed = "node_id,node_type\nA,\nB,centroid\nC,\nD,\n";
    assert_eq!(
        town_with_demand("A,D,1\nA,B,1\n").with("node.csv", typed).import(&[]).routes(),
        ["ring1 ring2", "west"]
    );

    // Here only the pattern of the facility types shows that 1, 2 and 3 are centroids.
    let links = "link_id,from_node_id,to_node_id,directed,length,facility_type\n\
                 a,1,11,0,0.1,stub\nb,2,11,0,0.1,stub\nc,2,12,0,0.1,stub\nd,3,12,0,0.1,stub\nroad,11,12,0,5,street\n";
    let files = town_with_demand("1,3,1\n2,3,0\n")
        .with("node.csv", "node_id\n1\n2\n3\n11\n12\n")
        .with("link.csv", links);
    assert_eq!(files.import(&[]).routes(), ["a road d"]);
}

#[test]
fn zones_are_matched_to_the_column_that_fits() {
    let links = "link_id,from_node_id,to_node_id,directed,length\na,1,2,0,1\nb,2,3,0,1\nc,3,4,0,1\n";
    let files = |nodes: &str| town_with_demand("1,2,2\n").with("link.csv", links).with("node.csv", nodes);
    let marked = files("node_id,zone_id\n1,\n2,1.0\n3,1.0\n4,2.0\n");
    assert_eq!(marked.import(&[]).routes(), ["b c", "c"]);
    assert_eq!(marked.import(&["--zones", "node-id"]).routes(), ["a", "a"]);
    assert_eq!(files("node_id,zone_id\n1,1\n2,2\n3,1\n4,2\n").import(&[]).routes(), ["a", "a"]);
}

#[test]
fn files_from_spreadsheets_are_read() {
    let files = town()
        .with("demand.csv", "\u{feff}Origin;Destination;Trips\r\nA;D;1\r\n;;\r\n")
        .with("link.csv", "link_id,from_node_id,to_node_id,length\nStraße, A , D ,1\n");
    assert_eq!(files.gzipped().import(&[]).routes(), ["Straße"]);
}

#[test]
fn a_hub_with_hundreds_of_exits_sends_each_trip_down_its_own() {
    let each = |row: fn(u32) -> String| (1..=700).map(row).collect::<String>();
    let links = each(|spoke| format!("{spoke},0,{spoke},false,0.1\n"));
    let files = town_with_demand(&each(|spoke| format!("{spoke},{},1\n", 701 - spoke)))
        .with("node.csv", format!("node_id\n0\n{}", each(|spoke| format!("{spoke}\n"))))
        .with("link.csv", format!("link_id,from_node_id,to_node_id,directed,length\n{links}"));
    let trips = files.import(&[]).run("");
    assert_eq!(trips.len(), 700);
    assert!(trips.iter().all(|trip| trip.route == format!("{} {}", trip.origin, trip.destination)));
}

#[test]
fn directed_may_be_left_blank_in_the_usual_ways() {
    let expected = town_with_demand("A,B,1\n").import(&[]).summary.links;
    for blank in ["NaN", "None", "N/A", "<NA>"] {
        let files = town_with_demand("A,B,1\n").edit("link.csv", "A,B,true", &format!("A,B,{blank}"));
        assert_eq!(files.import(&[]).summary.links, expected, "{blank}");
    }
}

#[test]
fn a_link_runs_both_ways_however_its_file_says_no() {
    for no in ["FALSE", "f", "no", "0.0"] {
        let files = town_with_demand("B,A,1\n").edit("link.csv", "A,B,true", &format!("A,B,{no}"));
        assert_eq!(files.import(&[]).routes(), ["west"], "{no}");
    }
}
