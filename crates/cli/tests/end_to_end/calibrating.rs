//! A demand is adjusted to counts.

use std::collections::BTreeMap;
use std::fs;

use serde_json::Value;
use tidewarp_model::hash::mix;

use crate::rig::Rig;

impl Rig {
    /// The cells of a CSV file's rows.
    pub fn rows(&self, file: &str) -> Vec<Vec<String>> {
        let text = fs::read_to_string(self.path(file)).unwrap();
        text.lines().skip(1).map(|line| line.split(',').map(String::from).collect()).collect()
    }

    /// What a study's last loading has for each row of its counts.
    fn modelled(&self, study: &str) -> Vec<f64> {
        let counts = self.page(study)["counts"]["counts"].clone();
        counts.as_array().unwrap().iter().map(|count| count["modelled"].as_f64().unwrap()).collect()
    }
}

fn for_the_whole_run(file: &str) -> String {
    format!("[[table]]\nfile = '{file}'\nperiod = 'run'\n")
}

/// The example town, with true counts on all its roads, and a `study` of its demand times a factor for each pair of zones.
fn spoiled(factor: impl Fn(u64, u64) -> f64) -> Rig {
    let rig = Rig::new();
    rig.ok("example town");
    let links = rig.rows("town/links.csv");
    let counts = |volumes: &[f64]| {
        let rows =
            links.iter().zip(volumes).map(|(link, volume)| format!("{},{},{volume}\n", link[2], link[3]));
        rig.write("counts.csv", &format!("from_node_id,to_node_id,count\n{}", String::from_iter(rows)));
    };
    counts(&vec![1.0; links.len()]);
    rig.write("whole.toml", &for_the_whole_run("counts.csv"));
    rig.ok("assign town/scenario.toml --counts whole.toml --sequential --out true");
    counts(&rig.modelled("true"));
    let spoil = |row: &Vec<String>| {
        let [from, to, trips] = [0, 1, 2].map(|cell| row[cell].parse::<u64>().unwrap());
        format!("{from},{to},{}\n", trips as f64 * factor(from, to))
    };
    let rows = String::from_iter(rig.rows("town/network/trips.csv").iter().map(spoil));
    rig.write("town/network/trips.csv", &format!("o_zone_id,d_zone_id,volume\n{rows}"));
    rig.ok("import gmns town/network --out roads");
    rig.assign("--set output.bin=30m", "study");
    rig
}

fn figure(record: &Value, pointer: &str) -> f64 {
    record.pointer(pointer).and_then(Value::as_f64).unwrap_or_else(|| panic!("{pointer} is not in {record}"))
}

fn up_or_down(zone: u64) -> f64 {
    if mix(zone).is_multiple_of(2) { 1.3 } else { 0.7 }
}

#[test]
fn a_demand_that_is_out_by_30_percent_is_mended() {
    let ways: [&dyn Fn(u64, u64) -> f64; 4] =
        [&|_, _| 1.3, &|_, _| 0.7, &|from, _| up_or_down(from), &|_, to| up_or_down(to)];
    for (way, factor) in ways.into_iter().enumerate() {
        let rig = spoiled(factor);
        rig.ok("calibrate study --counts whole.toml --sequential --out fitted");
        let record = rig.json("fitted/calibration.json");
        let [before, after] =
            ["before", "after"].map(|when| figure(&record, &format!("/{when}/held_out/rmse")));
        assert!(after < before / 2.0, "{way}: {before} to {after}");
        assert!(figure(&record, "/after/held_out/share_of_good_geh") >= 0.85, "{way}");
        let lengths = figure(&record, "/after/mean_length_m") / figure(&record, "/before/mean_length_m");
        assert!((lengths - 1.0).abs() < 0.02, "{way}: {lengths}");
    }
}

#[test]
fn the_scenario_has_the_reported_demand_and_fit() {
    let rig = spoiled(|_, _| 0.7);
    let said = rig
        .start("calibrate study --counts whole.toml --max-change 10% --sequential --out fitted")
        .exits_with(0);
    said.says("held back by --max-change");
    let demand = rig.rows("fitted/demand.csv");
    assert!(demand.iter().all(|row| (0.9..=1.1).contains(&row[4].parse::<f64>().unwrap())));
    let trips: f64 = demand.iter().map(|row| row[3].parse::<f64>().unwrap()).sum();

    rig.ok("assign fitted/scenario.toml --counts whole.toml --sequential --out again");
    assert!((figure(&rig.json("again/study.json"), "/trips") - trips).abs() < 10.0);
    let after =
        Vec::from_iter(rig.rows("fitted/validation.csv").iter().map(|row| row[8].parse::<f64>().unwrap()));
    assert_eq!(rig.modelled("again"), after);
    assert!(fs::read_to_string(rig.path("fitted/scenario.toml")).unwrap().contains("bin = \"30m\""));
    rig.ok("import gmns town/network --demand ../../fitted/demand.csv --out imported");
}

#[test]
fn counts_that_are_held_out_have_no_say() {
    let rig = spoiled(|_, _| 1.3);
    rig.ok("calibrate study --counts whole.toml --rounds 2 --sequential --out fitted");
    let (rows, mut by_road) = (rig.rows("fitted/validation.csv"), BTreeMap::<_, Vec<_>>::new());
    let counts = rig.rows("counts.csv").into_iter().zip(&rows).map(|(count, row)| {
        let is_held_out = row[5] == "true";
        by_road
            .entry([count[0].clone().min(count[1].clone()), count[0].clone().max(count[1].clone())])
            .or_default()
            .push(is_held_out);
        format!("{},{},{}\n", count[0], count[1], if is_held_out { "5000" } else { &count[2] })
    });
    rig.write("wrong.csv", &format!("from_node_id,to_node_id,count\n{}", String::from_iter(counts)));
    rig.write("wrong.toml", &for_the_whole_run("wrong.csv"));
    assert!(by_road.values().all(|ways| ways.iter().all(|it| *it == ways[0])));
    assert_eq!(by_road.values().filter(|ways| ways[0]).count(), by_road.len() / 5);

    // On workers too, with a stop on the way.
    let mut run = rig.start("calibrate study --counts wrong.toml --rounds 2 --workers 2 --out wrong");
    run.wait_until("a round has begun", || rig.json("wrong/chain-record.json")["runs"].get(4).map(drop));
    run.interrupt();
    assert_eq!(rig.status("wrong")["state"], "stopped");
    rig.start("resume wrong").exits_with(0).says("held out fit worse");
    assert!(
        fs::read(rig.path("wrong/network.bin")).unwrap() == fs::read(rig.path("fitted/network.bin")).unwrap()
    );
    rig.ok("verify wrong");
}

/// 600 cars and 100 trucks drive east in each of two hours, on `north` or `south` as their zones decide.
fn two_roads() -> Rig {
    let rig = Rig::new();
    fs::create_dir(rig.path("files")).unwrap();
    rig.write("files/node.csv", "node_id,x_coord,y_coord\n1,0,0\n2,100,0\n3,0,500\n4,100,500\n");
    rig.write("files/link.csv", "link_id,from_node_id,to_node_id,length\nsouth,1,2,100\nnorth,3,4,100\n");
    rig.write(
        "files/demand.csv",
        "origin,destination,trips,class\n1,2,600,car\n3,4,600,car\n1,2,200,truck\n",
    );
    rig.write("whole.toml", &for_the_whole_run("counts.csv"));
    rig.import("--period 07:00-09:00");
    rig.assign("", "study");
    rig
}

#[test]
fn counts_may_be_of_a_class_a_period_or_a_screenline() {
    let rig = two_roads();
    for (counts, expected) in [
        ("link_id,class,count\nsouth,truck,150\nsouth,cars,750\n", &[[200.0, 150.0], [600.0, 750.0]][..]),
        (
            "link_id,from,to,count\nnorth,7:00,8:00,380\nnorth,8:00,9:00,240\n",
            &[[300.0, 380.0], [300.0, 240.0]],
        ),
        ("link_id,screenline,count\nnorth,river,\nsouth,river,\n,river,1700\n", &[[1400.0, 1700.0]]),
        (
            "link_id,screenline,count\nnorth,river,500\nsouth,river,700\n",
            &[[600.0, 500.0], [800.0, 700.0], [1400.0, 1200.0]],
        ),
        ("link_id,weight,count\nnorth,100,500\nnorth,1,700\n", &[[600.0, 500.0], [600.0, 500.0]]),
        ("link_id,weight,count\nnorth,100,500\nnorth,1,900\nnorth,1,901\n", &[[600.0, 500.0]; 3]),
    ] {
        rig.write("counts.csv", counts);
        fs::remove_dir_all(rig.path("fitted")).ok();
        rig.ok("calibrate study --counts whole.toml --sequential --out fitted");
        let rows = rig.rows("fitted/validation.csv");
        assert_eq!(rows.len(), expected.len(), "{counts}");
        for (row, [before, after]) in rows.iter().zip(expected) {
            let own = [7, 8].map(|cell| row[cell].parse::<f64>().unwrap());
            // The demand is trusted too, so a count is met only in large part.
            assert!(
                (own[0] - before).abs() < 3.0 && (own[1] - after).abs() < 0.35 * (after - before).abs(),
                "{row:?}"
            );
        }
    }
}

#[test]
fn what_cannot_be_calibrated_is_refused() {
    let rig = two_roads();
    for (counts, options, says) in [
        ("link_id,class,count\nsouth,van,150\n", "", "counts.csv:2: no trips are of the class `van`"),
        ("link_id,screenline,count\n,river,150\n", "", "counts.csv:2: no row says which links"),
        ("link_id,count\nsouth,150\n", "--holdout 100%", "every count is held out"),
        ("link_id,count\nsouth,150\n", "--max-change 0", "expected a share over 0"),
    ] {
        rig.write("counts.csv", counts);
        rig.refuses(&format!("calibrate study --counts whole.toml {options} --out fitted"), says);
    }
}

/// With 2,000 trips the import sends some round by the detour, and with 1,000 none. One iteration cannot bring them back.
#[test]
fn the_adjusted_demand_does_not_keep_the_detours_of_the_old() {
    for (importing, on_main) in [("", 1.0), ("--without-link main", 0.0)] {
        let rig = crate::fork::fork(3000, 2000);
        let links = "link_id,from_node_id,to_node_id,length,free_speed,capacity\n\
                     in,1,2,3000,60,9000\nmain,2,3,3000,60,1200\nround,2,3,3600,60,9000\nout,3,4,3000,60,9000\n";
        rig.write("files/link.csv", links);
        rig.import(importing);
        rig.assign("--iterations 1", "study");
        rig.write("counts.csv", "link_id,count,held_out\nin,1000,false\nmain,1000,true\n");
        rig.ok("calibrate study --counts counts.csv --max-change 70% --out fitted");
        let after = Vec::from_iter(
            rig.rows("fitted/validation.csv").iter().map(|row| row[8].parse::<f64>().unwrap()),
        );
        assert!(after[0] < 1100.0 && after[1] == on_main * after[0], "{after:?}");
    }
}

/// A grid of short streets, which the counted traffic locks up.
#[test]
fn a_demand_that_locks_up_is_not_the_result() {
    let rig = Rig::new();
    fs::create_dir(rig.path("files")).unwrap();
    let lines = |heading: &str, rows: Vec<String>| format!("{heading}\n{}\n", rows.join("\n"));
    let nodes = (0..25).map(|at| format!("{at},{},{}", at / 5 * 60, at % 5 * 60));
    rig.write("files/node.csv", &lines("node_id,x_coord,y_coord", nodes.collect()));
    let pairs = || (0..25).flat_map(|from| (0..25).map(move |to| (from, to)));
    let streets = || pairs().filter(|&(from, to)| to == from + 5 || to == from + 1 && to % 5 > 0);
    let links = streets().map(|(from, to)| format!("{from}-{to},{from},{to},false,60,600,40"));
    let heading = "link_id,from_node_id,to_node_id,directed,length,capacity,free_speed";
    rig.write("files/link.csv", &lines(heading, links.collect()));
    let trips = pairs().filter(|(from, to)| from != to).map(|(from, to)| format!("{from},{to},4"));
    rig.write("files/demand.csv", &lines("origin,destination,trips", trips.collect()));
    rig.write(
        "counts.csv",
        &lines("link_id,count", streets().map(|(from, to)| format!("{from}-{to},400")).collect()),
    );
    rig.import("--period 07:00-07:15 --accept demand --length-unit metres --speed-unit kph");
    rig.assign("--iterations 3", "study");
    assert_eq!(rig.json("study/study.json")["locked_up"], false);

    let said =
        rig.start("calibrate study --counts counts.csv --rounds 1 --sequential --out fitted").exits_with(0);
    said.says("so the round starts from the study's");
    assert_eq!(rig.json("fitted/calibration.json")["after"]["trips"], 2400.0);
    rig.ok("verify fitted");
}
