//! Projects and studies with classes, tolls, bans, closures and signal plans.

use std::collections::BTreeMap;

use rustix::process::Signal;
use serde_json::Value;

use crate::fork::{fork, matsim};
use crate::rig::Rig;

/// The fork with a study of 300 cars, and 150 trucks that value their time three times as much. The detour takes 72 s more.
fn cars_and_trucks() -> Rig {
    let rig = fork(3000, 300);
    let table = "[[table]]\nfile = 'demand.csv'\nperiod = '07:00-08:00'\n";
    rig.write(
        "files/demand.toml",
        &format!("{table}class = 'car'\nvot = 20\n{table}class = 'truck'\nscale = 0.5\npce = 2.5\nvot = 60"),
    );
    rig.ok("import gmns files --demand files/demand.toml --out roads");
    rig.assign("", "study");
    rig
}

impl Rig {
    /// Compares `study` with a project, in place of any earlier one.
    pub fn judge(&self, project: &str) -> Value {
        std::fs::remove_dir_all(self.path("project")).ok();
        self.saving(project, 12);
        self.json("project/comparison.json")
    }

    /// How many trips of each class went how far with the project.
    fn distances(&self) -> Vec<([u32; 2], u32)> {
        let mut counts = BTreeMap::new();
        for row in self.trips(["class", "distance_m"]) {
            *counts.entry(row).or_default() += 1;
        }
        counts.into_iter().collect()
    }

    fn trips<const N: usize>(&self, columns: [&str; N]) -> Vec<[u32; N]> {
        let table = self.ok("follow project/project --table trips");
        let mut rows = table.lines().map(|line| Vec::from_iter(line.split(',')));
        let headings = rows.next().unwrap();
        let places = columns.map(|name| headings.iter().position(|&heading| heading == name).unwrap());
        rows.map(|row| places.map(|place| row[place].parse().unwrap())).collect()
    }
}

#[track_caller]
fn assert_near(figure: &Value, expected: f64, tolerance: f64) {
    assert!(
        (figure.as_f64().unwrap() - expected).abs() <= tolerance,
        "{figure} is not within {tolerance} of {expected}"
    );
}

/// A toll of 1 is worth 180 s to a car and 60 s to a truck.
#[test]
fn only_those_who_value_the_time_pay_a_toll_and_what_they_pay_is_no_loss() {
    let rig = cars_and_trucks();
    let appraisal = &rig.judge("[[toll]]\nlinks = ['main']\nprice = 1")["appraisal"];
    assert_eq!(rig.distances(), [([0, 7200], 300), ([1, 6000], 150)]);
    assert_near(&appraisal["project_revenue"], 150.0, 0.0);
    let cars_loss = 300.0 * 72.0 / 3600.0 * 20.0;
    assert_near(&appraisal["net_benefit"]["mean"], -cars_loss, 3.0);
    assert_near(&appraisal["drivers_benefit"], -cars_loss - 150.0, 3.0);
}

/// The free road passes 900 an hour. All take it until its queue costs as much as the toll and the detour, 180 s and 72 s. The
/// queue then stays so until the last of 1,500 has set out, so that road passes 900 an hour for 3,600 s and 252 s more.
#[test]
fn drivers_split_between_a_tolled_road_and_a_free_one_as_the_closed_form_says() {
    let rig = fork(3000, 1500);
    let links = std::fs::read_to_string(rig.path("files/link.csv")).unwrap();
    rig.write("files/link.csv", &links.replace("3,3000,1,60,1800", "3,3000,1,60,900"));
    rig.import("");
    rig.assign("", "study");
    rig.saving("[[toll]]\ncordon = [5]\nprice = 1", 60);
    assert_near(
        &rig.json("project/comparison.json")["appraisal"]["project_revenue"],
        1500.0 - 3852.0 / 4.0,
        6.0,
    );
}

#[test]
fn bans_hold_for_their_classes_and_closures_for_their_hours() {
    let rig = cars_and_trucks();
    for ban in
        ["restrict]]\nlinks = ['main']", "ban]]\nnodes = [1, 2, 3]", "ban]]\nlinks = ['in', 'main', 'out']"]
    {
        rig.judge(&format!("[[{ban}\nclasses = ['truck']"));
        assert_eq!(rig.distances(), [([0, 6000], 300), ([1, 7200], 150)], "{ban}");
    }
    rig.judge("[[restrict]]\nlinks = ['main']\nallow = ['truck']");
    assert_eq!(rig.distances(), [([0, 7200], 300), ([1, 6000], 150)]);

    // A trip is on `main` from two to five minutes after it leaves.
    rig.judge("[[close]]\nlinks = ['main']\nfrom = '07:20'\nto = '07:40'");
    for [depart, distance_m] in rig.trips(["depart", "distance_m"]) {
        match depart / 60_000 % 60 {
            ..8 | 44.. => assert_eq!(distance_m, 6000, "{depart}"),
            15..36 => assert_eq!(distance_m, 7200, "{depart}"),
            _ => {}
        }
    }
}

#[test]
fn a_penalty_or_a_red_is_borne_until_it_outweighs_the_detour() {
    let rig = cars_and_trucks();
    let penalty = |seconds| format!("[[ban]]\nlinks = ['in', 'main']\npenalty = {seconds}");
    assert_near(&rig.judge(&penalty(40))["vehicle_hours_saved"]["mean"], -450.0 * 40.0 / 3600.0, 0.01);
    assert_near(&rig.judge(&penalty(200))["vehicle_hours_saved"]["mean"], -450.0 * 72.0 / 3600.0, 0.1);
    let greens = "{ from = ['in'], to = ['main'], start = 0, length = 100 }, { from = ['in'], to = ['d1'], start = 0, length = 600 }";
    rig.judge(&format!("[[signal]]\nnode = 2\ncycle = '10m'\ngreens = [{greens}]"));
    // A trip reaches the light two minutes after it leaves, and the last 72 s of the red are worth the wait.
    for [depart, distance_m] in rig.trips(["depart", "distance_m"]) {
        match (depart / 1000 + 120) % 600 {
            ..95 | 535.. => assert_eq!(distance_m, 6000, "{depart}"),
            100..523 => assert_eq!(distance_m, 7200, "{depart}"),
            _ => {}
        }
    }
    let on_main: u32 = rig.distances().iter().filter(|it| it.0[1] == 6000).map(|it| it.1).sum();
    assert!(on_main.abs_diff(450 * (100 + 72) / 600) <= 2, "{on_main}");
}

#[test]
fn a_project_lifts_the_tolls_bans_and_closures_that_were_imported() {
    let tod = |column, value| {
        ("link_tod.csv", format!("link_id,time_day,{column}\nmain,11111111_0500_1100,{value}\n"))
    };
    let movements = ("movement.csv", "mvmt_id,node_id,ib_link_id,ob_link_id\n1,2,in,d1\n".into());
    for ((file, text), project) in [
        (tod("toll", 500), "[[toll]]\nlinks = ['main']\nprice = 0"),
        (tod("capacity", 0), "[[close]]\nlinks = ['main']\nlift = true"),
        (movements, "[[ban]]\nlinks = ['in', 'main']\nlift = true"),
    ] {
        let rig = fork(3000, 100);
        rig.write(&format!("files/{file}"), &text);
        rig.import("--vot 20");
        rig.assign("", "study");
        assert_near(&rig.judge(project)["vehicle_hours_saved"]["mean"], 100.0 * 72.0 / 3600.0, 0.05);
    }
}

#[test]
fn an_edit_of_a_road_that_the_project_splits_is_for_its_pieces() {
    let rig = fork(3000, 100);
    rig.import("");
    rig.assign("", "study");
    let half = |id, from, to| {
        format!("[[add]]\nid = '{id}'\nfrom = '{from}'\nto = '{to}'\nlength_m = 1500\nspeed_kph = 60\n")
    };
    let split = format!(
        "[[close]]\nlinks = ['main']\n[[node]]\nid = 'new'\nx = 3500\ny = 0\n{}{}",
        half("west", "2", "new"),
        half("east", "new", "3")
    );
    for (edit, seconds) in
        [("[[change]]\nspeed_kph = 120", 90.0), ("[[close]]\nfrom = '06:00'\nto = '10:00'", -72.0)]
    {
        let verdict = rig.judge(&format!("{split}{edit}\nlinks = ['main']"));
        assert_near(&verdict["vehicle_hours_saved"]["mean"], 100.0 * seconds / 3600.0, 0.05);
    }
    rig.write("toll.toml", &format!("{split}[[toll]]\nlinks = ['main']\nprice = 1"));
    rig.start("compare study --project toll.toml --out tolled").exits_with(2).says("\"west\", \"east\"");
}

#[test]
fn a_plans_first_turn_can_be_banned_though_its_first_link_is_not_driven() {
    let nodes =
        [("a", [0, 0]), ("b", [500, 0]), ("c", [1000, 0]), ("d", [750, 400])].map(|(id, at)| (id.into(), at));
    let links = [["a", "b"], ["b", "c"], ["b", "d"], ["d", "c"]].map(|ends| ends.map(String::from));
    let rig = matsim(&nodes, &links, &[["a-b", "b-c"]; 72]);
    rig.assign("", "study");
    assert_near(&rig.saving("[[ban]]\nlinks = ['a-b', 'b-c']", 2).into(), -72.0 * 50.0 / 3600.0, 1e-9);
}

/// Cars come every 37 s, so they meet all parts of the cycle alike, and wait `red² / (2 * cycle)`.
#[test]
fn an_imported_plan_can_be_retimed_and_an_added_link_is_no_way_past_its_red() {
    let rig = fork(3000, 97);
    rig.write("files/movement.csv", "mvmt_id,node_id,ib_link_id,ob_link_id\n1,2,in,main\n");
    rig.write("files/signal_timing_plan.csv", "timing_plan_id,controller_id,cycle_length\nday,2,100\n");
    let phases = "timing_phase_id,timing_plan_id,signal_phase_num,min_green,clearance,barrier,ring,position";
    rig.write(
        "files/signal_timing_phase.csv",
        &format!("{phases}\na,day,2,20,0,1,1,1\nb,day,4,80,0,2,1,1\n"),
    );
    rig.write("files/signal_phase_mvmt.csv", "timing_phase_id,mvmt_id\na,1\n");
    rig.import("");
    rig.assign("", "study");
    let retimed =
        rig.judge("[[signal]]\nnode = 2\ncycle = 100\ngreens = [{ from = ['in'], start = 0, length = 80 }]");
    assert_near(&retimed["vehicle_hours_saved"]["mean"], 97.0 * (32.0 - 2.0) / 3600.0, 0.1);
    let twin = rig.judge("[[add]]\nid = 'twin'\nfrom = 2\nto = 3\nlength_m = 3000\nspeed_kph = 60");
    assert_near(&twin["vehicle_hours_saved"]["mean"], 0.0, 0.01);
}

const INTERCHANGE: &str = "[[node]]\nid = 'new'\nx = 3500\ny = -200\n\
    [[add]]\nid = 'on'\nfrom = 2\nto = 'new'\nlength_mi = 1\nspeed_mph = 120\n\
    [[add]]\nid = 'off'\nfrom = 'new'\nto = 3\nlength_ft = 5280\nspeed_mph = 120\n";

#[test]
fn a_project_adds_a_node_and_links_in_miles() {
    let rig = cars_and_trucks();
    assert_near(&rig.judge(INTERCHANGE)["vehicle_hours_saved"]["mean"], 450.0 * (180.0 - 60.0) / 3600.0, 0.1);
    assert_eq!(rig.distances(), [([0, 6219], 300), ([1, 6219], 150)]);
    let nodes = std::fs::read_to_string(rig.path("project/project/intersections.csv")).unwrap();
    assert!(nodes.ends_with("5,new,3500.0,-200.0\n"), "{nodes}");
}

#[test]
fn a_wrong_key_id_or_length_is_refused_by_name() {
    let rig = cars_and_trucks();
    let add = "[[add]]\nid = 'x'\nfrom = 1\nto = 4\nspeed_kph = 55\n";
    for (project, problem) in [
        (
            &format!("{add}length_m = 3.8")[..],
            "add[0].length_m: this length is 3.8 m, and its nodes are about",
        ),
        (&format!("{add}length_km = 3.8"), "this length is 3800.0 m"),
        (&format!("{add}length_km = 600"), "this length is 600000.0 m"),
        (&format!("{add}length_km = 6\nlength_mi = 4"), "only one of length_km and length_mi"),
        ("[[change]]\nlinks = ['main']\ntoll = 3", "change[0].toll: unknown key"),
        ("[[tolls]]\nlinks = ['main']\nprice = 3", "tolls: unknown key"),
        (
            "[[toll]]\nlinks = ['main']\nprice = 3\nclasses = ['lorry']",
            "the class \"lorry\"; expected one of \"car\", \"truck\"",
        ),
        ("[[toll]]\ncordon = [[0, 5], [9, 5], [9, 9]]\nprice = 3", "no link enters it"),
        ("[[ban]]\nlinks = ['in', 'out']", "\"in\" does not lead to \"out\""),
        ("[[ban]]\nnodes = [1, 2, 9]", "no node has the id \"9\""),
        ("[[ban]]\nnodes = [1, 2, 3]\nlift = true", "no ban and no penalty to lift"),
        ("[[close]]\nlinks = ['main']\nfrom = '08:00'\nto = '07:00'", "expected a time after from"),
        ("[[node]]\nid = 'lone'\nx = 1\ny = 1", "nobody could drive through \"lone\""),
        (
            "[[signal]]\nnode = 3\ncycle = 60\ngreens = [{ from = ['main'], start = 0, length = 30 }]",
            "\"d2\" to \"out\" is never green",
        ),
        (
            "[[signal]]\nnode = 3\ncycle = 60\ngreens = [{ from = ['in'], start = 0, length = 30 }]",
            "\"in\" does not enter",
        ),
    ] {
        rig.write("project.toml", project);
        rig.refuses("compare study --project project.toml --sequential --out project", problem);
    }
    rig.write("project.toml", "[[restrict]]\nlinks = ['out']\nclasses = ['truck']");
    rig.start("compare study --project project.toml --sequential --out project")
        .exits_with(2)
        .says("150 trips");
    rig.judge(&format!("{add}length_km = 3.8\n[confirm]\nlengths = true"));
}

#[test]
fn a_comparison_with_every_kind_of_rule_is_exact_on_workers_though_one_is_killed() {
    let rig = cars_and_trucks();
    let rules = "[[toll]]\nlinks = ['on']\nprice = 0.7\nfrom = '07:15'\n\
        [[restrict]]\nlinks = ['off']\nclasses = ['truck']\nfrom = '07:30'\nto = '07:45'\n\
        [[ban]]\nlinks = ['in', 'main']\npenalty = 9\n\
        [[close]]\nlinks = ['main']\nfrom = '07:20'\nto = '07:25'\n\
        [[change]]\nlinks = ['out']\nlanes = 0.5\nspeed_factor = 0.3\ncapacity_factor = 0.5\nfrom = '07:10'\nto = '07:50'\n\
        [[signal]]\nnode = 2\ncycle = 70\ngreens = [{ from = ['in'], to = ['main', 'd1'], start = 0, length = 30 }, \
        { from = ['in'], to = ['on'], start = 35, length = 20 }]";
    rig.write("project.toml", &format!("{INTERCHANGE}{rules}"));
    let compare = "compare study --project project.toml --seeds 2 --iterations 3 --no-report";
    rig.ok(&format!("{compare} --sequential --out expected"));
    let mut run = rig.start(&format!("{compare} --workers 2 --out out"));
    rig.wait_for_workers(&mut run, "out", 2).workers()[1].signal(Signal::KILL);
    run.exits_with(0);
    let [found, expected] = ["out", "expected"].map(|out| rig.json(&format!("{out}/comparison.json")));
    assert_eq!((&found["digest"], &found["appraisal"]), (&expected["digest"], &expected["appraisal"]));
    assert!(found["appraisal"]["project_revenue"].as_f64() > Some(10.0));
    rig.assert_results("out/project", &rig.results("expected/project"));
}
