//! `compare`, in the cases where it once gave a wrong answer with confidence.

use std::fs;

use serde_json::Value;

use crate::rig::Rig;

/// Each link is `id,from,to,km,km/h,capacity`, with one lane. The trips leave within one hour.
fn study(links: &[&str], demand: &str, options: &str) -> Rig {
    let rig = Rig::new();
    fs::create_dir(rig.path("files")).unwrap();
    rig.write("files/node.csv", "node_id,x_coord,y_coord\nA,0,0\nB,3000,0\nC,6000,0\nD,3000,3000\n");
    let rows = String::from_iter(links.iter().map(|link| format!("{link},1,true\n")));
    let heading = "link_id,from_node_id,to_node_id,length,free_speed,capacity,lanes,directed";
    rig.write("files/link.csv", &format!("{heading}\n{rows}"));
    rig.write("files/demand.csv", &format!("o_zone_id,d_zone_id,volume\n{demand}\n"));
    rig.ok(&format!(
        "import gmns files --period 07:00-08:00 --length-unit km --speed-unit kph {options} --out roads"
    ));
    rig.ok("assign roads/scenario.toml --sequential --out study");
    rig
}

struct Verdict(Value);

impl Verdict {
    fn of(rig: &Rig, project: &str, options: &str) -> Self {
        rig.write("project.toml", project);
        fs::remove_dir_all(rig.path("out")).ok();
        rig.ok(&format!("compare study --project project.toml --seeds 3 {options} --sequential --out out"));
        Self(rig.json("out/comparison.json"))
    }

    fn saved(&self, key: &str) -> f64 {
        self.0["vehicle_hours_saved"][key].as_f64().unwrap()
    }

    #[track_caller]
    fn assert_near(&self, saved: f64, share: f64) {
        assert!(
            (self.saved("mean") - saved).abs() <= share * saved.abs(),
            "{}, not {saved}",
            self.saved("mean")
        );
    }

    #[track_caller]
    fn assert_covers(&self, saved: f64) {
        let interval = self.saved("low")..=self.saved("high");
        assert!(interval.contains(&saved), "{interval:?} leaves out {saved}");
    }

    #[track_caller]
    fn assert_withheld(&self, cause: &str, case: Option<&str>) {
        let doubt = &self.0["doubts"][0];
        assert!(
            self.0["effect"] == "unknown" && doubt["cause"] == cause && doubt["case"].as_str() == case,
            "{doubt}"
        );
    }

    fn warns(&self, words: &str) -> bool {
        self.0["warnings"].to_string().contains(words)
    }
}

/// A queue on `neck` grows back over B, and holds up the trips to D.
const JUNCTION: [&str; 3] = ["in,A,B,3,60,2700", "neck,B,C,3,60,900", "side,B,D,3,60,1800"];

#[test]
fn a_cut_in_capacity_costs_its_whole_queue_on_a_last_link_and_after_the_end() {
    let rig = study(&["first,A,B,3,60,1800", "last,B,C,3,60,1800"], "A,C,600", "");
    let cut = |link: &str, capacity: u32| {
        Verdict::of(&rig, &format!("[[change]]\nlinks = ['{link}']\ncapacity = {capacity}"), "--iterations 4")
    };
    // The last trip waits for all the hours that the link needs but one, and the mean trip half as long.
    for (link, capacity, hours) in [("last", 300, 2.0), ("last", 50, 12.0), ("first", 50, 12.0)] {
        let verdict = cut(link, capacity);
        verdict.assert_near(-600.0 * (hours - 1.0) / 2.0, 0.01);
        assert!(!verdict.warns("had not arrived"));
    }
    let endless = cut("first", 10);
    endless.assert_withheld("unfinished_trips", Some("project"));
    assert!(endless.warns("had not arrived"));
}

#[test]
fn a_road_that_nobody_uses_has_no_effect() {
    let rig = study(&[&JUNCTION[..], &["back,D,B,3,60,1800"]].concat(), "A,C,900\nB,C,900\nA,D,900", "");
    for project in [
        "[[add]]\nid = 'idle'\nfrom = 'C'\nto = 'B'\nlength_m = 3000\nspeed_kph = 60\nlanes = 8",
        "[[widen]]\nlinks = ['back']\nlanes = 7",
    ] {
        let verdict = Verdict::of(&rig, project, "--iterations 2");
        assert_eq!([verdict.saved("low"), verdict.saved("high")], [0.0; 2], "{project}");
    }
}

/// Few drivers switch in an iteration for so small a gain, so the effect creeps up long after the gap has met its goal.
#[test]
fn the_interval_covers_an_effect_that_drivers_are_slow_to_find() {
    let rig = study(&["old,A,C,30,60,1800"], "A,C,600", "");
    let project = "[[add]]\nid = 'new'\nfrom = 'A'\nto = 'C'\nlength_m = 29000\nspeed_kph = 60";
    let all_save_a_minute = 600.0 / 60.0;
    let default = Verdict::of(&rig, project, "");
    default.assert_near(all_save_a_minute, 0.02);
    default.assert_covers(all_save_a_minute);
    assert_eq!(default.0["effect"], "saves");

    let barely = project.replace("29000", "29940");
    let (default, short) = (Verdict::of(&rig, &barely, ""), Verdict::of(&rig, &barely, "--iterations 20"));
    default.assert_covers(0.06 * all_save_a_minute);
    short.assert_covers(0.06 * all_save_a_minute);
    assert!(short.saved("mean") < 0.03 * all_save_a_minute && short.warns("still moving"));
}

#[test]
fn a_verdict_on_a_sample_is_that_on_all_the_trips() {
    const WIDEN: &str = "[[widen]]\nlinks = ['neck']";
    for neck in [JUNCTION[1], "neck,B,C,0.6,60,1200"] {
        let study = |options| study(&[JUNCTION[0], neck, JUNCTION[2]], "A,C,1500\nA,D,1100", options);
        let (whole, rig) =
            (Verdict::of(&study(""), WIDEN, "--iterations 4").saved("mean"), study("--sample 0.02"));
        let by_table = Verdict::of(&rig, WIDEN, "--iterations 4");
        by_table.assert_near(whole, 1e-6);
        assert!(by_table.0["effect"] == "saves" && !by_table.warns("sample"));

        fs::remove_file(rig.path("study/all-trips.bin")).unwrap();
        let by_clones = Verdict::of(&rig, WIDEN, "--iterations 4");
        by_clones.assert_near(whole, 0.02);
        assert!(by_clones.0["effect"] == "saves" && by_clones.warns("cloned"));
        assert_eq!(rig.summary("out/base").rows["trips"], 2600);
        ["verify out/project", "resume out", "report out"].iter().for_each(|command| drop(rig.ok(command)));
    }
}

#[test]
fn an_estimate_on_a_sample_finds_the_benefit_of_ending_a_queue_that_blocks_others() {
    let widen = |options| {
        let rig = study(&JUNCTION, "A,C,1500\nA,D,1100", options);
        Verdict::of(&rig, "[[widen]]\nlinks = ['neck']", "--iterations 4 --sample-only")
    };
    let (whole, sample) = (widen(""), widen("--sample 0.1"));
    sample.assert_near(whole.saved("mean"), 0.08);
    widen("--sample 0.5").assert_near(whole.saved("mean"), 0.08);
    widen("--sample 0.05").assert_near(whole.saved("mean"), 0.08);
    sample.assert_covers(whole.saved("mean"));
    sample.assert_withheld("sample_only", None);
    assert!(sample.warns("A sample can misjudge") && !whole.warns("sample") && whole.0["effect"] == "saves");
}

#[test]
fn an_estimate_on_a_sample_covers_the_cost_of_busy_signals() {
    let streets = |text: &str| String::from_iter((0..8).map(|it| text.replace('#', &it.to_string())));
    let signals = streets(
        "[[signal]]\nnode = 'B#'\ncycle = 90\ngreens = [{ from = ['in#'], start = 0, length = 40 }]\n",
    );
    for (trips, share) in [(2000, 0.1), (3000, 0.1), (3000, 0.02), (3300, 0.1), (3300, 0.02)] {
        let rig = Rig::new();
        fs::create_dir(rig.path("files")).unwrap();
        for (file, heading, rows) in [
            ("node", "node_id,x_coord,y_coord", "A#,0,#000\nB#,500,#000\nC#,1000,#000\n"),
            (
                "link",
                "link_id,from_node_id,to_node_id,length,free_speed,lanes,capacity",
                "in#,A#,B#,500,60,2,1800\nout#,B#,C#,500,60,2,1800\n",
            ),
            ("demand", "origin,destination,trips", &format!("A#,C#,{trips}\n")),
        ] {
            rig.write(&format!("files/{file}.csv"), &format!("{heading}\n{}", streets(rows)));
        }
        rig.import(&format!("--period 07:00-09:00 --sample {share}"));
        rig.assign("", "study");
        let [whole, sample] =
            ["", "--sample-only"].map(|it| Verdict::of(&rig, &signals, &format!("--iterations 2 {it}")));
        println!("{trips} {share}: {} for {}", sample.0["vehicle_hours_saved"], whole.saved("mean"));
        sample.assert_covers(whole.saved("mean"));
        assert!(sample.saved("low") > 2.5 * whole.saved("mean"));
        ["resume out", "verify out"].iter().for_each(|command| drop(rig.ok(command)));
        assert_eq!(rig.json("out/comparison.json")["margins"], sample.0["margins"]);
    }
}

#[test]
fn a_project_that_connects_skipped_trips_is_not_judged_without_them() {
    let links = ["in,A,B,3,60,1800", "bridge,B,C,3,60,900", "out,C,D,4.3,60,1800"];
    for options in ["--accept routes", "--accept routes --sample 0.1"] {
        let rig = study(&links, "A,C,600\nD,C,500", options);
        let add = |from: &str| {
            let project = format!(
                "[[add]]\nid = 'new'\nfrom = '{from}'\nto = 'B'\nlength_m = 3000\nspeed_kph = 60\ntwo_way = false"
            );
            Verdict::of(&rig, &project, "--iterations 2")
        };
        let suburb = add("D");
        // The bridge's queue grows for an hour to 200 cars, which take 800 s. The old trips wait half of that on average.
        assert!(suburb.0["effect"] == "costs" && (suburb.saved("mean") + 66.7).abs() < 2.0, "{}", suburb.0);
        assert!(suburb.warns("a route to 500 trips") && add("A").0["effect"] != "unknown");
    }
}

#[test]
fn so_it_is_not_if_it_connects_them_for_a_third_of_their_period() {
    let links = ["in,A,B,3,60,1800", "bridge,B,C,3,60,900", "out,C,D,4.3,60,1800"];
    let rig = study(&links, "A,C,600\nD,C,900", "--accept routes");
    let road = "[[add]]\nid = 'new'\nfrom = 'D'\nto = 'B'\nlength_m = 3000\nspeed_kph = 60\ntwo_way = false";
    let project = format!("{road}\n[[ban]]\nlinks = ['new', 'bridge']\nto = '07:42'");
    let verdict = Verdict::of(&rig, &project, "--iterations 2");
    // For 20 minutes the bridge's queue grows to 800 s, and 200 old trips wait half of that on average.
    assert!(verdict.0["effect"] == "costs" && (verdict.saved("mean") + 22.2).abs() < 3.0, "{}", verdict.0);
}

#[test]
fn there_is_no_verdict_before_routes_have_settled_and_by_default_it_waits_for_that() {
    let rig = study(&["old,A,C,30,60,1800"], "A,C,600", "");
    let project = "[[add]]\nid = 'new'\nfrom = 'A'\nto = 'C'\nlength_m = 30000\nspeed_kph = 90";
    Verdict::of(&rig, project, "--iterations 1").assert_withheld("not_settled", Some("project"));
    assert_eq!(Verdict::of(&rig, project, "").0["effect"], "saves");
}

/// Drivers are slow to find so small a gain, so the iterations are always worth doubling.
#[test]
fn work_is_doubled_as_far_as_the_budget_allows() {
    let rig = study(&["old,A,C,30,60,1800"], "A,C,600", "");
    let project = "[[add]]\nid = 'new'\nfrom = 'A'\nto = 'C'\nlength_m = 29940\nspeed_kph = 60";
    for (budget, iterations) in [(0, 20), (239, 20), (240, 40)] {
        let verdict = Verdict::of(&rig, project, &format!("--budget {budget}")).0;
        assert!(
            verdict["iterations"] == iterations && verdict["work"] == 6.0 * f64::from(iterations),
            "{budget}"
        );
        assert_eq!(verdict["settled"], false);
    }
}

#[test]
fn a_later_first_seed_repeats_the_later_seeds() {
    let rig = study(&JUNCTION, "A,C,1500\nA,D,1100", "");
    let seeds = |options| Verdict::of(&rig, "[[widen]]\nlinks = ['neck']", options).0["seeds"].clone();
    let (first, later) = (seeds("--iterations 2"), seeds("--iterations 2 --first-seed 3"));
    assert!(later[0] == first[2] && later[1] != first[1]);
}

#[test]
fn there_is_none_in_gridlock() {
    let rig = Rig::new();
    let crush = "--set city.intersections=100 --set demand.trips=20000 --iterations 1";
    rig.ok(&format!("assign small.toml {crush} --sequential --no-report --out study"));
    let verdict = Verdict::of(&rig, "[[widen]]\nlinks = [130]", "--iterations 1 --no-report");
    verdict.assert_withheld("locked_up", Some("base"));
}

/// Six queues merge into the one road, so the furthest stands for minutes. That road is never idle, whoever is forced on.
#[test]
fn there_is_one_if_vehicles_are_forced_on_without_changing_the_hours() {
    let rig = Rig::new();
    let rows = |row: fn(u32) -> String| String::from_iter((1..=6).map(row));
    fs::create_dir(rig.path("files")).unwrap();
    rig.write("files/node.csv", &format!("node_id\n0\nfar\n{}", rows(|at| format!("{at}\n1{at}\n"))));
    let links =
        rows(|at| format!("on{at},{at},{},100,60,1800,1\nside{at},1{at},{at},100,60,1800,1\n", at - 1));
    let heading = "link_id,from_node_id,to_node_id,length,free_speed,capacity,lanes";
    rig.write("files/link.csv", &format!("{heading}\nbridge,0,far,300,60,300,1\n{links}"));
    rig.write(
        "files/demand.csv",
        &format!("o_node_id,d_node_id,volume\n{}", rows(|at| format!("1{at},far,150\n"))),
    );
    rig.import("--length-unit m --speed-unit kph --accept demand");
    let study = rig.assign("--set end=18:00", "study");
    assert!(
        study["history"][0]["forced_releases"].as_u64() > Some(45) && study["converged"] == true,
        "{study}"
    );
    let verdict = Verdict::of(&rig, "[[change]]\nlinks = ['bridge']\ncapacity = 450", "");
    verdict.assert_near(900.0 * (3.0 - 2.0) / 2.0, 0.02);
    assert_eq!(verdict.0["effect"], "saves");
}

/// From 0 to 40, with a turn at every node. That is more than a vehicle can carry.
fn winding_road(trips: u32) -> Rig {
    let rig = Rig::new();
    let rows = |row: fn(u32) -> String| String::from_iter((0..=40).map(row));
    fs::create_dir(rig.path("files")).unwrap();
    rig.write(
        "files/node.csv",
        &format!(
            "node_id,x_coord,y_coord\n41,4100,100\n{}",
            rows(|at| {
                let (x, y) = (100 * at, 100 * (at % 2));
                format!("{at},{x},{y}\nend{at},{},{}\n", x + 50, 2 * y as i32 - 50)
            })
        ),
    );
    let links =
        rows(|at| format!("stub{at},{at},end{at},70,60,1800,1\non{at},{at},{},140,60,900,1\n", at + 1));
    rig.write(
        "files/link.csv",
        &format!("link_id,from_node_id,to_node_id,length,free_speed,capacity,lanes\n{links}"),
    );
    rig.write("files/demand.csv", &format!("o_node_id,d_node_id,volume\n0,40,{trips}\n"));
    rig
}

#[test]
fn all_the_trips_can_borrow_the_long_routes_of_a_sample() {
    let rig = winding_road(600);
    rig.import("--length-unit m --speed-unit kph --sample 0.1");
    rig.assign("", "study");
    let verdict = Verdict::of(&rig, "[[change]]\nlinks = ['on7']\nspeed_factor = 0.5", "--iterations 2");
    verdict.assert_near(-600.0 * 8.4 / 3600.0, 0.02);
}

/// It has too few places to give any back.
#[test]
fn so_it_does_behind_a_short_bottleneck() {
    let widen = |options| {
        let rig = study(&[JUNCTION[0], "neck,B,C,0.6,60,1200", JUNCTION[2]], "A,C,1500\nA,D,1100", options);
        Verdict::of(&rig, "[[widen]]\nlinks = ['neck']", "--iterations 4 --sample-only")
    };
    let whole = widen("").saved("mean");
    widen("--sample 0.1").assert_near(whole, 0.08);
    widen("--sample 0.05").assert_near(whole, 0.08);
}
