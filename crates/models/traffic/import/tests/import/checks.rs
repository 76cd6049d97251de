//! Files that parse, but do not mean what they seem to: each is repaired with a note, or refused with an option.

use std::fmt::Write;

use crate::rig::{Files, Import, at};

const LINKS: u32 = 12;

/// A straight TNTP road from zone 1 to zone 2. `row` gives each link's capacity, length, time, B and power.
fn tntp_road(trips: u32, row: impl Fn(u32) -> String) -> Files {
    let mut net = String::from("<NUMBER OF ZONES> 2\n<FIRST THRU NODE> 1\n<END OF METADATA>\n");
    for link in 0..LINKS {
        writeln!(net, "{} {} {} ;", tntp_node(link), tntp_node(link + 1), row(link)).unwrap();
    }
    Files::new("tntp").with("a_net.tntp", net).with("a_trips.tntp", format!("Origin 1\n2 : {trips};\n"))
}

fn tntp_node(place: u32) -> u32 {
    match place {
        0 => 1,
        LINKS => 2,
        _ => place + 2,
    }
}

/// A straight GMNS road from node 0 to node 12, whose nodes lie a mile apart on the equator.
fn gmns_road(headings: &str, row: &str) -> Files {
    let nodes: String = (0..=LINKS).map(|n| format!("{n},{},0\n", 10.01 + f64::from(n) * 0.014473)).collect();
    let links: String = (0..LINKS).map(|n| format!("{n},{n},{},{row}\n", n + 1)).collect();
    Files::new("gmns")
        .with("node.csv", format!("node_id,x_coord,y_coord\n{nodes}"))
        .with("link.csv", format!("link_id,from_node_id,to_node_id,{headings}\n{links}"))
        .with("demand.csv", "o_zone_id,d_zone_id,volume\n0,12,1\n")
}

/// The same nodes so many units apart on a flat map, or nowhere.
fn with_nodes(files: Files, spacing: Option<u32>) -> Files {
    let position = |n| spacing.map_or(",".into(), |spacing| format!("{},4000000", 500_000 + n * spacing));
    let nodes: String = (0..=LINKS).map(|n| format!("{n},{}\n", position(n))).collect();
    files.with("node.csv", format!("node_id,x_coord,y_coord\n{nodes}"))
}

/// The first trip's metres and seconds, for each link.
fn each_link(import: &Import) -> (u64, u64) {
    let (trip, links) = (&import.run("")[0], u64::from(LINKS));
    ((trip.distance_m + links / 2) / links, (trip.arrive - trip.depart + links * 500) / links / 1000)
}

fn fix_of(files: &Files) -> String {
    files.try_import(&[]).err().expect("this should be refused").fix
}

fn longest_delay_s(import: &Import) -> u64 {
    let times = Vec::from_iter(import.run("").iter().map(|trip| trip.arrive - trip.depart));
    (times.iter().max().unwrap() - times.iter().min().unwrap()) / 1000
}

#[test]
fn capacities_that_are_folded_into_b_are_recovered() {
    // 1 / 2000^4, between connectors that never slow.
    let row = |link| if link % 11 == 0 { "1 1 1 0 0" } else { "1 1 1 6.25E-14 4" }.into();
    let import = tntp_road(1500, row).import(&[]);
    assert!(import.has_note("capacity of 1") && import.text("links.csv").contains(",60000,2000.0,"));
    assert!(longest_delay_s(&import) < 10);
}

#[test]
fn routes_follow_each_links_own_curve() {
    let files = crate::tntp::corridor().edit("Corridor_trips.tntp", "1.0;", "1000;").edit(
        "Corridor_net.tntp",
        "4 5 0.15 4",
        "4 5 1 1",
    );
    let on_slower = files.import(&[]).routes().iter().filter(|route| route.contains("4-5-2")).count();
    // 5 (1 + x / 1000) = 6 (1 + 0.15 ((1000 - x) / 1000)^4) at x = 256.
    assert!(on_slower.abs_diff(1000 - 256) < 50, "{on_slower}");
}

#[test]
fn capacities_that_no_road_has_are_refused() {
    let files = tntp_road(100, |_| "1.8 1 1 0.15 4".into());
    assert!(fix_of(&files).contains("--capacity-scale"));
    assert!(longest_delay_s(&files.import(&["--capacity-scale", "1000"])) < 10);
    assert!(files.import(&["--accept", "capacities,demand"]).has_note("median road"));
}

#[test]
fn a_days_capacities_are_refused() {
    let daily = |capacity: fn(u32) -> u32| {
        let links = (1..=30).map(|node| format!("{node} {} {} 1 1 ;\n", node + 1, capacity(node)));
        tntp_road(1, |_| String::new()).with("a_net.tntp", String::from_iter(links))
    };
    for files in [daily(|_| 10_500), daily(|node| if node % 5 == 0 { 50_000 } else { 7000 })] {
        assert!(fix_of(&files).contains("--capacity-scale"));
        assert!(!files.import(&["--capacity-scale", "0.1"]).has_note("median road"));
    }
    let for_a_minute = crate::matsim::ring().edit("network.xml", "12:00:00", "00:01:00");
    assert!(!for_a_minute.import(&[]).has_note("median road"));
}

#[test]
fn times_in_hours_or_seconds_are_recognised() {
    for (row, unit, expected) in
        [("2000 6 0.125", "hours", (9656, 450)), ("2000 400 36", "seconds", (400, 36))]
    {
        let import = tntp_road(1, |_| row.into()).import(&[]);
        assert!(import.has_note(&format!("times are read as {unit}")), "{}", import.summary);
        assert_eq!(each_link(&import), expected);
    }
}

#[test]
fn times_in_no_known_unit_are_refused() {
    // Short streets, on which minutes give 1.6 km/h and seconds 97.
    let files = tntp_road(1, |_| "2000 108 4 1 4".into());
    assert!(fix_of(&files).contains("--time-unit"));
    assert_eq!(each_link(&files.import(&["--time-unit", "2.5"])), (108, 10));
}

#[test]
fn a_small_flat_map_is_not_taken_for_degrees() {
    let nodes: String =
        (0..=LINKS).map(|n| format!("{} {} 1.25\n", tntp_node(n), f64::from(n) * 0.25)).collect();
    let import = tntp_road(1, |_| "2000 402 0.5".into()).with("a_node.tntp", nodes).import(&[]);
    assert_eq!((import.labels().crs, each_link(&import)), (None, (402, 30)));
}

#[test]
fn times_that_have_nothing_to_do_with_lengths_give_way_to_speeds() {
    let row = |link: u32| {
        let length = f64::from(link + 1) / 6.5;
        format!("2000 {length} {} 0.15 4 50", 50.0 / length)
    };
    let import = tntp_road(1, row).import(&[]);
    assert!(import.has_note("column of speeds"));
    assert_eq!(each_link(&import), (1000, 72));
}

#[test]
fn miles_are_recognised_by_any_evidence() {
    let road = || gmns_road("length,free_speed", "1,60");
    let no_map = |headings, row| with_nodes(gmns_road(headings, row), None);
    let yaml = "unit:\n  length_unit: mile\n  speed_unit: mph\n";
    let cases = [
        road(),
        with_nodes(road(), Some(5280)),
        with_nodes(road(), Some(1609)),
        with_nodes(road(), None).with("settings.yml", yaml),
        with_nodes(road(), None).with("settings.csv", "section,key,value\nunit,length_unit,mile\n"),
        no_map("length,free_speed,vdf_length_mi", "1,60,1"),
        no_map("length,free_speed,length_in_miles,free_speed_mph", "1609.3,96.56,1,60")
            .with("settings.yml", yaml),
        gmns_road("length,free_speed,VDF_fftt1", "1609.3,60,1"),
        gmns_road("length,vdf_fftt", "1609.3,1"),
    ];
    for (number, files) in cases.iter().enumerate() {
        assert_eq!(each_link(&files.import(&[])), (1609, 60), "case {number}");
    }
    assert_eq!(each_link(&no_map("length,free_speed", "1,45").import(&[])), (1609, 80));
    assert!(road().import(&[]).has_note("lengths are read as miles, because that fits the distances"));
}

#[test]
fn stated_units_that_the_map_contradicts_are_not_believed() {
    let metric = |files: Files| files.with("config.csv", "long_length,speed\nkm,kph\n");
    let import = metric(gmns_road("length,free_speed", "1,45")).import(&[]);
    assert!(import.has_note("the files state kilometres") && each_link(&import) == (1609, 80));
    assert!(fix_of(&metric(gmns_road("length,free_speed", "1,60"))).contains("--speed-unit"));
    // A flat map of unknown kind is only reason to ask.
    let flat = metric(with_nodes(gmns_road("length,free_speed", "1,60"), Some(5280)));
    assert!(fix_of(&flat).contains("--length-unit"));
    assert_eq!(each_link(&flat.import(&["--accept", "lengths"])), (1000, 60));
    assert!(fix_of(&gmns_road("length,free_speed", "3,60")).contains("correct the lengths"));
}

#[test]
fn speeds_that_no_road_has_are_refused() {
    assert!(fix_of(&gmns_road("length,free_speed", "1,1")).contains("--speed-unit"));
    let ring = crate::matsim::ring();
    let network =
        String::from_utf8_lossy(ring.contents("network.xml")).replace("speed=\"10\"", "speed=\"72\"");
    let ring = ring.with("network.xml", network);
    assert!(fix_of(&ring).contains("--speed-unit"));
    assert!(ring.import(&["--speed-unit", "kph"]).text("links.csv").contains(",1000.0,50000,"));
}

#[test]
fn capacities_too_large_for_a_lane_are_the_whole_links() {
    let road = |row| gmns_road("length,free_speed,capacity,lanes", row);
    let has =
        |import: Import, ending| assert!(import.text("links.csv").contains(ending), "{}", import.summary);
    has(road("1,60,1900,3").import(&[]), ",5700.0,3.0,,false\n");
    has(road("1,60,5700,3").import(&[]), ",5700.0,3.0,,false\n");
    has(road("1,60,5700,1").import(&[]), ",5700.0,3.0,,false\n");
    has(road("1,60,1800,2").import(&["--capacity-per", "link"]), ",1800.0,2.0,,false\n");
    has(gmns_road("length,VDF_cap1,lanes", "1,1800,2").import(&[]), ",1800.0,2.0,,false\n");
    assert!(fix_of(&road("1,60,36000,2")).contains("--capacity-scale"));
}

/// Zone 7 lies on a short cut between the two ends of a road. `types` are a connector's and a road's.
fn short_cut(headings: &str, [connector, road]: [&str; 2]) -> Files {
    let links = format!(
        "link_id,from_node_id,to_node_id,directed,length,{headings}\n\
         in,5,1,0,0.1,{connector}\nx,1,7,0,0.1,{connector}\ny,7,2,0,0.1,{connector}\n\
         road,1,2,0,5,{road}\nout,2,6,0,0.1,{road}\nside,5,7,0,9,{connector}\n"
    );
    Files::new("gmns")
        .with("node.csv", "node_id,zone_id\n1,\n2,\n5,1\n6,2\n7,3\n")
        .with("link.csv", links)
        .with("demand.csv", "o_zone_id,d_zone_id,volume\n1,2,1\n")
}

#[test]
fn connectors_are_recognised_wherever_they_are_marked() {
    let yaml = "link_types:\n  - link_type: 5\n    link_type_name: Access\n    type_code: c\n";
    let csv = "[link_type],link_type,link_type_name,type_code\n,5,Access,c\n";
    let cases = [
        short_cut("facility_type,link_type_name", [",Zonal connector", ",Arterial"]),
        short_cut("name", ["Connector", "Airport Connector"]),
        short_cut("link_type", ["5", "1"]).with("settings.yml", yaml),
        short_cut("link_type", ["5", "1"]).with("settings.csv", csv),
    ];
    for (number, files) in cases.iter().enumerate() {
        assert_eq!(files.import(&[]).routes(), ["in road out"], "case {number}");
        assert_eq!(files.import(&["--centroids", "none"]).routes(), ["in x y out"]);
    }
    let unmarked = short_cut("link_type", ["1", "1"]);
    assert_eq!(unmarked.import(&[]).routes(), ["in x y out"]);
    assert_eq!(unmarked.import(&["--centroids", "zones"]).routes(), ["in road out"]);
}

#[test]
fn zones_that_are_numbered_first_and_lie_off_the_roads_are_centroids() {
    let links = "link_id,from_node_id,to_node_id,directed,length\n\
                 in,1,4,0,0.1\nx,4,3,0,0.1\ny,3,5,0,0.1\nroad,4,5,0,5\nout,5,2,0,0.1\n";
    let files =
        short_cut("link_type", ["1", "1"]).with("node.csv", "node_id,zone_id\n1,1\n2,2\n3,3\n4,0\n5,0\n");
    let files = files.with("link.csv", links);
    assert_eq!(files.import(&[]).routes(), ["in road out"]);
    assert_eq!(files.edit("link.csv", "road,4,5,0,5\n", "").import(&[]).routes(), ["in x y out"]);
}

#[test]
fn the_settings_give_the_demand_files_and_their_periods() {
    let yaml = "demand_periods:\n  - {period: AM, time_period: 0600_0700}\n  - {period: PM, time_period: 1600_1900}\n\
                demand_files:\n\
                - {file_name: demand.csv, demand_period: am, mode_type: auto, scale_factor: 2}\n\
                - {file_name: late.csv, demand_period: pm, mode_type: truck}\n\
                - {file_name: late.csv, demand_period: pm, mode_type: walk}\n";
    let files = gmns_road("length", "1").with("settings.yml", yaml);
    let files = files.with("late.csv", "o_zone_id,d_zone_id,volume\n0,12,3\n");
    let hours = |import: Import| Vec::from_iter(import.run("").iter().map(|trip| trip.depart / at("01:00")));
    assert_eq!(hours(files.import(&[])), [6, 6, 16, 17, 18]);
    assert_eq!(hours(files.import(&["--demand", "late.csv", "--period", "09:00-10:00"])), [9, 9, 9]);
    let flat = "number_of_iterations,demand_period_starting_hours,demand_period_ending_hours\n20,14,15\n";
    assert_eq!(hours(gmns_road("length", "1").with("settings.csv", flat).import(&[])), [14]);
}

#[test]
fn a_days_trips_in_one_hour_are_refused() {
    let files = tntp_road(5000, |_| "500 1 1".into());
    assert!(fix_of(&files).contains("--period"));
    assert!(longest_delay_s(&files.import(&["--period", "06:00-22:00"])) < 10);
}

#[test]
fn an_option_that_does_not_cure_a_failed_check_does_not_excuse_it() {
    let refusal =
        |files: &Files, arguments| files.try_import(arguments).err().expect("this should be refused");
    let crowded = tntp_road(40_000, |_| "500 1 1".into());
    assert!(refusal(&crowded, &["--period", "06:00-22:00"]).problem.contains("times its capacity"));
    assert!(refusal(&crowded, &["--demand-scale", "0.1"]).problem.contains("times its capacity"));
    assert!(!fix_of(&crowded).contains("--period"), "no period can cure 80 hours of traffic");

    let slow = tntp_road(1, |_| "2000 108 4 1 4".into());
    assert!(refusal(&slow, &["--time-unit", "minutes"]).problem.contains("1.6 km/h"));
    assert!(!fix_of(&slow).contains(|c: char| c.is_ascii_digit()), "the advice must not make up a unit");
    let narrow = tntp_road(1, |_| "1.8 1 1".into());
    assert!(refusal(&narrow, &["--capacity-scale", "2"]).problem.contains("median road"));
    assert!(refusal(&gmns_road("length", "1"), &["--length-unit", "km"]).problem.contains("as miles"));

    let accepted = slow.import(&["--accept", "speeds"]).summary.caveats;
    assert!(accepted.warnings()[0].contains("may be nonsense"));
}

#[test]
fn a_network_that_leaves_many_trips_without_a_route_is_refused() {
    let demand = "o_zone_id,d_zone_id,volume\n0,12,200\n12,0,200\n";
    assert!(fix_of(&gmns_road("length", "1").with("demand.csv", demand)).contains("--accept routes"));
    let two_way = gmns_road("length,dir_flag", "1,0").with("demand.csv", demand);
    assert_eq!(two_way.import(&[]).summary.trips, 400);
}

/// A one-way ring whose trips each go most of the way round, so that its queues close on themselves.
fn gridlocked_ring() -> Files {
    let each = |row: fn(u32) -> String| (0..6).map(row).collect::<String>();
    let links = each(|n| format!("{n},{n},{},0.1,600\n", (n + 1) % 6));
    Files::new("gmns")
        .with("node.csv", format!("node_id\n{}", each(|n| format!("{n}\n"))))
        .with("link.csv", format!("link_id,from_node_id,to_node_id,length,capacity\n{links}"))
        .with(
            "demand.csv",
            format!("origin,destination,trips\n{}", each(|n| format!("{n},{},250\n", (n + 5) % 6))),
        )
}

#[test]
fn the_chosen_end_cuts_no_trip_off() {
    let import = gridlocked_ring().import(&[]);
    for seed in ["seed=1", "seed=2", "seed=3"] {
        assert!(import.run_with(seed, "").iter().all(|trip| trip.finished));
    }
    assert!(import.has_note("gridlock") && import.has_note("tidewarp assign"));
}

/// Beside the ring, a long open road makes the trial too large to run whole at first.
#[test]
fn a_large_import_warns_of_gridlock_too() {
    let each = |row: fn(u32) -> String| (100..1100).map(row).collect::<String>();
    let files = gridlocked_ring()
        .edit("node.csv", "\n", &format!("\n1100\n{}", each(|n| format!("{n}\n"))))
        .edit("link.csv", "\n", &format!("\n{}", each(|n| format!("{n},{n},{},0.1,9000\n", n + 1))))
        .edit("demand.csv", "\n", "\n100,1100,8100\n");
    assert!(files.import(&["--rounds", "1"]).has_note("gridlock"));
}

#[test]
fn metres_with_speeds_that_may_be_mph_are_refused() {
    let town = |speed| {
        let files = crate::numbering::grid(6, |_| true);
        let links =
            String::from_utf8_lossy(files.contents("link.csv")).replace("length", "length,free_speed");
        files.with("link.csv", links.replace(",0.1\n", &format!(",100,{speed}\n")))
    };
    assert!(fix_of(&town(28)).contains("--speed-unit"));
    assert!(town(28).try_import(&["--speed-unit", "mph"]).err().unwrap().fix.contains("--length-unit"));
    assert!(town(30).import(&[]).has_note("read as kph"));
}

#[test]
fn trips_with_no_route_are_counted_in_a_table_too_large_to_keep() {
    let files = crate::gmns::town_with_demand("A,D,60000000\nD,A,3000\n").edit(
        "link.csv",
        "west,A,B,true,1,36,1800,1",
        "west,A,B,true,1,36,1800,9",
    );
    let import = files.import(&["--sample", "0.0001", "--accept", "demand", "--rounds", "1"]);
    assert!(import.has_note("3000 trips of the whole table that have no route"), "{}", import.summary);
}

#[test]
fn a_large_toll_in_no_named_currency_needs_a_value_of_time() {
    let tolled = |toll| {
        crate::gmns::town()
            .with("link.csv", format!("link_id,from_node_id,to_node_id,length,toll\nx,A,D,2,{toll}\n"))
    };
    assert!(tolled(50).refusal(&[]).contains("--vot"));
    assert!(tolled(8).import(&[]).has_note("an hour is worth 20"));
    assert_eq!(tolled(50).import(&["--vot", "3000"]).tolls("07:00"), [50.0]);
    assert_eq!(tolled(50).with("config.csv", "currency\nUSD\n").import(&[]).tolls("07:00"), [50.0]);
}
