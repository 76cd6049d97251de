//! GMNS as DTALite, Path4GMNS and AequilibraE write it.

use crate::gmns::{town, town_with_demand};
use crate::rig::Files;

/// Path4GMNS's settings, which list `demand.csv` and then some more tables.
pub fn path4gmns(more_tables: &str) -> String {
    format!(
        "agents:\n- {{type: a, name: auto}}\n- {{type: t, name: transit}}\n- {{type: c, name: cycling}}\n\
         - {{type: w, name: work truck}}\n\
         demand_periods:\n- period: AM\n  time_period: 0700-0800\n- {{period: PM, time_period: 1600-1700}}\n\
         demand_files:\n- {{file_name: demand.csv, period: AM, agent_type: a}}\n{more_tables}"
    )
}

#[test]
fn two_tools_settings_mean_their_demand_once() {
    let dtalite = "[agent_type],agent_type,name\n,p,passenger\n[demand_period],demand_period,time_period\n,AM,0700_0800\n\
                   [demand_file_list],file_name,demand_period,agent_type\n,demand.csv,AM,p\n";
    let files =
        town_with_demand("A,D,30\n").with("settings.yml", path4gmns("")).with("settings.csv", dtalite);
    assert_eq!(files.import(&[]).summary.trips, 30);
    let evening = path4gmns("- {file_name: demand.csv, period: PM, agent_type: a, scale_factor: '0,5'}\n");
    let files = files.with("settings.yml", evening);
    assert_eq!(files.import(&[]).summary.trips, 45);
    let files = files.with("settings.yml", path4gmns("")).edit("settings.csv", "0800", "0900");
    let said = files.refusal(&[]);
    assert!(
        said.contains("settings.csv:6: this file and settings.yml") && said.contains("--period"),
        "{said}"
    );
    assert_eq!(files.import(&["--period", "07:00-08:00"]).summary.trips, 30);
}

#[test]
fn a_modes_name_says_whether_it_is_driven_whatever_its_letter() {
    for (mode, trips) in [("t", 1), ("c", 1), ("bus", 1), ("w", 6)] {
        let settings = path4gmns(&format!("- {{file_name: more.csv, period: AM, agent_type: {mode}}}\n"));
        let files =
            town().with("settings.yml", settings).with("more.csv", "o_zone_id,d_zone_id,volume\nA,D,5\n");
        assert_eq!(files.import(&[]).summary.trips, trips, "{mode}");
    }
}

#[test]
fn a_road_is_open_to_cars_under_any_of_their_names() {
    let bridge_for = |uses: &str| town().edit("link.csv", "1,auto", &format!("1,\"{uses}\""));
    let lettered = "use,pce,description,mode_id\npkw,1,Private cars,k\ntransit,2,Buses,t\nbicycle,1,,c\n";
    let groups =
        "use_group,uses\nstreet,\"motorised, bike\"\nmotorised,\"sov, truck\"\nslow,\"walk, bike\"\n";
    for (files, route) in [
        (bridge_for("da,sr2,sr3"), "west bridge"),
        (bridge_for("Auto; hoverboard"), "west bridge"),
        (bridge_for("auto_bike_walk"), "west bridge"),
        (bridge_for("car+truck"), "west bridge"),
        (bridge_for("emergency vehicle"), "ring1 ring2"),
        (bridge_for("ct"), "west bridge"),
        (bridge_for("wb"), "ring1 ring2"),
        (bridge_for("tk").with("use_definition.csv", lettered), "west bridge"),
        (bridge_for("ct").with("use_definition.csv", lettered), "ring1 ring2"),
        (bridge_for("STREET").with("use_group.csv", groups), "west bridge"),
        (bridge_for("slow").with("use_group.csv", groups), "ring1 ring2"),
    ] {
        assert_eq!(
            files.import(&[]).routes(),
            [route],
            "{}",
            String::from_utf8_lossy(files.contents("link.csv"))
        );
    }
    assert!(bridge_for("no_trucks").refusal(&[]).contains("`no_trucks`"));
    assert!(bridge_for("miv").with("use_definition.csv", "use,pce\nmiv,1\n").refusal(&[]).contains("`miv`"));
    assert!(bridge_for("bike,miv").refusal(&[]).contains("link.csv:3: allowed_uses has `miv`"));
}

/// Zones 1, 2 and 3 are at the nodes of those numbers.
fn zoned(links: &str) -> Files {
    town_with_demand("1,2,1\n")
        .with("node.csv", "node_id,zone_id\n1,1\n2,2\n3,3\n4,\n5,\n6,\n7,\n")
        .with("link.csv", format!("link_id,from_node_id,to_node_id,directed,length,facility_type\n{links}"))
}

#[test]
fn a_node_on_a_road_is_no_centroid() {
    let slow = "s1,1,6,0,9,arterial\ns2,6,7,0,9,arterial\ns3,7,2,0,9,arterial\n";
    for kind in ["freeway", "1"] {
        let files = zoned(&format!("{slow}a,1,4,0,1,{kind}\nb,4,2,0,1,{kind}\nc,4,3,0,1,{kind}\n"));
        assert_eq!(files.import(&[]).routes(), ["a b"]);
    }
    let through_a_zone =
        "a,1,4,0,1,freeway\nb,4,3,0,1,freeway\nc,3,5,0,1,freeway\nd,5,2,0,1,freeway\ne,4,5,0,9,local\n";
    assert_eq!(zoned(through_a_zone).import(&[]).routes(), ["a b c d"]);
}

#[test]
fn a_ramp_in_a_zone_is_no_centroid_though_it_is_called_a_connector() {
    let links =
        "a,1,4,1,1,freeway\nb,4,5,1,1,connector\nc,5,6,1,1,connector\nd,6,2,1,1,freeway\ne,4,6,1,9,local\n";
    assert_eq!(zoned(links).edit("node.csv", "4,\n5,\n", "4,3\n5,3\n").import(&[]).routes(), ["a b c d"]);
}

#[test]
fn a_bend_in_a_connector_is_no_centroid() {
    let links = "a,1,4,0,1,connector\nb,4,5,0,1,connector\nc,5,6,0,1,connector\nroad,6,7,0,9,arterial\n\
                 d,7,2,0,1,connector\nx,6,3,0,1,connector\ny,3,7,0,1,connector\n";
    for files in [zoned(links), zoned(links).edit("node.csv", "zone_id", "note")] {
        assert_eq!(files.import(&[]).routes(), ["a b c road d"]);
    }
}

#[test]
fn the_way_back_keeps_the_figures_of_its_own_row() {
    for [id, other] in [["7", "7"], ["7", "8"], ["", ""]] {
        let links = format!(
            "link_id,from_node_id,to_node_id,directed,length,free_speed,lanes,capacity\n\
             {id},A,D,0,2,80,3,900\n{other},D,A,1,2,40,1,900\n"
        );
        let import = town().with("link.csv", links).import(&[]);
        assert!(
            import.summary.links == 2 && import.text("links.csv").contains(",D,A,2000.0,180000,900.0,1.0,")
        );
    }
}

#[test]
fn a_flag_turns_a_link_round_only_for_dtalite() {
    let files = town_with_demand("A,D,1\nD,A,2\n")
        .with("link.csv", "from_node_id,to_node_id,length,dir_flag\nA,D,2,-1\n");
    let summary = files.import(&["--accept", "routes"]).summary;
    assert_eq!(
        (summary.trips, Vec::from_iter(summary.skipped)),
        (1, vec![(tidewarp_import::Reason::NoRoute, 2)])
    );
    let settings = "demand_files:\n- {file_name: demand.csv, mode_type: auto}\n";
    let summary = files.with("settings.yml", settings).import(&["--accept", "routes"]).summary;
    assert_eq!(
        (summary.trips, Vec::from_iter(summary.skipped)),
        (2, vec![(tidewarp_import::Reason::NoRoute, 1)])
    );
}

#[test]
fn a_unit_in_a_heading_is_obeyed() {
    for links in ["Length (mi),Free Speed [mph]\n", "length,free_speed\n,,mi,mph\n"] {
        let files = town().without("config.csv").with("node.csv", "node_id\nA\nD\n");
        let files = files.with("link.csv", format!("from_node_id,to_node_id,{links}A,D,1,60\n"));
        assert!(files.import(&[]).text("links.csv").contains(",1609.344,60000,"), "{links}");
    }
}

#[test]
fn settings_that_cannot_be_parsed_are_refused_by_their_line() {
    for (name, text, line) in [
        ("settings.yml", "unit:\n  length_unit: mile\n  speed_unit: mph: 1\nother: 1\n", 3),
        ("settings.yml", "length_unit = mile\n", 1),
        ("settings.csv", "[agent_type],agent_type,name\n,p,\"car\n[unit],length_unit\n,mile\n", 2),
        ("mode_type.csv", "mode_type,pce\r\nauto,1\r\n\"hov,1\r\ntruck,2", 3),
    ] {
        let said = town().with(name, text).refusal(&[]);
        assert!(said.contains(&format!("{name}:{line}: ")), "{said}");
    }
}

/// One trip by car and five by the mode `x`: in a table of its own, and under each heading for modes.
fn with_strange_mode(keys: &str) -> [Files; 3] {
    let settings =
        |more| path4gmns(more).replace("type: c, name: cycling", &format!("type: x, name: xe{keys}"));
    let by_column = |heading| {
        let demand = format!("o,d,{heading},trips\nA,D,a,1\nA,D,x,5\n");
        town().with("settings.yml", settings("")).with("demand.csv", demand)
    };
    let listed = town()
        .with("settings.yml", settings("- {file_name: more.csv, period: AM, agent_type: x}\n"))
        .with("more.csv", "o,d,trips\nA,D,5\n");
    [listed, by_column("mode"), by_column("agent_type")]
}

#[test]
fn a_mode_with_a_strange_name_is_what_the_settings_state() {
    for (keys, trips) in [
        (", pce: 1, free_speed: 10, use_link_ffs: false", 1),
        (", pce: 0", 1),
        (", pce: 2", 6),
        (", pce: 0.5, free_speed: 10, use_link_ffs: true", 6),
    ] {
        assert_eq!(with_strange_mode(keys).map(|it| it.import(&[]).summary.trips), [trips; 3], "{keys}");
    }
}

#[test]
fn a_mode_that_nothing_explains_needs_the_option() {
    for keys in ["", ", pce: 0.5", ", pce: 1, free_speed: 60, use_link_ffs: false"] {
        for files in with_strange_mode(keys) {
            let said = files.refusal(&[]);
            assert!(said.contains("the mode `x`") && said.contains("--modes"), "{said}");
            assert_eq!(["auto", "a,x"].map(|modes| files.import(&["--modes", modes]).summary.trips), [1, 6]);
        }
    }
}
