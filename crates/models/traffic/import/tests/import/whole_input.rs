//! Every heading, unit and cell changes the import, or is named by it.

use rayon::prelude::*;

use crate::gmns::town;
use crate::matsim::ring;
use crate::rig::Files;

/// Every cell of these matters.
const TABLES: [(&str, &str); 14] = [
    ("config.csv", "long_length,speed,short_length\nkm,kph,meter"),
    ("demand.csv", "origin,destination,class,start,end,trips\nA,D,truck,07:00,08:00,20"),
    ("use_definition.csv", "use,pce,vot\ntruck,2,30"),
    ("use_group.csv", "use_group,uses\nbig,truck"),
    ("time_set_definitions.csv", "timeday_id,wednesday,start_time,end_time\npeak,1,07:00,09:00"),
    ("link_tod.csv", "link_id,timeday_id,capacity,free_speed,toll\nring1,peak,900,20,2"),
    ("segment.csv", "segment_id,link_id,start_lr,end_lr,free_speed,capacity\ns,bridge,100,300,20,900"),
    ("segment_tod.csv", "segment_id,timeday_id,free_speed,allowed_uses\ns,peak,10,big"),
    ("movement.csv", "mvmt_id,ib_link_id,ob_link_id,penalty\n1,west,bridge,4"),
    ("signal_timing_plan.csv", "timing_plan_id,start_time,end_time,cycle_length\nday,06:00,20:00,60"),
    (
        "signal_timing_phase.csv",
        "timing_phase_id,timing_plan_id,min_green,clearance\np2,day,20,5\np4,day,30,5",
    ),
    ("signal_phase_mvmt.csv", "timing_phase_id,mvmt_id\np2,1"),
    ("signal_coordination.csv", "timing_plan_id,offset\nday,10"),
    ("dynamic_traffic_management.csv", "link_id,time_period,capacity_ratio\nring2,0700_0800,0.25"),
];

fn sample() -> Files {
    TABLES.iter().fold(town(), |files, (name, text)| files.with(name, text))
}

/// The network, if there is one, and all that is said in lower case.
fn outcome(files: Files) -> (Option<Vec<u8>>, String) {
    match files.try_import(&[]) {
        Ok(import) => (Some(import.compiled()), import.summary.caveats.warnings().concat().to_lowercase()),
        Err(error) => (None, error.to_string().to_lowercase()),
    }
}

fn with_cell(name: &str, [row, column]: [usize; 2], change: impl Fn(&str) -> String) -> Files {
    let text = String::from_utf8(sample().contents(name).into()).unwrap();
    let mut cells =
        Vec::from_iter(text.lines().map(|line| Vec::from_iter(line.split(',').map(String::from))));
    cells[row][column] = change(&cells[row][column]);
    sample().with(name, Vec::from_iter(cells.iter().map(|row| row.join(","))).join("\n"))
}

#[test]
fn no_heading_unit_or_cell_is_passed_over_in_silence() {
    let (clean, usual) = outcome(sample());
    assert!(clean.is_some() && !usual.contains("does not use"), "{usual}");
    TABLES.par_iter().zip(0..TABLES.len()).for_each(|(&(name, text), table)| {
        for (column, heading) in text.lines().next().unwrap().split(',').enumerate() {
            let seed = tidewarp_model::hash::mix((100 * table + column) as u64) as usize;
            let word = ["zzz", "zzz_name", "note_zzz", "obs_zzz", "ped_zzz"][seed % 5];
            let (network, said) = outcome(with_cell(name, [0, column], |it| format!("{it}_{word}")));
            assert!(network.is_none() || said.contains("zzz"), "{name}: {heading}_{word}: {said}");

            let is_a_figure = !heading.ends_with("_id")
                && heading != "wednesday"
                && text.lines().nth(1).unwrap().split(',').nth(column).unwrap().parse::<f64>().is_ok();
            for unit in ["hundreds", ["ft", "mph", "%", "furlongs", "per day", "per km"][seed % 6]]
                .iter()
                .filter(|_| is_a_figure)
            {
                let (network, said) = outcome(with_cell(name, [0, column], |it| format!("{it} ({unit})")));
                assert!(network != clean || said != usual, "{name}: {heading} ({unit}): {said}");
            }

            let other =
                |cell: &str| cell.parse::<f64>().map_or("zzz".into(), |number| (2.0 * number).to_string());
            assert!(
                outcome(with_cell(name, [1, column], other)).0 != clean,
                "{name}: the cell under {heading}"
            );
        }
        let wider = text.replacen('\n', ",zzz_name\r", 1).replace('\n', ",x\n") + ",x";
        assert!(outcome(sample().with(name, wider)).1.contains("zzz_name"), "{name}: a further column");
        let dressed = format!("# Exported today\nOur town\n{}", text.replacen('_', " ", 1));
        assert!(outcome(sample().with(name, dressed)).0 == clean, "{name} under a title");
    });
}

#[test]
fn other_words_for_the_same_give_the_same() {
    let clean = sample().import(&[]).compiled();
    for (name, old, new) in [
        (
            "segment.csv",
            "start_lr,end_lr,free_speed,capacity\ns,bridge,100,300",
            "start_lr (km),end_lr (km),free_speed,capacity (veh/h/lane)\ns,bridge,0.1,0.3",
        ),
        ("demand.csv", "trips\nA,D,truck,07:00,08:00,20", "Trips (hundreds)\nA,D,truck,07:00,08:00,0.2"),
        ("demand.csv", "class", "class_name"),
        ("demand.csv", "truck", "truck."),
        (
            "time_set_definitions.csv",
            "wednesday,start_time,end_time\npeak,1,07:00,09:00",
            "Wed,start_time,end_time\npeak,1,07:00,09:00\npeak,0,10:00,11:00",
        ),
        ("use_definition.csv", "truck", "Trucks"),
    ] {
        assert!(sample().edit(name, old, new).import(&[]).compiled() == clean, "{new}");
    }
    let wide = town().edit("link.csv", "capacity", "capacity (veh/h per link)").edit(
        "link.csv",
        "1800,1,auto",
        "1800,2,auto",
    );
    assert!(wide.import(&[]).text("links.csv").contains(",1800.0,2.0,"));
    assert!(town().edit("demand.csv", "volume", "volume (veh/day)").refusal(&[]).contains("for 24 h"));
}

#[test]
fn a_capacity_is_for_an_hour_only_if_its_unit_allows_that() {
    let with = |unit| town().edit("link.csv", "capacity", &format!("capacity ({unit})"));
    for unit in ["veh/weekday", "veh/period"] {
        assert!(with(unit).refusal(&[]).contains("--capacity-scale"), "{unit}");
    }
    for unit in ["veh p/h", "veh/h/d"] {
        assert!(with(unit).import(&[]).compiled() == town().import(&[]).compiled(), "{unit}");
    }
}

#[test]
fn a_road_for_some_vehicles_is_not_opened_to_all() {
    let with = |uses| town().edit("link.csv", "1800,1,auto", &format!("1800,1,{uses}"));
    for uses in ["authorized_vehicles", "service vehicles"] {
        assert!(with(uses).refusal(&[]).contains(uses));
    }
    for uses in ["vehicles", "motor_vehicles", "all vehicles"] {
        assert_eq!(with(uses).import(&[]).routes(), town().import(&[]).routes());
    }
}

#[test]
fn small_files_cannot_fill_the_memory() {
    // These would take under a gigabyte without the limit.
    let anchors =
        String::from_iter((1..8).map(|n| format!("a{n}: &a{n} [{}]\n", format!("*a{}, ", n - 1).repeat(9))));
    for (name, text, says) in [
        ("settings.yml", format!("a0: &a0 x\n{anchors}"), "too large"),
        ("settings.yml", "- ".repeat(50_000), "too deeply"),
        ("demand.csv", format!("o,d,trips{}\nA,D,1\n", ",x".repeat(100_000)), "more than 65536 columns"),
        ("demand.csv", format!("o,d,trips\nA,D,1{}\n", ",".repeat(32 << 20)), "512 MiB"),
    ] {
        let said = town().with(name, text).refusal(&[]);
        assert!(said.contains(name) && said.contains(says), "{said}");
    }
}

#[test]
fn the_files_that_a_configuration_names_must_be_what_it_says() {
    let with = |module: &str, name: &str, value: &str| {
        let parameters =
            format!("<param name='timeVariantNetwork' value='true'/><param name='{name}' value='{value}'/>");
        ring().with("config.xml", format!("<config><module name='{module}'>{parameters}</module></config>"))
    };
    for text in ["", "version 1\noid sha256:0\n", "<network/>"] {
        for (module, name) in [("network", "inputChangeEventsFile"), ("facilities", "inputFacilitiesFile")] {
            assert!(with(module, name, "more.txt").with("more.txt", text).refusal(&[]).contains("more.txt:"));
        }
    }
    assert!(with("facilities", "inputFacilitiesFile", "gone.xml").import(&[]).has_note("gone.xml"));
    assert_eq!(
        with("qsim", "endTime", "-Infinity").import(&[]).summary.trips,
        ring().import(&[]).summary.trips
    );
}
