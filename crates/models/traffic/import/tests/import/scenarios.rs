//! What a user can do with an imported scenario: closures, samples and links taken out.

use crate::gmns::{town, town_with_demand};
use crate::rig::at;

fn incident(extent: &str, capacity: f64) -> String {
    format!("[[incident]]\n{extent}\nfrom = '07:00'\nto = '07:30'\ncapacity = {capacity}\n")
}

#[test]
fn a_closed_link_holds_its_traffic_until_it_opens() {
    let import = town_with_demand("A,D,1\nC,D,1\n").import(&["--period", "07:00-07:01"]);
    for extent in ["links = ['bridge']", "x = 1400\ny = -30\nradius = 31"] {
        let trips = import.run(&incident(extent, 0.0));
        let from = |origin| trips.iter().find(|trip| trip.origin == origin).unwrap();
        assert_eq!(from("A").arrive, at("07:30") + 100_000);
        assert_eq!(from("C").arrive, from("C").depart + 150_000);
    }
}

#[test]
fn a_narrowed_link_passes_fewer_vehicles() {
    let import = town_with_demand("A,D,61\n").import(&["--period", "07:00-07:01", "--rounds", "1"]);
    let trips = import.run(&incident("links = ['west']", 0.25));
    assert_eq!(trips[60].arrive - trips[0].arrive, 60 * 8000);
}

#[test]
fn an_incident_must_name_links_that_exist() {
    let import = town().import(&[]);
    let line = import.text("scenario.toml").lines().count() + 2;
    let error = import.model(&incident("links = ['bridge', 17]", 0.0)).err().unwrap().0;
    assert!(error.contains(&format!("scenario.toml:{line}")) && error.contains("\"17\""), "{error}");
    assert!(import.model(&incident("", 0.0)).err().unwrap().0.contains("a list of link ids"));
}

#[test]
fn a_circle_is_in_the_networks_own_coordinates_and_must_meet_a_link() {
    let error = town().import(&[]).model(&incident("x = 1400\ny = -30\nradius = 29", 0.0)).err().unwrap().0;
    assert!(error.contains("expected x from 0 to 3000, y from 0 to 1000"), "{error}");

    // The bridge runs along the parallel, 55.6 m south of this centre.
    let in_degrees = town()
        .edit("config.csv", "25832", "4326")
        .with("node.csv", "node_id,x_coord,y_coord\nA,10,60\nB,10.018,60\nC,10.018,60.009\nD,10.036,60\n")
        .edit("link.csv", "\"LINESTRING (0 0, 200 800, 1000 1000)\"", "")
        .import(&["--period", "07:00-07:01"]);
    let circle = |radius| incident(&format!("x = 10.025\ny = 60.0005\nradius = {radius}"), 0.0);
    assert_eq!(in_degrees.run(&circle(56))[0].arrive, at("07:30") + 100_000);
    assert!(in_degrees.model(&circle(55)).err().unwrap().0.contains("a radius in metres"));
}

#[test]
fn the_example_in_the_scenario_works_once_uncommented() {
    let import = town().import(&[]);
    let text = import.text("scenario.toml");
    let example = text[text.find("# [[incident]]").unwrap()..].replace("# ", "");
    assert!(!import.run(&example)[0].finished);
}

#[test]
fn a_link_taken_out_keeps_its_number_and_loses_its_traffic() {
    let (with, without) = (town().import(&[]), town().import(&["--without-link", "bridge"]));
    assert_eq!(without.routes(), ["ring1 ring2"]);
    assert_eq!(with.text("links.csv"), without.text("links.csv"));
}

#[test]
fn a_sample_of_a_table_meets_the_delay_of_the_whole() {
    let files = town_with_demand("A,D,3600\n");
    let mean_seconds = |sample| {
        let import = files.import(&["--rounds", "1", "--sample", sample]);
        assert!(import.has_note("up to 2.0 times"));
        let trips = import.run("");
        assert!(trips.iter().all(|trip| trip.finished));
        (
            trips.len(),
            trips.iter().map(|trip| trip.arrive - trip.depart).sum::<u64>() / trips.len() as u64 / 1000,
        )
    };
    // Twice the capacity for an hour delays the average trip by half an hour.
    for (sample, trips) in [("1", 3600), ("0.1", 360)] {
        let (count, seconds) = mean_seconds(sample);
        assert!(count == trips && seconds.abs_diff(200 + 1800) < 20, "{count} trips of {seconds} s");
    }
}

#[test]
fn an_incident_has_links_or_a_circle_and_never_both() {
    let import = town().import(&[]);
    for radius in ["500", "nan"] {
        let error =
            import.model(&incident(&format!("links = ['bridge']\nradius = {radius}"), 0.0)).err().unwrap().0;
        assert!(error.contains("radius") && error.contains("not both"), "{error}");
    }
}
