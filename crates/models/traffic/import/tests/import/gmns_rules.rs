//! The rules of the road in GMNS files. The town's bridge saves 100 s, which is worth 0.56 at 20 an hour.

use crate::gmns::{town, town_with_demand};
use crate::gmns_dialects::path4gmns;
use crate::rig::Files;

/// For each trip in order of departure, `b` if it takes the bridge and `r` if it takes the ring road.
fn ways(files: &Files, arguments: &[&str]) -> String {
    let trips = files.import(arguments).run("");
    assert!(trips.iter().all(|trip| trip.finished));
    trips.iter().map(|trip| if trip.route == "west bridge" { 'b' } else { 'r' }).collect()
}

/// The town with more columns, which only the bridge fills in.
fn bridge(headings: &str, fields: &str) -> Files {
    let gaps = ",".repeat(headings.matches(',').count());
    let links = format!(
        "link_id,from_node_id,to_node_id,length,free_speed,capacity,{headings}\nwest,A,B,1,36,1800,{gaps}\n\
         bridge,B,D,1,36,1800,{fields}\nring1,A,C,1.5,36,1800,{gaps}\nring2,C,D,1.5,36,1800,{gaps}\n\
         spur,B,E,2,36,1800,{gaps}\n"
    );
    town().with("link.csv", links)
}

/// A lone driver, a car of two, a car of three and a truck, in that order.
const FOUR_CLASSES: &str = "o,d,depart,class\nA,D,7:00,sov\nA,D,7:10,hov2\nA,D,7:20,hov3+\nA,D,7:30,truck\n";
const THREE_TIMES: &str = "o,d,depart\nA,D,6:30\nA,D,7:30\nA,D,9:30\n";

#[test]
fn each_class_keeps_to_the_links_that_allow_it() {
    let groups = "use_group,uses\nauto,\"car, truck\"\ncar,\"sov, hov2, hov3+\"\n";
    for (uses, expected) in
        [("auto", "bbbr"), ("HOV2;HOV3+", "rbbr"), ("sr3", "rrbr"), ("truck", "rrrb"), ("all", "bbbb")]
    {
        assert_eq!(
            ways(&bridge("allowed_uses", uses).with("demand.csv", FOUR_CLASSES), &[]),
            expected,
            "{uses}"
        );
    }
    let grouped =
        |uses| bridge("allowed_uses", uses).with("demand.csv", FOUR_CLASSES).with("use_group.csv", groups);
    assert_eq!([ways(&grouped("auto"), &[]), ways(&grouped("car"), &[])], ["bbbb", "bbbr"]);
    for (heading, field) in [("allowed_uses", "hov"), ("facility_type", "HOV"), ("link_type_name", "tram")] {
        assert_eq!(ways(&bridge(heading, field), &[]), "r");
    }

    let typed = || bridge("link_type", "4").with("demand.csv", FOUR_CLASSES);
    let by_period = "demand_periods:\n- {period: AM, time_period: 0700_0800}\nlink_types:\n- {link_type: 4, allowed_uses_p1: hov}";
    assert_eq!(ways(&typed().with("settings.yml", by_period), &[]), "rbbr");
    assert_eq!(
        ways(&typed().with("settings.csv", "[link_type],link_type,agent_type_blocklist\n,4,truck\n"), &[]),
        "bbbr"
    );
}

#[test]
fn auto_is_all_traffic_where_trucks_would_have_no_roads() {
    let links = "from_node_id,to_node_id,length,allowed_uses\nA,B,1,auto\nB,D,1,auto;bike\n";
    let import = town().with("link.csv", links).with("demand.csv", FOUR_CLASSES).import(&[]);
    assert!(import.summary.trips == 4 && import.has_note("guess: links for cars are open to trucks"));
}

#[test]
fn a_toll_is_weighed_by_each_classs_value_of_time() {
    assert_eq!([ways(&bridge("toll", "0.5"), &[]), ways(&bridge("toll", "$0.60"), &[])], ["b", "r"]);
    let in_cents =
        |toll| bridge("toll", toll).with("config.csv", "long_length,speed,currency\nkm,kph,US cents\n");
    assert_eq!([ways(&in_cents("50"), &[]), ways(&in_cents("60"), &[])], ["b", "r"]);
    assert_eq!(
        ways(&bridge("toll,toll_hov2,toll_truck", "0.6,0,3").with("demand.csv", FOUR_CLASSES), &[]),
        "rbrr"
    );
    let rich = path4gmns("").replace("name: auto", "name: auto, vot: 40");
    assert_eq!(ways(&bridge("toll", "1").with("settings.yml", rich), &[]), "b");
    let list = "[[table]]\nfile = 'demand.csv'\nperiod = '07:00-08:00'\n\
                [[table]]\nfile = 'demand.csv'\nperiod = '08:00-09:00'\nclass = 'truck'\npce = 2\nvot = 40\n";
    assert_eq!(ways(&bridge("toll", "1").with("demand.toml", list), &[]), "rb");
    assert!(
        town()
            .with("demand.toml", list.replace("pce = 2", "pce = 200"))
            .refusal(&[])
            .contains("demand.toml:4: the pce")
    );
}

#[test]
fn so_is_a_toll_in_tntp() {
    // The tolled link saves a minute.
    let slower = |toll: &str, header: &str| {
        let files = crate::tntp::corridor().edit(
            "Corridor_net.tntp",
            "4 5 0.15 4 0 0",
            &format!("4 5 0.15 4 0 {toll}"),
        );
        files.edit("Corridor_net.tntp", "<END", &format!("{header}\n<END")).import(&[]).routes()[0]
            .contains("4-5-2")
    };
    assert_eq!(
        [slower("0.3", ""), slower("0.4", ""), slower("30", ""), slower("40", "")],
        [false, true, false, true]
    );
    assert_eq!([slower("40", "<TOLL FACTOR> 0.02"), slower("60", "<TOLL FACTOR> 0.02")], [false, true]);
}

#[test]
fn a_link_changes_through_the_day() {
    let changed = |files: Files, heading: &str, field: &str| {
        files
            .with("demand.csv", THREE_TIMES)
            .with("link_tod.csv", format!("link_id,time_day,{heading}\nbridge,01111100_0700_0900,{field}\n"))
    };
    for (heading, usual, peak, expected) in [
        ("toll", "0.3", "0.5", "bbb"),
        ("toll", "0", "2", "brb"),
        ("toll", "2", "0", "rbr"),
        ("allowed_uses", "all", "bus", "brb"),
        ("allowed_uses", "walk", "auto", "rbr"),
        ("lanes", "1", "0", "brb"),
        ("lanes", "0", "2", "rbr"),
    ] {
        assert_eq!(ways(&changed(bridge(heading, usual), heading, peak), &[]), expected, "{heading} {usual}");
    }
    let periods =
        "demand_periods:\n- {period: EA, time_period: 0600_0700}\n- {period: AM, time_period: 0700_0900}\n";
    for (heading, field) in [("VDF_tollauto2", "3"), ("VDF_allowed_uses2", "truck")] {
        let files = bridge(heading, field).with("demand.csv", THREE_TIMES).with("settings.yml", periods);
        assert_eq!(ways(&files, &[]), "brb", "{heading}");
    }
    let tolled = || changed(town(), "toll", "2");
    assert_eq!(ways(&tolled(), &["--day", "sunday"]), "bbb");
    let sets = "timeday_id,wednesday,start_time,end_time\nnight,1,09:00,07:00\n";
    let by_set = tolled()
        .with("time_set_definitions.csv", sets)
        .with("link_tod.csv", "link_id,timeday_id,toll\nbridge,night,2\n");
    assert_eq!(ways(&by_set, &[]), "rbr");
    assert!(
        tolled()
            .edit("link_tod.csv", "bridge", "tunnel")
            .refusal(&[])
            .contains("link_tod.csv:2: there is no link")
    );
    let twice = tolled().edit("link_tod.csv", ",2\n", ",2\nbridge,11111111_0800_1000,3\n");
    assert!(twice.refusal(&[]).contains("link_tod.csv:3: this row contradicts line 2"));
}

#[test]
fn a_turn_that_the_movements_lack_is_banned() {
    let moving = |rows: &str| {
        let movements =
            format!("mvmt_id,node_id,ib_link_id,ob_link_id,penalty,allowed_uses\n1,B,west,spur,,\n{rows}");
        bridge("lanes", "1").with("demand.csv", FOUR_CLASSES).with("movement.csv", movements)
    };
    for (rows, expected) in [
        ("", "rrrr"),
        ("2,B,west,bridge,90,\n", "bbbb"),
        ("2,B,west,bridge,110,\n", "rrrr"),
        ("2,B,west,bridge,-1,\n", "rrrr"),
        ("2,B,west,bridge,,bike\n3,B,west,bridge,,auto\n", "bbbr"),
    ] {
        assert_eq!(ways(&moving(rows), &[]), expected, "{rows}");
    }
    for (exit, expected) in [("spur", "b"), ("bridge", "r")] {
        let only_a_ban = format!("ib_link_id,ob_link_id,prohibited_flag\nwest,{exit},1\n");
        assert_eq!(ways(&bridge("lanes", "1").with("movement.csv", only_a_ban), &[]), expected);
    }
    let in_the_peak = "mvmt_id,time_day,allowed_uses\n2,01111100_0700_0900,none\n";
    let timed =
        moving("2,B,west,bridge,,\n").with("demand.csv", THREE_TIMES).with("movement_tod.csv", in_the_peak);
    assert_eq!(ways(&timed, &[]), "brb");
    assert!(
        moving("2,B,west,ring2,,\n")
            .refusal(&[])
            .contains("movement.csv:3: link `west` does not lead to `ring2`")
    );
    assert_eq!(ways(&bridge("restricted_turn_nodes", "").edit("link.csv", "1800,\n", "1800,D\n"), &[]), "r");
}

#[test]
fn an_approach_with_no_movement_leads_nowhere_if_nearly_all_others_have_one() {
    for (others, expected) in [(1, "b"), (9, "r")] {
        let each = |row: &str| String::from_iter((0..others).map(|number| format!("side{number},{row}\n")));
        let files = town().edit("link.csv", "ring2,", &(each("E,B,true,2,36,1800,1,,") + "ring2,"));
        assert_eq!(
            ways(&files.with("movement.csv", format!("ib_link_id,ob_link_id\n{}", each("bridge"))), &[]),
            expected
        );
    }
}

#[test]
fn an_event_in_the_settings_holds_for_all_the_trips_of_its_period() {
    let both_periods = || {
        let settings = path4gmns("- {file_name: demand.csv, period: PM, agent_type: a}\n");
        town_with_demand("A,D,100\n").with("settings.yml", settings)
    };
    let event = |enable, link| {
        let links = format!("[{{link_id: {link}, capacity_ratio: 0}}]");
        both_periods().edit(
            "settings.yml",
            "0800\n",
            &format!("0800\n  special_event: {{enable: {enable}, affected_links: {links}}}\n"),
        )
    };
    assert_eq!(ways(&event(true, "bridge"), &[]), "r".repeat(100) + &"b".repeat(100));
    assert_eq!(ways(&event(false, "bridge"), &[]), "b".repeat(200));
    assert!(event(true, "tunnel").refusal(&[]).contains("settings.yml: there is no link `tunnel`"));
    let closure = "dynamic_traffic_management_data:\n\
                   - {activate: 1, dtm_type: lane_closure, from_node_id: B, to_node_id: D, final_lanes: 0, demand_period: PM}\nagents";
    assert_eq!(
        ways(&both_periods().edit("settings.yml", "agents", closure), &[]),
        "b".repeat(100) + &"r".repeat(100)
    );
}

#[test]
fn a_word_that_is_not_understood_admits_no_whole_class() {
    let files = |uses: &str| {
        let links = format!("a,1,2,1000,{uses}\nb,1,3,2000,all\nc,3,2,2000,all\n");
        crate::rig::Files::new("gmns")
            .with("node.csv", "node_id,x_coord,y_coord\n1,0,0\n2,1000,0\n3,500,1900\n")
            .with("link.csv", format!("link_id,from_node_id,to_node_id,length,allowed_uses\n{links}"))
            .with("demand.csv", "origin,destination,car,truck\n1,2,1,1\n")
    };
    for word in ["authorized", "police", "electric", "resident", "xyzzy"] {
        for kind in ["cars", "auto", "motor_vehicles", "trucks", "sov", "passenger_cars"] {
            for name in [format!("{word}_{kind}"), format!("{word} {kind}"), format!("{kind}-{word}")] {
                assert!(files(&format!("bus;{name}")).refusal(&[]).contains(word), "{name}");
            }
        }
    }
    for name in ["all_vehicles", "general_purpose", "motor vehicles only", "private_cars;heavy_trucks"] {
        assert_eq!(files(name).import(&[]).routes(), ["a"; 2], "{name}");
    }
    for name in [
        "goods vehicles",
        "medium duty vehicles",
        "single unit vehicles",
        "multi occupant vehicles",
        "2+ vehicles",
        "no cars",
        "auto free",
        "car-free",
        "motor vehicle free",
        "all except cars",
    ] {
        let cars = files(name).with("demand.csv", "o,d,trips\n1,2,1\n");
        assert!(cars.refusal(&[]).contains(name), "{name}");
    }
    for name in [
        "sov_toll",
        "auto_toll",
        "auto_free",
        "standard car",
        "single occupant vehicles",
        "all except trucks",
    ] {
        assert_eq!(
            files(name).with("demand.csv", "o,d,trips\n1,2,1\n").import(&[]).routes(),
            ["a"],
            "{name}"
        );
    }
    let by_payment =
        files("sov_toll").with("demand.csv", "o,d,class,trips\n1,2,sov_toll,1\n1,2,sov_free,1\n");
    assert_eq!(by_payment.import(&[]).routes().iter().filter(|route| *route == "a").count(), 1);
    assert_eq!(files("school_bus").import(&[]).routes(), ["b c"; 2]);
}

#[test]
fn a_use_or_a_toll_for_some_of_a_kind_is_not_for_the_rest() {
    for (all, some) in
        [("car", "car_permit"), ("car", "car_electric"), ("auto", "auto_vip"), ("light_truck", "heavy_truck")]
    {
        for is_defined in [false, true] {
            let classed = |files: Files| {
                let files =
                    files.with("demand.csv", format!("o,d,depart,class\nA,D,7:00,{all}\nA,D,7:10,{some}\n"));
                let definitions = format!("use,persons_per_vehicle,pce\n{all},1,1\n{some},1,1\n");
                if is_defined { files.with("use_definition.csv", definitions) } else { files }
            };
            assert_eq!(ways(&classed(bridge("allowed_uses", some)), &[]), "rb", "{some} {is_defined}");
            assert_eq!(
                ways(&classed(bridge(&format!("toll,toll_{some}"), "2,0")), &[]),
                "rb",
                "{some} {is_defined}"
            );
        }
    }
    let import = bridge("toll,toll_car_cash", "0.1,2").import(&[]);
    assert!(import.tolls("07:30") == [0.1] && import.has_note("not used: the tolls for `car_cash`"));
}
