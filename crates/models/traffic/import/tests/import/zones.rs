//! Which nodes a table's zones stand for, and when its trips leave.

use tidewarp_import::ImportedTrips;

use crate::rig::{Files, Import, at};

/// Thirty nodes in a row. Zones 1, 2 and 3 are at the nodes 10, 20 and 30.
fn street() -> Files {
    let zone = |node: u32| if node.is_multiple_of(10) { (node / 10).to_string() } else { String::new() };
    let nodes = String::from_iter((1..=30).map(|node| format!("{node},{},0,{}\n", 500 * node, zone(node))));
    let links = String::from_iter((1..30).map(|node| format!("{node},{node},{},0.5,50,false\n", node + 1)));
    Files::new("gmns")
        .with("node.csv", format!("node_id,x_coord,y_coord,zone_id\n{nodes}"))
        .with("link.csv", format!("link_id,from_node_id,to_node_id,length,free_speed,directed\n{links}"))
}

fn by_zones(rows: &str) -> String {
    format!("o_zone_id,d_zone_id,volume\n{rows}\n")
}

fn ends(import: &Import) -> Vec<String> {
    let mut ends =
        Vec::from_iter(import.run("").iter().map(|trip| format!("{}-{}", trip.origin, trip.destination)));
    ends.sort();
    ends
}

#[test]
fn a_stray_zone_does_not_move_the_others_in_silence() {
    assert_eq!(ends(&street().with("demand.csv", by_zones("1,3,1\n4,4,0")).import(&[])), ["10-30"]);
    let said = street().with("demand.csv", by_zones("1,3,1\n4,1,1\n2,5,1")).refusal(&[]);
    assert!(
        said.contains(":3: no node has the zone_id `4`") && said.contains(":4: no node has the zone_id `5`")
    );
    assert!(said.contains("--zones"));
}

#[test]
fn a_file_of_zones_says_where_they_are() {
    let unzoned = || street().edit("node.csv", "zone_id", "note").with("demand.csv", by_zones("1,2,1"));
    let square = |x: u32| format!("\"POLYGON (({x} -9, {0} -9, {0} 9, {x} 9, {x} -9))\"", x + 200);
    for zones in [
        "zone_id,activity_nodes\n1,3\n2,9\n".into(),
        "zone_id,access_node_vector\n1,3;\n2,9;\n".into(),
        "zone_id,x_coord,y_coord\n1,1550,80\n2,4400,0\n".into(),
        format!("zone_id,boundary\n1,{}\n2,{}\n", square(1400), square(4400)),
    ] {
        assert_eq!(ends(&unzoned().with("zone.csv", &zones).import(&[])), ["3-9"], "{zones}");
    }
    let made_up = street().with("syn_zone.csv", "zone_id,activity_nodes\n1,3;4\n2,9\n");
    let made_up = made_up.with("syn_demand.csv", by_zones("1,2,2"));
    assert_eq!(ends(&made_up.import(&[])), ["3-9", "4-9"]);
    assert_eq!(ends(&made_up.with("demand.csv", by_zones("1,2,1")).import(&[])), ["10-20"]);
    assert!(unzoned().with("zone.csv", "zone_id,activity_nodes\n1,3\n").refusal(&[]).contains("zone_id `2`"));
    assert!(unzoned().with("zone.csv", "zone_id,activity_nodes\n1,77\n").refusal(&[]).contains("zone.csv:2"));
}

#[test]
fn no_trip_is_put_on_a_node_that_leads_nowhere() {
    let files = street()
        .edit("node.csv", "\n", "\n31,0,9,1\n32,0,19,1\n33,0,29,3\n34,0,39,3\n35,0,49,3\n")
        .edit(
            "link.csv",
            "\n",
            "\ndead_end,10,32,0.5,50,true\nsource,33,30,0.5,50,true\nisland,34,35,0.5,50,false\n",
        )
        .with("demand.csv", by_zones("1,3,60"));
    assert_eq!(ends(&files.import(&[])), ["10-30"; 60]);
}

#[test]
fn each_column_names_what_its_heading_says() {
    let files = street()
        .with("cars.csv", by_zones("1,3,1"))
        .with("through.csv", "o_node_id,d_node_id,volume\n1,29,1\n")
        .with("inward.csv", "o_node_id,d_zone_id,volume\n3,2,1\n")
        .with(
            "demand.toml",
            ["cars", "through", "inward"].map(|name| format!("[[table]]\nfile = '{name}.csv'\n")).concat(),
        );
    assert_eq!(ends(&files.import(&[])), ["1-29", "10-30", "3-20"]);
}

#[test]
fn a_table_leaves_in_its_own_period_even_across_midnight() {
    let with_night = |times: &str| {
        let periods = format!(
            "demand_periods:\n- {{period: AM, time_period: 0600_0900}}\n- {{period: NT, time_period: {times}}}\n"
        );
        let settings = periods + "demand_files:\n- {file_name: nt.csv, period: NT, agent_type: auto}\n";
        street().with("nt.csv", by_zones("3,1,11")).with("settings.yml", settings)
    };
    for times in ["1900_0600", "1900_600", "19:00-06:00"] {
        let trips = with_night(times).import(&[]).run("");
        assert!(
            (at("19:00")..at("20:00")).contains(&trips[0].depart) && trips[10].depart >= at("29:00"),
            "{times}"
        );
    }
    let by_another_path = with_night("1900_0600").with("sub/keep", "").import(&["--demand", "sub/../nt.csv"]);
    assert!(by_another_path.run("")[0].depart >= at("19:00"));
    let twice = with_night("1900_0600").edit(
        "settings.yml",
        "files:\n",
        "files:\n- {file_name: nt.csv, period: AM, agent_type: auto}\n",
    );
    assert!(twice.import(&["--demand", "nt.csv"]).has_note("guess: the trips of nt.csv leave in 06:00:00"));
    let error = with_night("late").try_import(&[]).err().unwrap();
    assert!(error.place.path.ends_with("settings.yml") && error.problem.contains("`nt`"), "{error}");
    let unlisted =
        with_night("1900_0600").with("other.csv", by_zones("3,1,1")).import(&["--demand", "other.csv"]);
    assert!(unlisted.has_note("guess: the trips of other.csv leave in 06:00:00-09:00:00"));
}

#[test]
fn trips_keep_their_zones_where_those_share_a_node() {
    let files =
        street().edit("node.csv", "zone_id", "note").with("demand.csv", by_zones("1,3,100\n2,3,500\n3,2,7"));
    let import = files.with("zone.csv", "zone_id,activity_nodes\n1,3\n2,3\n3,9\n").import(&[]);
    let count = |trips: &ImportedTrips, before: &str| {
        [[0, 2], [1, 2], [2, 1]].map(|pair| {
            trips.all.iter().filter(|trip| trip.zones == pair.map(Some) && trip.depart < at(before)).count()
        })
    };
    let trips = ImportedTrips::of(&import.scenario("")).unwrap();
    assert_eq!(count(&trips, "08:00"), [100, 500, 7]);
    assert_eq!(count(&trips, "07:30")[..2], [50, 250]);
    let (doubled, _) = trips.reweighted(&vec![2.0; trips.all.len()], &[], 1.0).unwrap();
    assert_eq!(count(&ImportedTrips::of(&doubled).unwrap(), "08:00"), [200, 1000, 14]);
}
